//! Who holds a share at each hop, and who gets it next.

use std::ops::Range;

use crate::Committee;
use crate::committee::{PartyIndex, Trio};

/// One hop for each trio.
pub const HOPS: usize = Trio::COUNT;

/// The trios in their order, by the parties' indices. Neighbours differ in one party. At either end the first is the king.
struct Itinerary {
    holders: [[usize; 3]; HOPS],
    /// Who gets each leaver's share, going forward and going backward.
    heirs: [[usize; HOPS - 1]; 2],
}

/// As an heir: the whole last trio.
const ALL: usize = Committee::SIZE;

/// Five trips. It was picked, by exhaustive search, for its use of the links: each heir is the joiner, and nobody sends
/// or receives more than one share at a time, or more than three bit matrices in all.
const LONG: Itinerary = Itinerary {
    holders: [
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
    ],
    heirs: [[4, 3, 1, 2, 0, 4, 1, 2, 3], [4, 1, 3, 1, 2, 4, 2, 1, 0]],
};

/// How many choices of heirs and a king a long pass has.
pub const LINEUPS: usize = 6;

/// A lone pass on the long path loads one link twice and eight not at all, and one link may carry far less than a member
/// can send. So passes take these *lineups* in turn, going forward and going backward: who gets each leaver's share, and who is
/// king. The first are those of [`LONG`]. All take five trips, and together they load no link more than once a pass.
/// `journal/join/at-the-links-rate.md` has the search.
const HEIRS_AND_KINGS: [[([usize; HOPS - 1], usize); LINEUPS]; 2] = [
    [
        (LONG.heirs[0], 0),
        ([4, 4, 1, 1, 0, 0, 1, 2, 2], 3),
        ([2, 2, 1, 3, 3, 0, 4, 4, 2], 0),
        ([4, 4, 1, 1, 0, 0, 1, 2, 3], 3),
        ([4, 3, 4, 1, 3, 0, 4, 2, 2], 0),
        ([4, 3, 1, 1, 3, 0, 4, 4, 2], 3),
    ],
    [
        (LONG.heirs[1], 0),
        ([4, 4, 3, 3, 3, 1, 4, 2, 0], 2),
        ([0, 0, 3, 1, 3, 3, 2, 2, 2], 0),
        ([4, 4, 3, 3, 1, 3, 4, 2, 0], 0),
        ([0, 4, 4, 1, 3, 3, 2, 1, 0], 0),
        ([4, 4, 3, 3, 3, 1, 4, 1, 2], 1),
    ],
];

/// Three trips, which is the fewest. Among all such it loads the links most evenly: see `journal/exchanges/passes-of-three-trips.md`.
const SHORT: Itinerary = Itinerary {
    holders: [
        [1, 0, 2],
        [1, 2, 3],
        [0, 1, 3],
        [0, 1, 4],
        [0, 2, 4],
        [1, 2, 4],
        [2, 3, 4],
        [1, 3, 4],
        [0, 3, 4],
        [3, 0, 2],
    ],
    heirs: [[1, 1, 1, 4, 4, 2, 4, 0, ALL], [4, 4, 2, 2, 0, 1, 3, 3, ALL]],
};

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
    /// After each hop but the last.
    pub hand_overs: [HandOver; HOPS - 1],
    /// Those of the opposite direction.
    back: [HandOver; HOPS - 1],
    turn: usize,
}

/// A member leaves the trio, and sends its share.
#[derive(Clone, Copy)]
pub struct HandOver {
    pub leaver: PartyIndex,
    /// `None` for the whole last trio, which keeps that share apart.
    pub heir: Option<PartyIndex>,
    /// How many hand-overs lead up to it, one after another.
    pub round: usize,
}

/// The hops for which one member holds a share without a break.
pub struct Leg {
    pub hops: Range<usize>,
    /// By when it has all that it inherits.
    pub round: usize,
}

