// Steps 1 and 2: files, columns, contacts and findings. Every change returns a whole new review.

import { $, bad, busy, call, el, fill, firm, genuine, guarded, link, option, plural, quiet, takeChosen, verdict } from "./common.js";
import { pagedList } from "./pages.js";
import { steadily } from "./pointer.js";

const FIELDS = {
  name: "Other firm's name", counterparty: "Other firm's id", number: "Invoice number", amount: "Open amount",
  issued: "Date", due: "Due date", currency: "Currency", side: "Payable or receivable", type: "Type", status: "Status", ledger_id: "Your own id for it",
};
const SEVERITIES = { error: "To put right", warning: "To look at", left_out: "Left out", note: "Notes" };
/** These have forms of their own. */
const ASKED = ["unknown_contact", "unknown_meaning", "unknown_encoding", "unknown_date_order"];
const DATE_ORDERS = { day_first: "3 April", month_first: "March 4" };
/** The program refuses a larger file, for which one more byte is enough. */
const MAX_FILE_BYTES = 64 << 20;

/** The titles of the lists that the user has opened. */
const unfolded = new Set();

/** Fires `change`, with the review as its detail. */
export const reviews = new EventTarget();

const toSend = pagedList({ list: "to_send", className: "invoices", title: "Invoices to send", header: ["Side", "Firm", "Id", "Number", "Date", "Open"] },
  ({ side, name, counterparty, number, issued, amount }) => [side, name, counterparty, number, issued, amount]);

let shownRevision = 0;

export async function change(method, path, body, name, onShown = () => {}) {
  const review = await busy("Reading…", call(method, path, body, name));
  if (review.revision < shownRevision) return;
  shownRevision = review.revision;
  steadily(() => show(review));
  onShown();
  await toSend.show(review.payables.count + review.receivables.count);
  if (method !== "GET") await compareLists();
}

function show(review) {
  fill($("files"), review.files.map(fileRow));
  $("review").hidden = review.files.length === 0;
  fill($("totals"), total("You owe", review.payables), total("You are owed", review.receivables));
  showContactQuestions(review.unknown_contacts);
  showMeaningQuestions(review.questions);
  showEncodingQuestion(review.encodings);
  showDateQuestion(review.needs_date_order);
  showLists(review);
  reviews.dispatchEvent(new CustomEvent("change", { detail: review }));
}

/** Partners' lists by name. They are compared anew whenever the firm's own files change. */
const partnerLists = new Map();
let comparisons = 0;

export async function compareLists() {
  const turn = ++comparisons;
  fill($("compared"), [...partnerLists.keys()].map((name) => verdict(name, el("p", {}, "Comparing…"))));
  const compare = async ([name, file]) => {
    const lines = await call("POST", "comparison", file).then((all) => all.map((line) => el("p", {}, line)), (error) => bad(error.message));
    return verdict(name, lines, link("Remove", guarded(() => (partnerLists.delete(name), compareLists()))));
  };
  const all = await Promise.all([...partnerLists].map(compare));
  if (turn === comparisons) fill($("compared"), all);
}

/** Gives what there is to say of the file, if anything. */
async function addFile(name, file) {
  const bytes = file.slice(0, MAX_FILE_BYTES + 1);
  const { notice, is_list, is_hidden, added_as, replaced } = await call("PUT", "file", bytes, name);
  if (notice !== undefined) return verdict(name, genuine(notice));
  if (is_hidden) return !name.includes("/") && verdict(name, el("p", {}, "Your computer keeps this file for itself, so it was passed over."));
  if (is_list) {
    partnerLists.set(name, bytes);
    return null;
  }
  await call("POST", "written", file.lastModified, added_as);
  if (replaced > 0) return quiet(`This begins a new list, without the ${plural(replaced, "file")} that you sent before. Add all that is still open.`);
  if (added_as === name) return null;
  const removeEarlier = guarded(() => (said.remove(), change("DELETE", "file", undefined, name)));
  const said = verdict(name, el("p", { className: "banner" },
    `You had added another file of this name. This one is listed as ${added_as}. If it is a newer export of the same invoices, `,
    link("remove the earlier one", removeEarlier), "."));
  return said;
}

