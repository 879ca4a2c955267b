//! What seven tapped servers live through. Only five are up whenever a committee is chosen, so the
//! script decides who sits in each.
//!
//! | Run | Committee | It ends when |
//! |---|---|---|
//! | 1 | 1 2 3 4 5 | 1 dies with the first checkpoint sealed, which is therefore sealed again |
//! | 1 | 2 3 4 5 6 | 2 dies at the third |
//! | 1 | 3 4 5 6 7 | 3 holds the sealed result up while 1 is rebuilt from an empty disk, and dies |
//! | 1 | 1 4 5 6 7 | the result is sealed again, and published. One firm sends a new book, and the others' stand |
//! | 2 | 1 2 3 6 7 | the result is published, without a checkpoint. Then 4 and 5 copy it |

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use gridlock_adversary::liar::WITHHELD;
use gridlock_adversary::tap::{self, Observation};
use gridlock_adversary::{PLOT_FILE, TAP_FOLDER};
use gridlock_book::{Book, FirmTag};
use gridlock_client::{Client, Draft, Options, Owner, SealedBook};
use gridlock_cluster::{Cluster, Founding, Lifetime};
use gridlock_protocol::{
    FirmId, Health, Member, Publication, RunId, SERVERS, ScheduleMode, SecretKey, ServerId, Status,
};
use gridlock_server::{ServerDir, Settings};
use gridlock_sharing::Seeds;
use tempfile::TempDir;
use tokio::time::sleep;

use crate::economy::{Economy, FIRMS, id};

/// Only there to turn a hang into a failure.
const TIMEOUT: Duration = Duration::from_secs(900);
const POLL: Duration = Duration::from_millis(20);
/// It takes three members to ask for a checkpoint.
const SHORT_INTERVAL_MS: u64 = 100;
const ENDLESS_INTERVAL_MS: u64 = 1 << 40;

pub struct Nights {
    cluster: Cluster,
    client: Client,
    owners: Vec<Owner>,
    flags: &'static str,
    record: Record,
    _dir: TempDir,
}

/// All that there is to know afterwards.
pub struct Record {
    pub economy: Economy,
    /// Every book that was sent, with its seeds.
    pub books: Vec<(SealedBook, Seeds)>,
    /// What each server saw, in all its incarnations.
    pub observations: [Vec<Observation>; SERVERS],
    /// Each server's data and logs, as they were at the end of each of its incarnations.
    pub disks: [Vec<u8>; SERVERS],
    /// The seeds of the release pads of the published results.
    pub released: Vec<Seeds>,
    /// What each run set off, by the firms' statements.
    pub cleared_cents: Vec<u64>,
}

pub fn server(number: u8) -> ServerId {
    ServerId::new(number).unwrap()
}

impl Nights {
    pub fn found(economy: Economy, has_leaks: bool) -> Self {
        let flags = if has_leaks { "--tap --leak" } else { "--tap" };
        let dir = TempDir::new().unwrap();
        Cluster::found(dir.path(), &Founding { audited: true, ..Founding::default() }).unwrap();
        let binary = env!("CARGO_BIN_EXE_liar").as_ref();
        let cluster = Cluster::open(binary, dir.path(), Lifetime::WithUs).unwrap();
        let options = Options { timeout: TIMEOUT, ..Options::default() };
        let client = Client::with_options(cluster.operators().charter().clone(), options);
        let owner = |firm| Owner { tag: FirmTag::of(&id(firm)), key: SecretKey::generate() };
        let (books, observations, disks, released, cleared_cents) = Default::default();
        let record = Record { economy, books, observations, disks, released, cleared_cents };
        Self { cluster, client, owners: (0..FIRMS).map(owner).collect(), flags, record, _dir: dir }
    }

    /// Plays the script until server 1 is rebuilt.
    pub async fn until_the_rebuild(mut self) -> Self {
        for (number, withholds_from) in
            (1..=7).zip([Some(1), Some(3), Some(u32::MAX), None, None, None, None])
        {
            self.start(number, SHORT_INTERVAL_MS, withholds_from);
        }
        self.until_whole(&[1, 2, 3, 4, 5, 6, 7], None).await;
        self.enrol().await;
        for firm in 0..FIRMS {
            self.send(firm, 1, None).await;
        }
        self.kill(&[6, 7]);
        self.close(1).await;
        self.until_it_withholds(1).await;
        self.kill(&[1]);
        self.start(6, SHORT_INTERVAL_MS, None);
        self.until_it_withholds(2).await;
        self.kill(&[2]);
        self.start(7, SHORT_INTERVAL_MS, None);
        self.until_it_withholds(3).await;
        self.cluster.wipe(server(1)).unwrap();
        self.start(1, ENDLESS_INTERVAL_MS, None);
        self.until_whole(&[1], None).await;
        // It serves once it has the books, and fetches the checkpoint's seeds apart from that.
        let seeds = ServerDir::new(self.cluster.server_dir(server(1))).data_path().join("runs/keys");
        self.until(async || fs::read_dir(&seeds).is_ok_and(|mut files| files.next().is_some())).await;
        self
    }

