//! What whole servers keep and say, through a change of committee and a rebuild from an empty disk.
//!
//! Two servers learn nothing as long as neither has the seed named after the two of them. So every
//! file of every server is searched for the seeds that it must lack, and for the books in the clear.
//! Logs, metrics and status pages must not even hold the seeds that their server may have.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Stdio};

use gridlock_book::{Book, Entry, FirmTag, Padding, ReferenceTag, Side};
use gridlock_client::{Draft, Owner, SealedBook};
use gridlock_cluster::Founding;
use gridlock_cluster::Watch;
use gridlock_protocol::{FirmId, Member, RunId, SERVERS, ScheduleMode, SecretKey, ServerId, Status, decode};
use gridlock_server::Settings;
use gridlock_sharing::{HeldSeeds, Pair, Seed};

use crate::{Cooperative, PATIENCE, command, files_under, get};

const IDS: [&str; 3] = ["BAKER", "MILLER", "FARMER"];
/// Each firm owes the next. The least amount is also the setoff.
const CENTS: [u64; 3] = [731_594_826_013, 845_017_362_958, 918_273_645_507];
const REFERENCES: [u64; 3] = [0x1f83_d9ab_5be0_cd19, 0x510e_527f_ade6_82d1, 0x3c6e_f372_fe94_f82b];

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Secret {
    name: String,
    /// As bytes, and as a careless format string would print it.
    spellings: Vec<Vec<u8>>,
    /// Those whose disks may have it.
    holders: Vec<ServerId>,
}

impl Secret {
    fn key(name: String, bytes: &[u8; 32], holders: Vec<ServerId>) -> Self {
        let list = format!("{:?}", &bytes[..8]).replace(']', "");
        let spellings = vec![bytes[..8].into(), hex::encode(&bytes[..8]).into(), list.into()];
        Self { name, spellings, holders }
    }

    fn seed(of: &str, pair: Pair, seed: &Seed) -> Self {
        let holders: Vec<_> = pair.holders().collect();
        let sent = seed.for_peer(pair, holders[0]).unwrap();
        Self::key(format!("seed {:?} of {of}", pair.members()), sent.as_bytes(), holders)
    }

    fn number(name: &str, number: u64) -> Self {
        let spellings =
            vec![number.to_le_bytes().into(), number.to_string().into(), format!("{number:x}").into()];
        Self { name: format!("{name} {number}"), spellings, holders: Vec::new() }
    }
}

fn found_in<'a>(bytes: &[u8], secrets: &'a BTreeSet<Secret>) -> Vec<&'a Secret> {
    let mut by_start = HashMap::<&[u8], Vec<_>>::new();
    for secret in secrets {
        for spelling in &secret.spellings {
            by_start.entry(&spelling[..8]).or_default().push((spelling, secret));
        }
    }
    let found_at = |(at, start)| {
        let candidates = by_start.get(start).into_iter().flatten();
        candidates.filter(move |(spelling, _)| bytes[at..].starts_with(spelling)).map(|(_, secret)| *secret)
    };
    bytes.windows(8).enumerate().flat_map(found_at).collect()
}

/// All files end to end, without the empty pages that the store sets aside.
pub fn image_of(dir: &Path) -> Vec<u8> {
    let mut image = Vec::new();
    for bytes in files_under(dir).iter().map(|path| fs::read(path).unwrap()) {
        bytes.chunks(4096).filter(|page| **page != [0; 4096]).for_each(|page| image.extend(page));
    }
    image
}

/// Seven servers that log all they can, and what they have shown so far.
struct Witness {
    cooperative: Cooperative,
    monitors: [SocketAddr; SERVERS],
    processes: Vec<Child>,
    secrets: BTreeSet<Secret>,
    disks: [Vec<u8>; SERVERS],
    pages: Vec<u8>,
}

impl Witness {
    async fn start() -> Self {
        let cooperative = Cooperative::start(&Founding { audited: true, ..Founding::default() }).await;
        let monitors = ServerId::ALL.map(|_| gridlock_cluster::free_address().unwrap());
        let (processes, secrets, disks, pages) = Default::default();
        let mut witness = Self { cooperative, monitors, processes, secrets, disks, pages };
        witness.cooperative.cluster.kill(&ServerId::ALL);
        witness.start_servers().await;
        witness
    }

    async fn start_servers(&mut self) {
        let cluster = &self.cooperative.cluster;
        for server in ServerId::ALL.into_iter().filter(|&server| !cluster.is_running(server)) {
            let (monitor, dir) = (Some(self.monitors[server.index()]), cluster.server_dir(server));
            let settings = Settings { monitor, threads: Some(2), ..Settings::default() };
            self.cooperative.server_dir(server).write_settings(&settings).unwrap();
            let mut run = command(&dir, "server run --exit-with-stdin --dir .");
            let log = File::options().append(true).open(dir.join("log")).unwrap();
            run.env("GRIDLOCK_LOG", "debug,gridlock=trace").stdin(Stdio::piped()).stderr(log);
            self.processes.push(run.spawn().unwrap());
        }
        self.cooperative.until_all_seven_serve().await;
        #[cfg(target_os = "linux")]
        for process in &self.processes {
            // One that was killed has no limits left to read.
            let limits = fs::read_to_string(format!("/proc/{}/limits", process.id())).unwrap_or_default();
            let core = limits.lines().find_map(|line| line.strip_prefix("Max core file size"));
            assert!(core.is_none_or(|core| core.split_whitespace().eq(["0", "0", "bytes"])), "{core:?}");
        }
    }

