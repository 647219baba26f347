// One cluster's life, from before its first W to the loss of its quorum, as the console shows it. The steps run in order.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, afterEach, test } from "node:test";
import { BINARY, startDemo, until } from "./demo.js";
import { openBrowser } from "./visitor.js";

const demo = await startDemo();
const user = await openBrowser(demo.url);
const { page } = user;
after(() => Promise.all([user.close(), demo.stop()]));
afterEach(() => assert.deepEqual(user.mishaps.splice(0), []));

const [FUND, BLOCK] = ["fund-0007", 12_000];
const MARKUP = "<img src=x onerror=alert(1)>";

/** @type {() => Promise<Holding[]>} */
const holdings = async () => (await demo.api(`holdings?fund=${FUND}&at=${BLOCK}`)).holdings;

/** @type {(lines: string[], header?: string) => Promise<void>} */
async function reconcile(lines, header = "fund,token,token_id,amount") {
  const buffer = Buffer.from([header, ...lines].join("\n"));
  await page.getByLabel("Books file").setInputFiles({ name: "books.csv", mimeType: "text/csv", buffer });
  await user.press("Reconcile");
}

/** @type {(sql: string) => Promise<void>} */
async function runSql(sql) {
  await page.getByLabel("Query").fill(sql);
  await page.keyboard.press("Control+Enter");
}

/** Saves the certificate, and runs the command that the console suggests for it. */
async function verifiedCertificate() {
  const file = await user.download("Download certificate");
  const [, ...words] = (await page.locator(".notice pre").innerText()).split(" ");
  execFileSync(BINARY, words.with(1, file.path));
  return JSON.parse(file.bytes.toString());
}

test("it needs a login, and takes a token out of the address", async () => {
  await user.visit("/funds");
  await page.getByLabel("Access token").fill("wrong");
  await page.keyboard.press("Enter");
  await user.sees("The token is unknown or revoked.");
  await user.photograph("login");
  for (const call of ["chain", "tables", "balances"]) {
    assert.equal((await fetch(`${demo.url}/v1/console/${call}`)).status, 401);
  }
  await user.visit(`token=${demo.token}`);
  await page.locator(".user").getByText("admin").waitFor();
  assert.equal(page.url(), `${demo.url}/`);
});

test("before the first W it certifies nothing", async () => {
  await user.sees("No block is certified yet");
  await user.sees(/^Block 0 is missing/);
  await user.photograph("no-watermark");
  await user.visit(`/fund?fund=${FUND}`);
  await user.sees("No block is certified yet.");
  await user.visit("/sql");
  await page.locator("summary").getByText("transfers", { exact: true }).waitFor();
});

test("a withheld event stalls W, a click names it, and it clears by itself", async () => {
  await demo.control("release", { kind: "skip_block" });
  await user.follow("Overview");
  await user.sees("Everything through block 8,959 is here");
  await user.sees("Block 9000, transaction 1, event 5 is missing.");
  await page
    .getByRole("link", { name: /^Blocks .*: missing$/ })
    .first()
    .waitFor();
  await user.photograph("stalled");
  await user.follow("See this gap →");
  await user.sees("within the transaction");
  assert.deepEqual(await page.locator(".figures strong").allTextContents(), ["9,000", "1", "5"]);
  await user.photograph("gap");
  await demo.control("release", {});
  await user.sees("That gap in block 9,000 is not open now");
  await user.follow("Overview");
  await user.sees("Following the chain");
});

test("in a stall the map calls no settled block provisional", async () => {
  const { provisional_tip: tip } = await demo.api("status");
  const block = Math.ceil((tip + 40) / 64) * 64 + 8;
  await demo.control("withhold", { block });
  try {
    await until("the block has settled", async () => (await demo.api("watermark")).settled_tip > block);
    const { settled_tip: settled } = await demo.api("watermark");
    await page.reload();
    await user.sees("The tip, magnified");
    const titles = await page
      .locator(".strip:last-of-type .provisional")
      .evaluateAll((cells) => cells.map((cell) => cell.getAttribute("title")));
    const blocks = titles.map((title) => Number(title?.replace(/\D/g, "")));
    assert.deepEqual(
      blocks.filter((block) => block <= settled),
      [],
    );
  } finally {
    await demo.control("release", {});
  }
  await until("the gap has closed", async () => (await demo.api("watermark")).block > block);
});

