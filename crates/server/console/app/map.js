// The map of the chain. Each state has its own pattern as well as its own colour.

import { h } from "./dom.js";
import { capital, count, plural, span } from "./format.js";
import { href } from "./route.js";
import { empty } from "./states.js";

/** @type {[BlockState, string][]} */
const MEANINGS = [
  ["certified", "Complete and signed"],
  ["stored", "Checked, but past W"],
  ["leased", "Being fetched now"],
  ["waiting", "Not fetched yet"],
  ["missing", "Has an open gap"],
  ["provisional", "May yet be forked"],
];

/** @type {(map: ChainMap) => Child[]} */
export function chainMap({ whole, tip, totals }) {
  if (!whole.length) return [empty("The cluster has not heard from the chain yet.")];
  const certified = totals.certified ?? 0;
  const width = Math.round((whole[whole.length - 1].last + 1) / whole.length);
  const legend = MEANINGS.map(([state, meaning]) =>
    h(
      "li",
      { class: !totals[state] && "none" },
      h("span", { class: `cell ${state}` }),
      h("span", {}, h("strong", {}, capital(state)), ` ${count(totals[state] ?? 0)}`, h("small", {}, meaning)),
    ),
  );
  return [
    strip(
      "Whole chain",
      `A cell is about ${plural(width, "block")}, and shows the worst state among them`,
      whole,
      certified,
    ),
    strip("The tip, magnified", "A cell is one block", tip, certified),
    h("ul", { class: "legend", "aria-label": "Blocks in each state" }, ...legend),
  ];
}

/** @type {(title: string, scale: string, cells: Cell[], certified: number) => HTMLElement} */
function strip(title, scale, cells, certified) {
  const drawn = cells.map(({ first, last, state }, nth) => {
    const label = `${first === last ? "Block" : "Blocks"} ${span(first, last)}: ${state}`;
    const holdsW = last < certified && certified <= (cells[nth + 1]?.last ?? last + 1);
    const flag =
      holdsW && h("span", { class: nth < cells.length / 2 ? "flag" : "flag leftward" }, `W ${count(certified - 1)}`);
    const attributes = { class: `cell ${state}`, title: label };
    return state === "missing"
      ? h("a", { ...attributes, href: href("gaps", { from: first }), "aria-label": label }, flag)
      : h("span", attributes, flag);
  });
  const ticks = [0, 1, 2, 3].map((quarter) => cells[Math.floor((cells.length * quarter) / 4)].first);
  const axis = [...ticks, cells[cells.length - 1].last].map((block) => h("span", {}, count(block)));
  return h(
    "figure",
    { class: "strip" },
    h("figcaption", {}, h("strong", {}, title), h("small", {}, scale)),
    h("div", { class: "cells" }, ...drawn),
    h("div", { class: "axis" }, ...axis),
  );
}
