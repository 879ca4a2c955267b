//! The first state after a restoration, and the runs that follow it.

use super::*;

const FIRST: u64 = 30_000_000;

/// Both firms were in runs 1 and 2. Firm 0 has sent again since, and run 3 has closed.
fn at_a_point() -> Cooperative {
    let mut coop = Cooperative::new();
    (0..2).for_each(|firm| assert_eq!(coop.save(firm, 1, 0), Ok(Some(1))));
    coop.night();
    coop.close();
    assert_eq!(coop.save(0, 2, 1), Ok(Some(3)));
    coop.close();
    coop.publish();
    coop
}

fn restored(coop: Cooperative, first_run: u64) -> Cooperative {
    let charter = fixtures::restored(&coop.charter, coop.state.published().unwrap(), RunId(first_run));
    let state = recode(&coop.state.restored(&charter).unwrap());
    Cooperative { charter, state, now_ms: RunId(first_run).minute().as_millisecond() }
}

#[test]
fn no_book_of_a_backup_is_in_a_run_or_has_seeds_and_its_statements_stay() {
    let mut coop = restored(at_a_point(), FIRST);
    assert_eq!((coop.state.books_in_open_run(), coop.state.runs().active()), (0, None));
    for firm in coop.state.firms().values() {
        assert_eq!((firm.sequence, coop.state.statements_of(firm)), (1, vec![RunId(1), RunId(2)]));
        assert!(firm.books.iter().all(|book| coop.state.is_refreshed(book)));
    }
    let artifacts = coop.state.runs().artifacts();
    assert!(artifacts.iter().all(|it| matches!(it, crate::run::Artifact::Refreshed(_))));

    assert_eq!(coop.save(0, 3, 1), Err(Refusal::TooFarBehind { run: RunId(2) }));
    assert_eq!(coop.save(0, 3, FIRST - 1), Ok(Some(FIRST)));
    let refresh = Refresh { after: coop.state.runs().refreshed() };
    coop.say(&ALL[..1], Command::Refresh(fixtures::endorsed(&coop.charter, refresh, &ALL[..5])));
    coop.close();
    assert_eq!(coop.state.roster(&coop.charter, RunId(FIRST)).unwrap().to_refresh.unwrap().len(), 1);
    assert_eq!(coop.publish(), [(false, vec![])]);
    assert_eq!(coop.kept_runs(), [2, FIRST], "the gap does not count in the retention");
}

#[test]
fn after_a_restoration_no_run_closes_before_the_minute_of_its_number() {
    let mut coop = restored(at_a_point(), FIRST);
    for run in FIRST..FIRST + 2 {
        coop.now_ms = RunId(run).minute().as_millisecond() - 1;
        coop.close();
        assert_eq!(coop.state.open_run(), RunId(run));
        assert!(!coop.state.wants_reading(&coop.charter, ALL[0], coop.now_ms));
        coop.now_ms += 1;
        assert!(coop.state.wants_reading(&coop.charter, ALL[0], coop.now_ms));
        coop.say(&ALL[..5], Command::Clock(coop.now_ms));
        assert_eq!(coop.state.open_run(), RunId(run + 1));
    }
}

#[test]
fn a_restoration_is_an_epoch_with_a_log_of_its_own_and_uses_up_no_replacement() {
    let [one, rival] = [FIRST, FIRST + 1].map(|first_run| restored(at_a_point(), first_run));
    assert_eq!((one.charter.epoch(), one.state.replacements_allowed(&one.charter)), (1, 1));
    let ids = BTreeSet::from([one.charter.id(), one.charter.log_id(), rival.charter.log_id()]);
    assert_eq!(ids.len(), 3);
}

#[test]
fn only_the_state_of_the_point_is_restored() {
    let coop = at_a_point();
    assert!(coop.state.clone().restored(&coop.charter).is_none());
    assert!(coop.state.restored(&fixtures::restored(&coop.charter, RunId(1), RunId(FIRST))).is_none());
}

#[test]
fn runs_are_counted_back_across_any_gaps() {
    let once = fixtures::restored(&Cooperative::new().charter, RunId(10), RunId(100));
    let twice = fixtures::restored(&once, RunId(101), RunId(200));
    let from_the_same_backup = fixtures::restored(&once, RunId(10), RunId(200));
    let counted =
        |charter: &Charter| Vec::from_iter((0..6).map(|count| charter.runs_before(RunId(201), count).0));
    assert_eq!(counted(&twice), [201, 200, 101, 100, 10, 9]);
    assert_eq!(counted(&from_the_same_backup), [201, 200, 10, 9, 8, 7]);
    assert_eq!(twice.runs_before(RunId(10), 3), RunId(7));
}

