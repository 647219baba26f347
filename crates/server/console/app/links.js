// Links from a row to what lies behind it. They keep the bound of the answer that they stand in.

import { h } from "./dom.js";
import { askedParams, href } from "./route.js";
import { shortHex } from "./values.js";

/** @type {(params: Params) => string} The page of the fund or of the address that `params` name. */
export const subjectHref = (params) => href(params.wallet ? "wallet" : "fund", params);

/** @type {(stamp: Stamp, tab: string, params: Params) => string} Another tab, with W pinned to the block shown, and the lists that it rests on. */
export function tabHref(stamp, tab, params) {
  const { at = stamp.block, ...question } = askedParams();
  return subjectHref({
    ...question,
    at,
    tab,
    lists: listsOf(stamp),
    ...("token" in params && { token_id: null }),
    ...params,
  });
}

/** @type {(stamp: Stamp) => string} A link carries these versions, so that its page can tell if they have changed. */
export const listsOf = (stamp) => `${stamp.funds_version}.${stamp.tokens_version}.${stamp.decoder_version}`;

/** @type {(stamp: Stamp, row: Token & { fund?: string }) => HTMLElement} */
export function behind(stamp, { token, token_id, fund = askedParams().fund }) {
  const link = (/** @type {string} */ tab) =>
    h("a", { href: tabHref(stamp, tab, { fund, token, token_id, after: null }) }, `Its ${tab}`);
  return h("span", { class: "links" }, link("movements"), fund !== undefined && link("wallets"));
}

/** @type {(page: string, name: string) => (value: string | null) => Child} */
const linkTo = (page, name) => (value) => {
  const { at, zone, period, provisional } = askedParams();
  return value && h("a", { href: href(page, { [name]: value, at, zone, period, provisional }) }, shortHex(value));
};

export const addressLink = linkTo("wallet", "wallet");
export const transactionLink = linkTo("transaction", "hash");
