// What is left to pay is right to the cent, wherever it is shown. All firms here share one night.

import assert from "node:assert/strict";
import fs from "node:fs";
import { SLOW, binary, dir, operators, run, serve, signal, stopPages } from "./harness.js";
import { csv, einvoice, member, open, pageOf, savedNumbers, scene, until, withoutThreeServers } from "./scene.js";

/** A firm whose bill 41 of 2,000.00 will have 1,530.70 set off, and whose invoice 7 all of it. */
function debtor(folder) {
  const [a, b] = [member(folder), member()];
  b("send", csv("partner.csv", `receivable,${a.id},,41,2000.00`, `payable,${a.id},,7,1530.70`));
  return { a, b, rows: [`payable,${b.id},Mill,41,2000.00`, `receivable,${b.id},Mill,7,1530.70`] };
}

const [early, late, lister, issuer, client] = [undefined, undefined, undefined, undefined, "clients/bakery"].map(debtor);
for (const { a, rows } of [early, late, lister]) a("send", csv("open.csv", rows));
const issued = [einvoice("41", issuer.b, issuer.a, "2000.00"), einvoice("7", issuer.a, issuer.b, "1530.70")];
issuer.a("send", ...issued);
fs.mkdirSync(`${dir}/clients/bakery/inbox`);
csv("clients/bakery/inbox/open.csv", client.rows);
client.a("clients", "clients", "--send");

const leftIn = async (page, number, text) => (await page.row(number, text)).evaluate((row) => row.lastChild.textContent);

scene("a bill that is to be paid after a cutoff gets its figure once that run is published", async () => {
  const { a, b } = early;
  const page = await pageOf(a);
  await page.loaded();
  // Two silent servers hold the run up for a while, and five still answer.
  signal([1, 2], "SIGSTOP");
  try {
    operators("close");
    await page.pressIn(41, "Pay");
    await page.seeInWindow("yet: run 1 has closed, and may still set it off");
    await page.row(41, "Do not pay it yet");
  } finally {
    signal([1, 2], "SIGCONT");
  }
  await page.see(`Pay EUR 469.30 on bill 41 from Mill (${b.id}).`, SLOW);
  await page.inspect("pay");
  assert.equal(a("pay", "--counterparty", b.id, "--number", "41").pay_cents, 46930);

  await stopPages();
  await (await pageOf(a)).row(41, "EUR 469.30 was left to pay");
});

scene("without five receipts there is no figure, and a part that stays unpaid takes part again by one confirmation", async () => {
  const { a, b } = late;
  await until(() => a("status").statements.length > 0);
  const page = await pageOf(a);
  await page.loaded();
  await withoutThreeServers(async () => {
    await page.pressIn(41, "Pay");
    await page.seeInWindow("Do not pay bill 41");
    assert.doesNotMatch(await page.text("body"), /Pay EUR/);
  });
  await page.seeInWindow("Pay EUR 469.30");
  await page.pressIn(41, "Confirm");
  await page.giveAmount("169.30");
  await page.row(41, "Until");
  await page.gone("Pay EUR");
  await page.see("You owe EUR 169.30");
  await page.saved();
  assert.deepEqual(savedNumbers(a, b), ["41"]);
  assert.doesNotMatch(await page.text("body"), /Undo/);
});

scene("a withdrawn row shows what is left, a bill that is set off in full keeps a row, and both are counted", async () => {
  const { a, rows } = lister;
  const page = await pageOf(a);
  assert.equal(await leftIn(page, 7, "Run 1 has set off 1,530.70 of 1,530.70"), "0.00");
  assert.match(await page.answer(false, () => page.press("Withdraw all")), /Withdraw all 2 invoices/);
  await page.add(csv("unbooked.csv", rows));
  await page.see("These amounts take all setoffs up to run 1 for booked");
  await page.select("#booked", "0");
  await page.seeIn("#totals", "You oweEUR 469.30");
  await page.see("Send 1 invoice");
  await page.pressIn(41, "Withdraw");
  assert.equal(await leftIn(page, 41, "was withdrawn"), "469.30");
});

scene("the totals of e-invoices are less their setoffs, on the page and in the commands", async () => {
  const { a } = issuer;
  const page = await pageOf(a);
  await page.see("You owe EUR 469.30, and are owed EUR 0.00");
  await page.add(...issued);
  await page.seeIn("#totals", "You oweEUR 469.301 invoiceYou are owedEUR 0.000 invoices");
  for (const command of ["check", "send"]) {
    assert.match(run(binary, "firm", "--dir", a.folder, command, ...issued), /You owe EUR 469.30 on 1 invoice.\nYou are owed EUR 0.00 on 0 invoices/);
  }
});

scene("the overview has one answer on whether a run is booked", async () => {
  const page = await open(await serve("clients", "clients", "--ui"));
  await page.see("To book: 1");
  csv("clients/bakery/inbox/open.csv", `payable,${client.b.id},Mill,41,469.30`);
  await page.press("Send new files");
  await page.see("Waiting for your word");
  await page.see("To book: 1");
  assert.match(await page.answer(true, () => page.press("It is booked")), /show all setoffs up to run 1/);
  await page.see("Saved: 1 · To book: 0 · Need attention: 0");
  assert.equal(client.a("status").held_back.length, 0);
});
