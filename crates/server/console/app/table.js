// Tables. A long one is searched in full and drawn a page at a time.

import { button, h, refresh } from "./dom.js";
import { count, span } from "./format.js";
import { empty } from "./states.js";

export const PAGE_ROWS = 50;

/** @type {<Row>(name: string, columns: Column<Row>[], rows: Row[]) => HTMLElement} */
export function table(name, columns, rows) {
  const align = (/** @type {{ numeric?: boolean }} */ column) => ({ class: column.numeric && "numeric" });
  const head = h("tr", {}, ...columns.map((column) => h("th", { scope: "col", ...align(column) }, column.title)));
  const body = rows.map((row) => h("tr", {}, ...columns.map((column) => h("td", align(column), column.cell(row)))));
  const whole = h("table", {}, h("thead", {}, head), h("tbody", {}, ...body));
  return h("div", { class: "scroll", role: "region", "aria-label": name, tabindex: 0 }, whole);
}

/**
 * @template Row
 * @param {object} options
 * @param {string} options.name
 * @param {Column<Row>[]} options.columns
 * @param {Row[]} [options.rows]
 * @param {string} options.none What to say when there are no rows.
 * @param {(row: Row) => string} [options.words] What a search looks in.
 * @param {Child} [options.tools] Stands beside the search box.
 */
export function pagedTable({ name, columns, rows = [], none, words, tools }) {
  let page = 0;
  const turn = (/** @type {number} */ to) => ((page = to), draw());
  const search = h("input", {
    type: "search",
    placeholder: "Search",
    "aria-label": `Search ${name}`,
    input: () => turn(0),
  });
  const [previous, next] = [button("Previous", () => turn(page - 1)), button("Next", () => turn(page + 1))];
  const [body, position] = [h("div"), h("span")];
  const pager = h("div", { class: "pager" }, position, previous, next);

  function draw() {
    const sought = search.value.trim().toLowerCase();
    const found = words && sought ? rows.filter((row) => words(row).toLowerCase().includes(sought)) : rows;
    page = Math.max(0, Math.min(page, Math.ceil(found.length / PAGE_ROWS) - 1));
    const [start, end] = [page * PAGE_ROWS, Math.min((page + 1) * PAGE_ROWS, found.length)];
    refresh(
      body,
      found.length ? table(name, columns, found.slice(start, end)) : empty(rows.length ? "Nothing matches." : none),
    );
    refresh(position, `${span(start + 1, end)} of ${count(found.length)}`);
    [previous.disabled, next.disabled] = [page === 0, end === found.length];
    pager.hidden = found.length <= PAGE_ROWS;
    search.hidden = !words || (!sought && rows.length <= 10);
  }

  draw();
  return {
    element: h("div", {}, h("div", { class: "toolbar" }, search, tools), body, pager),
    update: (/** @type {Row[]} */ latest) => ((rows = latest), draw()),
  };
}
