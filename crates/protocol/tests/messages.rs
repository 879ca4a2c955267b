//! Signed messages: what passes, what must not, and the exact bytes.

use std::sync::Arc;

use gridlock_book::{Book, FirmTag, Padding};
use gridlock_protocol::*;
use gridlock_sharing::{Label, Seed, Seeds};
use proptest::prelude::*;

const FIRM: FirmTag = FirmTag(7);
const SESSION: Session = Session([5; 32]);

fn key(number: u8) -> SecretKey {
    SecretKey::from_bytes(&[number; 32])
}

fn seeds(number: u8) -> Seeds {
    Seeds::derive(&Seed::from_bytes([number; 32]), &Label::new("test", &[]))
}

/// The sample in the documentation. Server `n` has `key(n)`.
fn sample() -> &'static str {
    let page = include_str!("../../../docs/found-a-cooperative.md");
    let terms = page.split_once("```toml\n").and_then(|(_, rest)| rest.split_once("```")).unwrap().0;
    [terms, include_str!("operators.toml")].concat().leak()
}

fn charter() -> Charter {
    Charter::from_toml(sample()).unwrap()
}

fn endorsed<T: Signable>(message: T, signers: impl IntoIterator<Item = u8>) -> Endorsed<T> {
    let mut endorsed = Endorsed::new(message);
    signers.into_iter().for_each(|signer| endorsed.endorse(&charter(), &key(signer)).unwrap());
    endorsed
}

fn deposit(server: ServerId) -> Deposit {
    deposit_under(&seeds(1), server)
}

fn deposit_under(seeds: &Seeds, server: ServerId) -> Deposit {
    let Book { shape, bytes, .. } = Book::lay_out(&[], Padding::default()).unwrap();
    let salt = Digest([3; 32]);
    let body = BookBody::seal(FIRM, salt, seeds, bytes, b"annex".into());
    let [commitments, blob, backup] = body.digests();
    let header = BookHeader {
        epoch: 0,
        firm: FIRM,
        sequence: 1,
        accounts_for: None,
        made_for: Some(RunId(2)),
        shape,
        backup_bytes: 5,
        salt,
        escrow: [4; 32],
        commitments,
        blob,
        backup,
    };
    let signed = SignedHeader { signature: key(9).sign(charter().id(), &header), header };
    Deposit { signed, body: body.into(), seeds: seeds.held_by(server) }
}

fn receipt(server: ServerId, run: u64) -> Receipt {
    let admission = |sequence| Admission { firm: FIRM, book: BookId([1; 32]), sequence, run: RunId(run) };
    Receipt::sign_batch(charter().id(), server, &key(server.get()), &[1, 2, 3].map(admission)).remove(1)
}

fn enrolment() -> Enrolment {
    let id = FirmId::new("SI12345678").unwrap();
    Enrolment { last_run: RunId(7), members: vec![Member::new(id, key(9).public(), 64)] }
}

fn question() -> SignedQuestion {
    SignedQuestion::new(
        charter().id(),
        ServerId::ALL[0],
        SESSION,
        Question::Statement(FIRM, RunId(2)),
        &key(9),
    )
}

/// A run with one statement, `b"statement"`, and the audit `b"audit"`.
fn result() -> (StatementBundle, SealedAudit) {
    let (run, attempt, book) = (RunId(2), [4; 32], BookId([1; 32]));
    let (mut sealed, mut blob) = (b"statement".to_vec(), b"audit".to_vec());
    seeds(1).seal(&Publication::statement_label(&attempt), &mut sealed);
    seeds(2).seal(&Publication::release_label(&attempt, FIRM), &mut sealed);
    seeds(3).seal(&Publication::audit_label(&attempt), &mut blob);
    let commit = |number, (owner, object): (&[u8], [u8; 8])| seeds(number).commit(owner, &object);
    let audit = SealedAudit { commitments: commit(3, Publication::audit_context(run)), blob };
    let tree = MerkleTree::new(vec![Digest([0; 32]), Slice::leaf(FIRM, book, &sealed)]);
    let publication = Publication {
        run,
        cutoff: Default::default(),
        attempt,
        root: tree.root(),
        firms: 2,
        release: commit(2, Publication::release_context(run)),
        audit: audit.digest(),
        seed: Digest([0; 32]),
        blocks: 0,
        certified: None,
    };
    let (certificate, slice) = (endorsed(publication, 1..=5), Slice { firm: FIRM, book, sealed });
    (StatementBundle { certificate, release: seeds(2), slice, path: tree.path(1) }, audit)
}

