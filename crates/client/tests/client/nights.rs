//! Night after night: no cent is set off twice, and a key is enough to get everything back.

use gridlock_book::{Book, Invoice, Padding, Side};
use gridlock_client::{Basis, Choices, Draft, Error, Firm, Owner, SealedBook, usual_backup_bytes};
use gridlock_protocol::{Digest, Limits, Refusal, Response, RunId, SecretKey};

use crate::{
    cooperative::{Conduct, Cooperative},
    figures, invoice, mutual, send, supersede, two_firms,
};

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

pub fn open_amounts(firm: &Firm) -> Vec<u64> {
    firm.open_invoices().unwrap().iter().map(|invoice| invoice.amount_cents).collect()
}

#[tokio::test]
async fn both_sides_resend_amounts_as_issued_every_night() {
    let cooperative = Cooperative::start(Limits::default()).await;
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
    let cooperative = Cooperative::start(Limits::default()).await;
    let ([a, b], _) = two_firms(&cooperative).await;
    cooperative.night(30);
    cooperative.night(20);
    send(&a, mutual(&a, 70, 120), Basis::AfterRun(RunId(1))).await;
    send(&b, mutual(&b, 50, 100), Basis::AfterRun(RunId(2))).await;
    assert_eq!(cooperative.night(1000), 50);

    a.replace_invoices(mutual(&a, 0, 50), Basis::AfterRun(RunId(9))).unwrap();
    assert!(matches!(a.send(|_| {}).await, Err(Error::NotPublished(RunId(9)))));
}

#[tokio::test]
async fn a_book_sent_during_a_run_is_for_the_next() {
    let cooperative = Cooperative::start(Limits::default()).await;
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
    let cooperative = Cooperative::start(Limits::default()).await;
    let (firms, _) = two_firms(&cooperative).await;
    cooperative.night(30);
    for firm in &firms {
        assert_eq!(firm.withdraw_invoices(|invoice| invoice.number == "1").unwrap(), 1);
        firm.send(|_| {}).await.unwrap();
    }
    assert_eq!(cooperative.night(1000), 0);
    for firm in &firms {
        let mut corrected = mutual(firm, 90, 140);
        corrected[1].number = "No. 0002".into();
        firm.add_invoices(corrected, Basis::AsIssued).unwrap();
        assert_eq!(firm.doubts().unwrap().len(), 2, "neither amount shows whether the setoff is booked");
        firm.confirm_invoices(|_| true).unwrap();
        assert_eq!(open_amounts(firm), [110, 60]);
        firm.send(|_| {}).await.unwrap();
    }
    assert_eq!(cooperative.night(1000), 60);

    let twice = ["7", "INV-007"].map(|number| invoice(Side::Payable, "B", number, 1));
    assert!(matches!(firms[0].add_invoices(twice.into(), Basis::AsIssued), Err(Error::Duplicate { .. })));
}

#[tokio::test]
async fn the_last_statement_makes_up_for_erased_ones() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let (firms, _) = two_firms(&cooperative).await;
    assert_eq!([20; 5].map(|cents| cooperative.night(cents)), [20, 20, 20, 20, 0]);
    for firm in &firms {
        firm.send(|_| {}).await.unwrap();
        assert_eq!(firm.runs().unwrap(), [RunId(3), RunId(4)]);
        assert_eq!(firm.statement(RunId(3)).unwrap().summed_from, Some(RunId(1)));
        assert_eq!([figures(firm, 3)[0].1, figures(firm, 4)[0].1], [60, 20]);
    }
    assert_eq!(cooperative.night(1000), 20);
}

#[tokio::test]
async fn a_statement_is_kept_for_invoices_that_the_next_book_left_out() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let (firms, _) = two_firms(&cooperative).await;
    cooperative.close();
    for firm in &firms {
        send(firm, mutual(firm, 100, 150)[..1].into(), Basis::AsIssued).await;
    }
    assert_eq!([cooperative.publish(30), cooperative.night(30), cooperative.night(30)], [30, 0, 0]);
    let [a, _] = firms;
    a.send(|_| {}).await.unwrap();
    assert_eq!(open_amounts(&a), [70]);
    a.replace_invoices(mutual(&a, 100, 150), Basis::AsIssued).unwrap();
    a.send(|_| {}).await.unwrap();
    assert_eq!(open_amounts(&a), [70, 120]);
}

#[tokio::test]
async fn a_firm_is_shown_all_setoffs_after_every_run_of_its_book_is_erased() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let ([a, _], [_, b_key]) = two_firms(&cooperative).await;
    assert_eq!([20; 7].map(|cents| cooperative.night(cents)).iter().sum::<u64>(), 80);
    let b = cooperative.enrol("B", &b_key);
    for firm in [&a, &b] {
        let new = firm.fetch_statements().await.unwrap().new;
        assert_eq!(new.iter().map(|run| figures(firm, run.0)[0].1).sum::<u64>(), 80);
    }
    supersede(&b).await;
    send(&a, mutual(&a, 20, 70), Basis::AfterRun(RunId(4))).await;
    send(&b, mutual(&b, 100, 150), Basis::AsIssued).await;
    assert_eq!(cooperative.night(1000), 20);
}

