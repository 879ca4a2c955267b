//! Italy's FatturaPA, in versions 1.1 and 1.2. A file may be a lot of several invoices between the same two firms.

use std::collections::BTreeSet;

use jiff::ToSpan;
use jiff::civil::Date;
use roxmltree::Node;

use super::amounts::{Amounts, ROUNDING, come_to, figure};
use super::document::{CREDIT_NOTE, Document, INVOICE, Trader};
use super::means::{CARD, CASH, DIRECT_DEBIT, TRANSFER, may_be_paid_in_part};
use super::nodes::{Fault, at_most_one, currency, earliest, first_few, lot, one, sum, texts, whole_texts};
use crate::xml::{line_of, select, text, text_at};
use crate::{Money, Problem};

const PAYMENTS: &str = "DatiPagamento/DettaglioPagamento";
/// The means for what is kept back from money that the seller has already.
const WITHHELD: &str = "MP22";
/// Among the conditions of payment.
const ADVANCE: &str = "TP03";
/// A stamp that gives no amount has this one.
const STAMP_CENTS: i128 = 200;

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
    let person =
        first_few([texts(party, "Anagrafica/Nome"), texts(party, "Anagrafica/Cognome")].concat()).join(" ");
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
        "MP01" | "MP04" => CASH.to_owned(),
        "MP05" | WITHHELD => TRANSFER.to_owned(),
        "MP08" => CARD.to_owned(),
        "MP09" | "MP10" | "MP11" | "MP12" | "MP16" | "MP17" | "MP19" | "MP20" | "MP21" => {
            DIRECT_DEBIT.to_owned()
        }
        _ => code,
    };
    let means = Vec::from_iter(of_payments("ModalitaPagamento").into_iter().map(means));
    let mut schedule = BTreeSet::new();
    for payment in select(body, PAYMENTS).into_iter().filter(|it| !is_withheld(it)) {
        schedule.extend(day_of(payment, issued)?);
    }
    let (amount_cents, prepaid_cents, mut amounts) = amount(body, head)?;
    let conditions = texts(body, "DatiPagamento/CondizioniPagamento");
    let advances = conditions.iter().filter(|it| *it == ADVANCE).count();
    if advances > 0 && means.len() > 1 {
        amounts.doubt("one of its payments is an advance");
    }
    let is_an_advance = amounts.unexplained.is_none() && (advances > 0 || ["TD02", "TD03"].contains(&&*code));
    // A line without a price is a note.
    let has_no_price = |line: &Node| figure(&select(*line, "PrezzoTotale")) == Some(0);
    let remarks = select(body, "DatiBeniServizi/DettaglioLinee").into_iter().filter(has_no_price);
    let remarks = remarks.flat_map(|it| whole_texts(it, "Descrizione"));
    Ok(Document {
        line: line_of(number),
        number: text(number),
        type_code: type_code.to_owned(),
        no_debt: is_for_tax.then(|| format!("type {code}")),
        currency: currency(one(head, "Divisa", "currency")?)?,
        amount_cents,
        prepaid_cents,
        issued,
        amounts,
        due: schedule.first().copied(),
        schedule,
        notes: whole_texts(head, "Causale").into_iter().chain(remarks).collect(),
        may_be_paid: may_be_paid_in_part(&means).or(is_an_advance.then_some("advance payment")),
        means,
        preceding: select(body, "DatiGenerali/DatiFattureCollegate/IdDocumento")
            .into_iter()
            .map(text)
            .collect(),
        payees: of_payments("Beneficiario").into_iter().filter(|it| !seller.is_called(it)).collect(),
        references: of_payments("CodicePagamento"),
        seller: Trader { accounts: of_payments("IBAN"), ..seller },
        buyer,
        ..Document::default()
    })
}

fn is_withheld(payment: &Node) -> bool {
    text_at(*payment, "ModalitaPagamento") == WITHHELD
}

fn day_of(payment: Node, issued: Option<Date>) -> Result<Option<Date>, Fault> {
    if let Some(day) = earliest(select(payment, "DataScadenzaPagamento"))? {
        return Ok(Some(day));
    }
    let from = earliest(select(payment, "DataRiferimentoTerminiPagamento"))?.or(issued);
    let days = text_at(payment, "GiorniTerminiPagamento").parse::<i16>().ok();
    Ok(from.zip(days).and_then(|(from, days)| from.checked_add(days.days()).ok()))
}

