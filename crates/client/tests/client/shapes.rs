//! What servers see of a firm's books.

use std::{
    net::IpAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use gridlock_book::{Book, Invoice, Padding, Shape, Side};
use gridlock_client::{Basis, Draft, Firm, Host, Owner, SealedBook, Transport, usual_backup_bytes};
use gridlock_protocol::{Charter, Digest, Limits, Request, SecretKey, ServerId, encode};
use jiff::SignedDuration;

use crate::{cooperative::Cooperative, invoice, mutual, nights::open_amounts, send, two_firms};

/// For tests in which a few invoices or a small padding must show in a book's shape.
fn without_a_usual_shape() -> Limits {
    Limits { usual_slots_a_side: 0, ..Limits::default() }
}

/// The shapes of a firm's books when it owes each of so many partners one invoice.
async fn shapes(limits: Limits, counts: [u32; 2]) -> Vec<Shape> {
    let cooperative = Cooperative::new(limits);
    let firm = cooperative.enrol("A", &SecretKey::generate());
    let mut shapes = Vec::new();
    for partners in counts {
        let invoices = (0..partners).map(|partner| invoice(Side::Payable, &format!("P{partner}"), "1", 100));
        send(&firm, invoices.collect(), Basis::AsIssued).await;
        shapes.push(firm.account().await.unwrap().book.unwrap().shape);
    }
    shapes
}

/// Promise 5 says that what two servers see does not change with a firm's inputs.
#[tokio::test]
async fn servers_see_the_same_shape_whatever_a_firm_lists_within_the_charters_usual_one() {
    let larger = Limits { usual_slots_a_side: 256, ..Limits::default() };
    for (limits, counts) in [(Limits::default(), [1, 20]), (Limits::default(), [0, 32]), (larger, [0, 256])] {
        let shapes = shapes(limits, counts).await;
        assert_eq!(shapes[0], shapes[1]);
    }
}

#[tokio::test]
async fn a_book_that_was_padded_for_a_quota_which_is_then_cut_is_made_again() {
    let cooperative = Cooperative::new(Limits::default());
    let firm = cooperative.enrol("A", &SecretKey::generate());

    cooperative.faults().holds_the_next_book = true;
    let cut = async {
        while cooperative.faults().held.is_none() {
            tokio::task::yield_now().await;
        }
        cooperative.set_quota("A", 60);
        cooperative.faults().held = None;
    };
    tokio::join!(send(&firm, vec![invoice(Side::Payable, "B", "1", 100)], Basis::AsIssued), cut);
    assert_eq!(firm.account().await.unwrap().book.unwrap().shape.slots(), 16);
}

#[tokio::test]
#[should_panic(expected = "known bug: a book's shape shows")]
async fn by_default_servers_see_the_same_shape_whatever_a_firm_lists() {
    let shapes = shapes(Limits::default(), [1, 200]).await;
    assert_eq!(shapes[0], shapes[1], "known bug: a book's shape shows its numbers of invoices and partners");
}

#[tokio::test]
async fn a_recovered_firm_hides_as_much_as_it_did() {
    let cooperative = Cooperative::new(Limits::default());
    let key = SecretKey::generate();
    for (min_slots_a_side, hide_partners) in [(0, true), (16, false), (200, true), (0, false)] {
        let (old, padding) = (cooperative.enrol("A", &key), Padding { min_slots_a_side, hide_partners });
        old.set_padding(padding).unwrap();
        let invoices = (0..30).map(|i| invoice(Side::Payable, "B", &i.to_string(), 1));
        send(&old, invoices.collect(), Basis::AsIssued).await;

        let new = cooperative.enrol("A", &key);
        new.recover().await.unwrap();
        assert_eq!(new.padding().unwrap(), padding);
    }
}

#[tokio::test]
async fn what_servers_see_of_a_book_depends_on_neither_names_nor_results() {
    for limits in [Limits::default(), without_a_usual_shape()] {
        let cooperative = Cooperative::new(limits);
        let ([a, b], _) = two_firms(&cooperative).await;
        let sizes = async |firm: &Firm| {
            let header = firm.account().await.unwrap().book.unwrap();
            (header.shape, header.backup_bytes)
        };
        let before = sizes(&a).await;
        assert_eq!(sizes(&b).await, before);
        cooperative.night(1000);
        let mut renamed = mutual(&a, 100, 150);
        renamed[0].name = "Gesellschaft für außergewöhnlich lange Firmennamen mbH & Co. KG".into();
        send(&a, renamed, Basis::AsIssued).await;
        assert_eq!(sizes(&a).await, before);
    }
}

/// A supplier writes the name on its own e-invoice. If that could tip the backup over to another length, it
/// could pad a guess at the rest of the book to the brink, and a server would see whether it compressed.
#[tokio::test]
async fn a_suppliers_name_does_not_change_the_length_of_the_backup() {
    // The name must be too long for the backup, which the usual shape makes longer.
    for (limits, digests) in [(Limits::default(), 600), (without_a_usual_shape(), 60)] {
        let cooperative = Cooperative::new(limits);
        let key = SecretKey::generate();
        let firm = cooperative.enrol("A", &key);
        let mut invoices = mutual(&firm, 100, 150);
        invoices[0].name = (0..digests).map(|i| Digest::of("noise", &i).to_string()).collect();
        let book = send(&firm, invoices, Basis::AsIssued).await.admission.book;
        let book = firm.client().book(&Owner { tag: firm.id().tag(), key: key.clone() }, book).await.unwrap();
        assert_eq!(book.header().backup_bytes, usual_backup_bytes(book.header().shape) as u64);

        let heir = cooperative.enrol("A", &key);
        heir.recover().await.unwrap();
        let names: Vec<_> = heir.invoices().unwrap().into_iter().map(|listed| listed.invoice.name).collect();
        assert_eq!((names, open_amounts(&heir)), (vec![String::new(), "B Ltd".into()], vec![100, 150]));
    }
}

/// The length of the backup of 100 bills from one supplier, and its usual length.
async fn backup_bytes(number: impl Fn(u32) -> String) -> (u64, u64) {
    let cooperative = Cooperative::new(Limits::default());
    let firm = cooperative.enrol("A", &SecretKey::generate());
    send(&firm, (0..100).map(|i| invoice(Side::Payable, "B", &number(i), 1)).collect(), Basis::AsIssued)
        .await;
    let header = firm.account().await.unwrap().book.unwrap();
    (header.backup_bytes, usual_backup_bytes(header.shape) as u64)
}

fn noise(i: u32) -> String {
    (0..3).map(|part| Digest::of("noise", &(i, part)).to_string()).collect()
}

#[tokio::test]
async fn the_length_of_the_backup_does_not_tell_how_well_numbers_compress() {
    let repetitive = backup_bytes(|i| format!("{}{i:03}", &noise(0)[3..])).await;
    assert_eq!(backup_bytes(noise).await, repetitive);
}

#[tokio::test]
async fn the_length_of_the_backup_does_not_tell_how_long_numbers_are() {
    let (bytes, usual) = backup_bytes(|i| noise(i)[..64].into()).await;
    assert_eq!(bytes, usual);
}

/// The longest numbers and ids that are imported must never be refused, however varied all else is.
#[tokio::test]
async fn a_full_book_of_random_rows_fits_the_usual_length() {
    let cooperative = Cooperative::new(Limits::default());
    let firm = cooperative.enrol("A", &SecretKey::generate());
    let row = |i: u32| {
        let (text, bytes) = (noise(i), Digest::of("figures", &i).0);
        let date = |at: usize| {
            format!("20{}-{:02}-{:02}", 10 + bytes[at] % 90, 1 + bytes[at + 1] % 12, 1 + bytes[at + 2] % 28)
        };
        let cents = bytes[8..13].iter().fold(0, |cents, &byte| cents << 8 | u64::from(byte));
        let side = Side::BOTH[i as usize % 2];
        Invoice {
            issued: date(0),
            due: date(3),
            ..invoice(side, &text[..32], &text[32..Invoice::MAX_NUMBER_AND_ID_BYTES], cents)
        }
    };
    send(&firm, (0..2048).map(row).collect(), Basis::AsIssued).await;
    let header = firm.account().await.unwrap().book.unwrap();
    assert_eq!(header.backup_bytes, usual_backup_bytes(header.shape) as u64);
}

#[tokio::test]
async fn a_shape_does_not_shrink_within_90_days_of_its_invoices_being_paid() {
    let cooperative = Cooperative::new(Limits::default());
    let firm = cooperative.enrol("A", &SecretKey::generate());
    let mut shapes = Vec::new();
    for (days, count) in [(0, 200), (1, 1), (44, 1), (44, 1), (45, 1)] {
        cooperative.pass(SignedDuration::from_hours(24 * days));
        let invoices = (0..count).map(|partner| invoice(Side::Payable, &format!("P{partner}"), "1", 100));
        send(&firm, invoices.collect(), Basis::AsIssued).await;
        shapes.push(cooperative.newest_book("A").unwrap().shape);
    }
    assert_eq!(shapes[1..4], [shapes[0]; 3]);
    assert!(shapes[4].slots() < shapes[0].slots());
}

/// The shapes before and after 199 of 200 bills are paid, where the firm goes on in the folder that `meanwhile` gives.
async fn shapes_around(meanwhile: impl AsyncFnOnce(&Cooperative, Firm) -> Firm) -> [Shape; 2] {
    let cooperative = Cooperative::new(Limits::default());
    let firm = cooperative.enrol("A", &SecretKey::generate());
    let bills = |count| (0..count).map(|partner| invoice(Side::Payable, &format!("P{partner}"), "1", 100));
    send(&firm, bills(200).collect(), Basis::AsIssued).await;
    let before = cooperative.newest_book("A").unwrap().shape;
    send(&firm, bills(1).collect(), Basis::AsIssued).await;
    meanwhile(&cooperative, firm).await.send(|_| {}).await.unwrap();
    [before, cooperative.newest_book("A").unwrap().shape]
}

#[tokio::test]
async fn nor_does_it_shrink_when_the_clock_is_set_back() {
    let [before, after] = shapes_around(async |cooperative, firm| {
        cooperative.pass(SignedDuration::from_hours(-24));
        firm
    })
    .await;
    assert_eq!(before, after);
}

#[tokio::test]
async fn nor_does_it_shrink_under_a_new_key() {
    let [before, after] = shapes_around(async |cooperative, _| {
        let heir = cooperative.enrol("A", &SecretKey::generate());
        heir.recover().await.unwrap();
        heir
    })
    .await;
    assert_eq!(before, after);
}

#[tokio::test]
async fn servers_cannot_tell_whether_a_list_has_changed_however_often_it_is_sent() {
    let cooperative = Cooperative::new(Limits { max_books_a_run: 12, ..Limits::default() });
    let firm = cooperative.enrol("A", &SecretKey::generate());
    firm.replace_invoices(mutual(&firm, 100, 150), Basis::AsIssued).unwrap();
    for sequence in 1..=11 {
        assert_eq!(firm.send(|_| {}).await.unwrap().admission.sequence, sequence);
    }
}

#[tokio::test]
async fn a_program_that_sends_unattended_leaves_room_for_a_withdrawal() {
    let cooperative = Cooperative::new(Limits { max_books_a_run: 12, ..Limits::default() });
    let firm = cooperative.enrol("A", &SecretKey::generate());
    for _ in 0..13 {
        assert!(firm.may_send_unattended(&firm.account().await.unwrap(), true).unwrap());
        send(&firm, mutual(&firm, 100, 150), Basis::AsIssued).await;
    }
    firm.withdraw_invoices(|_| true).unwrap();
    firm.send(|_| {}).await.unwrap();
    assert!(cooperative.offer("A").is_empty());
}

/// A sending fits its book to the quota, and gives up padding for that.
#[tokio::test]
async fn no_book_within_a_firms_quota_is_too_long_to_send() {
    let cooperative = Cooperative::new(Limits::default());
    let firm = cooperative.enrol("A", &SecretKey::generate());
    cooperative.set_quota("A", 4_000_000);
    let quota = firm.account().await.unwrap().max_slots as usize;

    let request_bytes = |slots_a_side| {
        let padding = Padding { min_slots_a_side: slots_a_side, hide_partners: false };
        let Book { shape, bytes, .. } = Book::lay_out(&[], padding).unwrap();
        let backup = vec![0; usual_backup_bytes(shape)];
        let draft = Draft { sequence: 1, accounts_for: None, shape, slots: bytes, backup };
        let owner = Owner { tag: firm.id().tag(), key: SecretKey::generate() };
        let book = SealedBook::seal(cooperative.charter(), &owner, draft);
        let deposit = book.deposit(ServerId::ALL[0]);
        encode(&Request::Save(deposit.into())).len()
    };
    let [shorter, longer] = [1024, 2048].map(request_bytes);
    let longest = shorter + (quota - 2048) * ((longer - shorter) / 2048);
    assert!(
        (Limits::MOST_BOOK_BYTES as usize * 99 / 100..Limits::MOST_BOOK_BYTES as usize).contains(&longest)
    );
}

/// Notes the last pause that a client has planned.
struct Stopwatch(Arc<dyn Host>, Mutex<Duration>);

impl Host for Stopwatch {
    fn now(&self) -> jiff::Timestamp {
        self.0.now()
    }

    fn pause(&self, length: Duration) -> Duration {
        *self.1.lock().unwrap() = length;
        self.0.pause(length)
    }

    fn link(&self, charter: &Charter, server: ServerId, source: Option<IpAddr>) -> Arc<dyn Transport> {
        self.0.link(charter, server, source)
    }
}

/// Every slot of those ten statements might have been set off, and reading a setoff takes nearly a microsecond.
#[tokio::test]
async fn the_pace_allows_for_the_statements_of_a_book_that_has_since_shrunk() {
    let step_after = async |at_most_cents| {
        let cooperative = Cooperative::new(without_a_usual_shape());
        let ([a, _], _) = two_firms(&cooperative).await;
        for (min_slots_a_side, nights) in [(1024, 10), (0, 0)] {
            a.set_padding(Padding { min_slots_a_side, hide_partners: false }).unwrap();
            a.send(|_| {}).await.unwrap();
            (0..nights).for_each(|_| _ = cooperative.night(at_most_cents));
        }
        assert_eq!(cooperative.newest_book("A").unwrap().shape.slots(), 8);
        let stopwatch = Arc::new(Stopwatch(cooperative.host(), Mutex::default()));
        Firm::open_on(stopwatch.clone(), a.path()).unwrap().paced(Duration::ZERO);
        *stopwatch.1.lock().unwrap()
    };
    let [without_setoffs, with] = [step_after(0).await, step_after(5).await];
    assert_eq!(without_setoffs, with);
    assert!(with >= Duration::from_micros(10 * 2048), "{with:?}");
}
