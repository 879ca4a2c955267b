//! A thief sends what it likes under the firm's key, and the firm then gets a new one.

use gridlock_client::{Client, Draft, Owner, SealedBook};
use serde_json::Value;

use crate::{
    desk::{Desk, Fate, short_memory},
    marks::heeds_its_pay_day,
};

/// The firm goes on under a new key, in its old folder or in a new one.
fn heir_of(a: &Desk, keeps_its_folder: bool) -> Desk {
    let heir = if keeps_its_folder { a.clone() } else { a.with_a_new_key("heir") };
    if keeps_its_folder {
        a.replace_key();
    }
    heir.run("recover");
    heir
}

fn choices(a: &Desk) -> [Value; 2] {
    let choices = a.run("choose")["choices"].take();
    ["stands_days", "days_before_paying"].map(|key| choices[key].clone())
}

/// Saves the newest book again, with its backup altered.
fn alter_the_backup(a: &Desk, alter: fn(&mut Vec<u8>)) {
    let header = a.cooperative.newest_book("A").unwrap();
    let (slots, mut backup) = a.cooperative.contents(header.id());
    alter(&mut backup);
    let draft = Draft {
        sequence: header.sequence + 1,
        accounts_for: header.accounts_for,
        shape: header.shape,
        slots,
        backup,
    };
    let client = Client::on(a.cooperative.host(), a.cooperative.charter().clone());
    let book = SealedBook::seal(client.charter(), &Owner { tag: header.firm, key: a.key() }, draft);
    tokio::runtime::Runtime::new().unwrap().block_on(client.save(&book)).unwrap();
}

#[test]
fn a_firm_is_told_of_a_book_that_it_has_not_sent() {
    const WORDS: &str = "somebody else has your key";
    for command in ["send", "withdraw --counterparty B --number 2", "watch --once new.csv"] {
        let a = Desk::new();
        a.send("1=100 2=5");
        a.killed("withdraw --counterparty B --number 1", Fate::Admitted);
        assert!(!(a.text("status") + &a.text("send")).contains(WORDS), "that book is its own");

        a.recovered("thief").send("2=5 666=900");
        assert!(a.run("status")["is_from_elsewhere"] == true && a.text("status").contains(WORDS));
        a.export("new.csv", "2=5");
        assert!(a.text(command).contains(WORDS), "{command}");
        assert!(!(a.text("status") + &a.text("send")).contains(WORDS), "it has been told");
    }
}

#[test]
fn nothing_of_a_thiefs_book_is_sent_again_under_the_new_key() {
    for keeps_its_folder in [true, false] {
        let a = Desk::new();
        a.send("1=100");
        a.export("old.csv", "1=100");
        a.recovered("thief").send("1=100 666=900");
        let heir = heir_of(&a, keeps_its_folder);
        heir.export("added.csv", "3=3");
        heir.attempt("send");
        for command in ["send --add added.csv", "watch --once old.csv", "choose --drop-out-days 9"] {
            heir.attempt(command);
            assert_eq!(heir.offer(), "", "{command}");
        }
        heir.end_the_doubt(&heir.send("1=100"));
        heir.send("1=100");
        assert_eq!(heir.offer(), "1=100");
    }
}

/// Nothing of the firm's was in doubt, and a fresh export is all that it takes.
#[test]
fn a_new_key_holds_nothing_back_if_nobody_has_used_the_old_one() {
    for keeps_its_folder in [true, false] {
        let a = Desk::new();
        a.send("1=100 >2=150");
        let heir = heir_of(&a, keeps_its_folder);
        heir.send("1=100 >2=150");
        assert_eq!(heir.offer(), "1=100 >2=150");
        heir.run("verify");
    }
}

/// The thief says that run 1 is booked, and that bill 1 is now bill 9 or is open in full.
#[test]
fn watch_does_not_take_a_thiefs_word_for_what_is_booked() {
    for (rows, most) in [("1=100", 70), ("9=100", 0)] {
        for keeps_its_folder in [true, false] {
            let a = crate::renumbered::after_a_setoff(30);
            a.recovered("thief").send_booked(1, rows);
            let heir = heir_of(&a, keeps_its_folder);
            heir.run("send");
            heir.watch_export(rows);
            assert_eq!(heir.offered(&rows[..1]), most, "{rows}");
        }
    }
}

/// The statement of run 1 is erased, and the thief's books say nothing of it.
#[test]
fn a_new_folder_does_not_forget_an_old_setoff_that_a_thief_leaves_out() {
    let a = Desk::with(short_memory()).with_a_sale();
    a.send("1=100");
    for setoffs in ["1=30", "", "", "", "", ""] {
        a.night(setoffs);
        a.send("1=100");
    }
    alter_the_backup(&a, Vec::clear);
    a.quiet_nights(5);
    let heir = heir_of(&a, false);
    heir.run("withdraw --undo --all");
    for flags in ["--booked-through 0", "--booked-through 0 --as-stated", "--booked-through 0 --as-stated"] {
        heir.try_to_send("1=100", flags);
        assert!(heir.offered("1") <= 70);
    }
    // An amount that shows those runs does not rest on the thief's word.
    heir.send_booked(11, "1=70 3=5");
    assert_eq!(heir.offer(), "1=70 3=5");
}

