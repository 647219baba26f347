// The closed periods, and the form that closes another.

import { get } from "./api.js";
import { boundFields } from "./bound.js";
import { confirmation } from "./confirmation.js";
import { card, field, fill, form, h, submitButton } from "./dom.js";
import { count, moment, span } from "./format.js";
import { stack } from "./paging.js";
import { go, href } from "./route.js";
import { load, withdrawOnEdit } from "./states.js";
import { pagedTable } from "./table.js";
import { text } from "./values.js";

/** @type {(period: Stamp | Period) => string} */
export const versionsOf = (period) =>
  `fund list v${period.funds_version} · tokens v${period.tokens_version} · decoder v${period.decoder_version}`;

/** @type {(end: string) => string} A number may have been meant as a year, so it is called a block. */
const named = (end) => (/^\d+$/.test(end) ? `block ${count(Number(end))}` : end);

/** @type {(period: Period) => string[]} */
const ends = ({ after, at }) => [after ? `After ${named(after)}, ` : "From the beginning, ", `through ${named(at)}`];

/** @type {(period: Period) => string} */
export const extentOf = (period) =>
  `${ends(period).join("")} · Blocks ${span(period.from_block, period.block)}, the last of ${moment(period.time)}`;

/** @type {Column<Period>[]} */
const COLUMNS = [
  { title: "Period", cell: ({ name }) => h("a", { href: href("period", { period: name }) }, name) },
  { title: "Covers", cell: (period) => stack(...ends(period).map((end) => h("span", {}, end))) },
  { title: "Blocks", cell: (period) => span(period.from_block, period.block) },
  { title: "Last block’s time", cell: (period) => moment(period.time) },
  { title: "Versions", cell: versionsOf },
  { title: "Closed", cell: (period) => h("span", {}, `${moment(period.closed_at)}, by `, text(period.closed_by)) },
];

const FINAL = "Its name will stand for these blocks and these lists. It cannot be undone.";

const CHANGED = "Nothing was closed, since the fund, token or ABI list changed after you were asked.";

/** @type {(terms: object, signal: AbortSignal) => Promise<Period>} */
const preview = (terms, signal) => get("console/period", { body: JSON.stringify(terms), signal });

/** @type {(terms: object, shown: Period, page: AbortSignal, remark?: Child) => HTMLElement} */
const askToClose = (terms, shown, page, remark) =>
  confirmation(page, {
    question: `Close ${shown.name}?`,
    details: [remark, extentOf(shown), `With ${versionsOf(shown)}`, FINAL],
    label: "Close it for good",
    async act(signal) {
      const now = await preview(terms, signal);
      if (versionsOf(now) !== versionsOf(shown))
        return askToClose(terms, now, page, h("p", {}, h("strong", {}, CHANGED)));
      const { funds_version, tokens_version, decoder_version } = shown;
      const body = JSON.stringify({ ...terms, funds_version, tokens_version, decoder_version });
      await get("periods", { body, signal });
      return void go("period", { period: shown.name });
    },
  });

/** @type {(page: AbortSignal) => HTMLElement} */
function closing(page) {
  const name = h("input", { required: true, placeholder: "FY25", autocomplete: "off" });
  // Nothing is taken from the address, where a link or another page may have left a bound.
  const [bound, outcome] = [boundFields(new URLSearchParams(), true), h("div", { class: "outcome" })];

  /** Reads the fields once, so that a wait, a new attempt and the close itself are all of what was submitted. */
  function review() {
    const { at, after } = bound.asked();
    const terms = { name: name.value.trim(), at, after };
    load(outcome, page, async (signal) => {
      if (!at) throw new Error("give the period’s last block or day");
      return askToClose(terms, await preview(terms, signal), page);
    });
  }

  const controls = form("controls", review, field("Name", name), ...bound.ends, submitButton("Close the period"));
  const advice = "You are shown its blocks, and asked, before it is closed.";
  return card("Close a period", h("p", { class: "muted" }, advice), withdrawOnEdit(controls, outcome), outcome);
}

/** @type {Page} */
export function periodsPage(main, _params, page) {
  const [list, below] = [h("section", { class: "card" }), h("div")];
  fill(main, h("h1", {}, "Periods"), list, below);
  load(list, page, async (signal) => {
    /** @type {[{ periods: Period[] }, Me]} */
    const [{ periods }, me] = await Promise.all([get("periods", { signal }), get("me", { signal })]);
    fill(below, me.role === "admin" && closing(page));
    const none = "No period is closed yet. An admin closes them.";
    return pagedTable({ name: "periods", columns: COLUMNS, rows: periods.reverse(), none }).element;
  });
}
