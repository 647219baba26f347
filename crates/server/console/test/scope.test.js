// The screen says which file, lists, token and period an answer is of.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { utimesSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { BINARY } from "./demo.js";
import { BIG, BOOKS, KEPT, LEAVES, OTHER, STAYS, WALLET } from "./known.js";
import { books, certificateButtons, demo, page, plot, reconcile, user } from "./known.js";

const AGREE = "The books agree with the chain";

test("a reconciliation is not shown again once its file has changed", async () => {
  await reconcile(books(700), "/fund?fund=known&tab=reconcile&at=120");
  await user.sees(AGREE);
  await user.follow("Holdings");
  await user.follow("Reconciliation");
  await user.sees(AGREE);
  await user.follow("Holdings");
  writeFileSync(BOOKS, books(701));
  utimesSync(BOOKS, 0, 0);
  await user.follow("Reconciliation");
  await user.sees("The books file has been saved again");
  assert.equal(await certificateButtons(), 0);
});

test("every link from an answer warns if a list has changed since", async () => {
  for (const [tab, link] of [
    ["statement", "KEPT"],
    ["holdings", "KEPT"],
    ["holdings", "List them"],
    ["holdings", "List this token’s unexplained events"],
    ["wallets", "Its movements"],
    ["chart", "See its movements →"],
  ]) {
    await demo.api("funds", `fund,wallet\nchanging,${WALLET}`);
    await user.visit(`/fund?fund=changing&tab=${tab}&at=127`);
    await page.getByRole("link", { name: link, exact: true }).first().waitFor();
    await demo.api("funds", `fund,wallet\nchanging,${WALLET}\nchanging,${OTHER}`);
    await user.follow(link);
    await user.sees("list has changed since the answer that led here");
  }
});

test("every tab counts the same unexplained events of one token", async () => {
  for (const tab of ["holdings", "wallets", "statement", "movements", "unexplained"]) {
    await user.visit(`/fund?fund=known&tab=${tab}&at=127&token=SOLD`);
    await user.sees("Only SOLD.");
    assert.equal(await page.getByText("name these wallets and are in no balance").count(), 0, tab);
    await user.visit(`/fund?fund=known&tab=${tab}&at=127&token=KEPT`);
    await user.sees("name these wallets and are in no balance: 1.");
  }
  await user.photograph("unexplained-of-token");
  await user.follow("List them");
  await user.sees("Only KEPT.");
});

test("an export says which token and period it is of", async () => {
  await user.visit("/fund?fund=known&tab=movements&after=20&at=30&token=KEPT");
  const { name, bytes } = await user.download("Export CSV");
  assert.match(bytes.toString(), /; only token 0x(01){20}; from block 21; final\) \[.*\]\n$/);
  assert.equal(name, "known-KEPT-after-20-30-movements.csv");
  const words = "statement known --movements --of-token KEPT --after 20 --at 30 --format csv".split(" ");
  assert.deepEqual(bytes, execFileSync(BINARY, [...words, "--url", demo.url, "--token", demo.token]));
});

test("a search says that the certificate has every token", async () => {
  const note = page.getByText("The certificate covers every token").filter({ visible: true });
  // The search box is offered for more than ten rows.
  await page.route(/v1\/(holdings|statement)\?/, async (route) => {
    const json = await (await route.fetch()).json();
    const list = json.holdings ?? json.lines;
    await route.fulfill({ json: (list.push(...Array(10).fill(list[0])), json) });
  });
  for (const tab of ["holdings", "statement"]) {
    await user.visit(`/fund?fund=known&tab=${tab}&at=50`);
    await page.getByLabel(`Search ${tab}`).waitFor();
    assert.equal(await note.count(), 0);
    await page.getByLabel(`Search ${tab}`).fill("sold");
    await note.waitFor();
  }
  await user.photograph("searched");
});

test("an empty list of one token is not said to be empty of all", async () => {
  for (const tab of ["holdings", "wallets", "statement", "movements", "unexplained"]) {
    await user.visit(`/fund?fund=known&tab=${tab}&after=110&at=120&token=SOLD`);
    await user.sees("Only SOLD.");
    assert.match(String(await page.locator(".answer .empty").textContent()), /this token/i, tab);
    await user.visit("/funds");
  }
});

test("a fund whose wallets have all left has a chart", async () => {
  await demo.api("funds", `fund,wallet,to_block\ngone,${LEAVES},50`);
  await user.visit("/fund?fund=gone&tab=chart&at=120");
  assert.equal(await plot(), "The balance of BIG over time");
  await user.photograph("chart-of-closed-fund");
});

test("books that have their own bound are still there after a break was followed", async () => {
  await reconcile(`fund,token,amount,as of block\nknown,${KEPT},"7001",120`, "/fund?fund=known&tab=reconcile");
  await user.follow("Its movements");
  await user.sees(/^Movements 1$/);
  await user.follow("Reconciliation");
  await user.sees("1 break");
});

test("the tabs keep to the token that was chosen, and to none that was not", async () => {
  await user.visit("/fund?fund=known&at=50&token=SOLD");
  await user.follow("Movements");
  await user.sees(/^Movements 1$/);
  await user.visit("/fund?fund=known&tab=chart&at=50");
  await plot();
  await user.follow("Movements");
  await user.sees("Movements 1 – 2");
});

test("a refusal speaks of the form's fields", async () => {
  const refusal = () => page.getByRole("alert").textContent();
  await reconcile(books(700).replace("700", "7.00"));
  assert.match(String(await refusal()), /whole tokens \(under “Unit”\)/);
  await user.visit("/wallet?wallet=0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAee");
  await user.sees("EIP-55");
  assert.doesNotMatch(String(await refusal()), /deserialize/);
});

test("digits that may have been cut are a break once they are said to be exact", async () => {
  await demo.api("funds", `fund,wallet\nlarge,${STAYS}`);
  await reconcile(`fund,token,amount\nlarge,${BIG},26666666666666600000000000000`, "/reconcile?at=20");
  await user.sees("may have saved the others as zeros");
  await user.photograph("digits");
  await page.getByLabel("The digits are exact").check();
  await user.press("Reconcile");
  await user.sees("1 break");
  await user.download("Download certificate");
});

test("a date in the books takes the zone of the same date in the form", async () => {
  const [[time]] = (await demo.api("sql", JSON.stringify({ sql: "select time from blocks where block = 120" }))).rows;
  const local = new Date(Date.parse(time) + 3_601_000).toISOString().slice(0, 19);
  await reconcile(`fund,token,amount,As Of Date\nknown,${KEPT},700,${local}`, `/reconcile?at=${local}%2B01:00`);
  await user.sees(AGREE);
});

test("a gap that closed above W leads to its events", async () => {
  await page.route("**/v1/watermark", (route) => route.fulfill({ json: { block: 63 } }));
  await user.visit("/gaps?block=100");
  await user.follow("See the events in SQL →");
  assert.ok(await page.getByLabel("Include provisional blocks").isChecked());
});

test("the whole menu fits on a phone", async () => {
  await page.setViewportSize({ width: 340, height: 700 });
  await user.visit("/reconcile");
  const box = await page.getByRole("link", { name: "Cluster", exact: true }).boundingBox();
  await user.photograph("phone");
  await page.setViewportSize({ width: 1280, height: 860 });
  assert.ok(box && box.x + box.width <= 340 - 12, JSON.stringify(box));
});
