//! An operator that is several machines: its server, and some workers. `docs/shards.md` has the design.
//!
//! The server keeps a [`roll`] of its workers. At the start of an attempt the members agree on a number of shards, and
//! each chooses a [`placement`] for its own. Every machine then runs a [`site`], with a [`line`] to each other one.
//! The first shard is the server's own thread of the attempt. It gives [`orders`], and each other is a [`follower`].

mod follower;
mod line;
mod orders;
mod placement;
mod roll;
mod site;
mod worker;

use std::time::Duration;

use gridlock_circuit::Fabric;
use gridlock_platform::thread;
use gridlock_rules::run::Complaint;

pub(crate) use self::{
    orders::{Leader, Order},
    roll::Roll,
};
use self::{placement::Placement, site::Site};
pub use self::{placement::check_workers, worker::serve_as_worker};
use crate::{
    compute,
    links::{Meter, TlsChannel},
    member::{MemberContext, computing},
};

/// How often the machines of an attempt tell each other how they are.
const BEAT: Duration = Duration::from_millis(50);

/// Starts the other shards of an attempt, and lends `first` the first shard's way to them.
///
/// With several shards it returns only when the log has ended the attempt. A worker that hung up sooner would be blamed.
pub(crate) fn with_shards(
    context: &MemberContext<'_>,
    mut control: TlsChannel,
    first: impl FnOnce(TlsChannel, Fabric) -> Result<(), Complaint>,
) -> Result<(), Complaint> {
    let MemberContext { cx, active, attempt, books, meter, .. } = context;
    let placement = Placement::agree(&mut control, cx.workers.fit_for(active.run))?;
    if placement.shards() == 1 {
        return first(control, Fabric::default());
    }
    tracing::info!(shards = placement.shards(), workers = ?placement.workers, "placed the shards");
    let assignment = site::Assignment {
        attempt: attempt.id,
        members: attempt.members(),
        operators: cx.charter.terms().operators.clone(),
        job: books.roster.job.clone(),
        timeout: active.allowance(attempt).grace,
        least_rate: compute::least_rate(cx),
        placement,
    };
    let site = Site::new(assignment, 0, Some(meter.clone()));
    thread::scope(|scope| {
        let _running = site.start(scope, &cx.port);
        scope.spawn(|| report(meter, &site));
        let outcome = first(control, site.fabric(0)).map_err(|complaint| meter.halt(complaint));
        if outcome.is_ok() {
            site.finish();
        }
        while computing(cx, active).is_some() && cx.pause() {}
        let culprit = site.trouble().and_then(|trouble| site.assignment.placement.address(trouble.culprit?));
        culprit.into_iter().for_each(|address| cx.workers.strike(address, active.run));
        outcome
    })
}

/// Counts the other shards' bytes and waits as the member's own, and stops them when the member has halted.
fn report(meter: &Meter, site: &Site) {
    let mut _waiting = None;
    while site.pause() {
        _waiting = site.is_waiting().then(|| meter.waiting());
        meter.count_bytes_on_the_wire(site.take_bytes_sent());
        meter.verdict().unwrap_or_else(|complaint| site.halt(complaint, None));
    }
}
