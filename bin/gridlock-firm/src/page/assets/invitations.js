// Whom to invite.

import { $, busy, call, fill, link, quiet, save } from "./common.js";
import { list } from "./review.js";

/** @typedef {{name: string, amounts: string[], invitation: string}} Partner */

const HEADER = ["", "Firm", "You owe", "You are owed", "Between you", "Via circles"];

/** @param {Partner} partner */
function cells({ name, amounts, invitation }) {
  const file = `invitation-${name.replace(/[^\p{L}\p{N}]+/gu, "-").slice(0, 40)}.txt`;
  return [link("Save an invitation", () => save(file, "text/plain", invitation)), name, ...amounts];
}

export async function showInvitations() {
  /** @type {{count: number, first: Partner[], notes: string[], are_outsiders: boolean}} */
  const { count, first, notes, are_outsiders } = await busy("Ranking your partners…", call("GET", "invitations", undefined));
  const title = are_outsiders ? "Not members yet" : "Partners that may not be members yet";
  fill($("invitations"), list("invoices partners", title, count, HEADER, first.map(cells), true),
    count > 0 && quiet("“Between you” is set off each way as soon as that firm joins. “Via circles” is the most of both debts that could be."),
    notes.map((note) => quiet(note))).scrollIntoView({ block: "nearest" });
}
