// Waiting for a date, a user's own tables, and imports that are looked at first: in the console and on the command line.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, test } from "node:test";
import { startDemo, until } from "./demo.js";
import { openBrowser } from "./visitor.js";
import { writeWorkbook } from "./workbook.js";

const PROFILE = `history_blocks = 256
history_events = 20000
tip_events = [1, 3]
fork_rate = 0.0
funds = 2
faults = [{ kind = "skip_block", block = 200 }]`;

const dir = mkdtempSync(join(tmpdir(), "ledgerproof-tools-"));
/** @type {(name: string, text: string) => string} */
const file = (name, text) => (writeFileSync(join(dir, name), text), join(dir, name));
const demo = await startDemo(file("chain.toml", PROFILE), 3);
const user = await openBrowser(demo.url);
const { page } = user;
after(() => Promise.all([user.close(), demo.stop()]).then(() => rmSync(dir, { recursive: true })));
afterEach(() => assert.deepEqual(user.mishaps.splice(0), []));
await until("W stands before the gap", async () => {
  const { watermark, gaps } = await demo.api("status");
  return watermark.block === 191 && gaps > 0;
});
await user.visit(`token=${demo.token}`);

const [ONE, TWO, THREE] = ["a1", "a2", "a3"].map((byte) => `0x${byte.repeat(20)}`);

test("a wait names a gap that is in its way, and ends once its block is certified", async () => {
  assert.match((await demo.run("wait", "--at", "191")).stdout, /^Certified through block 191 /);
  for (const at of ["192", "2999-12-31Z"])
    await assert.rejects(demo.run("wait", "--at", at, "--allow-gap", "0s"), {
      code: 1,
      stderr: /block \d+ is missing/,
    });
  for (const command of ["status", "gaps"]) await assert.rejects(demo.run(command, "--check"), { code: 1 });
  for (const question of [["select 1", "--at", "250"], ["select count(*) from blocks where block <= 250"]])
    await assert.rejects(demo.run("sql", ...question), { code: 2, stderr: /W is held up, since block \d+ is missing/ });
  await user.visit("/sql?q=select 1&at=255");
  await user.press("Run");
  await user.press("Wait until it is");
  await user.sees("A gap is in the way");

  const waiting = demo.run("wait", "--at", "255", "--allow-gap", "1h");
  await demo.control("release", {});
  assert.match((await waiting).stdout, /^Certified through block 255 /);
  await user.sees("through block 255");
  await assert.rejects(demo.run("wait", "--at", "2999-12-31Z", "--timeout", "1s"), {
    code: 2,
    stderr: /past_watermark/,
  });
});

test("a query from a file reads the user's own tables, with every digit", async () => {
  const query = file(
    "value.sql",
    `\ufeff-- ${"long ".repeat(50_000)}
    select name, price * 3 as value, day + 1 as next, extract(hour from noon) as hour
    from prices_2026 join names using (token) join blocks using (block) where time > noon and blocks.block <= 100;`,
  );
  const prices = file(
    "Prices 2026.csv",
    `Token;Price;Day;Noon;Block\n${ONE};100000000000000000000,1;2001-02-28;2001-02-28T12:00+01:00;7`,
  );
  const names = writeWorkbook(join(dir, "names.xlsx"), {
    Names: [
      ["token", "name"],
      [ONE, "Öak"],
    ],
  });
  const row = ["Öak", "300000000000000000000.3", "2001-03-01", "11"];
  const tables = ["--table", `prices_2026=${prices}`, "--table", `names=${names}#Names`];
  const { stdout } = await demo.run("sql", "--file", query, ...tables, "--format", "json");
  assert.deepEqual(JSON.parse(stdout).rows.flat().map(String), row);
  await assert.rejects(demo.run("sql", "select 1", "--table", `funds=${prices}`), /a table named funds already/);
  assert.match(JSON.stringify(await demo.api("log")), /select 1 \(table funds\) \(file with SHA-256 \w{64}\)/);

  await user.visit("/sql");
  await page.getByLabel("Open a .sql file").setInputFiles(query);
  await page.getByLabel("Your own tables").setInputFiles([prices, names]);
  await user.sees("The query can read prices_2026, names.");
  await until("the query is read", async () => (await page.getByLabel("Query").inputValue()).includes("prices_2026"));
  await user.press("Run");
  await user.sees("1 row");
  await user.photograph("own-tables");
  assert.deepEqual(await page.locator("tbody td").allTextContents(), row);
});

