//! The structure of ISO 20022's pain.001, in its versions from 2 on and in dialects that wrap it otherwise, and the one
//! check that stands before a proposal is read and after any such file is made.

use quick_xml::{Reader, events::Event};
use roxmltree::{Document, Node};

use crate::xml::{self, cents, line_of, select, text, text_at};
use crate::{Money, Problem};

pub(super) const AMOUNTS: [&str; 2] = ["Amt/InstdAmt", "Amt/EqvtAmt/Amt"];
/// The first transfer begins within so many bytes, since the schema bounds all that precedes it.
const HEAD_BYTES: usize = 1 << 16;

/// Whether a file has the elements of one, even if it is damaged further on.
pub(crate) fn is_meant(bytes: &[u8]) -> bool {
    // Without its zeros UTF-16 has the same names.
    let head = Vec::from_iter(bytes.iter().take(HEAD_BYTES).copied().filter(|&it| it != 0));
    let head = String::from_utf8_lossy(&head);
    let mut reader = Reader::from_str(&head);
    let mut has_a_payment = false;
    loop {
        match reader.read_event() {
            Ok(Event::Start(tag) | Event::Empty(tag)) => match tag.local_name().into_inner() {
                "CstmrCdtTrfInitn" => return true,
                "CdtTrfTxInf" if has_a_payment => return true,
                name => has_a_payment |= name == "PmtInf",
            },
            Ok(Event::Eof) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}

/// A file that has passed the check.
pub(super) struct Pain<'a> {
    pub header: Option<Node<'a, 'a>>,
    /// Each `PmtInf`, with its transfers.
    pub payments: Vec<(Node<'a, 'a>, Vec<Transaction<'a>>)>,
}

/// One transfer.
pub(super) struct Transaction<'a> {
    pub node: Node<'a, 'a>,
    pub cents: u64,
    pub currency: Option<&'a str>,
    pub remittances: Vec<Remittance<'a>>,
}

/// One `Strd`, which is about one document.
pub(super) struct Remittance<'a> {
    pub node: Node<'a, 'a>,
    pub is_a_credit: bool,
    /// What the transfer pays on it, or takes off for it.
    pub remitted: Option<(Node<'a, 'a>, u64)>,
    /// What is due on it.
    pub due: Option<(Node<'a, 'a>, u64)>,
}

impl<'a> Pain<'a> {
    /// Demands that no letter was lost in decoding, and that each count and control sum is that of its transfers. Or else
    /// gives a line, and what is wrong there.
    pub fn of(document: &'a Document<'a>) -> Result<Self, (usize, Problem)> {
        let xml = document.input_text();
        if let Some(at) = xml.find(char::REPLACEMENT_CHARACTER) {
            return Err((document.text_pos_at(at).row as usize, Problem::LostLetter));
        }
        let has_payments = |it: &Node| it.children().any(|child| child.tag_name().name() == "PmtInf");
        let message = match Vec::from_iter(document.descendants().filter(has_payments))[..] {
            [] => return Err((1, Problem::Missing("transfer"))),
            [message] => message,
            [_, second, ..] => return Err((line_of(second), Problem::Twice("message"))),
        };
        let mut payments = Vec::new();
        for payment in select(message, "PmtInf") {
            let read = |node| Transaction::of(node).map_err(|problem| (line_of(node), problem));
            let transfers =
                select(payment, "CdtTrfTxInf").into_iter().map(read).collect::<Result<Vec<_>, _>>()?;
            check_totals(payment, transfers.iter())?;
            payments.push((payment, transfers));
        }
        let pain = Self { header: select(message, "GrpHdr").pop(), payments };
        pain.header.map(|it| check_totals(it, pain.transfers())).transpose()?;
        if pain.transfers().next().is_none() { Err((1, Problem::Missing("transfer"))) } else { Ok(pain) }
    }

    /// In the file's order.
    pub fn transfers(&self) -> impl Iterator<Item = &Transaction<'a>> + Clone {
        self.payments.iter().flat_map(|it| &it.1)
    }
}

/// The check of a file that is about to go to a bank. Each transfer's remittances must add up too.
pub(super) fn check(xml: &str) -> Result<(), (usize, Problem)> {
    let document = xml::parse(xml)?;
    let pain = Pain::of(&document)?;
    let unsound = pain.transfers().find(|it| !it.adds_up());
    unsound.map_or(Ok(()), |it| Err((line_of(it.node), Problem::WrongRemittances)))
}

