// Sign-in through a real OpenID Connect provider: in the console, on the command line, over HTTP and with psql.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { hash } from "node:crypto";
import { once } from "node:events";
import { existsSync, readdirSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, beforeEach, test } from "node:test";
import { until } from "./demo.js";
import { demo, dir, page, user } from "./known.js";
import { AUDIENCE, CLIENT, startProvider } from "./provider.js";

const firm = await startProvider(`${demo.url}/`);
user.origins.push(firm.issuer);
after(firm.stop);

const SETTINGS = `issuer = "${firm.issuer}"
client_id = "${CLIENT.client_id}"
client_secret = "${CLIENT.client_secret}"
audience = "${AUDIENCE}"
revocation_seconds = 900
groups.north = { role = "analyst", funds = ["known"] }
groups.partners = { role = "analyst", funds = "all" }
groups.it = { role = "admin" }`;

function configure(settings = SETTINGS) {
  writeFileSync(join(dir, "sign-in.toml"), settings);
  return demo.run("sign-in", "set", join(dir, "sign-in.toml"));
}

beforeEach(async () => {
  firm.people.set("ann", { groups: ["north", "canteen"] }).set("ida", { groups: ["it"] });
  await configure();
});

/** @type {(account: string) => Promise<void>} */
async function atProvider(account) {
  await page.getByLabel("Account", { exact: true }).fill(account);
  await user.press("Continue");
}

/** @type {(account: string, path?: string) => Promise<string>} The token, if there is one. */
async function trySignIn(account, path = "/account") {
  await page.context().clearCookies();
  await user.visit(path);
  await page.evaluate(() => sessionStorage.clear());
  await page.reload();
  await user.press(`Sign in at ${new URL(firm.issuer).host}`);
  await atProvider(account);
  await user.sees(/^Log out$|You are not logged in/);
  return page.evaluate(() => sessionStorage.getItem("token") ?? "");
}

/** @type {typeof trySignIn} */
async function signIn(account, path) {
  const token = await trySignIn(account, path);
  if (!token) assert.fail(`${account} was not signed in: ${await page.locator(".login").innerText()}`);
  return token;
}

/** @type {(token: string, path?: string, method?: string) => Promise<any>} Asks another node than the console's. */
async function ask(token, path = "me", method = "GET") {
  const headers = { authorization: `Bearer ${token}` };
  return (await fetch(`${demo.nodes[1].http}/v1/${path}`, { method, headers })).json();
}

const isRefused = async (/** @type {string} */ token) => (await ask(token)).error?.code === "unauthorized";

/**
 * Waits until the token has this role, or gets this error. A change of rights cuts off a reply that is on its way.
 * @type {(what: string, token: string, outcome: string) => Promise<void>}
 */
async function untilAnswered(what, token, outcome) {
  let cuts = 0;
  await until(what, async () => {
    const me = await ask(token).catch((error) => {
      if (error.cause?.code !== "UND_ERR_SOCKET" || ++cuts > 1) throw error;
      return ask(token);
    });
    return (me.error?.code ?? me.role) === outcome;
  });
}

/** A connection that stays open. */
function psql(/** @type {{ name: string, token: string }} */ { name, token }) {
  const env = { ...process.env, PGHOST: "127.0.0.1", PGPORT: new URL(demo.nodes[2].pg).port, PGPASSWORD: token };
  const child = spawn("psql", ["-XAt", "ledgerproof", name], { env });
  let output = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (text) => (output += text));
  const closed = once(child, "close");
  return {
    sees: (/** @type {string} */ text) => until(`psql has said ${text}`, () => output.includes(text)),
    send: (/** @type {string} */ sql) => child.stdin.write(`${sql};\n`),
    end: (sql = "") => (child.stdin.end(`${sql};\n`), closed.then(() => output)),
  };
}

test("a person signs in, comes back to the page they asked for, and sees only their groups' funds", async () => {
  const token = await signIn("ann", "/fund?fund=known&at=120");
  await user.sees("KEPT");
  assert.equal(page.url(), `${demo.url}/#/fund?fund=known&at=120`);
  assert.equal((await ask(token, "holdings?fund=wide")).error.code, "forbidden");
  await user.follow("ann@firm.example · limited to 1 fund");
  await user.press("Make a password");
  const password = { name: "ann@firm.example", token: await page.getByLabel("Password").innerText() };
  assert.match(await psql(password).end("select 'sees ' || min(fund) || max(fund) from funds"), /sees knownknown/);
  await user.press("Log out");
  await untilAnswered("the session has ended", token, "unauthorized");
  assert.match(await psql(password).end(), /unknown or revoked/);
  const entries = ['sign in as \\"ann\\"', "/v1/holdings?fund=known", "postgres: select 'sees '"];
  const log = JSON.stringify(await demo.api("log?user=ann@firm.example"));
  assert.deepEqual(
    entries.filter((entry) => log.includes(entry)),
    entries,
  );
});

