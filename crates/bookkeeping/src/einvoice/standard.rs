//! EN 16931's two syntaxes. Those, and ZUGFeRD 1 before them, differ only in where they keep each business term (BT), so
//! each is a table of paths.

use roxmltree::Node;

use super::document::{
    Document, Fault, MAX_NAMES_OR_IDS, Trader, at_most_one, cents, currency, earliest, one, texts,
    whole_texts,
};
use crate::bounds::value;
use crate::words::{is_filler, is_same_name};
use crate::xml::{line_of, select, text, text_at};

/// Paths of local names. `*` is any element.
pub(super) struct Syntax {
    pub format: &'static str,
    /// BT-1
    number: &'static str,
    /// BT-2
    issued: &'static str,
    /// BT-3
    type_code: &'static str,
    /// BT-5
    currency: &'static str,
    /// BT-9, and where an earlier version of the syntax has it.
    due: &'static [&'static str],
    /// BT-20
    terms: &'static str,
    /// BT-22
    notes: &'static str,
    /// BT-81
    means: &'static str,
    /// BT-25
    preceding: &'static str,
    /// BG-10
    payee: &'static str,
    /// BT-83
    payment_reference: &'static str,
    /// BT-84, which is the seller's, and BT-91, from which a direct debit is taken.
    accounts: [&'static str; 2],
    /// BT-115, which is net of what was paid in advance.
    amount_due: &'static str,
    /// BT-113
    prepaid: &'static str,
    /// The total, where the amount due may be left out.
    total: Option<&'static str>,
    seller: &'static str,
    buyer: &'static str,
    /// Below a party, best first: BT-27 or BT-44, then the trading name.
    names: [&'static str; 2],
    /// Below a party: its number in a register of firms (BT-30, BT-61).
    legal_id: &'static str,
    /// Below a party: any other id (BT-29, BT-60).
    other_ids: &'static [&'static str],
    /// Below a party: BT-31 or BT-48, but not the national tax number that may stand beside it.
    vat_id: for<'a> fn(Node<'a, 'a>) -> Option<Node<'a, 'a>>,
}

const UBL: Syntax = Syntax {
    format: "e-invoice (UBL)",
    number: "ID",
    issued: "IssueDate",
    type_code: "InvoiceTypeCode",
    currency: "DocumentCurrencyCode",
    due: &["DueDate", "PaymentMeans/PaymentDueDate"],
    terms: "PaymentTerms/Note",
    notes: "Note",
    means: "PaymentMeans/PaymentMeansCode",
    preceding: "BillingReference/InvoiceDocumentReference/ID",
    payee: "PayeeParty",
    payment_reference: "PaymentMeans/PaymentID",
    accounts: [
        "PaymentMeans/PayeeFinancialAccount/ID",
        "PaymentMeans/PaymentMandate/PayerFinancialAccount/ID",
    ],
    amount_due: "LegalMonetaryTotal/PayableAmount",
    prepaid: "LegalMonetaryTotal/PrepaidAmount",
    total: None,
    legal_id: "PartyLegalEntity/CompanyID",
    other_ids: &["PartyIdentification/ID"],
    seller: "AccountingSupplierParty/Party",
    buyer: "AccountingCustomerParty/Party",
    names: ["PartyLegalEntity/RegistrationName", "PartyName/Name"],
    vat_id: |party| {
        let is_vat = |scheme: &Node| text_at(*scheme, "TaxScheme/ID").eq_ignore_ascii_case("VAT");
        let mut schemes = select(party, "PartyTaxScheme").into_iter().filter(is_vat);
        schemes.find_map(|scheme| select(scheme, "CompanyID").first().copied())
    },
};

