// Finds and fills elements. Stored text only ever reaches `textContent`, never markup.

export function getElement<Element extends HTMLElement>(id: string): Element {
  const element = document.getElementById(id);
  if (element === null) throw new Error(`the page has no element with id ${id}`);
  return element as Element;
}

export function createElement(tag: string, className: string, text = ""): HTMLElement {
  return Object.assign(document.createElement(tag), { className, textContent: text });
}

/** Leaves equal text alone, because replacing it would clear a selection and make a screen reader repeat it. */
export function setText(id: string, text: string): void {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

/** The text has the date too, unless that is today. */
export function formatTime(timeMs: number): string {
  const time = new Date(timeMs);
  const isToday = time.toDateString() === new Date().toDateString();
  return time[isToday ? "toLocaleTimeString" : "toLocaleString"]([], { hourCycle: "h23" });
}

/** Returns the page URL's parameter `name`, or `undefined` if it is not an integer. */
export function getIntegerParameter(name: string): number | undefined {
  const text = new URLSearchParams(location.search).get(name) ?? "";
  return /^-?\d+$/.test(text) && Number.isSafeInteger(Number(text)) ? Number(text) : undefined;
}
