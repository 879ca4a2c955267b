// The accountant's page calls nothing saved or wrong that is not.

import assert from "node:assert/strict";
import fs from "node:fs";
import { SLOW, dir, gridlock, serve, signal } from "./harness.js";
import { csv, member, open, scene } from "./scene.js";

/** A client with these rows in its inbox, and the page once that has sent them. */
async function client(name, ...rows) {
  const a = member(`${name}/bakery`);
  fs.mkdirSync(`${dir}/${a.folder}/inbox`);
  const exported = csv(`${a.folder}/inbox/open.csv`, rows.length > 0 ? rows : "payable,MILL,,1,10.00");
  const page = await open(await serve("clients", name, "--ui", "--send"));
  await page.see("Last look: ");
  return { a, page, exported };
}

scene("an empty inbox empties a book only after a question, and is then said to have", async () => {
  const { a, page, exported } = await client("emptied");
  fs.rmSync(exported);
  await page.press("Look again");
  await page.see("sending will empty its book");
  assert.match(await page.answer(false, () => page.press("Send new files")), /The inbox of bakery is empty/);
  assert.equal(a("status").owed.payables.count, 1);
  await page.answer(true, () => page.press("Send new files"));
  await page.see("its book is empty too");
  await page.see("Need attention: 1");
});

scene("a first export with unknown contacts gets that question, and is called saved nowhere", async () => {
  const { page } = await client("unknown", "payable,,Dairy,1,10.00");
  await page.seeIn("#rows", "Dairy");
  await page.see("Saved: 0");
  await page.goto(await page.$eval("#rows a", (link) => link.href));
  await page.see("NOT saved");
  await page.loaded();
  assert.doesNotMatch(await page.text("body"), /Saved for run/);
});

scene("a copy of a client's folder is told of, and neither is sent", async () => {
  const { a, page } = await client("copied");
  fs.cpSync(`${dir}/copied/bakery`, `${dir}/copied/bakery (copy)`, { recursive: true });
  const books = a("receipts").length;
  csv("copied/bakery/inbox/open.csv", "payable,MILL,,1,9.00");
  await page.press("Send new files");
  await page.see("Need attention: 2");
  await page.seeIn("#rows", "bakery (copy)");
  assert.doesNotMatch(await page.text("#rows"), /somebody else has your key/);
  assert.equal(a("receipts").length, books);
});

scene("an error that is over reads as that of the last sending", async () => {
  const { page } = await client("outage");
  csv("outage/bakery/inbox/open.csv", "payable,MILL,,1,9.00");
  signal([5, 6, 7], "SIGKILL");
  await page.press("Send new files");
  await page.see("try again later", SLOW);
  gridlock("local", "--dir", "coop");
  await page.press("Look again");
  await page.see("The last sending, at ");
  await page.see("Last look: ");
  await page.press("Send new files");
  await page.see("Saved: 1 · To book: 0 · Need attention: 0");
});
