// Two nights of a bakery's bookkeeper, on the page as `firm ui` serves it, in a real browser, against seven real servers.
//
//   cargo build --release && cd tools/browser-test && npm install && npm test
//
// GRIDLOCK and CHROMIUM name the programs. SCREENSHOTS names a folder for pictures of each stage.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import os from "node:os";
import path from "node:path";
import { chromium } from "playwright-core";

const root = path.resolve(import.meta.dirname, "../..");
const binary = path.resolve(process.env.GRIDLOCK ?? path.join(root, "target/release/gridlock"));
const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const dir = fs.mkdtempSync(path.join(os.tmpdir(), "gridlock-browser-"));
const fixture = (name) => path.join(dir, "fixtures", name);

// They must pass for today's exports, whenever this runs.
fs.cpSync(path.join(root, "crates/bookkeeping/tests/fixtures"), fixture(""), { recursive: true });
for (const name of ["xero-aged-payables.csv", "offene-posten.csv"].map(fixture)) {
  fs.writeFileSync(name, fs.readFileSync(name, "latin1").replace(/31 December 2026|31\.12\.2026/, new Date().toISOString().slice(0, 10)), "latin1");
}

const [BAKERY, MILL, CAFE, HOTEL, DAIRY] = ["DE800000000", "DE811111111", "DE822222222", "DE833333333", "DE844444444"];
// The bakery is on two circles, whose thinnest debts are 2,305.75 and 900. Its other bill from the mill is held back to
// cover a credit. The others spell its numbers their own way.
const SETOFF = "EUR 3,205.75";
const OTHER_BOOKS = {
  [MILL]: [`receivable,${BAKERY},2026-0877,1890.40`, `receivable,${BAKERY},2026 0954,2305.75`, `payable,${HOTEL},H-1,2500.00`],
  [HOTEL]: [`receivable,${MILL},h1,2500.00`, "payable,de 800 000 000,318,3815.00"],
  [DAIRY]: [`receivable,${BAKERY},RE-4471,1250.00`, `payable,${CAFE},77,900.00`],
  [CAFE]: [`receivable,${DAIRY},No. 77,900.00`, `payable,${BAKERY},#0311,2140.00`],
};

const gridlock = (...args) => JSON.parse(execFileSync(binary, ["--json", ...args], { cwd: dir, encoding: "utf8" }));
const signers = [1, 2, 3, 4, 5].flatMap((i) => ["--key", `coop/server-${i}/identity.key`]);
const operators = (...args) => gridlock("charter", ...args, "--charter", "coop/charter.toml", ...signers);
const init = (folder, id, ...more) => gridlock("firm", "init", "--dir", folder, "--charter", "coop/charter.toml", "--id", id, ...more);
const enrol = ({ id, key }) => operators("enrol", "--id", id, "--firm-key", key);
const signal = (servers, name) => servers.forEach((i) => process.kill(Number(fs.readFileSync(`${dir}/coop/server-${i}/pid`)), name));

async function step(name, action) {
  await action();
  console.log(`ok: ${name}`);
}

async function screenshot(page, name) {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: path.join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true });
}

/** A real drop, with the entries that only the browser can make. */
async function drop(page, files) {
  const { x, y } = await page.locator("#drop").boundingBox();
  const session = await page.context().newCDPSession(page);
  for (const type of ["dragEnter", "dragOver", "drop"]) {
    await session.send("Input.dispatchDragEvent", { type, x: x + 9, y: y + 9, data: { items: [], files, dragOperationsMask: 1 } });
  }
}

