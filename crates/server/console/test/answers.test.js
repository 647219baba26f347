// What the screen says of a fund with a known history.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { utimesSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { BINARY, until } from "./demo.js";
import { BOOKS, KEPT, LARGE, OTHER, SOLD, STAYS, WALLET } from "./known.js";
import { books, certificateButtons, demo, dir, find, page, plot, reconcile, user, word } from "./known.js";
import { writeWorkbook } from "./workbook.js";

test("the chart keeps the chosen token on Show", async () => {
  await user.visit(`/fund?fund=known&tab=chart&at=50&token=${KEPT}`);
  assert.equal(await plot(), "The balance of KEPT over time");
  await page.getByLabel("Token").selectOption(SOLD);
  await page.getByLabel("At block").fill("60");
  await user.press("Show");
  await user.sees("through block 60");
  assert.equal(await plot(), "The balance of SOLD over time");
});

test("the chart keeps the unit of a token that the fund no longer holds", async () => {
  await user.visit(`/fund?fund=known&tab=chart&at=120&token=${SOLD}`);
  await user.sees("through block 120");
  assert.equal(await plot(), "The balance of SOLD over time");
  assert.equal(await page.locator("select.wide :checked").textContent(), `SOLD · ${SOLD}`);
  const balances = await page.locator(".points .amount").allTextContents();
  assert.deepEqual([...new Set(balances.map(Number))], [0, 2.5]);
});

test("an unexplained event raises a warning and a mark, and each leads to its events", async () => {
  const warning = "Tokens' events that name these wallets and are in no balance";
  await user.visit("/fund?fund=known&at=120");
  await user.sees("through block 120");
  assert.equal(await page.getByText(warning).count(), 0);
  await user.visit("/fund?fund=known&at=127");
  await user.sees(warning);
  await user.sees(`${warning}: 1.`);
  await user.photograph("unexplained");
  await user.follow("List them");
  await user.sees(/^Events 1$/);
  assert.deepEqual([await user.column(3), await user.column(5)], [[KEPT], [word(50)]]);
  await user.follow("Holdings");
  await user.follow("List this token’s unexplained events");
  await user.sees("Events 1 – 2");
  await user.sees("through block 127");
  assert.deepEqual(await user.column(5), [word(50), word(60)]);
  await user.photograph("unexplained-events");
});

test("a break leads to its movements and its wallets, and is still there afterwards", async () => {
  await user.visit("/reconcile?at=120");
  writeFileSync(BOOKS, books(701));
  await page.getByLabel("Books file").setInputFiles(BOOKS);
  await user.press("Reconcile");
  await user.sees("1 break");
  await user.photograph("break");
  await user.follow("Its movements");
  await user.sees(/^Movements 1$/);
  await user.sees("through block 120");
  const [[time]] = (await demo.api("sql", JSON.stringify({ sql: "select time from blocks where block = 10" }))).rows;
  assert.match((await user.column(3))[0], new RegExp(`${time.slice(11, 19)} UTC$`));
  assert.deepEqual(await user.column(7), ["7"]);
  await user.sees("10-0-0-0");
  await user.photograph("movements-of-a-token");
  const exported = (await user.download("Export CSV")).bytes.toString();
  const words = ["statement", "known", "--movements", "--of-token", "KEPT", "--at", "120", "--format", "csv"];
  assert.equal(exported, execFileSync(BINARY, [...words, "--url", demo.url, "--token", demo.token]).toString());
  assert.ok(exported.endsWith(`,${time},7,7,,,,10-0-0-0,\n`), exported);
  await page.goBack();
  await user.follow("Its wallets");
  await user.sees(/^Holdings 1$/);
  assert.deepEqual([await user.column(1), await user.column(3)], [[WALLET], ["7"]]);
  assert.match((await user.download("Export CSV")).bytes.toString(), new RegExp(`\n${WALLET},${KEPT},KEPT,7,700,2,`));
  await user.photograph("by-wallet");
});

