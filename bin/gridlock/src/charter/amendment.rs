//! Proposals that amend the charter, and bringing a copy of it up to date.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use gridlock_client::Client;
use gridlock_protocol::{Amendment, Charter, Endorsed, QUORUM, SERVERS, Terms, WITNESSES, version_of};
use jiff::Timestamp;
use serde_json::{Value, json};

use super::{CharterFile, Proposal, Report, Signing, founding, last_run_of_proposal};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const RESTART_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Amend {
    /// An edited copy of the charter. Once it is in force, the servers' certificate is added to this file.
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
    #[command(flatten)]
    signing: Signing,
}

pub async fn amend(Amend { to, signing }: Amend) -> anyhow::Result<Report> {
    let (client, name) = (Client::new(signing.charter.load()?), || to.display().to_string());
    let (mut terms, copied_after) = Terms::load_with_amendments(&to).with_context(name)?;
    let answered = follow_through_a_restart(&client).await;
    let charter = client.charter();
    terms.schedule.spell_out_zone(Timestamp::now());
    charter.check_successor(&terms).with_context(name)?;
    check_new_zone(charter, &terms).with_context(name)?;
    let report = if enacted_terms(charter) == Some(&terms) {
        ensure!(
            answered >= WITNESSES,
            "these terms were once in force, and too few servers answer to say whether they still are: see `gridlock status`"
        );
        let text = "These terms are in force already.".into();
        Report { text, json: json!({ "submitted": true, "signatures_missing": 0 }) }
    } else {
        ensure!(
            copied_after == charter.amendments(),
            "nothing was proposed: {} has a [history] of {copied_after} amendments, and the charter in force has had {}, so \
             it could undo some. Run `gridlock charter update`, and edit a new copy",
            name(),
            charter.amendments()
        );
        check_releases(&client, &terms).await.context("nothing was proposed")?;
        let last_run = last_run_of_proposal(&client).await;
        let wish = Endorsed::new(Amendment { replaces: charter.digest(), last_run, terms: terms.clone() });
        signing.begin(&client, Proposal::Amend(wish.into())).await?
    };
    if enacted_terms(client.charter()) == Some(&terms) {
        write(&to, &client.charter().clone().in_force_at(Timestamp::now()))?;
    }
    Ok(report)
}

/// The terms of the last amendment. A copy's own may have corrected names and addresses, and nothing certifies which those
/// were at the founding.
fn enacted_terms(charter: &Charter) -> Option<&Terms> {
    charter.enactments().last().map(|last| &last.message.amendment.terms)
}

/// What operators must know if `terms` are the first of this charter that some firms' programs cannot read.
fn warning_about_firms(charter: &Charter, terms: &Terms) -> Option<String> {
    let version = version_of(terms);
    charter.all_terms().all(|earlier| version_of(earlier) < version).then(|| {
        format!(
            "this sets a term that came with version {version}. A firm whose program is older can then neither send, \
             withdraw nor fetch, while its book still stands. No later amendment undoes that, so have all firms upgrade first"
        )
    })
}

/// Fails if the version is new and fewer than five servers could go on under it, since it can never be lowered. Warns of
/// servers and firms that would be left behind.
pub async fn check_releases(client: &Client, terms: &Terms) -> anyhow::Result<()> {
    if let Some(warning) = warning_about_firms(client.charter(), terms) {
        eprintln!("Warning: {warning}.");
    }
    let version = terms.version;
    if version <= client.charter().terms().version {
        return Ok(());
    }
    let mut unready = client.statuses(STATUS_TIMEOUT).await;
    unready.retain(|(_, status)| !status.as_ref().is_ok_and(|status| status.newest_format >= version));
    let names = unready.iter().map(|(server, _)| server.to_string()).collect::<Vec<_>>().join(", ");
    let warning = format!("these servers are down, or would stop until they read version {version}: {names}");
    ensure!(SERVERS - unready.len() >= QUORUM, warning);
    if !unready.is_empty() {
        eprintln!("Warning: {warning}.");
    }
    Ok(())
}

