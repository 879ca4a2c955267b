//! Servers that crash, and disks that are lost.

use std::{
    collections::BTreeMap,
    fs,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use gridlock_clearing::Mode;
use gridlock_protocol::ServerId;
use gridlock_rules::run::{MEMBERS, RunFault, RunStage, Servers, Vote};
use gridlock_runner::CheckpointManifest;

use crate::{Cooperative, FIRMS, NEVER, Night, SHORT, cooperative::Meddler, only};

fn begun() -> (Cooperative, Night) {
    let (cooperative, night) = (Cooperative::new(Servers::ALL, SHORT), Night::first(4 * FIRMS, Mode::Fixed));
    cooperative.close(&night);
    (cooperative, night)
}

#[test]
fn two_crashes_cost_an_interval_each() {
    let (mut cooperative, night) = begun();
    for _ in 0..2 {
        let (_, committee) = cooperative.next_checkpoint();
        cooperative.crash(committee.iter().take(1).collect());
        let attempt_number = cooperative.state().active().unwrap().attempt_number;
        let is_over =
            || cooperative.state().active().is_some_and(|active| active.attempt_number > attempt_number);
        cooperative.until(|| (is_over() || !is_selected(&cooperative, committee)).then_some(()));
    }
    let published = cooperative.check(&night, cooperative.up());
    assert_eq!(published.setbacks.intervals_redone, 2);
}

#[test]
#[cfg(target_os = "linux")]
fn a_member_whose_memory_reaches_its_limit_leaves_the_committee_and_stays_up() {
    let (cooperative, night) = begun();
    let full = cooperative.next_checkpoint().1.iter().next().unwrap();
    cooperative.log.lock().full.insert(full);
    cooperative.check(&night, Servers::ALL);
    let complaint = Vote::Complain(RunFault::Local.by(full));
    assert!(cooperative.log.lock().entries.iter().any(|(from, it)| *from == full && it.vote == complaint));
}

/// The log panics in the thread that submits an entry. Only five are up, so the run needs them all.
#[test]
fn a_run_finishes_although_every_members_thread_has_panicked() {
    let five = Servers::committees().next().unwrap();
    let (cooperative, night) = (Cooperative::new(five, NEVER), Night::first(FIRMS, Mode::Fixed));
    let mut panicked = std::collections::BTreeSet::new();
    cooperative.log.lock().meddler = Some(Box::new(move |_, _, from, _| {
        let is_the_worker = thread::current().name() == Some("run-worker");
        assert!(!(is_the_worker && panicked.insert(from)), "the system refuses a thread");
        true
    }));
    cooperative.close(&night);
    cooperative.check(&night, five);
}

#[test]
fn a_task_that_keeps_panicking_is_reported() {
    let five = Servers::committees().next().unwrap();
    let (cooperative, night) = (Cooperative::new(five, NEVER), Night::first(FIRMS, Mode::Fixed));
    cooperative.log.lock().meddler = Some(Box::new(|_, _, _, _| {
        assert!(thread::current().name() != Some("run-worker"), "the system refuses a thread");
        true
    }));
    cooperative.close(&night);
    let runner = cooperative.runner(five.iter().next().unwrap());
    assert_eq!(cooperative.until(|| runner.ended_task()), "run-worker");
}

/// Each committee is aborted as soon as it is selected.
#[test]
fn seven_servers_pause_before_they_try_a_failed_committee_again() {
    let (cooperative, night) = (Cooperative::new(Servers::ALL, NEVER), Night::first(FIRMS, Mode::Fixed));
    cooperative.log.lock().meddler = Some(Box::new(|charter, state, from, entry| {
        state.apply(charter, from, entry);
        let active = state.active().unwrap();
        if let RunStage::Computing(attempt) = &active.stage {
            let member = attempt.members().iter().next().unwrap();
            let complaint = active.entry(Vote::Complain(RunFault::Overdue.by_someone()));
            state.apply(charter, member, &complaint);
        }
        false
    }));
    cooperative.close(&night);
    cooperative.until(|| {
        let status = cooperative.runner(ServerId::ALL[0]).status()?;
        assert!(status.segments_redone < 5 * 21, "attempts follow each other without a pause");
        status.phase.contains("it pauses").then_some(())
    });
}

fn is_selected(cooperative: &Cooperative, committee: Servers) -> bool {
    let state = cooperative.state();
    matches!(&state.active().unwrap().stage, RunStage::Computing(attempt) if attempt.members() == committee)
}

#[test]
fn all_seven_can_lose_power_and_none_rejoins_its_attempt() {
    let (mut cooperative, night) = begun();
    cooperative.next_checkpoint();
    cooperative.crash(Servers::ALL);
    let before = cooperative.state().active().unwrap().clone();
    let logged = cooperative.log.lock().entries.len();
    ServerId::ALL.into_iter().for_each(|server| cooperative.start(server));
    cooperative.check(&night, Servers::ALL);

    for (_, entry) in &cooperative.log.lock().entries[logged..] {
        assert!(entry.attempt_number > before.attempt_number || matches!(entry.vote, Vote::Complain(_)));
        if let Vote::Checkpoint { checkpoint, .. } = entry.vote {
            assert!(checkpoint.progress_ppm >= before.checkpoint.unwrap().progress_ppm);
        }
    }
}

#[test]
fn votes_that_were_in_flight_at_a_power_loss_still_find_their_result_on_disk() {
    let (mut cooperative, night) = (Cooperative::new(Servers::ALL, NEVER), Night::first(0, Mode::Fixed));
    let (hold, held) = mpsc::channel();
    cooperative.log.lock().meddler = Some(Box::new(move |_, _, from, entry| match entry.vote {
        Vote::Finish(_) => hold.send((from, entry.clone())).is_err(),
        Vote::Complain(_) => false,
        _ => true,
    }));
    cooperative.close(&night);
    let mut in_flight = BTreeMap::new();
    while in_flight.len() < MEMBERS {
        in_flight.extend(held.recv());
    }
    cooperative.crash(Servers::ALL);
    ServerId::ALL.into_iter().for_each(|server| cooperative.start(server));
    thread::sleep(Duration::from_secs(3));

    for (from, vote) in in_flight {
        assert!(!cooperative.files(from, "blobs").is_empty());
        Arc::make_mut(&mut cooperative.log.lock().state).apply(&cooperative.charter, from, &vote);
    }
    cooperative.check(&night, Servers::ALL);
}

#[test]
fn with_three_down_it_pauses_and_resumes_by_itself() {
    let (mut cooperative, night) = begun();
    let down: Vec<_> = cooperative.next_checkpoint().1.iter().take(3).collect();
    cooperative.crash(down.clone().into());
    thread::sleep(Duration::from_secs(2));
    assert!(cooperative.state().published().is_empty());
    cooperative.start(down[0]);
    cooperative.check(&night, cooperative.up());
}

/// That is four faults at once, and a seed may then be on none but the two that are down.
#[test]
fn two_others_going_before_a_rebuild_costs_only_the_wait_for_them() {
    let (mut cooperative, night) = begun();
    let members: Vec<_> = cooperative.next_checkpoint().1.into();
    cooperative.crash(members[..2].to_vec().into());
    fs::remove_dir_all(cooperative.dir(members[0])).unwrap();
    damage(&cooperative, members[1]);
    members[..2].iter().for_each(|&server| cooperative.start(server));
    cooperative.crash(members[2..4].to_vec().into());
    thread::sleep(Duration::from_secs(2));
    members[2..4].iter().for_each(|&server| cooperative.start(server));
    cooperative.check(&night, Servers::ALL);
}

/// The stand-bys come only at the end and bring nothing, so the run depends on what was rebuilt.
#[test]
fn an_empty_and_a_damaged_disk_are_rebuilt_and_then_two_others_can_go() {
    let (members, stand_bys) = ServerId::ALL.split_at(MEMBERS);
    let mut cooperative = Cooperative::new(members.to_vec().into(), SHORT);
    let night = Night::first(4 * FIRMS, Mode::Fixed);
    cooperative.close(&night);
    cooperative.next_checkpoint();
    cooperative.crash(members[..2].to_vec().into());
    fs::remove_dir_all(cooperative.dir(members[0])).unwrap();
    damage(&cooperative, members[1]);
    members[..2].iter().for_each(|&server| cooperative.start(server));
    let is_rebuilt = |&server: &ServerId| cooperative.runner(server).holds_all();
    cooperative.until(|| members[..2].iter().all(is_rebuilt).then_some(()));
    cooperative.crash(members[2..4].to_vec().into());
    stand_bys.iter().for_each(|&server| cooperative.start(server));
    cooperative.check(&night, cooperative.up());
}

#[test]
fn a_published_result_survives_the_loss_of_every_disk_in_turn() {
    let (mut cooperative, night) = (Cooperative::new(Servers::ALL, NEVER), Night::first(FIRMS, Mode::Fixed));
    cooperative.close(&night);
    cooperative.check(&night, Servers::ALL);
    for server in ServerId::ALL {
        cooperative.crash(only(server));
        match server.get() % 2 {
            0 => fs::remove_dir_all(cooperative.dir(server)).unwrap(),
            _ => damage(&cooperative, server),
        }
        cooperative.start(server);
        cooperative.check(&night, only(server));
        cooperative
            .until(|| cooperative.runner(server).audit(night.run).ok())
            .verify(&cooperative.charter)
            .unwrap();
    }
}

#[test]
fn a_member_that_cannot_write_is_left_out() {
    let (cooperative, night) = begun();
    let broken = cooperative.next_checkpoint().1.iter().next().unwrap();
    cooperative.until(|| fs::remove_dir_all(cooperative.dir(broken).join("drafts")).ok());
    let published = cooperative.check(&night, Servers::ALL.without(broken));
    assert_eq!(published.setbacks.aborts[0].complaint.accused, Some(broken));
}

/// Flips a bit in each of a server's files.
pub fn damage(cooperative: &Cooperative, server: ServerId) {
    for file in ["blobs", "keys"].into_iter().flat_map(|kind| cooperative.files(server, kind)) {
        let Ok(mut bytes) = fs::read(&file) else { continue };
        let middle = bytes.len() / 2;
        bytes.iter_mut().skip(middle).take(1).for_each(|byte| *byte ^= 1);
        fs::write(file, bytes).unwrap();
    }
}

/// Liars can keep a stand-by behind for a whole run, so it must not wait for a quiet moment to erase.
#[test]
fn a_stand_by_erases_a_checkpoint_before_it_fetches_the_next() {
    let (members, stand_by) = (ServerId::ALL[..MEMBERS].to_vec(), ServerId::ALL[MEMBERS]);
    let mut cooperative = Cooperative::new(members.into(), SHORT);
    let stop_after = |last| -> Option<Meddler> {
        Some(Box::new(move |_, _, _, entry| match entry.vote {
            Vote::Checkpoint { checkpoint, .. } => checkpoint.number <= last,
            _ => true,
        }))
    };
    let checkpoint = |cooperative: &Cooperative, number| {
        cooperative.until(|| cooperative.state().active()?.checkpoint.filter(|it| it.number == number))
    };
    let until_held = |cooperative: &Cooperative| {
        cooperative.until(|| cooperative.runner(stand_by).holds_all().then_some(()));
    };
    cooperative.log.lock().meddler = stop_after(1);
    cooperative.close(&Night::first(4 * FIRMS, Mode::Fixed));
    let first = checkpoint(&cooperative, 1).manifest.digest.to_string();
    cooperative.start(stand_by);
    until_held(&cooperative);

    cooperative.log.lock().meddler = stop_after(2);
    checkpoint(&cooperative, 2);
    until_held(&cooperative);
    assert!(!cooperative.files(stand_by, "blobs").iter().any(|file| file.ends_with(&first)));
}

/// Two attempts write different bits under one name, such as a table in another random order. A checkpoint with parts of
/// both would be wrong, and could leak. Each attempt has its own seeds, which tell its parts apart.
#[test]
fn no_part_of_a_checkpoint_that_never_counted_gets_into_a_later_one() {
    let five = Servers::committees().next().unwrap();
    let cooperative = Cooperative::new(five, SHORT);
    let me = ServerId::ALL[0];
    cooperative.log.lock().meddler = Some(Box::new(move |_, _, from, entry| {
        from == me || !matches!(entry.vote, Vote::Checkpoint { checkpoint, .. } if checkpoint.number == 2)
    }));
    cooperative.close(&Night::first(FIRMS, Mode::Fixed));
    let parts =
        |manifest| cooperative.runner(me).store().read_value::<CheckpointManifest>(manifest).unwrap().parts;
    let [lost, redone] = [(); 2].map(|()| {
        let second = cooperative.until(|| match &cooperative.state().active()?.stage {
            RunStage::Computing(attempt) => match attempt.attested.get(&me)? {
                Vote::Checkpoint { checkpoint, .. } if checkpoint.number == 2 => {
                    Some(parts(checkpoint.manifest))
                }
                _ => None,
            },
            _ => None,
        });
        let mut log = cooperative.log.lock();
        let complaint = log.state.active().unwrap().entry(Vote::Complain(RunFault::Overdue.by_someone()));
        Arc::make_mut(&mut log.state).apply(&cooperative.charter, me, &complaint);
        second
    });

    let first = parts(cooperative.state().active().unwrap().checkpoint.unwrap().manifest);
    let fresh = Vec::from_iter(redone.iter().filter(|part| first.iter().all(|it| it.blob != part.blob)));
    assert!(!fresh.is_empty() && fresh.iter().all(|part| lost.iter().all(|it| it.keys != part.keys)));
}
