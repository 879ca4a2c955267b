//! The payments of all statements against a firm's invoices: which are paid, and of which that cannot be told.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use gridlock_book::{Entry, Invoice, Side, normalise_firm_id, normalise_number};
use jiff::civil::Date;

use super::evidence::Debts;
use super::gaps::Contents;
use super::returns::Returns;
use super::shares::{Shares, Split, Sum};
use super::weighing::{CannotTell, Party, Unknown, netted, weigh};
use super::{Clues, Message, Payment};
use crate::bounds::value;
use crate::circumstances::{Circumstances, PaidSum};
use crate::meaning::Meaning;
use crate::record::{Identity, Parties, Record, identity};
use crate::settings::key;
use crate::table::wording;
use crate::{Finding, Money, Place, Problem, Question, Settings, check_vat_id, plain_number};

/// An e-invoice's side, the other firm's name, its normalised number and its amount. That needs no contacts.
type Document = (Side, String, String, u64);

fn document(invoice: &Invoice) -> Document {
    (invoice.side, invoice.name.clone(), normalise_number(&invoice.number), invoice.amount_cents)
}

#[derive(Default)]
pub(crate) struct Payments {
    /// Each with its file's name.
    messages: Vec<(Arc<str>, Message)>,
    einvoices: HashMap<Document, (Place, Clues)>,
    set_off_cents: HashMap<Identity, u64>,
    pub credited_cents: HashMap<Identity, u64>,
    paid_before: HashMap<Identity, Vec<PaidSum>>,
    settings: Settings,
}

/// A bank payment that may be for an invoice which is not known yet.
#[derive(Clone, Debug)]
pub struct Unexplained {
    /// The name of its statement.
    pub file: Arc<str>,
    /// That of the invoices which it may pay.
    pub side: Side,
    /// Unless it is in another currency.
    pub cents: Option<u64>,
    /// A pending one may have none.
    pub date: Option<Date>,
    /// Of the other party, as the bank spells them.
    pub names: Vec<String>,
    /// Its normalised id, if that is known. A payment that may be with several firms is given for each.
    pub firm: Option<String>,
}

#[derive(Default)]
pub(crate) struct Paid {
    by: HashMap<Identity, Place>,
    /// The sum of the payments that are plainly for an invoice.
    cents: HashMap<Entry, u64>,
    /// Those of them that are booked.
    pub booked: HashMap<Entry, PaidSum>,
}

/// What the statements cannot tell.
#[derive(Default)]
pub(crate) struct Doubts {
    /// The invoices that wait, each with the entry that may have paid it.
    pub held: HashMap<Identity, Place>,
    /// What the firm is asked, each at its first entry, and how many invoices wait for that.
    pub questions: Vec<(Finding, usize)>,
    pub unexplained: Vec<Unexplained>,
}

/// What an entry or a missing page says of some invoices, given the firm's answers.
enum Outcome {
    Paid(Vec<usize>),
    /// All that is plainly paid of an invoice.
    Sum(usize, Sum),
    Unexplained(Unexplained),
    CannotTell(Problem, CannotTell),
}

impl Payments {
    pub fn add(&mut self, file: &Arc<str>, message: Option<Message>) {
        self.messages.extend(message.map(|it| (file.clone(), it)));
    }

    /// The clues are for the payable and for the receivable that an e-invoice may be.
    pub fn learn(&mut self, record: &Record, place: &Place, clues: [Clues; 2]) {
        let Parties::Document { seller, buyer } = &record.parties else { return };
        let number = normalise_number(&plain_number(&record.number));
        for ((side, party), clues) in
            [(Side::Payable, seller), (Side::Receivable, buyer)].into_iter().zip(clues)
        {
            let document = (side, party.name.clone(), number.clone(), record.amount_cents.unsigned_abs());
            self.einvoices.entry(document).or_insert((place.clone(), clues));
        }
    }

    /// Takes what the firm knows, if there is a statement to weigh with it.
    pub fn consult(&mut self, settings: &Settings, known: Circumstances) {
        if !self.messages.is_empty() {
            self.settings = settings.clone();
            self.set_off_cents = (known.setoffs)().iter().map(|(it, cents)| (identity(it), *cents)).collect();
            self.paid_before =
                (known.payments)().into_iter().map(|(it, sums)| (identity(&it), sums)).collect();
        }
    }

