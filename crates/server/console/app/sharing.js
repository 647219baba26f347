// Lists the wallets that several funds own at once.

import { h } from "./dom.js";
import { visible } from "./format.js";
import { addressLink } from "./links.js";
import { pagedTable } from "./table.js";
import { text } from "./values.js";

/** @type {Column<SharedWallet>[]} */
const COLUMNS = [
  { title: "Wallet", cell: (row) => addressLink(row.wallet) },
  { title: "Funds", cell: (row) => h("div", {}, ...row.funds.map((fund) => h("div", {}, text(fund)))) },
  { title: "Funds that you may not see", numeric: true, cell: (row) => String(row.other_funds) },
];

/** @type {(rows: SharedWallet[]) => Child} */
export function sharing(rows) {
  if (rows.length === 0) return null;
  const words = (/** @type {SharedWallet} */ row) => `${row.wallet} ${visible(row.funds.join(" "))}`;
  const { element } = pagedTable({ name: "shared wallets", columns: COLUMNS, rows, none: "", words });
  return h("div", {}, h("h2", {}, "Shared wallets"), element);
}
