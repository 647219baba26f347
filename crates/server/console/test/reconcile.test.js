// Transactions, rounding and materiality.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { BINARY } from "./demo.js";
import { JOINS, LARGE, OTHER, SOLD, STAYS, books, demo, page, reconcile, user } from "./known.js";

/** @type {(table: string) => Promise<string[]>} */
const rowsOf = (table) => page.getByRole("region", { name: table, exact: true }).locator("tbody tr").allTextContents();

/** @type {(label: string, text: string) => Promise<void>} */
const choose = (label, text) =>
  page.getByLabel(label).setInputFiles({ name: "file.csv", mimeType: "text/csv", buffer: Buffer.from(text) });

/** Downloads the certificate, has it replayed, and gives its answer. */
async function certified() {
  const [{ path, bytes }, keys] = [await user.download("Download certificate"), await demo.api("keys")];
  const trusted = ["--chain-key", keys.chain_key, "--cluster-key", keys.cluster_keys.at(-1)];
  execFileSync(BINARY, ["verify", path, ...trusted, "--replay", demo.corvid]);
  return JSON.parse(bytes.toString()).report.answer;
}

test("booked transactions are matched, bridged and certified", async () => {
  /** @type {{ movements: { block: number, time: string, tx_hash: string }[] }} */
  const { movements } = await demo.api("movements?fund=wide&after=20&at=45");
  const [joined, received, paid] = movements;
  const row = (/** @type {{ time: string }} */ { time }, amount = LARGE, hash = "") =>
    `wide,${time},BIG,${amount},${hash}`;
  const rows = [row(joined, 3n * LARGE), row(received, LARGE, received.tx_hash), row(received)];
  await user.visit("/fund?fund=wide&tab=reconcile&at=45");
  await user.follow("Transactions");
  await page.getByLabel("After block").fill("20");
  await choose("Books file", ["fund,date,token,amount,tx_hash", ...rows].join("\n"));
  await user.press("Reconcile");
  await user.sees("2 breaks");
  await user.sees("Rows that match: 2.");
  const [duplicate, unrecorded] = await rowsOf("breaks");
  assert.match(duplicate, /DuplicateOf line 3Line 4/);
  assert.match(unrecorded, new RegExp(`Unrecorded${paid.tx_hash}Block 41`));
  assert.match((await rowsOf("bridges"))[0], /40.*Unrecorded 8,888,888,888\.8+Duplicate 8,888.*17,777,777,777\.7+6$/);
  await user.photograph("transactions");
  assert.equal((await certified()).transactions.rows.length, 2);
  await user.follow("Its movements");
  await user.sees("Movements 1 – 4");
  await user.follow("Reconciliation");
  await user.sees("2 breaks");
});

test("what transactions are rounded by is valued, and is held against the threshold", async () => {
  const [{ time }] = (await demo.api("movements?fund=wide&after=40&at=41")).movements;
  await user.visit("/fund?fund=wide&tab=reconcile&at=41");
  await user.follow("Transactions");
  await page.getByLabel("After block").fill("40");
  await choose("Books file", `fund,date,token,amount\nwide,${time},BIG,-8888888888.9`);
  await page.getByText("Rounding and materiality").click();
  await page.getByLabel("Decimal places kept").fill("1");
  await choose("Prices file", "token,price\nBIG,180000");
  await page.getByLabel("Threshold").fill("1000");
  await user.press("Reconcile");
  await user.sees("The books differ from the chain");
  await user.sees("the rounding reach the threshold");
  assert.match((await rowsOf("totals by class")).join(), /^Rounding.*2,000\.00$/);
  assert.equal((await certified()).transactions.bridges[0].price, "180000");
});

test("small and excluded differences are set aside in sight, and an unpriced one is a break", async () => {
  await reconcile("fund,token,amount\nknown,KEPT,7.5\nknown,SOLD,2.6\nwide,BIG,53333333333.3", "/reconcile?at=20");
  await user.sees("4 breaks");
  await page.getByText("Rounding and materiality").click();
  await page.getByLabel("Decimal places kept").fill("1");
  await choose("Prices file", "token,price\nKEPT,1500.5");
  await page.getByLabel("Threshold").fill("1000");
  await user.press("Reconcile");
  await user.sees("1 break");
  await user.sees("all that was compared is worth 11,253.75. The threshold is 1,000.00.");
  assert.match((await rowsOf("breaks")).join(), /SOLD.*No priceUnpriced/);
  assert.match((await rowsOf("differences set aside")).join(), /^knownKEPT.*750\.25Immaterial.*Rounding.*Rounding/);
  await user.photograph("materiality");
  await choose("Excluded tokens file", `token\n${SOLD}`);
  await user.press("Reconcile");
  await user.sees("The books agree with the chain, but for 4 differences set aside");
  assert.deepEqual(Object.keys((await certified()).reconciliation.materiality.policy), [
    "places",
    "threshold",
    "prices_sha256",
    "exclude_sha256",
  ]);
  await user.press("Compare exactly");
  await user.sees("The question has been edited");
  await user.press("Reconcile");
  await user.sees("4 breaks");
});

