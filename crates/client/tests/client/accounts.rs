//! Amounts that change between setoffs, and firms that are wrong about what they have booked.

use gridlock_book::{Day, Invoice};
use gridlock_client::{Basis, Firm, Listed, Reason};
use gridlock_protocol::{Limits, Response, RunId, SecretKey};

use crate::{
    cooperative::{Conduct::Liar, Cooperative},
    figures, mutual,
    nights::{SHORT_MEMORY, open_amounts},
    send, two_firms,
};

const BOOKED: Basis = Basis::AfterRun(RunId(1));

fn reasons(firm: &Firm) -> Vec<Reason> {
    firm.doubts().unwrap().iter().map(|doubt| doubt.reason).collect()
}

#[tokio::test]
async fn an_amount_is_taken_as_stated_only_if_it_or_another_invoice_confirms_the_basis() {
    use Reason::{LooksBooked, LooksUnbooked, Raised, Unconfirmed};
    let cooperative = Cooperative::start(Limits::default()).await;
    let ([a, _], _) = two_firms(&cooperative).await;
    cooperative.night(30);
    a.fetch_statements().await.unwrap();
    let cases: [(_, _, &[u64], &[Reason]); 15] = [
        ([70, 120], BOOKED, &[70, 120], &[]),
        ([60, 120], BOOKED, &[60, 120], &[]),
        ([60, 10], BOOKED, &[], &[Unconfirmed; 2]),
        ([60, 150], BOOKED, &[], &[Unconfirmed, LooksUnbooked]),
        ([100, 150], Basis::AsIssued, &[70, 120], &[]),
        ([75, 125], Basis::AsIssued, &[], &[Unconfirmed; 2]),
        ([75, 120], Basis::AsIssued, &[], &[Unconfirmed, LooksBooked]),
        ([90, 150], Basis::AsIssued, &[60, 120], &[]),
        ([75, 120], BOOKED, &[75, 120], &[]),
        ([75, 100], BOOKED, &[], &[Raised, Unconfirmed]),
        ([500, 120], BOOKED, &[500, 120], &[]),
        ([70, 120], Basis::AsIssued, &[], &[LooksBooked; 2]),
        ([100, 120], BOOKED, &[120], &[LooksUnbooked]),
        ([95, 150], BOOKED, &[], &[Raised, LooksUnbooked]),
        ([95, 145], BOOKED, &[], &[Raised; 2]),
    ];
    for ([owes, is_owed], basis, open, doubts) in cases {
        a.replace_invoices(mutual(&a, owes, is_owed), basis).unwrap();
        assert_eq!((&*open_amounts(&a), &*reasons(&a)), (open, doubts), "{owes}, {is_owed}, {basis:?}");
    }
}

/// Of 150, 100 are set off, against an invoice that is now gone or still listed in full.
#[tokio::test]
async fn an_invoice_that_was_set_off_in_full_tells_whether_its_run_is_booked() {
    use Reason::{LooksBooked, LooksUnbooked, Raised, Unconfirmed};
    let cooperative = Cooperative::start(Limits::default()).await;
    let ([a, _], _) = two_firms(&cooperative).await;
    cooperative.night(100);
    a.fetch_statements().await.unwrap();
    let (gone, listed) = (1, 0);
    // What is offered or asked if the amount is the old one, the remainder, below it, between them, or above both.
    let table = [
        (BOOKED, gone, [Err(LooksUnbooked), Ok(50), Ok(40), Ok(120), Ok(200)]),
        (BOOKED, listed, [Err(LooksUnbooked), Ok(50), Err(Unconfirmed), Err(Raised), Err(Raised)]),
        (
            Basis::AsIssued,
            gone,
            [Err(Unconfirmed), Err(LooksBooked), Err(Unconfirmed), Err(Unconfirmed), Err(Unconfirmed)],
        ),
        (Basis::AsIssued, listed, [Ok(50), Err(LooksBooked), Ok(0), Ok(20), Ok(100)]),
    ];
    for (basis, first, outcomes) in table {
        for (cents, expected) in [150, 50, 40, 120, 200].into_iter().zip(outcomes) {
            a.replace_list(ledger(mutual(&a, 100, cents)[first..].into(), basis)).unwrap();
            let doubt = a.doubts().unwrap().into_iter().find(|doubt| doubt.invoice.number == "2");
            let outcome =
                doubt.map_or_else(|| Ok(*open_amounts(&a).last().unwrap()), |doubt| Err(doubt.reason));
            assert_eq!(outcome, expected, "{cents}, {basis:?}, {first}");
        }
    }
}

#[tokio::test]
async fn a_doubted_invoice_is_in_no_statement_until_it_is_confirmed() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let (firms, _) = two_firms(&cooperative).await;
    cooperative.night(30);
    for run in [2, 3] {
        for firm in &firms {
            send(firm, mutual(firm, 100, 120), BOOKED).await;
        }
        assert_eq!(cooperative.night(1000), 0);
        firms[0].fetch_statements().await.unwrap();
        assert_eq!(figures(&firms[0], run), [(120, 0)]);
    }
    for firm in &firms {
        firm.confirm_invoices(|invoice| invoice.number == "1").unwrap();
        firm.send(|_| {}).await.unwrap();
    }
    assert_eq!(cooperative.night(40), 40);
    for firm in &firms {
        send(firm, mutual(firm, 100, 120), BOOKED).await;
    }
    assert_eq!(cooperative.night(1000), 60);
}

