// For admins: shows what a funds file would change, and then imports it. A fund can be removed here too.

import { get, getWithHeaders } from "./api.js";
import { readToChange } from "./changes.js";
import { confirmation } from "./confirmation.js";
import { card, field, fill, form, h, nameInput, submitButton } from "./dom.js";
import { count, plural, visible } from "./format.js";
import { addressLink } from "./links.js";
import { filePicker } from "./picker.js";
import { sharing } from "./sharing.js";
import { cancel, empty, load, notice, warningList, withdrawOnEdit } from "./states.js";
import { pagedTable } from "./table.js";
import { text } from "./values.js";

/** @typedef {{ fund: string, wallet: string, from_block: number, to_block: number | null }} FundRow */
/**
 * @typedef {{ funds_version: number, funds: number, new_funds: string[], added: FundRow[], removed: FundRow[], rows_added: number,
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
    // A preview has no revision of its own, so this is one from before it.
    const [body, [, change]] = [await picker.read(), await readToChange("me", signal)];
    const params = { add: add.checked, ignore_columns: ignored.value, ignore_text: skipped.value, sheet: sheet.value };
    /** @type {[Preview, Headers]} */
    const [found, headers] = await getWithHeaders("funds", { params: { ...params, dry_run: true }, body, signal });
    const shown = h("div", { class: "sections" });
    const done = () => void fill(shown, notice("good", `Imported ${plural(found.funds, "fund")}`));
    const asking = confirmation(page, {
      ...summary(found, headers.get("skipped-lines")),
      label: "Import",
      act: () => change("funds", { params, body }, done),
    });
    return fill(
      shown,
      asking,
      listed("Removed", found.removed, found.rows_removed),
      listed("Added", found.added, found.rows_added),
      warningList(found.warnings),
      sharing(found.shared_wallets),
    );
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
  const [name, outcome] = [nameInput(), h("div")];
  async function ask(/** @type {AbortSignal} */ signal) {
    const fund = name.value;
    /** @type {[{ funds_version: number }, import("./changes.js").Change]} */
    const [{ funds_version: version }, change] = await readToChange("funds", signal);
    const done = () => notice("good", `Removed ${visible(fund)}`);
    return confirmation(page, {
      question: `Remove the fund “${visible(fund)}”?`,
      details: [`It is removed as fund list v${version} has it, with all its wallets.`],
      label: "Remove it",
      act: () => change("funds", { method: "DELETE", params: { fund } }, done),
    });
  }
  const fields = [field("Its exact name", name), h("button", {}, "Remove")];
  const controls = form("controls", () => load(outcome, page, ask), ...fields);
  return card(
    "Remove a fund",
    h("p", { class: "muted" }, "Earlier versions of the list keep it, and so do the answers that name them."),
    withdrawOnEdit(controls, outcome),
    outcome,
  );
}

/** @type {(found: Preview, titles: string | null) => { question: string, details: Child[] }} */
const summary = ({ funds_version: version, new_funds: fresh, rows_added: more, rows_removed: fewer }, titles) => ({
  question: `This would add ${plural(more, "row")}, and remove ${count(fewer)}`,
  details: [
    `The file was compared with fund list v${version}.`,
    fresh.length > 0 && `New funds: ${visible(fresh.join(", "))}.`,
    titles && `These lines stand above the header, and were not read: ${titles}.`,
  ],
});

/** @type {(name: string, rows: FundRow[], total: number) => Child} */
function listed(name, rows, total) {
  const words = (/** @type {FundRow} */ row) => `${row.fund} ${row.wallet}`;
  const title = total > rows.length ? `${name}: the first ${count(rows.length)}` : name;
  return total > 0 && card(title, pagedTable({ name, columns: COLUMNS, rows, none: "", words }).element);
}
