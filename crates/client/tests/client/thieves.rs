//! A thief of the key writes what it likes in a book's backup, and the firm then gets a new key.

use gridlock_book::{Book, Day, Invoice, Padding, Side};
use gridlock_client::{Amended, Basis, Choices, Draft, Firm, Listed, Owner, Reason, Scope, SealedBook};
use gridlock_protocol::{Limits, RunId, SecretKey, date_of, decode, encode};
use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec};

use crate::{
    cooperative::Cooperative,
    figures, invoice, mutual,
    nights::{SHORT_MEMORY, open_amounts},
    send, supersede, two_firms,
};

/// The listing, its total, what that shows, its reuse, whether it is held back, and its slot.
type Row = (Listed, Option<(RunId, u64)>, u64, Option<RunId>, bool, u32);

const NOTHING_AMENDED: Option<Vec<Scope>> = Some(Vec::new());

/// After a night without a book, the thief sends A's true debts with an altered backup, and all 100 are set off.
async fn heir_after(alter: impl Fn(&mut Vec<Row>)) -> Firm {
    let cooperative = Cooperative::start(Limits::default()).await;
    cooperative.night(0);
    let ([a, _], [key, _]) = two_firms(&cooperative).await;
    let thief = Owner { tag: a.id().tag(), key };
    let draft = a.client().book(&thief, a.receipts().unwrap()[0].admission.book).await.unwrap().unseal();
    let mut backup: (Choices, Padding, Vec<Row>, Option<Vec<Scope>>) =
        decode(&decompress_to_vec(&draft.backup).unwrap()).unwrap();
    alter(&mut backup.2);
    backup.0.tells_partners = true;
    let draft = Draft { sequence: 2, backup: compress_to_vec(&encode(&backup), 9), ..draft };
    a.client().save(&SealedBook::seal(a.charter(), &thief, draft)).await.unwrap();
    assert_eq!(cooperative.night(1000), 100);

    let heir = recovered_with_a_new_key(&cooperative).await;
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

/// After 30 are set off and five more nights, the thief sends A's debts as issued, with this backup of the payable.
async fn theft(limits: Limits, alter: impl Fn(&mut Row)) -> (std::sync::Arc<Cooperative>, [Firm; 2]) {
    let cooperative = Cooperative::start(limits).await;
    let ([a, b], [key, _]) = two_firms(&cooperative).await;
    for cents in [30, 0, 0, 0, 0, 0] {
        cooperative.night(cents);
        for firm in [&a, &b] {
            firm.send(|_| {}).await.unwrap();
        }
    }
    let (list, padding) = (a.invoices().unwrap(), Padding { min_slots_a_side: 64, hide_partners: false });
    let entries: Vec<_> = list.iter().map(|listed| listed.invoice.entry()).collect();
    let Book { shape, bytes, slot_of, .. } = Book::lay_out(&entries, padding).unwrap();
    let row = |(listed, slot)| (listed, Some((RunId(1), 30)), 0, None, false, slot);
    let mut rows: Vec<Row> = list.into_iter().zip(slot_of).map(row).collect();
    alter(&mut rows[0]);
    let backup = compress_to_vec(&encode(&(Choices::default(), padding, rows, NOTHING_AMENDED)), 9);
    let draft = Draft { sequence: 99, accounts_for: Some(RunId(6)), shape, slots: bytes, backup };
    let thief = Owner { tag: a.id().tag(), key };
    a.client().save(&SealedBook::seal(a.charter(), &thief, draft)).await.unwrap();
    (cooperative, [a, b])
}

/// Without the question about every old invoice that a missing book raises. That would hide a failure of the other
/// checks, which are all that is left if no book is missing.
async fn recovered_with_a_new_key(cooperative: &Cooperative) -> Firm {
    let folder = cooperative.scratch.path().join("A-2");
    let heir = cooperative.enrol("A", &SecretKey::generate());
    heir.recover().await.unwrap();
    std::fs::remove_file(folder.join("incomplete.json")).ok();
    assert!(heir.remembered().unwrap().incomplete_on.is_none());
    heir
}

#[tokio::test]
async fn a_thief_cannot_have_a_setoff_forgotten_as_that_of_an_earlier_invoice() {
    let (cooperative, [_, b]) = theft(Limits::default(), |row| row.3 = Some(RunId(1))).await;
    let heir = recovered_with_a_new_key(&cooperative).await;
    send(&heir, mutual(&heir, 100, 150), Basis::AsIssued).await;
    // The thief's accomplice asks for all 100 again.
    b.replace_invoices(mutual(&b, 100, 120), Basis::AfterRun(RunId(1))).unwrap();
    b.fetch_statements().await.unwrap();
    b.confirm_invoices(|_| true).unwrap();
    b.send(|_| {}).await.unwrap();
    assert_eq!(cooperative.night(1000), 0);
    assert_eq!(heir.doubts().unwrap()[0].reason, Reason::Redated);

    // The key may only have been lost, and the number really used again.
    heir.confirm_invoices(|_| true).unwrap();
    assert_eq!(open_amounts(&heir), [100, 120]);
    send(&heir, mutual(&heir, 70, 120), Basis::AfterRun(RunId(1))).await;
    assert_eq!(open_amounts(&heir), [70, 120]);
}

#[tokio::test]
async fn a_thiefs_huge_total_does_not_swallow_later_setoffs() {
    let alter = |row: &mut Row| (row.0.basis, row.2) = (Basis::AfterRun(RunId(1)), u64::MAX);
    let (cooperative, _) = theft(SHORT_MEMORY, alter).await;
    let heir = recovered_with_a_new_key(&cooperative).await;
    heir.replace_invoices(mutual(&heir, 70, 120), Basis::AfterRun(RunId(6))).unwrap();
    heir.confirm_invoices(|_| true).unwrap();
    heir.send(|_| {}).await.unwrap();
    assert_eq!(cooperative.night(20), 20);
    heir.fetch_statements().await.unwrap();
    assert_eq!(open_amounts(&heir), [50, 100]);
}

#[tokio::test]
async fn a_thiefs_first_book_cannot_make_up_a_whole_sum_of_setoffs() {
    let (cooperative, key) = (Cooperative::start(SHORT_MEMORY).await, SecretKey::generate());
    let a = cooperative.enrol("A", &key);
    (0..6).for_each(|_| _ = cooperative.night(0));
    let invoices = mutual(&a, 100, 150);
    let entries: Vec<_> = invoices.iter().map(Invoice::entry).collect();
    let Book { shape, bytes, slot_of, .. } = Book::lay_out(&entries, Padding::default()).unwrap();
    let row =
        |(invoice, slot)| (Listed::new(invoice, Basis::AsIssued), Some((RunId(1), 30)), 0, None, false, slot);
    let rows: Vec<Row> = invoices.into_iter().zip(slot_of).map(row).collect();
    let backup =
        compress_to_vec(&encode(&(Choices::default(), Padding::default(), rows, NOTHING_AMENDED)), 9);
    let draft = Draft { sequence: 1, accounts_for: Some(RunId(6)), shape, slots: bytes, backup };
    a.client().save(&SealedBook::seal(a.charter(), &Owner { tag: a.id().tag(), key }, draft)).await.unwrap();
    cooperative.night(0);
    assert_eq!(recovered_with_a_new_key(&cooperative).await.runs().unwrap(), [RunId(7)]);
}

#[tokio::test]
async fn a_firm_that_keeps_its_folder_takes_nothing_from_a_thiefs_backup() {
    let alter = |row: &mut Row| (row.0.pay_day, row.1) = (Some(Day(60_000)), Some((RunId(2), 99)));
    let (cooperative, [a, _]) = theft(SHORT_MEMORY, alter).await;
    let (key, folder) = (SecretKey::generate(), cooperative.scratch.path().join("A-0"));
    cooperative.enrol("A", &key);
    std::fs::write(folder.join("firm.key"), key.to_text().as_bytes()).unwrap();
    let (list, heir) = (a.invoices().unwrap(), Firm::open(&folder).unwrap());
    supersede(&heir).await;
    heir.send(|_| {}).await.unwrap();
    assert_eq!((heir.invoices().unwrap(), heir.padding().unwrap()), (list, Padding::default()));
    // That book may as well have been a second computer's.
    assert!(open_amounts(&heir).is_empty());
    assert!(heir.doubts().unwrap().iter().all(|doubt| doubt.reason == Reason::EarlierKey));
    heir.confirm_invoices(|_| true).unwrap();
    heir.send(|_| {}).await.unwrap();
    assert_eq!((open_amounts(&heir), cooperative.night(1000)), (vec![70, 120], 70));
    heir.verify().unwrap();
}

/// The folder with this name, once A's key has been replaced and the new one put into it.
async fn with_a_new_key(cooperative: &Cooperative, folder: &str) -> Firm {
    let (key, folder) = (SecretKey::generate(), cooperative.scratch.path().join(folder));
    cooperative.enrol("A", &key);
    std::fs::write(folder.join("firm.key"), key.to_text().as_bytes()).unwrap();
    let heir = Firm::open(&folder).unwrap();
    supersede(&heir).await;
    heir
}

/// Both debts are held back until they are confirmed, and then no more.
async fn is_asked_once(heir: &Firm) {
    send(heir, mutual(heir, 100, 150), Basis::AsIssued).await;
    assert!(open_amounts(heir).is_empty());
    assert!(heir.amended().unwrap().inherited.iter().any(|scope| scope.2.is_none()));
    heir.confirm_invoices(|_| true).unwrap();
    heir.send(|_| {}).await.unwrap();
    send(heir, mutual(heir, 100, 150), Basis::AsIssued).await;
    assert_eq!(open_amounts(heir), [100, 150]);
}

#[tokio::test]
async fn what_was_taken_over_under_a_stolen_key_is_doubted_under_the_next() {
    for (recovers, sends) in [(false, true), (true, true), (true, false)] {
        let cooperative = Cooperative::start(Limits::default()).await;
        let ([a, _], [key, _]) = two_firms(&cooperative).await;
        a.set_pay_day(|_| true, Some(Day(60_000))).unwrap();
        a.set_choices(STRICT).unwrap();
        a.send(|_| {}).await.unwrap();
        let thief = cooperative.enrol("A", &key);
        thief.recover().await.unwrap();
        thief.set_pay_day(|_| true, None).unwrap();
        thief.set_choices(Choices { tells_partners: true, ..Choices::default() }).unwrap();
        thief.send(|_| {}).await.unwrap();
        if recovers {
            a.recover().await.unwrap();
        } else {
            supersede(&a).await;
        }
        // The firm's own change stands.
        a.set_choices(Choices { stands_days: Some(9), ..a.choices().unwrap() }).unwrap();
        if sends {
            a.send(|_| {}).await.unwrap();
        }

        let heir = with_a_new_key(&cooperative, "A-0").await;
        assert_eq!(heir.choices().unwrap(), Choices { stands_days: Some(9), ..STRICT });
        assert!(heir.has_unsaved_changes().unwrap());
        heir.verify().unwrap();
        is_asked_once(&heir).await;
    }
}

#[tokio::test]
async fn a_stale_folder_that_is_given_a_new_key_asks_about_what_it_has_missed() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let (_, [key, _]) = two_firms(&cooperative).await;
    let laptop = cooperative.enrol("A", &key);
    laptop.recover().await.unwrap();
    laptop.set_pay_day(|_| true, Some(Day(60_000))).unwrap();
    laptop.send(|_| {}).await.unwrap();
    is_asked_once(&with_a_new_key(&cooperative, "A-0").await).await;
}

