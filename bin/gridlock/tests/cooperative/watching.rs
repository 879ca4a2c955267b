//! What a firm is told with nobody at the keyboard, against seven real servers.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use gridlock_cluster::Cluster;
use gridlock_protocol::{Limits, ServerId};
use gridlock_server::ServerDir;
use serde_json::{Value, json};

use crate::firm::Workdir;
use crate::{PATIENCE, command, read};

#[test]
fn a_notifying_command_that_hangs_or_fails_stops_no_round_and_loses_no_text() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let export = |amount| {
        fs::write(
            dir.path().join("new.csv"),
            format!("side,counterparty,number,amount\npayable,b,1,{amount}"),
        )
        .unwrap();
        fs::rename(dir.path().join("new.csv"), dir.path().join("open.csv")).unwrap();
    };
    export("ten");
    let hangs = "while kill -0 $PPID; do sleep 1; done";
    let mut watch = command(dir.path(), "--json firm watch --dir A open.csv --every 1 --notify");
    let mut watch = watch.arg(hangs).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let (lines, (sender, events)) =
        (BufReader::new(watch.stdout.take().unwrap()).lines(), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        lines.map_while(Result::ok).try_for_each(|line| sender.send(crate::json(&line)))
    });
    let mut events = std::iter::from_fn(|| events.recv_timeout(PATIENCE / 5).ok());
    let has_a_problem = events.any(|event| event["error"]["code"] == "findings");
    export("10.00");
    let has_saved = events.any(|event| event["event"] == "saved");
    watch.kill().unwrap();
    watch.wait().unwrap();
    assert!(has_a_problem && has_saved);

    assert_eq!(workdir.error_of("firm watch --once --dir A --notify false"), "notify_failed");
    for _ in 0..2 {
        let mut watch = command(dir.path(), "firm watch --once --dir A --notify");
        assert!(watch.arg("cat >>told").status().unwrap().success());
    }
    assert_eq!(read(dir.path(), "told").matches("your files were not sent").count(), 1);
}

#[test]
fn a_watch_that_is_held_up_undoes_nothing_that_other_commands_have_confirmed() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.send("A", "payable,b,1,1.00\npayable,b,2,2.00", "").unwrap();
    let commands = [
        "firm withdraw --dir A --counterparty b --number 1",
        "firm pay-day --dir A --counterparty b --number 2 2100-01-01",
        "firm watch --once --dir A --notify true",
    ];
    workdir.while_listing("A", "firm watch --once --dir A open.csv --notify true", || {
        let printed = commands.map(|line| command(dir.path(), line).output().unwrap().stderr);
        let are_refused = printed.map(|it| String::from_utf8_lossy(&it).contains("another program is using"));
        assert_eq!(are_refused, [true; 3]);
    });
    assert_eq!(workdir.run(commands[0]).unwrap()["withdrawn"], 1);
}

fn abandon_run_1(workdir: &Workdir, cluster: &Cluster) {
    abandon_run_1_after(workdir, cluster, || ());
}

fn abandon_run_1_after(workdir: &Workdir, cluster: &Cluster, while_closed: impl FnOnce()) {
    // With a file where its drafts should go, no server can finish the run.
    workdir.until(7, |status| status["health"] == "Serving");
    let drafts = ServerId::ALL
        .map(|server| ServerDir::new(cluster.server_dir(server)).data_path().join("runs/drafts"));
    drafts.iter().for_each(|path| fs::remove_dir(path).and_then(|()| fs::write(path, "")).unwrap());
    workdir.as_operators("close --run 1");
    while_closed();
    workdir.as_operators("abandon --run 1");
    workdir.until(7, |status| status["abandoned"] == 1);
    drafts.iter().for_each(|path| fs::remove_file(path).and_then(|()| fs::create_dir(path)).unwrap());
}

