//! Everything that sees a whole economy in the clear. No server and no firm depends on this crate.
//!
//! An [`Economy`] is read from a file or [made up](generate). [`Books`] splits it into what each
//! firm would send, and puts the firms' statements together again. [`check()`] judges the result
//! without the circuit's help, and [`optimum`] says what the best result would have been.
//!
//! The rest plays a whole cooperative: a [`cluster`] of server processes, their [`Operators`], a
//! [`Crowd`] of firms, and a [`Watch`] on the run.

mod books;
mod check;
pub mod cluster;
mod crowd;
mod economy;
pub mod generate;
mod operators;
pub mod optimum;
mod watch;

pub use books::{Books, Disagreement, FirmSetoffs};
pub use check::{Totals, Violation, check};
pub use crowd::{Crowd, Edition, Pace, Told, Visit};
pub use economy::{Economy, FileError, Row};
pub use gridlock_server::allow_many_connections;
pub use operators::Operators;
pub use watch::{RunCosts, Watch};
