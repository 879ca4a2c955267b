//! How a charter changes: a hash chain of enactments, each certified by the servers of the charter before it.
//! `docs/amendments.md` has the protocol, and what it assumes.

use std::cmp::Ordering;

use gridlock_sharing::ServerId;
use jiff::SignedDuration;
use serde::{Deserialize, Serialize};

use crate::{
    Charter, CharterError, Digest, Endorsed, Invalid, QUORUM, RestorePoint, RunId, Signable, Since, Terms,
    version_of,
};

/// Five operators' wish that other terms be in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// The [digest](Charter::digest) of the charter in force. Naming it makes a replay harmless.
    pub replaces: Digest,
    /// The log takes it only until this run closes. See [`RunId::last_of_proposal`].
    pub last_run: RunId,
    /// All of the new terms.
    pub terms: Terms,
}

impl Amendment {
    /// No three operators are replaced within this time.
    pub const REPLACEMENT_WINDOW: SignedDuration = SignedDuration::from_hours(365 * 24);
    /// So for this long after it was last known to be in force, a charter has at most two former operators. The
    /// margin is for late closes and wrong clocks.
    pub const TRUSTING_PERIOD: SignedDuration = SignedDuration::from_hours(300 * 24);
}

impl Signable for Amendment {
    const NAMESPACE: &'static str = "gridlock v1 amendment";
}

/// An amendment, with where the log was when it took effect. A server signs it only after that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enactment {
    /// The amendment.
    pub amendment: Amendment,
    /// The run that was open. It is the first under the new terms.
    pub open_run: RunId,
    /// The first run whose publication the new terms' keys sign.
    pub first_unpublished: RunId,
    /// The first run that was neither published nor abandoned.
    pub first_undecided: RunId,
    /// The view and the hash of the block at whose end it took effect.
    pub block: (u64, Digest),
    /// If it is a *restoration*, the point from which the cooperative begins again. Its block never existed. A
    /// server signs it once the log that begins with it has a final block.
    pub restores: Since<4, RestorePoint>,
}

impl Enactment {
    /// The most that a server hands over at once.
    pub const MAX_AN_ANSWER: usize = 16;
}

impl Signable for Enactment {
    const NAMESPACE: &'static str = "gridlock v1 enactment";
}

/// How the history of one charter stands to that of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Succession {
    /// They have the same enactments.
    Same,
    /// It has all of the other's, and more.
    Ahead,
    /// The other has all of its, and more.
    Behind,
    /// Neither follows from the other. So it is with the charters of two cooperatives.
    Forked,
}

impl Terms {
    /// A three-way merge of all that a copy's holder may edit. These terms follow the `agreed` ones.
    fn keep_corrections(&mut self, agreed: &Self, corrected: &Self) {
        fn keep<T: Clone + PartialEq>(amended: &mut T, agreed: &T, corrected: &T) {
            if amended == agreed {
                amended.clone_from(corrected);
            }
        }
        keep(&mut self.web.urls, &agreed.web.urls, &corrected.web.urls);
        let seats = self.operators.iter_mut().zip(&agreed.operators).zip(&corrected.operators);
        for ((amended, agreed), corrected) in seats.filter(|((amended, agreed), _)| amended.key == agreed.key)
        {
            keep(&mut amended.name, &agreed.name, &corrected.name);
            keep(&mut amended.address, &agreed.address, &corrected.address);
            keep(&mut amended.peer_address, &agreed.peer_address, &corrected.peer_address);
            keep(&mut amended.run_address, &agreed.run_address, &corrected.run_address);
        }
    }

    /// The seats that have another key than in `other`.
    fn seats_changed_from(&self, other: &Self) -> impl Iterator<Item = ServerId> {
        let seats = ServerId::ALL.into_iter().zip(self.operators.iter().zip(&other.operators));
        seats.filter(|(_, (new, old))| new.key != old.key).map(|(seat, _)| seat)
    }
}

impl Charter {
    /// Names this charter, with all its amendments so far.
    pub fn digest(&self) -> Digest {
        self.enactments.last().map_or(Digest(self.id().0), |last| last.message.digest(self.id()))
    }

