// The page about the mesh.
import { byId, html, show, table } from "./dom.js";
import { drawMap } from "./map.js";
import { plot } from "./plot.js";
import { age, clock, listed, milliseconds, quality, since, toneOf } from "./words.js";

/** @typedef {import("./api.js").Status} Status */
/** @typedef {import("./api.js").Member} Member */
/** @typedef {import("./api.js").Traffic} Traffic */

const byName = new Intl.Collator("en", { numeric: true }).compare;
/** @type {Record<string, string>} */
const severityTones = { critical: "bad", warning: "warn", info: "accent" };

/** @param {Status} status @param {Traffic[]} traffic */
export function showMesh(status, traffic) {
  const told = status.last_merge?.ended === null ? "merging" : ""; // by story.js
  show(byId("warnings"), ...status.warnings.filter((w) => w.code !== told).map((w) =>
    html("p", { class: `warning ${severityTones[w.severity]}` }, html("b", {}, w.message), ` ${w.advice}`)));
  showFacts(status);
  showSites(status);
  drawMap(byId("map"), status);
  showTraffic(status, traffic);
  showWriteTime(status);
  showLinks(status);
  show(byId("changes"), table(["When", "Host", "Why"],
    status.host_changes.slice(-8).reverse().map((c) => [clock(c.time), c.from ? `${c.from} → ${c.to}` : c.to, c.why]), "No host yet."));
  showRoster(status);
}

/** @param {string[]} route @returns {string[]} */
function shortened(route) {
  return route.length <= 4 ? route : [route[0], `${route.length - 2} more`, ...route.slice(-1)];
}

/** @param {Status} status */
function showFacts(status) {
  const facts = {
    Host: status.host || "none",
    Standby: status.standby || "none",
    Epoch: status.epoch.split("/")[0] || "none",
    "Way to the host": status.host === status.node ? "this node" : shortened(status.route).join(" → ") || "none",
    ...(status.store && { Keys: status.store.keys.toLocaleString("en") }),
    "Up for": age(status, status.started),
  };
  show(byId("facts"), ...Object.entries(facts).map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value))));
}

/** @param {Member} node @returns {boolean} */
function ailing(node) {
  return node.disk_failed || node.slow || node.behind || (node.role === "keeper" && node.standing !== "ready");
}

/** @param {Status} status @param {Member} node @returns {string} */
function stateOf(status, node) {
  if (!node.reachable) return `unreachable ${since(status, node.unreachable_since)}`;
  const duty = node.id === status.host ? ", host" : node.id === status.standby ? ", standby" : "";
  const lag = node.standing === "lapsed" ? ", behind or lately unsteady" : ", catching up";
  return `${node.role}${duty}${node.disk_failed ? ", disk failed" : node.slow ? ", slow" : ailing(node) ? lag : ""}`;
}

/** The sites in trouble come first. @param {Status} status */
function showSites(status) {
  const gravity = ["bad", "warn", "good"];
  const sites = [...status.sites].sort((a, b) => gravity.indexOf(toneOf(a)) - gravity.indexOf(toneOf(b)) || byName(a.name, b.name));
  show(byId("sites"), ...sites.map((site) => {
    const nodes = status.nodes.filter((node) => node.site === site.name).sort((a, b) => byName(a.id, b.id));
    const lost = nodes.filter((node) => !node.reachable)
      .map((node) => `${node.id} (${node.unreachable_since ? age(status, node.unreachable_since) : "not seen"})`);
    const trouble = site.reachable === 0 ? `cut off ${since(status, site.unreachable_since)}` : lost.length > 0 ? `lost ${listed(lost, 4)}`
      : site.behind > 0 ? `${site.behind} too far behind for reads` : "";
    const dots = nodes.map((node) =>
      html("i", { class: `dot ${!node.reachable ? "lost" : ailing(node) ? "ailing" : node.role}`, title: `${node.id}: ${node.reachable ? stateOf(status, node) : "unreachable"}` }));
    return html("div", { class: `site ${toneOf(site)}` },
      html("div", {}, html("b", {}, site.name), " ", html("small", { class: "faint" }, `${site.reachable}/${site.nodes}`)),
      html("div", {}, html("span", { class: toneOf(site) }, trouble), html("div", { class: "dots" }, ...dots)));
  }));
}

