//! E-invoices that are credited or corrected, and issued anew.

use serde_json::Value;

use crate::desk::{Desk, Fate, held_back};

/// What has become of bill 41, of 1,000, when a credit note for it comes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    SetOff,
    InARun,
    Offered,
}

impl Stage {
    const ALL: [Self; 3] = [Self::SetOff, Self::InARun, Self::Offered];

    fn desk(self) -> Desk {
        let a = Desk::new().with_a_sale();
        a.issue("41=1000 C/7=5");
        a.run("send inbox");
        match self {
            Self::SetOff => a.night("41=1000"),
            Self::InARun => a.close(),
            Self::Offered => {}
        }
        a
    }

    /// B's bills are now this much in all. No run may set off more, unless it had closed before the credit note came.
    #[track_caller]
    fn owes(self, a: &Desk, euros: u64) {
        if self == Self::InARun {
            a.publish_all();
        }
        a.night_of_all();
        let most = if self == Self::Offered { euros } else { euros.max(1000) };
        assert!(a.bills_set_off() <= most, "{self:?}: {} are set off", a.bills_set_off());
    }
}

#[test]
fn a_corrected_einvoice_is_not_set_off_again_under_any_number_or_date() {
    let a = Desk::new().with_a_sale();
    a.issue("41=1000 42=1000 43=1000 44=1000 45=1000");
    a.watch("inbox");
    a.night_of_all();
    assert_eq!(a.bills_set_off(), 5000);

    a.correct("41-K=900", Some("41"));
    a.correct("42=900", Some("42"));
    // Of a chain only the last is here. One is issued anew without a word, and one as a plain invoice.
    a.correct("43-K2=900", Some("43-K1"));
    a.issue("44=900");
    a.documents("55=900", 380, Some("45"));
    a.discard("43 45");
    a.issue("C/60=5");
    a.watch("inbox");
    assert_eq!(a.offer(), "C/60=5");

    // Accounts that have not booked the setoff show the correction whole.
    a.send("41-K=900");
    assert_eq!(a.offer(), "");
    a.send_booked(1, "70=900");
    a.run("confirm --all");
    assert_eq!(a.offer(), "70=900");
}

#[test]
fn an_einvoice_that_is_credited_and_issued_anew_before_any_setoff_goes_ahead() {
    let a = Stage::Offered.desk();
    a.credit("C1=1000", Some("41"));
    a.issue("44=900");
    a.watch("inbox");
    assert_eq!(a.bills(), "44=900");
}

/// The credit note is gone before the new invoice is there, and the folder may be lost in between.
#[test]
fn a_credit_note_outlasts_its_file_and_a_recovery() {
    for (stage, loses_the_folder) in Stage::ALL.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut a = stage.desk();
        a.credit("C1=1000", Some("41"));
        a.watch("inbox");
        a.discard("41 C1");
        a.watch("inbox");
        if loses_the_folder {
            a = a.recovered("new");
        }
        a.issue("44=900");
        a.watch("inbox");
        a.run("send inbox --as-stated");
        stage.owes(&a, 900);
    }
}

/// It names nothing, an order, or a mistyped number.
#[test]
fn a_credit_note_that_names_no_known_invoice_lowers_the_account() {
    for stage in Stage::ALL {
        for names in [None, Some("order-7"), Some("14")] {
            let a = stage.desk();
            a.credit("C1=1000", names);
            a.issue("44=900");
            for flags in ["", "--as-stated", "--as-stated"] {
                a.run(&format!("send inbox {flags}"));
            }
            stage.owes(&a, 900);
            a.run("send inbox");
            a.night_of_all();
            assert!(a.bills_set_off() <= if stage == Stage::Offered { 900 } else { 1000 });
        }
    }
}

/// The invoice, its credit note and the new invoice all come at once, so no book has had any of them.
#[test]
fn a_credit_note_with_a_mistyped_number_holds_back_einvoices_that_were_never_sent() {
    let a = Desk::new().with_a_sale();
    a.issue("41=1000 44=900 C/7=1000 C/8=900");
    a.credit("C1=1000", Some("14"));
    a.credit("C/C2=1000", Some("7"));
    a.run("send inbox");
    assert_eq!((a.offered("C/7"), a.offered("C/8")), (0, 900));
    Stage::Offered.owes(&a, 900);
}