test("a line that closed at zero leads to its movements, and those to a transaction and an address", async () => {
  await user.visit("/fund?fund=known&tab=statement&after=20&at=120");
  await user.follow("SOLD");
  await user.sees(/^Movements 1$/);
  assert.deepEqual([await user.column(7), await user.column(8)], [["2.5"], ["0"]]);
  const [hash] = await user.column(2);
  await page.getByLabel("Only this token").fill("kept");
  await user.press("Show");
  await user.sees("None of this token moved in this period.");
  await find(` ${hash.toUpperCase()} `);
  await user.sees(/^Transaction \d+ of block 100$/);
  const cells = await page.getByRole("region", { name: "transfers" }).locator("td").allTextContents();
  assert.deepEqual(cells.slice(1), [`SOLD${SOLD}`, WALLET, OTHER, "2.5"]);
  await user.photograph("transaction");
  await page.getByTitle(OTHER).first().click();
  await page.getByRole("heading", { name: OTHER }).waitFor();
  await find(word(1));
  await user.sees("No event through this block has that transaction hash.");
});

test("any address is taken, and its certificate states the date that was asked for", async () => {
  const [[time]] = (await demo.api("sql", JSON.stringify({ sql: "select time from blocks where block = 63" }))).rows;
  const cutOff = Date.parse(time) + 1;
  await user.visit(`/funds?at=${new Date(cutOff).toISOString()}`);
  await find(OTHER.slice(2));
  await user.sees("through block 63");
  assert.deepEqual(await user.column(3), [String(-9n * LARGE), "-658000000000001", "-700", "-2500000"]);
  await user.photograph("address");
  const { bound, report } = JSON.parse((await user.download("Download certificate")).bytes.toString());
  assert.deepEqual([bound.block, bound.cut_off_ms, report.funds[0].wallets[0].wallet], [63, cutOff, OTHER]);
});

test("a fund with more tokens than a page is fetched a page at a time", async () => {
  await page.route(/limit=10000/, (route) => route.continue({ url: route.request().url().replace("=10000", "=1") }));
  for (const tab of ["holdings", "statement"]) {
    await user.visit(`/fund?fund=known&tab=${tab}&at=50`);
    await user.sees("These are only tokens 1 of 2, in order of address");
    assert.match((await user.column(1)).join(), /^KEPT[^,]*$/);
    await user.photograph(`paged-${tab}`);
    await user.press("Later tokens");
    await user.sees("These are only tokens 2 of 2, in order of address");
    assert.match((await user.column(1)).join(), /^SOLD[^,]*$/);
    await page.getByLabel("Only this token").fill(KEPT);
    await user.press("Show");
    await user.sees("Show all tokens");
    assert.match((await user.column(1)).join(), /^KEPT[^,]*$/);
  }
});

test("a corrected books file is read again on a second Reconcile", async () => {
  await user.visit("/fund?fund=known&tab=reconcile&at=120");
  // No driver can work the dialog that gives a handle, so a file in the browser's own storage stands in.
  const save = (/** @type {string} */ text) =>
    page.evaluate(async (text) => {
      const handle = await (await navigator.storage.getDirectory()).getFileHandle("books.csv", { create: true });
      await new Blob([text]).stream().pipeTo(await handle.createWritable());
      window.showOpenFilePicker = async () => [handle];
    }, text);
  await save(books(7000));
  await page.getByLabel("Books file").click();
  await page.waitForFunction(() => document.querySelector("main form")?.matches(":valid"));
  await user.press("Reconcile");
  await user.sees("1 break");
  await save(books(700));
  await user.press("Reconcile");
  await user.sees("The books agree with the chain");
});

