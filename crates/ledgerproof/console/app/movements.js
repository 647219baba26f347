// A fund's movements in chain order. Pages come by cursor, so they join up exactly while W moves.

import { get } from "./api.js";
import { bounded } from "./bound.js";
import { button, h } from "./dom.js";
import { capital, count, span } from "./format.js";
import { hrefWith } from "./route.js";
import { empty, load } from "./states.js";
import { PAGE_ROWS, table } from "./table.js";
import { TOKEN_COLUMN, amount, hex, shortHex } from "./values.js";

/** @typedef {Answer & { movements: Movement[], next: string | null }} MovementPage */

/** @type {(...lines: Child[]) => HTMLElement} */
const stack = (...lines) => h("span", { class: "stack" }, ...lines);

/** @type {Column<Movement>[]} */
const COLUMNS = [
  {
    title: "Block",
    cell: (row) =>
      stack(
        h("span", {}, count(row.block)),
        row.tx_index !== null && h("small", {}, `tx ${row.tx_index}, event ${row.event_index}`),
      ),
  },
  { title: "Transaction", cell: (row) => shortHex(row.tx_hash) },
  { title: "Kind", cell: (row) => capital(row.kind) },
  TOKEN_COLUMN,
  { title: "From, to", cell: (row) => stack(shortHex(row.sender), shortHex(row.recipient)) },
  { title: "Amount", numeric: true, cell: (row) => amount(row.amount, row) },
  { title: "Balance after", numeric: true, cell: (row) => amount(row.balance, row) },
];

/** @type {Tab} */
export function movementsTab(panel, question, page) {
  /** @type {MovementPage[]} */
  const pages = [];

  /** @type {(nth: number, signal: AbortSignal) => Promise<MovementPage>} */
  async function fetchPage(nth, signal) {
    let params = /** @type {Params} */ (nth ? { cursor: pages[nth - 1].next } : question);
    while (!pages[nth]) {
      /** @type {MovementPage} */
      const answer = await get("movements", { params: { ...params, limit: PAGE_ROWS }, signal });
      if (answer.movements.length || !answer.next) pages[nth] = answer;
      params = { cursor: answer.next };
    }
    return pages[nth];
  }

  /** @type {(nth: number, label?: string) => Promise<void>} `label` names the button that keeps the focus. */
  async function show(nth, label) {
    const turns = [button("Previous", () => show(nth - 1, "Previous")), button("Next", () => show(nth + 1, "Next"))];
    await load(panel, page, async (signal) => {
      const answer = await fetchPage(nth, signal);
      const [before, rows] = [pages.slice(0, nth).flatMap((earlier) => earlier.movements).length, answer.movements];
      [turns[0].disabled, turns[1].disabled] = [nth === 0, !answer.next];
      const position = rows.length > 0 && h("span", {}, `Movements ${span(before + 1, before + rows.length)}`);
      return bounded(
        answer,
        question.token &&
          h(
            "p",
            { class: "remark" },
            "Only ",
            hex(question.token),
            ". ",
            h("a", { href: hrefWith({ token: null }) }, "Show all tokens"),
          ),
        h("div", { class: "pager" }, position, ...turns),
        rows.length
          ? table("movements", COLUMNS, rows)
          : empty(nth ? "There are no more movements." : "Nothing moved in this period."),
      );
    });
    turns.find((turn) => turn.textContent === label)?.focus();
  }

  show(0);
}
