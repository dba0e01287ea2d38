// Replaces the builtins that would give a wrong answer.

(function installBuiltins(natives) {
  const { getNow, getRandomNumber, checkStack, writeLog } = natives;

  function defineBuiltins(target, properties) {
    for (const [name, value] of Object.entries(properties)) {
      Object.defineProperty(target, name, { value, writable: true, enumerable: false, configurable: true });
    }
  }

  // The engine keeps the hook, and applications get plain properties that it does not read.
  Error.stackTraceLimit = Object.create(null, { valueOf: { value: checkStack } });
  defineBuiltins(Error, { stackTraceLimit: 10, prepareStackTrace: undefined });

  // The engine has no locale data, and would silently ignore locales and options.
  function createLocaleError(name) {
    return new TypeError(`${name} is not supported, because there is no locale data`);
  }
  function refuseMethods(target, names) {
    for (const name of names.split(" ")) {
      defineBuiltins(target, {
        [name]() {
          throw createLocaleError(name);
        },
      });
    }
  }
  refuseMethods(Date.prototype, "toLocaleString toLocaleDateString toLocaleTimeString");
  refuseMethods(String.prototype, "localeCompare");
  for (const { prototype } of [Number, BigInt, Array]) refuseMethods(prototype, "toLocaleString");
  refuseMethods(Object.getPrototypeOf(Uint8Array.prototype), "toLocaleString");
  for (const suffix of ["LowerCase", "UpperCase"]) {
    defineBuiltins(String.prototype, {
      [`toLocale${suffix}`](locale) {
        if (locale !== undefined) throw createLocaleError(`toLocale${suffix} with a locale`);
        return `${this}`[`to${suffix}`]();
      },
    });
  }

  // The engine reads the machine's clock and time zone. Every path to them is replaced.
  const SystemDate = Date;
  const { parse: parseWithSystemZone, UTC: getUtcTime, prototype: datePrototype } = SystemDate;
  const { getTime, toUTCString } = datePrototype;
  const ISO_WITHOUT_ZONE = /^([+-]\d\d)?\d{4}(-\d\d){0,2}T[\d:.,]+$/;
  const ISO_WITH_ZONE = /^([+-]\d\d)?\d{4}(-\d\d){0,2}(T[\d:.,]+(Z|[+-][\d:]+))?$/;

  function parse(value) {
    const text = `${value}`;
    if (ISO_WITH_ZONE.test(text)) return parseWithSystemZone(text);
    // In other formats the last zone wins, so a leading one is the default.
    return parseWithSystemZone(ISO_WITHOUT_ZONE.test(text) ? `${text}Z` : `GMT ${text}`);
  }

  function convertToTime(parts) {
    if (parts.length !== 1) return parts.length === 0 ? getNow() : getUtcTime(...parts);
    const [value] = parts;
    if (value instanceof SystemDate) return getTime.call(value);
    const isText =
      typeof value === "string" || (Object(value) === value && typeof value.valueOf() !== "number");
    return isText ? parse(value) : +value;
  }

  function ClusterDate(...parts) {
    if (!new.target) return new SystemDate(getNow()).toString();
    return Reflect.construct(SystemDate, [convertToTime(parts)], new.target);
  }
  Object.defineProperties(ClusterDate, {
    name: { value: "Date" },
    length: { value: SystemDate.length },
    prototype: { value: datePrototype, writable: false },
  });
  defineBuiltins(ClusterDate, { now: getNow, parse, UTC: getUtcTime });

  for (const field of "FullYear Month Date Hours Minutes Seconds Milliseconds".split(" ")) {
    for (const verb of ["get", "set"])
      defineBuiltins(datePrototype, { [verb + field]: datePrototype[`${verb}UTC${field}`] });
  }
  function formatDate(date, layout) {
    return toUTCString.call(date).replace(/^(\w+), (\d+) (\w+) (\S+) (\S+) GMT$/, layout);
  }
  const TIME_LAYOUT = "$5 GMT+0000 (Coordinated Universal Time)";
  defineBuiltins(datePrototype, {
    constructor: ClusterDate,
    getDay: datePrototype.getUTCDay,
    getTimezoneOffset() {
      return Number.isNaN(getTime.call(this)) ? Number.NaN : 0;
    },
    toString() {
      return formatDate(this, `$1 $3 $2 $4 ${TIME_LAYOUT}`);
    },
    toDateString() {
      return formatDate(this, "$1 $3 $2 $4");
    },
    toTimeString() {
      return formatDate(this, TIME_LAYOUT);
    },
  });
  delete datePrototype.getYear;
  delete datePrototype.setYear;

  const { stringify } = JSON;
  function formatLogValue(value) {
    if (typeof value !== "object" || value instanceof Error) return String(value);
    try {
      return stringify(value, (_, item) => (typeof item === "bigint" ? `${item}n` : item));
    } catch {
      return Object.prototype.toString.call(value);
    }
  }
  const console = {};
  for (const level of ["debug", "log", "info", "warn", "error"]) {
    console[level] = (...values) => writeLog(level, values.map(formatLogValue).join(" ").toWellFormed());
  }

  defineBuiltins(Math, { random: getRandomNumber });
  defineBuiltins(globalThis, { Date: ClusterDate, console });
  for (const name of [
    "Atomics",
    "FinalizationRegistry",
    "SharedArrayBuffer",
    "performance",
    "queueMicrotask",
  ]) {
    delete globalThis[name];
  }

  // The engine creates a builtin method when it is first read. After the snapshot, every call would repeat that.
  for (const type of [Array, Date, Function, JSON, Map, Math, Number, Object, RegExp, Set, String]) {
    Object.getOwnPropertyDescriptors(type);
    Object.getOwnPropertyDescriptors(type.prototype ?? {});
  }
  Object.getOwnPropertyDescriptors(Object.getPrototypeOf([].values()));

  return function defineGlobals(globals) {
    defineBuiltins(globalThis, globals);
  };
});