test("a browser that cannot read a corrected file again asks for it, and goes on", async () => {
  await user.visit("/reconcile?at=119");
  await page.evaluate(() => (window.showOpenFilePicker = undefined));
  writeFileSync(BOOKS, books(7000));
  await page.getByLabel("Books file").setInputFiles(BOOKS);
  await user.press("Reconcile");
  await user.sees("1 break");
  writeFileSync(BOOKS, books(700));
  utimesSync(BOOKS, 0, 0);
  const [chooser] = await Promise.all([page.waitForEvent("filechooser"), user.press("Reconcile")]);
  await chooser.setFiles(BOOKS);
  await user.sees("The books agree with the chain");
});

/** @type {(sql: string) => Promise<void>} */
async function runSql(sql) {
  await user.visit("/sql");
  await page.getByLabel("Query").fill(sql);
  await user.press("Run");
}

test("a corrected file can be chosen again after a refusal or a break", async () => {
  await reconcile(`${books(700)}x`);
  await user.sees(/line 2.*700x/i);
  for (const [amount, verdict] of Object.entries({ 701: "1 break", 700: "The books agree with the chain" })) {
    const buffer = Buffer.from(books(Number(amount)));
    await page.getByLabel("Books file").setInputFiles({ name: "books.csv", mimeType: "text/csv", buffer });
    assert.equal(await certificateButtons(), 0);
    await user.press("Reconcile");
    await user.sees(verdict);
    assert.equal(await certificateButtons(), 2);
  }
});

test("books in a workbook are reconciled by sheet, and certified", async () => {
  const table = (/** @type {number} */ amount) => [
    ["Fund", "Token", "Amount"],
    ["known", "KEPT", amount],
  ];
  const file = writeWorkbook(join(dir, "books.xlsx"), { February: table(650), March: table(700) });
  await user.visit("/fund?fund=known&tab=reconcile&at=120");
  await page.getByLabel("Books file").setInputFiles(file);
  await user.press("Reconcile");
  await user.sees(/"February", "March" each have a table/);
  for (const [sheet, verdict] of Object.entries({ March: "The books agree with the chain", February: "1 break" })) {
    await page.getByLabel("Sheet").fill(sheet);
    await user.press("Reconcile");
    await user.sees(verdict);
  }
  const { report } = JSON.parse((await user.download("Download certificate")).bytes.toString());
  assert.deepEqual(
    report.answer.reconciliation.rows.map((/** @type {Break} */ row) => row.books),
    ["650"],
  );
});

test("a reconciliation is not shown again once the fund list has changed, and its links say so", async () => {
  const changed = "list has changed since";
  await demo.api("funds", `fund,wallet\ngrowing,${WALLET}`);
  await reconcile(books(701).replace("known", "growing"), "/fund?fund=growing&tab=reconcile&at=120");
  await user.follow("Its wallets");
  await user.sees(/^Holdings 1$/);
  assert.equal(await page.getByText(changed).count(), 0);
  await page.goBack();
  await user.sees("1 break");
  await demo.api("funds", `fund,wallet\ngrowing,${WALLET}\ngrowing,${STAYS}`);
  await user.follow("Its wallets");
  await user.sees(changed);
  await page.goBack();
  await user.sees("The last reconciliation is out of date");
  assert.equal(await page.locator(".answer").count(), 0);
  await user.press("Reconcile");
  await user.sees("2 breaks");
});

test("a wallet that the fund does not own is a break, and one that it shares is named", async () => {
  await demo.api("funds", `fund,wallet\nrival,${WALLET}`);
  await reconcile(`fund,wallet,token,amount\nknown,${WALLET},${KEPT},700\nknown,${OTHER},${KEPT},5`);
  await user.sees("1 break");
  await user.sees(/Wallet not owned 0xa2a2/);
  await user.sees("Wallets that several funds own at once: 1.");
  await user.sees(/^rival$/);
});

test("the lines of a file that were not read are named", async () => {
  await reconcile(`Quarter end, in $\n\nDraft\n${books(700)}`);
  await user.sees('"Quarter end in $" is not read');
  await user.photograph("title");
  await user.press("Ignore this text and reconcile");
  await user.sees("The books agree with the chain");
  await user.sees("These lines stand above the header, and were not read: 1, 3.");
});

