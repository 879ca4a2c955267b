//! What a firm is told of a sending, in words and as JSON.

use gridlock_book::{Invoice, Side};
use gridlock_bookkeeping::{Money, one_line};
use gridlock_client::rules::{Files, Reason};
use gridlock_client::{Error, HeldBack, Refund, UnbookedSetoff, View};
use gridlock_protocol::{RunId, Saved};
use serde_json::{Value, json};

pub const FRESH_START: &str = "Your last book was sent with an earlier key or could not be read, so only its \
    restrictions were kept: an invoice with a pay day counts as withdrawn. Check your choices and your \
    padding, and repeat any withdrawal or pay day that a thief of the key may have removed.";

pub const FROM_ELSEWHERE: &str = "Your last book was sent from another computer. If that was none of yours, \
    somebody else has your key: ask the operators to replace it.";

pub const WAS_FROM_ELSEWHERE: &str = "An earlier book of yours was sent from another computer. If that was none of \
    yours, somebody else has your key: ask the operators to replace it.";

/// `1 invoice`, `2 invoices`.
pub fn count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

pub fn saved(saved: &Saved) -> Value {
    let servers: Vec<u8> = saved.receipts.iter().map(|receipt| receipt.server.get()).collect();
    json!({"run": saved.admission.run, "sequence": saved.admission.sequence, "book": saved.admission.book, "servers": servers})
}

/// What the firm must be told if a thief has made the statements of any runs unreadable.
pub fn describe_unreadable(runs: &[RunId]) -> Option<String> {
    (!runs.is_empty()).then(|| {
        format!(
            "{}, so what it set off is not known (runs: {}). Agree the open amounts with your partners, and \
             say that those runs are booked when you send",
            Error::FalseEscrow,
            Vec::from_iter(runs.iter().map(RunId::to_string)).join(", ")
        )
    })
}

/// An export may be from before the booking, so its own `row` counts if that says less than a person has `said`.
pub fn describe_overruled(row: Option<u64>, said: Option<u64>) -> Option<String> {
    let (row, said) = row.zip(said).filter(|(row, said)| row < said)?;
    Some(format!(
        "your files have a row `Gridlock run {row}`, so they count as booked through run {row} and not {said}. If \
         run {said} is booked, change or remove that row, and export again"
    ))
}

/// A sentence for each export that is left out for a newer one.
pub fn describe_superseded(files: &Files) -> Vec<String> {
    let sentence = |name| {
        format!(
            "Left out: {name}, since a newer export has taken its place. If it is of another ledger, give each \
             file by itself and not their folder, and have no invoice in both."
        )
    };
    let in_part = |name| {
        format!(
            "Left out: some invoices of {name}, since an export of the same ledger and the same time lacks them. \
             Remove the older of the two, and export again."
        )
    };
    let partly = files.partly_superseded().into_iter().map(in_part);
    files.superseded().into_iter().map(sentence).chain(partly).collect()
}

/// As the command line says it.
pub fn describe_held_back(held_back: &HeldBack) -> String {
    match confirm_command(held_back) {
        Some(command) => format!("{held_back}{HOW_TO_CONFIRM}{command}`"),
        None => held_back.to_string(),
    }
}

/// What comes between the facts and the command. A page has a button in its place.
pub const HOW_TO_CONFIRM: &str = ". If it is open, run `";

/// The command that answers for one invoice, if any does.
pub fn confirm_command(held_back: &HeldBack) -> Option<String> {
    let HeldBack { invoice: Invoice { side, counterparty, number, .. }, reason, .. } = held_back;
    let side = if *side == Side::Payable { "payable" } else { "receivable" };
    let open = if held_back.needs_open() || held_back.reason == Reason::Paid { " --open AMOUNT" } else { "" };
    let named = [("counterparty", counterparty), ("number", number)].map(|(flag, text)| option(flag, text));
    let command = format!("confirm {}--side {side}{open}", named.concat());
    (reason.is_final() || reason.is_confirmable()).then_some(command)
}

/// Suppliers choose their numbers, and no quoting suits every shell. So any but a plain one is left for a person to type.
fn option(flag: &str, text: &str) -> String {
    let is_bare = |it: char| it.is_alphanumeric() || "-_./".contains(it);
    match text {
        _ if !text.starts_with(char::is_alphanumeric)
            || !text.chars().all(|it| is_bare(it) || " #:".contains(it)) =>
        {
            format!("--{flag} {} ", flag.to_uppercase())
        }
        _ if text.chars().all(is_bare) => format!("--{flag} {text} "),
        _ => format!("--{flag} \"{text}\" "),
    }
}

/// For when a confirmation is due.
pub fn describe_waiting(view: &View) -> Option<String> {
    let first = view.waiting().next()?.held_back.as_ref()?;
    let with_all = match view.waiting().filter(|line| line.is_confirmed_with_all()).count() {
        0 | 1 => String::new(),
        plain => format!(" `confirm --all` says that {plain} of them are."),
    };
    let waiting = count(view.waiting().count(), "invoice");
    Some(format!("Waiting for your word: {waiting}. The first: {}.{with_all}", describe_held_back(first)))
}

