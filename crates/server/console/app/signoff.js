// Explains and approves a break. Each is of the version that the page shows.

import { ApiError, get } from "./api.js";
import { repeatable } from "./changes.js";
import { confirmation } from "./confirmation.js";
import { button, card, field, fill, form, h, submitButton } from "./dom.js";
import { count, plural, visible } from "./format.js";
import { contentsOf } from "./picker.js";
import { failure, load, notice, withdrawOnEdit } from "./states.js";
import { amount, symbolOf, text } from "./values.js";

/** @typedef {{ note: string | null, events: string[], files: { name: string }[] }} Explanation */

/** The node's limit, for the files of one explanation. */
const MAX_FILE_BYTES = 32 << 20;

const TO_KEEP = "To keep what you have entered, choose Explain anew. Another person must then approve that.";

/** @type {(id: string) => string} A movement's ID begins with its event. */
const eventOf = (id) => id.replace(/^(\d+)-(\d+)-(\d+)(-\d+)?$/, "$1/$2/$3");

/** @type {(row: KeptBreak) => Child[]} */
function subject(row) {
  const { id, version, fund, period, superseded_by: other } = row;
  const counts = other
    ? `It does not count in the package of ${period}, which has the run in the register ${other}.`
    : period === null
      ? "Its run is of no closed period, so this is in no package."
      : `It goes into the package of ${period}.`;
  const what = [`${id} at version ${version}: `, text(fund), ", ", amount(row.difference, row), " "];
  return [h("p", {}, ...what, h("bdi", {}, symbolOf(row)), ` at block ${count(row.run_block)}.`), counts];
}

/** @type {(explanation: Explanation) => Child[]} */
const quoted = ({ note, events, files }) => [
  h("p", {}, "“", text(note ?? ""), "”"),
  events.length > 0 && `Events: ${visible(events.join(", "))}.`,
  files.length > 0 && `Files: ${visible(files.map(({ name }) => name).join(", "))}.`,
];

/** @type {(row: KeptBreak) => Child} */
function replaced({ explained_by: explainer, approved_by: approver, files }) {
  const withFiles = files.length ? `, with its ${plural(files.length, "file")}` : "";
  const approval = approver === null ? "" : `, and ends ${visible(approver)}’s approval`;
  return (
    explainer !== null &&
    h("p", {}, h("strong", {}, `It replaces ${visible(explainer)}’s explanation${withFiles}${approval}.`))
  );
}

/** @type {(note: HTMLTextAreaElement, events: HTMLInputElement, chosen: HTMLInputElement) => Promise<Explanation>} */
async function entered(note, events, chosen) {
  if ([...(chosen.files ?? [])].reduce((sum, file) => sum + file.size, 0) > MAX_FILE_BYTES)
    throw new ApiError("limit", `an explanation’s files may have ${MAX_FILE_BYTES >> 20} MiB together`);
  const listed = events.value.split(/[\s,]+/).filter(Boolean);
  return { note: note.value, events: listed.map(eventOf), files: await contentsOf(chosen) };
}

/**
 * Gives what draws the card for a break as it was read. What has been entered stays when the break is read again.
 * @type {(page: AbortSignal, readAgain: (warnings?: string[]) => unknown) => (row: KeptBreak, me: Me) => HTMLElement}
 */
export function signOff(page, readAgain) {
  const [note, events] = [h("textarea", { rows: 3, required: true }), h("input", { placeholder: "167/0/2" })];
  const [chosen, once] = [h("input", { type: "file", multiple: true }), repeatable()];
  const entries = [note, events, chosen];
  const clear = () => entries.forEach((entry) => (entry.value = ""));

  return (row, me) => {
    const { id, state, version, period } = row;
    const outcome = h("div", { class: "outcome" });

    /** @type {(what: string, body: string) => (signal: AbortSignal) => Promise<Child>} */
    const adding = (what, body) => async (signal) => {
      const request = { params: { version, period }, body, signal };
      try {
        /** @type {{ warnings: string[] }} */
        const { warnings } = await once(JSON.stringify([what, version, body]), (changeId) =>
          get(`breaks/${id}/${what}`, { ...request, changeId }),
        );
        clear();
        return void readAgain(warnings);
      } catch (error) {
        if (!(error instanceof ApiError && error.code === "conflict")) throw error;
        const again = button("Read it again", () => readAgain());
        return failure(error, again);
      }
    };

    async function askToExplain() {
      const explanation = await entered(note, events, chosen);
      return confirmation(page, {
        question: `Explain ${id} in these words?`,
        details: [...subject(row), ...quoted(explanation), replaced(row)],
        label: state === "open" ? "Record the explanation" : "Replace the explanation",
        act: adding("explanation", JSON.stringify(explanation)),
      });
    }

    async function askToApprove() {
      if (entries.some(({ value }) => value.trim())) {
        const discard = button("Discard what I entered", () => (clear(), fill(outcome)));
        return notice("bad", "An approval takes no note, events or files", TO_KEEP, discard);
      }
      return confirmation(page, {
        question: `Approve ${visible(row.explained_by ?? "")}’s explanation of ${id}?`,
        details: [...subject(row), ...quoted(row), "An approval cannot be taken back."],
        label: "Approve it",
        act: adding("approval", ""),
      });
    }

    const approval =
      row.explained_by?.toLowerCase() === me.name.toLowerCase()
        ? h("p", { class: "muted" }, "You gave this explanation, so another person must approve it.")
        : button("Approve this explanation", () => load(outcome, page, askToApprove));
    const controls = form(
      "controls",
      () => load(outcome, page, askToExplain),
      field("Note", note),
      field("Events, or movements’ IDs", events),
      field("Files", chosen),
      submitButton(state === "open" ? "Explain" : "Explain anew"),
    );
    return card(
      "Sign-off",
      state === "explained" && !row.disputed && h("div", { class: "buttons" }, approval),
      withdrawOnEdit(controls, outcome),
      outcome,
    );
  };
}
