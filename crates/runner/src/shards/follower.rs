//! A shard other than the first. It has links of its own to its four counterparts, and needs no log and no disk.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use gridlock_circuit::{Abort, Backend, Column, Fabric};
use gridlock_clearing::{Error, Job};
use gridlock_kernels::memory::KeepFreedPages;
use gridlock_mpc::{Member, Part};
use gridlock_platform::{
    clock,
    thread::{self, Scope},
};
use gridlock_protocol::{CIRCUIT, Digest};
use gridlock_rules::run::{Complaint, RunFault};
use gridlock_sharing::{HeldSeeds, ServerId};

use super::{assignment::Assignment, line::BEAT, orders::Order, site::Site};
use crate::{
    circuit::Start,
    committee::party::{Distance, committee_of, complaint_of, strands, tuning_of_a_shard},
    links::{Heartbeats, Links, Meter, Plan, Port, TlsTransport},
    measure::silences::NOISE,
    middleware::Middleware,
    sealed::shares,
};

/// Counterparts get their assignments at different moments, and connect through ports that liars may be flooding.
const CONNECT_TIMEOUTS: u32 = 4;

/// Returns when the site's part is over, and keeps its connections open until then.
pub(super) fn run(site: &Arc<Site>, port: &Port, middleware: &dyn Middleware, shard: usize) {
    let Assignment { attempt, members, ref job, timeout, least_rate, ref placement, .. } = site.assignment;
    let meter = site.followers[shard].clone();
    let plan = Plan {
        attempt: Digest::of("gridlock v1 links of a shard", &(attempt, CIRCUIT, shard)),
        members,
        channels: tuning_of_a_shard(job, placement.shards(), Distance::NEAR).channels(),
        strands: strands(job, placement.shards()),
        least_rate,
        timeout: timeout * CONNECT_TIMEOUTS,
        is_wanted: &|| site.trouble().is_none(),
    };
    let waiting = meter.waiting();
    let links = Links::connect_at(port, &plan, &placement.counterparts[shard], &meter);
    drop(waiting);
    match links {
        Err(failure) => {
            site.halt(failure.complaint, None);
            while site.pause() {}
        }
        Ok(Links { heartbeats, lanes, connections: _open, .. }) => thread::scope(|scope| {
            scope.spawn(|| watch(site, port.me, heartbeats, &meter));
            match catch_unwind(AssertUnwindSafe(|| compute(site, middleware, port.me, shard, lanes))) {
                Ok(Ok(())) => site.finish(),
                Ok(Err(complaint)) => site.halt(meter.halt(complaint), None),
                Err(_) => site.halt(RunFault::Local.by(port.me), Some(site.machine)),
            }
        }),
    }
}

/// Notices a counterpart's silence, and wakes this shard's threads when the site has halted.
///
/// Servers notice a machine that has stopped, and get a head start. So a silence that is left for this lies in the link.
fn watch(site: &Site, me: ServerId, mut heartbeats: Heartbeats, meter: &Meter) {
    let mut connecting = site.assignment.members.without(me);
    let mut last = clock::now();
    while site.pause() {
        let tick = clock::since(std::mem::replace(&mut last, clock::now())).min(3 * BEAT);
        let verdict = heartbeats.beat(tick).and_then(|liveness| {
            connecting =
                connecting.among(liveness.iter().filter(|it| !it.is_heard).map(|it| it.peer).collect());
            let limit = |peer| {
                NOISE + site.assignment.timeout * if connecting.contains(peer) { CONNECT_TIMEOUTS } else { 1 }
            };
            let silent = liveness.iter().find(|it| !it.is_heard && it.silence > limit(it.peer));
            silent.map_or(Ok(()), |it| Err(RunFault::Unreachable.by(it.peer)))
        });
        verdict.and(meter.verdict()).unwrap_or_else(|complaint| site.halt(meter.halt(complaint), None));
        if let Some(trouble) = site.trouble() {
            meter.halt(trouble.complaint);
        }
    }
    meter.halt(RunFault::Disconnected.by_someone());
}

fn compute(
    site: &Arc<Site>,
    middleware: &dyn Middleware,
    me: ServerId,
    shard: usize,
    lanes: TlsTransport,
) -> Result<(), Complaint> {
    let Assignment { attempt, members, job, .. } = &site.assignment;
    let fabric = site.fabric(shard);
    let local_fault = RunFault::Local.by(me);
    let Ok(Order::Join { distance, seeds }) = Order::next(&fabric) else { return Err(local_fault) };
    let tuning = tuning_of_a_shard(job, fabric.shards(), distance);
    thread::scope(|scope| {
        // Dropping it ends any check that is still running in this scope.
        let mut member =
            Member::shard(me, committee_of(*members), &attempt.0, tuning, Arc::new(lanes), fabric.clone())
                .map_err(|fault| complaint_of(&fault))?;
        follow(scope, middleware, &fabric, &mut member, job, &seeds).map_err(|error| match member.fault() {
            Some(fault) => complaint_of(&fault),
            None => {
                tracing::info!(%error, "a shard cannot go on");
                local_fault
            }
        })
    })
}

