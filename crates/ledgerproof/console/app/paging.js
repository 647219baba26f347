// A list in chain order. Pages come by cursor, so they join up exactly while W moves.

import { get } from "./api.js";
import { bounded } from "./bound.js";
import { button, h } from "./dom.js";
import { capital, count, span } from "./format.js";
import { hrefWith } from "./route.js";
import { empty, load } from "./states.js";
import { PAGE_ROWS, table } from "./table.js";
import { hex } from "./values.js";

/** @type {(...lines: Child[]) => HTMLElement} */
export const stack = (...lines) => h("span", { class: "stack" }, ...lines);

/** @type {Column<{ block: number, tx_index: number | null, event_index: number | null }>} */
export const POSITION_COLUMN = {
  title: "Block",
  cell: (row) =>
    stack(
      h("span", {}, count(row.block)),
      row.tx_index !== null && h("small", {}, `tx ${row.tx_index}, event ${row.event_index}`),
    ),
};

/**
 * @template Row
 * @param {HTMLElement} panel
 * @param {{ call: string, name: string, columns: Column<Row>[], none: string }} list `name` is the field with the rows.
 * @param {Params} question
 * @param {AbortSignal} page
 */
export function cursorPages(panel, { call, name, columns, none }, question, page) {
  /** @type {{ answer: Stamp, rows: Row[], next: string | null }[]} */
  const pages = [];

  async function fetchPage(/** @type {number} */ nth, /** @type {AbortSignal} */ signal) {
    let params = nth ? { cursor: pages[nth - 1].next } : question;
    while (!pages[nth]) {
      /** @type {Stamp & { next: string | null } & Record<string, any>} */
      const answer = await get(call, { params: { ...params, limit: PAGE_ROWS }, signal });
      if (answer[name].length || !answer.next) pages[nth] = { answer, rows: answer[name], next: answer.next };
      params = { cursor: answer.next };
    }
    return pages[nth];
  }

  /** @type {(nth: number, label?: string) => Promise<void>} `label` names the button that keeps the focus. */
  async function show(nth, label) {
    const turns = [button("Previous", () => show(nth - 1, "Previous")), button("Next", () => show(nth + 1, "Next"))];
    await load(panel, page, async (signal) => {
      const { answer, rows, next } = await fetchPage(nth, signal);
      const before = pages.slice(0, nth).flatMap((earlier) => earlier.rows).length;
      [turns[0].disabled, turns[1].disabled] = [nth === 0, !next];
      const position = rows.length > 0 && h("span", {}, `${capital(name)} ${span(before + 1, before + rows.length)}`);
      const everyToken = question.fund != null && h("a", { href: hrefWith({ token: null }) }, "Show all tokens");
      return bounded(
        answer,
        question.token != null && h("p", { class: "remark" }, "Only ", hex(String(question.token)), ". ", everyToken),
        h("div", { class: "pager" }, position, ...turns),
        rows.length ? table(name, columns, rows) : empty(nth ? `There are no more ${name}.` : none),
      );
    });
    turns.find((turn) => turn.textContent === label)?.focus();
  }

  show(0);
}