#[tokio::test]
async fn a_number_used_again_does_not_inherit_the_old_setoffs() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let (firms, _) = two_firms(&cooperative).await;
    assert_eq!(cooperative.night(1000), 100);
    let next_year = |firm| {
        let mut invoices = mutual(firm, 40, 150);
        invoices[0] = Invoice { issued: "2028-01-04".into(), ..invoices[0].clone() };
        invoices
    };
    // It could as well be the old invoice, corrected, so the firms are asked once.
    for firm in &firms {
        send(firm, next_year(firm), Basis::AsIssued).await;
        assert_eq!(reasons(firm), [Reason::Redated]);
    }
    assert_eq!(cooperative.night(30), 0);
    for firm in &firms {
        firm.confirm_invoices(|invoice| invoice.number == "1").unwrap();
        firm.send(|_| {}).await.unwrap();
    }
    for expected in [30, 10, 0] {
        for firm in &firms {
            send(firm, next_year(firm), Basis::AsIssued).await;
        }
        assert_eq!(cooperative.night(30), expected);
    }
}

#[tokio::test]
async fn a_number_that_is_used_again_during_its_run_does_not_inherit_that_setoff_unasked() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let ([a, _], _) = two_firms(&cooperative).await;
    cooperative.close();
    let mut invoices = mutual(&a, 100, 150);
    invoices[0].issued = "2028-01-04".into();
    a.replace_invoices(invoices, Basis::AsIssued).unwrap();
    let send = async || a.held_back(a.send(|_| {}).await.unwrap().admission.book).unwrap();
    for _ in 0..2 {
        let held_back = send().await;
        assert_eq!(Vec::from_iter(held_back.iter().map(|it| it.reason)), [Reason::RedatedInRun]);
        a.confirm(&held_back).unwrap();
    }
    assert_eq!(cooperative.publish(30), 30);
    let held_back = send().await;
    assert_eq!(reasons(&a), [Reason::Redated]);
    a.confirm(&held_back).unwrap();
    assert_eq!((send().await, open_amounts(&a)), (vec![], vec![100, 120]));
}

/// Invoice 1 is set off in full. Its number is then listed with another date and that run booked, which asks nobody.
#[tokio::test]
async fn an_invoice_keeps_its_setoff_although_its_number_has_had_another_date() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let ([a, _], _) = two_firms(&cooperative).await;
    assert_eq!(cooperative.night(100), 100);
    let (old, new) = (mutual(&a, 0, 0)[0].issued.clone(), "2028-01-04");
    let send = async |issued: &str, amount_cents, basis| {
        let invoice = Invoice { issued: issued.into(), amount_cents, ..mutual(&a, 0, 0)[0].clone() };
        send(&a, vec![invoice], basis).await;
        reasons(&a)
    };
    assert_eq!(send(new, 40, BOOKED).await, []);
    for issued in [&old, "", new] {
        assert_eq!(send(issued, 100, Basis::AsIssued).await, [Reason::Redated], "{issued}");
    }
    // The word that it is a new debt lasts, and is for that date alone.
    a.confirm_invoices(|_| true).unwrap();
    a.send(|_| {}).await.unwrap();
    assert_eq!((send(new, 90, Basis::AsIssued).await, open_amounts(&a)), (vec![], vec![90]));
    assert_eq!(send(&old, 100, Basis::AsIssued).await, [Reason::Redated]);
}

/// Invoice 9 goes ahead at 100 and is paid down to 20. Then a part of invoice 1, which was set off, is merged into it.
#[tokio::test]
async fn an_amount_that_once_went_ahead_covers_no_later_merger() {
    for is_confirmed in [false, true] {
        let cooperative = Cooperative::start(Limits::default()).await;
        let firms = two_ledgers(&cooperative).await;
        assert_eq!(cooperative.night(100), 100);
        for firm in &firms {
            if is_confirmed {
                send_ledger(firm, bills(firm, &[("9", 100)])[..1].into(), Basis::AsIssued).await;
                assert_eq!(reasons(firm), [Reason::MayBillAnew]);
                firm.confirm_invoices(|_| true).unwrap();
                firm.send(|_| {}).await.unwrap();
            } else {
                send(firm, bills(firm, &[("9", 100)]), Basis::AsIssued).await;
            }
            send_ledger(firm, bills(firm, &[("9", 20)])[..1].into(), Basis::AsIssued).await;
            assert_eq!(reasons(firm), []);
            send_ledger(firm, bills(firm, &[("9", 60)])[..1].into(), Basis::AsIssued).await;
            assert_eq!(reasons(firm), [Reason::MayBillAnew]);
        }
    }
}

/// A firm whose ledger is in run 1, which is closed.
async fn in_a_run(cooperative: &Cooperative, debts: &[(&str, u64)]) -> Firm {
    let [a, b] = two_ledgers(cooperative).await;
    for firm in [&a, &b] {
        send_ledger(firm, bills(firm, debts), Basis::AsIssued).await;
    }
    cooperative.close();
    a
}

/// Sends these debts, and gives the numbers of those that may bill another anew.
async fn asked_about(firm: &Firm, debts: &[(&str, u64)], basis: Basis) -> Vec<String> {
    send_ledger(firm, bills(firm, debts), basis).await;
    let doubts = firm.doubts().unwrap().into_iter().filter(|doubt| doubt.reason == Reason::MayBillAnew);
    doubts.map(|doubt| doubt.invoice.number).collect()
}

