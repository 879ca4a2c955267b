//! The manager's page, as HTML.

use gridlock_clearing::{Audit, Turnout};
use gridlock_client::Trouble;
use gridlock_protocol::{Charter, Night, RunId, ServerId, Status};
use html_escape::encode_text;
use jiff::Timestamp;

use super::Figures;
use super::chart::{self, Bar};
use crate::words::{grouped, money};

pub fn render(charter: &Charter, figures: &Figures, now: Timestamp) -> String {
    let (name, currency) = (encode_text(&charter.terms().name), encode_text(&charter.terms().currency));
    let body = match figures.nights.last() {
        Some(last) => [
            format!("<ul class=figures>{}</ul>", headlines(charter, last, figures, &currency)),
            format!("<div class=charts>{}</div>", charts(charter, figures, &currency)),
            servers(charter, figures),
            nights(charter, figures),
        ]
        .concat(),
        None if !figures.is_witnessed => {
            format!("<p>Too few servers answer to tell of any night.</p>{}", servers(charter, figures))
        }
        None => format!("<p>No run has been published yet.</p>{}", servers(charter, figures)),
    };
    let trouble = match figures.trouble.split_first() {
        Some((first, rest)) => format!("<section class=trouble><h2>{first}</h2>{}</section>", rest.join(" ")),
        None => String::new(),
    };
    format!(
        "<!doctype html><html lang=en><meta charset=utf-8><meta name=viewport content='width=device-width'>\
         <meta http-equiv=content-security-policy content=\"default-src 'none'; style-src 'unsafe-inline'\">\
         <title>{name}</title><style>{}</style><main><h1>{name}</h1>\
         <p class=quiet>As of {} UTC. No figure here is about a single firm.</p>{trouble}{body}</main>",
        include_str!("page.css"),
        now.strftime("%-d %B %Y, %H:%M"),
    )
}

fn minutes(night: &Night) -> Option<f64> {
    Some(f64::from(night.seconds?) / 60.0)
}

fn shown_minutes(night: &Night) -> String {
    minutes(night).map_or("–".into(), |minutes| format!("{minutes:.1}"))
}

/// That of the run's statements.
fn day(charter: &Charter, night: &Night) -> String {
    charter.terms_of(night.run).schedule.date_at(night.cutoff).strftime("%-d %b").to_string()
}

fn audit_of<'a>(night: &Night, figures: &'a Figures) -> Option<&'a Audit> {
    figures.audits.as_ref()?.get(&night.run)
}

/// Unless no row was sent.
fn turnout_of(night: &Night, figures: &Figures) -> Option<Turnout> {
    audit_of(night, figures)?.turnout.filter(|it| it.sent.rows > 0)
}

/// Rounded down, so that 100% means all.
fn percent(part: u128, whole: u128) -> String {
    let hundredths = (10_000 * part).checked_div(whole).unwrap_or(10_000);
    format!("{}.{:02}%", hundredths / 100, hundredths % 100)
}

fn headlines(charter: &Charter, last: &Night, figures: &Figures, currency: &str) -> String {
    let mut lines = vec![
        (format!("{} min", shown_minutes(last)), format!("for run {}, on {}", last.run, day(charter, last))),
        (
            grouped((u64::from(last.sent) + u64::from(last.standing)).into()),
            format!("of {} firms took part", grouped(last.firms.into())),
        ),
        (grouped(last.stale.into()), "firms have let their books expire".into()),
    ];
    lines.extend(audit_of(last, figures).map(|audit| {
        let share = percent(audit.total_cents, audit.upper_bound_cents);
        let remark = format!("cleared, at least {share} of what was possible with the rows that matched");
        (format!("{} {currency}", money(audit.total_cents)), remark)
    }));
    lines.extend(turnout_of(last, figures).map(|Turnout { sent, matched }| {
        (percent(matched.rows, sent.rows), format!("of {} rows matched the other firm's", grouped(sent.rows)))
    }));
    lines.iter().map(|(figure, remark)| format!("<li><strong>{figure}</strong>{remark}")).collect()
}

