// Saves and prints the certificate of the answer on the screen.

import { get, getFile } from "./api.js";
import { pinned } from "./bound.js";
import { addressOf, button, h, save } from "./dom.js";
import { fileName } from "./export.js";
import { load, notice } from "./states.js";

/** A certificate names its log within this many bytes of its start. All of a giant fund's would freeze the tab. */
const HEAD_BYTES = 4096;

/** The page of a larger certificate would freeze it too. */
const MAX_PRINTED_BYTES = 8 << 20;

/**
 * @param {Stamp} stamp The answer's bound, which the certificate gets too.
 * @param {string} kind
 * @param {{ path?: string, params: Params, body?: BodyInit, signal: AbortSignal, token?: string }} order `token` is the only one shown.
 * @returns {{ buttons: HTMLElement, outcome: HTMLElement }}
 */
export function certificateTools(stamp, kind, { path = "certificate", params, body, signal: page, token }) {
  const outcome = h("div", { class: "outcome" });
  if (!stamp.certified)
    return { buttons: h("span", { class: "muted" }, "Provisional answers have no certificate."), outcome };
  const name = fileName(`${params.fund ?? params.wallet ?? "all-funds"}-${kind}-${stamp.block}.json`);
  // A date always gives the same certified block, and the certificate then states it. A period has its own.
  const at = params.at ?? (params.period ? undefined : stamp.block);
  const order = { ...params, ...pinned(stamp), at, so_far: undefined };

  /** @type {{ file: Blob, logSize: number } | undefined} Issued once, so that the page is that of the saved file. */
  let issued;
  async function issue(/** @type {AbortSignal} */ signal) {
    if (issued) return issued;
    const file = await getFile(path, { params: order, body, signal });
    const [, logSize] = /"log":\s*{\s*"size":\s*(\d+)/.exec(await file.slice(0, HEAD_BYTES).text()) ?? [];
    return (issued = { file, logSize: Number(logSize) });
  }

  async function download(/** @type {AbortSignal} */ signal) {
    /** @type {{ chain_key: string, cluster_keys: string[] }} */
    const keys = await get("keys", { signal });
    save((await issue(signal)).file, name);
    const command = `ledgerproof verify ${name} --chain-key ${keys.chain_key} --cluster-key ${keys.cluster_keys.at(-1)}`;
    const advice = "Anyone can check it with no cluster. They should get the two keys from a source that they trust.";
    return notice("good", `Saved as ${name}`, advice, h("pre", {}, command));
  }

  async function print(/** @type {AbortSignal} */ signal) {
    const { file, logSize } = await issue(signal);
    if (file.size > MAX_PRINTED_BYTES)
      return notice(
        "warning",
        "It is too long to print from here",
        "Download it: “ledgerproof verify --html” draws its page.",
      );
    const asPage = { ...order, log_size: logSize, format: "html" };
    const printable = await getFile(path, { params: asPage, body, signal });
    const tab = open(addressOf(printable));
    tab?.addEventListener("load", () => tab.print());
    if (tab) return null;
    save(printable, name.replace(/json$/, "html"));
    return notice("warning", "The browser refused a new tab", "The page was saved instead: open the file to print it.");
  }

  const buttons = h(
    "div",
    { class: "buttons" },
    token
      ? h("span", { class: "muted" }, "The certificate covers every token, not only this one.")
      : h("span", { class: "muted while-searched" }, "The certificate covers every token, whatever the search."),
    button("Download certificate", () => load(outcome, page, download)),
    button("Print certificate", () => load(outcome, page, print)),
  );
  return { buttons, outcome };
}
