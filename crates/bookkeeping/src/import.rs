//! From a firm's files to the invoices for its book, and a report on everything else.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use gridlock_book::{Invoice, Side};
use jiff::civil::Date;
use serde::Serialize;

use crate::bank::{BankFile, camt};
use crate::record::{Reading, identity};
use crate::review::Review;
use crate::settings::key;
use crate::strangers::Strangers;
use crate::{Evidence, Finding, Place, Preview, Problem, Question, Settings, Severity, Source};

/// Whose invoices are being read.
#[derive(Clone, Copy)]
pub struct Firm<'a> {
    /// The id under which the firm is enrolled.
    pub id: &'a str,
    /// The cooperative's currency, as an ISO 4217 code.
    pub currency: &'a str,
    /// Whether an id is known not to be a member's.
    pub is_outsider: &'a dyn Fn(&str) -> bool,
}

/// What the firm knows beyond its files and its answers.
#[derive(Clone, Copy)]
pub struct Circumstances<'a> {
    /// No invoice was issued later.
    pub today: Option<Date>,
    /// The invoices of its book, by which a firm may be known. It is called only for a bank statement or a credit note.
    pub listed: &'a dyn Fn() -> Vec<Invoice>,
}

impl Default for Circumstances<'_> {
    fn default() -> Self {
        Self { today: None, listed: &Vec::new }
    }
}

/// What a set of files holds.
pub struct Import {
    /// The invoices for the book, oldest first. No two have the same side, firm and number.
    pub items: Vec<Item>,
    /// Everything else, the most pressing first, and then by file and line.
    pub findings: Vec<Finding>,
    /// One for each source, in order.
    pub files: Vec<FileSummary>,
    /// The names that need a firm id, and how many documents wait for each.
    pub unknown_contacts: BTreeMap<String, usize>,
    /// The credit notes, corrections and bank entries.
    pub evidence: Vec<Evidence>,
    /// The bank entries whose party need not be their payee, such as a payment service. Each may pay any firm of whose
    /// invoice setoffs have left just its amount.
    pub passed_over: Vec<Evidence>,
    /// The invoices in these files that wait for their open amount, since a credit note or a correction names them, or
    /// they do not add up. None of them is among the items.
    pub amended: Vec<Item>,
    /// The side, firm and number of each invoice that a row shows as paid, cancelled or reduced. None of them is an item.
    pub closed: Vec<(Side, String, String)>,
    /// Each row that has an invoice as open although it is [closed](Self::closed).
    pub contradicted: Vec<Item>,
    /// For each file's place, the side, the firm's id or name, and the number of each of its rows that is no item.
    pub other_rows: BTreeSet<(usize, Side, String, String)>,
    /// Those of the contradicted whose credits under their own numbers are for less, with the sum of these.
    pub lowered: Vec<(Invoice, u64)>,
    /// The open bills that are no items, such as those of non-members.
    pub outside: Vec<OutsideBill>,
    /// For each file's place, the accounts of which a row was read by a guess, or not at all. Their balance is no fact.
    pub guessed: BTreeSet<(usize, Side, String)>,
    /// Likewise those with a row that is not understood and may lower a debt. Without an id, it is the whole side.
    pub unclear: BTreeSet<(usize, Side, Option<String>)>,
    /// The e-invoices whose numbers a ledger has too. There the ledger's row is the item.
    pub also_exported: Vec<Invoice>,
    /// Each number that [`plain_number`](crate::plain_number) has changed, and how it was written. Both are normalised.
    pub respelled: BTreeSet<(String, String)>,
    /// The side, firm and number of each e-invoice that asks a payment for a reference, with each spelling of that.
    pub references: Vec<((Side, String, String), String)>,
    /// How each bill with an e-invoice asks to be paid, by its firm and number. Both are normalised.
    pub payees: BTreeMap<(String, String), crate::Payee>,
    /// Likewise the bills for which any file names anything but a plain transfer to the seller. No payment run pays them.
    pub collected: BTreeSet<(String, String)>,
    /// Those of them for which an e-invoice does.
    pub collected_by_einvoices: BTreeSet<(String, String)>,
    /// Likewise those for which a list names a transfer, or a means that the firm has said is one.
    pub transfers: BTreeSet<(String, String)>,
    /// The file's place, the firm and the number of each bill with the status `payment ordered`.
    pub ordered: BTreeSet<(usize, String, String)>,
    /// The ledgers' unallocated credits and payments.
    pub credits: Vec<crate::Credit>,
    /// The last run that a row numbered `Gridlock run N` says is booked. Such a row is no item.
    pub booked_through: Option<u64>,
    pub(crate) strangers: Strangers,
}