test("a title and a total are left out once the user says so, and every answer tells how the table was read", async () => {
  const rows =
    "Values in thousands\nFund,Mönth,Value\nOak,Sep 2025,1000000.50\nElm,Dec 2025,2500000\nGroup,,3500000.50";
  const nav = file("nav in thousands.csv", rows);
  const [sql, title] = ["select sum(value) from nav_in_thousands", ["--ignore-text", "Values in thousands"]];
  const ask = (/** @type {string[]} */ ...options) =>
    demo.run("sql", sql, "--table", `nav_in_thousands=${nav}`, ...options);
  await assert.rejects(ask(), /line 1: "Values in thousands" is not read.*--ignore-text "Values in thousands"/);
  await assert.rejects(ask(...title), /line 5: the row "Group 3500000.50" is the sum of the others in value/);
  await assert.rejects(ask(...title, "--total-row", "other=drop"), /names other, which no --table does/);
  const told =
    /nav_in_thousands has 2 rows, without lines 1, 5: fund text, mönth text, value numeric \(sum 3500000.50\)/;
  assert.match((await ask(...title, "--total-row", "drop")).stdout, told);
  const exported = await ask(
    ...title,
    "--total-row",
    "keep",
    "--total-row",
    "nav_in_thousands=drop",
    "--format",
    "csv",
  );
  assert.match(exported.stdout, /^3500000.5/m);
  assert.match(exported.stderr, told);
  const kept = JSON.parse((await ask(...title, "--total-row", "keep", "--format", "json")).stdout);
  assert.deepEqual(kept.tables[0].columns[2], { name: "value", type: "numeric", sum: "7000001.00" });
  assert.equal(Number(kept.rows[0][0]), 7000001);
  assert.match(JSON.stringify(await demo.api("log")), /ignore_text \\"Values in thousands\\", total_row \\"keep\\"/);

  await user.visit("/sql");
  await page.getByLabel("Your own tables").setInputFiles([nav]);
  await page.getByLabel("Query").fill(sql);
  await user.press("Run");
  await user.sees("under “Text to ignore”");
  await page.getByLabel("Text to ignore").fill("Values in thousands");
  await user.press("Run");
  await user.sees("under “Total rows”");
  await page.getByLabel("Total rows").selectOption("drop");
  await user.press("Run");
  await user.sees("nav_in_thousands has 2 rows, without 2 lines of its file (1, 5).");
  await user.sees("value numeric, sum 3500000.50");
  await user.photograph("own-table-as-read");
  await page.getByLabel("Total rows").selectOption("keep");
  await user.press("Run to CSV");
  await user.sees("value numeric, sum 7000001.00");
  await page.getByLabel("Query").fill("select value from nav_in_thousands order by mönth desc limit 1");
  await user.press("Run");
  await user.sees("mönth::text");
});

