// What the page from disk keeps in the browser.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { BAKERY, MILL, SLOW, dir, file, operators, root, run, signal } from "./harness.js";
import { csv, member, night, open, partnerOf, rowsWith, scene, withoutThreeServers } from "./scene.js";

scene("an unsaved withdrawal outlasts the browser, and is not removed with the firm unasked", async () => {
  const b = partnerOf({ id: BAKERY });
  let page = await open(undefined, `${dir}/profile`);
  await page.setUp(`${dir}/coop/charter.toml`, BAKERY);
  const { password } = page;
  await page.press("Continue");
  await page.press("I have kept it");
  await page.see("You are not a member yet");
  operators("enrol", "--firms", file("join.csv", `id,key\n${await page.text("#enrolment .code")}\n`));
  await page.waitForSelector("#enrolment", { hidden: true });
  await page.add(csv("open.csv", rowsWith(b, 41, 42)));
  await page.press("Send 3 invoices");
  await page.see("Five receipts are enough");
  await withoutThreeServers(async () => {
    await page.pressIn(41, "Withdraw");
    await page.see("Not saved yet");
    assert.match(await page.answer(false, () => page.press("Remove my firm")), /NOT saved, and would be lost/);
    await page.browser().close();
    page = await open(undefined, `${dir}/profile`);
    await page.unlock(password);
    await page.seeInWindow("Your last changes were not saved");
    await page.row(41, "Not saved yet");
  });
  await page.saved();
  assert.deepEqual(await night(b), ["42", "7"]);

  // The program takes no further call, as while it is busy with a large book.
  await page.row(7, "has set off");
  await page.evaluate(() => (Worker.prototype.postMessage = ({ given }) => (globalThis.isAsked ||= given[1] === "withdraw")));
  await page.pressIn(7, "Withdraw");
  await page.waitForFunction(() => globalThis.isAsked, { polling: 100 });
  await page.browser().close();
  page = await open(undefined, `${dir}/profile`);
  await page.unlock(password);
  await page.row(7, "was withdrawn");
});

scene("two frozen servers keep the page from no other at their address", async () => {
  const { id } = member();
  signal([1, 2], "SIGSTOP");
  try {
    const page = await open();
    await page.seeInWindow("If you have moved or renamed it, put it back");
    await page.setUp(`${dir}/coop/charter.toml`, MILL);
    await page.press("Continue");
    await page.press("I have kept it");
    await page.see("5 of 7 servers answer");
    operators("enrol", "--firms", file("join.csv", `id,key\n${await page.text("#enrolment .code")}\n`));
    await page.waitForSelector("#enrolment", { hidden: true });
    await page.add(csv("open.csv", `payable,${id},,1,1.00`));
    await page.press("Send 1 invoice");
    await page.saved();
  } finally {
    signal([1, 2], "SIGCONT");
  }
});

/** The page on the database that an earlier release left in this archive. */
async function openStored(archive) {
  const unpack = (name) => run("tar", "--zstd", "-xOf", `${root}/testing/stored/releases/${archive}.tar.zst`, `./browser/${name}`);
  // That cooperative is gone, so no call may leave the browser.
  const wall = http.createServer((_, response) => response.writeHead(403).end());
  await once(wall.listen(0, "127.0.0.1").unref(), "listening");
  const page = await open(undefined, undefined, wall);
  await page.waitForSelector("#join", { visible: true });
  await page.evaluate((records) => new Promise((resolve) => {
    const bytesOf = (hex) => Uint8Array.from(hex.match(/../g), (byte) => parseInt(byte, 16));
    indexedDB.open("gridlock").onsuccess = ({ target }) => {
      const files = target.result.transaction("files", "readwrite").objectStore("files");
      for (const { name, ...rest } of records) files.put({ name, ...Object.fromEntries(Object.entries(rest).map(([key, hex]) => [key, bytesOf(hex)])) });
      files.transaction.oncomplete = () => resolve();
    };
  }), JSON.parse(unpack("database.json")).records);
  await page.reload();
  await page.unlock(unpack("password").trim());
  return page;
}

scene("the database of release f74d5809 opens, with its statement", async () => {
  const page = await openStored("f74d5809");
  await page.see("DE844444444 ·");
  await page.see("EUR 40.00 set off", SLOW);
});

scene("the database of release aeb6ae80 opens, with its statement, marks, contacts and queue", async () => {
  const page = await openStored("aeb6ae80-browser");
  await page.see(`${BAKERY} ·`);
  await page.see("EUR 700.00 set off", SLOW);
  await page.row(41, "was withdrawn");
  await page.row(7, "Not saved yet");
  await page.row(7, "4,300.00");
  assert.equal(await page.$eval('[aria-label="Pay day of 42"]', (field) => field.value), "2027-01-11");
  await page.seeInWindow("Your last changes were not saved");
  await page.seeIn("#remembered", "MillFIRM0");
});

scene("the database of release 3c86571f opens, with its statement, marks and queue", async () => {
  const page = await openStored("3c86571f-browser");
  await page.see(`${BAKERY} ·`);
  await page.see("EUR 700.00 set off", SLOW);
  await page.row(41, "was withdrawn");
  await page.row(43, "Run 1 has set off 700.00");
  await page.row(7, "Not saved yet");
  await page.row(7, "4,300.00");
  assert.equal(await page.$eval('[aria-label="Pay day of 42"]', (field) => field.value), "2027-01-11");
  await page.seeInWindow("Your last changes were not saved");
});

scene("the database of release 63808975 opens, with its statement, marks and queue", async () => {
  const page = await openStored("63808975-browser");
  await page.see(`${BAKERY} ·`);
  await page.see("EUR 700.00 set off", SLOW);
  await page.row(41, "was withdrawn");
  await page.row(43, "Run 1 has set off 700.00");
  await page.row(44, "300.00");
  await page.row(7, "Not saved yet");
  await page.row(7, "4,300.00");
  assert.equal(await page.$eval('[aria-label="Pay day of 42"]', (field) => field.value), "2027-01-11");
  await page.seeInWindow("Your last changes were not saved");
});
