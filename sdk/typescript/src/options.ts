// The application's option objects, which may be class instances.

/**
 * Returns a view of `options` for property reads, in which `overrides` take precedence. Unlike a spread, it keeps
 * inherited methods and getters, and runs them with `options` as `this`.
 */
export function overrideOptions<Options extends object>(
  options: Options,
  overrides: Partial<Options>,
): Options {
  return new Proxy(overrides as Options, {
    get(target, key) {
      if (key in target) return Reflect.get(target, key);
      const value: unknown = Reflect.get(options, key);
      return typeof value === "function" ? value.bind(options) : value;
    },
  });
}
