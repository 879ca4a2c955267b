// An accountant's page: all clients, and first those that need something.

import { $, bad, call, el, fill, guarded, link, plural, quiet } from "./common.js";
import { ask, start } from "./program.js";

/** @typedef {{code?: string, message: string}} Told */
/** @typedef {{name: string, id: string | null, book: string, is_busy: boolean, is_saved: boolean, closed_runs: number[], to_book: (Told & {run: number})[], to_bank: string | null, attention: Told[]}} Client */

const WHILE_BUSY_EVERY_MS = 200;
const LOOK_EVERY_MS = 300_000;
/** @type {Intl.DateTimeFormatOptions} */
const TIME = { weekday: "short", hour: "2-digit", minute: "2-digit" };

let shown = "";
/** @type {Client[]} */
let latest = [];
/**
 * The names of the clients for which what is booked and what to pay do not hold.
 * @type {Set<string>}
 */
const exceptions = new Set();

/** @param {string} name */
const exception = (name) => el("label", { className: "check quiet" }, el("input", {
  type: "checkbox", checked: exceptions.has(name), onchange: () => exceptions.delete(name) || exceptions.add(name),
}), "Only send its files");

/** @param {number} place */
const share = (place) => guarded(async () => void fill($("shared"), await call("POST", `share/${place}`, undefined)));

/** @type {(name: string, place: number, run: number) => (event: Event) => Promise<void>} */
const sayBooked = (name, place, run) => guarded(async () => {
  if (!confirm(`Does the export in the inbox of ${name} show all setoffs up to run ${run}? It is then sent as such.`)) return;
  await ask("POST", "send-watched", "", JSON.stringify(run), `${place}/`);
  await follow(call("POST", "look", undefined));
});

/** @param {Client & {place: number}} client */
function row({ name, id, place, book, is_busy, is_saved, closed_runs, to_book, to_bank, attention }) {
  const tone = is_busy ? "quiet" : !is_saved ? "bad" : closed_runs.length > 0 ? "" : "good";
  return el("tr", {},
    el("td", {}, el("a", { href: `${place}/`, target: "_blank" }, name), quiet(id), exception(name), link("Share its layouts and non-members", share(place))),
    el("td", { className: tone }, is_busy ? "Working…" : book, to_bank && quiet(`To give to the bank, once: ${to_bank}`)),
    el("td", {}, to_book.map(({ message, run }) => el("p", {}, message, " ", link("It is booked", sayBooked(name, place, run))))),
    el("td", {}, attention.map(({ message }) => bad(message))));
}

/** @param {Client[]} clients */
function show(clients) {
  // Redrawing what has not changed would take the focus from a link.
  if (shown === JSON.stringify(clients)) return;
  shown = JSON.stringify(clients);
  /** @param {Client} client */
  const urgency = ({ attention, to_book }) => 2 * Math.sign(attention.length) + Math.sign(to_book.length);
  fill($("rows"), clients.map((client, place) => ({ ...client, place })).sort((a, b) => urgency(b) - urgency(a)).map(row));
  const done = clients.filter((it) => !it.is_busy);
  const counts = {
    Saved: done.filter((it) => it.is_saved).length,
    "To book": done.filter((it) => it.to_book.length > 0).length,
    "Need attention": done.filter((it) => it.attention.length > 0).length,
  };
  fill($("summary"), el("strong", {}, plural(clients.length, "client")),
    Object.entries(counts).map(([title, count]) => ` · ${title}: ${count}`),
    done.length < clients.length && ` · Working on ${clients.length - done.length}`);
}

/** @param {Promise<Client[]>} asked */
async function follow(asked) {
  const clients = (latest = await asked);
  show(clients);
  if (!clients.some((it) => it.is_busy)) return void fill($("looked"), `Last look: ${new Date().toLocaleString("en-GB", TIME)}.`);
  await new Promise((resume) => setTimeout(resume, WHILE_BUSY_EVERY_MS));
  await follow(call("GET", "clients", undefined));
}

/** @param {string} task */
const begin = (task) => guarded(() => follow(call("POST", task, undefined)));

async function send() {
  const [booked, due] = ["booked", "due"].map((id) => /** @type {HTMLInputElement} */ ($(id)));
  if (latest.some((it) => it.is_busy) && booked.value + due.value !== "") throw new Error("Wait until all clients are done, and send again.");
  const orders = { booked_through: booked.value === "" ? null : Number(booked.value), pay_due_by: due.value || null, except: [...exceptions] };
  booked.value = due.value = "";
  await follow(call("POST", "send", orders));
}

function mayEmptyBooks() {
  const names = latest.filter((it) => !it.is_saved && it.attention.some(({ code }) => code === "empty_inbox")).map((it) => it.name);
  return names.length === 0 || confirm(`The inbox of ${names.join(", ")} is empty. Sending empties the book too, and its invoices will count as paid. Is nothing open?`);
}

await start();
$("look")?.addEventListener("click", begin("look"));
$("send")?.addEventListener("click", (event) => mayEmptyBooks() && guarded(send)(event));
setInterval(begin("look"), LOOK_EVERY_MS);
// A client's own page opens in another tab.
document.addEventListener("visibilitychange", () => document.hidden || begin("look")(null));
await begin("look")(null);
