//! From a firm's files to the invoices for its book, and a report on everything else.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use gridlock_book::{Entry, Invoice, Side};
use jiff::civil::Date;
use serde::Serialize;

use crate::bank::{Paid, Payments, Unexplained, camt};
use crate::circumstances::{Circumstances, PaidSum};
use crate::record::{Parties, Reading, identity};
use crate::review::Review;
use crate::settings::key;
use crate::strangers::Strangers;
use crate::{Finding, Place, Preview, Problem, Question, Settings, Severity, Source};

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
    /// The credit notes and corrections among the e-invoices. None of them is an item.
    pub amendments: Vec<Amendment>,
    /// The other firm's id in each of those, with the name that it gives. Both are normalised like ids.
    pub names_in_amendments: BTreeSet<(String, String)>,
    /// The invoices in these files that they name. None of them is an item.
    pub amended: Vec<Invoice>,
    /// The side, firm and number of each invoice that a row shows as paid, cancelled or reduced, or a bank statement as
    /// paid. None of them is an item.
    pub closed: Vec<(Side, String, String)>,
    /// Those of them whose payment a bank statement plainly shows, each with what that left of its amount.
    pub unpaid_cents: Vec<(Invoice, u64)>,
    /// For each of those, its booked payments.
    pub paid: HashMap<Entry, PaidSum>,
    /// The bank payments that no invoice accounts for.
    pub unexplained_payments: Vec<Unexplained>,
    /// Each row that has an invoice as open although it is [closed](Self::closed), and each of a ledger that an
    /// amendment names.
    pub contradicted: Vec<Item>,
    /// The invoices of which the bank statements cannot tell whether they are paid. They are neither items nor closed.
    /// One that was only [listed](Self::check_against) has no files.
    pub in_doubt: Vec<Item>,
    /// The side, firm and number of each item of which its own ledger cannot tell that.
    pub may_be_paid: Vec<(Side, String, String)>,
    /// The e-invoices whose numbers a ledger has too. There the ledger's row is the item.
    pub also_exported: Vec<Invoice>,
    /// Each number that [`plain_number`](crate::plain_number) has changed, and how it was written. Both are normalised.
    pub respelled: BTreeSet<(String, String)>,
    /// The ledgers' unallocated credits and payments.
    pub credits: Vec<crate::Credit>,
    /// The last run that a row numbered `Gridlock run N` says is booked. Such a row is no item.
    pub booked_through: Option<u64>,
    /// From this place on, it is a bank statement that [contradicts](Self::contradicted) them.
    pub(crate) first_paid: usize,
    pub(crate) strangers: Strangers,
    pub(crate) payments: Payments,
}

/// An e-invoice that takes back all or part of earlier ones, whose debt may return under another number.
/// Its id and numbers are normalised.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Amendment {
    /// That of the earlier invoices.
    pub side: Side,
    /// The other firm's id.
    pub counterparty: String,
    /// Its own number.
    pub number: String,
    /// Its own amount, which tells it from another with that number.
    pub amount_cents: i64,
    /// The numbers of the earlier invoices, if it gives any.
    pub amends: Vec<String>,
    /// It is itself the invoice that takes their place. After a credit note, any invoice may be.
    pub is_correction: bool,
    /// It lowers what is owed by its amount.
    pub is_credit: bool,
    /// Its date of issue.
    pub issued: Option<Date>,
}

impl Amendment {
    /// The same on the other side. A buyer who writes a credit note may well appear in it as the seller.
    pub fn swapped(&self) -> Self {
        Self { side: other_side(self.side), ..self.clone() }
    }
}