impl Path {
    /// Paths that are turned by different amounts keep different links busy.
    pub fn new(turn: usize, is_short: bool) -> Self {
        let Itinerary { holders, heirs } = if is_short { SHORT } else { LONG };
        let party = |index: usize| PartyIndex::ALL[index].after(turn);
        let holders = holders.map(|trio| trio.map(party));
        let [forward, backward] = heirs.map(|heirs| heirs.map(|heir| (heir != ALL).then(|| party(heir))));
        let mut reversed = holders;
        reversed.reverse();
        Self { holders, hand_overs: hand_overs(holders, forward), back: hand_overs(reversed, backward), turn }
    }

    /// The same trios with other heirs and another king, for one pass. This path must already run in that `direction`.
    /// The short path has only one lineup.
    pub fn with_lineup(mut self, direction: Direction, lineup: usize) -> Self {
        if self.sender_to_all().is_none() {
            let party = |index: usize| PartyIndex::ALL[index].after(self.turn);
            let (heirs, king) = HEIRS_AND_KINGS[direction as usize][lineup];
            self.hand_overs = hand_overs(self.holders, heirs.map(|heir| Some(party(heir))));
            let last = &mut self.holders[HOPS - 1];
            let place = last.iter().position(|&holder| holder == party(king));
            last.swap(0, place.expect("a king is in the last trio"));
        }
        self
    }

    pub fn reverse(&mut self) {
        self.holders.reverse();
        std::mem::swap(&mut self.hand_overs, &mut self.back);
    }

    /// If the path ends there, the first of them is the king of the rows that no lane claims.
    pub fn holders(&self, hop: usize) -> [PartyIndex; 3] {
        self.holders[hop]
    }

    pub fn trio(&self, hop: usize) -> Trio {
        Trio::new(self.holders[hop])
    }

    /// The last leaver, if it sends to the whole last trio.
    pub fn sender_to_all(&self) -> Option<PartyIndex> {
        let last = self.hand_overs[HOPS - 2];
        last.heir.is_none().then_some(last.leaver)
    }

    /// Every leg has run, and every share has left, after so many.
    pub fn rounds(&self) -> usize {
        let end = |hand_over: &HandOver| hand_over.round + 1 + usize::from(hand_over.heir.is_some());
        self.hand_overs.iter().map(end).fold(0, usize::max)
    }

    pub fn legs(&self, me: PartyIndex) -> Vec<Leg> {
        let mut legs: Vec<Leg> = Vec::new();
        for hop in (0..HOPS).filter(|&hop| self.holders[hop].contains(&me)) {
            let inherited = self.hand_overs[..hop].last().filter(|before| before.heir == Some(me));
            let round = inherited.map_or(0, |before| before.round + 1);
            match legs.last_mut().filter(|leg| leg.hops.end == hop) {
                Some(leg) => *leg = Leg { hops: leg.hops.start..hop + 1, round: leg.round.max(round) },
                None => legs.push(Leg { hops: hop..hop + 1, round }),
            }
        }
        legs
    }

    /// With whom `me` shares a pad after `hop`. The leaver has one with each of the next trio but a lone heir.
    /// After the last hop nobody leaves.
    pub fn pad_partners(&self, hop: usize, me: PartyIndex) -> Vec<PartyIndex> {
        let Some(&HandOver { leaver, heir, .. }) = self.hand_overs.get(hop) else { return Vec::new() };
        let others = self.holders[hop + 1].into_iter().filter(|&holder| Some(holder) != heir);
        if me == leaver {
            others.collect()
        } else {
            others.filter(|&other| other == me).map(|_| leaver).collect()
        }
    }
}

