// Loading, empty and failed: what a part of the page shows when it has no answer.

import { ApiError, get } from "./api.js";
import { boundFields } from "./bound.js";
import { button, fill, h, refresh } from "./dom.js";
import { sentence, visible } from "./format.js";
import { current } from "./route.js";

const POLL_INTERVAL_MS = 1000;

/** A node that is silent for this long is shown as lost, lest its last reply pass for the present. */
const POLL_TIMEOUT_MS = 8000;

/** @type {Record<string, string>} */
const HEADLINES = {
  broken: "The reply did not arrive whole",
  changed: "The file has changed",
  conflict: "That cannot be done as things stand",
  forbidden: "You do not have access to this",
  gap: "A gap is in the way",
  invalid: "The request was refused",
  limit: "That is too much at once",
  past_watermark: "That is not certified yet",
  unavailable: "The cluster cannot give a right answer now",
  unknown_fund: "There is no such fund",
  unreachable: "This node does not answer",
};

/** @type {(lines?: string[]) => Child} The node's warnings, in its own words. The first sentence of each stands out. */
export function warningList(lines = []) {
  const shown = lines.map((line) => {
    const [headline, ...rest] = line.replace(/`(.*?)`/g, "“$1”").split(/(?<=\.) /);
    return h("p", {}, h("strong", {}, headline), ` ${rest.join(" ")}`);
  });
  return shown.length > 0 && h("div", { class: "notice warning warnings", role: "status" }, ...shown);
}

/** @type {(tone: "good" | "warning" | "bad", headline: string, ...details: Child[]) => HTMLElement} */
export const notice = (tone, headline, ...details) =>
  h(
    "div",
    { class: `notice ${tone}`, role: tone === "bad" ? "alert" : "status" },
    h("strong", {}, headline),
    ...details.map((detail) => (typeof detail === "string" ? h("p", {}, detail) : detail)),
  );

/** @type {(message: string) => HTMLElement} */
export const empty = (message) => h("p", { class: "empty" }, message);

export const loading = (message = "Loading…") => h("p", { class: "empty loading", role: "status" }, message);

/** What the forms have for the command line's options. */
const FIELDS = {
  "--accept-threshold": "“Accept over a tenth of the value”",
  "--at": "“At block or YYYY-MM-DD”",
  "--date-order": "“Dates such as 01/02/2026”",
  "--exact-digits": "“The digits are exact”",
  "--ignore-columns": "“Columns to ignore”",
  "--ignore-text": "“Text to ignore”",
  "--netting": "“A row may net”",
  "--period": "“Closed period”",
  "--places": "“Decimal places kept”",
  "--prices": "“Prices file”",
  "--sheet": "“Sheet”",
  "--total-row": "“Total rows”",
  "--sum-wallets": "“Add up the wallets”",
  "--threshold": "“Threshold”",
  "--unit": "“Unit”",
};

/** An option in brackets, as a refusal names it, with any value. */
export const OPTION =
  /\((--[a-z-]+)(?: tokens| base| dmy or mdy| day| transaction| keep| drop| ("[^"]*"(?: or "[^"]*")?))?\)/g;

/** @type {(message: string) => string} */
export const inScreenWords = (message) =>
  message
    .replace(/^Failed to deserialize query string: (\w+: )?/, "")
    .replace(/use --so-far, .*?so_far = on/, "choose “Figures so far”")
    .replace(OPTION, (whole, option, value) => {
      const label = FIELDS[/** @type {keyof FIELDS} */ (option)];
      return label ? `(${value ? `${value.replaceAll("\\$", "$")} ` : ""}under ${label})` : whole;
    });

/** @type {(message: string) => string} A name that was typed on the page keeps its first letter. */
function asSentence(message) {
  const typed = [...document.querySelectorAll("input")].map(({ value }) => value.trim());
  const name = typed.find((name) => name && message.startsWith(`${name} `));
  return name ? visible(message).replace(/\.?$/, ".") : sentence(message);
}

