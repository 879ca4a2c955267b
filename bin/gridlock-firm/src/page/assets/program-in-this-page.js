// The program behind the page is inside it, as WebAssembly. The firm's files are kept in the browser's own database.

import { $, bad, busy, el, fill, genuine, guarded, isCharter, onDrop, quiet, save, takeChosen, verdict } from "./common.js";
import workerScript from "./worker.js?bundled";
import compressed from "./gridlock_firm_bg.wasm.gz";

/** Against guessing a password, as OWASP advises for PBKDF2 with SHA-256. */
const ITERATIONS = 600_000;
/** The one record that is never encrypted. It is absent until a firm has been set up. */
const HEADER = "header";
/** The record that names the present version of every file, so that none can be deleted or put back alone. */
const INDEX = "index";
/** The names of withdrawals that the program, which may be busy, has not taken yet begin so. */
const CLICK = "click/";
/** No two of these look alike. Twenty of them are 100 bits. */
const SYMBOLS = "abcdefghijkmnpqrstuvwxyz23456789";

let worker;
let database;
/** What encrypts the files. It is never optional: Chromium lets every page on the disk read and write this database. */
let secret;
/** Each file's nonce, which no other version of it has. */
let versions = {};
let keeping = Promise.resolve();

const done = (request) => new Promise((resolve, reject) => {
  request.onsuccess = request.oncomplete = () => resolve(request.result);
  request.onerror = request.onabort = () => reject(new Error(`The browser cannot store your data: ${request.error?.message}`));
});
const read = (how) => done(how(database.transaction("files").objectStore("files")));
const bytesOf = (text) => new TextEncoder().encode(text);

/** Calls a function of the program, in its own thread. */
function run(name, ...given) {
  const { port1, port2 } = new MessageChannel();
  worker.postMessage({ name, given }, [port2]);
  return new Promise((resolve, reject) => {
    port1.onmessage = ({ data }) => {
      port1.close();
      if ("failure" in data) reject(new Error(data.failure));
      else resolve(data.value);
    };
  });
}

async function write(records, removed) {
  const transaction = database.transaction("files", "readwrite", { durability: "strict" });
  for (const record of records) transaction.objectStore("files").put(record);
  for (const name of removed) transaction.objectStore("files").delete(name);
  await done(transaction);
}

async function secretFrom(password, salt) {
  const material = await crypto.subtle.importKey("raw", bytesOf(password), "PBKDF2", false, ["deriveKey"]);
  const derivation = { name: "PBKDF2", hash: "SHA-256", salt, iterations: ITERATIONS };
  return crypto.subtle.deriveKey(derivation, material, { name: "AES-GCM", length: 256 }, false, ["encrypt", "decrypt"]);
}

const cipher = (name, iv) => ({ name: "AES-GCM", iv, additionalData: bytesOf(name) });

/** Another local page can copy the records and guess at leisure, so nobody chooses a password of their own. */
function drawPassword() {
  const symbols = Array.from(crypto.getRandomValues(new Uint8Array(20)), (byte) => SYMBOLS[byte % SYMBOLS.length]);
  return grouped(symbols.join(""));
}

/** A password as it was drawn, whatever its case, spaces and dashes. */
const grouped = (typed) => typed.toLowerCase().replace(/[^a-z0-9]/g, "").match(/.{1,4}/g)?.join("-") ?? "";

async function toRecord(name, bytes) {
  const iv = crypto.getRandomValues(new Uint8Array(12));
  return { name, iv, bytes: await crypto.subtle.encrypt(cipher(name, iv), secret, bytes) };
}

/** Stores what the program has written, in order. Once that has failed, it always does. */
function keep(...more) {
  return (keeping = keeping.then(async () => {
    const changed = await run("changed_files");
    const removed = changed.filter(([, bytes]) => bytes === undefined).map(([name]) => name);
    const files = await Promise.all(changed.filter(([, bytes]) => bytes !== undefined).map(([name, bytes]) => toRecord(name, bytes)));
    for (const { name, iv } of files) versions[name] = iv.join();
    for (const name of removed) delete versions[name];
    if (changed.length > 0) await write([...files, await toRecord(INDEX, bytesOf(JSON.stringify(versions))), ...more], removed);
    await run("note_kept");
  }));
}