test("a sign-in does not fail because the provider closes an idle connection", async (context) => {
  firm.dropsIdleConnections = true;
  context.after(() => (firm.dropsIdleConnections = false));
  assert.equal((await ask(await signIn("ann"))).name, "ann@firm.example");
});

test("nobody gets in without a group, with an unverified address, or under a user's name", async () => {
  for (const [person, why] of /** @type {const} */ ([
    [{ groups: ["canteen"] }, "is in no group that has access"],
    [{ groups: ["it"], email_verified: false }, "has not verified the address"],
    [{ groups: ["north"], email: "admin" }, "is a user with a token"],
    [{ groups: ["north"], email: "Admin" }, "is a user with a token"],
    [{ groups: ["it"], email_verified: undefined }, "does not say that it has verified the address"],
  ])) {
    firm.people.set("bob", { ...person, groups: [...person.groups] });
    assert.equal(await trySignIn("bob"), "");
    await user.sees(why);
  }
  await page.goto(`${demo.url}/?code=anothers&state=anothers`);
  await user.sees("That sign-in was not begun in this tab");
});

test("the command line signs in through the browser, and keeps the token for its owner alone", async () => {
  await page.context().clearCookies();
  const login = demo.run("login", "--port", "0");
  let said = "";
  login.child.stderr?.on("data", (text) => (said += text));
  await until("it names an address", () => said.includes("paste"));
  const url = new URL(/http\S+/.exec(said)?.[0] ?? "");
  const callback = new URL(url.searchParams.get("redirect_uri") ?? "");
  user.origins.push(callback.origin);
  await fetch(`${callback}?code=anothers&state=anothers`);
  await page.goto(url.href);
  await atProvider("ann");
  assert.doesNotMatch((await login).stdout, /lp_/);
  assert.match((await demo.run("whoami")).stdout, /ann@firm.example +\| analyst \| known/);
  const file = join(demo.dir, ".ledgerproof-login.json");
  assert.equal(statSync(file).mode & 0o77, 0);
  const tokens = [JSON.parse(readFileSync(file, "utf8"))[0].token, (await demo.run("password")).stdout.trim()];
  assert.deepEqual(await Promise.all(tokens.map(isRefused)), [false, false]);
  await demo.run("logout");
  assert.deepEqual(await Promise.all(tokens.map(isRefused)), [true, true]);
});

test("a program's access token is taken over HTTP, also after the provider has replaced its key", async () => {
  assert.deepEqual((await ask(await firm.accessToken())).funds, ["known"]);
  firm.replaceKey();
  const token = await firm.accessToken();
  assert.ok(token.length > 10_000, "it is too long to be PostgreSQL's password");
  assert.match(await psql(await ask(token, "password", "POST")).end("select current_user"), /^nightly$/m);
});

test("an access token that was signed out is refused, and the program's next is taken", async () => {
  for (const isByAdmin of [false, true]) {
    const token = await firm.accessToken();
    const headers = { authorization: `Bearer ${token}` };
    assert.equal((await ask(token)).name, "nightly");
    if (isByAdmin) await demo.run("sign-in", "end", "nightly");
    else await fetch(`${demo.url}/v1/logout`, { method: "POST", headers });
    assert.ok(await isRefused(token));
  }
});

test("an access token that is refused for its age stays signed out when the limit is raised", async () => {
  const signedAgo = (/** @type {string} */ sub, /** @type {number} */ age) => {
    const iat = Math.floor(Date.now() / 1000) - age;
    return firm.signed({ iss: firm.issuer, aud: AUDIENCE, sub, groups: ["north"], iat, exp: iat + 3600 });
  };
  const tokens = ["leaves", "ended", "stays"].map((name) => signedAgo(name, 1000));
  await fetch(`${demo.url}/v1/logout`, { method: "POST", headers: { authorization: `Bearer ${tokens[0]}` } });
  await assert.rejects(demo.run("sign-in", "end", "ended"), /not_found/);
  tokens.push(signedAgo("ended", 0));
  await configure(SETTINGS.replace("= 900", "= 3000"));
  assert.deepEqual(await Promise.all(tokens.map(isRefused)), [true, true, false, false]);
});

