//! However long a firm stays away, it is shown every setoff, and none is made again.

use gridlock_client::{Basis, rules::Reason};
use gridlock_protocol::{Response, RunId};

use crate::{
    cooperative::{Conduct, Cooperative},
    figures, mutual,
    nights::{SHORT_MEMORY, open_amounts},
    send, two_firms,
};

/// Only one of the two invoices is still in the book that accounts for their setoffs.
#[tokio::test]
async fn a_sum_that_may_lack_setoffs_says_so() {
    let cooperative = Cooperative::new(SHORT_MEMORY);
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
    let cooperative = Cooperative::new(SHORT_MEMORY);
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

#[tokio::test]
async fn the_last_statement_makes_up_for_erased_ones() {
    let cooperative = Cooperative::new(SHORT_MEMORY);
    let (firms, _) = two_firms(&cooperative).await;
    assert_eq!([20; 5].map(|cents| cooperative.night(cents)), [20, 20, 20, 20, 0]);
    for firm in &firms {
        send(firm, mutual(firm, 100, 150), Basis::AsIssued).await;
        assert_eq!(firm.runs().unwrap(), [RunId(3), RunId(4)]);
        assert_eq!(firm.statement(RunId(3)).unwrap().summed_from, Some(RunId(1)));
        assert_eq!([figures(firm, 3)[0].1, figures(firm, 4)[0].1], [60, 20]);
    }
    assert_eq!(cooperative.night(1000), 20);
}

#[tokio::test]
async fn a_statement_is_kept_for_invoices_that_the_next_book_left_out() {
    let cooperative = Cooperative::new(SHORT_MEMORY);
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
    let cooperative = Cooperative::new(SHORT_MEMORY);
    let ([a, _], [_, b_key]) = two_firms(&cooperative).await;
    assert_eq!([20; 7].map(|cents| cooperative.night(cents)).iter().sum::<u64>(), 80);
    let b = cooperative.enrol("B", &b_key);
    for firm in [&a, &b] {
        let new = firm.fetch_statements().await.unwrap().new;
        assert_eq!(new.iter().map(|run| figures(firm, run.0)[0].1).sum::<u64>(), 80);
    }
    send(&a, mutual(&a, 20, 70), Basis::AfterRun(RunId(4))).await;
    send(&b, mutual(&b, 100, 150), Basis::AsIssued).await;
    assert_eq!(cooperative.night(1000), 20);
}

#[tokio::test]
async fn an_invoice_is_not_sent_again_if_the_servers_have_lost_its_last_statement() {
    let cooperative = Cooperative::new(SHORT_MEMORY);
    let ([a, _], _) = two_firms(&cooperative).await;
    assert_eq!([20; 7].map(|cents| cooperative.night(cents)).iter().sum::<u64>(), 80);
    cooperative.faults().conduct.fill(Conduct::Liar(|mut response| {
        if let Response::Account(account) = &mut response {
            account.statements.clear();
        }
        response
    }));
    let held_back =
        a.held_back(send(&a, mutual(&a, 100, 150), Basis::AsIssued).await.admission.book).unwrap();
    assert_eq!(
        Vec::from_iter(held_back.iter().map(|it| (it.reason, it.run))),
        [(Reason::MissingStatement, RunId(4)); 2]
    );
    assert!(cooperative.offer("A").is_empty());
    send(&a, mutual(&a, 20, 70), Basis::AfterRun(RunId(4))).await;
    assert_eq!(open_amounts(&a), [20, 70]);
}

/// The books stand for run 5 too, which the firms cannot tell from their receipts.
#[tokio::test]
async fn the_run_that_makes_up_for_an_abandoned_one_is_not_overlooked() {
    let cooperative = Cooperative::new(SHORT_MEMORY);
    let (firms, _) = two_firms(&cooperative).await;
    cooperative.close();
    cooperative.abandon();
    assert_eq!([20; 3].map(|cents| cooperative.night(cents)), [20; 3]);
    for firm in &firms {
        firm.fetch_statements().await.unwrap();
    }
    assert_eq!([20; 3].map(|cents| cooperative.night(cents)), [20, 0, 0]);
    for firm in &firms {
        send(firm, mutual(firm, 100, 150), Basis::AsIssued).await;
    }
    assert_eq!(cooperative.night(1000), 20, "only 20 of the 100 were open");
}