/// None of these may change once it is released: see `docs/upgrade.md`.
#[test]
fn encodings_are_pinned() {
    let close = endorsed(EarlyClose { run: RunId(2), mode: ScheduleMode::UntilOptimal }, [3]);
    let short = |bytes: Vec<u8>| format!("{:.16}", Digest::of_bytes(&bytes));
    let vectors = [
        format!("charter {:.16}", charter().id()),
        format!("status {}", hex::encode(encode(&Request::Status))),
        format!("refusal {}", hex::encode(encode(&Response::from(Refusal::Superseded { newest: 300 })))),
        format!("save {}", short(encode(&Request::Save(deposit(ServerId::ALL[0]).into())))),
        format!("ask {}", short(encode(&Request::Ask(question())))),
        format!("enrol {}", short(encode(&Request::Enrol(endorsed(enrolment(), 1..=3))))),
        format!("close {}", short(encode(&Request::Close(close)))),
        format!("receipt {}", short(encode(&Response::Receipt(receipt(ServerId::ALL[0], 2).into())))),
        format!("statement {}", short(encode(&Response::Statement(result().0.into())))),
        format!("restoration {}", short(encode(&Response::Enactments(vec![restoration(1..=5)])))),
    ];
    assert_eq!(vectors.join("\n"), include_str!("vectors.txt").trim());
}

#[test]
fn the_sample_charter_survives_writing_and_a_move() {
    assert_eq!(Charter::from_toml(&charter().to_toml()).unwrap(), charter());
    assert_eq!(*charter().limits(), Limits::default());
    let edited = |from, to| Charter::from_toml(&sample().replacen(from, to, 1)).unwrap().id();
    assert_eq!(edited("one.example", "elsewhere.example"), charter().id());
    assert_ne!(edited("22:00", "23:00"), charter().id());
}

#[test]
fn bad_charters_say_what_is_wrong() {
    let [first, second] = [1, 2].map(|number| key(number).public().to_string());
    let six = sample().rsplit_once("[[operator]]").unwrap().0;
    for (from, to, complaint) in [
        ("version = 1", "version = 200\nlater_term = 1", "version 200"),
        ("version = 1", "version = 0", "cannot be lowered"),
        ("\"EUR\"", "\"euro\"", "three capital letters"),
        ("\"EUR\"", "\"eur\"", "three capital letters"),
        ("[limits]", "[web]\npage_sha256 = '1'\n[limits]", "64 hexadecimal"),
        ("[limits]", "[web]\nurls = ['wss://one']\n[limits]", "none or seven"),
        ("[limits]", "[web]\nurls = ['1', '2', '3', '4', '5', '6', '7']\n[limits]", "begin with wss"),
        ("CET-1CEST,M3.5.0,M10.5.0/3", "Europe/Ljubljana", "unknown time zone"),
        ("22:00", "25:00", "line "),
        ("book_expiry_runs", "book_expiry_days", "unknown field"),
        ("book_expiry_runs = 30", "book_expiry_runs = 0", "zero"),
        ("max_kept_megabytes = 460000", "max_kept_megabytes = 0", "zero"),
        ("statement_retention_runs = 35", "statement_retention_runs = 4294967295", "room for no firm"),
        ("enrolment_signatures = 3", "enrolment_signatures = 2", "from 3 to 7"),
        ("one.example:7400", "one.example", "host:port"),
        (&second, &first, "listed twice"),
        (&second, &"0".repeat(64), "not a valid public key"),
        (sample(), six, "not 6"),
    ] {
        let error = Charter::from_toml(&sample().replacen(from, to, 1)).unwrap_err().to_string();
        assert!(error.contains(complaint), "{error}");
    }
    assert!(
        Charter::new(Terms { auditor: "0".repeat(64).parse().ok(), ..charter().terms().clone() }).is_err()
    );
}