/** @param {Status} status @param {Traffic[]} traffic */
function showTraffic(status, traffic) {
  const frame = {
    times: traffic.map((t) => Date.parse(t.time) / 1000),
    timeText: (/** @type {number} */ time) => clock(1000 * time),
    marks: status.host_changes.filter((c) => c.from).map((c) => ({ time: Date.parse(c.time) / 1000, label: `host ${c.to}`, detail: c.why })),
  };
  plot(byId("rates"), { ...frame, unit: "", lines: [
    { name: "reads", style: "accent", values: traffic.map((t) => t.reads.per_s) },
    { name: "writes", style: "other", values: traffic.map((t) => t.writes.per_s) },
    { name: "refused or uncertain", style: "bad thick", values: traffic.map((t) => t.reads.failed_per_s + t.writes.failed_per_s || null) },
  ] });
  plot(byId("waits"), { ...frame, unit: " ms", log: true, lines: [
    { name: "writes p99", style: "other", values: traffic.map((t) => t.writes.wait_p99_ms) },
    { name: "writes p50", style: "other thin", values: traffic.map((t) => t.writes.wait_p50_ms) },
    { name: "reads p99", style: "accent", values: traffic.map((t) => t.reads.wait_p99_ms) },
    { name: "reads p50", style: "accent thin", values: traffic.map((t) => t.reads.wait_p50_ms) },
  ] });
}

/** @param {Status} status */
function showWriteTime(status) {
  const total = status.write_time.reduce((sum, part) => sum + part.ms, 0);
  const parts = [...status.write_time].sort((a, b) => b.ms - a.ms).slice(0, 5);
  show(byId("write-time"), table(["Time", "Share", "Part"],
    parts.map((part) => [milliseconds(part.ms), `${Math.round((100 * part.ms) / total)}%`, part.what]), "No host."));
}

/** @param {import("./api.js").Link} link @returns {(Node | string)[]} */
function measures(link) {
  const { delay, loss, lossy } = quality(link);
  return [delay, html("span", { class: lossy ? "warn" : "" }, loss), link.in_use ? "in use" : "spare", link.path || "?"];
}

/** @param {Status} status */
function showLinks(status) {
  const heads = ["Round trip", "Loss", "Use", "Path"];
  const links = [...status.links].sort((a, b) => Number(b.in_use) - Number(a.in_use) || byName(a.from_site + a.to_site, b.from_site + b.to_site));
  show(byId("links"), table(["Sites", ...heads, "Ends"],
    links.map((link) => [`${link.from_site} – ${link.to_site}`, ...measures(link), `${link.from} → ${link.to}`]), "No other site is in reach."));
  show(byId("neighbours"), table(["To", ...heads],
    [...status.neighbours].sort((a, b) => byName(a.to, b.to)).map((link) => [link.to, ...measures(link)]), "None."));
}

/** @param {Status} status */
function showRoster(status) {
  if (!byId("roster").hasAttribute("open")) return;
  const wanted = /** @type {HTMLInputElement} */ (byId("roster-filter")).value.trim();
  const nodes = status.nodes.filter((node) => node.id.includes(wanted) || node.site.includes(wanted))
    .sort((a, b) => Number(a.reachable) - Number(b.reachable) || byName(a.id, b.id));
  show(byId("nodes"), table(["Node", "Site", "RAM", "State"], nodes.map((node) =>
    [node.id, node.site, `${node.ram_gib} GiB`, html("span", { class: node.reachable ? "" : "bad" }, stateOf(status, node))]), "No node matches."));
}
