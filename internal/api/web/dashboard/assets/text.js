// Keys, values and errors as text. No two keys or values look alike.
import { hexBytes, Problem } from "./api.js";
import { html } from "./dom.js";
import { counted } from "./words.js";

/** @typedef {import("./api.js").Value} Value */

/** Spells out whatever cannot be told by eye. @param {string} text @returns {string} */
function spelled(text) {
  const unclear = text === text.normalize() ? /[\\\p{C}\p{DI}]|[^\S ]|^ | (?= |$)/gu : /\\|[^ -~]|^ | (?= |$)/gu;
  return text.replace(unclear, (c) => (c === "\\" ? "\\\\" : `\\u{${c.codePointAt(0)?.toString(16)}}`));
}

/** @param {import("./api.js").Key} key @returns {string} */
export function keyText({ key = "", key_base64 }) {
  return key_base64 ? hexBytes(key_base64, "\\x") : spelled(key) || "(the empty key)";
}

/** Undoes keyText. A backslash that starts no escape stands for itself. @param {string} text @returns {import("./api.js").Key} */
export function keyOfText(text) {
  if (/^(\\x[\da-f]{2})+$/.test(text)) return { key_base64: btoa(text.replace(/\\x(..)/g, (_, hex) => String.fromCharCode(parseInt(hex, 16)))) };
  return { key: text.replace(/\\\\|\\u\{(10[\da-f]{4}|[\da-f]{1,5})\}/g, (_, hex) => (hex ? String.fromCodePoint(parseInt(hex, 16)) : "\\")) };
}

/** @param {Value} value @returns {string | undefined} nothing for a delete */
export function valueText({ value, value_base64 }) {
  return value_base64 ? hexBytes(value_base64, "\\x") : value && spelled(value);
}

/** @param {Value} value @param {string} ifNone @returns {HTMLElement} */
export function valueBox(value, ifNone) {
  const text = valueText(value);
  if (!text) return html("p", { class: "faint" }, text === undefined ? ifNone : "An empty value.");
  return html("pre", {}, text.replace(/\\\\|\\u\{a\}/g, (escape) => (escape === "\\\\" ? escape : `${escape}\n`)));
}

/** One member of a collection, with any value, score or fields. @param {Value} entry @returns {string} */
export function memberText(entry) {
  const name = valueText({ value: entry.member, value_base64: entry.member_base64 }) || "(the empty name)", value = valueText(entry);
  if (entry.fields) return [name, ...entry.fields.map(memberText)].join("\t");
  if (entry.position) return `${name}\t${value}\tas a position: longitude ${entry.position[0].toFixed(5)}, latitude ${entry.position[1].toFixed(5)}`;
  return value === undefined || entry.type === "set" ? name : `${name}\t${value}`;
}

const typeNames = { zset: "sorted set" }, memberNames = { hash: "field", list: "item", stream: "entry" };

/** @param {import("./api.js").Entry} entry @param {string} ifNone @returns {HTMLElement} */
export function entryBox(entry, ifNone) {
  if (entry.shares) return stockBox(entry.value ?? "", entry.shares);
  if (!entry.type) return valueBox(entry, ifNone);
  const lines = (entry.members ?? []).map(memberText), kind = /** @type {"zset" & "hash"} */ (entry.type);
  const size = entry.size === undefined ? "" : ` of ${counted(entry.size, memberNames[kind] ?? "member").replace("entrys", "entries")}`;
  return html("pre", {}, [`A ${typeNames[kind] ?? entry.type}${size}`, ...lines, ...(entry.cursor ? ["… and more"] : [])].join("\n"));
}

/** @param {string} total @param {Record<string, number>} shares @returns {HTMLElement} */
function stockBox(total, shares) {
  const lines = Object.entries(shares).map(([site, units]) => `${spelled(site)}\t${units}`);
  return html("pre", {}, [`A stock of ${total}`, ...lines, "A take gets NOSHARE if it needs the share of a site that is out of reach, or whose keeper has just restarted."].join("\n"));
}

/** @param {Value} loser @returns {HTMLElement} */
export function loserBox(loser) {
  if (!loser.type) return valueBox(loser, "A delete.");
  const what = `${valueText(loser) === undefined ? "Removed from" : "Put in"} the ${loser.type}`;
  if (loser.type !== "stream") return html("pre", {}, `${what}\n${memberText(loser)}`);
  const part = /^\d+-\d+$/.test(loser.member ?? "") ? [loser.member, ...unpacked(loser)].join("\t") : "A record of its order or of a group.";
  return html("pre", {}, `${what}\n${part}\nTo bring back the whole stream, run: atoll conflicts restore-stream KEY`);
}

/** An entry's fields and values each follow their length in bytes. @param {Value} entry @returns {string[]} */
function unpacked({ value = "", value_base64 }) {
  const words = [];
  let rest = value_base64 ? atob(value_base64) : Array.from(new TextEncoder().encode(value), (byte) => String.fromCharCode(byte)).join("");
  for (let head; (head = /^ ?(\d+):/.exec(rest)); rest = rest.slice(head[0].length + Number(head[1]))) {
    const bytes = Uint8Array.from(rest.substr(head[0].length, Number(head[1])), (c) => c.charCodeAt(0));
    words.push(spelled(new TextDecoder().decode(bytes)));
  }
  return words;
}

/** @param {unknown} error @returns {HTMLElement} */
export function complaint(error) {
  return html("span", { class: "bad" }, error instanceof Problem ? `${error.code}: ${error.message}. ` : String(error));
}
