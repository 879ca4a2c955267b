//! Assembling a charter. It takes public entries only, so whoever does it need not be trusted.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use gridlock_charter::{
    Charter, CutoffRule, Operator, PublicKey, Schedule, ScheduleMode, SecretKey, ServerId, Terms,
};
use jiff::{Timestamp, civil::Time};
use serde_json::json;

use super::Report;

#[derive(clap::Args)]
pub struct Assemble {
    /// The seven files that `gridlock server init` wrote. Their order numbers the servers.
    #[arg(value_name = "OPERATOR_FILE", required = true)]
    operators: Vec<PathBuf>,
    /// The cooperative's name.
    #[arg(long)]
    name: String,
    /// The currency that it clears.
    #[arg(long, value_name = "CODE", default_value = "EUR")]
    currency: String,
    /// The time zone of the cutoffs, such as Europe/Ljubljana.
    #[arg(long, value_name = "ZONE", default_value = "UTC")]
    time_zone: String,
    /// The nightly cutoff. Those runs have the fixed schedule.
    #[arg(long, value_name = "HH:MM")]
    nightly: Option<Time>,
    /// The cutoff on the last day of a month. Those runs go on until they are proved optimal.
    #[arg(long, value_name = "HH:MM")]
    month_end: Option<Time>,
    /// The auditor's public key.
    #[arg(long, value_name = "KEY")]
    auditor: Option<PublicKey>,
    /// The charter to write. Modes and limits can be edited there, until the first server starts.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub fn assemble(args: Assemble) -> anyhow::Result<Report> {
    let load = |path: &PathBuf| Operator::load(path).with_context(|| path.display().to_string());
    let operators = args.operators.iter().map(load).collect::<anyhow::Result<_>>()?;
    let rule = |time: Option<Time>, mode| time.map(|cutoff| CutoffRule { cutoff, mode });
    let schedule = Schedule {
        time_zone: args.time_zone,
        nightly: rule(args.nightly, ScheduleMode::Fixed),
        month_end: rule(args.month_end, ScheduleMode::UntilOptimal),
    };
    let terms =
        Terms { schedule, auditor: args.auditor, ..Terms::new(&args.name, &args.currency, operators) };
    let charter = Charter::new(terms)?;
    File::create_new(&args.out)
        .and_then(|mut file| file.write_all(charter.to_toml().as_bytes()))
        .with_context(|| format!("cannot create {}", args.out.display()))?;
    Ok(describe(&charter))
}

pub fn describe(charter: &Charter) -> Report {
    let terms = charter.terms();
    let next_cutoff = terms.schedule.cutoff_after(Timestamp::now());
    let mut lines = vec![
        format!("{}, clearing {}", terms.name, terms.currency),
        format!("Charter id: {}", charter.id()),
        "Compare that id with each of the other operators, and find your own key below.".into(),
    ];
    lines.extend(ServerId::ALL.map(|server| {
        let Operator { name, key, address, .. } = charter.operator(server);
        format!("  {server}  {key}  {name} at {address}")
    }));
    lines.push(terms.auditor.map_or("There is no auditor.".into(), |key| format!("Auditor: {key}")));
    lines.push(match next_cutoff.zip(terms.schedule.zone()) {
        Some((cutoff, zone)) => format!("Next cutoff: {}", cutoff.at.to_zoned(zone).strftime("%F %R %Q")),
        None => "There are no cutoffs: a run closes when five operators ask.".into(),
    });
    Report {
        text: lines.join("\n"),
        json: json!({ "id": charter.id(), "terms": terms, "next_cutoff": next_cutoff }),
    }
}

pub fn auditor_key(out: &Path) -> anyhow::Result<Report> {
    let key = SecretKey::generate();
    key.save(out).with_context(|| format!("cannot create {}", out.display()))?;
    Ok(Report { text: key.public().to_string(), json: json!({ "key": key.public(), "out": out }) })
}
