// Chooses a file that may be corrected and saved again.
//
// A browser refuses to read an input's file once that has changed. Where it gives a handle, the file is read anew.
// Elsewhere it must be chosen again, so the dialog opens by itself.

import { ApiError } from "./api.js";
import { h } from "./dom.js";

/** @param {string} accept */
export function filePicker(accept) {
  /** @type {FileSystemFileHandle | undefined} */
  let handle;
  /** Whether a form waits for the file to be chosen again. */
  let isAwaited = false;
  const input = h("input", { type: "file", required: true, accept });

  input.addEventListener("change", () => {
    handle = undefined;
    if (isAwaited) input.form?.requestSubmit();
    isAwaited = false;
  });
  input.addEventListener("click", async (event) => {
    if (!window.showOpenFilePicker) return;
    event.preventDefault();
    const [picked] = await window.showOpenFilePicker().catch(() => []);
    if (!picked) return;
    const chosen = new DataTransfer();
    chosen.items.add(await picked.getFile());
    input.files = chosen.files;
    for (const type of ["input", "change"]) input.dispatchEvent(new Event(type, { bubbles: true }));
    handle = picked;
  });

  /** @returns {Promise<File | undefined>} A copy of the file as it is now, if the browser gives it. */
  async function copy() {
    try {
      const file = (await handle?.getFile()) ?? input.files?.[0];
      return file && new File([await file.arrayBuffer()], file.name);
    } catch {
      return undefined;
    }
  }

  /** @type {(earlier: File) => Promise<boolean>} Whether the file still has the bytes of a copy. */
  async function isStill(earlier) {
    const now = await copy();
    if (now?.size !== earlier.size) return false;
    const [a, b] = await Promise.all([now, earlier].map(async (file) => new Uint8Array(await file.arrayBuffer())));
    return a.every((byte, at) => byte === b[at]);
  }

  /** @returns {Promise<File>} Such a copy. */
  async function read() {
    const file = await copy();
    if (file) return file;
    input.value = "";
    [handle, isAwaited] = [undefined, true];
    input.click();
    throw new ApiError("changed", "this browser needs you to choose it again, and it is then read at once");
  }

  return { input, read, isStill };
}
