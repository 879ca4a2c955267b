// The invoices in the book. Each row says what is not saved of it, and can be withdrawn or given a pay day.

import { $, bad, busy, call, el, fill, firm, guarded, link, save } from "./common.js";
import { idOf, pagedList } from "./pages.js";
import { steadily } from "./pointer.js";

/**
 * @typedef {object} Row
 * @property {string} side
 * @property {string} counterparty
 * @property {string} name
 * @property {string} number
 * @property {string} amount
 * @property {string | null} pay_day
 * @property {"removal" | "change" | null} unsaved
 * @property {[run: number, amount: string | null][]} setoffs
 */
/** @typedef {Row & {last_day: string | null, has_dropped_out: boolean, why_no_part: string | null}} OpenRow */
/** @typedef {Row & {why: string, may_undo: boolean, may_withdraw: boolean}} HeldRow */
/** @typedef {{queue: (how: string, what: unknown) => Promise<unknown>, withdrawAll: (count: number) => Promise<void>}} Actions */

const own = /** @type {{id: string, currency: string}} */ (firm);
const UNSAVED = { removal: "Not saved yet: it is still in the servers' book.", change: "Not saved yet." };

/**
 * Pay days that were typed and not yet set, by invoice.
 * @type {Map<string, {number: string, day: string}>}
 */
const typedDays = new Map();

export const unsetPayDays = () => [...typedDays.values()].map(({ number }) => `The pay day that you typed for ${number} is not set.`);

/** @param {Row} row */
function named({ side, name, counterparty, number, unsaved, setoffs }) {
  const runs = setoffs.map(([run, amount]) => (amount === null
    ? bad(`Run ${run} may have set it off. See its statement first.`)
    : el("p", { className: "quiet" }, `Run ${run} has set off ${amount}.`)));
  return [side, [name || counterparty, unsaved && bad(UNSAVED[unsaved]), runs], number];
}

/** @param {OpenRow} row */
function takesPart({ last_day, has_dropped_out, why_no_part }) {
  if (why_no_part) return `No: ${why_no_part}`;
  if (last_day === null) return "No: it waits for newer files";
  return has_dropped_out ? "No longer" : ["Until ", el("time", {}, last_day)];
}

/** @param {string} id */
const listFor = (id) => guarded(async () => {
  save(`invoices-${own.id}-${id}.json`, "application/json", JSON.stringify(await busy("Making the list…", call("GET", "list", undefined, id))));
});

/**
 * A date is typed digit by digit, so it is sent only on a press or on Enter.
 * @param {Row} row
 * @param {Actions["queue"]} queue
 */
function payDay(row, queue) {
  const id = idOf(row);
  const given = row.pay_day ?? "";
  const confirmDay = guarded(async () => {
    if (!day.validity.valid) throw new Error(`Type the whole pay day of ${row.number}, with four digits for the year.`);
    await queue("pay-day", [row, day.value || null]);
    typedDays.delete(id);
  });
  const set = link("Set", confirmDay);
  const noteTyping = () => {
    set.hidden = day.value === given && day.validity.valid;
    if (set.hidden) typedDays.delete(id);
    else typedDays.set(id, { number: row.number, day: day.value });
  };
  const day = el("input", {
    type: "date", value: typedDays.get(id)?.day || given, min: "2000-01-01", max: "9999-12-31", ariaLabel: `Pay day of ${row.number}`,
    oninput: noteTyping,
    onkeydown: (/** @type {KeyboardEvent} */ event) => void (event.key === "Enter" && confirmDay(event)),
  });
  noteTyping();
  return [day, " ", set];
}

/**
 * Puts the lists on the page, and gives what draws them anew.
 * @param {Actions} actions
 */
export function bookLists({ queue, withdrawAll }) {
  /** @type {(label: string, how: string, row: Row) => HTMLElement} */
  const edit = (label, how, row) => link(label, guarded(() => queue(how, row).then(() => typedDays.delete(idOf(row)))));
  /** @type {(row: Row) => unknown[]} */
  const marks = (row) => (row.unsaved === "removal" ? ["", ""] : [payDay(row, queue), edit("Withdraw", "withdraw", row)]);
  const stillOpen = pagedList(
    { list: "open", className: "invoices", title: "Still open", header: ["Side", "Firm", "Number", "Will be paid on", "Takes part", "If it was paid", "To compare", "Open"] },
    (/** @type {OpenRow} */ it) => [...named(it), ...marks(it).toSpliced(1, 0, takesPart(it)), link("List for this firm", listFor(it.counterparty)), it.amount]);
  const heldBack = pagedList(
    { list: "held_back", className: "invoices held-back", title: "Held back", header: ["Side", "Firm", "Number", "Why", "Will be paid on", "If it was paid", "If it is open", "Amount"], open: true },
    (/** @type {HeldRow} */ it) => [...named(it), `${it.why}.`, ...(it.may_withdraw ? marks(it) : ["", ""]), it.may_undo && edit("Undo", "undo", it), it.amount]);
  fill($("open-invoices"), stillOpen.element);
  fill($("held-back"), heldBack.element);

  return async () => {
    const { count, held_back, reasons, withdrawable, undoable, listing, payables, receivables } = await busy("Reading your book…", call("GET", "book", undefined));
    await Promise.all([stillOpen.show(count), heldBack.show(held_back)]);
    fill($("book-totals"), `You owe ${own.currency} ${payables}, and are owed ${own.currency} ${receivables}${held_back > 0 ? ", without what is held back" : ""}.`);
    steadily(() => fill($("all-open"), count > 0 && "Give a firm its list, and it can drop that on its own page to see each difference. ",
      withdrawable > 0 && link("Withdraw all", guarded(() => withdrawAll(withdrawable)))));
    const [undo, question] = reasons.includes("missing_marks")
      ? ["Put the rest back", "Have you repeated every withdrawal and pay day, and added every credit note?"]
      : ["Undo all", "Are all of them still open?"];
    fill($("all-held-back"), undoable > 1 && link(undo, guarded(() => confirm(question) && queue("undo-listed", listing))));
    $("saved")?.toggleAttribute("hidden", count + held_back === 0);
  };
}
