//! Promises that two liars can break by the rules of a run. Each test asserts the promise, and is expected to fail.
//! The arguments are in the README's known issues.

use std::collections::BTreeSet;

use gridlock_fixtures as fixtures;
use gridlock_protocol::{Charter, Digest, Limits, RunId, Schedule, ServerId};
use gridlock_rules::run::{RunFault, RunStage, RunState, Servers, Vote};

/// The seeds of a release pad: one for each pair of servers.
const SEEDS: usize = 21;

struct Run {
    charter: Charter,
    state: RunState,
    liars: Servers,
}

impl Run {
    fn begin() -> Self {
        let mut state = RunState::default();
        state.begin(RunId::FIRST);
        let charter = fixtures::charter(Schedule::on_request(), Limits::default());
        Self { charter, state, liars: ServerId::ALL[..2].iter().copied().collect() }
    }

    fn cast(&mut self, voters: Servers, vote: Vote) {
        let entry = self.state.active().unwrap().entry(vote);
        for voter in voters.iter() {
            self.state.apply(&self.charter, voter, &entry);
        }
    }

    /// Has a committee selected. The liars report first.
    fn select(&mut self) -> Servers {
        for vote in [Vote::ready([1; 32]), Vote::Proceed] {
            self.cast(self.liars, vote);
        }
        self.cast(self.liars.others(), Vote::ready([0; 32]));
        let RunStage::Computing(attempt) = &self.state.active().unwrap().stage else {
            panic!("no committee")
        };
        attempt.members()
    }
}

/// One honest server sends its seeds towards the log, and only the liars get them. With all 21 seeds and the slices
/// that they hold as members, they can give a friendly firm its statement.
#[test]
#[should_panic(expected = "known bug: two liars can open a result that is not published")]
fn nobody_can_open_a_result_before_every_firm_can() {
    let mut run = Run::begin();
    let (committee, outcome) = (run.select(), fixtures::outcome(RunId::FIRST, Digest([0; 32])));
    run.cast(committee, Vote::Finish(outcome.clone()));
    assert!(matches!(run.state.active().unwrap().stage, RunStage::Releasing(_)));

    let pairs_of = |server| match fixtures::release(&run.charter, server, &outcome) {
        Vote::Release { seeds, .. } => seeds.into_keys(),
        vote => panic!("{vote:?} releases nothing"),
    };
    let known: BTreeSet<_> =
        run.liars.iter().chain(run.liars.others().iter().take(1)).flat_map(pairs_of).collect();
    assert!(
        known.len() < SEEDS || !run.state.published().is_empty(),
        "known bug: two liars can open a result that is not published"
    );
}

/// For 12 million invoices in one region: the night of docs/performance.md, and a set-up, two intervals and 4 s from
/// docs/failing-servers.md.
#[test]
#[should_panic(expected = "known bug: two liars can make a night last over 40 minutes")]
fn a_night_takes_40_minutes_whatever_two_servers_do() {
    const HEALTHY_NIGHT_S: u32 = 36 * 60;
    const SPOILT_COMMITTEE_S: u32 = 16;
    let (mut run, mut spoilt) = (Run::begin(), 0);
    let liars = run.liars;
    while let Some(liar) = run.select().iter().find(|&member| liars.contains(member)) {
        run.cast([liar].into_iter().collect(), Vote::Complain(RunFault::CheckFailed.by_someone()));
        spoilt += 1;
        assert!(spoilt <= 20, "only twenty committees have a liar");
    }
    assert!(
        HEALTHY_NIGHT_S + spoilt * SPOILT_COMMITTEE_S <= 40 * 60,
        "known bug: two liars can make a night last over 40 minutes"
    );
}
