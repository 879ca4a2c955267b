// A firm is warned of a run that has or may have set off what it is about to pay.

import assert from "node:assert/strict";
import fs from "node:fs";
import { SLOW, dir, gridlock, operators, serve, signal, stopPages } from "./harness.js";
import { csv, member, night, open, pageOf, partnerOf, rowsWith, scene, trading, until } from "./scene.js";

scene("a withdrawal that came too late is warned of after a restart, until its run is booked", async () => {
  const { a, b, page: first } = await trading(41, 42);
  signal([5, 6, 7], "SIGKILL");
  await first.pressIn(41, "Withdraw");
  await first.row(41, "Not saved yet");
  await stopPages();
  gridlock("local", "--dir", "coop");
  assert.deepEqual(await night(b), ["41", "42", "7"]);
  const warning = "Take care: run 1 has set off EUR 1,000.00 of invoice 41";
  let page = await pageOf(a);
  await page.saved();
  await page.seeInWindow(warning);

  await stopPages();
  page = await pageOf(a);
  await page.seeInWindow(warning);
  await page.inspect("late-withdrawal");
  a("send", csv("booked.csv", `receivable,${b.id},,7,3200.00`), "--booked-through", "1");
  await page.gone(warning);
});

scene("the overview of clients is not green while a run is being cleared", async () => {
  const a = member("clients/bakery");
  const b = partnerOf(a);
  fs.mkdirSync(`${dir}/${a.folder}/inbox`);
  csv(`${a.folder}/inbox/open.csv`, rowsWith(b, 41));
  const page = await open(await serve("clients", "clients", "--ui", "--send"));
  await page.see("Saved: 1 · To book: 0 · Need attention: 0");
  await page.see("Last look: ");
  // Two silent servers hold the run up for a while, and five still answer.
  signal([1, 2], "SIGSTOP");
  try {
    operators("close");
    await page.press("Look again");
    await page.seeInWindow("Run 2 has closed, and may still set off what your book had then. Wait for it before you pay.");
    await page.see("Need attention: 1");
    assert.equal(await page.$("#rows .good"), null);
    await page.setViewport({ width: 375, height: 700 });
    await page.inspect("closed-run");
  } finally {
    signal([1, 2], "SIGCONT");
  }
  await until(() => a("status").closed_runs.length === 0);
  await page.press("Look again");
  await page.see("To book: 1 · Need attention: 0", SLOW);
});
