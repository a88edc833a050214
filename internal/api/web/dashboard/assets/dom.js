// Everything is built from nodes and never from markup, so users' text stays text.

/** @typedef {Node | string} Child */
/** @typedef {Record<string, string | number>} Attributes */

/**
 * @template {Element} E
 * @param {E} element @param {Attributes} attributes @param {Child[]} children
 * @returns {E}
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @param {string} tag @param {Attributes} attributes @param {...Child} children @returns {HTMLElement} */
export function html(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

/** @param {string} tag @param {Attributes} attributes @param {...Child} children @returns {SVGElement} */
export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** @param {() => void} action @param {...Child} label @returns {HTMLElement} */
export function button(action, ...label) {
  const element = html("button", {}, ...label);
  // The second click of a double click may land on what the first has brought up.
  element.addEventListener("click", (event) => event.detail > 1 || action());
  return element;
}

/** @param {string} id @returns {HTMLElement} */
export function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Makes parent's children match these, and keeps the nodes that do already, so
 * that a refresh loses no selection, tooltip or scroll position. Listeners are not copied.
 * @param {Element} parent @param {...Node} children
 */
export function show(parent, ...children) {
  children.forEach((child, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(child);
    else if (!old.cloneNode().isEqualNode(child.cloneNode())) old.replaceWith(child);
    else if (old instanceof Element) show(old, ...child.childNodes);
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/** @param {string[]} heads @param {Child[][]} rows @param {string} ifEmpty @returns {HTMLElement} */
export function table(heads, rows, ifEmpty) {
  if (rows.length === 0) return html("p", { class: "faint" }, ifEmpty);
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));
  return html("div", { class: "scroll" }, html("table", {}, row("th", heads), ...rows.map((cells) => row("td", cells))));
}
