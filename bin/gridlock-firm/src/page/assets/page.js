// Step 3, sending, and the column that shows where the firm stands.

import { closeSuccess, hasSucceeded, showBar } from "./bar.js";
import { bookLists, unsetPayDays } from "./book.js";
import { deposit } from "./cash.js";
import { $, bad, busy, call, el, fill, firm, guarded, isCharter, link, onDrop, option, plural, quiet, save, takeChosen } from "./common.js";
import { showInvitations } from "./invitations.js";
import { paymentRuns } from "./payment-runs.js";
import { showPayments } from "./payments.js";
import { steadily } from "./pointer.js";
import { start } from "./program.js";
import { add, change, compareLists, reviews } from "./review.js";
import { monthLinks, statementRow } from "./statements.js";

const OVERVIEW_EVERY_MS = 3000;
const STANDING_EVERY_MS = 1000;
const RECEIPTS_EVERY_MS = 100;
/** What is in the queue is sent after a pause, since a command may be about to. Each failure doubles that. */
const FIRST_RETRY_MS = 3000;
const LAST_RETRY_MS = 120_000;
const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

// What the program last said.
let review;
let standing;
let overview;
/** By run. */
let statements = new Map();
const shownChoices = new Map();
const shownParts = new Map();
let retry;

/** Redrawing what has not changed would take the focus from a link, or the selection from a key. */
async function ifChanged(part, state, draw) {
  const text = JSON.stringify(state);
  if (shownParts.get(part) !== text) await steadily(draw);
  shownParts.set(part, text);
}

/** Makes calls wait for each other, or an earlier answer might be drawn over a later. Those that wait become one. */
function inTurn(action) {
  let last = Promise.resolve();
  let waiting;
  const begin = () => ((waiting = undefined), action());
  return () => (waiting ??= last = last.then(begin, begin));
}

const showError = (error) => (fill($("alert"), error.message).hidden = false);

function showSendForm() {
  if (!review) return;
  const [count, errors] = [review.payables.count + review.receivables.count, review.findings.error.count];
  $("sending").hidden = review.files.length === 0;
  $("stated-question").hidden = !review.is_as_stated && !(standing?.progress.may_confirm && standing.progress.revision === review.revision);
  $("despite-question").hidden = errors === 0;
  fill($("despite").nextElementSibling, `Send anyway, with ${plural(errors, "thing")} still to put right`);
  fill($("send-button"), count === 0 && errors === 0 ? "Send an empty book" : `Send ${plural(count, "invoice")}`);
  $("send-button").disabled = (review.is_sent && standing?.progress.is_sending) || (errors > 0 && (count === 0 || !$("despite").checked));
}

function nameOfRun(run) {
  const statement = statements.get(run);
  return statement ? `run ${run} (${statement.date}, ${firm.currency} ${statement.setoff})` : `run ${run}`;
}

/** There is no default answer, since a wrong guess could set an invoice off twice. */
function showBookedQuestion(runs) {
  if (`${runs.map(nameOfRun)}` === $("booked").dataset.runs && $("booked").dataset.revision === `${review.revision}`) return;
  // The names of the runs may come later than the question.
  const question = `${review.revision} ${runs}`;
  const answer = $("booked").dataset.question === question ? $("booked").value : "";
  Object.assign($("booked").dataset, { runs: `${runs.map(nameOfRun)}`, revision: review.revision, question });
  $("booked").required = runs.length > 0;
  $("booked-question").hidden = runs.length === 0;
  fill($("booked"), option("", "Please choose"),
    runs.toReversed().map((run, i) => option(run, i === 0 ? `All of them, up to ${nameOfRun(run)}` : `Up to ${nameOfRun(run)}`)),
    option((statements.get(runs[0])?.summed_from ?? runs[0] ?? 1) - 1, `None from ${nameOfRun(runs[0])} on`));
  $("booked").value = answer;
}

const bookedAnswer = () => ($("booked").value === "" ? null : Number($("booked").value));

async function send() {
  const { revision, payables, receivables, changes } = review;
  // The book may be another computer's, and not here yet.
  const mayEmpty = payables.count + receivables.count === 0 && changes?.dropped.count !== 0;
  const dropped = changes ? plural(changes.dropped.count, "invoice") : "invoices";
  if (mayEmpty && !confirm(`These files have no invoice to send. That empties your book, and its ${dropped} will count as paid. Is nothing open?`)) return;
  const order = {
    revision,
    despite_errors: $("despite").checked,
    as_stated: $("stated").checked,
    booked_through: bookedAnswer(),
  };
  await showFirm();
  await queue("send", { ...order, hide_partners: $("hide").checked });
  $("stated").checked = false;
}

/** Puts a change in the queue, and returns whether that is being sent. */
async function queue(how, what) {
  if (standing) closeSuccess(standing.progress);
  showUnsent();
  // A large book may keep the program busy for seconds.
  const askFirst = (event) => event.preventDefault();
  addEventListener("beforeunload", askFirst);
  const isUnderWay = (await call("POST", how, what).finally(() => removeEventListener("beforeunload", askFirst))) !== false;
  follow().catch(showError);
  return isUnderWay;
}

