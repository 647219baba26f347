// The nodes, what each is doing, and whether every file has its copies.

import { get } from "./api.js";
import { card, figures, h, refresh } from "./dom.js";
import { byName, count, plural, sentence, size, span } from "./format.js";
import { follow, notice } from "./states.js";
import { pagedTable } from "./table.js";
import { text } from "./values.js";

/** @typedef {ClusterNode & { duties: string[], health: string }} Row */

/** @type {Column<Row>[]} */
const NODE_COLUMNS = [
  {
    title: "Node",
    cell: (node) => h("span", { class: "stack" }, h("strong", {}, node.name), h("small", {}, node.address)),
  },
  {
    title: "State",
    cell: (node) =>
      h("span", { class: `tag ${node.health === "Up" ? "good" : node.up ? "busy" : "bad"}` }, node.health),
  },
  { title: "Duties", cell: (node) => node.duties.join(", ") },
  { title: "Roles", cell: (node) => node.roles.join(", ") },
  { title: "Zone", cell: (node) => text(node.zone ?? "–") },
  { title: "Copies", numeric: true, cell: (node) => count(node.files) },
  { title: "Size", numeric: true, cell: (node) => size(node.bytes) },
  {
    title: "Problems",
    cell: (node) =>
      h(
        "span",
        { class: "prose" },
        node.up ? node.problems.map(sentence).join(" ") || "None" : "It sends no heartbeats.",
      ),
  },
];

/** @type {Record<string, string>} */
const TASKS = {
  range: "Backfill",
  tip: "Follow the tip",
  rewrite: "Compact or fetch again",
  decode: "Decode with a new ABI",
  index: "Index holdings",
  copy: "Repair or move copies",
  archive: "Archive the query log",
};

/** @type {Column<Lease>[]} */
const LEASE_COLUMNS = [
  { title: "Task", cell: (lease) => TASKS[lease.task] ?? lease.task },
  { title: "Holder", cell: (lease) => lease.holder },
  { title: "Blocks", cell: ({ from, to }) => (from === null || to === null ? "–" : span(from, to - 1)) },
  { title: "Fencing epoch", numeric: true, cell: (lease) => count(lease.epoch) },
];

/** @type {Page} */
export function clusterPage(main, _params, page) {
  const nodes = pagedTable({
    name: "nodes",
    columns: NODE_COLUMNS,
    none: "No node has registered.",
    words: (node) => [node.name, node.address, node.zone, node.health, ...node.duties, ...node.roles].join(" "),
  });
  const leases = pagedTable({
    name: "leases",
    columns: LEASE_COLUMNS,
    none: "No work is leased.",
    words: (lease) => `${lease.holder} ${TASKS[lease.task]}`,
  });
  const summary = h("div", { class: "sections" });
  const content = h(
    "div",
    { class: "sections" },
    h("h1", {}, "Cluster"),
    summary,
    card("Nodes", nodes.element),
    card("Leases", leases.element),
  );
  follow(main, content, page, async (signal) => {
    /** @type {Status} */
    const status = await get("status", { signal });
    refresh(summary, ...summarise(status));
    const urgency = (/** @type {Row} */ node) =>
      node.health !== "Up" || node.problems.length ? 0 : node.voter ? 1 : 2;
    const rows = status.nodes.map((node) => describe(node, status));
    nodes.update(rows.sort((a, b) => urgency(a) - urgency(b) || byName(a.name, b.name)));
    leases.update(status.leases);
  });
}

/** @type {(node: ClusterNode, status: Status) => Row} */
function describe(node, { leader, tip_owner: tipOwner, watermark }) {
  const duties = [node.name === leader ? "Leader" : node.voter && "Voter", node.name === tipOwner && "Tip owner"];
  const health = !node.up ? "Down" : !node.writable ? "Not writing" : node.draining ? "Draining" : "Up";
  return {
    ...node,
    health: watermark ? health : `${health} when last known`,
    duties: duties.filter((duty) => typeof duty === "string"),
  };
}

/** @type {(status: Status) => Child[]} */
function summarise(status) {
  const { under_replicated: short, stalled, next_decoder: decoder } = status;
  const copying = status.leases.filter((lease) => lease.task === "copy").length;
  const repair = copying ? `${plural(copying, "repair")} under way` : "waiting for repair";
  const listed = new Set(status.nodes.flatMap((node) => node.problems));
  const own = status.problems.filter((problem) => !listed.has(problem));
  return [
    own.length > 0 && notice("warning", `${status.node} reports`, ...own.map(sentence)),
    stalled && notice("bad", status.lost_blocks ? "Blocks below W are missing" : "W cannot advance", sentence(stalled)),
    decoder &&
      notice(
        "warning",
        `Decoder version ${decoder.version} is being built`,
        `It has reached block ${count(decoder.decoded_to)}.`,
      ),
    figures(
      ["Leader", status.leader ?? "None", `as ${status.node} sees it`],
      [
        "Tip owner",
        status.tip_owner ?? "None",
        status.provisional_tip !== null && `linked through block ${count(status.provisional_tip)}`,
      ],
      ["Files short of copies", count(short), short ? repair : "three copies of each are up"],
      ["Stored", size(status.stored_bytes), `one copy of ${plural(status.segments, "segment")}`],
      ["Fenced commits", count(status.fenced_commits), "refused after a lease ended"],
    ),
  ];
}