/// An invoice for the book.
#[derive(Clone)]
pub struct Item {
    /// The invoice.
    pub invoice: Invoice,
    /// What the firm's own ledger calls it. It may be empty.
    pub ledger_id: String,
    /// It comes from an e-invoice, whose amount shows no setoff whatever the firm has booked since.
    pub is_as_issued: bool,
    /// The places among the sources of the files that have it.
    pub files: Vec<usize>,
    /// Those of them that have it otherwise, each with its own. `invoice` has their lowest amount and earliest due date.
    pub(crate) versions: Vec<(usize, Invoice)>,
}

impl Item {
    pub(crate) fn new(invoice: Invoice, is_as_issued: bool, files: Vec<usize>) -> Self {
        Self { invoice, ledger_id: String::new(), is_as_issued, files, versions: Vec::new() }
    }

    /// The invoice as one of its files has it. Which exports count is decided later, by their dates.
    pub fn as_in(&self, file: usize) -> &Invoice {
        self.versions.iter().find(|(it, _)| *it == file).map_or(&self.invoice, |(_, invoice)| invoice)
    }
}

/// How one file was understood.
#[derive(Serialize)]
pub struct FileSummary {
    /// Its name.
    pub name: String,
    /// Its kind, in words.
    pub format: &'static str,
    /// How many of the book's invoices came from it.
    pub invoices: usize,
    /// The lines taken for titles, headings, totals or the further items of an invoice.
    pub other_lines: Vec<usize>,
    /// The top of the table, if it is one.
    #[serde(skip)]
    pub preview: Option<Preview>,
    /// The day that a table's titles or footnotes say it is of, or was printed on. Of several, the earliest.
    #[serde(skip)]
    pub printed: Option<Date>,
}

impl FileSummary {
    /// Whether it was read as an e-invoice.
    pub fn is_einvoice(&self) -> bool {
        self.format.starts_with("e-invoice")
    }

    /// Whether it was read as a bank's statement.
    pub fn is_bank_statement(&self) -> bool {
        self.format == camt::FORMAT
    }

    /// Whether it could not be read at all.
    pub fn is_unread(&self) -> bool {
        self.format == Reading::NOT_READ
    }
}

/// One side of a book in sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Total {
    /// How many invoices.
    pub count: usize,
    /// What is open on them.
    pub amount_cents: u64,
}

impl Import {
    /// For files that only add to these invoices. One that the files lack counts as [closed](Self::closed) if a row of
    /// an unknown contact may show it as paid. That is an error too, unless their names agree.
    pub fn check_against<'a>(&mut self, listed: impl IntoIterator<Item = &'a Invoice>) {
        let mut decided: HashSet<_> = self.items.iter().map(|it| identity(&it.invoice)).collect();
        decided.extend(self.closed.iter().cloned());
        for invoice in listed.into_iter().filter(|it| !decided.contains(&identity(it))) {
            let Some(row) = self.strangers.closing(invoice, |_| false) else { continue };
            self.closed.push(identity(invoice));
            let problem = if row.is_named_on(invoice) {
                continue;
            } else if key(&row.name).is_empty() {
                Problem::Missing("other firm")
            } else {
                *self.unknown_contacts.entry(row.name.clone()).or_default() += 1;
                Problem::UnknownContact(row.name.clone())
            };
            self.findings.push(Finding { place: row.closing.place.clone(), problem });
        }
        self.sort_findings();
    }

    /// Whether anything beside the lists' own rows may lower a debt.
    pub fn has_evidence(&self) -> bool {
        !(self.evidence.is_empty() && self.passed_over.is_empty())
    }

    fn sort_findings(&mut self) {
        self.findings.sort_by(|a, b| (a.problem.severity(), &a.place).cmp(&(b.problem.severity(), &b.place)));
    }

    /// Sums the invoices on one side.
    pub fn total(&self, side: Side) -> Total {
        let on_side = self.items.iter().filter(|item| item.invoice.side == side);
        on_side.fold(Total::default(), |total, item| Total {
            count: total.count + 1,
            amount_cents: total.amount_cents.saturating_add(item.invoice.amount_cents),
        })
    }

    /// The types, statuses and signs that need an answer, and how many documents wait for each.
    pub fn questions(&self) -> Vec<(&Question, usize)> {
        self.count_each(Problem::question)
    }

    /// Likewise the means of payment that are not understood. Their bills are sent, and only payment runs need an answer.
    pub fn unclear_means(&self) -> Vec<(&Question, usize)> {
        self.count_each(|it| if let Problem::UnclearMeans(question) = it { Some(question) } else { None })
    }

    fn count_each(&self, question: fn(&Problem) -> Option<&Question>) -> Vec<(&Question, usize)> {
        let mut counts = BTreeMap::new();
        for question in self.findings.iter().filter_map(|it| question(&it.problem)) {
            *counts.entry(question).or_default() += 1;
        }
        counts.into_iter().collect()
    }

    /// How many findings have this severity.
    pub fn count(&self, severity: Severity) -> usize {
        self.findings.iter().filter(|finding| finding.problem.severity() == severity).count()
    }
}

