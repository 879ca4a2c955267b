//! What sets `gridlock-firm` apart from `gridlock firm`. The commands themselves are tested against
//! servers in `bin/gridlock/tests/cooperative/firm.rs`.

use std::collections::BTreeSet;
use std::process::Command;

#[test]
fn links_no_server_code() {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args("tree --frozen --package gridlock-firm --edges normal --prefix none".split(' '));
    let output = cargo.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let tree = String::from_utf8(output.stdout).unwrap();
    let ours: BTreeSet<&str> =
        tree.lines().filter_map(|line| line.strip_prefix("gridlock-")?.split(' ').next()).collect();
    let expected =
        ["book", "bookkeeping", "client", "firm", "kernels", "net", "platform", "protocol", "sharing"];
    assert_eq!(ours, expected.into());
}

#[test]
fn hints_name_the_program_that_was_run() {
    let mut program = Command::new(env!("CARGO_BIN_EXE_gridlock-firm"));
    let output = program.args(["--json", "status", "--dir", "no-such-folder"]).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("run `gridlock-firm init`"));
}

#[test]
fn a_bad_argument_is_an_error_in_json_too() {
    let mut program = Command::new(env!("CARGO_BIN_EXE_gridlock-firm"));
    let output = program.args(["--json", "send", "--booked-through", "soon"]).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), report["error"]["code"].as_str()), (Some(2), Some("usage")));
}