fn follow<'a>(
    scope: &Scope<'a, '_>,
    middleware: &dyn Middleware,
    fabric: &Fabric,
    member: &mut Member,
    job: &Job,
    seeds: &'a HeldSeeds,
) -> Result<(), Error> {
    let nothing = || -> Column { shares::zeros(0) };
    let mut run = None;
    let mut kept_pages = None;
    loop {
        match (Order::next(fabric)?, &mut run) {
            (Order::Verify, _) => drop(member.open(&nothing())?),
            (Order::Begin(coins, checkpoint), _) => {
                let start = checkpoint.map_or(Start::Input(nothing()), |(cursor, ids)| Start::Checkpoint {
                    cursor,
                    parts: ids.into_iter().map(|id| (id, nothing())).collect(),
                });
                run = Some(middleware.circuit(fabric, &Job { coins, ..job.clone() }, start)?);
            }
            (Order::Step, Some(run)) => {
                kept_pages = run.is_iterating().then(|| kept_pages.unwrap_or_else(KeepFreedPages::for_now));
                run.step(member)?;
            }
            (Order::Spare(slow), _) => member.spare(&Vec::from(slow)).map_err(Abort::from)?,
            (Order::Mark(ids), Some(run)) => {
                let part = |(id, label)| Part { label, own: run.part(&id), vectors: run.vectors(&id) };
                let mark = member.mark(ids.into_iter().map(part).collect()).map_err(Abort::from)?;
                // A fault closes the fabric, and so reaches this thread.
                scope.spawn(|| mark.seal(seeds).ok());
            }
            (Order::Finish, _) => {
                drop(run.ok_or(Error::Failed)?.finish());
                return Ok(member.leave_the_other_shards().map_err(Abort::from)?);
            }
            (Order::Join { .. }, _) | (_, None) => return Err(Error::Failed),
        }
    }
}

#[cfg(test)]
mod tests {
    use gridlock_book::{Book, Entry, FirmTag, Padding, ReferenceTag, Side};
    use gridlock_clearing::{Coins, Mode, Participant, rehearse};
    use gridlock_mpc_harness::{Harness, Secret};
    use gridlock_rules::run::Servers;
    use gridlock_sharing::Seeds;

    use super::*;
    use crate::{
        committee::standalone,
        links::tests::ports,
        measure::sparing::{Opinion, Sparing},
        sealed::checkpoint::Sealer,
        shards::Leader,
    };

    /// Three firms in a circle.
    fn night() -> (Job, Vec<u8>) {
        let books = [0, 1, 2].map(|firm: u64| {
            let entry = |side, other: u64, debtor: u64| Entry {
                side,
                counterparty: FirmTag(1 + other % 3),
                reference: ReferenceTag(debtor % 3),
                amount_cents: 100 + debtor % 3,
            };
            let entries = [entry(Side::Payable, firm + 1, firm), entry(Side::Receivable, firm + 2, firm + 2)];
            Book::lay_out(&entries, Padding::default()).unwrap()
        });
        let firms =
            (1..).zip(&books).map(|(tag, book)| Participant::up_to_date(FirmTag(tag), book.shape)).collect();
        let job = Job {
            firms,
            mode: Mode::Fixed,
            audited: false,
            coins: Coins::default(),
            matching: Default::default(),
        };
        (job, books.iter().flat_map(|book| book.bytes.clone()).collect())
    }

    /// A real run has five lanes only from 655,360 slots a shard, so this plays the first shard's part.
    #[test]
    fn a_night_is_the_same_if_who_is_spared_changes_while_shards_seal_checkpoints() {
        let ((job, input), (_, ports), harness, seeds) = (night(), ports(), Harness::new(5), Seeds::deal());
        let members: Servers = harness.committee.members().into_iter().collect();
        let secret = Secret::new(8 * input.len(), Column::from_bytes(&input).words());
        let turns = [&[][..], &[0], &[0, 3], &[4], &[4]]
            .map(|seats| Servers::from_iter(seats.iter().map(|&seat| harness.committee.members()[seat])));
        let outcomes = harness.run_shards(2, |me, member| {
            let (fabric, seeds) = (member.fabric(), seeds.held_by(me));
            if fabric.shard() > 0 {
                thread::scope(|scope| follow(scope, &(), &fabric, member, &job, &seeds)).unwrap();
                return Ok(None);
            }
            let mut links =
                standalone::connect(&ports[me.index()], members, 0, 1, None, &Arc::default()).unwrap();
            let mut run = Leader::begin(&(), &fabric, &job, Start::Input(secret.share(me))).unwrap();
            let mut sparing = Sparing::default();
            thread::scope(|scope| {
                let mut sealer =
                    Sealer::start(scope, &seeds, Default::default(), |_| {}, |it, ()| drop(it.unwrap()));
                for (step, slow) in turns.into_iter().cycle().enumerate() {
                    run.step(member).unwrap();
                    if run.is_done() {
                        break;
                    }
                    let own = slow.without(me);
                    let opinion = Opinion { is_checkpoint_due: step % 3 == 0, lost_percent: 0 };
                    if sparing.vote_on(own, &mut links.control, member, opinion).unwrap().is_checkpoint_due {
                        sealer.begin(member, &*run, ()).unwrap();
                    }
                    assert_eq!(sparing.spared(), slow);
                }
            });
            let statements = run.finish().statements;
            member.leave_the_other_shards()?;
            Ok(Some((Column::from_words(1, statements.len(), member.open(&statements)?).to_bytes(), links)))
        });
        let expected = rehearse(&job, &input, |_| {}).unwrap().statements;
        for shards in outcomes {
            assert!(shards.iter().all(Result::is_ok));
            assert_eq!(shards[0].as_ref().unwrap().as_ref().unwrap().0, expected);
        }
    }
}
