//! Quotas: no firms can overfill a run or a disk, or take the room of others.

use gridlock_book::{Book, Padding, Shape};
use gridlock_protocol::Terms;

use super::*;

impl Cooperative {
    /// With these quotas for firms 0, 1 and so on, as far as they fit.
    fn with_quotas(limits: Limits, quotas: &[u32]) -> Self {
        let mut coop = Self { state: State::default(), ..Self::new() };
        coop.charter = fixtures::charter(coop.charter.terms().schedule.clone(), limits);
        (0..).zip(quotas).for_each(|(firm, &quota)| _ = coop.set_quota(firm, quota));
        coop
    }

    fn firm(&self, firm: u8) -> &Firm {
        self.state.firm(fixtures::firm(firm, 0).1.tag).unwrap()
    }

    fn quota(&self, firm: u8) -> u32 {
        self.state.quota(self.charter.limits(), self.firm(firm))
    }

    /// Enrols the firm if it is new. True if the record takes effect.
    fn set_quota(&mut self, firm: u8, max_slots: u32) -> bool {
        let (first, owner) = fixtures::firm(firm, 0);
        let record = match self.state.firm(owner.tag) {
            Ok(firm) => firm.member.successor(first.key, max_slots),
            Err(_) => Member { max_slots, ..first },
        };
        self.say(&ALL[..1], Command::Enrol(fixtures::enrolment(&self.charter, vec![record.clone()])));
        self.state.firm(owner.tag).is_ok_and(|firm| firm.member == record)
    }

    /// As the operators' command would make it now.
    fn proposed_amendment(&self, edit: impl FnOnce(&mut Terms)) -> Endorsed<Amendment> {
        let last_run = self.state.open_run().last_of_proposal();
        let wish = Amendment { last_run, ..fixtures::amendment(&self.charter, edit).message };
        fixtures::endorsed(&self.charter, wish, &ALL[..5])
    }

    /// Likewise.
    fn proposed_enrolment(&self, member: Member) -> Endorsed<Enrolment> {
        let batch = Enrolment { last_run: self.state.open_run().last_of_proposal(), members: vec![member] };
        fixtures::endorsed(&self.charter, batch, &ALL[..3])
    }

    /// The firm's next book. It has one account a side, and accounts for all published runs.
    fn padded(&self, firm: u8, slots: u32) -> Summary {
        let Firm { sequence, generation, .. } = *self.firm(firm);
        let book = self.book(firm, sequence + 1, self.state.published().map_or(0, |run| run.0));
        Summary { generation, shape: shape([slots / 2, slots - slots / 2], [1, 1]), ..book }
    }

    fn send(&mut self, firm: u8, slots: u32) -> Result<Option<u64>, Refusal> {
        self.store(&ALL, self.padded(firm, slots))
    }

    fn slots_in_progress(&self) -> usize {
        self.state.roster(&self.charter, self.state.runs().active().unwrap().run).unwrap().job.slots()
    }

    /// The same with the old books in its input: for one the larger of the two, and for each further one their mean.
    fn slots_in_memory(&self) -> usize {
        let roster = self.state.roster(&self.charter, self.state.runs().active().unwrap().run).unwrap();
        let of_firm = |firm: &gridlock_clearing::Participant| {
            let mut old = Vec::from_iter(firm.missed().iter().map(|it| it.slots()));
            old.sort_unstable();
            let (new, largest) = (firm.shape.slots(), old.pop().unwrap_or(0));
            let further = old.iter().filter(|_| !firm.is_far_behind()).map(|old| (new + old) / 2);
            new.max(largest) + further.sum::<usize>()
        };
        roster.job.firms.iter().map(of_firm).sum()
    }

    fn counted(&self) -> u64 {
        self.state.outlook(&self.charter).2
    }
}

fn shape(slots: [u32; 2], accounts: [u32; 2]) -> Shape {
    recode(&(slots, accounts))
}

fn cap(max_run_slots: u32) -> Limits {
    Limits { max_run_slots, ..Limits::default() }
}

const SHARE: u32 = Member::EQUAL_SHARE;

#[test]
fn hostile_firms_neither_overfill_a_run_nor_shut_out_a_book_within_its_quota() {
    let mut coop = Cooperative::with_quotas(cap(70_000), &[[10_000].as_slice(), &[SHARE; 200]].concat());
    for hostile in 2..=200 {
        let mut sizes = std::iter::successors(Some(70_000), |slots| Some(slots * 15 / 16));
        sizes.find(|&slots| coop.send(hostile, slots).is_ok());
    }
    assert_eq!([0, 1].map(|firm| coop.quota(firm)), [10_000, 100]);
    assert_eq!([coop.send(0, 10_000), coop.send(1, 100)], [Ok(Some(1)), Ok(Some(1))]);
    coop.close();
    assert!(coop.slots_in_progress() <= 70_000);
}

