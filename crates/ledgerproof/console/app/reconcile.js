// Compares an uploaded books file with the chain, for one fund or for all that it names.

import { ApiError, get } from "./api.js";
import { boundFields, bounded } from "./bound.js";
import { certificateTools } from "./certificate.js";
import { field, fill, form, h, submitButton } from "./dom.js";
import { count, plural, visible } from "./format.js";
import { current } from "./route.js";
import { empty, load, notice } from "./states.js";
import { pagedTable } from "./table.js";
import { TOKEN_COLUMN, amount, text, tokenWords } from "./values.js";

const KINDS = { differs: "Amounts differ", only_in_books: "Only in the books", only_on_chain: "Only on the chain" };

/** @type {Column<Break>[]} */
const COLUMNS = [
  { title: "Fund", cell: (row) => text(row.fund) },
  TOKEN_COLUMN,
  { title: "Break", cell: (row) => KINDS[row.kind] },
  { title: "Books", numeric: true, cell: (row) => amount(row.books, row) },
  { title: "Chain", numeric: true, cell: (row) => amount(row.chain, row) },
  { title: "Books − chain", numeric: true, cell: (row) => h("strong", {}, amount(row.difference, row)) },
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

/** @type {(fund: string | undefined, page: AbortSignal) => HTMLElement} */
function reconciler(fund, page) {
  const [bound, result] = [boundFields(current().params), h("div", {}, empty(HELP))];
  const picker = h("input", { type: "file", required: true, accept: ".csv,.tsv,.txt,.xlsx" });
  const unit = h("select", {}, ...Object.entries(UNITS).map(([value, name]) => h("option", { value }, name)));
  const ignored = h("input", { type: "text", placeholder: "None" });
  const sheet = h("input", { type: "text", size: 12, placeholder: "The only one" });

  /** @returns {never} A browser will not read a file that was saved again after it was chosen. */
  function chooseAgain() {
    picker.value = "";
    throw new ApiError("invalid", "the file has changed since it was chosen: choose it again");
  }

  async function compare(/** @type {AbortSignal} */ signal) {
    const [{ at, provisional }, [file]] = [bound.asked(), picker.files ?? []];
    // A copy, so that the certificate is of the bytes that were compared even if the file is edited meanwhile.
    const body = new Blob([await file.arrayBuffer().catch(chooseAgain)]);
    const params = { fund, unit: unit.value, ignore_columns: ignored.value, sheet: sheet.value };
    /** @type {Reconciliation} */
    const answer = await get("reconcile", { params: { ...params, at, provisional }, body, signal });
    const { buttons, outcome } = certificateTools(answer, "reconciliation", { params, body, signal });
    const { element } = pagedTable({
      name: "breaks",
      columns: COLUMNS.slice(fund === undefined ? 0 : 1),
      rows: answer.breaks,
      none: "There is no break.",
      words: (row) => `${row.fund} ${tokenWords(row)} ${KINDS[row.kind]}`,
      tools: buttons,
    });
    return bounded(answer, verdict(answer, file.name, fund === undefined), outcome, element);
  }

  const controls = form(
    "controls",
    () => load(result, page, compare),
    field("Books file", picker),
    field("Unit", unit),
    field("Columns to ignore", ignored),
    field("Sheet", sheet),
    ...bound.elements,
    submitButton("Reconcile"),
  );
  return h("div", { class: "sections" }, controls, result);
}

/** @type {(answer: Reconciliation, file: string, isOfAll: boolean) => HTMLElement} */
function verdict({ breaks, matched, funds, not_in_books: others, certified }, file, isOfAll) {
  const extent = `Compared ${plural(funds, "fund")} in ${visible(file)}. Balances that agree exactly: ${count(matched)}. Amounts are shown in whole tokens.`;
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
