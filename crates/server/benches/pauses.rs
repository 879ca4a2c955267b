//! For how long the state stands still, and so saves wait, at each step that bears on all firms.
//!
//!     cargo bench -p gridlock-server --bench pauses -- [FIRMS [NIGHTS]]
//!
//! Every firm sends a book each night.

use std::time::Instant;

use gridlock_consensus::log::Machine;
use gridlock_fixtures as fixtures;
use gridlock_protocol::{
    BookId, Digest, Enrolment, FirmId, Limits, Member, QUORUM, Schedule, ServerId, encode,
};
use gridlock_rules::run::{RunStage, Vote};
use gridlock_rules::state::{BOOKS_AN_ENTRY, Command, Sighting, Summary};
use gridlock_server::replica::Replica;

fn main() {
    let mut numbers = std::env::args().filter_map(|it| it.parse::<u64>().ok());
    let (firms, nights) = (numbers.next().unwrap_or(400_000), numbers.next().unwrap_or(35));
    let charter = fixtures::charter(Schedule::on_request(), Limits::default());
    let replica = Replica::new(&charter);
    let say = |author, command: &Command| replica.apply(author, &encode(command));
    let five_say = |command| ServerId::ALL[..QUORUM].iter().for_each(|&author| say(author, &command));
    let enrol = |members| say(ServerId::ALL[0], &Command::Enrol(fixtures::enrolment(&charter, members)));

    let (first, owner) = fixtures::firm(0, 0);
    let member =
        |number| Member::new(FirmId::new(format!("F{number}")).unwrap(), first.key, Member::EQUAL_SHARE);
    let members = Vec::from_iter((0..firms).map(member));
    members.chunks(Enrolment::MAX_MEMBERS).for_each(|members| enrol(members.into()));
    let model = Summary::of(fixtures::book(&charter, &owner, 1, None, 4).header(), 0);

    for night in 1..=nights {
        let timed = |step: &str, act: &dyn Fn()| {
            let began = Instant::now();
            act();
            if night == 1 || night == nights {
                println!("night {night}, {step}: {:.0?}", began.elapsed());
            }
            // A server does this aside.
            replica.unkept_point.update(Option::take);
        };
        let (run, accounts_for) = (replica.state.read().open_run(), replica.state.read().published());
        let book = |member: &Member| {
            let id = BookId(Digest::of("book", &(&member.id, night)).0);
            Summary { firm: member.id.tag(), id, sequence: night, accounts_for, made_for: None, ..model }
        };
        timed("all saves", &|| {
            for members in members.chunks(BOOKS_AN_ENTRY) {
                five_say(Command::Stored(members.iter().map(book).collect()));
                five_say(Command::Sighted(Sighting { completed: u64::MAX, at_ms: 0 }));
            }
        });
        assert_eq!(replica.state.read().books_in_open_run(), firms);
        say(ServerId::ALL[0], &Command::Close(fixtures::early_close(&charter, run)));
        timed("the close", &|| five_say(Command::Clock(0)));
        timed("the publication", &|| {
            let outcome = fixtures::outcome(run, Digest([0; 32]));
            for server in ServerId::ALL.into_iter().cycle() {
                let Some(active) = replica.state.read().runs().active().cloned() else { break };
                let vote = match active.stage {
                    RunStage::Selecting(_) => Vote::ready([0; 32]),
                    RunStage::Computing(_) => Vote::Finish(outcome.clone()),
                    RunStage::Releasing(_) => fixtures::release(&charter, server, &outcome),
                };
                say(server, &Command::Run(active.entry(vote)));
            }
        });
        if night == 1 || night == nights {
            let member = &members[night as usize];
            timed("a suspension", &|| enrol(vec![member.with_suspension(true)]));
            assert!(replica.state.read().firm(member.id.tag()).unwrap().member.is_suspended);
            enrol(vec![member.with_suspension(true).with_suspension(false)]);
            let snapshot = std::cell::OnceCell::new();
            timed("a snapshot of the log", &|| _ = snapshot.set(replica.snapshot()));
        }
    }
    println!("the state has {} MB", replica.snapshot().len() / 1_000_000);
}
