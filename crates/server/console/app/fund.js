// The page of a fund or of any address: the bound, and a tab for each question.

import { boundFields, questionForm } from "./bound.js";
import { chartTab } from "./chart.js";
import { field, fill, h } from "./dom.js";
import { holdingsTab } from "./holdings.js";
import { everyField } from "./intervals.js";
import { movementsTab } from "./movements.js";
import { reconcileTab } from "./reconcile.js";
import { following, hrefAtBound, hrefWith, remember } from "./route.js";
import { statementTab } from "./statement.js";
import { unexplainedTab } from "./unexplained.js";
import { text } from "./values.js";
import { walletsTab } from "./wallets.js";
import { warningsTab } from "./warnings.js";

/** @type {{ name: string, title: string, draw: Tab, hasPeriod?: true | "from block 0", needsFund?: boolean }[]} */
const TABS = [
  { name: "holdings", title: "Holdings", draw: holdingsTab },
  { name: "wallets", title: "By wallet", draw: walletsTab, needsFund: true },
  { name: "chart", title: "Balance chart", draw: chartTab, hasPeriod: true },
  { name: "statement", title: "Statement", draw: statementTab, hasPeriod: true },
  { name: "movements", title: "Movements", draw: movementsTab, hasPeriod: true },
  { name: "unexplained", title: "Unexplained events", draw: unexplainedTab, hasPeriod: "from block 0" },
  { name: "warnings", title: "Warnings", draw: warningsTab, hasPeriod: "from block 0" },
  { name: "reconcile", title: "Reconciliation", draw: reconcileTab, needsFund: true },
];

/** @type {Page} */
export function fundPage(main, params, signal) {
  const { fund, wallet, token, token_id } = Object.fromEntries(params);
  const tabs = TABS.filter(({ needsFund }) => !(needsFund && wallet));
  const tab = tabs.find(({ name }) => name === params.get("tab")) ?? tabs[0];
  const links = tabs.map(({ name, title }) =>
    following(h("a", { "aria-current": name === tab.name && "page" }, title), () =>
      hrefWith({ tab: name, list_after: null }),
    ),
  );
  const only = h("input", { value: token, placeholder: "Symbol or address", autocomplete: "off" });
  only.addEventListener("input", () => remember({ token: only.value.trim(), token_id: null }));
  const hasIntervals = tab.draw === holdingsTab || tab.draw === statementTab;
  const every = (hasIntervals && params.get("every")) || undefined;
  const hasPeriod = tab.hasPeriod || Boolean(every);
  const bound = boundFields(params, hasPeriod);
  const [controls, panel] = questionForm(
    tab.draw !== chartTab && field("Only this token", only),
    hasIntervals && everyField(params),
    ...bound.elements,
  );
  const heading = wallet
    ? [h("span", { class: "crumb" }, "Address"), h("h1", { class: "of-hex" }, text(wallet))]
    : [following(h("a", { class: "crumb" }, "Funds"), () => hrefAtBound("funds")), h("h1", {}, text(fund ?? ""))];
  fill(
    main,
    h("div", {}, ...heading),
    h("nav", { class: "tabs", "aria-label": "Questions" }, ...links),
    tab.draw !== reconcileTab && controls,
    panel,
  );
  const { after, ...rest } = bound.asked();
  tab.draw(panel, { fund, wallet, token, token_id, every, ...rest, after: hasPeriod ? after : undefined }, signal);
}
