// A page, and the program behind it, may stay open for weeks.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import fs from "node:fs";
import { amend, dir, file, gridlock, operators, stopPages } from "./harness.js";
import { csv, member, night, pageOf, rowsWith, savedNumbers, scene, trading, withoutThreeServers } from "./scene.js";

async function choose(page, days) {
  await page.locator("#drop-days").fill(`${days}`);
  await page.gone("Kept.");
  await page.press("Keep these choices");
  await page.see("Kept.");
}

const chosenDays = (firm) => firm("choose").choices.days_before_paying;

scene("a choice can be changed back", async () => {
  const { a, page } = await trading(41);
  const before = chosenDays(a);
  await choose(page, 2);
  await choose(page, before);
  assert.equal(chosenDays(a), before);
});

scene("a standing of more days than apply is not called kept", async () => {
  const { page } = await trading(41);
  await page.locator("#stands-days").fill("90");
  await page.press("Keep these choices");
  assert.ok(await page.$eval("#stands-days", (field) => field.validity.rangeOverflow && field === document.activeElement));
  assert.equal(await page.text("#chosen"), "");
});

scene("an old choice does not return with a later click", async () => {
  const [a, b] = [member(), member()];
  const page = await pageOf(a);
  await page.see("servers answer");
  await choose(page, 2);
  const address = page.url();
  await page.goto("about:blank");
  a("send", csv("first.csv", rowsWith(b, 41)));
  for (let days = 3; days <= 20; days++) a("choose", "--drop-out-days", `${days}`);
  await page.goto(address);
  await page.pressIn(41, "Withdraw");
  await page.saved();
  assert.equal(chosenDays(a), 20);
});

scene("the program takes a new key without a restart", async () => {
  const { a, b, page } = await trading(41, 42);
  const { key } = gridlock("firm", "--dir", "fresh", "init", "--charter", "coop/charter.toml", "--id", a.id);
  operators("replace-key", "--id", a.id, "--firm-key", key);
  fs.copyFileSync(`${dir}/fresh/firm.key`, `${dir}/${a.folder}/firm.key`);
  a("recover");
  await page.reload();
  await page.see("sent with an earlier key");
  await page.row(41);
  await page.answer(true, () => page.press("Withdraw all"));
  await page.saved();
  const { held_back } = a("send", csv("later.csv", rowsWith(b, 41, 42)));
  assert.deepEqual(held_back.map((it) => it.code), Array(3).fill("withdrawn"), "all that the page listed is withdrawn");
});

scene("the answer that no new run is booked leaves the earlier ones booked, and rows show their setoffs", async () => {
  const { a, b } = await trading(41);
  operators("close");
  operators("abandon", "--run", "1");
  assert.deepEqual(await night(a), ["41", "7"]);
  let page;
  await withoutThreeServers(async () => {
    page = await pageOf(a);
    await page.row(7);
  });
  await page.row(7, "Run 2 has set off");
  await page.add(csv("unbooked.csv", rowsWith(b, 41)));
  await page.see("Which setoffs have you already booked");
  assert.equal(await page.$eval("#booked option:last-child", (it) => it.value), "1");

  // The answer may be given before the page knows the dates of the runs.
  await page.evaluateOnNewDocument(() => {
    const { fetch } = window;
    const released = new Promise((resolve) => (window.release = resolve));
    window.fetch = async (url, options) => (url.includes("overview") && await released, fetch(url, options));
  });
  await page.reload();
  await page.see("Which setoffs have you already booked");
  await page.select("#booked", "2");
  await page.evaluate(() => window.release());
  await page.seeIn("#booked", "EUR 1,000.00");
  assert.equal(await page.$eval("#booked", (it) => it.value), "2");
});