fn re_enrol(coop: &mut Cooperative, firm: u8, change: impl FnOnce(&mut Member)) -> bool {
    let old = coop.state.firm(fixtures::firm(firm, 0).1.tag).unwrap().member.clone();
    let mut new = Member { replaces: Some(old.digest()), ..old };
    change(&mut new);
    let batch = gridlock_protocol::Enrolment { last_run: coop.state.open_run(), members: vec![new.clone()] };
    coop.say(&ALL[..1], Command::Enrol(fixtures::endorsed(&coop.charter, batch, &ALL[..5])));
    coop.state.firm(new.id.tag()).unwrap().member == new
}

/// The first book's last run is abandoned. The second accounts for its statement, and is ended before it is in a run.
fn with_an_erased_statement() -> Cooperative {
    let mut coop = Cooperative::new();
    assert_eq!(coop.save(0, 1, 0), Ok(Some(1)));
    coop.night();
    coop.close();
    assert!(coop.abandon(2));
    assert_eq!(coop.save(0, 2, 1), Ok(Some(3)));
    assert!(re_enrol(&mut coop, 0, |member| member.max_slots = 0));
    coop.night();
    assert_eq!(coop.kept_runs(), [3]);
    coop
}

fn archived_by_the_next_run(coop: &mut Cooperative) -> usize {
    let run = coop.state.open_run();
    coop.close();
    coop.state.roster(&coop.charter, run).unwrap().archived.len()
}

#[test]
fn no_run_after_a_restoration_wants_a_statement_that_is_erased() {
    assert_eq!(archived_by_the_next_run(&mut with_an_erased_statement()), 0);
    assert_eq!(archived_by_the_next_run(&mut restored(with_an_erased_statement(), FIRST)), 0);
}

#[test]
#[should_panic(expected = "known bug: a refresh wants an erased statement")]
fn nor_does_one_after_a_refresh() {
    let mut coop = with_an_erased_statement();
    assert!(re_enrol(&mut coop, 0, |member| member.max_slots = 64));
    let abandoned = BTreeSet::from([RunId(2)]);
    coop.close();
    assert_eq!(coop.save(0, 3, 3), Ok(Some(5)));
    let mut firm = coop.state.firm(fixtures::firm(0, 0).1.tag).unwrap().clone();
    firm.erase_unused(RunId(4), &abandoned);
    assert_eq!(
        firm.last_statements(RunId(4), &abandoned).count(),
        0,
        "known bug: a refresh wants an erased statement"
    );
}

#[test]
fn a_key_can_be_replaced_although_a_restoration_has_lost_the_cuts_that_a_lower_limit_needed() {
    let mut coop = at_a_point();
    let point = coop.state.clone();
    assert!((0..2).all(|firm| re_enrol(&mut coop, firm, |member| member.max_slots = 16)));
    let lowered = fixtures::amendment(&coop.charter, |terms| terms.limits.max_run_slots = 100);
    coop.say(&ALL[..1], Command::Amend(lowered.into()));
    let enacted = coop.state.enact(&coop.charter, (1, Digest([0; 32]))).unwrap();
    let certified = fixtures::endorsed(&coop.charter, enacted.enactments()[0].message.clone(), &ALL[..5]);
    let charter = coop.charter.follow(&certified).unwrap();
    let mut coop = restored(Cooperative { charter, state: point, ..coop }, FIRST);
    assert!(!re_enrol(&mut coop, 0, |member| member.max_slots += 16));
    assert!(re_enrol(&mut coop, 0, |member| member.key = fixtures::firm(0, 1).0.key));
}

#[test]
#[should_panic(expected = "known bug: the backup from before a readmission passes for the newer")]
fn points_of_one_run_are_ordered_as_they_came() {
    let mut coop = at_a_point();
    assert!(re_enrol(&mut coop, 0, |member| member.is_suspended = true));
    let earlier = coop.state.keys_replaced_and_firms_suspended();
    assert!(re_enrol(&mut coop, 0, |member| member.is_suspended = false));
    assert!(
        coop.state.keys_replaced_and_firms_suspended() > earlier,
        "known bug: the backup from before a readmission passes for the newer"
    );
}

#[test]
#[should_panic(expected = "known bug: a key that was replaced since the backup works again")]
fn a_replaced_key_stays_replaced() {
    let mut coop = at_a_point();
    let (point, new_key) = (coop.state.clone(), fixtures::firm(0, 1).0.key);
    assert!(re_enrol(&mut coop, 0, |member| member.key = new_key));
    let coop = restored(Cooperative { state: point, ..coop }, FIRST);
    let key = coop.state.firm(fixtures::firm(0, 0).1.tag).unwrap().member.key;
    assert!(key == new_key, "known bug: a key that was replaced since the backup works again");
}