/// Both others are set off in full. Either may be merged into invoice 9, of which as much is paid.
#[tokio::test]
async fn a_row_that_stands_as_before_is_asked_about_whenever_a_setoff_is_stranded() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let [a, b] = two_ledgers(&cooperative).await;
    assert_eq!(cooperative.night(100), 100);
    let debts = [("3", 100), ("1", 100), ("9", 200)];
    send_ledger(&b, bills(&b, &debts[..2]), Basis::AsIssued).await;
    for cents in [100, 0] {
        assert!(asked_about(&a, &debts, Basis::AsIssued).await.is_empty());
        assert_eq!(cooperative.night(100), cents);
    }
    for debts in [&debts[1..], &debts[2..]] {
        for _ in 0..2 {
            assert_eq!(asked_about(&a, debts, Basis::AsIssued).await, ["9"]);
        }
        a.confirm_invoices(|_| true).unwrap();
        a.send(|_| {}).await.unwrap();
        assert!(asked_about(&a, debts, Basis::AsIssued).await.is_empty());
    }
}

/// Each day the firm books its statement and says so, pays an invoice, pays a part of another, and gets a new one.
#[tokio::test]
async fn a_firm_that_books_and_pays_between_runs_is_never_asked_whether_a_debt_is_new() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let [a, _] = two_ledgers(&cooperative).await;
    asked_about(&a, &[("1", 100), ("3", 100), ("4", 100), ("5", 100)], Basis::AsIssued).await;
    assert_eq!(cooperative.night(100), 100);
    assert!(asked_about(&a, &[("4", 60), ("5", 100), ("6", 100)], BOOKED).await.is_empty());
    cooperative.night(0);
    assert!(asked_about(&a, &[("5", 30), ("6", 100), ("7", 100)], BOOKED).await.is_empty());
}

/// Invoice 1 may have been merged into invoice 3, of which more was paid.
#[tokio::test]
async fn a_row_that_falls_during_a_run_waits_for_it_only_if_another_has_gone_or_shrunk() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let a = in_a_run(&cooperative, &[("1", 100), ("3", 200), ("4", 200)]).await;
    assert!(asked_about(&a, &[("1", 100), ("3", 150), ("4", 200)], Basis::AsIssued).await.is_empty());
    assert_eq!(asked_about(&a, &[("3", 150), ("4", 200)], Basis::AsIssued).await, ["3"]);
    cooperative.publish(0);
    assert!(asked_about(&a, &[("3", 150), ("4", 200)], Basis::AsIssued).await.is_empty());
}

/// Invoice 1 is merged into invoice 9 during its run, and just as much is paid. So it is if invoice 1 itself is paid.
#[tokio::test]
#[should_panic(expected = "known bug: a payment during a run hides a merged debt")]
async fn a_payment_during_a_run_does_not_hide_a_debt_that_is_merged_into_its_invoice() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let a = in_a_run(&cooperative, &[("1", 100), ("9", 200)]).await;
    let asked = asked_about(&a, &[("9", 200)], Basis::AsIssued).await;
    assert_eq!(asked, ["9"], "known bug: a payment during a run hides a merged debt");
}

/// Invoice 1 is set off and entered anew as 9. That is booked, and then the export from before is sent again.
#[tokio::test]
async fn an_export_from_before_a_booking_does_not_bring_back_a_debt_that_was_billed_anew() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let [a, _] = two_ledgers(&cooperative).await;
    assert_eq!(cooperative.night(30), 30);
    let send = async |cents, basis| {
        send_ledger(&a, bills(&a, &[("9", cents)])[..1].into(), basis).await;
        reasons(&a)
    };
    assert_eq!(send(100, Basis::AsIssued).await, [Reason::MayBillAnew]);
    assert_eq!(send(70, BOOKED).await, []);
    assert_eq!(send(70, Basis::AsIssued).await, []);
    for _ in 0..2 {
        assert_eq!(send(100, Basis::AsIssued).await, [Reason::MayBillAnew]);
    }
    assert_eq!(send(100, BOOKED).await, []);
    assert_eq!(send(100, Basis::AsIssued).await, []);
}

#[tokio::test]
async fn an_export_that_is_first_sent_after_a_later_one_does_not_bill_a_debt_anew() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let [a, _] = two_ledgers(&cooperative).await;
    assert_eq!(cooperative.night(30), 30);
    for (cents, basis) in [(70, BOOKED), (100, Basis::AsIssued)] {
        send_ledger(&a, bills(&a, &[("9", cents)])[..1].into(), basis).await;
    }
    assert_eq!(reasons(&a), [Reason::MayBillAnew]);
    a.confirm_invoices(|_| true).unwrap();
    a.send(|_| {}).await.unwrap();
    assert_eq!(open_amounts(&a), [100]);
}

/// All of invoice 1 is set off, so the later export has no row for that debt. New trade gives the same lists.
#[tokio::test]
#[should_panic(expected = "known bug: an old export bills a debt anew")]
async fn nor_does_one_whose_new_row_no_other_export_has_had() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let [a, _] = two_ledgers(&cooperative).await;
    assert_eq!(cooperative.night(100), 100);
    for (debt, basis) in [(("5", 7), BOOKED), (("9", 100), Basis::AsIssued)] {
        send_ledger(&a, bills(&a, &[debt])[..1].into(), basis).await;
    }
    assert!(!open_amounts(&a).contains(&100), "known bug: an old export bills a debt anew");
}

