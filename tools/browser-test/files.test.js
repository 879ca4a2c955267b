// The review is what will be sent, and each dropped file gets its own verdict.

import assert from "node:assert/strict";
import fs from "node:fs";
import { currentCharter, dir, file } from "./harness.js";
import { HEADER, csv, dated, inDays, member, night, open, pageOf, rowsWith, scene, trading } from "./scene.js";

scene("files without an invoice empty the book only after a question", async () => {
  const { page } = await trading(41);
  let question;
  page.once("dialog", (dialog) => ((question = dialog.message()), dialog.dismiss()));
  await page.add(csv("nothing.csv"));
  await page.see("Send an empty book");
  await page.press("Send an empty book");
  await page.see("You owe EUR 1,000.00");
  assert.match(question ?? "", /empties your book, and its 2 invoices/);
});

scene("after a refused sending the next file removes no other", async () => {
  const page = await pageOf(member());
  await page.add(dated(csv("old.csv", "payable,MILL,,1,1.00"), -40 * 24 * 60), csv("owed.csv", "receivable,MILL,,2,2.00"));
  await page.press("Send 2 invoices");
  await page.see("is over 30 days old");
  await page.hit("#files li:first-child > button:last-child");
  await page.see("Send 1 invoice");
  await page.add(csv("new.csv", "payable,MILL,,3,3.00"));
  await page.seeIn("#files", "new.csv");
  assert.deepEqual(await page.files(), ["owed.csv", "new.csv"]);
});

scene("the review does not count a withdrawn bill", async () => {
  const { a, b, page } = await trading(41, 42);
  a("withdraw", "--counterparty", b.id, "--number", "41");
  await page.add(csv("new.csv", rowsWith(b, 41, 42)));
  await page.seeIn("#totals", "You oweEUR 800.00");
  await page.seeIn("#lists", "was withdrawn");
  assert.doesNotMatch(await page.text("#review"), /New since/);
});

scene("the review does not count an export that a newer one replaces", async () => {
  const page = await pageOf(member());
  await page.add(dated(csv("pay.csv", "payable,MILL,,1,300.00", "payable,MILL,,2,300.00"), -10));
  await page.see("Send 2 invoices");
  await page.add(csv("pay.csv", "payable,MILL,,2,300.00"));
  await page.seeIn("#totals", "You oweEUR 300.00");
  await page.press("Send 1 invoice");
  await page.saved();
  await page.see("You owe EUR 300.00");
});

scene("a bill is not taken for a receivable that has its number", async () => {
  const { b, page } = await trading(41);
  await page.add(file("bills.csv", `counterparty,number,amount\n${b.id},7,300.00`));
  await page.waitForSelector("#files select");
  assert.equal(await page.$eval("#files select", (side) => side.value), "");
});

scene("a renewed charter keeps the files, and no tab then sends another's", async () => {
  const { b, page } = await trading(41);
  await page.add(csv("first.csv", rowsWith(b, 41)));
  await page.see("Send 2 invoices");
  const other = await open(page.url());
  await other.see("Send 2 invoices");
  await Promise.all([other.waitForNavigation(), other.answer(true, () => other.choose("#fresh-charter", file("fresh.toml", currentCharter())))]);
  await other.add(csv("second.csv", `payable,${b.id},,42,800.00`));
  await other.seeIn("#files", "second.csv");
  await page.press("Send 2 invoices");
  await page.seeInWindow("The files have changed");
  assert.deepEqual(await other.files(), ["first.csv", "second.csv"]);
});

scene("a ranking by the book says that it lacks those who are no members", async () => {
  const { a, page } = await trading(41);
  a("contact", "Dairy", "--not-a-member");
  await page.press("Rank my partners");
  await page.seeInWindow("Give your files to rank them too");
});

scene("a comparison says that a bill has dropped out at the other firm", async () => {
  const { a, b } = await trading(41);
  a("pay-day", "--counterparty", b.id, "--number", "41", inDays(2));
  a("list-for", "--counterparty", b.id, "--out", "dropped.json");
  const page = await pageOf(b);
  await page.add(`${dir}/dropped.json`);
  await page.seeInWindow("Invoice 41 of 1,000.00 cannot be set off: in their book");
  assert.equal((await page.text("#compared")).match(/cannot be set off/g).length, 1);
  b("list-for", "--counterparty", a.id, "--out", "whole.json");
  assert.deepEqual(a("compare", "whole.json").not_offered_by_you.map((it) => it.number), ["41"]);
});

