//! Runs one operation on the real code, and lays out what a coalition is sent as a matrix.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use gridlock_circuit::{
    Abort, Backend, Column, ColumnBatch, Evaluated, FreshMask, Int, Leak, Opener, Span, Way, Ways,
};
use gridlock_kernels::planes::xor;
use gridlock_mpc::{Committee, Member, PLANES, Topic, Tuning};
use gridlock_mpc_harness::{And, Exchange, Fate, Harness, KeyUse, Message};
use gridlock_sharing::{Label, Pair, Seed, ServerId, planes_of};

use super::matrix::Matrix;
use crate::world::{Keyring, Kind, label};

const LANES: usize = 2;
const LAYERS: usize = 2;
const CHUNK_WORDS: usize = 32;
/// The words of a column, so that each member is king of a chunk on the channel of each open worker.
const WORDS: usize = LANES * Committee::SIZE * CHUNK_WORDS;

/// A route of eight rows.
const DESTINATIONS: [u8; 8] = [3, 0, 6, 7, 5, 1, 2, 4];
/// The rows that each of five lanes keeps. The last row is left over, and goes to the last trio.
const KEPT_ROWS: [usize; 5] = [2, 1, 2, 1, 1];
/// The tables that one run sends along the route. Each is a sample.
const PASSES: usize = 64;
/// The width of each, which tells its messages from those of the route's set-up.
const TABLE_COLUMNS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Width {
    /// Members send straight to each other.
    Narrow,
    /// Through kings.
    Wide,
    /// Through the kings of several open workers.
    InPieces,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    /// Two layers in each of two lanes, on the same inputs.
    Gates(Width),
    /// Four layers in each of two lanes. They tell gates of several secrets beside an ordinary one, and multiply masks
    /// before and while those are told.
    ToldGates(Width),
    /// The same, and the opening of the sum of a told gate's halves and its secret value.
    ToldAndOpened,
    /// The layers of `ToldGates` as flights, all on their way at once.
    Flights(Way),
    /// The reshares with which gates are checked. They are linear if the inputs' shares are zero.
    CheckOfGates,
    /// Gates, and the opening of `xy + z`, where the secret `z` is `xy`.
    Opening(Width),
    /// Gates between draws of random bits, and the opening of each draw added to a secret of its own.
    RandomBits,
    /// Gates, and the sealing of `xy`.
    Seal(Width),
    /// A pass along a route or its inverse.
    Exchange { is_inverse: bool, is_short: bool },
    /// The same, with each lane's rows returned to that lane's own trio.
    ExchangeToLanes { is_inverse: bool },
}

impl Operation {
    pub fn opens(self) -> bool {
        matches!(self, Self::Opening(_) | Self::ToldAndOpened | Self::RandomBits | Self::Seal(_))
    }

    /// Its messages hold a row or two, and zeros in place of the others.
    pub fn is_to_lanes(self) -> bool {
        matches!(self, Self::ExchangeToLanes { .. })
    }

    fn lanes(self) -> usize {
        if self.is_to_lanes() { KEPT_ROWS.len() } else { LANES }
    }
}

pub struct Experiment {
    pub committee: Committee,
    pub coalition: Pair,
    pub operation: Operation,
    /// That of every pass on the long path, since they are samples of one thing.
    pub lineup: usize,
    pub leak: Option<Kind>,
}

impl Experiment {
    /// `keys` numbers the keys that the coalition lacks, and `secrets` the inputs. The coalition's own keys and
    /// shares are always the same.
    pub fn view(&self, keys: u64, secrets: u64) -> Matrix {
        let keyring = Keyring { coalition: self.coalition.members().into(), leak: self.leak, draw: keys };
        let messages = self.run(&keyring, secrets);
        match self.operation {
            Operation::Gates(_) | Operation::ToldGates(_) | Operation::Flights(_) => {
                by_position(&messages, &[Topic::And])
            }
            Operation::CheckOfGates => {
                last_words(&messages, &[Topic::BatchGram, Topic::MergeCrossTerm, Topic::ShrinkGram])
            }
            Operation::Opening(_) | Operation::ToldAndOpened | Operation::RandomBits | Operation::Seal(_) => {
                by_position(&messages, &[Topic::And, Topic::OpenShares, Topic::OpenWide])
            }
            Operation::Exchange { .. } | Operation::ExchangeToLanes { .. } => by_pass(&messages),
        }
    }

