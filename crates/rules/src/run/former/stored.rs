//! The bytes of a [`RunState`]. They are those of f74d5809 for as long as that release would have the same state.

use std::{collections::BTreeMap, sync::Arc};

use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

use super::{Former, Run};
use crate::run::{ActiveRun, BlobRef, Experience, Published, RunState, nights::Nights};

#[derive(Serialize, Deserialize)]
pub(in crate::run) struct Stored {
    in_progress: InProgress,
    published: Arc<BTreeMap<RunId, Published>>,
    refresh: Option<(RunId, BlobRef)>,
    experience: Arc<Experience>,
}

/// The first two have the bytes of an `Option`.
#[derive(Serialize, Deserialize)]
enum InProgress {
    FormerNone,
    FormerSome(Box<Run>),
    Today(Option<Box<ActiveRun>>, Arc<Nights>),
}

impl From<RunState> for Stored {
    fn from(RunState { active, former, nights, published, refresh, experience }: RunState) -> Self {
        let in_progress = match former {
            Former::BetweenRuns => InProgress::FormerNone,
            Former::InRun(run) => InProgress::FormerSome(run),
            Former::Over => InProgress::Today(active.map(Box::new), nights),
        };
        Self { in_progress, published, refresh, experience }
    }
}

impl From<Stored> for RunState {
    fn from(Stored { in_progress, published, refresh, experience }: Stored) -> Self {
        let idle = Self { published, refresh, experience, ..Self::default() };
        match in_progress {
            InProgress::FormerNone => idle,
            InProgress::FormerSome(run) => {
                Self { active: Some(run.as_active()), former: Former::InRun(run), ..idle }
            }
            InProgress::Today(active, nights) => {
                Self { active: active.map(|it| *it), former: Former::Over, nights, ..idle }
            }
        }
    }
}