test("a gap whose report was replaced is still shown as open", async () => {
  const gap = { block: 8990, last_block: 9010, tx_index: null, event_index: null, kind: "missing" };
  const json = { gaps: [gap], next: null };
  await page.route("**/v1/gaps?*", (route) => route.fulfill({ json }));
  await user.visit("/gaps?block=9000&tx=1&event=5");
  await page.getByRole("link", { name: "8,990 – 9,010" }).waitFor();
  assert.deepEqual(await page.locator(".figures strong").allTextContents(), [
    "8,990 – 9,010",
    "Not known",
    "Not known",
  ]);
  assert.equal(await page.getByText("is not open now").count(), 0);
  for (const block of [8999, 9001]) {
    json.gaps = [{ ...gap, block, last_block: block }];
    await page.getByRole("link", { name: block.toLocaleString("en-GB"), exact: true }).waitFor();
    assert.equal(await page.getByText("That gap in block 9,000 is not open now").count(), 1);
  }
  await page.unrouteAll();
  await user.follow("Overview");
});

test("a fork is listed with the blocks that it orphaned", async () => {
  await user.sees("No stored block has been orphaned.");
  // A doomed branch lasts four seconds. On a busy machine the cluster may store none of it, and so orphan nothing.
  let block = 0;
  await until("a doomed branch has been stored", async () => {
    ({ block } = await demo.control("fork", { depth: 30 }));
    await until("the fork is settled", async () => (await demo.api("watermark")).block > block + 30);
    return (await demo.api("console/chain")).forks.length > 0;
  });
  await user.sees("Orphaned head");
  const depth = Number((await user.column(2))[0]);
  assert.ok(depth >= 1 && depth <= 30, String(depth));
  const ends = depth === 1 ? [block] : [block, block + depth - 1];
  assert.equal((await user.column(1))[0], ends.map((end) => end.toLocaleString("en-GB")).join(" – "));
  await user.photograph("overview");
});

test("holdings are exact, and their certificate verifies and prints", async () => {
  await user.follow("Funds");
  await user.sees("1 – 50 of 1,200");
  await user.photograph("funds");
  await page.getByRole("searchbox").fill(FUND);
  await user.follow(FUND);
  await page.getByLabel("At block").fill("12,000");
  await user.press("Show");
  await user.sees("through block 12,000");
  await user.photograph("holdings");
  const [expected, tokens, amounts] = [await holdings(), await user.column(4), await user.column(3)];
  assert.equal(tokens.length, Math.min(50, expected.length));
  // A token's items keep their order.
  const amountAt = (/** @type {string} */ token, /** @type {number} */ row) =>
    expected.filter((held) => held.token === token)[tokens.slice(0, row).filter((it) => it === token).length]?.amount;
  assert.deepEqual(amounts, tokens.map(amountAt));
  assert.equal((await verifiedCertificate()).bound.block, BLOCK);
  await user.photograph("certificate-saved");

  const [printable] = await Promise.all([page.waitForEvent("popup"), user.press("Print certificate")]);
  await printable.getByText(FUND).first().waitFor();
  assert.ok(await printable.evaluate(() => document.styleSheets[0].cssRules.length));
  await user.photograph("certificate", printable);
  await printable.close();
});

test("the chart ends on the holding, and the statement is certified for its period", async () => {
  const token = (await user.column(4))[0];
  await page.locator("tbody a").first().click();
  await page.getByRole("img", { name: /^The balance of/ }).waitFor();
  const last = await page.locator(".points .amount").last().getAttribute("title");
  assert.equal(last, `${(await holdings()).find((held) => held.token === token)?.amount} in the smallest unit`);
  await user.photograph("chart");
  await user.follow("Statement");
  await user.follow("Show all tokens");
  await page.getByRole("link", { name: "Show all tokens" }).waitFor({ state: "detached" });
  await page.getByLabel("After block").fill("11000");
  await user.press("Show");
  await user.sees("Blocks 11,001 – 12,000");
  await user.photograph("statement");
  assert.equal((await verifiedCertificate()).bound.block, BLOCK);
});

test("pages of movements join up", async () => {
  await user.follow("Movements");
  await user.sees("Movements 1 – 50");
  await user.photograph("movements");
  const first = await user.column(2);
  await user.press("Next");
  await user.sees("Movements 51 – 100");
  /** @type {{ movements: Movement[] }} */
  const { movements } = await demo.api(`movements?fund=${FUND}&after=11000&at=${BLOCK}&limit=100`);
  assert.deepEqual(
    [...first, ...(await user.column(2))],
    movements.map((row) => row.tx_hash ?? ""),
  );
});

