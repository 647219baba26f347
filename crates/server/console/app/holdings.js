// What a fund or an address holds at the bound.

import { bounded } from "./bound.js";
import { certificateTools } from "./certificate.js";
import { h } from "./dom.js";
import { intervalColumns } from "./intervals.js";
import { atRow, behind, tabHref } from "./links.js";
import { tokenPages } from "./paging.js";
import { pagedTable } from "./table.js";
import { BALANCE_COLUMN, hex, tokenName, tokenWords } from "./values.js";

/** @type {(stamp: Stamp) => Column<Holding>[]} */
const columns = (stamp) => [
  {
    title: "Token",
    cell: (row) =>
      tokenName(
        row,
        stamp,
        tabHref(stamp, "chart", { token: row.token, token_id: row.token_id, ...atRow(stamp, row) }),
      ),
  },
  BALANCE_COLUMN,
  { title: "In the smallest unit", numeric: true, cell: (row) => h("span", { class: "units" }, row.amount) },
  { title: "Contract", cell: (row) => hex(row.token) },
  { title: "Behind it", cell: (row) => behind(stamp, row) },
];

/** @type {Tab} */
export function holdingsTab(panel, question, page) {
  const { fund, wallet, at, period, token } = question;
  tokenPages(panel, { call: "holdings", name: "holdings" }, question, page, ({ answer, rows, extent }, signal) => {
    const { buttons, outcome } = certificateTools(answer, "holdings", {
      params: { fund, wallet, at, period },
      signal,
      token,
    });
    const none = `${token ? "None of this token" : "Nothing"} is held at ${question.every ? "any interval’s end" : "this block"}.`;
    const table = pagedTable({
      name: "holdings",
      columns: [...intervalColumns(question), ...columns(answer)],
      rows,
      none,
      words: tokenWords,
      tools: !question.every && buttons,
    });
    table.element.classList.add("many-amounts");
    return bounded(answer, extent, outcome, table.element);
  });
}
