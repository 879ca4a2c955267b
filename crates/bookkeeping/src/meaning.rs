//! Whether a type, a status or a sign marks a debt. What is not known here is asked of the firm, never guessed.

use std::fmt;

use gridlock_book::Side;
use serde::{Deserialize, Serialize};

use crate::bounds::value;
use crate::settings::key;
use crate::words::{WordList, words};

/// Types of an invoice. Only the whole text counts: a "Sales order" is no sales invoice.
static INVOICE_TYPES: WordList = WordList::new(
    "INVOICE TAXINVOICE SALESINVOICE CUSTOMERINVOICE OUTINVOICE ACCREC BILL VENDORBILL SUPPLIERBILL PURCHASEINVOICE \
     VENDORINVOICE SUPPLIERINVOICE CREDITORINVOICE ININVOICE ACCPAY RECHNUNG EINGANGSRECHNUNG AUSGANGSRECHNUNG RACUN \
     FAKTURA FACTURE FACTUREFOURNISSEUR FACTURECLIENT FACTURA FATTURA FACTUUR",
);
/// Words in the type of a credit.
pub(crate) static CREDIT_TYPES: WordList = WordList::new("CREDIT REFUND DOBROPIS AVOIR");
/// Words in a type, which mean that money has moved or that there is no invoice behind the entry.
static OTHER_TYPES: WordList = WordList::new("PAYMENT PMT JOURNAL DEPOSIT CHECK CHEQUE EXPENSE");
/// The status of a row that counts in its account, and is held back.
pub(crate) const MAY_BE_PAID: &str = "MAYBEPAID";
/// That of a bill whose payment its ledger has ordered. It is in the book, and only a proposal or a table pays it.
pub(crate) const ORDERED: &str = "PAYMENTORDERED";
/// Statuses of an invoice that is owed.
static OWED: WordList = WordList::new(
    "MAYBEPAID PAYMENTORDERED NOTPAID PARTIALLYPAID OPEN UNPAID OUTSTANDING DUE OVERDUE AUTHORISED AUTHORIZED APPROVED POSTED SENT AWAITINGPAYMENT PARTIAL \
     OFFEN UNBEZAHLT TEILBEZAHLT FALLIG UBERFALLIG GEBUCHT COMPTABILISE COMPTABILISEE OUVERT OUVERTE IMPAYE IMPAYEE \
     APAYER ENRETARD ECHUE APERTA DAPAGARE SCADUTA CONFERMATA ABIERTA PENDIENTE VENCIDA PUBLICADO CONTABILIZADA \
     OPENSTAAND GEBOEKT TEBETALEN OBETALD UBETALT NEUHRAZENO NEUHRADENE NIEZAPŁACONA NIEROZLICZONY NEPLACANO NEPLACENO",
);
static UNOWED: WordList =
    WordList::new("DRAFT SUBMITTED AWAITINGAPPROVAL VOID VOIDED DELETED CANCELLED CANCELED REVERSED PAID");