async function bookkeeping(page, link, bakery) {
  const see = (text, timeout) => page.getByText(text).first().waitFor({ timeout });
  const press = (name) => page.getByRole("button", { name }).click();

  await step("a firm that is not enrolled is told what to do", async () => {
    await page.goto(link);
    await see(bakery.key);
    await screenshot(page, "1-start");
    enrol(bakery);
    await page.locator("#enrolment").waitFor({ state: "hidden" });
  });

  await step("files are chosen, and a folder is dropped", async () => {
    await page.locator("#picker").setInputFiles(["xero-invoices.csv", "xero-aged-payables.csv", "offene-posten.csv"].map(fixture));
    await see("Xero aged report");
    await drop(page, [fixture("einvoices")]);
    await see("einvoices/ubl.xml");
    assert.ok(await page.locator("#send-button").isDisabled());
  });

  await step("columns, the side and contacts are asked for", async () => {
    await press("Choose columns");
    await press("Use these columns");
    await see("Choose the columns for the number");
    const columns = { Lieferant: "name", "Beleg-Nr.": "number", Datum: "issued", Fällig: "due", Offen: "amount" };
    for (const [header, field] of Object.entries(columns)) await page.getByLabel(header, { exact: true }).selectOption(field);
    await screenshot(page, "2-columns");
    await press("Use these columns");
    await page.getByLabel("Side of offene-posten.csv").selectOption("Payable");
    const ids = { "Molkerei Süd": DAIRY, "Eifel Mill": "DE 811 111 111", "Café Morgenrot": CAFE, "Hotel Rheinblick": HOTEL };
    for (const [name, id] of Object.entries(ids)) await page.getByLabel(`Id of ${name}`).fill(id);
    await page.getByLabel("Total Energy Services is not a member").check();
    await screenshot(page, "3-contacts");
    await press("Remember");
    // Less the mill's credit of 120.00, and the café's of 64.20.
    await see("EUR 7,008.85");
    await see("EUR 7,602.80");
    await page.locator("#lists summary", { hasText: "Left out" }).click();
    await see("xero-invoices.csv, line 7");
  });

  await step("markup in a file stays text", async () => {
    const buffer = Buffer.from("side,counterparty,name,number,amount\npayable,,<img src=x onerror=alert(1)>,1,1.00\n");
    await page.locator("#picker").setInputFiles({ name: "<b>.csv", mimeType: "text/csv", buffer });
    await see("<img src=x onerror=alert(1)>");
    assert.equal(await page.locator("main img, main b").count(), 0);
    await page.locator("#files li", { hasText: "<b>.csv" }).getByText("Remove").click();
    await page.locator("#contacts").waitFor({ state: "hidden" });
  });

  await step("contacts come from a list that is chosen as one, and not from a dropped file", async () => {
    const csv = (name, text) => ({ name, mimeType: "text/csv", buffer: Buffer.from(text) });
    const list = csv("list.csv", `Name,VatId\nNewcomer,${HOTEL}\n`);
    await page.locator("#picker").setInputFiles([list, csv("new.csv", "side,counterparty,name,number,amount\npayable,,Newcomer,1,1.00\n")]);
    await page.getByLabel("Id of Newcomer").waitFor();
    const [chooser] = await Promise.all([page.waitForEvent("filechooser"), page.locator("#choose-contacts").click()]);
    await chooser.setFiles(list);
    await see("Remembered from list.csv: 1 id.");
    await page.locator("#contacts").waitFor({ state: "hidden" });
    for (const name of ["list.csv", "new.csv"]) {
      const row = page.locator("#files li", { hasText: name });
      await row.getByText("Remove").click();
      await row.waitFor({ state: "hidden" });
    }
  });

  await step("the order of day and month is asked for", async () => {
    const buffer = Buffer.from(`side,counterparty,number,amount,due\npayable,${HOTEL},1,1.00,04/02/2027\n`);
    await page.locator("#picker").setInputFiles({ name: "dates.csv", mimeType: "text/csv", buffer });
    await press("3 April");
    await page.locator("#dates").waitFor({ state: "hidden" });
    await see("Send 10 invoices");
    await page.locator("#files li", { hasText: "dates.csv" }).getByText("Remove").click();
  });

  await step("nothing is called saved while three servers are paused, and two do not matter", async () => {
    signal([5, 6, 7], "SIGSTOP");
    await press("Send 9 invoices");
    await see(/Not saved yet: [0-4] of the 5 receipts/);
    await see("4 of 7 servers answer");
    assert.equal(await page.getByText("Saved for run").count(), 0);
    signal([5], "SIGCONT");
    await see("Five receipts are enough");
    assert.equal(await page.locator(".receipts .signed").count(), 5);
    signal([6, 7], "SIGCONT");
  });

  await step("the statement appears by itself, in three forms", async () => {
    operators("close");
    await see(`${SETOFF} set off`, 300_000);
    await page.locator("#lists summary", { hasText: "Left out" }).click();
    await screenshot(page, "4-saved");
    const download = async (text) => {
      const [file] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: text }).click()]);
      return fs.readFileSync(await file.path(), "utf8");
    };
    const statement = await page.context().newPage();
    await statement.setContent(await download("Read or print"));
    await statement.getByText(SETOFF).waitFor();
    assert.deepEqual(await statement.locator(".total .setoff").allTextContents(), ["3,205.75", "3,205.75"]);
    await screenshot(statement, "5-statement");
    if (process.env.SCREENSHOTS) await statement.pdf({ path: path.join(process.env.SCREENSHOTS, "5-statement.pdf"), format: "A4" });
    // A phone, and the text of an A4 sheet.
    for (const [media, width] of [["screen", 375], ["print", 658]]) {
      await statement.emulateMedia({ media });
      await statement.setViewportSize({ width, height: 800 });
      const lines = await statement.locator("td:nth-child(n + 5)").evaluateAll((cells) => cells.map((cell) => {
        const range = new Range();
        range.selectNodeContents(Object.assign(cell, { textContent: "123,456.78" }));
        return range.getClientRects().length;
      }));
      assert.deepEqual([...new Set(lines)], [1], `an amount is broken in ${media}`);
      assert.ok(await statement.evaluate(() => document.documentElement.scrollWidth <= innerWidth), media);
    }
    await statement.close();

    assert.match(await download("CSV to book"), /"receivable","DE833333333","Hotel Rheinblick","INV-0318","EUR",3815.00,2305.75,1509.25/);
    assert.equal(JSON.parse(await download("JSON")).payables.setoff_cents, 320575);
  });

  await step("yesterday's files cannot be passed off as booked, and are not set off twice", async () => {
    for (const [booked, run] of [["1", "2"], ["0", "3"]]) {
      await page.locator("#booked").selectOption(booked);
      // The count is without a bill that is set off in full.
      await press(/^Send [89] invoices$/);
      await see(`Saved for run ${run}`);
      operators("close");
      await see(`Run ${run} ·`, 300_000);
      const { payables } = gridlock("firm", "statement", "--dir", BAKERY, "--run", run);
      assert.deepEqual(payables, { open_cents: 523845 - 320575, setoff_cents: 0, remainder_cents: 523845 - 320575 });
    }
  });

  await step("the page fits a narrow window", async () => {
    await page.setViewportSize({ width: 400, height: 800 });
    await screenshot(page, "7-narrow");
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  });

  await step("new files take the place of those that were sent, and a folder takes the place of itself", async () => {
    const folder = path.join(dir, "open");
    fs.mkdirSync(folder);
    await page.locator("#drop").scrollIntoViewIfNeeded();
    for (const n of [1, 2]) fs.writeFileSync(`${folder}/${n}.csv`, `side,counterparty,number,amount\npayable,${HOTEL},N-${n},1.00\n`);
    await drop(page, [folder]);
    await see("Send 2 invoices");
    fs.rmSync(`${folder}/1.csv`);
    await drop(page, [folder]);
    await see("Send 1 invoice");
  });

  await step("one choice on the page undoes no other that was made elsewhere", async () => {
    gridlock("firm", "choose", "--dir", BAKERY, "--drop-out-days", "7");
    await page.evaluate(() => document.querySelectorAll("details").forEach((it) => (it.open = true)));
    await page.locator("#stands-days").fill("14");
    await page.locator("#stands-days").press("Enter");
    await page.locator("#chosen").getByText("Kept.").waitFor();
    const { stands_days, days_before_paying } = gridlock("firm", "choose", "--dir", BAKERY).choices;
    assert.deepEqual([stands_days, days_before_paying], [14, 7]);
  });
}

