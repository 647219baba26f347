// The funds that the user may see.

import { get } from "./api.js";
import { fill, h } from "./dom.js";
import { byName, count, plural } from "./format.js";
import { href, hrefAtBound } from "./route.js";
import { load } from "./states.js";
import { pagedTable } from "./table.js";
import { text } from "./values.js";

/** @typedef {{ fund: string, wallets: number, addresses?: number }} Fund */

/** @type {Column<Fund>[]} */
const COLUMNS = [
  { title: "Fund", cell: ({ fund }) => h("a", { href: hrefAtBound("fund", { fund }) }, text(fund)) },
  { title: "Wallets, past and present", numeric: true, cell: ({ wallets, addresses }) => count(addresses ?? wallets) },
];

/** @type {(period: string, signal: AbortSignal) => Promise<{ funds: Fund[], funds_version: number }>} */
async function fundsOfPeriod(period, signal) {
  const body = JSON.stringify({ sql: "select fund, count(distinct wallet) from funds group by fund", period });
  /** @type {SqlAnswer} */
  const { rows, funds_version } = await get("sql", { body, signal });
  return { funds: rows.map(([fund, wallets]) => ({ fund: String(fund), wallets: Number(wallets) })), funds_version };
}

/** @type {Page} */
export function fundsPage(main, params, page) {
  const period = params.get("period");
  const ofPeriod =
    period &&
    h(
      "p",
      {},
      "As they were when ",
      text(period),
      " was closed. ",
      h("a", { href: href("funds") }, "Show today’s funds"),
    );
  const list = h("section", { class: "card narrow" });
  fill(main, h("h1", {}, "Funds"), ofPeriod, list);
  load(list, page, async (signal) => {
    /** @type {[{ funds: Fund[], funds_version: number }, Me]} */
    const [{ funds, funds_version: version }, me] = await Promise.all([
      period ? fundsOfPeriod(period, signal) : get("funds", { signal }),
      get("me", { signal }),
    ]);
    const extent = `${me.funds ? "Your access is limited to " : ""}${plural(funds.length, "fund")} · fund list v${version}`;
    const importing = me.role === "admin" && h("a", { href: href("import") }, "Import funds");
    return pagedTable({
      name: "funds",
      columns: COLUMNS,
      rows: funds.sort((a, b) => byName(a.fund, b.fund)),
      none: me.funds
        ? "None of your funds is registered."
        : "No fund is registered. An admin adds them with “ledgerproof funds import”.",
      words: ({ fund }) => fund,
      tools: h(
        "div",
        { class: "spread" },
        h("span", { class: "muted" }, `${extent} · `, h("a", { href: hrefAtBound("warnings") }, "Their warnings")),
        importing,
      ),
    }).element;
  });
}
