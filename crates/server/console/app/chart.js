// One token's balance over time. Only positions on the screen are rounded, never a balance.

import { get } from "./api.js";
import { FORKED, bounded, pinned } from "./bound.js";
import { field, h, svg } from "./dom.js";
import { count, day, moment, scaled } from "./format.js";
import { tabHref } from "./links.js";
import { MOST_TOKENS } from "./paging.js";
import { amend } from "./route.js";
import { empty, load, warningList } from "./states.js";
import { table } from "./table.js";
import { amount, bySymbol, symbolOf } from "./values.js";

const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [1080, 320, 84, 1040, 16, 270];
const QUARTERS = [0, 1, 2, 3, 4];

const nameOf = (/** @type {Token} */ held) =>
  `${symbolOf(held)}${held.undecoded ? " †" : ""}${held.unexplained ? " ‡" : ""} · ${held.token}${held.token_id ? ` item ${held.token_id}` : ""}`;

/** @type {(warning: string) => string} The frame has the same words for the tokens that are negative at the end. */
const ofPoints = (warning) => warning.replace(/^Negative balances:/, "Negative points in this chart:");

/** @type {Tab} */
export function chartTab(panel, { fund, wallet, at, so_far, after, period, token, token_id, provisional }, page) {
  /** @type {(stamp: Stamp, signal: AbortSignal) => Promise<Token[]>} Those that were held at some time in the period. */
  async function earlierTokens(stamp, signal) {
    const params = { fund, wallet, after, period, provisional, limit: MOST_TOKENS, ...pinned(stamp) };
    /** @type {{ lines: Line[] }} */
    const { lines } = await get("statement", { params, signal });
    return lines;
  }

  load(panel, page, async (signal) => {
    /** @type {Holdings} */
    const answer = await get("holdings", {
      params: { fund, wallet, at, so_far, period, provisional, limit: MOST_TOKENS },
      signal,
    });
    /** @type {Token[]} */
    const tokens = bySymbol(answer.holdings.length ? answer.holdings : await earlierTokens(answer, signal));
    let first = tokens.find((held) => held.token === token && held.token_id === token_id);
    if (token && !first) {
      // It may be named by its symbol, be past the first page, or not be held at the end.
      /** @type {Holdings} */
      const only = await get("holdings", { params: { fund, wallet, token, provisional, ...pinned(answer) }, signal });
      const found = only.holdings.find((held) => held.token_id === token_id) ??
        (token_id ? null : only.holdings[0]) ?? { token, token_id };
      first = tokens.find((held) => held.token === found.token && held.token_id === found.token_id);
      if (!first) tokens.unshift((first = found));
    }
    if (!tokens.length) return bounded(answer, empty("Nothing was held in this period."));
    const choice = h("select", { class: "wide", change: () => draw(true) });
    for (const held of tokens)
      choice.add(
        new Option(
          "amount" in held || "closing" in held ? nameOf(held) : held.token,
          held.token,
          false,
          held === first,
        ),
      );
    const [figure, movements] = [h("div"), h("a", {}, "See its movements →")];

    /** @param {boolean} isChosen By the user, so that the other tabs keep to it. */
    function draw(isChosen) {
      const [chosen, option] = [tokens[choice.selectedIndex], choice.selectedOptions[0]];
      const asset = { token: chosen.token, token_id: chosen.token_id };
      if (isChosen) amend(asset);
      movements.href = tabHref(answer, "movements", asset);
      load(figure, signal, async (signal) => {
        const params = { fund, wallet, after, period, provisional, ...asset, ...pinned(answer) };
        /** @type {Stamp & Omit<Token, "token"> & { points: Point[] }} */
        const series = await get("console/balances", { params, signal });
        if (series.block_hash !== answer.block_hash) throw new Error(`${FORKED}: choose Show again`);
        // The holdings name only the tokens that are held at the end.
        const named = { ...chosen, symbol: series.symbol, decimals: series.decimals };
        option.text = nameOf(named);
        const drawn = h("div", { class: "scroll" }, plot(series.points, named));
        return h("div", {}, warningList(series.warnings?.map(ofPoints)), drawn, pointTable(series.points, named));
      });
    }

    draw(Boolean(token));
    const partial = `The choice and the warnings cover the first ${count(MOST_TOKENS)} tokens. Holdings leads to the chart of any.`;
    return bounded(
      answer,
      answer.next && h("p", { class: "remark" }, partial),
      h("div", { class: "toolbar" }, field("Token", choice), movements),
      figure,
    );
  });
}

