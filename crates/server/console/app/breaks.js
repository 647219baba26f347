// Registers of breaks: their lists, and one break with its explanation, approval and history.

import { ApiError, get, getFile } from "./api.js";
import { repeatable } from "./changes.js";
import { button, card, field, fill, form, h, save, submitButton } from "./dom.js";
import { fileName } from "./export.js";
import { capital, count, moment, size, visible } from "./format.js";
import { stack } from "./paging.js";
import { go, href, reload } from "./route.js";
import { empty, failure, load, notice } from "./states.js";
import { PAGE_ROWS, pagedTable, table } from "./table.js";
import { amount, shortHex, symbolOf, text } from "./values.js";

const STATES = /** @type {const} */ (["open", "explained", "approved", "set_aside", "cleared"]);

const inWords = (/** @type {string} */ name) => capital(name.replaceAll("_", " "));

/** The node's limit, for the files of one explanation. */
const MAX_FILE_BYTES = 32 << 20;

/** @type {(register: string, params?: Params) => HTMLElement} */
export const registerLink = (register, params) => h("a", { href: href("register", { register, ...params }) }, register);

/** @type {(period: string | null, block: number) => string} */
const place = (period, block) => (period === null ? `block ${count(block)}` : `the period ${period}`);

/** @type {(run: SavedRun) => string} */
const runWords = (run) =>
  `${capital(run.compared)} of ${place(run.periods.join(" and the period ") || null, run.block)}, saved by ${visible(run.saved_by)} on ${moment(run.saved_at)}`;

/** @type {(name: string | null, time: string | null) => Child} */
const person = (name, time) => name !== null && stack(text(name), h("small", {}, moment(time ?? 0)));

/** @type {(note: string | null) => Child} */
const noteOf = (note) => note !== null && stack(...note.split(/\r?\n/).map(text));

/** @type {Column<KeptBreak>} */
const RUN = { title: "Run of", cell: (row) => capital(place(row.period, row.run_block)) };

/** @type {Column<KeptBreak>[]} */
const COLUMNS = [
  { title: "Break", cell: ({ id, period }) => h("a", { href: href("break", { id, period }) }, id) },
  { title: "State", cell: (row) => inWords(row.state) },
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
  { title: "Books − chain", numeric: true, cell: (row) => h("strong", {}, amount(row.difference, row)) },
  { title: "Explained by", cell: (row) => person(row.explained_by, row.explained_at) },
  { title: "Approved by", cell: (row) => person(row.approved_by, row.approved_at) },
];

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
  const options = STATES.map((state) => new Option(inWords(state), state, false, state === asked.state));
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
    /** @type {{ last_run: SavedRun, breaks: KeptBreak[], next: string | null }} */
    const answer = await get("breaks", {
      params: { ...asked, cursor: params.get("cursor"), limit: PAGE_ROWS },
      signal,
    });
    const { breaks, next: cursor } = answer;
    return card(
      "Breaks",
      h("p", { class: "remark" }, "The last run: ", h("bdi", {}, runWords(answer.last_run)), "."),
      breaks.length ? table("breaks", COLUMNS, breaks) : empty("There is no such break."),
      cursor && h("p", { class: "links" }, h("a", { href: href("register", { ...asked, cursor }) }, "Next page")),
    );
  });
}

/** @type {(file: File) => Promise<{ name: string, base64: string }>} */
const encoded = (file) =>
  new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve({ name: file.name, base64: String(reader.result).replace(/^.*,|^data:$/, "") });
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(file);
  });

/** @type {(row: KeptBreak, page: AbortSignal) => HTMLElement} Each change is of the version that the page shows. */
function signOff({ id, state, version, period }, page) {
  const [note, events] = [h("textarea", { rows: 3, required: true }), h("input", { placeholder: "167/0/2" })];
  const [chosen, outcome] = [h("input", { type: "file", multiple: true }), h("div", { class: "outcome" })];
  const once = repeatable();

  /** @type {(what: string, body: () => Promise<string>) => Promise<void>} */
  const add = (what, body) =>
    load(outcome, page, async (signal) => {
      const request = { params: { version, period }, body: await body(), signal };
      await once(what + request.body, (changeId) => get(`breaks/${id}/${what}`, { ...request, changeId }));
      return void reload();
    });

  async function explanation() {
    const files = [...(chosen.files ?? [])];
    if (files.reduce((sum, file) => sum + file.size, 0) > MAX_FILE_BYTES)
      throw new ApiError("limit", `an explanation’s files may have ${MAX_FILE_BYTES >> 20} MiB together`);
    const listed = events.value.split(/[\s,]+/).filter(Boolean);
    return JSON.stringify({ note: note.value, events: listed, files: await Promise.all(files.map(encoded)) });
  }

  const approve = button("Approve this explanation", () => add("approval", async () => ""));
  return card(
    "Sign-off",
    state === "explained" && h("div", { class: "buttons" }, approve),
    form(
      "controls",
      () => add("explanation", explanation),
      field("Note", note),
      field("Events", events),
      field("Files", chosen),
      submitButton(state === "open" ? "Explain" : "Explain anew"),
    ),
    outcome,
  );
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
    { title: "Step", cell: (row) => inWords(row.step) },
    { title: "By", cell: (row) => person(row.by, row.time) },
    RUN,
    { title: "Books", numeric: true, cell: (row) => amount(row.books, row) },
    { title: "Chain", numeric: true, cell: (row) => amount(row.chain, row) },
    { title: "Explanation", cell: (row) => row.step === "explained" && explanationOf(row, outcome, page) },
  ];
  load(content, page, async (signal) => {
    if (!/^b-\d+$/i.test(id)) return notice("bad", "The ID of a break has the form B-17");
    /** @type {KeptBreak & { history: BreakStep[], periods: { period: string, state: BreakState }[] }} */
    const row = await get(`breaks/${id}`, { params: { period: params.get("period") }, signal });
    const elsewhere = row.periods
      .filter(({ period }) => period !== row.period)
      .map(({ period, state }) => h("a", { href: href("break", { id, period }) }, `${inWords(state)} in ${period}`));
    return h(
      "div",
      { class: "sections" },
      h("p", { class: "links" }, h("span", {}, "In the register ", registerLink(row.register)), ...elsewhere),
      card("Now", table("break", COLUMNS, [row])),
      row.note !== null && card("Explanation", explanationOf(row, outcome, page)),
      outcome,
      ["open", "explained", "approved"].includes(row.state) && signOff(row, page),
      card("History", table("history", steps, row.history)),
    );
  });
}
