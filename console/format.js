// Formats figures. One that is not a number, such as a quantile of no samples, is a dash.

const MISSING = "–";
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} value @param {[number, string][]} units Their sizes, smallest first. */
function formatInUnits(value, units) {
  if (!Number.isFinite(value)) return MISSING;
  const [size, name] = units.filter(([size], index) => index === 0 || value >= size * 0.9995).at(-1) ?? [
    1,
    "",
  ];
  return `${Number((value / size).toPrecision(3))} ${name}`;
}

/** @param {number} count */
export function formatCount(count) {
  return Number.isFinite(count) ? count.toLocaleString("en") : MISSING;
}

/** @param {number} rate */
export function formatRate(rate) {
  return Number.isFinite(rate) ? COMPACT.format(rate) : MISSING;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  return formatInUnits(seconds, [
    [1e-6, "µs"],
    [1e-3, "ms"],
    [1, "s"],
  ]);
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  return formatInUnits(bytes, [
    [1, "B"],
    [1e3, "kB"],
    [1e6, "MB"],
    [1e9, "GB"],
  ]);
}

/** @param {number} timeMs */
export function formatTime(timeMs) {
  const date = new Date(timeMs);
  return Number.isNaN(date.getTime())
    ? `${timeMs} ms`
    : `${date.toISOString().replace(/T(.*)\..*/, " $1")} UTC`;
}
