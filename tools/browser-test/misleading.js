// Whatever could make the page say something untrue, or lose what it was given. It is opened from disk in Chromium, and
// files come by real drops. Run tools/build-page first.
//
//   node misleading.js
//
// GRIDLOCK names the program.

import assert from "node:assert/strict";
import fs from "node:fs";
import {
  BAKERY, MILL, OUTSIDER, SLOW, amend, book, currentCharter, dir, file, freshProfile, gridlock, operators, root, signal, step, stopAll,
} from "./harness.js";

const mill = (...args) => gridlock("firm", "--dir", "mill", ...args);
const inDays = (days) => new Date(Date.now() + days * 86_400_000).toISOString().slice(0, 10);
let page;

const listed = () => page.$$eval("#files li > div", (rows) => rows.map((row) => row.firstChild.textContent));
const seeListed = (...names) => page.waitForFunction(
  (names) => `${[...document.querySelectorAll("#files li > div")].map((row) => row.firstChild.textContent).sort()}` === names, {}, `${names.sort()}`);
const seeIn = (selector, text) => page.waitForFunction((it, text) => document.querySelector(it)?.textContent.includes(text), {}, selector, text);
const unfold = () => page.$$eval("details", (all) => all.forEach((it) => it.open || it.querySelector("summary").click()));
const pressIn = (selector, words, label) => page.point((selector, words, label) => {
  const row = [...document.querySelectorAll(selector)].find((it) => it.textContent.includes(words));
  return [...(row?.querySelectorAll("button") ?? [])].find((it) => it.textContent === label);
}, selector, words, label);

async function removeAll() {
  const names = await listed();
  while (names.length > 0) {
    await pressIn("#files li", names.shift(), "Remove");
    await seeListed(...names);
  }
}

/** The last review may have had the same words. */
async function dropAndReview(name) {
  const before = await page.$eval("#booked", (question) => question.dataset.revision);
  await page.drop(name);
  await page.waitForFunction((before) => document.getElementById("booked").dataset.revision !== before, {}, before);
}

async function reopen() {
  await page.reload();
  await page.unlock();
  await page.waitForSelector("#saved", { visible: true });
}

/** Types a month, a day and a year, as the browser's English fields want them. `null` deletes the month. */
async function setPayDay(keys) {
  await reopen();
  await unfold();
  await page.focus('[aria-label="Pay day of 3"]');
  await (keys === null ? page.keyboard.press("Backspace") : page.keyboard.type(keys));
  await page.hit('[aria-label="Pay day of 3"] ~ button');
}

