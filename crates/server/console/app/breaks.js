// Registers of breaks: their lists, and one break with its explanation, approval and history.

import { get, getFile } from "./api.js";
import { button, card, field, fill, form, h, save, submitButton } from "./dom.js";
import { fileName } from "./export.js";
import { capital, clock, count, day, moment, size, visible } from "./format.js";
import { stack } from "./paging.js";
import { go, href } from "./route.js";
import { signOff } from "./signoff.js";
import { empty, failure, load, notice, warningList } from "./states.js";
import { PAGE_ROWS, pagedTable, table } from "./table.js";
import { amount, shortHex, symbolOf, text } from "./values.js";

const STATES = /** @type {const} */ (["open", "explained", "approved", "set_aside", "cleared"]);

const inWords = (/** @type {string} */ name) => capital(name.replaceAll("_", " "));

/** @type {(state: string) => boolean} Such a break keeps the amounts of the last run that found it. */
const isGone = (state) => state === "cleared" || state === "set_aside";

/** @type {(register: string, params?: Params) => HTMLElement} */
export const registerLink = (register, params) => h("a", { href: href("register", { register, ...params }) }, register);

/** @type {(period: string | null, block: number) => string} */
const place = (period, block) => (period === null ? `block ${count(block)}` : `the period ${period}`);

/** @type {(run: SavedRun) => string} */
export const runWords = (run) =>
  `${capital(run.compared)} of ${place(run.periods.join(" and the period ") || null, run.block)}, saved by ${visible(run.saved_by)} on ${moment(run.saved_at)}`;

/** @type {(name: string | null, time: string | null) => Child} */
const person = (name, time) =>
  name !== null && stack(text(name), h("small", {}, day(time ?? 0)), h("small", {}, clock(time ?? 0)));

/** @type {(note: string | null) => Child} */
const noteOf = (note) => note !== null && h("span", { class: "stack note" }, ...note.split(/\r?\n/).map(text));

/** @type {(row: KeptBreak, state: string) => HTMLElement} With all that qualifies it. */
function stateOf({ reason, disputed, superseded_by: other }, state) {
  const remarks = [
    reason,
    disputed && "Its blocks are disputed",
    other && `The package has the run in ${other} instead`,
  ];
  return stack(inWords(state), ...remarks.map((remark) => remark && h("small", { class: "reason" }, text(remark))));
}

/** @type {Column<KeptBreak>} */
const RUN = { title: "Run of", cell: (row) => h("bdi", {}, capital(place(row.period, row.run_block))) };

/** @type {Column<KeptBreak>[]} */
const COLUMNS = [
  { title: "Break", cell: ({ id, period }) => h("a", { href: href("break", { id, period }) }, id) },
  { title: "State", cell: (row) => stateOf(row, row.state) },
  RUN,
  { title: "Fund", cell: (row) => text(row.fund) },
  {
    title: "Token",
    cell: (row) => stack(h("bdi", {}, symbolOf(row), row.token_id && ` item ${row.token_id}`), shortHex(row.token)),
  },
  {
    title: "Kind",
    cell: ({ kind, date, wallet, tx_hash: hash }) =>
      stack(
        h("span", {}, inWords(kind)),
        date && h("small", {}, date),
        shortHex(wallet ?? null),
        shortHex(hash ?? null),
      ),
  },
  {
    title: "Books − chain",
    numeric: true,
    cell: (row) =>
      h(
        "div",
        {},
        h("strong", {}, amount(row.difference, row)),
        isGone(row.state) && stack(h("small", {}, "when last found")),
      ),
  },
  { title: "Explained by", cell: (row) => person(row.explained_by, row.explained_at) },
  { title: "Approved by", cell: (row) => person(row.approved_by, row.approved_at) },
];

/** @type {(name: string, rows: KeptBreak[]) => HTMLElement} */
const breakTable = (name, rows) => h("div", { class: "many-amounts" }, table(name, COLUMNS, rows));

/** @type {Page} */
export function registersPage(main, _params, page) {
  /** @type {Column<Register>[]} */
  const columns = [
    { title: "Register", cell: (row) => registerLink(row.register) },
    { title: "Last run", cell: (row) => h("bdi", {}, runWords(row.last_run)) },
    ...STATES.map((state) => ({
      title: inWords(state),
      numeric: true,
      cell: (/** @type {Register} */ row) => count(row[state]),
    })),
  ];
  const content = h("div", { class: "card" });
  fill(main, h("h1", {}, "Registers of breaks"), content);
  load(content, page, async (signal) => {
    /** @type {{ registers: Register[] }} */
    const { registers: rows } = await get("registers", { signal });
    const none = "No reconciliation has been saved. Under Reconcile, name a register to save one in.";
    return pagedTable({ name: "registers", columns, rows, none, words: (row) => row.register }).element;
  });
}

