//! Assembling a charter. It takes public entries only, so whoever does it need not be trusted.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use gridlock_bookkeeping::one_line;
use gridlock_firm::Modes;
use gridlock_protocol::{
    Charter, CutoffRule, Limits, Operator, Schedule, ScheduleMode, SecretKey, ServerId, Terms,
};
use jiff::{Timestamp, civil::Time};
use serde_json::json;

use super::Report;
use super::disclosures::{self, Disclosures};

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
    /// How many firms it is to have room for. A larger number allows runs that need more memory and disk.
    #[arg(long, value_name = "N", default_value_t = Limits::USUAL_FIRMS)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(Limits::MOST_FIRMS)))]
    firms: u32,
    /// The time zone of the cutoffs, such as Europe/Ljubljana. The charter gets its present rule.
    #[arg(long, value_name = "ZONE", default_value = "UTC")]
    time_zone: String,
    /// The nightly cutoff.
    #[arg(long, value_name = "HH:MM")]
    nightly: Option<Time>,
    // Here and at a month end, the other modes are off by default, since they open bits that depend on the books.
    // `ScheduleMode` says what each gains and when to turn it on. See `journal/guarantees/choosing-and-capping-a-mode.md`.
    /// When a nightly run stops: `fixed` (the default) opens nothing. `until-balanced` and `until-optimal`
    /// open how hard the night was.
    #[arg(long, value_name = "MODE", value_parser = mode)]
    nightly_mode: Option<ScheduleMode>,
    /// The cutoff on the last day of a month.
    #[arg(long, value_name = "HH:MM")]
    month_end: Option<Time>,
    /// When that run stops: `fixed` (the default), or as for --nightly-mode.
    #[arg(long, value_name = "MODE", value_parser = mode)]
    month_end_mode: Option<ScheduleMode>,
    /// The cap of `until-balanced` and `until-optimal`. The default costs at most about four fixed runs.
    #[arg(long, value_name = "N", default_value_t = Limits::default().max_further_blocks)]
    max_blocks: u32,
    #[command(flatten)]
    disclosures: Disclosures,
    /// The charter to write. Modes and limits can be edited there until the first server starts, and amended afterwards.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// Reads a mode as the charter's file spells it.
fn mode(text: &str) -> Result<ScheduleMode, serde_json::Error> {
    serde_json::from_value(text.into())
}

/// A mode without its cutoff would be dropped, and the founders would believe that they had chosen it.
fn rule(flag: &str, cutoff: Option<Time>, mode: Option<ScheduleMode>) -> anyhow::Result<Option<CutoffRule>> {
    let mode = mode.unwrap_or(ScheduleMode::Fixed);
    ensure!(cutoff.is_some() || mode == ScheduleMode::Fixed, "{flag}-mode needs a cutoff: give {flag} HH:MM");
    Ok(cutoff.map(|cutoff| CutoffRule { cutoff, mode }))
}

/// POSIX counts offsets westward, and people who write `UTC+1` count them eastward. No zone's own rule has an offset
/// after UTC or GMT, or a plus after its name.
pub fn check_zone(Schedule { time_zone, .. }: &Schedule) -> anyhow::Result<()> {
    let rule = time_zone.to_uppercase().replace(['<', '>'], "");
    let (name, rest) = rule.split_at(rule.find(|it: char| !it.is_ascii_alphabetic()).unwrap_or(rule.len()));
    let has_offset =
        rest.chars().take_while(|it| !it.is_ascii_alphabetic()).any(|it| ('1'..='9').contains(&it));
    let is_misleading = matches!(name, "UTC" | "GMT") || !name.is_empty() && rest.starts_with('+');
    ensure!(
        !(has_offset && is_misleading),
        "the time zone {time_zone:?} would be read as a POSIX rule, in which + is west of Greenwich and - is east. Give \
         the zone's name, such as Europe/Ljubljana or Africa/Lagos"
    );
    Ok(())
}

