//! Reads a payment file as a bank would, with no knowledge of how it was made.

use super::pain::{Pain, Transaction};
use crate::Problem;
use crate::money::{DecimalMark, parse_amount};
use crate::xml::{self, text_at};

/// One transfer of such a file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReadTransfer {
    /// Its amount.
    pub cents: u64,
    /// Of that.
    pub currency: String,
    /// All that names its payee.
    pub payees: Vec<String>,
    /// Its payee's IBAN, if it has one.
    pub account: String,
    /// Its id, or in CSV its bill's number.
    pub id: String,
    /// What it remits on each bill, if it has several remittances and each of them says.
    pub shares: Option<Vec<u64>>,
}

/// Of a pain.001, or of [our CSV](super::orders::Orders::to_csv), in the file's order.
pub fn read_back(file: &str) -> Result<Vec<ReadTransfer>, Problem> {
    if let Some(table) = file.strip_prefix('\u{feff}') {
        return read_csv(table);
    }
    let document = xml::parse(file).map_err(|it| it.1)?;
    Ok(Pain::of(&document).map_err(|it| it.1)?.transfers().map(read_transaction).collect())
}

fn read_transaction(it: &Transaction) -> ReadTransfer {
    let names = ["Cdtr/Nm", "UltmtCdtr/Nm", "CdtrAcct/Id/IBAN", "CdtrAcct/Id/Othr/Id"];
    let of_bills = it.remittances.iter().filter(|it| !it.is_a_credit);
    ReadTransfer {
        cents: it.cents,
        currency: it.currency.unwrap_or_default().to_owned(),
        payees: names.map(|path| text_at(it.node, path)).into(),
        account: text_at(it.node, "CdtrAcct/Id/IBAN"),
        id: text_at(it.node, "PmtId/EndToEndId"),
        shares: of_bills
            .map(|it| Some(it.share()?.1))
            .collect::<Option<_>>()
            .filter(|_| it.remittances.len() > 1),
    }
}

fn read_csv(table: &str) -> Result<Vec<ReadTransfer>, Problem> {
    let mut reader = csv::Reader::from_reader(table.as_bytes());
    let header = reader.headers().map_err(|_| Problem::Damaged)?.clone();
    let read = |row: csv::Result<csv::StringRecord>| {
        let row = row.map_err(|_| Problem::Damaged)?;
        let cell = |name| {
            let cell = header.iter().zip(&row).find(|it| it.0 == name);
            cell.map(|it| it.1.to_owned()).ok_or(Problem::Missing(name))
        };
        let amount = cell("pay")?;
        let cents =
            parse_amount(&amount, Some(DecimalMark::Point)).ok().and_then(|it| it.cents.try_into().ok());
        Ok(ReadTransfer {
            cents: cents.ok_or(Problem::BadAmount(amount))?,
            currency: cell("currency")?,
            payees: vec![cell("counterparty")?],
            account: cell("account")?,
            id: cell("number")?,
            shares: None,
        })
    };
    reader.records().map(read).collect()
}
