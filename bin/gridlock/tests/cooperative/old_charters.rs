//! A charter that has not been confirmed for long is not trusted.

use std::fs;
use std::time::{Duration, Instant, SystemTime};

use gridlock_protocol::Limits;

use crate::firm::Workdir;

#[test]
fn an_operators_command_refuses_a_charter_that_has_lain_for_a_year() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    fs::copy(dir.path().join("coop/charter.toml"), dir.path().join("old.toml")).unwrap();
    workdir.run("charter update --charter old.toml").unwrap();
    let age = |days: u64| {
        let file = fs::File::options().write(true).open(dir.path().join("old.toml")).unwrap();
        file.set_modified(SystemTime::now() - Duration::from_secs(days * 86_400)).unwrap();
    };
    age(365);
    for command in ["charter update", "status", "firm verify-notice notice.txt"] {
        let outcome = workdir.run(&format!("{command} --charter old.toml"));
        assert!(outcome.unwrap_err().contains("over 300 days old"), "{command}");
    }
    workdir.run("charter show --charter old.toml").unwrap();
    fs::write(dir.path().join("A/confirmed.json"), r#"{"version": 1, "contents": 0}"#).unwrap();
    assert_eq!(workdir.error_of("firm verify-notice notice.txt --dir A"), "charter_too_old");

    // A copy that is in use stays young, once five servers answer in time.
    let date = || fs::metadata(dir.path().join("old.toml")).unwrap().modified().unwrap();
    for command in ["charter update", "status", "report"] {
        age(299);
        let (old, began) = (date(), Instant::now());
        while date() == old {
            assert!(began.elapsed() < crate::PATIENCE, "{command}");
            workdir.run(&format!("{command} --charter old.toml")).ok();
        }
    }
}
