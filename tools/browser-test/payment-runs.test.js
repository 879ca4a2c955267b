// A payment run is made on the page, from a day or from a ledger's proposal.

import assert from "node:assert/strict";
import fs from "node:fs";
import { dir, file } from "./harness.js";
import { inDays, night, savedNumbers, scene, trading } from "./scene.js";

const transfer = (payee, amount, text) => `<CdtTrfTxInf><Amt><InstdAmt Ccy="EUR">${amount}</InstdAmt></Amt><Cdtr><Nm>${payee}</Nm></Cdtr><RmtInf><Ustrd>${text}</Ustrd></RmtInf></CdtTrfTxInf>`;
const press = (page, selector) => page.$eval(selector, (it) => it.click());
const set = (page, selector, value) => page.$eval(selector, (it, value) => (it.value = value), value);

scene("the bills that are due go into one file, and a cancelled run gives them back", async () => {
  const { a, b, page } = await trading(41, 42);
  await press(page, "#payment-runs summary");
  await set(page, "#run-due", inDays(3));
  await set(page, "#run-format", "csv");
  await press(page, "#run-button");
  await page.see("Payment run 1 pays EUR 1,800.00 on 2 bills.");
  await page.row(41, "It is in payment run 1.");
  await page.inspect("payment-run");
  assert.deepEqual(savedNumbers(a, b), ["7"]);
  const saved = await page.downloaded(() => press(page, "#run-outcome button"));
  a("pay", "--due-by", inDays(3), "--out", "again.csv");
  assert.equal(saved, fs.readFileSync(`${dir}/again.csv`, "utf8").replace("\ufeff", ""));

  await page.evaluate(() => (window.confirm = () => true));
  await press(page, "#runs-made button");
  await page.gone("Payment run 1 of");
});

scene("a proposal's payees are asked about, and its amounts are lowered by the setoffs", async () => {
  const { a, b, page } = await trading(41);
  assert.deepEqual(await night(a), ["41", "7"]);
  const proposal = `<Document><CstmrCdtTrfInitn><PmtInf>${transfer("Mill", "1000.00", "41")}${transfer("Landlord", "900.00", "Rent")}</PmtInf></CstmrCdtTrfInitn></Document>`;
  await page.row(41, "has set off");
  await (await page.$("#run-file")).uploadFile(file("proposal.xml", proposal));
  await page.seeIn("#run-booked", "None from run");
  await page.$eval("#run-booked", (it) => (it.selectedIndex = it.length - 1));
  await press(page, "#run-button");
  await page.see("Say once who these payees are");
  await press(page, "#run-payees input[type=checkbox]");
  await set(page, "#run-payees input[aria-label$=Mill]", b.id);
  await press(page, "#run-button");
  await page.see("since it is wholly set off");
  assert.deepEqual((await page.downloaded(() => press(page, "#run-outcome button"))).match(/[\d.]+(?=<\/InstdAmt)/g), ["900.00"]);

  const anew = `<Document><CstmrCdtTrfInitn><PmtInf>${["900.00", "900.00", "5.00"].map((it) => transfer("Landlord", it, "Rent")).join("")}</PmtInf></CstmrCdtTrfInitn></Document>`;
  await (await page.$("#run-file")).uploadFile(file("anew.xml", anew));
  await page.$eval("#run-booked", (it) => (it.selectedIndex = it.length - 1));
  await press(page, "#run-button");
  await page.see("Tick those that are to be paid all the same");
  await press(page, "#run-repeats input");
  await press(page, "#run-button");
  await page.see("since it may pay a debt twice");
  assert.deepEqual((await page.downloaded(() => press(page, "#run-outcome button"))).match(/[\d.]+(?=<\/InstdAmt)/g), ["900.00", "5.00"]);
});