/**
 * Round values, about four steps apart, that enclose zero and all amounts.
 * @type {(amounts: bigint[]) => bigint[]}
 */
function gridValues(amounts) {
  const [low, high] = [amounts.reduce((a, b) => (b < a ? b : a), 0n), amounts.reduce((a, b) => (b > a ? b : a), 0n)];
  const least = (high - low) / 5n + 1n;
  const magnitude = 10n ** BigInt(String(least).length - 1);
  const step = [1n, 2n, 5n].map((factor) => factor * magnitude).find((step) => step >= least) ?? 10n * magnitude;
  const values = [((low - step + 1n) / step) * step];
  do values.push(values[values.length - 1] + step);
  while (values[values.length - 1] < high);
  return values;
}

/** @type {(points: Point[], token: Token) => SVGElement} */
function plot(points, token) {
  const grid = gridValues(points.map((point) => BigInt(point.amount)));
  const [low, range] = [grid[0], grid[grid.length - 1] - grid[0]];
  const y = (/** @type {bigint} */ value) =>
    BOTTOM - (Number(((value - low) * 10_000n) / range) / 10_000) * (BOTTOM - TOP);
  const x = (/** @type {number} */ nth) => LEFT + ((RIGHT - LEFT) * nth) / Math.max(points.length - 1, 1);
  const levels = grid.flatMap((value) => {
    const number = Number(`${value}e-${token.decimals ?? 0}`);
    const isExtreme = value !== 0n && Math.abs(Math.log10(Math.abs(number)) - 5) > 9;
    const label = number.toLocaleString("en-US", {
      notation: isExtreme ? "scientific" : "compact",
      maximumSignificantDigits: 3,
    });
    return [
      svg("line", { x1: LEFT, x2: RIGHT, y1: y(value), y2: y(value) }),
      svg("text", { x: LEFT - 10, y: y(value) + 4, "text-anchor": "end" }, label),
    ];
  });
  const dates = [...new Set(QUARTERS.map((quarter) => Math.round(((points.length - 1) * quarter) / 4)))].flatMap(
    (nth) => [
      svg("text", { x: x(nth), y: BOTTOM + 22, "text-anchor": "middle" }, day(points[nth].time)),
      svg("text", { x: x(nth), y: BOTTOM + 39, "text-anchor": "middle" }, count(points[nth].block)),
    ],
  );
  const dots = points.map(({ block, time, amount }, nth) => {
    const label = `${scaled(amount, token.decimals).join("")} at block ${count(block)}, ${moment(time)}`;
    return svg("circle", { cx: x(nth), cy: y(BigInt(amount)), r: 3.5 }, svg("title", {}, label));
  });
  const line = points.map((point, nth) => `${x(nth)},${y(BigInt(point.amount))}`).join(" ");
  return svg(
    "svg",
    {
      class: "chart",
      viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
      role: "img",
      "aria-label": `The balance of ${symbolOf(token)} over time`,
    },
    ...levels,
    ...dates,
    svg("polygon", { points: `${x(0)},${y(0n)} ${line} ${x(points.length - 1)},${y(0n)}` }),
    svg("polyline", { points: line }),
    ...dots,
  );
}

/** @type {(points: Point[], token: Token) => HTMLElement} */
function pointTable(points, token) {
  /** @type {Column<Point>[]} */
  const columns = [
    { title: "Block", cell: (point) => count(point.block) },
    { title: "Time", cell: (point) => moment(point.time) },
    { title: "Balance", numeric: true, cell: (point) => h("span", { class: "on-point" }, amount(point.amount, token)) },
  ];
  const summary = "Each dot is an exact balance; moves between two dots are not drawn. Show the figures";
  return h("details", { class: "points" }, h("summary", {}, summary), table("balances", columns, points));
}
