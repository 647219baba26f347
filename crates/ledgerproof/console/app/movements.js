// A fund's movements in chain order.

import { h } from "./dom.js";
import { capital } from "./format.js";
import { POSITION_COLUMN, cursorPages, stack } from "./paging.js";
import { TOKEN_COLUMN, amount, shortHex } from "./values.js";

/** @type {Column<Movement>[]} */
const COLUMNS = [
  POSITION_COLUMN,
  { title: "Transaction", cell: (row) => shortHex(row.tx_hash) },
  {
    title: "Kind",
    cell: (row) => stack(h("span", {}, capital(row.kind)), row.token_id && h("small", {}, `item ${row.token_id}`)),
  },
  TOKEN_COLUMN,
  { title: "From, to", cell: (row) => stack(shortHex(row.sender), shortHex(row.recipient)) },
  { title: "Amount", numeric: true, cell: (row) => amount(row.amount, row) },
  { title: "Balance after", numeric: true, cell: (row) => amount(row.balance, row) },
];

const LIST = { call: "movements", name: "movements", columns: COLUMNS, none: "Nothing moved in this period." };

/** @type {Tab} */
export const movementsTab = (panel, question, page) => cursorPages(panel, LIST, question, page);