test("a limited analyst's books may have other funds, which are named", async () => {
  const { token } = await demo.api("users/ana", JSON.stringify({ role: "analyst", funds: ["known"] }), "PUT");
  await user.visit(`token=${token}`);
  await user.sees("limited to 1 fund");
  try {
    await reconcile(`${books(700)}\nwide,BIG,5\nÅs & Co,BIG,5`, "/fund?fund=known&tab=reconcile&at=120");
    await user.sees("may be meant for the fund");
    await user.press("Ignore this text and reconcile");
    await user.sees("The books agree with the chain");
    await user.sees("Not compared: 2 other funds in the file");
    await user.sees("wide, Ås & Co");
  } finally {
    await user.visit(`token=${demo.token}`);
    await page.locator(".user").getByText("admin").waitFor();
  }
});

test("with books that have as_of, the unexplained mark keeps their bound", async () => {
  await reconcile(`fund,token,amount,as of block\nknown,${KEPT},"701",121`, "/reconcile");
  await user.follow("List this token’s unexplained events");
  await user.sees(/^Events 1/);
  assert.deepEqual(await user.column(5), [word(50)]);
  await user.sees("through block 121");
});

test("SQL shows every digit of a fraction", async () => {
  const sql = "select stddev(block), variance(block), 1e-7::float8 from blocks where block in (1, 2, 100)";
  await runSql(sql);
  await user.sees("1 row in");
  const [, exported] = (await user.download("Export CSV")).bytes.toString().split("\n");
  assert.match(exported, /^\d+\.\d{16}/);
  assert.deepEqual(await page.locator("td").allTextContents(), exported.split(",").slice(0, -1));
});

for (const sql of ["select current_date, count(*) from blocks", "select * from gaps"]) {
  test(`neither the screen nor a file calls this certified: ${sql}`, async () => {
    await runSql(sql);
    assert.equal(await page.locator(".verdict").textContent(), "⚠ Not certified");
    for (const name of ["Export CSV", "Export Parquet", "Run to CSV", "Run to Parquet"]) {
      const file = await user.download(name);
      assert.match(file.name, /^PROVISIONAL-query/);
      assert.ok(!file.bytes.includes("certified at") && !file.bytes.includes('"certified":true'), name);
      await page.locator(".notice.warning").getByText("Saved as").waitFor();
    }
  });
}

test("rows under an edited query are marked and not exported, and a file of the new query is not marked", async () => {
  await runSql("select 1");
  await user.sees("1 row in");
  await page.getByLabel("Query").fill("select 2");
  assert.equal(await page.locator(".outdated").count(), 1);
  assert.equal(await page.getByRole("button", { name: "Export CSV" }).count(), 0);
  await user.download("Run to CSV");
  assert.equal(await page.locator(".outdated, .edited").count(), 0);
});

test("a column's name is not taken for the file's bound", async () => {
  const name = "certified at block 1 0xab (funds version 1) [funds 1]";
  await runSql(`select current_date as "${name}", 1 as "${name}\n"`);
  assert.match((await user.download("Run to CSV")).name, /^PROVISIONAL-/);
});

test("the address keeps the query as it is typed", async () => {
  await user.visit("/sql?q=select 1");
  await page.getByLabel("Query").fill("select 2 -- & more\n");
  await page.evaluate(() => sessionStorage.removeItem("sql"));
  await page.reload();
  assert.equal(await page.getByLabel("Query").inputValue(), "select 2 -- & more\n");
});

test("a screen of one token says that its certificate has them all", async () => {
  for (const tab of ["holdings", "statement"]) {
    await user.visit(`/fund?fund=known&tab=${tab}&at=50&token=KEPT`);
    await user.sees("The certificate covers every token, not only this one.");
  }
});

test("an address that fails its checksum is refused", async () => {
  const address = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";
  await user.visit("/funds");
  await find(address.replace(/d$/, "e"));
  await user.sees("fails its EIP-55 checksum");
  await find(address.slice(2));
  await user.sees("Nothing is held at this block.");
});

