// Sites stand in a ring, and keep their places through a split.
import { show, svg } from "./dom.js";
import { age, quality, toneOf } from "./words.js";

/** @typedef {import("./api.js").Status} Status */
/** @typedef {{x: number, y: number}} Point */

const boxWidth = 120, labelWidth = 80, labelHeight = 14, boxHeight = 38, rowHeight = 66, longestName = 13;
/** Where a label may stand along its link, best first. */
const fromTheMiddle = Array.from({ length: 25 }, (_, i) => 0.5 + (i % 2 ? 1 : -1) * Math.ceil(i / 2) * 0.03);

/** The pairs of sites that have had a link since the page was opened. @type {Map<string, string[]>} */
const everLinked = new Map();
/** @type {string[]} */
let ring = [];

/** @param {import("./api.js").Link} link @returns {string} */
function pairOf(link) {
  return JSON.stringify([link.from_site, link.to_site].sort());
}

/** Orders the sites depth first along the links in use, so that few of those cross. @param {Status} status @returns {string[]} */
function arrange(status) {
  /** @type {Set<string>} */
  const order = new Set();
  /** @param {string} site */
  const visit = (site) => {
    if (order.has(site)) return;
    order.add(site);
    for (const link of status.links.filter((l) => l.in_use)) {
      if (link.from_site === site) visit(link.to_site);
      if (link.to_site === site) visit(link.from_site);
    }
  };
  [status.site, ...status.sites.map((site) => site.name)].forEach(visit);
  return [...order];
}

/** Rows are evenly spaced, so boxes never overlap, however narrow the screen. @param {number} width @returns {{places: Map<string, Point>, height: number}} */
function place(width) {
  const steps = Math.floor(ring.length / 2), margin = boxHeight / 2 + 4;
  const depth = steps === 0 ? 0 : Math.max(150, steps * rowHeight), reach = (width - boxWidth) / 2 - 4;
  const places = new Map(ring.map((name, i) => {
    const row = Math.min(i, ring.length - i), side = i === 0 || 2 * i === ring.length ? 0 : i <= steps ? 1 : -1;
    const across = Math.min(reach, Math.max(boxWidth + 8, reach * Math.sqrt(Math.sin((2 * Math.PI * row) / ring.length) || 0)));
    return [name, { x: width / 2 + side * across, y: margin + (depth * row) / Math.max(1, steps) }];
  }));
  return { places, height: depth + 2 * margin };
}

/** A link bends inwards, to pass the sites between its ends. @param {Point} a @param {Point} b @param {number} width @returns {{d: string, spots: Point[]}} */
function curve(a, b, width) {
  const inwards = width / 2 - (a.x + b.x) / 2, far = Math.abs(a.y - b.y) > 1.5 * rowHeight;
  // Each end leaves level, so that it clears the box below it.
  const x = (a.x + b.x) / 2 + Math.sign(inwards) * Math.min(Math.abs(inwards), boxWidth * 1.2);
  const [p, q] = far ? [{ x, y: a.y }, { x, y: b.y }] : [a, b];
  /** @type {(t: number, axis: "x" | "y") => number} */
  const along = (t, axis) => (1 - t) ** 3 * a[axis] + 3 * t * (1 - t) * ((1 - t) * p[axis] + t * q[axis]) + t ** 3 * b[axis];
  const spots = fromTheMiddle.map((t) => ({ x: along(t, "x"), y: along(t, "y") }));
  return { d: `M${a.x} ${a.y}C${p.x} ${p.y} ${q.x} ${q.y} ${b.x} ${b.y}`, spots };
}

/** @param {Point} spot of a label @param {Point[]} others @param {number} width @param {number} height of each of those @returns {boolean} */
function clearOf(spot, others, width, height) {
  return others.every((p) => Math.abs(p.x - spot.x) >= (width + labelWidth) / 2 || Math.abs(p.y - spot.y) >= (height + labelHeight) / 2);
}

/** @param {Point} at @param {string} text @returns {SVGElement} */
function tag(at, text) {
  return svg("g", { class: "label", transform: `translate(${at.x} ${at.y})` },
    svg("rect", { x: -labelWidth / 2, y: -labelHeight / 2, width: labelWidth, height: labelHeight, rx: 4 }), svg("text", { y: 4 }, text));
}

