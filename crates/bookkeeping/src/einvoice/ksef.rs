//! Poland's structured invoice for KSeF, in the schemas FA(2) and FA(3).

use roxmltree::Node;

use super::amounts::Amounts;
use super::document::{CORRECTION, Document, INVOICE, Trader};
use super::means::{CARD, CASH, ONLINE, TRANSFER};
use super::nodes::{Fault, at_most_one, cents, currency, days, earliest, one, sum, texts, whole_texts};
use crate::settings::key;
use crate::xml::{line_of, select, text, text_at};

/// Among the roles of a third party.
const FACTOR: &str = "1";
const FURTHER_BUYER: &str = "4";
const PAYER: &str = "6";
/// Among the kinds of a bank's own account: for claims that it has bought.
const BOUGHT: &str = "1";
const NOTES: [&str; 3] =
    ["Fa/Platnosc/OpisPlatnosci", "Fa/DodatkowyOpis/Wartosc", "Stopka/Informacje/StopkaFaktury"];

pub(super) fn read(root: Node) -> Result<Document, Fault> {
    let body = one(root, "Fa", "invoice")?;
    let number = one(body, "P_2", "invoice number")?;
    let code = text(one(body, "RodzajFaktury", "type")?);
    let type_code = match &*code {
        "VAT" | "ZAL" | "ROZ" | "UPR" => INVOICE,
        "KOR" | "KOR_ZAL" | "KOR_ROZ" => CORRECTION,
        other => other,
    };
    // That of a correction is the difference, so one below zero is a credit note.
    let total = cents(one(body, "P_15", "amount due")?)?;
    let (amount_cents, amounts) =
        if type_code == CORRECTION { (total, Amounts::default()) } else { left_to_pay(body, total)? };
    let schedule = days(select(body, "Platnosc/TerminPlatnosci/Termin"))?;
    let may_be_paid = match &*code {
        _ if amount_cents < total => None,
        // By the schema, its total is what has been received.
        "ZAL" => Some("advance payment"),
        _ if !schedule.is_empty() => None,
        _ => (code == "UPR" || text_at(body, "FP") == "1").then_some("issued for a receipt"),
    };
    let means = |code: String| match &*code {
        "1" => CASH.to_owned(),
        "2" => CARD.to_owned(),
        "6" => TRANSFER.to_owned(),
        "7" => ONLINE.to_owned(),
        _ => format!("{code} of KSeF"),
    };
    let mut means = Vec::from_iter(texts(body, "Platnosc/FormaPlatnosci").into_iter().map(means));
    if text_at(body, "Platnosc/PlatnoscInna") == "1" {
        means.push(format!("for other means: {}", text_at(body, "Platnosc/OpisPlatnosci")));
    }
    let banks_own = texts(body, "Platnosc/RachunekBankowy/RachunekWlasnyBanku");
    let third = |role| select(root, "Podmiot3").into_iter().find(|it| text_at(*it, "Rola") == role);
    let is_assigned = third(FACTOR).is_some()
        || !select(body, "Platnosc/RachunekBankowyFaktora").is_empty()
        || banks_own.iter().any(|it| it == BOUGHT);
    // A plain transfer would not do where the law wants the VAT paid apart.
    let is_split = text_at(body, "Adnotacje/P_18A") == "1";
    let hindrances = [
        (is_split, "split payment"),
        (third(PAYER).is_some(), "another payer"),
        (!banks_own.is_empty(), "an account of the bank itself"),
    ];
    let with_country = |it: String| {
        if it.starts_with(char::is_numeric) && key(&it).len() == 26 { format!("PL{it}") } else { it }
    };
    let accounts =
        texts(body, "Platnosc/RachunekBankowy/NrRB").into_iter().filter(|_| !is_split).map(with_country);
    let described = |it: Node| {
        Vec::from_iter(it.descendants().filter(Node::is_text).map(text).filter(|it| !it.is_empty())).join(" ")
    };
    Ok(Document {
        line: line_of(number),
        number: text(number),
        type_code: type_code.to_owned(),
        no_debt: third(FURTHER_BUYER)
            .filter(|_| type_code != CORRECTION)
            .map(|_| "bill to several buyers".to_owned()),
        currency: currency(one(body, "KodWaluty", "currency")?)?,
        amount_cents,
        amounts,
        prepaid_cents: total.saturating_sub(amount_cents).max(0),
        issued: earliest([one(body, "P_1", "date of issue")?])?,
        due: schedule.first().copied(),
        schedule,
        terms: select(body, "Platnosc/TerminPlatnosci/TerminOpis").into_iter().map(described).collect(),
        notes: NOTES.iter().flat_map(|path| whole_texts(root, path)).collect(),
        may_be_paid,
        means,
        hindrance: hindrances.into_iter().find_map(|(is_there, words)| is_there.then_some(words)),
        preceding: select(body, "DaneFaKorygowanej/NrFaKorygowanej").into_iter().map(text).collect(),
        seller: Trader {
            accounts: accounts.collect(),
            ..trader(one(root, "Podmiot1/DaneIdentyfikacyjne", "seller")?)
        },
        buyer: trader(one(root, "Podmiot2/DaneIdentyfikacyjne", "buyer")?),
        is_assigned,
        ..Document::default()
    })
}

/// Less what it says is paid. A charge or a deduction is not understood: it may be an earlier invoice or a credit note,
/// which counts by itself.
fn left_to_pay(body: Node, total: i64) -> Result<(i64, Amounts), Fault> {
    let is_paid = text_at(body, "Platnosc/Zaplacono") == "1"
        || text_at(body, "Platnosc/ZnacznikZaplatyCzesciowej") == "2"
        || !select(body, "Rozliczenie/DoRozliczenia").is_empty();
    let to_pay = sum(at_most_one(select(body, "Rozliczenie/DoZaplaty"), "amount due")?)?.unwrap_or(total);
    let parts = sum(select(body, "Platnosc/ZaplataCzesciowa/KwotaZaplatyCzesciowej"))?.unwrap_or(0);
    let advances = sum(select(body, "ZaliczkaCzesciowa/P_15Z"))?.unwrap_or(0);

    let mut amounts = Amounts::of(to_pay, Some(total.into()), 0);
    let others = ["Rozliczenie/*/Kwota", "Rozliczenie/SumaObciazen", "Rozliczenie/SumaOdliczen"];
    amounts.allow_none_of(others.into_iter().flat_map(|path| select(body, path)));
    if parts > 0 && advances > 0 {
        amounts.doubt("its advances may or may not be among its part payments");
    } else if parts.min(advances) < 0
        || (parts == 0 && text_at(body, "Platnosc/ZnacznikZaplatyCzesciowej") == "1")
    {
        amounts.doubt("it is paid in part, and does not say how much");
    }
    let left = to_pay.saturating_sub(parts.max(advances).max(0)).max(total.min(0));
    Ok((if is_paid { 0 } else { left }, amounts))
}

fn trader(party: Node) -> Trader {
    let id = match text_at(party, "NIP") {
        nip if nip.is_empty() => {
            ["KodUE", "NrVatUE", "KodKraju", "NrID"].map(|it| text_at(party, it)).concat()
        }
        nip => format!("PL{nip}"),
    };
    Trader { names: texts(party, "Nazwa"), id, accounts: Vec::new() }
}
