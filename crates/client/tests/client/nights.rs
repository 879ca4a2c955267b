//! Night after night: no cent is set off twice, and a key is enough to get everything back.

use gridlock_book::{Book, Side};
use gridlock_client::{
    Basis, Choices, Draft, Error, Firm, Owner, SealedBook,
    rules::{Change, Rejection, Which},
};
use gridlock_protocol::{Limits, Refusal, RunId, SecretKey};

use crate::{cooperative::Cooperative, figures, invoice, mutual, send, two_firms};

pub const SHORT_MEMORY: Limits = Limits {
    max_kept_megabytes: 1000,
    book_expiry_runs: 4,
    statement_retention_runs: 2,
    max_book_slots: 1 << 20,
    max_run_slots: 1 << 27,
    max_books_a_run: 100,
    enrolment_signatures: 3,
    max_further_blocks: 4,
    refresh_every_runs: u32::MAX,
    usual_slots_a_side: 32,
};

/// By their numbers.
pub fn open_amounts(firm: &Firm) -> Vec<u64> {
    let mut invoices = firm.open_invoices().unwrap();
    invoices.sort_by(|a, b| a.number.cmp(&b.number));
    invoices.iter().map(|invoice| invoice.amount_cents).collect()
}

#[tokio::test]
async fn both_sides_resend_amounts_as_issued_every_night() {
    let cooperative = Cooperative::new(Limits::default());
    let (firms, _) = two_firms(&cooperative).await;
    for expected in [30, 30, 30, 10, 0] {
        assert_eq!(cooperative.night(30), expected);
        for firm in &firms {
            send(firm, mutual(firm, 100, 150), Basis::AsIssued).await;
        }
    }
    assert_eq!(figures(&firms[0], 4), [(10, 10), (60, 10)]);
    assert_eq!(open_amounts(&firms[1]), [0, 50]);
    assert_eq!(firms[0].verify().unwrap().statements.len(), 5);
}

#[tokio::test]
async fn setoffs_that_a_ledger_has_booked_are_not_taken_off_again() {
    let cooperative = Cooperative::new(Limits::default());
    let ([a, b], _) = two_firms(&cooperative).await;
    cooperative.night(30);
    cooperative.night(20);
    send(&a, mutual(&a, 70, 120), Basis::AfterRun(RunId(1))).await;
    send(&b, mutual(&b, 50, 100), Basis::AfterRun(RunId(2))).await;
    assert_eq!(cooperative.night(1000), 50);

    a.replace_invoices(mutual(&a, 0, 50), Basis::AfterRun(RunId(9))).unwrap();
    assert!(matches!(a.send(|_| {}).await, Err(Error::Rejected(Rejection::NotPublished(RunId(9))))));
}

#[tokio::test]
async fn a_book_sent_during_a_run_is_for_the_next() {
    let cooperative = Cooperative::new(Limits::default());
    let (firms, _) = two_firms(&cooperative).await;
    cooperative.close();
    for firm in &firms {
        assert_eq!(send(firm, mutual(firm, 100, 150), Basis::AsIssued).await.admission.run, RunId(2));
    }
    assert_eq!([cooperative.publish(60), cooperative.night(30)], [60, 30]);
    for firm in &firms {
        firm.send(|_| {}).await.unwrap();
    }
    assert_eq!(cooperative.night(1000), 10);
}

#[tokio::test]
async fn corrections_and_withdrawals_remember_what_was_set_off() {
    let cooperative = Cooperative::new(Limits::default());
    let (firms, _) = two_firms(&cooperative).await;
    cooperative.night(30);
    for firm in &firms {
        assert_eq!(firm.withdraw_invoices(|invoice| invoice.number == "1").unwrap(), 1);
        firm.send(|_| {}).await.unwrap();
    }
    assert_eq!(cooperative.night(1000), 0);
    for firm in &firms {
        firm.enqueue(Change::Undo(Which::All)).unwrap();
        firm.send(|_| {}).await.unwrap();
        let mut corrected = mutual(firm, 90, 150);
        corrected[1].number = "No. 0002".into();
        firm.add_invoices(corrected, Basis::AsIssued).unwrap();
        assert_eq!(open_amounts(firm), [120], "the first amount does not show whether the setoff is booked");
        send(firm, mutual(firm, 60, 110), Basis::AfterRun(RunId(1))).await;
    }
    assert_eq!(cooperative.night(1000), 60);

    let twice = ["7", "INV-007"].map(|number| invoice(Side::Payable, "B", number, 1));
    assert!(matches!(firms[0].add_invoices(twice.into(), Basis::AsIssued), Err(Error::Duplicate { .. })));
}

