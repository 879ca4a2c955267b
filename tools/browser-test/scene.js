// What the *.test.js files share. Each has seven servers, and each of its tests has firms and a browser of its own.

import assert from "node:assert/strict";
import fs from "node:fs";
import { after, test } from "node:test";
import { setTimeout as pause } from "node:timers/promises";
import { SLOW, dir, file, freshProfile, gridlock, operators, root, serve, signal, step, stopAll, stopPages } from "./harness.js";

export const HEADER = "side,counterparty,name,number,amount";
export const inDays = (days) => new Date(Date.now() + days * 86_400_000).toISOString().slice(0, 10);
export const csv = (name, ...rows) => file(name, [HEADER, ...rows.flat()].join("\n"));
export const dated = (path, minutes) => (fs.utimesSync(path, new Date(), new Date(Date.now() + minutes * 60_000)), path);

/** The file of an e-invoice of today that is due in 25 days. Type 381 is a credit note. */
export function einvoice(number, seller, buyer, amount, type = 380) {
  const text = fs.readFileSync(`${root}/crates/bookkeeping/tests/fixtures/einvoices/ubl.xml`, "utf8")
    .replaceAll("DE800000000", buyer.id).replaceAll("DE 855 555 555", seller.id).replaceAll("P-2026-118", number)
    .replace(/\d{4}-\d\d-\d\d/g, inDays(0)).replace("<cbc:InvoiceTypeCode>380", `<cbc:DueDate>${inDays(25)}</cbc:DueDate><cbc:InvoiceTypeCode>${type}`)
    .replace(/<cbc:PrepaidAmount.*/, "").replace(/[67]47\.9/g, amount);
  return file(`${number}.xml`, text);
}

gridlock("local", "--dir", "coop", "--audit");
let hasFailed = false;
after(async () => {
  await stopAll();
  if (!hasFailed) fs.rmSync(dir, { recursive: true });
});

let lastPage;

export const scene = (name, play) => test(name, async () => {
  try {
    await step(name, play);
  } catch (error) {
    hasFailed = true;
    console.error(await lastPage?.text("body").catch(() => ""), `\nThe servers' logs are in ${dir}.`);
    throw error;
  } finally {
    await stopPages();
  }
});

export async function until(isSo) {
  for (const end = Date.now() + SLOW.timeout; Date.now() < end; await pause(200)) if (await isSo()) return;
  assert.fail(`it never came that ${isSo}`);
}

let firms = 0;

/** Enrols a firm, and gives what runs its commands. */
export function member(folder = `firm-${firms}`) {
  const firm = Object.assign((...args) => gridlock("firm", "--dir", folder, ...args), { id: `FIRM${firms++}`, folder });
  operators("enrol", "--id", firm.id, "--firm-key", firm("init", "--charter", "coop/charter.toml", "--id", firm.id).key);
  return firm;
}

const BILLS = { 41: "1000.00", 42: "800.00", 43: "700.00" };

/** The rows of a firm that has these bills from `partner`, which owes it more than all of them. */
export const rowsWith = (partner, ...numbers) => [...numbers.map((it) => `payable,${partner.id},,${it},${BILLS[it]}`), `receivable,${partner.id},,7,5000.00`];

/** A member that lists all those invoices. */
export function partnerOf({ id }) {
  const partner = member();
  partner("send", csv("partner.csv", Object.entries(BILLS).map(([it, amount]) => `receivable,${id},,${it},${amount}`), `payable,${id},,7,5000.00`));
  return partner;
}

/** A firm that has saved those bills, its partner, and its page. */
export async function trading(...numbers) {
  const a = member();
  const b = partnerOf(a);
  a("send", csv("sent.csv", rowsWith(b, ...numbers)));
  const page = await pageOf(a);
  await page.see("Saved for run");
  await page.loaded();
  return { a, b, page };
}

function statementOf(firm, run) {
  try {
    return firm("statement", "--run", `${run}`);
  } catch {
    return undefined;
  }
}

