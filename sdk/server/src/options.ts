// Checks of a declaration's options. They throw while the declaration runs, so the stack names its line.

/** Throws unless `value` is an object. `description` names it in the message. */
export function checkObject(description: string, value: unknown): asserts value is object {
  if (typeof value !== "object" || value === null || Array.isArray(value)) {
    throw new TypeError(`${description} must be an object`);
  }
}

/** Throws unless `options` is an object whose keys are all in `allowedKeys`. */
export function checkOptions(description: string, options: unknown, allowedKeys: readonly string[]): void {
  checkObject(`the options of ${description}`, options);
  for (const key of Object.keys(options)) {
    if (allowedKeys.includes(key)) continue;
    const problem = `is unknown; expected one of ${allowedKeys.join(", ")}`;
    throw new TypeError(`option ${JSON.stringify(key)} of ${description} ${problem}`);
  }
}

/** Throws unless `value` is an array of strings. */
export function checkStrings(description: string, value: unknown): asserts value is readonly string[] {
  if (!Array.isArray(value) || !Array.from(value).every((item) => typeof item === "string")) {
    throw new TypeError(`${description} must be an array of strings`);
  }
}

/** Throws unless `value` is omitted or has the type `typeName`. */
export function checkOptional(description: string, value: unknown, typeName: "function" | "string"): void {
  if (value !== undefined && typeof value !== typeName) {
    throw new TypeError(`${description} must be a ${typeName}`);
  }
}
