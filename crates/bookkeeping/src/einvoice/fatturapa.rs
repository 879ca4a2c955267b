//! Italy's FatturaPA, in versions 1.1 and 1.2. A file may be a lot of several invoices between the same two firms.

use jiff::ToSpan;
use roxmltree::Node;

use super::document::{
    CARD, CASH, CREDIT_NOTE, DIRECT_DEBIT, Document, Fault, INVOICE, OTHER_MEANS, Trader, at_most_one,
    currency, earliest, lot, may_be_paid_in_part, one, sum, texts, whole_texts,
};
use crate::Problem;
use crate::words::{is_filler, is_same_name};
use crate::xml::{line_of, select, text, text_at};

const PAYMENTS: &str = "DatiPagamento/DettaglioPagamento";
/// The means for what is kept back from money that the seller has already.
const WITHHELD: &str = "MP22";

pub(super) fn read(root: Node) -> Result<Vec<Document>, Fault> {
    let seller = trader(one(root, "FatturaElettronicaHeader/CedentePrestatore/DatiAnagrafici", "seller")?);
    let buyer = trader(one(root, "FatturaElettronicaHeader/CessionarioCommittente/DatiAnagrafici", "buyer")?);
    lot(root, "FatturaElettronicaBody")?
        .into_iter()
        .map(|body| invoice(body, seller.clone(), buyer.clone()))
        .collect()
}

/// A company's tax code is the digits of its VAT id.
fn trader(party: Node) -> Trader {
    let id = match [
        text_at(party, "IdFiscaleIVA/IdPaese") + &text_at(party, "IdFiscaleIVA/IdCodice"),
        text_at(party, "CodiceFiscale"),
    ] {
        [vat_id, _] if !vat_id.is_empty() => vat_id,
        [_, code] if code.len() == 11 => format!("IT{code}"),
        [_, code] => code,
    };
    let person = [texts(party, "Anagrafica/Nome"), texts(party, "Anagrafica/Cognome")].concat().join(" ");
    Trader { names: vec![text_at(party, "Anagrafica/Denominazione"), person], id, accounts: Vec::new() }
}

fn invoice(body: Node, seller: Trader, buyer: Trader) -> Result<Document, Fault> {
    let head = one(body, "DatiGenerali/DatiGeneraliDocumento", "invoice")?;
    let number = one(head, "Numero", "invoice number")?;
    let issued = earliest([one(head, "Data", "date of issue")?])?;
    let of_payments = |name: &str| texts(body, &format!("{PAYMENTS}/{name}"));
    let code = text(one(head, "TipoDocumento", "type")?);
    let type_code = match &*code {
        "TD01" | "TD02" | "TD03" | "TD05" | "TD06" | "TD24" | "TD25" | "TD26" => INVOICE,
        "TD04" => CREDIT_NOTE,
        other => other,
    };
    // A buyer writes these for the tax office, and some have its supplier as the seller.
    let is_for_tax = matches!(code.strip_prefix("TD").map(str::parse), Some(Ok(16_u8..=23 | 27..=29)));
    let means = |code: String| match &*code {
        "MP01" => CASH,
        "MP08" => CARD,
        "MP09" | "MP10" | "MP11" | "MP12" | "MP16" | "MP17" | "MP19" | "MP20" | "MP21" => DIRECT_DEBIT,
        _ => OTHER_MEANS,
    };
    let means = Vec::from_iter(of_payments("ModalitaPagamento").into_iter().map(|it| means(it).to_owned()));
    let mut due = earliest(select(body, &format!("{PAYMENTS}/DataScadenzaPagamento")))?;
    for payment in
        select(body, PAYMENTS).into_iter().filter(|it| select(*it, "DataScadenzaPagamento").is_empty())
    {
        let from = earliest(select(payment, "DataRiferimentoTerminiPagamento"))?.or(issued);
        let days = text_at(payment, "GiorniTerminiPagamento").parse::<i16>().ok();
        due = due
            .into_iter()
            .chain(from.zip(days).and_then(|(from, days)| from.checked_add(days.days()).ok()))
            .min();
    }
    let is_another =
        |name: &String| !is_filler(name) && !seller.names.iter().any(|own| is_same_name(name, own));
    let (amount_cents, prepaid_cents) = amount(body, head)?;
    Ok(Document {
        line: line_of(number),
        number: text(number),
        type_code: type_code.to_owned(),
        no_debt: is_for_tax.then(|| format!("type {code}")),
        currency: currency(one(head, "Divisa", "currency")?)?,
        amount_cents,
        prepaid_cents,
        issued,
        due,
        notes: whole_texts(head, "Causale"),
        may_be_paid: may_be_paid_in_part(&means),
        means,
        preceding: select(body, "DatiGenerali/DatiFattureCollegate/IdDocumento")
            .into_iter()
            .map(text)
            .collect(),
        payee: of_payments("Beneficiario").into_iter().find(is_another),
        references: of_payments("CodicePagamento"),
        seller: Trader { accounts: of_payments("IBAN"), ..seller },
        buyer,
        ..Document::default()
    })
}

/// What is to be paid, and what is taken off as paid. No element must say so: the total is optional, and has the tax that
/// the buyer withholds or pays to the state. So it is the least of what the payments and the total show.
fn amount(body: Node, head: Node) -> Result<(i64, i64), Fault> {
    let is_withheld = |it: &Node| text_at(*it, "ModalitaPagamento") == WITHHELD;
    let (withheld, payments): (Vec<_>, Vec<_>) = select(body, PAYMENTS).into_iter().partition(is_withheld);
    let [withheld, payments] =
        [withheld, payments].map(|all| sum(all.into_iter().flat_map(|it| select(it, "ImportoPagamento"))));
    let (withheld, payments) = (withheld?.unwrap_or(0), payments?);

    let rates = select(body, "DatiBeniServizi/DatiRiepilogo");
    let of_rates =
        sum(rates.iter().flat_map(|&it| [select(it, "ImponibileImporto"), select(it, "Imposta")].concat()))?;
    let is_split = |it: &&Node| text_at(**it, "EsigibilitaIVA") == "S";
    let split_vat = sum(rates.iter().filter(is_split).flat_map(|&it| select(it, "Imposta")))?.unwrap_or(0);
    let withholding = sum(select(head, "DatiRitenuta/ImportoRitenuta"))?.unwrap_or(0);
    let taxes = split_vat.saturating_add(withholding);
    let stated = sum(at_most_one(select(head, "ImportoTotaleDocumento"), "amount due")?)?;
    // Some programs have taken those off the total already. With a stamp or a fee on top, only the payments bear that out.
    let is_net = stated.zip(of_rates).is_some_and(|(stated, gross)| {
        stated == gross.saturating_sub(taxes) || (stated < gross && payments.is_some())
    });
    let total = stated
        .or(of_rates)
        .map(|it| it.saturating_sub(if is_net { 0 } else { taxes }).saturating_sub(withheld));
    // A credit note's payments may be anything.
    let payments = payments.filter(|_| text_at(head, "TipoDocumento") != "TD04" || total.is_none());
    let cents = total
        .into_iter()
        .chain(payments)
        .min()
        .ok_or_else(|| (line_of(head), Problem::Missing("amount due")))?;
    Ok((cents, withheld))
}
