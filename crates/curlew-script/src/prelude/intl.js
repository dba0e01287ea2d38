// The part of `Intl.DateTimeFormat` from which date libraries learn the default locale and a time zone's offsets:
// numeric dates and times in en-US. Any other format throws, because there is no locale data.

(function createIntl({ toLocalTime }) {
  const DIGITS = ["numeric", "2-digit"];
  const SUPPORTED_VALUES = {
    year: ["numeric"],
    month: DIGITS,
    day: DIGITS,
    era: ["short"],
    hour: DIGITS,
    minute: DIGITS,
    second: DIGITS,
    hour12: [true, false],
    hourCycle: ["h12", "h23"],
    timeZoneName: ["longOffset"],
  };
  /** The combinations of fields that have a pattern here. */
  const SUPPORTED_FIELDS = /^(year month day (era )?)?(hour minute (second )?)?$/;
  const FIELDS = ["year", "month", "day", "era", "hour", "minute", "second"];

  const padNumber = (number) => `${number}`.padStart(2, "0");

  function createFormatError(description) {
    return new TypeError(
      `Intl.DateTimeFormat does not support ${description}, because there is no locale data`,
    );
  }

  function formatOffset(offsetMinutes) {
    const totalSeconds = Math.round(Math.abs(offsetMinutes) * 60);
    const numbers = [Math.floor(totalSeconds / 3600), Math.floor(totalSeconds / 60) % 60];
    if (totalSeconds % 60 !== 0) numbers.push(totalSeconds % 60);
    return `GMT${offsetMinutes < 0 ? "-" : "+"}${numbers.map(padNumber).join(":")}`;
  }

  function resolveOptions(locales = [], { timeZone = "UTC", ...options } = {}) {
    const [locale = "en-US"] = [locales].flat();
    if (!/^en(-US)?$/i.test(locale)) throw createFormatError(`the locale ${locale}`);
    for (const [name, value] of Object.entries(options)) {
      if (value === undefined) delete options[name];
      else if (!SUPPORTED_VALUES[name]?.includes(value)) throw createFormatError(`${name}: ${value}`);
    }
    const fields = FIELDS.filter((name) => name in options);
    if (!SUPPORTED_FIELDS.test([...fields, ""].join(" ")))
      throw createFormatError(`only ${fields.join(", ")}`);
    if (fields.length === 0) Object.assign(options, { year: "numeric", month: "numeric", day: "numeric" });
    if (options.hour) {
      options.hour12 ??= options.hourCycle !== "h23";
      options.hourCycle = options.hour12 ? "h12" : "h23";
    }
    try {
      toLocalTime(0, `${timeZone}`);
    } catch {
      throw new RangeError(`${timeZone} is not an IANA time zone`);
    }
    return { locale, calendar: "gregory", numberingSystem: "latn", timeZone: `${timeZone}`, ...options };
  }

  function formatParts(options, date = Date.now()) {
    const timeMs = new Date(+date).getTime();
    if (Number.isNaN(timeMs)) throw new RangeError("Invalid time value");
    const time = toLocalTime(timeMs, options.timeZone);
    const parts = [];
    function addPart(separator, type, value, isPadded = options[type] === "2-digit") {
      if (parts.length > 0) parts.push({ type: "literal", value: separator });
      parts.push({ type, value: isPadded ? padNumber(value) : `${value}` });
    }
    if (options.year) {
      addPart("", "month", time.month);
      addPart("/", "day", time.day);
      addPart("/", "year", time.year > 0 ? time.year : 1 - time.year);
      if (options.era) addPart(" ", "era", time.year > 0 ? "AD" : "BC");
    }
    if (options.hour) {
      if (options.hour12) addPart(", ", "hour", time.hour % 12 || 12);
      else addPart(", ", "hour", time.hour, true);
      addPart(":", "minute", time.minute, true);
      if (options.second) addPart(":", "second", time.second, true);
      if (options.hour12) addPart(" ", "dayPeriod", time.hour < 12 ? "AM" : "PM");
    }
    if (options.timeZoneName)
      addPart(options.hour ? " " : ", ", "timeZoneName", formatOffset(time.offsetMinutes));
    return parts;
  }

  // It may be called without `new`, and its `format` without a receiver.
  function DateTimeFormat(locales, options) {
    const resolved = resolveOptions(locales, options);
    return Object.assign(Object.create(DateTimeFormat.prototype), {
      resolvedOptions: () => ({ ...resolved }),
      formatToParts: (date) => formatParts(resolved, date),
      format: (date) =>
        formatParts(resolved, date)
          .map(({ value }) => value)
          .join(""),
    });
  }

  return { Intl: { DateTimeFormat } };
});
