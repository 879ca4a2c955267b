//! Hands what `watch` has to tell to the firm's command, without letting that command hold up a round.

use std::collections::VecDeque;
use std::io::Write as _;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use gridlock_client::{Firm, Lock};

use super::printable;
use super::process_tree::ProcessTree;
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
    /// The command that has the first text, and when it is to be ended.
    running: Option<(ProcessTree, Instant)>,
    /// A second notifier would overwrite the texts that wait.
    _lock: Option<Lock>,
}

impl Notifier {
    pub fn new(command: Option<String>, firm: Firm) -> Result<Self> {
        let _lock = command.is_some().then(|| firm.lock_file("to-notify.lock")).transpose()?;
        let waiting = crate::watched::read_note(&firm, WAITING)?;
        Ok(Self { command, firm, waiting, running: None, _lock })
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
            let (mut tree, ends) = match self.running.take() {
                Some(running) => running,
                None => (start(command, text)?, Instant::now() + PATIENCE),
            };
            let has_succeeded = loop {
                if let Some(status) = tree.child.try_wait()? {
                    tree.release();
                    break status.success();
                }
                if ends <= Instant::now() {
                    tree.kill();
                }
                if until.is_some_and(|until| until <= Instant::now()) {
                    self.running = Some((tree, ends));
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
        Ok(self.firm.write_json(WAITING, &self.waiting)?)
    }
}

/// Other firms choose names that are in the text, so it is never part of the command.
fn start(command: &str, text: &str) -> Result<ProcessTree> {
    let (shell, flag) = if cfg!(windows) { ("cmd", "/C") } else { ("sh", "-c") };
    let started = ProcessTree::spawn(
        Command::new(shell).args([flag, command]).stdin(Stdio::piped()).stdout(std::io::stderr()),
    );
    let mut tree = started.context("cannot start the command of --notify")?;
    // It need not read its input, and a long text would then block the writer.
    let (input, text) = (tree.child.stdin.take(), printable(text));
    std::thread::spawn(move || input.map(|mut input| writeln!(input, "{text}")));
    Ok(tree)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs;
    use std::path::Path;

    use gridlock_protocol::{Charter, FirmId, Operator, SecretKey, ServerId, Terms};

    use super::*;

    /// A notifier whose command has started a further process, and then goes on with `rest`.
    fn started(dir: &Path, rest: &str) -> Notifier {
        let operators = ServerId::ALL.map(|server| {
            let address = |port| format!("127.0.0.{server}:{port}");
            let [address, peer_address, run_address] = [1, 2, 3].map(address);
            let key = SecretKey::generate().public();
            Operator { name: String::new(), key, address, peer_address, run_address }
        });
        let charter = Charter::new(Terms::new("Test", "EUR", operators.into())).unwrap();
        let id = FirmId::new("A").unwrap();
        let firm = Firm::create(&dir.join("A"), &charter, id, &SecretKey::generate()).unwrap();
        let command = format!(
            "cd '{}' || exit; (until test -e go || ! test -e A; do sleep 0.05; done; touch outlived) & \
             echo $! >new; mv new pid; {rest}",
            dir.display()
        );
        let mut notifier = Notifier::new(Some(command), firm).unwrap();
        notifier.add("text").unwrap();
        notifier.tell(Some(Instant::now())).unwrap();
        while !dir.join("pid").exists() {
            std::thread::sleep(POLL);
        }
        notifier
    }

    /// Lets the further process finish, and says whether it was still there to do so.
    fn has_outlived(dir: &Path) -> bool {
        let pid = fs::read_to_string(dir.join("pid")).unwrap();
        fs::write(dir.join("go"), "").unwrap();
        while fs::read_to_string(format!("/proc/{}/status", pid.trim()))
            .is_ok_and(|it| !it.contains("zombie"))
        {
            std::thread::sleep(POLL);
        }
        dir.join("outlived").exists()
    }

    #[test]
    fn a_command_that_hangs_is_ended_after_a_minute_with_all_that_it_started() {
        let (dir, before) = (tempfile::tempdir().unwrap(), Instant::now());
        let mut notifier = started(dir.path(), "wait");
        let ends = &mut notifier.running.as_mut().unwrap().1;
        *ends -= Duration::from_secs(60);
        assert!((before..=Instant::now()).contains(ends));
        assert_eq!(crate::failure::code_of(&notifier.tell(None).unwrap_err()), "notify_failed");
        assert!(!has_outlived(dir.path()));
        assert_eq!(notifier.waiting, ["text"]);
    }

    #[test]
    fn a_command_that_hangs_ends_with_its_notifier() {
        let dir = tempfile::tempdir().unwrap();
        let (ProcessTree { mut child, guard }, _) = started(dir.path(), "wait").running.unwrap();
        // That closes its input, as the end of this process would.
        guard.unwrap().wait().unwrap();
        assert!(!has_outlived(dir.path()));
        child.wait().unwrap();
    }

    /// As `mail` does, which hands its message to a process that sends it.
    #[test]
    fn a_command_that_has_finished_may_leave_a_process_behind() {
        let dir = tempfile::tempdir().unwrap();
        let mut notifier = started(dir.path(), "true");
        notifier.running.iter_mut().for_each(|(tree, _)| drop(tree.child.wait()));
        notifier.tell(None).unwrap();
        drop(notifier);
        assert!(has_outlived(dir.path()));
    }
}
