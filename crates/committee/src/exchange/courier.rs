//! Sends sheets of any size without running too far ahead of the receiver.

use gridlock_kernels::planes::xor;

use crate::party::Party;
use crate::seating::{Seat, Trio};
use crate::{Fault, MAX_MESSAGE_BYTES, MAX_UNREAD_BYTES, Step, Tag};

const PIECE_WORDS: usize = MAX_MESSAGE_BYTES / 8;
/// A pass sends at most two sheets from one member to another, and this many pieces of each may be
/// unread. That is three quarters of what a channel allows.
const WINDOW_PIECES: usize = MAX_UNREAD_BYTES / MAX_MESSAGE_BYTES * 3 / 8;
/// The receiver of a sheet reports after this many pieces, if the sender needs it to.
const REPORT_PIECES: usize = WINDOW_PIECES / 6;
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
        out: Option<(Seat, &[u64])>,
        into: Option<(Seat, &mut [u64])>,
    ) -> Result<(), Fault> {
        let wire = &mut self.party.wire;
        let mut out = out.map(|(to, words)| (to, words.chunks(PIECE_WORDS)));
        let mut into = into.map(|(from, words)| (from, words.chunks_mut(PIECE_WORDS)));
        let pieces =
            out.as_ref().map(|out| out.1.len()).or(into.as_ref().map(|into| into.1.len())).unwrap_or(0);
        let needs_report =
            |piece: usize| (WINDOW_PIECES..pieces).contains(&piece) && piece.is_multiple_of(REPORT_PIECES);
        // Sending leads, so that a late sender upstream does not hold up the receiver downstream.
        let lead = pieces.min(WINDOW_PIECES / 2);
        for turn in 0..pieces + lead {
            if let (Some(piece), Some((from, rest))) = (turn.checked_sub(lead), &mut into) {
                wire.recv(*from, Step::ExchangeHop, rest.next().expect("one for each turn"))?;
                if needs_report(piece + 1 + WINDOW_PIECES - REPORT_PIECES) {
                    wire.send(*from, Step::ExchangeProgress, &PROGRESS)?;
                }
            }
            if let Some((to, rest)) = &mut out {
                if needs_report(turn) {
                    wire.recv(*to, Step::ExchangeProgress, &mut [0])?;
                }
                wire.send(*to, Step::ExchangeHop, rest.next().unwrap_or_default())?;
            }
        }
        Ok(())
    }

    /// Replaces the XOR share of each of three holders with their sum. The first is the king.
    pub fn sum(&mut self, holders: [Seat; 3], words: &mut [u64]) -> Result<(), Fault> {
        let ([king, others @ ..], me, wire) = (holders, self.party.me(), &mut self.party.wire);
        let answer = Tag { step: Step::ExchangeReturn, from_king: true };
        let mut pieces: Vec<&mut [u64]> = words.chunks_mut(PIECE_WORDS).collect();
        if me == king {
            let mut part = Vec::new();
            for piece in pieces {
                part.resize(piece.len(), 0);
                for other in others {
                    wire.recv(other, Step::ExchangeReturn, &mut part)?;
                    xor(piece, &part);
                }
                others.into_iter().try_for_each(|other| wire.send(other, answer, piece))?;
            }
        } else {
            let lead = pieces.len().min(WINDOW_PIECES);
            for turn in 0..pieces.len() + lead {
                if let Some(answered) = turn.checked_sub(lead) {
                    wire.recv(king, answer, pieces[answered])?;
                }
                if let Some(piece) = pieces.get(turn) {
                    wire.send(king, Step::ExchangeReturn, piece)?;
                }
            }
        }
        self.party.record(Trio::new(holders), words);
        Ok(())
    }
}