/** Drops are taken in turn. What there is to say of them, by name, is shown once the last has been read. */
let lastDrop = Promise.resolve();
let dropsUnderWay = 0;
let verdicts = [];

export async function add(files, folders = []) {
  if (dropsUnderWay++ === 0) verdicts = [];
  fill($("learnt")).hidden = true;
  const take = async () => {
    const said = await addAll(files, folders);
    const names = new Set(said.map(([name]) => name));
    verdicts = [...said, ...verdicts.filter(([name]) => !names.has(name))];
  };
  await (lastDrop = lastDrop.then(take, take)).finally(() => dropsUnderWay--);
  if (dropsUnderWay > 0) return;
  const said = verdicts.map(([, it]) => it).filter(Boolean);
  fill($("learnt"), said).hidden = said.length === 0;
  if (said.length > 0) said[0].scrollIntoView({ block: "nearest" });
  const hasList = files.some(([name]) => partnerLists.has(name));
  const reveal = (id) => said.length === 0 && $(id).scrollIntoView({ block: "nearest" });
  // Any later, and it could scroll the review's buttons from under the pointer.
  await change("GET", "review", undefined, undefined, () => hasList || reveal("files"));
  await compareLists();
  if (hasList) reveal("compared");
}

/** A folder takes the place of all that came from one of its name. */
async function addAll(files, folders) {
  const said = [];
  for (const name of folders) {
    const count = await call("DELETE", "folder", undefined, name);
    said.push([name, count > 0 && verdict(name, el("p", {}, `This folder takes the place of the earlier one of its name, with ${plural(count, "file")}.`))]);
  }
  for (const [place, [name, file]] of files.entries()) {
    said.push([name, await busy(`Reading file ${place + 1} of ${files.length}…`, addFile(name, file)).catch((error) => verdict(name, bad(error.message)))]);
  }
  return said;
}

function fileRow(file) {
  const chooseSide = guarded((event) => change("POST", "side", { name: file.name, side: event.target.value || null }));
  const sides = { "": "Payables or receivables?", Payable: "Payables", Receivable: "Receivables" };
  const title = file.other_lines.length > 0 ? `Lines read as headings, totals or further items: ${file.other_lines.slice(0, 99).join(", ")}` : "";
  return el("li", {},
    el("div", { title }, file.name, quiet(`${file.format} · ${plural(file.to_send, "invoice")} to send`)),
    (file.needs_side || file.side !== null) && el("select", { ariaLabel: `Side of ${file.name}`, onchange: chooseSide },
      Object.entries(sides).map(([value, text]) => option(value, text, value === file.side))),
    file.preview && (file.needs_columns
      ? el("button", { onclick: () => askForColumns(file.preview) }, "Choose columns")
      : link("Columns", () => askForColumns(file.preview))),
    link("Remove", guarded(() => change("DELETE", "file", undefined, file.name))));
}

function askForColumns({ header, rows, columns, decimal_mark, date_order, side }) {
  $("decimal-mark").value = decimal_mark ?? "";
  $("date-order").value = date_order ?? "";
  const choices = header.map((name) => el("select", { ariaLabel: name, name },
    option("", "Not needed"),
    Object.entries(FIELDS).map(([field, text]) => option(field, text, columns[field] === name))));
  fill($("mapping-table"),
    el("tr", {}, choices.map((choice) => el("td", {}, choice.name !== "" && choice))),
    el("tr", {}, header.map((name) => el("th", {}, name))),
    rows.map((row) => el("tr", {}, row.map((cell) => el("td", {}, cell)))));
  $("mapping-form").onsubmit = guarded(async () => {
    const chosen = choices.filter((choice) => choice.value).map((choice) => [choice.value, choice.name]);
    const columns = Object.fromEntries(chosen);
    if (Object.keys(columns).length < chosen.length) throw new Error("Two columns have the same choice.");
    await change("POST", "mapping", { columns, header, side: $("mapping-side").value || null, decimal_mark: $("decimal-mark").value || null, date_order: $("date-order").value || null });
    $("mapping").close();
  }, $("mapping-alert"));
  $("mapping-side").value = side ?? "";
  $("mapping-alert").hidden = true;
  $("mapping").showModal();
}

function total(title, { count, amount }) {
  return el("div", {}, quiet(title), el("p", { className: "figure" }, `${firm.currency} ${amount}`), quiet(plural(count, "invoice")));
}

