// What the tests of the page on disk share: a cooperative's folder, and fresh profiles of a browser.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout as pause } from "node:timers/promises";
import axe from "axe-core";
import puppeteer from "puppeteer-core";

export const kind = process.argv[2] ?? process.env.TEST_BROWSER ?? "chromium";
export const root = path.resolve(import.meta.dirname, "../..");
export const binary = path.resolve(process.env.GRIDLOCK ?? path.join(root, "target/release/gridlock"));
export const dir = fs.mkdtempSync(path.join(os.tmpdir(), "gridlock-browser-"));
export const [BAKERY, MILL, OUTSIDER] = ["DE526003832", "SI15012557", "DE136695976"];
export const PAGE = path.resolve(process.env.PAGE ?? path.join(root, "target/page/gridlock.html"));
export const SLOW = { timeout: 300_000 };

export const run = (program, ...args) => execFileSync(program, args, { cwd: dir, encoding: "utf8", stdio: "pipe" });
export const gridlock = (...args) => JSON.parse(run(binary, "--json", ...args));
const signers = [1, 2, 3, 4, 5].flatMap((i) => ["--key", `coop/server-${i}/identity.key`]);
export const operators = (...args) => gridlock("charter", ...args, "--charter", "coop/charter.toml", ...signers);
export const file = (name, contents) => (fs.writeFileSync(path.join(dir, name), contents), path.join(dir, name));
export const book = (name, ...rows) => file(name, Buffer.from(["side,counterparty,name,number,amount", ...rows].join("\n"), "latin1"));

export async function step(name, action) {
  await action();
  assert.deepEqual(errors, []);
  console.log(`ok: ${kind}: ${name}`);
}

const browsers = [];
const errors = [];

/** In the page: a point of the window at which nothing covers `target`. It scrolls if need be. */
function spotOn(target) {
  const spot = () => [...target.getClientRects()].map(({ x, y, width, height }) => [x + width / 2, y + height / 2])
    .find((it) => target.contains(document.elementFromPoint(...it)));
  if (target && !spot()) target.scrollIntoView({ block: "center" });
  return target && spot();
}

