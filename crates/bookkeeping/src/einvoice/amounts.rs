//! Whether an e-invoice's amounts explain what it asks for. An amount is taken unasked only if they do.

use roxmltree::Node;

use crate::Money;
use crate::xml::text;

/// Rounding explains no more than this, in cents.
pub(super) const ROUNDING: i128 = 99;
/// Instalments that are each rounded may miss their total by so many cents.
const ODD_CENTS: i128 = 2;

/// What a document says outside its lines, held against its amount due.
#[derive(Default)]
pub(super) struct Amounts {
    /// The most that may be open on it.
    pub most_cents: i64,
    /// The first thing that does not add up, in words.
    pub unexplained: Option<String>,
}

impl Amounts {
    /// `deducted` is all that is understood to come off the total: payments, withheld taxes and rounding. They are
    /// rounded one by one, so the rest may miss by a cent.
    pub fn of(due: i64, total: Option<i128>, deducted: i128) -> Self {
        let most_cents = total.and_then(|it| it.try_into().ok()).unwrap_or(due).max(due);
        let mut amounts = Self { most_cents, unexplained: None };
        if let Some(left) = total.map(|it| it - deducted).filter(|&it| (it - i128::from(due)).abs() > 1) {
            let [due, left] = [due.into(), left].map(Money::cents);
            amounts.doubt(format!("it asks for {due}, and its total less its deductions is {left}"));
        }
        amounts
    }

    pub fn doubt(&mut self, why: impl Into<String>) {
        self.unexplained.get_or_insert_with(|| why.into());
    }

    /// The first of these that is not zero makes it wait.
    pub fn allow_none_of<'a>(&mut self, others: impl IntoIterator<Item = Node<'a, 'a>>) {
        if let Some(other) = others.into_iter().find(|it| text(*it).contains(|c| matches!(c, '1'..='9'))) {
            let place = other.parent_element().unwrap_or(other).tag_name().name();
            self.doubt(format!("it has {} under {}", text(other), crate::bounds::value(place)));
        }
    }

    /// The amounts of its payments, if it lists any.
    pub fn check_payments(&mut self, payments: &[Node], due: i64) {
        if !payments.is_empty() && !come_to(payments, due.into()) {
            let [due, sum] = [due.into(), figure(payments).unwrap_or(0)].map(Money::cents);
            self.doubt(format!("it asks for {due}, and its payments come to {sum}"));
        }
    }
}

/// Whether these are instalments of that amount, or each another way to pay all of it.
pub(super) fn come_to(payments: &[Node], cents: i128) -> bool {
    let is_it = |nodes| figure(nodes).is_some_and(|it| (it - cents).abs() <= ODD_CENTS);
    is_it(payments) || (!payments.is_empty() && payments.chunks(1).all(is_it))
}

/// Their sum to the nearest cent, unless none has a figure. It is only compared, so it may have more decimals.
pub(super) fn figure(amounts: &[Node]) -> Option<i128> {
    let figures = amounts.iter().filter_map(|it| text(*it).parse::<f64>().ok());
    figures.reduce(|sum, it| sum + it).map(|it| i128::from((it * 100.0).round() as i64))
}