    pub fn amounts(&self) -> impl Iterator<Item = (Side, u64)> {
        self.messages.iter().flat_map(|(_, it)| &it.payments).filter_map(|it| Some((it.side, it.cents?)))
    }

    pub fn texts(&self) -> impl Iterator<Item = (&str, Side, &str)> {
        let payments = self
            .messages
            .iter()
            .flat_map(|(file, it)| it.payments.iter().map(move |payment| (&**file, payment)));
        payments.flat_map(|(file, it)| it.texts.iter().map(move |text| (file, it.side, text.as_str())))
    }

    /// Where its e-invoice is, if that is among the files.
    pub fn place_of(&self, invoice: &Invoice) -> Option<&Place> {
        self.einvoices.get(&document(invoice)).map(|(place, _)| place)
    }

    /// Whether a payment has just its amount.
    pub fn has_one_for(&self, invoice: &Invoice) -> bool {
        let mut all = self.messages.iter().flat_map(|(_, it)| &it.payments);
        all.any(|it| (it.side, it.cents) == (invoice.side, Some(invoice.amount_cents)))
    }

    /// Which of these invoices are paid.
    pub fn paid(&self, invoices: &[&Invoice]) -> Paid {
        let mut paid = Paid::default();
        let both = self.debts(invoices);
        for ((side, debts), (_, opposite)) in both.iter().zip(both.iter().rev()) {
            let mut places = vec![None; debts.all.len()];
            self.for_each_outcome(*side, debts, opposite, |place, outcome| match outcome {
                Outcome::Paid(invoices) => {
                    for at in invoices {
                        places[at].get_or_insert_with(|| place.clone());
                    }
                }
                Outcome::Sum(at, sum) => {
                    places[at] = Some(place.clone());
                    let entry = debts.all[at].invoice.entry();
                    paid.cents.insert(entry, sum.cents);
                    paid.booked.extend(sum.booked.map(|it| (entry, it)));
                }
                Outcome::Unexplained(_) | Outcome::CannotTell(..) => {}
            });
            paid.by.extend(by_identity(debts, places));
        }
        paid
    }

    /// Of which `open` invoices it cannot be told. The `others` only help to explain payments.
    pub fn doubts(&self, open: &[&Invoice], others: &[&Invoice]) -> Doubts {
        let mut doubts = Doubts::default();
        let mut asked = HashMap::new();
        let both = self.debts(&[open, others].concat());
        for ((side, debts), (_, opposite)) in both.iter().zip(both.iter().rev()) {
            let open = HashSet::<_>::from_iter(open.iter().map(|it| identity(it)));
            let is_open = Vec::from_iter(debts.all.iter().map(|it| open.contains(&identity(it.invoice))));
            let mut places = vec![None; debts.all.len()];
            self.for_each_outcome(*side, debts, opposite, |place, outcome| {
                let (problem, CannotTell { concerned, held, .. }) = match outcome {
                    Outcome::CannotTell(problem, doubt) => (problem, doubt),
                    Outcome::Unexplained(payment) => return doubts.unexplained.push(payment),
                    Outcome::Paid(_) | Outcome::Sum(..) => return,
                };
                if !concerned.iter().any(|&at| is_open[at]) {
                    return;
                }
                let question = *asked.entry(problem.to_string()).or_insert(doubts.questions.len());
                if question == doubts.questions.len() {
                    doubts.questions.push((Finding { place: place.clone(), problem }, 0));
                }
                for at in held.into_iter().filter(|&at| is_open[at]) {
                    doubts.questions[question].1 += usize::from(places[at].is_none());
                    places[at].get_or_insert_with(|| place.clone());
                }
            });
            doubts.held.extend(by_identity(debts, places));
        }
        doubts
    }