    /// Plays the rest.
    pub async fn until_the_end(mut self) -> Self {
        self.kill(&[3]);
        self.until_whole(&[1, 4, 5, 6, 7], Some(RunId(1))).await;
        self.fetch(1).await;
        self.send(0, 2, Some(RunId(1))).await;
        [2, 3].into_iter().for_each(|number| self.start(number, ENDLESS_INTERVAL_MS, None));
        self.until_whole(&[1, 2, 3, 6, 7], Some(RunId(1))).await;
        self.kill(&[4, 5]);
        self.close(2).await;
        self.until_whole(&[1, 2, 3, 6, 7], Some(RunId(2))).await;
        [4, 5].into_iter().for_each(|number| self.start(number, SHORT_INTERVAL_MS, None));
        self.until_whole(&[4, 5], Some(RunId(2))).await;
        self.fetch(2).await;
        self
    }

    /// Stops the servers, and reads their taps.
    pub fn seize(mut self) -> Record {
        self.kill(&[1, 2, 3, 4, 5, 6, 7]);
        for server in ServerId::ALL {
            let folder = self.cluster.server_dir(server).join(TAP_FOLDER);
            for incarnation in
                (0..).map_while(|incarnation: u32| fs::read(folder.join(incarnation.to_string())).ok())
            {
                self.record.observations[server.index()].extend(tap::read(&incarnation));
            }
        }
        self.record
    }

    fn start(&self, number: u8, segment_ms: u64, withholds_from: Option<u32>) {
        let dir = self.cluster.server_dir(server(number));
        let settings = Settings { threads: Some(2), segment_ms: Some(segment_ms), ..Settings::default() };
        ServerDir::new(&dir).write_settings(&settings).unwrap();
        let withhold =
            withholds_from.map(|at| format!("--withholds-from-checkpoint {at}")).unwrap_or_default();
        fs::write(dir.join(PLOT_FILE), format!("{} {withhold}", self.flags)).unwrap();
        self.cluster.start(server(number)).unwrap();
    }

    fn kill(&mut self, numbers: &[u8]) {
        let servers: Vec<_> = numbers.iter().copied().map(server).collect();
        self.cluster.kill(&servers);
        for server in servers {
            let (dir, image) = (self.cluster.server_dir(server), &mut self.record.disks[server.index()]);
            copy(&ServerDir::new(&dir).data_path(), image);
            copy(&dir.join("log"), image);
        }
    }

    async fn enrol(&self) {
        let member = |(firm, owner): (usize, &Owner)| {
            let (id, key) = (FirmId::new(id(firm)).unwrap(), owner.key.public());
            Member::new(id, key, 64)
        };
        let members: Vec<_> = self.owners.iter().enumerate().map(member).collect();
        self.cluster.operators().enrol(&self.client, &members).await.unwrap();
    }

    async fn send(&mut self, firm: usize, sequence: u64, accounts_for: Option<RunId>) {
        let (Book { shape, bytes, .. }, owner) = (self.record.economy.book(firm), &self.owners[firm]);
        let draft = Draft { sequence, accounts_for, shape, slots: bytes.clone(), backup: bytes };
        let book = SealedBook::seal(self.client.charter(), owner, draft);
        self.client.save(&book).await.unwrap();
        let seeds = owner.seeds(book.header().salt);
        self.record.books.push((book, seeds));
    }

    async fn close(&self, run: u64) {
        self.cluster.operators().close(&self.client, RunId(run), ScheduleMode::Fixed).await.unwrap();
    }

    async fn fetch(&mut self, run: u64) {
        let (mut both_sides_cents, mut seeds, mut opened) = (0, BTreeMap::new(), Vec::new());
        for owner in &self.owners {
            let bundle = self.client.statement(owner, RunId(run)).await.unwrap().unwrap();
            let (book, own_seeds) =
                self.record.books.iter().find(|(book, _)| book.id() == bundle.slice.book).unwrap();
            both_sides_cents += book.read(&bundle).unwrap().iter().map(|line| line.setoff_cents).sum::<u64>();
            seeds.insert(owner.tag, own_seeds);
            opened.push(bundle.certificate.message.seed.0);
            self.record.released.push(bundle.release);
        }
        // The seed of the coins is opened. It follows from the books' seeds alone, whatever befell the run.
        let pooled = Seeds::pool(seeds.into_values(), &Publication::seed_label(RunId(run)));
        assert_eq!(opened, [pooled; FIRMS]);
        self.cluster.operators().audit(&self.client, RunId(run)).await.unwrap();
        self.record.cleared_cents.push(both_sides_cents / 2);
    }

    async fn until_it_withholds(&self, number: u8) {
        let log = self.cluster.server_dir(server(number)).join("log");
        self.until(async || fs::read_to_string(&log).is_ok_and(|log| log.contains(WITHHELD))).await;
    }

    async fn until_whole(&self, numbers: &[u8], published: Option<RunId>) {
        let is_whole = |status: Status| {
            status.health == Health::Serving && status.books_missing == 0 && status.published >= published
        };
        for &number in numbers {
            self.until(async || self.client.status(server(number), TIMEOUT).await.is_ok_and(is_whole)).await;
        }
    }

    async fn until(&self, is_so: impl AsyncFn() -> bool) {
        let began = Instant::now();
        while !is_so().await {
            assert!(began.elapsed() < TIMEOUT, "the script is stuck:{}", self.cluster.last_words(8));
            sleep(POLL).await;
        }
    }
}

/// Appends all files, without the empty pages that the store sets aside.
fn copy(path: &Path, image: &mut Vec<u8>) {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().for_each(|entry| copy(&entry.unwrap().path(), image));
    }
    let bytes = fs::read(path).unwrap();
    bytes.chunks(4096).filter(|page| **page != [0; 4096]).for_each(|page| image.extend(page));
}
