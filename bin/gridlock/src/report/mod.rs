//! `gridlock report`: one page for the cooperative's manager. It is a file without scripts, made from what
//! servers tell anybody and, if the auditor's key is given, from the audits.

mod chart;
mod fund;
mod page;
mod trouble;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use gridlock_clearing::Audit;
use gridlock_client::{Client, Trouble};
use gridlock_protocol::{Night, RunId, SecretKey, ServerId, Status, WITNESSES};
use gridlock_server::agreed_seconds;
use serde_json::json;

const TIMEOUT: Duration = Duration::from_secs(5);

/// Which cooperative to report on.
#[derive(clap::Args)]
pub struct Args {
    /// The cooperative's charter.
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
    /// The auditor's key file. With it, the page shows the value cleared and its bound.
    #[arg(long, value_name = "FILE")]
    auditor_key: Option<PathBuf>,
    /// A file that a fund has written with `--totals`. Its deposits and rooms are then left out of the values.
    #[arg(long, value_name = "FILE", requires = "auditor_key")]
    fund_totals: Vec<PathBuf>,
    /// Where to write the page.
    #[arg(long, value_name = "FILE", default_value = "report.html")]
    out: PathBuf,
}

/// All that the page shows.
struct Figures {
    /// Oldest first.
    nights: Vec<Night>,
    /// Of the runs that are still kept, unless there is no key.
    audits: Option<BTreeMap<RunId, Audit>>,
    statuses: Vec<(ServerId, Result<Status, Trouble>)>,
    /// Whether enough servers have told of their nights.
    is_witnessed: bool,
    /// What has gone wrong since the last of those, as sentences.
    trouble: Vec<String>,
}

pub fn run(args: Args, json: bool) -> anyhow::Result<()> {
    let client = Client::new(gridlock_firm::load_charter(&args.charter)?);
    let mut figures = crate::runtime::until_interrupted(async {
        crate::charter::follow_amendments(&client, &args.charter).await;
        let auditor =
            args.auditor_key.map(|path| crate::charter::auditor_key(client.charter(), &path)).transpose()?;
        gather(&client, auditor.as_ref()).await
    })?;
    if let Some(audits) = &mut figures.audits {
        for path in &args.fund_totals {
            figures.trouble.extend(fund::leave_out(path, audits)?);
        }
    }
    let page = page::render(client.charter(), &figures, jiff::Timestamp::now());
    std::fs::write(&args.out, page).with_context(|| format!("cannot write {}", args.out.display()))?;
    // The page is written all the same, since yesterday's would show that all is well.
    ensure!(figures.is_witnessed, "fewer than {WITNESSES} servers answer: see `gridlock status`");
    if json {
        println!("{}", json!({ "page": args.out, "nights": figures.nights, "trouble": figures.trouble }));
    } else {
        println!("Wrote {}, with {} nights. Open it in a browser.", args.out.display(), figures.nights.len());
        figures.trouble.iter().for_each(|sentence| println!("{sentence}"));
    }
    Ok(())
}

async fn gather(client: &Client, auditor: Option<&SecretKey>) -> anyhow::Result<Figures> {
    let records = join_all(ServerId::ALL.map(|server| client.nights(server, TIMEOUT)));
    let (records, statuses) = futures::join!(records, client.statuses(TIMEOUT));
    let records: Vec<_> = records.into_iter().flatten().collect();
    let nights = agreed_nights(&records);
    let answers = Vec::from_iter(statuses.iter().flat_map(|(_, status)| status));
    let mut trouble = trouble::since_last_night(&answers, client.now());
    let mut audits = auditor.map(|_| BTreeMap::new());
    if let Some((key, audits)) = auditor.zip(audits.as_mut()) {
        let newest = nights.last().map(|night| night.run).unwrap_or_default();
        let oldest = client.charter().oldest_retained(newest);
        let runs = nights.iter().map(|night| night.run).filter(|&run| run >= oldest);
        for run in runs.clone().rev() {
            match crate::charter::fetch_audit(client, key, run).await {
                Ok(audit) => _ = audits.insert(run, audit),
                Err(error) => {
                    eprintln!("There is no audit of run {run}: {error:#}");
                    if let Some(gridlock_client::Error::NoQuorum(_)) = error.downcast_ref() {
                        break;
                    }
                }
            }
        }
        let is_audited = |&run: &RunId| client.charter().terms_of(run).auditor.is_some();
        let missing = runs.filter(|run| is_audited(run) && !audits.contains_key(run));
        let missing = Vec::from_iter(missing.map(|run| run.to_string())).join(", ");
        if !missing.is_empty() {
            trouble.push(format!(
                "The servers gave no audit of these runs, so their values are missing: {missing}."
            ));
        }
    }
    Ok(Figures { nights, audits, statuses, is_witnessed: records.len() >= WITNESSES, trouble })
}

/// The nights that three servers tell alike. All but the time is from the log, so honest servers do.
fn agreed_nights(records: &[Vec<Night>]) -> Vec<Night> {
    let mut seen: BTreeMap<RunId, BTreeMap<usize, Night>> = BTreeMap::new();
    for (server, record) in records.iter().enumerate() {
        record.iter().for_each(|night| _ = seen.entry(night.run).or_default().insert(server, *night));
    }
    let agreed = |seen: BTreeMap<usize, Night>| {
        let untimed = Vec::from_iter(seen.values().map(|&night| Night { seconds: None, ..night }));
        let night =
            untimed.iter().find(|&night| untimed.iter().filter(|&it| it == night).count() >= WITNESSES)?;
        Some(Night { seconds: agreed_seconds(seen.values().filter_map(|night| night.seconds)), ..*night })
    };
    seen.into_values().filter_map(agreed).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_liars_can_neither_invent_a_night_nor_change_one() {
        let night = |run, figure: u32| Night {
            run: RunId(run),
            cutoff: jiff::Timestamp::UNIX_EPOCH,
            seconds: Some(figure),
            firms: figure,
            sent: figure,
            standing: 0,
            stale: 0,
            failed_committees: [figure as u16; 7],
        };
        let (truth, lies) = (vec![night(1, 5)], vec![night(1, 99), night(1, 99), night(2, 1), night(2, 1)]);
        assert_eq!(agreed_nights(&[&lies, &truth, &lies, &truth, &truth].map(Vec::clone)), truth);
        assert_eq!(agreed_nights(&[&lies, &truth, &lies, &truth].map(Vec::clone)), []);
        let timed = |seconds| vec![Night { seconds, ..night(1, 5) }];
        assert_eq!(agreed_nights(&[Some(5), Some(999), Some(999), None, None].map(timed)), timed(None));
    }
}
