// Holdings and statements for each day, month, quarter or year.

import { field, h } from "./dom.js";
import { capital, count } from "./format.js";
import { remember } from "./route.js";

/** @type {(params: URLSearchParams) => HTMLElement} */
export function everyField(params) {
  const options = ["day", "month", "quarter", "year"].map(
    (name) => new Option(capital(name), name, false, name === params.get("every")),
  );
  /** @type {HTMLSelectElement} */
  const choice = h("select", { input: () => remember({ every: choice.value }) }, new Option("Whole", ""), ...options);
  return field("Interval", choice);
}

/** @type {(question: Question) => Column<Dated>[]} The column that says which interval a row is of, if there are any. */
export const intervalColumns = ({ every }) =>
  every
    ? [
        {
          title: "As of",
          cell: ({ as_of: end = "", block = 0 }) =>
            h("span", { class: "stack" }, h("span", {}, end), h("small", {}, `block ${count(block)}`)),
        },
      ]
    : [];
