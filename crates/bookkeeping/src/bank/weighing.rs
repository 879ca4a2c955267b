//! The verdict on one payment, from all its evidence.
//!
//! An invoice that is wrongly taken for paid loses its setoffs, and one that is wrongly taken for open may be settled
//! twice. So a payment takes out the invoices that it names, and unless those plainly account for all of it, every
//! earlier one of its firm. Where the evidence is weaker, the firm is asked. `journal/cannot-tell.md` has the
//! alternatives.

use std::collections::{BTreeMap, BTreeSet};

use jiff::civil::Date;

use super::Payment;
use super::evidence::{Debts, Evidence, Mention};
use super::names::Likeness;
use super::purpose::{Purpose, speaks_of_a_part};
use super::returns::fee;
use super::shares::Split;

/// A shorter number may be a day or a month.
const TELLING_LENGTH: usize = 3;
/// What a discount and charges may take off an amount, in per cent.
const MAX_DEDUCTION: u64 = 10;
/// The same, for an invoice to which little else points.
const USUAL_DEDUCTION: u64 = 3;
/// In per cent. Beside a stranger's name only these count, to the cent: some invoice is near almost any amount.
const DISCOUNTS: [u64; 6] = [0, 1, 2, 3, 5, 10];
/// An order is seldom paid longer before its invoice, and last month's equal payment is further off.
const ADVANCE_DAYS: i32 = 21;

/// Invoices go by their places in [`Debts::all`]. The others are open, as far as this payment goes.
#[derive(Default)]
pub(super) struct Verdict {
    pub paid: BTreeSet<usize>,
    /// Those of them that its texts name.
    named: BTreeSet<usize>,
    /// How much of it is for those.
    pub split: Option<Split>,
    /// If it may be for an invoice that is not here: the firms that it is with, if any is known.
    pub unexplained: Option<BTreeSet<usize>>,
    pub doubts: Vec<CannotTell>,
}

pub(super) struct CannotTell {
    pub unknown: Unknown,
    /// The firm is asked if one of these is open.
    pub concerned: Vec<usize>,
    /// Those of them that wait for its answer.
    pub held: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Unknown {
    /// Which payments the entry stands for.
    Payments,
    /// Whether the other party is a member.
    Party,
    /// Whether it is for these invoices.
    Invoices,
}

impl Verdict {
    pub fn only_what_it_names(self) -> Self {
        Self { paid: self.named, ..Self::default() }
    }

    fn hold(&mut self, unknown: Unknown, invoices: impl IntoIterator<Item = usize>) {
        let held = Vec::from_iter(invoices);
        self.doubts.push(CannotTell { unknown, concerned: held.clone(), held });
    }
}

/// What the firm's contacts say of the other party.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Party {
    Firm(usize),
    /// It is no member, or has no invoice here.
    Other,
    Unknown,
}

pub(super) fn weigh(payment: &Payment, party: Party, debts: &Debts) -> Verdict {
    Case { payment, party, debts, found: debts.evidence(payment) }.verdict()
}

/// Which of `debts` may have been taken off a payment of `opposite` ones with the same firm: those that it names, or that
/// make up for what it falls short by. `party` is by `opposite`.
pub(super) fn netted(payment: &Payment, party: Party, opposite: &Debts, debts: &Debts) -> CannotTell {
    let case = Case { payment, party, debts: opposite, found: opposite.evidence(payment) };
    let mut held = Vec::new();
    for firm in case.firms() {
        let Some(&same) = debts.firms.get(&opposite.id_of(firm)) else { continue };
        let own = Case { payment, party: Party::Firm(same), debts, found: debts.evidence(payment) };
        let mut paid =
            Vec::from_iter(opposite.of_firm[firm].iter().copied().filter(|&at| case.is_earlier(at)));
        if paid.iter().any(|&at| case.is_named(at)) {
            paid.retain(|&at| case.is_named(at));
        }
        let owed = paid.iter().map(|&at| opposite.all[at].remainder_cents).sum::<u64>();
        let short = payment.cents.map_or(0, |cents| owed.saturating_sub(cents));
        let theirs = debts.of_firm[same].iter().copied().filter(|&at| own.is_earlier(at));
        let is_all = pays(short, theirs.clone().map(|at| debts.all[at].remainder_cents).sum(), 0);
        let is_named = |at: usize| own.is_named(at) && !opposite.has(firm, &debts.all[at].number);
        held.extend(theirs.filter(|&at| is_all || own.fits(at, short, 0) || is_named(at)));
    }
    CannotTell { unknown: Unknown::Invoices, concerned: held.clone(), held }
}