#[test]
fn a_sending_of_files_neither_undoes_another_command_nor_is_undone_by_watch() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let are_refused = |lines: &[&str]| {
        for line in lines {
            assert!(workdir.run(line).is_err_and(|it| it.contains("another program is using")), "{line}");
        }
    };
    export(&workdir, "open.csv", "payable,b,1,1.00\npayable,b,2,2.00");
    export(&workdir, "later.csv", "payable,b,2,2.00");
    workdir.while_listing("A", "firm watch --once --dir A open.csv", || {
        are_refused(&[
            "firm send --dir A later.csv",
            "firm send --dir A --add later.csv",
            "firm recover --dir A",
        ]);
    });
    workdir.while_listing("A", "firm send --dir A open.csv", || {
        are_refused(&["firm withdraw --dir A --counterparty b --number 1"]);
    });
}

#[test]
fn watch_does_not_undo_a_book_that_is_taken_over_while_it_reads_its_files() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.send("A", "payable,b,1,9.00", "").unwrap();
    workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {}", crate::firm::CHARTER)).unwrap();
    workdir.run("firm recover --dir laptop").unwrap();
    export(&workdir, "watched.csv", "payable,b,1,9.00");

    // It is held up by its settings, which are a pipe.
    workdir.run("firm contact --dir A Mill M").unwrap();
    let (path, settings) = (dir.path().join("A/import.json"), read(dir.path(), "A/import.json"));
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let mut watch = command(dir.path(), "firm watch --once --dir A watched.csv").spawn().unwrap();
    let (name, (opened, pipe)) = (path.clone(), std::sync::mpsc::channel());
    std::thread::spawn(move || opened.send(fs::File::create(name).unwrap()));
    let mut pipe = pipe.recv_timeout(PATIENCE).unwrap();
    fs::remove_file(path).unwrap();
    workdir.send("laptop", "payable,b,1,4.00", "").unwrap();
    workdir.run("firm recover --dir A").unwrap();
    std::io::Write::write_all(&mut pipe, settings.as_bytes()).unwrap();
    drop(pipe);
    watch.wait().unwrap();
    let firm = gridlock_client::Firm::open(&dir.path().join("A")).unwrap();
    assert_eq!(firm.saved_invoices().unwrap().unwrap()[0].amount_cents, 400);
}

#[test]
fn a_firm_is_told_once_that_its_run_was_abandoned_its_book_has_expired_or_it_is_suspended() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits { book_expiry_runs: 1, ..Limits::default() }, &["A"]);
    let standing = || workdir.run("firm status --dir A").unwrap()["standing"].take();
    let told =
        || -> Vec<Value> { workdir.watch("A", "").iter().map(|it| it["error"]["code"].clone()).collect() };
    assert_eq!(workdir.send("A", "payable,b,1,1.00", "").unwrap()["is_suspended"], false);

    abandon_run_1(&workdir, &cluster);
    assert_eq!((&standing()["abandoned"], &standing()["has_expired"]), (&json!([1]), &json!(false)));
    assert_eq!(workdir.error_of("firm statement --dir A --run 1"), "abandoned");
    assert_eq!(told(), ["abandoned"]);

    workdir.clear("A", 2);
    workdir.until(7, |status| status["published"] == 2);
    assert_eq!(standing()["has_expired"], true);
    assert!(!crate::gridlock(dir.path(), "firm status --dir A").contains("hold your book"));
    assert_eq!(told(), ["book_expired"]);
    assert!(told().is_empty());

    workdir.as_operators("suspend --id A");
    while standing()["is_suspended"] == false {}
    assert_eq!(workdir.run("firm send --dir A").unwrap()["is_suspended"], true);
    assert_eq!(told(), ["suspended"]);
}

#[test]
fn withdrawing_one_invoice_of_an_expired_book_brings_no_other_back() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits { book_expiry_runs: 1, ..Limits::default() }, &["A"]);
    let has_expired = || workdir.run("firm status --dir A").unwrap()["standing"]["has_expired"] == true;
    workdir.send("A", "payable,b,1,1.00\npayable,b,2,2.00", "").unwrap();
    workdir.clear("A", 1);
    workdir.until(7, |status| status["published"] == 1);
    assert!(has_expired());
    workdir.run("firm withdraw --dir A --counterparty b --number 1").ok();
    assert!(has_expired());
    for edit in ["pay-day --counterparty b 2099-01-01", "choose --drop-out-days 3", "send --add open.csv"] {
        workdir.run(&format!("firm {edit} --dir A")).unwrap_err();
        assert!(has_expired(), "{edit}");
    }
    workdir.run("firm send --dir A").unwrap();
    assert!(!has_expired());
}

