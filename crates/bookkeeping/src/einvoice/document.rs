//! What an e-invoice says, in the terms and the code lists of EN 16931, and what follows from that.

use gridlock_book::normalise_number;
use jiff::civil::Date;
use roxmltree::Node;

use crate::bounds::value;
use crate::meaning::{CORRECTION_CODES, Meaning};
use crate::record::{Clues, Kind, Parties, Party, Record};
use crate::terms::{due_by, saying_paid};
use crate::words::is_filler;
use crate::xml::{self, line_of, select, text};
use crate::{Problem, Question, Scope, Settings, check_vat_id};

/// Of code list UNTDID 4461: cash, cards and online services, by which one pays on buying.
const PAID_ON_BUYING: [&str; 5] = [CASH, CARD, "54", "55", ONLINE];
const DIRECT_DEBITS: [&str; 2] = [DIRECT_DEBIT, "59"];
pub(super) const CASH: &str = "10";
pub(super) const CARD: &str = "48";
pub(super) const ONLINE: &str = "68";
pub(super) const DIRECT_DEBIT: &str = "49";
pub(super) const OTHER_MEANS: &str = "1";
/// Of code list UNTDID 1001.
pub(super) const INVOICE: &str = "380";
pub(super) const CREDIT_NOTE: &str = "381";
pub(super) const CORRECTION: &str = "384";

pub(super) const MAX_NAMES_OR_IDS: usize = 8;
/// In one file. Each has its line counted from the top.
const MAX_INVOICES: usize = 500;

/// A line, and what is wrong there.
pub(super) type Fault = (usize, Problem);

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
    pub issued: Option<Date>,
    /// Of instalments, the first.
    pub due: Option<Date>,
    pub terms: Vec<String>,
    pub notes: Vec<String>,
    /// In words, a code by which it may be paid already.
    pub may_be_paid: Option<&'static str>,
    /// By UNTDID 4461.
    pub means: Vec<String>,
    pub preceding: Vec<String>,
    pub seller: Trader,
    pub buyer: Trader,
    /// Whom it is to be paid to, unless that is the seller.
    pub payee: Option<String>,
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
        let kind = match (meaning, self.payee) {
            _ if let Some(what) = self.no_debt => Kind::Excluded(Problem::NotAnInvoice(what)),
            _ if !is_credit && CORRECTION_CODES.contains(&type_code) => Kind::Correction,
            (None, _) => Kind::Excluded(Problem::UnknownMeaning(question)),
            (Some(Meaning::Credit), _) => Kind::Credit,
            (Some(Meaning::NoDebt), _) => Kind::Excluded(Problem::NotAnInvoice(format!("type {type_code}"))),
            // The claim may have been sold to a factor, and is then not the seller's to set off.
            (Some(Meaning::Debt), Some(payee)) => {
                Kind::Excluded(Problem::Assigned { number: self.number.clone(), payee })
            }
            (Some(Meaning::Debt), None) if !self.preceding.is_empty() => Kind::Correction,
            (Some(Meaning::Debt), None) => Kind::Invoice,
        };
        let (amends, follows) =
            if amends { (self.preceding, Vec::new()) } else { (Vec::new(), self.preceding) };
        let record = Record {
            line: self.line,
            kind,
            parties: Parties::Document { seller: self.seller.party(), buyer: self.buyer.party() },
            number: self.number,
            amount_cents: self.amount_cents,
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
        let clues = [self.seller, self.buyer].map(|Trader { names, accounts, .. }| Clues {
            names: names.into_iter().filter(|it| !is_filler(it)).collect(),
            accounts,
            references: self.references.clone(),
            is_collected: self.means.iter().any(|it| DIRECT_DEBITS.contains(&&**it)),
        });
        (record, clues)
    }

    /// It waits for the firm's word if it may be paid already, or only terms that are not understood say when it is due.
    fn due_and_doubts(&self, settings: &Settings) -> (Option<Date>, Vec<Problem>) {
        let Self { terms, notes, means, issued, .. } = self;
        // Beside a deposit they may speak of the rest too.
        let by_words = terms
            .iter()
            .chain(notes)
            .filter(|_| self.amount_cents != 0 || self.prepaid_cents == 0)
            .find_map(|it| saying_paid(it));
        let mut unclear = self.may_be_paid.map(str::to_owned).or(by_words);
        let terms = terms.join("; ");
        let due = self.due.or_else(|| {
            let issued = issued.filter(|_| !is_filler(&terms))?;
            let due = due_by(&terms, issued);
            unclear = unclear
                .take()
                .or_else(|| due.is_none().then(|| terms.replace(|c: char| !c.is_alphanumeric(), " ")));
            due.or(Some(issued))
        });
        if due <= *issued && !means.is_empty() && means.iter().all(|it| PAID_ON_BUYING.contains(&&**it)) {
            unclear.get_or_insert_with(|| "payment by cash, card or an online service".to_owned());
        }
        let question = unclear.map(|it| Question::new(Scope::EInvoices, Question::TEXT, &value(&it)));
        let doubt = question.and_then(|question| match settings.meaning(&question) {
            Some(Meaning::Debt) => None,
            Some(_) => Some(Problem::NotApproved { number: self.number.clone(), status: question.value }),
            None => Some(Problem::UnclearText(question)),
        });
        (due, Vec::from_iter(doubt))
    }
}

