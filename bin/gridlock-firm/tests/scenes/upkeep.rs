//! A folder over a long life: its size, and files in it that cannot be read.

use std::{fs, path::PathBuf};

use jiff::SignedDuration;

use crate::desk::{Desk, short_memory};

fn files_under(folder: PathBuf) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(path) } else { vec![path] }).collect()
}

fn count(desk: &Desk, folder: &str) -> usize {
    files_under(desk.folder().join(folder)).len()
}

#[test]
fn sendings_that_were_in_no_run_leave_nothing_behind() {
    let a = Desk::new();
    let files_after = |sendings: std::ops::Range<u32>| {
        sendings.for_each(|number| drop(a.send(&format!("{number}=1"))));
        count(&a, "")
    };
    assert_eq!(files_after(0..30), files_after(30..90));
    assert_eq!([count(&a, "books"), count(&a, "receipts"), count(&a, "queue")], [1, 20, 0]);
    a.run("verify");
}

#[test]
fn each_statement_keeps_its_book_and_receipts_and_no_sending_opens_them() {
    let a = Desk::new();
    for night in 0..30 {
        a.send(&format!("old{night}=1"));
        a.send(&format!("{night}=1"));
        a.quiet_nights(1);
    }
    a.send("1=1");
    assert_eq!(count(&a, "books"), 31);
    let header = a.cooperative.newest_book("A").unwrap();
    let largest = files_under(a.folder().join("books")).iter().map(|it| it.metadata().unwrap().len()).max();
    assert!(largest < Some(header.backup_bytes / 2), "a backup's padding is not kept: {largest:?}");
    assert_eq!(a.run("verify")["statements"].as_array().unwrap().len(), 30);
    assert_eq!(a.run("receipts").as_array().unwrap()[0]["sequence"], 2);
    assert_eq!(a.run("statement --offline --run 1")["invoices"][0]["number"], "0");

    let newest = a.run("send")["saved"]["book"].as_str().unwrap().to_owned();
    let old = files_under(a.folder().join("books"))
        .into_iter()
        .filter(|it| !it.to_str().unwrap().contains(&newest));
    old.for_each(|path| fs::write(path, "").unwrap());
    a.send("new=2");
    assert_eq!(a.offer(), "new=2");
}

#[test]
fn a_file_that_is_damaged_or_of_a_later_version_is_an_error_and_is_left_as_it_is() {
    let a = Desk::new();
    a.run("contact Mill B");
    a.export("open.csv", "1=100 >2=30");
    a.run("watch --once open.csv --notify true");
    a.night("1=30 >2=30");
    a.run("watch --once open.csv --notify true");
    for name in [
        "firm.json",
        "coverage.json",
        "confirmed.json",
        "import.json",
        "watch.json",
        "to-notify.json",
        "admitted",
        "queue",
    ] {
        a.run("send");
        a.run("padding --at-least 8");
        let mut path = a.folder().join(name);
        if path.is_dir() {
            path = files_under(path).pop().unwrap();
        }
        let whole = fs::read(&path).unwrap();
        let later = match serde_json::from_slice::<serde_json::Value>(&whole) {
            Ok(_) => br#"{"version": 9, "contents": ["unheard of"]}"#.to_vec(),
            Err(_) => [&[9], &whole[1..]].concat(),
        };
        for (bytes, words) in [(whole[..whole.len() / 2].to_vec(), ""), (later, "release")] {
            fs::write(&path, &bytes).unwrap();
            a.export("open.csv", "1=100 >2=30");
            let printed = a.type_in(&["watch", "--once", "open.csv"], false);
            let name = path.file_name().unwrap().to_str().unwrap();
            assert!(
                !printed.is_success && printed.err.contains(name) && printed.err.contains(words),
                "{name}: {}",
                printed.err
            );
            assert_eq!(fs::read(&path).unwrap(), bytes, "{name}");
        }
        fs::write(&path, whole).unwrap();
    }
}

#[test]
fn watch_leaves_room_for_a_withdrawal() {
    watch_a_hundred_exports(&Desk::under_version(2), 65);
    watch_a_hundred_exports(&Desk::new(), 70);
}

fn watch_a_hundred_exports(a: &Desk, sent_hourly: usize) {
    let watch = |cents: u64| {
        a.watch_export(&format!("1={} 2=2", 200 - cents));
        a.offered("1") == 200 - cents
    };
    assert_eq!((1..=30).filter(|&cents| watch(cents)).count(), 25);
    let hourly = |&cents: &u64| {
        a.cooperative.pass(SignedDuration::from_hours(1));
        watch(cents)
    };
    assert_eq!((31..=100).filter(hourly).count(), sent_hourly);
    a.withdraw("2");
    assert_eq!(a.offer(), "1=100");
}

#[test]
fn a_firm_whose_quota_is_cut_can_still_withdraw_everything() {
    let a = Desk::new();
    let rows = Vec::from_iter((0..400).map(|number| format!("{number}=1"))).join(" ");
    a.send(&rows);
    a.cooperative.set_quota("A", 32);
    assert_eq!(a.run("withdraw --all")["withdrawn"], 400);
    a.cooperative.set_quota("A", 2000);
    a.send(&rows);
    assert_eq!(a.offer(), "");
}

#[test]
fn a_clock_that_was_ahead_shuts_out_no_export_for_good() {
    let a = Desk::new();
    a.send("1=1");
    a.cooperative.pass(SignedDuration::from_hours(5));
    a.send("1=1 2=2");
    a.cooperative.pass(SignedDuration::from_hours(-5));
    a.export("open.csv", "2=2");
    assert_eq!(a.error_of("send open.csv"), "old_files");
    a.run("send open.csv --as-stated");
    a.send("2=1");
    assert_eq!(a.offer(), "2=1");
}

#[test]
fn old_statements_can_be_taken_away_and_their_setoffs_still_count() {
    let a = Desk::with(short_memory());
    for night in 1..=40 {
        a.send(&format!("1=100 >2=100 C/{night}=1"));
        a.night("1=1 >2=1");
    }
    a.run("status");
    (1..=30).for_each(|run| fs::remove_file(a.folder().join(format!("statements/{run}.statement"))).unwrap());
    a.send("1=100 >2=100");
    assert_eq!(a.offer(), "1=60 >2=60");
    assert_eq!([count(&a, "statements"), count(&a, "books")], [10, 11]);
    assert_eq!(a.run("verify")["statements"][0], 31);
    assert_eq!(a.error_of("statement --offline --run 30"), "no_statement");
}

#[test]
#[should_panic(expected = "known bug: a folder keeps every statement and its book")]
fn a_folder_stops_growing_with_the_runs() {
    let a = Desk::with(short_memory());
    let files_after = |nights: u32| {
        for _ in 0..nights {
            a.send("1=1");
            a.quiet_nights(1);
        }
        count(&a, "")
    };
    assert_eq!(files_after(40), files_after(5), "known bug: a folder keeps every statement and its book");
}
