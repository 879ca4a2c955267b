// A firm with nothing installed. The page is opened from disk in fresh profiles, behind a proxy that lets through only
// port 443, with two of the seven servers down. Run tools/build-page first.
//
//   node from-disk.js chromium|firefox
//
// GRIDLOCK names the program, and SCREENSHOTS a folder for pictures of each stage.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import net from "node:net";
import path from "node:path";
import tls from "node:tls";
import zlib from "node:zlib";
import {
  BAKERY, MILL, OUTSIDER, PAGE, SLOW, amend, binary, book, currentCharter, dir, file, freshProfile, gridlock, operators, root, run, signal, step, stopAll,
} from "./harness.js";

/** The office's proxy, and behind it each operator's web server, which ends the outer TLS. */
async function startProxy(ports) {
  run("openssl", ..."req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout web.key -out web.pem".split(" "));
  const identity = { key: fs.readFileSync(`${dir}/web.key`), cert: fs.readFileSync(`${dir}/web.pem`) };
  const proxy = Object.assign(http.createServer((_, response) => response.writeHead(403).end()), { swaps: false });
  proxy.on("connect", (request, socket) => {
    socket.on("error", () => {});
    const seat = Number(/^operator-(\d)\.test:443$/.exec(request.url)?.[1]);
    if (!seat) return socket.end("HTTP/1.1 403 Forbidden\r\n\r\n");
    socket.write("HTTP/1.1 200 OK\r\n\r\n");
    const outer = new tls.TLSSocket(socket, { isServer: true, ...identity });
    const inner = net.connect(ports[proxy.swaps ? seat % 5 : seat - 1], "127.0.0.1");
    for (const [from, to] of [[outer, inner], [inner, outer]]) from.on("error", () => to.destroy()).pipe(to);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  return proxy;
}

let [page, ui] = [];
try {
  gridlock("local", "--dir", "coop", "--gives-members");
  const { terms } = gridlock("charter", "show", "--charter", "coop/charter.toml");
  const proxy = await startProxy(terms.operator.map(({ address }) => Number(address.split(":")[1])));
  const urls = JSON.stringify(terms.operator.map((_, i) => `wss://operator-${i + 1}.test/`));
  amend((text) => text.replace("urls = []", `urls = ${urls}`).replace("gives_reasons = false", "gives_reasons = true"));
  const charter = file("charter.toml", currentCharter());
  signal([6, 7], "SIGKILL");
  const mill = gridlock("firm", "init", "--dir", "mill", "--charter", "coop/charter.toml", "--id", MILL);
  operators("enrol", "--id", mill.id, "--firm-key", mill.key);
  gridlock("firm", "choose", "--dir", "mill", "--tell-partners", "yes");
  gridlock("firm", "send", "--dir", "mill", book("mill.csv", `receivable,${BAKERY},,1,1000.00`, `payable,${BAKERY},,2,600.00`, `receivable,${BAKERY},,3,70.00`));
  let code;

  await step("a firm makes its key, and asks to join", async () => {
    page = await freshProfile(proxy);
    await page.setUp(charter, "DE526003833");
    await page.see(gridlock("charter", "show", "--charter", charter).digest);
    await page.see("not a valid VAT number");
    await page.locator("#own-id").fill(BAKERY);
    assert.match(page.password, /^([a-z2-9]{4}-){4}[a-z2-9]{4}$/);
    assert.ok(await page.$eval("#new-password", (field) => field.readOnly), "a firm can choose a weak password");
    await page.inspect("1-setting-up");
    await page.press("Continue");
    await page.see("It is not shown again");
    code = await page.text("#code");
    await page.inspect("2-recovery-code");
    await page.press("I have kept it");
    await page.see("You are not a member yet");
    await page.see("5 of 7 servers answer");
    await page.inspect("3-joining");
    operators("enrol", "--firms", file("join.csv", `id,key\n${await page.text("#enrolment .code")}\n`));
    await page.waitForSelector("#enrolment", { hidden: true });
  });

  await step("it reads a workbook and a PDF, and refuses a PDF that unpacks to too much", async () => {
    const fixture = (name) => path.join(root, "crates/bookkeeping/tests/fixtures", name);
    const head = "%PDF-1.7\n1 0 obj<</F(factur-x.xml)/EF<</F 2 0 R>>>>endobj\n2 0 obj<</Filter/FlateDecode>>stream\n";
    const bomb = file("bomb.pdf", Buffer.concat([Buffer.from(head), zlib.deflateSync(Buffer.alloc(100 << 20)), Buffer.from("\nendstream")]));
    for (const [name, text] of [[fixture("open-items.xlsx"), "3 invoices to send"], [fixture("factur-x.pdf"), "e-invoice (CII)"], [bomb, "unpacks to too much"]]) {
      await page.choose("#picker", name);
      await page.see(text);
      await page.hit("#files button", "Remove");
      await page.waitForSelector("#files li", { hidden: true });
    }
  });

  await step("it is asked which letters it uses, sends, and gets its statement", async () => {
    await page.locator("#stands-days").fill("7");
    await page.hit("#tell");
    await page.press("Keep these choices");
    await page.see("Kept.");
    await page.choose("#picker", book("open.csv", `payable,${MILL},Kati\xe8,1,1000.00`, `receivable,${MILL},,2,600.00`, `payable,${MILL},,3,75.00`, `payable,${OUTSIDER},,9,1.00`));
    await page.see("Which of these reads correctly?");
    await page.press("Katič");
    await page.see(`o member has the id ${OUTSIDER}`);
    await page.press("Send 4 invoices");
    await page.see("Five receipts are enough");
    await page.see("Nothing is set off after");
    operators("close");
    await page.see("EUR 600.00 set off", SLOW);
    await page.inspect("4-statement");
  });

  await step("it is told why invoices did not match, and gives a notice that a stranger verifies", async () => {
    await page.see("Not known for 1 invoice");
    await page.press("1 invoice did not match");
    await page.see("the other firm has another amount");
    assert.match(await page.text("#details"), /Payable\s.*\s3\s+the other firm has another amount/);
    await page.evaluate(() => (URL.createObjectURL = (blob) => (blob.text().then((text) => (window.noticeText = text)), "#")));
    await page.press("Save the notice");
    const text = await (await page.waitForFunction(() => window.noticeText)).jsonValue();
    const { invoices } = gridlock("firm", "verify-notice", "--charter", charter, file("notice.txt", text));
    assert.deepEqual(invoices.map((it) => [it.given_number, it.number, it.setoff_cents]).sort(), [["1", null, 60000], ["2", null, 60000]]);
    await page.inspect("4a-reasons");

    const stranger = await freshProfile(proxy);
    await stranger.setUp(charter, "");
    await stranger.hit("#join summary");
    await stranger.choose("#notice-file", file("forged.txt", text.replace("600.00", "700.00")));
    await stranger.see("NOT genuine");
    gridlock("firm", "notice", "--dir", "mill", "--counterparty", BAKERY, "--out", "mills.txt");
    await stranger.choose("#notice-file", `${dir}/mills.txt`);
    await stranger.see("This notice is genuine");
    await stranger.inspect("4b-notice");
    await stranger.browser().close();
    await page.choose("#picker", `${dir}/mills.txt`);
    await page.see(`From: ${MILL}`);
  });

  await step("an invoice that will be paid today drops out", async () => {
    await page.hit("#saved summary");
    await page.$eval('[aria-label="Pay day of 9"]', (input) => {
      input.valueAsDate = new Date();
      input.dispatchEvent(new Event("input"));
    });
    await page.hit("#saved td button", "Set");
    await page.see("1 invoice has dropped out");
    await page.see("No longer");
    await page.inspect("4c-pay-day");
  });

  await step("a partner's list shows why an invoice did not match", async () => {
    gridlock("firm", "list-for", "--dir", "mill", "--counterparty", BAKERY, "--out", "list.json");
    await page.choose("#picker", `${dir}/list.json`);
    await page.see("Bill 3: you have 75.00, and they have 70.00");
  });

  await step("the next day it needs its password, and is shown what a new book drops", async () => {
    await page.reload();
    await page.unlock("wheat");
    await page.see("That is not the password");
    await page.unlock();
    await page.see("EUR 600.00 set off");
    await page.choose("#picker", book("open.csv", `payable,${MILL},,1,400.00`, `payable,${MILL},,4,5.00`));
    await page.see("Dropped since your last book");
    await page.select("#booked", "1");
    await page.inspect("5-next-day");
    await page.press("Send 2 invoices");
    await page.see("Saved for run 2.");
  });

  const first = page;
  await step("a second profile recovers all from the printed code, and withdraws the book", async () => {
    page = await freshProfile(proxy);
    await page.setUp(charter, BAKERY, code.replace(/^./, (digit) => (digit === "0" ? "1" : "0")));
    await page.press("Continue");
    await page.see("has a typing mistake");
    await page.locator("#old-code").fill(code.toLowerCase());
    await page.locator("#own-id").fill(BAKERY.slice(2));
    await page.press("Continue");
    await page.see("Give the id with which you joined, with its country");
    await page.locator("#own-id").fill(BAKERY);
    await page.press("Continue");
    await page.see("EUR 600.00 set off");
    await page.see("Still open2");
    await page.answer(true, () => page.press("Withdraw all"));
    await page.see("Saved for run 2.");
    await page.see("You owe EUR 0.00");
  });

  await step("the first profile sees that, and a choice made there brings nothing back", async () => {
    await first.reload();
    await first.unlock();
    await first.see("You owe EUR 0.00");
    await first.press("Keep these choices");
    await first.see("Kept.");
    await first.see("Held back2");
    await first.close();
  });

  await step("a change that four servers could not save is not forgotten with the tab", async () => {
    // Whether this profile has yet seen the first one's book is a matter of time, so it saves a newer one.
    await page.reload();
    await page.unlock();
    await page.see("Your newest book was sent from another computer");
    await page.press("Keep these choices");
    await page.see("Kept.");
    await page.see("Saved for run 2 with");
    const fifth = Number(fs.readFileSync(`${dir}/coop/server-5/pid`));
    await page.choose("#picker", book("open.csv", `payable,${MILL},,5,8.00`));
    await page.see("Send 1 invoice");
    await page.select("#booked", "1");
    process.kill(fifth, "SIGSTOP");
    try {
      await page.press("Send 1 invoice");
      await page.see("Not saved.", SLOW);
      await page.reload();
      await page.unlock();
      await page.see("Your last changes were not saved");
      await page.see("4 of 7 servers answer");
      await page.see("Your earlier book was saved");
      await page.inspect("5a-not-saved");
    } finally {
      process.kill(fifth, "SIGCONT");
    }
    await page.see("Five receipts are enough");
    await page.waitForSelector("#unsaved", { hidden: true });
  });

  await step("the page follows an amendment, and says that it names a new page", async () => {
    const hash = createHash("sha256").update(fs.readFileSync(PAGE)).digest("hex");
    amend((text) => text.replace("[web]", `[web]\npage_sha256 = "${hash}"`).replace(terms.name, "Rhine Clearing"));
    await page.see("Rhine Clearing", SLOW);
    await page.see(hash);
    await page.inspect("6-amended");
    await page.press("I have done so");
    await page.waitForSelector("#new-page", { hidden: true });
  });

  await step("after a year away it needs a fresh charter, and takes no older one", async () => {
    const moveTheClock = () => {
      const { now } = Date;
      globalThis.Date = class extends Date {
        static now = () => now() + 365 * 86_400_000;
        constructor(...given) {
          super(...(given.length > 0 ? given : [Date.now()]));
        }
      };
    };
    await page.evaluateOnNewDocument(moveTheClock);
    await page.patchTheProgram(moveTheClock);
    await page.reload();
    await page.unlock();
    await page.see("have not confirmed your charter");
    // A copy says when it was made, and these pass for copies of that year.
    const thatDay = new Date(Date.now() + 365 * 86_400_000).toISOString().slice(0, 10);
    const copied = (name, text) => file(name, text.replace(/\d{4}-\d\d-\d\d/, thatDay));
    await page.choose("#fresh-charter", copied("older.toml", fs.readFileSync(charter, "utf8")));
    await page.see("older than the one that you have");
    page.once("dialog", (dialog) => dialog.accept());
    await Promise.all([page.waitForNavigation(), page.choose("#fresh-charter", copied("fresh.toml", currentCharter()))]);
    await page.unlock();
    await page.see("EUR 600.00 set off");
    const waiting = `Waiting for your word: 1 invoice. The first: invoice 5 with ${MILL} may have been paid since you last said that it is open: ` +
      "it was out, is past its due date or pay day, or that was too long ago. If it is open, confirm that under “Held back” on the firm's page.";
    assert.equal(await page.text("#enrolment"), `All your invoices have dropped out. Send a new export. ${waiting}`);
  });

  await step("`firm ui` serves that very file, on its own folder, and no other", async () => {
    assert.throws(() => gridlock("firm", "ui", "--dir", "mill", "--page", charter), /not the page that the charter names/);
    ui = spawn(binary, ["--json", "firm", "ui", "--dir", "mill", "--page", PAGE], { cwd: dir, stdio: ["ignore", "pipe", "inherit"] });
    const { link } = JSON.parse(await once(ui.stdout, "data"));
    assert.ok(Buffer.from(await (await fetch(link)).arrayBuffer()).equals(fs.readFileSync(PAGE)));
    const served = await freshProfile(proxy, link);
    await served.see(`${MILL} · Rhine Clearing`);
    await served.see("EUR 600.00 set off");
    await served.inspect("7-served");
  });

  await step("a proxy that swaps the servers is not taken for them", async () => {
    proxy.swaps = true;
    await page.reload();
    await page.unlock();
    await page.see("The servers cannot be reached");
  });

  await step("one change that another page has taken back is noticed", async () => {
    await page.$eval("#stands-days", (field) => {
      field.value = 11;
      field.form.requestSubmit();
    });
    await page.waitForFunction(() => new Promise((resolve) => {
      indexedDB.open("gridlock").onsuccess = ({ target }) => {
        const files = target.result.transaction("files", "readwrite").objectStore("files");
        const queued = files.getAllKeys(IDBKeyRange.bound("firm/queue/", "firm/queue0"));
        queued.onsuccess = () => queued.result.forEach((name) => files.delete(name));
        files.transaction.oncomplete = () => resolve(queued.result.length > 0);
      };
    }), { polling: 200 });
    await page.reload();
    await page.unlock();
    await page.see("Another page has changed");
  });

  await step("plain files that another page has put in the database are not opened", async () => {
    const names = ["charter.toml", "firm.key", "firm.json"];
    const records = names.map((name) => ({ name: `firm/${name}`, bytes: [...fs.readFileSync(`${dir}/mill/${name}`)] }));
    await page.evaluate((records) => new Promise((resolve) => {
      indexedDB.open("gridlock").onsuccess = ({ target }) => {
        const files = target.result.transaction("files", "readwrite").objectStore("files");
        files.clear();
        for (const record of [{ name: "header", salt: null }, ...records]) files.put(record);
        files.transaction.oncomplete = () => resolve();
      };
    }), records);
    await page.reload();
    await page.unlock();
    await page.see("That is not the password");
  });

  await step("nor do they lock out a firm that sets up anew", async () => {
    await page.evaluate(() => new Promise((resolve) => {
      indexedDB.open("gridlock").onsuccess = ({ target }) => {
        const files = target.result.transaction("files", "readwrite").objectStore("files");
        files.delete("header");
        files.put({ name: "firm/left-over", bytes: [] });
        files.transaction.oncomplete = () => resolve();
      };
    }));
    await page.reload();
    await page.setUp(`${dir}/fresh.toml`, OUTSIDER);
    await page.press("Continue");
    await page.press("I have kept it");
    await page.see(`${OUTSIDER} ·`);
    await page.reload();
    await page.unlock();
    await page.see(`${OUTSIDER} ·`);
  });
} catch (error) {
  console.error(await page?.text("body"), `\nThe servers' logs are in ${dir}.`);
  throw error;
} finally {
  ui?.kill();
  await stopAll();
}
fs.rmSync(dir, { recursive: true });
process.exit();
