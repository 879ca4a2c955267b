//! Credit notes, corrections, bank entries and added payments. Each takes out the bills that it names, once, and no amount
//! of it is offered. One that does not [fit](Evidence) *stops* its account, or its side.
//!
//! A later list ends that for its own rows. E-invoices each need a confirmation, also those that are yet to come.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use gridlock_book::{Day, normalise_firm_id};
use serde::{Deserialize, Serialize};

use super::{
    Closed, Credited, DOUBT_DAYS, Doubt, Evidence, EvidenceKind, Extent, Facts, Files, Key, Moment, Row,
    Scope, Sheet, Sighting, lists::Listed, remainders,
};

/// Of the numbers in a piece of evidence that no file has had, so many get a mark. Or one document could fill the book.
const MOST_UNKNOWN_NAMES: usize = 8;

/// What is kept of evidence that did not fit.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    /// What its invoices are told.
    pub doubt: Doubt,
    /// The date of the latest such evidence.
    pub day: Day,
    /// When it came. An earlier list may not know of it.
    pub came_ms: u64,
    /// A person or a list has said what is open with that firm since. Until then one that
    /// [needs that](Doubt::needs_open) does not end, since nothing else carries what it has left over.
    pub is_answered: bool,
}

impl Stop {
    pub(crate) fn new(doubt: Doubt, day: Day, came_ms: u64) -> Self {
        Self { doubt, day, came_ms, is_answered: !doubt.needs_open() }
    }

    /// For a payment of that day that has fitted, and may be for other invoices too.
    pub(super) fn for_those_to_come(day: Day) -> Self {
        Self::new(Doubt::Payment { day, cents: None, is_on_account: false }, day, 0)
    }

    /// For one that is not believed.
    pub(super) fn as_of(self, today: Day) -> Self {
        Self { day: self.day.min(today), came_ms: 0, ..self }
    }

    fn merged(self, other: Self) -> Self {
        let (later, earlier) = if other.day >= self.day { (other, self) } else { (self, other) };
        let doubt = match (earlier.doubt, later.doubt) {
            (Doubt::Payment { is_on_account: true, .. }, Doubt::Unread(day)) => {
                Doubt::Payment { day, cents: None, is_on_account: true }
            }
            (earlier, later) => later.with(earlier),
        };
        Self {
            doubt,
            day: later.day,
            came_ms: self.came_ms.max(other.came_ms),
            is_answered: self.is_answered && other.is_answered,
        }
    }

    /// An e-invoice may be paid ahead of its issue. A date that lies ahead does not show that it is later.
    fn reaches(&self, row: &Row, today: Day) -> bool {
        let is_later = |issued: Day| self.day.0.saturating_add(DOUBT_DAYS) < issued.0 && issued <= today;
        !self.is_answered || !row.issued().is_some_and(is_later)
    }
}

impl Files {
    /// An added credit is part of no list's balance.
    pub(super) fn make_evidence_of_added_credits(&mut self) {
        let is_added = self.extent == Extent::Addition && !self.can_only_close();
        for export in self.exports.iter_mut().filter(|_| is_added) {
            let credits = std::mem::take(&mut export.credits).into_iter().zip(0..);
            self.evidence.extend(credits.map(|((key, cents), place)| Evidence {
                id: export.id ^ (key.partner.0 ^ key.number ^ cents.rotate_left(8)).wrapping_add(place << 1),
                sighting: Sighting::default(),
                file: export.id ^ key.number ^ cents,
                kind: EvidenceKind::Payment,
                side: key.side,
                partner: Some(key.partner),
                partner_name: String::new(),
                numbers: Vec::new(),
                words: vec![key.number],
                cents: Some(cents),
                credit_note: None,
                entry_cents: None,
                text: String::new(),
                day: None,
            }));
        }
    }
}

