// The files of a SQL query: its text, and the user's own tables.

import { ApiError } from "./api.js";
import { field, fill, h } from "./dom.js";

/** `Prices 2026.csv` is the table `prices_2026`. */
const tableName = (/** @type {File} */ { name }) =>
  name
    .toLowerCase()
    .replace(/\.\w+$/, "")
    .replace(/[^a-z0-9]+/g, "_")
    .replace(/^(?![a-z])_?/, "t_");

/** @type {(file: File) => Promise<string>} */
const base64 = (file) =>
  new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result).split(",")[1] ?? "");
    reader.onerror = () => reject(new ApiError("changed", `choose ${file.name} again`));
    reader.readAsDataURL(file);
  });

/** @param {HTMLTextAreaElement} editor */
export function sqlFiles(editor) {
  const query = h("input", { type: "file", accept: ".sql,.txt" });
  query.addEventListener("change", async () => {
    editor.value = (await query.files?.[0]?.text()) ?? editor.value;
    query.value = "";
    editor.dispatchEvent(new Event("input", { bubbles: true }));
  });
  const [own, names] = [h("input", { type: "file", multiple: true, accept: ".csv,.tsv,.txt,.xlsx" }), h("small")];
  const chosen = () => [...(own.files ?? [])];
  own.addEventListener("change", () =>
    fill(names, chosen().length > 0 && `The query can read ${chosen().map(tableName).join(", ")}.`),
  );

  async function tables() {
    /** @type {Map<string, { base64: string, file_name: string }>} */
    const all = new Map();
    for (const file of chosen()) {
      if (all.has(tableName(file))) throw new ApiError("invalid", `two files would be the table ${tableName(file)}`);
      all.set(tableName(file), { base64: await base64(file), file_name: file.name });
    }
    return all.size ? Object.fromEntries(all) : undefined;
  }

  return { elements: [field("Open a .sql file", query), field("Your own tables", own), names], tables };
}
