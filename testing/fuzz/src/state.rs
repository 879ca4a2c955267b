//! The replicated state. A panic here would stop all seven servers at the same entry, and again at every start.

use gridlock_consensus::log::{BlockId, Machine};
use gridlock_fixtures as fixtures;
use gridlock_protocol::*;
use gridlock_rules::run::*;
use gridlock_rules::state::{Command, Sighting, State, Summary};
use gridlock_server::replica::Replica;

use crate::messages::{COOPERATIVE, round_trip};
use crate::{Target, records};

const LIARS: [ServerId; 2] = [ServerId::ALL[0], ServerId::ALL[1]];
const HOUR_MS: i64 = 3_600_000;
const MAX_RECORDS: usize = 64;

/// The kinds of record. The first three are a liar's, and the others are what the honest servers do.
const RAW: u8 = 0;
const VOTE: u8 = 2;
const RESTART: u8 = 4;
const STORE: u8 = 5;
const PASS_TIME: u8 = 6;
const GET_READY: u8 = 7;
const CHECKPOINT: u8 = 8;
const FINISH: u8 = 9;
const RELEASE: u8 = 10;
const OPERATORS: u8 = 11;
const KINDS: u8 = 12;
const AS_FORMERLY: u8 = 1;

/// Two liars log any bytes, between the steps of five honest servers.
pub const COMMANDS: Target =
    Target { name: "commands", seeds: histories, run: |input| drop(play(input)), memory: (4, 200) };

/// A snapshot is checked by its hash, so any that is read was written by this code. It must only be read safely.
pub const SNAPSHOT: Target = Target {
    name: "snapshot",
    seeds: || {
        let mut snapshots = std::collections::BTreeSet::new();
        for history in histories() {
            let steps = Vec::from_iter(records::split(&history).map(|(kind, bytes)| (kind, bytes.to_vec())));
            let after = |taken| play(&records::join(steps[..taken].to_vec())).replica.snapshot().to_vec();
            snapshots.extend((1..=steps.len()).map(after));
        }
        snapshots.into_iter().collect()
    },
    run: |input| _ = decode::<State>(input).inspect(round_trip),
    memory: (4, 400),
};

fn histories() -> Vec<Vec<u8>> {
    let (charter, [liar, _]) = (&*COOPERATIVE, LIARS);
    let outcome = fixtures::outcome(RunId::FIRST, Digest([0; 32]));
    let book = Summary::of(crate::messages::book().header(), 0);
    let commands = [
        Command::Stored(vec![book]),
        Command::Clock(1 << 40),
        Command::Close(fixtures::early_close(charter, RunId::FIRST)),
    ];
    let votes = [
        Vote::ready([0; 32]),
        Vote::Far(Servers::of([liar])),
        Vote::Complain(RunFault::Silent.by(liar)),
        checkpoint(1, 9),
        fixtures::release(charter, liar, &outcome),
        Vote::Finish(outcome),
        Vote::RoundTrips(gridlock_protocol::VariantSince([u32::MAX; 7])),
        Vote::Lot(gridlock_protocol::VariantSince(gridlock_rules::run::Lot::of(Default::default()))),
    ];
    let lies = commands.iter().map(|it| (RAW, encode(it))).chain(votes.iter().map(|it| (VOTE, encode(it))));
    let night = [STORE, PASS_TIME, PASS_TIME, GET_READY, CHECKPOINT, CHECKPOINT, FINISH, RELEASE];
    let night = night.map(|kind| (kind, vec![if kind == PASS_TIME { 24 } else { 0 }]));
    let history = |(lie, at): ((u8, Vec<u8>), usize)| {
        let operators = (OPERATORS, vec![at as u8]);
        records::join([&night[..], &[operators], &night[..at % 8], &[lie], &night[at % 8..]].concat())
    };
    let upgraded = records::join([&night[..3], &[(GET_READY, vec![AS_FORMERLY])], &night[3..]].concat());
    lies.zip([0, 1, 2, 3, 11, 4, 5, 7, 6, 3]).map(history).chain([upgraded]).collect()
}

fn checkpoint(number: u32, seconds: u8) -> Vote {
    let work = Work { bytes: 1 << 30, layers: 1000, processor_ms: 1000 };
    let timing = Timing {
        took_ms: 1000 * u32::from(seconds),
        scheduled_ms: 30_000,
        work,
        night_s: 100,
        estimate: work,
        ..Timing::default()
    };
    let checkpoint = Checkpoint { number, manifest: BlobRef::of(&[]), progress_ppm: number.min(9) * 100_000 };
    Vote::Checkpoint { checkpoint, timing }
}

struct History {
    replica: Replica,
    now_ms: i64,
}

fn play(input: &[u8]) -> History {
    static FOUNDED: std::sync::LazyLock<Vec<u8>> = std::sync::LazyLock::new(|| {
        let members = (0..2).map(|firm| fixtures::firm(firm, 0).0).collect();
        let replica = Replica::new(&COOPERATIVE);
        replica.apply(LIARS[0], &encode(&Command::Enrol(fixtures::enrolment(&COOPERATIVE, members))));
        replica.snapshot().to_vec()
    });
    let mut history = History { replica: Replica::new(&COOPERATIVE), now_ms: 500_000 * HOUR_MS };
    history.replica.restore(&FOUNDED).unwrap();
    for (kind, bytes) in records::split(input).take(MAX_RECORDS) {
        let before = history.replica.runs.read().clone();
        history.act(kind % KINDS, bytes);
        history
            .replica
            .end_block(BlockId { view: 1, digest: Digest([0; 32]) })
            .expect("liars cannot halt a server");
        history.inspect(&before);
    }
    assert!(decode::<State>(&history.replica.snapshot()).unwrap() == *history.replica.state.read());
    history
}

