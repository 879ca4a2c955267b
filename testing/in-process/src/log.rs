//! The real replicated state, with the entries that seven honest servers would agree on.

use gridlock_book::{Day, FirmTag};
use gridlock_fixtures as fixtures;
use gridlock_protocol::{Admission, Charter, Digest, Member, QUORUM, Refusal, RunId, ServerId, day_of};
use gridlock_rules::{
    run::{RunStage, Vote},
    state::{Command, Sighting, State, Summary},
};
use jiff::Timestamp;

#[derive(Clone)]
pub struct Log {
    pub charter: Charter,
    pub state: State,
    /// The state before the last close, and what has been said since.
    before_close: State,
    since_close: Vec<(ServerId, Command)>,
}

impl Log {
    pub fn new(charter: Charter) -> Self {
        Self { charter, state: State::default(), before_close: State::default(), since_close: Vec::new() }
    }

    /// As the operators would restore it, who have `charter` by now.
    pub fn restored(&self, charter: &Charter, first_run: RunId) -> Self {
        let charter =
            fixtures::restored(charter, self.state.published().expect("no run is published"), first_run);
        Self { state: self.state.clone().restored(&charter).unwrap(), ..Self::new(charter) }
    }

    pub fn day_at(&self, time: Timestamp) -> Day {
        day_of(self.charter.terms().schedule.date_at(time))
    }

    pub fn enrol(&mut self, member: Member) {
        assert!(self.state.would_enrol(&self.charter, &member));
        self.all_say(Command::Enrol(fixtures::enrolment(&self.charter, vec![member])));
    }

    pub fn change_member(&mut self, firm: FirmTag, change: impl FnOnce(&Member) -> Member) {
        self.enrol(change(&self.state.firm(firm).unwrap().member));
    }

    /// Notes that a server has stored a book, and says where that stands.
    pub fn store(
        &mut self,
        server: ServerId,
        book: Summary,
        now: Timestamp,
    ) -> Result<Option<Admission>, Refusal> {
        self.say(server, Command::Stored(vec![book]));
        if let Some(completed) = self.state.undated().completed() {
            self.all_say(Command::Sighted(Sighting { completed, at_ms: now.as_millisecond() }));
        }
        self.state.verdict(&self.charter, &book)
    }

    pub fn close(&mut self, now: Timestamp) {
        let run = self.state.open_run();
        self.before_close = self.state.clone();
        self.all_say(Command::Close(fixtures::early_close(&self.charter, run)));
        ServerId::ALL[..QUORUM]
            .iter()
            .for_each(|&server| self.say(server, Command::Clock(now.as_millisecond())));
        assert_eq!(self.state.open_run(), run.next());
        self.since_close.clear();
    }

    pub fn undo_close(&mut self) {
        self.state = self.before_close.clone();
        std::mem::take(&mut self.since_close)
            .into_iter()
            .for_each(|(server, command)| self.say(server, command));
    }

    pub fn run_in_progress(&self) -> RunId {
        self.state.runs().active().expect("no run is closed").run
    }

    pub fn abandon(&mut self) {
        let run = self.run_in_progress();
        self.all_say(Command::Abandon(fixtures::abandonment(&self.charter, run)));
        assert!(self.state.abandoned().contains(&run));
    }

    /// Takes the run in progress through all its stages. The state is not told the true result, which it never reads.
    pub fn publish(&mut self) {
        let run = self.run_in_progress();
        let mut outcome = fixtures::outcome(run, Digest([0; 32]));
        outcome.refresh = self.state.roster(&self.charter, run).unwrap().to_refresh.map(|_| outcome.manifest);
        for server in ServerId::ALL.into_iter().cycle().take(100) {
            let Some(active) = self.state.runs().active().filter(|active| active.run == run) else { break };
            let vote = match active.stage {
                RunStage::Selecting(_) => Vote::ready([0; 32]),
                RunStage::Computing(_) => Vote::Finish(outcome.clone()),
                RunStage::Releasing(_) => fixtures::release(&self.charter, server, &outcome),
            };
            self.say(server, Command::Run(active.entry(vote)));
        }
        assert_eq!(self.state.published(), Some(run));
    }

    fn all_say(&mut self, command: Command) {
        ServerId::ALL.into_iter().for_each(|server| self.say(server, command.clone()));
    }

    fn say(&mut self, server: ServerId, command: Command) {
        self.state.apply(&self.charter, server, command.clone());
        self.since_close.push((server, command));
    }
}