#[tokio::test]
async fn a_recovered_book_tells_what_was_booked_and_what_was_not() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let (firms, [a_key, _]) = two_firms(&cooperative).await;
    for cents in [30, 20, 0, 0, 0] {
        cooperative.night(cents);
        for firm in &firms {
            send(firm, mutual(firm, 70, 120), BOOKED).await;
        }
    }
    for (key, is_replaced) in [(a_key, false), (SecretKey::generate(), true)] {
        let heir = cooperative.enrol("A", &key);
        heir.recover().await.unwrap();
        assert_eq!(heir.runs().unwrap(), [2, 4, 5].map(RunId));
        assert_eq!(figures(&heir, 2), [(70, 20), (120, 20)]);
        if is_replaced {
            heir.send(|_| {}).await.unwrap();
            assert_eq!(reasons(&heir), [Reason::EarlierKey; 2]);
            heir.confirm_invoices(|_| true).unwrap();
        }
        assert_eq!(open_amounts(&heir), [50, 100]);
    }
}

#[tokio::test]
async fn a_basis_among_erased_statements_is_not_guessed_at() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let ([a, _], _) = two_firms(&cooperative).await;
    assert_eq!([20; 5].map(|cents| cooperative.night(cents))[0], 20);
    send(&a, mutual(&a, 80, 130), BOOKED).await;
    assert_eq!(reasons(&a), [Reason::PartlyBooked; 2]);
}

/// Only one of the two invoices is still in the book that accounts for their setoffs.
#[tokio::test]
async fn a_sum_that_may_lack_setoffs_says_so() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let ([a, b], [a_key, _]) = two_firms(&cooperative).await;
    cooperative.night(30);
    send(&a, mutual(&a, 100, 150)[1..].into(), Basis::AsIssued).await;
    assert_eq!([0; 2].map(|cents| cooperative.night(cents)), [0; 2]);
    let heir = cooperative.enrol("A", &a_key);
    heir.recover().await.unwrap();
    assert_eq!(figures(&heir, 1), [(150, 30)]);
    for (firm, is_incomplete) in [(&heir, true), (&a, false), (&b, false)] {
        firm.fetch_statements().await.unwrap();
        assert_eq!(firm.statement(RunId(1)).unwrap().is_incomplete, is_incomplete);
        assert_eq!(firm.incomplete_through().unwrap(), is_incomplete.then_some(RunId(1)));
    }
}

/// The book that carries the sum holds one invoice back, so that its slot has nothing.
#[tokio::test]
async fn a_sum_shows_the_remainder_of_an_invoice_that_was_held_back() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let ([a, _], [a_key, _]) = two_firms(&cooperative).await;
    cooperative.night(30);
    a.hold_back(|listed| (listed.invoice.number == "1").then_some(RunId(1))).unwrap();
    a.send(|_| {}).await.unwrap();
    assert_eq!([0; 2].map(|cents| cooperative.night(cents)), [0; 2]);
    let heir = cooperative.enrol("A", &a_key);
    heir.recover().await.unwrap();
    assert_eq!(figures(&heir, 1), [(100, 30), (150, 30)]);
}

/// A sum is booked less what was booked from its runs, so it must not claim a run whose setoffs it leaves out.
#[tokio::test]
async fn a_sum_begins_after_the_statements_that_are_here() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let ([a, _], [a_key, _]) = two_firms(&cooperative).await;
    cooperative.night(30);
    let other = cooperative.enrol("A", &a_key);
    other.recover().await.unwrap();
    cooperative.night(20);
    a.send(|_| {}).await.unwrap();
    assert_eq!([0; 2].map(|cents| cooperative.night(cents)), [0; 2]);
    other.fetch_statements().await.unwrap();
    assert_eq!(figures(&other, 2), [(70, 20), (120, 20)]);
    assert_eq!(other.statement(RunId(2)).unwrap().summed_from, Some(RunId(2)));
}

/// A's debts by number, and one of B's that never runs out.
fn bills(firm: &Firm, debts: &[(&str, u64)]) -> Vec<Invoice> {
    let [debt, other] = mutual(firm, 0, 1000).try_into().unwrap();
    let debt = |&(number, amount_cents): &(&str, u64)| Invoice {
        number: number.into(),
        amount_cents,
        ..debt.clone()
    };
    debts.iter().map(debt).chain([other]).collect()
}

fn ledger(invoices: Vec<Invoice>, basis: Basis) -> Vec<Listed> {
    let row = |invoice| Listed { is_from_ledger: true, ..Listed::new(invoice, basis) };
    invoices.into_iter().map(row).collect()
}

async fn send_ledger(firm: &Firm, invoices: Vec<Invoice>, basis: Basis) {
    firm.replace_list(ledger(invoices, basis)).unwrap();
    firm.send(|_| {}).await.unwrap();
}

/// Firms that have sent a debt of 100 from their ledgers.
async fn two_ledgers(cooperative: &Cooperative) -> [Firm; 2] {
    let firms = ["A", "B"].map(|id| cooperative.enrol(id, &SecretKey::generate()));
    for firm in &firms {
        send_ledger(firm, bills(firm, &[("1", 100)]), Basis::AsIssued).await;
    }
    firms
}

