// A page and its question stand in the address, after `#`, so that they can be bookmarked and sent.

/** @type {(params: Params) => string} */
export function queryString(params) {
  const given = Object.entries(params).filter(([, value]) => value != null && value !== "" && value !== false);
  return given.length ? `?${new URLSearchParams(given.map(([name, value]) => [name, String(value)]))}` : "";
}

/** @type {(page: string, params?: Params) => string} */
export const href = (page, params = {}) => `#/${page}${queryString(params)}`;

export function current() {
  const [, page = "", query = ""] = /^#\/([^?]*)\??(.*)/.exec(location.hash) ?? [];
  return { page, params: new URLSearchParams(query) };
}

/** Draws the current page anew. */
export const reload = () => dispatchEvent(new HashChangeEvent("hashchange"));

/** @type {(page: string, params: Params) => void} */
export function go(page, params) {
  if (location.hash === href(page, params)) reload();
  else location.hash = href(page, params);
}

/**
 * The current address with some parameters changed.
 * @type {(changes: Params) => string}
 */
export function hrefWith(changes) {
  const { page, params } = current();
  return href(page, { ...Object.fromEntries(params), ...changes });
}
