// Shared to-do lists. Every export is public under its name.

import { AppError, mutation, query, t, table, task } from "@curlew/server";

const DAY_MS = 24 * 60 * 60 * 1000;

export const todos = table(
  { id: t.serial(), list: t.string(), title: t.string(), author: t.string(), done: t.bool().default(false) },
  { primaryKey: "id", indexes: { byList: { fields: ["list"] } } },
);

/** The page watches this query, so it gets each new result. */
export const listTodos = query({
  args: { list: t.string() },
  returns: t.array(t.row(todos)),
  access: ["member"],
  handler: (ctx, { list }) => ctx.db.scan(todos, { index: "byList", prefix: [list] }),
});

export const addTodo = mutation({
  args: { list: t.string(), title: t.string() },
  returns: t.row(todos),
  access: ["member"],
  handler(ctx, { list, title }) {
    if (title.trim() === "") throw new AppError("empty_title", "the title is empty");
    return ctx.db.insert(todos, { list, title, author: ctx.auth.subject });
  },
});

export const completeTodo = mutation({
  args: { id: t.int() },
  returns: t.row(todos),
  access: ["member"],
  handler(ctx, { id }) {
    ctx.tasks.schedule(removeTodo, { id }, { key: `remove:${id}`, delayMs: DAY_MS });
    return ctx.db.update(todos, id, { done: true });
  },
});

export const removeTodo = task({
  args: { id: t.int() },
  handler(ctx, { id }) {
    ctx.db.delete(todos, id);
  },
});
