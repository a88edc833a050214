// Lines over time, for the dashboard and the drill's report.
import { html, show, svg } from "./dom.js";

/**
 * @typedef {object} Plot
 * @property {number[]} times in seconds
 * @property {{name: string, style: string, values: (number | null)[]}[]} lines null leaves a gap
 * @property {{time: number, label: string, detail: string}[]} marks events
 * @property {(time: number) => string} timeText
 * @property {string} unit
 * @property {boolean} [log] for waits, which span powers of ten
 * @property {number} [height]
 */

const plotLeft = 58, plotRight = 10, plotBottom = 20, markRow = 13, markRows = 3;
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} span @param {number} count @returns {number} a round step that gives at most count of them */
function roundStep(span, count) {
  const power = 10 ** Math.floor(Math.log10(span / count));
  return power * ([1, 2, 5].find((n) => n * power * count >= span) ?? 10);
}

/** @param {number} first @param {number} last @param {number} step @returns {number[]} the multiples of step between them */
function multiples(first, last, step) {
  const from = Math.ceil(first / step);
  return Array.from({ length: Math.floor(last / step) - from + 1 }, (_, i) => (from + i) * step);
}

/** @param {number[]} values @param {boolean} log @returns {{ticks: number[], share: (value: number) => number}} */
function valueAxis(values, log) {
  const most = Math.max(1, ...values);
  if (log) {
    const low = Math.floor(Math.log10(Math.max(0.01, Math.min(1, ...values))));
    const high = Math.max(low + 1, Math.ceil(Math.log10(most)));
    return { ticks: multiples(low, high, 1).map((n) => 10 ** n), share: (value) => Math.max(0, Math.log10(value) - low) / (high - low) };
  }
  const step = roundStep(most, 4), top = Math.ceil(most / step) * step;
  return { ticks: multiples(0, top, step), share: (value) => value / top };
}

/**
 * Labels take the first row that has room. One that finds none keeps only its tooltip.
 * @param {Plot["marks"]} marks @param {(time: number) => number} x @param {number} width @param {number} bottom
 * @returns {SVGElement[]}
 */
function drawMarks(marks, x, width, bottom) {
  const freeFrom = Array(markRows).fill(0);
  return marks.map((mark) => {
    const at = x(mark.time), length = 6 * mark.label.length + 6, from = Math.min(at, width - length);
    const row = freeFrom.findIndex((free) => free <= from);
    const group = svg("g", {}, svg("title", {}, mark.detail), svg("line", { class: "mark", x1: at, x2: at, y1: Math.max(0, row) * markRow, y2: bottom }));
    if (row >= 0) {
      freeFrom[row] = from + length;
      group.append(svg("text", { class: "mark-label", x: from + 3, y: row * markRow + 10 }, mark.label));
    }
    return group;
  });
}

/** Fills the width of parent. @param {HTMLElement} parent @param {Plot} p */
export function plot(parent, p) {
  const width = parent.clientWidth, height = p.height ?? 190, bottom = height - plotBottom;
  const first = p.times[0] ?? 0, last = Math.max(first + 1, p.times.at(-1) ?? 0);
  const marks = p.marks.filter((mark) => mark.time >= first && mark.time <= last);
  const top = 8 + markRow * Math.min(marks.length, markRows);
  const axis = valueAxis(p.lines.flatMap((line) => line.values).filter((value) => value !== null), p.log ?? false);
  /** @type {(time: number) => number} */
  const x = (time) => Math.round(plotLeft + ((time - first) / (last - first)) * (width - plotLeft - plotRight));
  /** @type {(value: number) => number} */
  const y = (value) => Math.round(bottom - axis.share(value) * (bottom - top));
  const least = (last - first) / Math.max(2, width / 110);
  const timeStep = [1, 2, 5, 10, 20, 30, 60, 120, 300, 600].find((step) => step >= least) ?? roundStep(least, 1);

  /** A point after a gap starts with a dot, so that a lone one shows. @type {(values: (number | null)[]) => string} */
  const trace = (values) =>
    values.map((value, i) => (value === null ? "" : `${(values[i - 1] ?? null) === null ? "M" : "L"}${x(p.times[i])} ${y(value)}h0`)).join("");
  const picture = svg("svg", { class: "plot", width, height, role: "img", "aria-label": p.lines.map((line) => line.name).join(", ") },
    ...axis.ticks.flatMap((tick) => [
      svg("line", { class: "grid", x1: plotLeft, x2: width - plotRight, y1: y(tick), y2: y(tick) }),
      svg("text", { x: plotLeft - 6, y: y(tick) + 4, "text-anchor": "end" }, `${tick < 1e4 ? +tick.toPrecision(3) : compact.format(tick)}${p.unit}`),
    ]),
    ...multiples(first, last, timeStep).filter((time) => p.times.length > 0 && x(time) < width - 26)
      .map((time) => svg("text", { x: x(time), y: height - 4, "text-anchor": "middle" }, p.timeText(time))),
    ...drawMarks(marks, x, width, bottom),
    ...p.lines.map((line) => svg("path", { class: `line ${line.style}`, d: trace(line.values) })));
  show(parent, picture, html("p", { class: "legend" }, ...p.lines.map((line) => html("span", { class: `swatch ${line.style}` }, line.name))));
}
