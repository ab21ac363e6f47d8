// Element construction and number formats. Strings always become text nodes, never markup.

const SVG_TAGS = new Set(["svg", "g", "path", "polyline", "rect", "text", "title"]);
const integerFormat = new Intl.NumberFormat("en");
const measurementFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3, notation: "compact" });

export function createElement(tag, attributes, ...children) {
  const namespace = SVG_TAGS.has(tag) ? "http://www.w3.org/2000/svg" : "http://www.w3.org/1999/xhtml";
  const element = document.createElementNS(namespace, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

export function replaceContent(selector, ...children) {
  const container = document.querySelector(selector);
  const replacement = container.cloneNode();
  replacement.append(...children.flat());
  // Unchanged content stays, with the user's selection.
  if (replacement.isEqualNode(container)) return;
  const scrollTop = container.querySelector(".scroll")?.scrollTop;
  container.replaceChildren(...replacement.childNodes);
  if (scrollTop) container.querySelector(".scroll")?.scrollTo(0, scrollTop);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  const body = createElement(
    "tbody",
    {},
    rows.map((cells) => createRow("td", cells)),
  );
  const table = createElement("table", {}, createElement("thead", {}, createRow("th", headings)), body);
  return createElement("div", { class: "scroll" }, table);
}

export function createTile(label, value, className = "", ...children) {
  const content = [createElement("strong", { class: className }, value), createElement("span", {}, label)];
  return createElement("div", { class: "tile" }, content, children);
}

export const createNote = (...children) => createElement("p", { class: "note" }, ...children);
export const createFailure = (error) => createElement("p", { class: "bad" }, error.message);
const DEVICE_PREFIX = "de71ce0000";
export const isDevice = (peerId) => peerId.startsWith(DEVICE_PREFIX);
export const shortenPeerId = (peerId) => (isDevice(peerId) ? `device …${peerId.slice(-8)}` : peerId.slice(0, 8));
export const createPeerId = (peerId) => createElement("code", { title: peerId }, shortenPeerId(peerId));
export const formatInteger = (value) => integerFormat.format(value);
export const formatMeasurement = (value) => (Number.isFinite(value) ? measurementFormat.format(value) : "–");
