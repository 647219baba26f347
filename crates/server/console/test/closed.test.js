// A closed period means the same on every page, and none is closed on terms that nobody has confirmed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { until } from "./demo.js";
import { COLLECTOR, KEPT, WALLET, books, demo, find, page, reconcile, user } from "./known.js";

/** @type {{ movements: { time: string, tx_hash: string }[] }} Two receipts in block 10, and a sale in block 100. */
const {
  movements: [receipt, , sale],
} = await demo.api("movements?fund=known&at=127");
/** Between blocks 50 and 100. */
const DAY = new Date(Date.parse(sale.time) - 2 * 86_400_000).toISOString().slice(0, 10);

await demo.run("period", "close", "Early", "--at=50");
await demo.run("period", "close", "Late", "--after=50", "--at=120");
await demo.run("period", "close", "NY", "--after=50", `--at=${DAY} America/New_York`);
await demo.api("tokens", `token,symbol,decimals\n${KEPT},KEPT,0`);
await demo.api("funds", `fund,wallet\nknown,${WALLET}\nknown,${COLLECTOR}\nnewcomer,${COLLECTOR}`);

const closed = async () => (await demo.api("periods")).periods.map((/** @type {Period} */ { name }) => name).sort();
const [name, after, at] = [/^Name$/, "After block", "At block"].map((label) => page.getByLabel(label));

/** @type {(date: string, token: string, amount: number, hash?: string) => string} */
const ledger = (date, token, amount, hash = "") =>
  `fund,date,token,amount,tx_hash\nknown,${date},${token},${amount},${hash}`;

