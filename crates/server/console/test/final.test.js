// Whether an answer is final, on the screen and in its files.

import assert from "node:assert/strict";
import { test } from "node:test";
import { page, user } from "./known.js";

test("holdings and their exports are so far until a block is stated", async () => {
  await user.visit("/fund?fund=known&tab=movements");
  await user.sees("so far, through block");
  assert.ok((await user.download("Export CSV")).bytes.includes("so far, through block "));
  await user.visit("/fund?fund=known&tab=movements&at=127");
  await user.sees("and final, through block 127");
  assert.ok((await user.download("Export CSV")).bytes.includes("; final"));
});

test("a link from an answer that is so far leads to another, until a block is stated", async () => {
  await user.visit("/fund?fund=known");
  await user.sees("so far, through block");
  await user.follow("Its movements");
  await user.sees("Balance after");
  await user.sees("so far, through block");
  assert.ok((await user.download("Export CSV")).bytes.includes("so far, through block "));
  await page.getByLabel("At block").fill("127");
  await user.press("Show");
  await user.sees("and final, through block 127");
});

test("a query that computes with a block is refused until the figures so far are asked for", async () => {
  await user.visit("/sql?q=select sum(600 - block) from blocks");
  await user.press("Run");
  await user.sees("filters or computes with a block or a time");
  await page.getByLabel("Figures so far").check();
  await user.press("Run");
  await user.sees("so far, through block");
  const file = await user.download("Export CSV");
  assert.equal(file.name, "query.csv");
  assert.ok(file.bytes.includes("so far, through block "));
});

test("an export whose rows end before its bound is saved, and names their end", async () => {
  await user.visit("/sql?q=select block from blocks where block <= 9");
  await user.press("Run");
  await user.sees("and final, through block 9 ·");
  await user.sees("It was answered at block");
  assert.ok((await user.download("Export CSV")).bytes.includes("certified at block 9 "));
  assert.ok((await user.download("Export Parquet")).bytes.includes('"resume_after":9'));
});

test("a period that ends after At is refused, and is so far if that is asked for", async () => {
  await user.visit("/sql?at=50&q=select count(*) from blocks where block <= 60");
  await user.press("Run");
  await user.sees("sets a limit past its bound, block 50");
  await page.getByLabel("Figures so far").check();
  await user.press("Run");
  await user.sees("so far, through block 50");
});
