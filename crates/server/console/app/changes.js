// Changes. An admin's names the revision of the ledger that the page showed, so it undoes none made since.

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

/**
 * What it gives sends a request under a `Change-Id`. Until one succeeds, all with the same `content` have the same ID.
 * @type {() => <Reply>(content: string, send: (changeId: string) => Promise<Reply>) => Promise<Reply>}
 */
export function repeatable() {
  /** @type {{ content: string, id: string } | undefined} */
  let unanswered;
  return async (content, send) => {
    const digits = Array.from(crypto.getRandomValues(new Uint8Array(16)), (it) => it.toString(16).padStart(2, "0"));
    if (unanswered?.content !== content) unanswered = { content, id: digits.join("") };
    const reply = await send(unanswered.id);
    unanswered = undefined;
    return reply;
  };
}