#[tokio::test]
async fn a_stale_folder_that_is_given_a_new_key_gets_the_stricter_choices_that_it_has_missed() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let ([office, _], [key, _]) = two_firms(&cooperative).await;
    office.set_choices(Choices { stands_days: Some(5), ..Choices::default() }).unwrap();
    let laptop = cooperative.enrol("A", &key);
    laptop.recover().await.unwrap();
    laptop.set_choices(Choices { tells_partners: true, ..STRICT }).unwrap();
    laptop.send(|_| {}).await.unwrap();
    let heir = with_a_new_key(&cooperative, "A-0").await;
    assert_eq!(heir.choices().unwrap(), Choices { stands_days: Some(5), ..STRICT });
}

#[tokio::test]
#[should_panic(expected = "known bug: a thief's book hides stricter choices from an old folder")]
async fn a_thief_cannot_hide_from_a_stale_folder_stricter_choices_that_have_been_in_a_run() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let (_, [key, _]) = two_firms(&cooperative).await;
    // A second computer, and then the thief.
    for choices in [STRICT, Choices::default()] {
        let other = cooperative.enrol("A", &key);
        other.recover().await.unwrap();
        other.set_choices(choices).unwrap();
        other.send(|_| {}).await.unwrap();
        cooperative.night(0);
    }
    // Servers still keep them, since a new folder finds them.
    let new = cooperative.enrol("A", &SecretKey::generate());
    new.recover().await.unwrap();
    assert_eq!(new.choices().unwrap(), STRICT);

    let heir = with_a_new_key(&cooperative, "A-0").await;
    send(&heir, mutual(&heir, 100, 150), Basis::AsIssued).await;
    let choices = heir.choices().unwrap();
    assert_eq!(choices, STRICT, "known bug: a thief's book hides stricter choices from an old folder");
}