/// Before either firm has booked its setoff, both enter all or part of invoice 1 anew under another number.
#[tokio::test]
async fn a_debt_that_is_billed_anew_in_ledgers_keeps_its_setoff() {
    for debts in [&[("9", 100)][..], &[("1", 10), ("9", 90)]] {
        for is_published in [true, false] {
            let cooperative = Cooperative::start(Limits::default()).await;
            let firms = two_ledgers(&cooperative).await;
            cooperative.close();
            if is_published {
                assert_eq!(cooperative.publish(100), 100);
            }
            for _ in 0..2 {
                for firm in &firms {
                    send_ledger(firm, bills(firm, debts), Basis::AsIssued).await;
                    assert!(reasons(firm).contains(&Reason::MayBillAnew));
                }
            }
            if !is_published {
                assert_eq!(cooperative.publish(100), 100);
            }
            assert_eq!(cooperative.night(1000), 0);
        }
    }
}

/// Both firms send once between entering the new invoice and cancelling the old one.
#[tokio::test]
async fn a_debt_keeps_its_setoff_although_its_new_number_comes_before_the_old_one_goes() {
    for is_published in [true, false] {
        let cooperative = Cooperative::start(Limits::default()).await;
        let firms = two_ledgers(&cooperative).await;
        cooperative.close();
        if is_published {
            assert_eq!(cooperative.publish(100), 100);
        }
        for firm in &firms {
            send_ledger(firm, bills(firm, &[("1", 100), ("9", 100)]), Basis::AsIssued).await;
            send_ledger(firm, bills(firm, &[("9", 100)]), Basis::AsIssued).await;
            assert!(reasons(firm).contains(&Reason::MayBillAnew));
        }
        if !is_published {
            assert_eq!(cooperative.publish(100), 100);
        }
        assert_eq!(cooperative.night(1000), 0);
    }
}

/// The new folder has only a book with both numbers, and cannot tell whether that is the one in the run.
#[tokio::test]
async fn a_new_folder_does_not_take_two_numbers_in_its_only_book_for_two_debts() {
    let (cooperative, key) = (Cooperative::start(Limits::default()).await, SecretKey::generate());
    let [a, heir] = [(); 2].map(|()| cooperative.enrol("A", &key));
    send_ledger(&a, bills(&a, &[("1", 100)]), Basis::AsIssued).await;
    cooperative.close();
    send_ledger(&a, bills(&a, &[("1", 100), ("9", 100)]), Basis::AsIssued).await;
    heir.recover().await.unwrap();
    send_ledger(&heir, bills(&heir, &[("9", 100)]), Basis::AsIssued).await;
    assert_eq!(reasons(&heir), [Reason::MayBillAnew]);
}

/// Invoice 1 is set off as invoice 9, and both firms then send their earlier exports again.
#[tokio::test]
async fn a_debt_keeps_its_setoff_although_it_gets_its_earlier_number_back() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let firms = two_ledgers(&cooperative).await;
    for (number, cents) in [("9", 100), ("1", 0)] {
        for firm in &firms {
            send_ledger(firm, bills(firm, &[(number, 100)]), Basis::AsIssued).await;
        }
        assert_eq!(reasons(&firms[0]).contains(&Reason::MayBillAnew), cents == 0);
        assert_eq!(cooperative.night(1000), cents);
    }
}

#[tokio::test]
async fn a_debt_that_is_billed_anew_stays_held_back_in_a_new_folder_after_its_statement_is_erased() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let keys = ["A", "B"].map(|id| (id, SecretKey::generate()));
    let enrol = || keys.each_ref().map(|(id, key)| cooperative.enrol(id, key));
    let firms = enrol();
    for (number, cents) in [("1", 100), ("9", 0), ("9", 0), ("9", 0)] {
        for firm in &firms {
            send_ledger(firm, bills(firm, &[(number, 100)]), Basis::AsIssued).await;
        }
        assert_eq!(cooperative.night(1000), cents);
    }
    let heirs = enrol();
    for _ in 0..2 {
        for heir in &heirs {
            heir.recover().await.unwrap();
            send_ledger(heir, bills(heir, &[("9", 100)]), Basis::AsIssued).await;
        }
        assert_eq!(cooperative.night(1000), 0);
    }
    let mut booked = bills(&heirs[0], &[("9", 100)]);
    booked[1].amount_cents = 900;
    send_ledger(&heirs[0], booked, BOOKED).await;
    assert_eq!(reasons(&heirs[0]), []);
}

/// Invoice 1 is set off and entered anew as 9, which is held back, and then as 8. The new folder has only the mark on 9.
#[tokio::test]
async fn a_debt_that_is_billed_anew_twice_stays_held_back_after_its_statement_is_erased() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let keys = ["A", "B"].map(|id| (id, SecretKey::generate()));
    let enrol = || keys.each_ref().map(|(id, key)| cooperative.enrol(id, key));
    let firms = enrol();
    for (number, cents) in [("1", 100), ("7", 0), ("9", 0), ("9", 0)] {
        for firm in &firms {
            send_ledger(firm, bills(firm, &[(number, 100)]), Basis::AsIssued).await;
        }
        assert_eq!(cooperative.night(1000), cents);
    }
    for number in ["8", "6"] {
        for heir in &enrol() {
            heir.recover().await.unwrap();
            assert_eq!(asked_about(heir, &[(number, 100)], Basis::AsIssued).await, [number]);
        }
        assert_eq!(cooperative.night(1000), 0);
    }
    let [heir, _] = enrol();
    heir.recover().await.unwrap();
    let booked = Basis::AfterRun(RunId(6));
    assert!(asked_about(&heir, &[("5", 100)], booked).await.is_empty());
}

