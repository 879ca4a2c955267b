//! What the two programs do alike as processes: their name in hints, their exit code and their output.

use std::process::ExitCode;
use std::sync::OnceLock;

static PROGRAM_NAME: OnceLock<&str> = OnceLock::new();

/// Sets what hints tell the user to type before a command. Only the first call counts.
pub fn set_program_name(name: &'static str) {
    PROGRAM_NAME.get_or_init(|| name);
}

pub(crate) fn program() -> &'static str {
    PROGRAM_NAME.get().unwrap_or(&"gridlock firm")
}

/// Names and numbers come from other firms' files, and must not steer the terminal. They are kept to one line where they
/// are read, so the line breaks here are the program's own.
pub(crate) fn printable(text: &str) -> String {
    Vec::from_iter(text.split('\n').map(gridlock_bookkeeping::one_line)).join("\n")
}

/// Parses the command line, or exits. With `--json`, a program is told of a bad argument as of any other error.
#[cfg(not(target_family = "wasm"))]
pub fn parse_or_exit<T: clap::Parser>() -> T {
    T::try_parse().unwrap_or_else(|error| {
        if error.use_stderr() && std::env::args_os().take_while(|it| it != "--").any(|it| it == "--json") {
            let failure = crate::failure::Failure::new("usage", error.to_string().trim());
            println!("{}", crate::failure::as_json(&failure.into()));
        }
        error.exit()
    })
}

/// Prints a command's error, if it has one.
pub fn exit_code(outcome: anyhow::Result<()>) -> ExitCode {
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // It may go to the very disk that has failed.
            let text = format!("error: {}\n", printable(&format!("{error:#}")));
            let _ = std::io::Write::write_all(&mut std::io::stderr(), text.as_bytes());
            ExitCode::FAILURE
        }
    }
}

/// In `gridlock demo | head`, printing panics. The unwinding is wanted, since it stops the servers,
/// but the message is not.
pub fn ignore_a_closed_stdout() {
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !panic
            .payload_as_str()
            .is_some_and(|text| text.starts_with("failed printing to stdout: Broken pipe"))
        {
            usual(panic);
        }
    }));
}
