//! Whether the running peers have the restore point that was backed up.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use gridlock_consensus::peers::Query;
use gridlock_platform::network::Transport;
use gridlock_protocol::{Charter, QUORUM, RestorePoint, ServerId, WITNESSES, decode, encode};

use super::error::BackupError;
use crate::process::dir::ServerDir;
use crate::process::error::ServerError;
use crate::process::links::Links;

const TIMEOUT: Duration = Duration::from_secs(5);

/// The newest point of each peer that gives one.
pub(super) fn points(dir: &ServerDir, charter: &Charter) -> Result<Vec<RestorePoint>, ServerError> {
    let (key, settings) = (dir.key()?, dir.settings()?);
    let me = charter.server_with(&key.public());
    let runtime = tokio::runtime::Runtime::new().map_err(ServerError::Threads)?;
    let answers = runtime.block_on(async {
        let links = Links::new(&Arc::new(charter.clone()), &key, &settings.private_networks);
        let ask = async |peer| {
            let answer = tokio::time::timeout(TIMEOUT, links.ask(peer, encode(&Query::Point).into())).await;
            decode::<Option<RestorePoint>>(&answer.ok()??).ok()?
        };
        join_all(ServerId::ALL.into_iter().filter(|&peer| Some(peer) != me).map(ask)).await
    });
    runtime.shutdown_background();
    let is_given_up = |point: &RestorePoint| charter.gaps().any(|gap| gap.contains(point.run));
    Ok(answers.into_iter().flatten().filter(|point| !is_given_up(point)).collect())
}

/// Whether `ours` is sure to be the newest. If five servers still have it, three honest ones have signed no later point.
/// It fails on the word of three, so that two liars stop no backup.
pub(super) fn confirm(ours: RestorePoint, theirs: &[RestorePoint]) -> Result<bool, BackupError> {
    if theirs.iter().filter(|&&point| point != ours && point.run >= ours.run).count() >= WITNESSES {
        return Err(BackupError::Superseded(ours.run));
    }
    Ok(1 + theirs.iter().filter(|&&point| point == ours).count() >= QUORUM)
}

#[cfg(test)]
mod tests {
    use gridlock_protocol::{Digest, RunId};

    use super::*;

    #[test]
    fn five_confirm_a_point_three_refute_it_and_two_liars_do_neither() {
        let point = |run, state| RestorePoint { run: RunId(run), state: Digest([state; 32]) };
        let [earlier, ours, with_a_new_key, later] = [point(1, 0), point(2, 0), point(2, 1), point(3, 0)];
        let verdict = |theirs: &[RestorePoint]| confirm(ours, theirs).ok();
        assert_eq!(verdict(&[ours, ours, ours, ours, later, later]), Some(true));
        assert_eq!(verdict(&[ours, ours, ours, earlier, earlier, earlier]), Some(false));
        assert_eq!(verdict(&[later, later]), Some(false));
        assert_eq!(verdict(&[ours, ours, ours, later, with_a_new_key, with_a_new_key]), None);
    }
}