/** Shows where the firm stands, until no sending is under way. */
const follow = inTurn(async () => {
  const untilItEnds = async () => {
    while (standing.progress.is_sending) await pause(RECEIPTS_EVERY_MS).then(showStanding);
  };
  await showStanding();
  if (standing.progress.is_sending) await busy("Scrambling and sending your book…", untilItEnds());
});

function showUnsent() {
  const files = review?.files.length > 0 && !review.is_sent ? ["The files on this page have not been sent."] : [];
  if (standing) showBar(standing, [...files, ...unsetPayDays()]);
  showSendForm();
}

/** Without the servers this takes long, and nothing else must wait for it. */
const reviewAgain = inTurn(() => change("GET", "review").then(compareLists).catch(showError));

const showStanding = inTurn(async () => {
  standing = await call("GET", "standing");
  const { book, is_unsaved, is_from_elsewhere, closed_runs, trouble, refunds, is_not_believed, sheet, progress } = standing;
  if (!is_unsaved || progress.is_sending) showWaiting(false);
  await ifChanged("payments", standing.payments, () => showPayments(standing.payments, queue));
  // "Saved" must not stand beside the earlier book's rows.
  if (!hasSucceeded(progress)) showUnsent();
  if (hasSucceeded(progress) && $("chosen").className === "bad") fill($("chosen"));
  await ifChanged("book", [book, is_unsaved, standing.has_unsent_files, is_from_elsewhere, standing.is_restored, closed_runs], () => fill($("book"), bookView(standing), closed_runs.map(bad)));
  await ifChanged("enrolment", [trouble, refunds, overview?.failure, overview?.is_enrolled, overview?.was_enrolled], () => {
    const mustJoin = overview && !(overview.is_enrolled && overview.was_enrolled);
    const said = [overview?.failure, trouble, is_not_believed && link("Withdraw all", guarded(() => withdrawAll())), ...refunds.map((it) => it.message), mustJoin && joiningView(overview)].filter(Boolean);
    fill($("enrolment"), said.map((it) => [it, " "])).hidden = said.length === 0;
  });
  await ifChanged("sheet", sheet, async () => {
    await Promise.all([showLists(), showFirm().then(showDeposit), showPaymentRuns()]);
    reviewAgain();
  }).finally(showUnsent);
});

async function sendWhatIsQueued() {
  if (!standing.is_unsaved || !(overview?.servers_up >= 5 && overview.is_enrolled)) return (retry = undefined);
  retry ??= { pauseMs: FIRST_RETRY_MS };
  retry.at ??= Date.now() + retry.pauseMs;
  if (Date.now() < retry.at) return;
  retry = { pauseMs: Math.min(2 * retry.pauseMs, LAST_RETRY_MS) };
  showWaiting(!(await queue("send-unasked")));
}

