// Signs an admin or a reader in, and shows the view that the URL's fragment names.

import { fetchChecked, getToken, isReadOnly, setToken } from "./api.js";
import { importLinkedCalls } from "./console-links.js";
import {
  createElement,
  createField,
  createForm,
  createHint,
  createPanel,
  createSubmitButton,
  describeError,
  getElement,
  runAction,
  showNotice,
  sleep,
} from "./dom.js";
import { pollHealth } from "./health.js";
import { hideCalls, revealCalls } from "./mutations.js";
import { showOverview } from "./overview.js";
import { showProcedures } from "./procedures.js";
import { showRooms } from "./rooms.js";
import { showTables } from "./tables.js";
import { showTasks } from "./tasks.js";

/** @typedef {{element: HTMLElement, controller: AbortController, refresh?: () => unknown}} OpenView */

/**
 * Each resolves once its view has loaded. A view that has a user's input resolves with a function that refreshes it. Such a
 * view keeps running while another is shown, until the token changes.
 * @type {Record<string, (view: HTMLElement, signal: AbortSignal) => Promise<(() => unknown) | void>>}
 */
const VIEWS = {
  Overview: showOverview,
  Tables: showTables,
  Procedures: showProcedures,
  Rooms: showRooms,
  Tasks: showTasks,
};
const READER_VIEWS = ["Overview", "Tables", "Tasks"];
const TOKEN_FRAGMENT = "#token=";
const RETRY_DELAY_MS = 1_000;

/** By name. `controller` ends a view's requests and timers. @type {Map<string, OpenView>} */
const openViews = new Map();
/** Ends the status polls, which run while there is a token. @type {AbortController | undefined} */
let healthPoll;

function createSignInPanel() {
  const input = createElement("input", { type: "password", required: true, autocomplete: "off" });
  const signIn = () => {
    setToken(input.value.trim());
    return showPage();
  };
  const form = createForm(signIn, createField("Admin token", input), createSubmitButton("Sign in"));
  form.className = "column";
  const command = createElement("code", {}, "curlew token --subject NAME --role admin");
  const hint = createHint("This command prints a token. With --role curlew:reader, the token only reads.");
  const panel = createPanel("Sign in", form, hint, command);
  panel.classList.add("sign-in");
  return panel;
}

/** @param {(view: OpenView) => boolean} shouldClose */
function closeViews(shouldClose) {
  for (const [name, view] of openViews) {
    if (!shouldClose(view)) continue;
    view.controller.abort();
    openViews.delete(name);
  }
}

/** Discards all that the previous token has read. @param {string | null} token */
function replaceToken(token) {
  setToken(token);
  hideCalls();
  closeViews(() => true);
}

/** @param {unknown} [reason] */
function signOut(reason) {
  replaceToken(null);
  healthPoll?.abort();
  healthPoll = undefined;
  showPage();
  showNotice(reason);
}

/** Shows the view `name`, and retries until it has loaded. @param {string} name */
async function loadView(name) {
  const [hint, view] = [createHint("Loading…"), createElement("div", { className: "view" })];
  /** @type {OpenView} */
  const openView = { element: view, controller: new AbortController() };
  const { signal } = openView.controller;
  openViews.set(name, openView);
  getElement("view").replaceChildren(hint, view);
  while (!signal.aborted) {
    const attempt = new AbortController();
    try {
      // This needs no majority, so an admin can see the members during an outage.
      await fetchChecked("console/session", { signal });
      revealCalls();
      const refresh = await VIEWS[name]?.(view, AbortSignal.any([signal, attempt.signal]));
      if (refresh) openView.refresh = refresh;
      return hint.remove();
    } catch (error) {
      attempt.abort();
      view.replaceChildren();
      hint.textContent = `This view has not loaded yet, and is being retried: ${describeError(error)}`;
    }
    await sleep(RETRY_DELAY_MS, signal);
  }
}

async function showPage() {
  importLinkedCalls();
  // A browser never sends a fragment. It is removed so that a copied URL holds no token.
  if (location.hash.startsWith(TOKEN_FRAGMENT)) {
    replaceToken(location.hash.slice(TOKEN_FRAGMENT.length));
    history.replaceState(null, "", location.pathname);
  }
  closeViews(({ refresh }) => refresh === undefined);
  getElement("navigation").replaceChildren();
  getElement("sign-out").hidden = getToken() === null;
  if (getToken() === null)
    return getElement("view").replaceChildren(
      createElement("div", { className: "view" }, createSignInPanel()),
    );

  if (healthPoll === undefined) {
    healthPoll = new AbortController();
    pollHealth(healthPoll.signal);
  }
  const toFragment = (/** @type {string} */ name) => `#${name.toLowerCase()}`;
  const names = isReadOnly() ? READER_VIEWS : Object.keys(VIEWS);
  const current = names.find((name) => toFragment(name) === location.hash) ?? "Overview";
  const createLink = (/** @type {string} */ name) =>
    createElement("a", { href: toFragment(name), ariaCurrent: String(name === current) }, name);
  getElement("navigation").append(...names.map(createLink));
  const openView = openViews.get(current);
  if (openView === undefined) return loadView(current);
  getElement("view").replaceChildren(openView.element);
  await openView.refresh?.();
}

// The second click of a double click may land on another row's button, so only the pager accepts it.
addEventListener(
  "click",
  (event) => {
    const button = event.target instanceof Element ? event.target.closest("button:not(.pager *)") : null;
    if (event.detail < 2 || button === null) return;
    event.preventDefault();
    event.stopPropagation();
  },
  { capture: true },
);
getElement("sign-out").onclick = () => signOut();
addEventListener("tokenrefused", (event) => signOut(event instanceof CustomEvent ? event.detail : undefined));
addEventListener("hashchange", () => runAction(showPage));
hideCalls();
runAction(showPage);