try {
  gridlock("local", "--dir", "coop");
  amend((text) => text.replace("gives_reasons = false", "gives_reasons = true"));
  const charter = file("charter.toml", currentCharter());
  operators("enrol", "--id", MILL, "--firm-key", mill("init", "--charter", charter, "--id", MILL).key);
  mill("send", book("mill.csv", `receivable,${BAKERY},,1,1000.00`, `payable,${BAKERY},,2,600.00`, `receivable,${BAKERY},,3,70.00`));

  await step("a charter is dropped on the first screen", async () => {
    page = await freshProfile();
    await page.waitForSelector("#join", { visible: true });
    await page.drop(charter);
    await page.see("Compare this fingerprint");
    await page.locator("#own-id").fill(BAKERY);
    page.password = await page.$eval("#new-password", (field) => field.value);
    await page.locator("#repeated-password").fill(page.password);
    await page.press("Continue");
    await page.press("I have kept it");
    await page.see("You are not a member yet");
    operators("enrol", "--firms", file("join.csv", `id,key\n${await page.text("#enrolment .code")}\n`));
    await page.waitForSelector("#enrolment", { hidden: true });
  });

  await step("a dropped file and a dropped folder are listed, without what the system keeps there", async () => {
    fs.mkdirSync(`${dir}/inbox/old`, { recursive: true });
    book("inbox/old/a.csv", `payable,${MILL},,7,1.00`);
    file("inbox/desktop.ini", "[.ShellClassInfo]\n");
    await page.drop(`${dir}/inbox`, book("b.csv", `payable,${MILL},,8,1.00`));
    await seeListed("inbox/old/a.csv", "b.csv");
    await page.see("Send 2 invoices");
    await removeAll();
  });

  await step("two files of one name both count, and one file that comes twice counts once", async () => {
    await page.drop(book("inbox/export.csv", `receivable,${MILL},,7,1.00`));
    await seeListed("export.csv");
    await page.drop(`${dir}/inbox/export.csv`, book("empty.csv"));
    await seeListed("export.csv", "empty.csv");
    await pressIn("#files li", "empty.csv", "Remove");
    await seeListed("export.csv");
    await page.drop(book("export.csv", `payable,${MILL},,8,1.00`));
    await seeListed("export.csv", "export (2).csv");
    await page.see("Send 2 invoices");
    await page.press("remove the earlier one");
    await seeListed("export (2).csv");
    await removeAll();
  });

  await step("a decimal mark that was chosen for one file is not taken for the next", async () => {
    const chooseColumns = async (name, headers, mark) => {
      await pressIn("#files li", name, "Choose columns");
      for (const [i, field] of ["side", "counterparty", "number", "amount"].entries()) await page.select(`[aria-label=${headers[i]}]`, field);
      if (mark) await page.select("#decimal-mark", mark);
      await page.press("Use these columns");
      await page.waitForSelector("#mapping", { hidden: true });
    };
    await page.drop(file("de.csv", `A;B;C;D\npayable;${MILL};7;1.234,50`), file("en.csv", `E,F,G,H\npayable,${MILL},8,"1,250"`));
    await chooseColumns("de.csv", "ABCD", "comma");
    await chooseColumns("en.csv", "EFGH");
    await page.see("could be in thousands or have decimals");
    await seeIn("#totals", "EUR 1,234.50");
    await removeAll();
  });

  await step("a picture is no list of invoices, and an answer about letters can be taken back", async () => {
    await page.drop(`${root}/docs/images/page.png`);
    await page.see("no list of invoices");
    assert.ok(await page.$eval("#encodings", (question) => question.hidden));
    await page.drop(book("names.csv", `payable,${MILL},Kati\xe8,7,1.00`));
    await page.press("Katiè");
    await page.hit("#remembered summary");
    await pressIn("#remembered tr", "windows-1252", "Forget");
    await page.see("Which of these reads correctly?");
    await removeAll();
  });

  await step("a file that ends the program which reads it costs nothing else", async () => {
    // No file is known that makes a library panic, so this takes the memory from under a copy that is given one.
    await page.patchTheProgram(() => {
      const { instantiate } = WebAssembly;
      WebAssembly.instantiate = async (...given) => {
        const { exports } = await instantiate(...given);
        const try_reading = (name, length, ...rest) => exports.try_reading(length === "a-file-that-is-fatal.pdf".length ? -16 : name, length, ...rest);
        return Object.create(WebAssembly.Instance.prototype, { exports: { value: { ...exports, try_reading } } });
      };
    });
    await page.reload();
    await page.unlock();
    await page.waitForSelector("#work", { visible: true });
    await page.drop(file("a-file-that-is-fatal.pdf", "%PDF"), book("a.csv", `payable,${MILL},,7,1.00`));
    await seeIn("#learnt", "a-file-that-is-fatal.pdfThis file is damaged");
    await seeListed("a.csv");
    await removeAll();
  });

  await step("an old export is not sent as new", async () => {
    const old = book("old.csv", `payable,${MILL},,7,1.00`);
    fs.utimesSync(old, 1e9, 1e9);
    await page.drop(old);
    await page.press("Send 1 invoice");
    await page.see("These files are up to date");
    await page.see("Not saved.");
    await removeAll();
  });

  await step("an invoice is not said to have failed to match because its partner does not tell", async () => {
    await page.hit("#tell");
    await page.press("Keep these choices");
    await page.see("Kept.");
    await page.drop(book("open.csv", `payable,${MILL},,1,1000.00`, `receivable,${MILL},,2,600.00`, `payable,${MILL},,3,70.00`));
    await page.press("Send 3 invoices");
    await page.see("Five receipts are enough");
    operators("close");
    await page.see("EUR 600.00 set off", SLOW);
    await page.press("Not known for 1 invoice");
    await page.see("Not known whether they matched");
    assert.doesNotMatch((await page.text("main")) + (await page.text("#statements")), /did not match/i);
  });

  mill("notice", "--counterparty", BAKERY, "--out", "real.txt");
  const real = `${dir}/real.txt`;
  const forged = file("forged.txt", fs.readFileSync(real, "utf8").replace("600.00", "700.00"));

  await step("a verdict on the first screen outlasts no change of the notice or the charter", async () => {
    const member = page;
    page = await freshProfile();
    await page.setUp(charter, "");
    await page.choose("#notice-file", real);
    await seeIn("#checked-notice", "real.txtThis notice is genuine");
    await page.drop(forged);
    await seeIn("#checked-notice", "NOT genuine");
    assert.doesNotMatch(await page.text("#checked-notice"), /is genuine/);
    await page.drop(real);
    await seeIn("#checked-notice", "This notice is genuine");
    gridlock("local", "--dir", "other", "--hosts", [1, 2, 3, 4, 5, 6, 7].map((i) => `server-${i}.test`).join());
    await page.drop(`${dir}/other/charter.toml`);
    await seeIn("#checked-notice", "NOT genuine");
    await page.browser().close();
    page = member;
  });

  await step("notices and lists that are dropped together each get a verdict under their name", async () => {
    mill("list-for", "--counterparty", BAKERY, "--out", "list.json");
    const list = fs.readFileSync(`${dir}/list.json`, "utf8");
    await page.drop(forged, real, `${dir}/list.json`, file("others.json", list.replaceAll(MILL, OUTSIDER)));
    await seeIn("#compared", `list.jsonCompared with your saved book, less its setoffs.Invoices on which you and ${MILL} agree: 2.`);
    await seeIn("#compared", `others.jsonCompared with your saved book, less its setoffs.Invoices on which you and ${OUTSIDER} agree: 0.`);
    assert.match(await page.text("#learnt"), /^forged\.txt\s.*NOT genuine.*\sreal\.txt\s+This notice is genuine/s);
  });

  await step("a list is compared with an export that has not been sent, and the page says so", async () => {
    await page.drop(book("today.csv", `payable,${MILL},,1,400.00`, `payable,${MILL},,3,75.00`));
    await seeIn("#compared", "list.jsonCompared with the files on this page");
    await page.see("Bill 3: you have 75.00, and they have 70.00");
  });

  await step("a pay day is saved as it was typed, or refused", async () => {
    const [year, month, day] = inDays(20).split("-");
    await setPayDay(month + day + year);
    await page.see("Five receipts are enough");
    const refusals = [["011527", "four digits for the year"], [`0115${year - 2}`, "has passed"], ["01152207", "too far ahead"], [null, "the whole pay day"]];
    for (const [keys, refusal] of refusals) {
      await setPayDay(keys);
      await seeIn("#alert", refusal);
    }
    await reopen();
    assert.equal(await page.$eval('[aria-label="Pay day of 3"]', (field) => field.value), inDays(20));
  });

  await step("what is left out is still shown after a reload, with its reason, and so is a refund", async () => {
    await dropAndReview(book("credit.csv", `payable,${MILL},,1,400.00`, `payable,${MILL},,3,70.00`, `payable,${MILL},,G1,-500.00`));
    await page.see("Send 2 invoices");
    await page.select("#booked", "1");
    await page.press("Send 2 invoices");
    await page.see("Five receipts are enough");
    await reopen();
    await seeIn(".held-back", "kept out to cover a credit");
    await page.see(`${MILL} owes you a refund of EUR 30.00`);
  });

  await step("withdrawing all is asked about, leaves no old totals, and a confirmation takes it back", async () => {
    await dropAndReview(book("again.csv", `payable,${MILL},,1,400.00`, `payable,${MILL},,3,70.00`));
    await page.see("Send 2 invoices");
    await page.select("#booked", "1");
    await page.press("Send 2 invoices");
    await page.see("Five receipts are enough");
    // The credit has gone without being allocated, so this may be an old export.
    await seeIn(".held-back", "a credit that has left your export");
    await page.answer(true, () => page.press("Confirm all that wait"));
    await page.see("Still open2");
    await page.see("You owe EUR 470.00");
    assert.match(await page.answer(false, () => pressIn("#saved", "", "Withdraw all")), /Withdraw all 2 invoices/);
    await seeListed("again.csv");
    await page.answer(true, () => pressIn("#saved", "", "Withdraw all"));
    await page.see("You owe EUR 0.00");
    await seeIn("#totals", "You oweEUR 0.00");
    assert.doesNotMatch(await page.text("body"), /470\.00/);
    await pressIn(".held-back tr", "invoice 3 with", "Confirm");
    await page.locator("#amount-open").fill("70.00");
    await page.press("Confirm as open");
    await page.see("You owe EUR 70.00");
  });

  await step("no invoice of a suspended firm is said to take part", async () => {
    await seeIn("#saved", "Until ");
    operators("suspend", "--id", BAKERY);
    await reopen();
    await seeIn("#saved", "No: you are suspended");
  });

  await step("choices are not called kept while three servers are away", async () => {
    signal([5, 6, 7], "SIGKILL");
    await page.locator("#stands-days").fill("9");
    await page.press("Keep these choices");
    await page.waitForFunction(() => /^(Kept|Not saved)\.$/.test(document.getElementById("chosen").textContent), SLOW);
    assert.equal(await page.text("#chosen"), "Not saved.");
  });
} catch (error) {
  console.error(await page?.text("body"), `\nThe servers' logs are in ${dir}.`);
  throw error;
} finally {
  await stopAll();
}
fs.rmSync(dir, { recursive: true });
process.exit();
