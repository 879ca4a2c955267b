// The bar at the foot of the window, which says what is saved and what is not. It shows only what the program says.

import { $, bad, call, el, fill, firm, guarded, link } from "./common.js";

/**
 * @typedef {object} Progress
 * @property {boolean} is_sending
 * @property {boolean} is_stuck
 * @property {number} turn
 * @property {string[]} changes
 * @property {number[]} receipts
 * @property {string[]} remarks
 * @property {string[]} held_back
 * @property {{saved: number} | {failed: string} | null} outcome
 */
/**
 * @typedef {object} Standing
 * @property {Progress} progress
 * @property {boolean} is_unsaved
 * @property {boolean} is_restored
 * @property {string[]} closed_runs
 * @property {string[]} setoffs
 * @property {{bills: unknown[]}} payments
 * @property {{message: string}[]} refunds
 * @property {{message: string, news: unknown}[]} news
 */

/**
 * The turn of a success that is no longer shown.
 * @type {number | undefined}
 */
let closedTurn;
/**
 * The warnings of setoffs that the user has closed. They return with the next start, until their run is booked.
 * @type {string[]}
 */
let closedSetoffs = [];
let shown = "";

/** @type {(className: string, text: string) => HTMLElement} */
const strong = (className, text) => el("strong", { className }, text);

/** @param {Progress} progress */
export const hasSucceeded = ({ outcome }) => outcome !== null && "saved" in outcome;

/** @param {Progress} progress */
export function closeSuccess(progress) {
  if (hasSucceeded(progress)) closedTurn = progress.turn;
}

/** @param {Progress} progress */
function verdictOn({ outcome, receipts, changes }) {
  const what = changes.length > 0 && `That is ${new Intl.ListFormat("en-GB").format(new Set(changes))}. `;
  if (outcome === null) return [strong("bad", `Not saved yet: ${receipts.length} of the 5 receipts needed. `), what];
  if ("failed" in outcome) return [strong("bad", "Not saved. "), outcome.failed];
  return [strong("good", `Saved for run ${outcome.saved}. `), what, "Five receipts are enough: the book now survives the loss of any two servers."];
}

/** @param {Progress} progress */
function receiptsOf({ receipts }) {
  const { operators } = /** @type {{operators: string[]}} */ (firm);
  return el("ul", { className: "receipts" }, operators.map((name, i) => {
    const isSigned = receipts.includes(i + 1);
    return el("li", { className: isSigned ? "signed" : "", title: isSigned ? "Receipt held" : "No receipt" }, name);
  }));
}

/**
 * @param {Standing} standing
 * @param {string[]} unsent Sentences on what is only on this page so far.
 */
export function showBar(standing, unsent) {
  const { progress, is_unsaved, closed_runs, setoffs, refunds, news, payments } = standing;
  const warnings = [...setoffs, ...refunds.map((it) => it.message)];
  if (is_unsaved || standing.is_restored || (shown === "" && warnings.length + progress.remarks.length === 0)) closeSuccess(progress);
  // Redrawing what has not changed would take the focus from a link.
  const state = JSON.stringify([progress, is_unsaved, warnings, closed_runs, news, unsent, closedTurn, closedSetoffs, payments.bills.length]);
  if (shown === state) return;
  shown = state;

  const isOver = progress.turn === closedTurn || (progress.is_stuck && !is_unsaved);
  const isShown = progress.is_sending || (progress.outcome !== null && !isOver);
  const close = link("Close", () => {
    closeSuccess(progress);
    closedSetoffs = setoffs;
    showBar(standing, unsent);
  });
  const isWarning = setoffs.some((it) => !closedSetoffs.includes(it));
  fill($("progress"), isShown ? [
    el("div", {}, el("p", {}, verdictOn(progress), " ", hasSucceeded(progress) && close),
      [...unsent, ...warnings, ...closed_runs, ...progress.remarks].map(bad),
      progress.held_back.map((why) => el("p", {}, strong("bad", "Held back: "), `${why}.`))),
    receiptsOf(progress),
  ] : isWarning && el("div", {}, setoffs.map(bad), close)).hidden = !isShown && !isWarning;
  $("unsaved")?.toggleAttribute("hidden", !is_unsaved || progress.is_sending);
  fill($("news"), news.map((it) => el("p", { className: "banner error" },
    it.message, " ", link("I have read this", guarded(() => call("POST", "read", it.news))))));
  $("bar")?.toggleAttribute("hidden", !isShown && !isWarning && !is_unsaved && news.length + payments.bills.length === 0);
}
