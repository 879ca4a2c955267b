//! Which files the firm's books have taken.
//!
//! Any later sending may save or reject files that are in the queue. So what is to be kept of them goes with their
//! change as a [note](gridlock_client::Firm::attach_note), and is stored only once that is saved.

use anyhow::Result;
use gridlock_bookkeeping::{Import, OutsideBill, Statement};
use gridlock_client::rules::{Change, Extent, Files, Sender};
use gridlock_client::{Error, Sent};
use gridlock_protocol::{Digest, Receipt, RunId};
use serde::{Deserialize, Serialize};

use crate::ledger_ids::{self, Exported};
use crate::payees;
use crate::reading::Given;
use crate::report;
use crate::session::Session;
use crate::watched::Done;

const FILE: &str = "taken.json";

/// Of the files that are saved or in the queue.
#[derive(Default, Serialize, Deserialize)]
pub struct Taken {
    /// When `watch` gave its last ones.
    pub watched_ms: Option<u64>,
    /// The [fingerprint](Given::fingerprint) of the whole files that a person has sent since.
    pub by_hand: Option<Digest>,
    /// A sentence for each of the last exports that was left out for a newer one.
    pub left_out: Vec<String>,
    /// The fingerprint that the watched files had when a person has since sent or added any.
    #[serde(default)]
    watched_then: Option<Digest>,
    /// When that was.
    #[serde(default)]
    pub by_hand_ms: Option<u64>,
    /// The extent and the time of a person's later files, of which nothing was taken. In a note, those that it makes good.
    #[serde(default)]
    pub refused: Option<(Extent, u64)>,
    /// Their bills that are in no book.
    #[serde(default)]
    pub outside: Vec<OutsideBill>,
}

#[derive(Serialize, Deserialize)]
struct Note {
    taken: Taken,
    ids: Exported,
}

impl Session {
    /// `files` are made from `given` and `import`.
    pub fn enqueue_files(&self, files: Files, given: &Given, import: &Import) -> Result<()> {
        let left_out = report::describe_superseded(&files);
        let watched_then = || Some(self.watched(&Done::of(&self.firm).ok()?).read().ok()??.fingerprint());
        let taken = match (files.sender, files.extent) {
            (Sender::Watch, _) => Taken { watched_ms: Some(files.given.ms), left_out, ..Taken::default() },
            (Sender::Person, Extent::Addition) => Taken { watched_then: watched_then(), ..Taken::default() },
            (Sender::Person, _) => Taken {
                by_hand: Some(given.fingerprint()),
                left_out,
                watched_then: watched_then(),
                ..Taken::default()
            },
        };
        let taken = Taken {
            refused: self.stored().refused,
            outside: if files.can_only_close() { self.taken().outside } else { import.outside.clone() },
            by_hand_ms: (files.sender == Sender::Person).then_some(files.given.ms),
            ..taken
        };
        let ids = Exported::of(&self.firm, self.notes().into_iter().map(|note| note.ids), &files, import);
        // No account number is worth a book that is not sent.
        payees::store(&self.firm, files.extent, import).ok();
        self.firm.enqueue(Change::Files(files))?;
        Ok(self.firm.attach_note(&Note { taken, ids })?)
    }

    /// For files that are not put in the queue. They count as unsent until others are.
    pub fn note_refused(&self, extent: Extent) -> Result<()> {
        let taken = self.stored();
        let refused = Some((
            taken.refused.map(|it| it.0).filter(|&it| it == Extent::Whole).unwrap_or(extent),
            self.firm.now().ms,
        ));
        Ok(self.firm.write_json(FILE, &Taken { refused, ..taken })?)
    }

    /// For when all invoices have been withdrawn, so that no file could take out more.
    pub fn forget_refused(&self) -> Result<()> {
        Ok(self.firm.write_json(FILE, &Taken { refused: None, ..self.stored() })?)
    }

    /// Sends the queue.
    pub async fn save(&self, show: impl FnMut(&Receipt)) -> Result<Sent, Error> {
        let sent = self.firm.send_and_report(show).await;
        // A note counts as long as it is there, and the next sending tries again.
        self.store_notes().ok();
        self.note_what_is_fetched();
        sent
    }

    pub fn taken(&self) -> Taken {
        self.notes().into_iter().map(|note| note.taken).fold(self.stored(), Taken::followed_by)
    }

    /// Whether the watched files differ from those that were last taken whole.
    pub fn has_unsent_files(&self) -> bool {
        // `watch` sends nothing while its file is damaged.
        let Ok(done) = Done::of(&self.firm) else { return true };
        let taken = self.taken();
        let is_replaced = taken.by_hand.is_some() && self.inbox(&done).is_empty();
        let is_whole = !done.is_sent_in_part && !taken.has_rejected(&done);
        let paths = self.watched(&done);
        match paths.read() {
            _ if taken.refused.is_some() => true,
            Ok(Some(given)) if taken.was_before(&given) => true,
            _ if is_replaced => false,
            Ok(None) => false,
            Ok(Some(given)) if given.sources.is_empty() && taken.by_hand.is_some() => false,
            Ok(Some(_))
                if done.has_another_stamp_than(&paths) && self.firm.is_from_elsewhere().unwrap_or(true) =>
            {
                true
            }
            Ok(Some(given)) => !given.has_fingerprint(taken.by_hand.or(done.sent.filter(|_| is_whole))),
            Err(_) => true,
        }
    }

    /// A [statement](Self::statement) with the ledger's ids.
    pub fn statement_to_book(&self, run: RunId) -> Result<Statement> {
        let unstored = self.notes().into_iter().map(|note| note.ids);
        Ok(ledger_ids::add_to(self.statement(run)?, &self.firm, unstored))
    }

    fn store_notes(&self) -> Result<(), Error> {
        self.firm.take_notes(|Note { taken, ids }| {
            ledger_ids::store(&self.firm, ids)?;
            self.firm.write_json(FILE, &self.stored().followed_by(taken))
        })
    }

    /// A damaged file must keep no book and no statement back.
    fn notes(&self) -> Vec<Note> {
        self.firm.notes().unwrap_or_default()
    }

    fn stored(&self) -> Taken {
        self.firm.read_json(FILE).ok().flatten().unwrap_or_default()
    }
}

impl Taken {
    /// Whether any sending has rejected the files that `watch` last put in the queue.
    pub fn has_rejected(&self, done: &Done) -> bool {
        done.given_ms.is_some() && done.given_ms != self.watched_ms
    }

    /// Whether the watched files have changed since a person's sending, if only back to what `watch` has sent.
    pub fn was_before(&self, watched: &Given) -> bool {
        self.watched_then.is_some() && !watched.has_fingerprint(self.watched_then)
    }

    fn followed_by(self, next: Self) -> Self {
        let is_an_addition = next.watched_ms.is_none() && next.by_hand.is_none();
        let refused =
            self.refused.filter(|it| Some(*it) != next.refused || (is_an_addition && it.0 == Extent::Whole));
        if is_an_addition {
            let outside = [self.outside, next.outside].concat();
            return Self {
                watched_then: next.watched_then,
                by_hand_ms: next.by_hand_ms,
                refused,
                outside,
                ..self
            };
        }
        Self { watched_ms: next.watched_ms.or(self.watched_ms), refused, ..next }
    }
}