function showWaiting(isWaiting) {
  $("retrying").hidden = isWaiting;
  $("waiting").hidden = !isWaiting;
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

function bookView({ book, is_unsaved: isUnsaved, has_unsent_files, is_from_elsewhere, is_restored }) {
  if (is_restored) return bad("The servers were put back from old copies. See the bar.");
  if (is_from_elsewhere) {
    return quiet("Your newest book was sent from another computer, or before you set this one up. If that was none of yours, ask the operators to replace your key.");
  }
  if (book === null) return quiet("None has been sent from this computer.");
  if (book.has_expired) return quiet(`The book for run ${book.run} has expired. Send a new one.`);
  if (book.was_ended) return quiet(`The book for run ${book.run} was ended by a cut in your quota.`);
  if (isUnsaved || has_unsent_files) return quiet(`Your earlier book was saved for run ${book.run}.`, book.is_empty && " It offers no invoice.");
  return [
    el("p", {}, el("strong", { className: "good" }, `Saved for run ${book.run}`), ` with ${plural(book.receipts, "receipt")}`),
    quiet(book.is_empty ? "It offers no invoice." : "What remains of it is cleared again in later runs. So press “Pay” before you pay a bill."),
    book.outlook.map((sentence) => el("p", {}, sentence)),
  ];
}

async function choose() {
  const days = (id) => ($(id).value === "" ? null : Number($(id).value));
  const say = (className, text) => Object.assign(fill($("chosen"), text), { className });
  let isSaved = false;
  say("quiet", "Not saved yet…");
  try {
    await showFirm();
    const isUnderWay = await queue("choices", { stands_days: days("stands-days"), days_before_paying: days("drop-days"), due_within_days: days("due-within"), tells_partners: $("tell").checked });
    await showFirm();
    await follow();
    isSaved = !isUnderWay || hasSucceeded(standing.progress);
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
  const isAClient = /\/[0-9a-f]{32}\/\d+\/$/.test(location.pathname);
  if (isAClient) document.title = `${firm.folder} · Gridlock`;
  fill($("identity"), el("strong", {}, isAClient && `${firm.folder} · `, firm.id), el("span", { className: "quiet" }, ` · ${firm.cooperative}`));
  fill($("modes"), firm.modes.split("\n").map((line) => quiet(line)));
  fill($("of-members"), firm.hides_members
    ? "This cooperative does not say who its members are. An invoice with a firm that is none is just never set off."
    : "You are then told who is not a member.");
  $("tell-question").hidden = !firm.gives_reasons && !firm.choices.tells_partners;
  showChoices();
}

/** Choices can change elsewhere, and the whole form is sent. So each field follows them, unless it was changed here. */
function showChoices() {
  const { stands_days, days_before_paying, tells_partners } = firm.choices;
  const fields = [["hide", "checked", firm.hides_partners], ["stands-days", "value", `${stands_days === null ? "" : Math.min(stands_days, $("stands-days").max)}`],
    ["drop-days", "value", `${days_before_paying ?? ""}`], ["due-within", "value", `${firm.due_within_days ?? ""}`], ["tell", "checked", tells_partners]];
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
  const all = count === undefined ? "invoices" : plural(count, "invoice");
  if (!confirm(`Withdraw all ${all}? They stay out of every run, also if later files have them, until you confirm each as open.`)) return;
  await queue("withdraw", null);
}

const showLists = bookLists({ queue, withdrawAll });
const showDeposit = deposit(queue);
const showPaymentRuns = paymentRuns(queue);

const saveRequest = () => save(`join-${firm.id}.csv`, "text/csv", `id,key\n${firm.id},${firm.key}\n`);

/** Servers do not tell a new key whether its id is a member's. */
function joiningView({ is_enrolled: mayBeEnrolled, was_enrolled: wasEnrolled }) {
  const standing = wasEnrolled ? "The cooperative no longer knows this key. If it was replaced, use the new one, and never ask for a key that may be stolen. Otherwise: "
    : mayBeEnrolled ? "The servers have not confirmed that you are a member. " : "You are not a member yet, or this key is new. ";
  return [
    el("strong", {}, standing), link(wasEnrolled ? "Save your request for this key" : "Save your request to join", saveRequest),
    ", and send it to the cooperative. If you are a member and have lost your recovery code, ask them to replace your key by this one. ",
    "The request holds only this, which is not secret: ", el("span", { className: "code" }, `${firm.id},${firm.key}`),
  ];
}

const showOverview = inTurn(async () => {
  overview = await call("GET", "overview");
  const { amendments, new_page: hash, statements: all } = overview;
  fill($("cutoff"), cutoffView(overview));
  statements = new Map(all.map((it) => [it.run, it]));
  await ifChanged("amendments", [amendments, overview.key], showFirm);
  await ifChanged("new-page", hash, () => (fill($("new-page"), hash && newPageView(hash)).hidden = hash === null));
  await showStanding();
  await ifChanged("statements", all, () => {
    fill($("statements"), all.length > 0 ? all.map(statementRow) : el("li", { className: "quiet" }, "The first comes after your first run."));
    fill($("months"), monthLinks(all));
    if (review) showBookedQuestion(review.runs_to_book);
  });
});

/** A failure is shown in that part of the page for as long as it lasts. */
async function repeat(action, everyMs, part) {
  for (;;) {
    await action().catch((error) => {
      shownParts.delete(part);
      fill($(part), bad(error.message));
    });
    await pause(everyMs);
  }
}

reviews.addEventListener("change", ({ detail }) => {
  if (detail.revision !== review?.revision) {
    $("despite").checked = false;
    $("stated").checked = detail.is_as_stated;
    if (review && standing) closeSuccess(standing.progress);
    fill($("invitations"));
  }
  review = detail;
  showBookedQuestion(review.runs_to_book);
  showUnsent();
});

await start().catch((error) => {
  showError(error);
  throw error;
});
await showFirm();
$("work").hidden = false;
$("despite").onchange = showSendForm;
$("stated").onchange = guarded(() => change("POST", "stated", $("stated").checked));
$("booked").onchange = guarded(() => change("POST", "booked", bookedAnswer()));
$("send").onsubmit = guarded(send);
$("send-again").onclick = guarded(() => queue("send-again"));
$("choices").onsubmit = guarded(choose);
$("choices").oninput = () => fill($("chosen"));
$("renew").onclick = () => $("fresh-charter").click();
$("fresh-charter").onchange = guarded(() => Promise.all(takeChosen($("fresh-charter")).map(renewCharter)));
$("request").onclick = saveRequest;
$("rank").onclick = guarded(showInvitations);
onDrop((files, folders) => (files.length === 1 && isCharter(files[0]) ? renewCharter(files[0]) : add(files, folders)));

repeat(() => follow().then(sendWhatIsQueued), STANDING_EVERY_MS, "book");
repeat(showOverview, OVERVIEW_EVERY_MS, "cutoff");
