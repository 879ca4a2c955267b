//! A run that nobody closes: the servers' own clocks reach the charter's cutoff.

use std::time::Duration;

use gridlock_charter::{CutoffRule, RunId, Schedule, ScheduleMode};
use gridlock_testbed::cluster::Founding;
use gridlock_testbed::{Books, Crowd, Economy, Row};
use jiff::Timestamp;

use crate::{Cooperative, PATIENCE};

const TIME_ZONE: &str = "Asia/Kathmandu";
/// Time to start seven servers and save four books, on a slow machine that runs other tests too.
const LEAD: Duration = Duration::from_secs(40);

#[tokio::test(flavor = "multi_thread")]
async fn the_run_closes_at_the_cutoff_with_exactly_the_books_whose_receipts_say_so() {
    let cutoff = Timestamp::from_second((Timestamp::now() + LEAD).as_second()).unwrap();
    let rule =
        CutoffRule { cutoff: cutoff.in_tz(TIME_ZONE).unwrap().time(), mode: ScheduleMode::UntilOptimal };
    let schedule = Schedule { time_zone: TIME_ZONE.into(), nightly: Some(rule), month_end: None };
    let mut founding = Founding { schedule: Some(schedule), ..Founding::default() };
    founding.limits.max_books_a_run = u32::MAX;
    let cooperative = Cooperative::start(&founding).await;
    let client = &cooperative.client;

    // Firm 3 is enrolled and never comes. Nobody may wait for it.
    let triangle = [Row::new(0, 1, 50), Row::new(1, 2, 60), Row::new(2, 0, 70)];
    let economy = Economy::numbered([&triangle[..], &[Row::new(0, 3, 9), Row::new(3, 0, 9)]].concat());
    let books = Books::of(&economy);
    let mut crowd = Crowd::everyone(&books);
    cooperative.cluster.operators().enrol(client, &crowd.members(client.charter()).unwrap()).await.unwrap();
    crowd.firms = vec![0, 1, 2];
    crowd.send(client, |visit| assert_eq!(visit.outcome.unwrap().admission.run, RunId::FIRST)).await.unwrap();

    // Firm 0 sends book after book, right across the cutoff.
    crowd.firms = vec![0];
    let mut last_in_time = None;
    loop {
        crowd.edition.sequence += 1;
        let mut admission = None;
        crowd.send(client, |visit| admission = Some(visit.outcome.unwrap().admission)).await.unwrap();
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
    let statement = client.statement(&crowd.owner(0), RunId::FIRST).await.unwrap().unwrap();
    assert_eq!(Some(statement.slice.book), last_in_time);
    assert_eq!(statement.certificate.message.certified, Some(true));
    crowd.firms = vec![0, 1, 2, 3];
    let expected = [Some(vec![50, 50, 0, 0]), Some(vec![50, 50]), Some(vec![50, 50]), None];
    let fetch = crowd.fetch(client, RunId::FIRST, |visit| {
        assert_eq!(visit.outcome.unwrap().map(|told| told.setoffs), expected[visit.firm]);
    });
    fetch.await.unwrap();
}
