// The page. `curlew dev` serves this file as main.js. Open it with ?user=NAME to be somebody else.

import { CurlewClient, CurlewError, LiveList, StalenessMonitor } from "@curlew/client";
import { addTodo, completeTodo, listTodos, type TodosRow, todoList } from "./api";

const LIST_NAME = "home";
const form = document.querySelector("form") as HTMLFormElement;
const fieldset = document.querySelector("fieldset") as HTMLFieldSetElement;
const errorMessage = document.querySelector("#error") as HTMLElement;
const stalenessMessage = document.querySelector("#staleness") as HTMLElement;
/** The to-dos whose completion has no outcome yet. */
const pendingIds = new Set<number>();

/** Only `curlew dev` has this endpoint. In production, your login service issues the token. */
async function fetchConfig(): Promise<{ urls: string[]; token: string }> {
  const subject = new URLSearchParams(location.search).get("user") ?? "ann";
  return (await fetch(`/config.json?${new URLSearchParams({ subject, role: "member" })}`)).json();
}

const { urls } = await fetchConfig();
// Without a timeout, the client retries a mutation until it has the outcome, so the user need not repeat it.
const client = new CurlewClient({
  urls,
  token: async () => (await fetchConfig()).token,
  timeoutMs: Infinity,
});

/** Shows the failure of `mutation`, and returns whether it committed. */
async function reportOutcome(mutation: Promise<unknown>): Promise<boolean> {
  errorMessage.textContent = "";
  try {
    await mutation;
    return true;
  } catch (error) {
    const isUnknown = error instanceof CurlewError && error.outcome === "unknown";
    const summary = isUnknown
      ? "The outcome is unknown, so check the list before you repeat it"
      : "Not saved";
    errorMessage.textContent = `${summary}: ${(error as Error).message}`;
    return false;
  }
}

function renderTodo({ id, title, author, done }: TodosRow): HTMLElement {
  const isPending = pendingIds.has(id) && !done;
  const checkbox = document.createElement("input");
  // Only a committed row checks the box.
  Object.assign(checkbox, {
    type: "checkbox",
    checked: done,
    disabled: done || isPending,
    ariaLabel: "Done",
  });
  checkbox.onchange = async () => {
    pendingIds.add(id);
    renderTodos();
    await reportOutcome(client.mutate(completeTodo({ id })));
    pendingIds.delete(id);
    renderTodos();
  };
  const item = document.createElement("li");
  const progress = document.createElement("span");
  progress.className = isPending ? "pending" : "pending done";
  progress.textContent = " Saving, not confirmed yet…";
  item.append(checkbox, ` ${title} (${author})`, progress);
  return item;
}

function renderTodos(): void {
  document.querySelector("ul")?.replaceChildren(...todos.getSnapshot().rows.map(renderTodo));
}

const todos = new LiveList(client, {
  rooms: todoList(LIST_NAME),
  query: listTodos({ list: LIST_NAME }),
  table: "todos",
});
const monitor = new StalenessMonitor(client, (staleness) => {
  const since = staleness?.sinceMs ? ` since ${new Date(staleness.sinceMs).toLocaleString()}` : "";
  stalenessMessage.textContent = staleness ? `Not live${since}: ${staleness.reason}` : "";
});
monitor.watchList(todos, renderTodos);

form.onsubmit = async (event) => {
  event.preventDefault();
  const title = String(new FormData(form).get("title"));
  fieldset.disabled = true;
  if (await reportOutcome(client.mutate(addTodo({ list: LIST_NAME, title })))) form.reset();
  fieldset.disabled = false;
  form.querySelector("input")?.focus();
};
