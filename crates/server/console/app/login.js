// The page that asks for a token, or sends the person to their firm's identity provider and takes them back.

import { get, session } from "./api.js";
import { button, field, fill, form, h, submitButton } from "./dom.js";
import { sentence } from "./format.js";
import { reload } from "./route.js";
import { load, loading, notice } from "./states.js";

const REDIRECT_URI = `${location.origin}/`;

/** @type {(main: HTMLElement, page: AbortSignal) => void} */
export function loginPage(main, page) {
  const token = h("input", { type: "password", required: true, autocomplete: "current-password" });
  const [firm, submit] = [h("div", { class: "sections", hidden: true }), submitButton("Log in")];
  const card = form(
    "card login",
    () => (session.begin(token.value.trim()), reload()),
    h("h1", {}, "Log in"),
    session.refusal && notice("bad", "You are not logged in", sentence(session.refusal)),
    firm,
    h("p", { class: "muted" }, "An admin can give you a token. It is kept until you log out or close this tab."),
    field("Access token", token),
    submit,
  );
  fill(main, card);
  token.focus();

  function offer(/** @type {{ issuer: string | null }} */ { issuer }) {
    if (!issuer) return;
    const outcome = h("div");
    const signIn = button(`Sign in at ${new URL(issuer).host}`, () => load(outcome, page, depart));
    [signIn.className, submit.className] = ["primary", ""];
    fill(firm, signIn, outcome).hidden = false;
  }
  // A token can be tried even if this fails, and its refusal then says why.
  get("login", { signal: page }).then(offer, () => {});
}

/** @type {(signal: AbortSignal) => Promise<Child>} */
async function depart(signal) {
  /** @type {{ url: string, state: string, verifier: string }} */
  const { url, state, verifier } = await get("login", { body: JSON.stringify({ redirect_uri: REDIRECT_URI }), signal });
  sessionStorage.setItem("departure", JSON.stringify({ state, verifier, hash: location.hash }));
  location.assign(url);
  return null;
}

/** If the provider has sent the browser here, ends the sign-in and goes back to the page that was asked for. */
export async function finishSignIn() {
  const returned = Object.fromEntries(new URLSearchParams(location.search));
  if (!returned.state) return;
  const { state, verifier, hash = "" } = JSON.parse(sessionStorage.getItem("departure") ?? "{}");
  sessionStorage.removeItem("departure");
  history.replaceState(null, "", `/${hash}`);
  fill(document.body, loading("Signing in…"));
  try {
    // Any page can send the browser here, with the code of someone else's account.
    if (returned.state !== state) throw new Error("that sign-in was not begun in this tab");
    if (!returned.code) throw new Error(`the identity provider says: ${returned.error_description ?? returned.error}`);
    const body = JSON.stringify({ code: returned.code, verifier, redirect_uri: REDIRECT_URI });
    session.begin(/** @type {{ token: string }} */ (await get("login/finish", { body })).token);
  } catch (error) {
    session.refusal = /** @type {Error} */ (error).message;
  }
}
