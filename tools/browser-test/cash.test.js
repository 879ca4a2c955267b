// A firm joins a fund on the page, and keeps its deposit in step.

import assert from "node:assert/strict";
import { scene, trading } from "./scene.js";

const press = (page, selector) => page.$eval(selector, (it) => it.click());
const set = (page, selector, value) => page.$eval(selector, (it, value) => (it.value = value), value);

scene("only a firm that asks sees the deposit, and it pays in, takes out and leaves", async () => {
  const { a, page } = await trading(41);
  assert.ok(await page.$eval("#cash", (it) => it.hidden));
  await page.evaluate(() => (location.hash = "#cash"));
  await page.see("You use no fund.");
  await set(page, "#cash-fund", "fund");
  await set(page, "#cash-limit", "5000");
  await press(page, "#cash-join");
  await page.see("Your deposit with FUND is EUR 0.00");

  await set(page, "#cash-amount", "600");
  await press(page, "#cash-pay-in");
  await page.see("Your deposit with FUND is EUR 600.00");
  await page.inspect("cash");
  await set(page, "#cash-amount", "700");
  await press(page, "#cash-pay-out");
  await page.see("Your deposit is only 600.00");
  await set(page, "#cash-amount", "200");
  await press(page, "#cash-pay-out");
  await page.see("Your deposit with FUND is EUR 400.00");
  assert.equal(a("cash").cash.deposit_cents, 40_000);

  await press(page, "#cash-leave");
  await page.see("our deposit would be forgotten here");
  await set(page, "#cash-amount", "400");
  await press(page, "#cash-pay-out");
  await page.see("Your deposit with FUND is EUR 0.00");
  await press(page, "#cash-leave");
  await page.see("You use no fund.");
});