struct Case<'a> {
    payment: &'a Payment,
    party: Party,
    debts: &'a Debts<'a>,
    found: Evidence,
}

impl Case<'_> {
    fn verdict(&self) -> Verdict {
        let mut verdict = Verdict::default();
        let firms = self.firms();
        let mut named = self.named(&firms);
        // The firm may give that reference to all its invoices, and this may have paid an earlier one.
        let may_be_reused = |&at: &usize, mention: &mut Mention| {
            !(mention.has_number || self.is_earlier(at) || (self.is_exact(at) && self.follows_soon(at)))
        };
        verdict.hold(Unknown::Invoices, named.extract_if(.., may_be_reused).map(|(at, _)| at));
        verdict.named.extend(named.keys());
        verdict.paid.extend(named.keys());

        let suspects =
            if firms.is_empty() { named.keys().map(|&at| self.firm_of(at)).collect() } else { firms.clone() };
        let theirs = self.invoices_of(suspects.iter().copied());
        let others = Vec::from_iter(
            theirs.iter().copied().filter(|at| !named.contains_key(at) && self.is_earlier(*at)),
        );
        named.retain(|&at, mention| mention.is_whole && suspects.contains(&self.firm_of(at)));
        if self.is_accounted_for(&named, &others, !firms.is_empty(), &mut verdict) {
            return verdict;
        }

        if !firms.is_empty() && !self.payment.is_batch {
            verdict.split = self.beyond(&named, &others);
        }
        let names_none = verdict.named.is_empty();
        let others = others.into_iter().filter(|&at| !(names_none && self.is_to_a_namesake(at)));
        let may_name_another = names_none && self.may_name_one_of(&theirs);
        let (doubted, paid): (Vec<_>, Vec<_>) =
            others.partition(|&at| may_name_another && !self.is_exact(at));
        verdict.paid.extend(paid);
        verdict.hold(Unknown::Invoices, doubted);
        let may_pay_anything = self.payment.purpose == Purpose::Unknown;
        if self.payment.is_batch {
            verdict.hold(Unknown::Payments, self.all(|at| may_pay_anything && self.is_earlier(at)));
            return verdict;
        }
        if theirs.iter().any(|&at| self.is_exact(at) && self.is_earlier(at)) {
            return verdict;
        }
        verdict.hold(Unknown::Invoices, self.paid_in_advance(&theirs, may_pay_anything));
        if self.payment.purpose == Purpose::NoInvoice {
            return verdict;
        }
        verdict.unexplained = (may_pay_anything || !firms.is_empty()).then(|| firms.clone());
        // An account may also be that of a firm whose e-invoices do not name it.
        if !firms.iter().any(|firm| self.found.by_name.contains_key(firm)) {
            let equal = self.all(|at| self.is_exact(at) && self.is_earlier(at));
            if may_pay_anything && self.party != Party::Other {
                verdict.paid.extend(equal);
            } else {
                verdict.hold(Unknown::Invoices, equal);
            }
        }
        if self.payment.is_blank() && may_pay_anything && verdict.paid.is_empty() {
            verdict.hold(Unknown::Payments, self.all(|at| self.is_earlier(at)));
        } else if suspects.is_empty() {
            self.doubt_the_party(&mut verdict);
        }
        verdict
    }

    /// Whether it has a reference, and the amount of one whose reference is not known.
    fn may_name_one_of(&self, invoices: &[usize]) -> bool {
        const REFERENCE_DIGITS: usize = 7;
        let has_one = |text: &String| {
            text.replace(' ', "").split(|c: char| !c.is_numeric()).any(|it| it.len() >= REFERENCE_DIGITS)
        };
        invoices.iter().any(|&at| self.debts.all[at].lacks_clues && self.is_exact(at))
            && self.payment.texts.iter().any(has_one)
    }

    /// Of one firm's invoices: the later ones that it fits, or else all later ones if it `may_be_a_deposit` that the
    /// earlier ones do not use up.
    fn paid_in_advance(&self, theirs: &[usize], may_be_a_deposit: bool) -> Vec<usize> {
        let together = self.first_run_paid(theirs);
        let fits = |at: &usize| self.is_near(*at, USUAL_DEDUCTION) || together.contains(at);
        let earlier = theirs.iter().filter(|&&at| self.is_earlier(at));
        let owed = earlier.map(|&at| self.debts.all[at].invoice.amount_cents).sum::<u64>();
        let mut later = Vec::from_iter(theirs.iter().copied().filter(|&at| self.follows_soon(at)));
        if later.iter().any(fits)
            || !may_be_a_deposit
            || self.payment.cents.is_none_or(|it| it <= owed + fee(owed))
        {
            later.retain(fits);
        }
        later
    }

    /// For a payment that exceeds the invoices that it names: which of the `others` may have had the rest.
    fn beyond(&self, named: &BTreeMap<usize, Mention>, others: &[usize]) -> Option<Split> {
        let (named, by_chance): (Vec<_>, Vec<_>) =
            named.keys().partition(|at| self.is_telling(**at, &named[at]));
        let mut others = [others, &by_chance].concat();
        let (cents, debts) = (self.payment.cents?, named.iter().map(|&at| &self.debts.all[at]));
        let excess = cents.saturating_sub(debts.clone().map(|it| it.invoice.amount_cents).sum());
        let beyond_remainders = cents.saturating_sub(debts.map(|it| it.remainder_cents).sum());
        let fitting = |cents| others.iter().copied().find(|&at| self.fits(at, cents, USUAL_DEDUCTION));
        if let Some(other) = fitting(beyond_remainders).or_else(|| fitting(excess)) {
            others = vec![other];
        } else if excess <= fee(cents) {
            others.clear();
        }
        Some(Split::Among { named, others })
    }

    /// The earliest of these invoices that follow each other and add up to it.
    fn first_run_paid(&self, invoices: &[usize]) -> BTreeSet<usize> {
        let mut invoices = invoices.to_vec();
        invoices.sort_by_key(|&at| (self.debts.all[at].issued, &self.debts.all[at].number));
        let (cents, mut sum, mut first) = (self.payment.cents.unwrap_or(0), 0, 0);
        for (last, &at) in invoices.iter().enumerate() {
            sum += self.debts.all[at].invoice.amount_cents;
            while sum > cents {
                sum -= self.debts.all[invoices[first]].invoice.amount_cents;
                first += 1;
            }
            if sum == cents {
                return invoices[first..last + 1].iter().copied().collect();
            }
        }
        BTreeSet::new()
    }

    /// The firms that it is with. A name or an account may be that of several.
    fn firms(&self) -> BTreeSet<usize> {
        let Evidence { by_account, by_name, by_text, mentions } = &self.found;
        let is_borne_out = |&firm: &usize| {
            let is_named = |at| mentions.get(&at).is_some_and(|it| self.is_telling(at, it));
            self.debts.of_firm[firm]
                .iter()
                .any(|&at| is_named(at) || (self.is_exact(at) && self.is_earlier(at)))
        };
        let names = if self.payment.names.is_empty() { by_text } else { by_name };
        let best = names.values().copied().max();
        let is_likely =
            |firm: &usize| Some(names[firm]) == best || (names[firm] > Likeness::Alike && is_borne_out(firm));
        let mut by_name = BTreeSet::from_iter(names.keys().copied().filter(is_likely));
        if !by_account.is_disjoint(&by_name) {
            // A namesake whose e-invoices name no account may have this one too.
            let may_share_it =
                |firm| best == Some(Likeness::Same) && !self.debts.firms_with_accounts.contains(&firm);
            by_name.retain(|&firm| by_account.contains(&firm) || may_share_it(firm));
            return by_name;
        }
        match (self.party, best) {
            (_, Some(Likeness::Same)) => {}
            (Party::Firm(_), _) | (Party::Other, Some(Likeness::Alike)) => by_name.clear(),
            _ if by_account.iter().any(is_borne_out) => by_name.clear(),
            (Party::Other, _) | (_, Some(Likeness::Alike)) => by_name.retain(is_borne_out),
            _ => {}
        }
        if let Party::Firm(firm) = self.party {
            by_name.insert(firm);
        }
        // Several firms may share an account, so it adds nothing to a name that the rest bears out.
        if by_name.iter().any(is_borne_out) && !by_account.iter().any(is_borne_out) {
            return by_name;
        }
        by_account | &by_name
    }

    /// Whether the bank says that it pays no invoice, and only a name that may be another's points to this one.
    fn is_to_a_namesake(&self, at: usize) -> bool {
        let firm = self.firm_of(at);
        let is_theirs = self.party == Party::Firm(firm) || self.found.by_account.contains(&firm);
        let can_compare_accounts =
            !self.payment.account.is_empty() && self.debts.firms_with_accounts.contains(&firm);
        self.payment.purpose == Purpose::NoInvoice
            && !is_theirs
            && !self.is_exact(at)
            && (can_compare_accounts || self.found.by_name.get(&firm) != Some(&Likeness::Same))
    }

    /// The invoices that it names: those of its firms, and those of others by a number that is not there by chance.
    fn named(&self, firms: &BTreeSet<usize>) -> BTreeMap<usize, Mention> {
        let is_theirs = |at: usize| firms.contains(&self.firm_of(at));
        let number = |at: usize| &self.debts.all[at].number;
        let mut named = self.found.mentions.clone();
        let taken = BTreeSet::from_iter(named.keys().copied().filter(|&at| is_theirs(at)).map(number));
        named
            .retain(|&at, mention| is_theirs(at) || (mention.is_unmistakable && !taken.contains(number(at))));
        named
    }

    /// Whether the invoices that it names explain all of it. `others` are their firms' other earlier ones.
    fn is_accounted_for(
        &self,
        named: &BTreeMap<usize, Mention>,
        others: &[usize],
        is_firm_known: bool,
        verdict: &mut Verdict,
    ) -> bool {
        let Some(cents) = self.payment.cents else { return false };
        let amount = |&at: &usize| self.debts.all[at].invoice.amount_cents;
        let remainder = |&at: &usize| self.debts.all[at].remainder_cents;
        if cents == named.keys().map(amount).sum::<u64>() {
            verdict.split = Some(Split::Plain(named.keys().map(|at| (*at, amount(at))).collect()));
            return true;
        } else if cents == named.keys().map(remainder).sum::<u64>() {
            verdict.split = Some(Split::Plain(named.keys().map(|at| (*at, remainder(at))).collect()));
            return true;
        }
        // Less than the invoices is paid with a discount, or in parts.
        let is_plain = |at: &usize| self.is_telling(*at, &named[at]);
        let plain = Vec::from_iter(named.keys().copied().filter(is_plain));
        if cents > plain.iter().map(amount).sum() {
            return false;
        }
        let others = || others.iter().copied();
        let discounted = |off: u64| {
            let shares = Vec::from_iter(plain.iter().map(|at| (*at, amount(at) * (100 - off) / 100)));
            let sum = shares.iter().map(|it| it.1).sum::<u64>();
            (sum..sum + shares.len() as u64).contains(&cents).then_some(Split::Plain(shares))
        };
        // What exceeds the remainders may be for an invoice that it does not name, or for several.
        let left = |at: &usize| remainder(at).saturating_sub(self.debts.all[*at].credited_cents);
        let [excess, most] = [plain.iter().map(remainder).sum(), plain.iter().map(left).sum()]
            .map(|it| cents.saturating_sub(it));
        let fits = |&at: &usize| [excess, most].iter().any(|&it| self.fits(at, it, USUAL_DEDUCTION));
        let mut rivals = Vec::from_iter(others().filter(fits));
        if rivals.is_empty() && most > fee(cents) && DISCOUNTS.into_iter().find_map(discounted).is_none() {
            rivals.extend(others());
        }
        // Its number may be mistyped.
        let is_left = pays(cents, plain.iter().map(left).sum(), USUAL_DEDUCTION);
        if !is_left && !speaks_of_a_part(&self.payment.texts) {
            rivals.extend(others().filter(|&at| self.is_discounted(at)));
        }
        // A bare number may count loaves, and then the amount says more.
        let is_sure = |at: &usize| named[at].is_labelled || named[at].is_unmistakable;
        if !plain.iter().any(|at| is_sure(at) || self.is_near(*at, MAX_DEDUCTION)) {
            rivals.extend(others().filter(|&at| self.is_near(at, MAX_DEDUCTION)));
        }
        rivals.sort_unstable();
        rivals.dedup();
        let by_chance = named.keys().filter(|at| !is_plain(at));
        let others = Vec::from_iter(by_chance.chain(&rivals).copied());
        let split = match plain[..] {
            _ if !others.is_empty() => None,
            [only] => Some(Split::Plain(vec![(only, cents)])),
            _ => DISCOUNTS.into_iter().find_map(discounted),
        };
        verdict.split = is_firm_known.then(|| split.unwrap_or(Split::Among { named: plain, others }));
        verdict.hold(Unknown::Invoices, rivals);
        true
    }

    /// It is with no firm for certain. To hold back all that it may be for would stop a firm that pays for its power, so
    /// only those wait to which something points.
    fn doubt_the_party(&self, verdict: &mut Verdict) {
        let Evidence { by_name, by_text, .. } = &self.found;
        let is_for_invoices = self.payment.purpose == Purpose::Unknown;
        let is_all_that_is_owed = |invoices: &Vec<usize>| {
            let earlier = invoices.iter().filter(|&&at| self.is_earlier(at));
            let owed = earlier.map(|&at| self.debts.all[at].remainder_cents).sum();
            self.payment.cents.is_some_and(|cents| pays(cents, owed, 0))
        };
        if is_for_invoices && !self.payment.names.is_empty() {
            // A payment service is no member, and pays another firm each time, with a fee and often with the order.
            let theirs = self.invoices_of(by_text.keys().copied());
            let earlier = theirs.iter().copied().filter(|&at| self.is_earlier(at));
            verdict.hold(Unknown::Invoices, earlier.chain(self.paid_in_advance(&theirs, true)));
        }
        if is_for_invoices && verdict.paid.is_empty() {
            verdict.hold(Unknown::Invoices, self.all(|at| self.is_exact(at) && self.follows_soon(at)));
        }
        if self.party != Party::Unknown {
            return;
        }
        let is_paid_off = Vec::from_iter(self.debts.of_firm.iter().map(is_all_that_is_owed));
        let is_pointed_at = |at: usize| {
            let firm = self.firm_of(at);
            by_name.contains_key(&firm)
                || by_text.contains_key(&firm)
                || self.is_named(at)
                || (verdict.paid.is_empty() && (is_paid_off[firm] || self.is_discounted(at)))
        };
        let likely = self.all(|at| self.is_earlier(at) && is_pointed_at(at));
        let (concerned, held) = match (is_for_invoices, verdict.paid.is_empty()) {
            (false, _) => (likely, Vec::new()),
            (true, false) => (likely.clone(), likely),
            (true, true) => (self.all(|at| self.is_earlier(at)), likely),
        };
        verdict.doubts.push(CannotTell { unknown: Unknown::Party, concerned, held });
    }

    fn is_named(&self, at: usize) -> bool {
        self.found
            .mentions
            .get(&at)
            .is_some_and(|it| (it.is_whole && it.is_labelled) || self.is_telling(at, it))
    }

    /// Whether it is more than a day, a month or a year that happens to be the invoice's number.
    fn is_telling(&self, at: usize, mention: &Mention) -> bool {
        let is_a_number = mention.is_labelled || mention.is_no_date || self.is_near(at, MAX_DEDUCTION);
        let is_long = self.debts.all[at].number.len() >= TELLING_LENGTH;
        mention.is_whole && (mention.is_unmistakable || (is_long && is_a_number))
    }

    /// Whether this [`pays`] the invoice or its remainder.
    fn fits(&self, at: usize, cents: u64, deduction: u64) -> bool {
        let debt = &self.debts.all[at];
        [debt.invoice.amount_cents, debt.remainder_cents].into_iter().any(|owed| pays(cents, owed, deduction))
    }

    fn is_near(&self, at: usize, deduction: u64) -> bool {
        self.payment.cents.is_some_and(|cents| self.fits(at, cents, deduction))
    }

    fn is_discounted(&self, at: usize) -> bool {
        let debt = &self.debts.all[at];
        let hundredths = self.payment.cents.map_or(u64::MAX, |cents| cents.saturating_mul(100));
        let is_left_of = |owed: u64| {
            owed > 0 && DISCOUNTS.iter().any(|off| (owed * (100 - off)).abs_diff(hundredths) < 100)
        };
        is_left_of(debt.invoice.amount_cents) || is_left_of(debt.remainder_cents)
    }

    fn is_exact(&self, at: usize) -> bool {
        self.is_near(at, 0)
    }

    /// Whether it was issued by the payment's day.
    fn is_earlier(&self, at: usize) -> bool {
        self.debts.all[at].issued <= self.payment.date.unwrap_or(Date::MAX)
    }

    fn follows_soon(&self, at: usize) -> bool {
        let days = |date: Date| (self.debts.all[at].issued - date).get_days();
        self.payment.date.is_some_and(|date| (1..=ADVANCE_DAYS).contains(&days(date)))
    }

    fn firm_of(&self, at: usize) -> usize {
        self.debts.all[at].firm
    }

    fn invoices_of(&self, firms: impl Iterator<Item = usize>) -> Vec<usize> {
        firms.flat_map(|firm| &self.debts.of_firm[firm]).copied().collect()
    }

    fn all(&self, is_wanted: impl Fn(usize) -> bool) -> Vec<usize> {
        (0..self.debts.all.len()).filter(|&at| is_wanted(at)).collect()
    }
}

/// Whether it is what is owed, less at most so many per cent.
fn pays(cents: u64, owed: u64, deduction: u64) -> bool {
    cents > 0 && (owed - owed.saturating_mul(deduction).div_ceil(100)..=owed).contains(&cents)
}
