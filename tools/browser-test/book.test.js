// What the page shows of the book is true, and each of its rows can be kept out.

import assert from "node:assert/strict";
import { SLOW, amend, gridlock, operators } from "./harness.js";
import { csv, einvoice, inDays, member, pageOf, partnerOf, rowsWith, savedNumbers, scene, trading } from "./scene.js";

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
  await page.seeIn("#book-totals", "You owe EUR 990.00");
  await page.pressIn(41, "Withdraw");
  await page.row(41, "was withdrawn");
});

scene("confirming all lifts no withdrawal", async () => {
  const { a, b, page } = await trading(41, 42, 43);
  a("withdraw", "--counterparty", b.id, "--number", "41");
  a("send", csv("fewer.csv", rowsWith(b, 41)));
  a("send", csv("back.csv", rowsWith(b, 41, 42, 43)));
  await page.reload();
  await page.seeInWindow("Waiting for your word: 2 invoices");
  assert.doesNotMatch(await page.text("body"), /--number|--all/);
  await page.row(42, "had left your export and is back");
  await page.inspect("waiting");
  assert.match(await page.answer(true, () => page.press("Confirm all that wait")), /Are all 2 invoices/);
  await page.seeInWindow("That is your word on 2 invoices. Five receipts");
  await page.row(42, "Until");
  await page.row(41, "was withdrawn");
  await page.gone("Waiting for your word");
  assert.deepEqual(savedNumbers(a, b), ["42", "43", "7"]);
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
  await page.answer(true, () => page.press("Confirm all that wait"));
  await page.row(42, "Until");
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

scene("after a credit note that fits no bill, a confirmation needs the amount", async () => {
  const [a, b] = [member(), member()];
  a("send", einvoice("41", b, a, "1000.00"), einvoice("G1", b, a, "300.00", 381));
  const page = await pageOf(a);
  await page.row(41, "fits no open invoice");
  await page.row(41, "at most1,000.00");
  assert.doesNotMatch(await page.text("body"), /refund/i);
  await page.pressIn(41, "Confirm");
  await page.giveAmount("7.000,00");
  await page.seeIn("#amount-alert", "no separator of thousands");
  await page.inspect("amount");
  await page.giveAmount("700,00");
  await page.seeInWindow("That is your word that 41 is open. Five receipts");
  await page.row(41, "Until");
  await page.see("You owe EUR 700.00");
});

scene("a confirmation lifts both marks of a withdrawal", async () => {
  const [a, b] = [member(), member()];
  a("send", csv("bill.csv", `payable,${b.id},,41,10.00`));
  const page = await pageOf(a);
  await page.pressIn(41, "Withdraw");
  await page.pressIn(41, "Confirm");
  await page.giveAmount("10");
  await page.row(41, "Until");
  await page.saved();
  assert.deepEqual(a("send", csv("both.csv", `payable,${b.id},,41,10.00`, `receivable,${b.id},,41,20.00`)).held_back, []);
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
