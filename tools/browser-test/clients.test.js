// The accountant's page shows nothing stale, and loses no press.

import assert from "node:assert/strict";
import fs from "node:fs";
import { dir, serve } from "./harness.js";
import { csv, inDays, member, night, open, partnerOf, rowsWith, scene, withoutThreeServers } from "./scene.js";

async function client(name) {
  const a = member(`${name}/bakery`);
  const b = partnerOf(a);
  fs.mkdirSync(`${dir}/${a.folder}/inbox`);
  const exportRows = (...rows) => csv(`${a.folder}/inbox/open.csv`, ...rows);
  exportRows(rowsWith(b, 41));
  const page = await open(await serve("clients", name, "--ui", "--send"));
  await page.see("Saved: 1 · To book: 0 · Need attention: 0");
  return { a, b, page, exportRows };
}

scene("a reload looks again", async () => {
  const { b, page, exportRows } = await client("reloaded");
  exportRows(rowsWith(b, 42));
  await page.reload();
  await page.seeInWindow("Saved: 0 · To book: 0 · Need attention: 1");
});

scene("a look keeps the file and line of a failed sending", async () => {
  const { b, page, exportRows } = await client("failed");
  exportRows(rowsWith(b, 41), `payable,${b.id},,42,much`);
  await page.press("Send new files");
  await page.see("open.csv:4");
  await page.$eval("#rows tr", (row) => row.remove());
  await page.press("Look again");
  await page.see("Not saved");
  await page.seeInWindow("open.csv:4");
  exportRows(rowsWith(b, 41));
  await page.press("Send new files");
  await page.see("Saved: 1");
  await page.gone("open.csv:4");
});

scene("a sending is not dropped during a look", async () => {
  const { b, page, exportRows } = await client("busy");
  exportRows(rowsWith(b, 42));
  await withoutThreeServers(async () => {
    await page.press("Look again");
    await page.see("Working…");
    await Promise.all([page.waitForResponse((it) => it.url().includes("api/send")), page.press("Send new files")]);
  });
  await page.seeInWindow("Saved: 1");
});

scene("advice on what is booked can be followed on the client's own page", async () => {
  const { b, page, exportRows } = await client("booked");
  await night(b);
  const exported = exportRows("payable,DAIRY,,9,1.00");
  await page.press("Send new files");
  await page.seeInWindow("is booked");
  assert.doesNotMatch(await page.text("#rows"), /--booked-through/);
  const own = await open(await page.$eval("#rows a", (link) => link.href));
  await own.seeInWindow("bakery · ");
  await own.add(exported);
  await own.see("Which setoffs have you already booked");
  await own.select("#booked", "1");
  await own.press("Send 1 invoice");
  await own.saved();
  await page.reload();
  await page.see("Saved: 1 · To book: 0 · Need attention: 0");
});

scene("a new client is listed without a restart", async () => {
  const { page } = await client("growing");
  member("growing/dairy");
  await page.reload();
  await page.see("Saved: 1");
  await page.seeIn("#summary", "2 clients");
  await page.goto(`${page.url()}1/`);
  await page.seeIn("#identity", "dairy");
});

scene("one sending says what all have booked and makes their payment runs, and a month is one file", async () => {
  const { a, b, page, exportRows } = await client("daily");
  const run = a("status").cooperative.open_run;
  await night(a);
  exportRows(`payable,${b.id},,42,800.00`, `receivable,${b.id},,7,4000.00`);
  await page.type("#booked", `${run}`);
  await page.$eval("#due", (it, day) => (it.value = day), inDays(7));
  await page.press("Send new files");
  await page.see("To give to the bank, once:");
  await page.see("Saved: 1 · To book: 0 · Need attention: 0");
  assert.match(fs.readFileSync(`${dir}/${a.folder}/to-bank/payment-run-1.csv`, "utf8"), /"42",EUR,800.00/);
  a("contact", "Landlord", "--not-a-member");
  await page.press("Share its layouts and non-members");
  await page.see("now share 0 layouts and 1 non-member.");

  await page.goto(`${page.url()}0/`);
  await page.see("All of 20");
  assert.match(await page.downloaded(() => page.click("#months button")), /"total payable".*,1000.00,/);
});