    /// All that honest members send to the coalition, link by link. What one sends to both counts once, also if one
    /// of them gets only its start, unless messages are so short that they may be equal by chance.
    fn run(&self, keyring: &Keyring, secrets: u64) -> Vec<Message> {
        let (log, coalition) = (Arc::new(Mutex::new(Vec::new())), self.coalition);
        let sink = log.clone();
        let mut harness = Harness::new(self.operation.lanes()).tap(move |message| {
            if coalition.contains(message.to) && !coalition.contains(message.from) {
                sink.lock().unwrap().push(message.clone());
            }
            Fate::Deliver
        });
        (harness.committee, harness.tuning) = (self.committee, self.tuning());
        let key = |key_use, holders: &[ServerId]| match key_use {
            KeyUse::Masks => keyring.attempt_key(0, key_use, holders),
            KeyUse::Hops => Keyring::default().attempt_key(0, key_use, holders),
        };
        let outcomes = harness.run_with(
            |me, transport| harness.member_with_keys(me, transport, key),
            |me, member| self.script(me, member, keyring, secrets),
        );
        assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
        let mut messages = std::mem::take(&mut *log.lock().unwrap());
        // Two members may be sent the same fifth of a flight, in different places.
        if let Operation::Flights(_) = self.operation {
            let chunk =
                |message: &Message, chunk: &[u8]| Message { payload: chunk.into(), ..message.clone() };
            let chunks = messages
                .iter()
                .flat_map(|it| it.payload.chunks(8 * CHUNK_WORDS).map(|words| chunk(it, words)));
            messages = chunks.collect();
        }
        let place = |message: &Message| (message.channel, message.from, message.to, message.index);
        messages.sort_by_key(|message| (Reverse(message.payload.len()), place(message)));
        let mut longest = HashMap::new();
        messages.retain(|Message { channel, from, to, tag, payload, .. }| {
            let start = payload[..payload.len().min(8 * CHUNK_WORDS)].to_vec();
            let (first, whole) =
                longest.entry((*channel, *from, *tag, start)).or_insert((*to, payload.clone()));
            self.operation.is_to_lanes() || first == to || !whole.starts_with(payload)
        });
        messages.sort_by_key(place);
        messages
    }

    fn tuning(&self) -> Tuning {
        let narrow =
            Tuning { workers: 1, term_layers: 1, one_trip_words: 16 * WORDS, ..Tuning::for_lanes(LANES) };
        let only_lineup = Some(self.lineup);
        let wide = Tuning { one_trip_words: 0, direct_words: 0, chunk_words: CHUNK_WORDS, ..narrow };
        match self.operation {
            Operation::Gates(width)
            | Operation::ToldGates(width)
            | Operation::Opening(width)
            | Operation::Seal(width) => match width {
                Width::Narrow => narrow,
                Width::Wide => wide,
                Width::InPieces => Tuning { batch_words: WORDS - 1, ..wide },
            },
            Operation::Flights(_) => Tuning { trip_bits: 1, ..narrow },
            Operation::CheckOfGates => Tuning { batch_words: 1, ..narrow },
            Operation::ToldAndOpened | Operation::RandomBits | Operation::Exchange { is_short: true, .. } => {
                narrow
            }
            Operation::Exchange { is_short: false, .. } => Tuning { short_rows: 0, only_lineup, ..narrow },
            Operation::ExchangeToLanes { .. } => {
                Tuning { workers: 1, short_rows: 0, only_lineup, ..Tuning::for_lanes(KEPT_ROWS.len()) }
            }
        }
    }

