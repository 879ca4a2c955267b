//! Spain's Facturae, in versions 3.1 to 3.2.2. A file may be a batch of several invoices between the same two firms.

use roxmltree::Node;

use super::document::{
    CARD, CASH, CORRECTION, DIRECT_DEBIT, Document, Fault, INVOICE, OTHER_MEANS, Trader, cents, currency,
    earliest, lot, may_be_paid_in_part, one, sum, texts, whole_texts,
};
use crate::xml::{line_of, select, text, text_at};

const NOTES: [&str; 3] = [
    "AdditionalData/InvoiceAdditionalInformation",
    "PaymentDetails/Installment/CollectionAdditionalInformation",
    "InvoiceIssueData/InvoiceDescription",
];

pub(super) fn read(root: Node) -> Result<Vec<Document>, Fault> {
    let seller = trader(one(root, "Parties/SellerParty", "seller")?);
    let buyer = trader(one(root, "Parties/BuyerParty", "buyer")?);
    let is_assigned = !select(root, "FileHeader/FactoringAssignmentData").is_empty();
    let read = |node| {
        let document = invoice(node, seller.clone(), buyer.clone())?;
        Ok(Document { payee: is_assigned.then(|| "a factor".to_owned()), ..document })
    };
    lot(root, "Invoices/Invoice")?.into_iter().map(read).collect()
}

/// A resident's tax number, which has nine characters, may lack its country.
fn trader(party: Node) -> Trader {
    let id = text_at(party, "TaxIdentification/TaxIdentificationNumber");
    let is_bare = text_at(party, "TaxIdentification/ResidenceTypeCode") == "R"
        && !id.is_empty()
        && !id.to_uppercase().starts_with("ES");
    let person = ["Name", "FirstSurname", "SecondSurname"]
        .map(|it| texts(party, &format!("Individual/{it}")))
        .concat()
        .join(" ");
    let names =
        vec![text_at(party, "LegalEntity/CorporateName"), person, text_at(party, "LegalEntity/TradeName")];
    Trader { names, id: if is_bare { format!("ES{id}") } else { id }, accounts: Vec::new() }
}

/// Its series comes first, as on paper.
fn number_in(header: Node) -> String {
    let parts = ["InvoiceSeriesCode", "InvoiceNumber"].map(|it| text_at(header, it));
    Vec::from_iter(parts.into_iter().filter(|it| !it.is_empty())).join("-")
}

fn invoice(invoice: Node, seller: Trader, buyer: Trader) -> Result<Document, Fault> {
    let header = one(invoice, "InvoiceHeader", "invoice")?;
    let class = text(one(header, "InvoiceClass", "type")?);
    // An original or a copy. One that sums up earlier invoices is asked about.
    let type_code = match &*class {
        "OO" | "CO" => INVOICE,
        "OR" | "CR" => CORRECTION,
        other => other,
    };
    let of_instalments = |path: &str| texts(invoice, &format!("PaymentDetails/Installment/{path}"));
    let means = |code: String| match &*code {
        "01" => CASH,
        "02" => DIRECT_DEBIT,
        "19" => CARD,
        _ => OTHER_MEANS,
    };
    let means = Vec::from_iter(of_instalments("PaymentMeans").into_iter().map(|it| means(it).to_owned()));
    Ok(Document {
        line: line_of(one(header, "InvoiceNumber", "invoice number")?),
        number: number_in(header),
        type_code: type_code.to_owned(),
        currency: currency(one(invoice, "InvoiceIssueData/InvoiceCurrencyCode", "currency")?)?,
        amount_cents: cents(one(invoice, "InvoiceTotals/TotalExecutableAmount", "amount due")?)?,
        prepaid_cents: sum(select(invoice, "InvoiceTotals/TotalPaymentsOnAccount"))?.unwrap_or(0),
        issued: earliest([one(invoice, "InvoiceIssueData/IssueDate", "date of issue")?])?,
        due: earliest(select(invoice, "PaymentDetails/Installment/InstallmentDueDate"))?,
        notes: NOTES.iter().flat_map(|path| whole_texts(invoice, path)).collect(),
        may_be_paid: may_be_paid_in_part(&means),
        means,
        preceding: select(header, "Corrective").into_iter().map(number_in).collect(),
        references: of_instalments("PaymentReconciliationReference"),
        seller: Trader { accounts: of_instalments("AccountToBeCredited/IBAN"), ..seller },
        buyer: Trader { accounts: of_instalments("AccountToBeDebited/IBAN"), ..buyer },
        ..Document::default()
    })
}
