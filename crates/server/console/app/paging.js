// Lists that the node gives in pages. Pages come by cursor, so they join up exactly while W moves.

import { get, getFile } from "./api.js";
import { bounded, pinned } from "./bound.js";
import { button, h } from "./dom.js";
import { saveExport } from "./export.js";
import { capital, count, span } from "./format.js";
import { startingAt, tabHref } from "./links.js";
import { hrefWith } from "./route.js";
import { empty, load, notice } from "./states.js";
import { PAGE_ROWS, table } from "./table.js";
import { bySymbol, text } from "./values.js";

/** The most tokens that are fetched, sorted and searched at once. A giant fund's million would freeze the tab. */
export const MOST_TOKENS = 10_000;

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

/** @typedef {{ answer: Stamp & Record<string, any>, rows: any[], total?: number }} Fetched */

/** A warning that has a count, which stands between its first two parts. */
const COUNTED = /^([^:]*: )(\d+)(\. .*)$/;

/**
 * Keeps one of the warnings that differ only in their counts.
 * @type {(lists: (string[] | undefined)[], combine: (a: number, b: number) => number) => string[]}
 */
function merged(lists, combine) {
  /** @type {Map<string, [amount: number, more: string]>} */
  const found = new Map();
  for (const line of lists.flatMap((lines) => lines ?? [])) {
    const [, what = line, amount = "0", more = ""] = COUNTED.exec(line) ?? [];
    found.set(what, [combine(Number(amount), found.get(what)?.[0] ?? 0), more]);
  }
  return [...found].map(([what, [amount, more]]) => `${what}${amount || ""}${more}`);
}

/** @type {(answer: Fetched["answer"], earlier: Fetched["answer"]) => void} */
function addWarnings(answer, earlier) {
  for (const kind of ["undecoded", "unexplained"].filter((kind) => kind in answer)) {
    answer[kind].wallet_events += earlier[kind].wallet_events;
    answer[kind].tokens += earlier[kind].tokens;
  }
  answer.warnings = merged([earlier.warnings, answer.warnings], (a, b) => a + b);
}

/**
 * Adds the warnings of all pages, or those of the holding whose list it is, so that every page and tab gives the same.
 * @type {(answer: Fetched["answer"], held: Answer) => Fetched["answer"]}
 */
const withWarningsOf = (answer, { undecoded, unexplained, warnings }) => ({
  ...answer,
  undecoded,
  unexplained,
  warnings: merged([warnings, answer.warnings], Math.max),
});

/**
 * Shows one page at a time, as `draw` draws it.
 * @param {HTMLElement} panel
 * @param {{ call: string, name: string, limit?: number, labels: string[], addsUp?: boolean }} list `name` is the field with
 *   the rows. With `addsUp`, a page shows the earlier pages' warnings too. Otherwise it shows those of all pages.
 * @param {Question} question
 * @param {AbortSignal} page
 * @param {(fetched: Fetched & { before: number, turns: HTMLButtonElement[] }, signal: AbortSignal) => Child} draw
 */
function inPages(panel, { call, name, limit, labels, addsUp }, question, page, draw) {
  /** @type {Fetched[]} */
  const pages = [];
  /** @type {Answer | undefined} */
  let held;
  /** @type {(Answer & { rows: number }) | undefined} */
  let totals;

  async function fetchPage(/** @type {number} */ nth, /** @type {AbortSignal} */ signal) {
    /** @type {Params} */
    let params = nth ? { cursor: pages[nth - 1].answer.next } : question;
    let earlier = pages[nth - 1]?.answer;
    while (!pages[nth]) {
      /** @type {Fetched["answer"]} */
      const answer = await get(call, { params: { ...params, limit }, signal });
      const { fund, wallet, token, provisional } = question;
      if (addsUp && token && (fund || wallet))
        held ??= await get("holdings", { params: { fund, wallet, token, provisional, ...pinned(answer) }, signal });
      if (!addsUp && answer.next)
        totals ??= await get(call, { params: { ...question, ...pinned(answer), totals: true }, signal });
      if (earlier && addsUp) addWarnings(answer, earlier);
      earlier = answer;
      if (answer[name].length || !answer.next) pages[nth] = { answer, rows: answer[name] };
      params = { cursor: answer.next };
    }
    const whole = held ?? totals;
    return whole
      ? { ...pages[nth], answer: withWarningsOf(pages[nth].answer, whole), total: totals?.rows }
      : pages[nth];
  }

  /** @type {(nth: number, pressed?: number) => Promise<void>} The button that was `pressed` keeps the focus. */
  async function show(nth, pressed = -1) {
    const turns = [button(labels[0], () => show(nth - 1, 0)), button(labels[1], () => show(nth + 1, 1))];
    await load(panel, page, async (signal) => {
      const fetched = await fetchPage(nth, signal);
      const before = pages.slice(0, nth).reduce((sum, { rows }) => sum + rows.length, 0);
      [turns[0].disabled, turns[1].disabled] = [nth === 0, !fetched.answer.next];
      return draw({ ...fetched, before, turns }, signal);
    });
    turns[pressed]?.focus();
  }

  show(0);
}

