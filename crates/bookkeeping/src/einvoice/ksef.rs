//! Poland's structured invoice for KSeF, in the schemas FA(2) and FA(3).

use roxmltree::Node;

use super::document::{
    CARD, CASH, CORRECTION, Document, Fault, INVOICE, ONLINE, OTHER_MEANS, Trader, at_most_one, cents,
    currency, earliest, one, sum, texts, whole_texts,
};
use crate::settings::key;
use crate::xml::{line_of, select, text, text_at};

/// Among the roles of a third party.
const FACTOR: &str = "1";
const FURTHER_BUYER: &str = "4";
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
    let amount_cents = if type_code == CORRECTION { total } else { left_to_pay(body, total)? };
    let due = earliest(select(body, "Platnosc/TerminPlatnosci/Termin"))?;
    let may_be_paid = match &*code {
        _ if due.is_some() || amount_cents < total => None,
        "ZAL" => Some("advance payment"),
        _ => (code == "UPR" || text_at(body, "FP") == "1").then_some("issued for a receipt"),
    };
    let means = |code: String| match &*code {
        "1" => CASH,
        "2" => CARD,
        "7" => ONLINE,
        _ => OTHER_MEANS,
    };
    let third = |role| select(root, "Podmiot3").into_iter().find(|it| text_at(*it, "Rola") == role);
    let is_assigned = third(FACTOR).is_some() || !select(body, "Platnosc/RachunekBankowyFaktora").is_empty();
    // A plain transfer would not do where the law wants the VAT paid apart.
    let is_split = text_at(body, "Adnotacje/P_18A") == "1";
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
        prepaid_cents: total.saturating_sub(amount_cents).max(0),
        issued: earliest([one(body, "P_1", "date of issue")?])?,
        due,
        terms: select(body, "Platnosc/TerminPlatnosci/TerminOpis").into_iter().map(described).collect(),
        notes: NOTES.iter().flat_map(|path| whole_texts(root, path)).collect(),
        may_be_paid,
        means: texts(body, "Platnosc/FormaPlatnosci").into_iter().map(|it| means(it).to_owned()).collect(),
        preceding: select(body, "DaneFaKorygowanej/NrFaKorygowanej").into_iter().map(text).collect(),
        seller: Trader {
            accounts: accounts.collect(),
            ..trader(one(root, "Podmiot1/DaneIdentyfikacyjne", "seller")?)
        },
        buyer: trader(one(root, "Podmiot2/DaneIdentyfikacyjne", "buyer")?),
        payee: is_assigned.then(|| "a factor".to_owned()),
        ..Document::default()
    })
}

/// With its charges and deductions, and less what it says is paid.
fn left_to_pay(body: Node, total: i64) -> Result<i64, Fault> {
    let is_paid = text_at(body, "Platnosc/Zaplacono") == "1"
        || text_at(body, "Platnosc/ZnacznikZaplatyCzesciowej") == "2"
        || !select(body, "Rozliczenie/DoRozliczenia").is_empty();
    let to_pay = sum(at_most_one(select(body, "Rozliczenie/DoZaplaty"), "amount due")?)?.unwrap_or(total);
    let paid = sum(select(body, "Platnosc/ZaplataCzesciowa/KwotaZaplatyCzesciowej"))?.unwrap_or(0);
    Ok(if is_paid { 0 } else { to_pay.saturating_sub(paid.max(0)).max(total.min(0)) })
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
