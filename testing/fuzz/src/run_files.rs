//! The files of runs. Manifests are checked by their hashes, so they must only be decoded safely. A result's
//! index, tree and slices, and the files of seeds, are read without that, and may hold any damage.

use std::sync::{Arc, LazyLock};
use std::{fs, io, net::TcpListener, path::Path};

use gridlock_book::FirmTag;
use gridlock_custody::{BookSeedFile, Purpose, SeedsRef};
use gridlock_fixtures as fixtures;
use gridlock_protocol::*;
use gridlock_rules::run::{BlobRef, Outcome, Roster, RunEntry, RunState, Vote};
use gridlock_runner::{Config, HeldBook, Host, ResultManifest, Runner};
use gridlock_sharing::{Label, Seed, Seeds};
use tempfile::TempDir;

use crate::messages::{COOPERATIVE, round_trip};
use crate::{Target, records};

const ME: ServerId = ServerId::ALL[0];
const FIRMS: u64 = 3;

pub const TARGET: Target = Target {
    name: "run-files",
    seeds: || (0..).zip(&STORED.files).map(|(kind, (_, bytes))| records::one(kind, bytes)).collect(),
    run: |input| {
        let Stored { runner, files, dir, slices } = &*STORED;
        let (damaged, bytes) = records::split(input).next().unwrap_or_default();
        _ = decode::<ResultManifest>(bytes).inspect(round_trip).map(|it| it.files(RunId::FIRST));

        for (place, (name, intact)) in files.iter().enumerate() {
            let is_damaged = place == usize::from(damaged) % files.len();
            fs::write(dir.path().join(name), if is_damaged { bytes } else { intact }).unwrap();
        }
        for slice in slices {
            match runner.statement(RunId::FIRST, slice.firm) {
                Ok(bundle) => assert!(bundle.slice == *slice && bundle.check_against_certificate().is_ok()),
                Err(refusal) => assert!(refusal.is_temporary(), "{refusal}"),
            }
        }
        runner.audit(RunId::FIRST).into_iter().for_each(|share| share.verify(&COOPERATIVE).unwrap());
        let seeds_of_books = BookSeedFile::open(&dir.path().join("book-seeds")).unwrap();
        seeds_of_books.get(b"key", 0).unwrap();
        seeds_of_books.reclaim([Ok((b"key", 1))].into_iter()).unwrap();
    },
    memory: (4, 400),
};

/// The list of an archive's parts and the manifest of a refresh, as if the log had named any bytes as those.
pub const MANIFESTS: Target = Target {
    name: "manifests",
    seeds: || {
        let (blob, firm, run) = (BlobRef::of(b"part"), FirmTag(1), RunId::FIRST);
        let (owner, object) = Publication::audit_context(run);
        let seeds =
            SeedsRef { purpose: Purpose::Refresh(run), commitments: Seeds::deal().commit(owner, &object) };
        let refresh = (seeds, vec![((firm, BookId([0; 32])), blob)], vec![(run, vec![0u8; 32])]);
        vec![encode(&vec![((run, firm), 1usize, blob)]), encode(&refresh)]
    },
    run: |input| {
        let Stored { runner, dir, .. } = &*STORED;
        let file = dir.path().join(format!("blobs/{}", Digest::of_bytes(input)));
        fs::write(&file, input).unwrap();
        let mut outcome = fixtures::outcome(RunId::FIRST, Digest([0; 32]));
        (outcome.archive, outcome.refresh) = (Some(BlobRef::of(input)), Some(BlobRef::of(input)));
        runner.files(&after_publishing(outcome));
        _ = fs::remove_file(file);
    },
    memory: (4, 400),
};

/// A runner with one published run, whose files are written again for each input.
struct Stored {
    runner: Runner,
    files: Vec<(String, Vec<u8>)>,
    slices: Vec<Slice>,
    dir: TempDir,
}

