//! What `watch` has sent and told, and where it looks.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use gridlock_client::Firm;
use gridlock_client::rules::Key;
use gridlock_protocol::{Digest, RunId};
use jiff::civil::Date;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::paths::{Paths, entries};
use crate::session::Session;

const DONE: &str = "watch.json";
/// The folder in a firm's own that `clients --send` watches.
const INBOX: &str = "inbox";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Done {
    /// Releases up to 63808975 noted this for all [channels](Channel) at once.
    pub told_through: Option<RunId>,
    /// The last run that `clients --send` has written to `to-book`, or passed.
    pub filed_through: Option<RunId>,
    /// The requests for payment runs that `clients` of release 63808975 had not written to `to-bank`, each with its day.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub unwritten_requests: BTreeMap<u64, Date>,
    /// Where the last round with files looked for them. See [`Paths::kept_in`].
    pub paths: Paths,
    /// The [fingerprint](crate::reading::Given::fingerprint) of the files that were last read.
    pub sent: Option<Digest>,
    /// When those were put in the queue, if anything of them was.
    pub given_ms: Option<u64>,
    /// When a person had last sent any, as of then.
    pub by_hand_ms: Option<u64>,
    /// The [stamp](Paths::stamp) of their folders then. Another computer may send a file that comes and goes.
    pub stamp: Option<Digest>,
    /// A digest of the settings with which they were read.
    pub settings: Option<Digest>,
    /// The release that read them. It is empty for those before 0.4.0.
    pub release: String,
    /// Some of those had errors, so their new invoices were not sent.
    pub is_sent_in_part: bool,
    /// An export among those had errors, or a file could not be opened, so only what they close was sent.
    pub is_refused: bool,
    /// A book has set out, and its warnings are not stored yet.
    pub is_untold: bool,
    /// What has been told of the firm's standing, and still holds.
    pub standing: Vec<String>,
    /// The invoices that wait for a confirmation, as far as that has been told.
    pub waiting: BTreeSet<Key>,
    /// More of that, as release aeb6ae80 kept it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub refunds: Vec<String>,
    /// The last abandoned run that has been told.
    pub abandoned: Option<RunId>,
    /// The exports that are left out, as far as that has been told.
    pub superseded: Vec<String>,
}

impl Done {
    pub fn of(firm: &Firm) -> Result<Self> {
        read_note(firm, DONE)
    }

    /// An office may have filed statements since a `watch` read these notes.
    pub fn store(&self, firm: &Firm) -> Result<()> {
        let filed_through = self.filed_through.max(Self::of(firm).ok().and_then(|it| it.filed_through));
        Ok(firm.write_json(DONE, &Self { filed_through, ..self.clone() })?)
    }

    pub fn has_another_stamp_than(&self, paths: &Paths) -> bool {
        self.stamp.is_some_and(|it| it != paths.stamp())
    }
}

/// A way in which `watch` tells of setoffs. Each gets every setoff once, whichever other `watch` has looked first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Channel {
    Statements,
    Outbox,
    Notify,
    /// The output of a `watch` that has none of the others.
    Output,
}

impl Channel {
    const ALL: [Self; 4] = [Self::Statements, Self::Outbox, Self::Notify, Self::Output];

    /// Each has its own, so that no `watch` overwrites another's.
    fn file(self) -> &'static str {
        match self {
            Self::Statements => "told-statements.json",
            Self::Outbox => "told-outbox.json",
            Self::Notify => "told-notify.json",
            Self::Output => "told-output.json",
        }
    }

    /// One that is new here passes over what another has told and the firm has booked.
    pub fn told_through(self, firm: &Firm, done: &Done) -> Result<Option<RunId>> {
        if let Some(run) = firm.read_json(self.file())? {
            return Ok(Some(run));
        }
        let by_any = Self::ALL.iter().filter_map(|it| firm.read_json::<RunId>(it.file()).ok()?).max();
        let booked = by_any.map(|_| firm.sheet().map(|it| it.booked)).transpose()?;
        Ok(by_any.min(booked).max(done.told_through))
    }

    pub fn note_told(self, firm: &Firm, run: RunId) -> Result<()> {
        Ok(firm.write_json(self.file(), &run)?)
    }
}

/// A file of `watch`. Release f74d5809 wrote the contents without a version around them.
pub fn read_note<T: DeserializeOwned + Default>(firm: &Firm, name: &str) -> Result<T> {
    let Some(bytes) = firm.read_file(name)? else { return Ok(T::default()) };
    let is_bare = |value: &Value| value.is_array() || value.get("told_through").is_some();
    let bare =
        serde_json::from_slice(&bytes).ok().filter(is_bare).and_then(|value| T::deserialize(value).ok());
    Ok(if let Some(note) = bare { note } else { firm.read_json(name)?.unwrap_or_default() })
}

impl Session {
    /// None unless it is in use: an inbox that never was must not empty a book that came from other files.
    pub fn inbox(&self, done: &Done) -> Paths {
        let inbox = Paths(vec![(INBOX.into(), None)]);
        let path = self.firm.path().join(INBOX);
        // Release aeb6ae80 kept no paths.
        let was_sent = done.sent.is_some() && (done.paths == inbox || done.paths.is_empty());
        let is_in_use = path.is_dir() && (was_sent || !entries(&path).is_empty());
        if is_in_use { inbox.found_from(self.firm.path()) } else { Paths::default() }
    }

    /// The inbox, or else what `watch` was last given.
    pub fn watched(&self, done: &Done) -> Paths {
        Some(self.inbox(done))
            .filter(|it| !it.is_empty())
            .unwrap_or_else(|| done.paths.found_from(self.firm.path()))
    }
}
