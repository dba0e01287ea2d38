// Parses the text of /metrics, and computes rates and quantiles from two scrapes.

/** @typedef {Record<string, string>} Labels */

export class Scrape {
  /** @type {Map<string, {labels: Labels, value: number}[]>} */
  #samples = new Map();

  /** @param {string} text @param {number} timeMs */
  constructor(text, timeMs) {
    this.timeMs = timeMs;
    for (const [, name = "", labelText = "", value] of text.matchAll(/^(\w+)(?:\{(.*)\})? (\S+)$/gm)) {
      const pairs = Array.from(labelText.matchAll(/(\w+)="((?:[^"\\]|\\.)*)"/g), (match) => match.slice(1));
      const samples = this.#samples.get(name) ?? [];
      samples.push({ labels: Object.fromEntries(pairs), value: Number(value) });
      this.#samples.set(name, samples);
    }
  }

  /** @param {string} name */
  hasMetric(name) {
    return this.#samples.has(name);
  }

  /** @param {string} name @param {Labels} filter */
  #selectSamples(name, filter) {
    const pairs = Object.entries(filter);
    return (this.#samples.get(name) ?? []).filter(({ labels }) =>
      pairs.every(([key, value]) => labels[key] === value),
    );
  }

  /** @param {string} name @param {Labels} filter */
  computeSum(name, filter = {}) {
    return this.#selectSamples(name, filter).reduce((sum, { value }) => sum + value, 0);
  }

  /** Returns the sum for each value of `label`. @param {string} name @param {string} label @param {Labels} filter */
  computeSums(name, label, filter = {}) {
    /** @type {Map<string, number>} */
    const sums = new Map();
    for (const { labels, value } of this.#selectSamples(name, filter)) {
      const key = labels[label] ?? "";
      sums.set(key, (sums.get(key) ?? 0) + value);
    }
    return sums;
  }
}

/** The time between two scrapes of one process. */
export class Interval {
  /** @param {Scrape} start @param {Scrape} end */
  constructor(start, end) {
    this.start = start;
    this.end = end;
  }

  /** Returns a counter's increase per second. @param {string} name @param {Labels} [filter] */
  computeRate(name, filter) {
    const increase = this.end.computeSum(name, filter) - this.start.computeSum(name, filter);
    return increase < 0 ? Number.NaN : (increase * 1000) / (this.end.timeMs - this.start.timeMs);
  }

  /** Interpolates within a bucket, as Prometheus does. @param {number} quantile @param {string} name @param {Labels} [filter] */
  computeQuantile(quantile, name, filter) {
    const startCounts = this.start.computeSums(`${name}_bucket`, "le", filter);
    const buckets = Array.from(this.end.computeSums(`${name}_bucket`, "le", filter), ([bound, count]) => ({
      bound: Number(bound),
      count: count - (startCounts.get(bound) ?? 0),
    }));
    const rank = quantile * (buckets.at(-1)?.count ?? 0);
    let previous = { bound: 0, count: 0 };
    for (const bucket of rank > 0 ? buckets : []) {
      if (Number.isNaN(bucket.bound)) return previous.bound;
      if (bucket.count >= rank) {
        return (
          previous.bound +
          ((bucket.bound - previous.bound) * (rank - previous.count)) / (bucket.count - previous.count)
        );
      }
      previous = bucket;
    }
    return Number.NaN;
  }
}
