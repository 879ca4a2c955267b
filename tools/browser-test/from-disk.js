// A firm with nothing installed. The page is opened from disk in fresh profiles, behind a proxy that lets through only
// port 443, with two of the seven servers down. Run tools/build-page first.
//
//   node from-disk.js chromium|firefox
//
// GRIDLOCK names the program, and SCREENSHOTS a folder for pictures of each stage.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import net from "node:net";
import os from "node:os";
import path from "node:path";
import tls from "node:tls";
import axe from "axe-core";
import puppeteer from "puppeteer-core";

const kind = process.argv[2];
const root = path.resolve(import.meta.dirname, "../..");
const binary = path.resolve(process.env.GRIDLOCK ?? path.join(root, "target/release/gridlock"));
const dir = fs.mkdtempSync(path.join(os.tmpdir(), "gridlock-from-disk-"));
const [BAKERY, MILL] = ["DE526003832", "SI15012557"];
const SLOW = { timeout: 300_000 };

const run = (program, ...args) => execFileSync(program, args, { cwd: dir, encoding: "utf8", stdio: "pipe" });
const gridlock = (...args) => JSON.parse(run(binary, "--json", ...args));
const signers = [1, 2, 3, 4, 5].flatMap((i) => ["--key", `coop/server-${i}/identity.key`]);
const operators = (...args) => gridlock("charter", ...args, "--charter", "coop/charter.toml", ...signers);
const file = (name, contents) => (fs.writeFileSync(path.join(dir, name), contents), path.join(dir, name));
const book = (name, ...rows) => file(name, Buffer.from(["side,counterparty,name,number,amount", ...rows].join("\n"), "latin1"));

async function step(name, action) {
  await action();
  assert.deepEqual(errors, []);
  console.log(`ok: ${kind}: ${name}`);
}