/// Whole words that speak of a payment wherever they stand. A delivery too may be closed or cancelled.
static PAID: WordList = WordList::new(
    "PAID BEZAHLT GEZAHLT BEGLICHEN AUSGEGLICHEN REGLEE SOLDEE ACQUITTEE PAGADO PAGADA PAGATO PAGATA SALDATA BETAALD \
     VOLDAAN BETALD BETALT MAKSETTU ZAPŁACONO ZAPŁACONA ZAPLACENO UHRAZENO PLACANO PLACENO FIZETVE ACHITAT \
     QUIETANZATA OPŁACONA OPŁACONO PLACAN COBRADA COBRADO INCASSATA INCASSATO ENCAISSEE PORAVNAN PORAVNANO \
     UREGULOWANA UREGULOWANO",
);
/// Means of payment.
pub(crate) static MEANS: WordList = WordList::new(
    "CHEQUE CHECK CHQ SCHECK ASSEGNO BACS TRANSFER UBERWEISUNG UEBERWEISUNG VIREMENT BONIFICO TRANSFERENCIA PRZELEW",
);
/// Parts of the words for a direct debit.
pub(crate) static DEBITS: WordList = WordList::new(
    "DIRECTDEBIT AUTOPAY LASTSCHRIFT BANKEINZUG EINGEZOGEN EINZIEHEN ABBUCH ABGEBUCHT MANDATSREF PRELEVEMENT PRELEVE \
     DOMICILIA ADDEBITODIRETTO ADDEBITOSEPA INCASSO AUTOGIRO BETALINGSSERVICE SUORAVELOITUS INKASO POLECENIEZAPŁATY \
     POLECENIEMZAPŁATY POLECENIAZAPŁATY TRAJNIK DIREKTNAOBREMENITEV DIREKTNOOBREMENITVIJO DIREKTNABREMENITEV",
);
/// As in `Overdue by 3 days`.
static WHEN: WordList = WordList::new("IN BY ON DAY DAYS TODAY TOMORROW SEIT AM TAG TAGE TAGEN HEUTE");
static NOT: WordList = WordList::new("NOT NO NON PAS NICHT NIET EJ IKKE EI NIE NI");
static PARTLY: WordList = WordList::new(
    "PARTLY PARTIALLY TEILWEISE PARTIELLEMENT PARZIALMENTE PARCIALMENTE GEDEELTELIJK DEELS DELVIS",
);
/// Of code list UNTDID 1001: invoices and debit notes that are owed to the seller.
const INVOICE_CODES: [&str; 16] = [
    "80", "82", "84", "218", "219", "326", "380", "383", "386", "388", "389", "575", "780", "875", "876",
    "877",
];
const CREDIT_CODES: [&str; 13] =
    ["81", "83", "261", "262", "296", "308", "381", "396", "420", "458", "502", "503", "532"];
/// Corrections: plain, self-billed, factored, and both.
pub(crate) const CORRECTION_CODES: [&str; 4] = ["384", "471", "472", "473"];

/// What a type or a status says of a document.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Meaning {
    Debt,
    Credit,
    NoDebt,
}

impl Meaning {
    pub fn of_type(text: &str) -> Option<Self> {
        if INVOICE_TYPES.has(text) {
            Some(Self::Debt)
        } else if CREDIT_TYPES.is_in(text) {
            Some(Self::Credit)
        } else {
            OTHER_TYPES.is_in(text).then_some(Self::NoDebt)
        }
    }

    /// An empty one takes nothing back.
    pub fn of_status(text: &str) -> Option<Self> {
        let is_qualified = |a: &str, b: &str| {
            ((NOT.has(a) || PARTLY.has(a)) && says_paid(b)) || (says_paid(a) && PARTLY.has(b))
        };
        if text.is_empty() || OWED.has(text) {
            Some(Self::Debt)
        } else if UNOWED.has(text) {
            Some(Self::NoDebt)
        } else {
            let is_owed = match &words(text)[..] {
                [a, b] if is_qualified(a, b) => true,
                [first, rest @ ..] => {
                    OWED.has(first) && !rest.is_empty() && rest.iter().all(|it| WHEN.has(it))
                }
                [] => false,
            };
            is_owed.then_some(Self::Debt)
        }
    }

    /// Such as `Partially paid`. That is a debt only where the amount is what is open.
    pub fn is_paid_in_part(status: &str) -> bool {
        PARTLY.is_in(status) || ["PARTIAL", "TEILBEZAHLT"].contains(&&*key(status))
    }

    pub fn of_type_code(code: &str) -> Option<Self> {
        if INVOICE_CODES.contains(&code) {
            Some(Self::Debt)
        } else {
            CREDIT_CODES.contains(&code).then_some(Self::Credit)
        }
    }
}

/// Without their accents, the French words are a payee and a balance.
pub(crate) fn says_paid(word: &str) -> bool {
    static ACCENTED: WordList = WordList::new("PAYE PAYEE PAYES PAYEES SOLDE REGLE");
    PAID.has(word) || (!word.is_ascii() && ACCENTED.has(word))
}

