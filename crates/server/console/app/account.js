// Who the user is, and their short-lived passwords for PostgreSQL.

import { get } from "./api.js";
import { card, field, figures, fill, form, h, submitButton } from "./dom.js";
import { capital, moment, plural } from "./format.js";
import { href } from "./route.js";
import { load, notice } from "./states.js";
import { text } from "./values.js";

const LIFETIMES = { 15: "15 minutes", 60: "1 hour", 480: "8 hours" };

/** @type {Page} */
export function accountPage(main, _params, page) {
  const [who, made] = [h("div"), h("div")];
  const options = Object.entries(LIFETIMES).map(([value, name]) => h("option", { value }, name));
  const minutes = h("select", {}, ...options);
  minutes.value = "60";
  const make = () => load(made, page, (signal) => password(minutes.value, signal));
  const passwords = card(
    "A password for PostgreSQL",
    h("p", { class: "muted" }, "For psql, a notebook or a BI tool. It can ask what you can, and change nothing."),
    form("controls", make, field("Lasts", minutes), submitButton("Make a password")),
    made,
  );
  fill(main, h("h1", {}, "Your account"), who, passwords);
  load(who, page, async (signal) => describe(await get("me", { signal })));
}

/** @type {(me: Me) => Child} */
function describe({ name, role, funds, expires }) {
  return h(
    "div",
    { class: "sections" },
    figures(
      ["Name", text(name), expires && `Signed in until ${moment(expires)}`],
      ["Role", capital(role)],
      ["May see", h("a", { href: href("funds") }, funds ? plural(funds.length, "fund") : "Every fund")],
    ),
    role === "admin" && h("a", { href: href("access") }, "Who has access →"),
  );
}

/** @type {(minutes: string, signal: AbortSignal) => Promise<Child>} */
async function password(minutes, signal) {
  /** @type {{ name: string, token: string, expires: string }} */
  const { name, token, expires } = await get("password", { params: { minutes }, body: "", signal });
  return notice(
    "good",
    `It lasts until ${moment(expires)}, and is shown only once`,
    h("p", {}, "Connect as the user ", text(name), " with this password:"),
    h("pre", { "aria-label": "Password" }, token),
  );
}