fn hand_overs(
    holders: [[PartyIndex; 3]; HOPS],
    heirs: [Option<PartyIndex>; HOPS - 1],
) -> [HandOver; HOPS - 1] {
    let mut rounds = [0; Committee::SIZE];
    std::array::from_fn(|hop| {
        let leaves = |holder: &PartyIndex| !holders[hop + 1].contains(holder);
        let leaver = holders[hop].into_iter().find(leaves).expect("neighbours differ");
        let round = std::mem::take(&mut rounds[leaver.index()]);
        heirs[hop].into_iter().for_each(|heir| rounds[heir.index()] = rounds[heir.index()].max(round + 1));
        HandOver { leaver, heir: heirs[hop], round }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With every lineup, the forward ones first.
    fn both_ways(is_short: bool) -> [Path; 2 * LINEUPS] {
        let mut paths = [Path::new(3, is_short); 2];
        paths[1].reverse();
        std::array::from_fn(|number| {
            let direction = [Direction::Forward, Direction::Backward][number / LINEUPS];
            paths[direction as usize].with_lineup(direction, number % LINEUPS)
        })
    }

    #[test]
    fn the_long_paths_lineups_take_five_trips_and_load_no_link_more_than_once_a_pass() {
        for paths in both_ways(false).chunks(LINEUPS) {
            let mut links = Vec::new();
            for path in paths {
                assert_eq!(path.rounds(), 4);
                let [king, others @ ..] = path.holders(HOPS - 1);
                links.extend(path.hand_overs.map(|it| (it.leaver, it.heir.unwrap())));
                links.extend(others.into_iter().flat_map(|other| [(other, king), (king, other)]));
            }
            links.sort();
            assert!(links.chunk_by(|one, next| one == next).all(|uses| uses.len() <= LINEUPS));
        }
    }

    #[test]
    fn every_trio_has_a_hop_and_every_hop_has_three_holders() {
        for path in [false, true].map(both_ways).as_flattened() {
            assert!(Trio::all().all(|trio| (0..HOPS).any(|hop| path.trio(hop) == trio)));
            for me in PartyIndex::ALL {
                let held = path.legs(me).into_iter().flat_map(|leg| leg.hops);
                assert!(held.eq((0..HOPS).filter(|&hop| path.trio(hop).contains(me))));
            }
        }
    }

    /// `relay` counts on this: acknowledgements and data would share a stream otherwise. Short tables need none.
    #[test]
    fn on_the_long_path_no_two_members_swap_shares_in_one_round() {
        for Path { hand_overs, .. } in both_ways(false) {
            let is_swap = |one: HandOver, other: &HandOver| {
                (one.round, one.heir, Some(one.leaver)) == (other.round, Some(other.leaver), other.heir)
            };
            assert!(hand_overs.into_iter().all(|one| !hand_overs.iter().any(|other| is_swap(one, other))));
        }
    }

    /// The bound on what is unread counts on this: with the return, no link carries more than two bit matrices.
    #[test]
    fn no_link_carries_two_hand_overs_and_a_return() {
        for path in [false, true].map(both_ways).as_flattened() {
            let mut links = Vec::from_iter(path.hand_overs.iter().map(|it| (it.leaver, it.heir)));
            links.sort();
            assert!(links.windows(2).all(|pair| pair[0] != pair[1]));
            assert!(path.sender_to_all().is_none_or(|sender| !path.trio(HOPS - 1).contains(sender)));
        }
    }

    #[test]
    fn any_two_who_see_a_hand_over_lack_one_of_its_pads() {
        for path in [false, true].map(both_ways).as_flattened() {
            for (hop, &HandOver { leaver, heir, .. }) in path.hand_overs.iter().enumerate() {
                let (next, partners) = (path.holders(hop + 1), path.pad_partners(hop, leaver));
                assert_eq!(path.holders(hop).iter().filter(|holder| !next.contains(holder)).count(), 1);
                assert_eq!(
                    Trio::new(partners.iter().copied().chain(heir).collect::<Vec<_>>().try_into().unwrap()),
                    Trio::new(next)
                );
                for me in leaver.others() {
                    assert_eq!(
                        path.pad_partners(hop, me),
                        Vec::from_iter(partners.contains(&me).then_some(leaver))
                    );
                }
            }
        }
    }

    /// The king's two senders are done after one trip, and the king and the last leaver after two.
    #[test]
    fn the_short_path_takes_three_trips() {
        for path in both_ways(true) {
            let [_, senders @ ..] = path.holders(HOPS - 1);
            assert_eq!(path.rounds(), 3);
            assert!(senders.into_iter().flat_map(|sender| path.legs(sender)).all(|leg| leg.round <= 1));
        }
    }
}
