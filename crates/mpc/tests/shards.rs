//! Members that are several shards compute what one would, and a lie to any shard stops them all.

#[allow(dead_code, reason = "it uses a part of them")]
mod lies;
#[allow(dead_code, reason = "it uses a part of them")]
mod tables;

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Mutex};

use gridlock_circuit::{Abort, Backend, Column, ColumnBatch, Int, Leak, Opener, Span, Ways};
use gridlock_mpc::{Fault, Member, PLANES, Part, Topic};
use gridlock_mpc_harness::{And, Exchange, Fate, Harness, Message};
use gridlock_sharing::{Label, Seeds, ServerId};
use lies::{Lie, address, in_parallel};
use tables::{Table, moved, noise, open, permutation};

/// This shard's rows of a table.
fn own(table: &Table, me: ServerId, member: &Member) -> Vec<Column> {
    let rows = member.fabric().even(table.share(me)[0].len()).own();
    table.share(me).iter().map(|column| column.window(rows.start as isize, rows.len())).collect()
}

#[test]
fn routes_lead_there_and_back_across_shards() {
    for (shards, rows) in [(2, 1), (4, 130), (3, 5000), (2, 140_001)] {
        let destinations = permutation(rows);
        let values = noise(11, rows);
        let [index, table] = [Table::index(&destinations), Table::new(11, &values)];
        let outcomes = Harness::new(1).run_shards(shards, |me, member| {
            let route = member.route(own(&index, me, member), Ways::Both)?;
            let batches =
                [route, route.inverse()].map(|route| ColumnBatch::new(route, own(&table, me, member)));
            let arrived = member.exchange(batches.into())?;
            Ok(open(member, &arrived[0])?.into_iter().zip(open(member, &arrived[1])?))
        });
        for shards in outcomes {
            let (there, back): (Vec<_>, Vec<_>) = shards.into_iter().flat_map(Result::unwrap).unzip();
            assert!(
                there == moved(&values, &destinations) && moved(&back, &destinations) == values,
                "{rows} rows"
            );
        }
    }
}

/// Five lanes keep their trios, and get their rows early.
#[test]
fn a_circuit_gets_its_rows_however_they_are_cut() {
    const ROWS: usize = 1280;
    let destinations = permutation(ROWS);
    let outcomes = Harness::new(5).run_shards(2, |_, member| {
        let mut opener = Opener::new(member)?;
        let even = Span::even(10, ROWS);
        let uneven = Span::new([900, 0, 3, 0, 70, 0, 0, 300, 0, 7]);
        let index = Int::public(&uneven, 0..=ROWS as i128, |row| destinations[row] as i64);
        let route = opener.route(&index, &even, Leak::ShuffledPermutation)?;
        let there = opener.send(&route, &Int::positions(&uneven))?;
        let back = opener.send(&route.inverse(&uneven), &(there + Int::positions(&even)))?;
        let sums = opener.prefix_sums(&back)?;
        opener.open_rows(sums.bits(), Leak::Optimality)
    });
    let terms = (0..).zip(&destinations).map(|(row, to)| row + to);
    let expected = Vec::from_iter(terms.scan(0, |sum, term| Some(std::mem::replace(sum, *sum + term))));
    assert!(outcomes.iter().flatten().all(|sums| sums.as_ref() == Ok(&expected)));
}

#[test]
fn a_checkpoint_is_the_same_however_many_shards_seal_it() {
    let seeds = Seeds::deal();
    let parts =
        [1, 200, 9_000_003].map(|rows| (Label::new(&rows.to_string(), &[]), Table::new(3, &noise(3, rows))));
    let [alone, together] = [1, SHARDS].map(|shards| {
        let [mut first, ..] = Harness::new(1).run_shards(shards, |me, member| {
            let part = |(label, table): &(Label, Table)| Part {
                label: *label,
                own: Column::concat(PLANES, own(table, me, member).iter()).into(),
                vectors: 3,
            };
            Ok(member.mark(parts.iter().map(part).collect())?.seal(&seeds.held_by(me))?)
        });
        first.remove(0).unwrap()
    });
    assert!(alone == together && alone[2].len() == 3_375_002);
}

const SHARDS: usize = 3;

/// Multiplies, shuffles and opens a table of zeros. Returns every message, and how it ended for each member's shards.
fn shuffle_zeros(
    lie: impl Fn(&mut Message) -> Fate + Send + Sync + 'static,
) -> (Vec<Message>, [Vec<Result<(), Fault>>; 5]) {
    let log = Arc::new(Mutex::new(Vec::new()));
    let sink = log.clone();
    let mut harness = Harness::new(1).tap(move |message| {
        sink.lock().unwrap().push(message.clone());
        lie(message)
    });
    harness.tuning.workers = 1;
    let table = Table::new(1, &[0; 128 * SHARDS]);
    let script = |me, member: &mut Member| -> Result<(), Abort> {
        let zeros = own(&table, me, member).remove(0);
        let product = member.lanes()[0].and(&[(&zeros, &zeros)])?;
        let shuffled = member.shuffle(product)?;
        assert!(open(member, &shuffled)?.iter().all(|&value| value == 0), "a wrong table was opened");
        Ok(())
    };
    let outcomes = harness.run_shards(SHARDS, script);
    (std::mem::take(&mut log.lock().unwrap()), outcomes)
}

