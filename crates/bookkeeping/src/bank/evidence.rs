//! All that a payment has in common with firms and their invoices. It decides nothing.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::rc::Rc;

use gridlock_book::{Invoice, normalise_firm_id, normalise_number};
use jiff::civil::Date;

use super::names::{Likeness, Name};
use super::{Clues, Payment};
use crate::circumstances::PaidSum;
use crate::settings::key;

/// Of words and groups of digits in one number, reference or account.
const MAX_PARTS: usize = 10;
/// A shorter number may be a year or another firm's, so it counts only beside the firm's name.
const UNMISTAKABLE_LENGTH: usize = 5;

/// An invoice that a payment may be for.
pub(super) struct Debt<'a> {
    pub invoice: &'a Invoice,
    /// Its firm's place in [`Debts::of_firm`].
    pub firm: usize,
    /// Normalised.
    pub number: String,
    pub issued: Date,
    /// What setoffs have left of it.
    pub remainder_cents: u64,
    /// By the credit notes among the files.
    pub credited_cents: u64,
    /// Its e-invoice is not among the files, so its reference is not known.
    pub lacks_clues: bool,
    /// By earlier statements, which may be among these.
    pub paid: Vec<PaidSum>,
}

/// The invoices of one side, and indexes of them. Firms and invoices go by their places.
#[derive(Default)]
pub(super) struct Debts<'a> {
    pub all: Vec<Debt<'a>>,
    pub of_firm: Vec<Vec<usize>>,
    /// By normalised id.
    pub firms: HashMap<String, usize>,
    pub firms_with_accounts: HashSet<usize>,
    places: HashMap<(usize, String), usize>,
    by_number: HashMap<String, Vec<usize>>,
    by_reference: HashMap<String, BTreeSet<usize>>,
    firms_by_account: HashMap<String, BTreeSet<usize>>,
    names: HashSet<(usize, Rc<Name>)>,
    names_by_key: HashMap<String, Vec<(usize, Rc<Name>)>>,
    names_in_texts: HashMap<String, Vec<(usize, Likeness)>>,
}

/// How a payment's texts name an invoice.
#[derive(Clone, Copy, Default)]
pub(super) struct Mention {
    /// By its number. A reference alone may be one that the firm gives to all its invoices.
    pub has_number: bool,
    /// `11` in `9.11.26` is not.
    pub is_whole: bool,
    /// With letters, as in `Invoice 42` or `RE42`.
    pub is_labelled: bool,
    /// It is too long to be there by chance.
    pub is_unmistakable: bool,
    /// Somewhere it is not written as a year or a month would be.
    pub is_no_date: bool,
}

#[derive(Default)]
pub(super) struct Evidence {
    pub mentions: BTreeMap<usize, Mention>,
    /// The firms whose account it has, or a reference that several of their invoices share.
    pub by_account: BTreeSet<usize>,
    /// Those with a name like its party's.
    pub by_name: BTreeMap<usize, Likeness>,
    /// Those whose name is in its texts.
    pub by_text: BTreeMap<usize, Likeness>,
}

impl<'a> Debts<'a> {
    /// One that several files have counts once, with its smallest amount.
    pub fn add(
        &mut self,
        invoice: &'a Invoice,
        [set_off_cents, credited_cents]: [u64; 2],
        paid: Vec<PaidSum>,
        clues: &Clues,
    ) {
        let firm = *self.firms.entry(normalise_firm_id(&invoice.counterparty)).or_insert(self.of_firm.len());
        self.of_firm.resize_with(self.firms.len(), Vec::new);
        let number = normalise_number(&invoice.number);
        let at = *self.places.entry((firm, number.clone())).or_insert(self.all.len());
        let issued = invoice.issued.parse().unwrap_or(Date::MIN);
        let remainder_cents = invoice.amount_cents.saturating_sub(set_off_cents);
        let lacks_clues = clues.names.is_empty();
        let debt = Debt {
            invoice,
            firm,
            number: number.clone(),
            issued,
            remainder_cents,
            credited_cents,
            lacks_clues,
            paid,
        };
        if at == self.all.len() {
            self.all.push(debt);
            self.of_firm[firm].push(at);
            self.by_number.entry(number).or_default().push(at);
        } else if invoice.amount_cents < self.all[at].invoice.amount_cents {
            self.all[at] = debt;
        }
        for reference in clues.references.iter().filter_map(|it| unpadded(it)) {
            self.by_reference.entry(reference).or_default().insert(at);
        }
        for account in clues.accounts.iter().filter_map(|it| unpadded(it)) {
            self.firms_by_account.entry(account).or_default().insert(firm);
            self.firms_with_accounts.insert(firm);
        }
        for name in clues.names.iter().chain([&invoice.name]).map(|it| Rc::new(Name::new(it))) {
            if !self.names.insert((firm, name.clone())) {
                continue;
            }
            for key in name.keys() {
                self.names_by_key.entry(key.to_owned()).or_default().push((firm, name.clone()));
            }
            for (form, likeness) in name.forms_in_a_text() {
                self.names_in_texts.entry(form).or_default().push((firm, likeness));
            }
        }
    }

    pub fn has(&self, firm: usize, number: &str) -> bool {
        self.places.contains_key(&(firm, number.to_owned()))
    }

    /// Normalised.
    pub fn id_of(&self, firm: usize) -> String {
        normalise_firm_id(&self.all[self.of_firm[firm][0]].invoice.counterparty)
    }

