// For admins: shows what a funds file would change, and then imports it. A fund can be removed here too.

import { get, getWithHeaders } from "./api.js";
import { changesFromNow } from "./changes.js";
import { button, card, field, fill, form, h, submitButton } from "./dom.js";
import { count, plural, visible } from "./format.js";
import { addressLink } from "./links.js";
import { filePicker } from "./picker.js";
import { sharing } from "./sharing.js";
import { cancel, confirm, empty, load, notice, warningList } from "./states.js";
import { pagedTable } from "./table.js";
import { text } from "./values.js";

/** @typedef {{ fund: string, wallet: string, from_block: number, to_block: number | null }} FundRow */
/**
 * @typedef {{ funds: number, new_funds: string[], added: FundRow[], removed: FundRow[], rows_added: number,
 *   rows_removed: number, shared_wallets: SharedWallet[], warnings: string[] }} Preview
 */

/** @type {Column<FundRow>[]} */
const COLUMNS = [
  { title: "Fund", cell: (row) => text(row.fund) },
  { title: "Wallet", cell: (row) => addressLink(row.wallet) },
  { title: "From block", numeric: true, cell: (row) => count(row.from_block) },
  { title: "To block", numeric: true, cell: (row) => row.to_block !== null && count(row.to_block) },
];

const HELP = "Choose a CSV or .xlsx file with the columns fund and wallet. Nothing changes until you choose Import.";

/** @type {Page} */
export function importPage(main, _params, page) {
  const [picker, add] = [filePicker(".csv,.tsv,.txt,.xlsx"), h("input", { type: "checkbox" })];
  const [ignored, skipped, sheet] = ["None", "None", "The only one"].map((placeholder) => h("input", { placeholder }));
  const result = h("div", {}, empty(HELP));

  async function preview(/** @type {AbortSignal} */ signal) {
    const [body, change] = [await picker.read(), await changesFromNow(signal)];
    const params = { add: add.checked, ignore_columns: ignored.value, ignore_text: skipped.value, sheet: sheet.value };
    /** @type {[Preview, Headers]} */
    const [found, headers] = await getWithHeaders("funds", { params: { ...params, dry_run: true }, body, signal });
    const done = () => notice("good", `Imported ${plural(found.funds, "fund")}`);
    const carryOut = button("Import", () => load(result, page, () => change("funds", { params, body }, done)));
    return h("div", { class: "sections" }, ...describe(found, headers.get("skipped-lines"), carryOut));
  }

  const controls = form(
    "controls",
    () => load(result, page, preview),
    field("Funds file", picker.input),
    field("Sheet", sheet),
    field("Columns to ignore", ignored),
    field("Text to ignore", skipped),
    h("label", { class: "check" }, add, "Keep the wallets that the file does not name"),
    submitButton("Preview"),
  );
  controls.addEventListener("input", () => (cancel(result), fill(result, empty(HELP))));
  const content = h("div");
  fill(main, h("h1", {}, "Import funds"), content);
  load(content, page, async (signal) => {
    /** @type {Me} */
    const { role } = await get("me", { signal });
    if (role !== "admin") return notice("bad", "Only an admin can import or remove funds");
    return h("div", { class: "sections" }, controls, result, removal(page));
  });
}

/** @type {(page: AbortSignal) => HTMLElement} */
function removal(page) {
  const [name, outcome] = [h("input", { required: true, autocomplete: "off" }), h("div")];
  async function ask(/** @type {AbortSignal} */ signal) {
    const [fund, change] = [name.value, await changesFromNow(signal)];
    const done = () => notice("good", `Removed ${visible(fund)}`);
    const remove = () => load(outcome, page, () => change("funds", { method: "DELETE", params: { fund } }, done));
    return confirm(`Remove the fund “${visible(fund)}”?`, "Remove it", remove);
  }
  name.addEventListener("input", () => (cancel(outcome), fill(outcome)));
  return card(
    "Remove a fund",
    h("p", { class: "muted" }, "Earlier versions of the list keep it, and so do the answers that name them."),
    form("controls", () => load(outcome, page, ask), field("Its exact name", name), h("button", {}, "Remove")),
    outcome,
  );
}

/** @type {(found: Preview, titles: string | null, action: Child) => Child[]} */
function describe({ new_funds: fresh, rows_added: more, rows_removed: fewer, ...found }, titles, action) {
  const headline = `This would add ${plural(more, "row")}, and remove ${count(fewer)}`;
  const remarks = [
    fresh.length > 0 && `New funds: ${visible(fresh.join(", "))}.`,
    titles && `These lines stand above the header, and were not read: ${titles}.`,
  ];
  return [
    notice(fewer ? "warning" : "good", headline, ...remarks, action),
    listed("Removed", found.removed, fewer),
    listed("Added", found.added, more),
    warningList(found.warnings),
    sharing(found.shared_wallets),
  ];
}

/** @type {(name: string, rows: FundRow[], total: number) => Child} */
function listed(name, rows, total) {
  const words = (/** @type {FundRow} */ row) => `${row.fund} ${row.wallet}`;
  const title = total > rows.length ? `${name}: the first ${count(rows.length)}` : name;
  return total > 0 && card(title, pagedTable({ name, columns: COLUMNS, rows, none: "", words }).element);
}
