// The first screen: how far the record is complete, and what holds it back.

import { get } from "./api.js";
import { card, figures, h, refresh } from "./dom.js";
import { count, duration, moment, plural, sentence, span } from "./format.js";
import { gapLink } from "./gaps.js";
import { chainMap } from "./map.js";
import { Progress } from "./progress.js";
import { href } from "./route.js";
import { empty, follow, notice } from "./states.js";
import { table } from "./table.js";
import { hex, shortHex } from "./values.js";

const FORKS_SHOWN = 8;

/** @type {Page} */
export function overviewPage(main, _params, page) {
  const [content, progress] = [h("div", { class: "sections" }), new Progress()];
  follow(main, content, page, async (signal) => {
    /** @type {[Status, ChainMap]} */
    const [status, map] = await Promise.all([get("status", { signal }), get("console/chain", { signal })]);
    const hasGaps = status.watermark !== null && Boolean(map.totals.missing);
    /** @type {{ gaps: Gap[] }} */
    const { gaps } = hasGaps ? await get("gaps", { params: { limit: 1 }, signal }) : { gaps: [] };
    refresh(
      content,
      h("section", { class: "hero" }, ...headline(status), trouble(status, gaps[0])),
      keyFigures(status, progress.note(status)),
      card("The chain", ...chainMap(map)),
      card("Recent forks", ...forks(map.forks)),
    );
  });
}

/** @type {(status: Status) => Child[]} */
function headline(status) {
  const { watermark, stalled, ranges_left: ranges, lag_blocks: lag } = status;
  const { lost_blocks: lost, first_lost_block: firstLost } = status;
  const [tone, state] = !watermark
    ? ["busy", "Restoring"]
    : stalled
      ? ["bad", lost ? "Blocks missing" : "Stalled"]
      : ranges || watermark.block === null
        ? ["busy", "Backfilling"]
        : lag === null
          ? ["busy", "Waiting for the source"]
          : ["good", "Following the chain"];
  /** @type {(title: Child[], lead: string) => Child[]} */
  const say = (title, lead) => [
    h("p", { class: `tag ${tone}` }, state),
    h("h1", {}, ...title),
    h("p", { class: "lead" }, lead),
  ];
  if (!watermark) {
    return say(
      ["The cluster is being restored"],
      "It gives no answers until W is back where it was. Certificates already issued stay valid.",
    );
  }
  const { block, time, events, block_hash: hash, root, disputed_from: disputed } = watermark;
  if (block === null || time === null || disputed === 0) {
    return say(
      ["No block is certified yet"],
      "The watermark, W, appears once every block up to a signed checkpoint is stored and checked.",
    );
  }
  if (firstLost !== null) {
    return say(
      [h("b", {}, plural(lost, "certified block")), " cannot be read"],
      `W is block ${count(block)}, but questions that need these blocks are refused. The first is block ${count(firstLost)}.`,
    );
  }
  const through = (/** @type {number} */ last) => ["Everything through block ", h("b", {}, count(last)), " is here"];
  if (disputed !== undefined)
    return say(through(disputed - 1), `Blocks from ${count(disputed)} on are in dispute, and not certified.`);
  return [
    ...say(
      through(block),
      `That block, W, is dated ${moment(time)}. Each of the ${count(events)} events up to it is stored exactly once, and matches the chain’s signed commitments.`,
    ),
    h(
      "p",
      { class: "proof" },
      h("span", {}, "Block hash ", hex(hash ?? "")),
      h("span", {}, "Log root ", hex(root ?? "")),
    ),
  ];
}

/** @type {(status: Status, gap: Gap | undefined) => Child} */
function trouble({ stalled, gaps, lost_blocks: lost }, gap) {
  const link = gap
    ? h("a", { href: gapLink(gap) }, gaps > 1 ? `See this gap and ${count(gaps - 1)} more →` : "See this gap →")
    : h("a", { href: href("cluster") }, "See the cluster →");
  if (stalled) return notice("bad", lost ? "Blocks below W are missing" : "W cannot advance", sentence(stalled), link);
  if (!gap) return null;
  return notice("warning", `Block ${count(gap.block)} has a gap`, "W will stop below it unless it closes first.", link);
}

/** @type {(status: Status, pace: ReturnType<Progress["note"]>) => HTMLElement} */
function keyFigures(status, { rate, secondsLeft }) {
  const { watermark, ranges_left: ranges, stalled, nodes, under_replicated: short, lag_blocks: lag } = status;
  const [settled, disputed] = [watermark?.settled_tip, watermark?.disputed_from];
  const timeLeft = secondsLeft !== undefined ? `${duration(secondsLeft)} left` : stalled ? "Stalled" : "Estimating…";
  const copies = short ? `${plural(short, "file")} short of copies` : "Every file has three copies";
  // The settled tip is the endpoints’ word, so only a clock can show that all of them are late.
  const age = watermark?.time ? (Date.now() - Date.parse(watermark.time)) / 1000 : 0;
  return figures(
    settled == null || lag === null
      ? ["Lag", "Unknown", settled != null && `no source confirms the settled tip, ${count(settled)}`]
      : [
          "Lag",
          plural(disputed === undefined ? lag : settled + 1 - disputed, "block"),
          `behind the endpoints’ settled tip, ${count(settled)}${age > 0 ? `. W is ${duration(age)} old` : ""}`,
        ],
    [
      "Backfill",
      !watermark ? "Unknown" : ranges ? timeLeft : settled === null ? "Not started" : "Complete",
      ranges ? `${plural(ranges, "range")} to go` : `${count(status.stored_events)} events stored`,
    ],
    ["Ingest rate", rate === undefined ? "Measuring…" : count(rate), "events a second"],
    [
      "Nodes up",
      watermark ? `${count(nodes.filter((node) => node.up).length)} of ${count(nodes.length)}` : "Unknown",
      watermark && copies,
    ],
  );
}

/** @type {(all: Fork[]) => Child[]} */
function forks(all) {
  if (!all.length) return [empty("No stored block has been orphaned.")];
  /** @type {Column<Fork>[]} */
  const columns = [
    { title: "Orphaned blocks", cell: (fork) => span(fork.block, fork.block + fork.depth - 1) },
    { title: "Depth", numeric: true, cell: (fork) => count(fork.depth) },
    { title: "Events removed", numeric: true, cell: (fork) => count(fork.events) },
    { title: "Orphaned head", cell: (fork) => shortHex(fork.head_hash) },
    { title: "Its time", cell: (fork) => moment(fork.head_time) },
  ];
  const remark = "These blocks were provisional, and were rolled back. No certified answer ever included them.";
  return [h("p", { class: "muted" }, remark), table("Recent forks", columns, all.slice(0, FORKS_SHOWN))];
}
