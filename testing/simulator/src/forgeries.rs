//! A test in which a lying leader puts entries into its blocks in other servers' names.

use bytes::Bytes;
use gridlock_protocol::{Charter, Schedule, ServerId, encode};

use super::simulate;
use gridlock_consensus::log::entry::{Cursor, Entry, Incarnation};
use gridlock_consensus::log::{Gossip, Log};
use gridlock_fixtures::{self as fixtures, operator_key};

/// Enough for each of the seven to lead twice.
const BLOCKS_A_TRIAL: u64 = 14;

/// The entry that the log expects next from `author`, under `signer`'s signature.
fn next_entry(log: &Log, author: ServerId, signer: ServerId) -> Entry {
    let Cursor { incarnation, next } = log.progress.position.read().cursors.of(author);
    Entry::new(
        &log.env.charter,
        &operator_key(signer),
        author,
        incarnation,
        next,
        Bytes::from_static(b"words"),
    )
}

/// Entries that would be applied as `victim`'s, but for their signatures. Most reuse one that it did make.
fn forgeries(log: &Log, victim: ServerId) -> Vec<(&'static str, Entry)> {
    let Entry { incarnation, index, payload, .. } = next_entry(log, victim, victim);
    let next_incarnation = Incarnation { number: incarnation.number + 1, ..incarnation };
    let other_charter = fixtures::charter(Schedule::on_request(), *log.env.charter.limits());
    let moved = |charter: &Charter, signed_incarnation, signed_index, signed_payload: &Bytes| {
        let key = operator_key(victim);
        let mut entry =
            Entry::new(charter, &key, victim, signed_incarnation, signed_index, signed_payload.clone());
        (entry.incarnation, entry.index, entry.payload) = (incarnation, index, payload.clone());
        entry
    };
    vec![
        ("the leader's own key", next_entry(log, victim, log.env.me)),
        (
            "a restart",
            Entry::new(
                &log.env.charter,
                &operator_key(log.env.me),
                victim,
                next_incarnation,
                0,
                Bytes::new(),
            ),
        ),
        ("other words", moved(&log.env.charter, incarnation, index, &Bytes::new())),
        ("another index", moved(&log.env.charter, incarnation, index + 1, &payload)),
        ("another incarnation", moved(&log.env.charter, next_incarnation, index, &payload)),
        ("another cooperative", moved(&other_charter, incarnation, index, &payload)),
    ]
}

/// The victims are down, so any entry of theirs that is applied came from the liar. Each forgery has a
/// genuine entry beside it, before or after.
#[test]
fn a_leader_cannot_speak_for_another_server() {
    simulate(1, 0, async |world| {
        let [liar, first, second, honest @ ..] = ServerId::ALL;
        let node = |server| world.api(server).unwrap().node;
        let log = |server| node(server).core.log.clone();
        let pass_blocks = async || {
            let (log, height) = (log(honest[0]), log(honest[0]).height());
            let grown = log.progress.position.when(|position| position.height >= height + BLOCKS_A_TRIAL);
            let limit = std::time::Duration::from_secs(600);
            log.env.platform.within(limit, grown).await.expect("the log goes on");
        };
        world.start_all();
        for server in ServerId::ALL {
            while world.api(server).is_none() {
                commonware_runtime::reschedule().await;
            }
            log(server).readmitted().await;
        }
        [first, second].into_iter().for_each(|server| world.crash(server));
        pass_blocks().await;

        let leader = log(liar);
        let cursors = |author| honest.map(|server| log(server).progress.position.read().cursors.of(author));
        let propose = |entries: [Entry; 2]| {
            leader.mempool.pending.update(|mempool| {
                *mempool = Default::default();
                entries.into_iter().for_each(|entry| mempool.insert(entry));
            });
        };
        for (victim, other) in [(first, second), (second, first)] {
            for (what, forgery) in forgeries(&leader, victim) {
                let before = cursors(victim);
                let gossip = encode(&Gossip::Entry(forgery.clone()));
                honest.into_iter().for_each(|server| node(server).hear(liar, &gossip));
                propose([forgery, next_entry(&leader, other, other)]);
                pass_blocks().await;
                assert_eq!(cursors(victim), before, "a forgery was applied: {what}");
            }
        }

        let before = cursors(first);
        propose([first, second].map(|author| next_entry(&leader, author, author)));
        pass_blocks().await;
        assert_ne!(cursors(first), before, "the liar's blocks never count, so this shows nothing");
    });
}
