//! Who holds which share at each hop.

use std::ops::Range;

use crate::committee::{PartyIndex, Trio};

/// One hop for each trio.
pub const HOPS: usize = Trio::COUNT;
/// Each of the three shares has four holders in turn.
const LEGS: usize = 4;

/// The parties that hold the three XOR shares, hop by hop.
///
/// Neighbouring trios differ in one party. Among all such paths this one was picked, by exhaustive
/// search, for its use of the links: each share changes hands only three times, and nobody sends
/// or receives more than one share at a time, or more than three bit matrices in all.
const HOLDERS: [[usize; 3]; HOPS] = [
    [0, 1, 2],
    [4, 1, 2],
    [4, 3, 2],
    [4, 3, 1],
    [2, 3, 1],
    [0, 3, 1],
    [0, 3, 4],
    [0, 1, 4],
    [0, 2, 4],
    [0, 2, 3],
];

/// The probe and the data of a route go forward. The tags and the data of its inverse go backward.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

impl Direction {
    pub fn opposite(self) -> Self {
        if self == Self::Forward { Self::Backward } else { Self::Forward }
    }
}

/// The holders of the shares, in the order in which they are visited.
#[derive(Clone, Copy)]
pub struct Path {
    holders: [[PartyIndex; 3]; HOPS],
}

/// The hops for which one member holds one share without a break.
pub struct Leg {
    pub hops: Range<usize>,
    pub from: Option<PartyIndex>,
    pub to: Option<PartyIndex>,
}

impl Path {
    /// Paths that are turned by different amounts keep different links busy.
    pub fn new(turn: usize) -> Self {
        Self {
            holders: HOLDERS.map(|party_indices| {
                party_indices.map(|party_index| PartyIndex::ALL[party_index].after(turn))
            }),
        }
    }

    pub fn reverse(&mut self) {
        self.holders.reverse();
    }

    /// If the path ends there, the first of them is the king of the rows that no lane claims.
    pub fn holders(&self, hop: usize) -> [PartyIndex; 3] {
        self.holders[hop]
    }

    pub fn trio(&self, hop: usize) -> Trio {
        Trio::new(self.holders[hop])
    }

    /// What `me` does as the first holder of a share, as the second, and so on.
    pub fn legs(&self, me: PartyIndex) -> [Option<Leg>; LEGS] {
        let mut legs = [const { None }; LEGS];
        for share in 0..3 {
            let party_indices = self.holders.map(|party_indices| party_indices[share]);
            let mut start = 0;
            for (leg, stay) in legs.iter_mut().zip(party_indices.chunk_by(|a, b| a == b)) {
                let hops = start..start + stay.len();
                if stay[0] == me {
                    let (from, to) =
                        (party_indices[..start].last().copied(), party_indices.get(hops.end).copied());
                    *leg = Some(Leg { hops: hops.clone(), from, to });
                }
                start = hops.end;
            }
        }
        legs
    }

    /// With whom `me` shares a pad after `hop`. Whoever is about to send has one with each member
    /// who is not. After the last hop nobody leaves.
    pub fn pad_partners(&self, hop: usize, me: PartyIndex) -> Vec<PartyIndex> {
        let holders = self.holders[hop];
        let next = self.holders.get(hop + 1).unwrap_or(&holders);
        holders.into_iter().filter(|party_index| next.contains(party_index) != next.contains(&me)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_trio_has_a_hop_and_every_hop_has_three_holders() {
        let mut path = Path::new(3);
        for _both_directions in 0..2 {
            assert!(Trio::all().all(|trio| (0..HOPS).any(|hop| path.trio(hop) == trio)));
            for me in PartyIndex::ALL {
                let mut held: Vec<usize> =
                    path.legs(me).into_iter().flatten().flat_map(|leg| leg.hops).collect();
                held.sort();
                assert!(held.into_iter().eq((0..HOPS).filter(|&hop| path.trio(hop).contains(me))));
            }
            path.reverse();
        }
    }

    /// `relay` counts on this: acknowledgements and data would share a stream otherwise.
    #[test]
    fn no_two_members_swap_shares_in_one_round() {
        for me in PartyIndex::ALL {
            for legs in Path::new(0).legs(me).windows(2) {
                if let [Some(ending), Some(starting)] = legs {
                    assert_ne!(ending.to, starting.from);
                }
            }
        }
    }

    /// The bound on what is unread counts on this.
    #[test]
    fn no_link_carries_two_hand_overs() {
        for me in PartyIndex::ALL {
            let mut joiners =
                Vec::from_iter(Path::new(0).legs(me).into_iter().flatten().filter_map(|leg| leg.to));
            joiners.sort();
            assert!(joiners.windows(2).all(|pair| pair[0] != pair[1]));
        }
    }

    #[test]
    fn a_sender_has_a_pad_with_everyone_who_stays() {
        let path = Path::new(0);
        for hop in 0..HOPS - 1 {
            let (stayers, leavers): (Vec<PartyIndex>, Vec<PartyIndex>) = path
                .holders(hop)
                .into_iter()
                .partition(|&party_index| path.trio(hop + 1).contains(party_index));
            assert_eq!((leavers.len(), path.pad_partners(hop, leavers[0])), (1, stayers.clone()));
            assert!(stayers.into_iter().all(|stayer| path.pad_partners(hop, stayer) == leavers));
        }
    }
}