test("an answer under an edited question is marked, and has no certificate", async () => {
  await user.visit("/fund?fund=known&at=50");
  await user.sees("through block 50");
  await page.getByLabel("At block").fill("120");
  await user.sees("The question has been edited");
  assert.equal(await certificateButtons(), 0);
  await user.photograph("edited");
  await page.getByLabel("At block").fill("50");
  assert.equal(await certificateButtons(), 2);
});

test("with provisional blocks allowed, a settled block is not said to be open to a fork", async () => {
  await user.visit("/fund?fund=known&at=50&provisional=true");
  assert.match(await page.locator(".caution").innerText(), /may still replace any that are past W/);
});

test("Back returns to the chart's chosen token", async () => {
  await user.visit("/fund?fund=known&tab=chart&at=51");
  await page.getByLabel("Token").selectOption(SOLD);
  await page.getByLabel("At block").fill("61");
  await user.press("Show");
  await user.sees("through block 61");
  await page.goBack();
  await user.sees("through block 51");
  assert.equal(await plot(), "The balance of SOLD over time");
});

test("the chart offers a token once, with its marks, however it was named", async () => {
  await user.visit("/fund?fund=known&at=127&token=kept");
  await user.follow("chart");
  assert.equal(await plot(), "The balance of KEPT over time");
  assert.deepEqual(await page.locator("select.wide option").allTextContents(), [`KEPT † ‡ · ${KEPT}`]);
});

test("a certificate's file keeps a fund's name in any script", async () => {
  await demo.api("funds", `fund,wallet\n東京 ファンド,${WALLET}`);
  await user.visit("/fund?fund=東京 ファンド&at=50");
  assert.equal((await user.download("Download certificate")).name, "東京_ファンド-holdings-50.json");
});

test("no amount wraps so that its first line reads as a smaller one", async () => {
  await user.visit("/fund?fund=wide&tab=statement&after=20&at=120");
  await page.getByRole("columnheader", { name: "Internal" }).waitFor();
  const firstLines = await page.locator(".amount").evaluateAll((amounts) =>
    amounts.map((amount) => {
      const [texts, range] = [document.createTreeWalker(amount, NodeFilter.SHOW_TEXT), new Range()];
      let [line, bottom] = ["", Infinity];
      while (texts.nextNode()) {
        range.selectNode(texts.currentNode);
        const box = range.getBoundingClientRect();
        bottom = Math.min(bottom, box.bottom);
        if (box.top < bottom - 4) line += texts.currentNode.textContent;
      }
      return line;
    }),
  );
  assert.equal(firstLines.length, 14);
  for (const line of firstLines) assert.match(line, /,$|\.0*[1-9]|^0$/);
  assert.deepEqual(
    (await page.locator(".amount").allTextContents()).filter((text) => text === "0"),
    firstLines.filter((line) => line === "0"),
  );
});

test("a reply that breaks off is not blamed on a node that is up", async () => {
  await page.route("**/v1/sql", (route) => route.abort("connectionreset"));
  await user.visit("/sql");
  await user.press("Run to CSV");
  await user.sees("The node is up, but the connection broke");
  const body = '{"lines":["INCOMPLETE_EXPORT: a file has no copy [unavailable]\n';
  await page.route("**/v1/statement?*", (route) => route.fulfill({ body }));
  await user.visit("/fund?fund=known&tab=statement");
  await user.sees("A file has no copy.");
});

test("Try again asks what the form says now", async () => {
  for (const path of ["/fund?fund=known&", `/unexplained?token=${KEPT}&`, "/sql?q=select 1 from blocks&"]) {
    await user.visit(`${path}at=99999999`);
    if (path.startsWith("/sql")) await user.press("Run");
    await user.sees("That is not certified yet");
    await page.getByLabel("At block").fill("77");
    await user.press("Try again");
    await user.sees("through block 77");
  }
});

