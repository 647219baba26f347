// Chooses a file that may be corrected and saved again.
//
// A browser refuses to read an input's file once that has changed. Where it gives a handle, the file is read anew.
// Elsewhere it must be chosen again, so the dialog opens by itself.

import { ApiError } from "./api.js";
import { h } from "./dom.js";

/** @type {(file: File) => Promise<string>} */
const base64Of = (file) =>
  new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result).replace(/^.*,|^data:$/, ""));
    reader.onerror = () => reject(new ApiError("changed", `choose ${file.name} again`));
    reader.readAsDataURL(file);
  });

/**
 * An input whose files cannot be read is emptied, since a browser takes the same path for no new choice.
 * @type {(input: HTMLInputElement) => Promise<{ name: string, base64: string }[]>}
 */
export async function contentsOf(input) {
  try {
    return await Promise.all(
      [...(input.files ?? [])].map(async (it) => ({ name: it.name, base64: await base64Of(it) })),
    );
  } catch (error) {
    input.value = "";
    throw error;
  }
}

/** @param {string} accept */
export function filePicker(accept) {
  /** @type {FileSystemFileHandle | undefined} */
  let handle;
  /** @type {HTMLFormElement | null} The form that waits for the file to be chosen again. A later page has another. */
  let waiting = null;
  const input = h("input", { type: "file", required: true, accept });

  input.addEventListener("change", () => {
    handle = undefined;
    if (waiting === input.form) waiting?.requestSubmit();
    waiting = null;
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
    [handle, waiting] = [undefined, input.form];
    input.click();
    throw new ApiError("changed", "this browser needs you to choose it again, and it is then read at once");
  }

  return { input, read, isStill };
}