    /// The one comparison of charters. Signatures and corrected addresses do not count.
    pub fn compare(&self, other: &Self) -> Succession {
        let mut pairs = self.enactments.iter().zip(&other.enactments);
        if self.id() != other.id() || pairs.any(|(ours, theirs)| ours.message != theirs.message) {
            return Succession::Forked;
        }
        match self.enactments.len().cmp(&other.enactments.len()) {
            Ordering::Equal => Succession::Same,
            Ordering::Greater => Succession::Ahead,
            Ordering::Less => Succession::Behind,
        }
    }

    /// How often it has been amended. Two charters with the same count may differ: see [`Self::compare`].
    pub fn amendments(&self) -> u32 {
        self.enactments.len() as u32
    }

    /// Its enactments, oldest first.
    pub fn enactments(&self) -> &[Endorsed<Enactment>] {
        &self.enactments
    }

    /// The next few enactments for one who has the first `known`.
    pub fn enactments_after(&self, known: u32) -> Vec<Endorsed<Enactment>> {
        self.enactments.iter().skip(known as usize).take(Enactment::MAX_AN_ANSWER).cloned().collect()
    }

    /// How often an operator has been replaced, or the cooperative restored.
    pub fn epoch(&self) -> u32 {
        self.epoch_changes().count() as u32
    }

    /// How often an operator has been replaced.
    pub fn replacements(&self) -> u32 {
        self.epoch_changes().filter(|it| it.gap().is_none()).count() as u32
    }

    /// Terms with the keys of `epoch`, if that has begun, and had not ended when `run` was published.
    pub(crate) fn attesters_of(&self, run: RunId, epoch: u32) -> Option<&Terms> {
        let had_ended =
            self.epoch_changes().nth(epoch as usize).is_some_and(|end| end.first_unpublished <= run);
        let later = self.epoch_changes().map(|it| &it.amendment.terms);
        [&self.founding].into_iter().chain(later).nth(epoch as usize).filter(|_| !had_ended)
    }

    /// The enactments that began an epoch, oldest first.
    pub fn epoch_changes(&self) -> impl Iterator<Item = &Enactment> {
        let enactments = self.enactments.iter().map(|it| &it.message);
        let begins_one = |(it, before): &(&Enactment, &Terms)| {
            it.gap().is_some() || it.amendment.terms.seats_changed_from(before).next().is_some()
        };
        enactments.zip(self.all_terms()).filter(begins_one).map(|(enactment, _)| enactment)
    }

    /// Whether servers that know each other by this charter do by `other` too: the epoch, keys and addresses are the same.
    pub fn has_the_seats_of(&self, other: &Self) -> bool {
        self.epoch() == other.epoch()
            && ServerId::ALL.into_iter().all(|seat| {
                let [ours, theirs] = [self, other].map(|charter| charter.operator(seat));
                (ours.key, ours.addresses()) == (theirs.key, theirs.addresses())
            })
    }

    /// Checks that `terms` may follow those in force, and gives the seat whose operator they replace.
    pub fn check_successor(&self, terms: &Terms) -> Result<Option<ServerId>, CharterError> {
        terms.check()?;
        if terms.currency != self.terms().currency {
            return Err(CharterError::OtherCurrency);
        }
        if !(version_of(terms)..=terms.version).contains(&self.terms().version) {
            return Err(CharterError::VersionTooLow);
        }
        let seats: Vec<_> = terms.seats_changed_from(self.terms()).collect();
        let [seat] = seats[..] else {
            return if seats.is_empty() { Ok(None) } else { Err(CharterError::SeveralReplaced) };
        };
        let newcomer = &terms.operators[seat.index()];
        match self.all_terms().flat_map(|terms| &terms.operators).any(|old| old.key == newcomer.key) {
            true => Err(CharterError::FormerKey(newcomer.name.clone())),
            false => Ok(Some(seat)),
        }
    }

    /// The terms of the last amendment or the founding, without this copy's corrections of names and addresses.
    pub fn agreed_terms(&self) -> &Terms {
        self.terms_after(|_| true)
    }