    /// Of each side, unless there is no statement.
    fn debts<'a>(&self, invoices: &[&'a Invoice]) -> Vec<(Side, Debts<'a>)> {
        let of_side = |side| {
            let mut debts = Debts::default();
            let no_clues = Clues::default();
            for invoice in invoices.iter().filter(|it| it.side == side) {
                let clues = self.einvoices.get(&document(invoice)).map_or(&no_clues, |(_, clues)| clues);
                let identity = identity(invoice);
                let paid = self.paid_before.get(&identity).cloned().unwrap_or_default();
                let settled = [&self.set_off_cents, &self.credited_cents]
                    .map(|it| it.get(&identity).copied().unwrap_or(0));
                debts.add(invoice, settled, paid, clues);
            }
            (side, debts)
        };
        Side::BOTH.into_iter().filter(|_| !self.messages.is_empty()).map(of_side).collect()
    }

    fn for_each_outcome(
        &self,
        side: Side,
        debts: &Debts,
        opposite: &Debts,
        mut found: impl FnMut(&Place, Outcome),
    ) {
        let contents = Contents::of(self.messages.iter().map(|(_, message)| message));
        let contacts = HashMap::<_, _>::from_iter(
            self.settings.contacts.iter().map(|(name, id)| (key(name), id.as_deref().map(normalise_firm_id))),
        );
        let mut splits = Vec::new();
        for (at, (file, message)) in self.messages.iter().enumerate() {
            for payment in &message.payments {
                let place = Place { file: file.clone(), line: payment.line };
                let contact = contacts.get(&key(&payment.party()));
                let party = |debts: &Debts| {
                    let firm = |id: &Option<String>| debts.firms.get(id.as_ref()?).copied();
                    contact.map_or(Party::Unknown, |id| firm(id).map_or(Party::Other, Party::Firm))
                };
                if payment.side != side {
                    if !debts.all.is_empty() {
                        found(&place, self.asked(payment, netted(payment, party(opposite), opposite, debts)));
                    }
                    continue;
                }
                let mut verdict = weigh(payment, party(debts), debts);
                if let Some(Split::Among { named, others }) = &mut verdict.split
                    && payment.cents <= Some(named.iter().map(|&at| debts.all[at].remainder_cents).sum())
                    && self.settings.meaning(&payment.question()) == Some(Meaning::Debt)
                {
                    others.retain(|at| verdict.paid.contains(at));
                }
                if payment.sum.as_ref().is_some_and(|sum| contents.lists(sum, at)) {
                    // The other file speaks for it, but may lack its text.
                    verdict = verdict.only_what_it_names();
                }
                splits.extend(verdict.split.map(|split| (payment, at, split)));
                found(&place, Outcome::Paid(Vec::from_iter(verdict.paid)));
                for doubt in verdict.doubts.into_iter().filter(|it| !it.concerned.is_empty()) {
                    found(&place, self.asked(payment, doubt));
                }
                let Some(firms) = verdict.unexplained else { continue };
                let ids = firms.iter().map(|&firm| Some(debts.id_of(firm)));
                for id in ids.chain(firms.is_empty().then(|| contact.cloned().flatten())) {
                    found(&place, payment.unexplained(file, id));
                }
            }
            for page in &message.pages {
                for number in contents.missing_beside(page) {
                    let is_earlier = |&at: &usize| debts.all[at].issued <= page.created.unwrap_or(Date::MAX);
                    let held = Vec::from_iter((0..debts.all.len()).filter(is_earlier));
                    let doubt = CannotTell { unknown: Unknown::Payments, concerned: held.clone(), held };
                    let question =
                        Question::new(side, Question::PAYMENT, &format!("page {number} of {}", page.name));
                    let place = Place { file: file.clone(), line: page.line };
                    found(&place, self.answered(Problem::MissingPage, question, doubt));
                }
            }
        }
        self.add_up(side, debts, splits, found);
    }

    /// Each payment comes with the place of its file.
    fn add_up(
        &self,
        side: Side,
        debts: &Debts,
        mut splits: Vec<(&Payment, usize, Split)>,
        mut found: impl FnMut(&Place, Outcome),
    ) {
        splits.sort_by_key(|(it, _, split)| {
            (it.is_pending || it.date.is_none(), it.date, matches!(split, Split::Among { .. }))
        });
        let mut shares = Shares::new(debts, Returns::of(self.messages.iter().map(|(_, it)| it), side));
        let mut places = HashMap::new();
        for (payment, file, split) in splits {
            let place = Place { file: self.messages[file].0.clone(), line: payment.line };
            let overpaid = shares.add(payment, file, &split);
            for firm in BTreeSet::from_iter(overpaid.into_iter().map(|at| debts.all[at].firm)) {
                let mut held = debts.of_firm[firm].clone();
                held.retain(|&at| debts.all[at].issued <= payment.date.unwrap_or(Date::MAX));
                let doubt = CannotTell { unknown: Unknown::Invoices, concerned: held.clone(), held };
                found(&place, self.asked(payment, doubt));
                found(&place, payment.unexplained(&place.file, Some(debts.id_of(firm))));
            }
            places.extend(split.named().into_iter().map(|at| (at, place.clone())));
        }
        for (at, sum) in shares.sums() {
            let whole_file = || Place { file: self.messages[0].0.clone(), line: 1 };
            found(&places.remove(&at).unwrap_or_else(whole_file), Outcome::Sum(at, sum));
        }
    }

    fn asked(&self, payment: &Payment, doubt: CannotTell) -> Outcome {
        let question = payment.question();
        match doubt.unknown {
            Unknown::Payments => self.answered(Problem::Batch, question, doubt),
            Unknown::Party if !key(&payment.party()).is_empty() => {
                Outcome::CannotTell(Problem::UnknownParty(payment.party()), doubt)
            }
            Unknown::Party | Unknown::Invoices => self.answered(Problem::UnclearPayment, question, doubt),
        }
    }

    fn answered(&self, ask: fn(Question) -> Problem, question: Question, doubt: CannotTell) -> Outcome {
        match self.settings.meaning(&question) {
            None => Outcome::CannotTell(ask(question), doubt),
            Some(Meaning::Debt) => Outcome::Paid(Vec::new()),
            Some(_) => Outcome::Paid(doubt.held),
        }
    }
}