/// Call it once the lists and the e-invoices have been read. Those that have `arrived` were not listed before.
pub(super) fn read(sheet: &mut Sheet, files: &Files, listed: &Listed, arrived: &[Key], facts: &Facts) {
    let given = files.given;
    let all = remainders::weigh(sheet, &files.evidence, facts);
    meet_the_stops(sheet, files, &all, listed, arrived);
    let new = HashSet::<_>::from_iter(arrived.iter().chain(&listed.new));
    new.iter().for_each(|key| meet_the_quotes(sheet, key, files));
    if files.extent != Extent::Addition {
        sheet.quoted.forget_what_is_spent(given.day);
    }
    let mut misfits = BTreeMap::<(Scope, bool), Stop>::new();
    for (evidence, is_news) in all.iter().zip(sheet.seen.note(&all)) {
        if evidence.kind == EvidenceKind::Unexplained {
            for key in Vec::from_iter(named(sheet, evidence)) {
                let row = sheet.row(key);
                // A list knows better, and so does a person who has seen these figures.
                if row.exported.is_none() && (is_news || new.contains(&key) || !row.is_confirmed) {
                    row.doubt(Doubt::Unexplained);
                }
            }
            continue;
        } else if !is_news {
            // A payment may come before the second of its bills.
            let named = BTreeSet::from_iter(named(sheet, evidence));
            let how = how_it_closes(sheet, evidence, &named, facts);
            for key in named {
                // An amount that was confirmed since is net of this payment.
                let row = &sheet.rows[&key];
                let is_completed =
                    how == Closed::Paid && row.closed == Some(Closed::PartPaid) && !row.is_confirmed;
                if new.contains(&key) || is_completed {
                    take_out(sheet, key, evidence, how, files, facts);
                }
            }
            continue;
        }
        let day = evidence.day.map_or(given.day, |day| day.min(given.day));
        let doubt = match evidence.kind {
            EvidenceKind::Note => Doubt::Note { day, cents: evidence.cents },
            EvidenceKind::Payment | EvidenceKind::PassedOver => {
                let is_on_account = note_if_on_account(sheet, evidence, day);
                Doubt::Payment { day, cents: evidence.cents, is_on_account }
            }
            EvidenceKind::Unread | EvidenceKind::Unexplained => Doubt::Unread(day),
        };
        let scopes = take(sheet, evidence, files, facts);
        if scopes.is_empty() {
            keep_its_quotes(sheet, evidence, day, facts);
        }
        for scope in scopes {
            // Only an account has amounts that a person could be asked for.
            let doubt = if scope.1.is_none() && doubt.needs_open() { Doubt::Unread(day) } else { doubt };
            let stop = Stop::new(doubt, day, given.ms);
            misfits.entry((scope, doubt.needs_open())).and_modify(|it| *it = it.merged(stop)).or_insert(stop);
        }
    }
    for ((scope, _), stop) in misfits {
        sheet.stop_with(scope, stop, given.day);
    }
    for (key, row) in &mut sheet.rows {
        if listed.ordered.contains(key) {
            row.doubt(Doubt::Ordered);
        } else if listed.fresh.contains(key) {
            row.doubts.remove(&Doubt::Ordered);
        }
    }
    // A confirmation answers until a list has new contents.
    let unclear = |key: &Key| key.scopes().iter().any(|it| listed.unclear.contains(it));
    for (_, row) in sheet.rows.iter_mut().filter(|(key, _)| unclear(key)) {
        if !row.is_confirmed || (!listed.fresh.is_empty() && row.exported.is_none()) {
            row.doubt(Doubt::UnclearRow);
        }
    }
}

/// Whether a payment is with a known firm, and names none of its invoices. It then [counts](Row::on_account_cents) for each.
fn note_if_on_account(sheet: &mut Sheet, evidence: &Evidence, day: Day) -> bool {
    let unnamed = evidence.partner.zip(evidence.cents).filter(|_| named(sheet, evidence).next().is_none());
    let Some((partner, cents)) = unnamed else { return false };
    for (_, row) in sheet.rows.range_mut(Key { side: evidence.side, partner, number: 0 }.numbers()) {
        if row.lone_einvoice().is_some() && row.invoice.is_some() && row.issued() <= Some(day) {
            row.on_account_cents = row.on_account_cents.saturating_add(cents);
        }
    }
    true
}

