// Nothing on the cluster changes but by one deliberate press, and then only as the question said.

import assert from "node:assert/strict";
import { utimesSync, writeFileSync } from "node:fs";
import { after, beforeEach, test } from "node:test";
import { until } from "./demo.js";
import { BOOKS, COLLECTOR, WALLET, books, demo, page, reconcile, user } from "./known.js";
import { CLIENT, startProvider } from "./provider.js";

const firm = await startProvider(`${demo.url}/`);
after(firm.stop);
await page.clock.install();

const RIGHTS = { role: "analyst", funds: ["known"] };
const { token: bob } = await demo.api("users/bob", JSON.stringify(RIGHTS), "PUT");

/** @type {string[]} The requests of this test that could change something. */
const changes = [];
page.on("request", (request) => {
  const asksOnly = /\/v1\/(sql|console\/|reconcile(?!.*[?&]save=)|funds.*dry_run)/.test(request.url());
  if (request.method() !== "GET" && !asksOnly) changes.push(request.url());
});
beforeEach(async () => {
  await user.logIn(demo.token);
  changes.length = 0;
});

/**
 * Tries on the button that `ask` brings up every press that nobody means, and then a double click that is meant.
 * The page's clock stands still meanwhile, so that a slow machine presses as early as a quick one.
 * @type {(label: string, ask: () => Promise<unknown>) => Promise<void>}
 */
async function confirmAfterSlips(label, ask) {
  const [{ clock, keyboard, mouse }, button] = [page, page.getByRole("button", { name: label, exact: true })];
  const before = changes.length;
  /** @type {(slip: string) => Promise<void>} */
  const stillAsks = async (slip) => assert.deepEqual([await button.count(), changes.length], [1, before], slip);
  await clock.pauseAt((await page.evaluate(() => Date.now())) + 600_000);
  try {
    await ask();
    await button.waitFor();
    await clock.runFor(50);
    await button.hover({ force: true });
    for (const ms of [80, 250, 500, 500]) {
      await clock.runFor(ms);
      await mouse.down().then(() => mouse.up());
      await stillAsks(`a click ${ms} ms after the last`);
    }
    await mouse.down();
    await clock.runFor(1000);
    await mouse.up();
    await stillAsks("a press that began too early");
    await mouse.down({ clickCount: 2 }).then(() => mouse.up({ clickCount: 2 }));
    await stillAsks("the second click of a slow double click");
    await button.evaluate((/** @type {HTMLElement} */ element) => element.click());
    await stillAsks("a click by a script");
    await page.locator("main").focus();
    await keyboard.down("Enter");
    await button.focus();
    await keyboard.down("Enter").then(() => keyboard.up("Enter"));
    await stillAsks("a key that is held down");
  } finally {
    await clock.resume();
  }
  await button.dblclick({ delay: 100 });
  await until("the change is sent", () => changes.length > before);
  await page.locator("main:not([inert])").waitFor();
  assert.equal(changes.length, before + 1);
}

const runs = async () =>
  (await demo.api("registers")).registers.map((/** @type {any} */ it) => `${it.register} ${it.runs}`);
const register = page.getByLabel("Save in the register");

test("a run is saved by its own question, once, and never by Reconcile or Enter", async () => {
  await reconcile(books(701));
  await user.sees("1 break");
  await page.getByRole("button", { name: "Reconcile" }).dblclick({ delay: 120 });
  await register.fill("Year");
  await confirmAfterSlips("Save the run", async () => {
    await register.press("Enter");
    await user.sees("books.csv, as it is compared below, at block 120 · fund list v");
    await user.sees("You have no register of this name yet");
  });
  await user.sees("Added: 1.");

  await user.follow("Breaks");
  await user.visit("/reconcile?at=120");
  await page
    .getByLabel("Books file")
    .setInputFiles({ name: "draft.csv", mimeType: "text/csv", buffer: Buffer.from(books(700)) });
  await page.getByLabel("Sheet").press("Enter");
  await user.sees("The books agree with the chain");
  assert.equal(await register.inputValue(), "");
  await register.fill("year");
  await register.press("Enter");
  await user.sees("It follows that register’s last run: Balances of block 120, saved by admin");
  await page.getByLabel("Columns to ignore").fill("note");
  assert.equal(await page.getByRole("button", { name: "Save the run" }).count(), 0);
  assert.deepEqual([await runs(), changes.length], [["Year 1"], 1]);
});

test("the end of a wait, and a file that is chosen again, save nothing", async () => {
  const refusal = { status: 409, json: { error: { code: "past_watermark", message: "block 120 is past W" } } };
  await page.route(/v1\/reconcile/, (route) => route.fulfill(refusal), { times: 1 });
  await reconcile(books(702));
  await user.press("Wait until it is");
  await user.sees("1 break");
  await register.fill("Ye");

  await page.evaluate(() => (window.showOpenFilePicker = undefined));
  writeFileSync(BOOKS, books(703));
  utimesSync(BOOKS, 0, 0);
  await Promise.all([page.waitForEvent("filechooser"), user.press("Reconcile")]);
  await user.sees("The file has changed");
  await user.follow("Breaks");
  await user.visit("/reconcile?at=120");
  await page.getByLabel("Books file").setInputFiles(BOOKS);
  assert.equal(await page.getByText("Choose a CSV or .xlsx file").count(), 1);
  assert.deepEqual(changes, []);
});

