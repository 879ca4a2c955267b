// The list of statements, and of each the notices and the invoices that did not match.

import { $, bad, call, el, fill, firm, guarded, link, plural, quiet, save } from "./common.js";
import { list } from "./review.js";

export function statementRow({ run, summed_from, incomplete, date, setoff, unmatched, unknown }) {
  const isOfSeveral = summed_from !== null && summed_from < run;
  const name = isOfSeveral ? `statement-${summed_from}-to-${run}` : `statement-${run}`;
  // Other firms choose names that are in it, so it is never shown as HTML beside the firm's key.
  const download = (format, type) => guarded(async () => save(`${name}.${format}`, type, await call("GET", "statement", undefined, `${run}.${format}`)));
  const details = guarded(() => showDetails(run, date, unmatched, unknown));
  return el("li", {},
    el("p", {}, el("strong", {}, `${firm.currency} ${setoff}`), " set off"),
    quiet(isOfSeveral ? `Runs ${summed_from} to ${run}` : `Run ${run}`, ` · ${date}`),
    incomplete && bad("This sum may be incomplete. Read it before you book it."),
    summed_from !== null && bad("It is a sum. Leave out any of its setoffs that you have booked already."),
    el("p", { className: "downloads" },
      link("Read or print", download("html", "text/html")), link("CSV to book", download("csv", "text/csv")), link("JSON", download("json", "application/json")),
      summed_from === null && link("camt.053", download("xml", "application/xml")),
      summed_from === null && link("OFX", download("ofx", "application/x-ofx")),
      setoff !== "0.00" && link("Notices", details),
      unmatched > 0 && link(`${plural(unmatched, "invoice")} did not match`, details),
      unknown > 0 && link(`Not known for ${plural(unknown, "invoice")}`, details)));
}

/** A link for each month of these statements. */
export function monthLinks(statements) {
  const download = (month) => guarded(async () => save(`setoffs-${month}.csv`, "text/csv", await call("GET", "month", undefined, month)));
  return [...new Set(statements.map(({ date }) => date.slice(0, 7)))].map((month) => link(`All of ${month}`, download(month)));
}

async function showDetails(run, date, unmatchedCount, unknownCount) {
  const { partners, unmatched, unknown } = await call("GET", "details", undefined, `${run}`);
  const notice = (id) => guarded(async () => save(`notice-${firm.id}-${id}-${run}.txt`, "text/plain", await call("POST", "notice", [run, id])));
  const rows = Object.entries(partners).map(([id, name]) => [name, link("Save the notice", notice(id))]);
  fill($("details"), el("h2", {}, `Run ${run}, of ${date}`),
    list("invoices", "Did not match", unmatchedCount, ["Side", "Firm", "Number", "Why", "Open"], unmatched, true),
    list("invoices", "Not known whether they matched", unknownCount, ["Side", "Firm", "Number", "Why", "Open"], unknown, true),
    unmatchedCount + unknownCount > unmatched.length + unknown.length && quiet("The statement has them all, under “Read or print”."),
    list("invoices", "Notices of setoff", rows.length, null, rows, true),
    rows.length > 0 && quiet("A notice shows your setoffs with one firm, and no others. Anybody can check it against the cooperative's file.")).hidden = false;
  $("details").scrollIntoView({ block: "nearest" });
}