    fn script(
        &self,
        me: ServerId,
        member: &mut Member,
        keyring: &Keyring,
        secrets: u64,
    ) -> Result<(), Abort> {
        let secret = |name: &str, words: usize| {
            Seed::from_bytes([0; 32]).prg(&Label::new(name, &[&secrets.to_le_bytes()])).words(words)
        };
        let share = |name, bits: &[u64]| self.share(me, name, bits);
        let [x, y] = ["x", "y"].map(|name| secret(name, WORDS));
        let z = Vec::from_iter(x.iter().zip(&y).map(|(x, y)| x & y));
        let (x, y) = (share("x", &x), share("y", &y));
        let rows = |name, word| share(name, &[word]).window(0, DESTINATIONS.len());
        let digit = |bit: u8| DESTINATIONS.iter().rfold(0, |word, to| word << 1 | u64::from(to >> bit & 1));
        let destinations = || Vec::from_iter((0..3).map(|bit| rows("destination", digit(bit))));
        let words = secret("tables", PASSES * TABLE_COLUMNS);
        let tables = || {
            words.chunks(TABLE_COLUMNS).map(|table| table.iter().map(|&word| rows("table", word)).collect())
        };
        match self.operation {
            Operation::Gates(_) => products(member, &x, &y).map(drop),
            Operation::ToldGates(_) | Operation::ToldAndOpened => {
                let secrets = ["a", "b", "c", "d"].map(|name| share(name, &secret(name, WORDS)));
                let mut sum = told_products(member, &secrets)?;
                if self.operation == Operation::ToldAndOpened {
                    xor(sum.words_mut(), secrets[1].words());
                    assert_eq!(member.open(&sum)?, [0; WORDS]);
                }
                Ok(())
            }
            Operation::Flights(way) => products_in_flights(
                member,
                &["a", "b", "c", "d"].map(|name| share(name, &secret(name, WORDS))),
                way,
            ),
            Operation::CheckOfGates => {
                let zeros = Column::zeros(PLANES, 64 * WORDS);
                let product = products(member, &zeros, &zeros)?;
                member.open(&product).map(drop)
            }
            Operation::Opening(_) => {
                let mut sum = products(member, &x, &y)?;
                xor(sum.words_mut(), share("z", &z).words());
                member.open(&sum).map(|opened| assert_eq!(opened, [0; WORDS]))
            }
            Operation::RandomBits => {
                let mut draws = Vec::new();
                for lane in member.lanes() {
                    for _ in 0..LAYERS {
                        draws.push(lane.random(64 * WORDS));
                        lane.and(&[(&x, &y)])?;
                    }
                }
                let mut sum = Column::concat(PLANES, draws.iter());
                xor(sum.words_mut(), share("z", &secret("z", draws.len() * WORDS)).words());
                member.open(&sum).map(drop)
            }
            Operation::Seal(_) => {
                let product = products(member, &x, &y)?;
                Ok(member.seal(&product, mask(keyring, me, "sealed", WORDS)).map(drop)?)
            }
            Operation::Exchange { is_inverse, .. } => {
                let route = member.route(destinations(), Ways::Both)?;
                let route = if is_inverse { route.inverse() } else { route };
                member.exchange(tables().map(|table| ColumnBatch::new(route, table)).collect()).map(drop)
            }
            Operation::ExchangeToLanes { is_inverse } => {
                let mut machine = Opener::new(member)?;
                let all = Span::even(KEPT_ROWS.len(), DESTINATIONS.len());
                let kept = Span::new(KEPT_ROWS);
                let on_lanes = |table: Vec<Column>| {
                    let columns = Evaluated::split(&Column::concat(PLANES, table.iter()), table.len());
                    Int::unsigned(&Vec::from_iter(columns.into_iter().map(|mut bits| bits.on_span(&all))))
                };
                let route = machine.route(&on_lanes(destinations()), &kept, Leak::ShuffledPermutation)?;
                let route = if is_inverse { route.inverse(&kept) } else { route };
                tables().try_for_each(|table| {
                    let arrived = machine.send(&route, &on_lanes(table))?;
                    machine.evaluate(arrived.bits())
                })
            }
        }
    }

    /// A share of a sealed value whose blob and seeds are fixed, but for the seed that the coalition lacks.
    /// Its keystream is whatever makes the value `bits`.
    fn share(&self, me: ServerId, name: &str, bits: &[u64]) -> Column {
        let (keyring, mut blob) = (Keyring::default(), vec![0; bits.len()]);
        keyring.seeds(name).seal(&label(), bytemuck::cast_slice_mut(&mut blob));
        let mut share = mask(&keyring, me, name, bits.len());
        xor(share.plane_mut(0), &blob);
        for plane in (0..PLANES).filter(|&plane| self.coalition.weight(me).bit(plane)) {
            xor(share.plane_mut(plane), bits);
        }
        share
    }
}

fn mask(keyring: &Keyring, me: ServerId, name: &str, words: usize) -> Column {
    let mut share = Column::zeros(PLANES, 64 * words);
    keyring.seeds(name).held_by(me).add_mask(&label(), 0, planes_of(share.words_mut(), 0..8 * words));
    share
}

/// Multiplies `x` and `y` in every layer of every lane, and returns the last product.
fn products(member: &mut Member, x: &Column, y: &Column) -> Result<Column, Abort> {
    let mut products = Vec::new();
    for lane in member.lanes() {
        for _ in 0..LAYERS {
            products = lane.and(&[(x, y)])?;
        }
    }
    Ok(products.remove(0))
}

