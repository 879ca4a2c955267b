// No change is lost while servers are away, and none looks saved.

import assert from "node:assert/strict";
import { SLOW, gridlock, operators, signal } from "./harness.js";
import { csv, dated, pageOf, rowsWith, savedNumbers, scene, trading, withoutThreeServers } from "./scene.js";

scene("a withdrawal during a sending is kept", async () => {
  const { a, b, page } = await trading(41, 42, 43);
  await withoutThreeServers(async () => {
    await page.pressIn(41, "Withdraw");
    await page.see("Not saved yet");
    await page.pressIn(42, "Withdraw");
    await page.row(42, "Not saved yet");
  });
  await page.seeInWindow("That is the withdrawal of 41 and the withdrawal of 42. Five receipts");
  assert.deepEqual(savedNumbers(a, b), ["43", "7"]);
});

scene("a reload does not show an unsaved withdrawal as saved", async () => {
  const { page } = await trading(41, 42);
  await withoutThreeServers(async () => {
    await page.pressIn(41, "Withdraw");
    await page.see("Not saved yet");
    await page.reload();
    await page.seeInWindow("Not saved");
    await page.row(41, "Not saved yet");
    assert.doesNotMatch(await page.text("body"), /Saved for run/);
  });
  await page.saved();
  await page.row(41, "was withdrawn");
});

scene("a reload does not hide that a sending was refused, and nor does a later success", async () => {
  const { b, page } = await trading(41, 42);
  await page.add(dated(csv("new.csv", rowsWith(b, 42)), 60));
  await withoutThreeServers(async () => {
    await page.press("Send 2 invoices");
    await page.see("Not saved yet");
    await page.reload();
  });
  await page.seeInWindow("is dated ahead");
  await page.see("These files are up to date");
  await page.pressIn(42, "Withdraw");
  await page.saved();
  await page.seeInWindow("is dated ahead");
  await page.press("I have read this");
  await page.gone("is dated ahead");
});

scene("a failed withdrawal says so in its row, and is sent when the servers are back", async () => {
  const { a, page } = await trading(41, 42);
  signal([5, 6, 7], "SIGKILL");
  try {
    await page.pressIn(41, "Withdraw");
    await page.see("Too few servers answered", SLOW);
    await page.row(41, "Not saved yet");
    await page.seeInWindow("Your last changes were not saved");
    await page.see("You owe EUR 1,800.00");
  } finally {
    gridlock("local", "--dir", "coop");
  }
  await page.see("You owe EUR 800.00", SLOW);
  await page.saved();
  assert.equal(a("status").has_unsaved_changes, false);
});

scene("a run that waits for servers is not forgotten with the page, and its warning ends with it", async () => {
  const { a } = await trading(41, 42);
  operators("close");
  let page;
  await withoutThreeServers(async () => {
    page = await pageOf(a);
    await page.seeInWindow("Run 1 may have closed with your book in it");
    await page.row(41, "Run 1 may have set it off");
    await page.pressIn(41, "Withdraw");
  });
  await page.seeInWindow("Take care: run 1 ");
  await page.see("EUR 1,800.00 set off", SLOW);
  await page.seeInWindow("Take care: run 1 has set off EUR 1,000.00");
  await page.gone("may have");

  await withoutThreeServers(async () => (await pageOf(a)).row(41, "Run 1 has set off 1,000.00"));
});