#[test]
fn limits_that_were_refused_cannot_be_enacted_weeks_later() {
    let mut coop = Cooperative::with_quotas(cap(1000), &[900]);
    let wish = coop.proposed_amendment(|terms| terms.limits.max_run_slots = 500);
    assert_eq!(coop.state.check_amendment(&coop.charter, &wish), Err(Refusal::QuotasDoNotFit));
    coop.say(&ALL, Command::Amend(wish.clone().into()));
    (0..40).for_each(|_| _ = coop.night());
    assert!(coop.set_quota(0, 100));
    coop.say(&ALL[..1], Command::Amend(wish.into()));
    let amended = coop.state.enact(&coop.charter, (0, Digest([0; 32])));
    assert!(amended.is_none(), "one server has enacted an amendment that was refused");
}

#[test]
fn an_enrolment_that_found_no_room_cannot_be_used_weeks_later() {
    let mut coop = Cooperative::with_quotas(cap(1000), &[900]);
    let (member, owner) = fixtures::firm(1, 0);
    let batch = coop.proposed_enrolment(Member { max_slots: 500, ..member });
    coop.say(&ALL, Command::Enrol(batch.clone()));
    assert!(coop.state.firm(owner.tag).is_err());
    (0..40).for_each(|_| _ = coop.night());
    assert!(coop.set_quota(0, 100));
    coop.say(&ALL[..1], Command::Enrol(batch));
    assert!(coop.state.firm(owner.tag).is_err(), "one server has enrolled a firm that was refused");
}

#[test]
fn a_proposal_holds_until_its_seventh_run_closes_whether_or_not_that_is_published() {
    for (closes, holds) in [(6, true), (7, false)] {
        let mut coop = Cooperative::with_quotas(Limits::default(), &[100]);
        coop.night();
        let (member, owner) = fixtures::firm(1, 0);
        let (wish, batch) =
            (coop.proposed_amendment(|it| it.name.push('!')), coop.proposed_enrolment(member));
        (0..closes).for_each(|_| coop.close());
        coop.say(&ALL[..1], Command::Enrol(batch));
        assert_eq!(coop.state.firm(owner.tag).is_ok(), holds);

        // One that the log has taken in time is enacted, even if a run closes in the same block.
        coop.say(&ALL[..1], Command::Amend(wish.clone().into()));
        coop.close();
        assert_eq!(
            coop.state.check_amendment(&coop.charter, &wish).err(),
            (!holds).then_some(Refusal::Lapsed)
        );
        assert_eq!(coop.state.enact(&coop.charter, (0, Digest([0; 32]))).is_some(), holds);
    }
}

#[test]
fn max_run_slots_counts_only_as_far_as_the_circuit_can_number_its_input() {
    let limits = Limits { max_kept_megabytes: u32::MAX, max_book_slots: 10_000_000, ..cap(u32::MAX) };
    let coop = Cooperative::with_quotas(limits, &[10_000_000; 41]);
    assert_eq!(coop.state.firms().len(), 40);
    // A slot brings its own words, and for one missed run those of an old book and its statement.
    let words_a_slot = 2 * gridlock_book::BOOK_SLOT_WORDS + gridlock_book::STATEMENT_SLOT_WORDS;
    assert!(coop.charter.limits().run_slots(1) * words_a_slot as u64 <= u32::MAX.into());
}

#[test]
fn quotas_and_limits_that_do_not_fit_are_refused() {
    let mut coop = Cooperative::with_quotas(cap(1000), &[900, SHARE]);
    assert_eq!([69, 68].map(|quota| coop.set_quota(2, quota)), [false, true]);
    assert_eq!((coop.quota(1), coop.set_quota(3, SHARE), coop.set_quota(0, 901)), (32, false, false));
    for edit in [
        |it: &mut Limits| it.max_run_slots = 999,
        |it: &mut Limits| it.max_kept_megabytes = 5,
        |it: &mut Limits| it.statement_retention_runs = 10_000_000,
    ] {
        let wish = fixtures::amendment(&coop.charter, |terms| edit(&mut terms.limits));
        assert_eq!(coop.state.check_amendment(&coop.charter, &wish), Err(Refusal::QuotasDoNotFit));
    }

    // An enrolment comes between the adoption of an amendment and the end of its block.
    assert!(coop.set_quota(0, 100));
    let wish = fixtures::amendment(&coop.charter, |terms| terms.limits.max_run_slots = 500);
    coop.say(&ALL[..1], Command::Amend(wish.into()));
    assert!(coop.set_quota(0, 900));
    assert!(coop.state.enact(&coop.charter, (0, Digest([0; 32]))).is_none());
}

