//! Firms' lives: true ledgers, from which each firm's late or false files are written and given to the real commands.
//!
//! [`search`] looks for a wrong answer, as [`judge`] defines it, and prints the seed and the story of each.
//! [`payers`] are its lives of a firm that pays by payment runs. [`shares`] measures how much honest firms clear. `journal/checks/lives-of-firms.md` has the method and the figures.
//!
//! ```sh
//! SEEDS=100..200 cargo test -p gridlock-firm --test lives -- --ignored --nocapture campaign
//! SEEDS=0..3 cargo test -p gridlock-firm --test lives -- --ignored --nocapture shares
//! ```

mod days;
mod files;
mod judge;
mod ledger;
mod office;
mod payers;
mod paying;
mod search;
mod seeds;
mod sending;
mod shares;
mod world;
