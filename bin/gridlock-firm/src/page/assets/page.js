// Step 3, sending, and the column that shows where the firm stands.

import { $, bad, busy, call, el, fill, firm, guarded, isCharter, link, onDrop, option, plural, quiet, save, takeChosen } from "./common.js";
import { showInvitations } from "./invitations.js";
import { pagedList } from "./pages.js";
import { start } from "./program.js";
import { add, change, compareLists, reviews } from "./review.js";
import { statementRow } from "./statements.js";

const STANDING_EVERY_MS = 3000;
const RECEIPTS_EVERY_MS = 100;
const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

let review;
let isSending = false;
let shownOverview;
let shownRuns;
let shownAmendments;
/** By run. */
let statements = new Map();
const shownChoices = new Map();
/** Pay days that were typed and not yet set, by invoice. */
const typedDays = new Map();

function showSendForm() {
  if (!review) return;
  const [count, errors] = [review.payables.count + review.receivables.count, review.findings.error.count];
  $("sending").hidden = review.files.length === 0;
  $("despite-question").hidden = errors === 0;
  fill($("despite").nextElementSibling, `Send anyway, with ${plural(errors, "thing")} still to put right`);
  fill($("send-button"), count === 0 && errors === 0 ? "Send an empty book" : `Send ${plural(count, "invoice")}`);
  $("send-button").disabled = isSending || (errors > 0 && (count === 0 || !$("despite").checked));
}

function nameOfRun(run) {
  const statement = statements.get(run);
  return statement ? `run ${run} (${statement.date}, ${firm.currency} ${statement.setoff})` : `run ${run}`;
}

/** There is no default answer, since a wrong guess could set an invoice off twice. */
function showBookedQuestion(runs) {
  if (`${runs.map(nameOfRun)}` === $("booked").dataset.runs && $("booked").dataset.revision === `${review.revision}`) return;
  Object.assign($("booked").dataset, { runs: `${runs.map(nameOfRun)}`, revision: review.revision });
  $("booked").required = runs.length > 0;
  $("booked-question").hidden = runs.length === 0;
  fill($("booked"), option("", "Please choose"),
    runs.toReversed().map((run, i) => option(run, i === 0 ? `All of them, up to ${nameOfRun(run)}` : `Up to ${nameOfRun(run)}`)),
    option(0, `None from ${nameOfRun(runs[0])} on`));
}

const send = () => saveBook("send", () => ({
  revision: review.revision,
  despite_errors: $("despite").checked,
  as_stated: $("stated").checked,
  hide_partners: $("hide").checked,
  booked_through: $("booked").value === "" ? null : Number($("booked").value),
}));

/**
 * Returns whether the change is saved. An order that is read from the form comes as a function, since the form is first
 * brought up to date.
 */
const saveBook = (how, order) => busy("Scrambling and sending your book…", sendAndFollow(how, order));

async function sendAndFollow(how, order) {
  let progress;
  isSending = true;
  showSendForm();
  $("progress").hidden = true;
  try {
    await showFirm();
    const isUnderWay = (await call("POST", how, typeof order === "function" ? order() : order)) !== false;
    while (isUnderWay && !showProgress((progress = await call("GET", "progress")))) await pause(RECEIPTS_EVERY_MS);
  } finally {
    isSending = false;
    showSendForm();
  }
  showAfterSending();
  return progress === undefined || "saved" in progress.outcome;
}

/** Without the servers this takes long, and the outcome must not wait for it. */
const showAfterSending = guarded(async () => {
  await showFirm();
  await change("GET", "review");
  await showOverview();
  await compareLists();
});

/** Returns whether it is over. */
function showProgress({ receipts, held_back, warnings, may_confirm, outcome }) {
  const servers = firm.operators.map((name, i) => {
    const isSigned = receipts.includes(i + 1);
    return el("li", { className: isSigned ? "signed" : "", title: isSigned ? "Receipt held" : "No receipt" }, name);
  });
  const strong = (className, text) => el("strong", { className }, text);
  const verdict = outcome === null ? [`Not saved yet: ${receipts.length} of the 5 receipts needed.`]
    : "failed" in outcome ? [strong("bad", "Not saved. "), outcome.failed]
    : [strong("good", `Saved for run ${outcome.saved}. `), "Five receipts are enough: the book now survives the loss of any two servers."];
  fill($("progress"), el("ul", { className: "receipts" }, servers), el("p", {}, verdict), warnings.map(bad),
    held_back.map((why) => el("p", {}, strong("bad", "Held back: "), `${why}.`))).hidden = false;
  if (outcome !== null) {
    $("stated").checked = false;
    $("stated-question").hidden = !may_confirm;
  }
  return outcome !== null;
}

