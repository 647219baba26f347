// The breaks between booked transactions and movements, and the bridge of each token.

import { bounded } from "./bound.js";
import { certificateTools } from "./certificate.js";
import { remarks } from "./comparison.js";
import { h } from "./dom.js";
import { count, day, plural, span } from "./format.js";
import { addressLink, listsOf, startingAt, tabHref, transactionLink } from "./links.js";
import { differences } from "./materiality.js";
import { pagedTable } from "./table.js";
import { amount, shortHex, text, tokenColumn, tokenWords } from "./values.js";

const KINDS = {
  unrecorded: "Unrecorded",
  not_on_chain: "Not on the chain",
  duplicate: "Duplicate",
  wrong_amount: "Wrong amount",
  wrong_period: "Wrong period",
};

const STEPS = /** @type {[keyof KINDS | "rounding", string][]} */ (Object.entries({ ...KINDS, rounding: "Rounding" }));

/** @type {Record<string, string>} */
const MOVEMENTS = { joined: "A wallet joined", left: "A wallet left", internal: "One side of an internal transfer" };

/** @type {(lines: number[]) => Child} */
const linesOf = (lines) =>
  lines.length > 0 && h("span", {}, `${lines.length > 1 ? "Lines" : "Line"} ${lines.join(", ")}`);

/** @type {(row: Unmatched) => HTMLElement} */
function what({
  kind,
  duplicate_of: original,
  movement,
  candidates,
  without_hash: isGuess,
  wallet_not_owned: isForeign,
}) {
  const notes = [
    original && `Of line ${original}`,
    MOVEMENTS[movement ?? ""],
    isForeign && "Wallet not owned",
    isGuess && "Paired with no hash",
    candidates && `One of ${count(candidates.count)}`,
  ];
  return h("span", { class: "stack" }, KINDS[kind], ...notes.map((note) => !!note && h("small", {}, note)));
}

/** @type {(answer: Matched, block?: number) => Params} The bound that a link needs to reach a movement outside the period. */
function reaching(answer, block) {
  if (block === undefined) return {};
  if (block < answer.from_block) return startingAt(block);
  const isLater = block > (answer.block ?? 0);
  return isLater ? { ...startingAt(answer.from_block), at: block, period: null, lists: listsOf(answer) } : {};
}

/** @type {(answer: Matched, row: Unmatched) => HTMLElement} */
const where = (answer, { lines, date, tx_hash: hash, block, time, candidates }) =>
  h(
    "span",
    { class: "stack" },
    linesOf(lines),
    date && h("small", {}, `Booked ${day(date)}`),
    hash && (block === undefined ? shortHex(hash) : transactionLink(hash, reaching(answer, block))),
    time && h("small", {}, `Block ${count(block ?? 0)}, ${day(time)} UTC`),
    candidates &&
      h(
        "details",
        {},
        h("summary", {}, "Nearest candidates"),
        h(
          "span",
          { class: "stack" },
          linesOf(candidates.lines),
          ...candidates.tx_hashes.map((hash) => transactionLink(hash)),
        ),
      ),
  );

/** @type {(row: Bridge) => HTMLElement} */
function steps(row) {
  const taken = STEPS.filter(([name]) => row[name] !== "0");
  const lines = taken.map(([name, title]) => h("div", {}, h("small", {}, `${title} `), amount(row[name], row)));
  return h("div", {}, ...lines, !lines.length && h("small", {}, "Its breaks offset one another"));
}

/** @type {Comparison<Matched>} */
export const TRANSACTIONS = {
  title: "Transactions",
  call: "reconcile/transactions",
  hasPeriod: true,
  help: "Choose a CSV or .xlsx file with the columns fund, date, token and a signed amount, and tx_hash if you have it.",
  draw(compared, signal) {
    const { answer, params, body } = compared;
    const order = { path: "certificate/transactions", params: { ...params, until: answer.until_block }, body, signal };
    const { buttons, outcome } = certificateTools(answer, "transactions", order);
    /** @type {Column<Unmatched | Bridge>[]} */
    const [fund, token, books, chain, difference, movements] = [
      { title: "Fund", cell: (row) => text(row.fund) },
      { title: "Token", cell: (row) => tokenColumn(answer).cell({ ...row, ...answer.marked_tokens[row.token] }) },
      { title: "Books", numeric: true, cell: (row) => amount(row.books, row) },
      { title: "Chain", numeric: true, cell: (row) => amount(row.chain, row) },
      { title: "Books − chain", numeric: true, cell: (row) => h("strong", {}, amount(row.difference, row)) },
      {
        title: "Behind it",
        cell: (/** @type {Sides & { block?: number }} */ { fund, token, token_id, block }) =>
          h(
            "a",
            { href: tabHref(answer, "movements", { fund, token, token_id, ...reaching(answer, block) }) },
            "Its movements",
          ),
      },
    ];
    const whose = params.fund === undefined ? [fund, token] : [token];
    if (answer.bridges.some((it) => it.wallet)) {
      whose.push({ title: "Wallet", cell: (row) => addressLink(row.wallet ?? null) });
    }
    const tables = differences(answer, {
      columns: [
        ...whose,
        { title: "Break", cell: what },
        { title: "Where", cell: (row) => where(answer, row) },
        books,
        chain,
        difference,
        movements,
      ],
      words: (row) => `${row.fund} ${tokenWords(row)} ${KINDS[row.kind]} ${row.tx_hash ?? ""} ${row.wallet ?? ""}`,
      tools: buttons,
    });
    const bridges = pagedTable({
      name: "bridges",
      columns: [
        ...whose,
        {
          title: "First divergent block",
          numeric: true,
          cell: ({ first_divergent_block: it }) => it !== undefined && count(it),
        },
        { ...chain, title: "Closing on the chain" },
        { title: "Steps", numeric: true, cell: steps },
        { ...books, title: "Closing in the books" },
        difference,
      ],
      rows: answer.bridges,
      none: "",
      words: (row) => `${row.fund} ${tokenWords(row)} ${row.wallet ?? ""}`,
    }).element;
    bridges.classList.add("many-amounts");
    const counts = [
      `Blocks ${span(answer.from_block, answer.block ?? 0)}, with dates in ${answer.zone} and a window of ${plural(answer.window_days, "day")}.`,
      `Rows that match: ${count(answer.matched)}.`,
      `By amount and date alone: ${count(answer.without_hash)}.`,
      `Rows dated outside the period: ${count(answer.outside_period)}.`,
      `Movements that need no row: ${count(answer.need_no_row)}.`,
    ];
    const bridged = answer.bridges.length ? [h("h2", {}, "From the chain’s balances to the books’"), bridges] : [];
    return bounded(answer, ...remarks(compared, counts.join(" ")), outcome, ...tables, ...bridged);
  },
};