scene("a row stays under the pointer while the one above it leaves", async () => {
  const [a, b] = [member(), member()];
  a("send", csv("many.csv", Array.from({ length: 40 }, (_, i) => `payable,${b.id},,${100 + i},10.00`)));
  const page = await pageOf(a);
  let aim;
  await withoutThreeServers(async () => {
    await page.pressIn(101, "Withdraw");
    await page.row(101, "Not saved yet");
    const { x, y } = await (await page.row(103)).boundingBox();
    await page.mouse.move(...(aim = [x + 10, y + 10]));
  });
  await page.saved();
  assert.equal(await page.evaluate((aim) => document.elementFromPoint(...aim).closest("tr").cells[2].textContent, aim), "103");
});

scene("a row that is held back stays under the pointer while a change is saved", async () => {
  const [a, b] = [member(), member()];
  a("send", csv("few.csv", Array.from({ length: 5 }, (_, i) => `payable,${b.id},,${100 + i},10.00`)));
  for (const number of ["100", "101"]) a("withdraw", "--counterparty", b.id, "--number", number);
  const page = await pageOf(a);
  // In the tall window nothing can be scrolled.
  for (const [height, number] of [[760, 102], [1600, 103]]) {
    await page.setViewport({ width: 1180, height });
    await page.loaded();
    const top = async () => (await (await page.row(100)).boundingBox()).y;
    let before;
    await withoutThreeServers(async () => {
      await page.pressIn(number, "Withdraw");
      await page.row(number, "Not saved yet");
      before = await top();
      await page.mouse.move(100, before + 10);
      await page.waitForSelector("#held-back tr:hover");
    });
    await page.saved();
    const after = await page.$eval("#held-back tr:nth-child(2)", (row) => row.getBoundingClientRect().y);
    assert.ok(Math.abs(after - before) < 3, `it has moved from ${before} to ${after}`);
  }
});

scene("an idle page sends the files of `watch` no sooner than that would, but a person's withdrawal at once", async () => {
  amend((text) => text.replace(/^max_books_a_run = .*$/m, "max_books_a_run = 4"));
  const [a, b] = [member(), member()];
  const watch = (...numbers) => a("watch", "--once", csv("watched.csv", rowsWith(b, ...numbers)));
  watch(41, 42, 43);
  assert.throws(() => watch(41, 42));
  let page = await pageOf(a);
  await page.seeInWindow("sent hourly at most");
  await page.row(43, "Not saved yet");
  await page.press("Send them again");
  await page.saved();

  await withoutThreeServers(async () => {
    await page.pressIn(41, "Withdraw");
    await page.row(41, "Not saved yet");
    await stopPages();
  });
  page = await pageOf(a);
  await page.saved();
  assert.deepEqual(savedNumbers(a, b), ["42", "7"]);
});

scene("an answer that is given by command reaches the review", async () => {
  const { a, b, page } = await trading(41);
  await page.add(csv("next.csv", rowsWith(b, 41), "payable,OTHER1,,9,1.00"));
  await page.see("Send 3 invoices");
  a("contact", "OTHER1", "--not-a-member");
  await page.reload();
  await page.see("Send 2 invoices");
});

scene("a withdrawal outlasts the correction of its side", async () => {
  const [a, b] = [member(), member()];
  a("send", csv("slip.csv", `receivable,${b.id},,41,10.00`));
  const page = await pageOf(a);
  await page.pressIn(41, "Withdraw");
  await page.saved();
  const { held_back } = a("send", csv("right.csv", `payable,${b.id},,41,10.00`));
  assert.deepEqual(held_back.map((it) => it.code), ["withdrawn"]);
});

scene("a withdrawal leaves an invoice of the other side with its number alone", async () => {
  const [a, b] = [member(), member()];
  a("send", csv("both.csv", `payable,${b.id},,41,10.00`, `receivable,${b.id},,41,20.00`));
  const page = await pageOf(a);
  await page.pressIn(41, "Withdraw");
  await page.saved();
  assert.deepEqual(savedNumbers(a, b), ["41"]);
});

scene("`ui` serves no page of another release", async () => {
  const a = member();
  const other = "<!doctype html><title>Gridlock</title>";
  amend((text) => text.replace("[web]", `[web]\npage_sha256 = "${createHash("sha256").update(other).digest("hex")}"`));
  file(`${a.folder}/gridlock.html`, other);
  await (await pageOf(a)).see("servers answer");
});
