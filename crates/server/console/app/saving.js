// Saves the reconciliation that is on the screen as a run of a register.

import { get, getWithHeaders } from "./api.js";
import { pinned } from "./bound.js";
import { registerLink, runWords } from "./breaks.js";
import { confirmation } from "./confirmation.js";
import { card, field, form, h, nameInput } from "./dom.js";
import { count, visible } from "./format.js";
import { versionsOf } from "./periods.js";
import { inScreenWords, load, notice, warningList, withdrawOnEdit } from "./states.js";

/** @typedef {Compared<Reconciled<unknown> & { until_block?: number }>} Shown */

const EFFECT =
  "A run cannot be taken back. A break whose difference has changed or gone loses its explanation and approval. " +
  "If the run is of a closed period, it replaces these funds’ last run in the package, whichever register has that.";

/** @type {(file: File) => Promise<number>} It tells a corrected file from a repeat. The node refuses an ID whose files differ. */
const checksum = async (file) =>
  new Uint8Array(await file.arrayBuffer()).reduce((sum, byte) => (Math.imul(sum, 31) + byte) | 0, 0);

/** @type {(shown: Shown) => Params} Gives the same answer again, although W or the lists have moved on. */
function sameAgain({ answer, sent }) {
  const { at: block, so_far, ...versions } = pinned(answer);
  if (sent.period) return sent;
  return { ...sent, ...versions, ...(so_far && { so_far, at: sent.at ?? block, until: answer.until_block }) };
}

/** @type {(register?: Register) => string} */
const standing = (register) =>
  register
    ? `It follows that register’s last run: ${runWords(register.last_run)}. ` +
      `Explained there: ${count(register.explained)}. Approved: ${count(register.approved)}.`
    : "You have no register of this name yet, so it begins one.";

/**
 * @param {Shown} shown
 * @param {{ call: string, once: ReturnType<typeof import("./changes.js").repeatable>, page: AbortSignal }} through
 * @param {(saved: Shown) => void} done
 */
export function savingCard(shown, { call, once, page }, done) {
  const { answer, files, body } = shown;
  const [name, outcome] = [nameInput(), h("div", { class: "outcome" })];

  async function ask(/** @type {AbortSignal} */ signal) {
    const save = name.value.trim();
    const params = { ...sameAgain(shown), save };
    const content = JSON.stringify([params, await Promise.all(Object.values(files).map(checksum))]);
    /** @type {{ registers: Register[] }} */
    const { registers } = await get("registers", { signal });
    return confirmation(page, {
      question: `Save this run in the register “${visible(save)}”?`,
      details: [
        `${visible(files.books.name)}, as it is compared below, at block ${count(answer.block ?? 0)} · ${versionsOf(answer)}`,
        standing(registers.find(({ register }) => register.toLowerCase() === save.toLowerCase())),
        EFFECT,
      ],
      label: "Save the run",
      async act(signal) {
        /** @type {[Shown["answer"], Headers]} */
        const [answer, headers] = await once(content, (changeId) =>
          getWithHeaders(call, { params, body, signal, changeId }),
        );
        return void done({ ...shown, answer, headers });
      },
    });
  }

  const fields = [field("Save in the register", name), h("button", {}, "Save")];
  const controls = form("controls", () => load(outcome, page, ask), ...fields);
  const element = card("Keep this run, to explain and approve its breaks", withdrawOnEdit(controls, outcome), outcome);
  element.classList.add("saving");
  return element;
}

/** @type {(saved: Saved) => Child[]} */
export function savedNotices(saved) {
  const { register, periods, added, reopened, cleared, set_aside: setAside } = saved;
  const packages = periods.length > 1 ? "packages" : "package";
  const place = periods.length ? `for the ${packages} of ${periods.join(" and ")}` : "as a run of no closed period";
  const counts = `Added: ${count(added)}. Reopened: ${count(reopened)}. Cleared: ${count(cleared)}.`;
  return [
    notice(
      "good",
      `The run is saved, ${place}`,
      setAside ? `${counts} Set aside: ${count(setAside)}.` : counts,
      saved.material_in_aggregate &&
        "The small differences were saved as breaks, since together they reach the threshold.",
      h("p", {}, "Explain its breaks in ", registerLink(register), "."),
    ),
    warningList(saved.warnings.map(inScreenWords)),
  ];
}
