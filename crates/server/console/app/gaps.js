// Every open gap, and one of them in full.

import { get } from "./api.js";
import { card, figures, h, refresh } from "./dom.js";
import { capital, count, sentence, span } from "./format.js";
import { href } from "./route.js";
import { follow, notice } from "./states.js";
import { pagedTable } from "./table.js";
import { hex, text } from "./values.js";

/** Gaps fetched each second. */
const LISTED_GAPS = 2000;

/** @type {Record<Gap["kind"], string>} */
const MEANINGS = {
  missing: "The chain committed to this, and the cluster has no valid copy of it.",
  duplicate: "This event came more than once.",
  unexpected: "This event came, but the chain did not commit to it.",
  altered: "What came differs from what the chain committed to.",
};

/** @type {(gap: Gap) => string} */
export const gapLink = (gap) => href("gaps", { block: gap.block, tx: gap.tx_index, event: gap.event_index });

/** @type {(index: number | null) => string} */
const position = (index) => (index === null ? "Not known" : count(index));

/** @type {Column<Gap>[]} */
const COLUMNS = [
  { title: "Block", cell: (gap) => h("a", { href: gapLink(gap) }, span(gap.block, gap.last_block)) },
  { title: "Transaction", numeric: true, cell: (gap) => position(gap.tx_index) },
  { title: "Event", numeric: true, cell: (gap) => position(gap.event_index) },
  { title: "Kind", cell: (gap) => capital(gap.kind) },
  { title: "Note", cell: (gap) => text(gap.note ?? "") },
];

/** @type {Page} */
export function gapsPage(main, params, page) {
  const list = pagedTable({
    name: "gaps",
    columns: COLUMNS,
    none: "There is no open gap.",
    words: (gap) => `${gap.block} ${gap.kind}`,
  });
  const [detail, more] = [h("div", { class: "sections" }), h("p", { class: "muted" })];
  const content = h("div", { class: "sections" }, h("h1", {}, "Gaps"), detail, card("Open gaps", more, list.element));
  follow(main, content, page, async (signal) => {
    /** @type {{ gaps: Gap[], next: string | null }} */
    const { gaps, next } = await get("gaps", { params: { limit: LISTED_GAPS }, signal });
    const isNamed = params.has("block");
    const block = Number(params.get(isNamed ? "block" : "from"));
    // A block's reports get replaced, so it may be missing still under another link.
    const gap =
      gaps.find((gap) => isNamed && gapLink(gap) === location.hash) ??
      gaps.find((gap) => gap.last_block >= block && (!isNamed || gap.block <= block));
    refresh(detail, ...(gap ? describe(gap) : [isNamed && !next && (await closed(params, signal))]));
    refresh(more, next && `These are the first ${count(LISTED_GAPS)}. The SQL table “gaps” has all of them.`);
    list.update(gaps);
  });
}

/** @type {(gap: Gap) => Child[]} */
function describe(gap) {
  const outlook =
    "No answer uses this block meanwhile. The cluster keeps asking every source, and the gap closes by itself once the block checks out.";
  return [
    notice("bad", `${capital(gap.kind)}: ${MEANINGS[gap.kind]}`, gap.note && sentence(gap.note), outlook),
    figures(
      ["Block", span(gap.block, gap.last_block)],
      ["Transaction", position(gap.tx_index), "within the block, from 0"],
      ["Event", position(gap.event_index), "within the transaction, from 0"],
    ),
    gap.block_hash && h("p", { class: "proof" }, h("span", {}, "Block hash ", hex(gap.block_hash))),
  ];
}

/** @type {(params: URLSearchParams, signal: AbortSignal) => Promise<HTMLElement>} */
async function closed(params, signal) {
  /** @type {{ block: number | null }} */
  const watermark = await get("watermark", { signal });
  const block = Number(params.get("block"));
  const inTransaction = params.has("tx") ? ` and tx_index = ${Number(params.get("tx"))}` : "";
  const provisional = block > (watermark.block ?? -1);
  const link = h(
    "a",
    { href: href("sql", { q: `select * from events\nwhere block = ${block}${inTransaction}`, provisional }) },
    "See the events in SQL →",
  );
  return notice("good", `That gap in block ${count(block)} is not open now`, link);
}