#[test]
fn a_newcomer_takes_no_room_from_a_saved_book() {
    let mut coop = Cooperative::with_quotas(cap(1000), &[SHARE; 2]);
    assert_eq!(coop.send(0, 500), Ok(Some(1)));
    assert!(coop.set_quota(2, SHARE) && !coop.set_quota(3, 437));
    assert_eq!([0, 1, 2].map(|firm| coop.quota(firm)), [500, 111, 111]);
    assert!(coop.set_quota(3, 436));
    assert_eq!([0, 1, 2].map(|firm| coop.quota(firm)), [500, 32, 32]);
    assert_eq!(coop.send(0, 500), Ok(Some(1)));
}

#[test]
fn accounts_count_in_the_quota_and_the_forecast() {
    let quota = 1000 * Limits::SLOTS_AN_ACCOUNT as u32;
    let mut coop = Cooperative::with_quotas(Limits::default(), &[quota]);
    for (accounts, run) in [
        (1001, Err(Refusal::OverQuota { slots: 1001 * Limits::SLOTS_AN_ACCOUNT, max_slots: quota })),
        (1000, Ok(Some(1))),
    ] {
        let book = Summary { shape: shape([accounts, 4], [accounts, 4]), ..coop.padded(0, 8) };
        assert_eq!(coop.store(&ALL, book), run);
    }
    assert_eq!(coop.counted(), u64::from(quota));
}

#[test]
fn the_usual_shape_needs_no_spare_room_behind_three_closed_runs() {
    for quota in [32, 39, 40, 55, 56, 59, 60, 100, 1000] {
        let limits = Limits { usual_slots_a_side: u32::MAX, ..cap(quota) };
        let mut coop = Cooperative::with_quotas(limits, &[quota]);
        let padding = Padding::default().or_usual(&[], limits.usual_slots_within(quota));
        let shape = Book::lay_out(&[], padding).unwrap().shape;
        for run in 1..=4 {
            assert_eq!(coop.store(&ALL, Summary { shape, ..coop.padded(0, 8) }), Ok(Some(run)), "{quota}");
            coop.close();
        }
    }
}

/// The circuit lays the whole new book beside each old one, so neither may hide behind the other.
#[test]
fn missed_runs_count_in_the_quota_and_the_forecast() {
    for (old, new, counted) in [(8, 100, 100), (100, 8, 100)] {
        let mut coop = Cooperative::with_quotas(Limits::default(), &[100]);
        coop.send(0, old).unwrap();
        (0..3).for_each(|_| _ = coop.night());
        let behind =
            |coop: &Cooperative, run| Summary { accounts_for: Some(RunId(run)), ..coop.padded(0, new) };
        assert_eq!(coop.store(&ALL, behind(&coop, 1)), Err(Refusal::TooFarBehind { run: RunId(3) }));
        assert_eq!(coop.store(&ALL, behind(&coop, 2)), Ok(Some(4)));
        assert_eq!(coop.counted(), counted);
    }
}

#[test]
fn a_firm_stays_in_the_waiting_runs_and_needs_no_spare_room_for_its_catch_up() {
    let mut coop = Cooperative::with_quotas(cap(300), &[100; 3]);
    for _ in 0..2 {
        (0..3).for_each(|firm| _ = coop.send(firm, 100).unwrap());
        coop.close();
    }
    assert_eq!([0, 1].map(|firm| coop.send(firm, 100)), [Ok(Some(3)), Ok(Some(3))]);
    assert_eq!((coop.counted(), coop.set_quota(3, 1)), (300, false));
    assert!((0..3).all(|firm| coop.firm(firm).ended.is_empty()));
    assert_eq!([coop.publish().len(), coop.publish().len()], [3, 3]);
    let mut third = coop.night();
    third.sort();
    assert_eq!(third, [(false, vec![1, 2]), (false, vec![1, 2]), (true, vec![2])]);
}

#[test]
fn a_spared_book_can_be_replaced_by_one_that_would_be_spared_too() {
    for (version, slots, accounts, is_taken) in
        [(3, 32, 32, true), (3, 32, 4, false), (3, 36, 36, false), (2, 32, 32, false)]
    {
        let mut coop = Cooperative::with_quotas(Limits::default(), &[1000]).under_version(version);
        coop.store(&ALL, Summary { shape: shape([32; 2], [32; 2]), ..coop.padded(0, 8) }).unwrap();
        assert!(coop.set_quota(0, 20));
        let next = Summary { shape: shape([slots; 2], [accounts; 2]), ..coop.padded(0, 8) };
        assert_eq!((coop.store(&ALL, next).is_ok(), coop.counted()), (is_taken, 96));
    }
}