/// The rows of a list with new contents are judged anew, and so is whatever has just come.
fn meet_the_stops(sheet: &mut Sheet, files: &Files, beside: &[Evidence], listed: &Listed, arrived: &[Key]) {
    let today = files.given.day;
    // Only a whole list carries the setoffs of a debt that is billed anew.
    let is_beyond = |doubt| files.extent == Extent::Addition && matches!(doubt, Doubt::Note { .. });
    let mut latest_beside = [None; 2];
    for it in beside {
        latest_beside[it.side as usize] = latest_beside[it.side as usize].max(it.day.or(Some(today)));
    }
    for key in listed.fresh.iter().chain(&listed.new).chain(arrived) {
        let list = sheet.date_of_list(key);
        let Some(row) = sheet.rows.get_mut(key) else { continue };
        if listed.fresh.contains(key) {
            row.doubts.retain(|&it| !it.is_of_evidence() || is_beyond(it));
        }
        row.doubts.retain(|&it| list.is_none_or(|list| !knows_of(list.day, it)));
        for place in key.scopes().into_iter().flat_map(|scope| [(scope, false), (scope, true)]) {
            let Some(stop) = sheet.stops.get_mut(&place) else { continue };
            let holds = match list {
                None => stop.reaches(row, today),
                Some(_) if is_beyond(stop.doubt) => !stop.is_answered,
                Some(list) => {
                    let is_beside =
                        stop.day >= list.day && latest_beside[key.side as usize] >= Some(list.day);
                    let is_earlier = list.ms < stop.came_ms && !knows_of(list.day, stop.doubt);
                    stop.is_answered |= !is_beside && !is_earlier;
                    is_beside || is_earlier
                }
            };
            if holds {
                row.doubt(stop.doubt);
            }
        }
    }
}

/// A row that has just come waits if an earlier payment may have been for it.
fn meet_the_quotes(sheet: &mut Sheet, key: &Key, files: &Files) {
    let today = files.given.day;
    let references = files.references.range((*key, String::new())..).take_while(|it| it.0 == *key);
    let references = references.map(|it| &*it.1);
    let list = sheet.date_of_list(key);
    let Some(row) = sheet.rows.get_mut(key) else { return };
    let Some(day) = row.invoice.as_ref().and_then(|it| sheet.quoted.last_day_of(*key, it, references)) else {
        return;
    };
    let stop = Stop::for_those_to_come(day);
    if list.map_or(stop.reaches(row, today), |list| !knows_of(list.day, stop.doubt)) {
        row.doubt(stop.doubt);
    }
}

/// For evidence that fits.
fn keep_its_quotes(sheet: &mut Sheet, evidence: &Evidence, day: Day, facts: &Facts) {
    let Some(partner) = evidence.partner else { return };
    let account = Key { side: evidence.side, partner, number: 0 };
    let own = BTreeSet::from_iter(named(sheet, evidence));
    let odd_cents = evidence.entry_cents.filter(|it| !remainders::sum(sheet, &own, facts).contains(it));
    let invoices = own.iter().filter_map(|key| sheet.rows[key].invoice.as_ref());
    if !sheet.quoted.keep(account, &evidence.text, invoices, odd_cents, day) {
        sheet.add_stop(account.scope(), Stop::for_those_to_come(day));
    }
}

/// Whether a list of this day has that evidence in its amounts. A note may lie unentered for long. A setoff bounds
/// a list's account by itself.
fn knows_of(list_day: Day, doubt: Doubt) -> bool {
    matches!(doubt, Doubt::Payment { day, .. } if day < list_day) || matches!(doubt, Doubt::LateSetoff(_))
}

/// The rows that it names on its own side.
fn named<'a>(sheet: &'a Sheet, evidence: &'a Evidence) -> impl Iterator<Item = Key> {
    let numbers = evidence.numbers.iter().chain(&evidence.words);
    let keys =
        numbers.filter_map(|&number| Some(Key { side: evidence.side, partner: evidence.partner?, number }));
    keys.filter(|key| sheet.rows.contains_key(key))
}