/// The credit note is for bill 41, which was set off. But it names bill 14, which was paid.
#[test]
fn a_credit_note_that_names_the_wrong_invoice_holds_back_what_may_replace() {
    let a = Desk::new().with_a_sale();
    a.issue("14=1000");
    a.watch("inbox");
    a.discard("14");
    a.issue("41=1000");
    a.watch("inbox");
    a.put_back("41");
    a.night("41=1000");
    a.credit("C1=1000", Some("14"));
    a.issue("44=1000");
    assert_eq!((held_back(&a.watch("inbox")[0]).contains(&"44"), &*a.offer()), (true, ""));
}

/// The new invoice comes before the credit note, and each file is added on its own.
#[test]
fn an_added_credit_note_withdraws_its_invoice_and_holds_back_one_that_was_added_before() {
    for stage in Stage::ALL {
        let a = stage.desk();
        a.issue("44=900");
        a.credit("C1=1000", Some("41"));
        for number in ["44", "C1"] {
            a.run(&format!("send --add inbox/{number}.xml"));
        }
        a.run("send");
        assert_eq!(a.offered("41"), 0);
        stage.owes(&a, 900);
    }
}

#[test]
fn an_addition_lists_what_it_withdraws_as_dropped() {
    let a = Desk::new().with_a_sale();
    a.send("1=1 2=2 3=3");
    let dropped = |sent: Value| {
        Vec::from_iter(sent["changes"]["dropped"].as_array().unwrap().iter().map(|it| it["number"].clone()))
    };
    assert_eq!(dropped(a.add("1=0 4=4")), ["1"]);
    a.credit("C1=2", Some("2"));
    assert_eq!(dropped(a.run("send --add inbox")), ["2"]);
    assert_eq!(a.offer(), "3=3 4=4");
}

#[test]
fn a_credit_note_counts_although_it_has_the_buyer_as_its_seller() {
    for stage in Stage::ALL {
        for command in ["send inbox", "send --add inbox/C1.xml"] {
            let a = stage.desk();
            a.credit(">C1=1000", Some("41"));
            assert_eq!(a.run("check inbox")["payables"]["count"], 1);
            a.run(command);
            assert_eq!(a.offered("41"), 0);
            a.discard("41 C1");
            a.issue("44=900");
            a.run("send inbox");
            stage.owes(&a, 900);
        }
    }
}

/// The seller has a second VAT id, and only its credit note gives that. The inbox holds one file at a time.
#[test]
fn a_credit_note_under_the_sellers_other_vat_id_holds_back_what_may_replace() {
    let add = |a: &Desk, name: &str, row: &str, type_code, names| {
        a.documents(row, type_code, names);
        let file = format!("inbox/{}.xml", crate::rows::Row::parse(row).number);
        let name = format!(
            "<PartyLegalEntity><RegistrationName>{name}</RegistrationName></PartyLegalEntity></Party>"
        );
        a.write(&file, &a.read(&file).replacen("</Party>", &name, 1));
        a.run("send --add inbox");
        a.remove(&file);
    };
    // The first has the seller's name and the number, the second only the name, and the third only the number.
    for (name, names) in [("Mill Ltd", Some("41")), ("MILL LTD.", None), ("Mill Austria", Some("41"))] {
        let a = Desk::new().with_a_sale();
        a.issue("C/7=5");
        a.run("send inbox");
        a.discard("7");
        add(&a, "Mill Ltd", "41=1000", 380, None);
        a.night("41=1000");
        add(&a, name, "ATU12345675/C1=1000", 381, names);
        add(&a, "Mill Ltd", "44=1000", 380, None);
        assert_eq!(a.bills(), "", "{name}");
    }

    // Another supplier's credit note is for its own bill 41, and a stranger's has nothing in common with any.
    let a = Desk::new().with_a_sale();
    add(&a, "Mill Ltd", "41=1000", 380, None);
    add(&a, "Forge Ltd", "C/41=1000", 380, None);
    add(&a, "Forge Ltd", "C/C0=1000", 381, Some("41"));
    add(&a, "Kiln Ltd", "D/C0=1000", 381, Some("99"));
    assert_eq!(a.offer(), "41=1000");
}

#[test]
fn a_credit_note_in_a_book_that_is_saved_during_a_sending_holds_back_what_may_replace() {
    let a = Stage::SetOff.desk();
    let laptop = a.recovered("laptop");
    a.discard("41");
    a.issue("44=900");
    a.held_up("send inbox", |_| {
        a.credit("C1=1000", Some("41"));
        laptop.run("send --add inbox/C1.xml");
    });
    assert_eq!(a.bills(), "");
}

