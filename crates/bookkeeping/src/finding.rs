//! Everything that a file holds and the book will not, in words that say what to do.

use std::fmt;
use std::sync::Arc;

use serde::ser::SerializeStruct;
use serde::{Serialize, Serializer};

use crate::bounds::TooBig;
use crate::{Money, Question, one_line};

/// A line of a file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// The file's name, as it was given.
    pub file: Arc<str>,
    /// Counted from 1, as an editor does.
    pub line: usize,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", one_line(&self.file), self.line)
    }
}

/// How much a finding matters. The most pressing comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Something that may belong in the book could not be used. Send only if the user says so.
    Error,
    /// It stops no sending, but needs a look: something will probably not match, or a payment's party is not known.
    Warning,
    /// Something is open, but is not a debt that the cooperative can clear.
    LeftOut,
    /// Nothing is lost.
    Note,
}

/// What was found. Each message is written for the bookkeeper.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Problem {
    #[error("this is an archive, or a spreadsheet that cannot be read. Save it as XLSX or CSV, or unpack it")]
    Spreadsheet,
    #[error(
        "this workbook has hidden rows, which may or may not be open invoices. Show them, or delete them"
    )]
    HiddenRows,
    #[error(
        "this PDF has no Factur-X or ZUGFeRD invoice that can be read. Export a list of open invoices from your accounts"
    )]
    Pdf,
    #[error("this PDF has two different invoices attached. Ask for it again")]
    TwoInvoices,
    #[error(
        "this file is too large, or unpacks to too much, to be read safely. If it is your own, split it or save it as CSV"
    )]
    TooBig,
    #[error("this file is a picture, or something else that is no list of invoices. Take it out")]
    NotText,
    #[error("this file has changed or gone while the others were read. Try again")]
    Changed,
    #[error("this file is empty. Export it again, or take it out")]
    Empty,
    #[error("this file is not the PDF or XML that its name says, or it is damaged")]
    Damaged,
    #[error(
        "the file does not say which letters it uses. Does it read \"{western}\" (windows-1252) or \"{central}\" \
         (windows-1250)? Say so once, or save it as UTF-8"
    )]
    UnknownEncoding { western: String, central: String },
    #[error(
        "the columns are not recognised, or fit two layouts. Say which hold the contact, the number and the open amount"
    )]
    UnknownColumns,
    #[error("the file does not say whether these are payables or receivables. Please choose")]
    UnknownSide,
    #[error(
        "\"{0}\" speaks against the side that was chosen for this file. Give payables and receivables as two files"
    )]
    MixedSides(String),
    #[error(
        "the file does not show whether {0} has the day or the month first. Say so once, on the page or with \
         `gridlock firm dates`. If the year is first, write it with four digits"
    )]
    UnknownDateOrder(String),
    #[error("two columns are headed \"{0}\". Remove or rename one")]
    TwoColumns(String),
    #[error("the {0} is given twice")]
    Twice(&'static str),
    #[error("\"{0}\" is not a date. Write it as 2027-01-31")]
    UnreadableDate(String),
    #[error(
        "\"{0}\" may be one amount with a comma. Put it in quotation marks, or write the amount with two decimals"
    )]
    SplitAmount(String),
    #[error("the XML cannot be read: {0}")]
    BadXml(String),
    #[error(
        "this XML is {0}, and no invoice in UBL, CII, FatturaPA, KSeF, Facturae or e-SLOG 2, nor a bank statement in camt of version 2 or later"
    )]
    NotAnEInvoice(String),
    #[error("this is a signed envelope (.p7m). Give the XML that is inside it")]
    Signed,
    #[error("a quotation mark is never closed, so the rows after it cannot be read")]
    OpenQuote,
    #[error("the row has {found} cells and the header {expected}. Is there a comma outside quotation marks?")]
    WrongWidth { found: usize, expected: usize },
    #[error("the {0} is missing")]
    Missing(&'static str),
    #[error("\"{0}\" should be \"payable\" or \"receivable\"")]
    BadSide(String),
    #[error("\"{0}\" is not an amount in whole cents")]
    BadAmount(String),
    #[error("\"{0}\" could be in thousands or have decimals. Write it with two decimals")]
    AmbiguousAmount(String),
    #[error(
        "\"{0}\" has a formula that was never worked out. Open the workbook in a spreadsheet, and save it again or as CSV"
    )]
    Uncalculated(String),
    #[error("{0} is more than one invoice may be")]
    TooLarge(Money),
    #[error(
        "the invoice number \"{0}\" was changed by a spreadsheet. Export the file again, or enter the number as text"
    )]
    DamagedNumber(String),
    #[error("the id \"{0}\" was changed by a spreadsheet. Export the file again, or enter the id as text")]
    DamagedId(String),
    #[error("the {0} is too long to be one")]
    TooLong(&'static str),
    #[error("the file's total is {stated}, but its rows add up to {summed}. Was it cut or edited?")]
    WrongTotal { stated: Money, summed: Money },
    #[error("the file counts \"{stated}\" transfers here, but has {counted}. Was it cut or edited?")]
    WrongCount { stated: String, counted: usize },
    #[error("this transfer's remittances do not add up to its amount")]
    WrongRemittances,
    #[error(
        "a letter here is not in the encoding that the file declares, so a bank would not get it. Export the file as UTF-8"
    )]
    LostLetter,
    #[error("no firm id is known for \"{0}\". Give its id, or say that it is not a member")]
    UnknownContact(String),
    #[error("{}", .0.asked())]
    UnknownMeaning(Question),
    #[error(
        "the file says \"{value}\". If that names no other currency, and no scale such as thousands, say so once, on the \
         page or with `gridlock firm meaning {} note \"{value}\" debt`. Until then this is left out",
        .0.among, value = .0.value
    )]
    UnknownUnit(Question),
    #[error(
        "several rows have this number and amount, and differ in \"{value}\". Say once whether such rows are parts that \
         add up (`gridlock firm meaning {} repeated \"{value}\" debt`) or each repeat the whole invoice (`no-debt`), or \
         say so on the page. Until then this is left out",
        .0.among, value = .0.value
    )]
    UnknownRepeat(Question),
    #[error(
        "the row below has this amount again, and nothing else. Say whether it is a second instalment \
         (`gridlock firm meaning {} repeated \"{}\" debt`) or the sum (`no-debt`), or say so on the page, or write \"Total\" \
         beside it. Until then this is left out",
        .0.among, .0.value
    )]
    SumOrPart(Question),
    #[error(
        "\"{value}\" may hold due dates, before which bills must drop out. Say once whether it does \
         (`gridlock firm meaning {} due \"{value}\" debt`) or not (`no-debt`), or say so on the page. Until then this \
         is left out",
        .0.among, value = .0.value
    )]
    UnknownDates(Question),
    #[error(
        "invoice {0} is in several rows, and the file's total counts them all. List it once, with all that is open"
    )]
    CountedTwice(String),
    #[error(
        "neither the seller \"{seller}\" nor the buyer \"{buyer}\" has your id. If one is you, give it your id"
    )]
    NotOurs { seller: String, buyer: String },
    #[error("the other firm has your own id")]
    OwnId,
    #[error("invoice {number} is also at {other} with another amount or date, so neither is used")]
    Conflict { number: String, other: Place },
    #[error(
        "{by} has this name and number under the id {id}. Say which firm that id is, on the page or with \
         `gridlock firm contact {id} ID`: this one if they are one firm, or else {id} itself"
    )]
    TwoIds { id: String, by: Place },

    #[error(
        "{number} is a credit of {amount}. Allocate it to an invoice in your accounts, then export again"
    )]
    Credit { number: String, amount: Money },
    #[error(
        "invoice {number} is changed by {by}, so it takes part only once you confirm what is open, or a later list shows less"
    )]
    Amended { number: String, by: Place },
    #[error(
        "{by} shows invoice {number} as paid, cancelled or reduced. If something is open on it, list it once with that amount"
    )]
    Contradicted { number: String, by: Place },
    #[error(
        "{by} shows an invoice {number} as paid, cancelled or reduced, and its firm is not known. If it is another, give \
         that firm's id or say that it is not a member, and send again"
    )]
    MayBePaid { number: String, by: Place },
    #[error(
        "invoice {0} corrects or follows an earlier one, which may have been set off already. Book your statements, \
         and take what is still open from your accounts instead"
    )]
    Correction(String),
    #[error("invoice {number} is in {currency}, which the cooperative does not clear")]
    OtherCurrency { number: String, currency: String },
    #[error("you have said that amounts under \"{0}\" are not to be taken as they stand")]
    OtherUnit(String),
    #[error(
        "the amount of invoice {0} was converted from another currency. Export it with the column for its own amount"
    )]
    Converted(String),
    #[error("invoice {number} is to be paid to {payee}, not to the seller{}", unless_it_is_the_seller(question.as_deref()))]
    Assigned { number: String, payee: String, question: Option<Box<Question>> },
    #[error(
        "invoice {number} does not add up: {why}. It takes part once you say what is open on it, on the page or with \
         `gridlock firm confirm --counterparty ID --number NUMBER --open AMOUNT`, or once a list from your accounts has it"
    )]
    Unexplained { number: String, why: String },
    #[error(
        "the invoice says \"{value}\", so it may be paid already, or on a day that is not known. Take it from your \
         accounts instead. If that seller's invoices with these words are open and payable at once, say so once, on the \
         page or with `gridlock firm meaning e-invoices text \"{value}\" debt`",
        value = .0.value
    )]
    UnclearText(Question),
    #[error(
        "{among} in the series {series} may be credits, so they are left out and lower their accounts. Say once whether they are \
         debts, on the page or with `gridlock firm meaning {among} series {series} debt` (or `no-debt`)",
        among = .0.among,
        series = .0.value
    )]
    UnclearSeries(Question),
    #[error("this is a \"{0}\", not an invoice")]
    NotAnInvoice(String),
    #[error("invoice {number} is \"{status}\"")]
    NotApproved { number: String, status: String },

    #[error(
        "no payment run pays this bill, since it has \"{value}\". If you pay such bills by one plain transfer, say so \
         once, on the page or with `gridlock firm meaning {} means \"{value}\" debt`, and send again",
        .0.among, value = .0.value
    )]
    UnclearMeans(Question),
    #[error("nothing is open on invoice {0}")]
    Settled(String),
    #[error("\"{0}\" is not a member")]
    NotAMember(String),
    #[error("invoice {number} is already at {first}, and is counted once")]
    Repeated { number: String, first: Place },
    #[error("\"{0}\" is not a date. The invoice is used without it")]
    BadDate(String),
    #[error(
        "the dates under \"{0}\" are not read. If they are due dates, head that column \"due\" and write them as 2027-01-31"
    )]
    UnreadDates(String),
    #[error(
        "this entry does not list the payments that it stands for, so it may pay any invoice. Give your bank's file \
         with their details (camt.054) together with the statement"
    )]
    Batch,
    #[error("{0} is missing, and may have any payment. Give all pages together")]
    MissingPage(String),
    #[error("this entry names nobody, so it may pay any invoice")]
    NoParty,
    #[error(
        "{0} of its payments are passed over: they came back, are with non-members, or are coded as wages, taxes or charges"
    )]
    PassedOver(usize),
    #[error(
        "a payment with \"{0}\" may be a member's, and pay any invoice. Say once who that is, on the page or with \
         `gridlock firm contact \"{0}\" ID` (or `--not-a-member`)"
    )]
    UnknownParty(String),
    #[error("the id {0} has no country letters, unlike yours. It is used as it is")]
    NoCountry(String),
    #[error("{0} is not a valid VAT id, so its invoices will probably not match. It is used as it is")]
    MistypedId(String),
    #[error("no member has the id {0}. Its invoices are sent, and can be set off once that firm joins")]
    NotEnrolled(String),
    #[error(
        "an e-invoice does not show later payments. Keep only unpaid ones in the folder, or add your bank statements"
    )]
    PaymentsUnknown,
}

