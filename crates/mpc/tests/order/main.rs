//! No coin or verdict gets out while liars can still choose an error that it tests, under any schedule.
//!
//! A member's threads only ever wait for the next message of a given link, or for each other. So the honest members are
//! a Kahn network: delivering a message sooner never keeps another from being sent. The most that liars can learn
//! while they keep back one message is therefore what they learn if they have sent all the others, and wait. These tests
//! do that to the real code for each message of each pair of liars, which covers every schedule.
//!
//! They need a process to themselves, in order to see when all its threads are stuck.

#![cfg(target_os = "linux")]

mod replay;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::thread;

use gridlock_circuit::{Abort, Backend, Column, Fabric, FreshMask};
use gridlock_kernels::tiles::TILE_WORDS;
use gridlock_mpc::Topic::{self, *};
use gridlock_mpc::{KeyUse, Member, PLANES, Transport, Tuning};
use gridlock_mpc_harness::{And as _, Fate, Harness};
use gridlock_sharing::{Label, Pair, Seed, Seeds, ServerId};
use replay::{Link, Recording, Replay};

static ONE_TEST_AT_A_TIME: Mutex<()> = Mutex::new(());

/// The shortest column that is opened through kings. Every sum of the checks is shorter.
const WIDE_WORDS: usize = 64 * 64 + 1;

const VERDICTS: [Topic; 2] = [ClaimOpening, ExchangeVerdict];
const OPENINGS: [Topic; 2] = [OpenWide, OpenError];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Work {
    Shuffle,
    /// Two layers.
    Gates,
    /// Two layers of told gates.
    Told,
    /// A mark is sealed, in place of the opening.
    Seal,
}

/// Some work, and then an opening.
#[derive(Clone, Copy, Debug)]
struct Script {
    work: &'static [Work],
    /// If so, gates go through each of their kings, each layer is a batch, and an open worker announces.
    is_wide: bool,
    shards: usize,
}

/// Later work waits for earlier work, and one check may wait for the other. Either could hide a missing barrier.
const SCRIPTS: [Script; 9] = [
    Script { work: &[Work::Shuffle], is_wide: true, shards: 1 },
    Script { work: &[Work::Shuffle, Work::Gates], is_wide: false, shards: 1 },
    Script { work: &[Work::Shuffle, Work::Gates], is_wide: true, shards: 1 },
    Script { work: &[Work::Gates, Work::Shuffle], is_wide: false, shards: 1 },
    Script { work: &[Work::Shuffle, Work::Gates, Work::Seal], is_wide: false, shards: 1 },
    Script { work: &[Work::Shuffle], is_wide: false, shards: 2 },
    Script { work: &[Work::Gates, Work::Seal], is_wide: false, shards: 2 },
    Script { work: &[Work::Told], is_wide: true, shards: 1 },
    Script { work: &[Work::Told, Work::Seal], is_wide: false, shards: 2 },
];

impl Script {
    fn harness(self) -> Harness {
        let mut harness = Harness::new(1);
        let tuning = Tuning { workers: 1, direct_words: WIDE_WORDS - 1, ..harness.tuning };
        harness.tuning = if self.is_wide {
            let kings = if self.work.contains(&Work::Told) { 5 } else { 3 };
            Tuning { one_trip_words: 0, chunk_words: TILE_WORDS.div_ceil(kings), batch_words: 1, ..tuning }
        } else {
            Tuning { chunk_words: WIDE_WORDS.div_ceil(5), ..tuning }
        };
        harness
    }

    fn run(self, me: ServerId, member: &mut Member) -> Result<(), Abort> {
        let zeros = |words: usize| Column::zeros(PLANES, 64 * words);
        let tile = zeros(TILE_WORDS);
        for work in self.work {
            match work {
                Work::Shuffle => drop(member.shuffle(vec![zeros(1)])?),
                Work::Gates => (0..2).try_for_each(|_| member.lanes()[0].and(&[(&tile, &tile)]).map(drop))?,
                Work::Told => (0..2).try_for_each(|_| {
                    let lane = member.lanes().remove(0);
                    let (mask, _) = FreshMask::draw(lane, tile.len());
                    lane.tell(&[&[(&tile, &tile)]], vec![mask]).map(drop)
                })?,
                Work::Seal => {
                    let label = Label::new("a part", &[]);
                    let seeds = Seeds::derive(&Seed::from_bytes([0; 32]), &label).held_by(me);
                    return Ok(member.mark(vec![(label, zeros(WIDE_WORDS))])?.seal(&seeds).map(drop)?);
                }
            }
        }
        member.open(&zeros(WIDE_WORDS)).map(drop)
    }