async function restore(password, salt) {
  const records = new Map((await read((files) => files.getAll())).map((record) => [record.name, record]));
  const open = async ({ name, iv, bytes }) => new Uint8Array(await crypto.subtle.decrypt(cipher(name, iv), secret, bytes));
  try {
    secret = await secretFrom(grouped(password), salt);
    versions = JSON.parse(new TextDecoder().decode(await open(records.get(INDEX))));
  } catch {
    throw new Error("That is not the password.");
  }
  try {
    for (const [name, version] of Object.entries(versions)) {
      await run("restore_file", name, await open({ name, iv: Uint8Array.from(version.split(",")), bytes: records.get(name).bytes }));
    }
  } catch {
    throw new Error("Another page has changed what this browser keeps for you. Choose “I have forgotten it”, and give your recovery code.");
  }
}

/** Shows a form until `action` has succeeded on it. */
function complete(form, action) {
  form.hidden = false;
  return new Promise((resolve) => {
    form.onsubmit = guarded(async () => {
      const button = form.querySelector("button.primary");
      button.disabled = true;
      const outcome = await action().finally(() => (button.disabled = false));
      form.hidden = true;
      resolve(outcome);
    });
  });
}

function refuseDrop() {
  throw new Error("Nothing was added. Finish this step first.");
}

const charter = () => $("charter").files[0].text();

/** The notices that were last given on the first screen. */
let notices = [];
let checks = 0;

/** A verdict holds for one file under one charter, so none outlasts a change of either. */
async function checkNotices() {
  const check = ++checks;
  fill($("checked-notice"));
  const verdictOn = async ([name, file]) => {
    try {
      if ($("charter").files.length === 0) throw new Error("Not checked yet: choose the cooperative's file.");
      return verdict(name, genuine(await run("verify_notice", await charter(), new Uint8Array(await file.arrayBuffer()))));
    } catch (error) {
      return verdict(name, bad(error.message));
    }
  };
  const verdicts = await Promise.all(notices.map(verdictOn));
  if (check === checks) fill($("checked-notice"), verdicts);
}

async function showCharter() {
  fill($("charter-facts"));
  await checkNotices();
  if ($("charter").files.length === 0) return;
  const { name, digest, modes } = JSON.parse(await run("describe_charter", await charter()));
  fill($("charter-facts"), el("strong", {}, name), quiet("Compare this fingerprint with the one that the cooperative publishes:"),
    el("p", { className: "code" }, digest), modes.split("\n").map((line) => quiet(line)));
}

async function takeCharterOrNotices(files) {
  const others = files.filter((it) => !isCharter(it));
  if (others.length > 0) {
    notices = others;
    $("checked-notice").closest("details").open = true;
  }
  const [, file] = files.find(isCharter) ?? [];
  if (!file) return checkNotices();
  const chosen = new DataTransfer();
  chosen.items.add(file);
  $("charter").files = chosen.files;
  await showCharter();
}

async function join() {
  onDrop(takeCharterOrNotices);
  $("charter").onchange = guarded(showCharter);
  $("notice-file").onchange = guarded(() => {
    notices = takeChosen($("notice-file"));
    return checkNotices();
  });
  $("own-id").oninput = async () => ($("mistyped").hidden = !(await run("is_mistyped", $("own-id").value)));
  const password = ($("new-password").value = drawPassword());
  const given = () => $("old-code").value.trim() || undefined;
  const header = { name: HEADER, salt: crypto.getRandomValues(new Uint8Array(16)) };
  await complete($("join"), async () => {
    if (grouped($("repeated-password").value) !== password) throw new Error("That is not the password above. Check what you have written down.");
    await busy(given() ? "Asking the servers for your book…" : "Making your key…", run("set_up", await charter(), $("own-id").value, given()));
    header.owesTheCode = !given();
    secret = await secretFrom(password, header.salt);
    // Files under an earlier password would make this one look wrong.
    await done(database.transaction("files", "readwrite").objectStore("files").clear());
    await keep(header);
  });
  onDrop(refuseDrop);
  $("join").reset();
  navigator.storage?.persist?.();
  return header;
}