#[test]
fn status_does_not_advise_sending_an_expired_list_again_after_an_edit() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits { book_expiry_runs: 1, ..Limits::default() }, &["A"]);
    workdir.send("A", "payable,b,1,1.00\npayable,b,2,2.00", "").unwrap();
    workdir.clear("A", 1);
    workdir.until(7, |status| status["published"] == 1);
    workdir.run("firm withdraw --dir A --counterparty b --number 1").unwrap_err();
    let status = crate::gridlock(dir.path(), "firm status --dir A");
    assert!(status.contains("NOT saved") && !status.contains("earlier book"), "{status}");
}

#[test]
fn a_repeated_withdrawal_does_not_advise_sending_an_expired_list_again() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits { book_expiry_runs: 1, ..Limits::default() }, &["A"]);
    workdir.send("A", "payable,b,1,1.00\npayable,b,2,2.00", "").unwrap();
    workdir.clear("A", 1);
    workdir.until(7, |status| status["published"] == 1);
    for _ in 0..2 {
        let error = workdir.run("firm withdraw --dir A --counterparty b --number 1").unwrap_err();
        assert!(
            !error.contains(" send`") && (error.contains("expired") || error.contains(" status`")),
            "{error}"
        );
    }
}

#[test]
fn the_page_does_not_offer_to_send_an_expired_list_again_after_an_edit() {
    use gridlock_firm::page::{Call, Program};

    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits { book_expiry_runs: 1, ..Limits::default() }, &["A"]);
    workdir.send("A", "payable,b,1,1.00\npayable,b,2,2.00", "").unwrap();
    workdir.clear("A", 1);
    workdir.until(7, |status| status["published"] == 1);
    workdir.run("firm withdraw --dir A --counterparty b --number 1").unwrap_err();
    let (runtime, page) =
        (tokio::runtime::Runtime::new().unwrap(), Program::open(dir.path().join("A")).unwrap());
    let call = |method, path| {
        runtime.block_on(page.answer(Call { method, path, name: String::new(), body: Vec::new() })).unwrap()
    };
    let once = |path, is_ready: fn(&Value) -> bool| {
        let pause = |_: &_| std::thread::sleep(std::time::Duration::from_millis(100));
        (0..1200).inspect(pause).map(|_| call("GET", path)).find(is_ready).unwrap()
    };
    assert_eq!(once("overview", |it| it["book"]["has_expired"] == true)["is_unsaved"], false);

    // The offer may still be on the screen from before.
    call("POST", "send-again");
    let outcome = once("progress", |it| !it["outcome"].is_null())["outcome"].take();
    assert!(outcome["failed"].as_str().is_some_and(|it| it.contains("expired")), "{outcome}");
}

#[test]
fn one_new_file_brings_back_no_expired_invoice_of_an_old_one() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits { book_expiry_runs: 1, ..Limits::default() }, &["A"]);
    let export = |name, row| export(&workdir, name, row);
    export("old.csv", "payable,b,1,1.00");
    workdir.watch("A", "old.csv");
    workdir.clear("A", 1);
    workdir.until(7, |status| status["published"] == 1);
    assert_eq!(workdir.run("firm status --dir A").unwrap()["standing"]["has_expired"], true);
    export("new.csv", "payable,b,2,2.00");
    workdir.watch("A", "old.csv new.csv");
    let firm = gridlock_client::Firm::open(&dir.path().join("A")).unwrap();
    let is_back = firm.saved_invoices().unwrap().unwrap().iter().any(|invoice| invoice.number == "1");
    assert!(!is_back, "watch revives an expired list");

    // Nor does the next new file bring it back, but its own does.
    export("new.csv", "payable,b,3,3.00");
    assert_eq!(workdir.watch("A", "old.csv new.csv")[0]["left_out"].as_array().unwrap().len(), 1);
    assert_eq!(saved_numbers(&workdir, "A"), ["3"]);
    export("old.csv", "payable,b,1,1.00");
    workdir.watch("A", "old.csv new.csv");
    assert_eq!(saved_numbers(&workdir, "A"), ["1", "3"]);
}

