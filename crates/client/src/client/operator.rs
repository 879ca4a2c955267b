//! What operators, the auditor and anybody else may ask.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlock_book::FirmTag;
use gridlock_protocol::{
    Abandonment, AuditShare, EarlyClose, Endorsed, Enrolment, Invalid, Lookup, Member, Night, QUORUM,
    Question, Refresh, Request, Rescheduling, Response, RunId, SecretKey, ServerId, Status, Trips,
    VariantSince, WITNESSES,
};

use super::{
    Client,
    fanout::{Fanout, Recipients},
};
use crate::{Error, Trouble};

impl Client {
    /// Submits an enrolment, and returns the places of the records that are not in force: they do not
    /// name the record that is. Five servers know the rest on return.
    pub async fn enrol(&self, batch: &Endorsed<Enrolment>) -> Result<Vec<u32>, Error> {
        batch.check(self.charter())?;
        let batch = batch.clone();
        let mut fanout = Fanout::start(self, Recipients::All, 0, move |_, _| Request::Enrol(batch.clone()));
        let mut heard = Vec::new();
        loop {
            match fanout.next().await? {
                (_, Response::Enrolled { rejected }) => {
                    heard.push(rejected.clone());
                    if heard.iter().filter(|&other| *other == rejected).count() == QUORUM {
                        return Ok(rejected);
                    }
                }
                (server, _) => fanout.reject(server, Invalid::Mismatch.into()),
            }
        }
    }

    /// The record in force under `firm`, as five servers state it to an operator.
    pub async fn member(&self, firm: FirmTag, operator: &SecretKey) -> Result<Member, Error> {
        let (charter, key) = (self.charter().clone(), operator.clone());
        let seat = charter.server_with(&key.public()).ok_or(Invalid::NotAnOperator)?;
        let mut fanout = Fanout::start(self, Recipients::All, 0, move |server, session| {
            let message = Lookup::new(&charter, server, session, firm);
            Request::Member(Endorsed { message, signatures: vec![(seat, key.sign(charter.id(), &message))] })
        });
        let mut heard = BTreeMap::new();
        loop {
            match fanout.next().await? {
                (server, Response::Member(member)) => {
                    heard.insert(server, member.clone());
                    if heard.values().filter(|&other| *other == member).count() >= QUORUM {
                        return Ok(*member);
                    }
                    // It may have been behind, so it is asked again until five agree.
                    fanout.reject(server, Invalid::Mismatch.into());
                }
                (server, _) => fanout.reject(server, Invalid::Mismatch.into()),
            }
        }
    }

    /// Closes a run early, and returns once five servers say that it is closed.
    pub async fn close(&self, wish: &Endorsed<EarlyClose>) -> Result<(), Error> {
        wish.verify(self.charter(), QUORUM)?;
        self.have_confirmed(Request::Close(wish.clone()), |response| matches!(response, Response::Closed))
            .await
    }

    /// Gives up the run in progress, and returns once five servers say that it is abandoned.
    pub async fn abandon(&self, wish: &Endorsed<Abandonment>) -> Result<(), Error> {
        wish.verify(self.charter(), QUORUM)?;
        self.have_confirmed(Request::Abandon(wish.clone()), |response| {
            matches!(response, Response::Abandoned)
        })
        .await
    }

    /// Sets the open run's cutoff, and returns once five servers say that it is set.
    pub async fn reschedule(&self, wish: &Endorsed<Rescheduling>) -> Result<(), Error> {
        wish.verify(self.charter(), QUORUM)?;
        let confirms = |response: &Response| matches!(response, Response::Rescheduled);
        self.have_confirmed(Request::Reschedule(wish.clone()), confirms).await
    }

    /// Asks for a refresh of the seeds, and returns once five servers say that it is due or done.
    pub async fn refresh(&self, wish: &Endorsed<Refresh>) -> Result<(), Error> {
        wish.verify(self.charter(), QUORUM)?;
        self.have_confirmed(Request::Refresh(wish.clone()), |response| {
            matches!(response, Response::RefreshDue)
        })
        .await
    }

    async fn have_confirmed(&self, request: Request, confirms: fn(&Response) -> bool) -> Result<(), Error> {
        let mut fanout = Fanout::start(self, Recipients::All, 0, move |_, _| request.clone());
        let mut confirmed = 0;
        while confirmed < QUORUM {
            match fanout.next().await? {
                (_, response) if confirms(&response) => confirmed += 1,
                (server, _) => fanout.reject(server, Invalid::Mismatch.into()),
            }
        }
        Ok(())
    }