test("the form that closes a period starts empty, and shows the terms before it closes", async () => {
  await user.visit("/fund?fund=known&at=77");
  await user.sees("through block 77");
  await user.follow("Periods");
  await name.fill("Année");
  assert.equal(await at.inputValue(), "");
  await after.fill("24");
  await at.fill("25");
  await page.keyboard.press("Enter");
  await user.sees(/^A period's name has up to 40 .* between them\.$/);
  await name.fill("Years");
  await page.keyboard.press("Enter");
  await user.sees("After block 24, through block 25 · Blocks 25, the last of");
  await user.photograph("closing");
  await user.press("Cancel");
  assert.deepEqual(await closed(), ["Early", "Late", "NY"]);
});

test("an edit ends the wait for a period's end, and a wait ends in the question", async () => {
  /** @type {import("playwright-core").Route[]} */
  const waits = [];
  const refusal = { status: 409, json: { error: { code: "past_watermark", message: "block 30 is past W" } } };
  let isCertified = false;
  await page.route(/v1\/(periods|console\/period)$/, (route) =>
    isCertified || route.request().method() === "GET" ? route.fallback() : route.fulfill(refusal),
  );
  await page.route(/v1\/wait/, (route) => void waits.push(route));
  async function submitAndWait() {
    isCertified = false;
    await user.press("Close the period");
    await user.press("Wait until it is");
    await until("it waits", () => waits.length);
    isCertified = true;
  }
  await user.visit("/periods");
  await name.fill("Submitted");
  await at.fill("30");
  await submitAndWait();
  await Promise.all([page.waitForEvent("requestfailed", (it) => it.url().includes("v1/wait")), name.fill("Draft")]);
  waits.pop();
  await submitAndWait();
  await waits[0].fallback();
  await user.sees("Close Draft?");
  assert.deepEqual(await closed(), ["Early", "Late", "NY"]);
});

test("a period's dates and zone are in the list and on its page", async () => {
  await user.visit("/periods");
  await user.sees(`After block 50, through ${DAY} America/New_York`);
  await user.follow("NY");
  await user.sees(`After block 50, through ${DAY} America/New_York · Blocks 51`);
});

test("a transaction has the decimals of the period that is chosen", async () => {
  await user.visit("/fund?fund=known&tab=movements&period=Early");
  await page.locator(`a[href*="${receipt.tx_hash}"]`).first().click();
  await user.sees("ERC-20 transfers");
  assert.match(await page.locator(".answer header").innerText(), /through block 50\b/);
  assert.equal(await page.getByTitle("700 in the smallest unit").textContent(), "7");
});

test("a balance at the close has the decimals of the close", async () => {
  await user.visit("/period?period=Early");
  await user.sees("1 restated figure");
  assert.deepEqual(await page.locator(".amount").allTextContents(), ["7", "700", "693"]);
});

test("a period's funds are those of its close", async () => {
  await user.visit("/period?period=Early");
  await user.follow("Its funds");
  await user.sees("Wallets, past and present");
  assert.deepEqual((await user.column(1)).slice(2), ["known", "wide"]);
  assert.deepEqual((await user.column(2)).slice(2), ["1", "3"]);
  await user.follow("Show today’s funds");
  await user.sees("newcomer");
});

test("a balance under a period leads to all of its movements, and a list that starts later says so", async () => {
  await user.visit("/fund?fund=known&period=Late");
  await user.follow("Its movements");
  await user.sees(/^Movements 1$/);
  await user.visit("/fund?fund=known&tab=movements&period=Late");
  await user.sees("This list starts at block 51.");
  assert.equal(await after.getAttribute("placeholder"), "The period’s start");
  assert.equal((await user.download("Export CSV")).name, "known-after-50-120-movements.csv");
  await user.photograph("movements-in-period");
  await user.follow("List the earlier movements too");
  await user.sees("Movements 1 – 3");
});

test("the start that a link gives its list is not the start of any other tab", async () => {
  for (const [tab, link] of [
    ["holdings", "Its movements"],
    ["movements", "List the earlier movements too"],
  ]) {
    await user.visit(`/fund?fund=known&tab=${tab}&period=Late`);
    await user.follow(link);
    await user.sees("“After” takes the place of the start of Late.");
    await page.getByLabel("Questions").getByRole("link", { name: "Statement" }).click();
    await user.sees("Blocks 51 – 120.");
    assert.equal(await after.inputValue(), "");
  }
  await user.visit("/fund?fund=known&period=Late");
  await user.follow("Its movements");
  await user.follow("statement");
  await user.sees("Blocks 51 – 120.");

  await after.fill("The beginning");
  await user.press("Show");
  await user.sees("Blocks 0 – 120.");
  await user.sees("“After” takes the place of the start of Late.");
  await user.follow("Show the period itself");
  await user.sees("Blocks 51 – 120.");
});

test("the preview of a close refuses a name that is taken, and says what a date must look like", async () => {
  await user.visit("/periods");
  await name.fill("EARLY");
  await at.fill("31/12/2025");
  await page.keyboard.press("Enter");
  await user.sees("a date is written YYYY-MM-DD");
  await at.fill("60");
  await page.keyboard.press("Enter");
  await user.sees("The period Early is already closed");
  await name.fill("Whole");
  await after.fill("The beginning");
  await page.keyboard.press("Enter");
  await user.sees("From the beginning, through block 60");
});

test("a period that does not exist offers no package", async () => {
  await user.visit("/period?period=Never");
  await user.sees("No period of this name has been closed");
  assert.equal(await page.locator("main form").count(), 0);
});

test("a row of one interval leads to that interval", async () => {
  await user.visit("/fund?fund=known&period=Late&every=day&token=SOLD");
  const [{ block }] = (await demo.api("holdings?fund=known&period=Late&every=day")).holdings;
  await user.follow("Its wallets");
  await user.sees(/^Holdings 1$/);
  await user.sees(`through block ${block}`);
  await user.sees("“At” takes the place of the end of Late.");

  await user.visit("/fund?fund=wide&tab=statement&period=Early&every=day&token=BIG");
  const { lines } = await demo.api("statement?fund=wide&period=Early&every=day&token=BIG");
  await page.getByRole("link", { name: "BIG" }).nth(1).click();
  await user.sees(`This list starts at block ${lines[1].from_block}.`);
  await user.sees(`through block ${lines[1].block}`);
});

test("a newly chosen period takes the place of the blocks that were there", async () => {
  await user.visit("/fund?fund=known&tab=statement&period=Early&after=5&at=40");
  await page.getByLabel("Closed period").selectOption("Late");
  await user.press("Show");
  await user.sees("Blocks 51 – 120.");
});

test("the box at the top keeps the period", async () => {
  await user.visit("/fund?fund=known&period=Late");
  await user.sees("KEPT");
  await find(WALLET);
  await user.sees(/^Address$/);
  await user.sees("KEPT");
  assert.deepEqual(await user.column(2), ["7"]);
  await find(receipt.tx_hash);
  await user.sees("ERC-20 transfers");
  assert.equal(await page.getByTitle("700 in the smallest unit").textContent(), "7");
});

test("a period's reconciliation is still there after later imports", async () => {
  await reconcile(books(701), "/reconcile?period=Late");
  await user.follow("Its movements");
  await user.sees("Show all tokens");
  await page.goBack();
  await user.sees("1 break");
});

test("a break of the wrong period leads to its movement, before the period or after it", async () => {
  await reconcile(ledger(DAY, "SOLD", -2.5, sale.tx_hash), "/reconcile?transactions=true&period=NY");
  await user.follow("Its movements");
  await user.sees(/^Movements 1$/);
  await page.goBack();
  await page.locator(`a[href*="${sale.tx_hash}"]`).click();
  await user.sees(/^Transaction \d+ of block 100$/);

  await reconcile(ledger(DAY, "KEPT", 700, receipt.tx_hash), "/reconcile?transactions=true&period=NY");
  await user.follow("Its movements");
  await user.sees(/^Movements 1$/);
});

test("under a period, the books' dates are read in the zone that the field shows", async () => {
  const zone = page.getByLabel("Dates end at midnight in");
  await reconcile(ledger(DAY, "SOLD", 0.5), "/reconcile?transactions=true&period=NY");
  await user.sees("with dates in America/New_York");
  assert.equal(await zone.locator(":checked").textContent(), "The period’s zone");
  await at.fill(DAY);
  assert.equal(await zone.inputValue(), "America/New_York");
  await at.clear();
  await zone.selectOption("UTC");
  await user.press("Reconcile");
  await user.sees("with dates in UTC");
});

test("a break of transactions has the marks of its token", async () => {
  await reconcile(ledger(DAY, "KEPT", 1), "/reconcile?transactions=true&at=127");
  await user.follow("List this token’s unexplained events");
  await user.sees("Events 1 – 2");
});

test("a wallet that left and came back counts once", async () => {
  await demo.api("funds", `fund,wallet,from_block,to_block\nreturner,${WALLET},0,10\nreturner,${WALLET},20,`);
  await demo.run("period", "close", "Returned", "--at=50");
  for (const path of ["/funds", "/funds?period=Returned"]) {
    await user.visit(path);
    await page.reload();
    assert.equal(await page.getByRole("row", { name: "returner" }).getByRole("cell").last().innerText(), "1");
  }
});
