//! Tells which of two reference runs a third is more like.
//!
//! All three runs share the coalition's keys. So whatever it could take off a message with those keys
//! cancels when two runs are compared, without this file knowing how they are used.
//!
//! For every move of every member of the coalition, and every XOR of that move's bit-planes, it looks
//! at the positions where the two references differ, and counts with which of them the third run
//! agrees. If the view hides the input, each position is the toss of a coin.

use gridlock_circuit::Span;
use gridlock_mpc::{PLANES, Topic};
use gridlock_sharing::{Gf8, ServerId};

use crate::world::{Move, World};

/// A sender, and one bit-plane of what it sent.
type Plane = (ServerId, Vec<u64>);

/// The best clue in a view.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clue {
    /// In standard deviations. It is positive if it points to the first reference.
    pub score: f64,
    /// Where it was found, unless in a blob.
    pub topic: Option<Topic>,
}

impl Clue {
    /// By Hoeffding's bound, one count in 4·10¹³ gets this far by chance. A view has some millions.
    pub fn is_proof(self) -> bool {
        self.score.abs() > 8.0
    }

    pub fn stronger(self, other: Self) -> Self {
        if other.score.abs() > self.score.abs() { other } else { self }
    }
}

/// The best clue in the blobs, which every server stores.
pub fn in_blobs(worlds: [&World; 3]) -> Clue {
    let score = |i: usize| best_score(worlds.map(|world| vec![words(&world.blobs[i])]), 1)[0];
    (0..worlds[0].blobs.len())
        .map(|i| Clue { score: score(i), topic: None })
        .fold(Clue::default(), Clue::stronger)
}

/// The best clue in the messages, and the best in those that the coalition itself sent.
/// `sorted_rows` are the lengths of the tables that are sorted.
pub fn in_messages(coalition: &[ServerId], worlds: [&World; 3], sorted_rows: &[usize]) -> [Clue; 2] {
    let mut best = [Clue::default(); 2];
    for place in worlds[0].moves.keys().filter(|(member, ..)| coalition.contains(member)) {
        let logs = worlds.map(|world| &world.moves[place]);
        for moves in (0..logs[0].len()).map(|i| logs.map(|log| &log[i])) {
            let topic = moves[0].tag.topic;
            let planes = independent(moves.map(|one| planes(one, coalition)));
            if planes[0].is_empty() {
                continue;
            }
            let is_foreign = planes[0].iter().map(|(sender, _)| !coalition.contains(sender));
            let foreign = is_foreign.rfold(0, |set, is_foreign| set << 1 | u32::from(is_foreign));
            let planes = planes.map(|planes| planes.into_iter().map(|(_, plane)| plane).collect::<Vec<_>>());
            // The outcomes of comparing all pairs of n rows are far from independent. By the variance of
            // Kendall's tau, their count strays √(n/3) times as far at most. Each shard opens its part of them.
            let words = planes[0][0].len();
            let as_sort_of = |&rows: &usize| {
                let parts = Span::even(worlds[0].shards, rows * (rows - 1) / 2).ranges();
                let part = parts.iter().find(|part| words == part.len().div_ceil(64))?;
                (topic == Topic::OpenShares).then(|| (part.len(), (rows as f64 / 3.0).sqrt()))
            };
            let sort = sorted_rows.iter().find_map(as_sort_of);
            let spread = sort.map_or(1.0, |(_, spread)| spread);
            if topic == Topic::OpenShares {
                let opened = moves.map(opened);
                let of_order = sort.map_or(0.0, |(comparisons, _)| likeness_of_order(&opened, comparisons));
                for score in [of_order, best_score(opened.map(|bits| vec![bits]), 1)[0]] {
                    best[0] = best[0].stronger(Clue { score: score / spread, topic: Some(topic) });
                }
            }
            for (best, score) in best.iter_mut().zip(best_score(planes, foreign)) {
                *best = best.stronger(Clue { score: score / spread, topic: Some(topic) });
            }
        }
    }
    best
}

/// How far the third run's outcomes of so many comparisons agree with those of the nearer reference, as if each were a coin.
///
/// The references of a short table may differ in too few outcomes for a proof. But a shuffled table's order has nothing to
/// do with either of theirs, so all outcomes count here.
fn likeness_of_order([first, second, third]: &[Vec<u64>; 3], comparisons: usize) -> f64 {
    let distance = |from: &[u64]| from.iter().zip(third).map(|(a, b)| (a ^ b).count_ones()).sum::<u32>();
    let [to_first, to_second] = [distance(first), distance(second)];
    let lead = comparisons as f64 - 2.0 * f64::from(to_first.min(to_second));
    f64::from(to_second.cmp(&to_first) as i8) * lead.max(0.0) / (comparisons as f64).sqrt()
}

