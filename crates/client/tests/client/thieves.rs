//! A thief of the key writes what it likes in a book's backup, and the firm then gets a new key.

use gridlock_book::{Day, Invoice, Side};
use gridlock_client::{
    Basis, Draft, Firm, Owner, SealedBook,
    rules::{Exported, Key, Reason, Row, Sheet},
};
use gridlock_protocol::{Limits, RunId, SecretKey, decode, encode};
use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec};

use crate::{
    cooperative::Cooperative,
    end_the_doubt, figures, mutual,
    nights::{SHORT_MEMORY, open_amounts},
    send, two_firms,
};

/// Why a row is held back, and the runs and the sum of the setoffs that its amount does not show.
type Remark = (Option<(Reason, RunId)>, Option<(RunId, RunId, u64)>);

/// A backup, in which the bill comes first.
struct Backup {
    sheet: Sheet,
    remarks: Vec<Remark>,
}

impl Backup {
    fn bill(&mut self) -> &mut Row {
        self.sheet.rows.values_mut().next().unwrap()
    }

    fn invoice(&mut self) -> &mut Invoice {
        self.bill().invoice.as_mut().unwrap()
    }

    fn exported(&mut self) -> &mut Exported {
        self.bill().exported.as_mut().unwrap()
    }
}

/// A's newest book, with an altered backup.
async fn altered(cooperative: &Cooperative, a: &Firm, key: &SecretKey, alter: impl Fn(&mut Backup)) -> Draft {
    let thief = Owner { tag: a.id().tag(), key: key.clone() };
    let draft = a.client().book(&thief, cooperative.newest_book("A").unwrap().id()).await.unwrap().unseal();
    let (head, packed) = draft.backup.split_at(2);
    let (sheet, remarks) = decode(&decompress_to_vec(packed).unwrap()).unwrap();
    let mut backup = Backup { sheet, remarks };
    alter(&mut backup);
    backup.sheet.choices.tells_partners = true;
    let backup = [head, &compress_to_vec(&encode(&(backup.sheet, backup.remarks)), 9)].concat();
    Draft { backup, ..draft }
}

/// Sends that as the next book, under the stolen key.
async fn forge(cooperative: &Cooperative, a: &Firm, key: &SecretKey, alter: impl Fn(&mut Backup)) {
    let draft = altered(cooperative, a, key, alter).await;
    save(a, key, Draft { sequence: draft.sequence + 1, ..draft }).await;
}

async fn save(a: &Firm, key: &SecretKey, draft: Draft) {
    let thief = Owner { tag: a.id().tag(), key: key.clone() };
    a.client().save(&SealedBook::seal(a.charter(), &thief, draft)).await.unwrap();
}

async fn recovered_with_a_new_key(cooperative: &Cooperative) -> Firm {
    let heir = cooperative.enrol("A", &SecretKey::generate());
    heir.recover().await.unwrap();
    end_the_doubt(&heir);
    heir
}

/// After a night without a book, the thief sends A's true debts with an altered backup, and all 100 are set off.
async fn heir_after(cooperative: &Cooperative, alter: impl Fn(&mut Backup)) -> Firm {
    cooperative.night(0);
    let ([a, _], [key, _]) = two_firms(cooperative).await;
    forge(cooperative, &a, &key, alter).await;
    assert_eq!(cooperative.night(1000), 100);

    let heir = recovered_with_a_new_key(cooperative).await;
    assert!(!heir.choices().unwrap().tells_partners);
    heir.send(|_| {}).await.unwrap();
    assert!(heir.invoices().unwrap().is_empty());
    send(&heir, mutual(&heir, 100, 150), Basis::AsIssued).await;
    heir
}