/// With so few books for a run, the second sending only repeats the first book.
#[test]
fn files_whose_sending_repeated_a_book_expire_with_it() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let limits = Limits { book_expiry_runs: 1, max_books_a_run: 4, ..Limits::default() };
    let _cluster = workdir.found(limits, &["A"]);
    let saved = [(); 2].map(|()| workdir.send("A", "payable,b,1,1.00", "").unwrap()["saved"]["book"].take());
    assert!(saved[0].is_string() && saved[0] == saved[1], "{saved:?}");
    workdir.clear("A", 1);
    workdir.until(7, |status| status["published"] == 1);
    export(&workdir, "new.csv", "payable,b,2,2.00");
    workdir.watch("A", "open.csv new.csv");
    assert_eq!(saved_numbers(&workdir, "A"), ["2"]);
}

/// A kill just after the save leaves the note of what is unsent. Here a failed sending writes it, and it is put back.
#[test]
#[should_panic(expected = "known bug: a kill after a repeated book revives its invoices")]
fn so_do_they_if_that_sending_is_killed_after_its_save() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let limits = Limits { book_expiry_runs: 1, max_books_a_run: 4, max_book_slots: 64, ..Limits::default() };
    let _cluster = workdir.found(limits, &["A"]);
    let send = || workdir.send("A", "payable,b,1,1.00", "").unwrap()["saved"]["book"].take();
    let many = String::from_iter((1..100).map(|it| format!("payable,b,{it},1.00\n")));
    workdir.send("A", &many, "").unwrap_err();
    let firm = gridlock_client::Firm::open(&dir.path().join("A")).unwrap();
    let mut note: Value = serde_json::from_slice(&firm.read_file("unsent.json").unwrap().unwrap()).unwrap();
    assert_eq!(send(), send());
    note["after"] = firm.last_admitted_sequence().unwrap().into();
    firm.write_file("unsent.json", note.to_string().as_bytes()).unwrap();
    workdir.clear("A", 1);
    workdir.until(7, |status| status["published"] == 1);
    export(&workdir, "new.csv", "payable,b,2,2.00");
    workdir.watch("A", "open.csv new.csv");
    let saved = saved_numbers(&workdir, "A");
    assert_eq!(saved, ["2"], "known bug: a kill after a repeated book revives its invoices");
}

#[test]
fn a_lower_amount_in_a_file_from_before_an_expired_book_does_not_bring_it_back() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits { book_expiry_runs: 1, ..Limits::default() }, &["A"]);
    export(&workdir, "old.csv", "payable,b,1,0.90");
    workdir.send("A", "payable,b,1,1.00\npayable,b,2,2.00", "").unwrap();
    workdir.clear("A", 1);
    workdir.until(7, |status| status["published"] == 1);
    export(&workdir, "new.csv", "payable,b,2,1.50");
    workdir.watch("A", "old.csv new.csv");
    assert_eq!(saved_numbers(&workdir, "A"), ["2"]);
}

/// Too few servers make the first round fail just as well, but only after two minutes.
#[test]
#[should_panic(expected = "known bug: a failed round makes an old file pass for fresh")]
fn nor_does_it_after_a_round_whose_sending_failed() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let limits = Limits { book_expiry_runs: 1, max_book_slots: 64, ..Limits::default() };
    let _cluster = workdir.found(limits, &["A"]);
    export(&workdir, "old.csv", "payable,b,1,0.90");
    workdir.send("A", "payable,b,1,1.00", "").unwrap();
    export(&workdir, "new.csv", &String::from_iter((100..200).map(|it| format!("payable,b,{it},1.00\n"))));
    assert_eq!(workdir.error_of("firm watch --once --dir A old.csv new.csv"), "over_quota");
    workdir.clear("A", 1);
    workdir.until(7, |status| status["published"] == 1);
    export(&workdir, "new.csv", "payable,b,2,2.00");
    workdir.watch("A", "old.csv new.csv");
    let saved = saved_numbers(&workdir, "A");
    assert_eq!(saved, ["2"], "known bug: a failed round makes an old file pass for fresh");
}

