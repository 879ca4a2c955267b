//! The second half of a round: each owner joins the arcs that enter it to those that leave it.

use gridlock_circuit::{Abort, Bits, Int, Key, Reduction, Runs, Vector};
use gridlock_graph::Order;

use super::columns::{difference, flipped, is_new};
use super::merge::Stage;
use super::netting::Netted;
use super::{DROPPED, FROM, IS_JOINED, SIZE, Splitting, TO};

/// No merge has more stages.
const MOST_STAGES: usize = 32;

/// For each packed arc: where it ends on its line, its owner with all bits flipped, whether the row is empty, the other
/// firm, and whether it leaves its owner.
const LINES: Key<Vector> = Key::new("splitting: lines");
/// Numbered by round, for the way back: how the netted arcs were packed.
const PACKING: Key<Vector> = Key::new("splitting: packing");
/// Likewise whether each packed arc leaves its owner, and whether each piece does, and whether that is on both lines.
const FLAGS: Key<Vector> = Key::new("splitting: flags of pieces");
/// Numbered by round and stage of the merge.
const SWAPS: Key<Vector> = Key::new("splitting: swaps");

impl Splitting<'_, '_, '_> {
    /// Lays the arcs that go on end to end, and moves them to the next table. Returns which had room there.
    ///
    /// Those that leave their owners are packed from the back, so the keys first rise and then fall.
    pub(super) fn lay(&mut self, round: usize, netted: &Netted) -> Result<Bits, Abort> {
        let Netted { owner, other, size, goes_on, .. } = netted;
        let (span, size_bits) = (self.span(round + 1), self.size_bits());
        let leaves = size.is_negative();
        let is_on = [goes_on & !&leaves, goes_on & &leaves];
        let on_lines = [(size, &is_on[0]), (&-size, &is_on[1])]
            .map(|(size, is_on)| Int::unsigned(&size.low_bits(size_bits)).when(is_on));
        let is_new_owner = is_new(self.machine, owner, usize::MAX)?;
        let table = self.machine.defer(|machine| {
            let before = Runs::new(machine, &is_new_owner)?.wrapping_sums(machine, &on_lines)?;
            let end = Int::select(is_on.iter().zip(before)) + on_lines[0].xor(&on_lines[1]);
            let table =
                [&end.low_bits(size_bits), &owner[..], &[!goes_on], other, std::slice::from_ref(&leaves)]
                    .concat();
            machine.schedule_early(&table);
            Ok::<_, Abort>(table)
        })?;
        drop(on_lines);

        let (packing, is_packed) = Order::packing(self.machine, goes_on, &leaves, span.len())?;
        self.machine.schedule_early(std::slice::from_ref(&is_packed));
        let table = packing.apply(self.machine, &Int::unsigned(&table), &span)?;
        self.state.put(self.machine, &[LINES.with(&table)])?;
        packing.store(self.machine, self.state, PACKING.numbered(round))?;
        Ok(is_packed)
    }

    pub(super) fn cut(&mut self, round: usize) -> Result<(), Abort> {
        let (span, size_bits) = (self.span(round + 1), self.size_bits());
        let mut table = self.state.take(LINES, &span).bits().to_vec();
        let arc_leaves = table[table.len() - 1].clone();
        let rank_bits = (table.len() - size_bits) / 2 - 1;
        let key_bits = size_bits + rank_bits + 1;
        for (number, stage) in Stage::all(&span).enumerate() {
            let swaps;
            (table, swaps) = stage.compare(self.machine, &table, key_bits)?;
            self.state.put(self.machine, &[swaps_key(round, number).with(&Int::from(&swaps))])?;
        }
        let leaves = table.pop().expect("it was put there");
        let (end, owner) = table[..key_bits].split_at(size_bits);
        let other = Int::unsigned(&table[key_bits..]);

        // A piece lies between two ends.
        let earlier = self.machine.regroup(&[std::slice::from_ref(&leaves), end].concat(), -1, &span)?;
        let has_same_owner = !is_new(self.machine, owner, usize::MAX)?;

        let size = Int::unsigned(end) - Int::unsigned(&earlier[1..]).when(&has_same_owner);
        let size = Int::unsigned(&size.low_bits(size_bits));
        let owner = Int::unsigned(&flipped(&owner[..rank_bits]));

        // It is part of the arc that ends with it, and of the next to end on the other line. If there is none, the owner
        // stays its tail, or its head.
        let turns = &has_same_owner & (&leaves ^ &earlier[0]);
        let told = self.machine.regroup(other.xor(&owner).when(&turns).bits(), 1, &span)?;
        self.machine.defer(|machine| machine.schedule_early(size.bits()));
        let runs = Runs::new(self.machine, &(!has_same_owner ^ turns))?;
        let heard = runs.reduce(self.machine, &[(Reduction::Xor, Int::unsigned(&told))])?.remove(0);
        let far_end = heard.xor(&owner);
        let from = Int::choose(&leaves, &far_end, &other);
        let to = from.xor(&far_end).xor(&other);
        let is_joined = Int::from(&heard.is_nonzero());
        let flags = Int::unsigned(&[arc_leaves, leaves, is_joined.bit(0)]);
        let mut parts = vec![FROM.with(&from), TO.with(&to), SIZE.with(&size), IS_JOINED.with(&is_joined)];
        parts.push(FLAGS.numbered(round).with(&flags));
        self.state.put(self.machine, &parts)
    }

    /// What is dropped of each netted arc that was packed, with the sign of its size.
    pub(super) fn undo_lines(&mut self, round: usize) -> Result<Int, Abort> {
        let span = self.span(round + 1);
        let [flags, dropped] = [FLAGS.numbered(round), DROPPED].map(|key| self.state.take(key, &span));
        let [arc_leaves, leaves, is_on_both] = [0, 1, 2].map(|i| flags.bit(i));

        // An arc drops what the pieces on its line do, from after the end of the arc before it up to its own end.
        let dropped = self.signed(&dropped);
        let never = Bits::constant(&span, false);
        let entering = self.machine.running_sums(&dropped.when(&(!&leaves | &is_on_both)), &never)?;
        let leaving = self.machine.running_sums(&dropped.when(&(&leaves | &is_on_both)), &never)?;
        let mut so_far = Int::choose(&leaves, &leaving, &entering).bits().to_vec();
        for (number, stage) in Stage::all(&span).enumerate().rev() {
            let swaps = self.state.take(swaps_key(round, number), &stage.span(self.machine.lanes()));
            so_far = stage.repeat(self.machine, &so_far, &swaps.bit(0))?;
        }
        let [earlier, later] = [-1, 1].map(|offset| self.machine.regroup(&so_far, offset, &span));
        let before = Int::choose(&arc_leaves, &Int::unsigned(&later?), &Int::unsigned(&earlier?));
        let dropped = self.signed(&difference(&so_far, before.bits(), &arc_leaves));

        let netted = self.sorted_span(round);
        self.machine.defer(|machine| machine.schedule_early(dropped.bits()));
        let packing = Order::take_packing(self.machine, self.state, PACKING.numbered(round), &netted)?;
        packing.undo(self.machine, &dropped, &netted)
    }
}

fn swaps_key(round: usize, stage: usize) -> Key<Vector> {
    SWAPS.numbered(MOST_STAGES * round + stage)
}