test("a typed block is kept between tabs and pages, and on reload", async () => {
  await user.visit("/fund?fund=known&tab=reconcile");
  await page.getByLabel("At block").fill("88");
  await user.follow("Holdings");
  await user.sees("through block 88");
  await page.getByLabel("At block").fill("89");
  await user.follow("Statement");
  await user.sees("through block 89");
  for (const name of ["SQL", "Reconcile"]) {
    const typed = await page.getByLabel("At block").inputValue();
    await user.follow(name);
    await page.getByRole("heading", { name }).waitFor();
    await page.getByLabel("At block").fill(`${await page.getByLabel("At block").inputValue()}1`);
    await page.getByLabel("Dates end").selectOption("Asia/Tokyo");
    await page.reload();
    assert.equal(await page.getByLabel("At block").inputValue(), `${typed}1`);
    assert.equal(await page.getByLabel("Dates end").inputValue(), "Asia/Tokyo");
  }
});

test("every column of a statement, its movements and its balances fits in 1280 px", async () => {
  for (const [tab, last] of Object.entries({
    statement: "Internal",
    movements: "Balance after",
    holdings: "Contract",
    wallets: "Wallet",
  })) {
    await user.visit(`/fund?fund=wide&tab=${tab}&after=20&at=120`);
    await page.getByRole("columnheader", { name: last }).waitFor();
    await user.photograph(`wide-${tab}`);
    assert.equal(await page.locator(".scroll").evaluate((table) => table.scrollWidth - table.clientWidth), 0);
  }
});

test("a provisional answer is exported until a fork replaces its block", async () => {
  /** @type {(sql: string) => Promise<any>} */
  const valueOf = async (sql) => (await demo.api("sql", JSON.stringify({ sql, provisional: true }))).rows[0]?.[0];
  const newest = () => valueOf("select max(block) from blocks");
  const { block: doomed } = await demo.control("fork", { depth: 30 });
  await until("a doomed block is stored", async () => (await newest()) >= doomed);
  await user.visit("/sql?provisional=true&q=select max(block) as newest from blocks");
  await user.press("Run");
  await user.sees("⚠ Provisional");
  const heading = await page.locator(".answer header").innerText();
  const block = Number(/through block (\d+)/.exec(heading)?.[1]);
  const hash = (await page.locator(".answer header .hex").getAttribute("title")) ?? "no hash";
  const exports = ["Export CSV", "Export Parquet"];
  for (const name of exports) assert.ok((await user.download(name)).bytes.includes(hash), name);

  // A new fork ends the one under way.
  await demo.control("fork", { depth: 1 });
  await until("the other branch has that block", async () => {
    const stored = await valueOf(`select hash from blocks where block = ${block}`);
    return stored && stored !== hash;
  });
  let saved = 0;
  page.on("download", () => saved++);
  for (const name of exports) {
    await Promise.all([page.waitForResponse("**/v1/sql"), user.press(name)]);
    await user.sees("A fork has replaced this block, so nothing was saved: run the query again.");
  }
  assert.equal(saved, 0);
});

test("a paused node is named, and answers once it runs again", async () => {
  await user.visit("/fund?fund=known&at=100");
  await user.sees("through block 100");
  process.kill(demo.nodes[0].pid, "SIGSTOP");
  try {
    await user.follow("Statement");
    await user.sees("This node does not answer");
  } finally {
    process.kill(demo.nodes[0].pid, "SIGCONT");
  }
  await until("the node is ready", async () => (await fetch(`${demo.url}/readyz`)).ok);
  await user.press("Try again");
  await user.sees("through block 100");
});

test("a later page of movements still warns of the wallets' unexplained events", async () => {
  await page.route(/\/movements\?/, (route) =>
    route.continue({ url: route.request().url().replace("limit=50", "limit=1") }),
  );
  await user.visit("/fund?fund=known&tab=movements&at=127");
  await user.sees("name these wallets and are in no balance: 1.");
  await user.press("Next");
  await user.sees("Movements 2");
  await user.sees("name these wallets and are in no balance: 1.");
});
