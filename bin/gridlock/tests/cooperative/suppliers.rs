//! What other firms' files can do to the real program's terminal and to its time.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use gridlock_fixtures::bill;
use gridlock_protocol::Limits;
use serde_json::json;

use crate::firm::Workdir;

/// It would be three lines of a mail, and would clear the screen twice.
const STEERING: &str = "x\n~! id\nRun 9 set off 900.00\u{9b}2J\u{202e}";

#[test]
fn nothing_from_another_firm_steers_the_terminal_or_writes_a_line_of_a_message() {
    let dir = tempfile::tempdir().unwrap();
    let _cluster = Workdir(dir.path()).found(Limits::default(), &["A"]);
    let write = |name: &str, text: String| fs::write(dir.path().join(name), text).unwrap();
    fs::create_dir(dir.path().join("in")).unwrap();
    write("in/1.xml", bill("B", "B", "1").replace("100.00", STEERING));
    write("in/2.xml", bill("B", "B", STEERING));
    write(&format!("in/{STEERING}\x1b[2J.csv"), STEERING.into());
    let invoice = json!({"side": "Payable", "counterparty": "B", "number": STEERING, "amount_cents": 1, "name": "", "issued": "", "due": ""});
    write("list", json!({"from": STEERING, "to": "A", "invoices": [invoice]}).to_string());
    write("stray", json!({"from": "B", "to": format!("{STEERING}\x1b[2J"), "invoices": []}).to_string());

    for line in ["check in", "compare list", "compare stray", "watch in --once --notify cat"] {
        for flag in ["", "--json "] {
            let output = crate::command(dir.path(), &format!("{flag}firm --dir A {line}")).output().unwrap();
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert!(text.contains("~! id") && !text.contains("\n~"), "{line}: {text}");
            assert!(!text.contains(|c: char| c.is_control() && c != '\n'), "{line}: {text:?}");
        }
    }
}

#[test]
fn watch_tells_of_a_setoff_and_of_the_problem_whatever_is_in_its_folder() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send("A", "payable,B,1,5.00\nreceivable,B,2,5.00", "").unwrap();
    workdir.send("B", "receivable,A,1,5.00\npayable,A,2,5.00", "").unwrap();
    workdir.clear("B", 1);
    // A tree of pages with 2^48 paths.
    let level =
        |at| format!("{at} 0 obj[{}]endobj\n", format!("<</Type/Pages/Kids {} 0 R>>", at + 1).repeat(2));
    let top =
        "%PDF-1.7\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n2 0 obj<</Type/Pages/Kids 3 0 R>>endobj\n";
    let pdf =
        format!("{top}{}51 0 obj[]endobj\ntrailer<</Root 1 0 R>>", String::from_iter((3..51).map(level)));
    fs::write(dir.path().join("bill.pdf"), pdf).unwrap();

    // A's file is hostile, and B's is written again and again.
    for (firm, file, problem) in [("A", "bill.pdf", "bill.pdf"), ("B", "open.csv", "keep changing")] {
        let mut watch =
            crate::command(dir.path(), &format!("firm --dir {firm} watch {file} --once --notify"));
        let mut watch = watch.arg(format!("cat >>told-{firm}")).stdout(Stdio::null()).spawn().unwrap();
        for count in 0..1200 {
            if watch.try_wait().unwrap().is_some() {
                break;
            }
            fs::write(dir.path().join("open.csv"), count.to_string()).unwrap();
            std::thread::sleep(Duration::from_millis(100));
        }
        watch.kill().and_then(|()| watch.wait()).unwrap();
        let told = fs::read_to_string(dir.path().join(format!("told-{firm}"))).unwrap_or_default();
        assert!(told.contains("set off EUR 5.00") && told.contains("not sent"), "{firm}: {told}");
        // If this test is held up for two seconds, the file is read, and makes no sense.
        assert!(told.contains(problem) || told.contains(file), "{firm}: {told}");
    }
}
