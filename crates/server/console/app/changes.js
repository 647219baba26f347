// An admin's changes. Each names the revision of the ledger that the page showed, so it undoes none made since.

import { getFile, getWithHeaders } from "./api.js";
import { failure } from "./states.js";

/** @typedef {{ method?: string, params?: Params, body?: BodyInit }} Change */

/**
 * Call it before fetching what is shown. What it gives makes a change, and then gives what `done` does or why it failed.
 * @type {(signal: AbortSignal) => Promise<(path: string, change: Change, done: (reply: Blob) => Child | Promise<Child>) => Promise<Child>>}
 */
export async function changesFromNow(signal) {
  const [, headers] = await getWithHeaders("me", { signal });
  const revision = headers.get("ledger-revision") ?? "";
  const advice = "Look at how things stand now before you try again.";
  return (path, change, done) => getFile(path, { ...change, revision }).then(done, (error) => failure(error, advice));
}