test("the run that is saved is the one on the screen, whatever has changed since", async () => {
  await demo.api("funds", `fund,wallet\nmoving,${WALLET}`);
  const [{ time }] = (await demo.api("movements?fund=moving&at=50")).movements;
  for (const [path, text, earlier] of [
    ["/reconcile", books(701).replace("known", "moving"), "at=110"],
    ["/reconcile?transactions=true", `fund,date,token,amount\nmoving,${time},KEPT,7.5`, "at=110&until=115"],
  ]) {
    // As if W had been lower when the books were compared.
    await page.route(
      /v1\/reconcile/,
      (route) => route.continue({ url: `${route.request().url()}&so_far=true&${earlier}` }),
      { times: 1 },
    );
    const replied = page.waitForResponse(/v1\/reconcile/);
    await reconcile(text, path);
    const shown = await (await replied).json();
    assert.equal(shown.block, 110, JSON.stringify(shown));
    await register.fill("Moving");
    await user.press("Save");
    await demo.api("funds", `fund,wallet\nnew at ${shown.funds_version},${COLLECTOR}`);
    writeFileSync(BOOKS, "damaged");
    await user.press("Save the run");
    await user.sees("The run is saved");
    const { last_run: run } = await demo.api("breaks?register=Moving");
    assert.deepEqual(
      [run.block, run.funds_version, run.until_block ?? undefined],
      [shown.block, shown.funds_version, shown.until_block],
    );
  }
});

test("a save that waits for the node ends with its question", async () => {
  await reconcile(books(701));
  await register.fill("Withdrawn");
  await user.press("Save");
  const refusal = { status: 503, json: { error: { code: "not_ready", message: "it is being read" } } };
  await page.route(/v1\/reconcile/, (route) => route.fulfill(refusal));
  await user.press("Save the run");
  await user.sees("is still being read");
  await page.clock.pauseAt((await page.evaluate(() => Date.now())) + 600_000);
  try {
    await page.locator("main:not([inert])").waitFor();
    await register.fill("Another");
    const sent = changes.length;
    await page.clock.runFor(5000);
    await page.evaluate(() => fetch("/healthz").then(() => {}));
    assert.equal(changes.length, sent);
  } finally {
    await page.clock.resume();
  }
});

test("a break is explained and approved only after a question that quotes the explanation", async () => {
  await user.visit("/break?id=B-1");
  await page.getByLabel("Note").fill("In transit");
  await page
    .getByLabel("Files")
    .setInputFiles({ name: "advice.txt", mimeType: "text/plain", buffer: Buffer.from("a") });
  await confirmAfterSlips("Record the explanation", () => page.getByLabel("Events").press("Enter"));
  await user.sees("You gave this explanation, so another person must approve it.");
  assert.equal(await page.getByRole("button", { name: /^Approve/ }).count(), 0);

  await user.logIn(bob);
  await user.visit("/break?id=B-1");
  await page.getByLabel("Note").fill("Seen");
  await user.press("Approve this explanation");
  await user.sees("An approval takes no note, events or files");
  await user.press("Discard what I entered");
  const { version } = await demo.api("breaks/B-1");
  await confirmAfterSlips("Approve it", async () => {
    await page.getByRole("button", { name: "Approve this explanation" }).dblclick();
    for (const words of [`B-1 at version ${version}: known, 0.01 KEPT`, "“In transit”", "Files: advice.txt."])
      await user.sees(words);
    await user.photograph("approving");
  });
  await user.sees(/^Approved$/);
});

test("Enter replaces no approved explanation, and a note outlasts a conflict", async () => {
  await user.visit("/break?id=B-1");
  await page.getByLabel("Note").fill("Mine");
  await page.getByLabel("Events").press("Enter");
  await user.sees("It replaces admin’s explanation, with its 1 file, and ends bob’s approval.");
  assert.deepEqual([(await demo.api("breaks/B-1")).state, changes], ["approved", []]);
  await demo.run("breaks", "explain", "B-1", "--note=Theirs");
  await user.press("Replace the explanation");
  await user.press("Read it again");
  await user.sees(/^Theirs$/);
  assert.equal(await page.getByLabel("Note").inputValue(), "Mine");
});

/** @type {(name: string) => Promise<void>} */
async function fillInPeriod(name) {
  await user.visit("/periods");
  await page.getByLabel(/^Name$/).fill(name);
  await page.getByLabel("At block").fill("60");
}

