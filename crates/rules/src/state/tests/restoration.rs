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
