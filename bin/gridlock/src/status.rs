//! `gridlock status`: what each server says of itself and of the run.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use gridlock_bookkeeping::one_line;
use gridlock_client::{Client, Trouble};
use gridlock_protocol::{
    Charter, Forecast, Health, QUORUM, RunId, RunStatus, ServerId, Status, WITNESSES, WorkerHealth,
    WorkerStatus,
};
use gridlock_server::api::AWAITS_READMISSION;
use serde_json::json;

pub const TIMEOUT: Duration = Duration::from_secs(3);
/// What a run may take at most.
const NIGHT_MINUTES: f64 = 480.0;

/// Which cooperative to ask.
#[derive(clap::Args)]
pub struct Args {
    /// The cooperative's charter.
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
}

type Answer = (ServerId, Result<Status, Trouble>);

pub fn run(Args { charter }: Args, json: bool) -> anyhow::Result<()> {
    let client = Client::new(gridlock_firm::load_charter(&charter)?);
    let (answers, workers, shortages, room, trips) = crate::runtime::until_interrupted(async {
        crate::charter::follow_amendments(&client, &charter).await;
        let workers =
            ServerId::ALL.map(async |server| client.workers(server, TIMEOUT).await.unwrap_or_default());
        Ok(futures::join!(
            client.statuses(TIMEOUT),
            futures::future::join_all(workers),
            futures::future::join_all(ServerId::ALL.map(|server| client.disk_shortage(server, TIMEOUT))),
            client.room(TIMEOUT),
            client.forecast_of_trips(TIMEOUT)
        ))
    })?;
    let charter = client.charter();
    let statuses = || answers.iter().filter_map(|(_, answer)| answer.as_ref().ok());
    let serving = statuses().filter(|status| status.health.takes_part()).count();
    let mut summary = summarise(serving, statuses().collect());
    let forecasts =
        answers.iter().filter_map(|(server, answer)| Some((*server, answer.as_ref().ok()?.forecast?)));
    let forecasts = Vec::from_iter(forecasts);
    let forecast = agreed_forecast(&forecasts);
    summary.extend(forecast.iter().flat_map(|&forecast| describe_forecast(forecast, &forecasts)));
    summary.extend(describe_disks(&shortages));
    summary.extend(describe_obstacles(&answers));
    summary.extend(describe_workers(&workers));
    summary.extend(room.filter(|&slots| slots < charter.limits().sendable_slots()).map(|slots| {
        format!(
            "Room is limited: a firm without a quota can begin with {slots} slots at most. A larger one needs a quota \
             (`gridlock charter replace-key --max-slots`)."
        )
    }));

    if json {
        let server = |(server, answer): &Answer| {
            let (operator, error) =
                (charter.operator(*server), answer.as_ref().err().map(Trouble::to_string));
            json!({
                "server": server.get(), "name": operator.name, "address": operator.address,
                "status": answer.as_ref().ok(), "error": error, "workers": workers[server.index()],
                "disk_shortage_gib": shortages[server.index()],
            })
        };
        let servers: Vec<_> = answers.iter().map(server).collect();
        let forecast = forecast
            .map(|it| json!({ "seconds": it.seconds, "memory_bytes": it.memory_bytes, "trips": trips }));
        println!(
            "{:#}",
            json!({ "serving": serving, "summary": summary, "forecast": forecast, "room_slots": room, "servers": servers })
        );
    } else {
        println!("{}\n", one_line(&charter.terms().name));
        print_table(charter, &answers);
        println!();
        summary.iter().for_each(|line| println!("{}", one_line(line)));
    }
    ensure!(
        statuses().count() > 0,
        "no server answers. Check the charter's addresses, and that the servers run"
    );
    Ok(())
}

fn print_table(charter: &Charter, answers: &[Answer]) {
    let width =
        charter.terms().operators.iter().map(|operator| operator.name.chars().count()).fold(8, usize::max);
    println!(
        "   {:<width$} {:>5} {:>9} {:>9} {:>9} {:>8}  Health",
        "Operator", "Peers", "Log", "Firms", "Books", "Release"
    );
    for (server, answer) in answers {
        let (counts, health) = match answer {
            Ok(status) => {
                let counts = [status.peers.len() as u64, status.log_height, status.firms, status.books];
                (counts.map(|count| count.to_string()), health(status))
            }
            Err(trouble) => (["-"; 4].map(String::from), format!("unreachable: {trouble}")),
        };
        let release = answer.as_ref().map_or("-".into(), |status| one_line(&status.version));
        let ([peers, log, firms, books], name) = (counts, one_line(&charter.operator(*server).name));
        println!(
            "{server}  {name:<width$} {peers:>5} {log:>9} {firms:>9} {books:>9} {release:>8.8}  {}",
            one_line(&health)
        );
    }
}

