//! Runs a whole committee in one process, with every message open to a test.
//!
//! ```
//! use gridlock_circuit::Backend;
//! use gridlock_mpc_harness::{And, Harness, Secret};
//!
//! let (x, y) = (Secret::new(4, &[0b1100]), Secret::new(4, &[0b1010]));
//! let opened = Harness::new(1).run_honestly(|me, member| {
//!     let product = member.lanes()[0].and(&[(&x.share(me), &y.share(me))])?;
//!     member.open(&product[0])
//! });
//! assert_eq!(opened, [0b1000]);
//! ```

mod network;
pub mod recorder;
mod shortcuts;
mod tamper;

use std::fmt::Debug;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use gridlock_circuit::{Abort, Column, Fabric};
use gridlock_sharing::{Label, Seed, Seeds, ServerId, planes_of};

pub use self::network::{Fate, Message};
use self::network::{Network, Tap};
pub use self::shortcuts::{And, Exchange};
pub use self::tamper::{Tamper, tampered, tampered_in_marks};
pub use gridlock_mpc::KeyUse;
use gridlock_mpc::{Committee, Fault, Member, PLANES, Transport, Tuning};

/// Bits that a test has sealed, as a firm would, so that any server can derive its share.
pub struct Secret {
    len: usize,
    seeds: Seeds,
    blob: Vec<u8>,
}

impl Secret {
    /// The first `len` bits of `words`.
    pub fn new(len: usize, words: &[u64]) -> Self {
        let (seeds, mut blob) = (Seeds::deal(), bytemuck::cast_slice(&words[..len.div_ceil(64)]).to_vec());
        seeds.seal(&Self::label(), &mut blob);
        Self { len, seeds, blob }
    }

    /// One server's share.
    pub fn share(&self, server: ServerId) -> Column {
        let mut share = Column::zeros(PLANES, self.len);
        let planes = planes_of(share.words_mut(), 0..self.blob.len());
        self.seeds.held_by(server).add_share(&Self::label(), &self.blob, planes);
        share.clear_tail();
        share
    }

    fn label() -> Label {
        Label::new("a test's secret", &[])
    }
}

/// Does the `work` for all inputs at once, each on a thread of its own.
pub fn on_each<I: Send, T: Send>(
    inputs: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(inputs.into_iter().map(|input| scope.spawn(|| work(input))));
        let joined = threads.into_iter().map(|thread| thread.join());
        joined.map(|outcome| outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
    })
}

/// Gives the first shard a whole part of a checkpoint, of whose `vectors` each shard has its `own` rows.
pub fn whole_part(fabric: &Fabric, own: &Column, vectors: usize) -> Column {
    let all = fabric.gather([&[own.len() as u64], own.words()].concat()).expect("no shard is lost");
    let column = |words: &Vec<u64>| Column::from_words(own.planes(), words[0] as usize, words[1..].to_vec());
    let all = Vec::from_iter(all.iter().flatten().map(column));
    let rows =
        |of: &Column, vector: usize| of.window((vector * of.len() / vectors) as isize, of.len() / vectors);
    let pieces = Vec::from_iter((0..vectors).flat_map(|vector| all.iter().map(move |of| rows(of, vector))));
    Column::concat(own.planes(), pieces.iter())
}

/// A committee, and what happens to its messages.
#[derive(Clone)]
pub struct Harness {
    /// Who takes part.
    pub committee: Committee,
    /// The attempt id that they are all given.
    pub attempt: [u8; 32],
    /// How they divide their work.
    pub tuning: Tuning,
    /// How long every message takes to arrive.
    pub delay: Duration,
    tap: Option<Tap>,
}

impl Harness {
    /// The first committee with the usual tuning, on a faultless network.
    pub fn new(lanes: usize) -> Self {
        let committee = Committee::all().next().expect("there are 21");
        Self {
            committee,
            attempt: [0; 32],
            tuning: Tuning::for_lanes(lanes),
            delay: Duration::ZERO,
            tap: None,
        }
    }

