//! What lying servers do, besides running as twins that vote and propose differently to each half.

use std::sync::Arc;

use bytes::Bytes;
use gridlock_protocol::{Abandonment, EarlyClose, Enrolment, ScheduleMode, decode, encode};

use super::Rng;
use super::world::World;
use gridlock_consensus::log::{self, Gossip};
use gridlock_consensus::peers::Query;
use gridlock_fixtures as fixtures;
use gridlock_rules::state::{Command, Summary};
use gridlock_server::node::Node;

/// The garbler: bad votes, bad blocks, bad snapshots, bad books and bad seeds.
pub fn maybe_garble(rng: &Rng, message: Bytes) -> Bytes {
    if rng.one_in(8) { rng.garble(&message) } else { message }
}

/// The accomplice of an old disk: it has never seen a rollback counter.
pub fn hide_counter(query: &[u8], answer: Bytes) -> Bytes {
    let Ok(Query::Log(log::Query::Report)) = decode(query) else { return answer };
    encode(&log::Report { your_counter: None, ..decode(&answer).unwrap() }).into()
}

/// The censor: as a leader it has heard of no entry from an odd-numbered server.
pub fn censors(message: &[u8]) -> bool {
    matches!(decode(message), Ok(Gossip::Entry(entry)) if entry.author.get() % 2 == 1)
}

/// The forger: books that nobody holds, a stolen enrolment, an early close, an abandonment and a false time.
pub async fn make_false_commands(world: Arc<World>, node: Node) {
    let (charter, rng) = (&world.charter, &world.rng);
    let (stolen, _) = fixtures::firm(0, u8::MAX);
    loop {
        rng.pause(200..1500).await;
        let run = node.core.replica.state.read().open_run();
        let command = match rng.below(4) {
            0 => {
                let phantom = fixtures::book(charter, &fixtures::firm(0, 0).1, 1000, None, 4);
                Command::Stored(vec![Summary::of(phantom.header(), 0)])
            }
            1 => Command::Enrol(fixtures::endorsed(
                charter,
                Enrolment { last_run: fixtures::LAST_RUN, members: vec![stolen.clone()] },
                &world.liars,
            )),
            2 => {
                let close = EarlyClose { run, mode: ScheduleMode::UntilOptimal };
                Command::Close(fixtures::endorsed(charter, close, &world.liars))
            }
            _ => Command::Clock(rng.pick(&[i64::MIN, 0, i64::MAX])),
        };
        node.core.submit(&command);
        let active = node.core.replica.runs.read().active().map(|active| active.run);
        if let Some(run) = active.filter(|_| rng.one_in(8)) {
            node.core.submit(&Command::Abandon(fixtures::endorsed(
                charter,
                Abandonment { run },
                &world.liars,
            )));
        }
    }
}