test("a sign-out holds though the cluster had another audience at the time", async () => {
  const token = await firm.accessToken();
  await configure(SETTINGS.replace(AUDIENCE, "urn:other"));
  await fetch(`${demo.url}/v1/logout`, { method: "POST", headers: { authorization: `Bearer ${token}` } });
  await configure();
  assert.ok(await isRefused(token));
  assert.equal((await ask(await firm.accessToken())).name, "nightly");
});

test("a person is signed out with the access tokens that lack their address, and no new user takes their name", async () => {
  await signIn("ann");
  const iat = Math.floor(Date.now() / 1000);
  const token = firm.signed({ iss: firm.issuer, aud: AUDIENCE, sub: "ann", groups: ["north"], iat, exp: iat + 3600 });
  assert.equal((await ask(token)).name, "ann");
  await assert.rejects(demo.run("users", "add", "ann@firm.example"), /is signed in/);
  await demo.run("sign-in", "end", "ann@firm.example");
  assert.ok(await isRefused(token));
});

test("the settings come with their revision, so that an edit of them undoes no change that came in between", async () => {
  const headers = { authorization: `Bearer ${demo.token}` };
  const read = await fetch(`${demo.url}/v1/sign-in`, { headers });
  await configure(SETTINGS.replace("groups.partners", "groups.managers"));
  const revision = { "ledger-revision": read.headers.get("ledger-revision") ?? "" };
  const edit = { method: "PUT", headers: { ...headers, ...revision }, body: await read.text() };
  assert.match((await (await fetch(`${demo.url}/v1/sign-in`, edit)).json()).error.message, /came first/);
});

test("an access token is refused unless it is the provider's, for this cluster, and recent", async () => {
  const now = Math.floor(Date.now() / 1000);
  const good = { iss: firm.issuer, aud: AUDIENCE, sub: "job", groups: ["north"], iat: now, exp: now + 3600 };
  assert.equal((await ask(firm.signed(good))).name, "job");
  const lacking = Object.keys(good).map((claim) => ({ [claim]: undefined }));
  const wrong = [{ iss: "urn:other" }, { exp: now - 1 }, { nbf: now + 3000 }, { iat: now - 901 }, { iat: now + 3000 }];
  for (const change of [...lacking, ...wrong])
    assert.ok(await isRefused(firm.signed({ ...good, ...change })), String(Object.entries(change)));
  for (const signing of [{ alg: "none" }, { alg: "HS256" }, { isForeign: true }])
    assert.ok(await isRefused(firm.signed(good, signing)), JSON.stringify(signing));
  assert.match((await ask(await firm.accessToken("urn:payroll"))).error.message, /audience/);
});

test("an admin changes a group's funds and an analyst's, and signs a person out", async () => {
  const { token } = await demo.api("users/temp", '{"role": "analyst", "funds": ["known"]}', "PUT");
  const ann = await signIn("ann");
  await signIn("ida");
  await user.follow("Who has access →");
  for (const [name, holder] of [
    ["north Analyst", ann],
    ["temp", token],
  ]) {
    await page.getByRole("row", { name }).getByRole("button", { name: "Edit" }).click();
    await page.getByLabel("Funds, one on each line").fill("wide\n");
    await user.photograph("access");
    await user.press("Save");
    await user.press("Give these rights");
    await page.getByRole("row", { name }).getByText("wide").waitFor();
    assert.deepEqual((await ask(holder)).funds, ["wide"]);
  }
  await demo.run("users", "set", "temp", "--all-funds");
  assert.equal((await ask(token)).funds, null);
  await user.press("Add a user");
  await page.getByLabel("User", { exact: true }).fill("ann@firm.example");
  await user.press("Add");
  await user.press("Add them");
  await user.sees(/^ann@firm.example is signed in through the identity provider/);
  await page.getByRole("row", { name: "ann@firm.example" }).getByRole("button").first().click();
  await user.sees("Sign “ann@firm.example” out?");
  assert.equal(await isRefused(ann), false);
  await user.press("Sign them out");
  await untilAnswered("the session has ended", ann, "unauthorized");
  assert.ok(await signIn("ann"), "the client's secret was kept");
});