fn saved_numbers(workdir: &Workdir, firm: &str) -> Vec<String> {
    let firm = gridlock_client::Firm::open(&workdir.0.join(firm)).unwrap();
    let mut numbers = Vec::from_iter(firm.saved_invoices().unwrap().unwrap().into_iter().map(|it| it.number));
    numbers.sort();
    numbers
}

fn export(workdir: &Workdir, name: &str, rows: &str) {
    fs::write(workdir.0.join(name), format!("side,counterparty,number,amount\n{rows}")).unwrap();
}

#[test]
fn a_fresh_export_whose_sending_failed_does_not_expire_with_the_book_before() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let limits = Limits { book_expiry_runs: 1, max_book_slots: 64, ..Limits::default() };
    let _cluster = workdir.found(limits, &["A"]);
    let watch = "firm watch --once --dir A old.csv fresh.csv many.csv";
    export(&workdir, "old.csv", "payable,b,1,1.00");
    export(&workdir, "fresh.csv", "payable,b,2,2.00");
    workdir.watch("A", "old.csv fresh.csv");
    export(&workdir, "fresh.csv", "payable,b,2,2.00\npayable,b,3,3.00");
    export(&workdir, "many.csv", &String::from_iter((100..200).map(|it| format!("payable,b,{it},1.00\n"))));
    assert_eq!(workdir.error_of(watch), "over_quota");
    workdir.clear("A", 1);
    workdir.until(7, |status| status["published"] == 1);
    export(&workdir, "many.csv", "payable,b,4,4.00");
    workdir.watch("A", "old.csv fresh.csv many.csv");
    assert_eq!(saved_numbers(&workdir, "A"), ["2", "3", "4"]);

    // Once they have been in a book, they expire with it. So they do in a folder that never read those files.
    workdir.clear("A", 2);
    workdir.until(7, |status| status["published"] == 2);
    workdir.run(&format!("firm init --dir new --id A --key A/firm.key {}", crate::firm::CHARTER)).unwrap();
    workdir.run("firm recover --dir new").unwrap();
    export(&workdir, "many.csv", "payable,b,5,5.00");
    workdir.watch("new", "fresh.csv many.csv");
    assert_eq!(saved_numbers(&workdir, "new"), ["5"]);
}

#[test]
fn a_book_is_not_called_expired_while_an_abandonment_could_bring_it_back() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits { book_expiry_runs: 1, ..Limits::default() }, &["A"]);
    workdir.send("A", "payable,b,1,1.00", "").unwrap();
    abandon_run_1_after(&workdir, &cluster, || {
        workdir.until(7, |status| status["open_run"] == 2);
        let told = workdir.watch("A", "");
        assert_eq!(Vec::from_iter(told.iter().map(|it| &it["error"]["code"])), ["book_ending"]);
    });
}

#[test]
fn a_book_that_a_cut_quota_ended_is_called_neither_expired_nor_about_to() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &[]);
    let key =
        workdir.run(&format!("firm init --dir A --id A {}", crate::firm::CHARTER)).unwrap()["key"].take();
    let set_quota = |verb: &str, slots: u32| {
        workdir
            .as_operators(&format!("{verb} --id A --firm-key {} --max-slots {slots}", key.as_str().unwrap()))
    };
    let standing = || workdir.run("firm status --dir A").unwrap()["standing"].take();
    set_quota("enrol", 100);
    workdir.send("A", "payable,b,1,1.00", "").unwrap();
    let last_run = standing()["last_run"].take();

    // No abandonment brings this book back.
    abandon_run_1_after(&workdir, &cluster, || {
        workdir.until(7, |status| status["open_run"] == 2);
        set_quota("replace-key", 0);
        while standing()["last_run"] == last_run {}
        let told = workdir.watch("A", "");
        assert_eq!(Vec::from_iter(told.iter().map(|it| &it["error"]["code"])), ["book_ended"]);
    });
    let text = crate::gridlock(dir.path(), "firm status --dir A");
    assert!(
        text.contains("quota") && !text.contains("expired") && !text.contains("hold your book"),
        "{text}"
    );

    set_quota("replace-key", 100);
    workdir.send("A", "payable,b,1,2.00", "").unwrap();
    assert_eq!(standing()["was_ended"], false);
}