/// Nothing, if no operator has any.
fn describe_workers(workers: &[Vec<WorkerStatus>]) -> Vec<String> {
    let mut lines = Vec::new();
    for (server, workers) in ServerId::ALL.iter().zip(workers) {
        for (number, worker) in (1..).zip(workers).filter(|(_, it)| it.health != WorkerHealth::Ready) {
            lines.push(format!("  Worker {number} of server {server} {}.", worker.health.description()));
        }
    }
    let all = workers.iter().flatten().count();
    let summary = (all > 0).then(|| format!("{} of {all} workers are ready.", all - lines.len()));
    summary.into_iter().chain(lines).collect()
}

/// Nothing, if no server says that it lacks any gibibytes.
fn describe_disks(shortages: &[Option<u64>]) -> impl Iterator<Item = String> {
    ServerId::ALL.into_iter().zip(shortages).filter_map(|(server, shortage)| {
        let gibibytes = shortage.filter(|&gibibytes| gibibytes > 0)?;
        Some(format!(
            "Warning: server {server} says that its disk may fill within a day, which would stop it. Its operator \
             should add at least {gibibytes} GiB now. See docs/size-a-server.md."
        ))
    })
}

/// In each server's own words.
fn describe_obstacles(answers: &[Answer]) -> impl Iterator<Item = String> {
    answers.iter().filter_map(|(server, answer)| {
        let view = answer.as_ref().ok()?.run.as_ref()?;
        Some(format!(
            "Server {server} says that it is not ready for run {}: {}.",
            view.run,
            view.phase_and_obstacle().1?
        ))
    })
}

pub fn health(status: &Status) -> String {
    match (&status.health, status.books_missing) {
        (Health::Serving, 0) => "serving".into(),
        (Health::Serving, missing) => format!("serving, and still copying {missing} books"),
        (Health::Copying, _) => "taking part, and still copying or checking data".into(),
        (Health::CatchingUp, _) => "catching up".into(),
        (Health::Paused(reason), _) => format!("paused: {reason}"),
    }
}

/// The cooperative as a whole, by the word of three servers: two malicious servers can say anything, and two honest
/// servers can be behind.
fn summarise(serving: usize, mut statuses: Vec<&Status>) -> Vec<String> {
    let mut lines = Vec::new();
    if serving < QUORUM && statuses.iter().filter(|it| saves_books(it)).count() >= QUORUM {
        lines.push(AWAITS_UPGRADE.into());
    } else if let Some(advice) = advice_without_readmission(&statuses) {
        lines.push(advice);
    } else if serving < QUORUM {
        lines.push(format!(
            "Paused: {serving} of 7 servers are serving ({} answer), and it takes {QUORUM}. {} is saved \
             or published until more are back. It then resumes by itself.",
            statuses.len(),
            if may_be_cut_off(&statuses) { format!("{UNLESS_CUT_OFF}, nothing") } else { "Nothing".into() }
        ));
    }
    let run_of = |status: &Status| status.run.as_ref().map(|run| (run.run, (run.progress * 1e6) as u64));
    statuses.sort_by_key(|status| (status.open_run, status.published, run_of(status)));
    let is_confirmed =
        |status: &&&Status| statuses.iter().filter(|other| agree(status, other)).count() >= WITNESSES;
    let confirmed: Vec<_> = statuses.iter().filter(is_confirmed).collect();
    let Some(status) = confirmed.get(confirmed.len() / 2) else {
        lines.push("No three servers say the same of the runs just now. Ask again, or see --json.".into());
        return lines;
    };

    if let Some(run) = &status.run {
        let run = &RunStatus { phase: agreed_phase(run.run, &statuses), ..run.clone() };
        lines.extend(describe_run(run, status.published >= Some(run.run), seconds_taken(run.run, &statuses)));
    }
    if let Some(run) = status.abandoned.filter(|&run| Some(run) > status.published) {
        lines.push(format!("Run {run} was abandoned by the operators. Its books stay for the next."));
    }
    if !status.unaware_of_replacement.is_empty() {
        let servers: Vec<_> = status.unaware_of_replacement.iter().map(ServerId::to_string).collect();
        lines.push(format!(
            "An operator was replaced, and these servers may not know it yet: {}.",
            servers.join(", ")
        ));
    }
    if status.unaware_of_replacement.len() > 1 {
        lines.push(
            "Until all but one of them serve, the former operator counts as one of the two faulty.".into(),
        );
    }
    if let Some(run) = status.refreshed {
        let has_erased = |other: &&&Status| other.refreshed >= Some(run) && other.has_erased_old_seeds;
        let erased = statuses.iter().filter(has_erased).count();
        lines.push(format!("The seeds were refreshed with run {run}, and {erased} of 7 servers say that they have erased the old ones."));
        lines.push(format!("That covers the books of run {run} and earlier. Those that were saved for later runs keep their seeds until the next refresh."));
    }
    if status.is_refresh_due {
        lines.push("A refresh of the seeds is due, at the end of a run.".into());
    }
    if let Some(open) = status.open_run {
        let closes =
            status.next_cutoff.map_or("when five operators ask".into(), |cutoff| format!("at {}", cutoff.at));
        // The third highest, so that two servers cannot raise it, nor lower it while five others answer.
        let mut books =
            Vec::from_iter(statuses.iter().filter(|it| it.open_run == Some(open)).map(|it| it.books));
        books.sort_unstable();
        let books = books[books.len() - WITNESSES];
        lines.push(format!("Run {open} is open, has {books} books, and closes {closes}."));
    }
    lines
}

