//! Makes and erases the files of the library's journal while no vote waits for that.
//!
//! The library has a file for each view. It makes one just before its first vote there, which takes three syncs, and
//! erases an old one just before it proposes or votes, which takes a fourth. A leader and its voters do so one after the
//! other. Whatever a crash leaves of the work here, it could have left without: an empty file, or an old one.
//! `journal/saving/five-of-five.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::RangeInclusive;

use commonware_runtime::{BlobVersion, Error, Storage};
use gridlock_platform::sync::Watched;

/// Enough for the views of two absent leaders, which pass quickly, and the one after them.
const VIEWS_AHEAD: u64 = 3;

type Opened<B> = (B, u64, BlobVersion);

/// The storage of one run of the library. It takes a file that is removed for one that is never opened again.
pub(super) struct JournalFiles<S: Storage> {
    storage: S,
    partition: String,
    plan: Watched<Plan<S::Blob>>,
}

struct Plan<B> {
    /// The last view whose file the library has asked for, and in which formats.
    asked: Option<(u64, RangeInclusive<BlobVersion>)>,
    /// The last view that had a file at the start. The library opens all of those, and they call for no more.
    found: u64,
    /// The files that were made ahead. `None` is being made.
    spares: BTreeMap<u64, Option<Opened<B>>>,
    to_erase: BTreeSet<u64>,
}

enum Chore {
    Make(u64, RangeInclusive<BlobVersion>),
    Erase(u64),
}

impl<B> Plan<B> {
    /// Erasing comes first, so that files do not pile up on a disk that cannot keep up.
    fn next_chore(&self) -> Option<Chore> {
        if let Some(&oldest) = self.to_erase.first() {
            return Some(Chore::Erase(oldest));
        }
        let (asked, versions) = self.asked.clone().filter(|&(asked, _)| asked > self.found)?;
        let mut ahead = (1..=VIEWS_AHEAD).filter_map(|step| asked.checked_add(step));
        ahead.find(|view| !self.spares.contains_key(view)).map(|view| Chore::Make(view, versions))
    }
}

impl<S: Storage> JournalFiles<S> {
    pub fn new(storage: S, partition: &str) -> Self {
        let plan = Plan { asked: None, found: 0, spares: BTreeMap::new(), to_erase: BTreeSet::new() };
        Self { storage, partition: partition.into(), plan: Watched::new(plan) }
    }

    /// It must run for as long as the library does, and ends only if the disk fails.
    pub async fn do_chores(&self) -> Result<Infallible, Error> {
        loop {
            self.plan.when(|plan| plan.next_chore().is_some()).await;
            let chore = self.plan.update(|plan| {
                let chore = plan.next_chore();
                match chore {
                    Some(Chore::Make(view, _)) => drop(plan.spares.insert(view, None)),
                    Some(Chore::Erase(view)) => drop(plan.to_erase.remove(&view)),
                    None => {}
                }
                chore
            });
            match chore {
                Some(Chore::Make(view, versions)) => {
                    let opened =
                        self.storage.open_versioned(&self.partition, &view.to_be_bytes(), versions).await?;
                    self.plan.update(|plan| _ = plan.spares.entry(view).and_modify(|it| *it = Some(opened)));
                }
                Some(Chore::Erase(view)) => {
                    self.storage.remove(&self.partition, Some(&view.to_be_bytes())).await?
                }
                None => {}
            }
        }
    }

    fn view_of(&self, partition: &str, name: &[u8]) -> Option<u64> {
        name.try_into().ok().filter(|_| partition == self.partition).map(u64::from_be_bytes)
    }
}

