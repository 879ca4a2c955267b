//! The work on all clients at once. Each has a thread and connections of its own, so none waits for another's fault.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use serde::Serialize;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};

use super::report::Report;
use crate::commands::ui::Served;
use crate::failure::Failure;
use crate::session::Folder;
use crate::standing::Matter;

/// So many clients are begun at once, since servers limit the connections from one address.
const AT_ONCE: usize = 25;
/// The next so many begin this much later. If they began when others had ended, servers would see how long those took
/// to write their statements, and so who had a setoff.
const TURN: Duration = Duration::from_secs(3);

/// A later one takes the place of an earlier one that is under way.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Task {
    Look,
    Send,
}

impl Task {
    /// Calls to servers time out sooner. This is for a disk that hangs.
    fn deadline(self) -> Duration {
        Duration::from_secs(if self == Self::Look { 60 } else { 600 })
    }
}

#[derive(Clone, Serialize)]
pub struct Row {
    /// That of its folder.
    pub name: String,
    pub folder: String,
    #[serde(skip)]
    pub client: Arc<Served>,
    pub is_busy: bool,
    #[serde(flatten)]
    pub report: Report,
    /// The task that was last begun, and how many were.
    #[serde(skip)]
    begun: (Task, u64),
    /// Why the last sending failed. A look cannot tell, so this stays until the client is saved.
    #[serde(skip)]
    failure: Option<Matter>,
}

impl Row {
    fn end(&mut self, task: Task, mut report: Report) {
        if task == Task::Send {
            self.failure = report.attention.first().filter(|_| report.has_failed).cloned();
        } else if report.is_saved {
            self.failure = None;
        }
        let failure = self.failure.clone().filter(|it| !report.attention.contains(it));
        report.attention.splice(..0, failure);
        self.report = report;
        self.is_busy = false;
    }
}

#[derive(Default)]
pub struct Board {
    rows: watch::Sender<Vec<Row>>,
}

impl Board {
    /// Those that are new. The others keep their places, by which their pages go.
    pub fn add(&self, mut folders: Vec<Folder>) {
        let row = |folder @ Folder { path, .. }: &Folder| Row {
            client: Served::of(folder.clone()),
            name: path.file_name().unwrap_or(path.as_os_str()).to_string_lossy().into_owned(),
            folder: path.display().to_string(),
            is_busy: false,
            report: Report::default(),
            begun: (Task::Look, 0),
            failure: None,
        };
        self.rows.send_modify(|rows| {
            folders.retain(|new| rows.iter().all(|it| it.client.folder.path != new.path));
            rows.extend(folders.iter().map(row));
        });
    }

    pub fn client(&self, place: usize) -> Option<Arc<Served>> {
        Some(self.rows.borrow().get(place)?.client.clone())
    }

    pub fn rows(&self) -> Vec<Row> {
        self.rows.borrow().clone()
    }

    /// Begins a task for each client that is not busy with as much.
    pub fn start(self: &Arc<Self>, task: Task) {
        self.rows.send_modify(|rows| {
            for (place, row) in rows.iter_mut().enumerate().filter(|(_, it)| !it.is_busy || it.begun.0 < task)
            {
                row.is_busy = true;
                row.begun = (task, row.begun.1 + 1);
                tokio::spawn(self.clone().work(place, row.begun));
            }
        });
    }

    /// Waits until no client is busy, and shows each as it ends.
    pub async fn finished(&self, mut show: impl FnMut(&Row)) -> Vec<Row> {
        let mut waiting = Vec::from_iter(0..self.rows.borrow().len());
        let are_all_done = |rows: &Vec<Row>| {
            waiting.extract_if(.., |place| !rows[*place].is_busy).for_each(|place| show(&rows[place]));
            waiting.is_empty()
        };
        self.rows.subscribe().wait_for(are_all_done).await.expect("the sender is here").clone()
    }

    async fn work(self: Arc<Self>, place: usize, begun @ (task, _): (Task, u64)) {
        sleep(TURN * (place / AT_ONCE) as u32).await;
        let folder = self.rows.borrow()[place].client.folder.clone();
        let (sender, receiver) = oneshot::channel();
        // A runtime would wait for its own blocking threads before it lets the program end.
        std::thread::spawn(move || {
            let report = catch_unwind(AssertUnwindSafe(|| Report::of(&folder, task)));
            sender
                .send(
                    report.unwrap_or_else(|_| Report::failed(&anyhow!("the program failed on this folder"))),
                )
                .ok();
        });
        let ended = timeout(task.deadline(), receiver).await;
        let too_long =
            || Report::failed(&Failure::new("file", "the work on this folder does not end").into());
        let report = ended.ok().and_then(Result::ok).unwrap_or_else(too_long);
        self.rows.send_modify(|rows| {
            if rows[place].begun == begun {
                rows[place].end(task, report);
            }
        });
    }
}