/** @type {(error: unknown, ...more: Child[]) => HTMLElement} */
export function failure(error, ...more) {
  const code = error instanceof ApiError ? error.code : "";
  const message = asSentence(inScreenWords(error instanceof Error ? error.message : String(error)));
  // It has the code of an outage, since programs should try again.
  if (code === "unavailable" && message.startsWith("Another change to "))
    return notice("warning", "Another admin’s change came first", message, ...more);
  return notice(code === "past_watermark" ? "warning" : "bad", HEADLINES[code] ?? "That failed", message, ...more);
}

const pause = () => new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));

/**
 * Presses `again` once `at` is certified. Meanwhile it shows any gap that is in the way.
 * @type {(at: string, signal: AbortSignal, show: (content: Child) => void, again: HTMLButtonElement) => Promise<void>}
 */
async function waitFor(at, signal, show, again) {
  const waiting = `Waiting until ${visible(at)} is certified. The answer follows by itself.`;
  let gap = "";
  show(loading(waiting));
  while (!signal.aborted) {
    try {
      // A short wait tells soon that a gap has closed.
      return await get("wait", { params: { at, seconds: gap && 1 }, signal }).then(() => again.click());
    } catch (error) {
      if (!(error instanceof ApiError && ["past_watermark", "gap"].includes(error.code)))
        return show(failure(error, again));
      const now = error.code === "gap" ? error.message : "";
      if (now !== gap) show(now ? failure(error, waiting) : loading(waiting));
      if ((gap = now)) await pause();
    }
  }
}

/** @type {WeakMap<Element, AbortController>} */
const running = new WeakMap();

/** @type {(target: Element) => void} */
export const cancel = (target) => running.get(target)?.abort();

/** @type {<E extends Element>(controls: E, outcome: Element) => E} A question lapses when its form is edited. */
export function withdrawOnEdit(controls, outcome) {
  controls.addEventListener("input", () => (cancel(outcome), fill(outcome)));
  return controls;
}

/**
 * Shows in `target` what `work` gives, or why it failed. A later load cancels this one, so a slow answer never
 * stands under a newer question. “Try again” first sends a `retry` event, which a form cancels to ask anew.
 * @type {(target: Element, page: AbortSignal, work: (signal: AbortSignal) => Promise<Child>) => Promise<void>}
 */
export async function load(target, page, work) {
  cancel(target);
  const own = new AbortController();
  running.set(target, own);
  const signal = AbortSignal.any([page, own.signal]);
  const show = (/** @type {Child} */ content) => void (signal.aborted || fill(target, content));
  const retry = new Event("retry", { bubbles: true, cancelable: true });
  const again = button("Try again", () => target.dispatchEvent(retry) && load(target, page, work));
  show(loading());
  while (!signal.aborted) {
    try {
      return show(await work(signal));
    } catch (error) {
      const code = error instanceof ApiError ? error.code : "";
      const mayPass = ["broken", "unavailable", "unreachable", "past_watermark"].includes(code);
      const at = code === "past_watermark" && boundFields(current().params).asked().at;
      const wait = at && button("Wait until it is", () => waitFor(at, signal, show, again));
      if (code !== "not_ready") return show(failure(error, mayPass && h("div", { class: "buttons" }, again, wait)));
      const whose = current().params.has("wallet") ? "address" : "fund";
      const cause =
        error instanceof Error && error.message.startsWith("decoder version")
          ? "The newest ABI is still being applied, and"
          : `This ${whose}’s history is still being read. No partial sum is shown:`;
      show(loading(`${cause} the answer follows by itself.`));
      await pause();
    }
  }
}

/**
 * Runs `work` every second, to keep `content` current. While it fails, the content is marked as old.
 * @type {(main: Element, content: HTMLElement, page: AbortSignal, work: (signal: AbortSignal) => Promise<void>) => Promise<void>}
 */
export async function follow(main, content, page, work) {
  const state = h("div", {}, loading());
  content.hidden = true;
  fill(main, state, content);
  for (; !page.aborted; await pause()) {
    try {
      await work(AbortSignal.any([page, AbortSignal.timeout(POLL_TIMEOUT_MS)]));
      content.hidden = false;
      content.classList.remove("stale");
      refresh(state);
    } catch (error) {
      content.classList.add("stale");
      refresh(state, failure(error, !content.hidden && "What stands below is its last reply, and may be out of date."));
    }
  }
}
