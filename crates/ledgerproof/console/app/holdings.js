// What a fund holds at the bound.

import { get } from "./api.js";
import { bounded } from "./bound.js";
import { certificateTools } from "./certificate.js";
import { h } from "./dom.js";
import { hrefWith } from "./route.js";
import { load } from "./states.js";
import { pagedTable } from "./table.js";
import { amount, bySymbol, hex, tokenName, tokenWords } from "./values.js";

/** @type {Column<Holding>[]} */
const COLUMNS = [
  { title: "Token", cell: (row) => tokenName(row, hrefWith({ tab: "chart", token: row.token })) },
  { title: "Balance", numeric: true, cell: (row) => h("span", { class: "on-point" }, amount(row.amount, row)) },
  { title: "In the smallest unit", numeric: true, cell: (row) => h("span", { class: "units" }, row.amount) },
  { title: "Contract", cell: (row) => hex(row.token) },
];

/** @type {Tab} */
export function holdingsTab(panel, { fund, at, provisional }, page) {
  load(panel, page, async (signal) => {
    /** @type {Holdings} */
    const answer = await get("holdings", { params: { fund, at, provisional }, signal });
    const { buttons, outcome } = certificateTools(answer, "holdings", { params: { fund }, signal });
    const [rows, none] = [bySymbol(answer.holdings), "The fund holds nothing at this block."];
    return bounded(
      answer,
      outcome,
      pagedTable({ name: "holdings", columns: COLUMNS, rows, none, words: tokenWords, tools: buttons }).element,
    );
  });
}