/// A firm gives a pay day, a withdrawal, limits and padding. A thief drops them all, perhaps after a run.
fn robbed(has_a_run_between: bool) -> Desk {
    let a = Desk::new();
    a.send("1=100 2=50 3=5");
    a.run("padding --at-least 64 --hide-partners");
    a.run("choose --book-stands-days 20 --drop-out-days 9");
    a.pay_in(15, "1");
    a.withdraw("2");
    a.quiet_nights(has_a_run_between.into());
    let thief = a.recovered("thief");
    thief.run("padding --at-least 0");
    thief.run("pay-day --counterparty B --forget");
    thief.run("withdraw --undo --counterparty B --number 2");
    thief.run("choose --book-stands-days off --drop-out-days off");
    a
}

fn keeps_its_marks(heir: &Desk) -> bool {
    heir.end_the_doubt(&heir.send("1=100 2=50 3=5"));
    heir.send("1=100 2=50 3=5");
    assert_eq!(heir.offered("3"), 5);
    (heir.offered("1") == 0 || heeds_its_pay_day(heir, "1")) && heir.offered("2") == 0
}

#[test]
fn a_thief_cannot_drop_a_mark_a_limit_or_padding_that_has_been_in_a_run_or_is_in_the_firms_folder() {
    for (has_a_run_between, keeps_its_folder) in [(true, false), (true, true), (false, true)] {
        let heir = heir_of(&robbed(has_a_run_between), keeps_its_folder);
        assert!(keeps_its_marks(&heir));
        assert_eq!(choices(&heir), [20, 9]);
        assert!(heir.cooperative.newest_book("A").unwrap().shape.slots() >= 128);
        // The thief's book is gone, and one more folder still has them.
        assert!(keeps_its_marks(&heir.another("next")));
    }
}

/// The firm has fetched the thief's book, or even built on it, before it has the key replaced.
#[test]
fn what_was_built_on_a_thiefs_book_is_doubted_under_the_next_key() {
    for command in ["recover", "send", "choose --book-stands-days 19"] {
        let a = robbed(false);
        a.run(command);
        let heir = heir_of(&a, true);
        assert!(keeps_its_marks(&heir), "{command}");
        assert_eq!(choices(&heir)[1], 9);
    }
}

#[test]
fn a_firm_that_has_only_a_thiefs_book_is_told_to_give_its_marks_again() {
    let heir = heir_of(&robbed(false), false);
    heir.export("open.csv", "1=100 2=50");
    let text = heir.text("send open.csv");
    assert!(text.contains("repeat any withdrawal or pay day"), "{text}");
}

#[test]
fn a_thief_cannot_drop_a_mark_that_was_given_since_the_last_run() {
    let heir = heir_of(&robbed(false), false);
    heir.send("3=5");
    heir.quiet_nights(1);
    let rows = format!("1=100 2=50 3=5 4=7@{}", heir.date(0));
    heir.send_as_stated(&rows);
    assert_eq!(heir.offer(), "4=7", "only a later invoice can have had no mark");

    heir.pay_in(15, "1");
    heir.withdraw("2");
    heir.run("withdraw --undo --all");
    assert!(keeps_its_marks(&heir));
}

/// It may have been in the book that the thief replaced, whatever its date says and however late it returns.
#[test]
fn a_thief_cannot_drop_the_mark_of_a_bill_that_is_dated_ahead_or_comes_back_a_month_later() {
    let mut offered = Vec::new();
    for nights in [2, 32] {
        let heir = heir_of(&robbed(false), false);
        heir.send("3=5");
        heir.quiet_nights(nights);
        heir.send("3=5");
        let [soon, today] = [5, 0].map(|days| heir.date(days));
        let rows = format!("old=1@2020-01-04 ahead=1@2130-01-01 undated=1 soon=1@{soon} new=1@{today}");
        for _ in 0..2 {
            heir.send(&rows);
            offered.push(heir.offer());
            heir.quiet_nights(6);
        }
    }
    assert_eq!(offered, ["new=1"; 4]);
}

#[test]
fn a_thief_cannot_show_partners_that_were_hidden_since_the_last_run() {
    let a = Desk::new();
    a.run("padding --hide-partners");
    a.send(&crate::rows::many(100));
    a.run("padding --at-least 0");
    a.run("send");
    let heir = heir_of(&a, false);
    heir.send(&crate::rows::many(1000));
    let shape = heir.cooperative.newest_book("A").unwrap().shape;
    let side = gridlock_book::Side::Payable;
    assert_eq!(shape.accounts_on(side), shape.slots_on(side));
}

#[test]
#[should_panic(expected = "known bug: a thief can drop a least size that no kept book has")]
fn a_thief_cannot_drop_a_least_size_that_was_chosen_since_the_last_run() {
    let a = Desk::new();
    a.run("padding --at-least 200");
    a.send("1=5");
    a.run("padding --at-least 0");
    a.run("send");
    heir_of(&a, false).send(&crate::rows::many(100));
    let slots = a.cooperative.newest_book("A").unwrap().shape.slots();
    assert!(slots >= 400, "known bug: a thief can drop a least size that no kept book has");
}