test("a table of text alone loses no row, and numbers with units do not sort as text", async () => {
  const [bare, headed] = [file("bare.csv", "oak\nelm"), file("headed.csv", "Desk\noak\nelm")];
  const tables = ["--table", `bare=${bare}`, "--table", `headed=${headed}`, "--format", "json"];
  const doubt = /line 1: "oak" could be a value or a heading/;
  for (const sql of ["select count(*) as oak from bare", "select * from bare", "select a from bare t(a)"]) {
    await assert.rejects(demo.run("sql", sql, ...tables), doubt);
  }
  for (const sql of [
    "select count(desk) from headed",
    "select count(*) from (values ('oak'), ('elm'), ('ash')) t(desk) where desk in (select desk from headed)",
  ]) {
    assert.deepEqual(JSON.parse((await demo.run("sql", sql, ...tables)).stdout).rows, [[2]]);
  }
  const fees = `fees=${file("fees.csv", "Fee\n9 USD\n10 USD")}`;
  await assert.rejects(demo.run("sql", "select max(fee) from fees", "--table", fees), /such as "9 USD".*fee::text/);

  await user.visit("/sql");
  await page.getByLabel("Your own tables").setInputFiles([bare]);
  await page.getByLabel("Query").fill("select count(*) from bare");
  await user.press("Run");
  await user.sees("could be a value or a heading");
});

test("an import says which wallets it removes, and can be looked at first", async () => {
  const sql = "select string_agg(wallet::text, ' ' order by wallet) from funds where fund = 'oak'";
  const wallets = async () => (await demo.api("sql", JSON.stringify({ sql }))).rows[0][0];
  const [one, two, three] = [ONE, TWO, THREE].map((wallet) => file(`${wallet}.csv`, `fund,wallet\noak,${wallet}`));
  await demo.run("funds", "import", one);
  const removed = new RegExp(`removed.*: 1\\.\\n.*\\n.*\\n\\| oak +\\| ${ONE}`);
  assert.match((await demo.run("funds", "import", two, "--dry-run")).stdout, removed);
  assert.equal(await wallets(), ONE);
  await demo.run("funds", "import", two, "--add");
  assert.equal(await wallets(), `${ONE} ${TWO}`);
  assert.match((await demo.run("funds", "import", two)).stdout, removed);

  await user.visit("/funds");
  await user.follow("Import funds");
  await page.getByLabel("Funds file").setInputFiles(three);
  await user.press("Preview");
  await user.sees("This would add 1 row, and remove 1");
  await demo.run("funds", "import", one, "--add");
  await user.press("Import");
  await user.sees("Look at how things stand now");
  assert.equal(await wallets(), `${ONE} ${TWO}`);
  await user.press("Preview");
  await user.sees("This would add 1 row, and remove 2");
  await user.photograph("import");
  await user.press("Import");
  await user.sees("Imported 1 fund");
  assert.equal(await wallets(), THREE);
});

test("a misspelt fund can be removed, and an earlier answer about it stays", async () => {
  const { funds_version: version } = await demo.api("funds", `fund,wallet\nOka,${ONE}\nElm,${TWO}`);
  await demo.run("funds", "remove", "Oka");
  await assert.rejects(demo.run("funds", "remove", "oka"), /unknown_fund/);
  await user.visit("/import");
  await page.getByLabel("Its exact name").fill("Elm");
  await page.keyboard.press("Enter");
  await user.sees("Remove the fund “Elm”?");
  assert.match((await demo.run("funds", "list")).stdout, /Elm/);
  await user.press("Remove it");
  await user.sees("Removed Elm");
  assert.doesNotMatch((await demo.run("funds", "list")).stdout, /Oka|Elm/);
  await assert.rejects(demo.run("holdings", "Oka"), /unknown_fund/);
  assert.match((await demo.run("holdings", "Oka", "--funds-version", String(version))).stdout, /Certified/);
  assert.deepEqual((await demo.api("funds", `fund,wallet\nelm,${TWO}`)).new_funds, ["elm"]);
});

test("adding to a fund keeps the other times at which it owned a wallet", async () => {
  const add = (/** @type {string} */ blocks) =>
    demo.api("funds?add=true", `fund,wallet,from_block,to_block\nash,${ONE},${blocks}`);
  for (const blocks of ["10,20", "30,", "30,50", "5,10"]) await add(blocks);
  const sql = "select from_block, to_block from funds where fund = 'ash' order by 1";
  assert.equal((await demo.api("sql", JSON.stringify({ sql }))).rows.join(" "), "5,10 10,20 30,50");
});
