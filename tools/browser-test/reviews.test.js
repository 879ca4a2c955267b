// Counts, invitations and comparisons are of what a sending would leave.

import assert from "node:assert/strict";
import { dir, gridlock } from "./harness.js";
import { csv, dated, inDays, member, pageOf, rowsWith, scene, trading } from "./scene.js";

/** What the page's ranking and its letter say that the firm owes its first partner. */
async function invited(page) {
  await page.press("Rank my partners");
  const letter = await page.downloaded(() => page.press("Save an invitation"));
  return [await page.text("#invitations td:nth-child(3)"), /we owe you EUR ([\d,]+\.\d\d)/.exec(letter)[1]];
}

const owedBy = (firm, ...files) => gridlock("firm", "--dir", firm, "invite", ...files).partners[0].payable_cents;

scene("an invitation leaves out a bill that was withdrawn", async () => {
  const a = member();
  const page = await pageOf(a);
  const exported = csv("hotel.csv", "payable,HOTEL,Hotel,1,500.00", "payable,HOTEL,Hotel,2,200.00", "payable,HOTEL,Hotel,G1,-50.00");
  await page.add(exported);
  await page.press("Send 2 invoices");
  await page.saved();
  await page.pressIn(1, "Withdraw");
  await page.row(1, "was withdrawn");
  await page.seeIn("#totals", "You oweEUR 150.00");
  assert.deepEqual(await invited(page), ["150.00", "150.00"]);
  assert.equal(owedBy(a.folder, exported), 15000);
});

scene("an invitation and the counts leave out an export that a newer one replaces", async () => {
  const a = member();
  const page = await pageOf(a);
  const files = [csv("today.csv", "payable,HOTEL,Hotel,1,2000.00"), dated(csv("old.csv", "payable,HOTEL,Hotel,1,2000.00", "payable,HOTEL,Hotel,2,7000.00"), -7 * 24 * 60)];
  await page.add(...files.toReversed());
  await page.see("Left out: old.csv");
  assert.match(await page.text("#files"), /old\.csv[^]*0 invoices to send[^]*today\.csv[^]*1 invoice to send/);
  assert.deepEqual(await invited(page), ["2,000.00", "2,000.00"]);
  assert.deepEqual([owedBy(a.folder, ...files), owedBy("no-firm", ...files)], [200000, 200000]);
});

scene("a credit beyond a partner's invoices is owed to it", async () => {
  const page = await pageOf(member());
  const bill = "payable,HOTEL,Hotel,9,500.00";
  const exported = csv("credit.csv", "receivable,HOTEL,Hotel,1,100.00", "receivable,HOTEL,Hotel,G1,-400.00", bill);
  await page.add(exported);
  await page.see("Send 2 invoices");
  assert.deepEqual(await invited(page), ["800.00", "800.00"]);
  assert.equal(owedBy("no-firm", exported), 80000);
  assert.equal(owedBy("no-firm", csv("alone.csv", "receivable,HOTEL,Hotel,G1,-400.00", bill)), 90000);
});

scene("a file's count is that of the button", async () => {
  const { a, b, page } = await trading(41, 42, 43);
  a("withdraw", "--counterparty", b.id, "--number", "41");
  await page.add(csv("next.csv", rowsWith(b, 41, 42, 43)));
  await page.see("Send 3 invoices");
  await page.see("Invoices to send3");
  await page.seeIn("#files", "3 invoices to send");
});

scene("a comparison with unsent files marks a bill that has dropped out, and a partner with only held-back bills has a list", async () => {
  const { a, b, page } = await trading(41, 42);
  a("pay-day", "--counterparty", b.id, "--number", "41", inDays(2));
  b("list-for", "--counterparty", a.id, "--out", "theirs.json");
  await page.add(csv("unsent.csv", rowsWith(b, 41, 42)), `${dir}/theirs.json`);
  await page.seeIn("#compared", "Compared with the files on this page");
  await page.seeIn("#compared", "Bill 41 of 1,000.00 cannot be set off: in your book");

  a("send", csv("covered.csv", `payable,${b.id},,42,800.00`, `payable,${b.id},,G1,-10.00`));
  await page.row(42, "to cover a credit");
  await page.mouse.move(1, 1);
  await page.waitForSelector("#open-invoices details", { hidden: true });
  const list = JSON.parse(await page.downloaded(() => page.pressIn(42, "List for this firm")));
  assert.deepEqual([list.invoices.map((it) => it.number), list.not_offered], [["42"], [0]]);
});