fn check_totals<'a>(
    node: Node,
    transfers: impl Iterator<Item = &'a Transaction<'a>> + Clone,
) -> Result<(), (usize, Problem)> {
    let (counted, sum) = (transfers.clone().count(), transfers.map(|it| u128::from(it.cents)).sum());
    for count in select(node, "NbOfTxs") {
        if text(count).parse() != Ok(counted) {
            return Err((line_of(count), Problem::WrongCount { stated: text(count), counted }));
        }
    }
    for total in select(node, "CtrlSum") {
        let stated = unsigned(total).map_err(|problem| (line_of(total), problem))?;
        if u128::from(stated) != sum {
            return Err((
                line_of(total),
                Problem::WrongTotal { stated: Money::cents(stated), summed: Money::total(sum) },
            ));
        }
    }
    Ok(())
}

fn unsigned(amount: Node) -> Result<u64, Problem> {
    u64::try_from(cents(amount)?).map_err(|_| Problem::BadAmount(text(amount)))
}

impl<'a> Transaction<'a> {
    fn of(node: Node<'a, 'a>) -> Result<Self, Problem> {
        let amount = match AMOUNTS.map(|path| select(node, path)).concat()[..] {
            [] => return Err(Problem::Missing("amount")),
            [amount] => amount,
            _ => return Err(Problem::Twice("amount")),
        };
        let currency = amount.attribute("Ccy");
        let remittances = select(node, "RmtInf/Strd").into_iter().map(|it| Remittance::of(it, currency));
        Ok(Self { node, cents: unsigned(amount)?, currency, remittances: remittances.collect() })
    }

    /// Whether what its remittances remit comes to its amount, if each of them says.
    pub fn adds_up(&self) -> bool {
        let signed = |it: &Remittance| it.remitted.map(|(_, cents)| it.signed(cents));
        let balance = self.remittances.iter().map(signed).sum::<Option<i128>>();
        self.remittances.is_empty() || balance.is_none_or(|it| it == self.cents.into())
    }
}

impl<'a> Remittance<'a> {
    /// An amount in another currency than the transfer's is not its share.
    fn of(node: Node<'a, 'a>, currency: Option<&str>) -> Self {
        let amount = |name| {
            let element = select(node, &format!("RfrdDocAmt/{name}")).pop()?;
            let is_alike = element.attribute("Ccy").is_none_or(|it| Some(it) == currency);
            Some((element, cents(element).ok().filter(|_| is_alike)?.unsigned_abs()))
        };
        let (credited, remitted, due) = (amount("CdtNoteAmt"), amount("RmtdAmt"), amount("DuePyblAmt"));
        let types = ["RfrdDocInf/Tp/CdOrPrtry/Cd", "RfrdDocInf/RfrdDocTp/Cd"];
        let is_negative = remitted.is_some_and(|it| text(it.0).starts_with('-'));
        let is_a_credit = is_negative
            || types.iter().any(|path| text_at(node, path) == "CREN")
            || (credited.is_some() && remitted.or(due).is_none());
        Self { node, is_a_credit, remitted: credited.filter(|_| is_a_credit).or(remitted), due }
    }

    pub fn signed(&self, cents: u64) -> i128 {
        if self.is_a_credit { -i128::from(cents) } else { cents.into() }
    }

    /// The element that has its share, and that.
    pub fn share(&self) -> Option<(Node<'a, 'a>, u64)> {
        self.remitted.or(self.due)
    }

    pub fn numbers(&self) -> Vec<String> {
        self.texts_at(["RfrdDocInf/Nb", "RfrdDocInf/RfrdDocNb"])
    }

    /// All by which it may name its document.
    pub fn texts(&self) -> Vec<String> {
        [self.numbers(), self.texts_at(["CdtrRefInf/Ref", "CdtrRefInf/CdtrRef", "AddtlRmtInf"])].concat()
    }

    fn texts_at<const N: usize>(&self, paths: [&str; N]) -> Vec<String> {
        paths.iter().flat_map(|path| select(self.node, path)).map(text).collect()
    }
}
