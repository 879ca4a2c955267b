//! The sizes at which a run cuts its work up differently. No result depends on them.

/// Runs use [`Sizes::USUAL`]. A test lowers them, to send a small economy the way of a large one.
#[derive(Clone, Copy)]
pub struct Sizes {
    /// A batch of the catch-up is full when it has half as many records as the join, and at least this many.
    pub batch_records: usize,
    /// The sort compares all pairs once that takes about this many comparisons, or half the table's rows.
    pub finishing_pairs: usize,
    /// A level of the sort is narrow up to this many comparisons, or an eighth of the table's rows.
    pub narrow_pairs: usize,
    /// A step of the descent has about this many passes times accounts, which takes a few seconds.
    pub step_work: usize,
    /// The most rounds in one stint of a tide of the settlement. At full scale a round takes about a second.
    pub rounds_a_stint: usize,
    /// With more payable accounts than this, each stint is a step of the run.
    pub many_accounts: usize,
}

impl Sizes {
    pub const USUAL: Self = Self {
        batch_records: 256,
        finishing_pairs: 1 << 14,
        narrow_pairs: 1 << 16,
        step_work: 32_000_000,
        rounds_a_stint: 8,
        many_accounts: 1 << 20,
    };
}
