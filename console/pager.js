// Steps through pages that each name the next one.

import { createButton, createElement, runAction } from "./dom.js";
import { formatTime } from "./format.js";
import { addHealthListener } from "./health.js";

/** @typedef {(after: string | null) => Promise<{content: Node, isEmpty: boolean, next: string | null}>} PageLoader */

export class Pager {
  #content = createElement("div");
  #label = createElement("span");
  #previousButton = createButton("Previous", () => this.#showPage(this.#cursors.slice(0, -1)));
  #nextButton = createButton("Next", () => this.#showPage([...this.#cursors, this.#next]));
  /** The `after` of each page up to the current one. @type {(string | null)[]} */
  #cursors = [];
  /** @type {string | null} */
  #next = null;
  /** @type {PageLoader | undefined} */
  #loadPage;
  #requestCount = 0;
  element = createElement(
    "div",
    {},
    this.#content,
    createElement("div", { className: "pager" }, this.#previousButton, this.#label, this.#nextButton),
  );

  /** Reloads a visible page after an outage or a mutation, until `signal` aborts. @param {AbortSignal} signal */
  constructor(signal) {
    const reload = () => this.element.isConnected && runAction(() => this.reloadPage());
    addHealthListener(({ hasRecovered }) => hasRecovered && reload(), signal);
    addEventListener("mutationresolved", reload, { signal });
  }

  /** @param {PageLoader} loadPage */
  showFirstPage(loadPage) {
    this.#loadPage = loadPage;
    this.#cursors = [null];
    this.#content.replaceChildren();
    this.#label.textContent = "Not loaded";
    this.#previousButton.disabled = this.#nextButton.disabled = true;
    return this.reloadPage();
  }

  reloadPage() {
    return this.#showPage(this.#cursors);
  }

  /** @param {(string | null)[]} cursors @param {boolean} isLast Whether all later pages are empty. @returns {Promise<void>} */
  async #showPage(cursors, isLast = false) {
    const requestNumber = ++this.#requestCount;
    const page = await this.#loadPage?.(cursors.at(-1) ?? null);
    if (page === undefined || requestNumber !== this.#requestCount) return;
    if (page.isEmpty && cursors.length > 1) return this.#showPage(cursors.slice(0, -1), true);
    [this.#cursors, this.#next] = [cursors, isLast ? null : page.next];
    this.#content.replaceChildren(page.content);
    this.#label.textContent = `Page ${cursors.length}, as read at ${formatTime(Date.now())}`;
    this.#previousButton.disabled = cursors.length === 1;
    this.#nextButton.disabled = this.#next === null;
  }
}
