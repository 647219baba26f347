// The box that takes any address or a transaction's hash.

import { form, h } from "./dom.js";
import { current, go } from "./route.js";

export const isHash = (/** @type {string} */ text) => /^0x[0-9a-f]{64}$/.test(text);

export function findForm() {
  const input = h("input", {
    required: true,
    pattern: "\\s*(0[xX])?([0-9a-fA-F]{40}|[0-9a-fA-F]{64})\\s*",
    title: "An address has 40 hex digits, and a transaction’s hash 64",
    placeholder: "Address or transaction hash",
    "aria-label": "Find an address or a transaction",
    autocomplete: "off",
    spellcheck: "false",
  });
  function find() {
    // An address keeps its capitals, which are its checksum.
    const sought = input.value.trim().replace(/^(0x)?/i, "0x");
    const { at, zone, period } = Object.fromEntries(current().params);
    // A transaction is sought in all history, unless a closed period gives its lists.
    if (isHash(sought.toLowerCase())) go("transaction", { hash: sought.toLowerCase(), period });
    else go("wallet", { wallet: sought, at, zone, period });
  }
  return form("find", find, input);
}