    fn join(
        self,
        me: ServerId,
        transport: Arc<dyn Transport>,
        fabric: Fabric,
    ) -> Result<Member, gridlock_mpc::Fault> {
        let Harness { committee, tuning, .. } = self.harness();
        let shard = fabric.shard();
        Member::shard_with_keys(me, committee, tuning, transport, fabric, |key_use, holders| {
            key(shard, key_use, holders)
        })
    }

    fn record(self) -> Arc<Recording> {
        let recording = Arc::new(Mutex::new(Recording::new()));
        let sink = recording.clone();
        let harness = self.harness().tap(move |message| {
            let link =
                Link { shard: message.shard, channel: message.channel, from: message.from, to: message.to };
            sink.lock().unwrap().entry(link).or_default().push((message.tag, message.payload.clone()));
            Fate::Deliver
        });
        let join = |me, transport, fabric| self.join(me, transport, fabric);
        let outcomes = harness.run_shards_with(self.shards, join, |me, member| self.run(me, member));
        assert!(outcomes.iter().flatten().all(Result::is_ok));
        Arc::new(std::mem::take(&mut recording.lock().unwrap()))
    }
}

fn key(shard: usize, key_use: KeyUse, holders: &[ServerId]) -> Seed {
    Seed::from_bytes([shard as u8; 32]).derive(&Label::new(&format!("{key_use:?} {holders:?}"), &[]))
}

/// Who must wait, before giving a share of a coin, until a message has arrived.
#[derive(PartialEq)]
enum Waiting {
    /// It bears on what all five are told. The first to be told fixes the error, so each waits only for its own.
    Receiver,
    /// It bears on what a trio holds, and the others cannot tell when that is fixed.
    Everyone,
}

/// The coin that tests the errors of a step.
fn coin_of(topic: Topic) -> Option<(Topic, Waiting)> {
    Some(match topic {
        And => (BatchWeights, Waiting::Everyone),
        ExchangeHop | ExchangeReturn => (ExchangeWeights, Waiting::Everyone),
        BatchGram => (BatchBlend, Waiting::Receiver),
        MergeCrossTerm => (MergeCoin, Waiting::Receiver),
        ShrinkGram => (ShrinkCoin, Waiting::Receiver),
        OpenWide => (OpenWeights, Waiting::Receiver),
        _ => return None,
    })
}

/// Whether `sender` must keep its share of `opening` back until `receiver` has a message of `topic`.
fn must_precede(topic: Topic, receiver: ServerId, opening: Topic, sender: ServerId) -> bool {
    let follows_the_checks = VERDICTS.contains(&opening) || OPENINGS.contains(&opening);
    match topic {
        And | BatchTranscript | BatchGram | MergeCrossTerm | ShrinkGram => follows_the_checks,
        ExchangeHop | ExchangeReturn | ExchangeTranscript | ExchangeClaim => follows_the_checks,
        ClaimTranscript | ExchangeClaimTranscript => follows_the_checks && sender == receiver,
        ClaimOpening | ExchangeVerdict => OPENINGS.contains(&opening) && sender == receiver,
        OpenWide => opening == OpenError,
        OpenTranscript => opening == OpenError && sender == receiver,
        _ => false,
    }
}

/// One step whose message was kept back, and one of which a share got out meanwhile and should not have.
type Fault = (Topic, Topic);

struct Attack {
    script: Script,
    recording: Arc<Recording>,
    liars: Pair,
    skipped: Option<Topic>,
}

impl Attack {
    /// Each link from a liar to an honest member takes its turn to be the slow one.
    fn faults(&self) -> BTreeSet<Fault> {
        let links = self
            .recording
            .keys()
            .filter(|link| self.liars.contains(link.from) && !self.liars.contains(link.to));
        links.flat_map(|&slow| self.keep_back_each_message_of(slow)).collect()
    }

