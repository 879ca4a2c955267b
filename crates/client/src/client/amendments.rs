//! Following the charter's amendments. An enactment proves itself, so it is taken from any one server.

use std::sync::{Arc, PoisonError, atomic::Ordering::Relaxed};
use std::time::Duration;

use futures::future::ready;
use futures::stream::{FuturesUnordered, StreamExt};
use gridlock_net::NetError;
use gridlock_net::runtime::{Instant, JoinSet};
use gridlock_protocol::{
    Amendment, Charter, DecodeError, Enactment, Endorsed, Invalid, QUORUM, Request, Response, ServerId,
    WITNESSES,
};

use super::fanout::{Fanout, Recipients};
use super::{Client, Shared};
use crate::Error;

const TIMEOUT: Duration = Duration::from_secs(3);
/// For how long five servers' word on the charter lets books be sent.
const CONFIRMATION_LASTS: Duration = Duration::from_secs(60);
/// The least time between two searches that nobody waits for.
const SEARCH_GAP: Duration = Duration::from_secs(1);
/// A fork that is older than so many amendments shows only in that no account is agreed.
const MOST_COMPARED: u32 = 4;

impl Shared {
    /// Only an amendment is ever sent in a version that its asker has not used.
    pub(super) fn note_version(&self, server: ServerId, answer: &Result<Response, NetError>) {
        let is_ahead = matches!(answer, Err(NetError::Unreadable(DecodeError::Version(_))));
        self.is_ahead[server.index()].fetch_or(is_ahead, Relaxed);
    }

    pub(super) fn check_version(&self) -> Result<(), Error> {
        let ahead = self.is_ahead.iter().filter(|is_ahead| is_ahead.load(Relaxed)).count();
        if ahead < WITNESSES { Ok(()) } else { Err(Error::LaterCharter) }
    }
}

impl Client {
    /// Asks the servers for amendments, and returns once five have answered or the others have failed to. Every
    /// request that is in trouble does the same, so this is only for one who needs [`Self::charter`] first.
    /// Says how many have answered.
    pub async fn follow_amendments(&self) -> usize {
        let mut asked = JoinSet::new();
        for server in ServerId::ALL {
            asked.spawn(self.clone().follow_amendments_of(server));
        }
        let mut answered = 0;
        while answered < QUORUM
            && let Some(outcome) = asked.join_next().await
        {
            answered += usize::from(outcome.unwrap_or(false));
        }
        answered
    }

    /// An account only counts amendments. So while `asking` goes on, this compares the last few with the servers', and
    /// fails if three have another.
    pub(crate) async fn unless_forked<T>(
        &self,
        asking: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        Ok(futures::future::try_join(self.check_succession(), asking).await?.1)
    }

    async fn check_succession(&self) -> Result<(), Error> {
        let charter = self.charter();
        let shared = charter.amendments().saturating_sub(MOST_COMPARED);
        let ours = charter.enactments_after(shared);
        let differs =
            async |server| match self.link(server).request(TIMEOUT, &|_| Request::Enactments(shared)).await {
                Ok(Response::Enactments(theirs)) => {
                    Some(ours.iter().zip(&theirs).any(|(a, b)| a.message != b.message))
                }
                _ => None,
            };
        let asked = ServerId::ALL.into_iter().filter(|_| !ours.is_empty());
        let answers = FuturesUnordered::from_iter(asked.map(differs)).filter_map(ready).take(QUORUM);
        let differing = answers.filter(|&differs| ready(differs)).count().await;
        if differing < WITNESSES { Ok(()) } else { Err(Error::ForkedCharter) }
    }

    /// Has the servers enact an amendment, and returns once [`Self::charter`] is certified to have it.
    pub async fn amend(&self, wish: &Endorsed<Amendment>) -> Result<(), Error> {
        let request = Request::Amend(wish.clone().into());
        let mut fanout = Fanout::start(self, Recipients::All, 0, move |_, _| request.clone());
        while !self.charter().enactments().iter().any(|it| it.message.amendment == wish.message) {
            let (server, response) = fanout.next().await?;
            self.follow_answer(&mut fanout, server, response);
        }
        Ok(())
    }

    /// The charter, once five of its servers have lately said that it has no further amendment.
    pub(super) async fn confirm_charter(&self) -> Result<&Charter, Error> {
        // Each pass is for one version of the charter.
        loop {
            let shared = self.shared();
            if shared.confirmed_at().is_some_and(|then| then.elapsed() < CONFIRMATION_LASTS) {
                return Ok(&shared.charter);
            }
            let (known, unobserved) = (shared.charter.amendments(), Self { observer: None, ..self.clone() });
            let mut fanout =
                Fanout::start(&unobserved, Recipients::All, 0, move |_, _| Request::Enactments(known));
            let mut confirmed = 0;
            while shared.amended.get().is_none() {
                if confirmed == QUORUM {
                    *shared.confirmed_at() = Some(fanout.started);
                    return Ok(&shared.charter);
                }
                match fanout.next().await? {
                    (_, Response::Enactments(enactments)) if enactments.is_empty() => confirmed += 1,
                    (server, response) => self.follow_answer(&mut fanout, server, response),
                }
            }
        }
    }

    fn follow_answer(&self, fanout: &mut Fanout<'_>, server: ServerId, response: Response) {
        if let Response::Enactments(enactments) = response {
            self.follow(&enactments);
        }
        fanout.reject(server, Invalid::Mismatch.into());
    }

    /// [`Self::follow_amendments`] in the background, unless that was begun a moment ago.
    pub(super) fn search_for_amendments(&self) {
        let mut searched_at = self.shared().searched_at.lock().unwrap_or_else(PoisonError::into_inner);
        if searched_at.is_none_or(|then| then.elapsed() >= SEARCH_GAP) {
            *searched_at = Some(Instant::now());
            // No five answers end it, since the one server that knows more may be the slowest.
            for server in ServerId::ALL {
                gridlock_net::runtime::spawn(self.clone().follow_amendments_of(server));
            }
        }
    }

    /// True if the server has no more. A short answer does not say so, since it may lack the certificate of the next.
    async fn follow_amendments_of(self, server: ServerId) -> bool {
        loop {
            let known = self.charter().amendments();
            let answer = self.link(server).request(TIMEOUT, &|_| Request::Enactments(known)).await;
            self.shared().note_version(server, &answer);
            let Ok(Response::Enactments(enactments)) = answer else { return false };
            self.follow(&enactments);
            if self.charter().amendments() == known {
                return true;
            }
        }
    }

    /// Takes each enactment that is the next, and is certified. Later requests go to the servers that it names.
    fn follow(&self, enactments: &[Endorsed<Enactment>]) {
        for enactment in enactments.iter().take(Enactment::MAX_AN_ANSWER) {
            let shared = self.shared();
            if let Ok(charter) = shared.charter.follow(enactment) {
                let amended = || Shared::new(shared.host.clone(), charter, self.options, shared.source);
                shared.amended.get_or_init(|| Arc::new(amended()));
            }
        }
    }
}
