//! Errors for programs: each has a code, which stays the same when its message is reworded.

use gridlock_bookkeeping::{SettingsError, SourceError};
use serde_json::{Value, json};

/// A command that stopped for a reason of its own.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    code: &'static str,
    message: String,
    /// What the command had to report until then: an object, or null.
    report: Value,
}

impl Failure {
    pub fn new(code: &'static str, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), report: Value::Null }
    }

    pub fn with_report(self, report: Value) -> Self {
        Self { report, ..self }
    }
}

/// The first code along an error's chain of causes.
pub fn code_of(error: &anyhow::Error) -> &'static str {
    let code_of = |cause: &(dyn std::error::Error + 'static)| {
        let of_files = cause.is::<SourceError>() || cause.is::<std::io::Error>();
        let own = cause.downcast_ref::<Failure>().map(|failure| failure.code);
        own.or(cause.downcast_ref().map(gridlock_client::Error::code))
            .or(cause.is::<SettingsError>().then_some("bad_setting"))
            .or(cause.is::<gridlock_protocol::CharterError>().then_some("bad_charter"))
            .or(of_files.then_some("file"))
    };
    error.chain().find_map(code_of).unwrap_or("other")
}

/// What `--json` prints for an error.
pub fn as_json(error: &anyhow::Error) -> Value {
    let mut report = error.downcast_ref::<Failure>().map_or(Value::Null, |failure| failure.report.clone());
    report["error"] = json!({"code": code_of(error), "message": format!("{error:#}")});
    report
}