const CII: Syntax = Syntax {
    format: "e-invoice (CII)",
    number: "ExchangedDocument/ID",
    issued: "ExchangedDocument/IssueDateTime/DateTimeString",
    type_code: "ExchangedDocument/TypeCode",
    currency: "*/ApplicableHeaderTradeSettlement/InvoiceCurrencyCode",
    due: &["*/ApplicableHeaderTradeSettlement/SpecifiedTradePaymentTerms/DueDateDateTime/DateTimeString"],
    terms: "*/*/SpecifiedTradePaymentTerms/Description",
    notes: "*/IncludedNote/Content",
    means: "*/*/SpecifiedTradeSettlementPaymentMeans/TypeCode",
    preceding: "*/ApplicableHeaderTradeSettlement/InvoiceReferencedDocument/IssuerAssignedID",
    payee: "*/ApplicableHeaderTradeSettlement/PayeeTradeParty",
    payment_reference: "*/*/PaymentReference",
    accounts: ["*/*/*/PayeePartyCreditorFinancialAccount/*", "*/*/*/PayerPartyDebtorFinancialAccount/*"],
    amount_due: "*/*/SpecifiedTradeSettlementHeaderMonetarySummation/DuePayableAmount",
    prepaid: "*/*/SpecifiedTradeSettlementHeaderMonetarySummation/TotalPrepaidAmount",
    total: None,
    legal_id: "SpecifiedLegalOrganization/ID",
    other_ids: &["ID", "GlobalID"],
    seller: "*/ApplicableHeaderTradeAgreement/SellerTradeParty",
    buyer: "*/ApplicableHeaderTradeAgreement/BuyerTradeParty",
    names: ["Name", "SpecifiedLegalOrganization/TradingBusinessName"],
    vat_id: |party| {
        select(party, "SpecifiedTaxRegistration/ID")
            .into_iter()
            .find(|id| id.attribute("schemeID") == Some("VA"))
    },
};

const ZUGFERD_1: Syntax = Syntax {
    format: "e-invoice (ZUGFeRD 1)",
    number: "HeaderExchangedDocument/ID",
    issued: "HeaderExchangedDocument/IssueDateTime/DateTimeString",
    type_code: "HeaderExchangedDocument/TypeCode",
    currency: "*/ApplicableSupplyChainTradeSettlement/InvoiceCurrencyCode",
    due: &[
        "*/ApplicableSupplyChainTradeSettlement/SpecifiedTradePaymentTerms/DueDateDateTime/DateTimeString",
    ],
    preceding: "*/ApplicableSupplyChainTradeSettlement/InvoiceReferencedDocument/ID",
    payee: "*/ApplicableSupplyChainTradeSettlement/PayeeTradeParty",
    amount_due: "*/*/SpecifiedTradeSettlementMonetarySummation/DuePayableAmount",
    prepaid: "*/*/SpecifiedTradeSettlementMonetarySummation/TotalPrepaidAmount",
    total: Some("*/*/SpecifiedTradeSettlementMonetarySummation/GrandTotalAmount"),
    seller: "*/ApplicableSupplyChainTradeAgreement/SellerTradeParty",
    buyer: "*/ApplicableSupplyChainTradeAgreement/BuyerTradeParty",
    ..CII
};

pub(super) fn syntax_of(root: Node) -> Option<&'static Syntax> {
    // National formats have these roots too, and some have the same names below them.
    let is_bare = || !select(root, UBL.seller).is_empty() || text(root).is_empty();
    let is_ubl = || root.tag_name().namespace().map_or_else(is_bare, |it| it.contains(":ubl:"));
    match root.tag_name().name() {
        "Invoice" | "CreditNote" if is_ubl() => Some(&UBL),
        "CrossIndustryInvoice" => Some(&CII),
        "CrossIndustryDocument" => Some(&ZUGFERD_1),
        _ => None,
    }
}

