//! Amounts that change between setoffs, and firms that are wrong about what they have booked.

use gridlock_book::Invoice;
use gridlock_client::{Basis, Firm, Reason};
use gridlock_protocol::{Limits, RunId, SecretKey};

use crate::{
    cooperative::Cooperative,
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
            a.replace_invoices(mutual(&a, 100, cents)[first..].into(), basis).unwrap();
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
async fn a_recovered_book_tells_what_was_booked_and_what_was_not() {
    let cooperative = Cooperative::start(SHORT_MEMORY).await;
    let (firms, _) = two_firms(&cooperative).await;
    for cents in [30, 20, 0, 0, 0] {
        cooperative.night(cents);
        for firm in &firms {
            send(firm, mutual(firm, 70, 120), BOOKED).await;
        }
    }
    let heir = cooperative.enrol("A", &SecretKey::generate());
    heir.recover().await.unwrap();
    assert_eq!(heir.runs().unwrap(), [2, 4, 5].map(RunId));
    assert_eq!(figures(&heir, 2), [(70, 20), (120, 20)]);
    assert_eq!(open_amounts(&heir), [50, 100]);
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

/// Invoice 1 is set off in full. Before either firm has booked that, both cancel it in their accounts and enter it
/// anew under another number. Their lists are just those of firms that have paid it and traded again.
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