#[tokio::test]
async fn a_folder_that_has_sent_every_book_asks_nothing_under_a_new_key() {
    let cooperative = Cooperative::start(Limits::default()).await;
    two_firms(&cooperative).await;
    let heir = with_a_new_key(&cooperative, "A-0").await;
    heir.send(|_| {}).await.unwrap();
    assert_eq!(open_amounts(&heir), [100, 150]);
}

/// Verifying all receipts for each book takes hours after years. A file that is not read cannot fail, which shows that.
#[tokio::test]
async fn a_book_under_an_earlier_key_is_judged_by_its_own_receipts_alone() {
    let cooperative = Cooperative::start(Limits::default()).await;
    two_firms(&cooperative).await;
    let heir = with_a_new_key(&cooperative, "A-0").await;
    std::fs::write(cooperative.scratch.path().join("A-0/receipts/999.json"), "junk").unwrap();
    assert!(heir.receipts().is_err());
    assert!(!heir.may_hold_a_thiefs_book().unwrap());
}

#[tokio::test]
async fn a_new_folder_does_not_forget_an_old_setoff_that_a_thief_leaves_out() {
    let (cooperative, _) = theft(SHORT_MEMORY, |row| row.1 = None).await;
    (0..5).for_each(|_| _ = cooperative.night(0));
    let heir = recovered_with_a_new_key(&cooperative).await;
    send(&heir, mutual(&heir, 100, 150), Basis::AsIssued).await;
    assert!(!open_amounts(&heir).contains(&100));

    // Neither an amount that shows those runs, nor an invoice that is newer, rests on the thief's word.
    send(&heir, mutual(&heir, 70, 120), Basis::AfterRun(RunId(6))).await;
    let newer = Invoice { issued: "2027-02-02".into(), ..invoice(Side::Payable, "B", "3", 5) };
    heir.add_invoices(vec![newer], Basis::AsIssued).unwrap();
    assert_eq!(open_amounts(&heir), [70, 120, 5]);
}

