// Compares an uploaded books file with the chain, for one fund or for all that it names.

import { ApiError, get, getWithHeaders, session } from "./api.js";
import { boundFields, bounded, markWhileEdited } from "./bound.js";
import { certificateTools } from "./certificate.js";
import { button, field, fill, form, h, submitButton } from "./dom.js";
import { count, moment, plural, visible } from "./format.js";
import { addressLink, behind } from "./links.js";
import { filePicker } from "./picker.js";
import { current, markAsked } from "./route.js";
import { sharing } from "./sharing.js";
import { OPTION, empty, failure, load, notice } from "./states.js";
import { pagedTable } from "./table.js";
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

const HELP = "Choose a CSV or .xlsx file with the columns fund, token and amount.";

const UNITS = { "": "As the file shows", tokens: "Whole tokens", base: "Base units" };

/** @type {Page} */
export function reconcileAllPage(main, _params, signal) {
  fill(main, h("h1", {}, "Reconcile every fund in a file"), reconciler(undefined, signal));
}

/** @type {Tab} */
export function reconcileTab(panel, { fund }, signal) {
  fill(panel, reconciler(fund, signal));
}

function fileControls() {
  return {
    picker: filePicker(".csv,.tsv,.txt,.xlsx"),
    unit: h("select", {}, ...Object.entries(UNITS).map(([value, name]) => h("option", { value }, name))),
    ignored: h("input", { type: "text", placeholder: "None" }),
    skipped: h("input", { type: "text", placeholder: "None" }),
    exact: h("input", { type: "checkbox" }),
    sheet: h("input", { type: "text", size: 12, placeholder: "The only one" }),
  };
}

/** @typedef {{ answer: Reconciliation, headers: Headers, params: Params, provisional: boolean, body: File }} Compared */

/**
 * The latest page's file and breaks, which are there again when the user comes back from a break's events.
 * @type {ReturnType<typeof fileControls> & { token: string | null, fund?: string, compared?: Compared } | undefined}
 */
let kept;

/** @type {(compared: Compared, signal: AbortSignal) => HTMLElement} */
function breaks({ answer, headers, params, body }, signal) {
  const isOfAll = params.fund === undefined;
  const { buttons, outcome } = certificateTools(answer, "reconciliation", { params, body, signal });
  const { element } = pagedTable({
    name: "breaks",
    columns: columns(answer).slice(isOfAll ? 0 : 1),
    rows: answer.breaks,
    none: "There is no break.",
    words: (row) => `${row.fund} ${tokenWords(row)} ${KINDS[row.kind]} ${row.wallet ?? ""}`,
    tools: buttons,
  });
  element.classList.add("many-amounts");
  const remarks = [verdict(answer, body, isOfAll), ...unread(headers), sharing(answer.shared_wallets)];
  return bounded(answer, ...remarks, outcome, element);
}

/** @type {(headers: Headers) => Child[]} What the node left out of the file. */
function unread(headers) {
  const lines = headers.get("skipped-lines");
  const funds = new URLSearchParams(headers.get("skipped-funds") ?? "");
  const others = `Not compared: ${plural(Number(funds.get("count")), "other fund")} in the file`;
  return [
    lines && notice("warning", `These lines stand above the header, and were not read: ${lines}.`),
    funds.has("count") &&
      notice("warning", others, `The most like this one: ${visible(funds.getAll("fund").join(", "))}.`),
  ];
}

/** @type {(keyof Stamp)[]} What a reconciliation rests on, beside its file. */
const GROUNDS = ["certified", "block_hash", "funds_digest", "tokens_digest", "decoder_digest"];

/**
 * Earlier breaks, if they still hold.
 * @type {(compared: Compared, picker: ReturnType<typeof filePicker>, signal: AbortSignal) => Promise<HTMLElement>}
 */
