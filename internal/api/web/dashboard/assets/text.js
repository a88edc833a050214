// Keys, values and errors as text. No two keys or values look alike.
import { hexBytes, Problem } from "./api.js";
import { html } from "./dom.js";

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
  return value === undefined || entry.type === "set" ? name : `${name}\t${value}`;
}

/** @param {Value & {members?: Value[], cursor?: string}} entry @param {string} ifNone @returns {HTMLElement} */
export function entryBox(entry, ifNone) {
  if (!entry.type) return valueBox(entry, ifNone);
  const lines = (entry.members ?? []).map(memberText);
  return html("pre", {}, [`A ${entry.type}`, ...lines, ...(entry.cursor ? ["… and more"] : [])].join("\n"));
}

/** @param {Value} loser @returns {HTMLElement} */
export function loserBox(loser) {
  if (!loser.type) return valueBox(loser, "A delete.");
  return html("pre", {}, `${valueText(loser) === undefined ? "Removed from" : "Put in"} the ${loser.type}\n${memberText(loser)}`);
}

/** @param {unknown} error @returns {HTMLElement} */
export function complaint(error) {
  return html("span", { class: "bad" }, error instanceof Problem ? `${error.code}: ${error.message}. ` : String(error));
}
