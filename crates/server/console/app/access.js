// For admins: what each group may do, who is signed in, and the users who have tokens.

import { ApiError, get } from "./api.js";
import { changesFromNow } from "./changes.js";
import { button, card, field, fill, form, h, submitButton } from "./dom.js";
import { capital, moment, visible } from "./format.js";
import { reload } from "./route.js";
import { confirm, empty, load, notice } from "./states.js";
import { table } from "./table.js";
import { text } from "./values.js";

/** @typedef {{ issuer: string, revocation_seconds: number, groups: Record<string, Omit<Me, "name">> }} Settings */
/** @typedef {{ name: string, groups: string[], confirmed: string, expires: string }} Session */
/** @typedef {(outcome: Element, method: string, path: string, body?: object, done?: (reply: Blob) => Promise<Child>) => Promise<void>} Send */

/** @type {Page} */
export function accessPage(main, _params, page) {
  const content = h("div");
  fill(main, h("h1", {}, "Who has access"), content);
  load(content, page, async (signal) => {
    const change = await changesFromNow(signal);
    /** @type {Send} */
    const send = (outcome, method, path, body, done = async () => void reload()) =>
      load(outcome, page, () => change(path, { method, body: JSON.stringify(body) }, done));
    const unlessOff = (/** @type {unknown} */ error) =>
      error instanceof ApiError && error.code === "not_found" ? null : Promise.reject(error);
    /** @type {[any, { sessions: Session[] }, { users: Me[] }, { funds: { fund: string }[] }]} */
    const [settings, { sessions }, { users }, { funds }] = await Promise.all([
      get("sign-in", { signal }).catch(unlessOff),
      get("sessions", { signal }),
      get("users", { signal }),
      get("funds", { signal }),
    ]);
    const registered = new Set(funds.map(({ fund }) => fund));
    const off = card("Groups", empty("Sign-in is off. “ledgerproof sign-in set” names an identity provider."));
    const ofFirm = settings ? [groupsCard(settings, registered, send), sessionsCard(sessions, send)] : [off];
    return h("div", { class: "sections" }, ...ofFirm, usersCard(users, registered, send));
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
  const editor = h("div", { input: () => fill(outcome) });
  const open = (/** @type {Child[]} */ ...content) => (fill(outcome), fill(editor, ...content));
  return { editor, outcome, open };
}

/** @type {(funds: string[] | null, registered: Set<string>, outcome: Element, save: () => unknown) => unknown} */
function saveOrAsk(funds, registered, outcome, save) {
  const unknown = (funds ?? []).filter((fund) => !registered.has(fund)).map((fund) => `“${visible(fund)}”`);
  if (!unknown.length) return save();
  const effect = "Such a name gives access to whichever fund is registered under it later.";
  return fill(outcome, confirm(`No fund is named ${unknown.join(" or ")}`, "Save all the same", save, effect));
}

/** @type {(settings: Settings, registered: Set<string>, send: Send) => HTMLElement} */
function groupsCard(settings, registered, send) {
  const { editor, outcome, open } = editing();
  /** @type {(name: string, rights?: Omit<Me, "name">) => Promise<void>} */
  const put = (name, rights) =>
    send(outcome, "PUT", "sign-in", { ...settings, groups: { ...settings.groups, [name]: rights } });

  function edit(/** @type {Me} */ group) {
    const name = h("input", { required: true, value: group.name, readonly: group.name !== "" });
    const chosen = rightsFields(group);
    function save() {
      const named = group.name || name.value.trim();
      if (!group.name && rows.some((row) => row.name.trim() === named))
        return fill(outcome, notice("bad", `The group “${visible(named)}” exists`, "To change it, choose its Edit."));
      const rights = chosen.value();
      return saveOrAsk(rights.funds, registered, outcome, () => put(named, rights));
    }
    const [question, effect] = [`Remove the group “${visible(group.name)}”?`, "Its members lose what it gave them."];
    const askToRemove = () =>
      fill(
        outcome,
        confirm(question, "Remove it", () => put(group.name), effect),
      );
    const remove = group.name !== "" && button("Remove this group", askToRemove);
    const fields = [field("Group", name), ...chosen.elements];
    open(form("controls", save, ...fields, submitButton("Save"), remove));
    name.focus();
  }

  const rows = Object.entries(settings.groups).map(([name, rights]) => ({ name, ...rights }));
  const columns = rightsColumns("Group", (group) => button("Edit", () => edit(group)));
  const promise = `Whoever ${settings.issuer} disables loses access within ${settings.revocation_seconds} seconds.`;
  const add = button("Add a group", () => edit({ name: "", role: "analyst", funds: [] }));
  const list = table("groups", columns, rows);
  return card("Groups", h("p", { class: "muted" }, promise), list, h("div", {}, add), editor, outcome);
}

/** @type {(sessions: Session[], send: Send) => HTMLElement} */
function sessionsCard(sessions, send) {
  const outcome = h("div");
  const end = (/** @type {string} */ name) => send(outcome, "DELETE", `sessions/${encodeURIComponent(name)}`);
  /** @type {Column<Session>[]} */
  const columns = [
    { title: "Person", cell: ({ name }) => text(name) },
    { title: "Groups", cell: ({ groups }) => text(groups.join(", ")) },
    { title: "Last confirmed", cell: ({ confirmed }) => moment(confirmed) },
    { title: "Until", cell: ({ expires }) => moment(expires) },
    { title: "Change", cell: ({ name }) => button("Sign out", () => end(name)) },
  ];
  const list = sessions.length ? table("sessions", columns, sessions) : empty("Nobody is signed in.");
  return card("Signed in", outcome, list);
}

/** @type {(users: Me[], registered: Set<string>, send: Send) => HTMLElement} */
function usersCard(users, registered, send) {
  const { editor, outcome, open } = editing();
  function edit(/** @type {Me} */ { name, funds: earlier }) {
    const funds = fundsFields(earlier);
    const put = () => send(outcome, "PUT", `users/${encodeURIComponent(name)}/funds`, { funds: funds.value() });
    const save = () => saveOrAsk(funds.value(), registered, outcome, put);
    const controls = form("controls", save, ...funds.elements, submitButton("Save"));
    open(h("p", {}, `${visible(name)} keeps the same token.`), controls).scrollIntoView();
  }

  function add() {
    const [name, chosen] = [
      h("input", { required: true, autocomplete: "off" }),
      rightsFields({ role: "analyst", funds: [] }),
    ];
    async function showToken(/** @type {Blob} */ reply) {
      const { name, token } = JSON.parse(await reply.text());
      fill(editor);
      const headline = `This is the token of ${visible(name)}, and is shown only once`;
      return notice("good", headline, h("pre", { "aria-label": "Token" }, token), button("Done", reload));
    }
    function save() {
      const [path, user] = [`users/${encodeURIComponent(name.value.trim())}`, { ...chosen.value(), replace: false }];
      return saveOrAsk(user.funds, registered, outcome, () => send(outcome, "PUT", path, user, showToken));
    }
    open(form("controls", save, field("User", name), ...chosen.elements, submitButton("Add")));
    name.focus();
  }

  function askToRemove(/** @type {Me} */ { name }) {
    const remove = () => send(outcome, "DELETE", `users/${encodeURIComponent(name)}`);
    open();
    fill(
      outcome,
      confirm(`Remove the user “${visible(name)}”?`, "Remove them", remove, "Their token stops working at once."),
    ).scrollIntoView();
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
