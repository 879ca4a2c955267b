//! Bank statements as [evidence](Evidence). `camt` reads one file, and `purpose` an entry's text. What goes to a bank
//! is in `proposal` and `lowering`, or `orders` and `sepa`, and `pain` checks both. `read_back` is for a final check.
//!
//! Nothing here decides which invoice is paid. A guess, such as an equal amount, only keeps evidence from fitting.

pub(crate) mod camt;
mod lowering;
pub(crate) mod orders;
pub(crate) mod pain;
pub(crate) mod proposal;
mod purpose;
pub(crate) mod read_back;
pub(crate) mod sepa;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use gridlock_book::{Side, normalise_firm_id};
use jiff::civil::Date;

use self::camt::{Message, Payment};
use self::purpose::{Mentions, without_known_references};
use crate::bounds::value;
use crate::evidence::{Evidence, EvidenceKind, other_side};
use crate::meaning::Meaning;
use crate::partners::Partners;
use crate::record::Identity;
use crate::settings::key;
use crate::table::wording;
use crate::{Finding, Money, Place, Problem, Question, Settings, check_vat_id};

/// One file from a bank.
pub(crate) struct BankFile {
    /// Its place among the sources.
    pub file: usize,
    pub name: Arc<str>,
    pub message: Message,
}

/// Turns statements into evidence.
pub(crate) struct Teller<'a> {
    partners: &'a Partners,
    settings: &'a Settings,
    contacts: &'a HashMap<String, Option<&'a str>>,
    pub evidence: Vec<Evidence>,
    pub passed_over: Vec<Evidence>,
    pub findings: Vec<Finding>,
    /// The names that need an answer, each with its number of payments.
    pub unknown_parties: BTreeMap<String, usize>,
}

impl<'a> Teller<'a> {
    /// The contacts are by [`key`].
    pub fn read(
        files: &[BankFile],
        partners: &'a Partners,
        settings: &'a Settings,
        contacts: &'a HashMap<String, Option<&'a str>>,
    ) -> Self {
        let (evidence, passed_over, findings, unknown_parties) = Default::default();
        let mut teller =
            Self { partners, settings, contacts, evidence, passed_over, findings, unknown_parties };
        let listed = HashSet::<_>::from_iter(files.iter().flat_map(|it| it.message.listed_sums()));
        for BankFile { file, name, message } in files {
            let mut counts = HashMap::<_, usize>::new();
            let mut passed_over = message.returns;
            for payment in &message.payments {
                let is_listed = |id: &String| listed.contains(&(payment.side, id, payment.booked_cents));
                if payment.batch_ids.iter().any(is_listed) {
                    continue;
                }
                // Two equal payments in one file are two, even under one reference.
                let identity = payment.identity();
                let count = counts.entry((identity.clone(), &payment.sighting)).or_default();
                *count += 1;
                let entry =
                    Evidence::new(EvidenceKind::Payment, format!("{identity} {count}"), payment.side, *file);
                let before = teller.evidence.len();
                teller.take(payment, entry, Place { file: name.clone(), line: payment.line });
                passed_over += usize::from(teller.evidence.len() == before);
            }
            for (entry, side) in message.unread.iter().flat_map(|it| Side::BOTH.map(|side| (it, side))) {
                teller.evidence.push(Evidence::new(
                    EvidenceKind::Unread,
                    format!("{side:?} {entry}"),
                    side,
                    *file,
                ));
            }
            if passed_over > 0 {
                teller.report(Place { file: name.clone(), line: 1 }, Problem::PassedOver(passed_over));
            }
        }
        teller.note_missing_pages(files);
        teller
    }

