// Asking for a bound, and the frame that names it around every answer.

import { get } from "./api.js";
import { field, form, h, submitButton } from "./dom.js";
import { count, moment } from "./format.js";
import { askedParams, current, go, href, isEdited, remember } from "./route.js";
import { BEGINNING, SO_FAR, askedAt, listsOf, subjectHref } from "./links.js";
import { notice, warningList } from "./states.js";
import { shortHex } from "./values.js";

const DATE = /^\d{4}-\d\d-\d\d$/;

/** No chain has a block of this day. */
const BEFORE_ANY_CHAIN = "1969-12-31Z";

/**
 * The fields of a bound, under the names that they have in the address.
 * @param {URLSearchParams} params
 * @param {boolean | "from block 0"} hasPeriod Whether the question has a start, and if that is not a closed period's.
 */
export function boundFields(params, hasPeriod = false) {
  const input = (/** @type {string} */ name) => h("input", { name, value: params.get(name), autocomplete: "off" });
  const [after, at] = [input("after"), input("at")];
  const linked = params.get("list_after");
  if (linked !== null) after.value = linked;
  const [ofPeriod, zones] = [
    new Option("The period’s zone", ""),
    new Set(["UTC", ...Intl.supportedValuesOf("timeZone")]),
  ];
  const zone = h("select", {}, ofPeriod, ...[...zones].map((name) => new Option(name)));
  const provisional = h("input", { type: "checkbox", checked: params.has("provisional") });
  const period = periodField(params.get("period"));
  const ends = [
    hasPeriod && field("After block or YYYY-MM-DD", after),
    field("At block or YYYY-MM-DD", at),
    field("Dates end at midnight in", zone),
  ];
  const elements = [period.element, ...ends, h("label", { class: "check" }, provisional, "Include provisional blocks")];

  const typed = () => ({
    after: after.value.trim(),
    at: at.value.trim(),
    zone: zone.value === "UTC" && !period.choice.value ? "" : zone.value,
    provisional: provisional.checked,
    period: period.choice.value,
  });

  /** Makes the fields say what they mean with or without a closed period. A typed date always has a zone by name. */
  function explain(zoneName = zone.value) {
    const isClosed = period.choice.value !== "";
    after.placeholder = isClosed && hasPeriod === true ? "The period’s start" : BEGINNING;
    at.placeholder = isClosed ? "The period’s end" : "Latest";
    ofPeriod.hidden = !isClosed || [after, at].some(({ value }) => DATE.test(value.trim()));
    const name = zoneName || (ofPeriod.hidden ? period.zone() : "");
    if (![...zone.options].some(({ value }) => value === name)) zone.add(new Option(name));
    zone.value = name;
  }

  explain(params.get("zone") ?? "");
  period.choice.addEventListener("input", () => {
    if (period.choice.value) [after.value, at.value, zone.value, provisional.checked] = ["", "", "", false];
  });
  for (const control of [after, at, zone, provisional, period.choice])
    control.addEventListener("input", () => (explain(), remember(inAddress())));

  /** A link's start becomes the user's own only once they change it. */
  function inAddress() {
    const isLinked = typed().after === linked;
    return { ...typed(), after: isLinked ? params.get("after") : typed().after, list_after: isLinked ? linked : null };
  }

  /** @type {(text: string) => string | undefined} Blocks may be typed as they are shown, with commas. */
  function exact(text) {
    if (/^\d{1,3}(,\d{3})+$/.test(text)) return text.replaceAll(",", "");
    if (text === BEGINNING) return period.choice.value ? BEFORE_ANY_CHAIN : undefined;
    return DATE.test(text) ? `${text} ${zone.value}` : text || undefined;
  }

  const asked = () => ({
    after: exact(typed().after),
    at: exact(typed().at.replace(SO_FAR, "")),
    so_far: typed().at.includes(SO_FAR),
    provisional: provisional.checked,
    period: period.choice.value || undefined,
  });
  return { elements, ends, typed, asked };
}

/** The choice of a closed period. It shows once there is one to choose. */
function periodField(/** @type {string | null} */ chosen) {
  const choice = h("select", {}, new Option("None", ""), chosen && new Option(chosen, chosen, true, true));
  const element = field("Closed period", choice);
  element.hidden = !chosen;
  /** @type {Period[]} */
  let known = [];
  const offer = (/** @type {{ periods: Period[] }} */ { periods }) => {
    known = periods;
    choice.append(...periods.filter(({ name }) => name !== chosen).map(({ name }) => new Option(name, name)));
    element.hidden = choice.length === 1;
  };
  // If the node cannot answer, the question below says why.
  get("periods", {}).then(offer, () => {});
  const zone = () => known.find(({ name }) => name === choice.value)?.zone?.replace(/^z$/i, "UTC") ?? "UTC";
  return { element, choice, zone };
}

/**
 * A form that asks the question in the address, and the panel for its answer.
 * @type {(...fields: Child[]) => [controls: HTMLElement, panel: HTMLElement]}
 */
export function questionForm(...fields) {
  const show = () => go(current().page, { ...Object.fromEntries(current().params), lists: null });
  const retry = (/** @type {Event} */ event) => isEdited() && (event.preventDefault(), show());
  const [controls, panel] = [form("controls", show, ...fields, submitButton("Show")), h("div", { retry })];
  markWhileEdited(controls, panel, "Show");
  return [controls, panel];
}

/**
 * While the fields of `controls` say something else than when it was last sent, the answer in `panel` is marked as old.
 * Call what this gives when the question is sent by other means than the form.
 * @type {(controls: HTMLFormElement, panel: HTMLElement, action: string) => () => void}
 */
