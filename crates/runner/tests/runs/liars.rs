//! Two servers that lie, on the links, in the log and from their disks.

use std::{
    sync::{Arc, Once, mpsc},
    thread,
    time::Duration,
};

use gridlock_clearing::Mode;
use gridlock_mpc::Topic;
use gridlock_protocol::{Digest, ServerId};
use gridlock_rules::run::{ActiveRun, Lot, RunFault, RunStage, Servers, Vote};

use crate::{Cooperative, FIRMS, NEVER, Night, SHORT, failures::damage, only};

fn liars() -> Servers {
    ServerId::ALL[..2].to_vec().into()
}

/// Servers 6 and 7 start late, so that both liars are in the first committee.
fn begun_with(interval: Duration, corrupt: impl FnOnce(&Cooperative)) -> (Cooperative, Night) {
    let first: Servers = ServerId::ALL[..5].to_vec().into();
    let (mut cooperative, night) = (Cooperative::new(first, interval), Night::first(FIRMS, Mode::Fixed));
    corrupt(&cooperative);
    cooperative.close(&night);
    let is_selected =
        |run: &ActiveRun| run.attempt_number > 0 || !matches!(run.stage, RunStage::Selecting(_));
    cooperative.until(|| cooperative.state().active().is_none_or(is_selected).then_some(()));
    first.others().iter().for_each(|server| cooperative.start(server));
    (cooperative, night)
}

#[test]
fn wrong_shares_only_cost_committees() {
    let (cooperative, night) = begun_with(SHORT, |cooperative| {
        for liar in liars().iter() {
            cooperative.tamper(
                liar,
                Arc::new(move |_, tag, message| {
                    message[0] ^= u8::from(tag.topic == Topic::And) << liar.get();
                }),
            );
        }
    });
    let setbacks = cooperative.check(&night, liars().others()).setbacks;
    assert!(setbacks.aborts.iter().any(|abort| abort.complaint.fault == RunFault::CheckFailed));
    assert!(setbacks.aborts.iter().all(|abort| abort.committee != liars().others()));
}

#[test]
fn each_member_logs_the_lot_that_the_books_fix_before_its_first_checkpoint() {
    let (tell, told) = mpsc::channel();
    let (cooperative, night) = begun_with(SHORT, |cooperative| {
        cooperative.log.lock().meddler = Some(Box::new(move |_, _, _, entry| {
            if let Vote::Lot(lot) = entry.vote {
                tell.send(lot.0).ok();
            }
            true
        }));
    });
    cooperative.next_checkpoint();
    assert_eq!(Vec::from_iter(told.try_iter().take(5)), [Lot::of(night.roster.job.coins); 5]);
}

#[test]
fn false_checkpoints_results_seeds_and_complaints_only_cost_committees() {
    let (cooperative, night) = begun_with(SHORT, |cooperative| {
        cooperative.log.lock().meddler = Some(Box::new(|_, _, from, entry| {
            match &mut entry.vote {
                _ if !liars().contains(from) => {}
                Vote::Checkpoint { checkpoint, .. } if entry.attempt_number % 2 == 0 => {
                    checkpoint.manifest.digest = Digest([0; 32]);
                }
                Vote::Checkpoint { .. } => entry.vote = Vote::Complain(RunFault::Silent.by(ServerId::ALL[4])),
                Vote::Finish(outcome) => outcome.publication.root = Digest([0; 32]),
                Vote::Release { seeds, .. } => seeds.values_mut().for_each(|seed| seed[0] ^= 1),
                _ => {}
            }
            true
        }));
    });
    let setbacks = cooperative.check(&night, liars().others()).setbacks;
    assert!(setbacks.aborts.iter().any(|abort| abort.complaint.fault == RunFault::Disagreed));
}

/// Both liars hold back their vote until an honest member has let go of what it attested to. Then they
/// vote ahead of its complaint, and take with them the seed of which it is the only other holder.
fn hold_back_the_last_votes(interval: Duration, let_go: impl FnOnce(&mut Cooperative)) {
    let (mut cooperative, night) = begun_with(interval, |cooperative| {
        cooperative.log.lock().meddler = Some(Box::new(|_, _, from, entry| match entry.vote {
            Vote::Checkpoint { .. } | Vote::Finish(_) => !liars().contains(from),
            Vote::Complain(_) => false,
            _ => true,
        }));
    });
    let vote = cooperative.until(|| match &cooperative.state().active()?.stage {
        RunStage::Computing(attempt) if attempt.attested.len() == 3 => {
            attempt.attested.values().next().cloned()
        }
        _ => None,
    });
    let_go(&mut cooperative);
    // Time for its file sync to look at the disk.
    thread::sleep(Duration::from_millis(2500));
    cooperative.crash(liars());
    let mut log = cooperative.log.lock();
    let entry = log.state.active().unwrap().entry(vote);
    for liar in liars().iter() {
        Arc::make_mut(&mut log.state).apply(&cooperative.charter, liar, &entry);
    }
    log.meddler = None;
    drop(log);
    cooperative.check(&night, liars().others());
}

#[test]
fn a_checkpoint_or_result_that_counts_late_survives_a_restart() {
    for interval in [SHORT, NEVER] {
        hold_back_the_last_votes(interval, |cooperative| {
            cooperative.crash(only(ServerId::ALL[2]));
            cooperative.start(ServerId::ALL[2]);
        });
    }
}

#[test]
fn a_result_that_counts_just_as_the_honest_give_up_survives() {
    hold_back_the_last_votes(NEVER, |_| thread::sleep(Duration::from_secs(31)));
}