test("a reconciliation finds a one-unit break, and names the line of a rounded amount", async () => {
  const held = await holdings();
  const books = (/** @type {bigint} */ error) =>
    held.map(
      ({ token, token_id = "", amount }, nth) => `${FUND},${token},${token_id},${BigInt(amount) + (nth ? 0n : error)}`,
    );
  await user.follow("Reconciliation");
  await reconcile(books(0n));
  await user.sees("The books agree with the chain");
  await reconcile(books(1n));
  await user.sees("1 break");
  assert.equal(await page.locator("td strong .amount").getAttribute("title"), "1 in the smallest unit");
  await user.photograph("reconciliation");
  assert.equal((await verifiedCertificate()).bound.block, BLOCK);
  const noted = books(0n).map((line) => `${line},cold`);
  await reconcile(noted, "fund,token,token_id,amount,Custody");
  await user.sees(/unknown columns.*Custody/i);
  await page.getByLabel("Columns to ignore").fill("Custody");
  await page.getByLabel("Unit").selectOption("Base units");
  await user.press("Reconcile");
  await user.sees("The books agree with the chain");
  assert.equal((await verifiedCertificate()).bound.block, BLOCK);
  await user.follow("Reconcile");
  await user.sees("Reconcile every fund in a file");
  await reconcile([`${FUND},${held[0].token},,1.2E+21`]);
  await user.sees(/line 2.*1\.2E\+21/i);
  await user.photograph("books-refused");
});

test("a date resolves in its zone, a block past W is refused, and provisional data has no certificate", async () => {
  await user.visit(`/fund?fund=${FUND}&at=2025-06-30&zone=Asia/Tokyo`);
  await user.sees(/30 Jun 2025, 1[34]:/);
  await user.visit(`/fund?fund=${FUND}&at=2025-06-30`);
  await user.sees(/30 Jun 2025, 2[23]:/);
  await user.visit(`/fund?fund=${FUND}&at=99999999`);
  await user.sees("That is not certified yet");
  await user.photograph("past-watermark");
  await user.visit(`/fund?fund=${FUND}&provisional=true`);
  await user.sees("Provisional answers have no certificate.");
  assert.equal(await page.locator(".verdict").textContent(), "⚠ Provisional");
  assert.equal(await page.getByRole("button", { name: /certificate/ }).count(), 0);
  await user.photograph("provisional");
});

test("SQL keeps 64-bit integers exact, and exports the answer on the screen", async () => {
  await user.follow("SQL");
  await page.locator("summary").getByText("transfers", { exact: true }).click();
  await user.press("Run");
  await user.sees("20 rows in");
  await user.photograph("sql");
  await runSql("select 9007199254740993 as odd, max(block) as newest from blocks");
  await user.sees("9007199254740993");
  const [newest] = await user.column(2);
  await until("W has moved on", async () => (await demo.api("watermark")).block > Number(newest));
  assert.match((await user.download("Export CSV")).bytes.toString(), new RegExp(`9007199254740993,${newest},`));
  assert.equal((await user.download("Export Parquet")).bytes.toString("latin1", 0, 4), "PAR1");
  await runSql("select count(*) from generate_series(1, 1000000000000) n where n % 7 = 9");
  await user.press("Cancel");
  await user.sees("The query was cancelled.");
  await runSql("select current_date, count(*) from blocks");
  await user.sees("The query reads the clock");
  assert.equal(await page.locator(".verdict").textContent(), "⚠ Not certified");
  await runSql("select nothing from transfers");
  await user.sees("The request was refused");
  await user.photograph("sql-error");
  await page.getByLabel("Include provisional blocks").check();
  await page.getByLabel("Query").fill("select count(*) from blocks");
  assert.equal((await user.download("Run to CSV")).name, "PROVISIONAL-query.csv");
});

test("an export that fails midway saves nothing, and says why", async () => {
  await user.visit("/sql");
  await page
    .getByLabel("Query")
    .fill("select n::bigint * n, 1 / (n - 399999) from generate_series(1, 400000) as series(n)");
  await user.press("Run to CSV");
  await user.sees(/division by zero/i);
  assert.equal(await page.getByText("Saved as").count(), 0);
});

test("the overview claims neither lost blocks nor an unknown lag", async () => {
  await until("there is a W", async () => (await demo.api("watermark")).block !== null);
  const trouble = { lost_blocks: 64, first_lost_block: 128, lag_blocks: null, stalled: "they are lost" };
  const json = { ...(await demo.api("status")), ...trouble };
  await page.route("**/v1/status", (route) => route.fulfill({ json }));
  await user.visit("/");
  await user.sees("64 certified blocks cannot be read");
  await user.sees("no source confirms the settled tip");
  assert.equal(await page.getByText("Everything through").count(), 0);
  await page.unroute("**/v1/status");
  await user.visit("/sql");
});

