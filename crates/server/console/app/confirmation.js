// The one control through which the console changes anything on the cluster.

import { h } from "./dom.js";
import { load, notice } from "./states.js";

/** Longer than the time between the clicks of a double click. */
const SETTLE_MS = 600;

/**
 * A button that takes only a press which began after it had been in sight, and left alone, for a moment.
 * @type {(label: string, press: () => void) => HTMLButtonElement}
 */
function deliberateButton(label, press) {
  const element = h("button", { type: "button", "aria-disabled": "true" }, label);
  let [readyAt, isEarly, timer] = [Infinity, false, 0];

  function settle() {
    clearTimeout(timer);
    [readyAt, element.ariaDisabled] = [Infinity, "true"];
    timer = window.setTimeout(() => ([readyAt, element.ariaDisabled] = [performance.now(), "false"]), SETTLE_MS);
  }

  /** A busy tab hears of a press late, so the time is the event's own. */
  function begin(/** @type {Event & { repeat?: boolean }} */ { timeStamp, repeat = false }) {
    isEarly = repeat || timeStamp < readyAt;
    if (isEarly) settle();
  }

  element.addEventListener("pointerdown", begin);
  element.addEventListener("keydown", (event) => ["Enter", " "].includes(event.key) && begin(event));
  element.addEventListener("click", ({ isTrusted, detail: nthClick }) => {
    if (isTrusted && nthClick <= 1 && !isEarly && readyAt < Infinity) press();
    isEarly = false;
  });
  // A hidden tab draws no frame.
  requestAnimationFrame(settle);
  return element;
}

/** Keeps the rest of a double click from whatever comes to stand under the pointer. */
function ignoreFurtherClicks() {
  /** @param {MouseEvent} event */
  function ignore(event) {
    if (event.detail <= 1) return removeEventListener("click", ignore, true);
    event.preventDefault();
    event.stopPropagation();
  }
  addEventListener("click", ignore, true);
}

/**
 * Asks a question, and then shows in its place what `act` gives. “Try again” repeats `act`, so it must read no field.
 * @param {AbortSignal} page
 * @param {object} asked
 * @param {string} asked.question
 * @param {Child[]} asked.details What will be done, and to which version.
 * @param {string} asked.label
 * @param {(signal: AbortSignal) => Promise<Child>} asked.act
 */
export function confirmation(page, { question, details, label, act }) {
  const [main, place] = [document.querySelector("main") ?? h("main"), h("div")];

  /** No edit or other question may take the outcome's place before it is known. */
  async function alone(/** @type {AbortSignal} */ signal) {
    // A question that was withdrawn while the node was not ready is not tried again.
    if (!place.isConnected) return null;
    main.inert = true;
    return act(signal).finally(() => (main.inert = false));
  }

  const buttons = h(
    "div",
    { class: "buttons" },
    deliberateButton(label, () => (ignoreFurtherClicks(), load(place, page, alone))),
    deliberateButton("Cancel", () => place.remove()),
  );
  place.append(notice("warning", question, ...details, buttons));
  requestAnimationFrame(() => place.scrollIntoView({ block: "nearest" }));
  return place;
}