    /// Shows every message to `tap` as it is sent, on the sender's thread. It may record the
    /// message, rewrite it or withhold it.
    pub fn tap(mut self, tap: impl Fn(&mut Message) -> Fate + Send + Sync + 'static) -> Self {
        self.tap = Some(Arc::new(tap));
        self
    }

    /// Runs `script` on all five members at once, and returns how it ended for each, in order.
    ///
    /// A member hangs up when its script ends, and the others need it until their gates are
    /// verified. So a script should end by opening or sealing something.
    pub fn run<T: Send>(
        &self,
        script: impl Fn(ServerId, &mut Member) -> Result<T, Abort> + Sync,
    ) -> [Result<T, Fault>; Committee::SIZE] {
        self.run_with(
            |me, transport| Member::new(me, self.committee, &self.attempt, self.tuning, transport),
            script,
        )
    }

    /// A member whose keys the test chooses, given their holders, so that it can run twice with the
    /// same ones.
    pub fn member_with_keys(
        &self,
        me: ServerId,
        transport: Arc<dyn Transport>,
        key: impl Fn(KeyUse, &[ServerId]) -> Seed,
    ) -> Result<Member, Fault> {
        Member::with_keys(me, self.committee, self.tuning, transport, key)
    }

    /// Like [`Harness::run`], with members that `party_index` makes.
    pub fn run_with<T: Send>(
        &self,
        party_index: impl Fn(ServerId, Arc<dyn Transport>) -> Result<Member, Fault> + Sync,
        script: impl Fn(ServerId, &mut Member) -> Result<T, Abort> + Sync,
    ) -> [Result<T, Fault>; Committee::SIZE] {
        self.run_shards_with(1, |me, transport, _| party_index(me, transport), script)
            .map(|mut all| all.remove(0))
    }

    /// Like [`Harness::run`], on so many shards of each member.
    pub fn run_shards<T: Send>(
        &self,
        shards: usize,
        script: impl Fn(ServerId, &mut Member) -> Result<T, Abort> + Sync,
    ) -> [Vec<Result<T, Fault>>; Committee::SIZE] {
        let join = |me, transport, fabric| {
            Member::shard(me, self.committee, &self.attempt, self.tuning, transport, fabric)
        };
        self.run_shards_with(shards, join, script)
    }

    /// The same with shards that `join` makes.
    pub fn run_shards_with<T: Send>(
        &self,
        shards: usize,
        join: impl Fn(ServerId, Arc<dyn Transport>, Fabric) -> Result<Member, Fault> + Sync,
        script: impl Fn(ServerId, &mut Member) -> Result<T, Abort> + Sync,
    ) -> [Vec<Result<T, Fault>>; Committee::SIZE] {
        let network = |shard| Network::new(shard, self.tuning.channels(), self.delay, self.tap.clone());
        let networks = Vec::from_iter((0..shards).map(network));
        let take_part = |me, fabric: Fabric| {
            let mut member = join(me, networks[fabric.shard()].join(me), fabric)?;
            script(me, &mut member)
                .map_err(|abort| abort.cause().cloned().or(member.fault()).expect("a typed fault"))
        };
        let member = |me| on_each(Fabric::in_process(shards), |fabric| take_part(me, fabric));
        let mut outcomes = on_each(self.committee.members(), member).into_iter();
        std::array::from_fn(|_| outcomes.next().expect("one for each member"))
    }

    /// Runs a script that must give all five members the same result, and returns that.
    pub fn run_honestly<T: Send + PartialEq + Debug>(
        &self,
        script: impl Fn(ServerId, &mut Member) -> Result<T, Abort> + Sync,
    ) -> T {
        let outcomes = self.run(script);
        let faults: Vec<&Fault> = outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).collect();
        assert!(faults.is_empty(), "committee {} failed: {faults:?}", self.committee);
        assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]), "the members disagree");
        outcomes.into_iter().flatten().next().expect("no faults")
    }
}
