// Calls to the node that served the page, with the user's token.

import { queryString, reload } from "./route.js";

/** The largest reply that is parsed. More would freeze the tab. */
const MAX_JSON_BYTES = 64 << 20;

/** While a reply is awaited, the node is asked this often for a sign of life. A slow answer needs no time limit. */
const PROBE_INTERVAL_MS = 2000;
const PROBE_TIMEOUT_MS = 6000;

/** The last line of a stream that failed midway. */
const FAILURE_LINE = /"INCOMPLETE_EXPORT: ([^"\n]*) \[(\w+)\]\n$/;
const FAILURE_LINE_BYTES = 32 << 10;

export class ApiError extends Error {
  /**
   * @param {string} code One of the API's, or the console's `unreachable`, `broken` or `changed`.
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
  /** A sign-in also ends on the cluster. */
  logOut() {
    fetch("/v1/logout", { method: "POST", headers: authorization(), keepalive: true }).catch(() => {});
    session.end();
  },
};

const authorization = () => ({ authorization: `Bearer ${encodeURI(session.token() ?? "")}` });

/** @typedef {{ params?: Params, body?: BodyInit, signal?: AbortSignal, method?: string, revision?: string, changeId?: string }} Options */

/** @type {(path: string, options: Options) => Promise<Blob>} */
export const getFile = (path, options) => call(path, options, (response) => response.blob());

/** @type {(path: string, options: Options) => Promise<[Blob, Headers]>} */
export const getFileWithHeaders = (path, options) =>
  call(path, options, async (response) => [await response.blob(), response.headers]);

/** @type {<Reply>(path: string, options: Options) => Promise<Reply>} */
export const get = (path, options) => call(path, options, readJson);

/** @type {<Reply>(path: string, options: Options) => Promise<[Reply, Headers]>} */
export const getWithHeaders = (path, options) =>
  call(path, options, async (response) => [await readJson(response), response.headers]);

/** @type {(response: Response) => Promise<any>} */
async function readJson({ body, headers, url }) {
  const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  // What a broken stream did bring is no JSON, and may say why.
  for (let part; (part = (await reader?.read().catch(() => null))?.value) !== undefined;) {
    text += part;
    if (Math.max(text.length, Number(headers.get("content-length"))) > MAX_JSON_BYTES) {
      await reader?.cancel();
      const way = url.endsWith("/v1/sql") ? "export it" : "use the command line";
      throw new ApiError("limit", `the answer has more than ${MAX_JSON_BYTES >> 20} MiB: ask for less, or ${way}`);
    }
  }
  const [, reason, code] = FAILURE_LINE.exec(text.slice(-FAILURE_LINE_BYTES)) ?? [];
  if (code) throw new ApiError(code, reason);
  return JSON.parse(text, keepDigits);
}

/** A paused node accepts connections and says nothing. */
const isAlive = () =>
  fetch("/healthz", { cache: "no-store", signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) }).then(
    ({ ok }) => ok,
    () => false,
  );

/** @type {(waiting: AbortController) => Promise<void>} Ends the wait if the node falls silent. */
async function watch(waiting) {
  do await new Promise((resolve) => setTimeout(resolve, PROBE_INTERVAL_MS));
  while (!waiting.signal.aborted && (await isAlive()));
  waiting.abort();
}

/** @type {<Reply>(path: string, options: Options, read: (response: Response) => Promise<Reply>) => Promise<Reply>} */
async function call(path, { params = {}, body, signal: wanted, method, revision, changeId }, read) {
  const waiting = new AbortController();
  const signal = AbortSignal.any([waiting.signal, wanted ?? waiting.signal]);
  const headers = {
    ...authorization(),
    ...(revision && { "ledger-revision": revision }),
    ...(changeId && { "change-id": changeId }),
  };
  const request = { method: method ?? (body === undefined ? "GET" : "POST"), headers, body, signal };
  watch(waiting);
  try {
    const response = await fetch(`/v1/${path}${queryString(params)}`, { ...request, cache: "no-store" });
    if (response.ok) return await read(response);
    const otherReply = () => ({ error: { code: "unavailable", message: `the reply was HTTP ${response.status}` } });
    const { error } = await response.json().catch(otherReply);
    if (response.status === 401 && !signal.aborted) session.end(error.message);
    throw new ApiError(error.code, error.message);
  } catch (error) {
    if (error instanceof ApiError) throw error;
    if (signal.aborted || !(await isAlive()))
      throw new ApiError("unreachable", "no complete reply came: try again, or open the console on another node");
    throw new ApiError("broken", "the node is up, but the connection broke or the browser could not hold the reply");
  } finally {
    waiting.abort();
  }
}

/**
 * SQL sends 64-bit integers and variances as JSON numbers. One that JavaScript would write otherwise stays text.
 * @type {(key: string, value: unknown, context?: { source: string }) => unknown}
 */
function keepDigits(_key, value, context) {
  if (typeof value !== "number") return value;
  if (context) return context.source === String(value) ? value : context.source;
  if (Number.isSafeInteger(value) || (Number(value.toPrecision(15)) === value && Math.abs(value) < 1e15)) return value;
  throw new ApiError("limit", "this browser would round a number in the answer: cast it to text, or export it");
}
