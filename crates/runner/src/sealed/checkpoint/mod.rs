//! A run between two intervals, sealed so that any five servers can take it up.
//!
//! The circuit's state is a public cursor and named secret parts. Most parts do not change from one
//! checkpoint to the next, so a manifest refers to old blobs, and only new parts are sealed.

mod manifest;
mod sealer;

pub use self::manifest::{CheckpointManifest, SealedPart};
pub(crate) use self::{manifest::Sealed, sealer::Sealer};