export function markWhileEdited(controls, panel, action) {
  const values = () => [
    ...[...controls.querySelectorAll("select")].map((select) => select.value),
    ...[...controls.querySelectorAll("textarea")].map((area) => area.value.trim()),
    ...[...controls.querySelectorAll("input")].flatMap((input) => [
      input.value.trim(),
      input.checked,
      input.files?.[0],
    ]),
  ];
  let sent = values();
  const warning = notice(
    "warning",
    "The question has been edited",
    `What stands below answers the one before. Choose ${action}.`,
  );
  function mark() {
    const isOld = values().some((value, nth) => value !== sent[nth]);
    panel.classList.toggle("outdated", isOld);
    if (isOld) panel.before(warning);
    else warning.remove();
  }
  warning.classList.add("edited");
  const send = () => ((sent = values()), mark());
  controls.addEventListener("input", mark);
  controls.addEventListener("submit", send);
  panel.addEventListener("retry", send);
  return send;
}

/** @type {(stamp: Stamp) => Params} Asks for the same bound and versions again. */
export const pinned = (stamp) => ({
  at: stamp.block,
  so_far: !stamp.final,
  funds_version: `${stamp.funds_version}:${stamp.funds_digest}`,
  tokens_version: `${stamp.tokens_version}:${stamp.tokens_digest}`,
  decoder_version: `${stamp.decoder_version}:${stamp.decoder_digest}`,
});

/** Asking again by its number gave another block than the one on the screen. */
export const FORKED = "a fork has replaced this block";

/** @type {(stamp: (Stamp | Answer) & { readsPresent?: boolean }, ...content: Child[]) => HTMLElement} */
export function bounded(stamp, ...content) {
  const { certified, block, time, readsPresent } = stamp;
  const [kind, verdict] =
    block === null
      ? ["unbounded", "No bound"]
      : certified
        ? ["certified", "✓ Certified"]
        : ["provisional", readsPresent ? "⚠ Not certified" : "⚠ Provisional"];
  const finality = stamp.final ? "and final, " : "so far, ";
  const reach = block === null ? "No block is certified yet" : `${finality}through block ${count(block)}`;
  const versions = ` · fund list v${stamp.funds_version} · tokens v${stamp.tokens_version} · decoder v${stamp.decoder_version} · chain ${stamp.chain_id}`;
  const warning = readsPresent
    ? "The query reads the clock, the open gaps or the breaks, so it may give other rows when it is run again or exported."
    : "Not certified, since provisional blocks were allowed, and a fork may still replace any that are past W. Do not report these figures.";
  return h(
    "section",
    { class: `answer ${kind}` },
    h(
      "header",
      {},
      h("p", {}, h("strong", { class: "verdict" }, verdict), " ", h("strong", {}, reach), time && ` · ${moment(time)}`),
      h("small", {}, shortHex(stamp.block_hash), versions),
      kind === "provisional" && h("p", { class: "caution" }, warning),
    ),
    listsWarning(stamp),
    ownEndsRemark(),
    warningList(stamp.warnings),
    "unexplained" in stamp && behindWarnings(stamp),
    ...content,
    kind === "provisional" && h("footer", {}, readsPresent ? verdict : "⚠ Provisional, not certified"),
  );
}

/** Says so if the answer is under a closed period's name, and of other blocks. */
function ownEndsRemark() {
  const { period, at, after, list_after: linked } = askedParams();
  const remarks = [
    (after || linked) &&
      document.querySelector("input[name=after]") &&
      `“After” takes the place of the start of ${period}. `,
    at && `“At” takes the place of the end of ${period}. `,
  ].filter(Boolean);
  const itself = href(current().page, { ...askedParams(), after: null, list_after: null, at: null });
  const link = h("a", { href: itself }, "Show the period itself");
  return period && remarks.length > 0 && h("p", { class: "remark" }, ...remarks, link);
}

/** @type {(stamp: Stamp) => Child} */
function listsWarning(stamp) {
  const { lists = listsOf(stamp) } = askedParams();
  const headline = "The fund, token or ABI list has changed since the answer that led here";
  return lists !== listsOf(stamp) && notice("warning", headline, "These figures follow the new one, and may differ.");
}

/** @type {(answer: Answer) => Child} Leads to the events that the warnings count, and explains the tokens' marks. */
function behindWarnings(answer) {
  const { wallet_events: events, tokens } = answer.unexplained;
  const { fund, wallet, tab, at, zone, period, token: asked } = askedAt(answer);
  // The chart's answer is of every token, whichever is drawn.
  const token = tab === "chart" || tab === "reconcile" ? undefined : asked;
  const [provisional, lists] = [!answer.certified, listsOf(answer)];
  const question = { fund, wallet, token, at, zone, period, provisional, lists };
  const link = (/** @type {string} */ tab, /** @type {string} */ label) =>
    h("a", { href: fund || wallet ? subjectHref({ ...question, tab }) : href(tab, question) }, label);
  const parts = [
    events > 0 && h("span", {}, `The unexplained events${token ? " of this token" : ""} that name these wallets:`),
    events > 0 &&
      (fund || wallet ? link("unexplained", "List them") : h("span", {}, "Each fund’s page lists its own.")),
    events > 0 && link("warnings", "See what would explain them"),
    tokens > 0 && h("span", {}, "‡ marks a token with unexplained events, and leads to them."),
    answer.undecoded.tokens > 0 && h("span", {}, "† marks a token with undecoded events."),
  ];
  return parts.some(Boolean) && h("p", { class: "remark links" }, ...parts);
}
