// Reconciles the balances in a books file, and leads to the same for transactions.

import { bounded } from "./bound.js";
import { certificateTools } from "./certificate.js";
import { comparer, remarks } from "./comparison.js";
import { fill, h } from "./dom.js";
import { count } from "./format.js";
import { addressLink, behind } from "./links.js";
import { TRANSACTIONS } from "./matching.js";
import { differences } from "./materiality.js";
import { current, following, hrefWith } from "./route.js";
import { amount, text, tokenColumn, tokenWords } from "./values.js";

const KINDS = {
  differs: "Amounts differ",
  only_in_books: "Only in the books",
  only_on_chain: "Only on the chain",
  wallet_not_owned: "Wallet not owned",
};

/** @type {(stamp: Stamp) => Column<Break>[]} */
const columns = (stamp) => [
  { title: "Fund", cell: (row) => text(row.fund) },
  tokenColumn(stamp),
  { title: "Break", cell: (row) => h("span", {}, KINDS[row.kind], " ", addressLink(row.wallet ?? null)) },
  { title: "Books", numeric: true, cell: (row) => amount(row.books, row) },
  { title: "Chain", numeric: true, cell: (row) => amount(row.chain, row) },
  { title: "Books − chain", numeric: true, cell: (row) => h("strong", {}, amount(row.difference, row)) },
  { title: "Behind it", cell: (row) => behind(stamp, row) },
];

/** @type {Comparison<Reconciliation>} */
const BALANCES = {
  title: "Balances",
  call: "reconcile",
  hasPeriod: false,
  help: "Choose a CSV or .xlsx file with the columns fund, token and amount.",
  draw(compared, signal) {
    const { answer, params, body } = compared;
    const { buttons, outcome } = certificateTools(answer, "reconciliation", { params, body, signal });
    const tables = differences(answer, {
      columns: columns(answer).slice(params.fund === undefined ? 0 : 1),
      words: (row) => `${row.fund} ${tokenWords(row)} ${KINDS[row.kind]} ${row.wallet ?? ""}`,
      tools: buttons,
    });
    const counts = `Balances that agree exactly: ${count(answer.matched)}.`;
    return bounded(answer, ...remarks(compared, counts), outcome, ...tables);
  },
};

/** @type {(fund: string | undefined, signal: AbortSignal) => HTMLElement} */
function reconciler(fund, signal) {
  const chosen = current().params.has("transactions") ? TRANSACTIONS : BALANCES;
  const links = [BALANCES, TRANSACTIONS].map((kind) =>
    following(h("a", { "aria-current": kind === chosen && "page" }, kind.title), () =>
      hrefWith({ transactions: kind === TRANSACTIONS }),
    ),
  );
  const choice = h("nav", { class: "tabs", "aria-label": "What is compared" }, ...links);
  return h("div", { class: "sections" }, choice, comparer(chosen, fund, signal));
}

/** @type {Page} */
export function reconcileAllPage(main, _params, signal) {
  fill(main, h("h1", {}, "Reconcile every fund in a file"), reconciler(undefined, signal));
}

/** @type {Tab} */
export function reconcileTab(panel, { fund }, signal) {
  fill(panel, reconciler(fund, signal));
}
