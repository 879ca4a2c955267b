//! Every way in which the recorded clients reach the servers. Nothing here goes unrecorded.

use std::sync::Arc;
use std::time::{Duration, Instant};

use gridlock_client::{Client, Error, Owner};
use gridlock_net::Link;
use gridlock_protocol::{
    BookId, Question, Request, RunId, SERVERS, ServerId, Session, SignedQuestion, Status, WITNESSES,
};
use parking_lot::Mutex;

use super::trade::Deal;
use super::{Load, Recorder};
use crate::history::{Answer, Asked, Firm, Invoice, Run, What};

/// How long one server has for one question that is put to it alone.
const ATTEMPT: Duration = Duration::from_secs(3);

pub(super) struct Clients {
    pub load: Load,
    pub recorder: Arc<Recorder>,
    pub client: Client,
    pub links: [Link; SERVERS],
    pub ids: Vec<String>,
    pub owners: Vec<Owner>,
    /// Those of each firm.
    pub deals: Vec<Vec<Deal>>,
    pub first_run: Run,
    pub newest_saved: Mutex<Vec<Option<BookId>>>,
    /// What each server last said, unless it has since been silent.
    pub statuses: Mutex<[Option<Status>; SERVERS]>,
}

impl Clients {
    pub fn client_of(&self, asker: Option<Firm>) -> Client {
        self.recorder.client_of(asker)
    }

    pub async fn fetch(&self, firm: Firm, run: Run) -> Result<Vec<(Invoice, u64)>, Error> {
        self.recorder.fetch(firm, &self.owners[firm], run).await
    }

    /// Asks the library where a firm stands.
    pub async fn account(&self, firm: Firm) {
        let from_ms = self.recorder.now_ms();
        match self.client_of(Some(firm)).account(&self.owners[firm]).await {
            Ok(account) => {
                self.recorder.note_since(from_ms, What::Account { firm, sequence: account.sequence })
            }
            Err(error) => self.recorder.failed(from_ms, firm, Asked::Account { firm }, &error),
        }
    }

    /// Puts a question to one server, once, signed by `asker` whether or not it may ask that.
    pub async fn ask(&self, server: ServerId, asker: Firm, question: Question) -> Answer {
        let (charter, key) = (self.client.charter().id(), &self.owners[asker].key);
        let build = |session| Request::Ask(SignedQuestion::new(charter, server, session, question, key));
        self.request(server, Some(asker), build).await
    }

    /// Does what a server would that passed on a firm's question: it is signed, but not for this connection.
    pub async fn replay(&self, server: ServerId, firm: Firm, question: Question) -> Answer {
        let (charter, key) = (self.client.charter().id(), &self.owners[firm].key);
        let signed = SignedQuestion::new(charter, server, Session([7; 32]), question, key);
        self.request(server, None, |_| Request::Ask(signed.clone())).await
    }

    pub async fn status(&self, server: ServerId) -> Option<Status> {
        let answer = self.request(server, None, |_| Request::Status).await;
        let status = if let Answer::Status(status) = answer { Some(*status) } else { None };
        self.statuses.lock()[server.index()].clone_from(&status);
        status
    }

    async fn request(
        &self,
        server: ServerId,
        asker: Option<Firm>,
        build: impl Fn(Session) -> Request,
    ) -> Answer {
        let asked_at = Instant::now();
        let outcome = self.links[server.index()].request(ATTEMPT, &build).await;
        self.recorder.exchange(server, asker, &build(Session([0; 32])), asked_at.elapsed(), &outcome)
    }

    /// The latest run that three servers say is published, or 0.
    pub fn published(&self) -> Run {
        self.witnessed(|status| status.published)
    }

    /// The latest run that three servers say is open, or 0.
    pub fn open_run(&self) -> Run {
        self.witnessed(|status| status.open_run)
    }

    fn witnessed(&self, run: impl Fn(&Status) -> Option<RunId>) -> Run {
        let mut runs = self.statuses.lock().each_ref().map(|status| status.as_ref().and_then(&run));
        runs.sort_unstable();
        runs[SERVERS - WITNESSES].map_or(0, |run| run.0)
    }
}