/// Invoice 1 is set off and cancelled, which leaves no row to mark. It is entered anew only in the new folder.
#[tokio::test]
async fn a_debt_that_is_first_billed_anew_after_its_statement_is_erased_is_held_back_in_a_new_folder() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let keys = ["A", "B"].map(|id| (id, SecretKey::generate()));
    let enrol = || keys.each_ref().map(|(id, key)| cooperative.enrol(id, key));
    let firms = enrol();
    for (debts, cents) in [(&[("1", 100)][..], 100), (&[], 0), (&[], 0), (&[], 0)] {
        for firm in &firms {
            send_ledger(firm, bills(firm, debts), Basis::AsIssued).await;
        }
        assert_eq!(cooperative.night(1000), cents);
    }
    // A folder in between hands it on.
    let [between, _] = enrol();
    between.recover().await.unwrap();
    assert!(asked_about(&between, &[], Basis::AsIssued).await.is_empty());
    assert_eq!(cooperative.night(1000), 0);
    let [heir, other] = enrol();
    for heir in [&heir, &other] {
        heir.recover().await.unwrap();
        assert_eq!(asked_about(heir, &[("9", 100)], Basis::AsIssued).await, ["9"]);
    }
    assert_eq!(cooperative.night(1000), 0);
    assert!(asked_about(&heir, &[("5", 100)], Basis::AfterRun(RunId(1))).await.is_empty());
}

#[tokio::test]
async fn new_trade_goes_ahead_once_the_setoff_is_booked_or_a_person_confirms() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let [a, b] = two_ledgers(&cooperative).await;
    assert_eq!(cooperative.night(100), 100);
    let mut booked = bills(&a, &[("8", 70)]);
    booked[1].amount_cents = 900;
    send_ledger(&a, booked, BOOKED).await;
    send_ledger(&b, bills(&b, &[("8", 70)]), Basis::AsIssued).await;
    b.confirm_invoices(|_| true).unwrap();
    b.send(|_| {}).await.unwrap();
    assert_eq!(cooperative.night(30), 30);
    // Both answers last, though a later list does not repeat them.
    send_ledger(&a, bills(&a, &[("8", 70), ("9", 5)])[..2].into(), Basis::AsIssued).await;
    send_ledger(&b, bills(&b, &[("8", 70)]), Basis::AsIssued).await;
    assert!(![reasons(&a), reasons(&b)].concat().contains(&Reason::MayBillAnew));
}

#[tokio::test]
async fn a_thiefs_book_answers_for_no_debt_that_may_be_billed_anew() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let [thief, _] = two_ledgers(&cooperative).await;
    assert_eq!(cooperative.night(100), 100);
    send_ledger(&thief, bills(&thief, &[("9", 100)]), BOOKED).await;
    let heir = cooperative.enrol("A", &SecretKey::generate());
    heir.recover().await.unwrap();
    send_ledger(&heir, bills(&heir, &[("9", 100)]), Basis::AsIssued).await;
    assert!(reasons(&heir).contains(&Reason::MayBillAnew));
}

/// Every night an invoice is paid and another comes, and the firm sends while the run is being cleared.
#[tokio::test]
async fn an_invoice_does_not_wait_for_those_that_leave_after_it_has_come() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let [a, _] = two_ledgers(&cooperative).await;
    let debts = [("1", 100), ("3", 30), ("4", 40), ("5", 50), ("6", 60), ("7", 70)];
    send_ledger(&a, bills(&a, &debts[..3]), Basis::AsIssued).await;
    for debts in debts.windows(3).skip(1) {
        cooperative.close();
        send_ledger(&a, bills(&a, debts), Basis::AsIssued).await;
        let held_back = a.doubts().unwrap().into_iter().map(|doubt| doubt.invoice.number);
        assert!(!Vec::from_iter(held_back).contains(&debts[0].0.to_owned()));
        cooperative.publish(0);
    }
    a.send(|_| {}).await.unwrap();
    assert_eq!(reasons(&a), []);
}

/// Servers show a new folder only the newest book, and not the one that is being cleared.
#[tokio::test]
async fn a_debt_that_is_billed_anew_during_a_run_stays_held_back_in_a_new_folder() {
    let (cooperative, key) = (Cooperative::start(Limits::default()).await, SecretKey::generate());
    let a = cooperative.enrol("A", &key);
    send_ledger(&a, bills(&a, &[("1", 100)]), Basis::AsIssued).await;
    cooperative.close();
    send_ledger(&a, bills(&a, &[("9", 100)]), Basis::AsIssued).await;
    let heir = cooperative.enrol("A", &key);
    heir.recover().await.unwrap();
    for _ in 0..2 {
        send_ledger(&heir, bills(&heir, &[("9", 100)]), Basis::AsIssued).await;
        assert_eq!(reasons(&heir), [Reason::MayBillAnew]);
    }
    cooperative.publish(0);
    cooperative.close();
    heir.send(|_| {}).await.unwrap();
    assert_eq!(reasons(&heir), []);
}

