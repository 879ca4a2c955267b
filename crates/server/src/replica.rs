//! This server's copy of the replicated state, as the log drives it and the rest of the server watches it.

use std::collections::BTreeSet;
use std::sync::Arc;

use gridlock_book::FirmTag;
use gridlock_protocol::{Charter, DecodeError, ServerId, decode, encode};
use gridlock_rules::run::RunState;

use gridlock_consensus::log::Machine;
use gridlock_consensus::watched::Watched;
use gridlock_rules::state::{Changed, State};

/// The firms whose books this server should look at again.
#[derive(Default)]
pub struct Touched {
    /// These.
    pub firms: BTreeSet<FirmTag>,
    /// All.
    pub everyone: bool,
}

/// The replicated state, and notice of what has changed in it.
pub struct Replica {
    charter: Arc<Charter>,
    /// The replicated state.
    pub state: Watched<State>,
    /// A copy of its runs, for those who need not wake at every book.
    pub runs: Watched<Arc<RunState>>,
    /// Work for [`crate::books`].
    pub touched: Watched<Touched>,
}

impl Replica {
    /// With an empty replicated state.
    pub fn new(charter: Arc<Charter>) -> Self {
        Self { charter, state: Watched::default(), runs: Watched::default(), touched: Watched::default() }
    }

    /// Has these firms looked at again.
    pub fn touch(&self, firms: impl IntoIterator<Item = FirmTag>) {
        self.touched.update(|touched| touched.firms.extend(firms));
    }

    fn announce(&self, changed: Changed) {
        match changed {
            Changed::Firms(firms) => return self.touch(firms),
            Changed::Everything => self.touched.update(|touched| touched.everyone = true),
            Changed::Runs => {}
        }
        let now = Arc::new(self.state.read().runs().clone());
        self.runs.update(|runs| *runs = now);
    }
}

impl Machine for Replica {
    fn apply(&self, author: ServerId, payload: &[u8]) {
        if let Ok(command) = decode(payload) {
            self.announce(self.state.update(|state| state.apply(&self.charter, author, command)));
        }
    }

    fn readmit(&self, server: ServerId) {
        self.state.update(|state| state.readmit(server));
    }

    fn snapshot(&self) -> Vec<u8> {
        encode(&*self.state.read())
    }

    fn restore(&self, snapshot: &[u8]) -> Result<(), DecodeError> {
        let restored = decode(snapshot)?;
        self.state.update(|state| *state = restored);
        self.announce(Changed::Everything);
        Ok(())
    }
}