/// Reads files of any known format into one list of invoices. It cannot fail: a file that makes no
/// sense is a finding like any other.
pub fn import(sources: &[Source], firm: Firm, settings: &Settings) -> Import {
    import_under(Circumstances::default(), sources, firm, settings)
}

/// The same, for a firm that knows more.
pub fn import_under(
    circumstances: Circumstances,
    sources: &[Source],
    firm: Firm,
    settings: &Settings,
) -> Import {
    let mut review = Review::new(firm, settings);
    let mut files = Vec::new();
    let mut first_einvoice = None;
    let mut bank_files = Vec::new();
    let mut sightings = BTreeMap::new();
    for (file, source) in sources.iter().enumerate() {
        let mut summary: Option<FileSummary> = None;
        let mut printed = None;
        for (name, reading) in source.read(firm.currency, circumstances.today, settings) {
            printed = printed.into_iter().chain(reading.printed).min();
            let name: Arc<str> = name.into();
            let at = |line| Place { file: name.clone(), line };
            let needs_columns =
                reading.problems.iter().any(|(_, problem)| *problem == Problem::UnknownColumns);
            review.note_unread(reading.unread_sides, file);
            for (line, problem) in reading.problems {
                review.report(at(line), problem);
            }
            bank_files.extend(reading.message.map(|message| BankFile { file, name: name.clone(), message }));
            sightings.extend(reading.sighting.map(|it| (file, it)));
            review.reserve(reading.records.len());
            let mut clues = reading.clues.iter();
            for record in reading.records {
                let place = at(record.line);
                if let Some(clues) = clues.next() {
                    first_einvoice.get_or_insert_with(|| place.clone());
                    review.learn(&record, clues);
                }
                review.consider(record, file, &place);
            }
            // A workbook is described by its first sheet, or by one whose columns must be chosen.
            if summary.is_none() || needs_columns {
                let Reading { format, other_lines, preview, .. } = reading;
                summary = Some(FileSummary {
                    name: source.name.clone(),
                    format,
                    invoices: 0,
                    other_lines,
                    preview,
                    printed: None,
                });
            }
        }
        files.extend(summary.map(|summary| FileSummary { printed, ..summary }));
    }
    if let Some(place) = first_einvoice.filter(|_| !files.iter().any(FileSummary::is_bank_statement)) {
        review.report(place, Problem::PaymentsUnknown);
    }

    let mut import = review.finish(files, &bank_files, circumstances.listed);
    for it in &mut import.evidence {
        sightings.get(&it.file).into_iter().for_each(|sighting| it.sighting.clone_from(sighting));
    }
    import.items.iter().for_each(|item| import.files[item.files[0]].invoices += 1);
    import.sort_findings();
    import
}

/// A bill that takes no part, and is to be paid all the same.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct OutsideBill {
    /// Its supplier's id, or else its name.
    pub counterparty: String,
    /// Its number.
    pub number: String,
    /// When it is due, or else when it was issued.
    pub due: Option<String>,
    /// The [code](crate::Problem::code) of why it takes no part.
    pub code: String,
}