pub async fn update(file: CharterFile) -> anyhow::Result<Report> {
    let client = Client::new(file.load()?);
    let known = client.charter().amendments();
    let answered = follow_through_a_restart(&client).await;
    let is_amended = client.charter().amendments() > known;
    ensure!(answered > 0 || is_amended, "no server is ready to answer: see `gridlock status`");
    // Former operators can tell of old amendments, so it takes five servers to make the copy any younger.
    if answered < QUORUM {
        eprintln!(
            "Warning: only {answered} servers answered, so this copy may lack amendments, and its date stays."
        );
        if is_amended {
            let date = fs::metadata(&file.charter)?.modified()?;
            write(&file.charter, client.charter())?;
            File::open(&file.charter)?.set_modified(date)?;
        }
    } else if is_amended || client.charter().in_force_on().is_none() {
        write(&file.charter, &client.charter().clone().in_force_at(Timestamp::now()))?;
    } else if let Err(error) = super::renew_date(&file.charter) {
        eprintln!("Warning: cannot renew the date of {}: {error}.", file.charter.display());
    }
    Ok(founding::describe(client.charter()))
}

/// Brings the client's charter up to date, and says how many servers answered. All seven restart after an amendment of
/// keys or addresses, so it waits a while for three.
async fn follow_through_a_restart(client: &Client) -> usize {
    let (began, mut most) = (Instant::now(), 0);
    loop {
        most = client.follow_amendments().await.max(most);
        if most >= WITNESSES || began.elapsed() > RESTART_TIMEOUT {
            return most;
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

/// It may be a server's own copy, without which that does not start. So it keeps its owner, its mode and
/// any symbolic link to it.
fn write(path: &Path, charter: &Charter) -> anyhow::Result<()> {
    let path = &fs::canonicalize(path).unwrap_or_else(|_| path.into());
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let write = || {
        // Two commands may write at once, so each has a file of its own.
        let usual = fs::Permissions::from_mode(0o666);
        let (mut file, partial) =
            tempfile::Builder::new().suffix(".partial").permissions(usual).tempfile_in(folder)?.into_parts();
        file.write_all(charter.to_toml().as_bytes())?;
        if let Ok(old) = fs::metadata(path) {
            // Only root can give a file away, but a member of its group can keep that.
            let _ = fchown(&file, Some(old.uid()), Some(old.gid()))
                .or_else(|_| fchown(&file, None, Some(old.gid())));
            file.set_permissions(old.permissions())?;
            file.set_modified(old.modified()?.max(file.metadata()?.modified()?))?;
        }
        file.sync_all()?;
        partial.persist(path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Fails unless `amendment` is of `charter`, or is among its own. Otherwise [`describe`] would mislead.
pub fn check(charter: &Charter, amendment: &Amendment) -> anyhow::Result<()> {
    if !is_enacted(charter, amendment) {
        ensure!(
            amendment.replaces == charter.digest(),
            "this does not amend the charter in force, or no server has told of that one. Have it proposed again"
        );
        charter.check_successor(&amendment.terms)?;
        check_new_zone(charter, &amendment.terms)?;
    }
    Ok(())
}

/// A zone that is in force does not stand in the way of other amendments.
fn check_new_zone(charter: &Charter, terms: &Terms) -> anyhow::Result<()> {
    let is_new = terms.schedule.time_zone != charter.terms().schedule.time_zone;
    if is_new { founding::check_zone(&terms.schedule) } else { Ok(()) }
}

pub fn is_enacted(charter: &Charter, amendment: &Amendment) -> bool {
    charter.enactments().iter().any(|enactment| enactment.message.amendment == *amendment)
}

/// Every term that differs from those of `charter`.
pub fn describe(charter: &Charter, amendment: &Amendment) -> String {
    if is_enacted(charter, amendment) {
        return "This amendment has been enacted.".into();
    }
    let mut values = BTreeMap::new();
    for (side, terms) in [charter.agreed_terms(), &amendment.terms, charter.terms()].into_iter().enumerate() {
        flatten("", &json!(terms), &mut |path, value| {
            values.entry(path).or_insert([const { None }; 3])[side] = Some(value)
        });
    }
    let shown = |value: &Option<String>| value.as_deref().unwrap_or("none").to_owned();
    let mut lines = vec!["AMEND the charter:".to_owned()];
    for (path, [old, new, own]) in &values {
        if old != new {
            lines.push(format!("  {path}: from {} to {}", shown(old), shown(new)));
        } else if own != new {
            lines.push(format!("  {path}: stays {}, but for {} in your copy", shown(new), shown(own)));
        }
    }
    if enacted_terms(charter).is_none() {
        lines.push("Operators' other names and addresses are as your copy was founded with.".into());
    }
    if charter.agreed_terms().web.urls.is_empty() && !amendment.terms.web.urls.is_empty() {
        lines.push(
            "Before you sign, name your web server as `proxy` in server.toml, and restart your server."
                .into(),
        );
    }
    if let Ok(Some(seat)) = charter.check_successor(&amendment.terms) {
        lines.push(format!(
            "This REPLACES the operator of server {seat}. The new key gets that server's share of every book: \
             sign only if you have it from its owner."
        ));
    }
    lines.join("\n")
}

/// Shows each value with its path, such as `operator.3.address`. Text is escaped, so it cannot steer the terminal.
fn flatten(path: &str, value: &Value, show: &mut impl FnMut(String, String)) {
    match value {
        Value::Object(fields) => {
            fields.iter().for_each(|(name, value)| flatten(&format!("{path}.{name}"), value, show))
        }
        Value::Array(items) => {
            (1..).zip(items).for_each(|(number, item)| flatten(&format!("{path}.{number}"), item, show))
        }
        Value::Null => {}
        Value::String(text) => show(path[1..].into(), format!("{text:?}")),
        _ => show(path[1..].into(), value.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use gridlock_protocol::{Operator, Schedule, SecretKey, ServerId, Since};

    use super::*;

    #[test]
    fn a_copy_that_was_brought_up_to_date_survives_a_power_cut() {
        let operator = |server: ServerId| {
            let [address, peer_address, run_address] = [1, 2, 3].map(|port| format!("host{server}:{port}"));
            let key = SecretKey::from_bytes(&[server.get(); 32]).public();
            Operator { name: String::new(), key, address, peer_address, run_address }
        };
        let charter = Charter::new(Terms::new("Test", "EUR", ServerId::ALL.map(operator).into())).unwrap();
        let disk = gridlock_syncs::Disk::default();
        write(&disk.path().join("charter.toml"), &charter).unwrap();
        assert_eq!(disk.after_a_cut("charter.toml"), Some(charter.to_toml().into_bytes()));
    }

    #[test]
    fn a_copy_that_was_brought_up_to_date_keeps_its_owner_and_mode() {
        let (folder, charter) = (tempfile::tempdir().unwrap(), founded());
        let path = folder.path().join("charter.toml");
        fs::write(&path, "").unwrap();
        // It takes root.
        let _ = std::os::unix::fs::chown(&path, Some(7400), Some(7401));
        fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o604)).unwrap();
        let access = || path.metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
        let before = access();
        write(&path, &charter).unwrap();
        assert_eq!(access(), before);
    }

    #[test]
    fn commands_that_write_one_copy_at_once_all_succeed_and_never_leave_a_part_of_it() {
        let (folder, charter) = (tempfile::tempdir().unwrap(), founded());
        let copy = folder.path().join("charter.toml");
        let command = || {
            for _ in 0..20 {
                write(&copy, &charter).unwrap();
                assert_eq!(fs::read_to_string(&copy).unwrap(), charter.to_toml());
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(command))));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_copy_is_brought_up_to_date_through_a_link() {
        let (folder, charter) = (tempfile::tempdir().unwrap(), founded());
        let [copy, link] = ["copy.toml", "link.toml"].map(|name| folder.path().join(name));
        fs::write(&copy, "").and_then(|()| std::os::unix::fs::symlink(&copy, &link)).unwrap();
        write(&link, &charter).unwrap();
        assert!(link.is_symlink() && fs::read_to_string(copy).unwrap() == charter.to_toml());
    }

    #[test]
    fn operators_are_warned_of_the_first_term_that_older_programs_cannot_read() {
        let plain = Terms { hides_members: Since(None), ..founded().terms().clone() };
        let hiding = Terms { hides_members: Since(Some(true)), ..plain.clone() };
        let is_warned =
            |from: &Terms, to| warning_about_firms(&Charter::new(from.clone()).unwrap(), to).is_some();
        assert!(is_warned(&plain, &hiding) && !is_warned(&plain, &plain) && !is_warned(&hiding, &hiding));
    }

    #[test]
    fn a_zone_whose_offset_would_be_read_the_wrong_way_round_is_refused_unless_it_is_in_force() {
        let with_zone = |zone: &str| {
            let schedule = Schedule { time_zone: zone.into(), ..Schedule::on_request() };
            Charter::new(Terms { schedule, ..founded().terms().clone() }).unwrap()
        };
        let is_taken = |zone| check_new_zone(&with_zone("UTC+2"), with_zone(zone).terms()).is_ok();
        assert_eq!(["UTC+1", "utc-5", "GMT+01:00", "UTC1", "<UTC>+1", "CET+1"].map(is_taken), [false; 6]);
        assert_eq!(
            ["UTC+2", "UTC", "UTC0", "GMT0BST,M3.5.0/1,M10.5.0", "JST-9", "<+04>-4"].map(is_taken),
            [true; 6]
        );
    }

    fn founded() -> Charter {
        gridlock_fixtures::charter(Schedule::on_request(), Default::default())
    }
}