    fn take(&mut self, payment: &Payment, entry: Evidence, place: Place) {
        let party = payment.party();
        let contact = |name: &String| self.contacts.get(&key(name)).copied();
        let names = payment.names.iter().chain([&payment.account, &party]);
        let mut ids = BTreeSet::from_iter(names.filter_map(|it| contact(it)?.map(normalise_firm_id)));
        let entry =
            Evidence { sighting: payment.sighting.clone(), name: party.clone(), date: payment.date, ..entry };
        ids.extend(payment.names.iter().flat_map(|it| self.partners.named(it)).cloned());
        let is_named = !ids.is_empty();
        ids.extend(self.partners.with_account(&payment.account).cloned());
        let is_answered = self.was_answered(payment.side, &payment.description());
        let mentions = Mentions::in_texts(payment.texts.iter().chain([&payment.id]), self.partners);
        if ids.is_empty() && !(is_answered || payment.pays_no_invoice || contact(&party) == Some(None)) {
            let named = mentions.numbers(true).flatten().filter(|it| it.0 == payment.side).map(|it| &it.2);
            let quotes = BTreeSet::from_iter(named.chain(&mentions.words)).into_iter().cloned().collect();
            self.evidence.push(Evidence { quotes, cents: payment.cents, ..entry });
            return self.ask_about(payment, party, place);
        }
        // A payment service may pay a member, and may share its account with several.
        let mut suspects = BTreeSet::new();
        let entry_cents = payment.cents.filter(|_| !is_answered);
        if !is_named && !is_answered {
            suspects = self.suspects(payment, &mentions);
            let quotes = mentions.words.iter().cloned().collect();
            self.passed_over.push(Evidence { quotes, entry_cents, ..entry.clone() });
        }
        for id in ids.union(&suspects) {
            let quoted = Vec::from_iter(mentions.of_firm(id, false));
            let on_its_side = quoted.iter().filter(|it| it.0 == payment.side);
            let named_cents = on_its_side.map(|it| self.partners.amount(it)).fold(0, u64::saturating_add);
            // Its text may have a quantity for a number, or a slip of the pen.
            let may_be_for_another = payment.cents != Some(named_cents)
                && (mentions.of_firm(id, true).len() < quoted.len()
                    || self.with_its_amount(payment).any(|it| it.1 == *id && !quoted.contains(&it)));
            let is_its_party = ids.len() == 1 && ids.contains(id);
            let cents = payment.cents.filter(|_| is_its_party && !may_be_for_another);
            let quotes = BTreeSet::from_iter(quoted.iter().map(|it| &it.2).chain(&mentions.words));
            let entry = Evidence { counterparty: Some(id.clone()), ..entry.clone() };
            if !is_answered && self.may_be_net(payment, id, named_cents, &quoted) {
                self.evidence.push(Evidence { side: other_side(payment.side), ..entry.clone() });
            }
            self.evidence.push(Evidence {
                quotes: quotes.into_iter().cloned().collect(),
                cents: if is_answered { Some(0) } else { cents },
                entry_cents,
                text: without_known_references(
                    &format!("{} {}", payment.texts.join(" "), payment.id),
                    self.partners,
                ),
                ..entry
            });
        }
    }

    /// The firms that it may be for, whoever its party is.
    fn suspects(&self, payment: &Payment, mentions: &Mentions) -> BTreeSet<String> {
        let quoted = mentions.numbers(true).flatten().filter(|it| it.0 == payment.side);
        let invoices = quoted.chain(self.with_its_amount(payment));
        invoices.map(|it| &it.1).chain(mentions.firms.iter().copied()).cloned().collect()
    }

    fn with_its_amount(&self, payment: &Payment) -> impl Iterator<Item = &'a Identity> + use<'a> {
        self.partners.with_amount(payment.side, payment.cents.unwrap_or(0))
    }

    /// Whether it names something that is owed the other way, or falls short of what it pays by just that.
    fn may_be_net(&self, payment: &Payment, id: &str, named_cents: u64, quoted: &[&Identity]) -> bool {
        let opposite = other_side(payment.side);
        let gross = if named_cents > 0 { named_cents } else { self.partners.total(payment.side, id) };
        let short = gross.saturating_sub(payment.cents.unwrap_or(gross));
        let is_owed_back = (short > 0 && self.partners.total(opposite, id) == short)
            || self.partners.with_amount(opposite, short).any(|it| it.1 == id);
        // Two firms may give their invoices the same number.
        let is_named = |it: &&Identity| !quoted.iter().any(|own| own.0 == payment.side && own.2 == it.2);
        quoted.iter().any(is_named) || is_owed_back
    }

