// The question what is open on one invoice.

import { $, fill, guarded, option } from "./common.js";

/**
 * There is no default answer, and without runs no question.
 * @param {HTMLSelectElement} booked
 * @param {number[]} runs
 */
export function askWhatIsBooked(booked, runs) {
  fill(booked, option("", "Please choose"), runs.toReversed().map((run) => option(run, `Those up to run ${run}`)), runs.length > 0 && option(runs[0] - 1, `None from run ${runs[0]} on`));
  booked.required = runs.length > 0;
  booked.parentElement?.toggleAttribute("hidden", runs.length === 0);
}

/**
 * The dialog stays until `use` has succeeded, and shows why it has not.
 * @param {{title: string, hint: string, action: string, runs?: number[]}} question With runs, it also asks which are booked.
 * @param {(amount: string, bookedThrough: number | null) => Promise<unknown>} use
 */
export async function askAmount({ title, hint, action, runs = [] }, use) {
  const dialog = /** @type {HTMLDialogElement} */ ($("amount"));
  const form = /** @type {HTMLFormElement} */ ($("amount-form"));
  const amount = /** @type {HTMLInputElement} */ ($("amount-open"));
  const booked = /** @type {HTMLSelectElement} */ ($("amount-booked"));
  const alert = /** @type {HTMLElement} */ ($("amount-alert"));
  fill($("amount-title"), title);
  fill($("amount-hint"), hint);
  fill($("amount-action"), action);
  askWhatIsBooked(booked, runs);
  form.reset();
  alert.hidden = true;
  form.onsubmit = guarded(async () => {
    await use(amount.value.trim(), booked.value === "" ? null : Number(booked.value));
    dialog.close();
  }, alert);
  /** @type {HTMLElement} */ ($("amount-cancel")).onclick = () => dialog.close();
  dialog.showModal();
}
