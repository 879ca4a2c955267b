//! Once an offer has lapsed, its firm may pay without a word. So only newer files bring an invoice back.

use gridlock_protocol::Limits;

use crate::{
    desk::{Desk, Fate},
    rows::many,
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lapse {
    /// The files are over 30 days old.
    Month,
    /// The charter lets a book stand for one run.
    Charter,
    /// The operators cut the quota, and raise it again.
    Quota,
}

impl Lapse {
    pub const ALL: [Self; 3] = [Self::Month, Self::Charter, Self::Quota];

    pub fn desk(self) -> Desk {
        println!("{self:?}");
        let book_expiry_runs = if self == Self::Charter { 1 } else { 30 };
        let a = Desk::with(Limits { book_expiry_runs, ..Limits::default() });
        a.cooperative.set_quota("A", 200);
        a
    }

    pub fn happen(self, a: &Desk) {
        match self {
            Self::Month => a.quiet_nights(31),
            Self::Charter => a.quiet_nights(1),
            Self::Quota => [0, 200].into_iter().for_each(|slots| a.cooperative.set_quota("A", slots)),
        }
        assert_eq!(a.offer(), "");
    }
}

#[test]
fn no_edit_of_a_lapsed_book_brings_an_invoice_back() {
    for lapse in Lapse::ALL {
        let a = lapse.desk();
        a.send("1=1 2=2");
        lapse.happen(&a);
        let code = if lapse == Lapse::Quota { "book_ended" } else { "book_expired" };
        a.export("added.csv", "3=3");
        assert_eq!(a.error_of("send --add added.csv"), code);
        let pay_day = format!("pay-day --counterparty B {}", a.date(25));
        let withdraw = "withdraw --counterparty B --number 1";
        for edit in [withdraw, withdraw, &pay_day, "choose --drop-out-days 3", "send --add open.csv", "send"]
        {
            a.attempt(edit);
            assert_eq!(a.offer(), "", "{edit}");
            assert_eq!(a.run("status")["has_unsaved_changes"], false, "no advice to send again after {edit}");
        }
        a.send("1=1 2=2 4=4");
        assert_eq!(a.offer(), "2=2 4=4");
    }
}

#[test]
fn one_new_file_brings_back_no_expired_invoice_of_an_old_one() {
    for lapse in Lapse::ALL {
        let a = lapse.desk();
        a.export("old.csv", "1=1");
        a.watch("old.csv");
        lapse.happen(&a);
        for rows in ["2=2", "3=3"] {
            a.export("new.csv", rows);
            a.watch("old.csv new.csv");
            assert_eq!(a.offer(), rows);
        }
        a.export("old.csv", "1=1 4=4");
        a.watch("old.csv new.csv");
        assert_eq!(a.offer(), "1=1 3=3 4=4");
    }
}

/// The second sending changes nothing, and may be killed just after its save.
#[test]
fn files_that_were_sent_twice_expire_with_their_book() {
    for (lapse, is_killed) in Lapse::ALL.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let a = lapse.desk();
        a.send("1=1");
        a.export("open.csv", "1=1");
        if is_killed {
            a.killed("send open.csv", Fate::Admitted);
        } else {
            a.run("send open.csv");
        }
        lapse.happen(&a);
        a.export("new.csv", "2=2");
        a.watch("open.csv new.csv");
        assert_eq!(a.offer(), "2=2");
    }
}

/// A round in between may have failed.
#[test]
fn a_lower_amount_in_a_file_from_before_an_expired_book_does_not_bring_it_back() {
    for (lapse, has_failed) in Lapse::ALL.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let a = lapse.desk();
        a.export("old.csv", "A1=90");
        a.send("A1=100");
        if has_failed {
            a.export("new.csv", &many(300));
            a.error_of("watch --once old.csv new.csv");
        }
        lapse.happen(&a);
        a.export("new.csv", "A2=2");
        a.watch("old.csv new.csv");
        assert_eq!(a.offered("A1"), 0);
        a.watch("new.csv");
        assert_eq!(a.offer(), "A2=2");
    }
}

#[test]
fn a_fresh_export_whose_sending_failed_does_not_expire_with_the_book_before() {
    let a = Lapse::Month.desk();
    let files = "old.csv fresh.csv many.csv";
    a.export("old.csv", "A1=1");
    a.export("fresh.csv", "A2=2");
    a.watch("old.csv fresh.csv");
    a.quiet_nights(20);
    a.export("fresh.csv", "A2=2 A3=3");
    a.export("many.csv", &many(300));
    assert_eq!(a.error_of(&format!("watch --once {files}")), "over_quota");
    a.quiet_nights(11);
    a.export("many.csv", "A4=4");
    a.watch(files);
    // It is asked whether the third file is of a third ledger.
    a.run("withdraw --undo --all");
    assert_eq!(a.offer(), "A2=2 A3=3 A4=4");

    // They run out in their turn, also in a folder that never read those files.
    a.quiet_nights(31);
    a.export("many.csv", "A5=5");
    a.recovered("new").watch("fresh.csv many.csv");
    assert_eq!(a.offer(), "A5=5");
}

#[test]
fn watch_offers_an_einvoice_for_a_month_from_its_issue() {
    let a = Desk::new();
    a.issue(&format!("1=1@{} 2=2@{}", a.date(-31), a.date(-20)));
    a.watch("inbox");
    assert!(a.offer() == "2=2" && a.days_left("2") <= Some(10));
    a.run("send inbox");
    assert_eq!(a.offer(), "1=1 2=2");
}

#[test]
fn a_longer_choice_of_days_brings_back_nothing_that_has_run_out() {
    let a = Desk::new();
    a.run("choose --book-stands-days 3");
    a.send("1=1");
    a.quiet_nights(4);
    a.run("choose --book-stands-days 20");
    assert_eq!(a.offer(), "");
    a.send("1=1");
    assert!(a.days_left("1") > Some(15));
}
