//! Keeps the newest restore point in `data/point`, gathers five signatures on it, and fetches one that a snapshot has skipped.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use gridlock_consensus::log::Machine;
use gridlock_consensus::peers::Query;
use gridlock_platform::Deferred;
use gridlock_protocol::{
    Digest, Endorsed, Invalid, QUORUM, RestorePoint, RunId, ServerId, Signature, VariantSince, WITNESSES,
};

use super::folder::{BLOBS, Folder};
use crate::node::{Core, KeptPoint, Node};
use crate::process::dir::{Data, ServerDir};
use crate::process::files::replace;
use crate::replica::UnkeptPoint;

const PEER_TIMEOUT: Duration = Duration::from_secs(5);
const PIECE_BYTES: usize = 2 << 20;
const PIECE_TIMEOUT: Duration = Duration::from_secs(10);
const SPARE_BYTES: usize = 256 << 20;
/// The pause between two rounds of questions doubles from the one to the other.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// It never ends. No night depends on a point, so a failure to store one is only logged.
pub(in crate::process) async fn keep_points(node: Node, dir: ServerDir) {
    let (folder, unkept) = (Folder(dir.data(Data::Point)), &node.core.replica.unkept_point);
    let mut skipped = None;
    loop {
        let kept = folder.point().ok();
        let last = kept.as_ref().map(|point| point.message);
        let gather = async {
            if let Some(point) = kept {
                gather_signatures(&node, &folder, point).await;
            }
            std::future::pending().await
        };
        let next = tokio::select! {
            biased;
            () = until_one_is_due(&node.core, last) => unkept.update(Option::take),
            () = gather => None,
            (run, state) = fetch_skipped(&node, skipped, last) => {
                Some(UnkeptPoint::Made(run, Deferred::new(|| state)))
            }
        };
        skipped = None;
        match next {
            Some(UnkeptPoint::Skipped(run)) => skipped = Some(run),
            // Each start applies the latest blocks again.
            Some(UnkeptPoint::Made(run, state)) if last.is_none_or(|last| run >= last.run) => {
                node.point.lock().iter_mut().for_each(|kept| kept.outdate(node.core.me));
                let (node, folder) = (node.clone(), folder.clone());
                let storing = tokio::task::spawn_blocking(move || store(&node, &folder, last, run, &state));
                if let Ok(Err(error)) = storing.await {
                    tracing::error!(%error, "cannot store a restore point, so this night cannot be backed up");
                }
            }
            _ => {}
        }
    }
}

/// A start goes through the earlier points of the `last` one's run again. None may replace it, since there may be no peers
/// left to sign. So a further point of that run waits until the server has caught up.
async fn until_one_is_due(core: &Core, last: Option<RestorePoint>) {
    let unkept = &core.replica.unkept_point;
    let is_of_that_run = |it: &UnkeptPoint| matches!(it, UnkeptPoint::Made(run, _) if last.is_some_and(|last| last.run == *run));
    let caught_up = async {
        core.log.readmitted().await;
        unkept.when(Option::is_some).await;
    };
    tokio::select! {
        () = unkept.when(|point| point.as_ref().is_some_and(|it| !is_of_that_run(it))) => {}
        () = caught_up => {}
    }
}

fn store(
    Node { core, .. }: &Node,
    folder: &Folder,
    last: Option<RestorePoint>,
    run: RunId,
    state: &[u8],
) -> io::Result<()> {
    let message = RestorePoint { run, state: Digest::of_bytes(state) };
    if last == Some(message) && folder.check_blob(message.state).is_ok() {
        return Ok(());
    }
    // The files that the old point names are being erased, so it is of no more use.
    folder.retain(BLOBS, [])?;
    replace(&folder.path(BLOBS, message.state), |file| file.write_all(state))?;
    let signatures = vec![(core.me, core.key.sign(core.charter.id(), &message))];
    folder.write_point(&Endorsed { message, signatures })
}

/// The point of the `skipped` run or a later one that three peers have, unless that is the `last` here.
async fn fetch_skipped(
    Node { core, .. }: &Node,
    skipped: Option<RunId>,
    last: Option<RestorePoint>,
) -> (RunId, Vec<u8>) {
    let mut pause = FIRST_PAUSE;
    while let Some(run) = skipped {
        tokio::time::sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
        let ask =
            async |peer| core.peers.ask::<Option<RestorePoint>>(peer, &Query::Point, PEER_TIMEOUT).await?;
        let points = Vec::from_iter(join_all(core.peers.all().map(ask)).await.into_iter().flatten());
        let is_attested =
            |point: &&RestorePoint| points.iter().filter(|other| other == point).count() >= WITNESSES;
        let Some(&point) = points.iter().filter(|point| point.run >= run).find(is_attested) else { continue };
        if Some(point) == last {
            break;
        }
        // Until the next publication, a state loses little more than replaced books.
        let ours = core.replica.snapshot();
        let most_bytes = 2 * core.platform.aside(move || ours.len()).await + SPARE_BYTES;
        if let Some(state) =
            core.peers.first_to_give(|peer| fetch_state(core, peer, point.state, most_bytes)).await
        {
            return (point.run, state);
        }
    }
    std::future::pending().await
}

