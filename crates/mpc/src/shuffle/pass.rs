//! A few columns on their way through the ten hops.

use std::ops::Range;
use std::sync::Arc;

use gridlock_circuit::{BATCH_COLUMNS, Column, Cut, Fabric, Recipient, ShardLost, Urgency};
use gridlock_kernels::planes::xor;
use gridlock_kernels::transpose::to_planes;
use gridlock_sharing::{Gf8, Prg};

use super::carriers::Carriers;
use super::hops::Hops;
use super::masks::Masks;
use super::matrix::{BitMatrix, CHUNK_WORDS, chunk_of, planes_mut};
use super::path::HOPS;
use super::reshare::Reshare;
use super::worker::{Packing, ShuffleWorker};
use crate::Fault;
use crate::committee::{LagrangeConstants, PartyIndex, Trio, add_plane, planes};

/// Some columns to be moved.
pub struct Pass<'a> {
    pub hops: &'a Hops,
    pub input: Vec<Column>,
    pub carriers: Carriers,
    /// For tags and the probe, which byte of each hop's offsets these columns take up. They have one carrier.
    pub offset_byte: Option<usize>,
    /// Of what waits for the output.
    pub urgency: Urgency,
}

/// What I held during a pass, which is what the check needs.
pub struct Trace {
    /// Of this and the output, a shard has the rows for which it has tags.
    pub input: Vec<Column>,
    pub output: Arc<Vec<Column>>,
    /// My XOR share of the `carried` columns, on entering each hop that I took part in.
    pub entering: [Option<BitMatrix>; HOPS],
    carried: Range<usize>,
}

impl Trace {
    /// One chunk of each column. Those that other shards carried are zero.
    pub fn planes_entering(&self, hop: usize, chunk: usize) -> impl Iterator<Item = &[u64]> {
        let mut own = self.entering[hop].iter().flat_map(move |share| share.planes(chunk));
        let plane = move |column| self.carried.contains(&column).then(|| own.next()).flatten();
        (0..self.input.len()).map(plane).map(|plane| plane.unwrap_or(&[0; CHUNK_WORDS]))
    }
}