#[test]
fn behind_several_closed_runs_a_book_gets_spare_room_and_none_that_is_reserved() {
    let mut coop = Cooperative::with_quotas(cap(400), &[100; 3]).under_version(2);
    (0..3).for_each(|firm| _ = coop.send(firm, 100).unwrap());
    (0..2).for_each(|_| coop.close());
    assert_eq!([0, 1].map(|firm| coop.send(firm, 100)), [Ok(Some(3)), Err(Refusal::RunFull)]);
    assert_eq!((coop.counted(), coop.set_quota(3, 1)), (400, false));
    coop.publish();
    assert_eq!(coop.send(1, 100), Ok(Some(3)));
}

#[test]
fn shares_leave_room_to_catch_up_on_a_month_of_closed_runs() {
    let mut coop = Cooperative::with_quotas(Limits::default(), &[&[100], &[SHARE; 9][..]].concat());
    for run in 1..=30 {
        assert_eq!([coop.send(0, 100), coop.send(1, 1_000_000)], [Ok(Some(run)), Ok(Some(run))]);
        coop.close();
    }
}

/// As at a month end of 30 million invoices, there is room for 180 slots a firm, and the books take 160.
#[test]
fn firms_of_very_different_sizes_need_no_quotas_of_their_own() {
    let sizes = [(80, 40), (80, 100), (30, 200), (9, 600), (1, 9400)];
    let sizes: Vec<u32> = sizes.into_iter().flat_map(|(firms, slots)| vec![slots; firms]).collect();
    let mut coop = Cooperative::with_quotas(cap(200 * 180), &[SHARE; 200]);
    for run in 1..=3 {
        (0..).zip(&sizes).for_each(|(firm, &slots)| assert_eq!(coop.send(firm, slots), Ok(Some(run))));
        coop.night();
    }
}

#[test]
fn a_hundred_firms_shrink_no_share_and_cannot_use_up_the_room_for_books_above_it() {
    let mut coop = Cooperative::with_quotas(Limits::default(), &[SHARE; 101]);
    let idle = Arc::new(coop.firm(0).clone());
    coop.state.firms.extend((101..400_000).map(|tag| (gridlock_book::FirmTag(tag), idle.clone())));
    coop.state.divide_room(coop.charter.terms());
    for hostile in 1..=100 {
        let mut sizes = std::iter::successors(Some(1 << 23), |slots| Some(slots / 10 * 9));
        sizes.find(|&slots| coop.send(hostile, slots).is_ok());
    }
    coop.close();
    assert_eq!((coop.quota(0), coop.send(0, 40 * 180)), (60, Ok(Some(2))));
}

/// Whether a book of forty equal shares is taken, in the run in which a hundred firms have sent the longest that fit.
fn takes_forty_shares_after_a_hundred_greedy_firms(firms: u32) -> bool {
    let mut coop = Cooperative::with_quotas(cap(firms * 180), &[SHARE; 101]);
    let idle = Arc::new(coop.firm(0).clone());
    coop.state.firms.extend((101..firms).map(|tag| (gridlock_book::FirmTag(tag.into()), idle.clone())));
    coop.state.divide_room(coop.charter.terms());
    for hostile in 1..=100 {
        let book = coop.padded(hostile, 8);
        let lengths = std::iter::successors(Some(u32::MAX), |bytes| Some(bytes / 10 * 9));
        let fits = |book: &Summary| coop.state.verdict(&coop.charter, book).is_ok();
        let book = lengths.map(|backup_bytes| Summary { backup_bytes, ..book }).find(fits).unwrap();
        assert_eq!(coop.store(&ALL, book), Ok(Some(1)));
    }
    coop.store(&ALL, Summary { backup_bytes: 128 * 40 * 180, ..coop.padded(0, 8) }) == Ok(Some(1))
}

#[test]
fn a_hundred_firms_cannot_use_up_the_room_for_books_above_an_equal_share() {
    assert!(takes_forty_shares_after_a_hundred_greedy_firms(400_000));
}

#[test]
#[should_panic(expected = "known bug: a hundred firms shut out a middling book")]
fn nor_can_a_hundred_firms_use_up_that_room_in_a_tenth_of_the_cooperative() {
    let is_taken = takes_forty_shares_after_a_hundred_greedy_firms(40_000);
    assert!(is_taken, "known bug: a hundred firms shut out a middling book");
}

