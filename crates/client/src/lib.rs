//! A firm's client: the input and output party of the multi-party computation. Part of the trusted core.
//!
//! The firm secret-shares its book on its own machine. It masks the book with keystreams from 21 seeds,
//! one for each pair of servers, and gives each server all but those of its own pairs. This is replicated
//! secret sharing of seeds, which the servers convert to Shamir shares (Cramer, Damgård and Ishai,
//! TCC 2005). Towards the servers it is a Byzantine quorum client: it believes an answer only if it can
//! verify the signatures on it, or if so many servers give it that two malicious ones cannot have made it up.
//!
//! # The nightly routine
//!
//! [`Firm`] keeps a firm's key, receipts and statements in a directory. Its changes wait in a queue there until they
//! are sent, and the [`rules`] keep a cent from being set off twice.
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
//! for held_back in firm.held_back(saved.admission.book)? {
//!     println!("{held_back}");
//! }
//! for refund in firm.refunds()? {
//!     println!("{} cents were settled twice with {}", refund.amount_cents, refund.counterparty);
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
mod choices;
mod client;
mod directory;
mod error;
#[cfg(target_family = "wasm")]
pub mod files;
#[cfg(not(target_family = "wasm"))]
mod files;
mod firm;
mod layout;
mod migrate;
pub mod rules;
mod sealed;

pub use gridlock_net::runtime;

#[cfg(not(target_family = "wasm"))]
pub use self::files::{Lock, write as write_private};
pub use self::{
    backup::usual_backup_bytes,
    choices::Choices,
    client::{BuildRequest, Client, Host, Observer, Options, System, Transport},
    error::{Error, Restore, Trouble, Troubles},
    firm::{
        Basis, BillToPay, Fetched, Firm, FundTotals, HeldBack, LeftToPay, Line, Listed, Members, News,
        PayProgress, PaymentAdvice, Pending, Posting, Preview, Refund, Sent, Statement, UnbookedSetoff,
        Verified, View, closed_runs,
    },
    sealed::{Draft, Owner, SealedBook},
};