/**
 * A label keeps off other links if it can. One that finds no room at all is left to the table.
 * @param {{text: string, spots: Point[]}[]} links @param {Point[]} boxes @returns {SVGElement[]}
 */
function label(links, boxes) {
  /** @type {Point[]} */
  const taken = [];
  return links.flatMap((link) => {
    const free = link.spots.filter((s) => clearOf(s, taken, labelWidth, labelHeight) && clearOf(s, boxes, boxWidth, boxHeight));
    const spot = free.find((s) => links.every((other) => other === link || clearOf(s, other.spots, 0, 0))) ?? free[0];
    if (!spot) return [];
    taken.push(spot);
    return [tag(spot, link.text)];
  });
}

/** @param {string} name @returns {string} */
function shortened(name) {
  const half = (longestName - 1) / 2;
  return name.length > longestName ? `${name.slice(0, half)}…${name.slice(-half)}` : name;
}

/** @param {Status} status @param {import("./api.js").Site} site @param {Point} at @returns {SVGElement} */
function box(status, site, at) {
  const hosting = status.nodes.some((node) => node.id === status.host && node.site === site.name);
  const roles = [hosting && "host", site.name === status.site && "here"].filter(Boolean);
  const note = site.reachable > 0 ? [`${site.reachable}/${site.nodes}`, ...roles].join(" · ")
    : `cut off ${site.unreachable_since ? age(status, site.unreachable_since) : ""}`;
  // Names that would be cut to the same text are squeezed in whole.
  const alike = status.sites.some((other) => other !== site && shortened(other.name) === shortened(site.name));
  const name = alike ? svg("text", { class: "name", y: -2, textLength: boxWidth - 8, lengthAdjust: "spacingAndGlyphs" }, site.name)
    : svg("text", { class: "name", y: -2 }, shortened(site.name));
  return svg("g", { class: `${toneOf(site)} ${hosting ? "hosting" : ""}`, transform: `translate(${at.x} ${at.y})` },
    svg("title", {}, site.name),
    svg("rect", { x: -boxWidth / 2, y: -boxHeight / 2, width: boxWidth, height: boxHeight, rx: 8 }),
    name, svg("text", { y: 12 }, note));
}

/** @param {HTMLElement} parent @param {Status} status */
export function drawMap(parent, status) {
  if (ring.length !== status.sites.length || status.sites.some((site) => !ring.includes(site.name))) ring = arrange(status);
  const width = parent.clientWidth, { places, height } = place(width);
  const live = new Map(status.links.map((link) => [pairOf(link), link]));
  live.forEach((link, pair) => everLinked.set(pair, [link.from_site, link.to_site]));
  const cutOff = new Set(status.sites.filter((site) => site.reachable === 0).map((site) => site.name));

  const lines = [], wanted = [];
  for (const [pair, [from, to]] of everLinked) {
    const a = places.get(from), b = places.get(to), link = live.get(pair);
    // Nothing is known of a link between two sites that are both cut off.
    if (!a || !b || (cutOff.has(from) && cutOff.has(to))) continue;
    const { d, spots } = curve(a, b, width);
    if (!link) {
      lines.push(svg("path", { d, class: "down" }, svg("title", {}, `${from} – ${to}: down`)));
      continue;
    }
    const { delay, loss, lossy } = quality(link), text = `${delay} · ${loss}`;
    lines.push(svg("path", { d, class: link.in_use ? `used ${lossy ? "warn" : "accent"}` : "" }, svg("title", {}, `${from} – ${to}: ${text} ${link.path}`)));
    if (link.in_use || live.size <= ring.length + 1) wanted.push({ text, spots, used: link.in_use });
  }
  wanted.sort((a, b) => Number(b.used) - Number(a.used)); // a spare link's label must not take the place of one in use
  const labels = label(wanted, [...places.values()]);
  const boxes = status.sites.map((site) => box(status, site, /** @type {Point} */ (places.get(site.name))));
  show(parent, svg("svg", { class: "map", width, height, role: "img", "aria-label": "Sites and their links" }, ...lines, ...labels, ...boxes));
}