static STORED: LazyLock<Stored> = LazyLock::new(|| {
    let run = RunId::FIRST;
    let slice = |firm| Slice { firm: FirmTag(firm), book: BookId([0; 32]), sealed: vec![firm as u8; 16] };
    let slices: Vec<_> = (0..FIRMS).map(slice).collect();
    let leaves: Vec<_> = slices.iter().map(|it| Slice::leaf(it.firm, it.book, &it.sealed)).collect();
    let row = |(place, leaf): (u64, &Digest)| {
        let [firm, offset, bytes] = [place, 16 * place, 16].map(u64::to_le_bytes);
        let fields = [&firm[..], &[0; 32], &offset, &bytes, &leaf.0].concat();
        [&fields, &blake3::hash(&[&firm[..], &fields].concat()).as_bytes()[..8]].concat()
    };
    let (index, tree): (Vec<_>, _) =
        ((0..).zip(&leaves).flat_map(row).collect(), MerkleTree::new(leaves.clone()));
    let sealed = slices.iter().flat_map(|it| it.sealed.clone()).collect();
    let blobs = [index, tree.nodes().flat_map(|node| node.0).collect(), sealed];

    let (seeds, (owner, object)) = (
        Seeds::derive(&Seed::from_bytes([1; 32]), &Label::new("audit", &[])),
        Publication::audit_context(run),
    );
    let audit = SealedAudit { commitments: seeds.commit(owner, &object), blob: vec![0; 40] };
    let manifest = encode(&(blobs.each_ref().map(|blob| BlobRef::of(blob)), &audit));
    let seeds_name = decode::<ResultManifest>(&manifest).unwrap().audit_seeds(run).name();
    let mut outcome = fixtures::outcome(run, tree.root());
    (outcome.manifest, outcome.publication.audit) = (BlobRef::of(&manifest), audit.digest());

    let blobs =
        blobs.into_iter().chain([manifest]).map(|blob| (format!("blobs/{}", Digest::of_bytes(&blob)), blob));
    let others = [
        (format!("keys/{seeds_name}"), encode(&seeds.held_by(ME).for_disk())),
        ("book-seeds".into(), [&Digest::of_bytes(b"key").0[..], &[1; 480]].concat()),
    ];
    let (dir, port) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    Stored {
        runner: runner(ME, port, dir.path(), after_publishing(outcome).into()),
        files: blobs.chain(others).collect(),
        slices,
        dir,
    }
});

fn after_publishing(outcome: Box<Outcome>) -> RunState {
    let run = outcome.publication.run;
    let mut state = RunState::default();
    state.begin(run);
    let votes: [&dyn Fn(ServerId) -> Vote; 4] =
        [&|_| Vote::ready([0; 32]), &|_| Vote::Proceed, &|_| Vote::Finish(outcome.clone()), &|server| {
            fixtures::release(&COOPERATIVE, server, &outcome)
        }];
    for (vote, server) in
        votes.into_iter().flat_map(|vote| ServerId::ALL.map(|server| (vote(server), server)))
    {
        state.apply(&COOPERATIVE, server, &RunEntry { run, attempt_number: 0, vote });
    }
    state
}

/// A runner whose log stays at `state`.
pub fn runner(me: ServerId, listener: TcpListener, dir: &Path, state: Arc<RunState>) -> Runner {
    let charter = crate::sockets::AMONG_MUTE_PEERS.clone();
    let key = fixtures::operator_key(me);
    let config = Config {
        charter,
        key,
        listener,
        dir: dir.into(),
        interval: None,
        workers: Vec::new(),
        private_networks: Default::default(),
    };
    Runner::start(config, Arc::new(StoppedLog(state))).unwrap()
}

struct StoppedLog(Arc<RunState>);

impl Host for StoppedLog {
    fn state(&self) -> Option<Arc<RunState>> {
        // The runner's own threads have names. They must not fetch or erase the files.
        std::thread::current().name().is_none_or(|name| !name.starts_with("run-")).then(|| self.0.clone())
    }

    fn submit(&self, _: RunEntry) {}

    fn roster(&self, _: RunId) -> io::Result<Roster> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn book(&self, _: FirmTag, _: BookId) -> io::Result<HeldBook> {
        Err(io::ErrorKind::NotFound.into())
    }
}