#[tokio::test]
async fn an_invoice_is_not_sent_again_if_the_servers_have_lost_its_last_statement() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let ([a, _], _) = two_firms(&cooperative).await;
    assert_eq!([20; 7].map(|cents| cooperative.night(cents)).iter().sum::<u64>(), 80);
    cooperative.model().conduct.fill(Conduct::Liar(|mut response| {
        if let Response::Account(account) = &mut response {
            account.statements.clear();
        }
        response
    }));
    assert!(matches!(a.send(|_| {}).await, Err(Error::StatementsLost { run: RunId(4), .. })));
    send(&a, mutual(&a, 20, 70), Basis::AfterRun(RunId(4))).await;
    assert_eq!(open_amounts(&a), [20, 70]);
}

/// The books stand for run 5 too, which the firms cannot tell from their receipts.
#[tokio::test]
async fn the_run_that_makes_up_for_an_abandoned_one_is_not_overlooked() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let (firms, _) = two_firms(&cooperative).await;
    cooperative.abandoned_night();
    assert_eq!([20; 3].map(|cents| cooperative.night(cents)), [20; 3]);
    for firm in &firms {
        firm.fetch_statements().await.unwrap();
    }
    assert_eq!([20; 3].map(|cents| cooperative.night(cents)), [20, 0, 0]);
    for firm in &firms {
        firm.send(|_| {}).await.unwrap();
    }
    assert_eq!(cooperative.night(1000), 20, "only 20 of the 100 were open");
}

#[tokio::test]
async fn a_key_or_its_replacement_recovers_list_statements_and_totals() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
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
        let mut listed = old.invoices().unwrap();
        if new.public_key() != old.public_key() {
            listed.iter_mut().for_each(|listed| listed.invoice.name.clear());
        }
        assert_eq!(new.invoices().unwrap(), listed);
        assert_eq!(figures(new, 4), [(40, 20), (90, 20)]);
        // The first setoffs are known only by the word of a key that may have been stolen.
        if new.public_key() != old.public_key() {
            new.send(|_| {}).await.unwrap();
            assert_eq!(new.doubts().unwrap().len(), 2);
            new.confirm_invoices(|_| true).unwrap();
        }
        assert_eq!(open_amounts(new), [20, 70]);
        new.send(|_| {}).await.unwrap();
    }
    assert_eq!(cooperative.night(1000), 20);
}

#[tokio::test]
async fn a_recovered_firm_hides_as_much_as_it_did() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let key = SecretKey::generate();
    for (min_slots_a_side, hide_partners) in [(0, true), (16, false), (200, true), (0, false)] {
        let (old, padding) = (cooperative.enrol("A", &key), Padding { min_slots_a_side, hide_partners });
        supersede(&old).await;
        old.set_padding(padding).unwrap();
        let invoices = (0..30).map(|i| invoice(Side::Payable, "B", &i.to_string(), 1));
        send(&old, invoices.collect(), Basis::AsIssued).await;

        let new = cooperative.enrol("A", &key);
        new.recover().await.unwrap();
        assert_eq!(new.padding().unwrap(), padding);
    }
}

#[tokio::test]
async fn a_firm_knows_whether_its_last_changes_were_saved() {
    let cooperative = Cooperative::start(Limits::default()).await;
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
    let cooperative = Cooperative::start(Limits::default()).await;
    let ([a, _], [key, _]) = two_firms(&cooperative).await;
    let entries: Vec<_> = mutual(&a, 100, 150).iter().map(|invoice| invoice.entry()).collect();
    let Book { shape, bytes, .. } = Book::lay_out(&entries, Default::default()).unwrap();
    let draft = Draft { sequence: 77, accounts_for: None, shape, slots: bytes, backup: b"rubbish".into() };
    let stolen = SealedBook::seal(a.charter(), &Owner { tag: a.id().tag(), key }, draft);
    a.client().save(&stolen).await.unwrap();
    cooperative.night(30);

    let Err(Error::NewerBook(stolen)) = a.send(|_| {}).await else { panic!("the firm must be told") };
    a.supersede(stolen).unwrap();
    assert_eq!(a.send(|_| {}).await.unwrap().admission.sequence, 78);
    assert_eq!(figures(&a, 1), [(100, 30), (150, 30)]);
    assert_eq!(open_amounts(&a), [70, 120]);
}

#[tokio::test]
async fn what_servers_see_of_a_book_depends_on_neither_names_nor_results() {
    for limits in [Limits::default(), crate::without_a_usual_shape()] {
        let cooperative = Cooperative::start(limits).await;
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
    for (limits, digests) in [(Limits::default(), 600), (crate::without_a_usual_shape(), 60)] {
        let cooperative = Cooperative::start(limits).await;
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

#[tokio::test(flavor = "multi_thread")]
async fn half_a_million_invoices_are_saved_and_recovered() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let key = SecretKey::generate();
    let side = |i: u64| if i.is_multiple_of(3) { Side::Payable } else { Side::Receivable };
    let invoices =
        (0..500_000).map(|i| invoice(side(i), &format!("F{}", i % 9_001), &i.to_string(), i * 7 + 1));
    let old = cooperative.enrol("A", &key);
    send(&old, invoices.collect(), Basis::AsIssued).await;
    cooperative.night(0);

    let new = cooperative.enrol("A", &key);
    new.recover().await.unwrap();
    assert!(new.invoices().unwrap() == old.invoices().unwrap());
    assert!(figures(&new, 1).into_iter().eq((0..500_000).map(|i| (i * 7 + 1, 0))));
}

/// The length of the backup of 100 bills from one supplier, and its usual length.
async fn backup_bytes(number: impl Fn(u32) -> String) -> (u64, u64) {
    let cooperative = Cooperative::start(Limits::default()).await;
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
    let cooperative = Cooperative::start(Limits::default()).await;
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
