// The program behind the page is inside it, as WebAssembly. The firm's files are kept in the browser's own database.

import { $, el, fill, genuine, guarded, quiet, save } from "./common.js";
import * as wasm from "./gridlock_firm.js";
import compressed from "./gridlock_firm_bg.wasm.gz";

/** Against guessing a password, as OWASP advises for PBKDF2 with SHA-256. */
const ITERATIONS = 600_000;
/** The one record that is never encrypted. It is absent until a firm has been set up. */
const HEADER = "header";
/** The record that names the present version of every file, so that none can be deleted or put back alone. */
const INDEX = "index";
/** No two of these look alike. Twenty of them are 100 bits. */
const SYMBOLS = "abcdefghijkmnpqrstuvwxyz23456789";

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
  return symbols.join("").match(/.{4}/g).join("-");
}

async function toRecord(name, bytes) {
  const iv = crypto.getRandomValues(new Uint8Array(12));
  return { name, iv, bytes: await crypto.subtle.encrypt(cipher(name, iv), secret, bytes) };
}

/** Stores what the program has written, in order. Once that has failed, it always does. */
function keep(...more) {
  const changed = wasm.changed_files().map((name) => [name, wasm.file(name)]);
  const removed = changed.filter(([, bytes]) => bytes === undefined).map(([name]) => name);
  const records = Promise.all(changed.filter(([, bytes]) => bytes !== undefined).map(([name, bytes]) => toRecord(name, bytes)));
  return (keeping = keeping.then(async () => {
    const files = await records;
    for (const { name, iv } of files) versions[name] = iv.join();
    for (const name of removed) delete versions[name];
    if (changed.length > 0) await write([...files, await toRecord(INDEX, bytesOf(JSON.stringify(versions))), ...more], removed);
    wasm.note_kept();
  }));
}

async function restore(password, salt) {
  const records = new Map((await read((files) => files.getAll())).map((record) => [record.name, record]));
  const open = async ({ name, iv, bytes }) => new Uint8Array(await crypto.subtle.decrypt(cipher(name, iv), secret, bytes));
  try {
    secret = await secretFrom(password.trim(), salt);
    versions = JSON.parse(new TextDecoder().decode(await open(records.get(INDEX))));
  } catch {
    throw new Error("That is not the password.");
  }
  try {
    for (const [name, version] of Object.entries(versions)) {
      wasm.restore_file(name, await open({ name, iv: Uint8Array.from(version.split(",")), bytes: records.get(name).bytes }));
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

async function join() {
  const charter = () => $("charter").files[0].text();
  $("charter").onchange = guarded(async () => {
    fill($("charter-facts"));
    const { name, digest, modes } = JSON.parse(wasm.describe_charter(await charter()));
    fill($("charter-facts"), el("strong", {}, name), quiet("Compare this fingerprint with the one that the cooperative publishes:"),
      el("p", { className: "code" }, digest), modes.split("\n").map((line) => quiet(line)));
  });
  $("notice-file").onchange = guarded(async () => {
    fill($("checked-notice"));
    if ($("charter").files.length === 0) throw new Error("Choose the cooperative's file first.");
    const bytes = new Uint8Array(await $("notice-file").files[0].arrayBuffer());
    fill($("checked-notice"), genuine(wasm.verify_notice(await charter(), bytes)));
  });
  $("own-id").oninput = () => ($("mistyped").hidden = !wasm.is_mistyped($("own-id").value));
  const password = ($("new-password").value = drawPassword());
  const given = () => $("old-code").value.trim() || undefined;
  const code = await complete($("join"), async () => wasm.set_up(await charter(), $("own-id").value, given()));
  if (!given()) {
    fill($("code"), code);
    fill($("code-owner"), $("own-id").value);
    $("print-code").onclick = () => print();
    $("save-code").onclick = () => save("gridlock-recovery-code.txt", "text/plain", `${code}\n`);
    await complete($("recovery"), async () => {});
    fill($("code"));
  }
  const salt = crypto.getRandomValues(new Uint8Array(16));
  secret = await secretFrom(password, salt);
  $("join").reset();
  // Files under an earlier password would make this one look wrong.
  await done(database.transaction("files", "readwrite").objectStore("files").clear());
  await keep({ name: HEADER, salt });
  navigator.storage?.persist?.();
}

async function unlock(salt) {
  await restore($("password").value, salt);
  $("unlock").reset();
}

async function forget() {
  if (!confirm("Remove your firm from this browser? You will need your recovery code to come back.")) return;
  database.close();
  await done(indexedDB.deleteDatabase(database.name));
  location.reload();
}

/** Two tabs would overwrite each other's files, so the second waits. */
const onlyTab = () => new Promise((resolve) => navigator.locks.request("gridlock", () => new Promise(resolve)));

export async function start() {
  const unpacked = new Blob([compressed]).stream().pipeThrough(new DecompressionStream("gzip"));
  await wasm.default({ module_or_path: await new Response(unpacked).arrayBuffer() });
  const waiting = setTimeout(() => (fill($("alert"), "Gridlock is open in another tab. Close that one first.").hidden = false), 1000);
  await onlyTab();
  clearTimeout(waiting);
  $("alert").hidden = true;
  const opening = indexedDB.open("gridlock");
  opening.onupgradeneeded = () => opening.result.createObjectStore("files", { keyPath: "name" });
  database = await done(opening);
  for (const button of document.querySelectorAll(".forget")) Object.assign(button, { hidden: false, onclick: guarded(forget) });
  const header = await read((files) => files.get(HEADER));
  await (header ? complete($("unlock"), () => unlock(header.salt)) : join());
}

export async function ask(method, path, name, body) {
  const bytes = new Uint8Array(await new Blob([body ?? ""]).arrayBuffer());
  return JSON.parse(await wasm.call(method, path, name, bytes).finally(keep));
}
