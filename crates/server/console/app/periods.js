// The closed periods, and the form that closes another.

import { get } from "./api.js";
import { boundFields } from "./bound.js";
import { card, field, fill, form, h, submitButton } from "./dom.js";
import { moment, span } from "./format.js";
import { go, href } from "./route.js";
import { load } from "./states.js";
import { pagedTable } from "./table.js";
import { text } from "./values.js";

/** @type {(period: Period) => string} */
export const versionsOf = (period) =>
  `fund list v${period.funds_version} · tokens v${period.tokens_version} · decoder v${period.decoder_version}`;

/** @type {Column<Period>[]} */
const COLUMNS = [
  { title: "Period", cell: ({ name }) => h("a", { href: href("period", { period: name }) }, name) },
  { title: "Blocks", cell: (period) => span(period.from_block, period.block) },
  { title: "Last block’s time", cell: (period) => moment(period.time) },
  { title: "Versions", cell: versionsOf },
  { title: "Closed", cell: (period) => h("span", {}, `${moment(period.closed_at)}, by `, text(period.closed_by)) },
];

/** @type {(params: URLSearchParams, page: AbortSignal) => HTMLElement} */
function closing(params, page) {
  const name = h("input", { required: true, placeholder: "FY25", autocomplete: "off" });
  const [bound, outcome] = [boundFields(params, true), h("div", { class: "outcome" })];
  async function close(/** @type {AbortSignal} */ signal) {
    const { at, after } = bound.asked();
    if (!at) throw new Error("give the period’s last block or day");
    /** @type {Period} */
    const closed = await get("periods", { body: JSON.stringify({ name: name.value.trim(), at, after }), signal });
    go("period", { period: closed.name });
    return null;
  }
  const fields = [field("Name", name), ...bound.ends, submitButton("Close the period")];
  return card(
    "Close a period",
    h(
      "p",
      { class: "muted" },
      "Its name will stand for these blocks and today’s lists, for good. It cannot be undone.",
    ),
    form("controls", () => load(outcome, page, close), ...fields),
    outcome,
  );
}

/** @type {Page} */
export function periodsPage(main, params, page) {
  const [list, below] = [h("section", { class: "card" }), h("div")];
  fill(main, h("h1", {}, "Periods"), list, below);
  load(list, page, async (signal) => {
    /** @type {[{ periods: Period[] }, Me]} */
    const [{ periods }, me] = await Promise.all([get("periods", { signal }), get("me", { signal })]);
    fill(below, me.role === "admin" && closing(params, page));
    const none = "No period is closed yet. An admin closes them.";
    return pagedTable({ name: "periods", columns: COLUMNS, rows: periods.reverse(), none }).element;
  });
}
