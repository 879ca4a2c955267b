//! What a firm may fetch besides its statements: the time, digests of results, the list of members, and attestations.

use std::{collections::BTreeMap, time::Duration};

use futures::stream::{self, StreamExt, TryStreamExt};
use gridlock_net::runtime::timeout;
use gridlock_net::runtime::{Instant, timeout_at};
use gridlock_protocol::{
    Attestation, Attested, Dateline, Digest, Invalid, MemberPrefix, MembersDigest, QUORUM, Question, Refusal,
    Request, Response, RunId, SERVERS, ServerId, Signature, StatementBundle, VariantSince, WITNESSES,
};

use super::{
    Client,
    fanout::{Fanout, Recipients},
};
use crate::{Error, Owner, SealedBook, Trouble};

/// How long the last two servers get to attest, once five have.
const LAST_TWO_GRACE: Duration = Duration::from_millis(500);
const STRETCHES_AT_ONCE: usize = 4;

/// Each stretch of the list of members starts with another server, so that none is asked beyond the firm's rate limit.
fn in_turn(owner: &Owner, known: u32) -> Recipients {
    let stretch = u64::from(known) / MemberPrefix::MAX_AN_ANSWER as u64;
    Recipients::OneByOne(owner.tag.0.wrapping_add(stretch))
}

/// How long a further server is waited for if the clocks of five are split.
const TIE_BREAK: Duration = Duration::from_secs(10);

async fn next_time_ms(fanout: &mut Fanout<'_>) -> Result<u64, Error> {
    loop {
        match fanout.next().await? {
            (_, Response::Time(VariantSince(ms))) => return Ok(ms),
            (server, _) => fanout.reject(server, Invalid::Mismatch.into()),
        }
    }
}

impl Client {
    /// The servers' time in milliseconds since 1970, if it is before `bound_ms`. It is the third earliest of five or more
    /// clocks, so two liars cannot move it. If just three are so early, four others can outvote them.
    pub(crate) async fn servers_time_before(&self, bound_ms: u64) -> Result<Option<u64>, Error> {
        let unobserved = Self { observer: None, ..self.clone() };
        let mut fanout =
            Fanout::start(&unobserved, Recipients::All, 0, |_, _| Request::Time(VariantSince(())));
        let mut times = Vec::new();
        while times.len() < QUORUM {
            times.push(next_time_ms(&mut fanout).await?);
        }
        let count_early = |times: &[u64]| times.iter().filter(|&&ms| ms < bound_ms).count();
        while count_early(&times) == WITNESSES {
            if times.len() == SERVERS {
                return Ok(None);
            }
            let Ok(Ok(ms)) = timeout(TIE_BREAK, next_time_ms(&mut fanout)).await else { break };
            times.push(ms);
        }
        self.pace.iter().for_each(|pace| pace.restart());
        times.sort_unstable();
        Ok(Some(times[WITNESSES - 1]).filter(|&ms| ms < bound_ms))
    }

    /// The digest of a run's publication by the word of three servers, and so of an
    /// honest one, unless they have none.
    pub(crate) async fn publication(&self, owner: &Owner, run: RunId) -> Result<Option<Digest>, Error> {
        let unobserved = Self { observer: None, ..self.clone() };
        let question = Question::Publication(VariantSince((owner.tag, run)));
        let mut fanout = unobserved.ask(Recipients::All, &owner.key, question);
        let mut heard = Vec::new();
        loop {
            match fanout.next().await {
                Ok((_, Response::Publication(VariantSince(digest)))) => {
                    heard.push(digest);
                    if heard.iter().filter(|&&other| other == digest).count() == WITNESSES {
                        return Ok(Some(digest));
                    }
                }
                Ok((server, _)) => fanout.reject(server, Invalid::Mismatch.into()),
                Err(Error::Refused(Refusal::NotKept | Refusal::Abandoned)) => return Ok(None),
                Err(error) => return Err(error),
            }
        }
    }

