// Changes. An admin's names the revision of the ledger that the page showed, so it undoes none made since.

import { ApiError, getFile, getWithHeaders } from "./api.js";
import { button } from "./dom.js";
import { reload } from "./route.js";
import { failure } from "./states.js";

/**
 * Makes a change, and then gives what `done` does or why it failed.
 * @typedef {(path: string, request: { method?: string, params?: Params, body?: BodyInit },
 *   done?: (reply: Blob) => Child | Promise<Child>) => Promise<Child>} Change
 */

/** @type {(error: unknown) => Child} */
function refusal(error) {
  if (error instanceof ApiError && ["invalid", "exists"].includes(error.code)) return failure(error);
  return failure(error, "Look at how things stand now before you try again.", button("Read it again", reload));
}

/** @type {<Reply>(path: string, signal: AbortSignal) => Promise<[Reply, Change]>} Gives the reply, and the way to change it. */
export async function readToChange(path, signal) {
  const [reply, headers] = await getWithHeaders(path, { signal });
  const revision = headers.get("ledger-revision") ?? "";
  return [
    reply,
    (path, request, done = () => void reload()) => getFile(path, { ...request, revision }).then(done, refusal),
  ];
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
