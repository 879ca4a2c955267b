//! Compacts a store's tables, in fjall's place.
//!
//! fjall takes two steps of compaction after each flush, and no others. A store of many levels needs more, so it falls
//! behind however slowly it is written to. At 30 new tables fjall halts all writes until a step has taken them, and so
//! there is no further flush, and no such step.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use fjall::compaction::Leveled;
use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use lsm_tree::compaction::{CompactionStrategy, MoveDown, PullDown};

use super::on_fjall::{Joined, classify};
use super::{Failure, StoreError, failed};

const POLL: Duration = Duration::from_millis(50);
/// After a chore, the next waits so many times as long as that took, within these bounds.
const RESTS_A_CHORE: u32 = 100;
const LEAST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(3600);
/// Writes wait at so many tables in the first level, or full memory tables. fjall's own waits begin at 30 and at 4, and
/// go on for ever if the disk fails meanwhile.
const MAX_NEW_TABLES: usize = 24;
const MAX_SEALED: usize = 2;
const LAST_LEVEL: u8 = 6;
/// fjall looks for files that no reader needs at each flush, and whenever so many snapshots have been closed.
const SNAPSHOTS_A_SWEEP: usize = 10_000;

/// Options under which fjall itself never finds a level full.
pub fn left_to_us(options: KeyspaceCreateOptions) -> KeyspaceCreateOptions {
    let never = Leveled::default().with_l0_threshold(u8::MAX).with_table_target_size(1 << 50);
    options.compaction_strategy(Arc::new(never))
}

/// The tables of a store.
#[derive(Clone)]
pub struct Tables {
    pub database: Database,
    pub keyspaces: Vec<Keyspace>,
    pub failure: Failure,
}

/// A thread that compacts until this is dropped, or the store fails.
pub struct Compactor {
    _stop: mpsc::Sender<()>,
    _thread: Joined,
}

impl Tables {
    /// The thread also does a `chore` now and then, when no level is full.
    pub fn start_compacting(
        &self,
        strategy: Leveled,
        chore: impl Fn(&Self) -> Result<(), StoreError> + Send + 'static,
    ) -> Result<Compactor, StoreError> {
        let (tables, strategy, (stop, stopped)) = (self.clone(), Arc::new(strategy), mpsc::channel());
        let compact = move || {
            let (mut has_changed, mut chore_at) = (false, Instant::now());
            let mut work = || {
                let has_changed = tables.step(&strategy)?;
                let began = Instant::now();
                if !has_changed && began >= chore_at {
                    chore(&tables)?;
                    chore_at =
                        Instant::now() + (RESTS_A_CHORE * began.elapsed()).clamp(LEAST_REST, LONGEST_REST);
                }
                Ok(has_changed)
            };
            let pause = |has_changed| if has_changed { Duration::ZERO } else { POLL };
            while stopped.recv_timeout(pause(has_changed)) == Err(RecvTimeoutError::Timeout) {
                let step = || {
                    has_changed = catch_unwind(AssertUnwindSafe(&mut work)).unwrap_or_else(|_| {
                        Err(StoreError::Damaged("the store cannot be compacted".into()))
                    })?;
                    Ok(())
                };
                if tables.failure.guard(step).is_err() {
                    return;
                }
            }
        };
        let thread =
            std::thread::Builder::new().name("store-compact".into()).spawn(compact).map_err(failed)?;
        Ok(Compactor { _stop: stop, _thread: Joined(Some(thread)) })
    }

    /// Compacts once in each keyspace that needs it. True if any has changed.
    fn step(&self, strategy: &Arc<Leveled>) -> Result<bool, StoreError> {
        let mut has_changed = false;
        for keyspace in &self.keyspaces {
            let before = keyspace.tree.current_version().id();
            self.compact(keyspace, strategy.clone())?;
            has_changed |= keyspace.tree.current_version().id() != before;
        }
        if has_changed {
            self.sweep();
        }
        Ok(has_changed)
    }

