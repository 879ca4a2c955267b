//! A cooperative with fixed keys, for the tests.

use gridlock_client::{Draft, Owner, SealedBook};
use gridlock_protocol::{
    Abandonment, Charter, Digest, EarlyClose, Endorsed, Enrolment, FirmId, Limits, Member, Operator,
    Publication, RunId, Schedule, ScheduleMode, SecretKey, ServerId, Signable, Terms,
};
use gridlock_rules::run::{BlobRef, Outcome, Vote};
use gridlock_sharing::{Label, Seed, Seeds};

pub fn operator_key(server: ServerId) -> SecretKey {
    SecretKey::from_bytes(&[server.get(); 32])
}

pub fn charter(schedule: Schedule, limits: Limits) -> Charter {
    let operator = |server: ServerId| Operator {
        name: server.to_string(),
        key: operator_key(server).public(),
        address: "nowhere:1".into(),
        peer_address: "nowhere:2".into(),
        run_address: "nowhere:3".into(),
    };
    let terms = Terms::new("Test", "EUR", ServerId::ALL.map(operator).into());
    Charter::new(Terms { schedule, limits, ..terms }).unwrap()
}

pub fn endorsed<T: Signable>(charter: &Charter, message: T, signers: &[ServerId]) -> Endorsed<T> {
    let mut endorsed = Endorsed::new(message);
    signers.iter().for_each(|&server| endorsed.endorse(charter, &operator_key(server)).unwrap());
    endorsed
}

pub fn enrolment(charter: &Charter, members: Vec<Member>) -> Endorsed<Enrolment> {
    endorsed(charter, Enrolment { members }, &ServerId::ALL[..3])
}

pub fn early_close(charter: &Charter, run: RunId) -> Endorsed<EarlyClose> {
    endorsed(charter, EarlyClose { run, mode: ScheduleMode::Fixed }, &ServerId::ALL[..5])
}

pub fn abandonment(charter: &Charter, run: RunId) -> Endorsed<Abandonment> {
    endorsed(charter, Abandonment { run }, &ServerId::ALL[2..])
}

/// Firm number `firm` under its key of `generation`.
pub fn firm(firm: u8, generation: u8) -> (Member, Owner) {
    let id = FirmId::new(format!("F{firm}")).unwrap();
    let key = SecretKey::from_bytes(&Digest::of("firm key", &(firm, generation)).0);
    let (tag, public) = (id.tag(), key.public());
    let replaces = generation.checked_sub(1).map(|before| self::firm(firm, before).0.digest());
    (Member { id, key: public, replaces, max_slots: 64 }, Owner { tag, key })
}

pub fn book(
    charter: &Charter,
    owner: &Owner,
    sequence: u64,
    accounts_for: Option<RunId>,
    slots_a_side: u32,
) -> SealedBook {
    let draft = Draft::blank(sequence, accounts_for, slots_a_side).unwrap();
    SealedBook::seal(charter.id(), owner, Draft { backup: vec![7; 20], ..draft })
}

fn release_seeds() -> Seeds {
    Seeds::derive(&Seed::from_bytes([9; 32]), &Label::new("test", &[]))
}

/// A result that stands for `input`.
pub fn outcome(run: RunId, input: Digest) -> Box<Outcome> {
    let (owner, object) = Publication::release_context(run);
    let release = release_seeds().commit(owner, &object);
    let publication = Publication {
        run,
        cutoff: Default::default(),
        attempt: [0; 32],
        root: input,
        firms: 0,
        release,
        audit: input,
        blocks: 0,
        certified: None,
    };
    Box::new(Outcome {
        publication,
        manifest: BlobRef { digest: input, bytes: 0 },
        archive: None,
        and_gates: 0,
        layers: 0,
    })
}

/// A server's part in releasing such a result.
pub fn release(charter: &Charter, server: ServerId, outcome: &Outcome) -> Vote {
    let seeds = release_seeds().held_by(server).iter().map(|(pair, seed)| (pair, *seed.expose())).collect();
    Vote::Release { signature: operator_key(server).sign(charter.id(), &outcome.publication), seeds }
}