/** Closes the open run, and gives the numbers that it sets off in the firm's book. */
export async function night(firm) {
  const run = firm("status").cooperative.open_run;
  operators("close");
  await until(() => statementOf(firm, run));
  return statementOf(firm, run).invoices.filter((it) => it.setoff_cents > 0).map((it) => it.number).sort();
}

/** The numbers that are open with `partner` in the book that the servers hold. A night takes much longer. */
export function savedNumbers(firm, partner) {
  const copy = (...args) => gridlock("firm", "--dir", `${firm.folder}-copy`, ...args);
  copy("init", "--charter", "coop/charter.toml", "--id", firm.id, "--key", `${firm.folder}/firm.key`);
  copy("recover");
  copy("list-for", "--counterparty", partner.id, "--out", `${firm.id}.json`);
  return JSON.parse(fs.readFileSync(`${dir}/${firm.id}.json`)).invoices.map((it) => it.number).sort();
}

export async function withoutThreeServers(action) {
  signal([5, 6, 7], "SIGSTOP");
  await action().finally(() => signal([5, 6, 7], "SIGCONT"));
}

export const pageOf = async (firm) => open(await serve("ui", "--dir", firm.folder));

/** In the page: that button in an invoice's row of the book. */
export function buttonIn(number, label) {
  const rows = [...document.querySelectorAll("#saved tr")].filter((it) => it.cells[2].textContent === number);
  return rows.flatMap((it) => [...it.querySelectorAll("button")]).find((it) => it.textContent === label && !it.hidden);
}

/** Without an address it is the page from disk. */
export async function open(address, profile, proxy) {
  const page = await freshProfile(proxy, address, profile);
  const wait = (isSo, ...given) => page.waitForFunction(isSo, { polling: 100 }, ...given).catch((error) => assert.fail(`${error.message}: ${given}`));
  return (lastPage = Object.assign(page, {
    seeIn: (selector, text) => wait((it, text) => document.querySelector(it)?.textContent.includes(text), selector, text),
    gone: (text) => wait((text) => !document.body.innerText.includes(text), text),
    /** Waits until the text is inside the window, with nothing over it. */
    seeInWindow: (text) => wait((text) => {
      const hasIt = (it) => it.textContent.includes(text);
      return [...document.body.querySelectorAll("*")].filter((it) => hasIt(it) && ![...it.children].some(hasIt)).some((it) => {
        const [box] = it.getClientRects();
        return box && it.contains(document.elementFromPoint(box.left + 4, box.top + 8));
      });
    }, text),
    /** Scrolls to that invoice's row in the book, once it has this text. */
    row: (number, text = "") => wait((number, text) => {
      document.querySelectorAll("#saved details").forEach((it) => (it.open = true));
      const row = [...document.querySelectorAll("#saved tr")].find((it) => it.cells[2].textContent === number && it.textContent.includes(text));
      row?.scrollIntoView({ block: "center" });
      return row?.checkVisibility() && row;
    }, `${number}`, text),
    async pressIn(number, label) {
      await page.row(number, label);
      await page.point(buttonIn, `${number}`, label);
    },
    async giveAmount(amount, booked) {
      await page.locator("#amount-open").fill(amount);
      if (booked !== undefined) await page.select("#amount-booked", `${booked}`);
      await page.hit("#amount-action");
    },
    async typePayDay(number, days) {
      const [year, month, day] = inDays(days).split("-");
      await page.row(number);
      await page.type(`[aria-label="Pay day of ${number}"]`, month + day + year);
    },
    async add(...files) {
      await page.waitForSelector("#work", { visible: true });
      await page.choose("#picker", ...files);
    },
    /** Until then the page grows, and moves what a test has scrolled to. */
    loaded: () => wait(() => document.querySelector("#cutoff .figure") && document.querySelector("#statements li") && document.querySelector("#busy").hidden),
    saved: () => page.seeInWindow("Five receipts are enough"),
    files: () => page.$$eval("#files li > div", (rows) => rows.map((row) => row.firstChild.textContent)),
  }));
}