#[test]
fn abandoned_runs_do_not_take_a_run_beyond_the_cap() {
    const CAP: u32 = 1000;
    let mut coop = Cooperative::with_quotas(cap(CAP), &[25; 40]);
    (0..40).for_each(|firm| _ = coop.save(firm, 1, 0).unwrap());
    (0..10).for_each(|_| _ = coop.night());

    // Each day, hostile firms send books that account for as few runs as they may.
    let fill = |coop: &mut Cooperative| {
        for firm in 1..40 {
            let sequence = coop.firm(firm).sequence + 1;
            (0..=10).find(|&run| coop.save(firm, sequence, run).is_ok()).unwrap();
        }
        assert!(coop.counted() <= CAP.into());
    };
    fill(&mut coop);
    for run in 11..14 {
        coop.close();
        fill(&mut coop);
        assert!(coop.slots_in_progress() <= CAP as usize && coop.abandon(run));
        assert!(coop.counted() <= CAP.into());
    }

    // An honest firm still gets in, and so does the blank book of one whose key was replaced.
    coop.save(0, 2, 10).unwrap();
    let (new, owner) = fixtures::firm(1, 1);
    let record = coop.firm(1).member.successor(new.key, 25);
    coop.say(&ALL[..1], Command::Enrol(fixtures::enrolment(&coop.charter, vec![record])));
    let blank = fixtures::book(&coop.charter, &owner, coop.firm(1).sequence + 1, Some(RunId(10)), 4);
    assert_eq!(coop.store(&ALL, Summary::of(blank.header(), 1)), Ok(Some(14)));
}

#[test]
#[should_panic(expected = "known bug: a few firms shut out a large book")]
fn a_few_firms_cannot_shut_out_the_large_book_of_a_firm_without_a_quota() {
    let mut coop = Cooperative::with_quotas(cap(72_000), &[SHARE; 200]);
    assert!(coop.state.verdict(&coop.charter, &coop.padded(0, 1000)).is_ok());
    for hostile in 1..=6 {
        let mut sizes = std::iter::successors(Some(8000), |slots| Some(slots * 15 / 16));
        sizes.find(|&slots| coop.send(hostile, slots).is_ok());
    }
    assert_eq!(coop.send(0, 1000), Ok(Some(1)), "known bug: a few firms shut out a large book");
}

/// Each firm's last book is kept with its last statement.
#[test]
fn firms_that_take_the_spare_room_in_turn_and_then_stay_away_do_not_fill_the_disk() {
    let limits =
        Limits { max_kept_megabytes: 10, statement_retention_runs: 2, book_expiry_runs: 1, ..cap(99_999) };
    let mut coop = Cooperative::with_quotas(limits, &[SHARE; 30]);
    for firm in 0..30 {
        let longest =
            |coop: &Cooperative, slots| Summary { backup_bytes: 128 * slots, ..coop.padded(firm, slots) };
        let mut sizes = std::iter::successors(Some(99_999), |slots| Some(slots * 15 / 16));
        sizes.find(|&slots| coop.store(&ALL, longest(&coop, slots)).is_ok());
        let kept = coop.state.firms().values().flat_map(|firm| &firm.books);
        assert!(kept.map(|book| book.summary.bytes()).sum::<u64>() <= 10_000_000);
        coop.night();
    }
}

#[test]
fn a_book_within_its_quota_is_taken_however_many_closed_runs_wait() {
    let mut coop = Cooperative::with_quotas(cap(100), &[100]);
    coop.send(0, 100).unwrap();
    (0..2).for_each(|_| coop.close());
    assert_eq!(coop.send(0, 100), Ok(Some(3)));
}

#[test]
#[should_panic(expected = "known bug: under version 2 a withdrawal can be refused")]
fn so_it_is_under_version_2() {
    let mut coop = Cooperative::with_quotas(cap(100), &[100]).under_version(2);
    coop.send(0, 100).unwrap();
    (0..2).for_each(|_| coop.close());
    assert_eq!(coop.send(0, 100), Ok(Some(3)), "known bug: under version 2 a withdrawal can be refused");
}

/// The least quota that holds 32 slots a side. Without its padding, the book would be taken behind nineteen.
#[test]
fn the_usual_shape_needs_no_spare_room_behind_four_closed_runs() {
    let send = |shape, closed| {
        let mut coop = Cooperative::with_quotas(cap(224), &[224]);
        coop.store(&ALL, Summary { shape, ..coop.padded(0, 8) }).unwrap();
        (0..closed).for_each(|_| coop.close());
        coop.store(&ALL, Summary { shape, ..coop.padded(0, 8) })
    };
    assert_eq!(send(shape([4; 2], [4; 2]), 19), Ok(Some(20)));
    assert_eq!(send(shape([32; 2], [32; 2]), 4), Ok(Some(5)));
}

#[test]
fn late_books_take_room_in_the_next_run_and_free_none_in_this_one() {
    let mut coop = Cooperative::with_quotas(cap(1000), &[SHARE; 2]);
    coop.say(&ALL, Command::Clock(0));
    assert_eq!(coop.send(0, 500), Ok(Some(1)));
    coop.now_ms = DAY_MS;
    assert_eq!([coop.send(0, 8), coop.send(1, 400)], [Ok(Some(2)), Ok(Some(2))]);
    assert_eq!((coop.state.books_in_open_run(), coop.counted(), coop.set_quota(2, 101)), (1, 900, false));
    assert_eq!(coop.night(), [(false, vec![])]);
    assert_eq!(coop.state.calendar().next().unwrap().at.to_string(), "1970-01-03T00:00:00Z");
    assert_eq!(coop.night(), [(false, vec![1]), (false, vec![])]);
}

