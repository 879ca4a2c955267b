// The form for a payment run. The program makes the file, and says what is left out of it.

import { askWhatIsBooked } from "./amount.js";
import { $, busy, call, el, fill, guarded, link, plural, save } from "./common.js";

/** @typedef {{number: number, date: string, bills: number, sum: string?, due_by: string?}} Made */

const field = (/** @type {string} */ id) => /** @type {HTMLInputElement} */ ($(id));
const alert = /** @type {HTMLElement} */ ($("run-alert"));

/**
 * The payees of the last proposal that may be members.
 * @type {{name: string, id: HTMLInputElement, outsider: HTMLInputElement}[]}
 */
let asked = [];

/** @param {string[]} names */
function askWhoTheyAre(names) {
  asked = names.map((name) => ({ name, id: el("input", { type: "text", ariaLabel: `VAT number of ${name}` }), outsider: el("input", { type: "checkbox" }) }));
  fill($("run-payees"), names.length > 0 && el("p", { className: "bad" }, "Nothing was taken out. Say once who these payees are, and ask again."),
    asked.map(({ name, id, outsider }) => el("p", { className: "action" }, name, id, el("label", { className: "check" }, outsider, "Not a member"))));
}

/**
 * The transfers of the chosen proposal that may have been paid already.
 * @type {{number: number, box: HTMLInputElement}[]}
 */
let repeats = [];

/** @param {{number: number, message: string}[]} transfers */
function askWhichAreMeant(transfers) {
  repeats = transfers.map(({ number }) => ({ number, box: el("input", { type: "checkbox" }) }));
  fill($("run-repeats"), transfers.length > 0 && el("p", { className: "bad" }, "Nothing was taken out. Tick those that are to be paid all the same, and ask again."),
    transfers.map(({ message }, place) => el("p", {}, el("label", { className: "check" }, repeats[place].box, message))));
}

/**
 * The run whose file is on offer.
 * @type {number?}
 */
let shownRun = null;

async function makeTheFile() {
  const [given] = field("run-file").files ?? [];
  const [dueBy, booked, format, from, newAccount] = ["due", "booked", "format", "from", "new"].map((it) => field(`run-${it}`).value.trim());
  if ((given === undefined) === (dueBy === "")) throw new Error("Choose either a file or a day.");
  const answers = asked.filter(({ id, outsider }) => outsider.checked || id.value.trim() !== "");
  if (answers.length > 0) await call("POST", "contacts", answers.map(({ name, id, outsider }) => [name, outsider.checked ? null : id.value]));
  const order = {
    file_name: given?.name ?? null,
    due_by: dueBy || null,
    booked_through: booked === "" ? null : Number(booked),
    is_csv: format === "csv",
    from: from || null,
    new_accounts: newAccount === "" ? [] : [newAccount],
    again: repeats.length === 0 ? null : repeats.filter((it) => it.box.checked).map((it) => it.number).join() || "none",
  };
  const { file, sentences, payment_run, why_no_file, unknown_payees, repeated_transfers } = await busy("Taking the bills out…", call("POST", "payment-run", given ?? null, JSON.stringify(order)));
  askWhoTheyAre(unknown_payees ?? []);
  askWhichAreMeant(repeated_transfers ?? []);
  if (unknown_payees || repeated_transfers) return;
  shownRun = payment_run;
  const download = guarded(async () => {
    await call("POST", "save-payment-run", payment_run);
    save(`payment-run-${payment_run}.${format}`, format === "csv" ? "text/csv" : "application/xml", file);
  }, alert);
  fill($("run-outcome"), sentences.map((/** @type {string} */ it) => el("p", {}, it)),
    el("p", {}, file === null ? why_no_file : [link("Save the file", download), ". Give it to the bank once, and pay nothing else on these bills."]));
  /** @type {HTMLFormElement} */ ($("payment-run")).reset();
}

/**
 * Gives what brings the form up to date.
 * @param {(how: string, what: unknown) => Promise<unknown>} queue
 */
export function paymentRuns(queue) {
  const booked = /** @type {HTMLSelectElement} */ ($("run-booked"));
  /** @param {number} number */
  const cancel = (number) => guarded(async () => {
    if (!confirm(`Has the bank carried out nothing of payment run ${number}, and will it never get that file? Its bills can then be paid or set off again.`)) return;
    fill($("run-outcome"));
    await queue("cancel-payment-run", number);
  }, alert);
  /** @param {string} day */
  const askAgain = (day) => () => {
    field("run-file").value = "";
    field("run-due").value = day;
    /** @type {HTMLFormElement} */ ($("payment-run")).requestSubmit();
  };
  const show = async () => {
    if (!$("payment-runs")?.hasAttribute("open")) return;
    const { made, runs, from } = await call("GET", "payment-runs", undefined);
    if (booked.dataset.runs !== `${runs}`) askWhatIsBooked(booked, runs);
    booked.dataset.runs = `${runs}`;
    field("run-from").defaultValue = from ?? "";
    if (shownRun !== null && !made.some((/** @type {Made} */ it) => it.number === shownRun)) fill($("run-outcome"));
    fill($("runs-made"), made.map((/** @type {Made} */ { number, date, bills, sum, due_by }) => el("li", {},
      `Payment run ${number} of ${date}, with ${plural(bills, "bill")}${due_by ? ` due by ${due_by}` : ""}${sum ? `, on which it pays ${sum}` : ""}. `, link("The bank has refused it", cancel(number)),
      due_by !== null && [". ", link("Get its file again", askAgain(due_by))])));
  };
  field("run-file").addEventListener("change", () => askWhichAreMeant([]));
  $("payment-runs")?.addEventListener("toggle", guarded(show, alert));
  $("payment-run")?.addEventListener("submit", guarded(async () => {
    fill($("run-outcome"));
    shownRun = null;
    field("run-button").disabled = true;
    await makeTheFile().finally(() => (field("run-button").disabled = false));
    await show();
  }, alert));
  return show;
}