    pub fn only_one_named(&self, payment: &Payment) -> Option<usize> {
        let Evidence { mentions, by_name, .. } = self.evidence(payment);
        let mut named = mentions.into_iter().filter(|(at, it)| {
            it.is_whole
                && (it.is_unmistakable || (it.is_no_date && by_name.contains_key(&self.all[*at].firm)))
        });
        named.next().filter(|_| named.next().is_none()).map(|(at, _)| at)
    }

    pub fn evidence(&self, payment: &Payment) -> Evidence {
        let mut found = Evidence::default();
        let note = |firms: &mut BTreeMap<usize, Likeness>, firm, likeness: Likeness| {
            firms.entry(firm).and_modify(|best| *best = likeness.max(*best)).or_insert(likeness);
        };
        for name in payment.names.iter().map(|it| Name::new(it)) {
            for (firm, theirs) in name.keys().filter_map(|key| self.names_by_key.get(key)).flatten() {
                name.likeness(theirs).inspect(|&likeness| note(&mut found.by_name, *firm, likeness));
            }
        }
        let account = unpadded(&payment.account).and_then(|it| self.firms_by_account.get(&it));
        found.by_account.extend(account.into_iter().flatten());
        for text in payment.texts.iter().chain([&payment.id]) {
            let words = Name::new(text);
            for &(firm, likeness) in words.runs().filter_map(|run| self.names_in_texts.get(&run)).flatten() {
                note(&mut found.by_text, firm, likeness);
            }
            for_each_stretch(text, |stretch, is_whole| self.look_up(stretch, is_whole, &mut found));
        }
        found
    }

    fn look_up(&self, stretch: &str, is_whole: bool, found: &mut Evidence) {
        for &at in self.by_number.get(&normalise_number(stretch)).into_iter().flatten() {
            let Debt { invoice, number, .. } = &self.all[at];
            let written = Some(key(stretch)).filter(|it| *it == key(&invoice.number)).unwrap_or_default();
            let is_no_date = !may_be_a_month(stretch);
            let mention = found.mentions.entry(at).or_default();
            mention.has_number = true;
            mention.is_whole |= is_whole;
            mention.is_labelled |= stretch.contains(char::is_alphabetic);
            mention.is_unmistakable |= is_no_date && number.len().max(written.len()) >= UNMISTAKABLE_LENGTH;
            mention.is_no_date |= is_no_date;
        }
        let Some(plain) = unpadded(stretch) else { return };
        found.by_account.extend(self.firms_by_account.get(&plain).into_iter().flatten());
        let Some(asking) = self.by_reference.get(&plain) else { return };
        for &at in asking {
            if asking.len() > 1 {
                found.by_account.insert(self.all[at].firm);
            } else if !may_be_a_month(stretch) {
                let mention = found.mentions.entry(at).or_default();
                mention.is_whole |= is_whole;
                mention.is_unmistakable = true;
            }
        }
    }
}

/// An account or a reference without its leading zeros, and without the `RF` and check digits of ISO 11649. One with
/// few digits tells nothing.
fn unpadded(text: &str) -> Option<String> {
    if text.matches(char::is_numeric).count() < UNMISTAKABLE_LENGTH {
        return None;
    }
    let text = key(text);
    let inner = match text.as_bytes() {
        [b'R', b'F', b'0'..=b'9', b'0'..=b'9', ..] => &text[4..],
        _ => &text,
    };
    Some(inner.trim_start_matches('0').to_owned()).filter(|it| !it.is_empty())
}

/// Such as `2026`, `12/2026` or `2027-01`.
fn may_be_a_month(stretch: &str) -> bool {
    let is_year = |it: &str| it.len() == 4 && it.parse().is_ok_and(|year: u16| (2000..2100).contains(&year));
    let is_month = |it: &str| it.len() <= 2 && it.parse().is_ok_and(|month: u8| (1..=12).contains(&month));
    match stretch.split_once(['-', '/', '.', ' ']) {
        Some((first, second)) => (is_year(first) && is_month(second)) || (is_month(first) && is_year(second)),
        None => is_year(stretch),
    }
}

/// Gives each stretch of the text that may be a number, and whether it is whole.
fn for_each_stretch(text: &str, mut found: impl FnMut(&str, bool)) {
    let chars = Vec::from_iter(text.char_indices());
    let class = |&(_, c): &(usize, char)| (c.is_alphanumeric(), c.is_numeric());
    let runs = chars.chunk_by(|a, b| class(a) == class(b)).filter(|run| run[0].1.is_alphanumeric());
    let end = |&(at, c): &(usize, char)| at + c.len_utf8();
    let parts = Vec::from_iter(runs.map(|run| run[0].0..end(&run[run.len() - 1])));
    let is_joined_to_next = |at: usize| {
        parts.get(at + 1).is_some_and(|next| {
            text[..parts[at].end].ends_with(char::is_numeric)
                && ["-", ".", "/"].contains(&&text[parts[at].end..next.start])
                && text[next.start..].starts_with(char::is_numeric)
        })
    };
    for first in 0..parts.len() {
        for last in (first..parts.len()).take(MAX_PARTS) {
            let is_whole = !(first.checked_sub(1).is_some_and(is_joined_to_next) || is_joined_to_next(last));
            found(&text[parts[first].start..parts[last].end], is_whole);
        }
    }
}
