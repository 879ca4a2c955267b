//! A file in a firm's folder that has been altered is found, and fetched again.

use std::fs;

use gridlock_client::rules::{Change, Which};
use gridlock_protocol::{Limits, RunId};

use crate::{
    cooperative::{Conduct::Mute, Cooperative},
    two_firms,
};

#[tokio::test]
async fn verification_finds_altered_attestations_and_another_firms_receipts() {
    let cooperative = Cooperative::new(Limits::default());
    let ([a, _], _) = two_firms(&cooperative).await;
    cooperative.night(30);
    a.fetch_statements().await.unwrap();
    a.fetch_attestations().await.unwrap();
    let path = |name: &str| cooperative.path(name);
    let mut attestations = fs::read(path("A-0/attestations/1.bin")).unwrap();
    attestations[20] ^= 1;
    for (name, altered) in [
        ("attestations/1.bin", attestations),
        ("attestations/1.bin", b"junk".into()),
        ("receipts/1.json", fs::read(path("B-1/receipts/1.json")).unwrap()),
    ] {
        let path = path("A-0").join(name);
        let original = fs::read(&path).unwrap();
        fs::write(&path, altered).unwrap();
        assert!(a.verify().is_err_and(|error| error.to_string().contains(name)), "{name}");
        fs::write(&path, original).unwrap();
        a.verify().unwrap();
    }
}

#[tokio::test]
async fn a_damaged_statement_or_book_is_fetched_again() {
    let cooperative = Cooperative::new(Limits::default());
    let ([a, _], _) = two_firms(&cooperative).await;
    cooperative.night(30);
    a.fetch_statements().await.unwrap();
    let book = format!("books/{}.book", a.statement(RunId(1)).unwrap().book);
    let damage = |name: &str| fs::write(cooperative.path("A-0").join(name), "junk").unwrap();
    damage("statements/1.statement");
    a.recover().await.unwrap();
    a.verify().unwrap();
    ["statements/1.statement", &book].into_iter().for_each(damage);
    let a = cooperative.reopen("A-0");
    a.enqueue(Change::Withdraw(Which::with("B", Some("1"), None))).unwrap();
    a.send(|_| {}).await.unwrap();
    a.verify().unwrap();
}

#[tokio::test]
async fn offline_verification_finds_any_altered_file() {
    let cooperative = Cooperative::new(Limits::default());
    let ([a, _], _) = two_firms(&cooperative).await;
    cooperative.night(1000);
    a.fetch_statements().await.unwrap();
    cooperative.faults().conduct.fill(Mute);

    let book = format!("books/{}.book", a.statement(RunId(1)).unwrap().book);
    for name in ["statements/1.statement", "receipts/1.json", &book] {
        let path = cooperative.path("A-0").join(name);
        let original = fs::read(&path).unwrap();
        for at in (1..10).map(|tenth| original.len() * tenth / 10) {
            let mut altered = original.clone();
            altered[at] ^= 1;
            fs::write(&path, altered).unwrap();
            assert!(a.verify().is_err_and(|error| error.to_string().contains(name)), "byte {at} of {name}");
        }
        fs::write(&path, original).unwrap();
    }
    a.verify().unwrap();
}

#[tokio::test]
async fn offline_verification_finds_an_altered_signature_of_a_book() {
    let cooperative = Cooperative::new(Limits::default());
    let ([a, _], _) = two_firms(&cooperative).await;
    let path = cooperative.path(&format!("A-0/books/{}.book", a.receipts().unwrap()[0].admission.book));
    let original = fs::read(&path).unwrap();
    // The header and its signature come first.
    for at in (0..400).step_by(16) {
        let mut altered = original.clone();
        altered[at] ^= 1;
        fs::write(&path, altered).unwrap();
        assert!(a.verify().is_err(), "byte {at}");
    }
}
