// How hashes, tokens and amounts stand in a table.

import { h } from "./dom.js";
import { byName, scaled, visible } from "./format.js";
import { askedAt, listsOf } from "./links.js";
import { href } from "./route.js";

/** @type {(text: string) => HTMLElement} */
export const text = (text) => h("bdi", {}, visible(text));

/** @type {(hex: string) => HTMLElement} */
export const hex = (hex) => h("code", { class: "hex" }, hex);

/**
 * Shows both ends. The middle is still there, to be copied or searched for.
 * @type {(value: string | null) => Child}
 */
export const shortHex = (value) =>
  value &&
  h(
    "code",
    { class: "hex short", title: value },
    h("span", {}, value.slice(0, 8)),
    h("span", { class: "elided" }, value.slice(8, -6)),
    value.slice(-6),
  );

/** @type {(parts: string[]) => Child[]} */
const breakable = (parts) => parts.flatMap((part, nth) => [nth > 0 && h("wbr"), part]);

/**
 * A long amount may wrap, but only after a comma or deep in its fraction, and not while all its digits are zeros.
 * @type {(value: string, token: Token) => HTMLElement}
 */
export function amount(value, { decimals }) {
  const [whole, fraction] = scaled(value, decimals);
  const groups = breakable(whole.split(/(?<=,)(?=\d{3},)/));
  const places = breakable(
    fraction.split(/[1-9]/.test(whole) ? /(?<=^\.(?:\d{6})+)/ : /(?<=^\.(?:\d{6})+)(?<=[1-9].*)/),
  );
  const attributes = { class: value === "0" ? "amount zero" : "amount", title: `${value} in the smallest unit` };
  return h("span", attributes, h("span", {}, ...groups), h("span", { class: "fraction" }, ...places));
}

/** @type {(token: Token) => string} */
export const symbolOf = ({ symbol, decimals }) =>
  visible(symbol ?? (decimals === 0 ? "Unlisted" : "Unlisted, in smallest units"));

/** @type {(token: Token, stamp: Stamp, link?: string) => HTMLElement} */
export function tokenName(token, stamp, link) {
  const symbol = h("bdi", { class: token.symbol === undefined ? "muted" : "symbol" }, symbolOf(token));
  const mark = h("abbr", { title: "This token has emitted events that no ABI explains" }, "†");
  const rule = token.rule && h("small", {}, ` ${token.rule.replace("_", " ")}`);
  const name = link ? h("a", { href: link }, symbol) : symbol;
  const marks = [token.undecoded && mark, token.unexplained && unexplainedMark(token.token, stamp)];
  const id = token.token_id ?? token.moved_id;
  return h("span", {}, name, ...marks, rule, id && h("span", { class: "item" }, ` item ${id}`), negativeMark(token));
}

/** @type {(row: { negative?: boolean }) => Child} */
export const negativeMark = ({ negative }) => negative && h("strong", { class: "negative" }, " negative balance");

/** @type {(token: string, stamp: Stamp) => HTMLElement} */
function unexplainedMark(token, stamp) {
  const { at, zone, period, provisional } = askedAt(stamp);
  const title = "List this token’s unexplained events";
  return h(
    "a",
    {
      href: href("unexplained", { token, at, zone, period, provisional, lists: listsOf(stamp) }),
      title,
      "aria-label": title,
    },
    "‡",
  );
}

/** @type {(stamp: Stamp, link?: (token: Token) => string) => Column<Token>} Symbols are not unique, so the address goes with one. */
export const tokenColumn = (stamp, link) => ({
  title: "Token",
  cell: (row) => h("span", { class: "stack" }, tokenName(row, stamp, link?.(row)), shortHex(row.token)),
});

/** @type {Column<Holding>} */
export const BALANCE_COLUMN = {
  title: "Balance",
  numeric: true,
  cell: (row) => h("span", { class: "on-point" }, amount(row.amount, row)),
};

/** @type {(token: Token) => string} */
export const tokenWords = ({ token, symbol, token_id: id, negative }) =>
  `${token} ${symbol ?? ""} ${id ? `item ${id}` : ""} ${negative ? "negative" : ""}`;

/** @type {<T extends Token & Dated>(tokens: T[]) => T[]} Within an interval. Unlisted tokens come last, and their items after all. */
export const bySymbol = (tokens) =>
  tokens.toSorted(
    (a, b) =>
      (a.from_block ?? 0) - (b.from_block ?? 0) ||
      byName(a.as_of ?? "", b.as_of ?? "") ||
      Number(!a.symbol) - Number(!b.symbol) ||
      byName(a.symbol ?? "", b.symbol ?? "") ||
      Number(!b.token_id) - Number(!a.token_id),
  );
