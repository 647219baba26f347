// The movements of a fund or an address, in chain order.

import { h } from "./dom.js";
import { capital, clock, count, day } from "./format.js";
import { addressLink, transactionLink } from "./links.js";
import { POSITION_COLUMN, cursorPages, stack } from "./paging.js";
import { amount, shortHex, tokenColumn } from "./values.js";

/** @type {(row: Movement) => HTMLElement} */
const parties = ({ sender, recipient, wallets, wallet_count: all = 0 }) => {
  const named = wallets ?? [sender, recipient];
  const more = all > named.length && h("small", {}, `and ${count(all - named.length)} more`);
  return stack(...named.map((address) => addressLink(address)), more);
};

/** @type {(row: Movement) => Child} That of wallets which join or leave has an address in it. */
const key = ({ movement_id: id, tx_index }) => (tx_index === null ? shortHex(id) : id);

/** @type {(stamp: Stamp) => Column<Movement>[]} */
const columns = (stamp) => [
  POSITION_COLUMN,
  { title: "Transaction", cell: (row) => transactionLink(row.tx_hash) },
  { title: "Time", cell: (row) => stack(h("span", {}, day(row.time)), h("small", {}, clock(row.time))) },
  { title: "Kind, ID", cell: (row) => stack(h("span", {}, capital(row.kind)), h("small", {}, key(row))) },
  tokenColumn(stamp),
  { title: "From, to", cell: parties },
  { title: "Amount", numeric: true, cell: (row) => amount(row.amount, row) },
  { title: "Balance after", numeric: true, cell: (row) => amount(row.balance, row) },
];

const LIST = {
  call: "movements",
  name: "movements",
  columns,
  none: "Nothing moved in this period.",
  noneOfToken: "None of this token moved in this period.",
  file: "movements.csv",
};

/** @type {Tab} */
export const movementsTab = (panel, question, page) => cursorPages(panel, LIST, question, page);