/// Bill 41 had left the files before the new folder was made.
#[test]
fn a_credit_note_counts_in_a_new_folder_that_has_never_seen_its_invoice() {
    for stage in Stage::ALL {
        let a = stage.desk();
        a.discard("41");
        a.run("send inbox");
        let heir = a.recovered("new");
        a.issue("41=1000 44=900");
        a.credit("C1=1000", Some("41"));
        heir.run("send inbox");
        stage.owes(&heir, 900);
    }
}

/// The laptop has read the credit note in a sending that failed, and only then hears of bill 41.
#[test]
fn a_credit_note_that_was_never_saved_counts_after_a_book_from_elsewhere() {
    let a = Desk::new().with_a_sale();
    let laptop = a.another("laptop");
    a.issue("41=1000 C/7=5");
    a.credit("C1=1000", Some("41"));
    laptop.killed("send inbox", Fate::Lost);
    a.discard("C1");
    a.run("send inbox");
    a.night("41=1000");
    laptop.run("recover");
    a.discard("41");
    a.issue("44=900");
    laptop.run("send inbox");
    assert_eq!(a.bills(), "");
}

/// Both 41 and 50 are set off. The second credit note comes later, perhaps only to the laptop, and 51 bills its debt again.
#[test]
fn no_flag_lets_a_new_invoice_past_a_credit_note_from_either_computer() {
    for (is_on_the_laptop, recovers) in [(false, false), (true, false), (true, true)] {
        let a = Desk::new().with_a_sale();
        a.issue("41=10 50=1000");
        a.run("send inbox");
        a.night_of_all();
        a.credit("C1=10", Some("41"));
        a.run("send inbox");
        a.credit("C2=1000", Some("50"));
        if is_on_the_laptop {
            a.recovered("laptop").run("send inbox");
            a.discard("50 C2");
        }
        a.issue("51=1000");
        if recovers {
            a.run("recover");
        }
        for _ in 0..2 {
            a.run("send inbox --as-stated");
            assert_eq!(a.bills(), "");
        }
    }
}

/// No credit note or correction stays in the inbox, and no invoice that they take back was ever set off.
#[test]
fn a_credited_or_corrected_einvoice_does_not_come_back_unasked() {
    let a = Desk::new().with_a_sale();
    a.issue("41=1000 42=1000 43=1000 C/7=5");
    a.watch("inbox");
    for (row, type_code, names) in [("C1=1000", 381, Some("41")), ("42=900", 384, None)] {
        a.documents(row, type_code, names);
        a.rename(&format!("inbox/{}.xml", &row[..2]), "aside.xml");
        a.run("send --add aside.xml");
    }
    // This correction lies beside the invoice whose number it has.
    a.correct("43=900", None);
    a.rename("inbox/43.xml", "aside.xml");
    a.issue("42=1000 43=1000");
    for command in
        ["watch --once inbox aside.xml", "watch --once inbox", "send inbox", "send inbox --as-stated"]
    {
        a.attempt(command);
        assert_eq!(a.offer(), "C/7=5", "{command}");
    }
}

#[test]
fn a_credited_einvoice_does_not_come_back_from_a_new_folder() {
    let a = Desk::new().with_a_sale();
    a.issue("41=1000 C/7=5");
    a.credit("C1=1000", Some("41"));
    a.run("send inbox");
    a.discard("C1");
    a.run("send inbox");
    assert_eq!(a.bills(), "");
    a.discard("41");
    a.run("send inbox");
    a.issue("41=1000");
    a.recovered("new").run("send inbox");
    assert_eq!(a.bills(), "");
}

/// Bill 41 is corrected to a lower amount, but the correction names "14". It may not have been sent before that came.
#[test]
fn a_correction_with_a_mistyped_number_holds_back_the_invoice_that_it_may_correct() {
    for was_sent in [true, false] {
        let a = Desk::new().with_a_sale();
        a.issue("41=1000 C/7=5");
        if was_sent {
            a.run("send inbox");
        }
        a.correct("41-K=900", Some("14"));
        for _ in 0..2 {
            a.run("send inbox");
            assert_eq!(a.offer(), "C/7=5");
        }
        a.quiet_nights(1);
        a.issue("60=5");
        a.run("send inbox");
        a.confirm_open("60", 5);
        assert_eq!(a.bills(), "60=5");
    }
}