fn charts(charter: &Charter, figures: &Figures, currency: &str) -> String {
    let chart = |title: &str, legend: &[&str], parts: &dyn Fn(&Night) -> Option<Vec<f64>>| {
        let bar = |night| {
            let parts = parts(night)?;
            let values: Vec<_> = legend
                .iter()
                .zip(&parts)
                .map(|(name, it)| format!("{name}: {}", (10.0 * it).round() / 10.0))
                .collect();
            Some(Bar {
                label: day(charter, night),
                title: format!("Run {}. {}", night.run, values.join(", ")),
                parts,
            })
        };
        chart::bars(title, legend, &figures.nights.iter().filter_map(bar).collect::<Vec<_>>())
    };
    let firms = |night: &Night| {
        let known = [night.sent, night.standing, night.stale];
        let never = known.into_iter().fold(night.firms, u32::saturating_sub);
        Some(known.into_iter().chain([never]).map(f64::from).collect())
    };
    let value = |night: &Night| {
        let audit = audit_of(night, figures)?;
        let gap = audit.upper_bound_cents.saturating_sub(audit.total_cents);
        Some(vec![audit.total_cents as f64 / 100.0, gap as f64 / 100.0])
    };
    // A debt is a row in two books, so one that only one firm sent counts half.
    let debt = |night: &Night| {
        let audit = audit_of(night, figures)?;
        let Turnout { sent, matched } = audit.turnout?;
        let left = (matched.cents / 2).saturating_sub(audit.total_cents);
        let parts = [audit.total_cents, left, sent.cents.saturating_sub(matched.cents) / 2];
        Some(parts.map(|cents| cents as f64 / 100.0).into())
    };
    let match_rate = |night: &Night| {
        let Turnout { sent, matched } = turnout_of(night, figures)?;
        Some(vec![100.0 * matched.rows as f64 / sent.rows as f64])
    };
    let failures = |night: &Night| Some(vec![f64::from(failed_committees(night))]);
    [
        chart("Minutes from the cutoff to the results", &["Minutes"], &|night| Some(vec![minutes(night)?])),
        chart(
            "Firms enrolled",
            &["Sent a new book", "Earlier book stood", "Gone stale", "Never sent, or suspended"],
            &firms,
        ),
        match figures.audits {
            Some(_) => [
                chart(
                    &format!("Value cleared, in {currency}"),
                    &["Cleared", "The most that was missed"],
                    &value,
                ),
                chart(
                    &format!("Debt sent, in {currency}"),
                    &["Cleared", "Matched, and still open", "Not matched"],
                    &debt,
                ),
                chart("Rows that matched, in percent", &["Matched"], &match_rate),
            ]
            .concat(),
            None => "<section><h2>Value cleared</h2><p class=quiet>Only the auditor can see it. \
                     Use <code>--auditor-key</code>.</p></section>"
                .into(),
        },
        chart("Committees that failed or fell behind", &["Committees"], &failures),
    ]
    .concat()
}

/// Each is counted for its five members.
fn failed_committees(night: &Night) -> u32 {
    night.failed_committees.iter().map(|&count| u32::from(count)).sum::<u32>() / 5
}

fn servers(charter: &Charter, figures: &Figures) -> String {
    let failed: u32 = figures.nights.iter().map(failed_committees).sum();
    let row = |(server, answer): &(ServerId, Result<Status, Trouble>)| {
        let sat: u32 = figures.nights.iter().map(|it| u32::from(it.failed_committees[server.index()])).sum();
        let (health, release) = answer
            .as_ref()
            .map_or(("unreachable".into(), ""), |status| (crate::status::health(status), &status.version));
        let class = if health == "serving" { "good" } else { "bad" };
        format!(
            "<tr><th scope=row>{server}. {}<td class={class}>{}<td>{}<td>{sat} of {failed}",
            encode_text(&charter.operator(*server).name),
            encode_text(&health),
            encode_text(release),
        )
    };
    let rows: String = figures.statuses.iter().map(row).collect();
    let table = table(
        "Servers",
        &["Operator", "Now, by its own word", "Release", "Failed committees that it sat in"],
        &rows,
    );
    format!(
        "<section><h2>Servers</h2>{table}<p class=quiet>A committee has five members, and one can make it fail. \
         So a count blames nobody alone. <code>gridlock status</code> shows which pairs of servers would explain all failures.</p></section>"
    )
}

fn nights(charter: &Charter, figures: &Figures) -> String {
    let row = |night: &Night| {
        let counts = [night.firms, night.sent, night.standing, night.stale, failed_committees(night)];
        let counts: String = counts.map(|count| format!("<td>{}", grouped(count.into()))).concat();
        let value = audit_of(night, figures).map_or("<td>–<td>–".into(), |audit| {
            format!("<td>{}<td>{}", money(audit.total_cents), money(audit.upper_bound_cents))
        });
        let turnout =
            turnout_of(night, figures).map_or("<td>–<td>–<td>–".into(), |Turnout { sent, matched }| {
                let rate = percent(matched.rows, sent.rows);
                format!("<td>{}<td>{}<td>{rate}", money(sent.cents / 2), money(matched.cents / 2))
            });
        format!(
            "<tr><th scope=row>{}<td>{}<td>{}{counts}{value}{turnout}",
            night.run,
            day(charter, night),
            shown_minutes(night)
        )
    };
    let heads = [
        "Run",
        "Date",
        "Minutes",
        "Enrolled",
        "Sent",
        "Stood",
        "Stale",
        "Failed committees",
        "Cleared",
        "Bound",
        "Debt sent",
        "Debt matched",
        "Rows matched",
    ];
    let mut rows = String::new();
    let newest = figures.nights.last().map_or(0, |night| night.run.0);
    for (at, night) in figures.nights.iter().enumerate().rev() {
        rows += &row(night);
        // Runs are decided in order, so those between two nights were abandoned.
        // So were those before the first, if nights so recent would still be kept.
        let oldest = if newest <= Night::KEPT as u64 { RunId::FIRST } else { night.run };
        let first = figures.nights[..at].last().map_or(oldest, |before| before.run.next());
        let runs = match night.run.0 - first.0 {
            0 => continue,
            1 => first.to_string(),
            _ => format!("{first} to {}", night.run.0 - 1),
        };
        let is_a_gap = charter.gaps().any(|gap| gap.contains(first));
        let why = if is_a_gap { "Skipped by a restore" } else { "Abandoned" };
        rows += &format!("<tr><th scope=row>{runs}<td colspan={} class=bad>{why}", heads.len() - 1);
    }
    format!("<section><h2>Nights</h2>{}</section>", table("Nights", &heads, &rows))
}

fn table(name: &str, heads: &[&str], rows: &str) -> String {
    let heads: String = heads.iter().map(|head| format!("<th scope=col>{head}")).collect();
    format!(
        "<div class=scroll role=group aria-label={name} tabindex=0><table><tr>{heads}{rows}</table></div>"
    )
}
