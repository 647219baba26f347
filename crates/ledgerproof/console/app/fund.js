// A fund's page: the bound, and a tab for each question.

import { boundFields } from "./bound.js";
import { chartTab } from "./chart.js";
import { fill, form, h, submitButton } from "./dom.js";
import { holdingsTab } from "./holdings.js";
import { movementsTab } from "./movements.js";
import { reconcileTab } from "./reconcile.js";
import { current, go, href, hrefWith } from "./route.js";
import { statementTab } from "./statement.js";
import { unexplainedTab } from "./unexplained.js";
import { text } from "./values.js";

/** @type {{ name: string, title: string, draw: Tab, hasPeriod?: boolean }[]} */
const TABS = [
  { name: "holdings", title: "Holdings", draw: holdingsTab },
  { name: "chart", title: "Balance chart", draw: chartTab, hasPeriod: true },
  { name: "statement", title: "Statement", draw: statementTab, hasPeriod: true },
  { name: "movements", title: "Movements", draw: movementsTab, hasPeriod: true },
  { name: "unexplained", title: "Unexplained events", draw: unexplainedTab, hasPeriod: true },
  { name: "reconcile", title: "Reconciliation", draw: reconcileTab },
];

/** @type {Page} */
export function fundPage(main, params, signal) {
  const [fund, token] = [params.get("fund") ?? "", params.get("token") ?? undefined];
  const tab = TABS.find(({ name }) => name === params.get("tab")) ?? TABS[0];
  const links = TABS.map(({ name, title }) =>
    h("a", { href: hrefWith({ tab: name, token: null }), "aria-current": name === tab.name && "page" }, title),
  );
  const [bound, panel] = [boundFields(params, tab.hasPeriod), h("div")];
  // The chart changes the token in the address while the page stands.
  const show = () => go("fund", { fund, tab: tab.name, token: current().params.get("token"), ...bound.typed() });
  const isReconciling = tab.draw === reconcileTab;
  fill(
    main,
    h("div", {}, h("a", { class: "crumb", href: href("funds") }, "Funds"), h("h1", {}, text(fund))),
    h("nav", { class: "tabs", "aria-label": "Questions" }, ...links),
    !isReconciling && form("controls", show, ...bound.elements, submitButton("Show")),
    panel,
  );
  const { after, ...rest } = bound.asked();
  tab.draw(panel, { fund, token, ...rest, after: tab.hasPeriod ? after : undefined }, signal);
}
