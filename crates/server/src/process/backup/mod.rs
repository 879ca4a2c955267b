//! Backups without seeds, and bringing a cooperative back from one. `docs/back-up-and-restore.md` is the guide, and
//! `journal/sealing/backups-without-seeds.md` has the argument.

mod books;
mod error;
mod folder;
mod peers;
mod point;
mod restore;
mod roots;
mod take;

pub(super) use self::books::serve_books;
pub use self::error::BackupError;
pub(super) use self::point::keep_points;
pub use self::restore::{Proposal, Restore};
pub use self::take::BackedUp;