/// Takes out what it names, and gives the scopes that it stops.
fn take(sheet: &mut Sheet, evidence: &Evidence, files: &Files, facts: &Facts) -> Vec<Scope> {
    let Some(partner) = evidence.partner else {
        // What it may name stays out when a person confirms the rest.
        let is_named = |key: &&Key| key.side == evidence.side && evidence.words.contains(&key.number);
        let rows = sheet.rows.keys().take_while(|_| !evidence.words.is_empty());
        for key in Vec::from_iter(rows.filter(is_named).copied()) {
            take_out(
                sheet,
                key,
                evidence,
                how_it_closes(sheet, evidence, &BTreeSet::new(), facts),
                files,
                facts,
            );
        }
        return Vec::from_iter((evidence.cents != Some(0)).then_some((evidence.side, None)));
    };
    let key = |&number: &u64| Key { side: evidence.side, partner, number };
    let is_a_note = evidence.kind == EvidenceKind::Note;
    let own = BTreeSet::from_iter(named(sheet, evidence));
    let room = own.iter().fold(0, |sum: u64, key| sum.saturating_add(room_on(sheet, key, is_a_note, facts)));
    let fits = evidence.cents.is_some_and(|cents| cents <= room);
    let was_billed = |key: &Key| sheet.rows.get(key).is_some_and(|row| row.billed().is_some());
    let how = how_it_closes(sheet, evidence, &own, facts);

    // A buyer who writes a note may appear in it as the seller, and a payment may be net of an invoice to its payee.
    let may_be_swapped = is_a_note && !own.iter().any(was_billed);
    let swapped = evidence.numbers.iter().chain(&evidence.words).map(|it| key(it).on_the_other_side());
    let swapped = Vec::from_iter(swapped.filter(|key| (may_be_swapped || !is_a_note) && was_billed(key)));
    let unknown = evidence.numbers.iter().map(key).filter(|key| !own.contains(key)).take(MOST_UNKNOWN_NAMES);
    let mut scopes = vec![key(&0).scope()];
    scopes.extend(may_be_swapped.then(|| key(&0).on_the_other_side().scope()));
    if is_a_note {
        scopes.extend(other_ids(sheet, evidence, key(&0)));
    }
    for key in own.iter().copied().chain(unknown).chain(swapped) {
        take_out(sheet, key, evidence, how, files, facts);
    }
    let only = own.first().filter(|it| own.len() == 1 && evidence.numbers == [it.number]);
    if let Some(row) = only.filter(|_| fits).and_then(|key| sheet.rows.get_mut(key)) {
        let net_cents =
            row.lone_einvoice().zip(evidence.cents).and_then(|(it, cents)| it.cents.checked_sub(cents));
        row.credited =
            evidence.credit_note.zip(net_cents).map(|(note, net_cents)| Credited { note, net_cents });
    }
    if fits { Vec::new() } else { scopes }
}

/// A bill that is not on offer may have been paid already. Its number may be quoted in error, or its debt be billed anew.
fn room_on(sheet: &Sheet, key: &Key, is_a_note: bool, facts: &Facts) -> u64 {
    let row = &sheet.rows[key];
    let last_day = sheet.choices.last_day(row).filter(|&day| !is_a_note || day >= facts.now.day);
    let is_sound = row.doubts.is_empty() && !row.lacks_marks && !row.has_risen();
    let is_on_offer = row.is_open() && is_sound && last_day.is_some();
    let is_expected = !is_a_note && row.paid.is_some_and(|it| it.awaits_entry);
    let is_known = facts.at_stake.is_some() && row.unknown_run(facts).is_none();
    let line = row.line(key, facts).filter(|_| is_known && (is_on_offer || is_expected));
    line.and_then(|it| u64::try_from(it).ok()).unwrap_or(0).saturating_sub(facts.at_stake_on(key))
}

/// It settles the bills that it names only if they are known, and it is for all of them.
fn how_it_closes(sheet: &Sheet, evidence: &Evidence, own: &BTreeSet<Key>, facts: &Facts) -> Closed {
    let billed =
        own.iter().filter_map(|key| sheet.rows[key].billed()).fold(0, |sum, it| it.0.saturating_add(sum));
    let notes = own
        .iter()
        .filter_map(|key| sheet.rows[key].credit_note())
        .fold(0, |sum, it| it.1.saturating_add(sum));
    let left = remainders::sum(sheet, own, facts)[1].saturating_sub(notes);
    let is_known = own.iter().any(|key| sheet.rows[key].invoice.is_some());
    // A person who has given a lower amount may have taken this very payment off.
    let may_be_counted = |key: &Key| {
        let row = &sheet.rows[key];
        let stated = row.exported.map(|it| it.cents).filter(|&it| it > 0).or(row.einvoice.map(|it| it.cents));
        let is_lowered = stated.zip(row.billed()).is_some_and(|(stated, billed)| stated < billed.0);
        is_lowered && row.dated.is_none_or(|dated| evidence.day <= Some(dated))
    };
    match evidence.kind {
        EvidenceKind::Note => Closed::Credited { is_whole: billed > 0 && evidence.cents >= Some(billed) },
        _ if evidence.cents < Some(billed) && own.iter().any(may_be_counted) => Closed::PartPaid,
        _ if is_known && (evidence.cents >= Some(left) || evidence.entry_cents == Some(left)) => Closed::Paid,
        _ => Closed::PartPaid,
    }
}

