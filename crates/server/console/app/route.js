// A page and its question stand in the address, after `#`, so that they can be bookmarked and sent.

/** @type {(params: Params) => string} */
export function queryString(params) {
  const given = Object.entries(params).filter(([, value]) => value != null && value !== "" && value !== false);
  return given.length ? `?${new URLSearchParams(given.map(([name, value]) => [name, String(value)]))}` : "";
}

/** @type {(page: string, params?: Params) => string} */
export const href = (page, params = {}) => `#/${page}${queryString(params)}`;

function parse(/** @type {string} */ hash) {
  const [, page = "", query = ""] = /^#\/([^?]*)\??(.*)/.exec(hash) ?? [];
  return { page, params: new URLSearchParams(query) };
}

export const current = () => parse(location.hash);

/** Draws the current page anew. */
export const reload = () => dispatchEvent(new HashChangeEvent("hashchange"));

/** The address as it was when its question was asked. What is typed afterwards changes only the current one. */
let asked = "";

export const markAsked = () => void (asked = location.hash);

export const isEdited = () => location.hash !== asked;

/** The question whose answer is on the screen. */
export const askedParams = () => Object.fromEntries(parse(asked).params);

/** @type {(page: string, params: Params) => void} */
export function go(page, params) {
  // Back leads to the question that was answered, and not to what was typed over it.
  history.replaceState(null, "", `/${asked}`);
  if (location.hash === href(page, params)) reload();
  else location.hash = href(page, params);
}

/** @type {WeakMap<Element, () => string>} */
const targets = new WeakMap();

/** @type {(link: HTMLAnchorElement, target: () => string) => HTMLAnchorElement} A link that follows `remember`. */
export function following(link, target) {
  targets.set(link, target);
  link.href = target();
  return link;
}

/** @type {(changes: Params) => void} Puts what is typed in the address, where a reload and the links find it. */
export function remember(changes) {
  history.replaceState(null, "", hrefWith(changes));
  for (const link of document.links) link.href = targets.get(link)?.() ?? link.href;
}

/** @type {(changes: Params) => void} The same for a choice that is answered at once, so that Back returns to it. */
export function amend(changes) {
  asked = href(parse(asked).page, { ...askedParams(), ...changes });
  remember(changes);
}

/** @type {(page: string, params?: Params) => string} Another page, at the date, block or closed period of this one. */
export function hrefAtBound(page, params = {}) {
  const { at, zone, period } = Object.fromEntries(current().params);
  return href(page, { ...params, at, zone, period });
}

/**
 * The current address with some parameters changed.
 * @type {(changes: Params) => string}
 */
export function hrefWith(changes) {
  const { page, params } = current();
  return href(page, { ...Object.fromEntries(params), ...changes });
}
