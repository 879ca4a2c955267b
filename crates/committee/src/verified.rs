//! The only way from shares of a secret to public bits.

use std::panic::resume_unwind;
use std::thread;

use gridlock_circuit::Column;
use gridlock_kernels::gf64::dot;
use gridlock_sharing::Prg;

use crate::exchange::Exchanges;
use crate::gates::{self, Lane};
use crate::party::Party;
use crate::seating::planes;
use crate::{Fault, PLANES, Step, Tuning};

/// Shows that every gate of every lane and every exchange so far has been checked.
///
/// It keeps the lanes and the exchanges borrowed, so nothing more can be computed while it lives.
pub(crate) struct Verified<'a> {
    party: &'a mut Party,
    lanes: &'a mut [Lane],
    tuning: Tuning,
    _gates: gates::Proved,
}

impl<'a> Verified<'a> {
    /// The order matters. Either check could depend on secrets if it were run on sharings that a
    /// two-faced king had made inconsistent, and gates and exchanges feed each other. So both
    /// compare all their transcripts before either opens its verdict.
    pub fn establish(
        party: &'a mut Party,
        lanes: &'a mut [Lane],
        exchanges: &'a mut Exchanges,
        tuning: Tuning,
    ) -> Result<Self, Fault> {
        party.wire.check()?;
        let unproved = gates::settle(lanes)?;
        exchanges.verify(party)?;
        let gates = unproved.prove(party)?;
        Ok(Self { party, lanes, tuning, _gates: gates })
    }

    /// Makes a column public. The result is right, or this fails.
    pub fn open(&mut self, column: &Column) -> Result<Vec<u64>, Fault> {
        if column.plane_words() <= self.tuning.direct_words {
            return self.party.open_checked(Step::OpenShares, column);
        }
        let mut bits = vec![0; column.plane_words()];
        if bits.len() <= self.tuning.batch_words {
            return open_through_kings(self.party, planes(column), &mut bits).map(|()| bits);
        }
        // One thread cannot fill the links, and the lanes are idle. Each opens a piece on its own.
        let piece_words = bits.len().div_ceil(self.lanes.len());
        thread::scope(|scope| {
            let pieces = self.lanes.iter_mut().zip(bits.chunks_mut(piece_words)).enumerate();
            let threads = Vec::from_iter(pieces.map(|(piece, (lane, bits))| {
                let shares = planes(column).map(|plane| &plane[piece * piece_words..][..bits.len()]);
                scope.spawn(move || open_through_kings(lane.party(), shares, bits))
            }));
            threads.into_iter().try_for_each(|thread| thread.join().unwrap_or_else(|bug| resume_unwind(bug)))
        })?;
        Ok(bits)
    }
}

/// Sending shares to everyone costs each member 12 bits a bit. Announcing the bits through kings
/// costs 1.6, and one short opening then checks the whole announcement. `bits` must be zero.
fn open_through_kings(party: &mut Party, shares: [&[u64]; PLANES], bits: &mut [u64]) -> Result<(), Fault> {
    party.seating().add_xor_share(bits, shares);
    party.announce(Step::OpenWide, bits)?;
    party.compare_transcripts(Step::OpenTranscript)?;
    let error = weighted_error(Prg::new(&party.coin(Step::OpenWeights)?), shares, bits);
    if party.open_checked(Step::OpenError, &error)? != [0] {
        return Err(party.wire.fail(Fault::WrongOpening));
    }
    Ok(())
}

/// A share of `Σ weight[w] · (shares[w] + bits[w])` in GF(2⁶⁴).
fn weighted_error(mut weights: Prg, shares: [&[u64]; PLANES], bits: &[u64]) -> Column {
    const STRIDE_WORDS: usize = 1024;
    let (mut error, mut stride) = (vec![0; PLANES], [0; STRIDE_WORDS]);
    for start in (0..bits.len()).step_by(STRIDE_WORDS) {
        weights.fill(&mut stride);
        error[0] ^= dot(&stride, &bits[start..]);
        for (error, plane) in error.iter_mut().zip(shares) {
            *error ^= dot(&stride, &plane[start..]);
        }
    }
    Column::from_words(PLANES, 64, error)
}