    fn ask_about(&mut self, payment: &Payment, party: String, place: Place) {
        if payment.is_batch {
            self.report(place, Problem::Batch);
        } else if key(&party).is_empty() {
            self.report(place, Problem::NoParty);
        } else {
            let count = self.unknown_parties.entry(party.clone()).or_default();
            *count += 1;
            if *count == 1 {
                self.report(place, Problem::UnknownParty(party));
            }
        }
    }

    /// A page that no file has may have any payment.
    fn note_missing_pages(&mut self, files: &[BankFile]) {
        let pages = || files.iter().flat_map(|file| file.message.pages.iter().map(move |page| (file, page)));
        let present = pages().flat_map(|(_, page)| page.ids.iter().map(|id| (id, page.number)));
        let present = HashSet::<_>::from_iter(present);
        for (file, page) in pages() {
            let before = page.number.checked_sub(1).filter(|&it| it > 0);
            let beside = before.into_iter().chain(page.number.checked_add(1).filter(|_| !page.is_last));
            for number in beside.filter(|&it| !page.ids.iter().any(|id| present.contains(&(id, it)))) {
                let name = format!("page {number} of {}", page.name);
                let sides =
                    Vec::from_iter(Side::BOTH.into_iter().filter(|&it| !self.was_answered(it, &name)));
                for &side in &sides {
                    let unclear =
                        Evidence::new(EvidenceKind::Unread, format!("{side:?} {name}"), side, file.file);
                    self.evidence.push(Evidence { date: page.created, ..unclear });
                }
                if !sides.is_empty() {
                    self.report(
                        Place { file: file.name.clone(), line: page.line },
                        Problem::MissingPage(name),
                    );
                }
            }
        }
    }

    /// Whether the firm has told release 3c86571f that this entry or page pays nothing beyond what it names.
    fn was_answered(&self, side: Side, description: &str) -> bool {
        self.settings.meaning(&Question::new(side, Question::PAYMENT, description)) == Some(Meaning::Debt)
    }

    fn report(&mut self, place: Place, problem: Problem) {
        self.findings.push(Finding { place, problem });
    }
}

impl Payment {
    /// What the other party is called among the contacts. Where the bank names none, it goes by the words of the text.
    /// A payer chooses those, and they end up in a command, so nothing is kept that a shell would read.
    fn party(&self) -> String {
        let of_text = || self.texts.iter().map(|it| wording(it)).max_by_key(String::len).unwrap_or_default();
        let name = self.names.last().or(Some(&self.account).filter(|it| !it.is_empty()));
        let name = name.cloned().unwrap_or_else(of_text);
        let name = name.replace(['"', '`', '$', '\\', '!', '%', '“', '”', '„'], "");
        match name.trim_start_matches(['-', ' ']) {
            _ if self.is_batch => String::new(),
            // The answer to "who is DE811111111?" would redirect that id.
            name if check_vat_id(name) == Some(true) => format!("Account {name}"),
            // The `RF` of a reference is nobody's name.
            name if !self.has_a_party() && name.len() <= 3 => String::new(),
            name => value(name).into_owned(),
        }
    }

    fn description(&self) -> String {
        let amount = Money::cents(self.cents.unwrap_or(self.booked_cents));
        self.date.map_or_else(|| format!("{amount:#}"), |date: Date| format!("{amount:#} on {date}"))
    }

    /// A bank's own reference is left out, since its messages give one payment several.
    fn identity(&self) -> String {
        let [names, texts] = [&self.names, &self.texts].map(|it| key(&it.concat()));
        format!("{:?} {} {} {names} {texts} {}", self.side, self.own_account, self.description(), self.id)
    }
}