/// It takes three such servers to leave fewer than five voters, so two liars cannot call for these steps.
fn advice_without_readmission(statuses: &[&Status]) -> Option<String> {
    let waits = |status: &&&Status| matches!(&status.health, Health::Paused(it) if it == AWAITS_READMISSION);
    let waiting = statuses.iter().filter(waits).count();
    let advice = match waiting {
        ..WITNESSES => return None,
        WITNESSES => {
            "One of the three must run `gridlock server recover --vote-at-once`, once the operators have agreed"
        }
        _ => {
            "Erase nothing, and put no old copy of a disk back. Five operators must restore a backup, as \
             docs/back-up-and-restore.md says"
        }
    };
    Some(format!(
        "Stopped: {waiting} of 7 servers have an empty or old disk, and too few are left to readmit them. It will not \
         go on without the operators. {advice}. First read docs/replace-a-dead-disk.md."
    ))
}

pub const UNLESS_CUT_OFF: &str = "Unless it is only this computer that cannot reach the others";

/// Whether five may be saving books, if those that gave no answer are well. A real pause soon shows in every answer.
pub fn may_be_cut_off(answers: &[&Status]) -> bool {
    answers.iter().filter(|status| !saves_books(status)).count() < WITNESSES
}

pub const AWAITS_UPGRADE: &str = "Paused: runs wait for more servers to be upgraded. Books are still saved.";

/// Every release ends its reason so if only its runs are paused.
pub fn saves_books(status: &Status) -> bool {
    status.health.takes_part()
        || matches!(&status.health, Health::Paused(reason) if reason.ends_with("Books are still saved"))
}

/// Whether both tell the same of what the log has decided.
fn agree(one: &Status, other: &Status) -> bool {
    fn decided(status: &Status) -> impl PartialEq {
        let run = status.run.as_ref().map(|run| {
            (run.run, &run.committee, &run.strikes, [&run.suspects, &run.slow_suspects], run.segments_redone)
        });
        (
            status.open_run,
            status.next_cutoff,
            status.published,
            status.abandoned,
            &status.unaware_of_replacement,
            status.refreshed,
            status.is_refresh_due,
            run,
        )
    }
    decided(one) == decided(other)
}

/// The phase that three servers name. Of two such, it is the later.
fn agreed_phase(run: RunId, by_progress: &[&Status]) -> String {
    let views = by_progress.iter().filter_map(|it| it.run.as_ref()).filter(|view| view.run == run);
    let phases = Vec::from_iter(views.map(|view| view.phase_and_obstacle().0));
    let is_agreed = |phase: &&&str| phases.iter().filter(|other| other == phase).count() >= WITNESSES;
    phases.iter().rfind(is_agreed).map_or("between two phases".into(), |&phase| phase.into())
}

/// The median, since a server that lost its disk during the run saw only the end of it.
fn seconds_taken(run: RunId, statuses: &[&Status]) -> Option<f64> {
    let views = statuses.iter().filter_map(|status| status.run.as_ref().filter(|view| view.run == run));
    let mut times =
        Vec::from_iter(views.filter_map(|view| Some(view.closed_at?.duration_until(view.published_at?))));
    times.sort_unstable();
    Some(times.get(times.len() / 2)?.as_secs_f64())
}

