// For admins: what each group may do, who is signed in, and the users who have tokens.

import { ApiError, get } from "./api.js";
import { readToChange } from "./changes.js";
import { confirmation } from "./confirmation.js";
import { button, card, field, fill, form, h, nameInput, submitButton } from "./dom.js";
import { capital, moment, visible } from "./format.js";
import { reload } from "./route.js";
import { empty, load, notice, withdrawOnEdit } from "./states.js";
import { table } from "./table.js";
import { text } from "./values.js";

/** @typedef {{ issuer: string, revocation_seconds: number, groups: Record<string, Omit<Me, "name">> }} Settings */
/** @typedef {{ name: string, groups: string[], confirmed: string, expires: string }} Session */
/** @typedef {import("./changes.js").Change} Change */
/** @typedef {{ role: string, funds: string[] | null }} Rights */

/** @type {Page} */
export function accessPage(main, _params, page) {
  const content = h("div");
  fill(main, h("h1", {}, "Who has access"), content);
  load(content, page, async (signal) => {
    const unlessOff = (/** @type {unknown} */ error) =>
      error instanceof ApiError && error.code === "not_found" ? null : Promise.reject(error);
    /** @type {[any, any, any, { funds: { fund: string }[] }]} */
    const [settings, sessions, users, { funds }] = await Promise.all([
      readToChange("sign-in", signal).catch(unlessOff),
      readToChange("sessions", signal),
      readToChange("users", signal),
      get("funds", { signal }),
    ]);
    const registered = new Set(funds.map(({ fund }) => fund));
    const off = card("Groups", empty("Sign-in is off. “ledgerproof sign-in set” names an identity provider."));
    const ofFirm = settings ? [groupsCard(settings, registered, page), sessionsCard(sessions, page)] : [off];
    return h("div", { class: "sections" }, ...ofFirm, usersCard(users, registered, page));
  });
}

/** @type {(title: string, actions: (row: Me) => Child) => Column<Me>[]} */
const rightsColumns = (title, actions) => [
  { title, cell: ({ name }) => text(name) },
  { title: "Role", cell: ({ role }) => capital(role) },
  {
    title: "Funds",
    cell: ({ funds }) => (funds?.length ? text(funds.join(", ")) : h("i", {}, funds ? "No fund" : "Every fund")),
  },
  { title: "Change", cell: actions },
];

/** @param {string[] | null} funds */
function fundsFields(funds) {
  const [list, every] = [h("textarea", { rows: 4 }), h("input", { type: "checkbox", checked: !funds })];
  const show = () => (list.disabled = every.checked);
  list.value = funds?.join("\n") ?? "";
  every.addEventListener("input", show);
  show();
  const names = () => list.value.split("\n").map((name) => name.trim());
  return {
    elements: [field("Funds, one on each line", list), h("label", { class: "check" }, every, "Every fund")],
    value: () => (every.checked ? null : names().filter(Boolean)),
  };
}

/** The fields of a role, and of an analyst's funds. */
function rightsFields(/** @type {Omit<Me, "name">} */ rights) {
  const role = h("select", {}, ...["analyst", "admin"].map((value) => h("option", { value }, capital(value))));
  const funds = fundsFields(rights.role === "admin" ? [] : rights.funds);
  const show = () => funds.elements.forEach((element) => (element.hidden = role.value === "admin"));
  role.value = rights.role;
  role.addEventListener("input", show);
  show();
  return {
    elements: [field("Role", role), ...funds.elements],
    value: () => ({ role: role.value, funds: role.value === "admin" ? null : funds.value() }),
  };
}

/** The place of a form, and that of its outcome. A question that is asked there lapses when the form is edited or replaced. */
function editing() {
  const outcome = h("div");
  const editor = withdrawOnEdit(h("div"), outcome);
  const open = (/** @type {Child[]} */ ...content) => (fill(outcome), fill(editor, ...content));
  return { editor, outcome, open };
}

/** @type {(rights: Rights) => string} */
const inWords = ({ role, funds }) =>
  `${role}, with ${funds ? funds.map((fund) => `“${visible(fund)}”`).join(", ") || "no fund" : "every fund"}`;

/** @type {(rights: Rights, earlier: Rights | null, registered: Set<string>) => Child[]} */
function rightsDetails(rights, earlier, registered) {
  const unknown = (rights.funds ?? []).filter((fund) => !registered.has(fund)).map((fund) => `“${visible(fund)}”`);
  const effect = " Such a name gives access to whichever fund is registered under it later.";
  return [
    earlier && `Until now: ${inWords(earlier)}.`,
    `From now on: ${inWords(rights)}.`,
    unknown.length > 0 && h("p", {}, h("strong", {}, `No fund is named ${unknown.join(" or ")}.`), effect),
  ];
}

