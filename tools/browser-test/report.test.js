// The manager's report.

import assert from "node:assert/strict";
import { dir, gridlock, operators, signal } from "./harness.js";
import { member, night, open, partnerOf, scene, until } from "./scene.js";

function report(...options) {
  gridlock("report", "--charter", "coop/charter.toml", "--out", "report.html", ...options);
  return open(`file://${dir}/report.html`);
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
});

scene("it gives no share of no rows", async () => {
  assert.doesNotMatch(await reportWith("Value cleared"), /100.00%\s+of 0 rows/);
});

scene("its top says that two servers are down", async () => {
  signal([6, 7], "SIGKILL");
  const top = await (await report()).$$eval("main > p, .trouble", (parts) => parts.map((it) => it.textContent).join(" "));
  assert.match(top, /As of/);
  assert.match(top, /\b[25] (of 7 )?servers|two servers/i);
});
