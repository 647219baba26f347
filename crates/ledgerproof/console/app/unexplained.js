// The events behind the mark ‡: those that name a fund's wallets, or those of one token.

import { boundFields } from "./bound.js";
import { fill, form, h, submitButton } from "./dom.js";
import { POSITION_COLUMN, cursorPages, stack } from "./paging.js";
import { go } from "./route.js";
import { shortHex } from "./values.js";

/** @type {Column<UnexplainedEvent>[]} */
const COLUMNS = [
  POSITION_COLUMN,
  { title: "Transaction", cell: (row) => shortHex(row.tx_hash) },
  { title: "Token", cell: (row) => shortHex(row.token) },
  { title: "Topics", cell: (row) => stack(...row.topics.map(shortHex)) },
  { title: "Data", cell: (row) => row.data !== "0x" && shortHex(row.data) },
];

const LIST = { call: "unexplained", name: "events", columns: COLUMNS, none: "No event is unexplained in this period." };

/** @type {Tab} */
export const unexplainedTab = (panel, question, page) => cursorPages(panel, LIST, question, page);

/** @type {Page} */
export function unexplainedPage(main, params, signal) {
  const [token, bound, panel] = [params.get("token"), boundFields(params, true), h("div")];
  const show = () => go("unexplained", { token, ...bound.typed() });
  const controls = form("controls", show, ...bound.elements, submitButton("Show"));
  fill(main, h("h1", {}, "A token’s unexplained events"), controls, panel);
  cursorPages(panel, LIST, { token, ...bound.asked() }, signal);
}
