//! Everything that sees a whole economy in the clear. No server and no firm depends on this crate.
//!
//! An [`Economy`] is read from a file or [made up](generate). [`Books`] splits it into what each
//! firm would send, and puts the firms' statements together again. [`check()`] judges the result
//! without the circuit's help. [`optimum`] solves multilateral netting exactly, as a minimum-cost
//! circulation with cost -1 on every arc (Ahuja, Magnanti and Orlin, *Network Flows*, 1993).

mod books;
mod check;
mod economy;
pub mod generate;
pub mod optimum;

pub use books::{Books, Disagreement, FirmSetoffs};
pub use check::{Totals, Violation, check};
pub use economy::{Economy, FileError, Row};