/// A second computer chose them, and the office has never heard of that.
#[test]
fn a_thief_cannot_hide_from_a_stale_folder_stricter_choices_and_marks_that_have_been_in_a_run() {
    for is_robbed in [true, false] {
        let a = Desk::new();
        a.send("1=100");
        a.run("choose --book-stands-days 15");
        let laptop = a.recovered("laptop");
        laptop.run("choose --book-stands-days 20 --drop-out-days 9");
        laptop.pay_in(15, "1");
        if is_robbed {
            a.night("");
            let thief = a.recovered("thief");
            thief.run("pay-day --counterparty B --forget");
            thief.run("choose --book-stands-days off --drop-out-days off");
            a.night("");
        }
        let heir = heir_of(&a, true);
        heir.end_the_doubt(&heir.send("1=100"));
        heir.send("1=100");
        assert_eq!(choices(&heir), [15, 9]);
        assert!(heir.offered("1") == 0 || heeds_its_pay_day(&heir, "1"));
    }
}

#[test]
fn a_pay_day_that_a_thief_has_given_or_moved_does_not_outlast_the_stolen_key() {
    for (was_given, keeps_its_folder) in [(true, true), (true, false), (false, false)] {
        let a = Desk::new();
        a.send("1=100");
        if was_given {
            a.pay_in(15, "1");
        }
        a.recovered("thief").pay_in(28, "1");
        let heir = heir_of(&a, keeps_its_folder);
        heir.end_the_doubt(&heir.send("1=100"));
        heir.send_as_stated("1=100");
        assert!(heir.offered("1") == 0 || heeds_its_pay_day(&heir, "1"));
    }
}

/// Bill 41 is set off and credited, and 44 bills it again. The credit note's file is gone when the key is replaced.
fn robbed_of_a_credit_note(has_a_run_between: bool) -> Desk {
    let a = Desk::new().with_a_sale();
    a.issue("41=1000 C/7=5");
    a.watch("inbox");
    a.night("41=1000");
    a.credit("C1=1000", Some("41"));
    a.issue("44=1000");
    a.watch("inbox");
    a.discard("C1");
    a.quiet_nights(has_a_run_between.into());
    alter_the_backup(&a, Vec::clear);
    a
}

#[test]
fn a_thief_cannot_drop_a_credit_note_that_came_since_the_last_run() {
    let heir = heir_of(&robbed_of_a_credit_note(false), false);
    heir.run("send inbox");
    assert_eq!(heir.bills(), "");
}

#[test]
fn a_thief_cannot_drop_a_credit_note() {
    for (has_a_run_between, keeps_its_folder) in [(true, false), (false, true), (false, false)] {
        let heir = heir_of(&robbed_of_a_credit_note(has_a_run_between), keeps_its_folder);
        heir.attempt("send");
        heir.watch("inbox");
        assert_eq!(heir.bills(), "");
        if has_a_run_between || keeps_its_folder {
            heir.end_the_doubt(&heir.run("send inbox"));
            heir.run("send inbox");
            assert_eq!(heir.bills(), "");
        }
    }
}

#[test]
fn a_later_releases_book_is_not_replaced() {
    let a = Desk::new();
    a.send("1=100 2=5");
    alter_the_backup(&a, |backup| backup[1] += 1);
    let newest = a.cooperative.newest_book("A").unwrap().id();
    a.export("book.csv", "1=100 2=5 3=7");
    for desk in [&a, &a.another("new")] {
        for command in ["send", "send book.csv", "watch --once book.csv"] {
            assert!(desk.text(command).contains("saved by a later release"), "{command}");
        }
    }
    assert_eq!(a.cooperative.newest_book("A").unwrap().id(), newest);
}

/// The bill's pay day is with its row, or is a mark of its own. A new folder knows it, or else says that it cannot.
#[test]
fn a_backup_that_cannot_be_read_does_not_pass_for_empty() {
    let alterations: [fn(&mut Vec<u8>); 5] = [
        Vec::clear,
        |backup| backup[2] = 0xff,
        |backup| backup.truncate(9),
        |backup| backup[8..40].fill(0xff),
        |backup| backup[2..].fill(0xff),
    ];
    for (alter, is_listed) in alterations.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let a = Desk::new();
        a.send("1=100 2=5");
        a.pay_in(15, "1");
        if !is_listed {
            a.send("2=5");
        }
        a.export("old.csv", "1=100 2=5");
        alter_the_backup(&a, alter);
        let new = a.another("new");
        let text = new.text("send") + &new.text("watch --once old.csv") + &new.text("send --add old.csv");
        assert!(text.contains("repeat any withdrawal or pay day"), "{text}");
        assert_eq!(new.offer(), "");

        // The folder that gave the pay day still has it.
        a.send("1=100 2=5");
        a.pay_in(15, "1");
        alter_the_backup(&a, alter);
        a.run("recover");
        a.send("1=100 2=5");
        assert!(a.offered("1") == 0 || heeds_its_pay_day(&a, "1"));
    }
}