test("settings that would not work, or would give more than was meant, are refused", async () => {
  await assert.rejects(configure(SETTINGS.replace('funds = ["known"]', 'fund = ["known"]')), /"north" needs `funds`/);
  await assert.rejects(configure(SETTINGS.replace(firm.issuer, `${firm.issuer}/`)), /provider's issuer is/);
  await assert.rejects(configure(SETTINGS.replace(AUDIENCE, CLIENT.client_id)), /must differ/);
  await assert.rejects(configure(`${SETTINGS}\ngroups."north " = { role = "admin" }`), /a space at one end/);
  assert.match((await configure(SETTINGS.replace("known", "konwn"))).stderr, /no fund is registered as "konwn"/);
  const { stdout } = await demo.run("sign-in", "show");
  await configure(stdout);
  assert.equal((await demo.run("sign-in", "show")).stdout, stdout);
  assert.ok(!(stdout + JSON.stringify(await demo.api("log?user=admin"))).includes(CLIENT.client_secret));
});

test("access follows the provider: a change of groups, an outage, and a person who is disabled", async () => {
  const [ida, ann] = [await signIn("ida"), await signIn("ann")];
  const open = psql(await ask(ann, "password", "POST"));
  open.send("begin; declare c cursor for select 'row ' || block from blocks order by block; fetch c");
  await open.sees("row 0");
  firm.people.set("ida", { groups: ["partners"] }).delete("ann");
  await configure(SETTINGS.replace("= 900", "= 10"));
  await untilAnswered("the disabled person is refused", ann, "unauthorized");
  const output = await open.end("fetch c");
  assert.ok(output.includes("FATAL:  unauthorized") && !output.includes("row 1"), output);
  await user.visit("/funds");
  await user.sees("You are not logged in");
  await untilAnswered("the other has become an analyst", ida, "analyst");
  await until("the ended session is gone", async () => !JSON.stringify(await demo.api("sessions")).includes("ann@"));

  const batches = join(demo.nodes[0].dir, "..", "archive", "sign-in");
  const seen = new Set();
  await until("a batch of refresh tokens has come and gone", () => {
    const present = existsSync(batches) ? readdirSync(batches).filter((name) => /^\d+$/.test(name)) : [];
    for (const name of present) seen.add(name);
    return seen.size > present.length;
  });

  firm.isDown = true;
  await untilAnswered("the provider's word has lapsed", ida, "unauthorized");
  await until("status says why", async () => /cannot renew sign-ins/.test((await demo.api("status")).problems));
  firm.isDown = false;
  await until("the session goes on", async () => (await ask(ida)).role === "analyst");
  assert.ok(await isRefused(ann));
});

test("a changed group applies to a live sign-in, and signing out ends one that is refused for now", async () => {
  const ida = await signIn("ida");
  await configure(SETTINGS.replace('{ role = "admin" }', '{ role = "analyst", funds = [] }'));
  assert.equal((await ask(ida, "users")).error.code, "forbidden");
  await configure();
  assert.equal((await ask(ida)).role, "admin");
  await configure(SETTINGS.replace("groups.it", "groups.platform"));
  assert.ok(await isRefused(ida));
  await fetch(`${demo.url}/v1/logout`, { method: "POST", headers: { authorization: `Bearer ${ida}` } });
  await configure();
  assert.ok(await isRefused(ida));
});

test("an access token of Entra ID is five minutes younger than it says", async () => {
  await configure(SETTINGS.replace("= 900", "= 300"));
  const now = Math.floor(Date.now() / 1000);
  const claims = { iss: firm.issuer, aud: AUDIENCE, sub: "job", groups: ["north"], exp: now + 3600, uti: "7" };
  const tokens = [300, 601].map((age) => firm.signed({ ...claims, iat: now - age }));
  assert.deepEqual(await Promise.all(tokens.map(isRefused)), [false, true]);
});

test("a provider that is silent about one person holds up no other's renewal", async () => {
  await demo.run("sign-in", "off");
  await configure();
  const renewerOf = (/** @type {string} */ token) => hash("sha256", token, "buffer")[0] % demo.nodes.length;
  const renewer = renewerOf(await signIn("ida"));
  while (renewerOf(await signIn("ann")) !== renewer) await demo.run("sign-in", "end", "ann@firm.example");
  const asked = { ann: 0, ida: 0 };
  firm.people.set("ida", { groups: ["it"], onAsking: () => new Promise(() => asked.ida++) });
  firm.people.set("ann", { groups: ["north"], onAsking: () => asked.ann++ });
  await configure(SETTINGS.replace("= 900", "= 5"));
  // A renewal asks about its person twice: for the tokens, and for UserInfo.
  let before = { ...asked };
  await until("Ann is renewed three times while one call about Ida lasts", () => {
    if (asked.ida === 0 || asked.ida > before.ida) before = { ...asked };
    return asked.ann >= before.ann + 6;
  });
});
