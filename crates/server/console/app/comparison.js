// The form that compares an uploaded file with the chain, for one fund or for all that it names.

import { ApiError, get, getWithHeaders, session } from "./api.js";
import { boundFields, markWhileEdited } from "./bound.js";
import { registerLink } from "./breaks.js";
import { repeatable } from "./changes.js";
import { button, field, form, h, submitButton } from "./dom.js";
import { count, moment, plural, visible } from "./format.js";
import { policyControls, scale } from "./materiality.js";
import { filePicker } from "./picker.js";
import { current, markAsked } from "./route.js";
import { sharing } from "./sharing.js";
import { OPTION, empty, failure, load, notice } from "./states.js";
import { text } from "./values.js";

const UNITS = { "": "As the file shows", tokens: "Whole tokens", base: "Base units" };

const DATE_ORDERS = { "": "As the file shows", dmy: "Day first", mdy: "Month first" };

const NETTINGS = { "": "Not stated", transaction: "One transaction", day: "A day" };

/** So many omitted funds are named at once. More are behind a click. */
const FEW_FUNDS = 10;

/** @type {(names: Record<string, string>) => HTMLSelectElement} */
const choice = (names) =>
  h("select", {}, ...Object.entries(names).map(([value, name]) => h("option", { value }, name)));

function fileControls() {
  return {
    picker: filePicker(".csv,.tsv,.txt,.xlsx"),
    unit: choice(UNITS),
    ignored: h("input", { type: "text", placeholder: "None" }),
    skipped: h("input", { type: "text", placeholder: "None" }),
    exact: h("input", { type: "checkbox" }),
    summed: h("input", { type: "checkbox" }),
    sheet: h("input", { type: "text", size: 12, placeholder: "The only one" }),
    days: h("input", { type: "number", min: 0, max: 366, placeholder: "3" }),
    order: choice(DATE_ORDERS),
    netting: choice(NETTINGS),
    policy: policyControls(),
    register: h("input", { type: "text", placeholder: "None" }),
    once: repeatable(),
  };
}

/** @type {(controls: ReturnType<typeof fileControls>) => Params} How the file is to be read. */
const readingOf = ({ unit, ignored, skipped, exact, summed, sheet }) => ({
  unit: unit.value,
  ignore_columns: ignored.value,
  ignore_text: skipped.value,
  exact_digits: exact.checked,
  sum_wallets: summed.checked,
  sheet: sheet.value,
});

/**
 * The latest file and breaks of each kind of comparison, which are there again when the user comes back from a break's events.
 * @type {Record<string, ReturnType<typeof fileControls> & { token: string | null, fund?: string, compared?: Compared<any> }>}
 */
const kept = {};

/** @type {(keyof Stamp)[]} What a reconciliation rests on, beside its files. */
const GROUNDS = ["certified", "block_hash", "funds_digest", "tokens_digest", "decoder_digest"];

/**
 * Why earlier breaks no longer hold, if they do not.
 * @type {(compared: Compared<any>, own: ReturnType<typeof fileControls>, signal: AbortSignal) => Promise<string | null>}
 */
async function whatChanged({ answer, params, provisional, files }, { picker, policy }, signal) {
  if (!(await picker.isStill(files.books))) return "The books file has been saved again, or moved.";
  if (!(await policy.isStill(files))) return "The prices or the excluded tokens have been saved again, or moved.";
  /** @type {SqlAnswer} */
  const now = await get("sql", {
    body: JSON.stringify({ sql: "select 1", at: answer.block, period: params.period, provisional }),
    signal,
  });
  if (GROUNDS.every((name) => now[name] === answer[name])) return null;
  return "The funds, the tokens or the ABIs have changed, or a fork has replaced its block.";
}

/** @type {(compared: Compared<any>, params: Params, provisional: boolean) => boolean} */
function isSameQuestion(compared, params, provisional) {
  // A link from the breaks puts their block in the address, also if it came from the books or was W.
  const at = compared.params.at === undefined && params.at === String(compared.answer.block) ? undefined : params.at;
  return compared.provisional === provisional && JSON.stringify(compared.params) === JSON.stringify({ ...params, at });
}

/** @type {(error: ApiError, field: HTMLInputElement) => Child} Puts in the text that a refusal offers to ignore. */
function offer(error, field) {
  const [, option, value] = [...error.message.matchAll(OPTION)].at(-1) ?? [];
  function accept() {
    field.value = value.slice(1, -1).replaceAll("\\$", "$");
    field.form?.requestSubmit();
  }
  return option === "--ignore-text" && button("Ignore this text and reconcile", accept);
}

const namesOf = (/** @type {File[]} */ files) => files.map((file) => file.name).join("|");

/** @type {(file: File) => Promise<number>} It tells a corrected file from a repeat. The node refuses an ID whose files differ. */
const checksum = async (file) =>
  new Uint8Array(await file.arrayBuffer()).reduce((sum, byte) => (Math.imul(sum, 31) + byte) | 0, 0);

/** @type {(files: Record<string, File>) => File | FormData} */
function bodyOf(files) {
  const body = new FormData();
  for (const [name, file] of Object.entries(files)) body.append(name, file);
  return Object.keys(files).length > 1 ? body : files.books;
}

/**
 * Saves the run too, if a register is named.
 * @type {(call: string, own: ReturnType<typeof fileControls>, files: Record<string, File>, request: import("./api.js").Options) => Promise<[any, Headers]>}
 */
async function send(call, { register, once }, files, request) {
  const params = { ...request.params, save: register.value.trim() };
  if (!params.save) return getWithHeaders(call, request);
  const content = JSON.stringify([params, await Promise.all(Object.values(files).map(checksum))]);
  return once(content, (changeId) => getWithHeaders(call, { ...request, params, changeId }));
}