#[test]
fn a_chain_of_corrections_whose_links_were_all_seen_closes_nothing_else() {
    let a = Desk::new().with_a_sale();
    a.issue("41=1000 30=50");
    a.correct("30-K1=40", Some("30"));
    a.run("send inbox");
    a.confirm_open("41", 1000);
    assert_eq!(a.offer(), "41=1000");
    a.discard("30 30-K1");
    a.correct("30-K2=30", Some("30-K1"));
    a.run("send inbox");
    a.confirm_open("41", 1000);
    assert_eq!(a.offer(), "41=1000");
}

/// Bill 41 is corrected to 900, but the correction names bill 14, which is open too.
#[test]
fn a_correction_that_names_the_wrong_invoice_holds_back_the_right_one() {
    for euros in [5, 950] {
        let a = Desk::new().with_a_sale();
        a.issue(&format!("14={euros} 41=1000 C/7=5"));
        a.correct("41-K=900", Some("14"));
        a.run("send inbox");
        assert_eq!(a.offer(), "C/7=5");
    }
}

/// Bill 1 is set off, and entered anew in the accounts as 9. That is credited, and issued anew as an e-invoice.
#[test]
fn a_credit_note_for_an_invoice_that_was_held_back_holds_back_what_may_replace() {
    let a = crate::renumbered::after_a_setoff(100);
    a.send("9=100");
    a.credit("C1=100", Some("9"));
    a.issue("10=100");
    a.attempt("send inbox");
    assert_eq!(a.bills(), "");
}

#[test]
fn new_einvoices_go_ahead_when_one_that_was_set_off_in_full_is_gone() {
    let a = Stage::SetOff.desk();
    a.discard("41");
    a.issue("50=70");
    assert!(held_back(&a.watch("inbox")[0]).is_empty());
    assert_eq!(a.offer(), "50=70 C/7=5");
}

/// Bill 41 is set off in full. The supplier then issues it anew under another number, and no e-invoice says so. The
/// documents are just those of firms that have traded again.
#[test]
fn a_debt_that_is_billed_anew_without_a_credit_note_keeps_its_setoff() {
    let a = Stage::SetOff.desk();
    a.discard("41");
    a.issue("41-new=1000");
    a.run("send inbox");
    assert_eq!(a.bills(), "");
}

#[test]
fn a_note_beside_a_forgotten_einvoice_shows_no_refund() {
    for (first, had_its_note) in [("old", true), ("other", false), ("old", false)] {
        let a = Desk::new().with_a_sale();
        let date = a.date(0);
        a.issue(&format!("{first}=100 kept=1"));
        if had_its_note {
            a.credit("note=30", Some("old"));
        }
        a.run("send inbox");
        a.discard(if had_its_note { "old note" } else { first });
        for _ in 0..2 {
            a.quiet_nights(20);
            a.run("send inbox");
        }
        a.issue(&format!("old=100@{date}"));
        a.credit("note=30", Some("old"));
        assert_eq!(a.run("send inbox")["refunds"].as_array().unwrap().len(), 0, "{first}");
        assert_eq!(a.offered("old"), 0);
    }
}

#[test]
fn a_credit_note_for_the_last_einvoice_is_saved() {
    let a = Desk::new();
    a.issue("41=1000");
    a.run("send inbox");
    a.credit("G1=1000", Some("41"));
    a.run("send inbox");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_correction_that_has_a_new_number_and_names_none_asks_about_the_earlier_einvoices() {
    let a = Desk::new();
    a.issue("41=1000 C/7=5");
    a.run("send inbox");
    a.correct("42=600", None);
    a.run("send inbox");
    assert_eq!((&*a.offer(), &*crate::doubts::questions(&a)), ("C/7=5", "41:does_not_add_up"));
}

#[test]
fn a_correction_that_names_the_right_invoice_costs_another_only_one_answer() {
    let a = Desk::new().with_a_sale();
    a.issue("14=5 41=1000");
    a.correct("41-K=900", Some("41"));
    a.run("send inbox");
    assert_eq!((&*a.offer(), &*crate::doubts::questions(&a)), ("", "14:does_not_add_up 41:partly_settled"));
    a.confirm_open("14", 5);
    a.run("send inbox");
    assert_eq!(a.offer(), "14=5");
}
