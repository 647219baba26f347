// Builds the page. Strings only ever become text nodes and attribute values, so no data is read as markup.

/** @typedef {Record<string, string | number | boolean | null | undefined | ((event: any) => unknown)>} Attributes */

/**
 * @template {Element} E
 * @param {E} element
 * @param {Attributes} attributes A function listens to the event of that name.
 * @param {Child[]} children
 */
function furnish(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value != null && value !== false) element.setAttribute(name, value === true ? "" : String(value));
  }
  return fill(element, ...children);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function h(tag, attributes = {}, ...children) {
  return furnish(document.createElement(tag), attributes, children);
}

/** @type {(tag: string, attributes: Attributes, ...children: Child[]) => SVGElement} */
export const svg = (tag, attributes, ...children) =>
  furnish(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {<E extends Element>(element: E, ...children: Child[]) => E} */
export function fill(element, ...children) {
  element.replaceChildren(...children.filter((child) => child != null && child !== false));
  return element;
}

/**
 * Like `fill`, but touches only what differs, so that a refresh keeps the focus, the selection and open tooltips.
 * The children must have no listeners.
 * @type {(element: Element, ...children: Child[]) => void}
 */
export function refresh(element, ...children) {
  refreshChildren(element, fill(h("div"), ...children));
}

/** @type {(shown: Element, wanted: Element) => void} */
function refreshChildren(shown, wanted) {
  const [before, after] = [[...shown.childNodes], [...wanted.childNodes]];
  before.slice(after.length).forEach((node) => node.remove());
  after.forEach((node, nth) => {
    const old = before[nth];
    if (!old) shown.append(node);
    else if (old instanceof Element && node instanceof Element && old.tagName === node.tagName) {
      for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of node.attributes)
        if (old.getAttribute(name) !== value) old.setAttribute(name, value);
      refreshChildren(old, node);
    } else if (!old.isEqualNode(node)) old.replaceWith(node);
  });
}

/** @type {(label: string, click: () => unknown) => HTMLButtonElement} */
export const button = (label, click) => h("button", { type: "button", click }, label);

/** @type {(label: string, control: Element) => HTMLElement} */
export const field = (label, control) => h("label", { class: "field" }, h("span", {}, label), control);

/** Spaces alone are no name. */
export const nameInput = () => h("input", { required: true, pattern: ".*\\S.*", title: "A name", autocomplete: "off" });

/** @type {(className: string, submit: () => unknown, ...children: Child[]) => HTMLFormElement} */
export function form(className, submit, ...children) {
  const element = h("form", { class: className, submit: (event) => (event.preventDefault(), submit()) });
  return fill(element, ...children);
}

/** @type {(label: string) => HTMLButtonElement} */
export const submitButton = (label) => h("button", { class: "primary" }, label);

/** @type {(title: string, ...children: Child[]) => HTMLElement} */
export const card = (title, ...children) => h("section", { class: "card" }, h("h2", {}, title), ...children);

/** @type {(...entries: [label: string, value: Child, remark?: Child][]) => HTMLElement} */
export function figures(...entries) {
  const items = entries.map(([label, value, remark]) =>
    h("div", {}, h("dt", {}, label), h("dd", {}, h("strong", {}, value), h("small", {}, remark))),
  );
  return h("dl", { class: "figures" }, ...items);
}

/** Long enough for the browser to have opened or saved the file. */
const FILE_LIFETIME_MS = 60_000;

/** @type {(file: Blob) => string} */
export function addressOf(file) {
  const address = URL.createObjectURL(file);
  setTimeout(() => URL.revokeObjectURL(address), FILE_LIFETIME_MS);
  return address;
}

/** @type {(file: Blob, name: string) => void} */
export const save = (file, name) => h("a", { href: addressOf(file), download: name }).click();
