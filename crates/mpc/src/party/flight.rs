//! A reshare that is begun now and finished later, so that the links carry several at once.
//!
//! Its words are cut into fifths, each with a king and a trio of its own. So every link carries the same, and nobody
//! gets far ahead. Messages must be read in the order in which they were sent.

use std::ops::Range;

use gridlock_circuit::{MOST_UNREAD_FLIGHT_BITS, Way};
use gridlock_kernels::planes::xor;
use gridlock_sharing::Gf8;

use super::Party;
use crate::committee::{PartyIndex, Trio, add_weighted};
use crate::{Committee, Fault, MAX_UNREAD_BYTES, PLANES, Tag, Topic};

const _: () = assert!(2 * MOST_UNREAD_FLIGHT_BITS <= 8 * MAX_UNREAD_BYTES as u64);

const PARTS: Tag = Tag { topic: Topic::And, from_king: false };
const ANSWER: Tag = Tag { topic: Topic::And, from_king: true };

pub(crate) struct Flight {
    way: Way,
    /// My part of the sum, and in the end those words of the sum that I hear.
    pub words: Vec<u64>,
    pub shares: [Vec<u64>; PLANES],
    /// All five hear so many words at the start.
    pub told_words: usize,
    fifths: Vec<Fifth>,
}

struct Fifth {
    words: Range<usize>,
    king: PartyIndex,
    /// `None` for all five.
    trio: Option<Trio>,
}

impl Fifth {
    fn is_heard_by(&self, member: PartyIndex) -> bool {
        self.trio.is_none_or(|trio| trio.contains(member))
    }

    /// Whether `member` is sent the others' parts.
    fn is_summed_by(&self, member: PartyIndex, way: Way) -> bool {
        match way {
            Way::Direct => self.is_heard_by(member),
            Way::ThroughKings => self.king == member,
        }
    }
}

impl Party {
    /// Sends my parts of [`Party::reshare_into`], with the same demands on `shares`.
    pub fn begin_flight(
        &mut self,
        way: Way,
        mut words: Vec<u64>,
        mut shares: [Vec<u64>; PLANES],
        told_words: usize,
    ) -> Result<Flight, Fault> {
        self.add_masks(told_words, &mut words, &mut shares.each_mut().map(Vec::as_mut_slice));
        self.add_zero(&mut words);
        self.next_king += 1;
        let first = PartyIndex::ALL[self.next_king % Committee::SIZE];
        let fifths = |all: Range<usize>, is_told: bool| {
            (0..Committee::SIZE).map(move |fifth| {
                let cut = |fifth| all.start + all.len() * fifth / Committee::SIZE;
                let king = first.after(fifth);
                let trio = (!is_told).then(|| Trio::new([king, king.after(1), king.after(2)]));
                Fifth { words: cut(fifth)..cut(fifth + 1), king, trio }
            })
        };
        let fifths = fifths(0..told_words, true).chain(fifths(told_words..words.len(), false)).collect();
        let flight = Flight { way, words, shares, told_words, fifths };
        for peer in self.me().others() {
            self.send_fifths(peer, PARTS, &flight, |fifth| fifth.is_summed_by(peer, way))?;
        }
        Ok(flight)
    }

    /// As a king, adds up my fifths and sends them on.
    pub fn answer_flight(&mut self, flight: &mut Flight) -> Result<(), Fault> {
        assert_eq!(flight.way, Way::ThroughKings);
        let me = self.me();
        self.add_parts(flight)?;
        me.others().try_for_each(|peer| {
            self.send_fifths(peer, ANSWER, flight, |fifth| fifth.king == me && fifth.is_heard_by(peer))
        })
    }

    /// Afterwards the flight has my shares of the sum, and the told words.
    pub fn finish_flight(&mut self, flight: &mut Flight) -> Result<(), Fault> {
        let me = self.me();
        match flight.way {
            Way::Direct => self.add_parts(flight)?,
            Way::ThroughKings => me.others().try_for_each(|king| {
                let is_answered = |fifth: &Fifth| fifth.king == king && fifth.is_heard_by(me);
                self.recv_fifths(king, ANSWER, flight, is_answered, <[u64]>::copy_from_slice)
            })?,
        }
        self.owes_comparison |= flight.told_words > 0;
        let mut shares = flight.shares.each_mut().map(Vec::as_mut_slice);
        for fifth in flight.fifths.iter().filter(|fifth| fifth.is_heard_by(me)) {
            let sum = &flight.words[fifth.words.clone()];
            match fifth.trio {
                Some(trio) => self.record(trio, sum),
                None => _ = self.transcript.update(bytemuck::cast_slice(sum)),
            }
            let weight = fifth.trio.map_or(Gf8::ONE, |trio| self.lagrange().weight(trio));
            add_weighted(&mut shares, fifth.words.start, weight, sum);
        }
        Ok(())
    }

    fn add_parts(&mut self, flight: &mut Flight) -> Result<(), Fault> {
        let (me, way) = (self.me(), flight.way);
        me.others()
            .try_for_each(|peer| self.recv_fifths(peer, PARTS, flight, |it| it.is_summed_by(me, way), xor))
    }

    fn send_fifths(
        &mut self,
        to: PartyIndex,
        tag: Tag,
        flight: &Flight,
        is_sent: impl Fn(&Fifth) -> bool,
    ) -> Result<(), Fault> {
        self.inbox.clear();
        for fifth in flight.fifths.iter().filter(|fifth| is_sent(fifth)) {
            self.inbox.extend_from_slice(&flight.words[fifth.words.clone()]);
        }
        self.wire.send(to, tag, &self.inbox)
    }

    fn recv_fifths(
        &mut self,
        from: PartyIndex,
        tag: Tag,
        flight: &mut Flight,
        is_sent: impl Fn(&Fifth) -> bool,
        take: impl Fn(&mut [u64], &[u64]),
    ) -> Result<(), Fault> {
        let sent = || flight.fifths.iter().filter(|fifth| is_sent(fifth)).map(|fifth| fifth.words.clone());
        self.inbox.resize(sent().map(|words| words.len()).sum(), 0);
        self.wire.recv(from, tag, &mut self.inbox)?;
        let mut rest = &self.inbox[..];
        for words in sent() {
            let theirs = rest.split_off(..words.len()).expect("the lengths add up");
            take(&mut flight.words[words], theirs);
        }
        Ok(())
    }
}
