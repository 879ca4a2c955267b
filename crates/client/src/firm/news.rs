//! What outlasts the command that came upon it: news for the firm, and the application's notes on its changes.

use gridlock_protocol::{Digest, RunId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::Firm;
use crate::directory::{NEWS, NOTES};
use crate::error::{Error, Restore};
use crate::rules::Rejection;

/// Something that a firm must be told, and that no later look at its book would show.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum News {
    /// A change was rejected, and its own command has not said so.
    Dropped {
        /// See [`Rejection::code`].
        code: String,
        /// The rejection in words.
        reason: String,
    },
    /// A book was made to follow one that [came from elsewhere](Firm::is_from_elsewhere).
    FromElsewhere,
    /// See [`Firm::restored`]. It is not [forgotten](Firm::forget_news) by being shown.
    Restored(Restore),
    /// A run that a restore has taken, or one before that, has a new statement.
    SecondResult {
        /// Which.
        run: RunId,
    },
    /// The operators have restored the cooperative from a backup, which has ended every book.
    Restoration {
        /// The last run that the servers still have.
        kept_through: RunId,
        /// The last of which this folder lacks no statement. Any later one before the first run is lost.
        known_through: RunId,
        /// The run with which they go on.
        first_run: RunId,
    },
}

impl News {
    pub(super) fn of(why: &Rejection) -> Self {
        Self::Dropped { code: why.code().into(), reason: why.to_string() }
    }

    /// Each has a file of its own, so that no program overwrites another's.
    fn file(&self) -> String {
        format!("{NEWS}/{}.json", Digest::of("gridlock v1 news", self))
    }
}

impl Firm {
    /// All that has not been [shown](Self::forget_news).
    pub fn news(&self) -> Result<Vec<News>, Error> {
        let names = self.directory.names(NEWS)?;
        let read = |name| self.directory.read_json_if_there(&format!("{NEWS}/{name}")).transpose();
        let mut news = names.iter().filter_map(read).collect::<Result<Vec<_>, _>>()?;
        news.extend(self.restored()?.map(News::Restored));
        news.sort();
        Ok(news)
    }

    /// Call it only after the firm has been shown these.
    pub fn forget_news(&self, shown: &[News]) -> Result<(), Error> {
        shown.iter().try_for_each(|news| self.directory.remove(&news.file()))
    }

    /// Call it before the last other sign of that goes.
    pub fn note_news(&self, news: &News) -> Result<(), Error> {
        self.directory.create_folders()?;
        self.directory.write_json(&news.file(), news)
    }

    /// Call it before a rejected entry leaves the queue.
    pub(super) fn note_rejected(&self, entry: &str, why: &Rejection) -> Result<(), Error> {
        self.note_news(&News::of(why))?;
        let mut notes = self.note_files()?.into_iter().filter(|note| note.entry == entry);
        notes.try_for_each(|note| self.directory.remove(&note.path()))
    }

    /// Keeps a note on the change that was last put in the queue. It goes if any sending rejects that change.
    pub fn attach_note(&self, note: &impl Serialize) -> Result<(), Error> {
        let Some(entry) = self.own_entries().last().map(|entry| entry.name.clone()) else { return Ok(()) };
        let place = self.note_files()?.pop().map_or(0, |last| last.place.saturating_add(1));
        self.directory.write_json(&NoteFile { place, entry }.path(), note)
    }

    /// The notes on the changes that are saved or still in the queue, oldest first.
    pub fn notes<T: DeserializeOwned>(&self) -> Result<Vec<T>, Error> {
        let read = |note: &NoteFile| self.directory.read_json_if_there(&note.path()).transpose();
        self.note_files()?.iter().filter_map(read).collect()
    }

    /// Hands the notes on saved changes to `keep`, oldest first, and then removes each. A crash may repeat one.
    pub fn take_notes<T: DeserializeOwned>(
        &self,
        mut keep: impl FnMut(T) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        let queue = self.directory.names(crate::directory::QUEUE)?;
        for note in self.note_files()?.iter().take_while(|note| !queue.contains(&note.entry)) {
            // A damaged one must not keep back those after it.
            self.directory.read_json(&note.path()).map_or(Ok(()), &mut keep)?;
            self.directory.remove(&note.path())?;
        }
        Ok(())
    }

    fn note_files(&self) -> Result<Vec<NoteFile>, Error> {
        let parse = |name: &String| {
            let (place, entry) = name.split_once('.')?;
            Some(NoteFile { place: place.parse().ok()?, entry: entry.into() })
        };
        let mut notes = Vec::from_iter(self.directory.names(NOTES)?.iter().filter_map(parse));
        notes.sort();
        Ok(notes)
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct NoteFile {
    place: u64,
    /// The name of its entry in the queue.
    entry: String,
}

impl NoteFile {
    fn path(&self) -> String {
        format!("{NOTES}/{}.{}", self.place, self.entry)
    }
}