    fn keep_back_each_message_of(&self, slow: Link) -> Vec<Fault> {
        let replay = Replay::new(self.recording.clone(), self.skipped);
        for (&link, messages) in self.recording.iter().filter(|(link, _)| self.liars.contains(link.from)) {
            replay.let_through(link, if link == slow { 0 } else { messages.len() });
        }
        let committee = self.script.harness().committee;
        thread::scope(|scope| {
            for me in committee.members().into_iter().filter(|&me| !self.liars.contains(me)) {
                for fabric in Fabric::in_process(self.script.shards) {
                    let mut member =
                        self.script.join(me, replay.transport(me, fabric.shard()), fabric).unwrap();
                    scope.spawn(move || self.script.run(me, &mut member).unwrap());
                }
            }
            let mut faults = Vec::new();
            for held in 0..self.recording[&slow].len() {
                faults.extend(self.sent_too_soon(slow, held, &replay.when_stuck()));
                replay.let_through(slow, held + 1);
            }
            faults
        })
    }

    fn sent_too_soon(&self, slow: Link, held: usize, sent: &BTreeMap<Link, usize>) -> Vec<Fault> {
        let tag = self.recording[&slow][held].0;
        let round = self.recording[&slow][..held].iter().filter(|(earlier, _)| *earlier == tag).count();
        let mut faults = Vec::new();
        for (link, &count) in sent.iter().filter(|(link, _)| !self.liars.contains(link.from)) {
            // A shard's opening has a check of its own.
            if link.shard != slow.shard && matches!(tag.topic, OpenWide | OpenTranscript) {
                continue;
            }
            let steps = || self.recording[link].iter().map(|(tag, _)| tag.topic);
            let openings =
                steps().take(count).filter(|&sent| must_precede(tag.topic, slow.to, sent, link.from));
            faults.extend(openings.map(|opening| (tag.topic, opening)));

            let Some((coin, waiting)) = coin_of(tag.topic) else { continue };
            // Only one coin tests the work of several shards.
            if link.shard != slow.shard && coin != ExchangeWeights {
                continue;
            }
            // Each coin of its kind tests one round of the step, and the last tests all that are left.
            let places = Vec::from_iter((0..).zip(steps()).filter(|&(_, topic)| topic == coin));
            let is_out = places.get(round).or(places.last()).is_some_and(|&(place, _)| place < count);
            if is_out && (waiting == Waiting::Everyone || link.from == slow.to) {
                faults.push((tag.topic, coin));
            }
        }
        faults
    }
}

/// An attack for each two members.
fn attacks(script: Script, skipped: Option<Topic>) -> impl Iterator<Item = Attack> {
    let (members, recording) = (script.harness().committee.members(), script.record());
    let pairs = Pair::all().filter(move |pair| pair.members().iter().all(|liar| members.contains(liar)));
    pairs.map(move |liars| Attack { script, recording: recording.clone(), liars, skipped })
}

fn assert_has_no_faults(attack: Attack) {
    assert_eq!(attack.faults(), BTreeSet::new(), "the liars are {} in {:?}", attack.liars, attack.script);
}

#[test]
fn no_schedule_lets_a_coin_or_a_verdict_out_too_soon() {
    let _alone = ONE_TEST_AT_A_TIME.lock();
    for (pair, script) in (0..10).cycle().step_by(3).zip(SCRIPTS) {
        assert_has_no_faults(attacks(script, None).nth(pair).unwrap());
    }
}

#[test]
fn no_schedule_does_so_for_any_two_liars() {
    let _alone = ONE_TEST_AT_A_TIME.lock();
    SCRIPTS.into_iter().flat_map(|script| attacks(script, None)).for_each(assert_has_no_faults);
}

/// The first of these is the break that `rushing.rs` exploits.
#[test]
fn a_comparison_that_is_left_out_is_found() {
    let _alone = ONE_TEST_AT_A_TIME.lock();
    for (skipped, script, fault) in [
        (ExchangeClaimTranscript, SCRIPTS[0], (ExchangeClaim, ExchangeVerdict)),
        (ExchangeTranscript, SCRIPTS[0], (ExchangeReturn, ExchangeWeights)),
        (BatchTranscript, SCRIPTS[1], (And, BatchWeights)),
    ] {
        let mut attacks = attacks(script, Some(skipped));
        assert!(
            attacks.any(|attack| attack.faults().contains(&fault)),
            "{skipped:?} seems to serve no purpose"
        );
    }
}