fn unless_it_is_the_seller(question: Option<&Question>) -> String {
    let advice = |it: &Question| {
        format!(
            ". If that is the seller, say so once, on the page or with `gridlock firm meaning e-invoices payee \"{}\" debt`",
            it.value
        )
    };
    question.map(advice).unwrap_or_default()
}

impl From<TooBig> for Problem {
    fn from(_: TooBig) -> Self {
        Self::TooBig
    }
}

impl Problem {
    /// A name for programs, which stays the same when the message is reworded.
    pub fn code(&self) -> &'static str {
        self.class().0
    }

    /// How much it matters.
    pub fn severity(&self) -> Severity {
        self.class().1
    }

    /// What the firm must answer, if it is that.
    pub fn question(&self) -> Option<&Question> {
        match self {
            Self::UnknownMeaning(question)
            | Self::UnknownUnit(question)
            | Self::UnknownRepeat(question)
            | Self::SumOrPart(question)
            | Self::UnknownDates(question)
            | Self::UnclearSeries(question)
            | Self::UnclearText(question) => Some(question),
            Self::Assigned { question, .. } => question.as_deref(),
            _ => None,
        }
    }

    /// Whether it is an entry or a page of a bank statement that may pay any invoice.
    pub fn is_doubt_of_a_payment(&self) -> bool {
        matches!(self, Self::Batch | Self::MissingPage(_) | Self::NoParty | Self::UnknownParty(_))
    }

    fn class(&self) -> (&'static str, Severity) {
        use Severity::{Error, LeftOut, Note, Warning};
        match self {
            Self::Spreadsheet
            | Self::HiddenRows
            | Self::Pdf
            | Self::TwoInvoices
            | Self::Damaged
            | Self::Changed
            | Self::NotText
            | Self::Signed
            | Self::NotAnEInvoice(_) => ("unsupported_file", Error),
            Self::Batch => ("batch", Warning),
            Self::MissingPage(_) => ("missing_page", Warning),
            Self::NoParty | Self::UnknownParty(_) => ("unknown_party", Warning),
            Self::PassedOver(_) => ("passed_over", Note),
            Self::TooBig => ("too_big", Error),
            Self::MixedSides(_) => ("mixed_sides", Error),
            Self::UnknownDateOrder(_) => ("unknown_date_order", Error),
            Self::TwoColumns(_) | Self::Twice(_) => ("ambiguous", Error),
            Self::UnreadableDate(_) => ("unreadable_date", Error),
            Self::UnknownEncoding { .. } => ("unknown_encoding", Error),
            Self::UnknownColumns | Self::Empty => ("unknown_columns", Error),
            Self::UnknownSide => ("unknown_side", Error),
            Self::BadXml(_) | Self::LostLetter => ("bad_xml", Error),
            Self::OpenQuote | Self::WrongWidth { .. } | Self::BadSide(_) => ("bad_row", Error),
            Self::Missing(_) => ("missing_field", Error),
            Self::BadAmount(_) | Self::AmbiguousAmount(_) | Self::SplitAmount(_) | Self::TooLarge(_) => {
                ("bad_amount", Error)
            }
            Self::Uncalculated(_) => ("bad_row", Error),
            Self::TooLong(_) => ("too_long", Error),
            Self::DamagedNumber(_) | Self::DamagedId(_) => ("damaged_number", Error),
            Self::WrongTotal { .. } | Self::WrongCount { .. } | Self::WrongRemittances => {
                ("wrong_total", Error)
            }
            Self::UnknownContact(_) | Self::TwoIds { .. } => ("unknown_contact", Error),
            Self::UnknownMeaning(_)
            | Self::UnknownUnit(_)
            | Self::UnknownRepeat(_)
            | Self::SumOrPart(_)
            | Self::UnknownDates(_) => ("unknown_meaning", Error),
            Self::NotOurs { .. } => ("not_ours", Error),
            Self::OwnId => ("own_id", Error),
            Self::Conflict { .. } | Self::CountedTwice(_) => ("conflict", Error),
            Self::Credit { .. } => ("credit_note", LeftOut),
            Self::Amended { .. } => ("amended", LeftOut),
            Self::Contradicted { .. } | Self::MayBePaid { .. } => ("contradicted", LeftOut),
            Self::Correction(_) => ("correction", LeftOut),
            Self::OtherCurrency { .. } | Self::OtherUnit(_) | Self::Converted(_) => {
                ("other_currency", LeftOut)
            }
            Self::Assigned { .. } => ("assigned", LeftOut),
            Self::UnclearText(_) => ("unclear_text", LeftOut),
            Self::Unexplained { .. } => ("unexplained_amount", LeftOut),
            Self::UnclearMeans(_) => ("unclear_means", Note),
            Self::UnclearSeries(_) => ("unclear_series", Warning),
            Self::NotAnInvoice(_) => ("not_an_invoice", LeftOut),
            Self::NotApproved { .. } => ("not_approved", LeftOut),
            Self::Settled(_) => ("settled", Note),
            Self::NotAMember(_) => ("not_a_member", Note),
            Self::Repeated { .. } => ("duplicate", Note),
            Self::BadDate(_) => ("bad_date", Note),
            Self::UnreadDates(_) => ("unread_column", Warning),
            Self::NoCountry(_) => ("no_country", Warning),
            Self::MistypedId(_) => ("bad_vat_id", Warning),
            Self::NotEnrolled(_) => ("partner_not_enrolled", Warning),
            Self::PaymentsUnknown => ("payments_unknown", Note),
        }
    }
}

/// A problem and where it is.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{place}: {problem}")]
pub struct Finding {
    /// Where.
    pub place: Place,
    /// What.
    pub problem: Problem,
}

impl Serialize for Finding {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut finding = serializer.serialize_struct("Finding", 5)?;
        finding.serialize_field("file", &*self.place.file)?;
        finding.serialize_field("line", &self.place.line)?;
        finding.serialize_field("severity", &self.problem.severity())?;
        finding.serialize_field("code", self.problem.code())?;
        finding.serialize_field("message", &self.problem.to_string())?;
        finding.end()
    }
}