#[test]
fn neither_an_edit_nor_watch_brings_back_a_book_that_a_cut_quota_ended() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &[]);
    let key =
        workdir.run(&format!("firm init --dir A --id A {}", crate::firm::CHARTER)).unwrap()["key"].take();
    let set_quota = |verb: &str, slots: u32| {
        workdir
            .as_operators(&format!("{verb} --id A --firm-key {} --max-slots {slots}", key.as_str().unwrap()))
    };
    set_quota("enrol", 100);
    workdir.send("A", "payable,b,1,1.00\npayable,b,2,2.00", "").unwrap();
    set_quota("replace-key", 0);
    set_quota("replace-key", 100);
    assert_eq!(workdir.error_of("firm withdraw --dir A --counterparty b --number 1"), "book_ended");
    let status = crate::gridlock(dir.path(), "firm status --dir A");
    assert!(status.contains("quota") && !status.contains("earlier book"), "{status}");

    export(&workdir, "new.csv", "payable,b,3,3.00");
    workdir.watch("A", "open.csv new.csv");
    assert_eq!(saved_numbers(&workdir, "A"), ["3"]);
}

#[test]
fn watch_waits_for_a_fifth_server_that_is_slow() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &["A"]);
    workdir.send("A", "payable,b,1,1.00", "").unwrap();
    let slow = &ServerId::ALL[..3];
    slow.iter().for_each(|&server| cluster.pause(server));
    let mut watch = command(dir.path(), "firm watch --once --dir A").spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(6));
    slow.iter().for_each(|&server| cluster.resume(server));
    assert!(watch.wait().unwrap().success());
}

#[test]
fn watch_tells_of_an_abandoned_run_however_late_it_looks() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &["A"]);
    workdir.send("A", "payable,b,1,1.00", "").unwrap();
    abandon_run_1(&workdir, &cluster);
    workdir.clear("A", 2);
    workdir.until(7, |status| status["published"] == 2);
    let is_told = workdir.watch("A", "").iter().any(|event| event["error"]["code"] == "abandoned");
    assert!(is_told);
    assert!(workdir.watch("A", "").is_empty());
}

#[test]
fn a_warning_is_told_although_watch_is_killed_as_soon_as_it_has_noted_the_sending() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.send("A", "payable,b,1,1.00\npayable,b,2,2.00", "").unwrap();
    workdir.run("firm withdraw --dir A --counterparty b --number 1").unwrap();
    let watch = |notify| {
        command(dir.path(), "firm watch --once --dir A open.csv --notify").arg(notify).spawn().unwrap()
    };
    let mut killed = watch("false");
    let has_noted = || {
        fs::read_to_string(dir.path().join("A/watch.json"))
            .is_ok_and(|it| !crate::json(&it)["sent"].is_null())
    };
    while !has_noted() && killed.try_wait().unwrap().is_none() {
        std::thread::sleep(std::time::Duration::from_millis(2));
    }
    killed.kill().unwrap();
    killed.wait().unwrap();
    assert!(watch("cat >>told").wait().unwrap().success());
    assert!(read(dir.path(), "told").contains("Left out"));
}

/// The Python module reads events from there, since those in a pipe are lost with their reader.
#[test]
fn events_stay_in_the_outbox_in_their_order() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let mut printed = Vec::new();
    for amount in ["1.00", "2.00"] {
        let rows = format!("side,counterparty,number,amount\npayable,b,1,{amount}");
        fs::write(dir.path().join("open.csv"), rows).unwrap();
        printed.push(workdir.run("firm watch --once --dir A open.csv --outbox A/outbox").unwrap());
    }
    assert_eq!(printed, [1, 2].map(|it| crate::json(&read(dir.path(), &format!("A/outbox/{it}.json")))));
}
