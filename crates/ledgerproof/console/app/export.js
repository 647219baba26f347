// Saves an exported file.

import { FORKED } from "./bound.js";
import { save } from "./dom.js";
import { notice } from "./states.js";

/** An export's bound stands within this many bytes of its start, in CSV, or of its end, in Parquet. */
const BOUND_BYTES = 8 << 20;

/** @type {(file: Blob, name: string, stamp: Stamp) => Promise<boolean>} */
async function namesBlock(file, name, { block, block_hash: hash }) {
  return name.endsWith(".csv")
    ? (await file.slice(0, BOUND_BYTES).text()).includes(` at block ${block} ${hash} (`)
    : (await file.slice(-BOUND_BYTES).text()).includes(`"block_hash":"${hash}"`);
}

/** @type {(name: string) => string} */
export const fileName = (name) => name.replace(/[^\w.-]+/g, "_");

/**
 * Saves nothing unless the file is of the block that is `shown`.
 * @type {(file: Blob, name: string, isProvisional: boolean, shown?: Stamp) => Promise<Child>}
 */
export async function saveExport(file, name, isProvisional, shown) {
  if (shown?.block_hash && !(await namesBlock(file, name, shown)))
    throw new Error(`${FORKED}, so nothing was saved: run the query again`);
  const marked = fileName(`${isProvisional ? "PROVISIONAL-" : ""}${name}`);
  save(file, marked);
  return notice(isProvisional ? "warning" : "good", `Saved as ${marked}`, "The file names its bound.");
}
