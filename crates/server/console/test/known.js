// A fund with a known history, on a chain that is slow enough to be forked on purpose, and a visitor who is logged in.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach } from "node:test";
import { startDemo, until } from "./demo.js";
import { openBrowser } from "./visitor.js";

export const [KEPT, SOLD, WALLET, OTHER] = ["01", "02", "a1", "a2"].map((byte) => `0x${byte.repeat(20)}`);
export const [BIG, DUST, STAYS, JOINS, LEAVES] = ["03", "04", "b1", "b2", "b3"].map((byte) => `0x${byte.repeat(20)}`);
/** Billions, with 18 decimal places. */
export const LARGE = 8_888_888_888_888888888888888888n;
export const [ART, COLLECTOR] = ["05", "c1"].map((byte) => `0x${byte.repeat(20)}`);
const SINGLE = "0xc3d58168c5ae7397731d063d5bbf3d657854427343f4c083240f7aacaa2d0f62";
const DEPOSIT = "0xe1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c";
const TRANSFER = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";

/** @type {(value: string | number | bigint) => string} */
export const word = (value) => `0x${BigInt(value).toString(16).padStart(64, "0")}`;

/** @type {(block: number, address: string, topics: (string | number)[], amount: number | bigint) => string} */
const event = (block, address, topics, amount) =>
  JSON.stringify({ block, address, topics: topics.map(word), data: word(amount) });

const EVENTS = [
  event(10, KEPT, [TRANSFER, OTHER, WALLET], 700),
  event(10, SOLD, [TRANSFER, OTHER, WALLET], 2_500_000),
  event(100, SOLD, [TRANSFER, WALLET, OTHER], 2_500_000),
  event(121, KEPT, [DEPOSIT, WALLET], 50),
  event(122, KEPT, [DEPOSIT, OTHER], 60),
  ...[STAYS, JOINS, LEAVES].map((wallet) => event(5, BIG, [TRANSFER, OTHER, wallet], 3n * LARGE)),
  event(6, DUST, [TRANSFER, OTHER, LEAVES], 658_000_000_000_001n),
  event(40, BIG, [TRANSFER, OTHER, STAYS], LARGE),
  event(41, BIG, [TRANSFER, STAYS, OTHER], LARGE),
  event(42, BIG, [TRANSFER, STAYS, JOINS], LARGE),
  ...[7n, 2n ** 256n - 1n].map((id) =>
    JSON.stringify({
      block: 60,
      address: ART,
      topics: [SINGLE, 0, 0, COLLECTOR].map(word),
      data: word(id) + word(530).slice(2),
    }),
  ),
];
const PROFILE = `history_blocks = 256
history_events = 1000
history_days = 16
tip_events = [1, 3]
fork_rate = 0.0
funds = 2
extra_events = "extra.jsonl"`;

export const dir = mkdtempSync(join(tmpdir(), "ledgerproof-answers-"));
writeFileSync(join(dir, "extra.jsonl"), EVENTS.join("\n"));
writeFileSync(join(dir, "chain.toml"), PROFILE);
export const demo = await startDemo(join(dir, "chain.toml"), 3);
export const user = await openBrowser(demo.url);
export const { page } = user;
after(() => Promise.all([user.close(), demo.stop()]).then(() => rmSync(dir, { recursive: true })));
afterEach(() => page.unrouteAll().then(() => assert.deepEqual(user.mishaps.splice(0), [])));

await demo.api("tokens", `token,symbol,decimals\n${KEPT},KEPT,2\n${SOLD},SOLD,6\n${BIG},BIG,18\n${DUST},DUST,18`);
await demo.api("funds", `fund,wallet\nknown,${WALLET}`);
await demo.api("funds", `fund,wallet,from_block,to_block\nwide,${STAYS},0,\nwide,${JOINS},30,\nwide,${LEAVES},0,50`);
await until("block 127 is certified", async () => (await demo.api("watermark")).block >= 127);
await user.visit(`token=${demo.token}`);

export const plot = () => page.getByRole("img", { name: /^The balance of/ }).getAttribute("aria-label");

export const BOOKS = join(dir, "books.csv");

/** @type {(amount: number) => string} */
export const books = (amount) => `fund,token,amount\nknown,${KEPT},${amount}`;

/** @type {(text: string) => Promise<void>} */
export async function find(text) {
  await page.getByLabel("Find an address").fill(text);
  await page.keyboard.press("Enter");
}

/** @type {(text: string, path?: string) => Promise<void>} Opens a page afresh, and reconciles books on it. */
export async function reconcile(text, path = "/reconcile?at=120") {
  await user.visit(path);
  await page.reload();
  writeFileSync(BOOKS, text);
  await page.getByLabel("Books file").setInputFiles(BOOKS);
  await user.press("Reconcile");
}

export const certificateButtons = () => page.getByRole("button", { name: /certificate/ }).count();
