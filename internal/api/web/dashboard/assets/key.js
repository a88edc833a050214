// The opened key. It is kept up to date, and no update moves a button: each part that changes has a fixed
// height, a conflict that has gone keeps its row, and a new one goes at the end.
import { call, keyQuery } from "./api.js";
import { button, byId, html, show } from "./dom.js";
import { complaint, entryBox, keyText, loserBox } from "./text.js";

/** @typedef {import("./api.js").Key} Key */
/** @typedef {import("./api.js").Value} Value */
/** @typedef {Value & {version: string, time: string, node: string}} Loser */
/** @typedef {{element: HTMLElement, buttons: HTMLFieldSetElement, note: HTMLElement, listed: boolean, acting: boolean, done: boolean}} Row */
/** @typedef {{key: Key, current: HTMLElement, rows: Map<string, Row>, readings: number, timer: number, settled: () => void, pager: HTMLElement, cursors: string[], next?: string}} Opened */
/** @typedef {{parts: HTMLElement[], losers?: Loser[], entry?: import("./api.js").Entry}} Reading */

const refreshMs = 1000;

/** @type {Opened | undefined} */
let opened;

export function closeKey() {
  opened = undefined;
  byId("detail").hidden = true;
}

/** @param {Key} key @param {() => void} settled is called whenever the key is seen with no conflict */
export function openKey(key, settled = () => {}) {
  opened = { key, current: html("div", { id: "current" }, html("p", { class: "faint" }, "Looking…")), rows: new Map(), readings: 0, timer: 0, settled,
    pager: html("div", { id: "pager", class: "actions" }), cursors: [] };
  addPageButtons(opened);
  history.replaceState({ ...history.state, opened: { key: key.key, key_base64: key.key_base64 } }, ""); // outlasts a reload
  const detail = byId("detail");
  detail.replaceChildren(html("h2", {}, keyText(key)), opened.current, opened.pager);
  detail.hidden = false;
  detail.scrollIntoView({ block: "nearest" });
  refresh(opened);
}

/** The cursors lead from the first page to the one that shows. @param {Opened} view */
function addPageButtons(view) {
  /** @type {(label: string, cursors: () => string[]) => HTMLElement} */
  const turn = (label, cursors) => button(() => {
    [view.cursors, view.next] = [cursors(), undefined];
    showPager(view, undefined);
    view.current.scrollTop = 0;
    refresh(view);
  }, label);
  view.pager.append(turn("First", () => []), turn("Back", () => view.cursors.slice(0, -1)), turn("Next", () => [...view.cursors, view.next ?? ""]), turn("Last", () => [...view.cursors, "last"]));
  showPager(view, undefined);
}

/** @param {Opened} view @param {import("./api.js").Entry | undefined} entry */
function showPager(view, entry) {
  const turned = view.cursors.length > 0, more = Boolean((view.next = entry?.cursor));
  const usable = [turned, turned, more, more && ["zset", "list", "stream"].includes(entry?.type ?? "")];
  view.pager.querySelectorAll("button").forEach((element, i) => (element.disabled = !usable[i]));
  view.pager.style.visibility = turned || more ? "visible" : "hidden";
}

/** @param {Opened} view */
async function refresh(view) {
  if (view !== opened) return;
  const reading = ++view.readings;
  clearTimeout(view.timer);
  if (!document.hidden) {
    const { parts, losers, entry } = await read(view.key, view.cursors.at(-1) ?? "").catch((error) => lastKnown(view.key, error));
    if (view !== opened || reading !== view.readings) return;
    show(view.current, ...parts);
    showPager(view, entry);
    byId("detail").classList.toggle("unconfirmed", !losers);
    if (losers) showLosers(view, losers);
    if (losers?.length === 0) view.settled();
  }
  view.timer = setTimeout(() => refresh(view), refreshMs);
}

/** @param {Key} key @param {string} cursor @returns {Promise<Reading>} */
async function read(key, cursor) {
  /** @type {[import("./api.js").Entry, {conflicts: Loser[]}]} */
  const [entry, { conflicts }] = await Promise.all([
    call(`keys/${keyQuery(key)}&detail&${new URLSearchParams({ cursor })}`).catch((error) => (error.code === "NOT_FOUND" ? { version: error.version } : Promise.reject(error))),
    call(`conflicts/${keyQuery(key)}`),
  ]);
  return {
    parts: [entryBox(entry, "The key has no value."), html("p", { class: "legend" }, legend(entry))],
    losers: conflicts,
    entry,
  };
}

/** @param {{version?: string, expires_at?: string}} entry */
function legend({ version, expires_at }) {
  const expiry = expires_at ? `Expires ${new Date(expires_at).toLocaleString()}. ` : "";
  return version ? `${expiry}Version ${version}` : "";
}

/** A node that is cut off may still know an old value. @param {Key} key @param {unknown} refusal @returns {Promise<Reading>} */
async function lastKnown(key, refusal) {
  /** @type {Value & {age_ms?: number} | null} */
  const known = await call(`keys/${keyQuery(key)}&peek`).catch(() => null);
  if (!known) return { parts: [complaint(refusal)] };
  const age = known.age_ms === undefined ? "of unknown age" : `${Math.round(known.age_ms / 1000)} s old`;
  return { parts: [complaint(refusal), html("p", {}, `The last value known here, ${age}:`), entryBox(known, "No value.")] };
}

/** @param {Opened} view @param {Loser[]} losers */
function showLosers(view, losers) {
  for (const loser of losers) if (!view.rows.has(loser.version)) addRow(view, loser);
  const versions = new Set(losers.map((loser) => loser.version));
  for (const [version, row] of view.rows) {
    const listed = versions.has(version);
    if (listed !== row.listed && !row.done) row.note.replaceChildren(listed ? "" : "No longer a conflict.");
    row.listed = listed;
    mark(row);
  }
}

/** @param {Row} row */
function mark(row) {
  row.buttons.disabled = row.acting || row.done || !row.listed;
  row.element.classList.toggle("gone", row.done || !row.listed);
}

/** @param {Opened} view @param {Loser} loser */
function addRow(view, loser) {
  /** @type {(method: string, done: string) => Promise<void>} */
  const settle = async (method, done) => {
    row.acting = true;
    mark(row);
    try {
      await call(`conflicts/${keyQuery(view.key)}&version=${encodeURIComponent(loser.version)}`, method);
      row.done = true;
      note.replaceChildren(html("span", { class: "good" }, done));
    } catch (error) {
      note.replaceChildren(complaint(error));
    }
    row.acting = false;
    mark(row);
    refresh(view);
  };
  // With no condition, a restore keeps the value that it replaces as a conflict.
  const buttons = /** @type {HTMLFieldSetElement} */ (html("fieldset", {},
    button(() => settle("POST", "Restored. Any value it replaced is now a conflict."), "Restore"),
    button(() => confirm("Dismiss this value for good?") && settle("DELETE", "Dismissed."), "Dismiss")));
  const note = html("p", { role: "status" });
  const element = html("div", { class: "loser" }, `Lost: written on ${loser.node}, ${new Date(loser.time).toLocaleString()}`,
    loserBox(loser), html("div", { class: "actions" }, buttons, note));
  const row = { element, buttons, note, listed: true, acting: false, done: false };
  view.rows.set(loser.version, row);
  byId("detail").append(element);
}

document.addEventListener("visibilitychange", () => opened && refresh(opened));