impl Pass<'_> {
    /// The output is delivered before it is checked. Round `r` is the `r`th leg of all three shares. I hold one of them in it, or sit it out.
    pub fn run(self, worker: &mut ShuffleWorker, mut recipient: Recipient) -> Result<Trace, Fault> {
        let (path, width) = (&self.hops.path, self.input.len());
        let [held, wanted] = recipient.cuts_or(&self.hops.cut);
        assert!((1..=BATCH_COLUMNS).contains(&width));
        assert!(self.input.iter().all(|column| column.len() == held.own().len()));
        let (lagrange, pads) = (*worker.party.lagrange(), Masks::draw(&mut worker.party));
        let me = lagrange.me();
        let carried = self.carriers.columns_of(held.shard());
        let legs = path.legs(me).map(|leg| leg.filter(|_| !carried.is_empty()));
        let on_the_way = Packing { width: carried.len(), rows: self.hops.rows() };
        let returned = Packing { width, rows: wanted.own().len() };
        let reshare = Reshare::new(path.holders(HOPS - 1), returned, recipient.lanes(), worker.party.tuning);

        let mut share = None;
        if path.trio(0).contains(me) {
            let own = BitMatrix::build(width, held.own().len(), |chunk, words| {
                add_xor_share(words, &self.input, chunk, path.trio(0), &lagrange)
            });
            share = worker.party.wire.among_shards(|fabric| self.carriers.gather(fabric, own, &held))?;
        }
        worker.begin_pass()?;
        let mut entering = [const { None }; HOPS];
        let mut mask = None;
        for (round, leg) in legs.iter().enumerate() {
            let hand_overs_left = Urgency::of_hand_overs(legs.len() - round, on_the_way.rows * carried.len());
            worker.party.wire.set_urgency(self.urgency + hand_overs_left);
            // The output's mask is drawn while I have no share that anyone could be waiting for.
            if leg.is_none() && mask.is_none() {
                let table = mask.insert(pads.random_table(width, returned.rows));
                reshare.lanes_without(me).for_each(|lane| recipient.deliver_to(lane, table));
            }
            for hop in leg.iter().flat_map(|leg| leg.hops.clone()) {
                let entered = entering[hop].insert(share.expect("whoever has a leg holds a share"));
                share = Some(self.hop(hop, entered, &pads, me));
            }
            if let Some(next) = legs.get(round + 1).filter(|_| !carried.is_empty()) {
                let (to, from) =
                    (leg.as_ref().and_then(|leg| leg.to), next.as_ref().and_then(|leg| leg.from));
                share = worker.relay(on_the_way, to.zip(share), from)?;
            }
        }

        let mut output = mask.expect("every member sits out a round");
        let last = path.trio(HOPS - 1);
        if last.contains(me) {
            let scatter = |fabric: &_| self.carriers.scatter(fabric, share.take(), &wanted);
            let mut own = worker.party.wire.among_shards(scatter)?;
            own.update(|chunk, words| add_xor_share(words, &output, chunk, last, &lagrange));
            share = Some(own);
        }
        let deliver = |lane, table: &[Column]| recipient.deliver_to(lane, table);
        reshare.run(&mut worker.party, share.as_ref(), &pads, &mut output, deliver)?;
        let output = Arc::new(output);
        recipient.deliver(&output);
        worker.end_pass(on_the_way.matrix_words().max(returned.matrix_words()))?;
        let trace = Trace { input: self.input, output, entering, carried };
        worker.party.wire.among_shards(|fabric| to_the_tags(fabric, trace, [&held, &wanted], &self.hops.cut))
    }

    /// Permutes my share, and pads it for the change of holders that follows.
    fn hop(&self, hop: usize, share: &BitMatrix, pads: &Masks, me: PartyIndex) -> BitMatrix {
        let hops = self.hops;
        let partners = hops.path.pad_partners(hop, me);
        // One of the three adds the offsets. They take turns, to share the work.
        let offset_byte = self.offset_byte.filter(|_| hops.path.holders(hop)[hop % 3] == me);
        hops.plan(hop).apply(share, |chunk, words| {
            partners.iter().for_each(|&partner| pads.pair(partner, hop, chunk).mask(words));
            if let Some(byte) = offset_byte {
                add_offsets(words, hops.offsets(hop, hops.direction, chunk), byte);
            }
        })
    }
}

/// Takes the rows of both ends to the shards that have their tags. Few move, since the lanes have about equal parts.
fn to_the_tags(
    fabric: &Fabric,
    mut trace: Trace,
    [held, wanted]: [&Cut; 2],
    tags: &Cut,
) -> Result<Trace, ShardLost> {
    let input = fabric.begin_recut(trace.input, held, tags);
    let output = (wanted != tags).then(|| fabric.begin_recut(trace.output.to_vec(), wanted, tags));
    trace.input = input.finish()?;
    if let Some(output) = output {
        trace.output = output.finish()?.into();
    }
    Ok(trace)
}

/// Adds my part of `trio`'s XOR sharing of one chunk of a Shamir-shared table.
fn add_xor_share(
    words: &mut [u64],
    table: &[Column],
    chunk: usize,
    trio: Trio,
    lagrange: &LagrangeConstants,
) {
    let factor = lagrange.lagrange(trio, lagrange.me(), Gf8::ZERO);
    for (target, column) in planes_mut(words, table.len()).into_iter().zip(table) {
        add_plane(target, 0, factor, planes(column).map(|plane| chunk_of(plane, chunk)));
    }
}

/// Adds one byte of each row's offset to a chunk of eight planes.
fn add_offsets(chunk: &mut [u64], mut offsets: Prg, byte: usize) {
    const STRIDE_WORDS: usize = 16;
    let mut planes = planes_mut(chunk, BATCH_COLUMNS);
    let (mut rows, mut bits) = ([0; 64 * STRIDE_WORDS], [[0; STRIDE_WORDS]; BATCH_COLUMNS]);
    for start in (0..planes[0].len()).step_by(STRIDE_WORDS) {
        offsets.fill(&mut rows);
        rows.iter_mut().for_each(|row| *row >>= 8 * byte);
        to_planes(&rows, &mut bits.each_mut().map(|plane| plane.as_mut_slice()));
        planes.iter_mut().zip(&bits).for_each(|(plane, bits)| xor(&mut plane[start..], bits));
    }
}
