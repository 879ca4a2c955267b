//! A firm's computers and its shared drive. Commands are the real ones, run in this process.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use clap::Parser;
use gridlock_client::{Firm, Host, View};
use gridlock_firm::Console;
use gridlock_in_process::{Cooperative, Slot};
use gridlock_protocol::SecretKey;
use jiff::SignedDuration;
use serde_json::Value;
use tempfile::TempDir;

use crate::files;

#[derive(Parser)]
struct Cli {
    #[command(flatten)]
    args: gridlock_firm::Args,
}

/// Texts by their files' names.
pub type Folder = BTreeMap<String, String>;

pub struct Office {
    cooperative: Cooperative,
    id: String,
    dir: TempDir,
    folders: BTreeMap<&'static str, Folder>,
}

/// The last line that a command has printed, but for the problems of which `watch` tells when it succeeds.
pub struct Report(pub Value);

impl Report {
    pub fn error(&self) -> Option<&str> {
        self.0["error"]["code"].as_str()
    }

    pub fn list(&self, name: &str) -> &[Value] {
        self.0[name].as_array().map_or(&[], Vec::as_slice)
    }
}

impl Office {
    /// Enrols the firm. All its computers have one key.
    pub fn new(cooperative: &Cooperative, firm: usize, computers: usize) -> Self {
        let dir = TempDir::new().unwrap();
        let office =
            Self { cooperative: cooperative.clone(), id: files::id(firm), dir, folders: BTreeMap::new() };
        fs::write(office.path("charter.toml"), cooperative.charter().to_toml()).unwrap();
        office.start_anew(computers);
        office
    }

    /// With empty folders, and a new key that is enrolled.
    pub fn start_anew(&self, computers: usize) {
        for computer in 0..computers {
            fs::remove_dir_all(self.path(&format!("computer-{computer}"))).ok();
            let key = if computer == 0 { "" } else { "--key ./computer-0/firm.key" };
            let report = self.run(computer, &format!("init --charter ./charter.toml --id {} {key}", self.id));
            assert_eq!(report.error(), None);
        }
        self.cooperative
            .enrol(&self.id, SecretKey::load(&self.path("computer-0/firm.key")).unwrap().public());
    }

    /// Has a new key enrolled, and copies it into each folder.
    pub fn replace_key(&self, computers: usize) {
        let key = SecretKey::generate();
        self.cooperative.enrol(&self.id, key.public());
        for computer in 0..computers {
            fs::write(self.path(&format!("computer-{computer}/firm.key")), key.to_text().as_bytes()).unwrap();
        }
    }

    /// Words that begin with `./` are paths on the shared drive.
    pub fn run(&self, computer: usize, line: &str) -> Report {
        let line = format!("gridlock-firm --dir ./computer-{computer} {line}");
        let locate = |word: &str| word.strip_prefix("./").map_or(word.into(), |it| self.path(it));
        let args = Cli::try_parse_from(line.split_whitespace().map(locate)).unwrap().args;
        let stdout = Arc::new(Mutex::new(Vec::new()));
        let console = Console { stdout: stdout.clone(), stderr: Arc::new(Mutex::new(std::io::sink())) };
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        self.tick();
        let outcome = runtime.block_on(gridlock_firm::run_on(self.cooperative.host(), args, true, console));
        let printed = String::from_utf8(std::mem::take(&mut stdout.lock().unwrap())).unwrap();
        let mut reports = printed.lines().rev().map(|it| Report(serde_json::from_str(it).unwrap()));
        reports.find(|it| it.error().is_some() == outcome.is_err()).unwrap_or(Report(Value::Null))
    }

    /// What a person sees on the page.
    pub fn view(&self, computer: usize) -> View {
        let folder = self.path(&format!("computer-{computer}"));
        Firm::open_on(self.cooperative.host(), &folder).unwrap().view(None).unwrap()
    }

    /// What the servers would bring to a run that closed now.
    pub fn offer(&self) -> Vec<Slot> {
        self.cooperative.offer(&self.id)
    }

    /// It rises with each book that the servers admit.
    pub fn sequence(&self) -> Option<u64> {
        self.cooperative.newest_book(&self.id).map(|it| it.sequence)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
        self.date(&self.path(name));
    }

    /// Reads a file and removes it, if it is there.
    pub fn take(&self, name: impl AsRef<Path>) -> Option<String> {
        let path = self.dir.path().join(name);
        fs::read_to_string(&path).ok().inspect(|_| fs::remove_file(path).unwrap())
    }

    /// Likewise all files of a folder.
    pub fn take_all(&self, folder: &str) -> Vec<String> {
        let files = fs::read_dir(self.path(folder)).into_iter().flatten();
        files.filter_map(|it| self.take(it.unwrap().path())).collect()
    }

    /// Makes a folder hold just these files. Those that are there already keep their times.
    pub fn fill(&mut self, folder: &'static str, files: Folder) {
        fs::create_dir_all(self.path(folder)).unwrap();
        let before = self.folders.remove(folder).unwrap_or_default();
        for name in before.keys().filter(|&it| !files.contains_key(it)) {
            fs::remove_file(self.path(folder).join(name)).unwrap();
        }
        for (name, text) in files.iter().filter(|&(name, text)| before.get(name) != Some(text)) {
            self.write(&format!("{folder}/{name}"), text);
        }
        if cfg!(unix) && before != files {
            self.date(&self.path(folder));
        }
        self.folders.insert(folder, files);
    }

    fn date(&self, path: &Path) {
        self.tick();
        fs::File::open(path).unwrap().set_modified(self.cooperative.now().into()).unwrap();
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// No two things happen in the same second.
    fn tick(&self) {
        self.cooperative.pass(SignedDuration::from_secs(2));
    }
}