/// What is to be paid, and what is taken off as paid. No element must say so, and programs differ in what their totals
/// and payments include. So it is taken only where all that the invoice gives leaves one amount.
fn amount(body: Node, head: Node) -> Result<(i64, i64, Amounts), Fault> {
    let (withheld, payments): (Vec<_>, Vec<_>) = select(body, PAYMENTS).into_iter().partition(is_withheld);
    let [withheld, payments] = [withheld, payments]
        .map(|all| Vec::from_iter(all.into_iter().flat_map(|it| select(it, "ImportoPagamento"))));
    let (withheld, scheduled) = (sum(withheld)?.unwrap_or(0), sum(payments.iter().copied())?);

    let rates = select(body, "DatiBeniServizi/DatiRiepilogo");
    let of_rates =
        sum(rates.iter().flat_map(|&it| [select(it, "ImponibileImporto"), select(it, "Imposta")].concat()))?;
    let is_split = |it: &&Node| text_at(**it, "EsigibilitaIVA") == "S";
    let split_vat = sum(rates.iter().filter(is_split).flat_map(|&it| select(it, "Imposta")))?.unwrap_or(0);
    let withholding = sum(select(head, "DatiRitenuta/ImportoRitenuta"))?.unwrap_or(0);
    // The buyer pays these to the state or a fund. A total or a payment may or may not be net of each.
    let taxes = [split_vat.into(), withholding.into(), agents_fund(body, head)];
    let all_taxes: i128 = taxes.iter().sum();
    let stated = sum(at_most_one(select(head, "ImportoTotaleDocumento"), "amount due")?)?;
    let Some(most) = stated.max(of_rates).or(scheduled) else {
        return Err((line_of(head), Problem::Missing("amount due")));
    };

    let grosses = of_rates.map(|it| sums_with(it.into(), &extras(head, it)));
    // What each reading of its totals leaves to pay.
    let mut readings = match (stated.map(i128::from), grosses) {
        (Some(stated), Some(grosses)) => {
            let is_a_gross = |it: &i128| grosses.iter().any(|gross| (gross - it).abs() <= ROUNDING);
            let fitting = BTreeSet::from_iter(sums_with(stated, &taxes).into_iter().filter(is_a_gross));
            // The payments may bear out a total that its rates do not, as with a foreign tax.
            let is_borne_out = come_to(&payments, stated - all_taxes - i128::from(withheld));
            if fitting.is_empty() && is_borne_out { [stated].into() } else { fitting }
        }
        (stated, grosses) => grosses.unwrap_or_else(|| BTreeSet::from_iter(stated)),
    };
    readings = readings.into_iter().map(|it| it - all_taxes - i128::from(withheld)).collect();
    // A credit note's payments may be anything.
    let scheduled =
        scheduled.filter(|_| text_at(head, "TipoDocumento") != "TD04" || stated.or(of_rates).is_none());
    if let Some(scheduled) = scheduled {
        let exact = BTreeSet::from_iter(readings.iter().copied().filter(|&it| come_to(&payments, it)));
        readings.retain(|&it| sums_with(it, &taxes).into_iter().any(|it| come_to(&payments, it)));
        readings = if exact.is_empty() { readings } else { exact.into_iter().take(1).collect() };
        readings.extend(stated.or(of_rates).is_none().then_some(i128::from(scheduled)));
    }
    let mut amounts = Amounts { most_cents: most.max(scheduled.unwrap_or(most)), unexplained: None };
    let cents = match Vec::from_iter(readings)[..] {
        [cents] if let Ok(cents) = i64::try_from(cents) => cents,
        _ => {
            let figures =
                [("its rates of tax", of_rates), ("its total", stated), ("its payments", scheduled)];
            let figures =
                figures.map(|(name, cents)| cents.map(|it| format!("{} by {name}", Money::cents(it))));
            let figures = Vec::from_iter(figures.into_iter().flatten()).join(", ");
            amounts.doubt(format!(
                "it has {figures}, and its taxes, stamp and discounts do not show what is to pay"
            ));
            stated.or(of_rates).unwrap_or(most)
        }
    };
    Ok((cents.min(scheduled.unwrap_or(cents)), withheld, amounts))
}

/// That amount with any choice of these.
fn sums_with(cents: i128, optional: &[i128]) -> BTreeSet<i128> {
    optional.iter().fold([cents].into(), |sums, more| sums.iter().flat_map(|it| [*it, it + more]).collect())
}

/// The stamp, the discounts and surcharges on the whole, and the rounding. Each may be in the rates of tax already, and a
/// seller may bear the stamp itself.
fn extras(head: Node, of_rates: i64) -> [i128; 3] {
    let stamp = select(head, "DatiBollo")
        .first()
        .map(|it| figure(&select(*it, "ImportoBollo")).unwrap_or(STAMP_CENTS));
    let change = |it: Node| {
        let by_rate = || Some(figure(&select(it, "Percentuale"))?.saturating_mul(of_rates.into()) / 10_000);
        let cents = figure(&select(it, "Importo")).or_else(by_rate).unwrap_or(0).abs().min(i64::MAX.into());
        if text_at(it, "Tipo") == "SC" { -cents } else { cents }
    };
    let changes = select(head, "ScontoMaggiorazione").into_iter().map(change).sum();
    [stamp.unwrap_or(0), changes, figure(&select(head, "Arrotondamento")).unwrap_or(0)]
}

/// The buyer keeps back an agent's contribution to Enasarco, which older programs give only in a line's other data.
fn agents_fund(body: Node, head: Node) -> i128 {
    let is_one = |it: &Node| {
        text_at(*it, "TipoDato") == "CASSA-PREV"
            && text_at(*it, "RiferimentoTesto").to_uppercase().contains("ENASARCO")
    };
    let data = select(body, "DatiBeniServizi/DettaglioLinee/AltriDatiGestionali").into_iter().filter(is_one);
    let is_withheld_already = texts(head, "DatiRitenuta/TipoRitenuta").iter().any(|it| it == "RT04");
    let cents = figure(&Vec::from_iter(data.flat_map(|it| select(it, "RiferimentoNumero"))));
    cents.filter(|_| !is_withheld_already).unwrap_or(0).abs()
}
