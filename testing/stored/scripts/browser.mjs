// One visit of a firm to the page, for `write`. Afterwards OUT has the page's password and its database.
//
//   node browser.mjs PAGE CHARTER ID OUT join | send FILE | see TEXT
// @ts-check

import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { createRequire } from "node:module";

/** @type {typeof import("puppeteer-core")} */
const puppeteer = createRequire(new URL("../../../tools/browser-test/", import.meta.url))("puppeteer-core");
const [file, charter, id, out, action, argument] = process.argv.slice(2);

const browser = await puppeteer.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  userDataDir: "profile",
  args: process.getuid?.() === 0 ? ["--no-sandbox"] : [],
});
const page = await browser.newPage();

/** @param {string} text */
const see = (text) => page.waitForFunction((it) => document.body.innerText.includes(it), { polling: 200 }, text);
/** @param {string} text */
const press = (text) => page.locator(`button::-p-text(${text})`).click();
/** @param {string} field @param {string} path */
const choose = async (field, path) => (await page.$(`input#${field}`))?.uploadFile(path);

/** @param {number} offsetMs */
function shiftClock(offsetMs) {
  const now = Date.now;
  Date.now = () => now() + offsetMs;
}

/** @returns {Promise<string>} Every record, with its bytes in hexadecimal. */
async function dumpDatabase() {
  /** @template T @param {IDBRequest<T>} request @returns {Promise<T>} */
  const done = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
  /** @param {ArrayBuffer | Uint8Array} bytes */
  const hex = (bytes) => Array.from(new Uint8Array(bytes), (byte) => byte.toString(16).padStart(2, "0")).join("");
  const database = await done(indexedDB.open("gridlock"));
  const records = await done(database.transaction("files").objectStore("files").getAll());
  const dump = { name: database.name, version: database.version, store: "files", keyPath: "name", records };
  return JSON.stringify(dump, (key, value) => (["salt", "iv", "bytes"].includes(key) ? hex(value) : value), 1);
}

async function join() {
  await page.waitForSelector("#join", { visible: true });
  await choose("charter", charter);
  await see("Compare this fingerprint");
  await page.locator("#own-id").fill(id);
  fs.writeFileSync(`${out}/password`, await page.$eval("input#new-password", (field) => field.value));
  await press("Continue");
  await press("I have kept it");
  await see("You are not a member yet");
  console.log(await page.$eval("#enrolment .code", (line) => line.textContent?.split(",")[1]));
}

try {
  await page.evaluateOnNewDocument(shiftClock, 1000 * Number(process.env.OFFSET_S));
  await page.goto(`file://${file}`);
  if (action === "join") {
    await join();
  } else {
    await page.locator("#password").fill(fs.readFileSync(`${out}/password`, "utf8"));
    await press("Open");
    await see("7 of 7 servers answer");
  }
  if (action === "send") {
    await choose("picker", argument);
    await press("Send 2 invoices");
    await see("Five receipts are enough");
  }
  if (action === "see") await see(argument);
  await page.waitForNetworkIdle({ idleTime: 1000 });
  fs.writeFileSync(`${out}/database.json`, await page.evaluate(dumpDatabase));
} finally {
  await browser.close();
}
