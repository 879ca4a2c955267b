//! Which peers have voted in a view. Nothing here is verified, and only the pacemaker goes by it.

use gridlock_protocol::{QUORUM, SERVERS, ServerId, WITNESSES};

use super::rollback::vote_log::Ballot;

/// For each peer, the last view in which it has voted, and its first ballot there.
#[derive(Default)]
pub(super) struct Turnout([Option<(u64, Ballot)>; SERVERS]);

impl Turnout {
    pub fn note(&mut self, peer: ServerId, view: u64, ballot: Ballot) {
        let last = &mut self.0[peer.index()];
        if last.is_none_or(|(last_view, _)| last_view < view) {
            *last = Some((view, ballot));
        }
    }

    /// Whether four peers have voted in `view`, or gone beyond it.
    pub fn makes_five(&self, view: u64) -> bool {
        self.0.iter().flatten().filter(|&&(last_view, _)| last_view >= view).count() >= QUORUM - 1
    }

    /// Whether three peers have voted to skip `view`, and not for its block, which then cannot get five honest votes.
    pub fn is_hopeless(&self, view: u64) -> bool {
        self.0.iter().filter(|&&first| first == Some((view, Ballot::Skip))).count() >= WITNESSES
    }
}

#[cfg(test)]
mod tests {
    use gridlock_protocol::Digest;

    use super::*;

    #[test]
    fn two_liars_and_a_server_that_voted_for_the_block_end_no_view() {
        let ([a, b, c, d, ..], mut turnout) = (ServerId::ALL, Turnout::default());
        turnout.note(c, 9, Ballot::For(Digest([0; 32])));
        [a, b, c].into_iter().for_each(|peer| turnout.note(peer, 9, Ballot::Skip));
        assert!(!turnout.is_hopeless(9) && !turnout.makes_five(9));
        turnout.note(d, 9, Ballot::Skip);
        assert!(turnout.is_hopeless(9) && turnout.makes_five(9));
        assert!(!turnout.is_hopeless(10) && !turnout.makes_five(10));
    }
}
