// What the console derives from an application's types.

import { parseJson } from "./api.js";

/** @typedef {import("./api.js").Type} Type */

/** @param {Type} type @returns {string} */
export function formatType(type) {
  if (typeof type === "string") return type;
  if ("enum" in type) return type.enum.map((value) => JSON.stringify(value)).join(" | ");
  if ("nullable" in type) return `${formatType(type.nullable)} | null`;
  if ("array" in type) return `Array<${formatType(type.array)}>`;
  if ("default" in type) return `${formatType(type.default.type)} = ${JSON.stringify(type.default.value)}`;
  return `{ ${type.object.map((field) => `${field.name}: ${formatType(field.type)}`).join(", ")} }`;
}

/** @type {Record<string, unknown>} */
const SCALAR_EXAMPLES = { int: 0, serial: 1, float: 0, bigint: "0", string: "", bytes: "", bool: false };

/** Returns a value of `type`, for the user to edit. @param {Type} type @returns {unknown} */
export function createExample(type) {
  if (typeof type === "string") return SCALAR_EXAMPLES[type] ?? null;
  if ("enum" in type) return type.enum[0];
  if ("nullable" in type) return null;
  if ("array" in type) return [];
  if ("default" in type) return type.default.value;
  return Object.fromEntries(type.object.map((field) => [field.name, createExample(field.type)]));
}

/** @param {Type} type @returns {boolean} */
export function isNullable(type) {
  return typeof type === "object" && ("default" in type ? isNullable(type.default.type) : "nullable" in type);
}

/** Reads a key's field from an input. The server refuses a value of the wrong type. @param {Type} type @param {string} text @returns {unknown} */
export function parseKeyField(type, text) {
  if (typeof type === "object" && "nullable" in type) return parseKeyField(type.nullable, text);
  if (typeof type === "object" && "default" in type) return parseKeyField(type.default.type, text);
  if (typeof createExample(type) === "string") return text;
  try {
    return parseJson(text);
  } catch {
    return text;
  }
}

/** @param {import("./api.js").Type} type @returns {boolean} */
export function isString(type) {
  if (typeof type === "string") return type === "string";
  return "nullable" in type ? isString(type.nullable) : "default" in type && isString(type.default.type);
}
