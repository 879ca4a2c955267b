// What the page shows of the book is true, and each of its rows can be kept out.

import assert from "node:assert/strict";
import fs from "node:fs";
import { SLOW, amend, file, gridlock, operators, root } from "./harness.js";
import { csv, inDays, member, pageOf, partnerOf, rowsWith, savedNumbers, scene, trading } from "./scene.js";

scene("Enter sets a pay day, and one that is only typed is said not to be set", async () => {
  const { page } = await trading(41, 42);
  await page.typePayDay(41, 2);
  await page.typePayDay(42, 2);
  await page.keyboard.press("Enter");
  await page.row(42, "No longer");
  await page.seeInWindow("The pay day that you typed for 41 is not set");
});

scene("a withdrawal does not make unsent files look saved", async () => {
  const { b, page } = await trading(41, 42);
  await page.add(csv("new.csv", rowsWith(b, 42)));
  await page.see("Send 2 invoices");
  await page.pressIn(42, "Withdraw");
  await page.seeInWindow("That is the withdrawal of 42. Five receipts");
  await page.seeInWindow("The files on this page have not been sent");
});

scene("a bill that is held back can be withdrawn", async () => {
  const { a, b, page } = await trading(41);
  a("send", csv("credit.csv", rowsWith(b, 41), `payable,${b.id},,CN1,-10.00`));
  await page.row(41, "to cover a credit");
  await page.seeIn("#book-totals", "without what is held back");
  await page.pressIn(41, "Withdraw");
  await page.row(41, "was withdrawn");
});

scene("undoing all lifts no withdrawal that is not listed", async () => {
  const { a, b, page } = await trading(41, 42);
  const withdraw = (number) => a("withdraw", "--counterparty", b.id, "--number", number);
  assert.throws(() => withdraw("43"));
  ["41", "42"].forEach(withdraw);
  await page.reload();
  await page.answer(true, () => page.press("Undo all"));
  await page.see("Five receipts are enough");
  const { held_back } = a("send", csv("all.csv", rowsWith(b, 41, 42, 43)));
  assert.deepEqual(held_back.map((it) => [it.invoice.number, it.code]), [["43", "withdrawn"]]);
});

/** The page of a new folder, after a thief has undone the withdrawal of 41. */
async function afterANewKey() {
  const { a, b } = await trading(41, 42);
  const heir = Object.assign((...args) => gridlock("firm", "--dir", heir.folder, ...args), { id: a.id, folder: `${a.folder}-new` });
  a("withdraw", "--counterparty", b.id, "--number", "41");
  a("withdraw", "--counterparty", b.id, "--number", "41", "--undo");
  a("send", csv("thief.csv", rowsWith(b, 41, 42)));
  operators("replace-key", "--id", a.id, "--firm-key", heir("init", "--charter", "coop/charter.toml", "--id", a.id).key);
  return { heir, b, page: await pageOf(heir) };
}

scene("after a new key the page shows the book that still stands", async () => {
  const { heir, b, page } = await afterANewKey();
  await page.see("You owe EUR 1,800.00");
  await page.seeInWindow("sent with an earlier key");
  await page.answer(true, () => page.press("Withdraw all"));
  await page.saved();
  assert.deepEqual(savedNumbers(heir, b), []);
});

scene("after a new key a withdrawal can be repeated before the rest is put back", async () => {
  const { b, page } = await afterANewKey();
  await page.see("from another computer");
  await page.add(csv("own.csv", rowsWith(b, 41, 42)));
  await page.press("Send 3 invoices");
  await page.see("Five receipts are enough");
  await page.pressIn(41, "Withdraw");
  await page.seeInWindow("That is the withdrawal of 41. Five receipts");
  await page.answer(true, () => page.press("Put the rest back"));
  await page.row(42, "may have been paid since");
  await page.row(41, "was withdrawn");
});

scene("marks follow their bills when a contact's id is corrected", async () => {
  const a = member();
  const b = partnerOf(a);
  const exported = () => csv("named.csv", rowsWith(b, 41, 42, 43).map((row) => row.replace(`${b.id},`, ",Mill")));
  a("contact", "Mill", "15012557");
  a("send", exported());
  a("withdraw", "--counterparty", "15012557", "--number", "41");
  a("pay-day", "--counterparty", "15012557", "--number", "42", inDays(2));
  const page = await pageOf(a);
  await page.add(exported());
  await page.hit("#remembered summary");
  await page.press("Forget");
  await page.locator('[aria-label="Id of Mill"]').fill(b.id);
  await page.press("Remember");
  await page.waitForSelector("#contacts", { hidden: true });
  await page.hit("#send-button");
  await page.see("Five receipts are enough");
  assert.deepEqual(savedNumbers(a, b), ["42", "43", "7"]);
  await page.row(42, "No longer");
  await page.row(43, "Until");
});

scene("a refund can be said to be paid", async () => {
  const [a, b] = [member(), member()];
  const bill = (number) => fs.readFileSync(`${root}/crates/bookkeeping/tests/fixtures/einvoices/ubl.xml`, "utf8")
    .replaceAll("DE800000000", a.id).replaceAll("DE 855 555 555", b.id).replaceAll("P-2026-118", number).replace(/\d{4}-\d\d-\d\d/g, inDays(0));
  const note = (number, amount) => file(`${number}.xml`, bill(number).replace(">380<", ">381<").replace("647.9", amount));
  a("send", file("41.xml", bill("41")), note("G1", "100.0"), note("G2", "647.9"));
  const page = await pageOf(a);
  const sayPaid = async (number) => {
    page.once("dialog", (dialog) => dialog.accept(number));
    await page.press("It has been refunded");
  };
  await page.seeInWindow("owes you a refund of EUR 100.00");
  await sayPaid("G1");
  await page.seeInWindow("is still in your files");
  a("send", "41.xml");
  await sayPaid("G1");
  await page.seeInWindow("That is the refund for G1. Five receipts");
  await page.gone("owes you a refund");
  await page.row(41, "to cover a credit");
});

scene("a withdrawal after a scheduled cutoff says that the closed run may set the bill off", async () => {
  const { a, page } = await trading(41, 42);
  const run = a("status").cooperative.open_run;
  const cutoff = new Date(Date.now() + 40_000).toISOString().slice(11, 19);
  amend((text) => text.replace(/^time_zone = .*$/m, `time_zone = "UTC"\nnightly = { cutoff = "${cutoff}", mode = "fixed" }`));
  await page.see(`Run ${run + 1} closes in`, SLOW);
  await page.pressIn(41, "Withdraw");
  // A small night may be over by now.
  await page.seeInWindow(`Take care: run ${run} `);
  await page.row(41, `Run ${run} `);
  await page.see("EUR 1,800.00 set off", SLOW);
  await page.row(41, `Run ${run} has set off 1,000.00`);
});
