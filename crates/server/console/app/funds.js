// The funds that the user may see.

import { get } from "./api.js";
import { fill, h } from "./dom.js";
import { byName, count, plural } from "./format.js";
import { href, hrefAtBound } from "./route.js";
import { load } from "./states.js";
import { pagedTable } from "./table.js";
import { text } from "./values.js";

/** @typedef {{ fund: string, wallets: number }} Fund */

/** @type {Column<Fund>[]} */
const COLUMNS = [
  { title: "Fund", cell: ({ fund }) => h("a", { href: hrefAtBound("fund", { fund }) }, text(fund)) },
  { title: "Wallets, past and present", numeric: true, cell: ({ wallets }) => count(wallets) },
];

/** @type {Page} */
export function fundsPage(main, _params, page) {
  const list = h("section", { class: "card narrow" });
  fill(main, h("h1", {}, "Funds"), list);
  load(list, page, async (signal) => {
    /** @type {[{ funds: Fund[], funds_version: number }, Me]} */
    const [{ funds, funds_version: version }, me] = await Promise.all([
      get("funds", { signal }),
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