pub fn assemble(args: Assemble) -> anyhow::Result<Report> {
    let load = |path: &PathBuf| Operator::load(path).with_context(|| path.display().to_string());
    let operators = args.operators.iter().map(load).collect::<anyhow::Result<_>>()?;
    let mut schedule = Schedule {
        time_zone: args.time_zone,
        nightly: rule("--nightly", args.nightly, args.nightly_mode)?,
        month_end: rule("--month-end", args.month_end, args.month_end_mode)?,
    };
    schedule.spell_out_zone(Timestamp::now());
    check_zone(&schedule)?;
    let (auditor, gives_reasons) = args.disclosures.decide()?;
    let limits = Limits { max_further_blocks: args.max_blocks, ..Limits::for_firms(args.firms) };
    let terms = Terms {
        schedule,
        limits,
        auditor,
        gives_reasons,
        ..Terms::new(&args.name, &args.currency, operators)
    };
    let charter = Charter::new(terms)?.in_force_at(Timestamp::now());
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
    if charter.amendments() > 0 {
        lines.push(format!(
            "Amendments: {}, of which {} replaced an operator. Fingerprint, for firms to compare: {}",
            charter.amendments(),
            charter.replacements(),
            charter.digest()
        ));
    }
    lines.extend(charter.gaps().map(|gap| {
        format!("Restored from a backup of run {}, to go on with run {}.", gap.after, gap.before)
    }));
    lines.extend(ServerId::ALL.map(|server| {
        let Operator { name, key, address, .. } = charter.operator(server);
        format!("  {server}  {key}  {name} at {address}")
    }));
    // Whoever assembled the charter chose its texts, and names are outside its id.
    lines.iter_mut().for_each(|line| *line = one_line(line).to_string());
    lines.extend(disclosures::describe(terms));
    lines.push(match next_cutoff.zip(terms.schedule.zone()) {
        Some((cutoff, zone)) => format!(
            "Next cutoff by this schedule: {}. The open run may have another: see `gridlock status`.",
            cutoff.at.to_zoned(zone).strftime("%F %R UTC%:z")
        ),
        None => "This schedule has no cutoffs: a run closes when five operators ask.".into(),
    });
    lines.push(match &terms.web.page_sha256 {
        Some(hash) => format!("The firm's page has the SHA-256 {}.", one_line(hash)),
        None => "No firm can join in a browser until `page_sha256` is set under [web].".into(),
    });
    lines.extend(terms.web.urls.iter().map(|url| format!("  Browsers call {}", one_line(url))));
    lines.push(format!("Version of the rules: {}. Other terms:", terms.version));
    // By their names in the file, so that none can be left out here.
    let disclosed =
        json!({"hides_members": charter.hides_members(), "audits_matching": terms.audits_matching});
    let parts = [json!(terms.schedule), json!(terms.limits), disclosed];
    let values = parts.iter().filter_map(|part| part.as_object()).flatten();
    lines.extend(
        values
            .filter(|(_, it)| !it.is_null())
            .map(|(name, value)| format!("  {name} = {}", one_line(&value.to_string()))),
    );
    lines.push(Modes::of(charter).to_string());
    Report {
        text: lines.join("\n"),
        json: json!({ "id": charter.id(), "digest": charter.digest(), "amendments": charter.amendments(), "terms": terms, "next_in_schedule": next_cutoff }),
    }
}

pub fn auditor_key(out: &Path) -> anyhow::Result<Report> {
    let key = SecretKey::generate();
    key.save(out).with_context(|| format!("cannot create {}", out.display()))?;
    Ok(Report { text: key.public().to_string(), json: json!({ "key": key.public(), "out": out }) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operator_is_shown_every_limit_and_that_no_page_is_vouched_for() {
        let operators = ServerId::ALL.map(|server| {
            let [address, peer_address, run_address] =
                [1, 2, 3].map(|port| format!("127.0.0.{server}:{port}"));
            Operator {
                name: "Seven\nThere is an auditor.\x1b[8m".into(),
                key: SecretKey::generate().public(),
                address,
                peer_address,
                run_address,
            }
        });
        let limits = Limits { refresh_every_runs: 10_000, ..Limits::default() };
        let terms = Terms { limits, ..Terms::new("Test", "EUR", operators.into()) };
        let Report { text, json } = describe(&Charter::new(terms).unwrap());
        for (name, value) in json["terms"]["limits"].as_object().unwrap() {
            assert!(text.contains(&format!("{name} = {value}")), "{text}");
        }
        assert!(text.contains("refresh_every_runs = 10000") && text.contains("page_sha256"), "{text}");
        assert!(
            !text.contains('\x1b') && !text.contains("\nThere is an auditor"),
            "a name writes a line: {text:?}"
        );
    }
}