#[test]
fn two_operators_cannot_enrol() {
    let (charter, two) = (charter(), endorsed(enrolment(), [1, 2, 2]));
    assert_eq!(two.check(&charter), Err(Invalid::TooFewSignatures { got: 2, needed: 3 }));
    let padded = |server: usize| {
        let signatures =
            [two.signatures.clone(), vec![(ServerId::ALL[server], two.signatures[0].1)]].concat();
        Endorsed { signatures, ..two.clone() }.check(&charter).map(drop)
    };
    assert_eq!([padded(0), padded(2)], [Err(Invalid::RepeatedSigner), Err(Invalid::Signature)]);
    assert_eq!(two.clone().endorse(&charter, &key(9)), Err(Invalid::NotAnOperator));

    let mut three = endorsed(enrolment(), [1, 2, 7]);
    assert!(three.check(&charter).is_ok());
    let elsewhere = Charter::new(Terms { name: "Another".into(), ..charter.terms().clone() }).unwrap();
    assert_eq!(three.check(&elsewhere), Err(Invalid::Signature));
    three.message.members[0].key = key(8).public();
    assert_eq!(three.check(&charter), Err(Invalid::Signature));
}

#[test]
fn a_question_is_good_for_one_server_and_one_connection() {
    let (id, [first, second, ..], firm) = (charter().id(), ServerId::ALL, key(9).public());
    assert!(question().verify(id, first, SESSION, &firm).is_ok());
    assert!(question().verify(id, second, SESSION, &firm).is_err());
    assert!(question().verify(id, first, Session([6; 32]), &firm).is_err());
    assert!(question().verify(id, first, SESSION, &key(8).public()).is_err());
}

#[test]
fn a_deposit_is_good_for_one_server_and_exactly_its_contents() {
    let [first, second, ..] = ServerId::ALL;
    let altered = |alter: fn(&mut Deposit)| {
        let mut deposit = deposit(first);
        alter(&mut deposit);
        deposit.check(first)
    };
    assert_eq!(altered(|_| {}), Ok(()));
    assert_eq!(deposit(first).check(second), Err(Invalid::Seed));
    assert_eq!(altered(|it| it.seeds = seeds(2).held_by(it.seeds.server())), Err(Invalid::Seed));
    assert_eq!(altered(|it| it.signed.header.firm.0 += 1), Err(Invalid::Seed), "copied from another firm");
    assert_eq!(altered(|it| Arc::make_mut(&mut it.body).blob[0] ^= 1), Err(Invalid::Contents));
    assert_eq!(altered(|it| it.signed.header.backup_bytes = 4), Err(Invalid::Contents));
    assert_eq!(altered(|it| it.signed.header.backup_bytes = u64::MAX), Err(Invalid::Shape));
    assert_eq!(deposit(first).body.unseal(&seeds(1)).1, b"annex");
}

#[test]
fn saved_means_five_servers_and_one_run() {
    let saved = |fifth: Option<Receipt>| {
        let receipts: Vec<_> =
            ServerId::ALL[..4].iter().map(|&server| receipt(server, 2)).chain(fifth).collect();
        Saved { admission: receipts[0].admission, receipts }.verify(&charter())
    };
    let [first, .., last] = ServerId::ALL;
    assert_eq!(saved(Some(receipt(last, 2))), Ok(()));
    assert_eq!(saved(None), Err(Invalid::TooFewSignatures { got: 4, needed: 5 }));
    assert_eq!(saved(Some(receipt(first, 2))), Err(Invalid::RepeatedSigner));
    assert_eq!(saved(Some(receipt(last, 3))), Err(Invalid::Mismatch));
    assert_eq!(saved(Some(Receipt { server: last, ..receipt(first, 2) })), Err(Invalid::Signature));
}

#[test]
fn no_byte_of_a_statement_can_be_changed() {
    let (charter, bundle) = (charter(), result().0);
    assert_eq!((bundle.verify(&charter), bundle.unseal(&seeds(1), 9)), (Ok(()), b"statement".into()));
    let bytes = encode(&bundle);
    for at in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[at] ^= 1;
        assert!(
            !decode::<StatementBundle>(&altered).is_ok_and(|it| it.verify(&charter).is_ok()),
            "byte {at}"
        );
    }
}

