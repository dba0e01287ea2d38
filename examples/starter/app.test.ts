import { expect, test } from "@curlew/server/testing";
import { addTodo, completeTodo, listTodos } from "./app";

const ANN = { subject: "ann", roles: ["member"] };

test("a new to-do is in its list for every member", (app) => {
  const bob = app.as({ subject: "bob", roles: ["member"] });
  const todo = app.as(ANN).mutate(addTodo, { list: "home", title: "Buy milk" });
  expect(todo.author).toBe("ann");
  expect(bob.query(listTodos, { list: "home" })).toEqual([todo]);
  expect(bob.query(listTodos, { list: "work" })).toEqual([]);
});

test("a to-do needs a member and a title", (app) => {
  expect(() => app.as(null).mutate(addTodo, { list: "home", title: "Spam" })).toThrow("unauthenticated");
  expect(() => app.as(ANN).mutate(addTodo, { list: "home", title: " " })).toThrow("empty_title");
});

test("a completed to-do is removed after a day", (app) => {
  const ann = app.as(ANN);
  ann.mutate(completeTodo, { id: ann.mutate(addTodo, { list: "home", title: "Buy milk" }).id });
  app.advanceTime(24 * 60 * 60 * 1000 - 1);
  expect(ann.query(listTodos, { list: "home" })).toHaveLength(1);
  app.advanceTime(1);
  expect(ann.query(listTodos, { list: "home" })).toEqual([]);
});
