//! The ways in which the servers can be made to misbehave.

use gridlock_protocol::{BookHeader, BookId, Response, SERVERS};

/// What a server does with a request.
#[derive(Clone, Copy, Default)]
pub enum Conduct {
    /// It answers truly.
    #[default]
    Honest,
    /// It takes the request in, and never answers.
    Mute,
    /// It works out the true answer, and sends this function of it.
    Liar(fn(Response) -> Response),
    /// It signs receipts for the wrong run.
    WrongRun,
}

/// How the servers behave.
pub struct Faults {
    /// One for each server.
    pub conduct: [Conduct; SERVERS],
    /// Servers are too busy for all other books.
    pub takes_books_of: fn(&BookHeader) -> bool,
    /// The next book that is sent becomes [`Self::held`].
    pub holds_the_next_book: bool,
    /// This book stays on the wire until it is no longer named here.
    pub held: Option<BookId>,
    /// This book never arrives, and its sender is refused.
    pub lost: Option<BookId>,
    /// Servers tell a time that is so much earlier.
    pub firms_clock_is_ahead_by: jiff::SignedDuration,
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            conduct: Default::default(),
            takes_books_of: |_| true,
            holds_the_next_book: false,
            held: None,
            lost: None,
            firms_clock_is_ahead_by: jiff::SignedDuration::ZERO,
        }
    }
}