#[test]
fn an_audit_takes_three_servers() {
    let (StatementBundle { certificate, .. }, audit) = result();
    let share = |server| AuditShare {
        certificate: certificate.clone(),
        audit: audit.clone(),
        seeds: AuditSeeds::Held(seeds(3).held_by(server)),
    };
    let mut shares = ServerId::ALL.map(share);
    assert!(shares.iter().all(|share| share.verify(&charter()).is_ok()));
    assert_eq!([&shares[..2], &shares[4..]].map(AuditShare::combine), [None, Some(b"audit".into())]);
    shares[0].audit.blob[0] ^= 1;
    shares[1].seeds = AuditSeeds::Held(seeds(4).held_by(ServerId::ALL[1]));
    assert_eq!([0, 1].map(|i| shares[i].verify(&charter())), [Err(Invalid::Contents), Err(Invalid::Seed)]);
}

#[test]
fn only_a_book_or_a_statement_may_be_a_long_answer() {
    let (mut book, mut bundle) = (deposit(ServerId::ALL[0]), result().0);
    Arc::make_mut(&mut book.body).backup = vec![0; Request::MAX_PLAIN_BYTES];
    bundle.slice.sealed = vec![0; Request::MAX_PLAIN_BYTES];
    let list = Response::Enrolled { rejected: vec![0; Request::MAX_PLAIN_BYTES] };
    let answers = [Response::Book(book.into()), Response::Statement(bundle.into()), list];
    assert_eq!(answers.map(|answer| Response::from_wire(&encode(&answer)).is_ok()), [true, true, false]);
}

#[test]
fn only_a_book_may_be_a_long_request() {
    let mut book = deposit(ServerId::ALL[0]);
    Arc::make_mut(&mut book.body).backup = vec![0; Request::MAX_PLAIN_BYTES];
    assert!(Request::from_wire(&encode(&Request::Save(book.into()))).is_ok());
    let refusal = |bytes| Request::from_wire(&vec![0; bytes]).unwrap_err();
    assert_eq!(refusal(Request::MAX_PLAIN_BYTES), Refusal::Malformed);
    assert!(matches!(refusal(Request::MAX_PLAIN_BYTES + 1), Refusal::TooLarge { .. }));
    let answer = |bytes: usize| encode(&Response::Enrolled { rejected: vec![0; bytes - 5] });
    assert!(Response::from_wire(&answer(Request::MAX_PLAIN_BYTES)).is_ok());
}

#[test]
fn a_header_needs_its_firms_signature_a_sequence_number_and_a_backup_in_proportion() {
    let Deposit { signed, .. } = deposit(ServerId::ALL[0]);
    assert_eq!([9, 8].map(|it| signed.verify(charter().id(), &key(it).public()).is_ok()), [true, false]);
    let longest = BookHeader::MAX_BACKUP_BYTES_A_SLOT * signed.header.shape.slots() as u64;
    let holds =
        |(sequence, backup_bytes)| BookHeader { sequence, backup_bytes, ..signed.header }.check().is_ok();
    assert_eq!([(1, longest), (1, longest + 1), (0, 0)].map(holds), [true, false, false]);
    assert_eq!([Question::Account(FIRM).firm(), Question::Audit(RunId(1)).firm()], [Some(FIRM), None]);
}

#[test]
fn a_kept_book_may_lack_its_seeds_and_nothing_else() {
    let [first, second, ..] = ServerId::ALL;
    assert_eq!(deposit(first).check_kept(second), Err(Invalid::Seed));
    let mut kept = deposit(first).without_seeds();
    assert_eq!((kept.check_kept(first), kept.check(first)), (Ok(()), Err(Invalid::Seed)));
    Arc::make_mut(&mut kept.body).blob[0] ^= 1;
    assert_eq!(kept.check_kept(first), Err(Invalid::Contents));
}

#[test]
fn a_firms_record_follows_only_the_one_that_it_names() {
    let first = enrolment().members.remove(0);
    let second = first.successor(key(8).public(), 64);
    let of_another = Member { id: FirmId::new("SI1").unwrap(), ..second.clone() };
    assert!(first.follows(None) && second.follows(Some(&first)));
    assert!(!first.follows(Some(&first)) && !second.follows(None) && !of_another.follows(Some(&first)));

    let batch = |count| {
        endorsed(Enrolment { last_run: RunId(7), members: vec![first.clone(); count] }, 1..=3)
            .check(&charter())
            .err()
    };
    assert_eq!([0, 1].map(|more| batch(Enrolment::MAX_MEMBERS + more)), [None, Some(Invalid::BatchTooLarge)]);
}