#[test]
fn the_longest_books_on_every_night_fit_the_disk_and_expired_ones_shut_nobody_out() {
    let limits =
        Limits { max_kept_megabytes: 1, statement_retention_runs: 2, book_expiry_runs: 1, ..cap(9999) };
    let mut coop = Cooperative::with_quotas(limits, &[SHARE; 3]);
    for night in 1..=12 {
        if night == 9 {
            assert!(coop.set_quota(0, 0));
        }
        for firm in if night < 7 { 0..3 } else { 1..3 } {
            let slots = if night < 9 { coop.quota(firm) } else { 500 };
            let book = Summary { backup_bytes: 128 * slots + 2048, ..coop.padded(firm, slots) };
            assert_eq!(coop.store(&ALL, book), Ok(Some(night)));
        }
        let kept = coop.state.firms().values().flat_map(|firm| &firm.books);
        assert!(kept.map(|book| book.summary.bytes()).sum::<u64>() <= 1_000_000);
        coop.night();
    }
}

#[test]
fn operators_end_a_book_without_its_key_before_or_after_they_abandon_its_run() {
    let remedies: [fn(&mut Cooperative) -> bool; 2] =
        [|coop| coop.set_quota(0, 99), |coop| coop.amend(|terms| terms.limits.max_book_slots = 99)];
    for (remedy, is_first) in remedies.into_iter().flat_map(|remedy| [(remedy, true), (remedy, false)]) {
        let mut coop = Cooperative::with_quotas(Limits::default(), &[SHARE; 2]);
        assert_eq!([coop.send(0, 100), coop.send(1, 8)], [Ok(Some(1)), Ok(Some(1))]);
        coop.close();
        assert!(!is_first || remedy(&mut coop) && coop.slots_in_progress() == 108);
        assert!(coop.abandon(1));
        assert!(is_first || remedy(&mut coop));
        assert_eq!((coop.counted(), &coop.firm(0).ended[..]), (8, &[(1, RunId(2))][..]));

        // More room brings no book back.
        assert!(coop.set_quota(0, 100) && coop.amend(|terms| terms.limits.max_book_slots = 100));
        coop.close();
        assert!(coop.slots_in_progress() == 8 && coop.abandon(2));
        assert_eq!(coop.night().len(), 1);
        assert_eq!(coop.send(0, 100), Ok(Some(4)));
        assert_eq!(coop.night().len(), 2);
    }
}

/// Unpadded, it might count for 12. The servers cannot tell, and the firm did not choose its padding.
#[test]
fn a_cut_spares_a_book_of_the_usual_shape_unless_it_leaves_room_for_no_book() {
    let cuts: [fn(&mut Cooperative, u32) -> bool; 2] = [
        |coop, slots| coop.set_quota(0, slots),
        |coop, slots| coop.amend(|it| it.limits.max_book_slots = slots),
    ];
    let usual = shape([32; 2], [32; 2]);
    let sent = |shape, backup_bytes| {
        let mut coop = Cooperative::with_quotas(Limits::default(), &[1000]);
        assert_eq!(coop.store(&ALL, Summary { shape, backup_bytes, ..coop.padded(0, 8) }), Ok(Some(1)));
        coop
    };
    for cut in cuts {
        for (shape, backup_bytes, quota, counted) in [
            (usual, 9216, 12, 96),
            (usual, 9216, 11, 0),
            (usual, 20_000, 12, 0),
            (shape([36; 2], [36; 2]), 0, 12, 0),
            (shape([32; 2], [32, 4]), 0, 12, 0),
        ] {
            let mut coop = sent(shape, backup_bytes);
            assert!(cut(&mut coop, quota));
            assert_eq!((coop.counted(), coop.night().len()), (counted, usize::from(counted > 0)));
        }

        // Its successor is taken behind it, and a smaller usual shape ends it.
        let mut coop = sent(usual, 0);
        assert!(cut(&mut coop, 16));
        coop.close();
        assert_eq!(coop.send(0, 16), Ok(Some(2)));
        let mut coop = sent(usual, 0);
        assert!(cut(&mut coop, 16) && coop.amend(|it| it.limits.usual_slots_a_side = 28));
        assert_eq!((coop.counted(), &coop.firm(0).ended[..]), (0, &[(1, RunId(1))][..]));
    }
}

#[test]
fn a_book_that_is_under_way_when_its_quota_changes_is_judged_by_the_new_quota() {
    for (quota, verdict) in [(200, Ok(Some(1))), (8, Err(Refusal::OverQuota { slots: 100, max_slots: 8 }))] {
        let mut coop = Cooperative::with_quotas(cap(1000), &[100]);
        let book = coop.padded(0, 100);
        assert_eq!(coop.store(&ALL[..3], book), Ok(None));
        assert!(coop.set_quota(0, quota));
        assert_eq!(coop.store(&ALL[3..5], book), verdict);
    }
}

