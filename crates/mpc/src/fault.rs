//! The ways in which an attempt can fail.

use std::sync::{Arc, OnceLock};

use gridlock_circuit::{Abort, Fabric};
use gridlock_sharing::ServerId;

use crate::{LinkError, Tag, Topic, Transport};

/// Why a member gave up. None of these depends on a secret.
///
/// A server that is named is where the trouble *showed*. It need not be the liar: an honest
/// member hangs up when it gives up, and disagrees with another that was told something else.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// A message did not get through.
    #[error("server {peer}, on the topic {tag}: {error}")]
    Link {
        /// The other end.
        peer: ServerId,
        /// The message that was due.
        tag: Tag,
        /// What went wrong.
        error: LinkError,
    },
    /// This server was asked to serve on a committee that it is not part of.
    #[error("server {0} is not on this committee")]
    NotAMember(ServerId),
    /// Two members derived different keys, or were started for different attempts or tunings.
    #[error("server {0} holds other keys for this attempt")]
    KeysDiffer(ServerId),
    /// Somebody told two members different things.
    #[error("server {peer} was told something else, as the topic {topic:?} showed")]
    TranscriptsDiffer {
        /// The member whose hash differs from ours.
        peer: ServerId,
        /// The comparison.
        topic: Topic,
    },
    /// Five opened shares are not a degree-2 sharing of bits.
    #[error("the shares opened on the topic {0:?} do not fit together")]
    InconsistentShares(Topic),
    /// Some AND gate was wrong, or somebody lied during the check.
    #[error("the check of the AND gates failed")]
    WrongProduct,
    /// Some shuffle or exchange was tampered with, or somebody lied during the check.
    #[error("the check of the exchanges failed")]
    WrongExchange,
    /// The circuit asked for a route that sends two rows to one place, or a row to none. That is a
    /// bug in the circuit: no member can cause it.
    #[error("the destinations of a route are not a permutation")]
    NotAPermutation,
    /// The bits announced for a wide column are not the ones that were shared.
    #[error("the check of an opened column failed")]
    WrongOpening,
    /// A check was dropped before its verdict, so nothing later can be verified. That is a bug in this server.
    #[error("a check was abandoned")]
    CheckAbandoned,
    /// Another shard of this member has stopped, and knows why if it is still there.
    #[error("another shard of this member has stopped")]
    ShardLost,
}

impl From<Fault> for Abort {
    fn from(fault: Fault) -> Self {
        Self::new(fault)
    }
}

/// Lets any thread of a member stop all the others, and remembers the first cause.
#[derive(Clone)]
pub(crate) struct Alarm {
    first: Arc<OnceLock<Fault>>,
    transport: Arc<dyn Transport>,
    fabric: Fabric,
}

impl Alarm {
    pub fn new(transport: Arc<dyn Transport>, fabric: Fabric) -> Self {
        let alarm = Self { first: Arc::default(), transport, fabric: Fabric::default() };
        let of_fabric = alarm.clone();
        fabric.on_close(move || drop(of_fabric.raise(Fault::ShardLost)));
        Self { fabric, ..alarm }
    }

    /// Ends the attempt. Returns the first fault, since later ones are mostly its echoes.
    pub fn raise(&self, fault: Fault) -> Fault {
        let first = self.first.get_or_init(|| fault).clone();
        self.hang_up();
        self.fabric.close();
        first
    }

    /// Fails if the alarm was ever raised.
    pub fn check(&self) -> Result<(), Fault> {
        self.first.get().cloned().map_or(Ok(()), Err)
    }

    pub fn hang_up(&self) {
        self.transport.close();
    }
}
