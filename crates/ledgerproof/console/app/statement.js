// The roll-forward of each token over a period.

import { get } from "./api.js";
import { bounded } from "./bound.js";
import { certificateTools } from "./certificate.js";
import { h } from "./dom.js";
import { capital, span } from "./format.js";
import { load } from "./states.js";
import { pagedTable } from "./table.js";
import { TOKEN_COLUMN, amount, bySymbol, tokenWords } from "./values.js";

/** @type {LineField[]} */
const FIELDS = ["opening", "in", "out", "joined", "left", "closing", "internal"];

/** Columns that are left out while they hold only zeros, to make room for the others. */
const RARE = ["joined", "left", "internal"];

const FOOTING =
  "Opening + in − out + joined − left = closing. Joined and left are balances that wallets brought or took. " +
  "Internal moves are between the fund’s own wallets. These three are shown only if there are any.";

/** @type {Tab} */
export function statementTab(panel, { fund, at, after, provisional }, page) {
  load(panel, page, async (signal) => {
    /** @type {Statement} */
    const answer = await get("statement", { params: { fund, at, after, provisional }, signal });
    const { from_block: first, lines } = answer;
    const params = { fund, kind: "statement", after: first ? first - 1 : null };
    const { buttons, outcome } = certificateTools(answer, "statement", { params, signal });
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
      columns: [TOKEN_COLUMN, ...amounts],
      rows: bySymbol(lines),
      none: "The fund had no balance and no movement in this period.",
      words: tokenWords,
      tools: buttons,
    });
    const period = first > (answer.block ?? 0) ? "No blocks" : `Blocks ${span(first, answer.block ?? 0)}`;
    return bounded(answer, h("p", { class: "remark" }, h("strong", {}, `${period}. `), FOOTING), outcome, element);
  });
}
