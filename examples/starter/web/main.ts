// The page. `curlew dev` serves this file as main.js. Open it with ?user=NAME to be somebody else.

import { CurlewClient, CurlewError, LiveQuery, StalenessMonitor } from "@curlew/client";
import { addTodo, completeTodo, listTodos, type TodosRow } from "./api";

const LIST_NAME = "home";
const subject = new URLSearchParams(location.search).get("user") ?? "ann";
const form = document.querySelector("form") as HTMLFormElement;
const fieldset = document.querySelector("fieldset") as HTMLFieldSetElement;
const errorMessage = document.querySelector("#error") as HTMLElement;
const stalenessMessage = document.querySelector("#staleness") as HTMLElement;
/** The to-dos whose completion has no outcome yet. */
const pendingIds = new Set<number>();

/** Only `curlew dev` has this endpoint. In production, your login service issues the token. */
async function fetchConfig(): Promise<{ urls: string[]; token: string }> {
  const url = `/config.json?${new URLSearchParams({ subject, role: "member" })}`;
  const response = await fetch(url, { signal: AbortSignal.timeout(10_000) });
  if (!response.ok) throw new Error(`/config.json has status ${response.status}`);
  return response.json();
}

async function waitForUrls(): Promise<string[]> {
  for (;;) {
    try {
      return (await fetchConfig()).urls;
    } catch (error) {
      stalenessMessage.textContent = `Not live: ${(error as Error).message}`;
      await new Promise((resolve) => setTimeout(resolve, 1_000));
    }
  }
}

// Without a timeout, the client retries a mutation until it has the outcome, so the user need not repeat it.
const client = new CurlewClient({
  urls: await waitForUrls(),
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
  item.dataset.id = String(id);
  const progress = document.createElement("span");
  progress.className = isPending ? "pending" : "pending done";
  progress.textContent = " Saving, not confirmed yet…";
  // A direction override in the title ends with this element.
  const text = Object.assign(document.createElement("bdi"), { textContent: title });
  item.append(checkbox, " ", text, ` (${author})`, progress);
  return item;
}

/** Keeps each item that is unchanged, so that it keeps the focus and a click in progress. */
function showItems(list: HTMLElement, items: HTMLElement[]): void {
  const oldItems = Array.from(list.childNodes);
  for (const [index, item] of items.entries()) {
    const oldItem = oldItems[index];
    if (oldItem === undefined) list.append(item);
    else if (!oldItem.isEqualNode(item)) oldItem.replaceWith(item);
  }
  for (const oldItem of oldItems.slice(items.length)) oldItem.remove();
}

function renderTodos(): void {
  const { result = [] } = todos.getSnapshot();
  showItems(document.querySelector("ul") as HTMLElement, result.map(renderTodo));
}

const todos = new LiveQuery(client, listTodos({ list: LIST_NAME }));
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
(form.querySelector("button") as HTMLButtonElement).disabled = false;
