// The SQL editor, the list of tables, and exports.

import { get, getFileWithHeaders } from "./api.js";
import { boundFields, bounded, markWhileEdited, pinned } from "./bound.js";
import { button, fill, form, h, submitButton } from "./dom.js";
import { saveExport } from "./export.js";
import { count, plural, visible } from "./format.js";
import { remember } from "./route.js";
import { sqlFiles, tablesAsRead } from "./sqlfiles.js";
import { cancel, empty, load } from "./states.js";
import { pagedTable } from "./table.js";
import { hex, text } from "./values.js";

/** @typedef {{ sql: string, at?: string, period?: string, provisional: boolean, so_far: boolean, tables?: object }} SqlRequest */

const EXAMPLE = `select token, count(*) as transfers, sum(amount) as volume
from transfers
group by token
order by transfers desc
limit 20`;

/** @type {Page} */
export function sqlPage(main, params, page) {
  const editor = h("textarea", { "aria-label": "Query", rows: 8, spellcheck: "false", required: true });
  editor.value = params.get("q") ?? sessionStorage.getItem("sql") ?? EXAMPLE;
  function keep() {
    sessionStorage.setItem("sql", editor.value);
    remember({ q: editor.value });
  }
  editor.addEventListener("input", keep);
  const [bound, files, schema] = [boundFields(params), sqlFiles(editor), h("div")];
  const soFar = h("input", { type: "checkbox", checked: params.has("so_far") });
  soFar.addEventListener("input", () => remember({ so_far: soFar.checked }));
  const result = h("div", {}, empty("Run a query to see its rows here. Ctrl+Enter runs it too."));
  const stop = button("Cancel", () => (cancel(result), fill(result, empty("The query was cancelled."))));
  stop.classList.add("while-loading");

  /** @type {(work: (request: SqlRequest, signal: AbortSignal) => Promise<Child>) => void} */
  function submit(work) {
    keep();
    markAsSent();
    load(result, page, async (signal) => {
      const { at, so_far, provisional, period } = bound.asked();
      const request = { sql: editor.value, at, provisional, period, so_far: so_far || soFar.checked };
      return work({ ...request, tables: await files.tables() }, signal);
    });
  }

  const unseen = (/** @type {string} */ format, /** @type {string} */ label) =>
    button(label, () => submit((request, signal) => exportFile(request, format, signal)));
  const actions = h("div", { class: "buttons" }, submitButton("Run"), stop);
  const exports = h("div", { class: "buttons" }, unseen("csv", "Run to CSV"), unseen("parquet", "Run to Parquet"));
  const query = form(
    "card editor",
    () => submit(run),
    editor,
    files.element,
    h("div", { class: "controls" }, ...bound.elements, h("label", { class: "check" }, soFar, "Figures so far")),
    h("div", { class: "toolbar" }, actions, exports),
  );
  const markAsSent = markWhileEdited(query, result, "Run");
  editor.addEventListener("keydown", ({ key, ctrlKey, metaKey }) => {
    if (key === "Enter" && (ctrlKey || metaKey)) query.requestSubmit();
  });
  const tables = h("aside", { class: "card schema" }, h("h2", {}, "Tables"), schema);
  fill(main, h("h1", {}, "SQL"), h("div", { class: "workbench" }, query, tables), result);
  load(schema, page, listTables);
}

/** @type {(signal: AbortSignal) => Promise<Child>} */
async function listTables(signal) {
  /** @type {{ name: string, columns: [name: string, type: string][] }[]} */
  const tables = await get("console/tables", { signal });
  const entries = tables.map(({ name, columns }) => {
    const lines = columns.map(([column, type]) => h("li", {}, h("code", {}, visible(column)), h("small", {}, type)));
    return h("details", {}, h("summary", {}, h("code", {}, visible(name))), h("ul", {}, ...lines));
  });
  return h("div", {}, ...entries);
}

/** @type {(request: SqlRequest, signal: AbortSignal) => Promise<Child>} */
async function run(request, signal) {
  const started = performance.now();
  /** @type {SqlAnswer & { tables?: import("./sqlfiles.js").TableSummary[] }} */
  const answer = await get("sql", { body: JSON.stringify({ ...request, with_ending: true }), signal });
  const took = `${plural(answer.rows.length, "row")} in ${((performance.now() - started) / 1000).toFixed(2)} s`;
  /** @type {Column<unknown[]>[]} */
  const columns = answer.columns.map((name, nth) => ({
    title: visible(name),
    numeric: /int|numeric|double|real/.test(answer.types[nth]),
    cell: (row) => cell(row[nth], answer.types[nth]),
  }));
  const outcome = h("div", { class: "outcome" });
  const again = (/** @type {string} */ format, /** @type {string} */ label) =>
    button(label, () =>
      load(outcome, signal, (signal) => exportFile({ ...request, ...pinned(answer) }, format, signal, answer)),
    );
  const exports = h("div", { class: "buttons" }, again("csv", "Export CSV"), again("parquet", "Export Parquet"));
  const tools = h("div", { class: "spread" }, h("span", { class: "muted" }, took), exports);
  const rows = pagedTable({ name: "result", columns, rows: answer.rows, none: "The query gave no rows.", tools });
  rows.element.classList.add("result");
  return bounded(
    { ...answer, ...answer.ending, readsPresent: !answer.certified && !request.provisional },
    answer.ending.block !== answer.block &&
      h(
        "p",
        { class: "remark" },
        `The query reads no later block. It was answered at block ${count(answer.block ?? 0)}.`,
      ),
    outcome,
    rows.element,
    tablesAsRead(answer.tables),
  );
}

/** @type {(value: unknown, type: string) => Child} */
function cell(value, type) {
  if (value === null) return h("i", { class: "muted" }, "NULL");
  const written = typeof value === "object" ? JSON.stringify(value) : String(value);
  return ["address", "hash", "bytea"].includes(type) ? hex(written) : text(written);
}

/** @type {(request: SqlRequest, format: string, signal: AbortSignal, shown?: Stamp) => Promise<Child>} */
async function exportFile(request, format, signal, shown) {
  // A browser drops what it has of a stream that breaks, and the reason with it.
  const body = JSON.stringify({ ...request, format, stream: false });
  const [file, headers] = await getFileWithHeaders("sql", { body, signal });
  const saved = await saveExport(file, `query.${format}`, shown);
  const tables = headers.get("own-tables");
  return tables && !shown ? h("div", { class: "sections" }, saved, tablesAsRead(JSON.parse(tables))) : saved;
}