/// The liar could otherwise let the circuit run to its end, and then throw the whole night away.
#[test]
fn the_circuit_does_not_run_on_while_a_checkpoint_is_held_back() {
    let release = Arc::new(Once::new());
    let held = release.clone();
    let (cooperative, _) = begun_with(SHORT, |cooperative| {
        // A check that is held back would stop the circuit at its next opening anyway.
        cooperative.tamper_in_marks(
            ServerId::ALL[0],
            Arc::new(move |_, tag, _| {
                if matches!(tag.topic, Topic::OpenShares | Topic::OpenWide) {
                    held.wait();
                }
            }),
        );
    });
    let mut furthest = 0.0;
    let run = cooperative.until(|| {
        furthest = cooperative.runner(ServerId::ALL[2]).status()?.progress.max(furthest);
        cooperative.state().active().filter(|run| run.attempt_number > 0).cloned()
    });
    release.call_once(|| {});
    assert_eq!(run.setbacks.aborts[0].complaint.fault, RunFault::Overdue);
    assert!(furthest < 0.9, "the circuit ran on to {furthest}");
}

#[test]
fn false_files_do_not_stop_a_rebuild() {
    let (mut cooperative, night) = begun_with(NEVER, |_| {});
    cooperative.check(&night, Servers::ALL);
    let [wiped, honest] = [ServerId::ALL[2], ServerId::ALL[3]];
    cooperative.crash(liars().others().without(honest));
    liars().iter().for_each(|liar| damage(&cooperative, liar));
    std::fs::remove_dir_all(cooperative.dir(wiped)).unwrap();
    cooperative.start(wiped);
    // One honest server has every blob, but not all the seeds that another needs.
    cooperative.start(ServerId::ALL[4]);
    cooperative.start(ServerId::ALL[5]);
    cooperative.check(&night, only(wiped));
}

/// A peer has 3 s to answer. Server 7 asks the liars first.
#[test]
fn a_stand_by_that_a_run_waits_for_does_not_wait_for_slow_liars() {
    let first: Servers = ServerId::ALL[..5].to_vec().into();
    let mut cooperative = Cooperative::new(first, SHORT);
    cooperative.close(&Night::first(FIRMS, Mode::Fixed));
    cooperative.next_checkpoint();
    cooperative.crash(only(ServerId::ALL[4]));
    let (answer, answers) = mpsc::channel();
    let mut log = cooperative.log.lock();
    let complaint = log.state.active().unwrap().entry(Vote::Complain(RunFault::Silent.by(ServerId::ALL[4])));
    Arc::make_mut(&mut log.state).apply(&cooperative.charter, ServerId::ALL[2], &complaint);
    log.before_serving = Some(Arc::new(move |server, _| {
        if liars().contains(server) {
            thread::sleep(Duration::from_millis(2800));
        }
        answer.send(server).ok();
    }));
    drop(log);
    cooperative.start(ServerId::ALL[6]);
    assert!(!liars().contains(answers.recv().unwrap()));
    assert!(cooperative.next_checkpoint().1.contains(ServerId::ALL[6]));
}

#[test]
#[ignore = "waits half a minute for each committee to be overdue"]
fn a_member_that_sends_slowly_does_not_hold_the_run() {
    let slow_sender = ServerId::ALL[0];
    let (cooperative, night) = begun_with(SHORT, |cooperative| {
        cooperative.tamper(slow_sender, Arc::new(|_, _, _| thread::sleep(Duration::from_millis(500))));
    });
    let setbacks = cooperative.check(&night, Servers::ALL).setbacks;
    assert!((1..=3).contains(&(setbacks.intervals_redone + setbacks.handovers)));
}

#[test]
#[ignore = "waits for a member to have been slow for long"]
fn a_member_that_is_merely_slow_is_swapped_out_without_losing_work() {
    let slow = ServerId::ALL[0];
    let (cooperative, night) = begun_with(SHORT, |cooperative| {
        cooperative.tamper(slow, Arc::new(|_, _, _| thread::sleep(Duration::from_millis(5))));
    });
    let setbacks = cooperative.check(&night, Servers::ALL).setbacks;
    assert_eq!((setbacks.handovers, setbacks.intervals_redone), (1, 0));
}

#[test]
#[ignore = "plays two nights, and waits half a minute for the reserve to run out"]
fn a_member_that_is_merely_slow_is_swapped_out_once_the_pace_is_known() {
    let (mut cooperative, first) = begun_with(SHORT, |_| {});
    cooperative.check(&first, Servers::ALL);
    let [slow, .., six, seven] = ServerId::ALL;
    cooperative.crash(Servers::of([six, seven]));
    cooperative.tamper(slow, Arc::new(|_, _, _| thread::sleep(Duration::from_millis(5))));
    let second = first.next();
    cooperative.close(&second);
    cooperative.next_checkpoint();
    [six, seven].into_iter().for_each(|server| cooperative.start(server));
    while cooperative.next_checkpoint().1.contains(slow) {}
    assert!(cooperative.state().active().unwrap().attempt_number <= 3);
    cooperative.check(&second, Servers::ALL);
}

/// 40 ms a flight is far from overdue, and only one member is ever kept waiting by the liar.
#[test]
#[ignore = "waits for up to three committees to fall behind"]
fn a_member_that_is_slow_towards_one_other_is_replaced_without_losing_work() {
    let (liar, victim) = (ServerId::ALL[0], ServerId::ALL[2]);
    let (cooperative, night) = begun_with(SHORT, |cooperative| {
        cooperative.tamper(
            liar,
            Arc::new(move |to, _, _| {
                thread::sleep(Duration::from_millis(if to == victim { 40 } else { 0 }));
            }),
        );
    });
    let setbacks = cooperative.check(&night, Servers::ALL).setbacks;
    assert!((1..=3).contains(&setbacks.handovers) && setbacks.intervals_redone == 0, "{setbacks:?}");
}
