//! Hands what `watch` has to tell to the firm's command, without letting that command hold up a round.

use std::collections::VecDeque;
use std::io::Write as _;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use gridlock_client::Firm;

use super::printable;
use crate::failure::Failure;

const WAITING: &str = "to-notify.json";
/// A command that takes longer is ended.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(10);

/// Each text stays in the firm's folder until the command has taken it and succeeded.
pub struct Notifier {
    command: Option<String>,
    firm: Firm,
    waiting: VecDeque<String>,
    /// The command that has the first text, and when it began.
    running: Option<(Child, Instant)>,
}

impl Notifier {
    pub fn new(command: Option<String>, firm: Firm) -> Result<Self> {
        let waiting = firm.read_file(WAITING)?.and_then(|bytes| serde_json::from_slice(&bytes).ok());
        Ok(Self { command, firm, waiting: waiting.unwrap_or_default(), running: None })
    }

    /// If the text cannot be stored, it is still told as long as this process lasts.
    pub fn add(&mut self, text: &str) -> Result<()> {
        if self.command.is_none() {
            return Ok(());
        }
        if !self.waiting.iter().any(|waiting| waiting == text) {
            self.waiting.push_back(text.to_owned());
        }
        self.store()
    }

    /// Tells one text after another, up to the first failure. A command that is still running at `until` goes on,
    /// and the next call takes it up.
    pub fn tell(&mut self, until: Option<Instant>) -> Result<()> {
        while let (Some(command), Some(text)) = (&self.command, self.waiting.front()) {
            let (mut child, began) = match self.running.take() {
                Some(running) => running,
                None => (start(command, text)?, Instant::now()),
            };
            let has_succeeded = loop {
                if let Some(status) = child.try_wait()? {
                    break status.success();
                }
                if began.elapsed() > PATIENCE {
                    child.kill().ok();
                }
                if until.is_some_and(|until| until <= Instant::now()) {
                    self.running = Some((child, began));
                    return Ok(());
                }
                std::thread::sleep(POLL);
            };
            if !has_succeeded {
                // One text that it chokes on must not keep back the others.
                self.waiting.rotate_left(1);
                self.store()?;
                let message = "the command of --notify failed, or took over a minute. It will be tried again";
                bail!(Failure::new("notify_failed", message));
            }
            self.waiting.pop_front();
            self.store()?;
        }
        Ok(())
    }

    fn store(&self) -> Result<()> {
        Ok(self.firm.write_file(WAITING, &serde_json::to_vec(&self.waiting)?)?)
    }
}

/// Other firms choose names that are in the text, so it is never part of the command.
fn start(command: &str, text: &str) -> Result<Child> {
    let (shell, flag) = if cfg!(windows) { ("cmd", "/C") } else { ("sh", "-c") };
    let started =
        Command::new(shell).args([flag, command]).stdin(Stdio::piped()).stdout(std::io::stderr()).spawn();
    let mut child = started.context("cannot start the command of --notify")?;
    // It need not read its input, and a long text would then block the writer.
    let (input, text) = (child.stdin.take(), printable(text));
    std::thread::spawn(move || input.map(|mut input| writeln!(input, "{text}")));
    Ok(child)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs;

    use gridlock_protocol::{Charter, FirmId, Operator, SecretKey, ServerId, Terms};

    use super::*;

    #[test]
    #[should_panic(expected = "known bug: only the shell of a command that hangs is ended")]
    fn a_command_that_hangs_is_ended_with_all_that_it_started() {
        let operators = ServerId::ALL.map(|server| {
            let address = |port| format!("127.0.0.{server}:{port}");
            let [address, peer_address, run_address] = [1, 2, 3].map(address);
            let key = SecretKey::generate().public();
            Operator { name: String::new(), key, address, peer_address, run_address }
        });
        let charter = Charter::new(Terms::new("Test", "EUR", operators.into())).unwrap();
        let (dir, id) = (tempfile::tempdir().unwrap(), FirmId::new("A").unwrap());
        let firm = Firm::create(&dir.path().join("A"), &charter, id, &SecretKey::generate()).unwrap();
        let command =
            format!("cd '{}' || exit; sleep 600 & echo $! >new; mv new pid; wait", dir.path().display());
        let mut notifier = Notifier::new(Some(command), firm).unwrap();
        notifier.add("text").unwrap();
        while !dir.path().join("pid").exists() {
            notifier.tell(Some(Instant::now() + POLL)).unwrap();
        }
        notifier.running.as_mut().unwrap().1 -= PATIENCE;
        notifier.tell(None).unwrap_err();

        let pid = fs::read_to_string(dir.path().join("pid")).unwrap();
        let status = fs::read_to_string(format!("/proc/{}/status", pid.trim()));
        let is_alive = status.is_ok_and(|status| !status.contains("zombie"));
        if is_alive {
            start(&format!("kill {pid}"), "").unwrap().wait().unwrap();
        }
        assert!(!is_alive, "known bug: only the shell of a command that hangs is ended");
    }
}