#[tokio::test]
async fn a_confirmation_before_any_question_does_not_forget_a_setoff_on_a_thiefs_word() {
    let alterations: [fn(&mut Row); 2] = [|row| row.3 = Some(RunId(1)), |row| row.1 = None];
    for (limits, alter) in [Limits::default(), SHORT_MEMORY].into_iter().zip(alterations) {
        let (cooperative, _) = theft(limits, alter).await;
        let heir = recovered_with_a_new_key(&cooperative).await;
        heir.replace_invoices(mutual(&heir, 100, 150), Basis::AsIssued).unwrap();
        heir.confirm_invoices(|_| true).unwrap();
        for _ in 0..3 {
            assert!(!open_amounts(&heir).contains(&100));
            heir.send(|_| {}).await.unwrap();
        }
    }
}

const STRICT: Choices = Choices { stands_days: Some(7), days_before_paying: Some(7), tells_partners: false };
const WIDE: Padding = Padding { min_slots_a_side: 16, hide_partners: true };

/// A gives a pay day, limits and padding, and the thief drops them all. The heir then sends A's true debts.
async fn heir_of_a_cautious_firm(cooperative: &Cooperative, has_a_run_between: bool) -> Firm {
    let ([a, _], _) = two_firms(cooperative).await;
    for (pay_day, choices, padding) in [(Some(Day(60_000)), STRICT, WIDE), Default::default()] {
        a.set_pay_day(|invoice| invoice.number == "1", pay_day).unwrap();
        a.set_choices(choices).unwrap();
        a.set_padding(padding).unwrap();
        a.send(|_| {}).await.unwrap();
        if has_a_run_between {
            cooperative.night(0);
        }
    }
    let heir = if has_a_run_between {
        recovered_with_a_new_key(cooperative).await
    } else {
        let heir = cooperative.enrol("A", &SecretKey::generate());
        heir.recover().await.unwrap();
        heir
    };
    send(&heir, mutual(&heir, 100, 150), Basis::AsIssued).await;
    heir
}

