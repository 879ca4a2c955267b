//! Whole runs: the real circuit on shares, over real TLS, against the same circuit in the clear.

mod cooperative;
mod failures;
mod liars;
mod night;
#[path = "../../src/testing.rs"]
mod testing;

use std::{sync::Arc, time::Duration};

use gridlock_book::FirmTag;
use gridlock_clearing::{Audit, Mode};
use gridlock_protocol::{AuditShare, Refusal, RunId, ServerId};
use gridlock_rules::run::{RunFault, RunStage, Servers, Vote};

use self::{cooperative::Cooperative, night::Night};

/// The allocator of the program itself. Building circuits is mostly small allocations.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FIRMS: usize = 8;
/// Short enough for many checkpoints in a run of a few firms.
const SHORT: Duration = Duration::from_millis(20);
const NEVER: Duration = Duration::MAX;

fn only(server: ServerId) -> Servers {
    [server].into_iter().collect()
}

#[test]
fn each_of_the_21_committees_gives_the_clear_result() {
    let night = Night::first(FIRMS, Mode::Fixed);
    assert!(night.expected.audit.total_cents > 0 && night.has_a_fixed_cost());
    let committees: Vec<_> = Servers::committees().collect();
    std::thread::scope(|scope| {
        for some in committees.chunks(7) {
            scope.spawn(|| {
                for &committee in some.iter() {
                    let cooperative = Cooperative::new(committee, NEVER);
                    cooperative.close(&night);
                    cooperative.check(&night, committee);
                }
            });
        }
    });
}

/// Its permutations have a single row.
#[test]
fn a_cooperative_of_one_firm_has_a_result() {
    let (cooperative, night) = (Cooperative::new(Servers::ALL, NEVER), Night::first(1, Mode::Fixed));
    cooperative.close(&night);
    cooperative.check(&night, Servers::ALL);
}

fn change_committee_at_every_checkpoint(night: &Night, interval: Duration) {
    let cooperative = Cooperative::new(Servers::ALL, interval);
    cooperative.log.lock().meddler = Some(Box::new(|charter, state, from, entry| {
        let checkpoint = |state: &gridlock_rules::run::RunState| state.active().and_then(|it| it.checkpoint);
        let before = checkpoint(state);
        state.apply(charter, from, entry);
        if let Some(active) = state.active().filter(|_| checkpoint(state) != before) {
            state.apply(charter, from, &active.entry(Vote::Complain(RunFault::Local.by(from))));
        }
        false
    }));
    cooperative.close(night);
    let published = cooperative.check(night, Servers::ALL);
    assert!(published.setbacks.intervals_redone >= 3);
}

#[test]
fn a_committee_that_changes_at_every_checkpoint_gives_the_clear_result() {
    change_committee_at_every_checkpoint(&Night::first(FIRMS, Mode::Fixed), 2 * SHORT);
}

#[test]
fn so_it_does_when_the_run_stops_once_it_is_settled() {
    change_committee_at_every_checkpoint(
        &Night::first(FIRMS, Mode::UntilBalanced { max_blocks: 1 }),
        2 * SHORT,
    );
}

#[test]
#[ignore = "takes minutes"]
fn a_committee_that_changes_as_often_as_it_can_gives_the_clear_result() {
    change_committee_at_every_checkpoint(&Night::first(200, Mode::UNTIL_OPTIMAL), Duration::ZERO);
}