/** Those that are on the page. Their fields are kept, with what was typed into them. */
let contactQuestions = new Map();

function showContactQuestions(unknown) {
  const focused = $("contact-rows").querySelector(":focus");
  const questions = unknown.map(([name, count]) => {
    const { id, outsider } = contactQuestions.get(name) ?? {
      id: el("input", { type: "text", ariaLabel: `Id of ${name}`, placeholder: "VAT number", spellcheck: false }),
      outsider: el("input", { type: "checkbox", ariaLabel: `${name} is not a member`, onchange: () => (id.disabled = outsider.checked) }),
    };
    const row = el("div", { className: "contact" },
      el("span", {}, name, " ", el("span", { className: "quiet" }, plural(count, "invoice"))),
      id, el("label", { className: "check" }, outsider, "Not a member"));
    return { name, id, outsider, row };
  });
  contactQuestions = new Map(questions.map((it) => [it.name, it]));
  fill($("contact-rows"), questions.map(({ row }) => row));
  focused?.focus({ preventScroll: true });
  $("contacts").hidden = questions.length === 0;
  $("contacts").onsubmit = guarded(() => {
    const answered = questions.filter(({ id, outsider }) => outsider.checked || id.value.trim());
    return change("POST", "contacts", answered.map(({ name, id, outsider }) => [name, outsider.checked ? null : id.value]));
  });
}

/** How a question reads, and what its answers are called. */
function worded({ among, column, value }) {
  if (column === "note") return [`Among ${among}, the file says “${value}”`, `Amounts are in plain ${firm.currency}`, "They are not"];
  if (column === "due") return [`Among ${among}, the dates under “${value}”`, "Due dates", "Something else"];
  if (column === "text") return [`E-invoices that say “${value}”`, "Are open, and payable at once", "Stay out"];
  if (column === "means") return [`Bills that have “${value}”`, "Are paid by one transfer", "Stay out of payment runs"];
  if (column === "payee") return [`The payee “${value}”`, "Is the seller", "Is somebody else"];
  if (column === "series") return [`Among ${among}, the numbers with “${value}”`, "Debts", "Credits"];
  if (column === "marks") return [`Among ${among}, the marks “${value}”`, "Debts, but for those with their own answer", "Asked one by one"];
  if (column === "repeated") return [`Among ${among}, rows with one number and one amount differ in “${value}”`, "They add up", "Each is the whole invoice"];
  return [`Among ${among}, ${column} “${value}”`, "A debt", "No debt"];
}
const answer = (question, isDebt) => guarded(() => change("POST", "meaning", [question, isDebt]));

/** One question about many marks, which its value lists as in `Type: PI, PC / Origin: Mail`. */
function marksQuestion(question, count) {
  const marks = question.value.split(" / ").flatMap((part) => {
    const [column, values] = part.split(": ");
    return values.split(", ").map((value) => ({ among: question.among, column, value, box: el("input", { type: "checkbox" }) }));
  });
  const onclick = guarded(async () => {
    for (const { box, ...mark } of marks) if (box.checked) await call("POST", "meaning", [mark, false]);
    await change("POST", "meaning", [question, true]);
  });
  return el("div", {},
    el("p", {}, `Among ${question.among}, tick what marks a row as paid, void or a credit. `, el("span", { className: "quiet" }, `${plural(count, "row")} waiting`)),
    marks.map(({ column, value, box }) => el("label", { className: "check" }, box, `${column} “${value}”`)),
    el("p", { className: "action" }, el("button", { onclick }, "The rest are debts")));
}

function showMeaningQuestions(questions) {
  fill($("meaning-rows"), questions.map(([question, count]) => question.column === "marks" ? marksQuestion(question, count) : el("p", { className: "action" },
    el("span", {}, worded(question)[0], " ", el("span", { className: "quiet" }, `${plural(count, "row")} waiting`)),
    el("button", { onclick: answer(question, true) }, worded(question)[1]),
    el("button", { onclick: answer(question, false) }, worded(question)[2]))));
  $("meanings").hidden = questions.length === 0;
}

function showEncodingQuestion(encodings) {
  const choice = ([name, sample]) => el("button", { onclick: guarded(() => change("POST", "encoding", name)) }, sample);
  fill($("encoding-rows"), encodings?.map(choice));
  $("encodings").hidden = encodings === null;
}

