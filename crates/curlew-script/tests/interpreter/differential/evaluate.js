// Evaluates an expression, and describes its value in text that every correct engine agrees on.

export function describeValue(value, ancestors = []) {
  if (typeof value === "string") return JSON.stringify(value);
  if (Object.is(value, -0)) return "-0";
  if (Object(value) !== value) return `${typeof value} ${String(value)}`;
  if (ancestors.includes(value)) return "cycle";
  const describeItem = (item) => describeValue(item, [...ancestors, value]);
  const tag = Object.prototype.toString.call(value);
  if (value instanceof Date) return `${tag} ${+value}`;
  if (value instanceof RegExp) return `${tag} ${value}`;
  if (value instanceof Map || value instanceof Set) return `${tag} ${[...value].map(describeItem)}`;
  const entries = Object.entries(value).map(([key, item]) => `${JSON.stringify(key)}: ${describeItem(item)}`);
  return `${tag} ${value.length} {${entries}}`;
}

export function evaluateExpression(expression) {
  try {
    return describeValue(Function(`"use strict"; return ${expression};`)());
  } catch (error) {
    return `throws ${error.name}`;
  }
}