async function breaksAgain(compared, picker, signal) {
  const { answer, provisional, body } = compared;
  const outdated = (/** @type {string} */ cause) =>
    notice("warning", "The last reconciliation is out of date", `${cause} Choose Reconcile.`);
  if (!(await picker.isStill(body))) return outdated("The books file has been saved again, or moved.");
  /** @type {SqlAnswer} */
  const now = await get("sql", { body: JSON.stringify({ sql: "select 1", at: answer.block, provisional }), signal });
  if (GROUNDS.every((name) => now[name] === answer[name])) return breaks(compared, signal);
  return outdated("The funds, the tokens or the ABIs have changed, or a fork has replaced its block.");
}

/** @type {(compared: Compared, params: Params, provisional: boolean) => boolean} */
function isSameQuestion(compared, params, provisional) {
  // A link from the breaks puts their block in the address, also if it came from the books or was W.
  const at = compared.params.at === undefined && params.at === String(compared.answer.block) ? undefined : params.at;
  return compared.provisional === provisional && JSON.stringify(compared.params) === JSON.stringify({ ...params, at });
}

/** @type {(error: ApiError, field: HTMLInputElement) => Child} Puts in the text that a refusal offers to ignore. */
function offer(error, field) {
  const [, option, value] = [...error.message.matchAll(OPTION)].at(-1) ?? [];
  function accept() {
    field.value = value.slice(1, -1).replaceAll("\\$", "$");
    field.form?.requestSubmit();
  }
  return option === "--ignore-text" && button("Ignore this text and reconcile", accept);
}

/** @type {(fund: string | undefined, page: AbortSignal) => HTMLElement} */
function reconciler(fund, page) {
  const token = session.token();
  const own = (kept = kept?.token === token && kept.fund === fund ? kept : { token, fund, ...fileControls() });
  const [{ picker, unit, ignored, skipped, exact, sheet, compared }, bound] = [own, boundFields(current().params)];
  const asked = () => ({
    fund,
    at: bound.asked().at,
    unit: unit.value,
    ignore_columns: ignored.value,
    ignore_text: skipped.value,
    exact_digits: exact.checked,
    sheet: sheet.value,
  });
  const result = h("div", {}, empty(HELP));
  if (compared && isSameQuestion(compared, asked(), bound.asked().provisional))
    load(result, page, (signal) => breaksAgain(compared, picker, signal));

  async function compare(/** @type {AbortSignal} */ signal) {
    markAsked();
    own.compared = undefined;
    const [params, { provisional }] = [asked(), bound.asked()];
    // A copy, so that the certificate is of the bytes that were compared even if the file is edited meanwhile.
    const body = await picker.read();
    try {
      /** @type {[Reconciliation, Headers]} */
      const [answer, headers] = await getWithHeaders("reconcile", { params: { ...params, provisional }, body, signal });
      return breaks((own.compared = { answer, headers, params, provisional, body }), signal);
    } catch (error) {
      if (error instanceof ApiError && error.code === "invalid") return failure(error, offer(error, skipped));
      throw error;
    }
  }

  const controls = form(
    "controls",
    () => load(result, page, compare),
    field("Books file", picker.input),
    field("Unit", unit),
    field("Columns to ignore", ignored),
    field("Text to ignore", skipped),
    field("Sheet", sheet),
    ...bound.elements,
    h("label", { class: "check" }, exact, "The digits are exact"),
    submitButton("Reconcile"),
  );
  controls.addEventListener("input", ({ target }) => target === picker.input && (own.compared = undefined));
  markWhileEdited(controls, result, "Reconcile");
  return h("div", { class: "sections" }, controls, result);
}

/** @type {(answer: Reconciliation, file: File, isOfAll: boolean) => HTMLElement} */
function verdict({ breaks, matched, funds, not_in_books: others, certified }, file, isOfAll) {
  const extent = `Compared ${plural(funds, "fund")} in ${visible(file.name)}, as it was on ${moment(file.lastModified)}. Balances that agree exactly: ${count(matched)}. Amounts are shown in whole tokens.`;
  const omitted =
    isOfAll && others.length > 0 && `Not in the file, and not compared: ${plural(others.length, "fund")}.`;
  if (breaks.length) return notice("bad", plural(breaks.length, "break"), extent, omitted);
  return notice(
    certified ? "good" : "warning",
    `The books agree with the ${certified ? "" : "provisional "}chain`,
    extent,
    omitted,
  );
}
