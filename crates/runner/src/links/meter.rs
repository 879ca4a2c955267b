//! What all channels of one attempt have in common: the switch that stops them, and their counters.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use gridlock_platform::sync::Mutex;
use gridlock_rules::run::{Complaint, RunFault, Work};

/// How soon a waiting thread notices that the attempt is over.
pub(super) const HALT_LATENCY: Duration = Duration::from_millis(50);
/// TLS 1.3 adds a header, a type and a tag to each record of up to 16 KiB.
const RECORD_BYTES: usize = 16 << 10;
const RECORD_OVERHEAD_BYTES: usize = 22;

#[derive(Default)]
pub(crate) struct Meter {
    halted: OnceLock<Complaint>,
    closed: AtomicBool,
    bytes_sent: AtomicU64,
    /// The same for the whole server, which outlives the attempt.
    total_bytes_sent: Arc<AtomicU64>,
    /// For each channel, the messages that it has sent since the watchdog last looked.
    messages: Mutex<Vec<Arc<AtomicU64>>>,
    /// Those of the circuit that have begun.
    pub layers: Arc<AtomicU64>,
    processor_us: AtomicU64,
    waiting_threads: AtomicUsize,
}

/// Marks a thread as waiting for the network until it is dropped.
pub(crate) struct Waiting<'a>(&'a Meter);

impl Meter {
    pub fn new(total_bytes_sent: Arc<AtomicU64>) -> Self {
        Self { total_bytes_sent, ..Self::default() }
    }

    /// Makes every channel fail from now on. Returns the first reason given, which is the real one.
    pub fn halt(&self, complaint: Complaint) -> Complaint {
        *self.halted.get_or_init(|| complaint)
    }

    /// Fails if anything has halted the attempt.
    pub fn verdict(&self) -> Result<(), Complaint> {
        self.halted.get().map_or(Ok(()), |&complaint| Err(complaint))
    }

    /// Stops the channels without a complaint. The protocol does that when it is done, and also when
    /// it has failed and is about to say why.
    pub(super) fn close(&self) {
        self.closed.store(true, Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }

    /// Fails if the channels must stop.
    pub(super) fn check(&self) -> Result<(), Complaint> {
        self.verdict()?;
        if self.is_closed() { Err(RunFault::Local.by_someone()) } else { Ok(()) }
    }

    pub fn bytes_sent(&self) -> u64 {
        self.bytes_sent.load(Relaxed)
    }

    /// All since the attempt began.
    pub fn work(&self) -> Work {
        let (layers, processor_us) = (self.layers.load(Relaxed), self.processor_us.load(Relaxed));
        Work { bytes: self.bytes_sent(), layers, processor_ms: processor_us / 1000 }
    }

    /// Counts a `tick` in which each processor has `used` so much. If no thread waits for a peer, all of it counts:
    /// the work may be on one thread, or wait for memory or a busy machine.
    pub fn count_processors(&self, tick: Duration, used: Duration) {
        let time = if self.is_waiting() { used.min(tick) } else { tick };
        self.processor_us.fetch_add(time.as_micros() as u64, Relaxed);
    }

    /// How many messages the busiest channel has sent since the last call. Channels work side by side,
    /// so this and not the sum tracks the number of flights.
    pub fn take_most_messages(&self) -> u64 {
        self.messages.lock().iter().map(|count| count.swap(0, Relaxed)).max().unwrap_or(0)
    }

    pub fn is_waiting(&self) -> bool {
        self.waiting_threads.load(Relaxed) > 0
    }

    /// Where a new channel counts its messages.
    pub fn message_counter(&self) -> Arc<AtomicU64> {
        self.messages.lock().push_mut(Arc::default()).clone()
    }

    pub fn count_bytes(&self, bytes: usize) {
        let on_the_wire = bytes + bytes.div_ceil(RECORD_BYTES) * RECORD_OVERHEAD_BYTES;
        self.count_bytes_on_the_wire(on_the_wire as u64);
    }

    pub fn count_bytes_on_the_wire(&self, bytes: u64) {
        self.bytes_sent.fetch_add(bytes, Relaxed);
        self.total_bytes_sent.fetch_add(bytes, Relaxed);
    }

    pub fn waiting(&self) -> Waiting<'_> {
        self.waiting_threads.fetch_add(1, Relaxed);
        Waiting(self)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting_threads.fetch_sub(1, Relaxed);
    }
}
