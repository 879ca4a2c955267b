//! What a firm offers. It does no I/O and reads no clock, and no program has a rule beside these.
//!
//! Every sending is:
//!
//! ```text
//! sheet = apply(the newest book's sheet, the queue, facts)
//! book  = offer(sheet, facts)
//! ```
//!
//! **A firm offers only what it has said is open, and a guess may only stop an offer.**
//!
//! | | The rule | Where |
//! |---|---|---|
//! | 1 | An invoice takes part only on its firm's *word*, for [`OFFER_DAYS`]: a list of open items, its place in a folder of unpaid e-invoices, or a [`Confirmation`]. | `choices`, `marks` |
//! | 2 | Each side has one newest list. An export supersedes by all its rows, and an empty one for both sides. Equal contents renew nothing. | `exports`, `copies` |
//! | 3 | A person's sending renews a bill's e-invoice only before it is due. A program's never does. | `einvoices` |
//! | 4 | A list must add up: no number rises or returns, one with a new setoff stands at just its remainder, and no credit vanishes. Otherwise its account waits. | `lists`, `doubts`, `booked` |
//! | 5 | [`Evidence`] takes out the bills that it names, once. No amount of it is offered. | `evidence`, `seen`, `quoted` |
//! | 6 | It must fit. Otherwise its account or its side waits, until a later list or a confirmation. | `evidence`, `remainders` |
//! | 7 | Credits, unbooked setoffs and closed runs bound each account. | `offer` |
//! | 8 | [`Change::Pay`] takes bills out for good, and goes by the same verdict as an offer. Later files can only end its figures. No amount is in two payment runs. | `verdict`, `paying`, `outdating`, `payment_runs`, `taken_credits`, `record`, `other_transfers` |
//! | 9 | A refund is a list's own balance below zero, where no row was read by a guess. | `offer` |
//! | 10 | What is not understood and may lower a debt is evidence that does not fit. | `evidence` |
//! | 11 | A cent of a deposit with a fund is spent once. | `cash` |
//!
//! The firm's whole state, its [`Sheet`], is in its newest book. The other modules keep that within the book's room, and
//! through a new key. `journal/offers/a-guess-may-only-stop-an-offer.md`, `journal/offers/one-verdict.md` and `journal/offers/a-book-without-a-list.md` have the reasons.

mod afresh;
mod apply;
mod barred;
mod booked;
mod cash;
mod change;
mod copies;
mod crowding;
mod doubts;
mod einvoices;
mod evidence;
mod exports;
mod facts;
mod forgetting;
mod lists;
mod lost;
mod marks;
mod offer;
mod other_transfers;
mod outdating;
mod paying;
mod payment_runs;
mod quoted;
mod record;
mod refused;
mod remainders;
mod renaming;
mod room;
mod seen;
mod sheet;
mod taken_credits;
mod twins;
mod verdict;

pub use self::{
    afresh::start_afresh,
    apply::apply,
    barred::{Barred, Trace},
    cash::{Cash, CashAccount, CashChange, CashFacts, CashRejection, Runs, Totals},
    change::{
        Change, Choosing, Confirmation, Evidence, EvidenceKind, Export, Extent, Files, Outcome, Queued,
        Rejection, Sender, Sighting, Which,
    },
    doubts::Doubt,
    evidence::Stop,
    facts::{Facts, Missing, Moment, Setoff},
    offer::{Hold, Offer, Offered, Reason, Refund, offer},
    other_transfers::{Likeness, OtherTransfer, Repeat},
    paying::{Bill, Figure, NoFigure, Paid, Paying, Transfer, Way},
    payment_runs::{NoTransfers, PaymentRun, Transfers},
    quoted::Quoted,
    record::{Entry, EntryId, Event, LeftByRuns, PaidBill, Record},
    seen::Seen,
    sheet::{Closed, EInvoice, ExportFile, Exported, Key, Means, Peak, Row, Scope, Sheet},
    taken_credits::{Credited, NetTransfer, TakenCredit},
};
pub(crate) use self::{
    cash::{cash_line, movement, net_lines},
    room::Room,
    seen::Taken,
    sheet::parse_day,
};

/// For so many days from its date a word counts.
pub const OFFER_DAYS: u16 = 30;
/// Evidence that does not fit stops the e-invoices that are issued up to so many days after it.
pub const DOUBT_DAYS: u16 = 90;
/// For so many runs after a setoff an invoice offers no more than that left. Servers keep statements for as long.
pub const REMAINDER_RUNS: u64 = 35;
/// For so many days a book's shape has room for all that it once held.
pub const SHAPE_DAYS: u16 = 90;