/// The planes of a move, with their senders. Those of the coalition come first. Of five Shamir shares, three say it all.
fn planes(Move { tag, payloads }: &Move, coalition: &[ServerId]) -> Vec<Plane> {
    let mut payloads = Vec::from_iter(payloads);
    payloads.sort_by_key(|(sender, _)| !coalition.contains(sender));
    let is_opening = matches!(
        tag.topic,
        Topic::OpenShares | Topic::OpenError | Topic::ClaimOpening | Topic::ExchangeVerdict
    );
    let (payloads, count) = if is_opening { (&payloads[..3], PLANES) } else { (&payloads[..], 1) };
    let cut = payloads.iter().map(|(sender, payload)| (*sender, payload.chunks(payload.len() / count)));
    cut.flat_map(|(sender, planes)| planes.map(move |plane| (sender, words(plane)))).collect()
}

/// The bits that three shares open to. They count as foreign even if they equal a plane of the coalition's own, as in a
/// sharing without randomness.
fn opened(Move { payloads, .. }: &Move) -> Vec<u64> {
    let three = &payloads[..3];
    let mut bits = vec![0; three[0].1.len() / PLANES];
    for (sender, share) in three {
        let others = three.iter().filter(|(other, _)| other != sender).map(|(other, _)| other.point());
        let weight = Gf8::lagrange(sender.point(), others, Gf8::ZERO);
        for (plane, _) in share.chunks(bits.len()).zip(Gf8::BASIS).filter(|&(_, it)| (weight * it).bit(0)) {
            bits.iter_mut().zip(plane).for_each(|(bits, plane)| *bits ^= plane);
        }
    }
    words(&bits)
}

/// Leaves out each plane that, in how the runs differ, is an XOR of earlier ones. The XORs of the rest are the same.
///
/// Two shares of a bit fix two of the three planes of any other share. Those say only what the coalition holds, and
/// must not count as foreign: a share of its own may be copied to many positions.
fn independent(mut worlds: [Vec<Plane>; 3]) -> [Vec<Plane>; 3] {
    let mut basis: Vec<(usize, u64, Vec<u64>)> = Vec::new();
    let mut is_kept = Vec::new();
    for plane in 0..worlds[0].len() {
        let [first, second, third] = worlds.each_ref().map(|planes| &planes[plane].1);
        let mut rest =
            Vec::from_iter(first.iter().chain(third).zip(second.iter().cycle()).map(|(a, b)| a ^ b));
        for (word, bit, earlier) in &basis {
            if rest[*word] & bit != 0 {
                rest.iter_mut().zip(earlier).for_each(|(rest, earlier)| *rest ^= earlier);
            }
        }
        let leading = rest.iter().position(|&word| word != 0);
        is_kept.push(leading.is_some());
        basis.extend(leading.map(|word| (word, 1 << rest[word].trailing_zeros(), rest)));
    }
    for planes in &mut worlds {
        let mut is_kept = is_kept.iter();
        planes.retain(|_| *is_kept.next().unwrap());
    }
    worlds
}

fn words(bytes: &[u8]) -> Vec<u64> {
    let mut words = vec![0; bytes.len().div_ceil(8)];
    bytemuck::cast_slice_mut(&mut words)[..bytes.len()].copy_from_slice(bytes);
    words
}

/// Goes through all XORs of the planes, in the order of a Gray code.
///
/// The first score is of those that include one of the `foreign` planes, and the second of the others.
/// In what the coalition itself sent, one coin toss may be copied to thousands of positions. So the size
/// of the second proves nothing, but its sign must still be a matter of chance.
fn best_score([first, second, third]: [Vec<Vec<u64>>; 3], foreign: u32) -> [f64; 2] {
    let (mut sums, mut best) = (vec![(0, 0); first[0].len()], [0_f64; 2]);
    for count in 1_u32..1 << first.len() {
        let (plane, chosen) = (count.trailing_zeros() as usize, count ^ count >> 1);
        let (mut differing, mut like_first) = (0, 0);
        for ((sum, first), (second, third)) in
            sums.iter_mut().zip(&first[plane]).zip(second[plane].iter().zip(&third[plane]))
        {
            *sum = (sum.0 ^ first ^ second, sum.1 ^ third ^ second);
            differing += sum.0.count_ones();
            like_first += (sum.0 & sum.1).count_ones();
        }
        let score = (2.0 * f64::from(like_first) - f64::from(differing)) / f64::from(differing.max(1)).sqrt();
        let best = &mut best[usize::from(chosen & foreign == 0)];
        *best = if score.abs() > best.abs() { score } else { *best };
    }
    best
}
