//! The seven operators and the auditor, all played by one process.

use gridlock_clearing::Audit;
use gridlock_client::{Client, Error};
use gridlock_protocol::{
    Charter, EarlyClose, Endorsed, Enrolment, Member, QUORUM, Refusal, RunId, ScheduleMode, SecretKey,
    Signable,
};
use tokio::task::JoinSet;

/// How many batches of an enrolment are under way at once.
const BATCHES_AT_ONCE: usize = 4;
/// These operators enrol only made-up firms, so their enrolments need not lapse.
const LAST_RUN: RunId = RunId(u64::MAX);

/// A charter, with the secret keys behind it.
pub struct Operators {
    charter: Charter,
    keys: Vec<SecretKey>,
    auditor: Option<SecretKey>,
}

impl Operators {
    /// `keys` are the operators', and must be at least five.
    pub fn new(charter: Charter, keys: Vec<SecretKey>, auditor: Option<SecretKey>) -> Self {
        Self { charter, keys, auditor }
    }

    /// Their charter.
    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    /// Enrols firms, and returns those that the servers turned down.
    pub async fn enrol(&self, client: &Client, members: &[Member]) -> Result<Vec<Member>, Error> {
        let signers = self.charter.limits().enrolment_signatures.into();
        let mut turned_down = Vec::new();
        for round in members.chunks(BATCHES_AT_ONCE * Enrolment::MAX_MEMBERS) {
            let mut batches = JoinSet::new();
            for members in round.chunks(Enrolment::MAX_MEMBERS) {
                let batch =
                    self.endorse(Enrolment { last_run: LAST_RUN, members: members.to_vec() }, signers)?;
                let client = client.clone();
                batches.spawn(async move { (client.enrol(&batch).await, batch.message.members) });
            }
            for (places, members) in batches.join_all().await {
                turned_down.extend(places?.iter().filter_map(|&place| members.get(place as usize).cloned()));
            }
        }
        Ok(turned_down)
    }

    /// Gives the quotas in these first records to firms that are enrolled with the same keys. If that fails, returns some for which it did.
    pub async fn change_quotas(&self, client: &Client, wanted: Vec<Member>) -> Result<Vec<Member>, Error> {
        let mut changes = Vec::new();
        for member in wanted {
            match client.member(member.id.tag(), &self.keys[0]).await {
                Ok(old) if (old.key, old.max_slots) == (member.key, member.max_slots) => {}
                Ok(old) if old.key == member.key => changes.push(old.successor(old.key, member.max_slots)),
                Ok(_) | Err(Error::Refused(Refusal::UnknownFirm)) => return Ok(vec![member]),
                Err(error) => return Err(error),
            }
        }
        // Cuts may have to make room for the rest.
        let turned_down = self.enrol(client, &changes).await?;
        self.enrol(client, &turned_down).await
    }

    /// Has five operators close the open run now.
    pub async fn close(&self, client: &Client, run: RunId, mode: ScheduleMode) -> Result<(), Error> {
        client.close(&self.endorse(EarlyClose { run, mode }, QUORUM)?).await
    }

    /// What the auditor learns of a published run, if there is an auditor.
    pub async fn audit(&self, client: &Client, run: RunId) -> Result<Option<Audit>, Error> {
        let Some(auditor) = &self.auditor else { return Ok(None) };
        let bytes = client.audit(auditor, run).await?;
        Ok(Some(Audit::from_bytes(&bytes).ok_or(gridlock_protocol::Invalid::Contents)?))
    }

    fn endorse<T: Signable>(&self, message: T, signers: usize) -> Result<Endorsed<T>, Error> {
        let mut endorsed = Endorsed::new(message);
        self.keys.iter().take(signers).try_for_each(|key| endorsed.endorse(&self.charter, key))?;
        Ok(endorsed)
    }
}