scene("an empty file and a plain title get advice that can be followed", async () => {
  const page = await pageOf(member());
  await page.loaded();
  await page.add(file("empty.csv", ""));
  await page.seeInWindow("this file is empty");
  await page.hit("#files button", "Remove");
  await page.gone("empty.csv");
  await page.add(file("titled.csv", `Bakery Schmidt\n${HEADER}\npayable,MILL,,1,1.00\npayable,MILL,,2,1.00`));
  await page.seeInWindow("2 rows waiting");
  assert.doesNotMatch(await page.text("main"), /gridlock firm/);
  await page.press("Amounts are in plain EUR");
  await page.see("Send 2 invoices");
});

scene("an id can be typed while the review is made anew", async () => {
  const { a, b, page } = await trading(41);
  await page.add(csv("named.csv", rowsWith(b, 41), "payable,,Dairy,9,1.00"));
  await page.hit('[aria-label="Id of Dairy"]');
  await page.keyboard.type("DE");
  a("withdraw", "--counterparty", b.id, "--number", "41");
  await page.seeIn("#lists", "was withdrawn");
  await page.keyboard.type("136");
  assert.equal(await page.$eval('[aria-label="Id of Dairy"]', (field) => field.value), "DE136");
});

let notice;

scene("a comparison follows a night", async () => {
  const { a, b, page } = await trading(41);
  b("list-for", "--counterparty", a.id, "--out", "list.json");
  await page.add(`${dir}/list.json`);
  await page.see("agree: 2.");
  await night(b);
  b("notice", "--counterparty", a.id, "--out", "notice.txt");
  notice = fs.readFileSync(`${dir}/notice.txt`, "utf8");
  await page.see("A run was published since");
  await page.add(csv("new.csv", rowsWith(b, 42)));
  await page.see("Compared with the files on this page");
  await page.see("A run was published since");
});

scene("a slow drop does not erase the verdict on a later one", async () => {
  const page = await pageOf(member());
  await page.evaluate(() => {
    const { fetch } = window;
    const released = new Promise((resolve) => (window.release = resolve));
    window.fetch = async (url, options) => (url.includes("slow.txt") && await released, fetch(url, options));
  });
  fs.mkdirSync(`${dir}/forged`);
  await page.add(file("good.txt", notice), file("slow.txt", notice));
  await page.see("Reading file 2 of 2");
  await page.add(file("forged/good.txt", notice.replace("1,000.00", "9,000.00")));
  await page.evaluate(() => void setTimeout(window.release, 1000));
  await page.see("slow.txt");
  assert.match(await page.text("#learnt"), /^good\.txt\s+This notice is NOT genuine[^]*slow\.txt/);
  assert.equal((await page.text("#learnt")).match(/good\.txt/g).length, 1);
});

scene("a notice or a list in any form gets a verdict in the window, and is not taken for invoices", async () => {
  const { a, b, page } = await trading(41);
  b("list-for", "--counterparty", a.id, "--out", "plain.json");
  const list = fs.readFileSync(`${dir}/plain.json`, "utf8");
  for (const [name, contents, verdict] of [
    ["titled.txt", notice.replace("NOTICE OF SETOFF", "RECEIPT"), "its words are not what it proves"],
    ["quoted.txt", notice.replace(/^/gm, "> "), "nothing proves the text above its title"],
    ["signed.txt", `${notice}\nKind regards`, "there is text below it"],
    ["wide.txt", Buffer.from(`\ufeff${notice}`, "utf16le"), "This notice is genuine"],
    ["marked.json", `\ufeff${list}`, "agree: 2."],
    ["cut.json", list.slice(0, 90), "no partner's list, or it is damaged"],
  ]) {
    await page.$eval(".privacy", (last) => last.scrollIntoView());
    await page.add(file(name, contents));
    await page.seeInWindow(verdict);
    assert.deepEqual(await page.files(), []);
  }
});

scene("all unknown marks of an export are one question", async () => {
  const page = await pageOf(member());
  await page.add(file("marks.csv", `${HEADER},Type,Operator\npayable,MILL,,1,9.00,PI,Anna\npayable,MILL,,2,8.00,PI,Piotr\npayable,MILL,,3,1.00,PC,Anna`));
  await page.hit("#meaning-rows label", "Type “PC”");
  await page.press("The rest are debts");
  await page.see("Send 2 invoices");
  // The third row is a credit.
  await page.seeIn("#totals", "16.00");
});