/** @type {Page} */
export function registerPage(main, params, page) {
  const [register, content] = [params.get("register") ?? "", h("div")];
  const asked = { register, state: params.get("state"), period: params.get("period"), new: params.has("new") };
  const options = [...STATES, "superseded"].map(
    (state) => new Option(inWords(state), state, false, state === asked.state),
  );
  const state = h("select", {}, new Option("Any", ""), ...options);
  const period = h("select", {}, new Option("None: each break’s last run", ""));
  const isNew = h("input", { type: "checkbox", checked: asked.new });
  const controls = form(
    "controls",
    () => go("register", { register, state: state.value, period: period.value, new: isNew.checked }),
    field("State", state),
    field("Period", period),
    h("label", { class: "check" }, isNew, "Only those that the last run added or reopened"),
    submitButton("Show"),
  );
  const crumb = h("a", { class: "crumb", href: href("breaks") }, "Breaks");
  fill(main, h("div", {}, crumb, h("h1", {}, text(register))), h("div", { class: "sections" }, controls, content));
  load(content, page, async (signal) => {
    /** @type {{ periods: Period[] }} */
    const { periods } = await get("periods", { signal });
    period.length = 1;
    period.append(...periods.map(({ name }) => new Option(name, name, false, name === asked.period)));
    /** @type {{ last_run: SavedRun, breaks: KeptBreak[], next: string | null, warnings?: string[] }} */
    const answer = await get("breaks", {
      params: { ...asked, cursor: params.get("cursor"), limit: PAGE_ROWS },
      signal,
    });
    const { breaks, next: cursor } = answer;
    return card(
      "Breaks",
      h("p", { class: "remark" }, "The last run: ", h("bdi", {}, runWords(answer.last_run)), "."),
      warningList(answer.warnings),
      breaks.length ? breakTable("breaks", breaks) : empty("There is no such break."),
      cursor && h("p", { class: "links" }, h("a", { href: href("register", { ...asked, cursor }) }, "Next page")),
    );
  });
}

/** @type {(row: KeptBreak, outcome: HTMLElement, signal: AbortSignal) => HTMLElement} */
function explanationOf({ id, note, events, files }, outcome, signal) {
  const download = (/** @type {Attachment} */ { name, bytes, sha256 }) =>
    button(`${visible(name)} (${size(bytes)})`, () =>
      getFile(`breaks/${id}/files/${sha256}`, { signal }).then(
        (file) => save(file, fileName(name)),
        (error) => fill(outcome, failure(error)),
      ),
    );
  const buttons = h("span", { class: "buttons" }, ...files.map(download));
  return stack(noteOf(note), ...events.map((event) => h("small", {}, `Event ${event}`)), buttons);
}

/** @type {Page} */
export function breakPage(main, params, page) {
  const [id, content, outcome] = [params.get("id") ?? "", h("div"), h("div")];
  const crumb = h("a", { class: "crumb", href: href("breaks") }, "Breaks");
  fill(main, h("div", {}, crumb, h("h1", {}, text(id))), content);
  /** @type {Column<BreakStep>[]} */
  const steps = [
    { title: "Step", cell: (row) => stateOf({ ...row, superseded_by: undefined }, row.step) },
    { title: "By", cell: (row) => person(row.by, row.time) },
    RUN,
    { title: "Books", numeric: true, cell: (row) => !isGone(row.step) && amount(row.books, row) },
    { title: "Chain", numeric: true, cell: (row) => !isGone(row.step) && amount(row.chain, row) },
    { title: "Explanation", cell: (row) => row.step === "explained" && explanationOf(row, outcome, page) },
  ];
  /** @param {string[]} [warnings] Those of a sign-off that was just made. */
  const read = (warnings = []) => load(content, page, (signal) => draw(warnings, signal));
  const signOffCard = signOff(page, read);

  /** @type {(warnings: string[], signal: AbortSignal) => Promise<Child>} */
  async function draw(warnings, signal) {
    if (!/^b-\d+$/i.test(id)) return notice("bad", "The ID of a break has the form B-17");
    /** @type {[ShownBreak, Me]} */
    const [row, me] = await Promise.all([
      get(`breaks/${id}`, { params: { period: params.get("period") }, signal }),
      get("me", { signal }),
    ]);
    const elsewhere = row.periods
      .filter(({ period, state }) => period !== row.period && state !== "superseded")
      .map(({ period, state }) => h("a", { href: href("break", { id, period }) }, `${inWords(state)} in ${period}`));
    return h(
      "div",
      { class: "sections" },
      h("p", { class: "links" }, h("span", {}, "In the register ", registerLink(row.register)), ...elsewhere),
      warningList([...new Set([...row.warnings, ...warnings])]),
      card("Now", breakTable("break", [row])),
      row.note !== null && card("Explanation", explanationOf(row, outcome, page)),
      outcome,
      ["open", "explained", "approved"].includes(row.state) && signOffCard(row, me),
      card("History", h("div", { class: "many-amounts" }, table("history", steps, row.history))),
    );
  }

  read();
}
