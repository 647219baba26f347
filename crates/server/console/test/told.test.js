// The screen tells what the command line tells, in its own words, and always shows a way on.

import assert from "node:assert/strict";
import { utimesSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { beforeEach, test } from "node:test";
import { BOOKS, KEPT, books, demo, dir, page, reconcile, user } from "./known.js";

await demo.run("period", "close", "FY", "--at=120");
const LONG_NAME = "alexandra.montgomery-smith@firm.example";
const { token: analyst } = await demo.api(`users/${LONG_NAME}`, '{"role": "analyst", "funds": ["known"]}', "PUT");
beforeEach(() => user.logIn(demo.token));

/** @type {(register: string) => Promise<void>} */
async function saveIn(register) {
  await page.getByLabel("Save in the register").fill(register);
  await user.press("Save");
  await user.press("Save the run");
  await user.sees("The run is saved");
}

/** @type {(note: string) => Promise<void>} */
async function explain(note) {
  await page.getByLabel("Note").fill(note);
  await user.press("Explain");
  await user.press("Record the explanation");
  await user.sees("another person must approve it");
}

/** @type {(selector: string) => Promise<boolean>} */
const fits = (selector) =>
  page
    .locator(selector)
    .first()
    .evaluate((it) => it.scrollWidth <= it.clientWidth);

test("a break takes a movement's ID for its event, and its page fits the screen", async () => {
  await reconcile(books(701), "/reconcile?period=FY");
  await saveIn("Audit");
  await user.sees("The run is saved, for the package of FY");
  await user.visit("/break?id=B-1");
  const [{ movement_id: id, block, tx_index, event_index }] = (await demo.api("movements?fund=known&at=50")).movements;
  await page.getByLabel("Events").fill(id);
  await explain(`https://files.example/${"a".repeat(400)}`);
  await user.sees(`Event ${block}/${tx_index}/${event_index}`);
  await user.logIn(analyst);
  await user.visit("/break?id=B-1");
  await user.press("Approve this explanation");
  await user.sees("It goes into the package of FY.");
  await user.press("Approve it");
  await user.sees(/^Approved$/);
  await user.photograph("approved");
  assert.deepEqual([await fits("html"), await fits(".scroll")], [true, true]);
});

test("a run that takes another register's place says so, as do that register and its break", async () => {
  await reconcile(books(701), "/reconcile?period=FY");
  await saveIn("Adit");
  await user.sees("this run takes the place of one in the register Audit");
  await user.visit("/register?register=Audit");
  await user.sees("some of these breaks are superseded by a later run in the register Adit");
  await user.sees("The package has the run in Adit instead");
  await user.photograph("superseded");
  await user.follow("B-1");
  await user.sees("In the package of FY, B-1 is superseded");
});

test("a package's warnings are shown with it", async () => {
  await user.visit("/period?period=FY");
  const [reply] = await Promise.all([page.waitForResponse(/v1\/package/), user.download("Download package")]);
  await user.sees("Saved as");
  const told = new URLSearchParams(reply.headers()["package-warnings"]).getAll("warning");
  assert.ok(told.length > 1);
  const shown = await page.locator(".outcome .warnings p").allTextContents();
  assert.deepEqual(
    shown.map((line) => line.trim()),
    told,
  );
  assert.equal(await page.locator(".outcome .good").count(), 0);
});

test("a run of no period says so, and that its small differences were saved", async () => {
  await reconcile("fund,token,amount\nknown,KEPT,7.7\nknown,SOLD,2.6", "/reconcile?at=20");
  await page.getByText("Rounding and materiality").click();
  const prices = { name: "p.csv", mimeType: "text/csv", buffer: Buffer.from("token,price\nKEPT,1\nSOLD,1") };
  await page.getByLabel("Prices file").setInputFiles(prices);
  await page.getByLabel("Threshold").fill("0.8");
  await user.press("Reconcile");
  await user.sees("So the books do not agree.");
  await user.photograph("saving");
  await saveIn("Small");
  await user.sees("The run is saved, as a run of no closed period");
  await user.sees("The small differences were saved as breaks");
  assert.equal(await page.getByText("There is no break.").count(), 0);
  await user.follow("Small");
  await user.follow(/^B-/);
  await explain("Rounded");
  await user.sees("is of no closed period, so what is said of it here is in no package");
});

test("a break that is set aside has its reason, and one that is cleared shows no amounts for that step", async () => {
  /** @type {(amount: number, ...options: string[]) => Promise<KeptBreak>} */
  async function save(amount, ...options) {
    writeFileSync(BOOKS, books(amount));
    await demo.run("reconcile", BOOKS, "--at=121", "--save=Mended", ...options).catch(() => {});
    return (await demo.api("breaks?register=Mended")).breaks[0];
  }
  await save(800);
  writeFileSync(join(dir, "excluded.csv"), `token\n${KEPT}`);
  const { id, reason = "a reason" } = await save(800, `--exclude=${join(dir, "excluded.csv")}`);
  await user.visit("/register?register=Mended");
  await user.sees(reason);
  await user.photograph("set-aside");
  await save(700);
  await user.follow(id);
  const step = page.getByRole("region", { name: "history" }).getByRole("row", { name: "Cleared" });
  await step.waitFor();
  assert.equal(await step.locator(".amount").count(), 0);
});

test("an export that is only so far is no plain success", async () => {
  for (const [limit, tone] of [
    ["", "warning"],
    [" where block <= 50", "good"],
  ]) {
    for (const format of ["CSV", "Parquet"]) {
      await user.visit(`/sql?q=select count(*) from blocks${limit}`);
      await user.download(`Run to ${format}`);
      const saved = page.locator(".notice", { hasText: `Saved as query.${format}` });
      assert.equal(await saved.getAttribute("class"), `notice ${tone}`, format);
    }
  }
});

test("a corrected table of one's own can be chosen again", async () => {
  const [path, own] = [join(dir, "mine.csv"), page.getByLabel("Your own tables")];
  await user.visit("/sql?q=select name from mine");
  writeFileSync(path, "name,n\nfirst,1");
  await own.setInputFiles(path);
  await user.press("Run");
  await user.sees(/^first$/);
  writeFileSync(path, "name,n\nsecond,1");
  utimesSync(path, 0, 0);
  await user.press("Run");
  await user.sees("Choose mine.csv again");
  assert.equal(await own.inputValue(), "");
  await own.setInputFiles(path);
  await user.press("Run");
  await user.sees(/^second$/);
});

test("a limited analyst whose books have another fund is led to their own", async () => {
  await user.logIn(analyst);
  await reconcile(`${books(700)}\nwide,BIG,5`);
  await user.sees("reconcile one of yours at a time");
  await user.follow("known");
  await page.getByLabel("Questions").waitFor();
  await page.getByLabel("Books file").setInputFiles(BOOKS);
  await user.press("Reconcile");
  await user.press("Ignore this text and reconcile");
  await user.sees("The books agree with the chain");
  await user.sees("through block 120");
});

test("the top bar follows a change of the user's funds", async () => {
  await user.logIn(analyst);
  await user.sees("limited to 1 fund");
  await demo.api(`users/${LONG_NAME}/funds`, '{"funds": ["known", "wide"]}', "PUT");
  await user.follow("Funds");
  await page.locator(".user").getByText("limited to 2 funds").waitFor();
});

test("refusals name the screen's controls", async () => {
  await user.visit("/sql?q=select sum(600 - block) from blocks");
  await user.press("Run");
  await user.sees("For the figures so far, choose “Figures so far”");

  await user.visit("/access");
  await user.press("Add a user");
  const name = page.getByLabel("User", { exact: true });
  await name.fill("admin");
  await user.press("Add");
  await user.sees("The user “admin” exists");
  await name.fill("  ");
  assert.equal(await name.evaluate((it) => it.matches(":invalid")), true);
});

test("an answer that is too large offers an export only where there is one", async () => {
  await page.route(/v1\/holdings/, (route) => route.fulfill({ body: " ".repeat((64 << 20) + 1) }));
  await user.visit("/fund?fund=known&every=day&at=120");
  await user.sees("ask for less, or use the command line");
});

test("a statement's headings stay in sight", async () => {
  await page.setViewportSize({ width: 1280, height: 560 });
  await user.visit("/fund?fund=wide&tab=statement&every=day&at=127");
  const region = page.getByRole("region", { name: "statement" });
  await region.locator("tbody tr").last().scrollIntoViewIfNeeded();
  const isTop = await region
    .locator("th")
    .first()
    .evaluate((heading) => {
      const { x, y, height } = heading.getBoundingClientRect();
      return document.elementFromPoint(x + 2, y + height / 2) === heading;
    });
  await user.photograph("headings");
  assert.deepEqual([isTop, (await region.locator("tbody tr").count()) > 10], [true, true]);
});
