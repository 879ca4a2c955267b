//! A run that nobody closes: the servers' own clocks reach the charter's cutoff.

use std::time::Duration;

use gridlock_cluster::Founding;
use gridlock_cluster::SimulatedFirms;
use gridlock_economies::{Books, Economy, Row};
use gridlock_protocol::{CutoffRule, RunId, Schedule, ScheduleMode, ServerId};
use jiff::Timestamp;

use crate::{Cooperative, PATIENCE, command, files_under, gridlock, json};

const TIME_ZONE: &str = "<+0545>-5:45";
/// Time to start seven servers and save four books, on a slow machine that runs other tests too.
const LEAD: Duration = Duration::from_secs(40);

#[tokio::test(flavor = "multi_thread")]
async fn the_run_closes_at_the_cutoff_with_exactly_the_books_whose_receipts_say_so() {
    let cutoff = Timestamp::from_second((Timestamp::now() + LEAD).as_second()).unwrap();
    let rule = CutoffRule {
        cutoff: cutoff.to_zoned(jiff::tz::TimeZone::posix(TIME_ZONE).unwrap()).time(),
        mode: ScheduleMode::UntilOptimal,
    };
    let schedule = Schedule { time_zone: TIME_ZONE.into(), nightly: Some(rule), month_end: None };
    let mut founding = Founding { schedule: Some(schedule), ..Founding::default() };
    founding.limits.max_books_a_run = u32::MAX;
    let cooperative = Cooperative::start(&founding).await;
    let client = &cooperative.client;

    // Firm 3 is enrolled and never comes. Nobody may wait for it.
    let triangle = [Row::new(0, 1, 50), Row::new(1, 2, 60), Row::new(2, 0, 70)];
    let economy = Economy::numbered([&triangle[..], &[Row::new(0, 3, 9), Row::new(3, 0, 9)]].concat());
    let books = Books::of(&economy);
    let mut simulated = SimulatedFirms::everyone(&books);
    cooperative
        .cluster
        .operators()
        .enrol(client, &simulated.members(client.charter()).unwrap())
        .await
        .unwrap();
    simulated.firms = vec![0, 1, 2];
    simulated
        .send(client, |visit| assert_eq!(visit.outcome.unwrap().admission.run, RunId::FIRST))
        .await
        .unwrap();

    // Firm 0 sends book after book, right across the cutoff.
    simulated.firms = vec![0];
    let mut last_in_time = None;
    loop {
        simulated.version.sequence += 1;
        let mut admission = None;
        simulated.send(client, |visit| admission = Some(visit.outcome.unwrap().admission)).await.unwrap();
        match admission.unwrap() {
            admission if admission.run == RunId::FIRST => last_in_time = Some(admission.book),
            admission => break assert_eq!(admission.run, RunId(2)),
        }
        assert!(Timestamp::now() < cutoff + PATIENCE, "the run never closed");
        let left = Timestamp::now().duration_until(cutoff - Duration::from_secs(2));
        tokio::time::sleep(left.try_into().unwrap_or_default()).await;
    }
    assert!(Timestamp::now() >= cutoff, "the run closed early");

    cooperative.until_published(RunId::FIRST).await;
    let statement = client.statement(&simulated.owner(0), RunId::FIRST).await.unwrap().unwrap();
    assert_eq!(Some(statement.slice.book), last_in_time);
    assert_eq!(statement.certificate.message.certified, Some(true));
    simulated.firms = vec![0, 1, 2, 3];
    let expected = [Some(vec![50, 50, 0, 0]), Some(vec![50, 50]), Some(vec![50, 50]), None];
    let fetch = simulated.fetch(client, RunId::FIRST, |visit| {
        assert_eq!(visit.outcome.unwrap().map(|told| told.setoffs), expected[visit.firm]);
    });
    fetch.await.unwrap();
}

/// Operators cannot move the cutoff to yesterday's. They move it to tomorrow's and back to tonight's, which is a second
/// before midnight, and three servers are down until then, so the run closes on the next day.
#[tokio::test(flavor = "multi_thread")]
async fn a_statement_bears_the_date_of_the_cutoff_that_five_operators_set() {
    const DAY: Duration = Duration::from_secs(24 * 3600);
    let cutoff = Timestamp::from_second((Timestamp::now() + 2 * LEAD).as_second()).unwrap();
    let midnight = (cutoff + Duration::from_secs(1)).to_zoned(jiff::tz::TimeZone::UTC);
    let zone = format!("ZZZ{}", midnight.time());
    let local = cutoff.to_zoned(jiff::tz::TimeZone::posix(&zone).unwrap());
    let nightly = Some(CutoffRule { cutoff: local.time(), mode: ScheduleMode::Fixed });
    let schedule = Schedule { time_zone: zone.clone(), nightly, month_end: None };
    let cooperative = Cooperative::start(&Founding { schedule: Some(schedule), ..Founding::default() }).await;
    let run = |words: &str| gridlock(cooperative.dir.path(), words);
    let keys: String = (1..=5).map(|i| format!(" --key server-{i}/identity.key")).collect();

    let made = json(&run("--json firm init --dir A --id A --charter charter.toml"));
    run(&format!(
        "charter enrol --charter charter.toml --id A --firm-key {}{keys}",
        made["key"].as_str().unwrap()
    ));
    let rows = "side,counterparty,number,amount\npayable,b,1,100.00";
    std::fs::write(cooperative.dir.path().join("open.csv"), rows).unwrap();
    run("firm send --dir A open.csv");

    let move_to = |at: Timestamp| {
        format!(
            "charter reschedule --charter charter.toml --after {} --out set.json{keys}",
            at - Duration::from_secs(1)
        )
    };
    let refusal = command(cooperative.dir.path(), &move_to(cutoff - DAY)).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("still to come"), "a cutoff in the past was granted");
    run(&move_to(cutoff + DAY));
    run(&move_to(cutoff));
    let away = &ServerId::ALL[4..];
    cooperative.cluster.kill(away);
    tokio::time::sleep(Timestamp::now().duration_until(midnight.timestamp()).try_into().unwrap_or_default())
        .await;
    away.iter().for_each(|&server| cooperative.cluster.start(server).unwrap());
    cooperative.until_published(RunId::FIRST).await;
    let date = || json(&run("--json firm statement --dir A --run 1"))["date"].clone();
    assert_eq!(date(), local.date().to_string());
    for path in files_under(&cooperative.dir.path().join("A")) {
        std::fs::File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    assert_eq!(date(), local.date().to_string());

    run("charter sign set.json --charter charter.toml");
    let next = cutoff + DAY;
    let status = cooperative.client.status(ServerId::ALL[0], PATIENCE).await.unwrap();
    assert!(status.open_run <= Some(RunId(2)), "the proposal was replayed");
    assert!(status.open_run < Some(RunId(2)) || status.next_cutoff.unwrap().at == next);

    // Editing the charter is no way to move a cutoff.
    let server = cooperative.server_dir(ServerId::ALL[0]);
    cooperative.until_all_seven_serve().await;
    while !server.data_path().join("charter-id").exists() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    cooperative.cluster.kill(&ServerId::ALL[..1]);
    let edited = std::fs::read_to_string(server.charter_path()).unwrap().replace(&zone, "UTC");
    std::fs::write(server.charter_path(), edited).unwrap();
    let refusal = command(cooperative.dir.path(), "server run --dir server-1").output().unwrap().stderr;
    let expected = format!("belongs to the charter {}", cooperative.client.charter().id());
    assert!(String::from_utf8_lossy(&refusal).contains(&expected));
}
