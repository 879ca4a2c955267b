// What a bookkeeper and an accountant must be able to do, in Chromium. It needs no night. Run tools/build-page first.
//
//   node daily-work.js
//
// GRIDLOCK names the program, and SCREENSHOTS a folder for pictures.

import assert from "node:assert/strict";
import fs from "node:fs";
import { BAKERY, MILL, OUTSIDER, book, currentCharter, dir, file, freshProfile, gridlock, operators, serve, signal, step, stopAll } from "./harness.js";

let page;

const seeIn = (selector, text) => page.waitForFunction((it, text) => document.querySelector(it)?.textContent.includes(text), {}, selector, text);
const pressIn = (selector, label) => page.hit(`${selector} button`, label);
const valueOf = (selector) => page.$eval(selector, (field) => field.value);
const search = (text) => page.$eval("#open-invoices input[type=search]", (field, text) => {
  field.value = text;
  field.dispatchEvent(new Event("input"));
}, text);

try {
  gridlock("local", "--dir", "coop");
  const charter = file("charter.toml", currentCharter());

  await step("a wrong file is called no charter, and the password must be repeated", async () => {
    page = await freshProfile();
    await page.waitForSelector("#join", { visible: true });
    await page.choose("#charter", file("wrong.toml", "Dear members"));
    await page.see("This is not a charter");
    assert.doesNotMatch(await page.text("#alert"), /TOML|parse/);
    await page.setUp(charter, BAKERY);
    await page.locator("#repeated-password").fill("wheat");
    await page.press("Continue");
    await page.see("That is not the password above");
    await page.locator("#repeated-password").fill(page.password);
    await page.press("Continue");
  });

  await step("a reload keeps the firm and its code, and the password may be in capitals without dashes", async () => {
    await page.see("It is not shown again");
    const code = await page.text("#code");
    await page.reload();
    await page.unlock(page.password.toUpperCase().replaceAll("-", ""));
    await page.see(code);
    await page.press("I have kept it");
    await page.see("You are not a member yet");
  });

  await step("a request to join or for a new key can be saved while the servers are away", async () => {
    signal([1, 2, 3, 4, 5, 6, 7], "SIGSTOP");
    try {
      await page.reload();
      await page.unlock();
      await page.see("ask them to replace your key");
      file("join.csv", await page.downloaded(() => page.press("Save your request to join")));
    } finally {
      signal([1, 2, 3, 4, 5, 6, 7], "SIGCONT");
    }
  });

  await step("partners are ranked and invited before the firm has joined", async () => {
    await page.choose("#picker", book("partners.csv", "payable,,<b>Hotel</b>,1,900.00", "payable,,Dairy,2,300.00", "receivable,,Dairy,3,200.00"));
    await page.see("Who are these firms?");
    await page.press("Rank my partners");
    await seeIn("#invitations tr:nth-child(2)", "Dairy300.00200.00200.00400.00");
    await seeIn("#invitations tr:nth-child(3)", "<b>Hotel</b>900.00");
    assert.match(await page.downloaded(() => page.press("Save an invitation")), /^Dear Dairy,[^]*EUR 200.00 would be cancelled/);
    await page.inspect("8-invitations");
    operators("enrol", "--firms", "join.csv");
    await page.waitForSelector("#enrolment", { hidden: true });
  });

  await step("an id that was typed outlasts the choice of columns", async () => {
    await page.locator('[aria-label="Id of Dairy"]').fill(OUTSIDER);
    await pressIn("#files", "Columns");
    await page.press("Use these columns");
    await page.waitForSelector("#mapping", { hidden: true });
    assert.equal(await valueOf('[aria-label="Id of Dairy"]'), OUTSIDER);
    await pressIn("#files", "Remove");
    await page.waitForSelector("#files li", { hidden: true });
  });

  const bills = (count) => file("bills.csv", ["counterparty,number,amount", ...Array.from({ length: count }, (_, i) => `${MILL},R${1001 + i},${i + 1}.00`)].join("\n"));
  await step("the last of 620 invoices can be found and withdrawn", async () => {
    await page.choose("#picker", bills(620));
    await (await page.waitForSelector("#files select")).select("Payable");
    await page.press("Send 620 invoices");
    await page.see("Still open620");
    await page.hit("#open-invoices summary");
    await pressIn("#open-invoices", "Next");
    await seeIn("#open-invoices", "101 to 200 of 620");
    await page.type("#open-invoices input[type=search]", "r1620");
    await seeIn("#open-invoices", "1 to 1 of 1");
    await page.inspect("9-search");
    await pressIn("#open-invoices", "Withdraw");
    await seeIn("#held-back", "R1620");
    await seeIn("#open-invoices", "None was found");
  });

  await step("a pay day that was typed outlasts the setting of another", async () => {
    await search("R161");
    await seeIn("#open-invoices", "1 to 10 of 10");
    const day = new Date(Date.now() + 10 * 86_400_000).toISOString().slice(0, 10);
    const lastDay = new Date(Date.now() + 3 * 86_400_000).toISOString().slice(0, 10);
    await page.$$eval("#open-invoices input[type=date]", (fields, day) => fields.slice(0, 2).forEach((field) => {
      field.value = day;
      field.dispatchEvent(new Event("input"));
    }), day);
    await pressIn("#open-invoices", "Set");
    await seeIn("#open-invoices", `Until ${lastDay}`);
    assert.equal(await valueOf('[aria-label="Pay day of R1611"]'), day);
  });

  await step("a list for a partner needs no five servers", async () => {
    signal([5, 6, 7], "SIGSTOP");
    try {
      const began = Date.now();
      assert.equal(JSON.parse(await page.downloaded(() => page.press("List for this firm"))).invoices.length, 619);
      assert.ok(Date.now() - began < 20_000);
    } finally {
      signal([5, 6, 7], "SIGCONT");
    }
  });

  await step("the side of the next export is not asked for again", async () => {
    await page.choose("#picker", bills(600));
    await page.see("Send 600 invoices");
    assert.equal(await valueOf("#files select"), "Payable");
  });

  await step("a notice below a greeting gets a verdict, and replaces no file", async () => {
    await page.choose("#picker", file("notice.txt", "Dear Anna,\n\nNOTICE OF SETOFF\n\n----- Proof -----\n00\n"));
    await page.see("nothing proves the text above its title");
    assert.equal(await page.$$eval("#files li", (rows) => rows.length), 1);
    await pressIn("#files", "Remove");
    await page.waitForSelector("#files li", { hidden: true });
  });

  await step("an export in which nothing is open empties the book", async () => {
    await page.choose("#picker", book("nothing.csv"));
    // The hidden button has this text already, and a press scrolls to its button only once.
    await page.see("Send an empty book");
    await page.answer(true, () => page.press("Send an empty book"));
    await page.see("Five receipts are enough");
    await page.waitForSelector("#saved", { hidden: true });
  });

  await step("an accountant sends for 25 clients, of which one is damaged, and opens one's page", async () => {
    const names = Array.from({ length: 25 }, (_, i) => `CLIENT${i + 10}`);
    const requests = names.map((id) => {
      const { key } = gridlock("firm", "init", "--dir", `clients/${id}`, "--charter", charter, "--id", id);
      fs.mkdirSync(`${dir}/clients/${id}/inbox`);
      book(`clients/${id}/inbox/open.csv`, `payable,${BAKERY},,1,10.00`);
      return `${id},${key}`;
    });
    operators("enrol", "--firms", file("clients.csv", ["id,key", ...requests].join("\n")));
    file("clients/CLIENT20/firm.json", "{");
    page = await freshProfile(undefined, await serve("clients", "clients", "--ui"));
    await page.see("Saved: 0 · To book: 0 · Need attention: 25");
    const began = Date.now();
    await page.press("Send new files");
    await page.see("Saved: 24 · To book: 0 · Need attention: 1");
    console.log(`25 clients were sent in ${Date.now() - began} ms`);
    await seeIn("#rows tr", "CLIENT20");
    await page.inspect("10-clients");
    await page.goto(await page.$eval("#rows tr:nth-child(2) a", (link) => link.href));
    await page.see("CLIENT10 ·");
    await page.see("You owe EUR 10.00");
  });
} catch (error) {
  console.error(await page?.text("body"), `\nThe servers' logs are in ${dir}.`);
  throw error;
} finally {
  await stopAll();
}
fs.rmSync(dir, { recursive: true });
process.exit();
