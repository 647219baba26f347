// A break from its reconciliation to its approval.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { BOOKS, books, demo, page, user } from "./known.js";

const NOTE = "<img src=x onerror=alert(1)> In transit";

/** @type {(pattern: string) => Promise<unknown>} The node gets the next such request, and its reply is lost. */
const loseReply = (pattern) => page.route(pattern, (route) => route.fetch().then(() => route.abort()), { times: 1 });

test("a break is saved, explained and approved, once each although replies are lost", async () => {
  await user.visit("/reconcile?at=120");
  writeFileSync(BOOKS, books(8));
  await page.getByLabel("Books file").setInputFiles(BOOKS);
  await page.getByLabel("Unit").selectOption("tokens");
  await user.press("Reconcile");
  await page.getByLabel("Save in the register").fill("FY 1");
  await loseReply("**/v1/reconcile?*");
  await user.press("Save");
  await user.press("Save the run");
  await user.press("Try again");
  await user.sees("Added: 1. Reopened: 0. Cleared: 0.");
  assert.equal((await demo.api("registers")).registers[0].runs, 1);

  await user.follow("FY 1");
  await user.follow("B-1");
  await page.getByLabel("Note").fill(NOTE);
  await page.getByLabel("Files").setInputFiles({ name: "a.html", mimeType: "text/html", buffer: Buffer.from("<b>") });
  await loseReply("**/explanation?*");
  await user.press("Explain");
  await user.press("Record the explanation");
  await user.press("Try again");
  await user.sees("another person must approve it");
  await user.sees(NOTE);

  const { token } = await demo.api("users/bob", JSON.stringify({ role: "analyst", funds: ["known"] }), "PUT");
  await user.visit(`token=${token}`);
  await user.follow("Breaks");
  await user.follow("FY 1");
  await user.follow("B-1");
  const [file] = await Promise.all([page.waitForEvent("download"), page.getByText("a.html").first().click()]);
  assert.deepEqual([file.suggestedFilename(), readFileSync(await file.path(), "utf8")], ["a.html", "<b>"]);
  await user.press("Approve this explanation");
  await user.press("Approve it");
  await user.sees(/^bob$/);
  await user.photograph("break");
  /** @type {{ history: BreakStep[] }} */
  const { history } = await demo.api("breaks/B-1");
  assert.deepEqual(
    history.map(({ step, by }) => `${step} ${by}`),
    ["found admin", "explained admin", "approved bob"],
  );

  await user.follow("FY 1");
  await user.sees("The last run");
  assert.deepEqual(await user.column(2), ["Approved"]);
  await user.photograph("register");
  await page.getByLabel("State").selectOption("open");
  await user.press("Show");
  await user.sees("There is no such break.");
});

test("a period's break is signed off apart from the same break of a later run", async () => {
  await demo.run("period", "close", "Year", "--at=120");
  const later = await demo.run("reconcile", BOOKS, "--unit=tokens", "--at=121", "--save=FY 1").catch((it) => it.stdout);
  assert.match(later, /as a run of no closed period/);
  await user.visit("/break?id=B-1");
  await user.follow("Approved in Year");
  await user.sees("The period Year");
  await page.getByLabel("Note").fill("Of the year alone");
  await user.press("Explain anew");
  await user.press("Replace the explanation");
  await user.sees(/^Of the year alone$/);
  assert.equal((await demo.api("breaks/B-1")).state, "approved");

  await user.follow("FY 1");
  await user.sees("Block 121");
  await page.getByLabel("Period").selectOption("Year");
  await user.press("Show");
  await user.sees("The period Year");
  assert.deepEqual(await user.column(2), ["Explained"]);
});
