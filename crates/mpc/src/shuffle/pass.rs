//! A few columns on their way through the ten hops.

use std::sync::Arc;

use gridlock_circuit::{BATCH_COLUMNS, Column, Fabric, Recipient, ShardLost, Urgency};
use gridlock_kernels::planes::xor;
use gridlock_kernels::transpose::to_planes;
use gridlock_sharing::{Gf8, Prg};

use super::hops::Hops;
use super::masks::Masks;
use super::matrix::{BitMatrix, chunk_of, planes_mut};
use super::path::HOPS;
use super::reshare::Reshare;
use super::worker::{Packing, ShuffleWorker};
use crate::Fault;
use crate::committee::{LagrangeConstants, Trio, add_plane, planes};

/// Some columns to be moved.
pub struct Pass<'a> {
    pub hops: &'a Hops,
    pub input: Vec<Column>,
    /// For tags and the probe, which byte of each hop's offsets these columns take up.
    pub offset_byte: Option<usize>,
    /// Of what waits for the output.
    pub urgency: Urgency,
}

/// What I held during a pass, which is what the check needs.
pub struct Trace {
    pub input: Vec<Column>,
    /// My XOR share on entering each hop that I took part in.
    pub entering: [Option<BitMatrix>; HOPS],
    pub output: Arc<Vec<Column>>,
}

impl Pass<'_> {
    /// The output is delivered before it is checked. Round `r` is the `r`th leg of all three shares. I hold one of them in it, or sit it out.
    pub fn run(mut self, worker: &mut ShuffleWorker, mut recipient: Recipient) -> Result<Trace, Fault> {
        self.input = worker.party.wire.among_shards(|_| recipient.rows_to_move(self.input))?;
        let (path, rows, width) = (&self.hops.path, self.hops.own_rows(), self.input.len());
        assert!((1..=BATCH_COLUMNS).contains(&width) && self.input.iter().all(|column| column.len() == rows));
        let (lagrange, pads) = (*worker.party.lagrange(), Masks::draw(&mut worker.party));
        let legs = path.legs(lagrange.me());
        let mut entering = [const { None }; HOPS];
        worker.begin_pass()?;

        let (packing, mut share, mut mask) = (Packing { width, rows }, None, None);
        let reshare = Reshare::new(path.holders(HOPS - 1), packing, recipient.lanes(), worker.party.tuning);
        for (round, leg) in legs.iter().enumerate() {
            let hand_overs_left = Urgency::of_hand_overs(legs.len() - round, rows * width);
            worker.party.wire.set_urgency(self.urgency + hand_overs_left);
            // The output's mask is drawn while I have no share that anyone could be waiting for.
            if leg.is_none() && mask.is_none() {
                let table = mask.insert(pads.random_table(width, rows));
                reshare.lanes_without(lagrange.me()).for_each(|lane| recipient.deliver_to(lane, table));
            }
            if round == 0 && leg.is_some() {
                share = Some(BitMatrix::build(width, rows, |chunk, words| {
                    add_xor_share(words, &self.input, chunk, path.trio(0), &lagrange)
                }));
            }
            for hop in leg.iter().flat_map(|leg| leg.hops.clone()) {
                entering[hop] = share.take();
                let entered = entering[hop].as_ref().expect("whoever has a leg holds a share");
                let permute = |fabric: &_| self.hop(fabric, hop, entered, &pads, mask.as_deref(), &lagrange);
                share = Some(worker.party.wire.among_shards(permute)?);
            }
            if let Some(next) = legs.get(round + 1) {
                let (to, from) =
                    (leg.as_ref().and_then(|leg| leg.to), next.as_ref().and_then(|leg| leg.from));
                share = worker.relay(packing, to.zip(share), from)?;
            }
        }

        let mut output = mask.expect("every member sits out a round");
        let deliver = |lane, table: &[Column]| recipient.deliver_to(lane, table);
        reshare.run(&mut worker.party, share.as_ref(), &pads, &mut output, deliver)?;
        let output = Arc::new(output);
        recipient.deliver(&output);
        worker.end_pass(width * rows.div_ceil(64))?;
        Ok(Trace { input: self.input, entering, output })
    }

    /// Permutes my share, and pads it for the change of holders that follows. After the last hop it
    /// also takes my part of the output's mask.
    fn hop(
        &self,
        fabric: &Fabric,
        hop: usize,
        share: &BitMatrix,
        pads: &Masks,
        mask: Option<&[Column]>,
        lagrange: &LagrangeConstants,
    ) -> Result<BitMatrix, ShardLost> {
        let (hops, me) = (self.hops, lagrange.me());
        let partners = hops.path.pad_partners(hop, me);
        // One of the three adds the offsets. They take turns, to share the work.
        let offset_byte = self.offset_byte.filter(|_| hops.path.holders(hop)[hop % 3] == me);
        let mask = (hop == HOPS - 1).then(|| mask.expect("the last holders have sat out an earlier round"));
        hops.plan(hop).apply(fabric, share, |chunk, words| {
            partners.iter().for_each(|&partner| pads.pair(partner, hop, chunk).mask(words));
            if let Some(byte) = offset_byte {
                add_offsets(words, hops.offsets(hop, hops.direction, chunk), byte);
            }
            if let Some(mask) = mask {
                add_xor_share(words, mask, chunk, hops.path.trio(hop), lagrange);
            }
        })
    }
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