test("the question that follows Try again closes nothing by itself", async () => {
  const refusal = { status: 409, json: { error: { code: "past_watermark", message: "block 60 is past W" } } };
  await page.route(/console\/period$/, (route) => route.fulfill(refusal), { times: 1 });
  await fillInPeriod("First");
  await user.press("Close the period");
  await confirmAfterSlips("Close it for good", () => user.press("Try again"));
  await user.sees("No closing balance is restated");
});

test("a period is closed on no lists but those that its question named", async () => {
  const addFund = async (/** @type {string} */ name) =>
    (await demo.api("funds", `fund,wallet\n${name},${COLLECTOR}`)).funds_version;
  await fillInPeriod("Second");
  await user.press("Close the period");
  await user.sees("Close Second?");
  const version = await addFund("before the press");
  await user.press("Close it for good");
  await user.sees("Nothing was closed, since the fund, token or ABI list changed");
  await user.sees(`With fund list v${version} `);
  assert.deepEqual(changes, []);
  await page.route(/v1\/periods$/, (route) => addFund("on the way").then(() => route.fallback()), { times: 1 });
  await user.press("Close it for good");
  await user.sees("No closing balance is restated");
  const { periods } = await demo.api("periods");
  assert.equal(periods.find((/** @type {Period} */ it) => it.name === "Second").funds_version, version);
});

test("funds are imported and removed by one deliberate press", async () => {
  await user.visit("/import");
  writeFileSync(BOOKS, `fund,wallet\nbrief,${WALLET}`);
  await page.getByLabel("Funds file").setInputFiles(BOOKS);
  await confirmAfterSlips("Import", () => user.press("Preview"));
  await user.sees("Imported 1 fund");
  await page.getByLabel("Its exact name").fill("brief");
  await confirmAfterSlips("Remove it", () => user.press("Remove"));
  await user.sees("Removed brief");
});

/** @type {(row: string, name: string) => Promise<void>} */
const pressIn = (row, name) => page.getByRole("row", { name: row }).getByRole("button", { name }).click();

test("users and groups are changed by one deliberate press, and a new token outlasts a double click", async () => {
  const { client_id, client_secret } = CLIENT;
  const groups = { north: RIGHTS, south: RIGHTS };
  await demo.api("sign-in", JSON.stringify({ issuer: firm.issuer, client_id, client_secret, groups }), "PUT");
  await user.visit("/access");
  await user.press("Add a user");
  await page.getByLabel("User", { exact: true }).fill("carol");
  await confirmAfterSlips("Add them", () => user.press("Add"));
  await page.getByRole("button", { name: "Done" }).hover();
  await page.mouse.down({ clickCount: 3 }).then(() => page.mouse.up({ clickCount: 3 }));
  assert.equal(await page.getByLabel("Token", { exact: true }).count(), 1);
  await user.press("Done");

  for (const row of ["carol", "north"]) {
    await pressIn(row, "Edit");
    await page.getByLabel("Funds, one on each line").fill("wide");
    await confirmAfterSlips("Give these rights", () => user.press("Save"));
    await page.getByRole("row", { name: row }).getByText("wide").waitFor();
  }
  await confirmAfterSlips("Remove them", () => pressIn("carol", "Remove"));
  await pressIn("south", "Edit");
  await confirmAfterSlips("Remove it", () => user.press("Remove this group"));
  assert.deepEqual(Object.keys((await demo.api("sign-in")).groups), ["north"]);
});

test("a change names the revision of the very list that it was made from", async () => {
  /** @type {Record<string, string>} */
  const revision = {};
  await page.route(/v1\/(users|sign-in)$/, async (route) => {
    if (route.request().method() !== "GET") return route.fallback();
    const list = route.request().url().replace(/.*\//, "");
    await demo.api("funds", `fund,wallet\nbefore ${list} ${Date.now()},${WALLET}`);
    const response = await route.fetch();
    revision[list] = response.headers()["ledger-revision"];
    return route.fulfill({ response });
  });
  for (const [row, list] of [
    ["bob", "users"],
    ["north", "sign-in"],
  ]) {
    await user.visit("/access");
    await page.reload();
    await pressIn(row, "Edit");
    await user.press("Save");
    const read = revision[list];
    const [sent] = await Promise.all([
      page.waitForRequest((it) => it.method() === "PUT"),
      user.press("Give these rights"),
    ]);
    assert.equal(sent.headers()["ledger-revision"], read);
    await page.getByLabel("Funds, one on each line").waitFor({ state: "detached" });
    await page.getByRole("row", { name: row }).waitFor();
  }
});

test("the keyboard confirms too, and Cancel changes nothing", async () => {
  await user.visit("/access");
  await pressIn("bob", "Remove");
  await user.press("Cancel");
  assert.deepEqual([await page.getByText("Remove the user").count(), changes], [0, []]);
  await pressIn("bob", "Remove");
  await page.getByRole("button", { name: "Remove them", disabled: false }).press("Enter");
  await until("bob is removed", async () => !JSON.stringify(await demo.api("users")).includes("bob"));
});