fn by_identity(debts: &Debts, places: Vec<Option<Place>>) -> impl Iterator<Item = (Identity, Place)> {
    debts.all.iter().zip(places).filter_map(|(debt, place)| place.map(|it| (identity(debt.invoice), it)))
}

impl Paid {
    /// Where a payment is that may be for this invoice.
    pub fn by(&self, invoice: &Invoice) -> Option<&Place> {
        if self.by.is_empty() { None } else { self.by.get(&identity(invoice)) }
    }

    /// The invoice, with what is left of it, if a payment is plainly for it.
    pub fn with_unpaid_cents(&self, invoice: &Invoice) -> Option<(Invoice, u64)> {
        let paid = self.cents.get(&invoice.entry())?;
        Some((invoice.clone(), invoice.amount_cents.saturating_sub(*paid)))
    }
}

impl Payment {
    /// What the other party is called among the contacts. Where the bank names none, it goes by the words of the text.
    /// A payer chooses those, and they end up in a command, so nothing is kept that a shell would read.
    fn party(&self) -> String {
        let of_text = || self.texts.iter().map(|it| wording(it)).max_by_key(String::len).unwrap_or_default();
        let name = self.names.last().or(Some(&self.account).filter(|it| !it.is_empty()));
        let name = name.cloned().unwrap_or_else(of_text);
        let name = name.replace(['"', '`', '$', '\\', '!', '%', '“', '”', '„'], "");
        match name.trim_start_matches(['-', ' ']) {
            // The answer to "who is DE811111111?" would redirect that id.
            name if check_vat_id(name) == Some(true) => format!("Account {name}"),
            // The `RF` of a reference is nobody's name.
            name if !self.has_a_party() && name.len() <= 3 => String::new(),
            name => value(name).into_owned(),
        }
    }

    fn unexplained(&self, file: &Arc<str>, firm: Option<String>) -> Outcome {
        let Self { side, cents, date, .. } = *self;
        Outcome::Unexplained(Unexplained {
            file: file.clone(),
            side,
            cents,
            date,
            names: self.names.clone(),
            firm,
        })
    }

    /// It is the same in each file that has this payment.
    fn question(&self) -> Question {
        let amount = Money::cents(self.cents.unwrap_or(self.booked_cents));
        let value = self.date.map_or_else(|| format!("{amount:#}"), |date| format!("{amount:#} on {date}"));
        Question::new(self.side, Question::PAYMENT, &value)
    }
}
