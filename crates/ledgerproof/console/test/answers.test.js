// What the screen says of a fund with a known history, on a chain that is slow enough to be forked on purpose.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, test } from "node:test";
import { startDemo, until } from "./demo.js";
import { openBrowser } from "./visitor.js";

const [KEPT, SOLD, WALLET, OTHER] = ["01", "02", "a1", "a2"].map((byte) => `0x${byte.repeat(20)}`);
const DEPOSIT = "0xe1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c";
const TRANSFER = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";

/** @type {(value: string | number) => string} */
const word = (value) => `0x${BigInt(value).toString(16).padStart(64, "0")}`;

/** @type {(block: number, address: string, topics: (string | number)[], amount: number) => string} */
const event = (block, address, topics, amount) =>
  JSON.stringify({ block, address, topics: topics.map(word), data: word(amount) });

const EVENTS = [
  event(10, KEPT, [TRANSFER, OTHER, WALLET], 700),
  event(10, SOLD, [TRANSFER, OTHER, WALLET], 2_500_000),
  event(100, SOLD, [TRANSFER, WALLET, OTHER], 2_500_000),
  event(121, KEPT, [DEPOSIT, WALLET], 50),
  event(122, KEPT, [DEPOSIT, OTHER], 60),
];
const PROFILE = `history_blocks = 256
history_events = 1000
tip_events = [1, 3]
fork_rate = 0.0
funds = 2
extra_events = "extra.jsonl"`;

const dir = mkdtempSync(join(tmpdir(), "ledgerproof-answers-"));
writeFileSync(join(dir, "extra.jsonl"), EVENTS.join("\n"));
writeFileSync(join(dir, "chain.toml"), PROFILE);
const demo = await startDemo(join(dir, "chain.toml"), 3);
const user = await openBrowser(demo.url);
const { page } = user;
after(() => Promise.all([user.close(), demo.stop()]).then(() => rmSync(dir, { recursive: true })));
afterEach(() => assert.deepEqual(user.mishaps.splice(0), []));

await demo.api("tokens", `token,symbol,decimals\n${KEPT},KEPT,2\n${SOLD},SOLD,6`);
await demo.api("funds", `fund,wallet\nknown,${WALLET}`);
await until("block 127 is certified", async () => (await demo.api("watermark")).block >= 127);
await user.visit(`token=${demo.token}`);

const plot = () => page.getByRole("img", { name: /^The balance of/ }).getAttribute("aria-label");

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
  const warning = "Events that are in no balance may have moved one";
  await user.visit("/fund?fund=known&at=120");
  await user.sees("through block 120");
  assert.equal(await page.getByText(warning).count(), 0);
  await user.visit("/fund?fund=known&at=127");
  await user.sees(warning);
  await user.sees("These wallets are named in 1 unexplained event.");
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