/// A book's seeds come from here.
#[test]
fn a_derived_secret_depends_on_the_key_the_purpose_and_the_input() {
    let derived = [(1, "a", 0), (2, "a", 0), (1, "b", 0), (1, "a", 1)];
    let derived = derived.map(|(number, purpose, input)| *key(number).derive(purpose, &[input]));
    assert!(!derived[1..].contains(&derived[0]));
}

#[test]
fn a_key_comes_back_from_its_synced_file_and_from_a_recovery_code_without_mistakes() {
    let disk = gridlock_syncs::Disk::default();
    key(9).save(&disk.path().join("key")).unwrap();
    assert!(
        disk.has_a_trace_of(key(9).to_text().as_bytes()) && key(8).save(&disk.path().join("key")).is_err()
    );

    let read = |code: &str| SecretKey::from_recovery_code(code).map(|key| key.public());
    let code = key(9).recovery_code();
    assert_eq!(read(&code.to_lowercase().replace(' ', "-")), Some(key(9).public()));
    assert_eq!(read(&code.replacen('9', "8", 1)), None);
}

#[test]
fn a_refreshed_audit_opens_only_to_the_seeds_that_were_committed_to() {
    let (StatementBundle { certificate, .. }, audit) = result();
    let opened = |in_escrow: Seeds| {
        let mut sealed: Vec<u8> =
            gridlock_sharing::Pair::all().flat_map(|pair| *in_escrow.expose(pair)).collect();
        seeds(5).seal(&Escrow::label(), &mut sealed);
        let share = |server| AuditShare {
            certificate: certificate.clone(),
            audit: audit.clone(),
            seeds: AuditSeeds::InEscrow(Escrow { sealed: sealed.clone(), seeds: seeds(5).held_by(server) }),
        };
        AuditShare::combine(&ServerId::ALL.map(share)[..3])
    };
    assert_eq!([seeds(3), seeds(4)].map(opened), [Some(b"audit".into()), None]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn damaged_requests_never_panic(kind in 0..3_usize, edits in prop::collection::vec((0..200_usize, any::<u8>()), 1..6), cut in 0..4000_usize) {
        let mut bytes = encode(&match kind {
            0 => Request::Save(deposit(ServerId::ALL[0]).into()),
            1 => Request::Enrol(endorsed(enrolment(), [1])),
            _ => Request::Ask(question()),
        });
        let length = bytes.len();
        edits.into_iter().for_each(|(at, byte)| bytes[at % length] = byte);
        match Request::from_wire(&bytes[..cut.min(length)]) {
            Ok(Request::Save(deposit)) => _ = deposit.check(ServerId::ALL[0]),
            Ok(Request::Enrol(batch)) => prop_assert!(batch.check(&charter()).is_err()),
            _ => {}
        }
    }
}

/// A standing book's seeds mask a new statement every night, and two under one mask would show their difference.
#[test]
fn a_books_seeds_and_the_release_seeds_never_serve_twice_under_one_label() {
    let (first, second) = ([1; 32], [2; 32]);
    let labels = [
        BookHeader::blob_label(),
        Publication::statement_label(&first),
        Publication::statement_label(&second),
        Publication::release_label(&first, FIRM),
        Publication::release_label(&first, FirmTag(8)),
    ];
    assert!((0..labels.len()).all(|i| !labels[..i].contains(&labels[i])));
}

/// `charter` with operator 7's key replaced by `key(8)` while run 5 is open and run 3 in progress.
fn replacement(charter: &Charter, signers: impl IntoIterator<Item = u8>) -> Endorsed<Enactment> {
    let mut terms = charter.terms().clone();
    terms.operators[6].key = key(8).public();
    let amendment = Amendment { replaces: charter.digest(), last_run: RunId(7), terms };
    let block = (1, Digest([0; 32]));
    endorsed(
        Enactment {
            amendment,
            open_run: RunId(5),
            first_unpublished: RunId(3),
            first_undecided: RunId(3),
            block,
            restores: Default::default(),
        },
        signers,
    )
}

#[test]
fn it_takes_five_servers_of_the_charter_in_force_to_amend_it() {
    let amended = charter().follow(&replacement(&charter(), 3..=7)).unwrap();
    assert_eq!((amended.id(), amended.epoch()), (charter().id(), 1));
    assert!(charter().follow(&replacement(&charter(), 4..=7)).is_err());
    assert!(amended.follow(&replacement(&charter(), 1..=5)).is_err(), "a replay");
    assert_eq!(amended.follow(&replacement(&amended, 3..=7)), Err(Invalid::Signature), "a former operator");

    // Operators' signatures on a proposal, which the log may never have taken, certify nothing.
    let mut proposed = replacement(&charter(), []);
    proposed.signatures = endorsed(proposed.message.amendment.clone(), 1..=7).signatures;
    assert_eq!(charter().follow(&proposed), Err(Invalid::Signature));

    let refusal = |edit: fn(&mut Terms)| {
        let mut terms = amended.terms().clone();
        edit(&mut terms);
        amended.check_successor(&terms).unwrap_err().to_string()
    };
    assert!(refusal(|terms| terms.operators[0].key = key(7).public()).contains("held a seat"));
    assert!(refusal(|terms| terms.operators.swap(0, 1)).contains("one operator at most"));
    assert!(refusal(|terms| terms.currency = "USD".into()).contains("currency"));
    assert!(refusal(|terms| terms.limits.enrolment_signatures = 2).contains("from 3 to 7"));
}

#[test]
fn an_amended_charter_survives_writing_and_a_move_but_no_other_edit() {
    let amended = charter().follow(&replacement(&charter(), 1..=5)).unwrap();
    let [euro, dollar] = ["EUR", "USD"].map(hex::encode);
    let edited = |from, to| Charter::from_toml(&amended.to_toml().replacen(from, to, 1));
    assert_eq!(edited("", "").unwrap(), amended);
    assert_eq!(edited("one.example", "elsewhere.example").unwrap().digest(), amended.digest());
    assert!(matches!(edited("22:00", "23:00"), Err(CharterError::Edited)));
    assert!(matches!(edited(&euro, &dollar), Err(CharterError::History)));
}

#[test]
fn an_amendment_keeps_an_address_that_was_corrected_in_a_copy_unless_it_changes_that_one() {
    let once = charter().follow(&replacement(&charter(), 1..=5)).unwrap();
    for enacted in [charter(), once] {
        let corrected = enacted.to_toml().replacen("one.example", "elsewhere.example", 1);
        let corrected = Charter::from_toml(&corrected).unwrap();
        let addresses_after = |edit: fn(&mut Terms)| {
            let mut enactment = replacement(&enacted, []).message;
            enactment.amendment.terms = enacted.terms().clone();
            edit(&mut enactment.amendment.terms);
            let amended = corrected.follow(&endorsed(enactment, 1..=5)).unwrap();
            let Operator { address, run_address, .. } =
                Charter::from_toml(&amended.to_toml()).unwrap().operator(ServerId::ALL[0]).clone();
            [address, run_address]
        };
        assert_eq!(
            addresses_after(|terms| terms.name = "Renamed".into()),
            ["elsewhere.example:7400", "one.example:7402"]
        );
        assert_eq!(
            addresses_after(|terms| terms.operators[0].run_address = "moved.example:1".into()),
            ["elsewhere.example:7400", "moved.example:1"]
        );
        assert_eq!(
            addresses_after(|terms| terms.operators[0].address = "moved.example:1".into())[0],
            "moved.example:1"
        );
    }
}

#[test]
fn a_copy_expires_by_the_date_inside_it() {
    const DAY_S: u64 = 86_400;
    let founded: jiff::Timestamp = "2020-01-01T00:00:00Z".parse().unwrap();
    let after = |days| founded.as_second() as u64 + days * DAY_S;
    let text = charter().in_force_at(founded).to_toml().replace('\n', "\r\n");
    let copy = Charter::from_toml(&text).unwrap();
    assert_eq!(copy.confirmed_at_s(after(300)).unwrap(), after(0));
    assert!(matches!(copy.confirmed_at_s(after(301)), Err(CharterError::TooOld)));
    assert!(matches!(Charter::from_toml(&text.replace("2020-01-01", "soon")), Err(CharterError::Date)));

    let renewed = Charter::redate(&text, "2020-12-31T09:00:00Z".parse().unwrap()).unwrap();
    assert_eq!(renewed, text.replace("2020-01-01", "2020-12-31"));
    assert_eq!(Charter::from_toml(&renewed).unwrap().confirmed_at_s(after(400)).unwrap(), after(365));

    assert_eq!(Charter::redate(&renewed, founded), None, "a clock that is behind has aged the copy");
    let copy = Charter::from_toml(&renewed).unwrap();
    assert_eq!(copy.clone().in_force_at(founded), copy);
}

#[test]
fn an_operators_name_is_not_taken_for_a_note() {
    let mut terms = charter().terms().clone();
    let forged = {
        let mut elsewhere = terms.clone();
        elsewhere.operators[1].address = "elsewhere.example:1".into();
        Charter::new(elsewhere).unwrap().to_toml().lines().last().unwrap().to_owned()
    };
    for line in
        ["# Last known to be in force on no day", "# Last known to be in force on 2001-01-01", &forged]
    {
        terms.operators[0].name = format!("One\n{line}\n");
        let charter = Charter::new(terms.clone()).unwrap();
        assert_eq!(Charter::from_toml(&charter.to_toml()).unwrap(), charter, "{line}");
    }
}

#[test]
fn a_browser_needs_a_charter_that_names_its_page_but_for_a_trial() {
    assert!(matches!(charter().check_page(), Err(CharterError::NoPage)));
    let mut terms = charter().terms().clone();
    terms.web.page_sha256 = Some("ab".repeat(32));
    assert!(Charter::new(terms).unwrap().check_page().is_ok());
    let mut terms = charter().terms().clone();
    for operator in &mut terms.operators {
        [operator.address, operator.peer_address, operator.run_address] =
            ["127.0.0.1:1", "[::1]:2", "localhost:3"].map(String::from);
    }
    assert!(Charter::new(terms).unwrap().check_page().is_ok());
}

#[test]
fn terms_seats_and_retention_follow_the_amendments() {
    let (founded, certified) = (charter(), replacement(&charter(), 1..=5));
    let amended = founded.follow(&certified).unwrap();
    assert_eq!([&founded, &amended].map(|it| (it.amendments(), it.epoch())), [(0, 0), (1, 1)]);
    assert_eq!([amended.enactments(), &amended.enactments_after(0)], [std::slice::from_ref(&certified); 2]);
    assert_eq!([4, 5].map(|run| amended.terms_of(RunId(run))), [founded.terms(), amended.terms()]);
    assert!(founded.has_the_seats_of(&founded) && !founded.has_the_seats_of(&amended));
    assert_eq!(amended.as_enacted(&[]), founded);

    let edited = |from, to| Charter::from_toml(&amended.to_toml().replacen(from, to, 1));
    assert!(!edited("one.example", "elsewhere.example").unwrap().has_the_seats_of(&amended));
    assert!(matches!(edited("one.example:7400", "one.example"), Err(CharterError::Address(_))));

    // Runs up to 4 kept one statement each. That is not undone when run 5 keeps 35.
    let mut brief = founded.terms().clone();
    brief.limits.statement_retention_runs = 1;
    let amendment = Amendment { terms: founded.terms().clone(), ..certified.message.amendment };
    let longer = Charter::new(brief).unwrap().as_enacted(&[Enactment { amendment, ..certified.message }]);
    assert_eq!([3, 4, 5, 39].map(|run| longer.oldest_retained(RunId(run)).0), [3, 4, 4, 5]);
}

#[test]
fn a_former_operator_vouches_only_for_the_runs_of_its_time() {
    let amended = charter().follow(&replacement(&charter(), 1..=5)).unwrap();
    let certificate =
        |run| endorsed(Publication { run: RunId(run), ..result().0.certificate.message }, 3..=7);
    assert!(certificate(2).check(&amended).is_ok() && certificate(3).check(&amended).is_err());

    let saved = |run| {
        let receipts: Vec<_> = ServerId::ALL[2..].iter().map(|&server| receipt(server, run)).collect();
        Saved { admission: receipts[0].admission, receipts }
    };
    assert!(saved(6).verify(&amended).is_ok() && saved(7).verify(&amended).is_err());
    assert!(receipt(ServerId::ALL[6], 6).verify(&amended).is_err());
}

#[test]
fn three_honest_parts_open_an_escrow_whatever_two_liars_add() {
    let mut sealed = vec![7; 32];
    seeds(1).seal(&Escrow::label(), &mut sealed);
    let part = |number: usize, sealed: &[u8], seeds: Seeds| Escrow {
        sealed: sealed.into(),
        seeds: seeds.held_by(ServerId::ALL[number]),
    };
    let parts = [
        part(0, &sealed, seeds(2)),
        part(1, &sealed, seeds(1)),
        part(2, &sealed, seeds(1)),
        part(3, &[0; 5], seeds(2)),
        part(4, &sealed, seeds(1)),
    ];
    let honest =
        ServerId::ALL.map(|server| Escrow { sealed: sealed.clone(), seeds: seeds(1).held_by(server) });
    let liar =
        |place: usize| Escrow { seeds: seeds(2).held_by(ServerId::ALL[place]), ..honest[place].clone() };
    let heard = [&liar(0), &honest[2], &honest[3], &honest[4], &liar(1), &honest[5], &honest[6]];
    assert_eq!([5, 6, 7].map(|count| Escrow::are_conclusive(&heard[..count])), [false, false, true]);
    let open = |count| Escrow::open(&parts.each_ref()[..count], |bytes| (*bytes == [7; 32]).then_some(()));
    assert_eq!((open(4), open(5)), (None, Some(())));
}

/// Each seed has an honest holder among any five, so no server is ever left with 15 that pass for erased.
#[test]
fn no_server_takes_a_book_with_a_seed_of_zero() {
    let mut bytes = [1; Seeds::BYTES];
    bytes[..32].fill(0);
    let first = gridlock_sharing::Pair::all().next().unwrap();
    for server in ServerId::ALL {
        assert_eq!(
            deposit_under(&Seeds::from_bytes(&bytes), server).check(server).is_ok(),
            first.contains(server)
        );
    }
}

fn point(run: u64) -> RestorePoint {
    RestorePoint { run: RunId(run), state: Digest([1; 32]) }
}

/// From run 4, to go on with run 100.
#[test]
fn a_proposal_is_no_certificate_and_its_last_restoration_is_the_one_that_it_makes() {
    use gridlock_protocol::{RestoreProposal, Succession};
    let of = |restorations| RestoreProposal { round: 1, restorations };
    let first = endorsed(restoration(1..=5).message.in_round(1), 1..=5);
    assert_eq!(charter().under(&RestoreProposal { round: 2, ..of(vec![first.message.clone()]) }), None);
    let signatures = endorsed(of(vec![first.message.clone()]), 1..=5).signatures;
    assert_eq!(charter().follow(&Endorsed { signatures, ..first.clone() }), Err(Invalid::Signature));

    let restored = charter().follow(&first).unwrap();
    let next = restored.restoration(point(4), RunId(200), 2).in_round(1);
    let proposed = restored.under(&of(vec![first.message.clone(), next.clone()])).unwrap();
    assert!(!proposed.is_certified() && proposed.certified() == restored);
    assert_eq!(restored.under(&of(vec![next, first.message])), None);

    let rival =
        charter().under(&of(vec![charter().restoration(point(3), RunId(100), 1).in_round(1)])).unwrap();
    let compared = [&restored, &charter(), &proposed, &rival].map(|other| restored.compare(other));
    assert_eq!(compared, [Succession::Same, Succession::Ahead, Succession::Behind, Succession::Forked]);
}

fn restoration(signers: impl IntoIterator<Item = u8>) -> Endorsed<Enactment> {
    endorsed(charter().restoration(point(4), RunId(100), 1), signers)
}

#[test]
fn a_restoration_and_a_point_take_five_and_no_point_of_a_gap_is_taken() {
    assert!(charter().follow(&restoration(1..=4)).is_err());
    assert!(endorsed(point(4), 1..=4).check(&charter()).is_err());
    let restored = charter().follow(&restoration(1..=5)).unwrap();
    assert_eq!(Charter::from_toml(&restored.to_toml()).unwrap(), restored);
    let is_taken = |run| endorsed(point(run), 1..=5).check(&restored).is_ok();
    assert_eq!([4, 5, 99, 100].map(is_taken), [true, false, false, true]);
}