/** @type {(stamp: Stamp, question: Question) => Child} Says which token a list is narrowed to, and leads on from it. */
function onlyToken(stamp, { fund, wallet, token, token_id: id }) {
  if (!token) return null;
  const link = (/** @type {string} */ tab, /** @type {string} */ label) =>
    h("a", { href: tabHref(stamp, tab, {}) }, label);
  const views = [
    link("movements", "movements"),
    link("statement", "statement"),
    link("chart", "chart"),
    fund && link("wallets", "wallets"),
  ];
  const others =
    fund || wallet
      ? [
          h("span", {}, "See its"),
          ...views,
          h("a", { href: hrefWith({ token: null, token_id: null }) }, "Show all tokens"),
        ]
      : [];
  return h(
    "p",
    { class: "remark links" },
    h("span", {}, id ? `Only item ${id} of ` : "Only ", text(token), "."),
    ...others,
  );
}

/** @type {(first: number, rows: string) => HTMLElement} */
function laterStart(first, rows) {
  const link = h("a", { href: hrefWith(startingAt(0)) }, `List the earlier ${rows} too`);
  return h("p", { class: "remark" }, `This list starts at block ${count(first)}. `, link);
}

/**
 * A list that is read a screenful at a time. `file` names its export, if it has one.
 * @template Row
 * @param {HTMLElement} panel
 * @param {{ call: string, name: string, columns: (stamp: Stamp) => Column<Row>[], none: string, noneOfToken: string,
 *   file?: string }} list
 * @param {Question} question
 * @param {AbortSignal} page
 */
export function cursorPages(panel, { call, name, columns, none, noneOfToken, file }, question, page) {
  const list = { call, name, limit: PAGE_ROWS, labels: ["Previous", "Next"], addsUp: true };
  inPages(panel, list, question, page, ({ answer, rows, before, turns }, shown) => {
    const [outcome, first] = [h("div", { class: "outcome" }), answer.narrowed?.from_block ?? 0];
    async function exportAll(/** @type {AbortSignal} */ signal) {
      const whole = await getFile(`console/${file}`, { params: { ...question, ...pinned(answer) }, signal });
      const { fund, wallet, token, token_id: id, after } = question;
      const parts = [fund ?? wallet, token, id, first > 0 && `after-${after ?? first - 1}`, String(answer.block), file];
      return saveExport(whole, parts.filter(Boolean).join("-"), answer);
    }
    const position = h("span", {}, rows.length > 0 && `${capital(name)} ${span(before + 1, before + rows.length)}`);
    const exporting = file && button("Export CSV", () => load(outcome, shown, exportAll));
    const found = rows.length
      ? table(name, columns(answer), rows)
      : empty(before ? `There are no more ${name}.` : question.token ? noneOfToken : none);
    found.classList.add("many-amounts");
    return bounded(
      answer,
      onlyToken(answer, question),
      first > 0 && laterStart(first, name),
      outcome,
      h("div", { class: "pager" }, position, exporting, ...turns),
      found,
    );
  });
}

/**
 * A list with a row for each token. `draw` gets up to `MOST_TOKENS` rows, and the `extent` that says if those are not all.
 * @param {HTMLElement} panel
 * @param {{ call: string, name: string }} list
 * @param {Question} question
 * @param {AbortSignal} page
 * @param {(fetched: Fetched & { extent: Child }, signal: AbortSignal) => Child} draw
 */
export function tokenPages(panel, list, question, page, draw) {
  const [limit, labels] = [
    question.token || question.every ? undefined : MOST_TOKENS,
    ["Earlier tokens", "Later tokens"],
  ];
  inPages(panel, { ...list, limit, labels }, question, page, ({ answer, rows, total, before, turns }, signal) => {
    const extent =
      turns.some((turn) => !turn.disabled) &&
      notice(
        "warning",
        `These are only tokens ${span(before + 1, before + rows.length)} of ${count(total ?? 0)}, in order of address`,
        "The warnings are of them all, but the search covers no others. “Only this token” finds any.",
        h("div", { class: "buttons" }, ...turns),
      );
    return draw({ answer, rows: bySymbol(rows), extent: extent || onlyToken(answer, question) }, signal);
  });
}
