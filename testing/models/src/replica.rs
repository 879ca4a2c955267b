//! The real replicated state, in a form that a model checker can copy and compare.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use gridlock_fixtures as fixtures;
use gridlock_protocol::{Charter, Digest, ServerId, decode, encode};
use gridlock_rules::state::{Command, State, Summary};

pub const SNAPSHOT_IS_WHOLE: &str = "a server that restores a snapshot has the state of those who made it";

/// Two replicas are the same if their snapshots are.
#[derive(Clone, PartialEq)]
pub struct Replica(Arc<State>);

impl Replica {
    /// A cooperative of one firm.
    pub fn new(charter: &Charter) -> Self {
        let (mut replica, enrolment) =
            (Self(Arc::default()), fixtures::enrolment(charter, vec![fixtures::firm(0, 0).0]));
        replica.apply(charter, ServerId::ALL[0], Command::Enrol(enrolment));
        replica
    }

    pub fn apply(&mut self, charter: &Charter, author: ServerId, command: Command) {
        Arc::make_mut(&mut self.0).apply(charter, author, command);
    }

    /// Enacts the amendment that is due, if one is.
    pub fn end_block(&mut self, charter: &Charter) {
        Arc::make_mut(&mut self.0).enact(charter, (0, Digest([0; 32])));
    }

    pub fn survives_a_snapshot(&self) -> bool {
        decode(&encode(&*self.0)).is_ok_and(|restored: State| restored == *self.0)
    }

    pub fn readmit(&mut self, server: ServerId) {
        Arc::make_mut(&mut self.0).readmit(server);
    }
}

/// The firm's first and second book.
pub fn books(charter: &Charter) -> [Summary; 2] {
    let owner = fixtures::firm(0, 0).1;
    [1, 2].map(|sequence| Summary::of(fixtures::book(charter, &owner, sequence, None, 4).header(), 0))
}

impl Deref for Replica {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl Hash for Replica {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        encode(&*self.0).hash(hasher);
    }
}

impl fmt::Debug for Replica {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Replica")
    }
}