    /// Fetches, verifies and opens a run's audit, from three honest servers.
    pub async fn audit(&self, auditor: &SecretKey, run: RunId) -> Result<Vec<u8>, Error> {
        let mut fanout = self.ask(Recipients::All, auditor, Question::Audit(run));
        let mut shares = Vec::new();
        loop {
            let (server, response) = fanout.next().await?;
            let checked = match response {
                Response::Audit(share) if share.certificate.message.run == run => {
                    share.verify(self.charter()).map(|()| *share)
                }
                _ => Err(Invalid::Mismatch),
            };
            match checked {
                Ok(share) => shares.push(share),
                Err(invalid) => fanout.reject(server, invalid.into()),
            }
            if let Some(audit) = AuditShare::combine(&shares) {
                return Ok(audit);
            }
        }
    }

    /// Asks one server how it is, once.
    pub async fn status(&self, server: ServerId, timeout: Duration) -> Result<Status, Trouble> {
        match self.link(server).request(timeout, &|_| Request::Status).await? {
            Response::Status(status) => Ok(*status),
            Response::Refused(refusal) => Err(Trouble::Refused(refusal)),
            _ => Err(Invalid::Mismatch.into()),
        }
    }

    /// Asks one server what it has seen of past runs, once.
    pub async fn nights(&self, server: ServerId, timeout: Duration) -> Result<Vec<Night>, Trouble> {
        match self.link(server).request(timeout, &|_| Request::Nights).await? {
            Response::Nights(nights) if nights.len() <= Night::KEPT => Ok(nights),
            Response::Refused(refusal) => Err(Trouble::Refused(refusal)),
            _ => Err(Invalid::Mismatch.into()),
        }
    }

    /// Asks one server how its workers are, once.
    pub async fn workers(
        &self,
        server: ServerId,
        timeout: Duration,
    ) -> Result<Vec<gridlock_protocol::WorkerStatus>, Trouble> {
        match self.link(server).request(timeout, &|_| Request::Workers).await? {
            Response::Workers(workers) if workers.len() <= gridlock_protocol::WorkerStatus::MOST => {
                Ok(workers)
            }
            Response::Refused(refusal) => Err(Trouble::Refused(refusal)),
            _ => Err(Invalid::Mismatch.into()),
        }
    }

    /// The gibibytes that a server says its disk lacks for one more day. None answers under a charter before version 4.
    pub async fn disk_shortage(&self, server: ServerId, timeout: Duration) -> Option<u64> {
        match self.link(server).request(timeout, &|_| Request::DiskShortage(VariantSince(()))).await {
            Ok(Response::DiskShortage(VariantSince(gibibytes))) => Some(gibibytes),
            _ => None,
        }
    }

    /// The most slots that a firm gets now if it has neither a quota nor a book. It is the third lowest answer, so two
    /// servers cannot lower it. None answers under a charter before version 4.
    pub async fn room(&self, timeout: Duration) -> Option<u32> {
        let ask = async |server| match self
            .link(server)
            .request(timeout, &|_| Request::Room(VariantSince(())))
            .await
        {
            Ok(Response::Room(VariantSince(slots))) => Some(slots),
            _ => None,
        };
        let mut answers =
            Vec::from_iter(futures::future::join_all(ServerId::ALL.map(ask)).await.into_iter().flatten());
        answers.sort_unstable();
        answers.get(WITNESSES - 1).copied()
    }

    /// The [trips](Trips) of a published run, by the word of those who ended it.
    pub async fn trips_of(&self, run: RunId, timeout: Duration) -> Option<u64> {
        self.median_of_trips(timeout, |trips| {
            trips.counted.filter(|&(of, _)| of == run).map(|(_, count)| count)
        })
        .await
    }

    /// The same for the open run, if it closed now.
    pub async fn forecast_of_trips(&self, timeout: Duration) -> Option<u64> {
        self.median_of_trips(timeout, |trips| trips.forecast).await
    }

    async fn median_of_trips(&self, timeout: Duration, figure: impl Fn(Trips) -> Option<u64>) -> Option<u64> {
        let ask = async |server| match self
            .link(server)
            .request(timeout, &|_| Request::Trips(VariantSince(())))
            .await
        {
            Ok(Response::Trips(VariantSince(trips))) => figure(trips),
            _ => None,
        };
        let mut answers =
            Vec::from_iter(futures::future::join_all(ServerId::ALL.map(ask)).await.into_iter().flatten());
        answers.sort_unstable();
        answers.get(answers.len() / 2).copied()
    }

    /// Asks all seven at once. The answers are in the servers' order.
    pub async fn statuses(&self, timeout: Duration) -> Vec<(ServerId, Result<Status, Trouble>)> {
        let ask = async |server| (server, self.status(server, timeout).await);
        futures::future::join_all(ServerId::ALL.map(ask)).await
    }
}
