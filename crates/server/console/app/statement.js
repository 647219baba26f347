// The roll-forward of each token over a period.

import { bounded } from "./bound.js";
import { certificateTools } from "./certificate.js";
import { h } from "./dom.js";
import { capital, span } from "./format.js";
import { intervalColumns } from "./intervals.js";
import { atRow, startingAt, tabHref } from "./links.js";
import { tokenPages } from "./paging.js";
import { pagedTable } from "./table.js";
import { amount, tokenColumn, tokenWords } from "./values.js";

/** @type {LineField[]} */
const FIELDS = ["opening", "in", "out", "joined", "left", "closing", "internal"];

/** Columns that are left out while they hold only zeros, to make room for the others. */
const RARE = ["joined", "left", "internal"];

const FOOTING =
  "Opening + in − out + joined − left = closing. Joined and left are balances that wallets brought or took. " +
  "Internal moves are between the fund’s own wallets. These three are shown only if there are any. A token leads to its movements.";

/** @type {(stamp: Stamp, line: Token & Dated) => string} */
function movementsHref(stamp, line) {
  const { token, token_id, from_block: first } = line;
  return tabHref(stamp, "movements", {
    token,
    token_id,
    ...atRow(stamp, line),
    ...(first !== undefined && startingAt(first)),
  });
}

/** @type {Tab} */
export function statementTab(panel, question, page) {
  const { fund, wallet, at, after, period, token } = question;
  tokenPages(panel, { call: "statement", name: "lines" }, question, page, ({ answer, rows: lines, extent }, signal) => {
    const first = answer.from_block;
    const params = { fund, wallet, kind: "statement", at, after, period };
    const { buttons, outcome } = certificateTools(answer, "statement", { params, signal, token });
    /** @type {Column<Line>[]} */
    const amounts = FIELDS.filter((name) => !RARE.includes(name) || lines.some((line) => line[name] !== "0")).map(
      (name) => ({
        title: capital(name),
        numeric: true,
        cell: (line) => amount(line[name], line),
      }),
    );
    const { element } = pagedTable({
      name: "statement",
      columns: [...intervalColumns(question), tokenColumn(answer, (line) => movementsHref(answer, line)), ...amounts],
      rows: lines,
      none: `${token ? "This token had" : "There was"} no balance and no movement in this period.`,
      words: tokenWords,
      tools: !question.every && buttons,
    });
    element.classList.add("many-amounts", "fixed-headings");
    const blocks = first > (answer.block ?? 0) ? "No blocks" : `Blocks ${span(first, answer.block ?? 0)}`;
    return bounded(
      answer,
      h("p", { class: "remark" }, h("strong", {}, `${blocks}. `), FOOTING),
      extent,
      outcome,
      element,
    );
  });
}
