// A recovery that fails says why, and soon.

import assert from "node:assert/strict";
import { BAKERY, currentCharter, file, gridlock, operators, signal } from "./harness.js";
import { open, scene } from "./scene.js";

const CHARTER = file("charter.toml", currentCharter());

scene("the saved code names its firm, and a recovery tells of a missing enrolment and of an outage", async () => {
  const first = await open();
  await first.setUp(CHARTER, BAKERY);
  await first.press("Continue");
  const saved = await first.downloaded(() => first.press("Save as a file"));
  assert.match(saved, new RegExp(BAKERY));
  await first.press("I have kept it");
  await first.see("You are not a member yet");
  const request = await first.text("#enrolment .code");
  await first.browser().close();
  const firm = (...args) => gridlock("firm", "--dir", "heir", ...args);
  assert.equal(`${BAKERY},${firm("init", "--charter", CHARTER, "--id", BAKERY, "--key", file("code.txt", saved)).key}`, request);
  const failure = () => {
    try {
      return firm("recover");
    } catch ({ stdout }) {
      return JSON.parse(stdout).error.message;
    }
  };

  const page = await open();
  await page.setUp(CHARTER, BAKERY, saved.replaceAll("\n", " "));
  await page.press("Continue");
  await page.seeInWindow("it has not enrolled you yet");
  assert.match(failure(), /it has not enrolled you yet/);

  operators("enrol", "--firms", file("join.csv", `id,key\n${request}\n`));
  signal([5, 6, 7], "SIGKILL");
  await page.press("Continue");
  // A full wait for the servers takes a minute.
  await page.see("Too few servers answered: 3 of the seven did not", { timeout: 45_000 });
  assert.match(failure(), /too few servers answered/);
  gridlock("local", "--dir", "coop");
  await page.press("Continue");
  await page.see(`${BAKERY} ·`);
});