#[test]
fn statements_carry_into_the_next_night_and_are_erased_with_their_run() {
    let cooperative = Cooperative::new(Servers::ALL, SHORT);
    let first = Night::first(FIRMS, Mode::UNTIL_OPTIMAL);
    let second = first.next();
    for night in [&first, &second] {
        cooperative.close(night);
        let publication = cooperative.check(night, Servers::ALL).outcome.publication;
        assert_eq!((publication.certified, publication.blocks), (Some(true), night.expected.blocks));
    }
    cooperative.check(&first, Servers::ALL);

    let leaves = |results: usize| {
        let count = |server, kind| cooperative.files(server, kind).len();
        // A manifest, an index, a tree and the slices; and the audit's seeds. No checkpoint and none of its seeds.
        let is_tidy = |server| (count(server, "blobs"), count(server, "keys")) == (4 * results, results);
        cooperative.until(|| ServerId::ALL.into_iter().all(is_tidy).then_some(()));
    };
    leaves(2);
    Arc::make_mut(&mut cooperative.log.lock().state).forget(first.run);
    leaves(1);
    let ask = |run| cooperative.runner(ServerId::ALL[0]).statement(run, FirmTag::of("nobody")).unwrap_err();
    let refusals = [first.run, second.run, second.run.next()].map(ask);
    assert_eq!(refusals, [Refusal::NotKept, Refusal::NotInRun, Refusal::NotPublished]);
}

#[test]
fn nothing_is_released_until_the_log_has_fixed_the_result() {
    let (cooperative, night) = (Cooperative::new(Servers::ALL, NEVER), Night::first(FIRMS, Mode::Fixed));
    // All five attest to the result, and the log never commits the last of those votes.
    cooperative.log.lock().meddler = Some(Box::new(
        |_, state, _, _| !matches!(&state.active().unwrap().stage, RunStage::Computing(attempt) if attempt.attested.len() == 4),
    ));
    cooperative.close(&night);
    let attested =
        |stage: &RunStage| matches!(stage, RunStage::Computing(attempt) if attempt.attested.len() == 4);
    cooperative.until(|| attested(&cooperative.state().active()?.stage).then_some(()));
    std::thread::sleep(Duration::from_secs(1));

    for runner in ServerId::ALL.map(|server| cooperative.runner(server)) {
        let firm = night.roster.job.firms[0].tag;
        assert_eq!(runner.statement(night.run, firm).unwrap_err(), Refusal::NotPublished);
        assert_eq!(runner.audit(night.run).unwrap_err(), Refusal::NotPublished);
    }
    let mut log = cooperative.log.lock();
    assert!(!log.entries.iter().any(|(_, entry)| matches!(entry.vote, Vote::Release { .. })));
    log.meddler = None;
    drop(log);
    cooperative.check(&night, Servers::ALL);
}

#[test]
fn it_takes_three_servers_to_read_the_audit() {
    let (cooperative, night) = (Cooperative::new(Servers::ALL, NEVER), Night::first(FIRMS, Mode::Fixed));
    cooperative.close(&night);
    cooperative.check(&night, Servers::default());
    let shares =
        ServerId::ALL.map(|server| cooperative.until(|| cooperative.runner(server).audit(night.run).ok()));
    shares.iter().for_each(|share| share.verify(&cooperative.charter).unwrap());
    for three in shares.windows(3) {
        let audit = AuditShare::combine(three).unwrap();
        assert_eq!(Audit::from_bytes(&audit).unwrap(), night.expected.audit);
        assert_eq!(AuditShare::combine(&three[..2]), None);
    }
}

#[test]
fn a_run_without_books_is_published() {
    let (cooperative, night) = (Cooperative::new(Servers::ALL, SHORT), Night::first(0, Mode::Fixed));
    cooperative.close(&night);
    assert_eq!(cooperative.check(&night, Servers::ALL).outcome.publication.firms, 0);
    let status = cooperative.runner(ServerId::ALL[0]).status().unwrap();
    assert_eq!((status.run, status.progress), (RunId::FIRST, 1.0));
}

#[test]
fn a_narrow_circuit_has_the_highest_priority_that_the_system_allows() {
    let allowed = std::thread::spawn(|| {
        let _raised = gridlock_runner::Middleware::raise_priority(&());
        rustix::process::getpriority_process(None).unwrap()
    });
    let (cooperative, night) = (Cooperative::new(Servers::ALL, NEVER), Night::first(FIRMS, Mode::Fixed));
    cooperative.close(&night);
    cooperative.check(&night, Servers::ALL);
    assert_eq!(cooperative.log.lock().nice_of_steps, [allowed.join().unwrap()].into());
}