#[tokio::test]
async fn a_thiefs_backup_changes_no_firm_and_no_amount_in_a_statement() {
    let alterations: [fn(&mut Backup); 9] = [
        |it| it.invoice().counterparty = "MILL".into(),
        |it| it.invoice().name = "Eifel Mill".into(),
        |it| it.invoice().side = Side::Receivable,
        |it| it.invoice().amount_cents = 1,
        |it| it.exported().basis = RunId(9),
        |it| it.remarks[0].1 = Some((RunId(0), RunId(1), 40)),
        |it| it.remarks[0].1 = Some((RunId(0), RunId(9), u64::MAX)),
        |it| it.remarks[0].0 = Some((Reason::Withdrawn, RunId(0))),
        |it| {
            let twin = it.bill().clone();
            it.sheet.rows.insert(Key::of(twin.invoice.as_ref().unwrap()).account(), twin);
        },
    ];
    for (i, alter) in alterations.into_iter().enumerate() {
        let cooperative = Cooperative::new(Limits::default());
        let heir = heir_after(&cooperative, alter).await;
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
async fn a_backup_is_not_unpacked_far_beyond_its_length() {
    let cooperative = Cooperative::new(Limits::default());
    let heir = heir_after(&cooperative, |it| it.invoice().due = "0".repeat(100_000)).await;
    assert!(heir.statement(RunId(2)).unwrap().lines.iter().all(|(invoice, _)| invoice.due.is_empty()));
    assert_eq!(figures(&heir, 2), [(100, 100), (150, 100)]);
}

/// After 30 are set off and five more nights, the thief sends A's debts with this backup.
async fn theft(limits: Limits, alter: impl Fn(&mut Backup)) -> (Cooperative, [Firm; 2]) {
    let cooperative = Cooperative::new(limits);
    let ([a, b], [key, _]) = two_firms(&cooperative).await;
    for cents in [30, 0, 0, 0, 0, 0] {
        cooperative.night(cents);
        for firm in [&a, &b] {
            firm.send(|_| {}).await.unwrap();
        }
    }
    forge(&cooperative, &a, &key, alter).await;
    (cooperative, [a, b])
}

/// It says that the run is booked, that the bill is another, or that it has had no setoff.
#[tokio::test]
async fn a_thief_cannot_have_a_setoff_forgotten() {
    let alterations: [fn(&mut Backup); 3] = [
        |it| {
            it.exported().basis = RunId(6);
            it.sheet.booked = RunId(6);
        },
        |it| it.invoice().issued = "2020-01-01".into(),
        |it| it.remarks[0].1 = None,
    ];
    for (limits, alter) in
        [Limits::default(), SHORT_MEMORY].into_iter().flat_map(|it| alterations.map(|alter| (it, alter)))
    {
        let (cooperative, _) = theft(limits, alter).await;
        let heir = recovered_with_a_new_key(&cooperative).await;
        for _ in 0..3 {
            send(&heir, mutual(&heir, 100, 150), Basis::AsIssued).await;
            assert!(cooperative.offer("A").iter().all(|slot| [70, 120].contains(&slot.open_cents)));
        }
        send(&heir, mutual(&heir, 70, 120), Basis::AfterRun(RunId(6))).await;
        assert_eq!(open_amounts(&heir), [70, 120]);
    }
}

#[tokio::test]
async fn a_thiefs_huge_total_does_not_swallow_later_setoffs() {
    let (cooperative, _) =
        theft(SHORT_MEMORY, |it| it.remarks[0].1 = Some((RunId(0), RunId(6), u64::MAX))).await;
    let heir = recovered_with_a_new_key(&cooperative).await;
    send(&heir, mutual(&heir, 70, 120), Basis::AfterRun(RunId(6))).await;
    assert_eq!(cooperative.night(20), 20);
    heir.fetch_statements().await.unwrap();
    assert_eq!(open_amounts(&heir), [50, 100]);
}

#[tokio::test]
async fn a_thiefs_first_book_cannot_make_up_a_whole_sum_of_setoffs() {
    // The thief makes its book in a cooperative of its own.
    let [cooperative, workshop] = [SHORT_MEMORY; 2].map(Cooperative::new);
    (0..6).for_each(|_| _ = cooperative.night(0) + workshop.night(0));
    let key = SecretKey::generate();
    let model = workshop.enrol("A", &key);
    send(&model, mutual(&model, 100, 150), Basis::AsIssued).await;
    let draft =
        altered(&workshop, &model, &key, |it| it.remarks.fill((None, Some((RunId(0), RunId(1), 30))))).await;
    save(&cooperative.enrol("A", &key), &key, draft).await;
    cooperative.night(0);
    let heir = recovered_with_a_new_key(&cooperative).await;
    assert_eq!(heir.runs().unwrap(), [RunId(7)]);
}

/// Puts a new key of A's into its first folder.
fn with_a_new_key(cooperative: &Cooperative) -> Firm {
    let key = SecretKey::generate();
    cooperative.enrol("A", &key);
    std::fs::write(cooperative.path("A-0/firm.key"), key.to_text().as_bytes()).unwrap();
    cooperative.reopen("A-0")
}

#[tokio::test]
async fn a_firm_that_keeps_its_folder_takes_only_restrictions_from_a_thiefs_backup() {
    let (cooperative, _) = theft(SHORT_MEMORY, |it| {
        it.bill().pay_day = Some(Day(60_000));
        it.remarks[0].1 = Some((RunId(0), RunId(2), 99));
        it.sheet.padding.min_slots_a_side = u32::MAX;
    })
    .await;
    let heir = with_a_new_key(&cooperative);
    assert!(heir.send_and_report(|_| {}).await.unwrap().is_a_fresh_start);
    assert!(cooperative.offer("A").is_empty() && heir.padding().unwrap().min_slots_a_side <= 32);
    send(&heir, mutual(&heir, 100, 150), Basis::AsIssued).await;
    assert_eq!(open_amounts(&heir), [120]);
    assert_eq!(heir.runs().unwrap().iter().map(|run| figures(&heir, run.0)[0].1).sum::<u64>(), 30);
    heir.verify().unwrap();
}

/// Verifying all receipts for each book takes hours after years. A file that is not read cannot fail, which shows that.
#[tokio::test]
async fn a_book_under_an_earlier_key_is_judged_by_its_own_receipts_alone() {
    let cooperative = Cooperative::new(Limits::default());
    two_firms(&cooperative).await;
    cooperative.night(30);
    let heir = with_a_new_key(&cooperative);
    std::fs::write(cooperative.path("A-0/receipts/999.json"), "junk").unwrap();
    assert!(heir.receipts().is_err());
    heir.fetch_statements().await.unwrap();
    assert_eq!(heir.statement(RunId(1)).unwrap().lines[0].0.name, "B Ltd");
}