    async fn send_book(&mut self, firm: usize) -> Owner {
        let Cooperative { cluster, client, .. } = &self.cooperative;
        let (id, next, previous) = (IDS[firm], (firm + 1) % 3, (firm + 2) % 3);
        let owner = Owner { tag: FirmTag::of(id), key: SecretKey::generate() };
        let key = owner.key.public();
        let member = Member::new(FirmId::new(id).unwrap(), key, 64);
        cluster.operators().enrol(client, &[member]).await.unwrap();

        let entry = |side, other: usize, invoice: usize| Entry {
            side,
            counterparty: FirmTag::of(IDS[other]),
            reference: ReferenceTag(REFERENCES[invoice]),
            amount_cents: CENTS[invoice],
        };
        let entries = [entry(Side::Payable, next, firm), entry(Side::Receivable, previous, previous)];
        let Book { shape, bytes, .. } = Book::lay_out(&entries, Padding::default()).unwrap();
        self.secrets.insert(Secret::number("amount", CENTS[firm]));
        self.secrets.insert(Secret::number("reference", REFERENCES[firm]));
        assert!(!found_in(&bytes, &self.secrets).is_empty(), "a book in the clear would go unnoticed");

        let draft = Draft { sequence: 1, accounts_for: None, shape, slots: bytes.clone(), backup: bytes };
        let book = SealedBook::seal(client.charter(), &owner, draft);
        client.save(&book).await.unwrap();
        let seeds = owner.seeds(book.header().salt);
        self.secrets.extend(Pair::all().map(|pair| Secret::seed(id, pair, seeds.get(pair))));
        owner
    }

    /// Reads every server's pages, and then kills all and copies their disks.
    fn seize(&mut self) {
        for address in self.monitors {
            for path in ["/", "/metrics", "/health"] {
                self.pages.extend(get(address, path).bytes());
            }
        }
        self.cooperative.cluster.kill(&ServerId::ALL);
        for server in ServerId::ALL {
            let data = self.cooperative.server_dir(server).data_path();
            self.disks[server.index()].extend(image_of(&data));
            // A file that was being written or erased does not decode.
            let files = files_under(&data.join("runs/keys")).into_iter().map(|path| fs::read(path).unwrap());
            for held in files.filter_map(|bytes| decode::<HeldSeeds>(&bytes).ok()) {
                self.secrets.extend(held.iter().map(|(pair, seed)| Secret::seed("the run", pair, seed)));
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_server_keeps_what_it_must_lack_or_says_what_it_holds() {
    let mut witness = Witness::start().await;
    let mut owners = Vec::new();
    for firm in 0..IDS.len() {
        owners.push(witness.send_book(firm).await);
    }
    let client = witness.cooperative.client.clone();
    witness.cooperative.cluster.operators().close(&client, RunId::FIRST, ScheduleMode::Fixed).await.unwrap();

    // A stand-by knows of no progress but that of a checkpoint.
    let has_progress = |status: &Status| status.run.as_ref().is_some_and(|run| run.progress > 0.0);
    assert!(Watch::start(&client).until(SERVERS, has_progress, PATIENCE).await);
    witness.seize();
    ServerId::ALL[..2].iter().for_each(|&server| witness.cooperative.cluster.wipe(server).unwrap());
    witness.start_servers().await;
    witness.cooperative.until_published(RunId::FIRST).await;
    let bundle = client.statement(&owners[0], RunId::FIRST).await.unwrap().unwrap();
    witness.seize();

    // The seeds of the release pad are public by now.
    let Witness { cooperative, mut secrets, disks, pages, .. } = witness;
    for pair in Pair::all() {
        secrets.remove(&Secret::seed("the run", pair, bundle.release.get(pair)));
    }
    assert!(secrets.len() >= (IDS.len() + 2) * Pair::COUNT, "the checkpoint's and audit's seeds are missing");
    for server in ServerId::ALL {
        let key = cooperative.server_dir(server).key().unwrap();
        secrets.insert(Secret::key(format!("the key of {server}"), key.expose_bytes(), Vec::new()));
    }
    let names = |found: Vec<&Secret>| found.into_iter().map(|it| it.name.clone()).collect::<BTreeSet<_>>();
    assert_eq!(names(found_in(&pages, &secrets)), BTreeSet::new(), "on a status page");
    for server in ServerId::ALL {
        let log = fs::read(cooperative.cluster.server_dir(server).join("log")).unwrap();
        assert!(String::from_utf8_lossy(&log).contains("DEBUG"));
        assert_eq!(names(found_in(&log, &secrets)), BTreeSet::new(), "in the log of {server}");
        let found = found_in(&disks[server.index()], &secrets).into_iter();
        let (own, foreign): (Vec<_>, _) = found.partition(|secret| secret.holders.contains(&server));
        assert_eq!(names(foreign), BTreeSet::new(), "on the disk of {server}");
        assert!(names(own).len() >= IDS.len() * HeldSeeds::COUNT, "the search misses {server}'s own seeds");
    }
}

/// Linux gives root the entries in /proc of a process that it will not dump, not even to a crash collector.
#[cfg(target_os = "linux")]
#[test]
fn a_server_cannot_be_dumped() {
    use std::io::{BufRead, BufReader};
    use std::os::unix::{fs::MetadataExt, process::CommandExt};

    let dir = tempfile::tempdir().unwrap();
    gridlock_cluster::Cluster::found(dir.path(), &Founding::default()).unwrap();
    let mut run = command(dir.path(), "server run --exit-with-stdin --dir server-1");
    if rustix::process::geteuid().is_root() {
        run.gid(54_321);
    }
    let mut server =
        run.env("GRIDLOCK_LOG", "info").stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(server.stderr.take().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains("starting")));
    let entry = fs::metadata(format!("/proc/{}/status", server.id())).unwrap();
    assert_eq!([entry.uid(), entry.gid()], [0, 0]);
    server.wait().unwrap();
}