pub(crate) fn other_side(side: Side) -> Side {
    match side {
        Side::Payable => Side::Receivable,
        Side::Receivable => Side::Payable,
    }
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
    /// an unknown contact may show it as paid. That is an error too, unless their names agree. One that a bank statement
    /// may show as paid is closed too, or in doubt.
    pub fn check_against<'a>(&mut self, listed: impl IntoIterator<Item = &'a Invoice>) {
        // The listed invoices may explain what the files alone did not.
        self.items.extend(self.in_doubt.drain(..).filter(|it| !it.files.is_empty()));
        for finding in self.findings.extract_if(.., |it| it.problem.is_doubt_of_a_payment()) {
            if let Problem::UnknownParty(name) = finding.problem {
                self.unknown_contacts.remove(&name);
            }
        }
        let listed = Vec::from_iter(listed);
        let given = self.items.iter().chain(&self.contradicted).map(|item| &item.invoice);
        let paid = self.payments.paid(&Vec::from_iter(given.chain(listed.iter().copied())));
        self.reopen_all_but(&paid);
        let mut decided: HashSet<_> = self.items.iter().map(|it| identity(&it.invoice)).collect();
        decided.extend(self.closed.iter().cloned());
        let listed = Vec::from_iter(listed.into_iter().filter(|it| !decided.contains(&identity(it))));
        for &invoice in &listed {
            if let Some(by) = paid.by(invoice) {
                self.closed.push(identity(invoice));
                self.unpaid_cents.extend(paid.with_unpaid_cents(invoice));
                let problem = Problem::Paid { number: invoice.number.clone(), by: by.clone() };
                self.findings.push(Finding { place: by.clone(), problem });
                continue;
            }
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
        self.paid = paid.booked;
        self.hold_back_those_in_doubt(&listed);
    }

    /// Of those that the files alone showed as paid. One that is there twice stays out, since its copies were not compared.
    /// So does one with a payment's amount, since the listed invoice may have been paid before.
    fn reopen_all_but(&mut self, paid: &Paid) {
        let mut counts = BTreeMap::<_, usize>::new();
        self.contradicted.iter().for_each(|it| *counts.entry(identity(&it.invoice)).or_default() += 1);
        let is_open = |it: &mut Item| {
            paid.by(&it.invoice).is_none()
                && !self.payments.has_one_for(&it.invoice)
                && counts[&identity(&it.invoice)] == 1
        };
        let open = Vec::from_iter(self.contradicted.extract_if(self.first_paid.., is_open));
        let identities = HashSet::<_>::from_iter(open.iter().map(|it| identity(&it.invoice)));
        let places =
            open.iter().filter_map(|it| Some((self.payments.place_of(&it.invoice)?, &it.invoice.number)));
        let places = BTreeSet::from_iter(places);
        self.closed.retain(|it| !identities.contains(it));
        self.findings.retain(|it| !matches!(&it.problem, Problem::Paid { number, .. } if places.contains(&(&it.place, number))));
        self.items.extend(open);
    }

    /// A ledger knows of its own payments, so of the files' invoices only e-invoices wait. As the last step, it also counts
    /// each file's invoices and sorts the findings.
    fn hold_back_those_in_doubt(&mut self, listed: &[&Invoice]) {
        let closed = HashSet::<_>::from_iter(&self.closed);
        let (listed, mut others): (Vec<_>, Vec<_>) =
            listed.iter().partition(|it| !closed.contains(&identity(it)));
        let mut open = listed.clone();
        for item in &self.items {
            if item.is_as_issued { &mut open } else { &mut others }.push(&item.invoice);
        }
        others.extend(
            self.contradicted.iter().map(|it| &it.invoice).chain(&self.amended).chain(&self.also_exported),
        );
        let doubts = self.payments.doubts(&open, &others);
        self.unexplained_payments = doubts.unexplained;

        for (finding, waiting) in doubts.questions {
            if let Problem::UnknownParty(name) = &finding.problem {
                *self.unknown_contacts.entry(name.clone()).or_default() += waiting;
            }
            self.findings.push(finding);
        }
        let is_held =
            |invoice: &Invoice| !doubts.held.is_empty() && doubts.held.contains_key(&identity(invoice));
        self.in_doubt.extend(self.items.extract_if(.., |it| is_held(&it.invoice)));
        self.in_doubt.extend(
            listed.into_iter().filter(|it| is_held(it)).map(|it| Item::new(it.clone(), false, Vec::new())),
        );
        for Item { invoice, .. } in &self.in_doubt {
            let by = &doubts.held[&identity(invoice)];
            let place = self.payments.place_of(invoice).unwrap_or(by).clone();
            let problem = Problem::InDoubt { number: invoice.number.clone(), by: by.clone() };
            self.findings.push(Finding { place, problem });
        }
        self.files.iter_mut().for_each(|file| file.invoices = 0);
        self.items.iter().for_each(|item| self.files[item.files[0]].invoices += 1);
        self.findings.sort_by(|a, b| (a.problem.severity(), &a.place).cmp(&(b.problem.severity(), &b.place)));
    }

    /// What is written about each bank payment, with its file's name and the side of what it may pay.
    pub fn payment_texts(&self) -> impl Iterator<Item = (&str, Side, &str)> {
        self.payments.texts()
    }

    /// The side and the cents of each bank payment.
    pub fn payment_amounts(&self) -> impl Iterator<Item = (Side, u64)> {
        self.payments.amounts()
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
        let mut counts = BTreeMap::new();
        for question in self.findings.iter().filter_map(|it| it.problem.question()) {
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
    let mut payments = Payments::default();
    for (file, source) in sources.iter().enumerate() {
        let mut summary: Option<FileSummary> = None;
        let mut printed = None;
        for (name, mut reading) in source.read(firm.currency, circumstances.today, settings) {
            printed = printed.into_iter().chain(reading.printed).min();
            let name: Arc<str> = name.into();
            let at = |line| Place { file: name.clone(), line };
            let needs_columns =
                reading.problems.iter().any(|(_, problem)| *problem == Problem::UnknownColumns);
            for (line, problem) in reading.problems {
                review.report(at(line), problem);
            }
            payments.add(&name, reading.message);
            review.reserve(reading.records.len());
            for record in reading.records {
                let place = at(record.line);
                if matches!(record.parties, Parties::Document { .. }) {
                    first_einvoice.get_or_insert_with(|| place.clone());
                    payments.learn(&record, &place, std::mem::take(&mut reading.clues));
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

    payments.consult(settings, circumstances);
    let mut import = review.finish(files, payments);
    import.hold_back_those_in_doubt(&[]);
    import
}
