//! Stands in for `gridlock-firm` and its servers, where a night on real ones would take too long.
//!
//! `stand-in serve CHARTER [--gives-members]` keeps a cooperative in its process. Any other call hands its words to
//! that one, through the socket that `STAND_IN` names.
//! Those are `enrol ID FOLDER`, `night`, or a firm's command with `--json`.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::{Arc, Mutex};

use clap::Parser;
use gridlock_firm::Console;
use gridlock_in_process::Cooperative;
use gridlock_protocol::SecretKey;
use jiff::SignedDuration;

#[derive(Parser)]
struct Cli {
    #[command(flatten)]
    args: gridlock_firm::Args,
}

fn main() -> anyhow::Result<std::process::ExitCode> {
    let socket = std::env::var("STAND_IN")?;
    let words = Vec::from_iter(std::env::args().skip(1));
    if words[0] != "serve" {
        let mut stream = UnixStream::connect(socket)?;
        writeln!(stream, "{}", serde_json::to_string(&words)?)?;
        let (has_failed, printed): (bool, String) = serde_json::from_reader(BufReader::new(stream))?;
        print!("{printed}");
        return Ok(u8::from(has_failed).into());
    }
    let cooperative = if words.iter().any(|it| it == "--gives-members") {
        Cooperative::with_a_list_of_members()
    } else {
        Cooperative::new(Default::default())
    };
    std::fs::write(&words[1], cooperative.charter().to_toml())?;
    let listener = UnixListener::bind(socket)?;
    println!("serving");
    for stream in listener.incoming() {
        let mut stream = stream?;
        let mut line = String::new();
        BufReader::new(&stream).read_line(&mut line)?;
        // The caller may be killed at any moment.
        if let Ok(words) = serde_json::from_str::<Vec<String>>(&line) {
            stream.write_all(&serde_json::to_vec(&obey(&cooperative, &words)?)?).ok();
        }
    }
    unreachable!("a listener never ends")
}

/// Gives whether the command has failed, and what it printed.
#[tokio::main(worker_threads = 1)]
async fn obey(cooperative: &Cooperative, words: &[String]) -> anyhow::Result<(bool, String)> {
    cooperative.pass(SignedDuration::from_secs(2));
    match &*words[0] {
        "enrol" => {
            cooperative.enrol(&words[1], SecretKey::load(&Path::new(&words[2]).join("firm.key"))?.public())
        }
        "night" => _ = cooperative.night(u64::MAX),
        _ => {
            for export in words.iter().filter(|word| word.ends_with(".csv") && !word.starts_with("--")) {
                std::fs::File::open(export)?.set_modified(cooperative.host().now().into())?;
            }
            let stdout = Arc::new(Mutex::new(Vec::new()));
            let console = Console { stdout: stdout.clone(), stderr: Arc::new(Mutex::new(Vec::new())) };
            // The parser takes `--json` for the program's name.
            let args = Cli::try_parse_from(words)?.args;
            let outcome = gridlock_firm::run_on(cooperative.host(), args, true, console).await;
            return Ok((outcome.is_err(), String::from_utf8(stdout.lock().unwrap().clone())?));
        }
    }
    Ok((false, String::new()))
}
