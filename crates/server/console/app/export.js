// Saves an exported file.

import { FORKED } from "./bound.js";
import { save } from "./dom.js";
import { notice } from "./states.js";

/** An export's bound stands within this many bytes of its start, in CSV, or of its end, in Parquet. */
const BOUND_BYTES = 8 << 20;

/** @type {(file: Blob, name: string) => Promise<{ certified: boolean, isFinal: boolean, hash?: string }>} */
async function boundOf(file, name) {
  if (name.endsWith(".csv")) {
    // It is the last cell of the first row. A column's name may look like it, and may hold a line break.
    const [, cell] = /^(?:(?:"[^"]*")*[^",\n]*,)*"?(.*)/.exec(await file.slice(0, BOUND_BYTES).text()) ?? [];
    const [, hash] = /; bound \d+ (0x\w+)/.exec(cell) ?? / at block \d+ (0x\w+)/.exec(cell) ?? [];
    return { certified: cell.startsWith("certified at"), isFinal: !cell.includes("so far, through"), hash };
  }
  const end = await file.slice(-BOUND_BYTES).text();
  const metadata = /{"certified":(true|false),[^{}]*"bound_hash":"?(\w+)/;
  const [stamp = "", certified, hash] = metadata.exec(end.slice(end.lastIndexOf("ledgerproof.bound"))) ?? [];
  return { certified: certified === "true", isFinal: stamp.includes('"final":true'), hash };
}

/** @type {(name: string) => string} */
export const fileName = (name) => name.replace(/[^\p{L}\p{M}\p{N}_.-]+/gu, "_");

/**
 * Saves nothing unless the file is of the block that is `shown`. Its name says so if it is not certified.
 * @type {(file: Blob, name: string, shown?: Stamp) => Promise<Child>}
 */
export async function saveExport(file, name, shown) {
  const { certified, isFinal, hash } = await boundOf(file, name);
  if (shown?.block_hash && hash !== shown.block_hash)
    throw new Error(`${FORKED}, so nothing was saved: run the query again`);
  const marked = fileName(`${certified ? "" : "PROVISIONAL-"}${name}`);
  save(file, marked);
  const headline = `Saved as ${marked}`;
  if (!certified)
    return notice("warning", headline, "It is not certified, and has the rows as they were when it was saved.");
  if (!isFinal) return notice("warning", headline, "It has only the figures so far, through the block that it names.");
  return notice("good", headline, "The file names its bound.");
}
