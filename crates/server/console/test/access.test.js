// No right is replaced, misspelt or removed without the admin's word.

import assert from "node:assert/strict";
import { after, beforeEach, test } from "node:test";
import { demo, page, user } from "./known.js";
import { CLIENT, startProvider } from "./provider.js";

const firm = await startProvider(`${demo.url}/`);
after(firm.stop);

const GROUPS = { north: { role: "analyst", funds: ["known"] }, platform: { role: "admin", funds: null } };
const groups = async () => (await demo.api("sign-in")).groups;
const funds = page.getByLabel("Funds, one on each line");
const edit = (/** @type {string} */ name) =>
  page.getByRole("row", { name }).getByRole("button", { name: "Edit" }).click();

await demo.api("users/clerk", JSON.stringify(GROUPS.north), "PUT");
beforeEach(async () => {
  const { client_id, client_secret } = CLIENT;
  await demo.api("sign-in", JSON.stringify({ issuer: firm.issuer, client_id, client_secret, groups: GROUPS }), "PUT");
  await user.visit("/access");
  await page.reload();
});

test("adding a group never replaces one", async () => {
  for (const name of ["platform", "north "]) {
    await user.press("Add a group");
    await page.getByLabel("Group", { exact: true }).fill(name);
    await user.press("Save");
    await user.sees(`The group “${name.trim()}” exists`);
  }
  await page.getByLabel("Group", { exact: true }).fill(" south ");
  await user.press("Save");
  await user.press("Give these rights");
  await page.getByRole("row", { name: "south" }).waitFor();
  assert.deepEqual(await groups(), { ...GROUPS, south: { role: "analyst", funds: [] } });
});

test("a fund that is not registered is saved only once that is confirmed", async () => {
  for (const name of ["north", "clerk"]) {
    await edit(name);
    await funds.fill("known, wide");
    await user.press("Save");
    await user.sees("No fund is named “known, wide”");
    await user.press("Give these rights");
    await page.getByRole("row", { name }).getByText("known, wide").waitFor();
  }
});

test("a group is removed only once that is confirmed", async () => {
  await edit("north");
  await user.press("Remove this group");
  await user.sees("Remove the group “north”?");
  assert.deepEqual(await groups(), GROUPS);
  await user.press("Remove it");
  await page.getByRole("row", { name: "north" }).waitFor({ state: "detached" });
  assert.deepEqual(Object.keys(await groups()), ["platform"]);
});

test("a user is added with a token that works, replaces nobody, and is removed only once that is confirmed", async () => {
  const status = async (/** @type {string} */ token) =>
    (await fetch(`${demo.url}/v1/me`, { headers: { authorization: `Bearer ${token}` } })).status;
  const name = page.getByLabel("User", { exact: true });
  await user.press("Add a user");
  await name.fill("clerk");
  await user.press("Add");
  await page.getByRole("alert").getByText("clerk").waitFor();
  await name.fill("junior");
  await user.press("Add");
  await user.press("Add them");
  const token = await page.getByLabel("Token", { exact: true }).innerText();
  await user.press("Done");
  const row = page.getByRole("row", { name: "junior" });
  await row.getByText("No fund").waitFor();
  await row.getByRole("button", { name: "Remove" }).click();
  await user.sees("Remove the user “junior”?");
  assert.equal(await status(token), 200);
  await user.press("Remove them");
  await row.waitFor({ state: "detached" });
  assert.equal(await status(token), 401);
});

test("an analyst is shown no form that imports or removes funds", async () => {
  const { token } = await demo.api("users/reader", JSON.stringify(GROUPS.north), "PUT");
  await user.visit(`token=${token}`);
  await user.visit("/import");
  await user.sees("Only an admin can import or remove funds");
  assert.equal(await page.locator("main form").count(), 0);
  await user.visit(`token=${demo.token}`);
});

test("a change that another admin's came before says so, and not that the cluster is down", async () => {
  await edit("clerk");
  await funds.fill("known");
  await demo.api("users/clerk/funds", JSON.stringify({ funds: ["wide"] }), "PUT");
  await user.press("Save");
  await user.press("Give these rights");
  await user.sees("Another admin’s change came first");
});