    /// Merges all tables of `keyspace`, which can take many minutes. Only the compactor's chore may call it.
    ///
    /// fjall's own way locks out all other compaction, so that writes soon wait. Here another thread merges the levels
    /// from 2 on, while this one goes on merging new tables into level 1.
    pub fn merge_all(&self, keyspace: &Keyspace) -> Result<(), StoreError> {
        let lower =
            |mut levels: std::ops::Range<u8>| levels.try_for_each(|level| self.lower(keyspace, level));
        let mut others = self.clone();
        others.keyspaces.retain(|other| other.name() != keyspace.name());
        lower(0..2)?;
        std::thread::scope(|scope| {
            let merging = scope.spawn(|| lower(2..LAST_LEVEL));
            while !merging.is_finished() {
                if keyspace.l0_table_count() >= MAX_NEW_TABLES / 2 {
                    lower(0..1)?;
                    self.sweep();
                } else if !others.step(&Arc::default())? {
                    std::thread::sleep(POLL);
                }
            }
            merging.join().unwrap_or_else(|panic| resume_unwind(panic))
        })?;
        // Leveled compaction expects no empty level between full ones.
        lower(1..LAST_LEVEL - 1)
    }

    /// Empties a level into the next. Only a merge into the last drops removals, and only one of level 0 sorts its tables.
    fn lower(&self, keyspace: &Keyspace, level: u8) -> Result<(), StoreError> {
        let is_empty = |level: u8| keyspace.tree.level_table_count(level.into()) == Some(0);
        let next = level + 1;
        match next {
            LAST_LEVEL => self.compact(keyspace, Arc::new(PullDown(level, next))),
            _ if is_empty(level) => Ok(()),
            2.. if is_empty(next) => self.compact(keyspace, Arc::new(MoveDown(level, next))),
            _ => self.compact(keyspace, Arc::new(PullDown(level, next))),
        }
    }

    fn compact(&self, keyspace: &Keyspace, strategy: Arc<dyn CompactionStrategy>) -> Result<(), StoreError> {
        keyspace.tree.compact(strategy, self.unread_before()).map_err(|error| classify(error.into()))
    }

    /// No reader needs what was replaced before this sequence number.
    fn unread_before(&self) -> u64 {
        self.database.supervisor.snapshot_tracker.get_seqno_safe_to_gc()
    }

    fn sweep(&self) {
        (0..SNAPSHOTS_A_SWEEP).for_each(|_| drop(self.database.snapshot()));
    }

    /// fjall keeps the tables that its last compaction replaced until the next change. Dropping a range that has no
    /// key is one.
    pub fn remove_replaced_files(&self, keyspace: &Keyspace) -> Result<(), StoreError> {
        let remove = || {
            keyspace.tree.drop_range::<&[u8], _>(&[][..]..=&[][..])?;
            self.sweep();
            keyspace.tree.get_version_history_lock().maintenance(keyspace.path(), self.unread_before())
        };
        remove().map_err(|error| classify(error.into()))
    }

    /// Has all that is written to `keyspace` so far put into tables.
    pub fn flush(&self, keyspace: &Keyspace) -> Result<(), StoreError> {
        keyspace.rotate_memtable().map_err(classify)?;
        self.wait_while(|| keyspace.sealed_memtable_count() > 0)
    }

    /// Waits while flushes or compactions are far behind, unless one of them fails.
    pub fn await_room(&self) -> Result<(), StoreError> {
        let is_full = |keyspace: &Keyspace| {
            keyspace.l0_table_count() >= MAX_NEW_TABLES || keyspace.sealed_memtable_count() >= MAX_SEALED
        };
        self.wait_while(|| self.keyspaces.iter().any(is_full))
    }