/// Invoice 1 leaves during its run, and both folders are lost before it is entered anew.
#[tokio::test]
async fn a_new_invoice_waits_for_a_run_whose_book_a_new_folder_has_never_seen() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let keys = ["A", "B"].map(|id| (id, SecretKey::generate()));
    let enrol = || keys.each_ref().map(|(id, key)| cooperative.enrol(id, key));
    let firms = enrol();
    for firm in &firms {
        send_ledger(firm, bills(firm, &[("1", 100)]), Basis::AsIssued).await;
    }
    cooperative.close();
    let heirs = enrol();
    for (firm, heir) in firms.iter().zip(&heirs) {
        send_ledger(firm, bills(firm, &[]), Basis::AsIssued).await;
        heir.recover().await.unwrap();
        for _ in 0..2 {
            send_ledger(heir, bills(heir, &[("9", 100)]), Basis::AsIssued).await;
        }
    }
    assert_eq!(cooperative.publish(100) + cooperative.night(100), 100);
    assert_eq!(reasons(&heirs[0]), [Reason::MayBillAnew]);

    // The books that it lacks are in no later run.
    cooperative.close();
    let mut booked = bills(&heirs[0], &[("8", 5)]);
    booked[1].amount_cents = 900;
    send_ledger(&heirs[0], booked, BOOKED).await;
    assert_eq!(reasons(&heirs[0]), []);
}

/// Book 2 has receipts for run 2. Book 3 replaces it, and is in run 1.
#[tokio::test]
async fn a_debt_that_is_billed_anew_after_a_late_run_was_rescheduled_keeps_its_setoff() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let firms = ["A", "B"].map(|id| cooperative.enrol(id, &SecretKey::generate()));
    let send = async |debts: &[(&str, u64)]| {
        for firm in &firms {
            send_ledger(firm, bills(firm, debts), Basis::AsIssued).await;
        }
    };
    send(&[]).await;
    cooperative.close();
    send(&[]).await;
    cooperative.reschedule();
    send(&[("1", 100)]).await;
    cooperative.close();
    send(&[("9", 100)]).await;
    assert_eq!(cooperative.publish(100) + cooperative.night(100), 100);
}

/// Closes run 1, while all servers go on saying that it is open.
fn close_unnoticed(cooperative: &Cooperative) {
    cooperative.close();
    cooperative.model().conduct.fill(Liar(|mut response| {
        if let Response::Account(account) = &mut response {
            account.open_run = RunId(1);
        }
        response
    }));
}

/// Both firms hear that run 1 is open, and it closes before their books are admitted.
#[tokio::test]
async fn a_debt_that_is_billed_anew_at_the_very_cutoff_keeps_its_setoff() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let firms = two_ledgers(&cooperative).await;
    close_unnoticed(&cooperative);
    for firm in &firms {
        send_ledger(firm, bills(firm, &[("9", 100)]), Basis::AsIssued).await;
    }
    assert_eq!(cooperative.publish(100) + cooperative.night(100), 100);
}

/// Or servers would learn that an invoice has gone and another has come.
#[tokio::test]
async fn a_book_that_misses_its_cutoff_is_made_again_whatever_it_holds() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let [a, b] = two_ledgers(&cooperative).await;
    close_unnoticed(&cooperative);
    for (firm, debts) in [(&a, [("9", 100)]), (&b, [("1", 100)])] {
        send_ledger(firm, bills(firm, &[debts[0], ("3", 5)]), Basis::AsIssued).await;
        let book = firm.account().await.unwrap().book.unwrap();
        assert_eq!((book.sequence, book.made_for), (2, Some(RunId(2))));
    }
    assert_eq!([&a, &b].map(|firm| reasons(firm).is_empty()), [false, true]);
}

/// Sends invoice 9 in place of 1, and drops the sending once the folder has so many books. Servers must not take the last.
async fn send_in_vain(cooperative: &Cooperative, firm: &Firm, folder: &str, count: usize) {
    firm.replace_list(ledger(bills(firm, &[("9", 100)]), Basis::AsIssued)).unwrap();
    let is_made = async {
        let books = cooperative.scratch.path().join(folder).join("books");
        let is_book = |it: &std::fs::DirEntry| it.path().extension().is_some_and(|it| it == "book");
        while books.read_dir().unwrap().flatten().filter(is_book).count() < count {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        _ = firm.send(|_| {}) => {}
        () = is_made => {}
    }
}

#[tokio::test]
async fn a_sending_that_failed_before_the_cutoff_answers_for_no_debt_that_is_billed_anew() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let firms = two_ledgers(&cooperative).await;
    cooperative.model().takes_books_of = |_| false;
    for (firm, folder) in firms.iter().zip(["A-0", "B-1"]) {
        send_in_vain(&cooperative, firm, folder, 2).await;
    }
    assert_eq!(cooperative.night(100), 100);
    cooperative.model().takes_books_of = |header| header.accounts_for.is_some();
    for firm in &firms {
        firm.send(|_| {}).await.unwrap();
        assert!(!open_amounts(firm).contains(&100));
    }
}

/// The office's book 2 was never admitted, and the laptop's book 2 is in the run.
#[tokio::test]
async fn a_sending_that_failed_is_not_taken_for_the_book_in_the_run() {
    let (cooperative, key) = (Cooperative::start(Limits::default()).await, SecretKey::generate());
    let [office, laptop] = [(); 2].map(|()| cooperative.enrol("A", &key));
    send_ledger(&office, bills(&office, &[]), Basis::AsIssued).await;
    cooperative.model().takes_books_of = |header| header.accounts_for.is_some();
    send_in_vain(&cooperative, &office, "A-0", 2).await;
    cooperative.night(0);
    laptop.recover().await.unwrap();
    send_ledger(&laptop, bills(&laptop, &[("1", 100)]), Basis::AsIssued).await;
    cooperative.close();
    send_ledger(&laptop, bills(&laptop, &[]), Basis::AsIssued).await;
    office.recover().await.unwrap();
    send_ledger(&office, bills(&office, &[("9", 100), ("8", 100)]), Basis::AsIssued).await;
    assert_eq!(reasons(&office), [Reason::MayBillAnew; 2]);
}

