// Signs an admin in, and shows the view that the URL's fragment names.

import { fetchChecked, getToken, setToken } from "./api.js";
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

/** Each resolves once its view has loaded. @type {Record<string, (view: HTMLElement, signal: AbortSignal) => Promise<void>>} */
const VIEWS = {
  Overview: showOverview,
  Tables: showTables,
  Procedures: showProcedures,
  Rooms: showRooms,
  Tasks: showTasks,
};
const TOKEN_FRAGMENT = "#token=";
const RETRY_DELAY_MS = 1_000;

/** Ends the current view's requests and timers. */
let currentView = new AbortController();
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
  const panel = createPanel("Sign in", form, createHint("This command prints a token:"), command);
  panel.classList.add("sign-in");
  return panel;
}

/** @param {unknown} [reason] */
function signOut(reason) {
  setToken(null);
  healthPoll?.abort();
  healthPoll = undefined;
  hideCalls();
  showPage();
  showNotice(reason);
}

/** Shows the view `name`, and retries until it has loaded. @param {string} name @param {HTMLElement} view @param {AbortSignal} signal */
async function loadView(name, view, signal) {
  const hint = createHint("Loading…");
  view.before(hint);
  while (!signal.aborted) {
    const attempt = new AbortController();
    try {
      // This needs no majority, so an admin can see the members during an outage.
      await fetchChecked("console/session", { signal });
      revealCalls();
      await VIEWS[name]?.(view, AbortSignal.any([signal, attempt.signal]));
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
  // A browser never sends a fragment. It is removed so that a copied URL holds no token.
  if (location.hash.startsWith(TOKEN_FRAGMENT)) {
    hideCalls();
    setToken(location.hash.slice(TOKEN_FRAGMENT.length));
    history.replaceState(null, "", location.pathname);
  }
  currentView.abort();
  currentView = new AbortController();
  const { signal } = currentView;
  const view = createElement("div", { className: "view" });
  getElement("view").replaceChildren(view);
  getElement("navigation").replaceChildren();
  getElement("sign-out").hidden = getToken() === null;
  if (getToken() === null) return view.append(createSignInPanel());

  if (healthPoll === undefined) {
    healthPoll = new AbortController();
    pollHealth(healthPoll.signal);
  }
  const toFragment = (/** @type {string} */ name) => `#${name.toLowerCase()}`;
  const current = Object.keys(VIEWS).find((name) => toFragment(name) === location.hash) ?? "Overview";
  const createLink = (/** @type {string} */ name) =>
    createElement("a", { href: toFragment(name), ariaCurrent: String(name === current) }, name);
  getElement("navigation").append(...Object.keys(VIEWS).map(createLink));
  await loadView(current, view, signal);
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
runAction(showPage);
