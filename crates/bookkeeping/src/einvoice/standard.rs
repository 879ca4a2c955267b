//! EN 16931's two syntaxes. Those, and ZUGFeRD 1 before them, differ only in where they keep each business term (BT), so
//! each is a table of paths.

use roxmltree::Node;

use super::amounts::{Amounts, ROUNDING, figure};
use super::document::{Document, Trader};
use super::nodes::{
    Fault, MAX_NAMES_OR_IDS, at_most_one, cents, currency, days, earliest, is_filled, one, texts, whole_texts,
};
use crate::bounds::value;
use crate::words::{is_filler, is_same_name_in_any_order};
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
    /// BT-112
    total: &'static str,
    /// The amount due may be left out, and is then the total.
    may_lack_amount_due: bool,
    /// BT-114
    rounding: &'static str,
    /// Taxes that the buyer keeps back.
    withheld: &'static [&'static str],
    /// The payments of which BT-113 is the sum.
    prepayments: &'static str,
    /// The amounts of its instalments, and their days.
    instalments: (&'static str, &'static [&'static str]),
    /// The names of its lines.
    lines: &'static str,
    /// The names of the amounts outside the lines that are read, are in the total already, or are for paying early or
    /// late. Some come after their parent's.
    known_amounts: &'static str,
    /// BG-18, BG-19 and a third party that pays.
    hindrances: &'static [(&'static str, &'static str)],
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
    total: "LegalMonetaryTotal/TaxInclusiveAmount",
    may_lack_amount_due: false,
    rounding: "LegalMonetaryTotal/PayableRoundingAmount",
    withheld: &["WithholdingTaxTotal/TaxAmount"],
    prepayments: "PrepaidPayment/PaidAmount",
    instalments: (
        "PaymentTerms/Amount",
        &["PaymentTerms/InstallmentDueDate", "PaymentTerms/PaymentDueDate", "PaymentMeans/PaymentDueDate"],
    ),
    lines: "InvoiceLine CreditNoteLine",
    known_amounts: "PayableAmount PrepaidAmount TaxInclusiveAmount PayableRoundingAmount PrepaidPayment/PaidAmount \
        PaymentTerms/Amount LineExtensionAmount TaxExclusiveAmount AllowanceTotalAmount ChargeTotalAmount \
        AllowanceCharge/Amount BaseAmount PerUnitAmount TaxAmount TaxableAmount TransactionCurrencyTaxAmount \
        TaxTotal/RoundingAmount PayableAlternativeAmount SettlementDiscountAmount PenaltyAmount",
    hindrances: &[
        ("PaymentMeans/PaymentMandate", "a mandate"),
        ("PaymentMeans/PayerFinancialAccount", "an account to debit"),
        ("PaymentMeans/CardAccount", "a card"),
    ],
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
    total: "*/*/SpecifiedTradeSettlementHeaderMonetarySummation/GrandTotalAmount",
    may_lack_amount_due: false,
    rounding: "*/*/SpecifiedTradeSettlementHeaderMonetarySummation/RoundingAmount",
    withheld: &[],
    prepayments: "*/*/SpecifiedAdvancePayment/PaidAmount",
    instalments: ("*/*/SpecifiedTradePaymentTerms/PartialPaymentAmount", &[]),
    lines: "IncludedSupplyChainTradeLineItem",
    known_amounts: "DuePayableAmount TotalPrepaidAmount GrandTotalAmount RoundingAmount \
        SpecifiedAdvancePayment/PaidAmount PartialPaymentAmount LineTotalAmount TaxBasisTotalAmount TaxTotalAmount \
        AllowanceTotalAmount ChargeTotalAmount SpecifiedTradeAllowanceCharge/ActualAmount AppliedAmount BasisAmount \
        CalculatedAmount LineTotalBasisAmount AllowanceChargeBasisAmount ActualDiscountAmount ActualPenaltyAmount",
    hindrances: &[
        ("*/*/SpecifiedTradePaymentTerms/DirectDebitMandateID", "a mandate"),
        ("*/*/*/PayerPartyDebtorFinancialAccount", "an account to debit"),
        ("*/*/*/ApplicableTradeSettlementFinancialCard", "a card"),
        ("*/*/PayerTradeParty", "another payer"),
    ],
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
    total: "*/*/SpecifiedTradeSettlementMonetarySummation/GrandTotalAmount",
    may_lack_amount_due: true,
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
        let has_only_a_total = [self.amount_due, self.prepaid].iter().all(|it| select(root, it).is_empty());
        let amount = if self.may_lack_amount_due && has_only_a_total { self.total } else { self.amount_due };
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
        let due = || self.due.iter().flat_map(|path| select(root, path));
        // Several days may also be those of discounts.
        let (instalments, their_days) = self.instalments;
        let further_days = due().filter(|_| select(root, instalments).len() > 1);
        let payee = optional(self.payee, "payee")?.and_then(|payee| self.third_party(payee, seller));
        Ok(Document {
            line: line_of(number),
            number: text(number),
            currency,
            amount_cents: cents(amount)?,
            prepaid_cents: select(root, self.prepaid).pop().and_then(|it| cents(it).ok()).unwrap_or(0),
            amounts: self.amounts(root, cents(amount)?),
            issued: earliest(optional(self.issued, "date of issue")?)?,
            due: earliest(due())?,
            schedule: days(their_days.iter().flat_map(|path| select(root, path)).chain(further_days))?,
            type_code: optional(self.type_code, "type")?.map(text).unwrap_or_default(),
            is_a_credit_note: root.has_tag_name("CreditNote"),
            no_debt: is_a_test.then(|| "test".to_owned()),
            terms: whole_texts(root, self.terms),
            notes: whole_texts(root, self.notes),
            may_be_paid: None,
            means: texts(root, self.means),
            hindrance: self.hindrances.iter().find(|(path, _)| is_filled(root, path)).map(|it| it.1),
            preceding: select(root, self.preceding).into_iter().map(text).collect(),
            seller: trader(seller, self.accounts[0]),
            buyer: trader(buyer, self.accounts[1]),
            is_assigned: is_assigned(root),
            payees: Vec::from_iter(payee),
            references: texts(root, self.payment_reference),
        })
    }

    /// By rule BR-CO-16, with the taxes that UBL lets a buyer withhold.
    fn amounts(&self, root: Node, due: i64) -> Amounts {
        let sum = |path| figure(&select(root, path));
        // An amount may be given again in the currency of the tax.
        let first = |path| select(root, path).first().and_then(|it| figure(&[*it]));
        let prepaid = first(self.prepaid).unwrap_or(0);
        let rounding = first(self.rounding).filter(|it| it.abs() <= ROUNDING).unwrap_or(0);
        let withheld: i128 = self.withheld.iter().filter_map(|it| sum(it)).sum();
        // That profile of Factur-X has no place for what is prepaid.
        let is_minimal =
            text_at(root, "*/GuidelineSpecifiedDocumentContextParameter/ID").ends_with(":minimum");
        let total = first(self.total).map(|it| if is_minimal { it.min(due.into()) } else { it });
        let mut amounts = Amounts::of(due, total, prepaid + withheld - rounding);
        if sum(self.prepayments).is_some_and(|it| it != prepaid) {
            amounts.allow_none_of(select(root, self.prepayments));
        }
        amounts.check_payments(&select(root, self.instalments.0), due);
        amounts.allow_none_of(self.unknown_amounts(root));
        amounts
    }

    /// Both syntaxes end the name of every amount with that word.
    fn unknown_amounts<'a>(&self, root: Node<'a, 'a>) -> Vec<Node<'a, 'a>> {
        let (mut unknown, mut parents) = (Vec::new(), vec![root]);
        while let Some(parent) = parents.pop() {
            for child in parent.children().filter(Node::is_element) {
                let name = child.tag_name().name();
                let is_it = |known: &str| {
                    known == name || known.split_once('/') == Some((parent.tag_name().name(), name))
                };
                if name.ends_with("Amount") {
                    unknown.extend((!self.known_amounts.split(' ').any(is_it)).then_some(child));
                } else if !self.lines.split(' ').any(is_it) {
                    parents.push(child);
                }
            }
        }
        unknown
    }

    /// The payee's name, unless it is the seller under any of its names or ids, or is no more than a placeholder.
    fn third_party(&self, payee: Node, seller: Node) -> Option<String> {
        let values = |party: Node, paths: &[&str]| {
            let texts = paths.iter().flat_map(|path| select(party, path)).take(MAX_NAMES_OR_IDS).map(text);
            Vec::from_iter(texts.filter(|it| !is_filler(it)))
        };
        let agree = |theirs: Vec<String>, ours: Vec<String>| {
            (!theirs.is_empty() && !ours.is_empty())
                .then(|| theirs.iter().any(|it| ours.iter().any(|own| is_same_name_in_any_order(it, own))))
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