    /// The next members after the first `known`, as three servers, and so an honest one, have them. Only one sends
    /// each stretch. There may be more if they are [`MembersDigest::MAX_MEMBERS`].
    pub async fn members_after(&self, owner: &Owner, known: u32) -> Result<Vec<MemberPrefix>, Error> {
        let digests = self.digests_of_members(owner, known).await?;
        let stretches = (known..).step_by(MemberPrefix::MAX_AN_ANSWER).zip(digests);
        let fetches =
            stream::iter(stretches).map(|(known, digest)| self.stretch_of_members(owner, known, digest));
        fetches.buffered(STRETCHES_AT_ONCE).try_concat().await
    }

    async fn stretch_of_members(
        &self,
        owner: &Owner,
        known: u32,
        digest: MembersDigest,
    ) -> Result<Vec<MemberPrefix>, Error> {
        let mut fanout = self.ask(in_turn(owner, known), &owner.key, Question::Members(owner.tag, known));
        loop {
            let (server, response) = fanout.next().await?;
            if let Response::Members(mut members) = response {
                // More may have been enrolled since.
                members.truncate(digest.count as usize);
                if MembersDigest::of(&members) == digest {
                    return Ok(members);
                }
            }
            fanout.reject(server, Invalid::Mismatch.into());
        }
    }

    async fn digests_of_members(&self, owner: &Owner, known: u32) -> Result<Vec<MembersDigest>, Error> {
        let mut fanout =
            self.ask(in_turn(owner, known), &owner.key, Question::MembersDigest(owner.tag, known));
        (1..WITNESSES).for_each(|_| fanout.ask_another());
        let (mut heard, mut idle) = (BTreeMap::new(), Vec::new());
        loop {
            let (server, response) = fanout.next().await?;
            let Response::MembersDigest(digests) = response else {
                fanout.reject(server, Invalid::Mismatch.into());
                continue;
            };
            heard.insert(server, digests.clone());
            if heard.values().filter(|&other| *other == digests).count() == WITNESSES {
                return Ok(digests);
            }
            // Honest servers differ while firms are being enrolled, so they are asked again.
            idle.push(server);
            if heard.len() >= WITNESSES {
                idle.drain(..).for_each(|server| fanout.reject(server, Trouble::Alone));
            }
        }
    }

    /// At least five servers' attestations of a statement that has been [read](SealedBook::read). Servers give them
    /// for as long as they keep it. It waits a little for all seven, since a notice needs five who still serve.
    pub async fn attestations(
        &self,
        owner: &Owner,
        book: &SealedBook,
        bundle: &StatementBundle,
    ) -> Result<Attested, Error> {
        let run = bundle.certificate.message.run;
        let mut fanout = self.ask(Recipients::All, &owner.key, Question::Attestation(owner.tag, run));
        let mut roots = [None; SERVERS];
        let mut by_epoch = BTreeMap::<u32, BTreeMap<ServerId, Signature>>::new();
        let mut enough: Option<(Attested, Instant)> = None;
        loop {
            let (server, response) = match &enough {
                None => fanout.next().await?,
                Some((attested, deadline)) => match timeout_at(*deadline, fanout.next()).await {
                    Ok(Ok(answer)) => answer,
                    _ => return Ok(attested.clone()),
                },
            };
            let Response::Attestation { epoch, signature } = response else {
                fanout.reject(server, Invalid::Mismatch.into());
                continue;
            };
            let root = *roots[server.index()].get_or_insert_with(|| book.share_tree(bundle, server).root());
            let dateline = &Dateline::of(self.charter(), &bundle.certificate.message);
            let attestation = Attestation { firm: owner.tag, run, dateline, epoch, root };
            if let Err(invalid) = attestation.verify(self.charter(), server, &signature) {
                fanout.reject(server, invalid.into());
                continue;
            }
            let alike = by_epoch.entry(epoch).or_default();
            alike.insert(server, signature);
            let attested = Attested { epoch, signatures: Vec::from_iter(alike.clone()) };
            if alike.len() == SERVERS {
                return Ok(attested);
            }
            if alike.len() >= QUORUM {
                let deadline = enough.map_or(Instant::now() + LAST_TWO_GRACE, |(_, deadline)| deadline);
                enough = Some((attested, deadline));
            }
        }
    }
}