/** @type {(read: [Settings, Change], registered: Set<string>, page: AbortSignal) => HTMLElement} */
function groupsCard([settings, change], registered, page) {
  const { editor, outcome, open } = editing();
  /** @type {(name: string, rights?: Rights) => Promise<Child>} */
  const put = (name, rights) =>
    change("sign-in", {
      method: "PUT",
      body: JSON.stringify({ ...settings, groups: { ...settings.groups, [name]: rights } }),
    });

  function askToRemove(/** @type {string} */ name) {
    const [question, details] = [`Remove the group “${visible(name)}”?`, ["Its members lose what it gave them."]];
    fill(outcome, confirmation(page, { question, details, label: "Remove it", act: () => put(name) }));
  }

  function edit(/** @type {Me} */ group) {
    const [name, chosen, isNew] = [nameInput(), rightsFields(group), group.name === ""];
    [name.value, name.readOnly] = [group.name, !isNew];
    function ask() {
      const [named, rights] = [group.name || name.value.trim(), chosen.value()];
      if (isNew && rows.some((row) => row.name.trim() === named))
        return notice("bad", `The group “${visible(named)}” exists`, "To change it, choose its Edit.");
      return confirmation(page, {
        question: `Give the group “${visible(named)}” these rights?`,
        details: rightsDetails(rights, isNew ? null : group, registered),
        label: "Give these rights",
        act: () => put(named, rights),
      });
    }
    const remove = !isNew && button("Remove this group", () => askToRemove(group.name));
    const fields = [field("Group", name), ...chosen.elements];
    open(form("controls", () => fill(outcome, ask()), ...fields, submitButton("Save"), remove));
    name.focus();
  }

  const rows = Object.entries(settings.groups).map(([name, rights]) => ({ name, ...rights }));
  const columns = rightsColumns("Group", (group) => button("Edit", () => edit(group)));
  const promise = `Whoever ${settings.issuer} disables loses access within ${settings.revocation_seconds} seconds.`;
  const add = button("Add a group", () => edit({ name: "", role: "analyst", funds: [] }));
  const list = table("groups", columns, rows);
  return card("Groups", h("p", { class: "muted" }, promise), list, h("div", {}, add), editor, outcome);
}

/** @type {(read: [{ sessions: Session[] }, Change], page: AbortSignal) => HTMLElement} */
function sessionsCard([{ sessions }, change], page) {
  const outcome = h("div");
  const ask = (/** @type {string} */ name) =>
    confirmation(page, {
      question: `Sign “${visible(name)}” out?`,
      details: ["All their sessions end at once, with whatever they have under way. They can sign in again."],
      label: "Sign them out",
      act: () => change(`sessions/${encodeURIComponent(name)}`, { method: "DELETE" }),
    });
  /** @type {Column<Session>[]} */
  const columns = [
    { title: "Person", cell: ({ name }) => text(name) },
    { title: "Groups", cell: ({ groups }) => text(groups.join(", ")) },
    { title: "Last confirmed", cell: ({ confirmed }) => moment(confirmed) },
    { title: "Until", cell: ({ expires }) => moment(expires) },
    { title: "Change", cell: ({ name }) => button("Sign out", () => fill(outcome, ask(name))) },
  ];
  const list = sessions.length ? table("sessions", columns, sessions) : empty("Nobody is signed in.");
  return card("Signed in", list, outcome);
}

/** @type {(read: [{ users: Me[] }, Change], registered: Set<string>, page: AbortSignal) => HTMLElement} */
function usersCard([{ users }, change], registered, page) {
  const { editor, outcome, open } = editing();
  const pathOf = (/** @type {string} */ name) => `users/${encodeURIComponent(name)}`;

  function edit(/** @type {Me} */ user) {
    const chosen = fundsFields(user.funds);
    function ask() {
      const funds = chosen.value();
      return confirmation(page, {
        question: `Give the user “${visible(user.name)}” these rights?`,
        details: rightsDetails({ role: user.role, funds }, user, registered),
        label: "Give these rights",
        act: () => change(`${pathOf(user.name)}/funds`, { method: "PUT", body: JSON.stringify({ funds }) }),
      });
    }
    const controls = form("controls", () => fill(outcome, ask()), ...chosen.elements, submitButton("Save"));
    open(h("p", {}, `${visible(user.name)} keeps the same token.`), controls).scrollIntoView();
  }

  function add() {
    const [name, chosen] = [nameInput(), rightsFields({ role: "analyst", funds: [] })];
    async function showToken(/** @type {Blob} */ reply) {
      const { name, token } = JSON.parse(await reply.text());
      fill(editor);
      const headline = `This is the token of ${visible(name)}, and is shown only once`;
      return notice("good", headline, h("pre", { "aria-label": "Token" }, token), button("Done", reload));
    }
    function ask() {
      const [named, rights] = [name.value.trim(), chosen.value()];
      const listed = users.find((user) => user.name.toLowerCase() === named.toLowerCase());
      const advice = "Edit changes an analyst’s funds. For a new token or role, remove the user first.";
      if (listed) return notice("bad", `The user “${visible(listed.name)}” exists`, advice);
      const body = JSON.stringify({ ...rights, replace: false });
      return confirmation(page, {
        question: `Add the user “${visible(named)}”?`,
        details: rightsDetails(rights, null, registered),
        label: "Add them",
        act: () => change(pathOf(named), { method: "PUT", body }, showToken),
      });
    }
    open(form("controls", () => fill(outcome, ask()), field("User", name), ...chosen.elements, submitButton("Add")));
    name.focus();
  }

  function askToRemove(/** @type {Me} */ user) {
    const asking = confirmation(page, {
      question: `Remove the user “${visible(user.name)}”?`,
      details: [`Until now: ${inWords(user)}.`, "Their token stops working at once."],
      label: "Remove them",
      act: () => change(pathOf(user.name), { method: "DELETE" }),
    });
    open();
    fill(outcome, asking);
  }

  const columns = [
    ...rightsColumns("User", (user) => user.role === "analyst" && button("Edit", () => edit(user))),
    { title: "Remove", cell: (/** @type {Me} */ user) => button("Remove", () => askToRemove(user)) },
  ];
  return card(
    "Users with tokens",
    table("users", columns, users),
    h("div", {}, button("Add a user", add)),
    editor,
    outcome,
  );
}