#[test]
fn a_book_that_is_ended_before_its_first_run_is_in_none_and_brings_back_no_older_one() {
    let mut coop = Cooperative::with_quotas(Limits { statement_retention_runs: 1, ..cap(1000) }, &[100]);
    coop.send(0, 8).unwrap();
    coop.night();
    coop.close();
    let large = coop.padded(0, 100);
    assert_eq!(coop.store(&ALL, large), Ok(Some(3)));
    assert!(coop.set_quota(0, 8) && coop.abandon(2));
    assert!(coop.store(&ALL, large).is_err());
    assert_eq!([0; 3].map(|_| coop.night().len()), [0; 3]);
    assert!(coop.firm(0).book(large.id).is_some());
    assert_eq!(coop.send(0, 8), Ok(Some(6)));
    assert_eq!(coop.night(), [(false, vec![])]);
}

#[test]
fn an_amended_expiry_holds_for_standing_books_and_revives_none() {
    for (nights_before, expiry_runs, nights_after) in [(1, 1, 0), (1, 2, 1), (2, 5, 3), (3, 5, 0)] {
        let mut coop = Cooperative::new();
        coop.save(0, 1, 0).unwrap();
        (0..nights_before).for_each(|_| _ = coop.night());
        assert!(coop.amend(|terms| terms.limits.book_expiry_runs = expiry_runs));
        assert_eq!((0..5).map(|_| coop.night().len() as u64).sum::<u64>(), nights_after);
        assert_eq!(coop.charter.expiry(RunId::FIRST, &[]), RunId(1 + nights_before + nights_after));
    }
}

/// The firm was told that an abandonment gives its book one more run. Clients work the same out from the charter.
#[test]
fn a_raised_expiry_holds_only_for_books_that_stood_when_it_was_enacted() {
    for (is_abandoned_first, last_run) in [(false, 4), (true, 31)] {
        let mut coop = Cooperative::new();
        coop.save(0, 1, 0).unwrap();
        (0..2).for_each(|_| _ = coop.night());
        coop.close();
        assert!(!is_abandoned_first || coop.abandon(3));
        assert!(coop.amend(|terms| terms.limits.book_expiry_runs = 30) && coop.abandon(3));
        assert_eq!(coop.firm(0).books[0].last_run, RunId(last_run));
        assert!(coop.amend(|terms| terms.limits.max_books_a_run = 9));
        assert_eq!(coop.firm(0).books[0].last_run, RunId(last_run));
        assert_eq!(coop.charter.expiry(RunId::FIRST, &[RunId(3)]), RunId(last_run + 1));
    }
}

/// Random sequences of sendings, some of them stale, closes, abandonments, enrolments and cuts.
#[test]
fn whatever_happens_the_sums_are_right_and_a_run_fits() {
    const CAP: u32 = 600;
    for seed in 0..40u64 {
        let mut coop = Cooperative::with_quotas(Limits { book_expiry_runs: 2, ..cap(CAP) }, &[100, SHARE]);
        for step in 0..60u64 {
            let [action, firm, size, ..] = Digest::of("step", &(seed, step)).0;
            let (active, enrolled) =
                (coop.state.runs().active().map(|it| it.run), coop.state.firms().len() as u8);
            match (action % 10, active) {
                (0, _) => coop.close(),
                (1, Some(run)) => assert!(coop.abandon(run.0)),
                (2 | 3, Some(_)) => _ = coop.publish(),
                (4, _) => {
                    _ = coop.set_quota(firm % (enrolled + 1), if size < 128 { SHARE } else { size.into() })
                }
                (5, _) => _ = coop.amend(|it| it.limits.book_expiry_runs = 1 + u32::from(size % 3)),
                (6, _) => {
                    let book = coop.padded(firm % enrolled, u32::from(size).max(8));
                    let accounts_for =
                        book.accounts_for.map(|run| RunId(run.0 - u64::from(size % 3).min(run.0 - 1)));
                    _ = coop.store(&ALL, Summary { accounts_for, ..book });
                }
                _ => {
                    let input = |coop: &Cooperative| {
                        coop.state.roster(&coop.charter, active?).map(|it| format!("{it:?}"))
                    };
                    let in_closed_runs = |coop: &Cooperative| {
                        let book_in = |run| Some(coop.firm(firm % enrolled).book_in(RunId(run))?.summary.id);
                        Vec::from_iter((1..coop.state.open_run().0).map(book_in))
                    };
                    let (before, books_before) = (input(&coop), in_closed_runs(&coop));
                    let quota = coop.quota(firm % enrolled).max(8);
                    let slots = [quota, quota / 2, 3 * quota][usize::from(size % 3)];
                    let sent = coop.send(firm % enrolled, slots);
                    assert!(sent.is_ok() || slots > quota, "{seed}, {step}: {sent:?}");
                    assert_eq!(
                        in_closed_runs(&coop),
                        books_before,
                        "{seed}, {step}: a book has left its run"
                    );
                    assert_eq!(
                        input(&coop),
                        before,
                        "{seed}, {step}: a book has changed the run in progress"
                    );
                }
            }
            let mut recounted = coop.state.clone();
            recounted.count_open_run(&coop.charter);
            let mut updated = coop.state.clone();
            updated.update_shares(coop.charter.terms());
            assert_eq!(updated.room, recounted.room, "{seed}, {step}: the census has missed a change");
            assert_eq!(recounted.outlook(&coop.charter), coop.state.outlook(&coop.charter));
            assert!(coop.counted() <= CAP.into() && coop.state.has_room_under(coop.charter.terms()));
            assert!(coop.state.runs().active().is_none() || coop.slots_in_memory() <= CAP as usize);
        }
    }
}

