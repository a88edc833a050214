// The one line that an operator reads first.
import { byId, html, show } from "./dom.js";
import { counted, listed, since } from "./words.js";

/** @typedef {{tone: string, headline: string, detail: string}} Verdict */

/** @param {import("./api.js").Status} status @returns {Verdict} */
export function judge(status) {
  const cutOff = status.sites.filter((site) => site.reachable === 0), lost = status.nodes.filter((node) => !node.reachable);
  const reach = `This node reaches ${status.members} of ${counted(status.nodes.length, "node")}.`;
  /** @type {(parts: {unreachable_since?: string | null}[]) => string} */
  const when = (parts) => {
    const times = parts.map((part) => part.unreachable_since ?? "").sort((a, b) => (Date.parse(a) || 0) - (Date.parse(b) || 0));
    const apart = (Date.parse(times.at(-1) ?? "") || 0) - (Date.parse(times[0]) || 0) > 5000;
    return `${apart ? "The latest has been unreachable" : "Unreachable"} ${since(status, times.at(-1))}.`;
  };
  const gravest = status.warnings[0];
  if (gravest?.severity === "critical") {
    return { tone: "bad", headline: gravest.message, detail: lost.length > 0 ? `${reach} The rest: ${when(lost).toLowerCase()}` : reach };
  }
  if (cutOff.length > 0) {
    return { tone: "bad", headline: `Cut off: ${listed(cutOff.map((site) => site.name), 12)}`, detail: `${when(cutOff)} ${reach} This side has a host.` };
  }
  if (lost.length > 0) {
    return { tone: "warn", headline: `Unreachable: ${listed(lost.map((node) => node.id), 6)}`, detail: `${when(lost)} ${reach}` };
  }
  const whole = `All ${counted(status.members, "node")} in ${counted(status.sites.length, "site")} are in touch`;
  if (gravest?.severity === "warning") return { tone: "warn", headline: gravest.message, detail: `${whole}.` };
  return { tone: "good", headline: whole, detail: gravest?.message ?? "No warnings." };
}

/** The title has it too, for a tab in the background. @param {Verdict} verdict */
export function announce({ tone, headline, detail }) {
  document.title = `${tone === "good" ? "" : "(!) "}${headline} · Atoll`;
  show(byId("verdict"), html("div", { class: `verdict ${tone}` }, html("strong", {}, headline), detail));
}
