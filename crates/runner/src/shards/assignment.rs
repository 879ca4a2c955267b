//! An attempt, as far as an operator's machines need to know it.

use std::time::Duration;

use gridlock_clearing::Job;
use gridlock_protocol::{Digest, Operator};
use gridlock_rules::run::Servers;
use serde::{Deserialize, Serialize};

use super::placement::Placement;

/// What a server tells its workers of an attempt. All of it is public.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Assignment {
    pub attempt: Digest,
    pub members: Servers,
    /// Who they are now. A worker that has just started may still go by an older charter.
    pub operators: Vec<Operator>,
    pub job: Job,
    /// After so long a silence, a machine is given up.
    pub timeout: Duration,
    /// See [`Plan::least_rate`](crate::links::Plan::least_rate). A worker is taken to have a link like the server's.
    pub least_rate: Option<f64>,
    pub placement: Placement,
}
