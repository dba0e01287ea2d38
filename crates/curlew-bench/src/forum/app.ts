// The application of the `forum` profile: threads that keep their latest posts, and a few boards that count votes.

import { type MutationContext, mutation, query, room, t, table, task } from "@curlew/server";

const RETAINED_POST_COUNT = 4;
const IDLE_TIMEOUT_MS = 3_600_000;

export const boards = table({ name: t.string(), voteCount: t.int() }, { primaryKey: "name" });
export const threads = table({ slug: t.string(), revision: t.int() }, { primaryKey: "slug" });
export const posts = table(
  { id: t.serial(), slug: t.string(), body: t.string() },
  { primaryKey: "id", indexes: { byThread: { fields: ["slug"] } } },
);

export const thread = room({
  key: t.string(),
  access: ["member"],
  events: { posted: t.object({ id: t.int() }) },
});

export const closeThread = task({
  args: { slug: t.string(), revision: t.int() },
  handler(ctx, { slug }) {
    ctx.db.delete(threads, slug);
  },
});

/** Postpones the closing of the thread, and returns its new revision. */
function advanceThread(ctx: MutationContext, slug: string): number {
  const revision = (ctx.db.get(threads, slug)?.revision ?? 0) + 1;
  ctx.db.upsert(threads, { slug, revision });
  ctx.tasks.schedule(closeThread, { slug, revision }, { key: slug, delayMs: IDLE_TIMEOUT_MS });
  return revision;
}

/** Returns the thread's revision, the new post's id, and the size of the thread's retained posts. */
export const addPost = mutation({
  args: { slug: t.string(), body: t.string() },
  access: ["member"],
  handler(ctx, { slug, body }) {
    const latest = ctx.db.scan(posts, {
      index: "byThread",
      prefix: [slug],
      order: "desc",
      limit: RETAINED_POST_COUNT,
    });
    const [oldest] = latest.splice(RETAINED_POST_COUNT - 1);
    if (oldest !== undefined) ctx.db.delete(posts, oldest.id);
    const { id } = ctx.db.insert(posts, { slug, body });
    ctx.emit(thread, slug, "posted", { id });
    return [
      advanceThread(ctx, slug),
      id,
      latest.reduce((size, post) => size + post.body.length, body.length),
    ];
  },
});

/** Returns the thread's revision and the board's votes. */
export const addVote = mutation({
  args: { slug: t.string(), board: t.string() },
  access: ["member"],
  handler(ctx, { slug, board }) {
    const voteCount = (ctx.db.get(boards, board)?.voteCount ?? 0) + 1;
    ctx.db.upsert(boards, { name: board, voteCount });
    return [advanceThread(ctx, slug), voteCount];
  },
});

/** Each thread's revision, that in its task, and its posts. */
export const exportThreads = query({
  args: { slugs: t.array(t.string()) },
  handler: (ctx, { slugs }) =>
    slugs.map((slug) => [
      ctx.db.get(threads, slug)?.revision ?? 0,
      ctx.tasks.get(slug)?.args ?? null,
      ctx.db.scan(posts, { index: "byThread", prefix: [slug] }).map(({ id, body }) => [id, body]),
    ]),
});

export const exportBoards = query({
  args: {},
  handler: (ctx) => Object.fromEntries(ctx.db.scan(boards).map(({ name, voteCount }) => [name, voteCount])),
});