async fn fetch_state(core: &Core, peer: ServerId, state: Digest, most_bytes: usize) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    for number in 0..=(most_bytes / PIECE_BYTES) as u32 {
        let query = Query::PointPiece { state, number };
        let piece: Bytes = core.peers.fetch::<Option<Bytes>>(peer, &query, PIECE_TIMEOUT).await??;
        bytes.extend_from_slice(&piece);
        if piece.len() != PIECE_BYTES {
            break;
        }
    }
    Some(bytes).filter(|bytes| Digest::of_bytes(bytes) == state)
}

fn read_piece(path: &Path, number: u32) -> io::Result<Bytes> {
    let (mut file, mut piece) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(u64::from(number) * PIECE_BYTES as u64))?;
    file.take(PIECE_BYTES as u64).read_to_end(&mut piece).map(|_| piece.into())
}

async fn gather_signatures(node: &Node, folder: &Folder, mut point: Endorsed<RestorePoint>) {
    let (core, message, path) = (&node.core, point.message, folder.path(BLOBS, point.message.state));
    let own = point.signatures.iter().find(|&&(signer, _)| signer == core.me);
    let read_piece = Arc::new(move |number| read_piece(&path, number).ok());
    *node.point.lock() = own.map(|&(_, signature)| KeptPoint { message, signature, read_piece });
    let is_valid = |&signature: &(ServerId, Signature)| {
        let alone = Endorsed { message, signatures: vec![signature] };
        matches!(alone.check(&core.charter), Err(Invalid::TooFewSignatures { .. }))
    };
    point.signatures.retain(is_valid);
    let (query, mut pause) = (&Query::RestorePoint(VariantSince(())), FIRST_PAUSE);
    while point.signatures.len() < QUORUM {
        tokio::time::sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
        let others = core.peers.all().filter(|&peer| point.signatures.iter().all(|it| it.0 != peer));
        let ask =
            async |peer| Some((peer, core.peers.ask::<Option<Signature>>(peer, query, PEER_TIMEOUT).await??));
        let answers = join_all(others.map(ask)).await;
        point.signatures.extend(answers.into_iter().flatten().filter(is_valid));
        if point.signatures.len() >= QUORUM {
            let (folder, point) = (folder.clone(), point.clone());
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || folder.write_point(&point)).await {
                tracing::error!(%error, "cannot store a restore point's signatures");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;
    use gridlock_fixtures as fixtures;
    use gridlock_platform::Platform;
    use gridlock_platform::network::Transport;
    use gridlock_protocol::{Limits, Schedule, decode, encode};

    use super::super::error::BackupError;
    use super::super::peers::confirm;
    use super::*;
    use crate::node::Parts;
    use crate::store::FjallStore;

    struct Silence;

    impl Transport<ServerId> for Silence {
        fn tell(&self, _: ServerId, _: Bytes) {}

        fn ask(&self, _: ServerId, _: Bytes) -> BoxFuture<'static, Option<Bytes>> {
            async { None }.boxed()
        }
    }

    fn lone_node(dir: &Path, platform: Platform) -> Node {
        let me = ServerId::ALL[0];
        let parts = Parts {
            charter: Arc::new(fixtures::charter(Schedule::on_request(), Limits::default())),
            me,
            key: fixtures::operator_key(me),
            platform,
            transport: Arc::new(Silence),
            log_store: Arc::new(FjallStore::open(&dir.join("log")).unwrap()),
            book_store: Arc::new(FjallStore::open(&dir.join("books")).unwrap()),
            journal: "journal".into(),
            snapshot_every_bytes: 1 << 20,
        };
        Node::open(parts).ok().unwrap()
    }

    /// A new key is confirmed before the point that has it is encoded, and operators back up at once.
    #[test]
    fn a_server_that_is_encoding_a_later_point_refutes_a_backup_of_the_last() {
        let dir = tempfile::tempdir().unwrap();
        let play = async |platform, _| {
            let node = lone_node(dir.path(), platform);
            tokio::spawn(keep_points(node.clone(), ServerDir::new(dir.path())));
            let make = |run, state| {
                node.core.replica.unkept_point.update(|it| *it = Some(UnkeptPoint::Made(RunId(run), state)))
            };
            let named = || {
                decode::<Option<RestorePoint>>(&node.answer(ServerId::ALL[1], &encode(&Query::Point)))
                    .unwrap()
            };
            let until_it_names = async |run, state: &[u8]| {
                let point = RestorePoint { run: RunId(run), state: Digest::of_bytes(state) };
                while named() != Some(point) {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                point
            };
            make(1, Deferred::new(|| vec![1]));
            let last = until_it_names(1, &[1]).await;

            let (begin, has_begun) = tokio::sync::oneshot::channel();
            let (end, may_end) = tokio::sync::oneshot::channel();
            let encoding = move || begin.send(()).ok().and(may_end.blocking_recv().ok()).unwrap_or_default();
            make(2, Deferred::new(encoding));
            has_begun.await.unwrap();
            let verdict = confirm(last, &[named().unwrap(); WITNESSES]);
            end.send(vec![2]).unwrap();
            until_it_names(2, &[2]).await;
            verdict
        };
        let verdict = gridlock_consensus::run_on_threads(2, &dir.path().join("votes"), play).unwrap();
        assert!(matches!(verdict, Err(BackupError::Superseded(_))));
    }
}
