// The latest merge, and the conflicts that wait.
import { call } from "./api.js";
import { byId, html, show } from "./dom.js";
import { age, clock, counted, listed } from "./words.js";

/** @typedef {import("./api.js").Status} Status */

const mostCounted = 1000, countMs = 10000;

// The keys that have conflicts, among those that this user may see. It is undefined while they cannot be listed.
/** @type {number | undefined} */
let conflicts;
// How the merge stood when that count began.
let countedIn = "", countedAt = 0, counting = false;

/** Has the conflicts counted again, since some may have been settled. */
export function recount() {
  countedAt = 0;
}

/** @param {string} phase @param {() => void} then */
async function count(phase, then) {
  counting = true;
  try {
    let found = 0, cursor = "";
    do {
      const page = await call(`conflicts?${new URLSearchParams({ cursor, limit: String(mostCounted) })}`);
      [found, cursor] = [found + page.keys.length, page.cursor];
    } while (cursor && found <= mostCounted);
    conflicts = found;
  } catch {
    conflicts = undefined;
  }
  [countedIn, countedAt, counting] = [phase, Date.now(), false];
  then();
}

/** @param {Status} status @param {() => void} redraw */
export function showStory(status, redraw) {
  const merge = status.last_merge, running = status.merging || merge?.ended === null, phase = `${running} ${merge?.ended}`;
  // Late in a long merge the node refuses the list, and the banner would warn of that.
  if (!counting && !document.hidden && (phase !== countedIn || !running && Math.abs(Date.now() - countedAt) >= countMs)) count(phase, redraw);
  byId("story").hidden = !merge && !conflicts;
  show(byId("story"), ...(merge ? tell(status, merge) : []), html("p", {}, waiting(!running && phase === countedIn)));
}

/** @param {Status} status @param {import("./api.js").LastMerge} merge @returns {Node[]} */
function tell(status, merge) {
  if (!merge.ended) {
    const left = merge.waiting.length > 0 ? `Still catching up: ${listed(merge.waiting, 4)}.` : "";
    return [html("h2", {}, `Merging: ${merge.percent}%`), html("progress", { value: merge.percent, max: 100, "aria-label": "Merge" }),
      html("p", { class: "faint" }, `It began at ${clock(merge.began)}. ${left}`)];
  }
  const when = `at ${clock(merge.ended)}, ${age(status, merge.ended)} ago`;
  return merge.cut_short ? [html("h2", {}, `The last merge was cut short ${when}`), html("p", { class: "faint" }, "It goes on when the missing nodes return.")]
    : [html("h2", {}, `The last merge ended ${when}`), html("p", { class: "faint" }, `It began at ${clock(merge.began)}.`)];
}

/** @param {boolean} final no merge can have added to the count @returns {Node | string} */
function waiting(final) {
  if (conflicts === undefined) return "";
  if (conflicts === 0) return final ? "No conflicts wait." : "No conflicts so far.";
  const keys = conflicts > mostCounted ? `over ${counted(mostCounted, "key")}` : counted(conflicts, "key");
  return html("a", { href: "#conflicts" }, `Conflicts wait on ${keys}${final ? "" : " so far"}`);
}