    /// The charter that follows this one, if five of this one's servers certify it. A name or an address that was
    /// corrected in this copy stays, unless the amendment changes that very one.
    pub fn follow(&self, certified: &Endorsed<Enactment>) -> Result<Self, Invalid> {
        if certified.message.amendment.replaces != self.digest() {
            return Err(Invalid::Mismatch);
        }
        self.check_successor(&certified.verify(self, QUORUM)?.amendment.terms)
            .map_err(|_| Invalid::Contents)?;
        let mut next = self.clone().extended(certified.clone());
        next.terms.keep_corrections(self.agreed_terms(), self.terms());
        Ok(next)
    }

    /// The charter of a replica of the log, which has `enactments` from there and needs no certificates. It
    /// convinces nobody else.
    pub fn as_enacted(&self, enactments: &[Enactment]) -> Self {
        let founded = Self { terms: self.founding.clone(), enactments: Vec::new(), ..self.clone() };
        enactments.iter().cloned().map(Endorsed::new).fold(founded, Self::extended)
    }

    fn extended(mut self, enactment: Endorsed<Enactment>) -> Self {
        self.terms = enactment.message.amendment.terms.clone();
        self.enactments.push(enactment);
        self
    }

    /// The terms under which `run` closes, and its books are admitted.
    pub fn terms_of(&self, run: RunId) -> &Terms {
        self.terms_after(|enactment| enactment.open_run <= run)
    }

    /// The first run for which a book that is not replaced no longer stands. The `abandoned` runs, oldest first,
    /// use up none of its own. An amended expiry holds for the books that stand then, and revives none: a book
    /// that only a later abandonment brings back keeps its own.
    pub fn expiry(&self, first_run: RunId, abandoned: &[RunId]) -> RunId {
        let (mut limits, mut earliest) = (&self.terms_of(first_run).limits, first_run);
        for (enactment, before) in self.enactments.iter().map(|it| &it.message).zip(self.all_terms()) {
            let amended = &enactment.amendment.terms.limits;
            let abandoned_then =
                &abandoned[..abandoned.partition_point(|&run| run < enactment.first_undecided)];
            let stood =
                (first_run.next()..limits.expiry(first_run, abandoned_then)).contains(&enactment.open_run);
            if stood && amended.book_expiry_runs != before.limits.book_expiry_runs {
                (limits, earliest) = (amended, enactment.open_run);
            }
        }
        limits.expiry(first_run, abandoned).max(earliest)
    }

    /// The terms whose keys sign the publication of `run`.
    pub(crate) fn signers_of(&self, run: RunId) -> &Terms {
        self.terms_after(|enactment| enactment.first_unpublished <= run)
    }

    /// The terms whose keys may have signed a receipt for `run`. A late book is for the run after the open one.
    pub(crate) fn signers_of_receipts(&self, run: RunId) -> impl Iterator<Item = &Terms> {
        self.all_terms().skip(self.enactments.partition_point(|it| it.message.open_run.next() < run))
    }

    /// The oldest run that retention keeps once `published` is. It never goes back, whatever the amendments.
    pub fn oldest_retained(&self, published: RunId) -> RunId {
        let ends =
            self.enactments.iter().map(|it| RunId(it.message.open_run.0 - 1)).filter(|&end| end < published);
        let by_its_terms = |run: RunId| {
            self.runs_before(run.next(), self.terms_of(run).limits.statement_retention_runs.into())
        };
        ends.map(by_its_terms).fold(by_its_terms(published), RunId::max)
    }

    fn terms_after(&self, has_come: impl Fn(&Enactment) -> bool) -> &Terms {
        let last = self.enactments.iter().rfind(|it| has_come(&it.message));
        last.map_or(&self.founding, |last| &last.message.amendment.terms)
    }

    /// The founding terms, and then those of each amendment.
    pub fn all_terms(&self) -> impl Iterator<Item = &Terms> {
        [&self.founding].into_iter().chain(self.enactments.iter().map(|it| &it.message.amendment.terms))
    }
}
