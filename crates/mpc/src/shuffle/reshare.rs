//! The end of a pass: from the last trio's XOR shares back to Shamir shares.
//!
//! The last holders have added a random sharing `r` to the output `y`. They sum `e = y + r` at a king, who tells
//! a trio, which corrects its shares of `r`. That may be any trio that the king is in, and another for other rows.
//!
//! So a lane's rows go to the lane's own trio. Its two non-receivers then have their shares as soon as they have
//! drawn `r`, and send their parts of the next layers while the table is still on its way.

use std::ops::Range;

use gridlock_circuit::Column;

use super::masks::Masks;
use super::matrix::{BitMatrix, CHUNK_ROWS};
use super::path::HOPS;
use super::worker::{Packing, WINDOW_BYTES};
use crate::committee::{PartyIndex, Trio, add_weighted, planes_mut};
use crate::party::{Party, RoleOrder, Spared};
use crate::{Fault, MAX_MESSAGE_BYTES, Tag, Topic, Tuning};

const ANSWER: Tag = Tag { topic: Topic::ExchangeReturn, from_king: true };

/// Who sums and who hears which rows of one pass. It is the same for all members.
pub struct Reshare {
    holders: [PartyIndex; 3],
    width: usize,
    /// Every row is in exactly one.
    portions: Vec<Portion>,
    /// For each lane that has its rows returned to its own trio.
    lanes: Vec<Trio>,
}

/// The rows of one message.
struct Portion {
    rows: Range<usize>,
    /// One of the holders, and of the trio.
    king: PartyIndex,
    trio: Trio,
    /// The lane whose last rows these are.
    completes: Option<usize>,
}

impl Reshare {
    /// `lanes` are the rows that each lane keeps. Any others go to the holders, whose king is the first.
    pub fn new(
        holders: [PartyIndex; 3],
        packing: Packing,
        lanes: &[Range<usize>],
        tuning: Tuning,
        spared: Spared,
    ) -> Self {
        let Packing { width, rows } = packing;
        // Nothing holds back a king who answers a member that is no holder, so all must fit in one window.
        let fits = width * rows.div_ceil(8) <= WINDOW_BYTES;
        let lanes = if fits && tuning.lanes_keep_their_trios() { lanes } else { &[] };
        let mut reshare = Self { holders, width, portions: Vec::new(), lanes: Vec::new() };
        let (longest, mut done) = (packing.chunks_a_message() * CHUNK_ROWS, 0);
        for (lane, kept) in lanes.iter().enumerate() {
            let trio = RoleOrder::of(lane, 0, spared).trio();
            let kings = Vec::from_iter(holders.into_iter().filter(|&holder| trio.contains(holder)));
            let king = kings[(lane + lane / Trio::COUNT) % kings.len()];
            reshare.add(done..kept.end.min(rows), longest, king, trio, Some(lane));
            reshare.lanes.push(trio);
            done = kept.end.min(rows);
        }
        reshare.add(done..rows, longest, holders[0], Trio::new(holders), None);
        reshare
    }

    fn add(&mut self, rows: Range<usize>, longest: usize, king: PartyIndex, trio: Trio, lane: Option<usize>) {
        let mut start = rows.start;
        while start < rows.end {
            let end = rows.end.min(start / 64 * 64 + longest);
            self.portions.push(Portion {
                rows: start..end,
                king,
                trio,
                completes: lane.filter(|_| end == rows.end),
            });
            start = end;
        }
    }

    /// The lanes whose trio `member` is not in. There its shares of `r` are those of the output already.
    pub fn lanes_without(&self, member: PartyIndex) -> impl Iterator<Item = usize> {
        (0..self.lanes.len()).filter(move |&lane| !self.lanes[lane].contains(member))
    }