/// The words of a text such as `Cancelled` or `paid on 3 January`, up to the one that says so.
pub(crate) fn says_ended(text: &str) -> Option<String> {
    words_up_to_an_ending(text, |_| false)
}

/// The same for a note, which may only say that money has moved, or give a means of payment with a number or a day.
pub(crate) fn says_ended_or_how_paid(note: &str) -> Option<String> {
    static MOVED: WordList = WordList::new(
        "TRANSFERRED WIRED REMITTED DEBITED UBERWIESEN UEBERWIESEN ABGEBUCHT EINGEZOGEN VERRECHNET ANGEWIESEN PRELEVE \
         PRELEVEE ENCAISSE BONIFICATO TRANSFERIDO OVERGEMAAKT NAKAZANO",
    );
    words_up_to_an_ending(note, |word| {
        MOVED.has(word) || (note.contains(char::is_numeric) && MEANS.has(word))
    })
}

/// What follows it is not so, or not yet, or is of something else.
pub(crate) fn is_negation(word: &str) -> bool {
    static CONDITIONS: WordList = WordList::new(
        "BE IF WHEN UNLESS UNTIL WENN FALLS BIS SI T NEVER WIRD SERA SER SARA VERRA ESSERE BO BITI ETRE MOET CARRIAGE FREIGHT DUTY PORT",
    );
    NOT.has(word) || PARTLY.has(word) || CONDITIONS.has(word)
}

fn words_up_to_an_ending(text: &str, is_a_further_one: impl Fn(&str) -> bool) -> Option<String> {
    /// Further on, it is part of a description, unless it speaks of a payment.
    const FIRST_WORDS: usize = 2;
    static ENDED: WordList = WordList::new(
        "SETTLED CLEARED CLOSED CANCELLED CANCELED VOID VOIDED REVERSED DELETED CREDITED REFUNDED WRITTENOFF \
         CREDITNOTE CREDITNOTES CREDITMEMO GUTSCHRIFTEN BEZAHLTE ERLEDIGT STORNO STORNIERT GUTSCHRIFT PAYE REGLE \
         ANNULE ANNULEE AVOIR ANULADA ANNULLATA CREDITNOTA DOBROPIS",
    );
    static HOW_OR_WHEN: WordList = WordList::new(
        "ON BY IN VIA WITH AM PER MIT LE PAR EN IL EL CON POR MEDIANTE TRAMITE OP MET S Z DNE DNIA",
    );
    if UNOWED.has(text) || text.eq_ignore_ascii_case("cancel") {
        return Some(text.to_owned());
    }
    let mut said = Vec::new();
    for clause in text.split([',', ';']).map(words) {
        for (at, word) in clause.iter().enumerate().take_while(|(_, it)| !is_negation(it)) {
            said.push(word.clone());
            let is_last = || clause.get(at + 1).is_none_or(|it| HOW_OR_WHEN.has(it));
            let is_said = match said.len() {
                ..=FIRST_WORDS => {
                    says_paid(word) || is_a_further_one(word) || ENDED.has(word) || ENDED.has(&said.concat())
                }
                _ => says_paid(word) && is_last(),
            };
            if is_said {
                return Some(said.join(" "));
            }
        }
    }
    None
}

/// Where an answer holds. The sides are apart because a debit is a debt on one, and a credit on the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scope {
    /// Rows of payables.
    Payables,
    /// Rows of receivables.
    Receivables,
    /// E-invoices, on either side.
    EInvoices,
}

impl From<Side> for Scope {
    fn from(side: Side) -> Self {
        match side {
            Side::Payable => Self::Payables,
            Side::Receivable => Self::Receivables,
        }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Payables => "payables",
            Self::Receivables => "receivables",
            Self::EInvoices => "e-invoices",
        })
    }
}

/// Is a document with this value in this column a debt?
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Question {
    /// Which documents.
    pub among: Scope,
    /// The column's header, or [`Self::TYPE_CODE`].
    pub column: String,
    /// The cell's text, or [`Self::NEGATIVE`].
    pub value: String,
}

