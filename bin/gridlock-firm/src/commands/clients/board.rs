//! The work on all clients at once. Each has a thread and connections of its own, so none waits for another's fault.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};

use super::orders::Orders;
use super::report::{Identity, Report, identity_of};
use crate::commands::ui::Served;
use crate::failure::Failure;
use crate::session::{BRIEFLY, Folder};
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
    /// Whose folder it is, once the task has tried to read that.
    #[serde(skip)]
    identity: Option<Option<Identity>>,
    /// Why the last sending failed. A look cannot tell, so this stays until the client is saved.
    #[serde(skip)]
    failure: Option<Matter>,
}

impl Row {
    fn end(&mut self, task: Task, mut report: Report) {
        if task == Task::Send {
            let at = report.at.as_ref().map(|at| format!(", at {at},")).unwrap_or_default();
            let as_past =
                |it: &Matter| Matter::new(it.code, format!("The last sending{at} said: “{}”", it.message));
            self.failure = report.attention.first().filter(|_| report.has_failed).map(as_past);
        } else if report.is_saved {
            self.failure = None;
        }
        if task == Task::Look {
            report.to_bank = self.report.to_bank.take().filter(|it| std::path::Path::new(it).exists());
            report.attention.extend(self.report.attention.extract_if(.., |it| it.code == "not_paid"));
        }
        let failure =
            self.failure.clone().filter(|past| report.attention.iter().all(|it| it.code != past.code));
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
            identity: None,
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
    pub fn start(self: &Arc<Self>, task: Task, orders: &Orders) {
        self.rows.send_modify(|rows| {
            for (place, row) in rows.iter_mut().enumerate().filter(|(_, it)| !it.is_busy || it.begun.0 < task)
            {
                row.is_busy = true;
                row.identity = None;
                row.begun = (task, row.begun.1 + 1);
                tokio::spawn(self.clone().work(place, row.begun, orders.for_client(&row.name)));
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

    async fn work(self: Arc<Self>, place: usize, begun @ (task, _): (Task, u64), orders: Orders) {
        let turn = sleep(TURN * (place / AT_ONCE) as u32);
        let folder = self.rows.borrow()[place].client.folder.clone();
        let twin = self.twin_of(place, folder.clone()).await;
        turn.await;
        let report = match twin {
            // Neither can be told for the original, and each would undo what the other has sent.
            Some(twin) => Err(Failure::new(
                "duplicate_client",
                format!(
                    "the folder {twin} is of the same firm, so nothing is done for either. Move the copy away"
                ),
            )
            .into()),
            None => on_a_thread(task.deadline(), move || Report::of(&folder, task, &orders)).await,
        };
        let report = report.unwrap_or_else(|error| Report::failed(&error));
        self.rows.send_modify(|rows| {
            if rows[place].begun == begun {
                rows[place].end(task, report);
            }
        });
    }

    /// Another folder of the same firm in the same cooperative.
    async fn twin_of(&self, place: usize, folder: Folder) -> Option<String> {
        let own = on_a_thread(BRIEFLY, move || identity_of(&folder)).await.ok().flatten();
        self.rows.send_modify(|rows| rows[place].identity = Some(own.clone()));
        let own = Some(Some(own?));
        let mut rows = self.rows.subscribe();
        let rows =
            rows.wait_for(|rows| rows.iter().all(|it| !it.is_busy || it.identity.is_some())).await.ok()?;
        let (_, twin) = rows.iter().enumerate().find(|&(other, it)| other != place && it.identity == own)?;
        Some(twin.folder.clone())
    }
}

/// A runtime would wait for its own blocking threads before it lets the program end.
async fn on_a_thread<T: Send + 'static>(
    deadline: Duration,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let (sender, receiver) = oneshot::channel();
    std::thread::spawn(move || sender.send(work()).ok());
    let ended = timeout(deadline, receiver).await;
    ended
        .map_err(|_| Failure::new("file", "the work on this folder does not end"))?
        .ok()
        .context("the program failed on this folder")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_look_shows_a_failed_sending_as_past_until_the_client_is_saved() {
        let board = Board::default();
        board.add(vec![Folder { host: Arc::new(gridlock_client::System), path: "bakery".into() }]);
        let mut row = board.rows().remove(0);
        let mut after = |task, report| {
            row.end(task, report);
            Vec::from_iter(row.report.attention.iter().map(|it| it.message.clone()))
        };
        let outage = Report::failed(&Failure::new("servers_unreachable", "try again later").into());
        let outage = Report { at: Some("2027-01-04 14:02".into()), ..outage };
        assert_eq!(after(Task::Send, outage.clone()), ["Try again later."]);
        assert_eq!(after(Task::Look, outage), ["Try again later."]);
        let past = "The last sending, at 2027-01-04 14:02, said: “Try again later.”";
        assert_eq!(after(Task::Look, Report::default()), [past]);
        assert!(after(Task::Look, Report { is_saved: true, ..Report::default() }).is_empty());
    }
}
