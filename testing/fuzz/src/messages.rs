//! The public messages, charters and books, with every check that needs no server.

use std::sync::LazyLock;

use gridlock_book::*;
use gridlock_client::SealedBook;
use gridlock_fixtures as fixtures;
use gridlock_protocol::*;
use gridlock_sharing::{Label, Seed, Seeds};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Target, records};

pub static COOPERATIVE: LazyLock<Charter> = LazyLock::new(|| {
    let nightly = Some(CutoffRule { cutoff: jiff::civil::time(22, 0, 0, 0), mode: ScheduleMode::Fixed });
    let schedule = Schedule { time_zone: "CET-1CEST,M3.5.0,M10.5.0/3".into(), nightly, month_end: nightly };
    let limits = Limits {
        book_expiry_runs: 3,
        statement_retention_runs: 2,
        refresh_every_runs: 4,
        ..Limits::default()
    };
    fixtures::charter(schedule, limits)
});

/// One encoding may have several spellings, but what is written once must not change again.
pub fn round_trip<T: Serialize + DeserializeOwned>(value: &T) {
    let bytes = encode(value);
    assert!(encode(&decode::<T>(&bytes).unwrap()) == bytes);
}

pub fn book() -> SealedBook {
    fixtures::book(&COOPERATIVE, &fixtures::firm(0, 0).1, 1, None, 4)
}

pub fn requests() -> Vec<Request> {
    let (charter, run, me) = (&*COOPERATIVE, RunId::FIRST, ServerId::ALL[0]);
    let ((member, owner), book, five) = (fixtures::firm(0, 0), book(), &ServerId::ALL[..QUORUM]);
    let questions = [
        Question::Account(owner.tag),
        Question::Book(owner.tag, book.id()),
        Question::Statement(owner.tag, run),
        Question::Escrow(owner.tag, book.id()),
        Question::OwnSeeds(gridlock_protocol::VariantSince((owner.tag, book.id()))),
        Question::Publication(gridlock_protocol::VariantSince((owner.tag, run))),
        Question::Audit(run),
        Question::Members(owner.tag, 0),
        Question::MembersDigest(owner.tag, 0),
        Question::Attestation(owner.tag, run),
    ];
    let ask = |question| {
        Request::Ask(SignedQuestion::new(charter.id(), me, Session([0; 32]), question, &owner.key))
    };
    let cutoff = charter.terms().schedule.cutoff_after(Default::default()).unwrap().at;
    let others = [
        Request::Enrol(fixtures::enrolment(charter, vec![member])),
        Request::Save(book.deposit(me).into()),
        Request::Status,
        Request::Nights,
        Request::Room(gridlock_protocol::VariantSince(())),
        Request::Trips(gridlock_protocol::VariantSince(())),
        Request::DiskShortage(gridlock_protocol::VariantSince(())),
        Request::Enactments(0),
        Request::Close(fixtures::early_close(charter, run)),
        Request::Abandon(fixtures::abandonment(charter, run)),
        Request::Member(fixtures::endorsed(
            charter,
            Lookup::new(charter, five[0], Session([0; 32]), owner.tag),
            &five[..1],
        )),
        Request::Reschedule(fixtures::endorsed(charter, Rescheduling { run, revision: 0, cutoff }, five)),
        Request::Amend(fixtures::amendment(charter, |terms| terms.name.push('!')).into()),
        Request::Refresh(fixtures::endorsed(charter, Refresh { after: None }, five)),
    ];
    others.into_iter().chain(questions.map(ask)).collect()
}

pub const REQUEST: Target = Target {
    name: "request",
    seeds: || requests().iter().map(encode).collect(),
    run: |input| {
        let Ok(request) = Request::from_wire(input) else { return };
        round_trip(&request);
        match request {
            Request::Save(deposit) => {
                _ = (deposit.check(ServerId::ALL[0]), deposit.check_kept(ServerId::ALL[0]))
            }
            Request::Enrol(batch) => _ = batch.check(&COOPERATIVE),
            Request::Amend(wish) => _ = COOPERATIVE.check_successor(&wish.message.terms),
            Request::Reschedule(wish) => _ = COOPERATIVE.terms().schedule.cutoff_at(wish.message.cutoff),
            _ => {}
        }
    },
    memory: (2, 64),
};

/// A certified statement of `book` that unseals to `plain`.
pub fn statement(run: RunId, book: &SealedBook, mut plain: Vec<u8>) -> StatementBundle {
    let (header, mut publication) = (book.header(), fixtures::outcome(run, Digest([0; 32])).publication);
    let release = Seeds::derive(&Seed::from_bytes([1; 32]), &Label::new("release", &[]));
    let own = fixtures::firm(0, 0).1.seeds(header.salt);
    own.seal(&Publication::statement_label(&publication.attempt), &mut plain);
    release.seal(&Publication::release_label(&publication.attempt, header.firm), &mut plain);
    let (owner, object) = Publication::release_context(run);
    let tree = MerkleTree::new(vec![Slice::leaf(header.firm, book.id(), &plain), Digest([1; 32])]);
    (publication.root, publication.release) = (tree.root(), release.commit(owner, &object));
    StatementBundle {
        certificate: fixtures::endorsed(&COOPERATIVE, publication, &ServerId::ALL[..QUORUM]),
        release,
        slice: Slice { firm: header.firm, book: book.id(), sealed: plain },
        path: tree.path(0),
    }
}

