//! What a firm offers. It does no I/O and reads no clock, and no program has a rule beside these.
//!
//! Every sending is:
//!
//! ```text
//! sheet = apply(the newest book's sheet, the queue, facts)
//! book  = offer(sheet, facts)
//! ```
//!
//! | Invariant | |
//! |---|---|
//! | One copy | The firm's whole state, its [`Sheet`], is in its newest book. |
//! | Time runs forward | An offer counts from its file's date. No older file is taken, and what has fallen rises only by a person's word. |
//! | The account bounds the offer | For each partner and side, offers and runs in progress never exceed the balance less unbooked setoffs. |
//! | Marks outlast files | Only a person lifts a withdrawal. Any other mark ends [`OFFER_DAYS`] after the last file that had its invoice, unless it still lowers its account, and an e-invoice that returns then counts as paid. |
//! | Ignorance offers nothing | What cannot be known is left out and explained. A [doubt](Doubts) lasts until it is answered. |
//!
//! `journal/a-book-without-a-list.md` has the reasons.

mod afresh;
mod apply;
mod barred;
mod booked;
mod change;
mod comebacks;
mod copies;
mod crowding;
mod deficits;
mod doubts;
mod early_payments;
mod einvoices;
mod exports;
mod facts;
mod forgetting;
mod marks;
mod notes;
mod offer;
mod refused;
mod renaming;
mod room;
mod sheet;
mod since_3;
mod twins;

pub use self::{
    afresh::start_afresh,
    apply::apply,
    barred::Barred,
    change::{
        Bank, Change, Choosing, Export, Extent, Files, Note, NoteKind, Outcome, Queued, Rejection, Sender,
        Which,
    },
    comebacks::Trace,
    doubts::Doubts,
    early_payments::{Mention, Unmatched},
    facts::{Facts, Missing, Moment, Setoff},
    offer::{Offer, Offered, Reason, Refund, offer},
    sheet::{Credit, CreditSource, EInvoice, ExportFile, Exported, Key, Payments, Peak, Row, Sheet},
};
pub(crate) use self::{room::Room, sheet::parse_day};

/// For so many days from its date a file counts.
pub const OFFER_DAYS: u16 = 30;
/// For so many runs after a setoff an invoice offers no more than that left. Servers keep statements for as long.
pub const REMAINDER_RUNS: u64 = 35;
/// For so many days a book's shape has room for all that it once held.
pub const SHAPE_DAYS: u16 = 90;
