// A real demo cluster, run from the binary that $LEDGERPROOF names.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

/** Generous, so that a busy machine passes too. */
export const PATIENCE_MS = 120_000;

export const BINARY = resolve(
  process.env.LEDGERPROOF ?? join(import.meta.dirname, "../../../../target/debug/ledgerproof"),
);

/** @type {(what: string, holds: () => unknown) => Promise<void>} */
export async function until(what, holds) {
  const deadline = Date.now() + PATIENCE_MS;
  while (!(await holds())) {
    assert.ok(Date.now() < deadline, `gave up waiting until ${what}`);
    await setTimeout(100);
  }
}

/** @type {(url: string, request: RequestInit) => Promise<any>} */
async function json(url, request) {
  const response = await fetch(url, request);
  const text = await response.text();
  assert.ok(response.ok, `${url}: ${text}`);
  return text && JSON.parse(text);
}

export async function startDemo(profile = join(import.meta.dirname, "chain.toml"), nodes = 5) {
  const dir = mkdtempSync(join(tmpdir(), "ledgerproof-console-"));
  const words = ["demo", "--port", "0", "--dir", join(dir, "demo"), "--profile", profile, "--nodes", String(nodes)];
  // Its own home keeps it from becoming the default of the developer's command line.
  const env = { LEDGERPROOF_CORES: "2", ...process.env, HOME: dir };
  const child = spawn(BINARY, words, { env, stdio: ["pipe", "ignore", "pipe"] });
  let log = "";
  child.stderr.on("data", (text) => (log += text));
  process.on("exit", () => child.kill());
  await once(child, "spawn");
  const file = join(dir, "demo/cluster.json");
  await until("the demo is up", () => (assert.equal(child.exitCode, null, log), existsSync(file)));
  /** @type {{ corvid: string, token: string, nodes: { name: string, dir: string, pid: number, http: string, pg: string }[] }} */
  const cluster = JSON.parse(readFileSync(file, "utf8"));
  const [url, headers] = [cluster.nodes[0].http, { authorization: `Bearer ${cluster.token}` }];
  return {
    ...cluster,
    dir,
    url,
    /** The command line, as the demo's admin unless someone has signed in. */
    run: (/** @type {string[]} */ ...words) => promisify(execFile)(BINARY, words, { env }),
    /** @type {(path: string, body?: string, method?: string) => Promise<any>} */
    async api(path, body, method = body ? "POST" : "GET") {
      const me = method === "GET" ? undefined : await fetch(`${url}/v1/me`, { headers });
      const revision = me && { "ledger-revision": me.headers.get("ledger-revision") ?? "" };
      return json(`${url}/v1/${path}`, { method, headers: { ...headers, ...revision }, body });
    },
    /** @type {(call: string, order: object) => Promise<any>} */
    control: (call, order) =>
      json(`${cluster.corvid}/control/${call}`, { method: "POST", body: JSON.stringify(order) }),
    async stop() {
      if (child.kill()) await once(child, "exit");
      rmSync(dir, { recursive: true });
    },
  };
}
