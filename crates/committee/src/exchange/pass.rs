//! A few columns on their way through the ten hops.

use std::sync::Arc;

use gridlock_circuit::{Column, PARCEL_COLUMNS};
use gridlock_kernels::planes::xor;
use gridlock_kernels::transpose::to_planes;
use gridlock_sharing::{Gf8, Prg};
use rayon::prelude::*;

use super::courier::Courier;
use super::hops::Hops;
use super::pads::Pads;
use super::path::{HOPS, LEGS};
use super::pipeline::Baton;
use super::sheet::{Sheet, block_of, blocks_of, planes_mut};
use crate::Fault;
use crate::seating::{Seating, Trio, add_plane, add_weighted, planes};

/// Some columns to be moved.
pub struct Pass<'a> {
    pub hops: &'a Hops,
    pub input: Vec<Column>,
    /// For tags and the probe, which byte of each hop's offsets these columns take up.
    pub offset_byte: Option<usize>,
}

/// What I held during a pass, which is what the check needs.
pub struct Trace {
    pub input: Vec<Column>,
    /// My XOR share on entering each hop that I took part in.
    pub entering: [Option<Sheet>; HOPS],
    pub output: Arc<[Column]>,
}

impl Pass<'_> {
    pub fn run(self, courier: &mut Courier, baton: &Baton) -> Result<Trace, Fault> {
        let (path, rows, width) = (&self.hops.path, self.hops.rows, self.input.len());
        assert!(
            (1..=PARCEL_COLUMNS).contains(&width) && self.input.iter().all(|column| column.len() == rows)
        );
        let (seating, pads) = (*courier.party.seating(), Pads::draw(&mut courier.party));
        let legs = path.legs(seating.me());
        let mut entering = [const { None }; HOPS];
        courier.begin_pass()?;

        let mut share = legs[0].as_ref().map(|_| {
            Sheet::build(width, rows, |block, words| {
                add_xor_share(words, &self.input, block, path.trio(0), &seating)
            })
        });
        for (round, leg) in legs.iter().enumerate() {
            for hop in leg.iter().flat_map(|leg| leg.hops.clone()) {
                entering[hop] = share.take();
                share = entering[hop].as_ref().map(|share| self.hop(hop, share, &pads, &seating));
            }
            if round + 1 < LEGS {
                let (to, from) =
                    (leg.as_ref().and_then(|leg| leg.to), legs[round + 1].as_ref().and_then(|leg| leg.from));
                let leaving = std::mem::replace(&mut share, from.map(|_| Sheet::zeros(width, rows)));
                let relay = || courier.relay(to.zip(leaving), from.zip(share.as_mut()));
                if round == 0 { baton.in_turn(relay) } else { relay() }?;
            }
        }

        // The last trio learns the output plus a random table, and corrects its shares of that table.
        let (mut output, last) = (pads.into_random_table(width, rows), path.trio(HOPS - 1));
        if let Some(mut share) = share {
            let blocks = share.blocks.par_iter_mut().enumerate();
            blocks.for_each(|(block, words)| add_xor_share(words, &output, block, last, &seating));
            courier.sum(path.holders(HOPS - 1), &mut share)?;
            add_to_shares(&mut output, seating.weight(last), &share);
        }
        courier.end_pass(width * rows.div_ceil(64))?;
        Ok(Trace { input: self.input, entering, output: output.into() })
    }

    /// Permutes my share, and pads it for the change of holders that follows.
    fn hop(&self, hop: usize, share: &Sheet, pads: &Pads, seating: &Seating) -> Sheet {
        let (hops, me) = (self.hops, seating.me());
        let partners = hops.path.pad_partners(hop, me);
        // One of the three adds the offsets. They take turns, to share the work.
        let offset_byte = self.offset_byte.filter(|_| hops.path.holders(hop)[hop % 3] == me);
        hops.plan(hop).apply(share, |block, words| {
            partners.iter().for_each(|&partner| pads.pair(partner, hop, block).mask(words));
            if let Some(byte) = offset_byte {
                add_offsets(words, hops.offsets(hop, hops.direction, block), byte);
            }
        })
    }
}

/// Adds my part of `trio`'s XOR sharing of one block of a Shamir-shared table.
fn add_xor_share(words: &mut [u64], table: &[Column], block: usize, trio: Trio, seating: &Seating) {
    let factor = seating.lagrange(trio, seating.me(), Gf8::ZERO);
    for (target, column) in planes_mut(words, table.len()).into_iter().zip(table) {
        add_plane(target, 0, factor, planes(column).map(|plane| block_of(plane, block)));
    }
}

fn add_to_shares(table: &mut [Column], weight: Gf8, sheet: &Sheet) {
    for (index, column) in table.iter_mut().enumerate() {
        blocks_of(column).enumerate().for_each(|(block, mut shares)| {
            add_weighted(
                &mut shares,
                0,
                weight,
                sheet.planes(block).nth(index).expect("one for each column"),
            );
        });
        column.clear_tail();
    }
}

/// Adds one byte of each row's offset to a block of eight planes.
fn add_offsets(block: &mut [u64], mut offsets: Prg, byte: usize) {
    const STRIDE_WORDS: usize = 16;
    let mut planes = planes_mut(block, PARCEL_COLUMNS);
    let (mut rows, mut bits) = ([0; 64 * STRIDE_WORDS], [[0; STRIDE_WORDS]; PARCEL_COLUMNS]);
    for start in (0..planes[0].len()).step_by(STRIDE_WORDS) {
        offsets.fill(&mut rows);
        rows.iter_mut().for_each(|row| *row >>= 8 * byte);
        to_planes(&rows, &mut bits.each_mut().map(|plane| plane.as_mut_slice()));
        planes.iter_mut().zip(&bits).for_each(|(plane, bits)| xor(&mut plane[start..], bits));
    }
}
