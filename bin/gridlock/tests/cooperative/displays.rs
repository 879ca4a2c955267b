//! What operators, managers and firms are shown is so.

use gridlock_protocol::{CutoffRule, Limits, ScheduleMode, ServerId};
use jiff::{SignedDuration, Timestamp, civil::Date, tz::TimeZone};

use crate::amendments::Logs;
use crate::firm::{CHARTER, Workdir};
use crate::{command, read};

impl Workdir<'_> {
    /// All that a command tells a person.
    fn text(&self, line: &str) -> String {
        let output = command(self.0, line).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }
}

#[test]
fn an_open_run_that_keeps_its_cutoff_and_its_mode_is_not_shown_with_the_amended_ones() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = Logs(workdir.found(Limits::default(), &["A"]));
    let rule = |hours, mode| {
        let at =
            Timestamp::from_second(Timestamp::now().as_second()).unwrap() + SignedDuration::from_hours(hours);
        Some(CutoffRule { cutoff: at.to_zoned(TimeZone::UTC).time(), mode })
    };
    workdir.amend(|terms| terms.schedule.nightly = rule(6, ScheduleMode::UntilOptimal));
    workdir.until(7, |status| status["next_cutoff"].is_object());
    assert!(!workdir.text("firm status --dir A").contains("keeps its mode"));
    workdir.amend(|terms| terms.schedule.nightly = rule(7, ScheduleMode::Fixed));

    let [status, charter] =
        ["firm status --dir A", "charter update --charter new.toml"].map(|it| workdir.text(it));
    let is_true = [
        status.contains(
            "Run 1 keeps its mode from before an amendment. It is one of those that are until-optimal",
        ),
        charter.contains("The open run may have another"),
    ];
    assert_eq!(is_true, [true; 2], "{status}{charter}");
}

/// At any time one of the two zones has another date than UTC.
#[test]
fn the_managers_page_has_the_statements_date_and_outlasts_five_disks() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits::default(), &["A", "B"]));
    workdir.send_a_circle();
    let is_early = Timestamp::now().as_second() % 86_400 < 11 * 3600;
    workdir.amend(|terms| terms.schedule.time_zone = if is_early { "LOC12" } else { "LOC-14" }.into());
    workdir.clear("A", 1);
    let date = workdir.run("firm statement --dir A --run 1").unwrap()["date"].take();
    let day = date.as_str().unwrap().parse::<Date>().unwrap().strftime("for run 1, on %-d %b").to_string();

    let mut has_the_night = Vec::new();
    for server in [None].into_iter().chain(ServerId::ALL[..5].iter().copied().map(Some)) {
        if let Some(server) = server {
            cluster.wipe(server).unwrap();
            cluster.start(server).unwrap();
        }
        workdir.until(7, |status| status["health"] == "Serving" && status["published"] == 1);
        workdir.run(&format!("report {CHARTER}")).unwrap();
        let page = read(dir.path(), "report.html");
        has_the_night.push((page.contains("for run 1, on"), page.contains(&day)));
    }
    assert_eq!(has_the_night, [(true, true); 6]);
}

#[test]
fn the_managers_page_is_headed_by_a_run_that_has_no_results() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits::default(), &["A", "B"]));
    let headline = || {
        workdir.text(&format!("report {CHARTER}"));
        let page = read(dir.path(), "report.html");
        page.split_once("class=trouble><h2>").map(|(_, rest)| rest[..rest.find('<').unwrap()].to_owned())
    };
    workdir.send_a_circle();
    workdir.clear("A", 1);
    workdir.until(7, |status| status["health"] == "Serving" && status["published"] == 1);
    assert_eq!(headline(), None);

    // With a file where its drafts should go, no server can store a checkpoint or a result.
    for server in ServerId::ALL {
        let drafts = cluster.server_dir(server).join("data/runs/drafts");
        std::fs::remove_dir_all(&drafts).and_then(|()| std::fs::write(drafts, "")).unwrap();
    }
    workdir.as_operators("close");
    workdir.as_operators("abandon --run 2");
    workdir.until(7, |status| status["abandoned"] == 2);
    assert_eq!(headline().unwrap(), "Run 2 was abandoned by the operators, and set nothing off.");

    workdir.as_operators("close");
    workdir.until(7, |status| status["open_run"] == 4);
    cluster.kill(&ServerId::ALL[..3]);
    assert_eq!(headline().unwrap(), "Run 3 is paused, with no results yet.");
    cluster.kill(&ServerId::ALL[3..5]);
    assert!(headline().unwrap().starts_with("Only "));
    assert!(!read(dir.path(), "report.html").contains("for run 1"));
}

#[test]
fn it_tells_of_missing_audits_and_waits_for_only_one() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits::default(), &["A", "B"]));
    let auditor = workdir.run("charter auditor-key --out auditor.key").unwrap()["key"].take();
    workdir.amend(|terms| terms.auditor = serde_json::from_value(auditor).unwrap());
    workdir.send_a_circle();
    (1..=2).for_each(|run| _ = workdir.clear("A", run));
    workdir.until(7, |status| status["health"] == "Serving" && status["published"] == 2);
    cluster.kill(&ServerId::ALL[3..]);
    for &server in &ServerId::ALL[..3] {
        // The server may be writing there, so the folder goes in one step.
        let data = cluster.server_dir(server);
        std::fs::rename(data.join("data/runs"), data.join("lost")).unwrap();
    }
    let words = format!("report {CHARTER} --auditor-key auditor.key");
    let mut report = std::process::Command::new(crate::BINARY);
    let told = report.args(words.split(' ')).current_dir(&dir).output().unwrap().stderr;
    assert_eq!(String::from_utf8(told).unwrap().matches("There is no audit").count(), 1);
    assert!(read(dir.path(), "report.html").contains("their values are missing: 1, 2."));
}

