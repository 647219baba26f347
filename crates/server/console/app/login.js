// The page that asks for a token.

import { session } from "./api.js";
import { field, fill, form, h, submitButton } from "./dom.js";
import { sentence } from "./format.js";
import { reload } from "./route.js";
import { notice } from "./states.js";

/** @type {(main: HTMLElement) => void} */
export function loginPage(main) {
  const token = h("input", { type: "password", required: true, autocomplete: "current-password" });
  const logIn = () => (session.begin(token.value.trim()), reload());
  const page = form(
    "card login",
    logIn,
    h("h1", {}, "Log in"),
    h("p", { class: "muted" }, "An admin gives you your token. It is kept until you log out or close this tab."),
    session.refusal && notice("bad", "You are not logged in", sentence(session.refusal)),
    field("Access token", token),
    submitButton("Log in"),
  );
  fill(main, page);
  token.focus();
}
