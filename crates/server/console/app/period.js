// One closed period: its package, and what later corrections have restated.

import { get, getFileWithHeaders } from "./api.js";
import { bounded } from "./bound.js";
import { card, field, fill, form, h, save, submitButton } from "./dom.js";
import { fileName } from "./export.js";
import { capital, plural, visible } from "./format.js";
import { extentOf, versionsOf } from "./periods.js";
import { href } from "./route.js";
import { load, notice, warningList } from "./states.js";
import { pagedTable } from "./table.js";
import { amount, hex, text, tokenColumn, tokenWords } from "./values.js";

/** @type {Column<Correction>[]} */
const CORRECTION_COLUMNS = [
  { title: "Fund", cell: ({ fund }) => fund !== null && text(fund) },
  { title: "Wallet or token", cell: ({ wallet, token }) => hex(wallet ?? token ?? "") },
  { title: "At the close", cell: ({ was }) => text(was) },
  { title: "Now", cell: ({ now }) => text(now) },
];

/** @type {(row: Restatement) => HTMLElement} If the decimals were corrected, the two amounts have no smallest unit in common. */
function difference(row) {
  if (row.whole_difference === undefined) return amount(row.difference, row);
  const [whole, fraction = ""] = row.whole_difference.split(".");
  const shown = amount(String(BigInt(whole + fraction)), { ...row, decimals: fraction.length });
  shown.title = `The token had ${row.closed_decimals} decimals, and now has ${row.decimals}`;
  return shown;
}

/** @type {(stamp: Stamp) => Column<Restatement>[]} */
const restatementColumns = (stamp) => [
  { title: "Fund", cell: ({ fund }) => text(fund) },
  tokenColumn(stamp),
  { title: "Figure", cell: ({ figure }) => capital(figure) },
  {
    title: "At the close",
    numeric: true,
    cell: (row) => amount(row.closed, { ...row, decimals: row.closed_decimals ?? row.decimals }),
  },
  { title: "Restated", numeric: true, cell: (row) => amount(row.restated, row) },
  { title: "Difference", numeric: true, cell: difference },
];

/** @type {(headers: Headers) => string[]} Those of a package. A header has room for the first only. */
function warningsOf(headers) {
  const told = new URLSearchParams(headers.get("package-warnings") ?? "");
  const lines = told.getAll("warning");
  const more = Number(told.get("count")) - lines.length;
  return more > 0 ? [...lines, `And ${plural(more, "more warning")}. The package’s index.html has them all.`] : lines;
}

/** @type {(period: string, page: AbortSignal) => HTMLElement} */
function packaging(period, page) {
  const kind = h("select", {}, new Option("Holdings", "holdings"), new Option("Statements", "statement"));
  const funds = h("textarea", { rows: 2, placeholder: "All that you may see" });
  const included = h("input", { type: "file", multiple: true, accept: ".json" });
  const outcome = h("div", { class: "outcome" });

  async function download(/** @type {AbortSignal} */ signal) {
    const names = funds.value.split("\n").flatMap((line) => line.trim() || []);
    const include = await Promise.all([...(included.files ?? [])].map((file) => file.text()));
    const order = { period, kind: kind.value, funds: names.length ? names : null, include };
    const body = JSON.stringify(order);
    const [file, headers] = await getFileWithHeaders("package", { body, signal });
    const [folder, warnings] = [fileName(`${period}-${order.kind}`), warningsOf(headers)];
    /** @type {{ chain_key: string, cluster_keys: string[] }} */
    const keys = await get("keys", { signal });
    save(file, `${folder}.zip`);
    const command = `ledgerproof verify ${folder} --chain-key ${keys.chain_key} --cluster-key ${keys.cluster_keys}`;
    const advice = "Unpack it into a folder of its own. Anyone who has the keys can then check it with no cluster.";
    const saved = notice(warnings.length ? "warning" : "good", `Saved as ${folder}.zip`, advice, h("pre", {}, command));
    return h("div", { class: "sections" }, warningList(warnings), saved);
  }

  const fields = [
    field("Funds, one on each line", funds),
    field("Certificates of", kind),
    field("More certificates to include", included),
    submitButton("Download package"),
  ];
  return card(
    "Package",
    form("controls", () => load(outcome, page, download), ...fields),
    outcome,
  );
}

/** @type {(period: string, page: AbortSignal) => HTMLElement} */
function restating(period, page) {
  const panel = h("div");
  const statement = h("input", { type: "checkbox" });
  statement.addEventListener("change", () => load(panel, page, compare));

  async function compare(/** @type {AbortSignal} */ signal) {
    /** @type {Stamp & { restatements: Restatement[], corrections: Correction[], new_funds: string[] }} */
    const answer = await get("restatements", { params: { period, statement: statement.checked }, signal });
    const { restatements: rows, corrections, new_funds: newFunds } = answer;
    const since = `The lists have had ${plural(corrections.length, "correction")} for these blocks.`;
    const words = (/** @type {Restatement} */ row) => `${row.fund} ${tokenWords(row)}`;
    const figures = pagedTable({ name: "restatements", columns: restatementColumns(answer), rows, none: "", words });
    figures.element.classList.add("many-amounts");
    return bounded(
      answer,
      rows.length
        ? notice(
            "warning",
            plural(rows.length, "restated figure"),
            `${since} The period’s own answers stay as they were.`,
          )
        : notice("good", statement.checked ? "No figure is restated" : "No closing balance is restated", since),
      newFunds.length > 0 &&
        h("p", { class: "remark" }, `Registered since, and not in the period: ${newFunds.map(visible).join(", ")}.`),
      rows.length > 0 && figures.element,
      corrections.length > 0 &&
        pagedTable({ name: "corrections", columns: CORRECTION_COLUMNS, rows: corrections, none: "" }).element,
    );
  }

  load(panel, page, compare);
  const label = "Compare every figure of the statements, not only the closing balances";
  return card("Restatements", h("label", { class: "check" }, statement, label), panel);
}

/** @type {Page} */
export function periodPage(main, params, page) {
  const [name, content] = [params.get("period") ?? "", h("div")];
  const heading = h("div", {}, h("a", { class: "crumb", href: href("periods") }, "Periods"), h("h1", {}, text(name)));
  fill(main, heading, content);
  load(content, page, async (signal) => {
    /** @type {{ periods: Period[] }} */
    const { periods } = await get("periods", { signal });
    const period = periods.find((period) => period.name.toLowerCase() === name.toLowerCase());
    if (!period) return notice("bad", "No period of this name has been closed");
    /** @type {(path: string, label: string) => HTMLElement} */
    const link = (path, label) => h("a", { href: href(path, { period: period.name }) }, label);
    const links = [
      link("funds", "Its funds"),
      link("reconcile", "Its reconciliation"),
      link("warnings", "Its warnings"),
    ];
    const terms = h("p", { class: "links" }, h("span", {}, `${extentOf(period)} · ${versionsOf(period)}`), ...links);
    return h("div", { class: "sections" }, terms, packaging(name, page), restating(name, page));
  });
}
