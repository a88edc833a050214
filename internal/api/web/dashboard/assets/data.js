// The key browser, and the same list for the keys that have conflicts.
import { call, keyInURL } from "./api.js";
import { button, byId, html } from "./dom.js";
import { openKey } from "./key.js";
import { complaint, keyOfText, keyText, valueText } from "./text.js";

/** @typedef {import("./api.js").Key} Key */
/** @typedef {import("./api.js").Value} Value */

const pageKeys = 50, previewLength = 80, refreshMs = 3000;
const prefixBox = /** @type {HTMLInputElement} */ (byId("prefix"));

let conflictsOnly = false, cursor = "", prefix = "";
// An answer that a later request has overtaken is dropped.
let listings = 0;
let refreshTimer = 0, firstPage = "";
// A list is whole only if no merge ran from before it was read until now. Until the first status, one may be running.
let merging = true, mergedSinceListing = true;

/** At the end of a merge it waits for the list, which may have gained conflicts. @param {import("./api.js").Status} status */
export async function noteMerges(status) {
  const was = merging;
  merging = status.merging || status.merges.length > 0;
  mergedSinceListing ||= merging;
  byId("merge-note").textContent = merging ? "A merge is under way, so more may come." : "";
  if (was === merging || !firstPage) return;
  const listed = list("");
  if (!merging) await listed;
}

/** @param {boolean} onlyConflicts @param {string} wanted a prefix */
export function openData(onlyConflicts, wanted) {
  conflictsOnly = onlyConflicts;
  byId("data-title").textContent = conflictsOnly ? "Keys with values that lost a merge" : "Keys";
  prefixBox.value = wanted;
  search();
}

function search() {
  prefix = prefixBox.value;
  firstPage = "";
  byId("found").replaceChildren();
  list("");
}

/** A page can be empty and have more behind it. @param {string} from @param {number} listing */
async function nextKeys(from, listing) {
  /** @type {{keys: (Key & Value)[], cursor?: string}} */
  let page = { keys: [], cursor: from };
  do {
    const query = `prefix=${keyInURL(keyOfText(prefix))}&${new URLSearchParams({ cursor: page.cursor ?? "", limit: String(pageKeys) })}`;
    page = await call(conflictsOnly ? `conflicts?${query}` : `keys?${query}&values`);
  } while (page.keys.length === 0 && page.cursor && listing === listings);
  return page;
}

/** The first page is kept up to date, until more are asked for. @param {string} from a cursor */
async function list(from) {
  const listing = ++listings, note = byId("list-note"), found = byId("found");
  clearTimeout(refreshTimer);
  mergedSinceListing = merging;
  if (from || !firstPage) {
    byId("more").hidden = true;
    note.replaceChildren("Looking…");
  }
  try {
    const page = await nextKeys(from, listing), content = JSON.stringify(page.keys);
    if (listing !== listings) return;
    const rows = page.keys.map(rowOf);
    if (from) found.append(...rows);
    else if (content !== firstPage) replaceRows(found, rows);
    firstPage = from ? "" : content;
    cursor = page.cursor ?? "";
    byId("more").hidden = cursor === "";
    found.classList.remove("unconfirmed");
    const none = mergedSinceListing ? "None so far." : conflictsOnly ? "No conflicts." : "No keys.";
    note.replaceChildren(from ? "This list is no longer renewed. Press Find for a new one." : found.childElementCount > 0 ? "" : none);
  } catch (error) {
    if (listing !== listings) return;
    found.classList.add("unconfirmed");
    note.replaceChildren(complaint(error), button(() => list(from), "Try again"));
    if (prefix) note.append(" ", button(() => openKey(keyOfText(prefix)), "Look up this exact key"));
  }
  if (!from) refreshLater();
}

/** Keeps the keyboard's focus on its key. @param {HTMLElement} list @param {HTMLElement[]} rows */
function replaceRows(list, rows) {
  const focused = list.querySelector(":focus .key")?.textContent;
  list.replaceChildren(...rows);
  rows.find((row) => row.querySelector(".key")?.textContent === focused)?.querySelector("button")?.focus({ preventScroll: true });
}

/** A list of conflicts that is no longer renewed still drops a key that is settled here. @param {Key & Value} entry */
function rowOf(entry) {
  /** @type {HTMLElement} */
  const row = html("li", {}, button(() => openKey(entry, () => conflictsOnly && !firstPage && row.remove()),
    html("span", { class: "key" }, keyText(entry)), html("span", { class: "faint" }, entry.type ? `(a ${entry.type})` : preview(valueText(entry) ?? ""))));
  return row;
}

/** @param {string} text @returns {string} */
function preview(text) {
  return text.length > previewLength ? `${text.slice(0, previewLength)}…` : text;
}

function refreshLater() {
  refreshTimer = setTimeout(() => (document.hidden ? refreshLater() : byId("data").hidden || list("")), refreshMs);
}

byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  history.replaceState({ ...history.state, prefix: prefixBox.value }, ""); // outlasts a reload
  search();
});
byId("more").addEventListener("click", () => list(cursor));
