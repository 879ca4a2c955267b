//! Sends sheets of any size without running too far ahead of the receiver.

use gridlock_kernels::planes::xor;

use super::sheet::{BLOCK_WORDS, Sheet};
use crate::party::Party;
use crate::seating::{Seat, Trio};
use crate::{Fault, MAX_UNREAD_BYTES, Step, Tag};

/// A pass sends at most two sheets from one member to another, and this much of each may be unread.
const WINDOW_BYTES: usize = MAX_UNREAD_BYTES / 8 * 3;
/// What may be unread from earlier passes when one starts.
const BACKLOG_BYTES: usize = MAX_UNREAD_BYTES / 8;
const PROGRESS: [u64; 1] = [0];

/// One worker's end of its channel.
pub struct Courier {
    pub party: Party,
    /// The most that anyone has sent anyone since all five last reported. It is the same for all.
    backlog_bytes: usize,
}

impl Courier {
    pub fn new(party: Party) -> Self {
        Self { party, backlog_bytes: 0 }
    }

    /// Waits, if much was sent lately, until the others have finished their previous pass.
    pub fn begin_pass(&mut self) -> Result<(), Fault> {
        if self.backlog_bytes > BACKLOG_BYTES {
            self.backlog_bytes = 0;
            for peer in self.party.me().others() {
                self.party.wire.recv(peer, Step::ExchangeProgress, &mut [0])?;
            }
        }
        Ok(())
    }

    pub fn end_pass(&mut self, sheet_words: usize) -> Result<(), Fault> {
        self.backlog_bytes += 2 * 8 * sheet_words;
        if self.backlog_bytes > BACKLOG_BYTES {
            for peer in self.party.me().others() {
                self.party.wire.send(peer, Step::ExchangeProgress, &PROGRESS)?;
            }
        }
        Ok(())
    }

    /// Hands a share on while taking over another, from a third member.
    pub fn relay(
        &mut self,
        mut out: Option<(Seat, Sheet)>,
        mut into: Option<(Seat, &mut Sheet)>,
    ) -> Result<(), Fault> {
        let either = out.as_ref().map(|(_, sheet)| sheet).or(into.as_ref().map(|(_, sheet)| &**sheet));
        let Some((blocks, window)) = either.map(|sheet| (sheet.blocks.len(), window_blocks(sheet))) else {
            return Ok(());
        };
        // Once a window has been sent, each further stride waits for the receiver to have read one.
        let stride = window / 6;
        let needs_leave =
            |block: usize| (window..blocks).contains(&block) && (block - window).is_multiple_of(stride);
        // Sending leads, so that a late sender upstream does not hold up the receiver downstream.
        let (lead, wire) = (blocks.min(window / 2), &mut self.party.wire);
        for turn in 0..blocks + lead {
            if let (Some(block), Some((from, sheet))) = (turn.checked_sub(lead), &mut into) {
                wire.recv(*from, Step::ExchangeHop, &mut sheet.blocks[block])?;
                if needs_leave(block + 1 + window - stride) {
                    wire.send(*from, Step::ExchangeProgress, &PROGRESS)?;
                }
            }
            if let (true, Some((to, sheet))) = (turn < blocks, &mut out) {
                if needs_leave(turn) {
                    wire.recv(*to, Step::ExchangeProgress, &mut [0])?;
                }
                wire.send(*to, Step::ExchangeHop, &std::mem::take(&mut sheet.blocks[turn]))?;
            }
        }
        Ok(())
    }

    /// Replaces the XOR share of each of three holders with their sum. The first is the king.
    pub fn sum(&mut self, holders: [Seat; 3], sheet: &mut Sheet) -> Result<(), Fault> {
        let ([king, others @ ..], trio, party) = (holders, Trio::new(holders), &mut self.party);
        let answer = Tag { step: Step::ExchangeReturn, from_king: true };
        if party.me() == king {
            let mut part = Vec::new();
            for words in &mut sheet.blocks {
                part.resize(words.len(), 0);
                for other in others {
                    party.wire.recv(other, Step::ExchangeReturn, &mut part)?;
                    xor(words, &part);
                }
                others.into_iter().try_for_each(|other| party.wire.send(other, answer, words))?;
                party.record(trio, words);
            }
        } else {
            let lead = sheet.blocks.len().min(window_blocks(sheet));
            for turn in 0..sheet.blocks.len() + lead {
                if let Some(answered) = turn.checked_sub(lead) {
                    party.wire.recv(king, answer, &mut sheet.blocks[answered])?;
                    party.record(trio, &sheet.blocks[answered]);
                }
                if let Some(words) = sheet.blocks.get(turn) {
                    party.wire.send(king, Step::ExchangeReturn, words)?;
                }
            }
        }
        Ok(())
    }
}

fn window_blocks(sheet: &Sheet) -> usize {
    WINDOW_BYTES / (8 * BLOCK_WORDS * sheet.width)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::exchange::sheet::BLOCK_ROWS;
    use crate::testing::{Fate, Harness};

    /// A ring of relays and a sum, twice over, with sheets larger than a channel may hold. The test
    /// network refuses to hold more, and one member dawdles to let the others run ahead.
    fn send_large_sheets(harness: &Harness, width: usize) -> [Result<(), Fault>; 5] {
        let rows = (MAX_UNREAD_BYTES / (8 * BLOCK_WORDS * width) + 3) * BLOCK_ROWS + 5;
        let sheet = |mark: usize| Sheet::build(width, rows, |block, words| words.fill((mark * block) as u64));
        harness.run(|_, member| {
            let courier = &mut member.exchanges().couriers[0];
            let me = courier.party.me();
            for _ in 0..2 {
                courier.begin_pass()?;
                if me.index() == 0 {
                    std::thread::sleep(Duration::from_millis(100));
                }
                let (from, mut got) = (me.after(4), Sheet::zeros(width, rows));
                courier.relay(Some((me.after(1), sheet(me.index()))), Some((from, &mut got)))?;
                assert!(got.blocks == sheet(from.index()).blocks);
                let holders = [0, 3, 4].map(|seat| Seat::ALL[seat]);
                if holders.contains(&me) {
                    let mut part = sheet(usize::from(me.index() == 3));
                    courier.sum(holders, &mut part)?;
                    assert!(part.blocks == sheet(1).blocks);
                }
                courier.end_pass(width * rows.div_ceil(64))?;
            }
            Ok(courier.begin_pass()?)
        })
    }

    #[test]
    fn large_sheets_flood_nobody() {
        for width in [1, 7] {
            assert_eq!(send_large_sheets(&Harness::new(1), width), [const { Ok(()) }; 5]);
        }
    }

    #[test]
    fn false_reports_of_progress_change_nothing_or_abort() {
        for (len, fate, aborts) in [
            (8, Fate::Deliver, false),
            (9, Fate::Deliver, true),
            (8, Fate::Withhold, true),
            (8, Fate::Repeat, true),
        ] {
            let liar = Harness::new(1).committee.members()[0];
            let harness = Harness::new(1).tap(move |message| {
                if (message.from, message.tag.step) != (liar, Step::ExchangeProgress) {
                    return Fate::Deliver;
                }
                message.payload = vec![0xff; len];
                fate
            });
            assert_eq!(send_large_sheets(&harness, 8).iter().any(Result::is_err), aborts, "{len} {fate:?}");
        }
    }
}
