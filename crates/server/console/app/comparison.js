// The form that compares an uploaded file with the chain, for one fund or for all that it names.

import { ApiError, get, getWithHeaders, session } from "./api.js";
import { boundFields, markWhileEdited } from "./bound.js";
import { repeatable } from "./changes.js";
import { button, field, fill, form, h, submitButton } from "./dom.js";
import { moment, plural, visible } from "./format.js";
import { policyControls, scale } from "./materiality.js";
import { filePicker } from "./picker.js";
import { current, href, markAsked } from "./route.js";
import { savedNotices, savingCard } from "./saving.js";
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
    once: repeatable(),
  };
}

/** @type {(own: ReturnType<typeof fileControls>, hasPeriod: boolean, ofBound: Child[]) => Child[]} */
const fieldsOf = (own, hasPeriod, ofBound) => [
  field("Books file", own.picker.input),
  field("Unit", own.unit),
  field("Columns to ignore", own.ignored),
  field("Text to ignore", own.skipped),
  field("Sheet", own.sheet),
  hasPeriod && field("Dates such as 01/02/2026", own.order),
  hasPeriod && field("Window in days", own.days),
  hasPeriod && field("A row may net", own.netting),
  ...ofBound,
  h("label", { class: "check" }, own.exact, "The digits are exact"),
  h("label", { class: "check" }, own.summed, "Add up the wallets"),
  own.policy.element,
];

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

/** @type {(files: Record<string, File>) => File | FormData} */
function bodyOf(files) {
  const body = new FormData();
  for (const [name, file] of Object.entries(files)) body.append(name, file);
  return Object.keys(files).length > 1 ? body : files.books;
}

/** @type {(signal: AbortSignal) => Promise<Child>} The way on for a limited analyst whose books have other funds too. */
async function oneFundAtATime(signal) {
  /** @type {Me} */
  const { funds } = await get("me", { signal });
  const question = Object.fromEntries(current().params);
  const links = (funds ?? [])
    .slice(0, FEW_FUNDS)
    .map((fund) => h("a", { href: href("fund", { ...question, fund, tab: "reconcile" }) }, text(fund)));
  const more = funds && funds.length > FEW_FUNDS && h("a", { href: href("funds") }, "Your other funds");
  const advice = "If the file has other clients’ funds too, reconcile one of yours at a time:";
  return links.length > 0 && h("p", { class: "links" }, h("span", {}, advice), ...links, more);
}

/**
 * Shows a refusal of the books with its way on, and throws any other error again.
 * @type {(error: unknown, fund: string | undefined, skipped: HTMLInputElement, signal: AbortSignal) => Promise<Child>}
 */
async function refusal(error, fund, skipped, signal) {
  if (!(error instanceof ApiError)) throw error;
  if (error.code === "forbidden" && fund === undefined) return failure(error, await oneFundAtATime(signal));
  if (error.code === "invalid") return failure(error, offer(error, skipped));
  throw error;
}

/** @type {(kind: Comparison<any>, fund: string | undefined, page: AbortSignal) => HTMLElement} */
export function comparer({ call, hasPeriod, help, draw }, fund, page) {
  const [token, last] = [session.token(), kept[call]];
  const own = (kept[call] = last?.token === token && last.fund === fund ? last : { token, fund, ...fileControls() });
  const { picker, days, order, policy, compared } = own;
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
      return show(compared, signal);
    });
  }

  /** @type {(shown: Compared<any>, signal: AbortSignal) => HTMLElement} */
  function show(shown, signal) {
    const saved = (/** @type {Compared<any>} */ run) => fill(result, show((own.compared = run), signal));
    const maySave = shown.answer.certified && !shown.answer.saved;
    const saving = maySave && savingCard(shown, { call, once: own.once, page: signal }, saved);
    return h("div", { class: "sections" }, saving, draw(shown, signal));
  }

  async function compare(/** @type {AbortSignal} */ signal) {
    markAsked();
    own.compared = undefined;
    const [params, { provisional, so_far }] = [asked(), bound.asked()];
    // Copies, so that the certificate is of the bytes that were compared even if a file is edited meanwhile.
    const files = { books: await picker.read(), ...(await policy.read()) };
    const [body, sent] = [bodyOf(files), { ...params, provisional, so_far, file_names: namesOf(Object.values(files)) }];
    try {
      const [answer, headers] = await getWithHeaders(call, { params: sent, body, signal });
      return show((own.compared = { answer, headers, params, sent, provisional, files, body }), signal);
    } catch (error) {
      return refusal(error, fund, own.skipped, signal);
    }
  }

  const controls = form(
    "controls",
    () => load(result, page, compare),
    ...fieldsOf(own, hasPeriod, bound.elements),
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
    ...(saved ? savedNotices(saved) : []),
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