pub fn held_back(all: &[HeldBack]) -> Value {
    let report = |it: &HeldBack| json!({"invoice": it.invoice, "run": it.run, "code": it.reason, "message": describe_held_back(it)});
    all.iter().map(report).collect()
}

pub fn describe_refund(refund: &Refund, currency: &str) -> String {
    let Refund { side, counterparty, amount_cents, unbooked_runs } = refund;
    let amount = format!("{currency} {}", Money::cents(*amount_cents));
    let debt = match side {
        Side::Payable => format!(
            "{counterparty} owes you a refund of {amount}, since more was paid, credited or set off than you owed"
        ),
        Side::Receivable => format!(
            "You owe {counterparty} a refund of {amount}, since more was paid, credited or set off than they owed"
        ),
    };
    let runs = match unbooked_runs.as_slice() {
        [] => return format!("{debt}."),
        [run] => format!("run {run}"),
        [first, .., last] => format!("runs {first} to {last}"),
    };
    format!("If you have booked {runs}, say so when you send. If not: {debt}.")
}

pub fn describe_setoff(setoff: &UnbookedSetoff, currency: &str) -> String {
    let UnbookedSetoff { invoice, run, setoff_cents } = setoff;
    let named = format!("invoice {} with {}", invoice.number, partner_of(invoice));
    match setoff_cents.map(Money::cents) {
        Some(amount) => format!(
            "Take care: run {run} has set off {currency} {amount} of {named}. Book that, and settle only the rest."
        ),
        None => {
            format!("Take care: run {run} may have set off {named}. See its statement before that is paid.")
        }
    }
}

pub fn setoffs(all: &[UnbookedSetoff], currency: &str) -> Value {
    let report = |it: &UnbookedSetoff| json!({"invoice": it.invoice, "run": it.run, "setoff_cents": it.setoff_cents, "message": describe_setoff(it, currency)});
    all.iter().map(report).collect()
}

pub fn describe_doubt(run: RunId) -> String {
    format!(
        "Your export does not tell whether run {run} is booked, or its invoices were paid as well. Book it if you have \
         not, and say so: send your export with `--booked-through {run}`, or keep a row `Gridlock run {run}` in \
         your accounts."
    )
}

pub fn refunds(all: &[Refund], currency: &str) -> Value {
    let report = |refund: &Refund| {
        let mut report = json!(refund);
        report["message"] = json!(describe_refund(refund, currency));
        report
    };
    all.iter().map(report).collect()
}

pub fn describe_dropped(rejection: &impl std::fmt::Display) -> String {
    format!("An earlier change that had not been saved was dropped: {rejection}.")
}

pub fn warning_of_held_back(held_back: &HeldBack) -> String {
    format!("Held back: {}.", describe_held_back(held_back))
}

pub fn describe_closed(run: RunId) -> String {
    format!(
        "Run {run} has closed, and may still set off what your book had then. Wait for it before you pay."
    )
}

/// Its other firm's name and id. Commands want the id, and anybody may give itself any name.
pub fn partner_of(Invoice { name, counterparty, .. }: &Invoice) -> String {
    if name.is_empty() { counterparty.clone() } else { format!("{} ({counterparty})", one_line(name)) }
}

pub fn describe_second_result(run: RunId) -> String {
    format!(
        "Run {run} was computed again after the servers were put back from old copies. `watch` and connectors do not \
         book a run that they have passed, so compare its statement with your accounts, and book the difference yourself."
    )
}

pub fn describe_restoration(kept_through: RunId, known_through: RunId, first_run: RunId) -> String {
    format!(
        "The operators have restored the cooperative from a backup of run {kept_through}, and it goes on with run \
         {first_run}. Your book must be sent again, which `watch` does by itself. Its invoices then wait for \
         `confirm --all`: first withdraw what any other computer of yours has paid or withdrawn. Your statements stay in force. If a \
         run came between {known_through} and {first_run}, its statement is lost: ask the operators, and then book what \
         your partners' notices show of it before you pay. Give your partners your notices of runs after {kept_through}."
    )
}

pub fn describe_taken_as_booked(run: RunId) -> String {
    format!("These amounts take all setoffs up to run {run} for booked, since you have not said otherwise.")
}

/// What is left after all setoffs and credits, without what is withdrawn or paid.
pub fn describe_owed(view: &View, currency: &str) -> String {
    let sentence = |side, words| {
        let (invoices, cents) = view.total(side);
        format!("{words} {currency} {} on {}.", Money::cents(cents), count(invoices, "invoice"))
    };
    [sentence(Side::Payable, "You owe"), sentence(Side::Receivable, "You are owed")].join("\n")
}

pub fn owed(view: &View) -> Value {
    let [payables, receivables] = Side::BOTH
        .map(|side| view.total(side))
        .map(|(count, cents)| json!({"count": count, "amount_cents": cents}));
    json!({"payables": payables, "receivables": receivables})
}
