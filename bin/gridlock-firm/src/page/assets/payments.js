// What is left to pay of the bills that were taken out for that. Each sentence is the program's.

import { askAmount } from "./amount.js";
import { $, call, el, fill, guarded, link, quiet } from "./common.js";

/** @typedef {{message: string, has_figure: boolean, needs_amount: boolean, invoice: {number: string}}} Bill */
/** @typedef {{bills: Bill[], runs: number[], is_waiting: boolean}} Payments */

/**
 * @param {Payments} payments
 * @param {(how: string, what: unknown) => Promise<unknown>} queue
 */
export function showPayments({ bills, runs, is_waiting }, queue) {
  /** @param {Bill["invoice"]} invoice */
  const giveAmount = (invoice) => guarded(() => askAmount({
    title: `What do your accounts have as open on ${invoice.number}?`,
    hint: "The setoffs that you have not booked are taken off that.",
    action: "Say what is left",
    runs,
  }, (open, booked_through) => queue("pay", { invoice, open, booked_through })));
  /** @param {Bill} bill */
  const line = ({ message, has_figure, needs_amount, invoice }) => el("p", {},
    el("strong", { className: has_figure ? "good" : "bad" }, message), " ", needs_amount && link("Give its amount", giveAmount(invoice)));
  fill($("payments"), bills.map(line), is_waiting
    ? quiet("A run has closed. Keep this page open until it is published, or press “Pay” again later.")
    : link("Close these figures", guarded(() => call("DELETE", "payments", undefined)))).hidden = bills.length === 0;
}
