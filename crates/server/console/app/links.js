// Links from a row to what lies behind it. They keep the bound of the answer that they stand in.

import { h } from "./dom.js";
import { askedParams, href } from "./route.js";
import { shortHex } from "./values.js";

/** @type {(params: Params) => string} The page of the fund or of the address that `params` name. */
export const subjectHref = (params) => href(params.wallet ? "wallet" : "fund", params);

/** As “After”, it asks for all history, also under a closed period. */
export const BEGINNING = "The beginning";

/** After a block in “At”, it says that the block only repeats an earlier answer's W, and is no period's end. */
export const SO_FAR = " so far";

/** @type {(stamp: Stamp) => string} */
const reached = (stamp) => `${stamp.block}${stamp.final ? "" : SO_FAR}`;

/** @type {(stamp: Stamp) => Params} The question on the screen, with W pinned to the block shown. A closed period pins its own. */
export function askedAt(stamp) {
  const question = askedParams();
  return { ...question, at: question.at ?? (question.period ? null : reached(stamp)) };
}

/**
 * `list_after` takes the place of “After” in the list that a link leads to, and no other tab inherits it.
 * @type {(first: number) => Params}
 */
export const startingAt = (first) => ({
  list_after: first > 0 ? first - 1 : (askedParams().period ?? askedParams().after) && BEGINNING,
});

/** @type {(stamp: Stamp, row: Dated) => Params} A row of one interval leads to that interval's end. */
export const atRow = (stamp, { as_of: end, block }) =>
  end === undefined ? {} : { at: block === stamp.block ? reached(stamp) : block, every: null };

/** @type {(stamp: Stamp, tab: string, params: Params) => string} Another tab, at the bound shown and with the lists that it rests on. */
export function tabHref(stamp, tab, params) {
  return subjectHref({
    ...askedAt(stamp),
    tab,
    lists: listsOf(stamp),
    list_after: null,
    ...("token" in params && { token_id: null }),
    ...params,
  });
}

/** @type {(stamp: Stamp) => string} A link carries these versions, so that its page can tell if they have changed. */
export const listsOf = (stamp) => `${stamp.funds_version}.${stamp.tokens_version}.${stamp.decoder_version}`;

/** @type {(stamp: Stamp, row: Token & Dated & { fund?: string }) => HTMLElement} */
export function behind(stamp, row) {
  const { token, token_id, fund = askedParams().fund } = row;
  const params = { fund, token, token_id, ...startingAt(0), ...atRow(stamp, row) };
  const link = (/** @type {string} */ tab) => h("a", { href: tabHref(stamp, tab, params) }, `Its ${tab}`);
  return h("span", { class: "links" }, link("movements"), fund !== undefined && link("wallets"));
}

/** @type {(page: string, name: string) => (value: string | null, bound?: Params) => Child} */
const linkTo = (page, name) => (value, bound) => {
  const { at, zone, period, provisional } = askedParams();
  const params = { [name]: value, at, zone, period, provisional, ...bound };
  return value && h("a", { href: href(page, params) }, shortHex(value));
};

export const addressLink = linkTo("wallet", "wallet");
export const transactionLink = linkTo("transaction", "hash");