const answerDates = (order) => guarded(() => change("POST", "dates", order));

function showDateQuestion(isAsked) {
  fill($("date-rows"), Object.entries(DATE_ORDERS).map(([order, text]) => el("button", { onclick: answerDates(order) }, text)));
  $("dates").hidden = !isAsked;
}

/** What sending would do to the book that is saved. Dropped invoices are always shown. */
function changeLists({ added, before, changed, dropped }) {
  const row = (invoice, amount = invoice.amount) => [invoice.side, invoice.name || invoice.counterparty, invoice.number, amount];
  return [
    list("invoices", "Dropped since your last book", dropped.count, null, dropped.first.map((it) => row(it)), true),
    list("invoices", "Changed since your last book", changed.count, null, changed.first.map((it, i) => row(it, `${before.first[i].amount} → ${it.amount}`))),
    list("invoices", "New since your last book", added.count, null, added.first.map((it) => row(it))),
  ];
}

function showLists(review) {
  const findings = Object.entries(SEVERITIES).map(([severity, title]) => {
    const { count, first } = review.findings[severity];
    const rows = first.map(({ file, line, message }) => [`${file}, line ${line}`, `${message}.`]);
    const isPressing = severity === "warning" || severity === "error" && first.some(({ code }) => !ASKED.includes(code));
    return list(`findings ${severity}`, title, count, null, rows, isPressing);
  });
  const forget = (name) => link("Forget", guarded(() => change("DELETE", "contact", undefined, name)));
  const contacts = Object.entries(review.contacts).map(([name, id]) => [name, id ?? "Not a member", forget(name)]);
  const meanings = review.meanings.map(([question, isDebt]) => [worded(question)[0], worded(question)[isDebt ? 1 : 2], link("Forget", answer(question, null))]);
  if (review.date_order) meanings.push(["03/04", DATE_ORDERS[review.date_order], link("Forget", answerDates(null))]);
  if (review.encoding) meanings.push(["Letters", review.encoding, link("Forget", guarded(() => change("DELETE", "encoding")))]);
  fill($("lists"), review.taken_as_booked && quiet(review.taken_as_booked), review.superseded.map((sentence) => el("p", { className: "banner" }, sentence)), findings,
    list("kept-out", "Kept out", review.kept_out.count, null, review.kept_out.first.map((why) => [`${why}.`]), true),
    review.changes && changeLists(review.changes));
  fill($("remembered"),
    list("remembered", "Remembered contacts", contacts.length, null, contacts),
    list("remembered", "Remembered meanings", meanings.length, null, meanings));
}

/** A folding table. */
export function list(className, title, count, header, rows, isPressing = false) {
  const open = isPressing || unfolded.has(title);
  const onclick = ({ currentTarget }) => {
    if (currentTarget.parentElement.open) unfolded.delete(title);
    else unfolded.add(title);
  };
  const row = (tag, cells) => el("tr", {}, cells.map((cell) => el(tag, {}, cell)));
  return count > 0 && el("details", { className, open },
    el("summary", { onclick }, title, el("span", { className: "count" }, count.toLocaleString("en"))),
    el("div", { className: "scroll", tabIndex: 0, role: "group", ariaLabel: title },
      el("table", {}, header && row("th", header), rows.map((cells) => row("td", cells))),
      rows.length < count && quiet(`These are the first ${rows.length}.`)));
}

fill($("to-send"), toSend.element);
$("browse").onclick = () => $("picker").click();
$("mapping-cancel").onclick = () => $("mapping").close();
$("mapping-form").onchange = () => ($("mapping-alert").hidden = true);
$("picker").onchange = guarded(() => add(takeChosen($("picker"))));
$("choose-contacts").onclick = () => $("contacts-picker").click();
$("contacts-picker").onchange = guarded(async () => {
  const [file] = $("contacts-picker").files;
  if (!file) return;
  const { contacts } = await call("PUT", "contacts", file, file.name).finally(() => ($("contacts-picker").value = ""));
  fill($("learnt"), `Remembered from ${file.name}: ${plural(contacts, "id")}.`).hidden = false;
  await change("GET", "review");
  await compareLists();
});
