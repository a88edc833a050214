// The node's HTTP API. openapi.yaml describes these types in full.

/** @typedef {{name: string, nodes: number, reachable: number, keepers: number, behind: number, unreachable_since: string | null}} Site */
/** @typedef {{id: string, site: string, ram_gib: number, reachable: boolean, unreachable_since?: string, role?: string, standing?: string, disk_failed?: boolean, slow?: boolean, behind?: boolean}} Member */
/** @typedef {{from: string, to: string, from_site: string, to_site: string, in_use: boolean, rtt_ms: number, path: string, loss: number | null}} Link */
/** @typedef {{per_s: number, failed_per_s: number, wait_p50_ms: number | null, wait_p99_ms: number | null}} Rates */
/** @typedef {{time: string, reads: Rates, writes: Rates}} Traffic */
/** @typedef {{began: string, ended: string | null, percent: number, cut_short: boolean, waiting: string[]}} LastMerge */
/**
 * @typedef {object} Status
 * @property {string} time
 * @property {string} started
 * @property {string} node
 * @property {string} site
 * @property {string} role
 * @property {string} host
 * @property {string} standby
 * @property {{what: string, ms: number}[]} write_time
 * @property {string} epoch
 * @property {string[]} route
 * @property {number} members
 * @property {boolean} merging
 * @property {{code: string, severity: string, message: string, advice: string}[]} warnings
 * @property {Site[]} sites
 * @property {Member[]} nodes
 * @property {Link[]} links
 * @property {Link[]} neighbours
 * @property {{node: string, site: string, records: number, chunks: number, chunks_done: number}[]} merges
 * @property {LastMerge | null} last_merge
 * @property {{time: string, from: string, to: string, why: string}[]} host_changes
 * @property {{keys: number} | null} store
 */
/** @typedef {{key?: string, key_base64?: string}} Key */
/** @typedef {{value?: string, value_base64?: string, type?: string, member?: string, member_base64?: string, fields?: Value[], position?: number[]}} Value */
/** @typedef {Value & {members?: Value[], cursor?: string, size?: number, shares?: Record<string, number>, version?: string, expires_at?: string}} Entry */

const patienceMs = 6000;

/** An error reply, or the lack of any. */
export class Problem extends Error {
  /** @param {string} code @param {string} message @param {string} [version] of a deleted key */
  constructor(code, message, version) {
    super(message);
    this.code = code;
    this.version = version;
  }
}

/** @param {string} path below /v1/ @param {string} [method] @param {HeadersInit} [headers] @returns {Promise<any>} */
export async function call(path, method = "GET", headers = {}) {
  let response, body;
  try {
    // The page's own address may hold a password, which fetch refuses.
    response = await fetch(new URL(`v1/${path}`, location.origin + location.pathname), { method, headers, signal: AbortSignal.timeout(patienceMs) });
    body = response.status === 204 ? null : await response.json();
  } catch {
    throw method === "GET" ? new Problem("UNAVAILABLE", "the node does not answer")
      : new Problem("UNCERTAIN", "the node did not answer, so this may or may not take effect");
  }
  if (!response.ok) throw new Problem(body.code, body.message, body.version);
  return body;
}

/** @param {string} base64 @param {string} lead @returns {string} each byte in hexadecimal, after lead */
export function hexBytes(base64, lead) {
  return [...atob(base64)].map((byte) => lead + byte.charCodeAt(0).toString(16).padStart(2, "0")).join("");
}

/** @param {Key} key @returns {string} */
export function keyQuery(key) {
  return `?key=${keyInURL(key)}`;
}

/** @param {Key} key @returns {string} */
export function keyInURL(key) {
  return key.key_base64 ? hexBytes(key.key_base64, "%") : encodeURIComponent(key.key ?? "");
}
