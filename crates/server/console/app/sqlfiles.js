// The files of a SQL query: its text, and the user's own tables.

import { ApiError } from "./api.js";
import { card, field, fill, h } from "./dom.js";
import { plural, visible } from "./format.js";
import { contentsOf } from "./picker.js";

/**
 * How a node has read a table. An export's may lack the columns and the lines.
 * @typedef {object} TableSummary
 * @property {string} name
 * @property {number} rows
 * @property {number} [skipped_rows]
 * @property {number[]} [skipped_lines]
 * @property {{ name: string, type: string, sum: string | null }[]} [columns]
 */

const TOTAL_ROWS = { "": "Refuse the table", drop: "Leave them out", keep: "Read them as ordinary rows" };

/** `Prices 2026.csv` is the table `prices_2026`. */
const tableName = (/** @type {File} */ { name }) =>
  name
    .toLowerCase()
    .replace(/\.\w+$/, "")
    .replace(/[^a-z0-9]+/g, "_")
    .replace(/^(?![a-z])_?/, "t_");

/** @param {File} file What the user says of it. */
function tableOptions(file) {
  const [sheet, skipped] = ["The only one", "None"].map((placeholder) => h("input", { type: "text", placeholder }));
  const totals = h("select", {}, ...Object.entries(TOTAL_ROWS).map(([value, name]) => h("option", { value }, name)));
  const name = tableName(file);
  const element = h(
    "div",
    { class: "controls", role: "group", "aria-label": `The table ${name}` },
    field(`Total rows of ${name}`, totals),
    field("Text to ignore", skipped),
    /\.xlsx$/i.test(file.name) && field("Sheet", sheet),
  );
  const table = (/** @type {string} */ base64) => ({
    base64,
    file_name: file.name,
    sheet: sheet.value || undefined,
    ignore_text: skipped.value || undefined,
    total_row: totals.value || undefined,
  });
  return { name, fileName: file.name, element, table };
}

/** @type {(tables: TableSummary[] | undefined) => Child} */
export function tablesAsRead(tables) {
  /** @type {(table: TableSummary) => Child[]} */
  function summary({ name, rows, skipped_rows: skipped = 0, skipped_lines: lines = [], columns = [] }) {
    const named = lines.length ? ` (${lines.join(", ")}${skipped > lines.length ? " and more" : ""})` : "";
    const without = skipped ? `, without ${plural(skipped, "line")} of its file${named}` : "";
    const items = columns.map(({ name, type, sum }) =>
      h("li", {}, h("code", {}, visible(name)), ` ${type}`, sum !== null && `, sum ${sum}`),
    );
    return [h("p", {}, h("code", {}, name), ` has ${plural(rows, "row")}${without}.`), h("ul", {}, ...items)];
  }
  return tables && card("How your tables were read", ...tables.flatMap(summary));
}

/** @param {HTMLTextAreaElement} editor */
export function sqlFiles(editor) {
  const query = h("input", { type: "file", accept: ".sql,.txt" });
  query.addEventListener("change", async () => {
    editor.value = (await query.files?.[0]?.text()) ?? editor.value;
    query.value = "";
    editor.dispatchEvent(new Event("input", { bubbles: true }));
  });
  const [own, names] = [h("input", { type: "file", multiple: true, accept: ".csv,.tsv,.txt,.xlsx" }), h("small")];
  const options = h("div", { class: "sections" });
  /** @type {ReturnType<typeof tableOptions>[]} */
  let chosen = [];
  own.addEventListener("change", () => {
    // A corrected file keeps what was said of it.
    chosen = [...(own.files ?? [])].map((file) => chosen.find((it) => it.fileName === file.name) ?? tableOptions(file));
    fill(names, chosen.length > 0 && `The query can read ${chosen.map(({ name }) => name).join(", ")}.`);
    fill(options, ...chosen.map(({ element }) => element));
  });

  async function tables() {
    /** @type {Map<string, object>} */
    const all = new Map();
    const contents = await contentsOf(own);
    for (const [nth, { name, fileName, table }] of chosen.entries()) {
      if (!contents[nth]) throw new ApiError("changed", `choose ${fileName} again`);
      if (all.has(name)) throw new ApiError("invalid", `two files would be the table ${name}`);
      all.set(name, table(contents[nth].base64));
    }
    return all.size ? Object.fromEntries(all) : undefined;
  }

  const files = h("div", { class: "controls" }, field("Open a .sql file", query), field("Your own tables", own), names);
  return { element: h("div", { class: "sections" }, files, options), tables };
}