/** It is shown at every start, until the firm says that it has kept it. */
async function showRecoveryCode({ salt }) {
  const code = await run("recovery_code");
  fill($("code"), code);
  const { id } = await ask("GET", "firm", "");
  fill($("code-owner"), id);
  $("print-code").onclick = () => print();
  $("save-code").onclick = () => save(`gridlock-recovery-code-${id}.txt`, "text/plain", `${code}\n(Gridlock's recovery code of the firm ${id}. To recover, give both.)\n`);
  await complete($("recovery"), () => write([{ name: HEADER, salt }], []));
  fill($("code"));
}

async function unlock(salt) {
  await restore($("password").value, salt);
  $("unlock").reset();
}

async function forget() {
  // Names are not encrypted, so this needs no password.
  const isUnsaved = (await read((files) => files.getAllKeys())).some((name) => name.startsWith(CLICK) || /^firm\/queue\/.*\.change$/.test(name));
  const warning = isUnsaved ? "Your last changes were NOT saved, and would be lost. The servers may then set off invoices that you have taken out.\n\n" : "";
  if (!confirm(`${warning}Remove your firm from this browser? You will need your recovery code to come back.`)) return;
  database.close();
  await done(indexedDB.deleteDatabase(database.name));
  location.reload();
}

/** Two tabs would overwrite each other's files, so the second waits. */
const onlyTab = () => new Promise((resolve) => navigator.locks.request("gridlock", () => new Promise(resolve)));

export async function start() {
  onDrop(refuseDrop);
  const unpacked = new Blob([compressed]).stream().pipeThrough(new DecompressionStream("gzip"));
  worker = new Worker(URL.createObjectURL(new Blob([workerScript], { type: "text/javascript" })));
  await run("start", await new Response(unpacked).arrayBuffer());
  const waiting = setTimeout(() => (fill($("alert"), "Gridlock is open in another tab. Close that one first.").hidden = false), 1000);
  await onlyTab();
  clearTimeout(waiting);
  $("alert").hidden = true;
  const opening = indexedDB.open("gridlock");
  opening.onupgradeneeded = () => opening.result.createObjectStore("files", { keyPath: "name" });
  database = await done(opening);
  for (const button of document.querySelectorAll(".forget")) Object.assign(button, { hidden: false, onclick: guarded(forget) });
  const stored = await read((files) => files.get(HEADER));
  if (stored) await complete($("unlock"), () => unlock(stored.salt));
  const header = stored ?? await join();
  if (header.owesTheCode) await showRecoveryCode(header);
  for (const { name, iv, bytes } of await read((files) => files.getAll(IDBKeyRange.bound(CLICK, `${CLICK}~`)))) {
    // Any local page may have put a record there.
    const click = await crypto.subtle.decrypt(cipher(name, iv), secret, bytes).catch(() => undefined);
    if (click) await ask("POST", "withdraw", "", click);
    await write([], [name]);
  }
}

export async function ask(method, path, name, body) {
  const bytes = new Uint8Array(await new Blob([body ?? ""]).arrayBuffer());
  // A long table is the firm's own export, and reading it twice would take seconds.
  const isALongTable = /\.csv$/i.test(name) && bytes.length > 1 << 20;
  if (method === "PUT" && ["file", "contacts"].includes(path) && !isALongTable) await run("try_reading", name, bytes);
  const click = path === "withdraw" && await toRecord(CLICK + crypto.randomUUID(), bytes);
  if (click) await write([click], []);
  return JSON.parse(await run("call", method, path, name, bytes).finally(() => keep().then(() => click && write([], [click.name]))));
}
