// The page. `curlew dev` serves this file as main.js. Open it with ?user=NAME to be somebody else.

import { CurlewClient, LiveList } from "@curlew/client";
import { addTodo, completeTodo, listTodos, type TodosRow, todoList } from "./api";

const LIST_NAME = "home";
const form = document.querySelector("form") as HTMLFormElement;
const errorMessage = document.querySelector("p") as HTMLElement;

/** Only `curlew dev` has this endpoint. In production, your login service issues the token. */
async function fetchConfig(): Promise<{ urls: string[]; token: string }> {
  const subject = new URLSearchParams(location.search).get("user") ?? "ann";
  return (await fetch(`/config.json?${new URLSearchParams({ subject, role: "member" })}`)).json();
}

const { urls } = await fetchConfig();
const client = new CurlewClient({ urls, token: async () => (await fetchConfig()).token });

function showError(error: unknown): void {
  errorMessage.textContent = error instanceof Error ? error.message : "";
}

function renderTodo(todo: TodosRow): HTMLElement {
  const checkbox = document.createElement("input");
  Object.assign(checkbox, { type: "checkbox", checked: todo.done, disabled: todo.done });
  checkbox.onchange = () => client.mutate(completeTodo({ id: todo.id })).catch(showError);
  const item = document.createElement("li");
  item.append(checkbox, ` ${todo.title} (${todo.author})`);
  return item;
}

const todos = new LiveList(client, {
  rooms: todoList(LIST_NAME),
  query: listTodos({ list: LIST_NAME }),
  table: "todos",
});
todos.subscribe(() => {
  const { rows, error } = todos.getSnapshot();
  document.querySelector("ul")?.replaceChildren(...rows.map(renderTodo));
  showError(error);
});

form.onsubmit = (event) => {
  event.preventDefault();
  const title = String(new FormData(form).get("title"));
  client.mutate(addTodo({ list: LIST_NAME, title })).then(() => form.reset(), showError);
};
