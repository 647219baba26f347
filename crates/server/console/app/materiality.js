// The fields for rounding and materiality, and the differences by their classes.

import { field, h } from "./dom.js";
import { capital, count, money, plural } from "./format.js";
import { filePicker } from "./picker.js";
import { pagedTable, table } from "./table.js";

export function policyControls() {
  const places = h("input", { type: "number", min: 0, max: 255, placeholder: "All" });
  const truncated = h("input", { type: "checkbox" });
  const threshold = h("input", { type: "text", size: 12, inputmode: "decimal", placeholder: "None" });
  const accepted = h("input", { type: "checkbox" });
  const pickers = Object.entries({ prices: "Prices file", exclude: "Excluded tokens file" }).map(([name, label]) => {
    const picker = filePicker(".csv,.tsv,.txt,.xlsx");
    picker.input.required = false;
    return { name, label, ...picker };
  });
  const chosen = () => pickers.filter(({ input }) => input.files?.length);
  function clear() {
    for (const input of [places, threshold, ...pickers.map((picker) => picker.input)]) input.value = "";
    truncated.checked = accepted.checked = false;
    pickers[0].input.dispatchEvent(new Event("input", { bubbles: true }));
  }
  const fields = h(
    "div",
    { class: "controls" },
    field("Decimal places kept", places),
    h("label", { class: "check" }, truncated, "Truncated, not rounded"),
    ...pickers.map(({ label, input }) => field(label, input)),
    field("Threshold", threshold),
    h("label", { class: "check" }, accepted, "Accept over a tenth of the value"),
    h("button", { type: "button", click: clear }, "Compare exactly"),
  );
  return {
    element: h("details", { class: "policy" }, h("summary", {}, "Rounding and materiality"), fields),
    asked: () => ({
      places: places.value,
      truncated: truncated.checked,
      threshold: threshold.value.trim(),
      accept_threshold: accepted.checked,
    }),
    /** @returns {Promise<Record<string, File>>} */
    read: async () => Object.fromEntries(await Promise.all(chosen().map(async (it) => [it.name, await it.read()]))),
    isStill: async (/** @type {Record<string, File>} */ files) =>
      (await Promise.all(pickers.map((it) => !files[it.name] || it.isStill(files[it.name])))).every(Boolean),
  };
}

/** @type {(value?: string) => Child} */
const worth = (value) =>
  value === undefined ? h("span", { class: "muted" }, "No price") : h("span", { title: value }, money(value));

/** @type {(materiality?: Materiality) => string} The value compared, beside the threshold. */
export function scale(materiality) {
  if (materiality?.compared_value === undefined) return "";
  const { threshold } = materiality.policy;
  const beside = threshold === undefined ? "" : ` The threshold is ${money(threshold)}.`;
  return ` At these prices, all that was compared is worth ${money(materiality.compared_value)}.${beside}`;
}

/** @type {Column<Assessed>} */
const VALUE = {
  title: "Value",
  numeric: true,
  cell: (row) => h("span", { class: "stack" }, worth(row.value), h("small", {}, capital(row.class ?? ""))),
};

/** @type {Column<Total>[]} */
const TOTALS = [
  { title: "Class", cell: (row) => capital(row.class) },
  { title: "Differences", numeric: true, cell: (row) => count(row.count) },
  { title: "Of those, with no price", numeric: true, cell: (row) => count(row.without_price) },
  {
    title: "Net value",
    numeric: true,
    cell: (row) => worth(row.count > row.without_price ? row.net_value : undefined),
  },
  {
    title: "Gross value",
    numeric: true,
    cell: (row) => worth(row.count > row.without_price ? row.gross_value : undefined),
  },
];

/**
 * The breaks and, under a policy, the totals of all classes and the differences that it sets aside.
 * @template {Assessed} Row
 * @param {Reconciled<Row>} answer
 * @param {{ columns: Column<Row>[], words: (row: Row) => string, tools: Child }} shown The last column has links.
 * @returns {Child[]}
 */
export function differences({ agrees, breaks, set_aside: small = [], materiality }, { columns: own, words, tools }) {
  const columns = materiality ? [...own.slice(0, -1), VALUE, ...own.slice(-1)] : own;
  /** @type {(name: string, rows: Row[], tools?: Child) => HTMLElement} */
  function list(name, rows, tools) {
    const sought = (/** @type {Row} */ row) => `${words(row)} ${row.class ?? ""}`;
    const none = agrees ? "There is no break." : "No one difference is material, but together they are.";
    const { element } = pagedTable({ name, columns, rows, none, words: sought, tools });
    element.classList.add("many-amounts");
    return element;
  }
  if (!materiality?.totals.length) return [list("breaks", breaks, tools)];
  return [
    table("totals by class", TOTALS, materiality.totals),
    list("breaks", breaks, tools),
    small.length > 0 && h("h2", {}, `Set aside: ${plural(small.length, "difference")}`),
    small.length > 0 && list("differences set aside", small),
  ];
}