async function attacks(browser, link) {
  const site = http.createServer((_, response) => response.setHeader("Content-Type", "text/html").end(`<iframe src="${link}"></iframe>`));
  await once(site.listen(0, "127.0.0.1").unref(), "listening");
  const page = await browser.newPage();

  await step("another site gets nothing, even with the token", async () => {
    const before = await (await fetch(`${link}api/review`)).json();
    await page.goto(`http://127.0.0.1:${site.address().port}/`);
    assert.equal(await page.frameLocator("iframe").locator("#drop").count(), 0);
    const outcomes = await page.evaluate(async (link) => {
      const tried = [fetch(`${link}api/review`), fetch(`${link}api/file?name=x`, { method: "PUT", body: "x" })];
      await fetch(`${link}api/contacts`, { method: "POST", mode: "no-cors", body: '[["a", "b"]]' }).catch(() => {});
      return (await Promise.allSettled(tried)).map(({ status }) => status);
    }, link);
    assert.deepEqual(outcomes, ["rejected", "rejected"]);
    assert.deepEqual(await (await fetch(`${link}api/review`)).json(), before);
  });

  await step("a rebound name and a missing token are refused", async () => {
    for (const url of [link.replace("127.0.0.1", "rebound.example"), `${new URL(link).origin}/api/review`]) {
      assert.equal((await page.goto(url)).status(), 403);
    }
  });
}

