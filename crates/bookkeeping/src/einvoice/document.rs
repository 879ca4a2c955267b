//! What an e-invoice says, in the terms and the code lists of EN 16931, and what follows from that.

use std::collections::BTreeSet;

use gridlock_book::{normalise_firm_id, normalise_number};
use jiff::civil::Date;

use super::amounts::Amounts;
use super::means::{CLEARING, DIRECT_DEBITS, PAID_ON_BUYING, TRANSFERS};
use super::nodes::{MAX_NAMES_OR_IDS, first_few};
use crate::meaning::{CORRECTION_CODES, Meaning};
use crate::record::{Clues, Kind, Parties, Party, Record, Way};
use crate::terms::{due_by, saying_collected, saying_paid};
use crate::words::{is_filler, is_same_name_in_any_order};
use crate::{Problem, Question, Scope, Settings, check_vat_id};

/// Of code list UNTDID 1001.
pub(super) const INVOICE: &str = "380";
pub(super) const CREDIT_NOTE: &str = "381";
pub(super) const CORRECTION: &str = "384";

/// One invoice.
#[derive(Default)]
pub(super) struct Document {
    pub line: usize,
    pub number: String,
    /// By UNTDID 1001. A national code that has no place there stays, and the firm is asked.
    pub type_code: String,
    /// Whatever its code.
    pub is_a_credit_note: bool,
    /// What it is, if it is no debt between its two parties.
    pub no_debt: Option<String>,
    pub currency: String,
    /// What is to be paid.
    pub amount_cents: i64,
    /// What has been taken off that as paid or allocated.
    pub prepaid_cents: i64,
    pub amounts: Amounts,
    pub issued: Option<Date>,
    /// Of instalments, the first.
    pub due: Option<Date>,
    /// The days of its payments, where several mean instalments.
    pub schedule: BTreeSet<Date>,
    pub terms: Vec<String>,
    pub notes: Vec<String>,
    /// In words, a code by which it may be paid already.
    pub may_be_paid: Option<&'static str>,
    /// By UNTDID 4461.
    pub means: Vec<String>,
    /// In words, what else speaks against a plain transfer, such as a mandate.
    pub hindrance: Option<&'static str>,
    pub preceding: Vec<String>,
    pub seller: Trader,
    pub buyer: Trader,
    /// By a code, its claim has gone to a factor.
    pub is_assigned: bool,
    /// Whom it is to be paid to, unless that is plainly the seller.
    pub payees: Vec<String>,
    pub references: Vec<String>,
}

/// A seller or a buyer.
#[derive(Clone, Default)]
pub(super) struct Trader {
    /// Best first.
    pub names: Vec<String>,
    /// Its VAT id. It may be empty.
    pub id: String,
    pub accounts: Vec<String>,
}

impl Trader {
    /// Whether a payee with this name is this party, or nobody at all.
    pub fn is_called(&self, name: &str) -> bool {
        is_filler(name)
            || self.names.iter().take(MAX_NAMES_OR_IDS).any(|own| is_same_name_in_any_order(name, own))
    }

    fn party(&self) -> Party {
        // The answer to "who is DE811111111?" would redirect that id.
        let name =
            self.names.iter().find(|name| !name.is_empty()).filter(|name| check_vat_id(name) != Some(true));
        Party { name: name.cloned().unwrap_or_default(), id: self.id.clone() }
    }
}

impl Document {
    /// With the clues of its seller and of its buyer.
    pub fn into_record(mut self, settings: &Settings) -> (Record, [Clues; 2]) {
        let (due, doubts) = self.due_and_doubts(settings);
        let assigned = self.assignment(settings);
        let way = if assigned.is_some() { Way::Other(None) } else { self.way(settings) };
        if self.schedule.len() > 1 && self.schedule.first() < self.issued.as_ref() {
            self.amounts.doubt("one of its payments is dated before its issue");
        }
        // The account of a factor must not become the supplier's.
        self.seller.accounts.retain(|_| assigned.is_none());
        let type_code = &*self.type_code;
        let question = Question::new(Scope::EInvoices, Question::TYPE_CODE, type_code);
        let is_credit = self.is_a_credit_note || (self.amount_cents, self.prepaid_cents) < (0, 0);
        let known = Meaning::of_type_code(type_code);
        let meaning = if is_credit { Some(Meaning::Credit) } else { settings.meaning(&question).or(known) };
        // A final invoice also names earlier ones, its instalments, and takes nothing of them back.
        let amends = meaning != Some(Meaning::Debt) || known != Some(Meaning::Debt);
        let is_named =
            |earlier: &String| !earlier.is_empty() && (amends || !is_placeholder(earlier, &self.number));
        self.preceding.retain(|earlier| self.no_debt.is_none() && is_named(earlier));
        let kind = match (meaning, assigned) {
            _ if let Some(what) = self.no_debt => Kind::Excluded(Problem::NotAnInvoice(what)),
            _ if !is_credit && CORRECTION_CODES.contains(&type_code) => Kind::Correction,
            (None, _) => Kind::Excluded(Problem::UnknownMeaning(question)),
            (Some(Meaning::Credit), _) => Kind::Credit,
            (Some(Meaning::NoDebt), _) => Kind::Excluded(Problem::NotAnInvoice(format!("type {type_code}"))),
            // The claim may have been sold to a factor, and is then not the seller's to set off.
            (Some(Meaning::Debt), Some(problem)) => Kind::Excluded(problem),
            (Some(Meaning::Debt), None) if !self.preceding.is_empty() => Kind::Correction,
            (Some(Meaning::Debt), None) => Kind::Invoice,
        };
        let (amends, follows) =
            if amends { (self.preceding, Vec::new()) } else { (Vec::new(), self.preceding) };
        let unexplained = self.amounts.unexplained.filter(|_| kind == Kind::Invoice && self.amount_cents > 0);
        let is_collected = matches!(way, Way::Other(_));
        let record = Record {
            line: self.line,
            kind,
            parties: Parties::Document { seller: self.seller.party(), buyer: self.buyer.party() },
            number: self.number,
            amount_cents: if unexplained.is_some() { self.amounts.most_cents } else { self.amount_cents },
            unexplained,
            way,
            currency: self.currency,
            issued: self.issued,
            due,
            ledger_id: String::new(),
            doubts,
            amends,
            follows,
            prepaid_cents: self.prepaid_cents,
            may_be_paid: false,
            is_guessed: false,
        };
        let references = first_few(self.references);
        let clues = [self.seller, self.buyer].map(|Trader { names, accounts, .. }| Clues {
            names: first_few(names).into_iter().filter(|it| !is_filler(it)).collect(),
            accounts: first_few(accounts),
            references: references.clone(),
            is_collected,
        });
        (record, clues)
    }

