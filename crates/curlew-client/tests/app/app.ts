// Append-only ledgers, for the clients' cluster tests and their conformance suite.

import { AppError, mutation, query, room, t, table } from "@curlew/server";

const ledgerKey = t.string().default("main");

export const entries = table(
  { id: t.serial(), key: t.string(), value: t.int() },
  { primaryKey: "id", indexes: { byKey: { fields: ["key"] } } },
);

export const ledger = room({ key: t.string(), events: { appended: t.int() }, access: ["writer"] });

export const append = mutation({
  args: { key: ledgerKey, value: t.int() },
  access: ["writer"],
  handler(ctx, { key, value }) {
    if (value < 0) throw new AppError("negative", `value is ${value}`, { value });
    ctx.db.insert(entries, { key, value });
    ctx.emit(ledger, key, "appended", value);
    return value;
  },
});

export const listValues = query({
  args: { key: ledgerKey },
  access: ["writer"],
  handler: (ctx, { key }) =>
    ctx.db.scan(entries, { index: "byKey", prefix: [key] }).map((entry) => entry.value),
});

export const echo = query({
  args: { big: t.bigint(), bytes: t.bytes(), count: t.int() },
  access: ["writer"],
  handler: (_ctx, args) => args,
});

const sampleFields = {
  text: t.string(),
  int: t.int(),
  floats: t.array(t.float()),
  big: t.bigint(),
  bytes: t.bytes(),
  json: t.json(),
};

export const samples = table(
  { id: t.serial(), key: t.string(), sample: t.object(sampleFields) },
  { primaryKey: "id", indexes: { byKey: { fields: ["key"] } } },
);

export const sampleFeed = room({
  key: t.string(),
  events: { saved: t.object(sampleFields) },
  access: ["writer"],
});

export const saveSample = mutation({
  args: { key: ledgerKey, ...sampleFields },
  access: ["writer"],
  handler(ctx, { key, ...sample }) {
    ctx.db.insert(samples, { key, sample });
    ctx.emit(sampleFeed, key, "saved", sample);
    return sample;
  },
});

export const rejectSample = query({
  args: { key: ledgerKey, ...sampleFields },
  access: ["writer"],
  handler(_ctx, { key, ...sample }) {
    throw new AppError("rejected_sample", `key is ${key}`, sample);
  },
});

export const listSamples = query({
  args: { key: ledgerKey },
  access: ["writer"],
  handler: (ctx, { key }) => ctx.db.scan(samples, { index: "byKey", prefix: [key] }).map((row) => row.sample),
});

export const repeatText = mutation({
  args: { length: t.int() },
  access: ["writer"],
  handler: (_ctx, { length }) => "x".repeat(length),
});

export const textFeed = room({ key: t.string(), events: { repeated: t.string() }, access: ["writer"] });

const repetition = { text: t.string(), count: t.int() };

export const getRepeatedText = query({
  args: repetition,
  access: ["writer"],
  handler: (_ctx, { text, count }) => text.repeat(count),
});

export const emitText = mutation({
  args: { key: ledgerKey, ...repetition },
  access: ["writer"],
  handler: (ctx, { key, text, count }) => ctx.emit(textFeed, key, "repeated", text.repeat(count)),
});