let [ui, browser, page] = [];
try {
  gridlock("local", "--dir", "coop");
  const bakery = init(BAKERY, "DE 800 000 000");
  gridlock("firm", "choose", "--dir", BAKERY, "--drop-out-days", "off");
  for (const [id, rows] of Object.entries(OTHER_BOOKS)) {
    enrol(init(id, id));
    fs.writeFileSync(`${dir}/${id}.csv`, ["side,counterparty,number,amount", ...rows].join("\n"));
    assert.equal(gridlock("firm", "send", "--dir", id, `${id}.csv`).saved.run, 1);
  }
  ui = spawn(binary, ["--json", "firm", "ui", "--dir", BAKERY], { cwd: dir, stdio: ["ignore", "pipe", "inherit"] });
  const { link } = JSON.parse(await once(ui.stdout, "data"));

  browser = await chromium.launch({ executablePath, args: ["--host-resolver-rules=MAP rebound.example 127.0.0.1"] });
  const context = await browser.newContext({ viewport: { width: 1180, height: 760 } });
  context.setDefaultTimeout(60_000);
  const complaints = [];
  context.on("request", (request) => [link, "blob:"].some((start) => request.url().startsWith(start)) || complaints.push(request.url()));
  context.on("weberror", (error) => complaints.push(error.error()));
  context.on("console", (message) => message.text().includes("Content Security Policy") && complaints.push(message.text()));
  page = await context.newPage();

  await bookkeeping(page, link, bakery);
  await step("nothing was loaded from outside, and no script failed", () => assert.deepEqual(complaints, []));
  await attacks(browser, link);
  await step("the key alone recovers the book and the statements, which verify with no server", () => {
    init("new", BAKERY, "--key", `${BAKERY}/firm.key`);
    assert.deepEqual(gridlock("firm", "recover", "--dir", "new"), { invoices: 9, statements: [1, 2, 3] });
    gridlock("local", "--dir", "coop", "--stop");
    assert.deepEqual(gridlock("firm", "verify", "--dir", "new").statements, [1, 2, 3]);
    const [recovered, original] = ["new", BAKERY].map((folder) => gridlock("firm", "statement", "--dir", folder, "--run", "1"));
    assert.deepEqual(recovered.invoices, original.invoices);
  });
} catch (error) {
  if (page) await screenshot(page, "failure");
  console.error(`The servers' logs are in ${dir}.`);
  throw error;
} finally {
  await browser?.close();
  ui?.kill();
  gridlock("local", "--dir", "coop", "--stop");
}
fs.rmSync(dir, { recursive: true });
