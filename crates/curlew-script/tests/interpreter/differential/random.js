// Random choices and expressions. The seed is the script's first argument.

import { LITERALS, PRODUCTIONS } from "./grammar.js";

const MAX_DEPTH = 3;
const ROOT_TYPES = Object.keys(PRODUCTIONS).filter((type) => type !== "pattern");

let state = Number(process.argv[2]);
/** Draws with a linear congruential generator, whose high bits are the most random. */
export function pickItem(items) {
  state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
  return items[Math.floor((state / 2 ** 32) * items.length)];
}

function generateText(type, depth) {
  const [literals, productions] = [LITERALS[type], PRODUCTIONS[type]];
  const isLiteral = literals && (!productions || depth <= 0);
  const expandType = (_, name) => generateText(name, depth - pickItem([1, 1, MAX_DEPTH]));
  const text = isLiteral ? pickItem(literals) : pickItem(productions).replace(/<([a-zA-Z]+)>/g, expandType);
  return ROOT_TYPES.includes(type) ? `(${text})` : text;
}

export function generateExpression() {
  return generateText(pickItem(ROOT_TYPES), MAX_DEPTH);
}
