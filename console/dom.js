// Builds elements. Strings become text nodes, and nothing in the console parses markup.

/** @typedef {Node | string} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) throw new Error(`the page has no element with the id ${id}`);
  return element;
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error ?? "");
}

/** Shows `error` above the view, or hides the last one. @param {unknown} [error] */
export function showNotice(error) {
  const notice = getElement("notice");
  notice.hidden = error === undefined;
  notice.textContent = describeError(error);
}

/** Runs a user's action, and shows its failure. @param {() => unknown} action */
export async function runAction(action) {
  showNotice();
  try {
    await action();
  } catch (error) {
    if (!(error instanceof DOMException && error.name === "AbortError")) showNotice(error);
  }
}

/** @param {string} label @param {() => unknown} action */
export function createButton(label, action) {
  return createElement("button", { type: "button", onclick: () => runAction(action) }, label);
}

/** @param {() => unknown} action @param {Child[]} children */
export function createForm(action, ...children) {
  const form = createElement("form", {}, ...children);
  form.onsubmit = (event) => {
    event.preventDefault();
    runAction(action);
  };
  return form;
}

/** @param {string} label */
export function createSubmitButton(label) {
  return createElement("button", { type: "submit", className: "primary" }, label);
}

/** @param {string} label @param {HTMLElement} control */
export function createField(label, control) {
  control.ariaLabel = label;
  return createElement("label", {}, createElement("span", {}, label), control);
}

/** Replaces the options of `select`, and keeps its selection if `values` has it. @param {HTMLSelectElement} select @param {string[]} values */
export function setOptions(select, values) {
  select.replaceChildren(...values.map((value) => new Option(value, value, false, value === select.value)));
  return select;
}

/** @param {string[]} values */
export function createSelect(values) {
  return setOptions(createElement("select"), values);
}

/** @param {string} title @param {Child[]} children */
export function createPanel(title, ...children) {
  return createElement("section", { className: "panel" }, createElement("h2", {}, title), ...children);
}

/** @param {string} text */
export function createHint(text) {
  return createElement("p", { className: "hint" }, text);
}

/** @param {string} text @param {"good" | "warning" | "bad"} tone */
export function createBadge(text, tone) {
  return createElement("span", { className: `badge ${tone}` }, text);
}

const MAX_PREVIEW_LENGTH = 120;

/** Shows a stored value. A long one expands on a click. @param {unknown} value */
export function createValue(value) {
  const isString = typeof value === "string";
  const text = isString ? value : JSON.stringify(value);
  const className = `value ${value === null ? "null" : typeof value}`;
  if (text.length <= MAX_PREVIEW_LENGTH) return createElement("bdi", { className }, text);
  const summary = createElement("summary", {}, `${text.slice(0, MAX_PREVIEW_LENGTH)}…`);
  const details = createElement("details", { className }, summary);
  const expand = () =>
    details.append(createElement("pre", {}, isString ? text : JSON.stringify(value, null, 2)));
  details.addEventListener("toggle", expand, { once: true });
  return details;
}

/** @param {Child[]} cells */
export function createRow(cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

/** @param {string[]} headings @param {HTMLTableSectionElement} body */
export function wrapTableBody(headings, body) {
  const head = createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)));
  const table = createElement("table", {}, createElement("thead", {}, head), body);
  return createElement("div", { className: "scroll" }, table);
}

/** @param {string[]} headings @param {Child[][]} rows @param {string} emptyText */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createHint(emptyText);
  const body = createElement("tbody", {}, ...rows.map(createRow));
  // A narrow layout shows each cell's heading beside it.
  for (const cell of body.querySelectorAll("td")) cell.dataset.heading = headings[cell.cellIndex];
  return wrapTableBody(headings, body);
}

/** Waits for `delayMs`, or until `signal` aborts. @param {number} delayMs @param {AbortSignal} [signal] */
export function sleep(delayMs, signal) {
  return new Promise((resolve) => {
    const finish = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finish);
      resolve(undefined);
    };
    const timer = setTimeout(finish, delayMs);
    signal?.addEventListener("abort", finish);
  });
}