    /// Its answer holds only for this seller.
    fn question(&self, column: &str, words: &str) -> Question {
        let Party { name, id } = self.seller.party();
        let mut question = Question::of_words(Scope::EInvoices, column, words);
        question.value += &format!(" ({})", normalise_firm_id(if id.is_empty() { &name } else { &id }));
        question
    }

    /// A name alone may be the seller's under another spelling, which the firm can say.
    fn assignment(&self, settings: &Settings) -> Option<Problem> {
        let number = self.number.clone();
        if self.is_assigned {
            return Some(Problem::Assigned { number, payee: "a factor".to_owned(), question: None });
        }
        self.payees.iter().find_map(|payee| {
            let question = self.question(Question::PAYEE, payee);
            let answer = settings.meaning(&question);
            (answer != Some(Meaning::Debt)).then(|| Problem::Assigned {
                number: number.clone(),
                payee: payee.clone(),
                question: answer.is_none().then(|| question.into()),
            })
        })
    }

    /// It is a plain transfer if nothing in it says anything else.
    fn way(&self, settings: &Settings) -> Way {
        if self.means.iter().any(|it| DIRECT_DEBITS.contains(&&**it)) {
            return Way::Other(None);
        }
        // Beside the code of a transfer, a note only advertises direct debits.
        let notes = self.notes.iter().filter(|_| !self.means.iter().any(|it| TRANSFERS.contains(&&**it)));
        let codes = self.means.iter().filter(|it| !it.is_empty() && !TRANSFERS.contains(&&***it));
        let signs = (codes.map(|it| format!("code {it}")))
            .chain(self.hindrance.map(str::to_owned))
            .chain((self.schedule.len() > 1).then(|| "instalments".to_owned()))
            .chain(self.terms.iter().chain(notes).flat_map(|it| saying_collected(it)).map(str::to_owned));
        Way::of(signs.map(|it| self.question(Question::MEANS, &it)), settings)
    }

    /// It waits for the firm's word if it may be paid already, or only terms that are not understood say when it is due.
    fn due_and_doubts(&self, settings: &Settings) -> (Option<Date>, Vec<Problem>) {
        let Self { terms, notes, means, issued, .. } = self;
        let mut unclear = Vec::from_iter(self.may_be_paid);
        // Beside a deposit they may speak of the rest too.
        let texts = terms.iter().chain(notes).filter(|_| self.amount_cents != 0 || self.prepaid_cents == 0);
        unclear.extend(texts.flat_map(|it| saying_paid(it)));
        let terms = terms.join("; ");
        let due = self.due.or_else(|| {
            let issued = issued.filter(|_| !is_filler(&terms))?;
            let due = due_by(&terms, issued);
            unclear.extend(due.is_none().then_some(&*terms));
            due.or(Some(issued))
        });
        if due <= *issued && !means.is_empty() && means.iter().all(|it| PAID_ON_BUYING.contains(&&**it)) {
            unclear.push("payment by cash, card or an online service");
        }
        unclear.extend(means.iter().any(|it| it == CLEARING).then_some("payment by clearing"));
        // Each needs its own answer, and the next is asked once the first has one.
        let mut questions = unclear.into_iter().map(|it| self.question(Question::TEXT, it));
        let doubt = questions.find_map(|question| match settings.meaning(&question) {
            Some(Meaning::Debt) => None,
            Some(_) => Some(Problem::NotApproved { number: self.number.clone(), status: question.value }),
            None => Some(Problem::UnclearText(question)),
        });
        (due, Vec::from_iter(doubt))
    }
}

/// Some programs fill in the earlier invoice whether or not there is one: with words, with zeros, or with this one.
fn is_placeholder(earlier: &str, own: &str) -> bool {
    let has_digits = |number: &str| number.contains(|c: char| c.is_numeric() && c != '0');
    is_filler(earlier)
        || (has_digits(own) && !has_digits(earlier))
        || normalise_number(earlier) == normalise_number(own)
}
