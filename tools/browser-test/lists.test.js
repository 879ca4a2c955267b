// The lists of invoices can be read and clicked on, also on a phone.

import assert from "node:assert/strict";
import { setTimeout as pause } from "node:timers/promises";
import { amend, dir, stopPages } from "./harness.js";
import { buttonIn, csv, member, pageOf, savedNumbers, scene } from "./scene.js";

scene("a second click on the same spot withdraws no second bill", async () => {
  const [a, b] = [member(), member()];
  a("send", csv("few.csv", Array.from({ length: 30 }, (_, i) => `payable,${b.id},,${100 + i},10.00`)));
  const page = await pageOf(a);
  await page.loaded();
  await page.pressIn(101, "Withdraw");
  // The next row would have moved up by now.
  await page.seeIn("#held-back", "101");
  await page.saved();
  await page.mouse.down();
  await page.mouse.up();
  await page.pressIn(120, "Withdraw");
  await page.seeInWindow("That is the withdrawal of 120. Five receipts");
  assert.equal(savedNumbers(a, b).length, 28);
  await page.mouse.move(1, 1);
  await page.waitForSelector("#saved .gap", { hidden: true });
});

scene("a click is not lost if the book changes while the button is down", async () => {
  const [a, b] = [member(), member()];
  a("send", csv("three.csv", [1, 2, 3].map((it) => `payable,${b.id},,${it},10.00`)));
  const page = await pageOf(a);
  await page.loaded();
  await page.aim(() => document.querySelector("#all-open button"));
  await page.mouse.down();
  a("withdraw", "--counterparty", b.id, "--number", "1");
  // The page looks every second.
  await pause(4000);
  let question;
  page.once("dialog", (dialog) => ((question = dialog.message()), dialog.dismiss()));
  await page.mouse.up();
  await page.seeIn("#held-back", "was withdrawn");
  assert.match(question ?? "", /^Withdraw all/);
});

scene("on a phone a row shows its partner's name, its amount and its buttons, and numbers are in order", async () => {
  const [a, b] = [member(), member()];
  a("contact", "Eifel Mill", b.id);
  a("send", csv("unnamed.csv", ["100", "2", "R-10", "10", "R-9", "1"].map((it) => `payable,${b.id},,${it},123456.78`)));
  a("withdraw", "--counterparty", b.id, "--number", "100");
  const page = await pageOf(a);
  await page.setViewport({ width: 375, height: 700 });
  await page.row(1, "Eifel Mill");
  await page.row(100, "Eifel Mill");
  assert.deepEqual(await page.$$eval("#open-invoices td:nth-child(3)", (cells) => cells.map((it) => it.textContent)), ["1", "2", "10", "R-9", "R-10"]);
  const beyond = await page.$$eval("#saved td, #saved button", (all) => all.filter((it) => it.getBoundingClientRect().right > innerWidth).map((it) => it.textContent));
  assert.deepEqual(beyond, []);
  await page.aim(buttonIn, "2", "Withdraw");
  await page.seeInWindow("123,456.78");
  await page.inspect("phone");
});

scene("the page promises to tell who is a member only if the charter gives their list", async () => {
  const [a, b] = [member(), member()];
  let page = await pageOf(a);
  await page.add(csv("open.csv", `payable,${b.id},Mill,1,10.00`, "payable,,Dairy,2,20.00"));
  await page.see("This cooperative does not say who its members are");
  assert.doesNotMatch(await page.text("#contacts"), /told who/);
  await page.locator('[aria-label="Id of Dairy"]').fill("DAIRY");
  await page.press("Remember");
  await page.waitForSelector("#contacts", { hidden: true });
  await page.press("Rank my partners");
  await page.see("Partners that may not be members yet");
  assert.doesNotMatch(await page.text("#invitations"), /Not members yet/);

  amend((text) => text.replace("gives_reasons", "hides_members = false\ngives_reasons"));
  a("check", "open.csv");
  await stopPages();
  page = await pageOf(a);
  await page.seeIn("#of-members", "You are then told who is not a member");
  await page.add(`${dir}/open.csv`);
  await page.see("o member has the id DAIRY");
  await page.press("Rank my partners");
  await page.see("Not members yet");
  assert.doesNotMatch(await page.text("#invitations"), /Mill/);
});

scene("a button at the side stays under the pointer while what is above it grows", async () => {
  const page = await pageOf(member());
  await page.loaded();
  await page.aim(() => document.querySelector("#request"));
  const moved = await page.evaluate(async () => {
    const { steadily } = await import("./pointer.js");
    const top = () => document.querySelector("#request").getBoundingClientRect().top;
    const before = top();
    steadily(() => (document.querySelector("#request").closest("p").previousElementSibling.style.paddingTop = "80px"));
    return top() - before;
  });
  assert.ok(Math.abs(moved) < 2, `it moved by ${moved}`);
});