impl Syntax {
    pub fn read(&self, root: Node) -> Result<Document, Fault> {
        let optional = |path, what| at_most_one(select(root, path), what);
        let number = one(root, self.number, "invoice number")?;
        let amount = match self.total {
            Some(total) if [self.amount_due, self.prepaid].iter().all(|it| select(root, it).is_empty()) => {
                total
            }
            _ => self.amount_due,
        };
        let amount = one(root, amount, "amount due")?;
        let currency =
            match (currency(one(root, self.currency, "currency")?)?, amount.attribute("currencyID")) {
                // That is no currency, so the invoice is left out.
                (code, Some(own)) if !own.trim().eq_ignore_ascii_case(&code) => {
                    format!("{code} or {}", value(own))
                }
                (code, _) => code,
            };
        let [seller, buyer] = [one(root, self.seller, "seller")?, one(root, self.buyer, "buyer")?];
        let trader = |party, account| Trader {
            names: self.names.iter().flat_map(|name| texts(party, name)).collect(),
            id: self.id_of(party),
            accounts: texts(root, account),
        };
        let is_a_test = ["true", "1"].contains(&&*text_at(root, "*/TestIndicator/Indicator"));
        Ok(Document {
            line: line_of(number),
            number: text(number),
            currency,
            amount_cents: cents(amount)?,
            prepaid_cents: select(root, self.prepaid).pop().and_then(|it| cents(it).ok()).unwrap_or(0),
            issued: earliest(optional(self.issued, "date of issue")?)?,
            due: earliest(self.due.iter().flat_map(|path| select(root, path)))?,
            type_code: optional(self.type_code, "type")?.map(text).unwrap_or_default(),
            is_a_credit_note: root.has_tag_name("CreditNote"),
            no_debt: is_a_test.then(|| "test".to_owned()),
            terms: whole_texts(root, self.terms),
            notes: whole_texts(root, self.notes),
            may_be_paid: None,
            means: whole_texts(root, self.means),
            preceding: select(root, self.preceding).into_iter().map(text).collect(),
            seller: trader(seller, self.accounts[0]),
            buyer: trader(buyer, self.accounts[1]),
            payee: (optional(self.payee, "payee")?.and_then(|payee| self.third_party(payee, seller)))
                .or_else(|| is_assigned(root).then(|| "a factor".to_owned())),
            references: texts(root, self.payment_reference),
        })
    }

    /// The payee's name, unless it is the seller under any of its names or ids, or is no more than a placeholder.
    fn third_party(&self, payee: Node, seller: Node) -> Option<String> {
        let values = |party: Node, paths: &[&str]| {
            let texts = paths.iter().flat_map(|path| select(party, path)).take(MAX_NAMES_OR_IDS).map(text);
            Vec::from_iter(texts.filter(|it| !is_filler(it)))
        };
        let agree = |theirs: Vec<String>, ours: Vec<String>| {
            (!theirs.is_empty() && !ours.is_empty())
                .then(|| theirs.iter().any(|it| ours.iter().any(|own| is_same_name(it, own))))
        };
        let agree_in = |paths: &[&str]| agree(values(payee, paths), values(seller, paths));
        let vat_id = |party| Vec::from_iter(Some(self.id_of(party)).filter(|it| !is_filler(it)));
        let name = values(payee, &self.names).into_iter().next();
        let is_seller = agree(vat_id(payee), vat_id(seller))
            .or_else(|| agree_in(&[self.legal_id]))
            .or_else(|| agree_in(&self.names))
            .or_else(|| agree_in(self.other_ids))
            .unwrap_or_else(|| payee.descendants().filter(Node::is_text).all(|it| is_filler(&text(it))));
        (!is_seller).then(|| name.unwrap_or_else(|| "somebody without a name".to_owned()))
    }

    fn id_of(&self, party: Node) -> String {
        (self.vat_id)(party).map(text).unwrap_or_default()
    }
}

/// Whether a note's subject is the assignment to a factor, by code list UNTDID 4451 (BT-21).
fn is_assigned(root: Node) -> bool {
    select(root, "Note").into_iter().any(|it| text(it).starts_with("#ACC#"))
        || select(root, "*/IncludedNote/SubjectCode").into_iter().any(|it| text(it) == "ACC")
}