/** Without a proxy it calls the servers itself. */
export async function freshProfile(proxy, address = `file://${PAGE}`, userDataDir = undefined) {
  const port = proxy?.address().port;
  const proxyArgs = [`--proxy-server=127.0.0.1:${port}`, ...(address.startsWith("file:") ? ["--proxy-bypass-list=<-loopback>"] : [])];
  const browser = await puppeteer.launch({
    userDataDir,
    acceptInsecureCerts: true,
    protocolTimeout: 2 * SLOW.timeout,
    executablePath: run("which", kind).trim(),
    ...(kind === "firefox"
      ? { browser: kind, extraPrefsFirefox: proxy && { "network.proxy.type": 1, "network.proxy.ssl": "127.0.0.1", "network.proxy.ssl_port": port } }
      : { args: [...(proxy ? proxyArgs : []), "--ignore-certificate-errors", "--disable-gpu", "--disable-component-update", ...(process.getuid() === 0 ? ["--no-sandbox"] : [])] }),
  });
  browsers.push(browser);
  const page = await browser.newPage();
  page.setDefaultTimeout(Number(process.env.PATIENCE_MS ?? 60_000));
  // Firefox reports a dead server as an error of the page.
  page.on("pageerror", (error) => /wss?:\/\//.test(error.message) || errors.push(error));
  await page.setViewport({ width: 1180, height: 760 });
  await page.goto(address);
  return Object.assign(page, {
    see: (text, options) => page.waitForFunction((it) => document.body.innerText.includes(it), { polling: 200, ...options }, text),
    text: (selector) => page.$eval(selector, (element) => element.innerText),
    press: (text) => page.hit("button", text),
    hit: (selector, text = "") => page.point((selector, text) => [...document.querySelectorAll(selector)]
      .find((it) => it.textContent.includes(text) && it.checkVisibility() && !it.disabled), selector, text),
    /** Moves the real pointer onto what `find` gives in the page, as a person does who follows it with their eyes. */
    async aim(find, ...given) {
      const target = `(${find})(...${JSON.stringify(given)})`;
      for (const end = Date.now() + page.getDefaultTimeout(); Date.now() < end; await pause(100)) {
        const spot = await page.evaluate(`(${spotOn})(${target})`);
        if (!spot) continue;
        await page.mouse.move(...spot);
        if (await page.evaluate(`${target}?.contains(document.elementFromPoint(${spot}))`)) return;
      }
      assert.fail(`nothing to point at: ${given}`);
    },
    /** Clicks there once. It is the page's fault if that misses, since nothing may move from under the pointer. */
    async point(find, ...given) {
      await page.aim(find, ...given);
      await page.evaluate(`addEventListener("pointerdown", ({ target }) => {
        const isHit = (${find})(...${JSON.stringify(given)})?.contains(target);
        addEventListener("click", (click) => (globalThis.hasClicked = isHit && click.target === target), { capture: true, once: true });
      }, { capture: true, once: true }), globalThis.hasClicked = false`);
      await page.mouse.down();
      await page.mouse.up();
      // A click may load another page.
      assert.notEqual(await page.evaluate("globalThis.hasClicked").catch(() => true), false, `the click missed: ${given}`);
    },
    choose: async (selector, ...names) => (await page.$(selector)).uploadFile(...names),
    /** A real drop of files and folders, as only Chromium can be told to make. */
    async drop(...files) {
      const session = await page.createCDPSession();
      for (const type of ["dragEnter", "dragOver", "drop"]) {
        await session.send("Input.dispatchDragEvent", { type, x: 20, y: 20, data: { items: [], files, dragOperationsMask: 1 } });
      }
    },
    /** From the next reload on, runs `patch` in the program's own thread before it starts. */
    patchTheProgram: (patch) => page.evaluateOnNewDocument((script) => {
      window.Blob = new Proxy(Blob, {
        construct: (Real, [parts, options]) => new Real(options?.type === "text/javascript" ? [script, ...parts] : parts, options),
      });
    }, `(${patch})();`),
    /** Gives the question that `action` brings up. */
    async answer(isYes, action) {
      const asked = new Promise((resolve) => page.once("dialog", (dialog) => (isYes ? dialog.accept() : dialog.dismiss()).then(() => resolve(dialog.message()))));
      await action();
      return asked;
    },
    /** The text of the file that `action` hands to the user. */
    async downloaded(action) {
      await page.evaluate(() => {
        window.download = null;
        URL.createObjectURL = (blob) => (blob.text().then((text) => (window.download = text)), "#");
      });
      await action();
      return (await page.waitForFunction(() => window.download)).jsonValue();
    },
    /** Takes a picture, and checks accessibility. */
    async inspect(name) {
      if (process.env.SCREENSHOTS) await page.screenshot({ path: path.join(process.env.SCREENSHOTS, `${kind}-${name}.png`), fullPage: true });
      const found = await page.evaluate(`${axe.source}; axe.run().then((it) => JSON.stringify(it.violations))`);
      const serious = JSON.parse(found).filter(({ impact }) => ["serious", "critical"].includes(impact));
      assert.deepEqual(serious.map(({ id, nodes }) => `${id}: ${nodes[0].html}`), []);
      assert.doesNotMatch(await page.text("body"), /slot|padding|booked.through/i);
    },
    async setUp(charter, id, code = "") {
      await page.waitForSelector("#join", { visible: true });
      await page.choose("#charter", charter);
      await page.see("Compare this fingerprint");
      await page.locator("#own-id").fill(id);
      await page.locator("#old-code").fill(code);
      page.password = await page.$eval("#new-password", (field) => field.value);
      await page.locator("#repeated-password").fill(page.password);
    },
    async unlock(password = page.password) {
      await page.locator("#password").fill(password);
      await page.press("Open");
    },
  });
}

export const currentCharter = () => fs.readFileSync(`${dir}/coop/charter.toml`, "utf8");

export function amend(edit) {
  operators("amend", "--to", file("amended.toml", edit(currentCharter())));
  gridlock("charter", "update", "--charter", "coop/charter.toml");
}

export const signal = (servers, name) => servers.forEach((i) => process.kill(Number(fs.readFileSync(`${dir}/coop/server-${i}/pid`)), name));

const programs = [];

/** Starts a firm's command that serves a page, and gives its link. */
export async function serve(...args) {
  const program = spawn(binary, ["--json", "firm", ...args], { cwd: dir, stdio: ["ignore", "pipe", "inherit"] });
  programs.push(program);
  return JSON.parse(await once(program.stdout, "data")).link;
}

export async function stopPages() {
  await Promise.all(browsers.splice(0).map((browser) => browser.connected && browser.close()));
  programs.splice(0).forEach((program) => program.kill());
}

export async function stopAll() {
  await stopPages();
  gridlock("local", "--dir", "coop", "--stop");
}
