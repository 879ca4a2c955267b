//! A thief of the key writes what it likes in a book's backup, and the firm then gets a new key.

use gridlock_book::{Invoice, Padding, Side};
use gridlock_client::{Basis, Choices, Draft, Firm, Listed, Owner, SealedBook};
use gridlock_protocol::{Limits, RunId, SecretKey, decode, encode};
use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec};

use crate::{cooperative::Cooperative, figures, mutual, nights::open_amounts, send, two_firms};

/// The listing, its total, what that shows, its reuse, whether it is held back, and its slot.
type Row = (Listed, Option<(RunId, u64)>, u64, Option<RunId>, bool, u32);

/// After a night without a book, the thief sends A's true debts with an altered backup, and all 100 are set off.
async fn heir_after(alter: impl Fn(&mut Vec<Row>)) -> Firm {
    let cooperative = Cooperative::start(Limits::default()).await;
    cooperative.night(0);
    let ([a, _], [key, _]) = two_firms(&cooperative).await;
    let thief = Owner { tag: a.id().tag(), key };
    let draft = a.client().book(&thief, a.receipts().unwrap()[0].admission.book).await.unwrap().unseal();
    let mut backup: (Choices, Padding, Vec<Row>) =
        decode(&decompress_to_vec(&draft.backup).unwrap()).unwrap();
    alter(&mut backup.2);
    backup.0.tells_partners = true;
    let draft = Draft { sequence: 2, backup: compress_to_vec(&encode(&backup), 9), ..draft };
    a.client().save(&SealedBook::seal(a.charter(), &thief, draft)).await.unwrap();
    assert_eq!(cooperative.night(1000), 100);

    let heir = cooperative.enrol("A", &SecretKey::generate());
    heir.recover().await.unwrap();
    assert!(!heir.choices().unwrap().tells_partners);
    heir.send(|_| {}).await.unwrap();
    assert!(heir.invoices().unwrap().iter().all(|listed| listed.invoice.name.is_empty()));
    send(&heir, mutual(&heir, 100, 150), Basis::AsIssued).await;
    heir
}

#[tokio::test]
async fn a_thiefs_backup_changes_no_firm_and_no_amount_in_a_statement() {
    let alterations: [fn(&mut Vec<Row>); 9] = [
        |rows| rows[0].0.invoice.counterparty = "MILL".into(),
        |rows| rows[0].0.invoice.name = "Eifel Mill".into(),
        |rows| rows[0].0.invoice.side = Side::Receivable,
        |rows| rows[0].0.invoice.amount_cents = 1,
        |rows| rows[0].0.basis = Basis::AfterRun(RunId(9)),
        |rows| rows[0].1 = Some((RunId(1), 40)),
        |rows| rows[0].1 = Some((RunId(9), u64::MAX)),
        |rows| rows[0].3 = Some(RunId(9)),
        |rows| rows.extend([rows[0].clone(), rows[1].clone()]),
    ];
    for (i, alter) in alterations.into_iter().enumerate() {
        let heir = heir_after(alter).await;
        assert_eq!(heir.runs().unwrap(), [RunId(2)], "{i}");
        let mut lines = heir.statement(RunId(2)).unwrap().lines;
        lines.sort_by_key(|(invoice, _)| invoice.side);
        for ((invoice, line), truth) in lines.iter().zip(mutual(&heir, 100, 150)) {
            let Invoice { side, counterparty, name, amount_cents, .. } = invoice;
            let is_b =
                ["B".into(), format!("tag {:016x}", truth.entry().counterparty.0)].contains(counterparty);
            assert!(is_b && name.is_empty() && *side == truth.side, "{i}");
            assert_eq!((*amount_cents, line.setoff_cents), (truth.amount_cents, 100), "{i}");
        }
        assert_eq!((lines.len(), open_amounts(&heir)), (2, vec![0, 50]), "{i}");
    }
}

#[tokio::test]
async fn a_backup_is_not_unpacked_beyond_eight_times_its_usual_length() {
    let heir = heir_after(|rows| rows[0].0.invoice.due = "0".repeat(100_000)).await;
    assert!(heir.statement(RunId(2)).unwrap().lines.iter().all(|(invoice, _)| invoice.due.is_empty()));
    assert_eq!(figures(&heir, 2), [(100, 100), (150, 100)]);
}