#[tokio::test]
async fn a_sending_that_was_killed_before_its_receipts_holds_no_new_invoice_back() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let [a, _] = two_ledgers(&cooperative).await;
    let debts = [("1", 100), ("3", 5), ("4", 5), ("5", 5), ("6", 5)];
    send_ledger(&a, bills(&a, &debts[..2]), Basis::AsIssued).await;
    std::fs::remove_file(cooperative.scratch.path().join("A-0/receipts/2.json")).unwrap();
    cooperative.close();
    for count in 3..=debts.len() {
        send_ledger(&a, bills(&a, &debts[..count]), Basis::AsIssued).await;
        assert_eq!(reasons(&a), [], "with {count} debts");
    }
}

/// Both sendings break off between the book that came too late and the one that mends it, and neither is repeated.
#[tokio::test]
async fn a_debt_that_is_billed_anew_at_the_cutoff_keeps_its_setoff_although_both_sendings_fail() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let firms = two_ledgers(&cooperative).await;
    close_unnoticed(&cooperative);
    cooperative.model().takes_books_of = |header| header.sequence < 3 && header.made_for < Some(RunId(2));
    for (firm, folder) in firms.iter().zip(["A-0", "B-1"]) {
        send_in_vain(&cooperative, firm, folder, 3).await;
    }
    let cents = cooperative.publish(100) + cooperative.night(100);
    assert_eq!(cents, 100);
}

/// The firm books its statement and says so. It always sends while a run is being cleared.
#[tokio::test]
async fn a_setoff_that_is_booked_is_not_feared_again_from_the_run_that_is_being_cleared() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let [a, _] = two_ledgers(&cooperative).await;
    cooperative.close();
    a.set_pay_day(|invoice| invoice.number == "2", Some(Day(60_000))).unwrap();
    a.send(|_| {}).await.unwrap();
    assert_eq!(cooperative.publish(30), 30);
    cooperative.close();
    let mut booked = bills(&a, &[("1", 70), ("3", 5)]);
    booked[2].amount_cents = 970;
    send_ledger(&a, booked, BOOKED).await;
    assert_eq!(reasons(&a), []);
}

/// One invoice is paid before the cutoff, and another is entered and renumbered after it.
#[tokio::test]
async fn an_invoice_does_not_wait_for_one_that_is_in_no_closed_run() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let [a, _] = two_ledgers(&cooperative).await;
    send_ledger(&a, bills(&a, &[("3", 30)]), Basis::AsIssued).await;
    cooperative.close();
    for number in ["4", "5"] {
        send_ledger(&a, bills(&a, &[("3", 30), (number, 40)]), Basis::AsIssued).await;
        assert_eq!(reasons(&a), []);
    }
}

/// Both firms enter invoice 1 anew as invoice 9, and cancel the old one only after the cutoff. Until then their ledgers
/// are just those of firms that have traded again.
#[tokio::test]
#[should_panic(expected = "known bug: a debt that both firms list under two numbers is set off twice")]
async fn a_debt_that_both_firms_list_under_two_numbers_at_a_cutoff_is_set_off_once() {
    let cooperative = Cooperative::start(Limits::default()).await;
    for firm in &two_ledgers(&cooperative).await {
        send_ledger(firm, bills(firm, &[("1", 100), ("9", 100)]), Basis::AsIssued).await;
    }
    assert_eq!(
        cooperative.night(1000) + cooperative.night(1000),
        100,
        "known bug: a debt that both firms list under two numbers is set off twice"
    );
}

/// Invoice 1 is set off in full. The supplier then issues it anew under another number, and no e-invoice says so.
/// Both firms' documents are just those of firms that have traded again.
#[tokio::test]
#[should_panic(expected = "known bug: a debt that is billed anew without a word is set off twice")]
async fn a_debt_that_is_billed_anew_without_a_credit_note_keeps_its_setoff() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let (firms, _) = two_firms(&cooperative).await;
    assert_eq!(cooperative.night(1000), 100);
    for firm in &firms {
        let mut invoices = mutual(firm, 100, 500);
        (invoices[0].number, invoices[1].number) = ("1-new".into(), "3".into());
        send(firm, invoices, Basis::AsIssued).await;
    }
    assert_eq!(
        cooperative.night(1000),
        0,
        "known bug: a debt that is billed anew without a word is set off twice"
    );
}

/// Invoice 3 is merged into invoice 1. The firm is asked only about amounts, and the cutoff passes before it sends.
#[tokio::test]
async fn an_amount_that_is_confirmed_before_the_cutoff_does_not_say_that_its_debt_is_new() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let [a, _] = two_ledgers(&cooperative).await;
    assert_eq!(cooperative.night(30), 30);
    send_ledger(&a, bills(&a, &[("1", 100), ("3", 100)]), Basis::AsIssued).await;
    a.replace_list(ledger(mutual(&a, 200, 1200), Basis::AsIssued)).unwrap();
    assert_eq!(reasons(&a), [Reason::Unconfirmed; 2]);
    a.confirm_invoices(|_| true).unwrap();
    cooperative.close();
    a.send(|_| {}).await.unwrap();
    assert_eq!(reasons(&a), [Reason::MayBillAnew]);
}
