//! Keeps the newest restore point in `data/point`, and gathers five signatures on it.

use std::io::Write;
use std::time::Duration;

use futures::future::join_all;
use gridlock_consensus::peers::Query;
use gridlock_protocol::{
    Digest, Endorsed, Invalid, QUORUM, RestorePoint, RunId, ServerId, Signature, VariantSince,
};

use super::folder::{BLOBS, Folder};
use crate::node::Node;
use crate::process::dir::{Data, ServerDir};
use crate::process::files::replace;

const PEER_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause between two rounds of questions doubles from the one to the other.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// It never ends. No night depends on a point, so a failure to store one is only logged.
pub(in crate::process) async fn keep_points(node: Node, dir: ServerDir) {
    let (folder, unkept) = (Folder(dir.data(Data::Point)), &node.core.replica.unkept_point);
    loop {
        let kept = folder.point().ok();
        let last_run = kept.as_ref().map(|point| point.message.run);
        let gather = async {
            if let Some(point) = kept {
                gather_signatures(&node, &folder, point).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            () = unkept.when(Option::is_some) => {}
            () = gather => {}
        }
        // Each start applies the latest blocks again.
        if let Some((run, state)) = unkept.update(Option::take).filter(|&(run, _)| Some(run) > last_run) {
            let (node, folder) = (node.clone(), folder.clone());
            if let Ok(Err(error)) =
                tokio::task::spawn_blocking(move || store(&node, &folder, run, &state)).await
            {
                tracing::error!(%error, "cannot store a restore point, so this night cannot be backed up");
            }
        }
    }
}

fn store(Node { core, .. }: &Node, folder: &Folder, run: RunId, state: &[u8]) -> std::io::Result<()> {
    let message = RestorePoint { run, state: Digest::of_bytes(state) };
    // The files that the old point names are being erased, so it is of no more use.
    folder.retain(BLOBS, [])?;
    replace(&folder.path(BLOBS, message.state), |file| file.write_all(state))?;
    let signatures = vec![(core.me, core.key.sign(core.charter.id(), &message))];
    folder.write_point(&Endorsed { message, signatures })
}

async fn gather_signatures(node: &Node, folder: &Folder, mut point: Endorsed<RestorePoint>) {
    let (core, message) = (&node.core, point.message);
    let own = point.signatures.iter().find(|&&(signer, _)| signer == core.me);
    *node.signature_on_point.lock() = own.map(|&(_, signature)| signature);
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
