// Calls to the node that served the page, with the user's token.

import { queryString, reload } from "./route.js";

/** The largest reply that is parsed. More would freeze the tab. */
const MAX_JSON_BYTES = 64 << 20;

export class ApiError extends Error {
  /**
   * @param {string} code One of the API's, or `unreachable`.
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** The token lasts as long as the tab. */
export const session = {
  /** Why the last session ended, if the user did not end it. */
  refusal: "",
  token: () => sessionStorage.getItem("token"),
  /** @param {string} token */
  begin(token) {
    sessionStorage.clear();
    sessionStorage.setItem("token", token);
  },
  end(refusal = "") {
    sessionStorage.clear();
    session.refusal = refusal;
    reload();
  },
};

/** @typedef {{ params?: Params, body?: BodyInit, signal?: AbortSignal }} Options */

/** @type {(path: string, options: Options) => Promise<Blob>} */
export const getFile = async (path, options) => (await send(path, options)).blob().catch(brokenOff);

/** @type {<Reply>(path: string, options: Options) => Promise<Reply>} */
export async function get(path, options) {
  const response = await send(path, options);
  if (Number(response.headers.get("content-length")) > MAX_JSON_BYTES) {
    await response.body?.cancel();
    throw new ApiError("limit", `the answer has more than ${MAX_JSON_BYTES >> 20} MiB: ask for less, or export it`);
  }
  return JSON.parse(await response.text().catch(brokenOff), keepDigits);
}

/** @type {(path: string, options: Options) => Promise<Response>} */
async function send(path, { params = {}, body, signal }) {
  const headers = { authorization: `Bearer ${encodeURI(session.token() ?? "")}` };
  const request = { method: body === undefined ? "GET" : "POST", headers, body, signal };
  const response = await fetch(`/v1/${path}${queryString(params)}`, { ...request, cache: "no-store" }).catch(brokenOff);
  if (response.ok) return response;
  const otherReply = () => ({ error: { code: "unavailable", message: `the reply was HTTP ${response.status}` } });
  const { error } = await response.json().catch(otherReply);
  if (response.status === 401 && !signal?.aborted) session.end(error.message);
  throw new ApiError(error.code, error.message);
}

/** @returns {never} */
function brokenOff() {
  throw new ApiError("unreachable", "no complete reply came: try again, or open the console on another node");
}

/**
 * SQL sends a 64-bit integer as a JSON number, which JavaScript would round.
 * @type {(key: string, value: unknown, context?: { source: string }) => unknown}
 */
function keepDigits(_key, value, context) {
  if (!Number.isInteger(value) || Number.isSafeInteger(value)) return value;
  if (context) return context.source;
  throw new ApiError("limit", "this browser would round a number in the answer: cast it to numeric, or export it");
}