/// A notice whose signatures and shares hold. Its one line is padding.
pub fn notice() -> Notice {
    let (book, from) = (book(), fixtures::firm(0, 0).0.id);
    let bundle = statement(RunId::FIRST, &book, vec![0; book.header().shape.statement_bytes()]);
    let Publication { run, .. } = bundle.certificate.message;
    let dateline = Dateline::of(&COOPERATIVE, &bundle.certificate.message);
    let trees: [_; QUORUM] = std::array::from_fn(|i| book.share_tree(&bundle, ServerId::ALL[i]));
    let signatures: [_; QUORUM] = std::array::from_fn(|i| {
        let attestation =
            Attestation { firm: from.tag(), run, dateline: &dateline, epoch: 0, root: trees[i].root() };
        (ServerId::ALL[i], fixtures::operator_key(ServerId::ALL[i]).sign(COOPERATIVE.id(), &attestation))
    });
    let lines = vec![("1".into(), trees.map(|tree| tree.open(0)).into())];
    Notice {
        to: from.clone(),
        from,
        run,
        dateline,
        attested: Attested { epoch: 0, signatures: signatures.into() },
        lines,
    }
}

pub const NOTICE: Target = Target {
    name: "notice",
    seeds: || vec![encode(&notice())],
    run: |input| {
        let Ok(notice) = decode::<Notice>(input) else { return };
        round_trip(&notice);
        assert!(notice.verify(&COOPERATIVE).is_err(), "no setoff was ever attested");
        _ = notice.former_signers(&COOPERATIVE);
    },
    memory: (2, 64),
};

pub fn saved(book: &SealedBook) -> Saved {
    let BookHeader { firm, sequence, .. } = *book.header();
    let admission = Admission { firm, book: book.id(), sequence, run: RunId::FIRST };
    let sign = |server| {
        Receipt::sign_batch(COOPERATIVE.id(), server, &fixtures::operator_key(server), &[admission; 2])
    };
    Saved { admission, receipts: ServerId::ALL.map(|server| sign(server).remove(0)).into() }
}

fn enactment(charter: &Charter, amendment: Amendment) -> Endorsed<Enactment> {
    let (open_run, first_unpublished) = (RunId(3), RunId(2));
    let enactment = Enactment {
        amendment,
        open_run,
        first_unpublished,
        first_undecided: first_unpublished,
        block: (1, Digest([0; 32])),
        restores: Default::default(),
    };
    fixtures::endorsed(charter, enactment, &ServerId::ALL[..QUORUM])
}

fn renaming() -> Endorsed<Enactment> {
    enactment(&COOPERATIVE, fixtures::amendment(&COOPERATIVE, |terms| terms.name.push('!')).message)
}

fn responses() -> Vec<Response> {
    let (book, run, me) = (book(), RunId::FIRST, ServerId::ALL[0]);
    let bundle = statement(run, &book, vec![0; book.header().shape.statement_bytes()]);
    let (certificate, seeds) = (bundle.certificate.clone(), bundle.release.held_by(me));
    let audit = SealedAudit { commitments: certificate.message.release.clone(), blob: vec![0; 40] };
    let account = Account {
        amendments: 0,
        generation: 0,
        max_slots: 64,
        is_suspended: false,
        sequence: 1,
        book: Some(book.header().clone()),
        last_run: Some(run),
        open_run: run,
        published: Some(run),
        statements: vec![run],
        abandoned: vec![run],
        ended: vec![(1, run)],
    };
    vec![
        Refusal::Unavailable("why".into()).into(),
        Response::Status(Status { run: Some(RunStatus::new(run)), ..Status::default() }.into()),
        Response::Receipt(saved(&book).receipts.remove(0).into()),
        Response::Account(account.into()),
        Response::Book(book.deposit(me).into()),
        Response::Statement(bundle.into()),
        Response::Audit(AuditShare { certificate, audit, seeds: AuditSeeds::Held(seeds.clone()) }.into()),
        Response::Member(fixtures::firm(0, 1).0.into()),
        Response::Enactments(vec![renaming()]),
        Response::MembersDigest(MembersDigest::of_stretches(&[MemberPrefix::of(book.header().firm)])),
        Response::Members(vec![MemberPrefix::of(book.header().firm)]),
        Response::Attestation { epoch: 0, signature: Signature([0; 64]) },
        Response::Escrow(Escrow { sealed: vec![0; 32], seeds }.into()),
    ]
}

