// The arithmetic behind what is shown.

import assert from "node:assert/strict";
import { test } from "node:test";
import { scaled, visible } from "../app/format.js";
import { listsOf } from "../app/links.js";
import { Progress } from "../app/progress.js";

test("an amount keeps every digit", () => {
  const largest = String(2n ** 256n - 1n);
  assert.equal(scaled(largest, 18).join("").replace(/[,.]/g, ""), largest);
  assert.deepEqual(scaled("9007199254740993"), ["9,007,199,254,740,993", ""]);
  assert.deepEqual(scaled("-1", 18), ["-0", ".000000000000000001"]);
  assert.deepEqual(scaled("1250000000", 6), ["1,250", ""]);
});

test("text cannot hide or reorder its neighbours", () => {
  assert.equal(visible("USD\u202eC\u0000"), "USD\\u{202e}C\\u{0}");
});

test("a link tells each version that changes balances", () => {
  const stamp = { funds_version: 1, tokens_version: 1, decoder_version: 1 };
  for (const version of Object.keys(stamp)) {
    const [before, after] = /** @type {Stamp[]} */ ([stamp, { ...stamp, [version]: 2 }]).map(listsOf);
    assert.notEqual(before, after, version);
  }
});

test("the time left follows the ranges, and is absent until one has finished", () => {
  const progress = new Progress();
  assert.deepEqual(progress.note({ stored_events: 0, ranges_left: 0 }, 0), {});
  assert.equal(progress.note({ stored_events: 50, ranges_left: 100 }, 1000).secondsLeft, undefined);
  assert.deepEqual(progress.note({ stored_events: 8000, ranges_left: 80 }, 4000), { rate: 2000, secondsLeft: 12 });
});