/// Returns the sum of the halves of the last told gate, which is `b`.
///
/// Masks are multiplied only by ones, and told bits by nothing. Otherwise positions would differ in how they depend on the
/// keys, and the samples of one would hide a leak in another.
fn told_products(member: &mut Member, [a, b, c, d]: &[Column; 4]) -> Result<Column, Abort> {
    let (mut sums, mut ones) = (Vec::new(), Column::zeros(PLANES, a.len()));
    ones.plane_mut(0).fill(u64::MAX);
    for lane in member.lanes() {
        let [(first, earlier), (second, _), (third, mut sum)] =
            [(); 3].map(|()| FreshMask::draw(lane, a.len()));
        lane.and(&[(&earlier, &ones)])?;
        lane.tell(&[&[(a, b)], &[(c, d), (&earlier, &ones)], &[(&sum, &ones)]], vec![first, second])?;
        xor(sum.words_mut(), lane.tell(&[&[(b, b)]], vec![third])?[0].words());
        lane.and(&[(a, d)])?;
        sums.push(sum);
    }
    Ok(sums.remove(0))
}

/// The gates of [`told_products`].
fn products_in_flights(member: &mut Member, [a, b, c, d]: &[Column; 4], way: Way) -> Result<(), Abort> {
    let mut ones = Column::zeros(PLANES, a.len());
    ones.plane_mut(0).fill(u64::MAX);
    for lane in member.lanes() {
        let [(first, earlier), (second, _), (third, later)] =
            [(); 3].map(|()| FreshMask::draw(lane, a.len()));
        let layers: [&[&[_]]; 4] = [
            &[&[(&earlier, &ones)]],
            &[&[(a, b)], &[(c, d), (&earlier, &ones)], &[(&later, &ones)]],
            &[&[(b, b)]],
            &[&[(a, d)]],
        ];
        let (flights, masks) = (lane.flights().unwrap(), [vec![], vec![first, second], vec![third], vec![]]);
        layers.into_iter().zip(masks).try_for_each(|(gates, masks)| flights.send(gates, masks, way))?;
        layers.iter().filter(|_| way == Way::ThroughKings).try_for_each(|_| flights.answer())?;
        layers.into_iter().try_for_each(|gates| flights.receive(gates).map(drop))?;
    }
    Ok(())
}

fn words<'a>(messages: &'a [Message], topics: &'a [Topic]) -> impl Iterator<Item = Vec<u64>> + 'a {
    let chosen = messages.iter().filter(|message| topics.contains(&message.tag.topic));
    chosen.map(|message| bytemuck::pod_collect_to_vec(&message.payload))
}

/// Gates and openings treat all places in a chunk alike and apart, so each place is a sample.
fn by_position(messages: &[Message], topics: &[Topic]) -> Matrix {
    let all: Vec<u64> = words(messages, topics).flatten().collect();
    Matrix(all.chunks(CHUNK_WORDS).map(<[u64]>::to_vec).collect())
}

/// The sums of a check have many lengths. The last word of each stands for the rest.
fn last_words(messages: &[Message], topics: &[Topic]) -> Matrix {
    Matrix(words(messages, topics).map(|mut words| words.split_off(words.len() - 1)).collect())
}

/// A permutation mixes the rows of a table, so a sample is a whole pass: the first byte of each of its columns.
fn by_pass(messages: &[Message]) -> Matrix {
    let is_table = |message: &&Message| {
        matches!(message.tag.topic, Topic::ExchangeHop | Topic::ExchangeReturn)
            && message.payload.len() == 8 * TABLE_COLUMNS
    };
    let (messages, mut rows) = (Vec::from_iter(messages.iter().filter(is_table)), Vec::new());
    for link in messages.chunk_by(|one, other| (one.from, one.to) == (other.from, other.to)) {
        assert_eq!(link.len() % PASSES, 0);
        let passes = link.chunks(link.len() / PASSES);
        for (message, bit) in
            (0..link.len() / PASSES).flat_map(|i| (0..8 * TABLE_COLUMNS).map(move |j| (i, j)))
        {
            let sample = |pass: &[&Message]| u64::from(pass[message].payload[bit / 8 * 8] >> (bit % 8) & 1);
            rows.push(vec![passes.clone().fold(0, |word, pass| word << 1 | sample(pass))]);
        }
    }
    Matrix(rows)
}
