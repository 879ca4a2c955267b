//! The only way from shares of a secret to public bits.

use std::panic::resume_unwind;

use gridlock_circuit::{Column, Fabric};
use gridlock_kernels::gf64::dot;
use gridlock_platform::sync::channel::Sender;
use gridlock_platform::thread;
use gridlock_sharing::Prg;
use rayon::prelude::*;

use crate::committee::planes;
use crate::party::Party;
use crate::shuffle::{CombinedClaim, ExchangeClaims};
use crate::verify::checker::PendingClaim;
use crate::verify::claim::BlindClaim;
use crate::{Fault, PLANES, Topic, Tuning};

/// Every gate and every pass from one mark to the next. All before the first has been verified.
pub(crate) struct Unverified {
    /// At least one for each lane.
    pub gates: Vec<PendingClaim>,
    pub exchanges: Option<ExchangeClaims>,
    /// Tells the member that both verdicts were good. Its next check waits for that.
    pub passed: Sender<()>,
}

/// Shows that every gate of every lane and every exchange up to a mark has been checked.
///
/// It may open only what was computed before that mark. So either it keeps the whole member borrowed, or it is given
/// only the columns that a [`Mark`](crate::Mark) has owned since then.
pub(crate) struct Verified<'a> {
    party: &'a mut Party,
    open_workers: &'a mut [Party],
    tuning: Tuning,
}

impl<'a> Verified<'a> {
    /// The order matters. Either check could depend on secrets if it were run on sharings that a
    /// two-faced king had made inconsistent, and gates and exchanges feed each other. So both
    /// compare all their transcripts before either opens its verdict. Up to there they run side by side.
    ///
    /// Shards feed each other too. So no verdict leaves before all have compared, and nothing is opened before all
    /// have had good verdicts.
    pub fn establish(
        party: &'a mut Party,
        open_workers: &'a mut [Party],
        Unverified { gates, exchanges, passed }: Unverified,
        tuning: Tuning,
    ) -> Result<Self, Fault> {
        party.wire.check()?;
        let of_exchanges = exchanges.map(|claims| CombinedClaim::new(party, claims)).transpose()?.flatten();
        let of_gates: Result<Vec<_>, _> = gates.iter().filter_map(|claim| claim.recv().transpose()).collect();
        let of_gates = of_gates.map_err(|_| party.wire.fail(Fault::CheckAbandoned))?;
        let of_gates = Some(of_gates).filter(|claims| !claims.is_empty());
        party.wire.among_shards(Fabric::barrier)?;

        let of_exchanges = of_exchanges.map(|claim| claim.begin_test(party)).transpose()?;
        let of_gates = of_gates.map(|claims| BlindClaim::begin_test(&claims, party)).transpose()?;
        of_exchanges.map(|opening| CombinedClaim::finish_test(opening, party)).transpose()?;
        of_gates.map(|opening| BlindClaim::finish_test(opening, party)).transpose()?;
        party.wire.among_shards(Fabric::barrier)?;
        let _ = passed.send(());
        Ok(Self { party, open_workers, tuning })
    }

    /// Makes a column public. The result is right, or this fails.
    pub fn open(&mut self, column: &Column) -> Result<Vec<u64>, Fault> {
        if column.plane_words() <= self.tuning.direct_words {
            return self.party.open_checked(Topic::OpenShares, column);
        }
        // Sending shares to everyone costs each member 12 bits a bit. Announcing the bits through
        // kings costs 1.2, and one short opening then checks the whole announcement.
        let mut bits = Column::zeros(1, column.len()).into_words();
        if bits.len() <= self.tuning.batch_words || self.open_workers.is_empty() {
            self.party.announce(Topic::OpenWide, planes(column), &mut bits)?;
        } else {
            announce_in_pieces(self.open_workers, planes(column), &mut bits)?;
            self.open_workers.iter().for_each(|open_worker| self.party.adopt_announcements(open_worker));
        }
        let coin = self.party.coin_and_compare(Topic::OpenWeights, Topic::OpenTranscript)?;
        let error = weighted_error(&coin, planes(column), &bits);
        if self.party.open_checked(Topic::OpenError, &error)? != [0] {
            return Err(self.party.wire.fail(Fault::WrongOpening));
        }
        Ok(bits)
    }
}

/// One thread cannot fill the links, so each open worker announces a piece.
fn announce_in_pieces(
    open_workers: &mut [Party],
    shares: [&[u64]; PLANES],
    bits: &mut [u64],
) -> Result<(), Fault> {
    let piece_words = bits.len().div_ceil(open_workers.len());
    thread::scope(|scope| {
        let pieces = open_workers.iter_mut().zip(bits.chunks_mut(piece_words)).enumerate();
        let threads = Vec::from_iter(pieces.map(|(piece, (open_worker, bits))| {
            let shares = shares.map(|plane| &plane[piece * piece_words..][..bits.len()]);
            scope.spawn(move || open_worker.announce(Topic::OpenWide, shares, bits))
        }));
        threads.into_iter().try_for_each(|thread| thread.join().unwrap_or_else(|bug| resume_unwind(bug)))
    })
}

/// A share of `Σ weight[w] · (shares[w] + bits[w])` in GF(2⁶⁴), with weights drawn from `coin`.
fn weighted_error(coin: &[u8; 32], shares: [&[u64]; PLANES], bits: &[u64]) -> Column {
    const STRIDE_WORDS: usize = 1024;
    let stride = |index: usize| {
        let (start, mut prg, mut weights) = (index * STRIDE_WORDS, Prg::new(coin), [0; STRIDE_WORDS]);
        prg.skip_blocks((start / 2) as u64);
        prg.fill(&mut weights);
        let mut error = shares.map(|plane| dot(&weights, &plane[start..]));
        error[0] ^= dot(&weights, &bits[start..]);
        error
    };
    let strides = (0..bits.len().div_ceil(STRIDE_WORDS)).into_par_iter().with_min_len(256).map(stride);
    let error =
        strides.reduce(|| [0; PLANES], |sum, term| std::array::from_fn(|plane| sum[plane] ^ term[plane]));
    Column::from_words(PLANES, 64, error.to_vec())
}
