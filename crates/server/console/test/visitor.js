// A person at a browser: Chromium from $CHROMIUM or from PATH.

import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { chromium } from "playwright-core";
import { PATIENCE_MS } from "./demo.js";

/** @param {string} url */
export async function openBrowser(url) {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  const context = await browser.newContext({ viewport: { width: 1280, height: 860 } });
  context.setDefaultTimeout(PATIENCE_MS);
  const page = await context.newPage();

  /** @type {string[]} Uncaught errors, breaches of the security policy, dialogs, and requests to other hosts. */
  const mishaps = [];
  context.on("weberror", (error) => mishaps.push(error.error().message));
  context.on("console", (message) => /Content Security|Trusted/.test(message.text()) && mishaps.push(message.text()));
  context.on("dialog", (dialog) => (mishaps.push(dialog.message()), dialog.dismiss()));
  const origins = [url];
  context.on("request", (request) => origins.includes(new URL(request.url()).origin) || mishaps.push(request.url()));

  if (process.env.CONSOLE_FROM_FOLDER) {
    await context.route(`${url}/console/*`, (route) =>
      route.fulfill({ path: join(import.meta.dirname, "../app", route.request().url().replace(/.*\//, "")) }),
    );
  }

  return {
    page,
    mishaps,
    origins,
    close: () => browser.close(),
    visit: (/** @type {string} */ hash) => page.goto(`${url}/#${hash}`),
    async logIn(/** @type {string} */ token) {
      await this.visit(`token=${token}`);
      await page.waitForURL(`${url}/`);
    },
    sees: (/** @type {string | RegExp} */ text) => page.getByText(text).filter({ visible: true }).first().waitFor(),
    press: (/** @type {string} */ name) => page.getByRole("button", { name, exact: true }).click(),
    follow: (/** @type {string | RegExp} */ name) => page.getByRole("link", { name, exact: true }).first().click(),
    column: (/** @type {number} */ nth) => page.locator(`tbody td:nth-child(${nth})`).allTextContents(),
    async download(/** @type {string} */ name) {
      const [file] = await Promise.all([page.waitForEvent("download"), this.press(name)]);
      const path = await file.path();
      return { path, name: file.suggestedFilename(), bytes: readFileSync(path) };
    },
    async photograph(/** @type {string} */ name, subject = page) {
      if (process.env.SCREENSHOTS) await subject.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
    },
  };
}