impl<S: Storage> Storage for JournalFiles<S> {
    type Blob = S::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<Opened<S::Blob>, Error> {
        if let Some(view) = self.view_of(partition, name) {
            // From here on, no chore begins on this file.
            self.plan.update(|plan| {
                if plan.asked.as_ref().is_none_or(|&(last, _)| last < view) {
                    plan.asked = Some((view, versions.clone()));
                }
            });
            self.plan.when(|plan| plan.spares.get(&view).is_none_or(Option::is_some)).await;
            if let Some(spare) = self.plan.update(|plan| plan.spares.remove(&view)).flatten() {
                return Ok(spare);
            }
        }
        self.storage.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let Some(view) = name.and_then(|name| self.view_of(partition, name)) else {
            return self.storage.remove(partition, name).await;
        };
        self.plan.update(|Plan { spares, to_erase, .. }| {
            // The library knows nothing of the files for views that it has jumped over.
            to_erase.extend(spares.extract_if(..view, |_, _| true).map(|(unused, _)| unused));
            to_erase.insert(view);
        });
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let names = self.storage.scan(partition).await?;
        let views = names.iter().filter_map(|name| self.view_of(partition, name));
        self.plan.update(|plan| plan.found = views.fold(plan.found, u64::max));
        Ok(names)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use commonware_runtime::{Blob, Clock, Runner, Supervisor, WriteOptions, deterministic};

    use super::*;

    const JOURNAL: &str = "journal";
    const SYNC: Duration = Duration::from_secs(1);

    struct SlowFolder(deterministic::Context);

    impl Storage for SlowFolder {
        type Blob = <deterministic::Context as Storage>::Blob;

        async fn open_versioned(
            &self,
            partition: &str,
            name: &[u8],
            versions: RangeInclusive<BlobVersion>,
        ) -> Result<Opened<Self::Blob>, Error> {
            let opened = self.0.open_versioned(partition, name, versions).await;
            self.0.sleep(3 * SYNC).await;
            opened
        }

        async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
            self.0.sleep(SYNC).await;
            self.0.remove(partition, name).await
        }

        async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
            self.0.scan(partition).await
        }
    }

    /// Plays a library that keeps its last two files. Gives the seconds that it waited in each view, and the files left.
    fn play(views: &[u64], pause: Duration) -> (Vec<u64>, Vec<u64>) {
        deterministic::Runner::default().start(async |runtime| {
            let files = JournalFiles::new(SlowFolder(runtime.child("folder")), JOURNAL);
            let library = async {
                let (mut waits, mut open) = (Vec::new(), BTreeMap::new());
                for &view in views {
                    let began = runtime.current();
                    open.insert(view, files.open(JOURNAL, &view.to_be_bytes()).await.unwrap());
                    if open.len() > 2 {
                        let (oldest, _) = open.pop_first().unwrap();
                        files.remove(JOURNAL, Some(&oldest.to_be_bytes())).await.unwrap();
                    }
                    waits.push(runtime.current().duration_since(began).unwrap().as_secs());
                    runtime.sleep(pause).await;
                }
                runtime.sleep(100 * SYNC).await;
                waits
            };
            let waits = tokio::select! {
                biased;
                Err(error) = files.do_chores() => panic!("{error}"),
                waits = library => waits,
            };
            let names = files.scan(JOURNAL).await.unwrap();
            let left = BTreeSet::from_iter(names.iter().filter_map(|name| files.view_of(JOURNAL, name)));
            (waits, Vec::from_iter(left))
        })
    }

    #[test]
    fn only_the_first_view_and_one_after_a_jump_wait_for_a_file_and_none_is_left_behind() {
        let (waits, left) = play(&[1, 2, 3, 4, 20, 21, 22, 23], 20 * SYNC);
        assert_eq!(waits, [3, 0, 0, 0, 3, 0, 0, 0]);
        assert_eq!(left, [22, 23, 24, 25, 26]);
    }

    #[test]
    fn views_that_outrun_the_disk_get_each_file_once() {
        for pause in [0, 1, 2] {
            assert_eq!(play(&[1, 2, 4, 3, 5, 9, 10, 11, 12], pause * SYNC).1, [11, 12, 13, 14, 15]);
        }
    }

    /// The library starts again and again while the log stands still and its journal is old.
    #[test]
    fn a_start_makes_no_file() {
        deterministic::Runner::default().start(async |runtime| {
            runtime.open(JOURNAL, &1u64.to_be_bytes()).await.unwrap();
            let files = JournalFiles::new(SlowFolder(runtime.child("folder")), JOURNAL);
            let library = async {
                for name in files.scan(JOURNAL).await.unwrap() {
                    files.open(JOURNAL, &name).await.unwrap();
                }
                runtime.sleep(100 * SYNC).await;
            };
            tokio::select! {
                biased;
                Err(error) = files.do_chores() => panic!("{error}"),
                () = library => assert_eq!(runtime.scan(JOURNAL).await.unwrap().len(), 1),
            }
        });
    }

    #[test]
    fn a_file_from_before_a_restart_keeps_its_votes_although_it_is_opened_ahead() {
        deterministic::Runner::default().start(async |runtime| {
            let (blob, _) = runtime.open(JOURNAL, &2u64.to_be_bytes()).await.unwrap();
            blob.write_at(0, vec![7; 5], WriteOptions::default()).await.unwrap();
            blob.sync().await.unwrap();
            drop(blob);
            let files = JournalFiles::new(SlowFolder(runtime.child("folder")), JOURNAL);
            let size = async |view: u64| files.open(JOURNAL, &view.to_be_bytes()).await.unwrap().1;
            tokio::select! {
                biased;
                Err(error) = files.do_chores() => panic!("{error}"),
                sizes = async { [size(1).await, size(2).await] } => assert_eq!(sizes, [0, 5]),
            }
        });
    }
}
