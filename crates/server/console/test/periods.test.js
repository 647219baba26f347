// Items, summarised warnings, intervals, and a period from its close to its restatement.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { BINARY } from "./demo.js";
import { COLLECTOR, WALLET, books, demo, dir, page, plot, reconcile, user } from "./known.js";

const FUND = "=<b>Ann/Bob</b>";

test("an item has a row of its own, and leads to its own movements and chart", async () => {
  await user.visit(`/wallet?wallet=${COLLECTOR}&at=127`);
  await user.sees("item 7");
  assert.deepEqual(await user.column(2), ["530", "530"]);
  await user.photograph("items");
  await user.follow("Its movements");
  await user.sees("Only item 7 of");
  await user.sees(/^Movements 1$/);
  await user.follow("chart");
  assert.equal(await plot(), "The balance of Unlisted over time");
  assert.equal((await user.column(3)).at(-1), "530");
});

test("a warning leads to its summary, which names the rule that would explain it", async () => {
  await user.visit("/fund?fund=known&at=127");
  await user.follow("See what would explain them");
  await user.sees("The rule “wrapped” would explain it");
  await user.follow("Its events");
  await user.sees(/^Events 1$/);
  await user.follow("Funds");
  await user.follow("Their warnings");
  await user.sees("Deposit(address,uint256)");
  await user.photograph("warnings");
});

test("holdings and statements have rows for each interval", async () => {
  for (const [tab, list] of [
    ["holdings", "holdings"],
    ["statement", "lines"],
  ]) {
    await user.visit(`/fund?fund=known&tab=${tab}&at=127`);
    await page.getByLabel("Interval").selectOption("day");
    await user.press("Show");
    await user.sees("As of");
    /** @type {{ as_of: string, block: number }[]} */
    const rows = (await demo.api(`${tab}?fund=known&at=127&every=day`))[list];
    assert.ok(new Set(rows.map((row) => row.as_of)).size > 1);
    assert.deepEqual(
      await user.column(1),
      rows.map((row) => `${row.as_of}block ${row.block}`),
    );
  }
  await user.photograph("intervals");
});

test("a period is closed, packaged and restated, and keeps its own answers", async () => {
  await demo.api("funds", `fund,wallet\n${FUND},${WALLET}`);
  await user.visit("/periods");
  await page.getByLabel("Name", { exact: true }).fill("FY 1");
  await page.getByLabel("At block").fill("120");
  await user.photograph("periods");
  await user.press("Close the period");
  await user.press("Close it for good");
  await user.sees("No closing balance is restated");

  await demo.api("funds", `fund,wallet\n${FUND},${WALLET}\n${FUND},${COLLECTOR}`);
  await page.reload();
  await user.sees("2 restated figures");
  await user.sees("owned in blocks 0 to 120");
  await page.getByLabel("Funds, one on each line").fill(`${FUND}\nknown\n`);
  const { path, name } = await user.download("Download package");
  assert.equal(name, "FY_1-holdings.zip");
  execFileSync("python3", ["-m", "zipfile", "-e", path, join(dir, "FY_1-holdings")]);
  const [, ...words] = String(await page.locator(".outcome pre").textContent()).split(" ");
  assert.match(execFileSync(BINARY, words, { cwd: dir }).toString(), /^ACCEPTED.*certificates: 2/);
  await user.photograph("period");

  await user.follow("Its funds");
  await user.follow(FUND);
  await user.sees("through block 120");
  assert.deepEqual(await user.column(2), ["7"]);
  await user.photograph("fund-in-period");
  await page.getByLabel("Closed period").selectOption("None");
  await user.press("Show");
  await user.sees("item 7");
});

test("a reconciliation and a query are at the period that is chosen", async () => {
  await reconcile(books(700), "/reconcile?period=FY+1");
  await user.sees("through block 120");
  const { bytes } = await user.download("Download certificate");
  assert.equal(JSON.parse(bytes.toString()).log.size, (await demo.api("periods")).periods[0].log_size);
  await user.visit("/sql?period=FY+1");
  await page.getByLabel("Query").fill("select 1");
  await user.press("Run");
  await user.sees("through block 120");
});

test("an answer shows whatever the node warns of", async () => {
  await page.route(/v1\/holdings\?/, async (route) =>
    route.fulfill({
      json: { ...(await (await route.fetch()).json()), warnings: ["This leaves out the native coin. <b>"] },
    }),
  );
  await user.visit("/fund?fund=known&at=5");
  await user.sees("This leaves out the native coin. <b>");
});