impl Question {
    /// The value that stands for any amount below zero. If those are debts, the others are credits.
    pub const NEGATIVE: &str = "negative";
    /// The value that stands for any date, amount or number other than zero.
    pub const FILLED: &str = "filled";
    /// The value that stands for an empty cell.
    pub const BLANK: &str = "blank";
    /// The value that stands for any amount below the row's own.
    pub const LESS: &str = "less";
    /// The column that stands for an e-invoice's type code.
    pub const TYPE_CODE: &str = "type";
    /// The column that stands for text about the amounts, such as a title. They are debts if they are as they stand.
    pub const NOTE: &str = "note";

    /// The column that stands for rows with one number and one amount. The value is the header of a column in which they
    /// differ. They are debts if each is a part of the invoice, and none if each repeats the whole.
    pub const REPEATED: &str = "repeated";
    /// The column that stands for unchosen dates. The value is their header. They are debts if they are due dates.
    pub const DUE: &str = "due";
    /// The column under which release 3c86571f stored answers about a bank's entry or page, which the value names. The
    /// answer "debt" says that it has paid nothing beyond what it names.
    pub const PAYMENT: &str = "bank-entry";

    /// The column that stands for several at once. The value lists their marks, as in `Type: PI, PC / Origin: Mail`. They
    /// are debts if each is one that has no answer of its own. Otherwise each is asked about alone.
    pub const MARKS: &str = "marks";
    /// The column that stands for an e-invoice's words. It is a debt if it is open all the same, and payable at once.
    pub const TEXT: &str = "text";
    /// The column that stands for a bill's means of payment. It is a debt if the firm pays such a bill by one transfer.
    pub const MEANS: &str = "means";
    /// The column that stands for an e-invoice's payee. It is a debt if that is the seller itself.
    pub const PAYEE: &str = "payee";
    /// The column that stands for the letters in a row's number, such as `CN`. If they mark no debt, they mark a credit.
    pub const SERIES: &str = "series";

    /// The question about a type, a status or a sign, with how to answer it.
    pub(crate) fn asked(&self) -> String {
        let Self { among, column, value } = self;
        if column != Self::MARKS {
            return format!(
                "it is not known whether {among} with {column} \"{value}\" are debts, so this is left out. Say so once, \
                 on the page or with `gridlock firm meaning`"
            );
        }
        format!(
            "it is not known which of these mark {among} that are paid, void or credits: {value}. Say so once, on the \
             page, or with `gridlock firm meaning {among} COLUMN VALUE no-debt` for each that does, and then `gridlock \
             firm meaning {among} marks \"{value}\" debt` for the rest. A column of words in which none does is not \
             asked about again. Until then this is left out"
        )
    }

    pub(crate) fn new(among: impl Into<Scope>, column: &str, value: &str) -> Self {
        Self { among: among.into(), column: column.to_owned(), value: value.to_owned() }
    }

    /// The words keep their figures, and lose what a shell would act on.
    pub(crate) fn of_words(among: impl Into<Scope>, column: &str, words: &str) -> Self {
        let words = words.replace(|c: char| !c.is_alphanumeric() && !".,:/+-".contains(c), " ");
        let words = Vec::from_iter(words.split_whitespace()).join(" ");
        let mut shown = value(&words).into_owned();
        if shown != words {
            // FNV-1a. What is cut off must count too.
            let step = |hash: u64, byte: u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
            shown += &format!(" {:016x}", words.bytes().fold(0xcbf2_9ce4_8422_2325, step));
        }
        Self::new(among, column, &shown)
    }

    pub(crate) fn is_same_as(&self, other: &Self) -> bool {
        self.among == other.among
            && key(&self.column) == key(&other.column)
            && spelling(&self.value) == spelling(&other.value)
    }
}

/// Unlike a [`key`], it keeps `+`, `-` and an empty cell apart.
fn spelling(value: &str) -> String {
    value.split_whitespace().flat_map(|word| word.split('_')).collect::<String>().to_uppercase()
}
