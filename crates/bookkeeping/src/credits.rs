//! The rows of a ledger that are no invoices, and yet say something of an account or of what is booked.

use std::collections::{BTreeSet, HashMap};

use gridlock_book::{Invoice, Side, normalise_firm_id, normalise_number};

use crate::number::run_named;
use crate::record::{Kind, Parties, Record};
use crate::settings::key;
use crate::words::WordList;
use crate::{Item, Problem};

/// How the types of credits and payments end. Some may be those of debts too, so the firm has been asked first.
pub(crate) static LOWERING_WORDS: WordList = WordList::new(
    "RECEIPT KREDITNOTA GUTSCHRIFT STORNO STORNORECHNUNG KORREKTUR ZAHLUNG ZAHLUNGSEINGANG ZAHLUNGSAUSGANG WEISUNG \
     LASTSCHRIFT PAIEMENT REGLEMENT VIREMENT PAGAMENTO BONIFICO INCASSO PAGO COBRO ABONO BETALING BETALNING HYVITYS \
     HYVITYSLASKU SUORITUS PLACILO UPLATA ODOBRENJE PLATBA UHRADA KOREKTA PRZELEW WPŁATA ZAPŁATA JOVAIRAS",
);
static LOWERING_CODES: WordList = WordList::new("CN CRN CM GS NC KG DG KZ DZ ZA PAY");

/// A credit or a payment that the ledger has not allocated. It lowers what is owed in its account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credit {
    /// That of the invoices which it lowers.
    pub side: Side,
    /// The other firm's id, normalised.
    pub counterparty: String,
    /// Its number, normalised. It may be empty.
    pub number: String,
    /// By how much.
    pub cents: u64,
    /// The place of its file among the sources.
    pub file: usize,
}

impl Credit {
    pub(crate) fn of(record: &Record, counterparty: &str, file: usize) -> Option<Self> {
        let Parties::Ledger { side, .. } = record.parties else { return None };
        is_credit(record).then(|| Self {
            side,
            counterparty: counterparty.to_owned(),
            number: normalise_number(&record.number),
            cents: record.amount_cents.unsigned_abs(),
            file,
        })
    }
}

pub(crate) fn is_credit(record: &Record) -> bool {
    let is_a_credit = match &record.kind {
        Kind::Credit => true,
        // Where a column tells payments apart, they need no sign.
        Kind::Excluded(Problem::NotAnInvoice(kind)) => {
            record.amount_cents < 0
                || ["PAYMENT", "PMT"].iter().any(|word| key(kind).contains(word))
                || LOWERING_WORDS.iter().any(|word| key(kind).ends_with(word))
                || LOWERING_CODES.has(kind)
        }
        Kind::Invoice => record.amount_cents < 0,
        Kind::Correction | Kind::Excluded(_) => false,
    };
    is_a_credit && record.amount_cents != 0
}

/// The invoices that credits under their own numbers cover only in part, each with the most that one file has of those.
pub(crate) fn short_of(credits: &[Credit], left_out: &[Item]) -> Vec<(Invoice, u64)> {
    let mut by_file = HashMap::<_, HashMap<usize, u64>>::new();
    for it in credits.iter().filter(|_| !left_out.is_empty()) {
        let identity = (it.side, it.counterparty.clone(), it.number.clone());
        let sum = by_file.entry(identity).or_default().entry(it.file).or_default();
        *sum = sum.saturating_add(it.cents);
    }
    let lowered = |Item { invoice, .. }: &Item| {
        let cents = *by_file.get(&crate::record::identity(invoice))?.values().max()?;
        (cents < invoice.amount_cents).then(|| (invoice.clone(), cents))
    };
    left_out.iter().filter_map(lowered).collect()
}

/// What is left of the credits beyond the invoices with their own numbers, which are left out. A credit that
/// several files have is given for each. An invoice that they do not cover makes its account's balance `guessed`.
pub(crate) fn beyond(
    mut credits: Vec<Credit>,
    left_out: &[Item],
    guessed: &mut BTreeSet<(usize, Side, String)>,
) -> Vec<Credit> {
    let mut by_file = HashMap::<_, HashMap<usize, u64>>::new();
    for Credit { side, counterparty, number, cents, file } in credits.drain(..) {
        let sum = by_file.entry((side, counterparty, number)).or_default().entry(file).or_default();
        *sum = sum.saturating_add(cents);
    }
    let identity = |Item { invoice: it, .. }: &Item| {
        (it.side, normalise_firm_id(&it.counterparty), normalise_number(&it.number))
    };
    let invoices: HashMap<_, _> =
        left_out.iter().map(|item| (identity(item), item.invoice.amount_cents)).collect();
    for item in left_out.iter().filter(|it| !it.is_as_issued) {
        let (identity, file) = (identity(item), item.files[0]);
        if by_file.get(&identity).and_then(|it| it.get(&file)) < Some(&item.invoice.amount_cents) {
            guessed.insert((file, identity.0, identity.1));
        }
    }
    for (identity, files) in by_file {
        let invoice_cents = invoices.get(&identity).copied().unwrap_or(0);
        let (side, counterparty, number) = identity;
        for (file, cents) in files.into_iter().filter(|&(_, cents)| cents > invoice_cents) {
            let cents = cents - invoice_cents;
            credits.push(Credit {
                side,
                counterparty: counterparty.clone(),
                number: number.clone(),
                cents,
                file,
            });
        }
    }
    credits.sort_by(|a, b| {
        (a.file, a.side, &a.counterparty, &a.number).cmp(&(b.file, b.side, &b.counterparty, &b.number))
    });
    credits
}

/// The run of a ledger's row that is numbered `Gridlock run N`. Other firms choose the numbers of what they issue, so
/// it must have no amount, or be with no other member.
pub(crate) fn booked_through(record: &Record, is_with_a_member: bool) -> Option<u64> {
    let Parties::Ledger { other, .. } = &record.parties else { return None };
    let is_the_firms_word = || {
        record.amount_cents == 0
            || !is_with_a_member
            || [&other.name, &other.id].iter().any(|it| key(it) == "GRIDLOCK")
    };
    run_named(&record.number).filter(|_| is_the_firms_word())
}
