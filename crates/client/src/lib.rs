//! A firm's client. Books are split here, on the firm's machine, and nothing that a server says is
//! believed unless it checks itself or enough servers say it.
//!
//! # The nightly routine
//!
//! [`Firm`] keeps a firm's key, invoices, receipts and statements in a directory, and does the
//! accounting that keeps a cent from being set off twice.
//!
//! ```no_run
//! # use gridlock_client::Basis;
//! # async fn round(export: fn() -> Vec<gridlock_book::Invoice>, mut booked: Basis) -> Result<(), gridlock_client::Error> {
//! use gridlock_client::Firm;
//!
//! let firm = Firm::open("our-firm".as_ref())?;
//! firm.fetch_statements().await?;
//! for run in firm.runs()? {
//!     if Basis::AfterRun(run) <= booked {
//!         continue;
//!     }
//!     for (invoice, line) in firm.statement(run)?.lines {
//!         println!("book a payment of {} cents on {}", line.setoff_cents, invoice.number);
//!     }
//!     booked = Basis::AfterRun(run);
//! }
//! firm.replace_invoices(export(), booked)?;
//! let saved = firm.send(|_receipt| {}).await?;
//! println!("saved for run {}", saved.admission.run);
//! for doubt in firm.doubts()? {
//!     println!("{} is held back: its setoff {}", doubt.invoice.number, doubt.reason);
//! }
//! # Ok(()) }
//! ```
//!
//! # Without a disk
//!
//! [`Client`] is the protocol alone. One client can act for any number of [`Owner`]s over a few
//! connections: seal with [`SealedBook::seal`], then [`Client::save`], [`Client::statement`] and
//! [`SealedBook::read`]. The caller then answers for [`Draft::accounts_for`].

mod backup;
mod client;
mod directory;
mod error;
mod firm;
mod history;
mod sealed;

pub use self::{
    backup::usual_backup_bytes,
    client::{Client, Observer, Options},
    error::{Error, Trouble, Troubles},
    firm::{Fetched, Firm, Statement, Verified},
    history::{Basis, Doubt, Listed, Reason},
    sealed::{Draft, Owner, SealedBook},
};