fn take_out(sheet: &mut Sheet, key: Key, evidence: &Evidence, how: Closed, files: &Files, facts: &Facts) {
    let list = sheet.date_of_list(&key);
    if evidence.kind == EvidenceKind::Payment
        && evidence.day.zip(list).is_some_and(|(day, list)| day < list.day)
    {
        return;
    }
    // Only a later list brings it back.
    sheet.amended_ms = sheet.amended_ms.max(files.given.ms);
    let row = sheet.row(key);
    row.close(how, facts);
    if how == Closed::Paid && row.closed == Some(Closed::Credited { is_whole: false }) {
        row.closed = Some(how);
        // Its note still counts if the payment is undone.
        row.doubt(Doubt::Note { day: files.given.day, cents: None });
    }
    row.paid.iter_mut().for_each(|it| it.awaits_entry = false);
}

/// A firm may have several ids. So a note under one that has no invoice also stops each firm with its name, or with a
/// number that it states.
fn other_ids(sheet: &Sheet, evidence: &Evidence, own: Key) -> BTreeSet<Scope> {
    if sheet.has_invoices_in(own) || sheet.has_invoices_in(own.on_the_other_side()) {
        return BTreeSet::new();
    }
    let name = normalise_firm_id(&evidence.partner_name);
    let has_its_name = |row: &Row| row.invoice.as_ref().is_some_and(|it| normalise_firm_id(&it.name) == name);
    let may_be_meant = |(key, row): &(&Key, &Row)| {
        key.side == own.side
            && (evidence.numbers.contains(&key.number) || (!name.is_empty() && has_its_name(row)))
    };
    sheet.rows.iter().filter(may_be_meant).map(|(key, _)| key.scope()).collect()
}

impl Sheet {
    /// When the list that has a row was written, or an earlier day if that is a copy.
    fn date_of_list(&self, key: &Key) -> Option<Moment> {
        let row = self.rows.get(key)?;
        let id = row.exported?.file;
        let dated = row.dated.unwrap_or_default();
        let file = self.exports.iter().find(|file| Some(file.id) == id);
        Some(file.map_or(Moment { ms: self.amended_ms, day: dated }, |it| Moment {
            day: dated.min(it.date.day),
            ..it.date
        }))
    }

    /// For evidence of today that does not fit.
    pub(super) fn stop(&mut self, scope: Scope, doubt: Doubt, now: Moment) {
        self.stop_with(scope, Stop::new(doubt, now.day, now.ms), now.day);
    }

    fn stop_with(&mut self, scope: Scope, stop: Stop, today: Day) {
        let (side, partner) = scope;
        let rows = match partner {
            Some(partner) => self.rows.range(Key { side, partner, number: 0 }.numbers()),
            None => self.rows.range(..),
        };
        let is_reached = |(key, row): &(&Key, &Row)| match self.date_of_list(key) {
            _ if key.side != side => false,
            Some(list) => !knows_of(list.day, stop.doubt),
            None => stop.reaches(row, today),
        };
        for key in Vec::from_iter(rows.filter(is_reached).map(|(&key, _)| key)) {
            let row = self.row(key);
            row.doubt(stop.doubt);
            let Some(paid) = &mut row.paid else { continue };
            paid.awaits_entry = false;
            // What puts the amount of the files in doubt does so for a figure that was made from it.
            paid.figure.take_if(|it| it.open_cents.is_none() && stop.doubt.needs_open());
        }
        self.add_stop(scope, stop);
    }

    /// It holds only for the invoices to come.
    pub(crate) fn add_stop(&mut self, scope: Scope, stop: Stop) {
        self.stops
            .entry((scope, stop.doubt.needs_open()))
            .and_modify(|it| *it = it.merged(stop))
            .or_insert(stop);
    }
}