#[test]
fn no_honest_shard_opens_anything_after_a_lie_to_one() {
    let [liar, ..] = Harness::new(1).committee.members();
    let (sent, outcomes) = shuffle_zeros(|_| Fate::Deliver);
    assert!(outcomes.iter().flatten().all(Result::is_ok));
    let is_work = |topic| matches!(topic, Topic::And | Topic::ExchangeHop | Topic::ExchangeReturn);
    let work = sent.iter().filter(|message| message.from == liar && is_work(message.tag.topic));
    let last = BTreeMap::from_iter(
        work.map(|it| ((it.shard, it.to, it.tag, it.payload.len()), (it.shard, address(it)))),
    );
    assert!(last.len() > 5 * SHARDS);
    let lies = [Lie::FlipFirstBit, Lie::FlipEverything, Lie::Shorten, Lie::Silence];
    let cases = Vec::from_iter(last.values().flat_map(|&target| lies.map(|lie| (target, lie))));
    in_parallel(&cases, |&((shard, target), lie)| {
        let (sent, outcomes) = shuffle_zeros(move |message| match message.shard == shard {
            true => lie.tell_in(&[target], message, &[]),
            false => Fate::Deliver,
        });
        assert!(outcomes[1..].iter().flatten().all(Result::is_err), "{lie:?} in {target:?} of shard {shard}");
        assert!(!sent.iter().any(|message| message.from != liar && message.tag.topic == Topic::OpenShares));
    });
}

/// Every shard has the same data and the same shape, so a shared keystream would show as a repeated message.
#[test]
fn no_two_shards_send_the_same_bytes() {
    let (sent, _) = shuffle_zeros(|_| Fate::Deliver);
    let blocks = |shard: usize| -> HashSet<[u8; 16]> {
        // Two members who were told nothing in common send each other the hash of nothing.
        let is_a_hash = |topic| matches!(topic, Topic::BatchTranscript | Topic::ExchangeTranscript);
        let own = sent.iter().filter(|message| message.shard == shard && !is_a_hash(message.tag.topic));
        own.flat_map(|message| message.payload.as_chunks().0).copied().collect()
    };
    assert!(blocks(0).len() > 1000);
    assert!((0..SHARDS).all(|shard| blocks(shard).is_disjoint(&blocks((shard + 1) % SHARDS))));
}

#[test]
fn a_shard_that_is_lost_stops_all_others() {
    let [victim, ..] = Harness::new(1).committee.members();
    let outcomes = Harness::new(2).run_shards(SHARDS, |me, member| {
        let fabric = member.fabric();
        let mut opener = Opener::new(member)?;
        let rows = Int::positions(&Span::even(opener.lanes(), 1000));
        let route = opener.route(&rows, rows.span(), Leak::ShuffledPermutation)?;
        if (me, fabric.shard()) == (victim, 1) {
            fabric.close();
        }
        let arrived = opener.send(&route, &rows)?;
        opener.open_rows(arrived.bits(), Leak::Optimality)
    });
    assert!(outcomes.iter().flatten().all(Result::is_err));
}

/// The table arrives undamaged, so only the offsets of the hop in between can give this away, in the shard that carries
/// the column. If two shards weighed their columns alike, their terms would cancel.
#[test]
fn flipping_every_row_in_either_shard_or_both_before_a_hop_and_after_it_is_caught() {
    // A shorter table would travel in one batch, and so with one shard.
    const ROWS: usize = 1 << 16;
    const COLUMNS_A_SHARD: usize = 5;
    let members = Harness::new(1).committee.members();
    let paths = [(0, [(0, 4), (1, 3)]), (ROWS, [(0, 1), (2, 1)])];
    for (shards, (short_rows, links)) in
        paths.into_iter().flat_map(|path| [0..1, 1..2, 0..2].map(|shards| (shards, path)))
    {
        let mut harness = Harness::new(1).tap(move |message| {
            let is_around =
                links.map(|(from, to)| (members[from], members[to])).contains(&(message.from, message.to));
            let is_of_the_table = message.tag.topic == Topic::ExchangeHop
                && message.payload.len() == COLUMNS_A_SHARD * ROWS / 8;
            if is_around && is_of_the_table && shards.contains(&message.shard) {
                message.payload.iter_mut().for_each(|byte| *byte = !*byte);
            }
            Fate::Deliver
        });
        (harness.tuning.short_rows, harness.tuning.only_lineup) = (short_rows, Some(0));
        let table = Table::new(2 * COLUMNS_A_SHARD, &vec![0; ROWS]);
        let outcomes = harness.run_shards(2, |me, member| {
            let shuffled = member.shuffle(own(&table, me, member))?;
            open(member, &shuffled)
        });
        let outcomes = outcomes.concat();
        assert!(outcomes.iter().all(Result::is_err) && outcomes.contains(&Err(Fault::WrongExchange)));
    }
}
