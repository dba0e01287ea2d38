// The table that the files in ../exports were written from.

import { t, table } from "@curlew/server";

export const items = table(
  {
    id: t.int(),
    note: t.nullable(t.string()),
    isOpen: t.nullable(t.bool()),
    amount: t.nullable(t.float()),
    stock: t.nullable(t.int()).default(5),
    code: t.nullable(t.bigint()),
    photo: t.nullable(t.bytes()),
    createdAt: t.nullable(t.int()),
    tags: t.nullable(t.array(t.nullable(t.string()))),
    extra: t.nullable(t.json()),
  },
  { primaryKey: "id" },
);