#[tokio::test]
async fn a_new_key_is_not_asked_about_every_invoice_if_no_book_is_missing() {
    let cooperative = Cooperative::start(Limits::default()).await;
    two_firms(&cooperative).await;
    let heir = cooperative.enrol("A", &SecretKey::generate());
    heir.recover().await.unwrap();
    assert_eq!(open_amounts(&heir), [100, 150]);
}

#[tokio::test]
async fn a_thief_cannot_drop_a_pay_day_a_limit_or_padding_that_has_been_in_a_run() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let heir = heir_of_a_cautious_firm(&cooperative, true).await;
    assert_eq!(
        (heir.choices().unwrap(), heir.padding().unwrap(), open_amounts(&heir)),
        (STRICT, WIDE, vec![150])
    );

    // One answer lasts, although the next list does not repeat it.
    heir.confirm_invoices(|_| true).unwrap();
    heir.send(|_| {}).await.unwrap();
    send(&heir, mutual(&heir, 100, 150), Basis::AsIssued).await;
    assert_eq!(open_amounts(&heir), [100, 150]);
}

#[tokio::test]
async fn a_thief_cannot_drop_a_pay_day_that_was_given_since_the_last_run() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let heir = heir_of_a_cautious_firm(&cooperative, false).await;
    assert!(!open_amounts(&heir).contains(&100));
    send(&heir, crate::old_debts(&heir), Basis::AsIssued).await;
    assert_eq!((open_amounts(&heir), cooperative.night(1000)), (vec![], 0));
    assert!(heir.doubts().unwrap().iter().all(|doubt| doubt.reason == Reason::EarlierKey));

    // The thief's book is gone, and one more folder still asks.
    let key = SecretKey::load(&cooperative.scratch.path().join("A-2/firm.key")).unwrap();
    let next = cooperative.enrol("A", &key);
    next.recover().await.unwrap();
    send(&next, crate::old_debts(&next), Basis::AsIssued).await;
    assert!(open_amounts(&next).is_empty());

    next.confirm_invoices(|_| true).unwrap();
    next.send(|_| {}).await.unwrap();
    send(&next, crate::old_debts(&next), Basis::AsIssued).await;
    assert_eq!(open_amounts(&next), [100, 150]);
}

/// Whether a bill of B's is offered, if it comes on the heir's list so many days after the takeover. The thief has
/// dropped the pay day of number 1. Any other may have been in the book that the thief replaced.
async fn is_offered_after(days: u16, number: &str, issued: impl Fn(Day) -> String) -> bool {
    let cooperative = Cooperative::start(Limits::default()).await;
    let heir = heir_of_a_cautious_firm(&cooperative, false).await;
    send(&heir, vec![invoice(Side::Receivable, "B", "3", 5)], Basis::AsIssued).await;
    heir.confirm_invoices(|_| true).unwrap();
    heir.send(|_| {}).await.unwrap();

    let Day(taken_over) = heir.remembered().unwrap().incomplete_on.unwrap();
    crate::folders::set_incomplete_on(&cooperative.scratch.path().join("A-2"), Day(taken_over - days));
    let bill = Invoice { issued: issued(Day(taken_over)), ..invoice(Side::Payable, "B", number, 100) };
    heir.add_invoices(vec![bill], Basis::AsIssued).unwrap();
    open_amounts(&heir).contains(&100)
}

fn ahead(_: Day) -> String {
    "2130-01-01".into()
}

fn undated(_: Day) -> String {
    String::new()
}

fn that_day(day: Day) -> String {
    date_of(day).to_string()
}

#[tokio::test]
async fn a_thief_cannot_drop_the_pay_day_of_an_old_bill_that_comes_back_a_month_later() {
    for number in ["1", "unseen"] {
        assert!(!is_offered_after(32, number, |_| "2020-01-04".into()).await);
    }
}

