//! The passes with which a set of hops begins: its tags, its probe and its first table.

use std::sync::Arc;

use gridlock_circuit::{Column, Cut, PendingTable, Urgency, Ways};
use gridlock_kernels::gf64::dot;

use super::carriers::Rota;
use super::check::{Ends, ShuffleClaims, TAG_COLUMNS, Tags};
use super::hops::Hops;
use super::masks::Masks;
use super::pass::Pass;
use super::pipeline::{Job, carry};
use super::worker::ShuffleWorker;
use crate::Fault;

/// One direction of a route. Its inverse has the same keys, and claims of its own.
pub struct Route {
    /// A check that is under way may share these, and the accumulator's ends.
    pub hops: Arc<Hops>,
    pub accumulator: ShuffleClaims,
}

/// A route that has its tags, and the table that it has shuffled.
pub struct SetUp {
    pub route: Route,
    pub inverse: Option<Route>,
    pub table: Vec<Column>,
    /// My XOR shares of values that must be zero: that of the tags, and those of the table.
    pub claims: Vec<u64>,
}

/// Runs random tags backward, and a random probe and the table forward, all side by side.
///
/// The probe checks the tags, since wrong ones would make the claims about real data depend on that
/// data, and the tags check the probe. No claim is opened alone, so the table need not wait for either.
pub fn set_up(
    forward_hops: Hops,
    table: Vec<Column>,
    ways: Ways,
    workers: &mut [ShuffleWorker],
    rota: &mut Rota,
) -> Result<SetUp, Fault> {
    let backward_hops = forward_hops.inverse();
    let (party, rows) = (&mut workers[0].party, forward_hops.cut.own().len());
    let form = party.lagrange().product_form();
    let [tags, probe] = [(); 2].map(|()| Masks::draw(party).random_table(TAG_COLUMNS, rows));
    let last_tags = Tags::new(&tags, form);
    let first_probe = (ways == Ways::Both).then(|| Tags::new(&probe, form));

    let mut jobs = Vec::new();
    let tags = enqueue(&backward_hops, tags, true, rota, &mut jobs);
    let last_probe = enqueue(&forward_hops, probe, true, rota, &mut jobs);
    // Every probe travels. Only an inverse needs its ends afterwards.
    let probe = first_probe.zip(Some(last_probe));
    let table = enqueue(&forward_hops, table, false, rota, &mut jobs);
    let mut forward =
        ShuffleClaims::awaiting(move || Ends { input: Tags::new(&tags.arrived(), form), output: last_tags });
    let mut backward = ShuffleClaims::default();
    carry(workers, jobs.into_iter(), &mut [&mut forward, &mut backward])?;

    // Long tags and probes fill two batches: the low and the high half of each field element.
    let (of_tags, mut claims) = (backward.take_claims(&backward_hops), forward.take_claims(&forward_hops));
    let halves = [1, 1 << (TAG_COLUMNS / 2)];
    let of_both = dot(&halves, &of_tags) ^ dot(&halves, &claims[..of_tags.len()]);
    claims.splice(..of_tags.len(), [of_both]);

    let inverse = probe.map(|(output, last)| {
        backward.ends = Some(Ends { input: Tags::new(&last.arrived(), form), output }.into());
        Route { hops: backward_hops.into(), accumulator: backward }
    });
    let route = Route { hops: forward_hops.into(), accumulator: forward };
    Ok(SetUp { route, inverse, table: table.arrived(), claims })
}

impl SetUp {
    pub fn is_for(&self, cut: &Cut, ways: Ways) -> bool {
        self.route.hops.cut == *cut && self.inverse.is_some() == (ways == Ways::Both)
    }

    /// Shuffles the first table, if the tags and the probe went without one.
    pub fn with_table(
        mut self,
        table: Vec<Column>,
        workers: &mut [ShuffleWorker],
        rota: &mut Rota,
    ) -> Result<Self, Fault> {
        let (Route { hops, accumulator }, mut jobs) = (&mut self.route, Vec::new());
        let table = enqueue(hops, table, false, rota, &mut jobs);
        carry(workers, jobs.into_iter(), &mut [&mut *accumulator])?;
        self.claims.extend(accumulator.take_claims(hops));
        Ok(Self { table: table.arrived(), ..self })
    }
}

/// Adds the passes of a table to the jobs for the claim accumulator of their direction.
/// `with_offsets` is for the 64 columns of
/// the tags or the probe, to which every hop adds its own.
fn enqueue<'a>(
    hops: &'a Hops,
    table: Vec<Column>,
    with_offsets: bool,
    rota: &mut Rota,
    jobs: &mut Vec<Job<'a>>,
) -> PendingTable {
    let mut columns = 0;
    PendingTable::new(hops.rows(), table, |input, recipient| {
        // Each pass is a hand-over ahead of the next, so that they do not all want the same links at once.
        let lead = Urgency::of_hand_overs(1, hops.rows() * input.len());
        jobs.iter_mut().for_each(|earlier| earlier.pass.urgency = earlier.pass.urgency + lead);
        let first_offset_bit = with_offsets.then_some(columns);
        columns += input.len();
        let pass = Pass {
            hops,
            path: rota.path(hops),
            carriers: rota.whole(input.len()),
            input,
            first_offset_bit,
            urgency: Urgency::default(),
        };
        jobs.push(Job { pass, accumulator: hops.direction as usize, recipient });
    })
}