impl History {
    fn act(&mut self, kind: u8, bytes: &[u8]) {
        let (charter, state) = (self.replica.charter.read().clone(), self.replica.state.read().clone());
        let (liar, choice) = (LIARS[usize::from(kind % 2)], bytes.first().copied().unwrap_or(0));
        // The bytes after the choice say which servers stay silent.
        let is_heard = |server: &ServerId| !bytes.iter().skip(1).any(|&it| it == server.get());
        let all = || ServerId::ALL.into_iter().filter(is_heard);
        let replica = &self.replica;
        let say = |server, command: Command| replica.apply(server, &encode(&command));
        let active = state.runs().active();
        let vote = |server, vote| {
            active.into_iter().for_each(|it| say(server, Command::Run(it.entry(Vote::clone(&vote)))))
        };
        let outcome = fixtures::outcome(active.map_or(RunId::FIRST, |it| it.run), Digest([0; 32]));
        match kind {
            RAW..VOTE => replica.apply(liar, bytes),
            VOTE..RESTART => decode(bytes).into_iter().for_each(|it| vote(liar, it)),
            RESTART => replica.readmit(ServerId::ALL[usize::from(choice) % SERVERS]),
            STORE => {
                let book = next_book(&charter, &state, choice);
                all().for_each(|server| say(server, Command::Stored(vec![book])));
                let sighting = Sighting { completed: u64::MAX, at_ms: self.now_ms };
                all().for_each(|server| say(server, Command::Sighted(sighting)));
            }
            PASS_TIME => {
                self.now_ms += HOUR_MS * i64::from(choice);
                all().for_each(|server| say(server, Command::Clock(self.now_ms)));
            }
            // As in a log that release f74d5809 stored.
            GET_READY if choice == AS_FORMERLY => {
                for it in [Vote::FormerReady([choice; 32]), Vote::FormerProceed] {
                    all().for_each(|server| vote(server, it.clone()));
                }
            }
            GET_READY => {
                for it in [Vote::ready([choice; 32]), Vote::Proceed, Vote::Present] {
                    all().for_each(|server| vote(server, it.clone()));
                }
            }
            CHECKPOINT => {
                let number = active.map_or(1, ActiveRun::next_checkpoint);
                all().for_each(|server| vote(server, checkpoint(number, choice)));
            }
            FINISH => all().for_each(|server| vote(server, Vote::Finish(outcome.clone()))),
            RELEASE => all().for_each(|server| vote(server, fixtures::release(&charter, server, &outcome))),
            _ => say(liar, wish_of_the_operators(&charter, &state, choice)),
        }
    }

    /// Asks all that a server asks of its state, and checks that no result has changed.
    fn inspect(&self, before: &RunState) {
        let (charter, state) = (self.replica.charter.read().clone(), self.replica.state.read());
        let (runs, work) = (state.runs(), Work { bytes: 1 << 30, layers: 1000, processor_ms: 1000 });
        for (run, published) in runs.published() {
            assert!(before.published().get(run).is_none_or(|earlier| earlier == published));
            assert!(state.nights().iter().any(|night| night.run == *run));
        }
        if let Some(active) = runs.active() {
            state.roster(&charter, active.run).unwrap();
        }
        state.firms().values().for_each(|firm| _ = (state.statements_of(firm), state.books_in_use(firm)));
        _ = (runs.worth_keeping(LIARS[0]), runs.suspects(), state.is_refresh_due(&charter));
        runs.timetable(work).time_for_part(work, false, 0, LinkSpeed::default());
        runs.forecast(work, work.layers, LinkSpeed::default(), 8, 1);
    }
}

fn next_book(charter: &Charter, state: &State, choice: u8) -> Summary {
    static BLANK: std::sync::LazyLock<Summary> =
        std::sync::LazyLock::new(|| Summary::of(crate::messages::book().header(), 0));
    let (&tag, firm) = state.firms().iter().nth((choice % 2).into()).unwrap();
    let (sequence, behind) = (firm.sequence + 1, u64::from(choice / 2 % 4));
    Summary {
        firm: tag,
        id: BookId(Digest::of("book", &(tag, sequence)).0),
        generation: firm.generation,
        epoch: charter.epoch(),
        sequence,
        accounts_for: state.published().filter(|run| run.0 > behind).map(|run| RunId(run.0 - behind)),
        ..*BLANK
    }
}

fn wish_of_the_operators(charter: &Charter, state: &State, choice: u8) -> Command {
    let (five, runs) = (&ServerId::ALL[..QUORUM], 1 + u32::from(choice / 8));
    let member = &state.firms().values().next().unwrap().member;
    match choice % 8 {
        0 => Command::Close(fixtures::early_close(charter, state.open_run())),
        1 => Command::Abandon(fixtures::abandonment(charter, RunId(runs.into()))),
        2 => Command::Refresh(fixtures::endorsed(charter, Refresh { after: state.runs().refreshed() }, five)),
        3 => Command::Enrol(fixtures::enrolment(charter, vec![member.with_suspension(!member.is_suspended)])),
        4 => Command::Enrol(fixtures::enrolment(charter, vec![member.successor(member.key, runs)])),
        5 => Command::Amend(fixtures::amendment(charter, |it| it.limits.book_expiry_runs = runs).into()),
        6 => Command::Amend(
            fixtures::amendment(charter, |it| it.limits.statement_retention_runs = runs).into(),
        ),
        _ => Command::Amend(fixtures::amendment(charter, |it| it.schedule.nightly = None).into()),
    }
}