/** @type {(kind: Comparison<any>, fund: string | undefined, page: AbortSignal) => HTMLElement} */
export function comparer({ call, hasPeriod, help, draw }, fund, page) {
  const [token, last] = [session.token(), kept[call]];
  const own = (kept[call] = last?.token === token && last.fund === fund ? last : { token, fund, ...fileControls() });
  const { picker, unit, ignored, skipped, exact, sheet, days, order, policy, compared } = own;
  const bound = boundFields(current().params, hasPeriod);
  const matching = () => ({
    after: bound.asked().after,
    zone: bound.typed().zone,
    window: days.value,
    date_order: order.value,
    netting: own.netting.value,
  });
  const asked = () => ({
    fund,
    at: bound.asked().at,
    period: bound.asked().period,
    ...(hasPeriod && matching()),
    ...readingOf(own),
    ...policy.asked(),
  });
  const result = h("div", {}, empty(help));
  if (compared && isSameQuestion(compared, asked(), bound.asked().provisional)) {
    load(result, page, async (signal) => {
      const cause = await whatChanged(compared, own, signal);
      if (cause) return notice("warning", "The last reconciliation is out of date", `${cause} Choose Reconcile.`);
      return draw(compared, signal);
    });
  }

  async function compare(/** @type {AbortSignal} */ signal) {
    markAsked();
    own.compared = undefined;
    const [params, { provisional, so_far }] = [asked(), bound.asked()];
    // Copies, so that the certificate is of the bytes that were compared even if a file is edited meanwhile.
    const files = { books: await picker.read(), ...(await policy.read()) };
    const [body, sent] = [bodyOf(files), { ...params, provisional, so_far, file_names: namesOf(Object.values(files)) }];
    try {
      const [answer, headers] = await send(call, own, files, { params: sent, body, signal });
      return draw((own.compared = { answer, headers, params, provisional, files, body }), signal);
    } catch (error) {
      if (error instanceof ApiError && error.code === "invalid") return failure(error, offer(error, skipped));
      throw error;
    }
  }

  const controls = form(
    "controls",
    () => load(result, page, compare),
    field("Books file", picker.input),
    field("Unit", unit),
    field("Columns to ignore", ignored),
    field("Text to ignore", skipped),
    field("Sheet", sheet),
    hasPeriod && field("Dates such as 01/02/2026", order),
    hasPeriod && field("Window in days", days),
    hasPeriod && field("A row may net", own.netting),
    ...bound.elements,
    h("label", { class: "check" }, exact, "The digits are exact"),
    h("label", { class: "check" }, own.summed, "Add up the wallets"),
    policy.element,
    field("Save in the register", own.register),
    submitButton("Reconcile"),
  );
  const isFile = (/** @type {unknown} */ target) => target instanceof HTMLInputElement && target.type === "file";
  controls.addEventListener("input", ({ target }) => isFile(target) && (own.compared = undefined));
  markWhileEdited(controls, result, "Reconcile");
  return h("div", { class: "sections" }, controls, result);
}

/** @type {(compared: Compared<Reconciled<unknown>>, counts: string) => Child[]} The verdict, and all that was not compared. */
export function remarks({ answer, headers, files: { books } }, counts) {
  const { agrees, breaks, funds, certified, materiality, saved, named_wallets: named } = answer;
  const apart = named && !named.summed ? ` Compared wallet by wallet: ${plural(named.funds.length, "fund")}.` : "";
  const small = materiality?.totals.reduce((sum, total) => sum + total.count, -breaks.length);
  const extent = `Compared ${plural(funds, "fund")} in ${visible(books.name)}, as it was on ${moment(books.lastModified)}. ${counts}${apart}${scale(materiality)} Amounts are shown in whole tokens.`;
  const agreement = `The books agree with the ${certified ? "" : "provisional "}chain`;
  const disagreement = breaks.length ? plural(breaks.length, "break") : "The books differ from the chain";
  const but = small ? `, but for ${plural(small, "difference")} set aside` : "";
  const lines = headers.get("skipped-lines");
  const skipped = new URLSearchParams(headers.get("skipped-funds") ?? "");
  const others = `Not compared: ${plural(Number(skipped.get("count")), "other fund")} in the file`;
  return [
    agrees
      ? notice(certified ? "good" : "warning", agreement + but, extent, omitted(answer.not_in_books))
      : notice("bad", disagreement, extent, omitted(answer.not_in_books)),
    saved &&
      notice(
        "good",
        "The run is saved",
        `Added: ${count(saved.added)}. Reopened: ${count(saved.reopened)}. Cleared: ${count(saved.cleared)}.`,
        saved.set_aside > 0 && ` Set aside: ${count(saved.set_aside)}.`,
        h("p", {}, "Explain its breaks in ", registerLink(saved.register), "."),
      ),
    lines && notice("warning", `These lines stand above the header, and were not read: ${lines}.`),
    skipped.has("count") &&
      notice("warning", others, `The most like this one: ${visible(skipped.getAll("fund").join(", "))}.`),
    sharing(answer.shared_wallets),
  ];
}

/** @type {(funds: string[]) => Child} */
function omitted(funds) {
  const summary = h("summary", {}, `Not in the file, and not compared: ${plural(funds.length, "fund")}.`);
  const names = h("p", {}, ...funds.flatMap((fund, nth) => [nth > 0 && ", ", text(fund)]));
  return funds.length > 0 && h("details", { open: funds.length <= FEW_FUNDS }, summary, names);
}
