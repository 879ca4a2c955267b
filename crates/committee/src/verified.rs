//! The only way from shares of a secret to public bits.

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
        Ok(Self { party, tuning, _gates: gates })
    }

    /// Makes a column public. The result is right, or this fails.
    pub fn open(&mut self, column: &Column) -> Result<Vec<u64>, Fault> {
        if column.plane_words() <= self.tuning.direct_words {
            return self.party.open_checked(Step::OpenShares, column);
        }
        // Sending shares to everyone costs each member 12 bits a bit. Announcing the bits through
        // kings costs 1.6, and one short opening then checks the whole announcement.
        let mut bits = vec![0; column.plane_words()];
        self.party.seating().add_xor_share(&mut bits, planes(column));
        self.party.announce(Step::OpenWide, &mut bits)?;
        self.party.compare_transcripts(Step::OpenTranscript)?;
        let error = weighted_error(Prg::new(&self.party.coin(Step::OpenWeights)?), column, &bits);
        if self.party.open_checked(Step::OpenError, &error)? != [0] {
            return Err(self.party.wire.fail(Fault::WrongOpening));
        }
        Ok(bits)
    }
}

/// A share of `Σ weight[w] · (column[w] + bits[w])` in GF(2⁶⁴).
fn weighted_error(mut weights: Prg, column: &Column, bits: &[u64]) -> Column {
    const STRIDE_WORDS: usize = 1024;
    let (mut error, mut stride) = (vec![0; PLANES], [0; STRIDE_WORDS]);
    for start in (0..bits.len()).step_by(STRIDE_WORDS) {
        weights.fill(&mut stride);
        error[0] ^= dot(&stride, &bits[start..]);
        for (error, plane) in error.iter_mut().zip(planes(column)) {
            *error ^= dot(&stride, &plane[start..]);
        }
    }
    Column::from_words(PLANES, 64, error)
}