#[tokio::test]
async fn a_thief_cannot_drop_the_pay_day_of_a_bill_that_is_dated_ahead() {
    assert!(!is_offered_after(32, "1", ahead).await);
    assert!(!is_offered_after(2, "unseen", ahead).await);
    assert!(is_offered_after(2, "new", that_day).await);
}

#[tokio::test]
async fn a_thief_cannot_drop_the_pay_day_of_a_bill_without_a_date() {
    assert!(!is_offered_after(32, "1", undated).await);
}

#[tokio::test]
#[should_panic(expected = "known bug: a bill that no kept book has is taken for a new one")]
async fn a_thief_cannot_drop_the_pay_day_of_a_bill_that_no_kept_book_has_and_no_date_shows_as_old() {
    let is_offered =
        is_offered_after(32, "unseen", undated).await || is_offered_after(32, "unseen", ahead).await;
    assert!(!is_offered, "known bug: a bill that no kept book has is taken for a new one");
}

#[tokio::test]
async fn a_pay_day_that_a_thief_has_left_for_a_later_bill_is_asked_about() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let ([a, _], _) = two_firms(&cooperative).await;
    let today = a.today();
    crate::folders::set_incomplete_on(&cooperative.scratch.path().join("A-0"), Day(today.0 - 2));
    let bill = Invoice { issued: that_day(today), ..invoice(Side::Payable, "B", "later", 5) };
    for pay_day in [None, Some(Day(60_000))] {
        a.extend_list(vec![Listed { pay_day, ..Listed::new(bill.clone(), Basis::AsIssued) }]).unwrap();
        assert_eq!(a.doubts().unwrap().len(), pay_day.iter().len());
    }
}

#[tokio::test]
#[should_panic(expected = "known bug: a thief can drop padding that no kept book has")]
async fn a_thief_cannot_drop_padding_that_was_chosen_since_the_last_run() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let heir = heir_of_a_cautious_firm(&cooperative, false).await;
    assert_eq!(heir.padding().unwrap(), WIDE, "known bug: a thief can drop padding that no kept book has");
}

#[tokio::test]
async fn a_thief_cannot_drop_a_credit_note_that_has_been_in_a_run() {
    // A missing book puts the whole partner in doubt anyway. Only a number must come from the book that had it.
    for (recovers, number) in [(true, None), (false, None), (true, Some(7)), (false, Some(7))] {
        let cooperative = Cooperative::start(Limits::default()).await;
        let ([a, b], _) = two_firms(&cooperative).await;
        let credited = (Side::Payable, b.id().tag(), number);
        for seen in [[credited].into(), [].into()] {
            a.set_amended(&Amended { seen, ..Amended::default() }).unwrap();
            a.send(|_| {}).await.unwrap();
            cooperative.night(30);
        }
        let heir = cooperative.enrol("A", &SecretKey::generate());
        if recovers {
            heir.recover().await.unwrap();
        } else {
            heir.fetch_statements().await.unwrap();
            assert!(heir.amended().unwrap().inherited.contains(&credited));
            supersede(&heir).await;
        }
        assert!(heir.amended().unwrap().inherited.contains(&credited));
    }
}

#[tokio::test]
async fn a_thief_cannot_drop_a_credit_note_that_came_since_the_last_run() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let ([a, b], _) = two_firms(&cooperative).await;
    cooperative.night(30);
    let credited = (Side::Payable, b.id().tag(), None);
    for seen in [[credited].into(), [].into()] {
        a.set_amended(&Amended { seen, ..Amended::default() }).unwrap();
        a.send(|_| {}).await.unwrap();
    }
    let inherited = recovered_with_a_new_key(&cooperative).await.amended().unwrap().inherited;
    assert!(inherited.contains(&credited));
}

#[tokio::test]
async fn a_pay_day_that_a_thief_gives_is_asked_about() {
    let (cooperative, _) = theft(Limits::default(), |row| row.0.pay_day = Some(Day(60_000))).await;
    let heir = recovered_with_a_new_key(&cooperative).await;
    send(&heir, mutual(&heir, 100, 150), Basis::AsIssued).await;
    assert_eq!(open_amounts(&heir), [120]);
}