    fn wait_while(&self, is_behind: impl Fn() -> bool) -> Result<(), StoreError> {
        while is_behind() {
            self.failure.guard(|| self.database.persist(PersistMode::Buffer).map_err(failed))?;
            std::thread::sleep(POLL);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::{Path, PathBuf};
    use std::sync::Mutex;

    use fjall::compaction::filter::{
        CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
    };
    use fjall::config::CompressionPolicy;

    use super::*;
    use crate::store::random_id;

    const TABLE_BYTES: u64 = 16 << 10;

    /// So that a few hundred small tables make many levels.
    fn small_levels() -> Leveled {
        Leveled::default().with_table_target_size(TABLE_BYTES).with_level_ratio_policy(vec![1.5])
    }

    fn tables_in(dir: &Path) -> Tables {
        tables_of(Database::builder(dir).worker_threads(2).open().unwrap())
    }

    fn tables_of(database: Database) -> Tables {
        let options = left_to_us(KeyspaceCreateOptions::default());
        let uncompressed = || options.data_block_compression_policy(CompressionPolicy::disabled());
        let keyspaces = vec![database.keyspace("pieces", uncompressed).unwrap()];
        Tables { database, keyspaces, failure: Failure::default() }
    }

    fn files_in(dir: &Path) -> Vec<PathBuf> {
        fs::read_dir(dir.join("keyspaces/1/tables")).unwrap().map(|file| file.unwrap().path()).collect()
    }

    /// It lets fjall take its two steps, as in a store that is written to slowly.
    fn flush_a_table(tables: &Tables) -> Result<(), StoreError> {
        tables.await_room()?;
        let (keyspace, steps) = (&tables.keyspaces[0], tables.database.compactions_completed());
        (0..TABLE_BYTES >> 10).for_each(|_| keyspace.insert(random_id(), [1; 1 << 10]).unwrap());
        keyspace.rotate_memtable_and_wait().unwrap();
        while tables.database.compactions_completed() < steps + 2 {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    fn fill_the_first_level(tables: &Tables) {
        while tables.keyspaces[0].l0_table_count() < MAX_NEW_TABLES {
            flush_a_table(tables).unwrap();
        }
    }

    /// Left to fjall, it hangs after about 350 tables.
    #[test]
    fn a_store_of_many_levels_goes_on_taking_writes() {
        let dir = tempfile::tempdir().unwrap();
        let tables = tables_in(dir.path());
        let _compactor = tables.start_compacting(small_levels(), |_| Ok(())).unwrap();
        (0..450).for_each(|_| flush_a_table(&tables).unwrap());
    }

    #[test]
    fn compacted_tables_are_removed_without_waiting_for_a_flush() {
        let dir = tempfile::tempdir().unwrap();
        let (tables, strategy) = (tables_in(dir.path()), Arc::new(small_levels()));
        fill_the_first_level(&tables);
        tables.step(&strategy).unwrap();
        fill_the_first_level(&tables);
        let first = files_in(dir.path());
        while tables.step(&strategy).unwrap() {}
        assert!(first.iter().filter(|file| file.exists()).count() < first.len() * 2 / 3);
    }

    #[test]
    fn a_write_that_waits_for_compaction_fails_when_that_does() {
        let dir = tempfile::tempdir().unwrap();
        let tables = tables_in(dir.path());
        fill_the_first_level(&tables);
        files_in(dir.path()).iter().for_each(|table| fs::write(table, b"gone").unwrap());
        let _compactor = tables.start_compacting(small_levels(), |_| Ok(())).unwrap();
        assert!(matches!(tables.await_room(), Err(StoreError::Damaged(_))));
    }

    /// Holds a merge into the last level up, while its lock is held.
    #[derive(Clone, Default)]
    struct Gate(Arc<Mutex<()>>);

    impl Factory for Gate {
        fn name(&self) -> &str {
            "gate"
        }

        fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
            Box::new(self.clone())
        }
    }

    impl CompactionFilter for Gate {
        fn filter_item(&mut self, _: ItemAccessor<'_>, context: &Context) -> CompactionFilterResult {
            drop(context.is_last_level.then(|| self.0.lock()));
            Ok(Verdict::Keep)
        }
    }

    /// With fjall's major compaction, it hangs.
    #[test]
    fn writes_go_on_however_long_a_merge_of_all_tables_takes_and_the_newest_of_each_key_stays() {
        let (dir, gate) = (tempfile::tempdir().unwrap(), Gate::default());
        let factory: Arc<dyn Factory> = Arc::new(gate.clone());
        let builder = Database::builder(dir.path()).worker_threads(2);
        let gated = builder.with_compaction_filter_factories(Arc::new(move |_| Some(factory.clone())));
        let (tables, strategy) = (tables_of(gated.open().unwrap()), Arc::new(small_levels()));
        let pieces = &tables.keyspaces[0];
        ["replaced", "removed", "kept"].into_iter().for_each(|key| pieces.insert(key, "old").unwrap());
        for _ in 0..3 {
            fill_the_first_level(&tables);
            while tables.step(&strategy).unwrap() {}
        }

        let closed = gate.0.lock();
        std::thread::scope(|scope| {
            let merging = scope.spawn(|| tables.merge_all(pieces));
            pieces.insert("replaced", "new").and_then(|()| pieces.remove("removed")).unwrap();
            (0..3 * MAX_NEW_TABLES).for_each(|_| flush_a_table(&tables).unwrap());
            assert!(!merging.is_finished());
            drop(closed);
            merging.join().unwrap().unwrap();
        });
        assert!(
            (1..usize::from(LAST_LEVEL) - 1).all(|level| pieces.tree.level_table_count(level) == Some(0))
        );
        while tables.step(&strategy).unwrap() {}
        let values = ["replaced", "removed", "kept"].map(|key| pieces.get(key).unwrap());
        assert_eq!(values, [Some("new".into()), None, Some("old".into())]);
    }
}