function timeLeft(until) {
  const minutes = Math.max(0, Math.floor((until - Date.now()) / 60000));
  return minutes >= 2880 ? plural(Math.floor(minutes / 1440), "day") : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

function cutoffView({ servers_up, open_run, next_cutoff, earlier_mode, running }) {
  if (open_run === null) return el("p", { className: "bad" }, servers_up === 0 ? "The servers cannot be reached. Still trying." : `${servers_up} of 7 servers answer, and no three agree on the cutoff. Still trying.`);
  const at = next_cutoff && new Date(next_cutoff);
  const format = { weekday: "short", day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", timeZoneName: "short" };
  return [
    el("p", { className: "figure" }, at ? at.toLocaleString("en-GB", format) : "On request"),
    quiet(at && at <= Date.now() ? `Run ${open_run} is about to close. A book sent now is for the next.`
      : at ? `Run ${open_run} closes in ${timeLeft(at)}.` : `The operators decide when run ${open_run} closes.`),
    earlier_mode && quiet(earlier_mode),
    quiet(`${servers_up} of 7 servers answer.`, servers_up < 5 && " Saving and clearing wait for five."),
    running && [quiet(`Run ${running.run} is being cleared.`), el("progress", { value: running.progress, ariaLabel: "Progress of the run" })],
  ];
}

function bookView({ book, is_unsaved: isUnsaved, is_from_elsewhere }) {
  if (is_from_elsewhere) return quiet("Your newest book was sent from another computer, or before you set this one up.");
  if (book === null) return quiet("None has been sent from this computer.");
  if (book.has_expired) return quiet(`The book for run ${book.run} has expired. Send a new one.`);
  if (book.was_ended) return quiet(`The book for run ${book.run} was ended by a cut in your quota.`);
  if (isUnsaved) return quiet(`Your earlier book was saved for run ${book.run}.`);
  return [
    el("p", {}, el("strong", { className: "good" }, `Saved for run ${book.run}`), ` with ${plural(book.receipts, "receipt")}`),
    quiet("What remains of it is cleared again in later runs. So send again when an invoice is paid."),
    book.outlook.map((sentence) => el("p", {}, sentence)),
  ];
}

/** A date is typed digit by digit, so it is sent only on a press. */
function payDay(invoice) {
  const id = JSON.stringify([invoice.side, invoice.counterparty, invoice.number]);
  const set = link("Set", guarded(async () => {
    if (!day.validity.valid) throw new Error(`Type the whole pay day of ${invoice.number}, with four digits for the year.`);
    if (await saveBook("pay-day", [invoice, day.value || null])) typedDays.delete(id);
  }));
  const noteTyping = () => {
    typedDays.set(id, day.value);
    set.hidden = false;
  };
  const value = typedDays.get(id) || (invoice.pay_day ?? "");
  const day = el("input", { type: "date", value, min: "2000-01-01", max: "9999-12-31", ariaLabel: `Pay day of ${invoice.number}`, oninput: noteTyping });
  set.hidden = value === (invoice.pay_day ?? "");
  return [day, " ", set];
}

async function choose() {
  const days = (id) => ($(id).value === "" ? null : Number($(id).value));
  const say = (className, text) => Object.assign(fill($("chosen"), text), { className });
  let isSaved = false;
  say("quiet", "Not saved yet…");
  try {
    isSaved = await saveBook("choices", () => ({ stands_days: days("stands-days"), days_before_paying: days("drop-days"), tells_partners: $("tell").checked }));
  } finally {
    say(isSaved ? "good" : "bad", isSaved ? "Kept." : "Not saved.");
  }
}

async function renewCharter([, file]) {
  const digest = await call("POST", "charter", file);
  if (!confirm(`Is this the fingerprint that the cooperative has published?\n\n${digest}`)) return;
  await call("PUT", "charter", file);
  location.reload();
}

/** What the charter decides and the firm has chosen. It is shown anew after an amendment, and around each sending. */
async function showFirm() {
  Object.assign(firm, await call("GET", "firm"));
  fill($("identity"), el("strong", {}, firm.id), el("span", { className: "quiet" }, ` · ${firm.cooperative}`));
  fill($("modes"), firm.modes.split("\n").map((line) => quiet(line)));
  $("tell-question").hidden = !firm.gives_reasons && !firm.choices.tells_partners;
  showChoices();
}

/** Choices can change elsewhere, and the whole form is sent. So each field follows them, unless it was changed here. */
function showChoices() {
  const { stands_days, days_before_paying, tells_partners } = firm.choices;
  const fields = [["hide", "checked", firm.hides_partners], ["stands-days", "value", `${stands_days ?? ""}`],
    ["drop-days", "value", `${days_before_paying ?? ""}`], ["tell", "checked", tells_partners]];
  for (const [id, property, chosen] of fields) {
    if (!shownChoices.has(id) || $(id)[property] === shownChoices.get(id)) $(id)[property] = chosen;
    shownChoices.set(id, chosen);
  }
}

function newPageView(hash) {
  return [
    el("strong", {}, "The cooperative has a new version of this page. "), "Save it in place of this one, and check that its fingerprint (SHA-256) is ",
    el("span", { className: "code" }, hash), ". Keep your recovery code at hand. ", link("I have done so", guarded(() => call("POST", "page").then(showOverview))),
  ];
}

async function withdrawAll(count) {
  if (!confirm(`Withdraw all ${plural(count, "invoice")}? They stay out of every run, also if later files have them, until you undo that.`)) return;
  await change("DELETE", "files");
  await saveBook("withdraw", null);
}

/** Why none of the saved invoices takes part, if so. */
let whyNoPart;

function takesPart({ last_day, has_dropped_out }) {
  if (whyNoPart) return `No: ${whyNoPart}`;
  if (last_day === null) return "No: it waits for newer files";
  return has_dropped_out ? "No longer" : ["Until ", el("time", {}, last_day)];
}

const edit = (how, invoice) => guarded(() => saveBook(how, invoice));
const listFor = (id) => guarded(async () => {
  save(`invoices-${firm.id}-${id}.json`, "application/json", JSON.stringify(await busy("Making the list…", call("GET", "list", undefined, id))));
});
const named = (it) => [it.side, it.name || it.counterparty, it.number];
const stillOpen = pagedList(
  { list: "open", className: "invoices", title: "Still open", header: ["Side", "Firm", "Number", "Will be paid on", "Takes part", "If it was paid", "To compare", "Open"] },
  (it) => [...named(it), payDay(it), takesPart(it), link("Withdraw", edit("withdraw", it)), link("List for this firm", listFor(it.counterparty)), it.amount]);
const heldBack = pagedList(
  { list: "held_back", className: "invoices held-back", title: "Held back", header: ["Side", "Firm", "Number", "Why", "If it is open", "Amount"], open: true },
  (it) => [...named(it), `${it.why}.`, it.may_undo && link("Undo", edit("undo", it)), it.amount]);

/** The saved invoices. Each can be withdrawn, or compared with the other firm's. */
async function showOpenInvoices() {
  const { count, held_back, reasons, undoable, payables, receivables } = await busy("Reading your book…", call("GET", "book"));
  await Promise.all([stillOpen.show(count), heldBack.show(held_back)]);
  fill($("book-totals"), `You owe ${firm.currency} ${payables}, and are owed ${firm.currency} ${receivables}.`);
  fill($("all-open"), count > 0 && ["Give a firm its list, and it can drop that on its own page to see each difference. ", link("Withdraw all", guarded(() => withdrawAll(count)))]);
  const [undo, question] = reasons.includes("missing_marks")
    ? ["Put the rest back", "Have you repeated every withdrawal and pay day, and added every credit note?"]
    : ["Undo all", "Are all of them still open?"];
  fill($("all-held-back"), undoable > 1 && link(undo, guarded(() => confirm(question) && saveBook("undo", null))));
  $("saved").hidden = count + held_back === 0;
}

const saveRequest = () => save(`join-${firm.id}.csv`, "text/csv", `id,key\n${firm.id},${firm.key}\n`);

/** Servers do not tell a new key whether its id is a member's. */
function joiningView({ is_enrolled: mayBeEnrolled, was_enrolled: wasEnrolled }) {
  const standing = wasEnrolled ? "The cooperative no longer knows this key. "
    : mayBeEnrolled ? "The servers have not confirmed that you are a member. " : "You are not a member yet, or this key is new. ";
  return [
    el("strong", {}, standing), link(wasEnrolled ? "Save your request for this key" : "Save your request to join", saveRequest),
    ", and send it to the cooperative. If you are a member and have lost your recovery code, ask them to replace your key by this one. ",
    "The request holds only this, which is not secret: ", el("span", { className: "code" }, `${firm.id},${firm.key}`),
  ];
}

let lastOverview = Promise.resolve();

/** One at a time, or an earlier one might be drawn over a later. */
const showOverview = () => (lastOverview = lastOverview.then(drawOverview, drawOverview));

async function drawOverview() {
  const overview = await call("GET", "overview");
  fill($("cutoff"), cutoffView(overview));
  // Redrawing what has not changed would take the focus from a link, or the selection from a key.
  const lasting = JSON.stringify([overview.is_enrolled, overview.was_enrolled, overview.trouble, overview.book, overview.statements, overview.new_page, overview.is_unsaved, overview.is_from_elsewhere, overview.takes_no_part, overview.sheet]);
  const runs = overview.statements.length;
  statements = new Map(overview.statements.map((it) => [it.run, it]));
  if (overview.amendments !== shownAmendments) await showFirm();
  shownAmendments = overview.amendments;
  if (lasting !== shownOverview) {
    fill($("new-page"), overview.new_page && newPageView(overview.new_page)).hidden = overview.new_page === null;
    const isAMember = overview.is_enrolled && overview.was_enrolled;
    fill($("enrolment"), overview.trouble, !isAMember && [" ", joiningView(overview)]).hidden = isAMember && overview.trouble === null;
    $("unsaved").hidden = !overview.is_unsaved;
    whyNoPart = overview.takes_no_part;
    await showOpenInvoices();
    fill($("book"), bookView(overview));
    fill($("statements"), overview.statements.length > 0 ? overview.statements.map(statementRow) : el("li", { className: "quiet" }, "The first comes after your first run."));
  }
  if (runs !== shownRuns && !isSending) {
    shownRuns = runs;
    await change("GET", "review");
  }
  shownOverview = lasting;
}

reviews.addEventListener("change", ({ detail }) => {
  if (detail.revision !== review?.revision) {
    $("despite").checked = false;
    $("stated").checked = false;
    $("stated-question").hidden = true;
    if (review) $("progress").hidden = true;
    fill($("invitations"));
  }
  review = detail;
  showBookedQuestion(review.runs_to_book);
  showSendForm();
});

await start().catch((error) => {
  fill($("alert"), error.message).hidden = false;
  throw error;
});
await showFirm();
fill($("open-invoices"), stillOpen.element);
fill($("held-back"), heldBack.element);
$("work").hidden = false;
$("despite").onchange = showSendForm;
$("send").onsubmit = guarded(send);
$("send-again").onclick = guarded(() => saveBook("send-again"));
$("choices").onsubmit = guarded(choose);
$("choices").oninput = () => fill($("chosen"));
$("renew").onclick = () => $("fresh-charter").click();
$("fresh-charter").onchange = guarded(() => Promise.all(takeChosen($("fresh-charter")).map(renewCharter)));
$("request").onclick = saveRequest;
$("rank").onclick = guarded(showInvitations);
onDrop((files, folders) => (files.length === 1 && isCharter(files[0]) ? renewCharter(files[0]) : add(files, folders)));

await guarded(() => change("GET", "review"))();
for (;;) {
  await showOverview().catch((error) => fill($("cutoff"), el("p", { className: "bad" }, error.message)));
  await pause(STANDING_EVERY_MS);
}
