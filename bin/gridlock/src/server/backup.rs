//! `gridlock server backup` and `gridlock server restore`.

use std::cmp::Reverse;
use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use gridlock_protocol::{Health, QUORUM, RestorePoint, RunId, WITNESSES};
use gridlock_server::{BackedUp, Proposal, Restore, ServerDir};
use jiff::Timestamp;
use serde_json::json;
use tempfile::NamedTempFile;

use super::amendments::{amended, client_of};

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct BackupArgs {
    /// The server's directory.
    #[arg(long)]
    pub dir: PathBuf,
    /// The backup's folder. Use the same one each time: only what is new is copied.
    #[arg(long, value_name = "FOLDER")]
    to: PathBuf,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The server's directory, with its identity.key and charter.toml.
    #[arg(long)]
    pub dir: PathBuf,
    /// A backup. Give your own, and a copy of the newest that any operator has.
    #[arg(long, value_name = "FOLDER")]
    from: Vec<PathBuf>,
    /// The file that goes from operator to operator. The first makes it, and each adds a signature.
    #[arg(long, value_name = "FILE")]
    proposal: PathBuf,
    /// For a new proposal: the time that five operators have to sign. No run closes until it is over.
    #[arg(long, value_name = "MINUTES", default_value_t = 360, value_parser = clap::value_parser!(u64).range(2..=Restore::MOST_MINUTES))]
    within: u64,
    /// Set this server's data aside, give it the backup's, and sign. Without this, the
    /// proposal is only shown.
    #[arg(long)]
    sign: bool,
}

pub fn back_up(args: &BackupArgs, json: bool) -> anyhow::Result<()> {
    let dir = ServerDir::new(&args.dir);
    let published = tokio::runtime::Runtime::new()?.block_on(last_published(&dir))?;
    let BackedUp { run, is_checked } = dir.back_up(&args.to, published)?;
    if json {
        println!("{}", json!({ "run": run, "backup": args.to, "is_checked": is_checked }));
    } else {
        println!("{} has the cooperative as of run {run}, and was read through.", args.to.display());
        if !is_checked {
            println!(
                "It could not be checked that this is the newest, since fewer than four peers confirm it. They may have a \
                 later run or a replaced key: ask their operators."
            );
        }
    }
    Ok(())
}

/// By the word of this server, or of three. What a restore has skipped does not count.
async fn last_published(dir: &ServerDir) -> anyhow::Result<Option<RunId>> {
    let (charter, key) = (dir.charter()?, dir.key()?.public());
    let statuses = client_of(charter.clone(), dir.settings()?).statuses(STATUS_TIMEOUT).await;
    let published =
        statuses.into_iter().filter_map(|(server, status)| Some((status.ok()?.published?, server)));
    let mut published =
        Vec::from_iter(published.filter(|&(run, _)| charter.gaps().all(|gap| !gap.contains(run))));
    published.sort_by_key(|&(run, _)| Reverse(run));
    let own = published.iter().find(|it| Some(it.1) == charter.server_with(&key));
    let can_be_backed_up = charter.terms().version >= RestorePoint::SINCE_VERSION;
    Ok(published.get(WITNESSES - 1).max(own).map(|it| it.0).filter(|_| can_be_backed_up))
}

pub fn restore(args: &RestoreArgs, json: bool) -> anyhow::Result<()> {
    let (dir, now_ms) = (ServerDir::new(&args.dir), || Timestamp::now().as_millisecond());
    let (runtime, settings) = (tokio::runtime::Runtime::new()?, dir.settings()?);
    let restore = Restore::new(&dir, &args.from, |charter| runtime.block_on(amended(charter, settings)))?;
    let mut proposal = match read_proposal(&args.proposal)? {
        Some(proposal) => proposal,
        None => {
            ensure!(
                !args.from.is_empty(),
                "there is no such proposal. To make one, name a backup with --from"
            );
            restore.propose(now_ms(), args.within)?
        }
    };
    let gap = proposal.gap()?;
    ensure!(
        !(args.sign && restore.is_in_force(&proposal)?),
        "nothing was changed: that restore has taken effect. To join it, leave --sign out. For another, name a new file"
    );
    if args.sign && restore.is_to_sign(&proposal)? {
        runtime.block_on(check_that_the_log_has_stopped(&dir, &restore))?;
        // Signing sets the data aside, so a folder that cannot be written to must show before that.
        let cannot_write = || format!("cannot write {}", args.proposal.display());
        let folder = args.proposal.parent().unwrap_or(&args.proposal);
        let mut draft = NamedTempFile::new_in(Path::new(".").join(folder)).with_context(cannot_write)?;
        restore.sign(&mut proposal, now_ms)?;
        let write = || {
            serde_json::to_writer_pretty(&mut draft, &proposal)?;
            draft.as_file().set_permissions(Permissions::from_mode(0o644))?;
            draft.as_file().sync_all()?;
            anyhow::Ok(draft.persist(&args.proposal)?)
        };
        write().with_context(cannot_write)?;
    }
    let (missing, deadline) = (restore.missing_signatures(&proposal)?, gap.before.minute());
    let next_step = if missing == 0 {
        if restore.is_to_start(&proposal)? {
            runtime.block_on(check_that_the_log_has_stopped(&dir, &restore))?;
        }
        restore.finish(&proposal)?;
        "Five have signed. Give all operators this proposal, and start the server. The restore takes effect once five \
         of the signers run.".into()
    } else if restore.is_to_sign(&proposal)? {
        "Nothing was changed. To sign, add --sign: this server then leaves the old log, and its seeds are erased once \
         it has caught up with the new one. Once five have signed, that cannot be taken back."
            .into()
    } else {
        format!("This server is ready. {missing} more must sign: pass the proposal on.")
    };
    if json {
        let outcome = json!({ "run": gap.after, "first_run": gap.before, "sign_before": deadline, "signatures_missing": missing });
        println!("{outcome}");
    } else {
        println!(
            "The cooperative goes back to the publication of run {}. Every book ends. Later runs are lost, and so are \
             enrolments and quotas since then, and suspensions and REPLACED KEYS since the backup: repeat those at once.\n\
             It goes on with run {}. Signing ends at {deadline}, and no run closes before that.\n{next_step}",
            gap.after, gap.before
        );
    }
    Ok(())
}

fn read_proposal(path: &Path) -> anyhow::Result<Option<Proposal>> {
    let read = || match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
        bytes => Ok(Some(serde_json::from_slice(&bytes?)?)),
    };
    read().with_context(|| format!("{} is no proposal that this release has made", path.display()))
}

async fn check_that_the_log_has_stopped(dir: &ServerDir, restore: &Restore) -> anyhow::Result<()> {
    let statuses = client_of(restore.charter().clone(), dir.settings()?).statuses(STATUS_TIMEOUT).await;
    let health = statuses.into_iter().filter_map(|(_, status)| Some(status.ok()?.health));
    ensure!(
        health.filter(|health| matches!(health, Health::Serving | Health::Copying)).count() < QUORUM,
        "nothing was changed: five servers take part, so the cooperative needs no restore. If this server's disk is \
         lost, use `gridlock server recover`"
    );
    Ok(())
}