pub const RESPONSE: Target = Target {
    name: "response",
    seeds: || responses().iter().map(encode).collect(),
    run: |input| {
        static BOOK: LazyLock<SealedBook> = LazyLock::new(book);
        let (charter, book) = (&*COOPERATIVE, &*BOOK);
        let Ok(response) = Response::from_wire(input) else { return };
        round_trip(&response);
        match response {
            Response::Receipt(receipt) => _ = receipt.verify(charter),
            Response::Book(deposit) => _ = deposit.check_kept(ServerId::ALL[0]),
            Response::Statement(bundle) => {
                _ = (bundle.verify(charter), bundle.check_against_certificate(), book.read(&bundle));
                bundle.certificate.message.date(charter);
            }
            Response::Audit(share) => _ = (share.verify(charter), AuditShare::combine(&vec![*share; 3])),
            Response::Enactments(all) => all.iter().for_each(|enactment| _ = charter.follow(enactment)),
            Response::Escrow(part) => _ = Escrow::open(&[&*part; 3], |_: &[u8; 32]| Some(())),
            Response::Status(status) => _ = serde_json::to_vec(&status),
            _ => {}
        }
    },
    memory: (2, 64),
};

/// The texts that operators and firms edit: charters, operators' entries, settings, keys and proposals.
pub const CHARTER: Target = Target {
    name: "charter",
    seeds: || {
        let (charter, key) = (&*COOPERATIVE, fixtures::firm(0, 0).1.key);
        let texts = [
            charter.to_toml(),
            charter.follow(&renaming()).unwrap().to_toml(),
            charter.operator(ServerId::ALL[0]).to_toml(),
            "listen = \"0.0.0.0:1\"\nmonitor = \"127.0.0.1:2\"\nthreads = 2\n".into(),
            key.to_text().to_string(),
            key.recovery_code(),
            serde_json::to_string(&fixtures::amendment(charter, |_| {})).unwrap(),
            serde_json::to_string(&fixtures::enrolment(charter, vec![fixtures::firm(0, 1).0])).unwrap(),
        ];
        texts.map(String::into_bytes).into()
    },
    run: |input| {
        if let Ok(key) = SecretKey::from_text(input) {
            assert_eq!(SecretKey::from_recovery_code(&key.recovery_code()).unwrap().public(), key.public());
        }
        _ = toml::from_slice::<Operator>(input);
        _ = toml::from_slice::<gridlock_server::Settings>(input);
        _ = serde_json::from_slice::<Endorsed<Amendment>>(input).inspect(round_trip);
        _ = serde_json::from_slice::<Endorsed<Enrolment>>(input).inspect(round_trip);
        if let Ok(charter) = Charter::from_toml(&String::from_utf8_lossy(input)) {
            assert_eq!(Charter::from_toml(&charter.to_toml()).unwrap(), charter);
            round_trip(charter.terms());
            charter.terms().schedule.cutoff_after(Default::default());
            charter.oldest_retained(RunId(5));
        }
    },
    memory: (4, 400),
};

/// Invoices, each a counterparty and a number, laid out as a book. Then any bytes as a book of any shape.
pub const BOOK: Target = Target {
    name: "book",
    seeds: || {
        let invoices = ["DE 811 111 111\nInv. no. 0042", "CHE123456789MWST\n2026/0905", "F\n12²"];
        vec![records::join((0..).zip(invoices.map(Vec::from))), encode(&book().header().shape)]
    },
    run: |input| {
        let entry = |(amount, text): (u8, &[u8])| {
            let text = String::from_utf8_lossy(text);
            let (counterparty, number) = text.split_once('\n').unwrap_or((&text, ""));
            gridlock_bookkeeping::check_vat_id(counterparty);
            Entry {
                side: Side::BOTH[usize::from(amount % 2)],
                counterparty: FirmTag::of(&normalise_firm_id(counterparty)),
                reference: ReferenceTag::of(&normalise_number(number)),
                amount_cents: amount.into(),
            }
        };
        let entries: Vec<_> = records::split(input).map(entry).collect();
        let book = Book::lay_out(&entries, Padding::default()).unwrap();
        let slots = read_book(book.shape, &book.bytes).unwrap();
        let key = |entry: &Entry| (entry.side, entry.counterparty, entry.reference);
        assert!(book.shape.is_valid() && slots.is_sorted_by(|a, b| key(a) < key(b)));
        for (entry, slot) in entries.iter().zip(book.slot_of) {
            let (found, is_alone) =
                (slots[slot as usize], entries.iter().filter(|it| key(it) == key(entry)).count() == 1);
            assert!(if is_alone { found == *entry } else { found.amount_cents == 0 });
        }
        if let Ok(shape) = decode::<Shape>(&input[..input.len().min(5)]) {
            _ = (read_book(shape, &input[5..]), read_statement(shape, &input[5..]));
        }
    },
    memory: (1, 400),
};
