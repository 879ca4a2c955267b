//! A history, indexed.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{bail, ensure};
use gridlock_protocol::{ScheduleMode, ServerId};

use crate::history::{Answer, Asked, Book, Event, Firm, Run, Setting, Statement, What};

pub(super) struct Facts<'a> {
    pub events: &'a [Event],
    pub setting: &'a Setting,
    pub books: BTreeMap<(Firm, u64), Written<'a>>,
    /// In the order in which they ended.
    pub exchanges: Vec<Exchange<'a>>,
    pub closes: BTreeMap<Run, Close>,
    /// The first statement seen of each firm in each run.
    pub results: BTreeMap<Run, BTreeMap<Firm, &'a Statement>>,
    /// When each run's first statement was in a client's hands.
    pub first_seen_ms: BTreeMap<Run, u64>,
    pub calm_ms: Option<u64>,
}

pub(super) struct Written<'a> {
    pub book: &'a Book,
    pub at_ms: u64,
    /// The run that the first honest receipt named.
    pub admitted_for: Option<Run>,
    /// When the library called it saved.
    pub saved_ms: Option<u64>,
}

pub(super) struct Close {
    pub asked_ms: u64,
    pub done_ms: u64,
    pub mode: ScheduleMode,
}

#[derive(Clone, Copy)]
pub(super) struct Exchange<'a> {
    pub from_ms: u64,
    pub to_ms: u64,
    pub server: ServerId,
    pub is_honest: bool,
    pub asker: Option<Firm>,
    pub asked: Asked,
    pub answer: &'a Answer,
}

impl Exchange<'_> {
    /// Whether it is a firm's request for what is its own.
    pub fn is_rightful(&self) -> bool {
        match self.asked {
            Asked::Save { firm, .. }
            | Asked::Account { firm }
            | Asked::Book { firm, .. }
            | Asked::Members { firm }
            | Asked::Attestation { firm, .. }
            | Asked::Statement { firm, .. } => self.asker == Some(firm),
            Asked::Status | Asked::Enrol | Asked::Close { .. } | Asked::Audit { .. } => self.asker.is_none(),
        }
    }
}

impl fmt::Display for Exchange<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { from_ms, server, asker, asked, answer, .. } = self;
        let answer = format!("{answer:?}");
        write!(f, "at {from_ms}, {asker:?} asked server {server} {asked:?} and got {answer:.300}")
    }
}

impl<'a> Facts<'a> {
    pub fn gather(events: &'a [Event]) -> anyhow::Result<Self> {
        let Some(What::Began(setting)) = events.first().map(|event| &event.what) else {
            bail!("a history starts with its setting");
        };
        let mut facts = Self {
            events,
            setting,
            books: BTreeMap::new(),
            exchanges: Vec::new(),
            closes: BTreeMap::new(),
            results: BTreeMap::new(),
            first_seen_ms: BTreeMap::new(),
            calm_ms: None,
        };
        for &Event { from_ms, to_ms, ref what } in events {
            match *what {
                What::Wrote(ref book) => {
                    let written = Written { book, at_ms: from_ms, admitted_for: None, saved_ms: None };
                    facts.books.insert((book.firm, book.sequence), written);
                }
                What::Answered { server, asker, asked, ref answer } => {
                    let is_honest = !setting.liars.contains(&server);
                    facts.hear(Exchange { from_ms, to_ms, server, is_honest, asker, asked, answer })?;
                }
                What::Saved { firm, sequence, .. } => facts.written(firm, sequence)?.saved_ms = Some(to_ms),
                What::Closed { run, mode } => {
                    facts.closes.insert(run, Close { asked_ms: from_ms, done_ms: to_ms, mode });
                }
                What::Calm => facts.calm_ms = Some(to_ms),
                _ => {}
            }
        }
        facts.exchanges.sort_by_key(|exchange| exchange.to_ms);
        Ok(facts)
    }

    fn hear(&mut self, exchange: Exchange<'a>) -> anyhow::Result<()> {
        match (exchange.asked, exchange.answer) {
            (Asked::Save { firm, sequence }, answer) => {
                let written = self.written(firm, sequence)?;
                if let (&Answer::Receipt { run }, true) = (answer, exchange.is_honest) {
                    written.admitted_for.get_or_insert(run);
                }
            }
            (_, Answer::Statement(statement)) => {
                let items = self.written(statement.firm, statement.sequence)?.book.items.len();
                ensure!(statement.lines.len() == items, "a statement does not fit its book: {exchange}");
                self.results.entry(statement.run).or_default().entry(statement.firm).or_insert(statement);
                let first = self.first_seen_ms.entry(statement.run).or_insert(exchange.to_ms);
                *first = exchange.to_ms.min(*first);
            }
            _ => {}
        }
        self.exchanges.push(exchange);
        Ok(())
    }

    fn written(&mut self, firm: Firm, sequence: u64) -> anyhow::Result<&mut Written<'a>> {
        let missing = || anyhow::anyhow!("the history lacks book {sequence} of firm {firm}");
        self.books.get_mut(&(firm, sequence)).ok_or_else(missing)
    }

    /// Honest servers' answers to rightful requests.
    pub fn honest(&self) -> impl Iterator<Item = &Exchange<'a>> {
        self.exchanges.iter().filter(|exchange| exchange.is_honest && exchange.is_rightful())
    }

    /// A firm's books, oldest first.
    pub fn books_of(&self, firm: Firm) -> impl DoubleEndedIterator<Item = &Written<'a>> {
        self.books.range((firm, 0)..=(firm, u64::MAX)).map(|(_, written)| written)
    }

    /// The sequence number of the firm's newest book that was saved before then, or 0.
    pub fn saved_before(&self, firm: Firm, ms: u64) -> u64 {
        let is_saved = |written: &&Written| written.saved_ms.is_some_and(|saved_ms| saved_ms < ms);
        self.books_of(firm).rfind(is_saved).map_or(0, |written| written.book.sequence)
    }

    pub fn statement(&self, run: Run, firm: Firm) -> Option<&'a Statement> {
        self.results.get(&run)?.get(&firm).copied()
    }

    pub fn book_of(&self, statement: &Statement) -> &Written<'a> {
        &self.books[&(statement.firm, statement.sequence)]
    }

    /// The last run that operators had asked to close by then, or 0.
    pub fn latest_run_by(&self, ms: u64) -> Run {
        self.closes.iter().rfind(|(_, close)| close.asked_ms <= ms).map_or(0, |(&run, _)| run)
    }

    /// Whether a book admitted for one run is too old for another.
    pub fn has_expired(&self, admitted_for: Run, run: Run) -> bool {
        run >= admitted_for + u64::from(self.setting.limits.book_expiry_runs)
    }

    pub fn is_calm_at(&self, ms: u64) -> bool {
        self.calm_ms.is_some_and(|calm_ms| ms >= calm_ms)
    }

    /// The runs of which every firm has fetched its part, or learned that it has none.
    pub fn whole_runs(&self) -> Vec<Run> {
        let mut fetchers = BTreeMap::<Run, std::collections::BTreeSet<Firm>>::new();
        for event in self.events {
            if let What::Fetched { firm, run, .. } = event.what {
                fetchers.entry(run).or_default().insert(firm);
            }
        }
        fetchers.retain(|_, firms| firms.len() == self.setting.firms.len());
        fetchers.into_keys().collect()
    }
}
