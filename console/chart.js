// A line chart of the last two minutes at most.

import { createElement, createPanel } from "./dom.js";
import { formatTime } from "./format.js";

/**
 * @typedef {{label: string, compute: (interval: import("./metrics.js").Interval) => number}} Series
 * @typedef {{timeMs: number, values: number[]}} Point
 */

const MIN_SPAN_MS = 30_000;
const MAX_SPAN_MS = 120_000;
/** Points further apart are not connected. */
const MAX_GAP_MS = 5_000;
const COLORS = ["#4db5ff", "#45d69b", "#f5b942", "#f2707a", "#b98cff", "#e6edf5"];
const MARGIN = { left: 56, right: 4, top: 8, bottom: 20 };

/** Returns the least of 1, 2 and 4 times a power of ten that is at least `value`. @param {number} value */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return ([1, 2, 4].find((factor) => factor * power >= value) ?? 10) * power;
}

export class Chart {
  #canvas = createElement("canvas", { role: "img" });
  #legend = createElement("div", { className: "legend" });
  /** @type {Point[]} */
  #points = [];
  /** The label of the time axis's end. */
  #endLabel = "now";
  #lastPointWallMs = 0;

  /** @param {string} title @param {(value: number) => string} formatValue @param {Series[]} series */
  constructor(title, formatValue, series) {
    this.title = title;
    this.formatValue = formatValue;
    this.series = series;
    this.#canvas.ariaLabel = title;
    this.element = createPanel(title, this.#canvas, this.#legend);
    new ResizeObserver(() => this.#draw()).observe(this.#canvas);
  }

  /** Names in the heading the process whose figures it shows. @param {string} name */
  showSource(name) {
    const [heading, text] = [this.element.querySelector("h2"), `${this.title}, on ${name}`];
    if (heading && heading.textContent !== text) heading.textContent = text;
  }

  /** @param {import("./metrics.js").Interval} interval */
  addPoint(interval) {
    const point = {
      timeMs: interval.end.timeMs,
      values: this.series.map(({ compute }) => compute(interval)),
    };
    this.#points = [...this.#points.filter(({ timeMs }) => timeMs >= point.timeMs - MAX_SPAN_MS), point];
    const entries = this.series.map(({ label }, index) => {
      const swatch = createElement("i");
      swatch.style.background = COLORS[index] ?? "";
      return createElement(
        "span",
        {},
        swatch,
        label,
        createElement("b", {}, this.formatValue(point.values[index] ?? Number.NaN)),
      );
    });
    this.#legend.replaceChildren(...entries);
    [this.#endLabel, this.#lastPointWallMs] = ["now", Date.now()];
    this.#draw();
  }

  /** Removes the current values, and labels the time axis with the last point's time, until the next point. */
  markStale() {
    this.#legend.replaceChildren();
    this.#endLabel = this.#points.length > 0 ? formatTime(this.#lastPointWallMs) : "";
    this.#draw();
  }

  #draw() {
    const canvas = this.#canvas;
    const context = canvas.getContext("2d");
    if (context === null) return;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    context.scale(devicePixelRatio, devicePixelRatio);
    const [right, bottom] = [canvas.clientWidth - MARGIN.right, canvas.clientHeight - MARGIN.bottom];
    const maxValue = roundUp(
      Math.max(0, ...this.#points.flatMap(({ values }) => values.filter(Number.isFinite))) || 1,
    );
    const endMs = this.#points.at(-1)?.timeMs ?? 0;
    const spanMs = Math.max(MIN_SPAN_MS, endMs - (this.#points[0]?.timeMs ?? 0));
    const toX = (/** @type {number} */ timeMs) => right - ((endMs - timeMs) / spanMs) * (right - MARGIN.left);
    const toY = (/** @type {number} */ value) => bottom - (value / maxValue) * (bottom - MARGIN.top);

    Object.assign(context, {
      font: "11px system-ui, sans-serif",
      textAlign: "right",
      textBaseline: "middle",
    });
    for (const value of [0, maxValue / 2, maxValue]) {
      context.fillStyle = "#223042";
      context.fillRect(MARGIN.left, Math.round(toY(value)), right - MARGIN.left, 1);
      context.fillStyle = "#8c9db2";
      context.fillText(value === 0 ? "0" : this.formatValue(value), MARGIN.left - 8, toY(value));
    }
    context.fillText(this.#endLabel, right, bottom + 13);
    context.textAlign = "left";
    context.fillText(`${Math.round(spanMs / 1000)} s earlier`, MARGIN.left, bottom + 13);

    Object.assign(context, { lineWidth: 1.75, lineJoin: "round", lineCap: "round" });
    for (const index of this.series.keys()) {
      context.strokeStyle = COLORS[index] ?? "";
      context.beginPath();
      let previousMs = Number.NEGATIVE_INFINITY;
      for (const { timeMs, values } of this.#points) {
        const value = values[index] ?? Number.NaN;
        if (!Number.isFinite(value)) continue;
        if (timeMs - previousMs > MAX_GAP_MS) context.moveTo(toX(timeMs) - 0.5, toY(value));
        context.lineTo(toX(timeMs), toY(value));
        previousMs = timeMs;
      }
      context.stroke();
    }
  }
}