/// For the means of an invoice's instalments. One in cash or by card, beside others, may be a deposit.
pub(super) fn may_be_paid_in_part(means: &[String]) -> Option<&'static str> {
    let on_buying = means.iter().filter(|it| PAID_ON_BUYING.contains(&it.as_str())).count();
    (1..means.len()).contains(&on_buying).then_some("part payment by cash or card")
}

/// Some programs fill in the earlier invoice whether or not there is one: with words, with zeros, or with this one.
fn is_placeholder(earlier: &str, own: &str) -> bool {
    let has_digits = |number: &str| number.contains(|c: char| c.is_numeric() && c != '0');
    is_filler(earlier)
        || (has_digits(own) && !has_digits(earlier))
        || normalise_number(earlier) == normalise_number(own)
}

/// One element at most. Another program might read the second.
pub(super) fn at_most_one<'a>(
    nodes: Vec<Node<'a, 'a>>,
    what: &'static str,
) -> Result<Option<Node<'a, 'a>>, Fault> {
    match nodes[..] {
        [_, second, ..] => Err((line_of(second), Problem::Twice(what))),
        ref nodes => Ok(nodes.first().copied()),
    }
}

/// Just one.
pub(super) fn one<'a>(from: Node<'a, 'a>, path: &str, what: &'static str) -> Result<Node<'a, 'a>, Fault> {
    at_most_one(select(from, path), what)?.ok_or_else(|| (line_of(from), Problem::Missing(what)))
}

/// The invoices of a file that may have several.
pub(super) fn lot<'a>(root: Node<'a, 'a>, path: &str) -> Result<Vec<Node<'a, 'a>>, Fault> {
    match select(root, path) {
        invoices if invoices.is_empty() => Err((line_of(root), Problem::Missing("invoice"))),
        invoices if invoices.len() > MAX_INVOICES => Err((line_of(root), Problem::TooBig)),
        invoices => Ok(invoices),
    }
}

/// Its code, which an e-invoice must give.
pub(super) fn currency(node: Node) -> Result<String, Fault> {
    Some(text(node)).filter(|it| !it.is_empty()).ok_or_else(|| (line_of(node), Problem::Missing("currency")))
}

/// The first few.
pub(super) fn texts(from: Node, path: &str) -> Vec<String> {
    select(from, path).into_iter().take(MAX_NAMES_OR_IDS).map(text).collect()
}

/// All of them, uncut.
pub(super) fn whole_texts(from: Node, path: &str) -> Vec<String> {
    select(from, path).into_iter().map(xml::whole_text).collect()
}

/// Unless there is none.
pub(super) fn sum<'a>(amounts: impl IntoIterator<Item = Node<'a, 'a>>) -> Result<Option<i64>, Fault> {
    amounts
        .into_iter()
        .try_fold(None, |sum, amount| Ok(Some(cents(amount)?.saturating_add(sum.unwrap_or(0)))))
}

pub(super) fn cents(amount: Node) -> Result<i64, Fault> {
    xml::cents(amount).map_err(|problem| (line_of(amount), problem))
}

/// Unless there is none.
pub(super) fn earliest<'a>(dates: impl IntoIterator<Item = Node<'a, 'a>>) -> Result<Option<Date>, Fault> {
    let dates = dates.into_iter().map(|node| xml::date(node).map_err(|problem| (line_of(node), problem)));
    Ok(dates.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().min())
}
