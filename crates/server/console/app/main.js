// The frame around every page, and the choice of page.

import { accessPage } from "./access.js";
import { accountPage } from "./account.js";
import { get, session } from "./api.js";
import { breakPage, registerPage, registersPage } from "./breaks.js";
import { clusterPage } from "./cluster.js";
import { button, fill, h } from "./dom.js";
import { findForm } from "./find.js";
import { plural, visible } from "./format.js";
import { fundPage } from "./fund.js";
import { fundsPage } from "./funds.js";
import { gapsPage } from "./gaps.js";
import { importPage } from "./import.js";
import { finishSignIn, loginPage } from "./login.js";
import { overviewPage } from "./overview.js";
import { periodPage } from "./period.js";
import { periodsPage } from "./periods.js";
import { reconcileAllPage } from "./reconcile.js";
import { current, following, href, hrefAtBound, markAsked } from "./route.js";
import { sqlPage } from "./sql.js";
import { empty } from "./states.js";
import { transactionPage } from "./transaction.js";
import { unexplainedPage } from "./unexplained.js";
import { warningsPage } from "./warnings.js";

/** @type {{ path: string, title: string, draw: Page, under?: string }[]} */
const PAGES = [
  { path: "", title: "Overview", draw: overviewPage },
  { path: "gaps", title: "Gaps", draw: gapsPage },
  { path: "funds", title: "Funds", draw: fundsPage },
  { path: "fund", title: "Fund", draw: fundPage, under: "funds" },
  { path: "wallet", title: "Address", draw: fundPage, under: "funds" },
  { path: "transaction", title: "Transaction", draw: transactionPage, under: "funds" },
  { path: "unexplained", title: "Unexplained events", draw: unexplainedPage, under: "funds" },
  { path: "warnings", title: "Warnings", draw: warningsPage, under: "funds" },
  { path: "reconcile", title: "Reconcile", draw: reconcileAllPage },
  { path: "breaks", title: "Breaks", draw: registersPage },
  { path: "register", title: "Register", draw: registerPage, under: "breaks" },
  { path: "break", title: "Break", draw: breakPage, under: "breaks" },
  { path: "periods", title: "Periods", draw: periodsPage },
  { path: "period", title: "Period", draw: periodPage, under: "periods" },
  { path: "sql", title: "SQL", draw: sqlPage },
  { path: "cluster", title: "Cluster", draw: clusterPage },
  { path: "import", title: "Import funds", draw: importPage, under: "funds" },
  { path: "account", title: "Your account", draw: accountPage, under: "account" },
  { path: "access", title: "Who has access", draw: accessPage, under: "account" },
];

let leaving = new AbortController();

/** @type {{ token: string | null, label: string } | undefined} */
let known;

/** @type {(signal: AbortSignal) => HTMLElement} */
function userLabel(signal) {
  const [token, label] = [session.token(), h("a", { href: href("account"), title: "Your account" })];
  if (known?.token === token) fill(label, known.label);
  const show = (/** @type {Me} */ { name, role, funds }) => {
    const rights = funds ? `limited to ${plural(funds.length, "fund")}` : role;
    known = { token, label: name === rights ? name : `${visible(name)} · ${rights}` };
    fill(label, known.label);
  };
  // Without a quorum there is no name to show, and the page itself says why.
  get("me", { signal }).then(show, () => {});
  return label;
}

/** @type {(active: string | undefined, signal: AbortSignal) => Child[]} */
function menu(active, signal) {
  const links = PAGES.filter(({ under }) => !under).map(({ path, title }) =>
    following(h("a", { "aria-current": path === active && "page" }, title), () => hrefAtBound(path)),
  );
  const logOut = button("Log out", session.logOut);
  return [
    h("nav", { "aria-label": "Pages" }, ...links),
    findForm(),
    h("div", { class: "user" }, userLabel(signal), logOut),
  ];
}

function draw() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token && location.hash.startsWith("#token=")) {
    session.begin(token);
    history.replaceState(null, "", "/");
  }
  markAsked();
  leaving.abort();
  leaving = new AbortController();
  const [{ page: path, params }, { signal }, isLoggedIn] = [current(), leaving, Boolean(session.token())];
  const page = PAGES.find((page) => page.path === path);
  const brand = h(
    "a",
    { class: "brand", href: href("") },
    h("img", { src: "/console/icon.svg", alt: "" }),
    "LedgerProof",
  );
  const main = h("main", { tabindex: -1 });
  fill(
    document.body,
    h("header", { class: "top" }, brand, ...(isLoggedIn ? menu(page?.under ?? page?.path, signal) : [])),
    main,
  );
  document.title = `${isLoggedIn ? (page?.title ?? "Not found") : "Log in"} · LedgerProof`;
  main.focus({ preventScroll: true });
  if (!isLoggedIn) loginPage(main, signal);
  else if (page) page.draw(main, params, signal);
  else fill(main, empty("There is no such page."));
}

await finishSignIn();
addEventListener("hashchange", draw);
draw();