fn describe_run(view: &RunStatus, is_published: bool, seconds: Option<f64>) -> Vec<String> {
    let RunStatus { run, phase, progress, segments_redone, .. } = view;
    let mut lines = vec![if is_published {
        let took = seconds.map(|seconds| format!(" It took {seconds:.1} s."));
        format!("Run {run} is published.{}", took.unwrap_or_default())
    } else {
        let committee: Vec<_> = view.committee.iter().map(ServerId::to_string).collect();
        let committee = (!committee.is_empty()).then(|| format!(" Committee: {}.", committee.join(", ")));
        format!("Run {run} is {:.0}% done: {phase}.{}", 100.0 * progress, committee.unwrap_or_default())
    }];
    lines.extend((*segments_redone > 0).then(|| format!("  Intervals done again: {segments_redone}.")));
    lines.extend(view.strikes.iter().map(|strike| format!("  {strike}")));
    lines.extend(describe_suspects(&view.suspects));
    lines.extend((!view.slow_suspects.is_empty()).then(|| {
        let pairs = list_pairs(&view.slow_suspects);
        format!(
            "  Committees have been late, which proves nothing. Any of these pairs would explain it: {pairs}."
        )
    }));
    lines
}

/// The median of each figure, which two servers cannot move outside what the others say.
fn agreed_forecast(forecasts: &[(ServerId, Forecast)]) -> Option<Forecast> {
    let median = |figure: fn(&Forecast) -> u64| {
        let mut figures = Vec::from_iter(forecasts.iter().map(|(_, forecast)| figure(forecast)));
        figures.sort_unstable();
        figures[figures.len() / 2]
    };
    (forecasts.len() >= QUORUM).then(|| Forecast {
        seconds: median(|it| it.seconds),
        memory_bytes: median(|it| it.memory_bytes),
        memory_limit_bytes: None,
    })
}

fn describe_forecast(agreed: Forecast, forecasts: &[(ServerId, Forecast)]) -> Vec<String> {
    let (minutes, gib) = (agreed.seconds as f64 / 60.0, |bytes| bytes as f64 / f64::from(1 << 30));
    let mut lines = vec![format!(
        "  With those books it would take about {minutes:.1} minutes, and {:.1} GiB of memory on a server.",
        gib(agreed.memory_bytes)
    )];
    if minutes > NIGHT_MINUTES {
        lines.push(format!(
            "  Warning: that will not fit in {NIGHT_MINUTES} minutes. See docs/size-a-server.md."
        ));
    }
    for (server, forecast) in forecasts {
        // A server with fewer workers than the others needs more.
        let needed = agreed.memory_bytes.max(forecast.memory_bytes);
        let limit = forecast.memory_limit_bytes.filter(|&limit| limit < needed).map(gib);
        lines.extend(
            limit.map(|limit| format!("  Warning: that will not fit in server {server}'s {limit:.1} GiB.")),
        );
    }
    lines
}

/// The faulty servers are within one of the `pairs`. So a server is named alone only if it is in them all.
fn describe_suspects(pairs: &[Vec<ServerId>]) -> Option<String> {
    let certain = pairs.first()?.iter().filter(|server| pairs.iter().all(|pair| pair.contains(server)));
    let verdict = match Vec::from_iter(certain)[..] {
        [server] => format!("server {server} is one of them"),
        [one, other] => format!("they are servers {one} and {other}"),
        _ => format!("they are within one of these pairs: {}", list_pairs(pairs)),
    };
    Some(format!("  If at most two servers caused every failed check so far, {verdict}."))
}

fn list_pairs(pairs: &[Vec<ServerId>]) -> String {
    let joined = |pair: &Vec<ServerId>| Vec::from_iter(pair.iter().map(ServerId::to_string)).join("+");
    Vec::from_iter(pairs.iter().map(joined)).join(", ")
}

