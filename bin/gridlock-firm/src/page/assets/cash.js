// A deposit with a fund. Only a firm that has one sees this, or one that has come by a link that ends in #cash.

import { $, call, fill, firm, guarded } from "./common.js";

const field = (/** @type {string} */ name) => /** @type {HTMLInputElement} */ ($(`cash-${name}`));
const section = /** @type {HTMLElement} */ ($("cash"));
const alert = /** @type {HTMLElement} */ ($("cash-alert"));

/**
 * Gives what brings it up to date.
 * @param {(how: string, what: unknown) => Promise<unknown>} queue
 */
export function deposit(queue) {
  const show = async () => {
    if (location.hash === "#cash" || /** @type {{has_a_deposit?: boolean}} */ (firm).has_a_deposit) section.hidden = false;
    if (section.hidden) return;
    const { cash, text } = await call("GET", "cash", undefined);
    fill($("cash-standing"), text);
    field("fund").defaultValue = cash?.fund ?? "";
    field("limit").defaultValue = cash ? (cash.accept_up_to_cents / 100).toFixed(2) : "";
    $("cash-joined")?.toggleAttribute("hidden", !cash);
  };
  for (const button of ["join", "pay-in", "pay-out", "leave"]) {
    field(button).onclick = guarded(async () => {
      const [fund, limit, balance, amount] = ["fund", "limit", "balance", "amount"].map((it) => field(it).value);
      field(button).disabled = true;
      await queue("cash", { button, fund, limit, balance, amount }).finally(() => (field(button).disabled = false));
      field("balance").value = field("amount").value = "";
    }, alert);
  }
  field("renew").onclick = guarded(() => queue("send-again", undefined), alert);
  const showOrSayWhyNot = () => show().catch((error) => (fill(alert, error.message).hidden = false));
  addEventListener("hashchange", showOrSayWhyNot);
  return showOrSayWhyNot;
}
