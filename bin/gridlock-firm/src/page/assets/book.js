// The invoices in the book. Each row says what is left of it and what is not saved, and has what can be done with it.

import { askAmount } from "./amount.js";
import { $, bad, busy, call, el, fill, firm, guarded, link, plural, quiet, save } from "./common.js";
import { idOf, pagedList } from "./pages.js";
import { steadily } from "./pointer.js";

/**
 * @typedef {object} Row
 * @property {string} side
 * @property {string} counterparty
 * @property {string} name
 * @property {string} number
 * @property {string} amount What is left of it.
 * @property {boolean} may_be_less
 * @property {string} given
 * @property {string | null} pay_day
 * @property {string | null} last_day
 * @property {boolean} has_dropped_out
 * @property {string | null} why_no_part
 * @property {string | null} why
 * @property {string | null} payment
 * @property {number | null} payment_run
 * @property {"removal" | "change" | null} unsaved
 * @property {[run: number, amount: string | null][]} setoffs
 * @property {boolean} may_pay
 * @property {boolean} may_withdraw
 * @property {boolean} may_confirm
 * @property {boolean} asks_amount
 */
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
function named({ side, name, counterparty, number, given, unsaved, setoffs, payment }) {
  const runs = setoffs.map(([run, amount]) => (amount === null
    ? bad(`Run ${run} may have set it off. See its statement first.`)
    : quiet(`Run ${run} has set off ${amount} of ${given}.`)));
  return [side, [name || counterparty, unsaved && bad(UNSAVED[unsaved]), runs, payment && el("p", {}, payment)], number];
}

/** @param {Row} row */
const left = ({ amount, may_be_less }) => [may_be_less && quiet("at most"), amount];

/** @param {Row} row */
function takesPart({ last_day, has_dropped_out, why_no_part, why }) {
  if (why_no_part) return `No: ${why_no_part}`;
  if (last_day === null) return "No: it waits for newer files";
  return has_dropped_out ? "No longer" : ["Until ", el("time", {}, last_day), why && quiet(`But ${why}.`)];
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
  /** @type {(label: string, row: Row, action: () => Promise<unknown>) => HTMLElement} */
  const button = (label, row, action) => link(label, guarded(() => action().then(() => typedDays.delete(idOf(row)))));
  /** @param {Row} row */
  const takeOut = (row) => [
    row.may_pay && button("Pay", row, () => queue("pay", { invoice: row })),
    row.may_withdraw && [" ", button("Withdraw", row, () => queue("withdraw", row))],
  ];
  /** @param {Row} row */
  const confirmRow = (row) => (row.asks_amount
    ? askAmount({
      title: `What is open on ${row.number} with ${row.name || row.counterparty}?`,
      hint: `${row.payment_run === null ? "" : `Payment run ${row.payment_run} pays it. If the bank has not carried that out, cancel that run instead. `
      }At most ${row.amount} of it can be open. Take off all that was paid or credited. What you give can then be paid or set off.`,
      action: "Confirm as open",
    }, (open) => (fill($("run-outcome")), queue("confirm", [row, open])))
    : queue("confirm", [row, null]));
  /** @param {Row} row */
  const day = (row) => row.may_withdraw && payDay(row, queue);
  /** @param {Row} row */
  const compare = (row) => link("List for this firm", listFor(row.counterparty));
  const NAMED = ["Side", "Firm", "Number"];
  const stillOpen = pagedList(
    { list: "open", className: "invoices", title: "Still open", header: [...NAMED, "Will be paid on", "Takes part", "Take it out", "To compare", "Left"] },
    (/** @type {Row} */ it) => [...named(it), day(it), takesPart(it), takeOut(it), compare(it), left(it)]);
  const heldBack = pagedList(
    { list: "held_back", className: "invoices held-back", title: "Held back", header: [...NAMED, "Why", "Will be paid on", "Take it out", "If it is open", "Left"], open: true },
    (/** @type {Row} */ it) => [...named(it), [`${it.why}. `, compare(it)], day(it), takeOut(it), it.may_confirm && button("Confirm", it, () => confirmRow(it)), left(it)]);
  const setOff = pagedList(
    { list: "set_off", className: "invoices", title: "Set off in full, with nothing to pay", header: [...NAMED, "To compare", "Left"] },
    (/** @type {Row} */ it) => [...named(it), compare(it), left(it)]);
  fill($("open-invoices"), stillOpen.element);
  fill($("held-back"), heldBack.element);
  fill($("set-off"), setOff.element);

  return async () => {
    const { count, held_back, set_off, reasons, withdrawable, confirmable, listing, payables, receivables } = await busy("Reading your book…", call("GET", "book", undefined));
    await Promise.all([stillOpen.show(count), heldBack.show(held_back), setOff.show(set_off)]);
    const question = `Are all ${plural(confirmable, "invoice")} that wait for your word still open, for what is shown as left? They can then be set off.`;
    const lostMarks = reasons.includes("missing_marks") ? "First repeat every withdrawal and pay day, and add every credit note. " : "";
    steadily(() => {
      fill($("book-totals"), `You owe ${own.currency} ${payables}, and are owed ${own.currency} ${receivables}. `,
        el("span", { className: "quiet" }, "That is after setoffs and credits, and without what is withdrawn, paid or credited."));
      fill($("all-open"), count > 0 && "Give a firm its list, and it can drop that on its own page to see each difference. ",
        withdrawable > 0 && link("Withdraw all", guarded(() => withdrawAll(withdrawable))));
      fill($("all-held-back"), (confirmable > 1 || lostMarks !== "") && link("Confirm all that wait", guarded(() => confirm(lostMarks + question) && queue("confirm-listed", listing))));
    });
    $("saved")?.toggleAttribute("hidden", count + held_back + set_off === 0);
  };
}