test("small differences that just reach the threshold are no agreement", async () => {
  await reconcile("fund,token,amount\nknown,KEPT,7.7\nknown,SOLD,2.6", "/reconcile?at=20");
  await page.getByText("Rounding and materiality").click();
  await choose("Prices file", "token,price\nKEPT,1\nSOLD,1");
  await page.getByLabel("Threshold").fill("0.8");
  await user.press("Reconcile");
  await user.sees("they are worth 0.80. So the books do not agree.");
});

test("a threshold above a tenth of the value compared must be accepted", async () => {
  await reconcile("fund,token,amount\nknown,KEPT,7.7\nknown,SOLD,2.5", "/reconcile?at=20");
  await page.getByText("Rounding and materiality").click();
  await choose("Prices file", "token,price\nKEPT,1");
  await page.getByLabel("Threshold").fill("1000");
  await user.press("Reconcile");
  await user.sees("or accept it (under “Accept over a tenth of the value”)");
  await page.getByLabel("Accept over a tenth of the value").check();
  await user.press("Reconcile");
  await user.sees("The user accepted a threshold");
  assert.equal((await certified()).reconciliation.materiality.compared_value, "7.7");
  await user.press("Compare exactly");
});

test("books that name wallets are compared by wallet, unless those are added up", async () => {
  const rows = [`wide,BIG,${STAYS},${2n * LARGE}`, `wide,BIG,${JOINS},${4n * LARGE}`];
  await reconcile(["fund,token,wallet,amount", ...rows].join("\n"), "/reconcile?at=55");
  await user.sees("Compared wallet by wallet: 1 fund.");
  await user.sees("The books agree with the chain");
  await reconcile(`fund,token,wallet,amount\nwide,BIG,${STAYS},${6n * LARGE}`, "/reconcile?at=55");
  await user.sees("2 breaks");
  assert.match((await rowsOf("breaks")).join(), new RegExp(`Only on the chain ${JOINS}`));
  await page.getByLabel("Add up the wallets").check();
  await user.press("Reconcile");
  await user.sees("Funds whose wallets were added up: 1.");
  assert.deepEqual((await certified()).reconciliation.named_wallets, { funds: ["wide"], summed: true });
  await page.getByLabel("Add up the wallets").uncheck();
});

test("the screen has every warning of its certificate, that of netted rows too", async () => {
  await demo.api("funds", `fund,wallet\nnetting,${STAYS}`);
  /** @type {{ movements: { time: string }[] }} */
  const { movements } = await demo.api("movements?fund=netting&after=39&at=45");
  const [day, ...others] = new Set(movements.map((row) => row.time.slice(0, 10)));
  assert.deepEqual([movements.length, others], [3, []]);
  await user.visit("/fund?fund=netting&tab=reconcile&at=45");
  await user.follow("Transactions");
  await page.getByLabel("After block").fill("39");
  await page.getByLabel("A row may net").selectOption("day");
  await choose("Books file", `fund,date,token,amount\nnetting,${day},BIG,${-LARGE}`);
  await user.press("Reconcile");
  await user.sees("The books agree with the chain");
  const [{ path }, keys] = [await user.download("Download certificate"), await demo.api("keys")];
  const trusted = ["--chain-key", keys.chain_key, "--cluster-key", keys.cluster_keys.at(-1)];
  const { files } = JSON.parse(execFileSync(BINARY, ["verify", path, ...trusted, "--format", "json"]).toString());
  assert.deepEqual((await page.locator(".warnings p").allTextContents()).sort(), files[0].warnings.sort());
  await demo.api("funds?fund=netting", undefined, "DELETE");
});

test("a negative balance is marked and warned of on each tab", async () => {
  for (const tab of ["holdings", "statement", "movements"]) {
    await user.visit(`/fund?wallet=${OTHER}&tab=${tab}&at=10&token=SOLD`);
    await user.sees("Negative balances: 1.");
    assert.equal(await page.locator("tbody .negative").count(), 1, tab);
  }
  await user.visit(`/fund?wallet=${OTHER}&at=10`);
  await user.sees("Negative balances: 4.");
  await user.photograph("negative");
  await user.visit(`/fund?wallet=${OTHER}&tab=holdings&at=100&token=SOLD`);
  await user.sees("through block 100");
  assert.equal(await page.getByText("Negative balances").count(), 0);
  await user.visit(`/fund?wallet=${OTHER}&tab=chart&at=100&token=SOLD`);
  await user.sees(/Negative points in this chart: 43\./);
});

test("the funds that a file omits are named", async () => {
  await reconcile(books(700));
  await user.sees("Not in the file, and not compared: 3 funds.");
  await user.sees("fund-0001, fund-0002, wide");
});