#[test]
fn so_do_the_minutes_of_its_nights() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send_a_circle();
    workdir.clear("A", 1);
    for &server in &ServerId::ALL[..5] {
        workdir.until(7, |status| status["health"] == "Serving" && status["published"] == 1);
        cluster.wipe(server).unwrap();
        cluster.start(server).unwrap();
    }
    workdir.until(7, |status| status["health"] == "Serving" && status["published"] == 1);
    workdir.run(&format!("report {CHARTER}")).unwrap();
    assert!(!read(dir.path(), "report.html").contains("– min"), "a night's minutes go with the disks");
}

#[test]
fn a_longer_retention_makes_no_erased_audit_missing() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) =
        &Logs(workdir.found(Limits { statement_retention_runs: 1, ..Limits::default() }, &["A", "B"]));
    let auditor = workdir.run("charter auditor-key --out auditor.key").unwrap()["key"].take();
    workdir.amend(|terms| terms.auditor = serde_json::from_value(auditor).unwrap());
    workdir.send_a_circle();
    (1..=2).for_each(|run| _ = workdir.clear("A", run));
    workdir.until(7, |status| status["health"] == "Serving" && status["published"] == 2);
    workdir.amend(|terms| terms.limits.statement_retention_runs = 35);
    let report = workdir.run(&format!("report {CHARTER} --auditor-key auditor.key")).unwrap();
    assert!(!report["trouble"].to_string().contains("audit"), "{report}");

    // A new auditor is told of one that is missing.
    let auditor = workdir.run("charter auditor-key --out new.key").unwrap()["key"].take();
    workdir.amend(|terms| terms.auditor = serde_json::from_value(auditor).unwrap());
    workdir.run(&format!("charter update {CHARTER}")).unwrap();
    cluster.kill(&ServerId::ALL[3..]);
    for &server in &ServerId::ALL[..3] {
        // In one step, since the server may be writing there.
        let folder = cluster.server_dir(server);
        std::fs::rename(folder.join("data/runs"), folder.join("lost-runs")).unwrap();
    }
    workdir.run(&format!("report {CHARTER} --auditor-key new.key")).unwrap();
    assert!(read(dir.path(), "report.html").contains("their values are missing: 2."));
}

/// The book is within `max_book_slots`, and its firm has only a share.
#[test]
fn a_book_for_which_no_room_is_spare_counts_for_the_alert() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let limits = Limits { max_run_slots: 400, usual_slots_a_side: 4, ..Limits::default() };
    let Logs(cluster) = &Logs(workdir.found(limits, &["A"]));
    let key = workdir.run(&format!("firm init --dir B --id B {CHARTER}")).unwrap()["key"].take();
    workdir.as_operators(&format!("enrol --id B --firm-key {} --max-slots 100", key.as_str().unwrap()));
    let (server, address) = (ServerId::ALL[0], gridlock_cluster::free_address().unwrap());
    cluster.kill(&[server]);
    std::fs::write(cluster.server_dir(server).join("server.toml"), format!("monitor = \"{address}\""))
        .unwrap();
    cluster.start(server).unwrap();
    workdir.until(7, |status| status["health"] == "Serving");

    let rows: String = (0..500).map(|number| format!("payable,c,{number},1.00\n")).collect();
    let has_counted = |reason| {
        let (metrics, series) = (crate::get(address, "/metrics"), format!("{{reason=\"{reason}\"}} "));
        metrics.lines().any(|line| line.contains(&series) && !line.ends_with(" 0"))
    };
    // A client may stop at three refusals, before this server has been asked.
    let refuse = |firm, is_counted: &dyn Fn() -> bool| {
        let send = |_: &_| assert!(workdir.send(firm, &rows, "").unwrap_err().contains("quota"));
        assert!((0..20).inspect(send).any(|_| is_counted()), "{firm}");
    };
    refuse("B", &|| has_counted("quota"));
    assert!(!has_counted("run_full"));
    refuse("A", &|| has_counted("run_full"));
    let status = workdir.run(&format!("status {CHARTER}")).unwrap();
    assert!(
        status["summary"].to_string().contains("can begin with 275 slots at most"),
        "{}",
        status["summary"]
    );
}

/// Everybody else would keep the wrong address.
#[test]
fn a_signer_is_shown_that_an_amendment_lacks_a_correction_in_its_copy() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = Logs(workdir.found(Limits::default(), &[]));
    workdir.amend(|terms| terms.limits.max_books_a_run = 98);
    let own = dir.path().join("own.toml");
    std::fs::copy(dir.path().join("new.toml"), &own).unwrap();
    gridlock_cluster::edit_charter(&own, |terms| terms.operators[2].run_address = "127.0.0.1:9".into())
        .unwrap();
    workdir.edit_a_copy(|terms| terms.limits.max_books_a_run = 99);
    workdir.run(&format!("charter amend {CHARTER} --to new.toml --out proposal.json")).unwrap();
    let shown = workdir.text("charter sign proposal.json --charter own.toml");
    assert!(
        shown.contains("operator.3.run_address: stays")
            && shown.contains("but for \"127.0.0.1:9\" in your copy"),
        "{shown}"
    );
}

#[test]
fn status_keeps_a_charters_names_to_one_line() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = Logs(workdir.found(Limits::default(), &["A"]));
    let charter = read(dir.path(), "coop/charter.toml").replace("\nname = \"", "\nname = \"\\u001b[8m");
    std::fs::write(dir.path().join("renamed.toml"), charter).unwrap();
    let text = workdir.text("status --charter renamed.toml");
    assert!(text.contains("[8m") && !text.contains('\x1b'), "{text}");
}