test("hostile text stays text", async () => {
  await runSql(`select '${MARKUP}' as "${MARKUP}"`);
  await page.getByRole("cell", { name: MARKUP }).waitFor();
  const [{ token }] = (await holdings()).filter((held) => !held.token_id);
  const { rows } = await demo.api(
    "sql",
    JSON.stringify({ sql: `select recipient from transfers where token = '${token}' limit 20` }),
  );
  await demo.api("tokens", `token,symbol,decimals\n${token},<b>\u202eCDSU</b>,6`);
  const wallets = new Set(rows.map((/** @type {string[]} */ [wallet]) => `${MARKUP},${wallet}`));
  await demo.api("funds", ["fund,wallet", ...wallets].join("\n"));
  await user.follow("Funds");
  await user.follow(MARKUP);
  await user.sees("<b>\\u{202e}CDSU</b>");
  assert.equal(await page.locator("main :is(img, b)").count(), 0);
  await user.photograph("hostile-text");
});

test("a fund that is not ready says so, and is answered once it is", async () => {
  const json = { error: { code: "not_ready", message: "still reading" } };
  await page.route("**/v1/holdings?*", (route) => route.fulfill({ status: 503, json }));
  await user.visit(`/fund?fund=${FUND}`);
  await user.sees("This fund’s history is still being read.");
  await user.photograph("not-ready");
  await page.unrouteAll();
  await user.sees("✓ Certified");
});

test("20,000 holdings and 400 nodes are drawn a page at a time, and searched in full", async () => {
  const [answer, status] = [await demo.api(`holdings?fund=${FUND}`), await demo.api("status")];
  const amount = String(2n ** 256n - 1n);
  answer.holdings = Array.from({ length: 20_000 }, (_, nth) => ({
    token: `0x${nth.toString(16).padStart(40, "0")}`,
    symbol: `T${nth}`,
    decimals: 18,
    amount,
  }));
  status.nodes = Array.from({ length: 400 }, (_, nth) => ({ ...status.nodes[0], name: `w${nth}`, up: nth !== 377 }));
  await page.route("**/v1/holdings?*", (route) => route.fulfill({ json: answer }));
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await user.visit("/fund?fund=giant");
  await user.sees("1 – 50 of 20,000");
  await user.photograph("giant-fund");
  await page.getByRole("searchbox").fill("t19999");
  assert.deepEqual(await user.column(3), [amount]);
  await user.follow("Cluster");
  await user.sees("1 – 50 of 400");
  assert.match((await user.column(1))[0], /^w377/);
  await page.unrouteAll();
});

test("no page is wider than a phone", async () => {
  await page.setViewportSize({ width: 380, height: 800 });
  const pages = { "": "Recent forks", "fund?fund=fund-0001": "✓ Certified", sql: "transfers", cluster: "Leases" };
  for (const [path, text] of Object.entries(pages)) {
    await user.visit(`/${path}`);
    await user.sees(text);
    await user.photograph(`narrow-${path.replace(/\?.*/, "") || "overview"}`);
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), path);
  }
  await page.setViewportSize({ width: 1280, height: 860 });
});

test("an analyst sees only their funds, and is logged out when revoked", async () => {
  const { token } = await demo.api("users/ana", JSON.stringify({ role: "analyst", funds: [FUND] }), "PUT");
  await user.press("Log out");
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  await page.getByLabel("Access token").fill(token);
  await user.press("Log in");
  await user.follow("Funds");
  await user.sees("Your access is limited to 1 fund");
  assert.deepEqual(await user.column(1), [FUND]);
  await user.visit("/fund?fund=fund-0001");
  await user.sees("You do not have access to this");
  await user.photograph("forbidden");
  const chart = `${demo.url}/v1/console/balances?fund=fund-0001&token=0x${"0".repeat(40)}`;
  assert.equal((await fetch(chart, { headers: { authorization: `Bearer ${token}` } })).status, 403);
  await user.follow("Overview");
  await demo.api("users/ana", undefined, "DELETE");
  await user.sees("The token is unknown or revoked.");
  await user.visit(`token=${demo.token}`);
});

test("it shows a lost node, then the loss of the quorum, then of its own node", async () => {
  const [own, ...others] = demo.nodes;
  await user.follow("Cluster");
  await user.sees("Follow the tip");
  process.kill(others[0].pid, "SIGKILL");
  await page.getByRole("row", { name: new RegExp(`^${others[0].name} .* Down`) }).waitFor();
  await user.photograph("cluster");
  others.slice(1).forEach(({ pid }) => process.kill(pid, "SIGKILL"));
  await user.sees("What stands below is its last reply");
  await user.follow("Overview");
  await user.sees(/cannot reach a quorum/);
  assert.equal(await page.getByText("Everything through block").count(), 0);
  await user.photograph("no-quorum");
  process.kill(own.pid, "SIGKILL");
  await page.getByText(/cannot reach a quorum/).waitFor({ state: "hidden" });
  await page.getByRole("alert").waitFor();
  await user.photograph("unreachable");
});
