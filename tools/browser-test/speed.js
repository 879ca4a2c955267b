// Times a large book on the command line, on the page that `firm ui` serves, and on the page from disk, by turns.
//
//   INVOICES=100000 node speed.js
//
// A page's time runs from choosing the file until it says that the book is saved. GRIDLOCK names the program.

import fs from "node:fs";
import { SLOW, currentCharter, dir, file, freshProfile, gridlock, operators, run, binary, serve, stopAll } from "./harness.js";

const INVOICES = Number(process.env.INVOICES ?? 100_000);
const ROUNDS = 3;

/** Each round pays a hundredth of the invoices, and brings as many new ones. */
function exportOf(round) {
  const row = (_, place) => {
    const i = place + round * INVOICES / 100;
    const partner = Math.floor(2000 ** ((i * 0.618034) % 1));
    return `${i % 2 ? "payable" : "receivable"},FIRM${partner},Partner ${partner} GmbH,RE-${i},${(i * 7919) % 99_991 + 1}.50`;
  };
  return file("open.csv", `side,counterparty,name,number,amount\n${Array.from({ length: INVOICES }, row).join("\n")}`);
}

async function seconds(action) {
  const began = performance.now();
  await action();
  return ((performance.now() - began) / 1000).toFixed(2);
}

async function timePage(page, open) {
  const seeIn = (selector, text) => page.waitForFunction(
    (it, text) => document.querySelector(it).checkVisibility() && document.querySelector(it).textContent.includes(text), { polling: 20, ...SLOW }, selector, text);
  const settle = async () => {
    await new Promise((resume) => setTimeout(resume, 4000));
    await page.waitForSelector("#busy", { hidden: true, ...SLOW });
  };
  await page.evaluate(() => {
    window.longestMs = 0;
    new PerformanceObserver((tasks) => (window.longestMs = Math.max(window.longestMs, ...tasks.getEntries().map((it) => it.duration)))).observe({ type: "longtask" });
  });
  const review = await seconds(async () => {
    await page.choose("#picker", open);
    await page.waitForSelector("#progress", { hidden: true, ...SLOW });
    await seeIn("#send-button", INVOICES.toLocaleString("en"));
  });
  const send = await seconds(async () => {
    await page.$eval("#send-button", (button) => button.click());
    await seeIn("#progress", "Saved for run");
  });
  await settle();
  const search = await seconds(async () => {
    await page.$eval("#open-invoices input", (field, text) => {
      field.closest("details").open = true;
      field.value = field.value ? "" : text;
      field.parentElement.lastChild.replaceChildren();
      field.dispatchEvent(new Event("input"));
    }, `RE-${INVOICES - 1}`);
    await seeIn("#open-invoices .paging", "1 to ");
  });
  return `review ${review} s, send ${send} s, search ${search} s, longest freeze ${Math.round(await page.evaluate(() => window.longestMs))} ms`;
}

try {
  gridlock("local", "--dir", "coop");
  const charter = file("charter.toml", currentCharter());
  const onDisk = await freshProfile();
  await onDisk.setUp(charter, "DISK");
  await onDisk.press("Continue");
  await onDisk.press("I have kept it");
  await onDisk.see("You are not a member yet");
  const requests = ["TYPED", "SERVED"].map((id) => `${id},${gridlock("firm", "init", "--dir", id, "--charter", charter, "--id", id).key}`);
  operators("enrol", "--firms", file("join.csv", ["id,key", await onDisk.text("#enrolment .code"), ...requests].join("\n")));
  const served = await freshProfile(undefined, await serve("--dir", "SERVED", "ui"));
  await served.see("7 of 7 servers");
  await onDisk.waitForSelector("#enrolment", { hidden: true });
  for (let round = 0; round < ROUNDS; round++) {
    const open = exportOf(round);
    console.log(`command line: ${await seconds(() => run("sh", "-c", '"$@" >/dev/null', "sh", binary, "firm", "--dir", "TYPED", "send", open))} s`);
    console.log(`served: ${await timePage(served, open)}`);
    console.log(`from disk: ${await timePage(onDisk, open)}`);
  }
} finally {
  await stopAll();
  fs.rmSync(dir, { recursive: true });
}
process.exit();
