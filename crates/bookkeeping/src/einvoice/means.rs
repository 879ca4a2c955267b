//! Means of payment, by code list UNTDID 4461. A national code that has no place there stays as it is.

pub(super) const TRANSFER: &str = "30";
pub(super) const CASH: &str = "10";
pub(super) const CARD: &str = "48";
pub(super) const ONLINE: &str = "68";
pub(super) const DIRECT_DEBIT: &str = "49";
/// Between the two firms, and not by the cooperative.
pub(super) const CLEARING: &str = "97";

/// The only ones that a payment run pays unasked.
pub(super) const TRANSFERS: [&str; 4] = [TRANSFER, "31", "42", "58"];
pub(super) const DIRECT_DEBITS: [&str; 2] = [DIRECT_DEBIT, "59"];
/// Cash, cards and online services, by which one pays on buying.
pub(super) const PAID_ON_BUYING: [&str; 5] = [CASH, CARD, "54", "55", ONLINE];

/// For the means of an invoice's instalments. One in cash or by card, beside others, may be a deposit.
pub(super) fn may_be_paid_in_part(means: &[String]) -> Option<&'static str> {
    let on_buying = means.iter().filter(|it| PAID_ON_BUYING.contains(&it.as_str())).count();
    (1..means.len()).contains(&on_buying).then_some("part payment by cash or card")
}
