// The application of `end_to_end/integrations`. Each callback adds a row to `notes`.

import {
  AppError,
  action,
  endpoint,
  type Json,
  type MutationContext,
  mutation,
  presence,
  query,
  room,
  t,
  table,
} from "@curlew/server";

export const notes = table(
  { id: t.serial(), topic: t.string(), value: t.json() },
  { primaryKey: "id", indexes: { byTopic: { fields: ["topic"] } } },
);
export const flags = table({ name: t.string() }, { primaryKey: "name" });
export const lobby = room({ key: null, access: "public" });

/** Adds a note, and then throws if the flag `topic` is set. */
function addNote(ctx: MutationContext, topic: string, value: Json): void {
  ctx.db.insert(notes, { topic, value });
  if (ctx.db.get(flags, topic)) throw new AppError("flagged", topic);
}

export const listNotes = query({
  args: { topic: t.string() },
  handler: (ctx, { topic }) =>
    ctx.db.scan(notes, { index: "byTopic", prefix: [topic] }).map((note) => note.value),
});

export const toggleFlag = mutation({
  args: { name: t.string() },
  handler: (ctx, { name }) => ctx.db.delete(flags, name) || ctx.db.insert(flags, { name }),
});

const args = { topic: t.string(), url: t.string() };

function declareAction(options: { timeoutMs?: number; concurrency?: number; concurrencyPerOrigin?: number }) {
  return action({
    ...options,
    args,
    retry: { maxAttempts: 3, backoffMs: 10 },
    request: (ctx, { topic, url }) => ({
      url: url || ctx.env.URL,
      headers: { authorization: ctx.env.KEY },
      body: topic,
    }),
    handler(ctx, { topic }, response) {
      const { status, error, isUncertain } = response;
      addNote(ctx, topic, { status, error, isUncertain, text: response.text(), key: ctx.task.key });
    },
  });
}

export const send = declareAction({ timeoutMs: 600_000, concurrencyPerOrigin: 4 });
export const sendBounded = declareAction({ timeoutMs: 600_000, concurrency: 4 });
export const sendQuickly = declareAction({ timeoutMs: 300 });
export const sendSerially = declareAction({ timeoutMs: 600_000, concurrency: 1 });

export const schedule = mutation({
  args: {
    ...args,
    name: t.enum(["send", "sendBounded", "sendQuickly", "sendSerially"]).default("send"),
    count: t.int().default(1),
    options: t.json().default({}),
  },
  handler(ctx, { name, count, options, ...rest }) {
    for (let index = 0; index < count; index++)
      ctx.tasks.schedule({ send, sendBounded, sendQuickly, sendSerially }[name], rest, options as object);
    addNote(ctx, "schedule", null);
  },
});

export const cancel = mutation({
  args: { key: t.string() },
  handler: (ctx, { key }) => ctx.tasks.cancel(key),
});

export const echo = endpoint({
  method: "POST",
  path: "/echo/:name",
  verify: (ctx, { body, headers }) =>
    !ctx.db.get(flags, "closed") &&
    ctx.crypto.timingSafeEqual(
      ctx.crypto.hmac("sha256", ctx.env.KEY, body, "base64"),
      headers["x-signature"] ?? "",
    ),
  handler(ctx, { params, query, body }) {
    addNote(ctx, "echo", params.name);
    return { status: 201, headers: { "x-value": query.value }, body };
  },
});

export const echoLiteral = endpoint({
  method: "POST",
  path: "/echo/literal",
  verify: () => true,
  handler() {},
});

export const readVariable = query({ args: { name: t.string() }, handler: (ctx, { name }) => ctx.env[name] });

export const signToken = query({
  handler: (ctx) => ctx.crypto.signJwt({ sub: "ann" }, { algorithm: "RS256", key: ctx.env.PEM, keyId: "k1" }),
});

export const quoteKey = mutation({
  handler(ctx) {
    console.log(`the key is ${ctx.env.KEY}`, ctx.env);
    throw new Error(`the key is ${ctx.env.KEY}`);
  },
});

export const driverPresence = presence({
  roles: ["driver"],
  graceMs: 500,
  onOnline: (ctx, subject) => addNote(ctx, subject, "online"),
  onOffline: (ctx, subject) => addNote(ctx, subject, "offline"),
});

export const checkPin = mutation({
  args: { pin: t.string() },
  access: (_, { pin }) => pin !== "denied",
  rateLimit: { count: 5, windowMs: 3_600_000 },
  handler(_, { pin }) {
    if (pin !== "right") throw new AppError("wrong_pin", "wrong");
  },
});