/** The office's proxy, and behind it each operator's web server, which ends the outer TLS. */
async function startProxy(ports) {
  run("openssl", ..."req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout web.key -out web.pem".split(" "));
  const identity = { key: fs.readFileSync(`${dir}/web.key`), cert: fs.readFileSync(`${dir}/web.pem`) };
  const proxy = Object.assign(http.createServer((_, response) => response.writeHead(403).end()), { swaps: false });
  proxy.on("connect", (request, socket) => {
    socket.on("error", () => {});
    const seat = Number(/^operator-(\d)\.test:443$/.exec(request.url)?.[1]);
    if (!seat) return socket.end("HTTP/1.1 403 Forbidden\r\n\r\n");
    socket.write("HTTP/1.1 200 OK\r\n\r\n");
    const outer = new tls.TLSSocket(socket, { isServer: true, ...identity });
    const inner = net.connect(ports[proxy.swaps ? seat % 5 : seat - 1], "127.0.0.1");
    for (const [from, to] of [[outer, inner], [inner, outer]]) from.on("error", () => to.destroy()).pipe(to);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  return proxy;
}

const [browsers, errors] = [[], []];

async function freshProfile(proxy) {
  const { port } = proxy.address();
  const browser = await puppeteer.launch({
    acceptInsecureCerts: true,
    executablePath: run("which", kind).trim(),
    ...(kind === "firefox"
      ? { browser: kind, extraPrefsFirefox: { "network.proxy.type": 1, "network.proxy.ssl": "127.0.0.1", "network.proxy.ssl_port": port } }
      : { args: [`--proxy-server=127.0.0.1:${port}`, "--ignore-certificate-errors", ...(process.getuid() === 0 ? ["--no-sandbox"] : [])] }),
  });
  browsers.push(browser);
  const page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  // Firefox reports a dead server as an error of the page.
  page.on("pageerror", (error) => error.message.includes("wss://") || errors.push(error));
  await page.setViewport({ width: 1180, height: 760 });
  await page.goto(`file://${root}/target/page/gridlock.html`);
  return Object.assign(page, {
    see: (text, options) => page.waitForFunction((it) => document.body.innerText.includes(it), { polling: 200, ...options }, text),
    text: (selector) => page.$eval(selector, (element) => element.innerText),
    press: (text) => page.locator(`button::-p-text(${text})`).click(),
    choose: async (selector, name) => (await page.$(selector)).uploadFile(name),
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
    },
  });
}

let page;
try {
  gridlock("local", "--dir", "coop");
  const { terms } = gridlock("charter", "show", "--charter", "coop/charter.toml");
  const proxy = await startProxy(terms.operator.map(({ address }) => Number(address.split(":")[1])));
  const urls = JSON.stringify(terms.operator.map((_, i) => `wss://operator-${i + 1}.test/`));
  const charter = file("charter.toml", fs.readFileSync(`${dir}/coop/charter.toml`, "utf8").replace("urls = []", `urls = ${urls}`));
  for (const server of [6, 7]) process.kill(Number(fs.readFileSync(`${dir}/coop/server-${server}/pid`)), "SIGKILL");
  const mill = gridlock("firm", "init", "--dir", "mill", "--charter", "coop/charter.toml", "--id", MILL);
  operators("enrol", "--id", mill.id, "--firm-key", mill.key);
  gridlock("firm", "send", "--dir", "mill", book("mill.csv", `receivable,${BAKERY},,1,1000.00`, `payable,${BAKERY},,2,600.00`, `receivable,${BAKERY},,3,70.00`));
  let code;

  await step("a firm makes its key, and asks to join", async () => {
    page = await freshProfile(proxy);
    await page.setUp(charter, "DE526003833");
    await page.see("not a valid VAT number");
    await page.locator("#own-id").fill(BAKERY);
    await page.locator("#new-password").fill("rye and spelt");
    await page.inspect("1-setting-up");
    await page.press("Continue");
    await page.see("It is not shown again");
    code = await page.text("#code");
    await page.inspect("2-recovery-code");
    await page.press("I have kept it");
    await page.see("You are not a member yet");
    await page.see("5 of 7 servers answer");
    await page.inspect("3-joining");
    operators("enrol", "--firms", file("join.csv", `id,key\n${await page.text("#enrolment .code")}\n`));
    await page.waitForSelector("#enrolment", { hidden: true });
  });

  await step("it is asked which letters it uses, sends, and gets its statement", async () => {
    await page.choose("#picker", book("open.csv", `payable,${MILL},Kati\xe8,1,1000.00`, `receivable,${MILL},,2,600.00`, `payable,${MILL},,3,75.00`));
    await page.see("Which of these reads correctly?");
    await page.press("Katič");
    await page.press("Send 3 invoices");
    await page.see("Five receipts are enough");
    operators("close");
    await page.see("EUR 600.00 set off", SLOW);
    await page.inspect("4-statement");
  });

  await step("a partner's list shows why an invoice did not match", async () => {
    gridlock("firm", "list-for", "--dir", "mill", "--counterparty", BAKERY, "--out", "list.json");
    await page.choose("#picker", `${dir}/list.json`);
    await page.see("Bill 3: you have 75.00, and they have 70.00");
  });

  await step("the next day it needs its password, and is shown what a new book drops", async () => {
    await page.reload();
    await page.locator("#password").fill("wheat");
    await page.press("Open");
    await page.see("That is not the password");
    await page.locator("#password").fill("rye and spelt");
    await page.press("Open");
    await page.see("EUR 600.00 set off");
    await page.choose("#picker", book("open.csv", `payable,${MILL},,1,400.00`, `payable,${MILL},,4,5.00`));
    await page.see("Dropped since your last book");
    await page.select("#booked", "1");
    await page.inspect("5-next-day");
    await page.press("Send 2 invoices");
    await page.see("Saved for run 2.");
  });

  await step("a second profile recovers all from the printed code, and withdraws the book", async () => {
    page = await freshProfile(proxy);
    await page.setUp(charter, BAKERY, code.replace(/^./, (digit) => (digit === "0" ? "1" : "0")));
    await page.press("Continue");
    await page.see("has a typing mistake");
    await page.locator("#old-code").fill(code.toLowerCase());
    await page.press("Continue");
    await page.see("EUR 600.00 set off");
    await page.see("Still open2");
    await page.press("Withdraw all");
    await page.see("Saved for run 2.");
    await page.waitForSelector("#saved", { hidden: true });
  });

  await step("a proxy that swaps the servers is not taken for them", async () => {
    proxy.swaps = true;
    await page.reload();
    await page.see("The servers cannot be reached");
  });
} catch (error) {
  console.error(await page?.text("body"), `\nThe servers' logs are in ${dir}.`);
  throw error;
} finally {
  await Promise.all(browsers.map((browser) => browser.close()));
  gridlock("local", "--dir", "coop", "--stop");
}
fs.rmSync(dir, { recursive: true });
process.exit();