/// As `docs/enrol-a-firm.md` words it.
#[test]
fn the_guides_quota_is_enough() {
    use gridlock_book::{Entry, FirmTag, ReferenceTag, Side};

    let sizes = || (0..70u64).chain([129, 130, 150, 257, 1025, 1100]);
    for (bills, invoices) in sizes().flat_map(|size| [(size, 0), (size, size)]) {
        for partners in sizes().filter(|partners| (1..=bills.max(1)).contains(partners)) {
            let entry = |side, number: u64| Entry {
                side,
                counterparty: FirmTag(1 + number % partners),
                reference: ReferenceTag(number),
                amount_cents: 1,
            };
            let entries = (0..bills).map(|it| entry(Side::Payable, it));
            let entries = Vec::from_iter(entries.chain((0..invoices).map(|it| entry(Side::Receivable, it))));
            let counted = counted_slots(Book::lay_out(&entries, Padding::default()).unwrap().shape, 0);
            let quota = ((bills + invoices) * 9 / 8 + 8).max(3 * partners * 9 / 8 + 12);
            assert!(counted <= quota, "{bills}, {invoices}, {partners}: {counted} is over {quota}");
        }
    }
}

impl Cooperative {
    /// 400,000 firms without quotas, of which so many have each taken all that they could by twenty books.
    fn with_greedy_firms(version: u8, greedy: u8) -> Self {
        let mut coop = Self::with_quotas(Limits::default(), &[SHARE; 200]).under_version(version);
        let idle = Arc::new(coop.firm(0).clone());
        coop.state.firms.extend((200..400_000).map(|tag| (gridlock_book::FirmTag(tag), idle.clone())));
        coop.state.divide_room(coop.charter.terms());
        for firm in (1..=greedy).flat_map(|firm| [firm; 20]) {
            coop.send(firm, coop.most_slots(firm)).unwrap();
        }
        coop
    }

    fn most_slots(&self, firm: u8) -> u32 {
        let is_allowed =
            |slots: u32| self.state.allows_book(self.charter.terms(), self.firm(firm), slots.into());
        (0..24).rev().fold(0, |most, bit| if is_allowed(most | 1 << bit) { most | 1 << bit } else { most })
    }
}

#[test]
fn it_takes_so_many_hostile_firms_to_shut_out_a_new_large_book() {
    for (greedy, slots) in [(16, 1_000_000), (150, 10_000)] {
        let mut coop = Cooperative::with_greedy_firms(4, greedy);
        assert_eq!(coop.state.room_for_a_newcomer(coop.charter.terms()), coop.most_slots(0));
        assert_eq!(coop.send(0, slots), Ok(Some(1)), "{greedy}");
    }
}

/// Logs of that version are applied again at each start.
#[test]
fn under_version_3_a_few_are_enough() {
    for (greedy, slots) in [(6, 1_000_000), (13, 10_000)] {
        assert!(Cooperative::with_greedy_firms(3, greedy).send(0, slots).is_err(), "{greedy}");
    }
}

#[test]
fn hostile_firms_stop_neither_a_saved_books_growth_nor_the_largest_quota() {
    let mut coop = Cooperative::with_greedy_firms(4, 16);
    coop.send(0, 100_000).unwrap();
    (17..=100).for_each(|firm| _ = coop.send(firm, coop.most_slots(firm)).unwrap());
    coop.night();
    assert_eq!(coop.send(0, 110_000), Ok(Some(2)));
    let largest = coop.charter.limits().sendable_slots();
    assert!(coop.send(199, largest).is_err() && coop.set_quota(199, largest));
    assert_eq!(coop.send(199, largest), Ok(Some(2)));
}