/// A server's words may hold anything, and must not drive the terminal.
#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operators_are_warned_of_a_run_that_will_not_fit_whatever_two_servers_say() {
        let warnings = |minutes: u64, least_gib: u64| {
            let forecasts = ServerId::ALL.map(|server| {
                let (minutes, gib) = if server.get() <= 2 { (0, 0) } else { (minutes, 11) };
                let memory_limit_bytes = Some(if server.get() == 7 { least_gib } else { 32 } << 30);
                (server, Forecast { seconds: 60 * minutes, memory_bytes: gib << 30, memory_limit_bytes })
            });
            describe_forecast(agreed_forecast(&forecasts).unwrap(), &forecasts)[1..].concat()
        };
        assert_eq!(warnings(479, 16), "");
        assert!(warnings(481, 16).contains("480 minutes") && warnings(479, 8).contains("server 7's 8.0 GiB"));
    }

    #[test]
    fn only_a_server_that_says_its_disk_is_short_is_warned_of() {
        let lines = Vec::from_iter(describe_disks(&[Some(0), None, Some(12), Some(0)]));
        assert!(matches!(&lines[..], [line] if line.contains("server 3 says") && line.contains("12 GiB")));
    }

    #[test]
    fn a_server_is_named_alone_only_if_no_pair_without_it_explains_the_failures() {
        let [one, two, three, ..] = ServerId::ALL;
        let says = |pairs: &[Vec<ServerId>], words| describe_suspects(pairs).unwrap().ends_with(words);
        assert!(says(&[vec![one, two], vec![one, three], vec![two, three]], "pairs: 1+2, 1+3, 2+3."));
        assert!(says(&[vec![one, two], vec![one, three]], "server 1 is one of them."));
        assert!(says(&[vec![two, three]], "they are servers 2 and 3."));
        assert_eq!(describe_suspects(&[]), None);
    }

    #[test]
    fn two_malicious_servers_cannot_choose_the_strikes_that_operators_see() {
        let saying = |strike: &str| {
            let run = RunStatus { strikes: vec![strike.into()], ..RunStatus::new(RunId::FIRST) };
            Status { run: Some(run), ..Status::default() }
        };
        let (truth, lie) = (saying("the truth"), saying("a lie"));
        for first_malicious in 0..6 {
            let mut statuses = vec![&truth; 7];
            statuses[first_malicious..][..2].fill(&lie);
            assert_eq!(summarise(7, statuses).last().unwrap(), "  the truth");
        }
        assert!(!summarise(3, vec![&truth, &lie, &lie]).concat().contains("a lie"));
    }

    #[test]
    fn servers_that_are_not_ready_say_why_and_still_agree_on_the_phase() {
        let statuses = ServerId::ALL.map(|server| {
            let mut run = RunStatus { phase: "waiting".into(), ..RunStatus::new(RunId::FIRST) };
            run.add_obstacle(&format!("reason ({server})"));
            Status { run: Some(run), ..Status::default() }
        });
        assert!(summarise(7, statuses.iter().collect()).concat().contains("done: waiting."));
        let lines = Vec::from_iter(describe_obstacles(&[(ServerId::ALL[0], Ok(statuses[0].clone()))]));
        assert_eq!(lines, ["Server 1 says that it is not ready for run 1: reason (1)."]);
    }

    #[test]
    fn nor_the_number_of_books_or_the_phase() {
        let saying = |books, phase: &str| {
            let run = RunStatus { phase: phase.into(), ..RunStatus::new(RunId::FIRST) };
            Status { run: Some(run), open_run: Some(RunId(2)), books, ..Status::default() }
        };
        let truth = saying(6, "descent");
        for (first_malicious, books) in (0..6).flat_map(|first| [(first, 3), (first, 9)]) {
            let (mut statuses, lie) = (vec![&truth; 7], saying(books, "a lie"));
            statuses[first_malicious..][..2].fill(&lie);
            let summary = summarise(7, statuses).concat();
            assert!(summary.contains("has 6 books") && summary.contains("done: descent."), "{summary}");
        }
    }

    #[test]
    fn two_servers_that_saw_only_the_end_of_a_run_do_not_shorten_it() {
        let closed_at = |second| {
            let [closed_at, published_at] = [second, 2000].map(|at| jiff::Timestamp::from_second(at).ok());
            let run = RunStatus { closed_at, published_at, ..RunStatus::new(RunId::FIRST) };
            Status { run: Some(run), published: Some(RunId::FIRST), ..Status::default() }
        };
        let (whole, end) = (closed_at(0), closed_at(1100));
        for first_rebuilt in 0..6 {
            let mut statuses = vec![&whole; 7];
            statuses[first_rebuilt..][..2].fill(&end);
            assert_eq!(summarise(7, statuses), ["Run 1 is published. It took 2000.0 s."]);
        }
    }

    #[test]
    fn operators_are_told_when_no_readmission_can_come_and_two_liars_cannot_say_so() {
        let told = |waiting| {
            let waits = Status { health: Health::Paused(AWAITS_READMISSION.into()), ..Status::default() };
            let other = Status::default();
            summarise(0, [vec![&waits; waiting], vec![&other; 7 - waiting]].concat()).remove(0)
        };
        assert!(told(2).ends_with("resumes by itself."));
        assert!(told(3).contains("--vote-at-once") && !told(3).contains("by itself"));
        assert!(told(4).contains("restore a backup"));
        assert!(told(6).contains("Erase nothing") && !told(6).contains("--vote-at-once"));
    }
}