#[tokio::test]
async fn a_key_or_its_replacement_recovers_statements_and_goes_on() {
    let cooperative = Cooperative::new(SHORT_MEMORY);
    let (old, [a_key, _]) = two_firms(&cooperative).await;
    for _ in 0..4 {
        cooperative.night(20);
        for firm in &old {
            firm.send(|_| {}).await.unwrap();
        }
    }
    let new = [cooperative.enrol("A", &a_key), cooperative.enrol("B", &SecretKey::generate())];
    assert!(matches!(old[1].send(|_| {}).await, Err(Error::Refused(Refusal::Unauthorised))));
    for (old, new) in old.iter().zip(&new) {
        new.recover().await.unwrap();
        crate::end_the_doubt(new);
        assert_eq!(figures(new, 4), [(40, 20), (90, 20)]);
        if new.public_key() == old.public_key() {
            assert_eq!(new.invoices().unwrap(), old.invoices().unwrap());
        }
        // The statements of the first setoffs are erased.
        new.send(|_| {}).await.unwrap();
        assert!(cooperative.offer(new.id().as_str()).iter().all(|slot| [20, 70].contains(&slot.open_cents)));
        new.replace_invoices(mutual(new, 20, 70), Basis::AfterRun(RunId(4))).unwrap();
        assert_eq!(open_amounts(new), [20, 70]);
        new.send(|_| {}).await.unwrap();
    }
    assert_eq!(cooperative.night(1000), 20);
}

#[tokio::test]
async fn a_firm_knows_whether_its_last_changes_were_saved() {
    let cooperative = Cooperative::new(Limits::default());
    let key = SecretKey::generate();
    let is_unsaved = |firm: &Firm| firm.has_unsaved_changes().unwrap();
    let choose = |firm: &Firm, days| {
        firm.set_choices(Choices { stands_days: Some(days), ..Choices::default() }).unwrap()
    };
    let old = cooperative.enrol("A", &key);
    choose(&old, 1);
    assert!(!is_unsaved(&old));
    send(&old, vec![invoice(Side::Payable, "B", "1", 1)], Basis::AsIssued).await;
    old.withdraw_invoices(|_| false).unwrap();
    assert!(!is_unsaved(&old));
    choose(&old, 2);
    assert!(is_unsaved(&old));

    // A firm that has recovered has no receipts to compare its list with.
    let new = cooperative.enrol("A", &key);
    new.recover().await.unwrap();
    assert!(!is_unsaved(&new));
    new.withdraw_invoices(|_| true).unwrap();
    assert!(is_unsaved(&new));
    new.send(|_| {}).await.unwrap();
    assert!(!is_unsaved(&new));
}

#[tokio::test]
async fn setoffs_of_a_book_sent_by_a_thief_are_shown_and_counted() {
    let cooperative = Cooperative::new(Limits::default());
    let ([a, _], [key, _]) = two_firms(&cooperative).await;
    let entries: Vec<_> = mutual(&a, 100, 150).iter().map(|invoice| invoice.entry()).collect();
    let Book { shape, bytes, .. } = Book::lay_out(&entries, Default::default()).unwrap();
    let draft = Draft { sequence: 77, accounts_for: None, shape, slots: bytes, backup: b"rubbish".into() };
    let stolen = SealedBook::seal(a.charter(), &Owner { tag: a.id().tag(), key }, draft);
    a.client().save(&stolen).await.unwrap();
    cooperative.night(30);

    let sent = a.send_and_report(|_| {}).await.unwrap();
    assert!(sent.is_a_fresh_start && sent.saved.admission.sequence == 78, "the firm must be told");
    crate::end_the_doubt(&a);
    send(&a, mutual(&a, 100, 150), Basis::AsIssued).await;
    assert_eq!(figures(&a, 1), [(100, 30), (150, 30)]);
    assert_eq!(open_amounts(&a), [70, 120]);
}

#[tokio::test(flavor = "multi_thread")]
async fn half_a_million_invoices_are_saved_and_recovered() {
    let cooperative = Cooperative::new(Limits::default());
    let key = SecretKey::generate();
    let side = |i: u64| if i.is_multiple_of(3) { Side::Payable } else { Side::Receivable };
    let invoices =
        (0..500_000).map(|i| invoice(side(i), &format!("F{}", i % 9_001), &i.to_string(), i * 7 + 1));
    let old = cooperative.enrol("A", &key);
    send(&old, invoices.collect(), Basis::AsIssued).await;
    cooperative.night(0);

    let new = cooperative.enrol("A", &key);
    new.recover().await.unwrap();
    old.fetch_statements().await.unwrap();
    assert!(new.invoices().unwrap() == old.invoices().unwrap());
    assert!(figures(&new, 1).into_iter().eq((0..500_000).map(|i| (i * 7 + 1, 0))));
}
