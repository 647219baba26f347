// A sign-off takes two people, whatever one person is called, and two admins undo nothing of each other's.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { after, test } from "node:test";
import { BOOKS, books, demo } from "./known.js";
import { AUDIENCE, CLIENT, startProvider } from "./provider.js";

const firm = await startProvider(`${demo.url}/`);
after(firm.stop);

/** @type {(sub: string, email?: string) => string} */
function tokenOf(sub, email) {
  const iat = Math.floor(Date.now() / 1000);
  const person = { sub, email, email_verified: true, groups: ["audit"] };
  return firm.signed({ iss: firm.issuer, aud: AUDIENCE, iat, exp: iat + 3600, ...person });
}

test("nobody approves their own explanation with a token that lacks their address, or has a new one", async () => {
  const groups = { audit: { role: "analyst", funds: null } };
  const settings = { issuer: firm.issuer, ...CLIENT, audience: AUDIENCE, groups };
  await demo.api("sign-in", JSON.stringify(settings), "PUT");
  writeFileSync(BOOKS, books(8));
  await assert.rejects(demo.run("reconcile", BOOKS, "--unit=tokens", "--at=121", "--save=year"), { code: 1 });
  await demo.run("breaks", "explain", "B-1", "--note=In transit", "--token", tokenOf("7", "ann@firm.example"));

  const approve = (/** @type {string} */ token) => demo.run("breaks", "approve", "B-1", "--token", token);
  for (const token of [tokenOf("7"), tokenOf("7", "ann.new@firm.example"), tokenOf("8", "ANN@firm.example")])
    await assert.rejects(approve(token), /another person must approve/);
  assert.match((await approve(tokenOf("9", "bob@firm.example"))).stdout, /approved/);
});

test("an edit of what `sign-in show` printed undoes no change that came in between", async () => {
  const [shown, file] = [(await demo.run("sign-in", "show")).stdout, `${BOOKS}.toml`];
  const set = (/** @type {string} */ text) => (writeFileSync(file, text), demo.run("sign-in", "set", file));
  const first = shown.replace("groups.audit", "groups.north");
  await set(first);
  await set(first);
  await assert.rejects(set(shown.replace("= 300", "= 200")), /have changed since/);
  assert.deepEqual(Object.keys((await demo.api("sign-in")).groups), ["north"]);
});
