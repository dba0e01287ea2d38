//! Live queries, from a link's request to what its gateway may show.

mod access;
mod load;
mod node;
mod results;

use serde_json::json;

use self::node::Node;

const APPLICATION: &str = r#"
    import { AppError, mutation, query, t, table } from "@curlew/server";
    export const jobs = table(
      { id: t.int(), owner: t.string(), size: t.int() },
      { primaryKey: "id", indexes: { byOwner: { fields: ["owner"] } } },
    );
    const access = "public";
    export const put = mutation({
      args: { id: t.int(), owner: t.string(), size: t.int() },
      access,
      handler: (ctx, job) => void ctx.db.upsert(jobs, job),
    });
    export const remove = mutation({ args: { id: t.int() }, access, handler: (ctx, { id }) => ctx.db.delete(jobs, id) });
    export const revoke = mutation({ args: { subject: t.string() }, access, handler: (ctx, args) => ctx.revoke(args.subject) });

    const getSize = (ctx, id) => ctx.db.get(jobs, id)?.size ?? 0;
    const listIds = (ctx, owner, limit) => ctx.db.scan(jobs, { index: "byOwner", prefix: [owner], limit }).map((job) => job.id);
    const spend = (durationMs) => {
      for (let step = 0; step < durationMs; step += 5) {
        console.log(Math.min(5, durationMs - step));
        for (let work = 0; work < 10_000; work++);
      }
    };
    export const readSize = query({ args: { id: t.int() }, access, handler: (ctx, { id }) => getSize(ctx, id) });
    export const list = query({
      args: { owner: t.string(), limit: t.int().default(1000), durationMs: t.int().default(0) },
      access,
      handler: (ctx, { owner, limit, durationMs }) => (spend(durationMs), listIds(ctx, owner, limit)),
    });
    export const listRows = query({ access, handler: (ctx) => ctx.db.scan(jobs) });
    export const count = query({ access, handler: (ctx) => ctx.db.count(jobs) });
    export const listOwn = query({ access, handler: (ctx) => listIds(ctx, ctx.auth.subject, 1000) });
    export const greet = query({ access, handler: (ctx) => (getSize(ctx, 1) % 2 ? ctx.auth.subject : "everybody") });
    export const delayAnn = query({ access, handler: (ctx) => (spend(ctx.auth.subject === "ann" ? 400 : 0), 1) });
    export const draw = query({ access, handler: () => crypto.randomUUID() });
    export const drawLater = query({
      access,
      handler: (ctx) => [() => "shared", () => ctx.auth.subject, () => Math.random()][getSize(ctx, 1)](),
    });
    export const readTime = query({ access, handler: (ctx) => ctx.now });
    export const readText = query({ args: { id: t.int() }, access, handler: (ctx, { id }) => "x".repeat(getSize(ctx, id)) });
    export const requireEven = query({
      access,
      handler(ctx) {
        if (getSize(ctx, 1) % 2) throw new AppError("odd", "the size is odd");
        return getSize(ctx, 1);
      },
    });
    export const readOwned = query({
      access: (ctx) => ctx.db.get(jobs, 1)?.owner.includes(ctx.auth.subject) ?? false,
      handler: (ctx) => getSize(ctx, 1),
    });
    export const readLeased = query({ access: (ctx) => ctx.now < getSize(ctx, 1), handler: () => "leased" });
    export const readAsAnn = query({ access: ["ann"], handler: () => "first code" });
"#;

fn start_node() -> Node {
    Node::start(APPLICATION, usize::MAX)
}

fn put_job(node: &mut Node, id: u64, owner: &str, size: u64) {
    node.mutate("put", json!({ "id": id, "owner": owner, "size": size }));
}

/// Writes a job, and lets fast queries run again.
fn put_job_and_wait(node: &mut Node, id: u64, owner: &str, size: u64) {
    put_job(node, id, owner, size);
    node.run_for(20);
}