    /// Turns `table` from my shares of `r` into those of `y`. If I am a holder, `share` is my XOR share of `e`.
    /// `deliver` is told of each lane as soon as its rows have been corrected.
    pub fn run(
        &self,
        party: &mut Party,
        share: Option<&BitMatrix>,
        pads: &Masks,
        table: &mut [Column],
        mut deliver: impl FnMut(usize, &[Column]),
    ) -> Result<(), Fault> {
        let (me, lagrange) = (party.me(), *party.lagrange());
        let mut learn = |portion: &Portion, mut sum: Vec<u64>| {
            portion.clear_other_rows(&mut sum);
            let (words, weight) = (portion.words(), lagrange.weight(portion.trio));
            for (column, bits) in table.iter_mut().zip(sum.chunks(words.len())) {
                add_weighted(&mut planes_mut(column), words.start, weight, bits);
            }
            portion.completes.into_iter().for_each(|lane| deliver(lane, table));
        };
        let mut numbers = 0..;
        for window in self.windows() {
            let mut sums = Vec::new();
            for (portion, number) in window.iter().zip(&mut numbers) {
                let mut part = share.map_or_else(Vec::new, |share| share.words(portion.words()));
                if share.is_some() && portion.king != me {
                    let other = self.senders(portion).find(|&sender| sender != me).expect("there are two");
                    pads.pair(other, HOPS - 1, number).mask(&mut part);
                    portion.clear_other_rows(&mut part);
                    party.wire.send(portion.king, Topic::ExchangeReturn, &part)?;
                }
                sums.extend(portion.trio.contains(me).then_some((portion, part)));
            }
            for (portion, sum) in sums.iter_mut().filter(|(portion, _)| portion.king == me) {
                party.collect(Topic::ExchangeReturn, self.senders(portion), sum)?;
                portion.clear_other_rows(sum);
                for member in me.others().filter(|&member| portion.trio.contains(member)) {
                    party.wire.send(member, ANSWER, sum)?;
                }
                learn(portion, sum.clone());
            }
            for (portion, sum) in sums.iter_mut().filter(|(portion, _)| portion.king != me) {
                sum.resize(self.width * portion.words().len(), 0);
                party.wire.recv(portion.king, ANSWER, sum)?;
                learn(portion, sum.clone());
            }
            // In the order of the rows, which is the same for the whole trio.
            sums.iter().for_each(|(portion, sum)| party.record(portion.trio, sum));
        }
        Ok(())
    }

    /// The two who send to the king. They add a common pad, so that it learns only the sum.
    fn senders(&self, portion: &Portion) -> impl Iterator<Item = PartyIndex> {
        self.holders.into_iter().filter(|&holder| holder != portion.king)
    }

    fn windows(&self) -> impl Iterator<Item = &[Portion]> {
        let all = self.portions.len().max(1);
        self.portions.chunks(if self.lanes.is_empty() { WINDOW_BYTES / MAX_MESSAGE_BYTES } else { all })
    }
}

impl Portion {
    /// Of each column. The first and the last may hold other rows too.
    fn words(&self) -> Range<usize> {
        self.rows.start / 64..self.rows.end.div_ceil(64)
    }

    fn clear_other_rows(&self, message: &mut [u64]) {
        for column in message.chunks_mut(self.words().len()) {
            column[0] &= u64::MAX << (self.rows.start % 64);
            column[column.len() - 1] &= u64::MAX >> (self.rows.end.wrapping_neg() % 64);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::{Arc, Mutex};

    use super::*;
    use crate::PLANES;
    use crate::testing::{Fate, Harness};

    /// The shares are zero, so a part holds nothing but its pad.
    #[test]
    fn every_part_has_a_pad_that_only_its_two_senders_use() {
        let (log, ends) =
            (Arc::new(Mutex::new(Vec::new())), [0, 9 << 16, 10 << 16, 11 << 16, 12 << 16, 13 << 16]);
        let sink = log.clone();
        let harness = Harness::new(5).tap(move |message| {
            if message.tag == Topic::ExchangeReturn.into() {
                sink.lock().unwrap().extend(message.payload.as_chunks::<16>().0.iter().step_by(16).copied());
            }
            Fate::Deliver
        });
        let packing = Packing { width: 2, rows: 14 << 16 };
        let holders = [0, 2, 3].map(|index| PartyIndex::ALL[index]);
        let lanes = Vec::from_iter(ends.windows(2).map(|ends| ends[0]..ends[1]));
        let outcomes = harness.run(|_, member| {
            let party = &mut member.exchanges().workers[0].party;
            let share = holders.contains(&party.me()).then(|| BitMatrix::build(2, packing.rows, |_, _| ()));
            let (pads, mut table) = (Masks::draw(party), vec![Column::zeros(PLANES, packing.rows); 2]);
            let reshare = Reshare::new(holders, packing, &lanes, party.tuning, Spared::default());
            Ok(reshare.run(party, share.as_ref(), &pads, &mut table, |_, _| ())?)
        });
        assert!(outcomes.iter().all(Result::is_ok));
        let pads = log.lock().unwrap();
        assert_eq!(pads.len(), 2 * 2 * packing.rows / 8 / 256);
        assert_eq!(2 * HashSet::<_>::from_iter(pads.iter()).len(), pads.len());
    }
}
