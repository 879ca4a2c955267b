// The manager's report.

import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import fs from "node:fs";
import { amend, binary, dir, gridlock, operators, signal } from "./harness.js";
import { member, night, open, partnerOf, scene, until } from "./scene.js";

const REPORT = ["report", "--charter", "coop/charter.toml", "--out", "report.html"];
const openReport = () => open(`file://${dir}/report.html`);
const attempt = (program, ...args) => spawnSync(program, args, { cwd: dir, encoding: "utf8" });

function report(...options) {
  gridlock(...REPORT, ...options);
  return openReport();
}

/** Its text, once enough servers have that to tell. */
async function reportWith(words) {
  let text;
  await until(async () => {
    const page = await report("--auditor-key", "coop/auditor.key");
    text = await page.text("body");
    await page.browser().close();
    return text.includes(words);
  });
  return text;
}

scene("it tells of an abandoned first run", async () => {
  const firm = partnerOf(member());
  firm("withdraw", "--all");
  operators("close");
  operators("abandon", "--run", "1");
  await until(() => firm("status").cooperative.open_run === 2);
  await night(firm);
  assert.match(await reportWith("Nights"), /abandoned/i);
  const page = await openReport();
  await page.$eval("main", (main) => main.scrollIntoView(false));
  await page.seeInWindow("Abandoned");
  assert.ok(await page.$$eval("td", (cells) => cells.some((it) => it.textContent.includes("Abandoned"))), "the word is outside the table");
});

scene("it gives no share of no rows", async () => {
  assert.doesNotMatch(await reportWith("Value cleared"), /100.00%\s+of 0 rows/);
});

scene("it tells of a cutoff that has passed without a close", async () => {
  const cutoff = new Date(Date.now() + 12 * 3_600_000).toISOString().slice(11, 16);
  amend((text) => text.replace(/^time_zone = .*$/m, `time_zone = "UTC"\nnightly = { cutoff = "${cutoff}", mode = "fixed" }`));
  const told = () => attempt("faketime", "--exclude-monotonic", "-f", "+1d", binary, ...REPORT).stdout;
  await until(() => told().includes("has not closed"));
  await (await openReport()).seeInWindow("Run 3 has not closed, although its cutoff has passed");
  assert.doesNotMatch(await (await report()).text("body"), /has not closed/);
});

scene("its top says that two servers are down", async () => {
  signal([6, 7], "SIGKILL");
  const page = await report();
  await page.seeInWindow("of 7 servers are serving");
  const top = await page.$$eval("main > p, .trouble", (parts) => parts.map((it) => it.textContent).join(" "));
  assert.match(top, /As of/);
  assert.match(top, /\b[25] (of 7 )?servers|two servers/i);
});

scene("with three servers down it says how many answer", async () => {
  signal([5], "SIGKILL");
  await until(() => gridlock(...REPORT).trouble.some((it) => it.includes("no book is saved")));
  await (await openReport()).seeInWindow("Only 4 of 7 servers answer, and 5 are needed");
});

scene("servers that are still copying raise no alarm, and a missing audit does", async () => {
  // Without any copy of the results, the copying never ends.
  gridlock("local", "--dir", "coop", "--stop");
  for (let i = 1; i <= 7; i++) fs.rmSync(`${dir}/coop/server-${i}/data/runs`, { recursive: true });
  const start = spawn(binary, ["local", "--dir", "coop"], { cwd: dir, stdio: "ignore" });
  const status = () => attempt(binary, "--json", "status", "--charter", "coop/charter.toml").stdout;
  await until(() => status().match(/"Copying"/g)?.length === 7).finally(() => start.kill("SIGKILL"));
  const page = await report("--auditor-key", "coop/auditor.key");
  await page.seeInWindow("The servers gave no audit of these runs");
  assert.doesNotMatch(await page.text("body"), /of 7 servers (are serving|answer)/);
});
