// How figures and times are put to the operator.

/** @param {number} n @param {string} noun @returns {string} */
export function counted(n, noun) {
  return `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;
}

/** @param {string | number} time @returns {string} */
export function clock(time) {
  return new Date(time).toLocaleTimeString("en-GB");
}

/** @param {number} ms @returns {string} */
export function milliseconds(ms) {
  return `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;
}

/** @param {number} seconds @returns {string} */
function span(seconds) {
  const minutes = Math.floor(seconds / 60), hours = Math.floor(minutes / 60);
  if (hours >= 48) return `${Math.floor(hours / 24)} days`;
  if (hours > 0) return `${hours} h ${minutes % 60} min`;
  return minutes > 0 ? `${minutes} min` : `${Math.max(0, Math.round(seconds))} s`;
}

/**
 * Both times are the node's, so a wrong clock in the browser does not matter.
 * @param {import("./api.js").Status} status @param {string} time @returns {string}
 */
export function age(status, time) {
  return span((Date.parse(status.time) - Date.parse(time)) / 1000);
}

/** @param {import("./api.js").Status} status @param {string | null | undefined} lost @returns {string} */
export function since(status, lost) {
  return lost ? `for ${age(status, lost)}, since ${clock(lost)}` : `since before this node started, ${age(status, status.started)} ago`;
}

/** @param {string[]} names @param {number} most @returns {string} */
export function listed(names, most) {
  return names.slice(0, most).join(", ") + (names.length > most ? ` and ${names.length - most} more` : "");
}

/** @param {import("./api.js").Link} link @returns {{delay: string, loss: string, lossy: boolean}} */
export function quality(link) {
  return {
    delay: milliseconds(link.rtt_ms),
    loss: link.loss === null ? "?" : `${(100 * link.loss).toFixed(link.loss < 0.1 && link.loss > 0 ? 1 : 0)}%`,
    lossy: (link.loss ?? 0) > 0.1,
  };
}

/** @param {import("./api.js").Site} site @returns {string} a class of base.css */
export function toneOf(site) {
  return site.reachable === 0 ? "bad" : site.reachable < site.nodes || site.behind > 0 ? "warn" : "good";
}
