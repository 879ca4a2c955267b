//! Spain's Facturae, in versions 3.1 to 3.2.2. A file may be a batch of several invoices between the same two firms.

use roxmltree::Node;

use super::amounts::{Amounts, figure};
use super::document::{CORRECTION, Document, INVOICE, Trader};
use super::means::{CARD, CASH, CLEARING, DIRECT_DEBIT, TRANSFER, may_be_paid_in_part};
use super::nodes::{
    Fault, cents, currency, days, earliest, first_few, is_filled, lot, one, sum, texts, whole_texts,
};
use crate::xml::{line_of, select, text, text_at};

const NOTES: [&str; 4] = [
    "LegalLiterals/LegalReference",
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
        Ok(Document { is_assigned, ..document })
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
        .map(|it| first_few(texts(party, &format!("Individual/{it}"))))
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
        "01" | "18" => CASH.to_owned(),
        "02" => DIRECT_DEBIT.to_owned(),
        "04" => TRANSFER.to_owned(),
        "14" => CLEARING.to_owned(),
        "19" => CARD.to_owned(),
        _ => format!("{code} of Facturae"),
    };
    let means = Vec::from_iter(of_instalments("PaymentMeans").into_iter().map(means));
    let amount_cents = cents(one(invoice, "InvoiceTotals/TotalExecutableAmount", "amount due")?)?;
    let schedule = days(select(invoice, "PaymentDetails/Installment/InstallmentDueDate"))?;
    Ok(Document {
        line: line_of(one(header, "InvoiceNumber", "invoice number")?),
        number: number_in(header),
        type_code: type_code.to_owned(),
        currency: currency(one(invoice, "InvoiceIssueData/InvoiceCurrencyCode", "currency")?)?,
        amount_cents,
        amounts: amounts(invoice, amount_cents),
        prepaid_cents: sum(select(invoice, "InvoiceTotals/TotalPaymentsOnAccount"))?.unwrap_or(0),
        issued: earliest([one(invoice, "InvoiceIssueData/IssueDate", "date of issue")?])?,
        due: schedule.first().copied(),
        schedule,
        notes: NOTES.iter().flat_map(|path| whole_texts(invoice, path)).collect(),
        may_be_paid: may_be_paid_in_part(&means),
        means,
        hindrance: is_filled(invoice, "PaymentDetails/Installment/AccountToBeDebited")
            .then_some("an account to debit"),
        preceding: select(header, "Corrective").into_iter().map(number_in).collect(),
        references: of_instalments("PaymentReconciliationReference"),
        seller: Trader { accounts: of_instalments("AccountToBeCredited/IBAN"), ..seller },
        buyer: Trader { accounts: of_instalments("AccountToBeDebited/IBAN"), ..buyer },
        ..Document::default()
    })
}

/// By the schema's own formulas, which have every amount of `InvoiceTotals` that is not in `InvoiceTotal` already.
fn amounts(invoice: Node, due: i64) -> Amounts {
    let sum = |path: &str| figure(&select(invoice, &format!("InvoiceTotals/{path}")));
    // Some programs leave the withheld taxes in the total.
    let gross = sum("TotalGrossAmountBeforeTaxes").zip(sum("TotalTaxOutputs")).map(|(net, tax)| net + tax);
    let deductions = [
        sum("TotalTaxesWithheld").filter(|_| gross == sum("InvoiceTotal")),
        sum("Subsidies/Subsidy/SubsidyAmount"),
        sum("PaymentsOnAccount/PaymentOnAccount/PaymentOnAccountAmount").max(sum("TotalPaymentsOnAccount")),
        sum("AmountsWithheld/WithholdingAmount"),
        sum("PaymentInKind/PaymentInKindAmount"),
    ];
    let expenses = [
        sum("TotalReimbursableExpenses").or(sum("ReimbursableExpenses/*/ReimbursableExpensesAmount")),
        sum("TotalFinancialExpenses"),
    ];
    let total = sum("InvoiceTotal").map(|it| it + expenses.into_iter().flatten().sum::<i128>());
    let mut amounts = Amounts::of(due, total, deductions.into_iter().flatten().sum());
    amounts.check_payments(&select(invoice, "PaymentDetails/Installment/InstallmentAmount"), due);
    amounts
}
