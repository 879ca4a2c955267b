//! Deposits with a fund. In the first scenes A is the fund and B its user, and in the last A is a user of B's.

use std::collections::HashMap;

use gridlock_book::{FirmTag, Side};
use gridlock_client::rules::{CashChange, Change, Totals};
use gridlock_in_process::Slot;
use gridlock_protocol::Limits;
use serde_json::{Value, json};

use crate::desk::{Desk, Fate, short_memory};

fn is_cash(slot: &Slot) -> bool {
    let key = gridlock_client::rules::Key {
        side: slot.key.side,
        partner: slot.key.counterparty,
        number: slot.key.reference.0,
    };
    key.is_cash()
}

impl Desk {
    /// The euros of A's payable and its receivable row of cash with B.
    fn cash_rows(&self) -> [u64; 2] {
        let slots = self.cooperative.offer("A");
        let with_b = || slots.iter().filter(|it| is_cash(it) && it.key.counterparty == FirmTag::of("B"));
        Side::BOTH.map(|side| with_b().find(|it| it.key.side == side).map_or(0, |it| it.open_cents / 100))
    }

    /// Publishes a run that sets off so many euros of those two rows. A's other slots make up the difference.
    fn publish_cash(&self, euros: [u64; 2]) {
        self.cooperative.publish_with(|slots| {
            let mut lacking = [euros[1].saturating_sub(euros[0]), euros[0].saturating_sub(euros[1])];
            let mut setoffs = HashMap::new();
            for slot in slots {
                let side = slot.key.side as usize;
                let is_with_b = is_cash(slot) && slot.key.counterparty == FirmTag::of("B");
                setoffs.insert(
                    slot.key,
                    100 * if is_with_b { euros[side] } else { std::mem::take(&mut lacking[side]) },
                );
            }
            assert_eq!(lacking, [0; 2]);
            setoffs
        });
    }

    fn night_of_cash(&self, euros: [u64; 2]) {
        self.close();
        self.publish_cash(euros);
    }

    /// The command for a file in which B has paid in, asked for and had posted so many euros. C has had the opposite posted.
    fn fund_line(&self, [paid_in, asked, posted]: [i64; 3], flags: &str) -> String {
        let rows = format!("B,{paid_in},{asked},{posted},1000\nC,0,0,{},5000\n", -posted);
        self.write(
            "accounts.csv",
            &format!("user,total_paid_in,total_asked_for,total_posted,accept_up_to\n{rows}"),
        );
        format!("fund accounts.csv --postings postings.csv --balances balances.csv --posted-through {flags}")
    }

    #[track_caller]
    fn fund(&self, totals: [i64; 3], flags: &str) -> Value {
        self.run(&self.fund_line(totals, flags))
    }

    #[track_caller]
    fn refusal(&self, totals: [i64; 3], flags: &str) -> String {
        self.error_of(&self.fund_line(totals, flags))
    }

    /// B's balance, its deposit and all that is released to it.
    fn figures(&self) -> String {
        self.read("balances.csv").lines().find_map(|line| line.strip_prefix("\"B\",")).unwrap().into()
    }
}

fn fund_with(limits: Limits) -> Desk {
    let fund = Desk::with(limits);
    assert_eq!(fund.refusal([600, 0, 0], "0"), "not_stated");
    fund.fund([600, 0, 0], "0 --restate");
    assert_eq!(fund.cash_rows(), [600, 400]);
    fund
}

fn fund() -> Desk {
    fund_with(Limits::default())
}

/// Two rows match if they have one number and one amount. The fund's limit for B is 1,000.
#[test]
#[should_panic(expected = "known bug: a deposit matches although the limits differ")]
fn a_deposit_takes_no_part_while_the_limits_differ() {
    let deposit = |desk: &Desk, side| {
        let slots = desk.cooperative.offer("A");
        let is_it =
            |it: &&Slot| is_cash(it) && it.key.side == side && it.key.counterparty == FirmTag::of("B");
        slots.iter().find(is_it).map(|it| (it.key.reference, it.open_cents)).unwrap()
    };
    let user = Desk::new();
    user.run("cash join B --accept-up-to 0 --balance 600");
    let are_alike = deposit(&fund(), Side::Payable) == deposit(&user, Side::Receivable);
    assert!(!are_alike, "known bug: a deposit matches although the limits differ");
}

#[test]
fn a_deposit_is_spent_once_however_late_the_fund_renews_or_posts() {
    let fund = fund();
    fund.night_of_cash([500, 100]);
    assert_eq!(fund.cash_rows(), [100, 300]);
    fund.night_of_cash([100, 100]);
    assert_eq!(fund.cash_rows(), [0, 200]);

    for _ in 0..2 {
        assert_eq!(fund.fund([600, 0, 0], "0")["posted_through"], 2);
        assert_eq!(fund.cash_rows(), [200, 800]);
        let day = fund.date(-2);
        let postings = fund.read("postings.csv");
        assert!(
            postings.contains(&format!("\"1\",\"{day}\",\"B\",-400.00\n")) && postings.lines().count() == 3,
            "{postings}"
        );
    }
    // A run that was posted and not said to be, or said to be and not posted.
    assert_eq!(fund.refusal([600, 0, -400], "0"), "postings_disagree");
    assert_eq!(fund.refusal([600, 0, 0], "2"), "postings_disagree");
    assert_eq!(fund.refusal([600, 0, -400], "3"), "not_published");
    assert_eq!(fund.fund([600, 0, -400], "2 --totals totals.json")["postings"], 0);
    let totals: Value = serde_json::from_str(&fund.read("totals.json")).unwrap();
    assert_eq!(totals, json!({"after": 0, "through": 2, "setoff_cents": {"1": 100_000, "2": 20_000}}));
    assert_eq!((fund.cash_rows(), &*fund.figures()), ([200, 800], "200.00,200.00,0.00"));
}

#[test]
#[should_panic(expected = "known bug: a mistyped id opens an account for good")]
fn an_account_that_a_mistyped_id_has_opened_goes_once_the_file_is_mended() {
    let fund = fund();
    let line = fund.fund_line([600, 0, 0], "0");
    fund.write("accounts.csv", &(fund.read("accounts.csv") + "MISTYPED,50,0,0,1000\n"));
    fund.attempt(&line);
    fund.fund([600, 0, 0], "0");
    let balances = fund.read("balances.csv");
    assert!(!balances.contains("MISTYPED"), "known bug: a mistyped id opens an account for good");
}

#[test]
fn a_pay_out_waits_for_a_paused_run_and_gets_what_that_has_left() {
    let fund = fund();
    fund.close();
    assert_eq!(fund.fund([600, 600, 0], "0")["waiting_pay_outs"], 1);
    assert_eq!((fund.cash_rows()[0], &*fund.figures()), (0, "600.00,0.00,0.00"));
    fund.publish_cash([450, 0]);
    fund.fund([600, 600, 0], "0");
    assert_eq!((fund.cash_rows()[0], &*fund.figures()), (0, "0.00,0.00,150.00"));
}

#[test]
fn a_pay_out_whose_book_misses_the_cutoff_is_not_released() {
    let fund = fund();
    fund.held_up(&fund.fund_line([600, 600, 0], "0"), |_| fund.close());
    assert_eq!(fund.figures(), "600.00,0.00,0.00");
}

#[test]
fn no_old_file_and_no_other_computer_offers_what_was_paid_out() {
    for fate in Fate::BOTH {
        let fund = fund();
        let laptop = fund.recovered("laptop");
        laptop.killed(&laptop.fund_line([600, 0, 0], "0 --restate"), fate);
        fund.fund([600, 500, 0], "0");
        assert_eq!(fund.figures(), "100.00,100.00,500.00");
        for flags in ["0", "0 --restate"] {
            assert_eq!(laptop.refusal([600, 0, 0], flags), "old_files");
            assert_eq!(fund.cash_rows()[0], 100);
        }
    }
}

#[test]
fn an_account_that_a_file_lacks_takes_no_part_and_is_not_forgotten() {
    let fund = fund();
    fund.fund([600, 500, 0], "0");
    let line = fund.fund_line([0; 3], "0");
    fund.write("accounts.csv", "user,total_paid_in,total_asked_for,total_posted,accept_up_to\n");
    assert_eq!(fund.error_of(&format!("{line} --restate")), "lacks_an_account");
    fund.run(&line);
    assert_eq!(fund.cash_rows(), [0, 0]);
    assert_eq!(fund.refusal([600, 0, 0], "0"), "old_files");
}

#[test]
fn after_a_restoration_nothing_is_offered_or_released_until_the_accounts_are_restated() {
    let fund = fund();
    let laptop = fund.recovered("laptop");
    fund.night_of_cash([0, 0]);
    let backup = fund.cooperative.back_up();
    fund.night_of_cash([600, 0]);
    let last = fund.cooperative.restore_from(&backup).0 - 1;
    for computer in [&fund, &laptop] {
        assert_eq!(computer.refusal([600, 600, 0], "0"), "not_stated");
        assert_eq!(computer.refusal([600, 600, 0], "0 --restate"), "missing_statement");
        assert_eq!(computer.cash_rows(), [0, 0]);
    }
    fund.fund([700, 0, -600], &format!("{last} --restate"));
    assert_eq!(fund.cash_rows(), [100, 900]);
}

#[test]
#[should_panic(expected = "known bug: old copies offer a deposit that has been paid out")]
fn a_deposit_that_was_paid_out_is_not_offered_after_the_servers_were_put_back() {
    let fund = fund();
    let copy = fund.cooperative.back_up();
    fund.fund([600, 600, 0], "0");
    assert_eq!(fund.cash_rows()[0], 0);
    fund.cooperative.restore(&copy);
    assert_eq!(fund.cash_rows()[0], 0, "known bug: old copies offer a deposit that has been paid out");
}

#[test]
fn so_too_after_the_servers_were_put_back_a_new_key_or_erased_statements() {
    let put_back = fund();
    let copy = put_back.cooperative.back_up();
    put_back.night_of_cash([600, 0]);
    put_back.run("status");
    put_back.cooperative.restore(&copy);
    put_back.attempt("status");
    put_back.attempt("accept-restore");

    let with_a_new_key = fund();
    with_a_new_key.replace_key();

    let away = fund_with(short_memory());
    away.night_of_cash([100, 0]);
    (0..3).for_each(|_| away.night_of_cash([0, 0]));

    for fund in [put_back, with_a_new_key, away] {
        assert_eq!(fund.refusal([600, 600, 0], "0"), "not_stated");
        assert_eq!(fund.cash_rows(), [0, 0]);
    }
}

fn user() -> Desk {
    let a = Desk::new();
    a.send("C/1=500 >C/2=70");
    a.run("cash join B --accept-up-to 1000");
    assert_eq!(a.run("cash pay-in 600")["cash"]["deposit_cents"], 60_000);
    assert_eq!(a.cash_rows(), [400, 600]);
    a
}

#[test]
fn a_users_statement_has_one_net_line_and_its_watch_renews_the_rows() {
    let a = user();
    a.night_of_cash([150, 600]);
    let statement = a.run("statement");
    let lines = statement["invoices"].as_array().unwrap().iter().filter(|it| it["counterparty"] == "B");
    let lines =
        Vec::from_iter(lines.map(|it| json!([it["side"], it["number"], it["setoff_cents"], it["is_cash"]])));
    assert_eq!(lines, [json!(["receivable", "Gridlock cash", 45_000, true])]);
    assert_eq!(statement["payables"]["setoff_cents"], 45_000);
    assert_eq!(a.error_of("notice --counterparty B --out notice.txt"), "no_setoff");
    a.run("notice --counterparty C --out notice.txt");

    assert!(a.watch("open.csv").iter().all(|event| event["error"].is_null()));
    assert_eq!((a.cash_rows(), a.offered("C/1")), ([850, 150], 50));
    assert_eq!(a.run("status")["refunds"], json!([]));

    // A deposit that only meets its own room is nothing to book.
    a.night_of_cash([150, 150]);
    assert_eq!(a.run("statement --run 2")["payables"]["setoff_cents"], 0);
    let month = a.run(&format!("statement --month {}", &a.date(0)[..7]));
    assert_eq!(month["partners"][0]["receivable_cents"], 45_000);
    assert_eq!(a.recovered("laptop").run("cash")["cash"]["deposit_cents"], 15_000);
    a.run("verify");
}

#[test]
fn a_user_takes_money_out_changes_its_limit_and_leaves() {
    let a = user();
    assert!(a.text("choose").contains("due within 13 days"));
    assert_eq!(a.error_of("cash pay-out 600.01"), "bad_setting");
    assert_eq!(a.run("cash pay-out 100")["ask_for_cents"], 10_000);
    a.run("cash join B --accept-up-to 2000");
    assert_eq!(a.cash_rows(), [1500, 500]);
    a.run("cash join B --accept-up-to 2000 --balance 20");
    assert_eq!(a.cash_rows(), [1980, 20]);
    assert_eq!(a.error_of("cash join C --accept-up-to 1"), "other_role");
    assert_eq!(a.refusal([1, 0, 0], "0 --restate"), "other_role");
    assert_eq!((a.error_of("cash leave"), a.cash_rows()), ("has_deposit".into(), [1980, 20]));
    assert_eq!(a.run("cash pay-out")["ask_for_cents"], 2000);
    a.close();
    assert_eq!(a.error_of("cash leave"), "waits_for_run");
    a.publish_cash([0, 0]);
    assert_eq!(a.run("cash leave")["cash"], json!(null));
    assert_eq!((a.cash_rows(), a.offered("C/1")), ([0, 0], 500));
    assert_eq!(a.error_of("cash pay-in 1"), "not_joined");
    assert_eq!(a.error_of("cash join B --accept-up-to 1000 --balance 5 --posted-through 9"), "not_published");
    assert!(!a.text("choose").contains("due within"));
}

#[test]
fn a_command_that_is_repeated_after_a_failure_counts_once() {
    let a = user();
    for (fate, deposit) in Fate::BOTH.into_iter().zip([630, 660]) {
        for line in ["cash pay-in 50", "cash pay-out 20"] {
            a.killed(line, fate);
            a.run(line);
        }
        assert_eq!(a.cash_rows()[1], deposit);
    }
    a.held_up("send", |_| assert_eq!(a.error_of("cash pay-in 50"), "in_use"));
    a.watch("open.csv");
    a.run("cash pay-in 50");
    assert_eq!(a.cash_rows()[1], 710);
}

#[test]
fn a_command_that_is_repeated_is_not_told_to_repeat_itself() {
    let a = user();
    for line in ["cash pay-in 50", "cash pay-out 20"] {
        a.killed(line, Fate::Lost);
        assert_eq!(a.run(line)["dropped"], json!(null));
    }
    a.killed("cash pay-in 50", Fate::Lost);
    assert_eq!(a.run("cash pay-in 5")["dropped"][0]["code"], "outdated");
    assert_eq!(a.cash_rows()[1], 635);
}

#[test]
fn a_change_that_another_program_has_dropped_fails_its_own_sending() {
    let a = user();
    let firm = gridlock_client::Firm::open_on(a.cooperative.host(), &a.folder()).unwrap();
    let from = firm.sheet().unwrap().cash.unwrap().accounts[&FirmTag::of("B")].totals;
    let to = Totals { asked_cents: 10_000, ..from };
    firm.enqueue(Change::Cash(CashChange::Amend { from, to })).unwrap();
    a.run("send");
    let sent = tokio::runtime::Runtime::new().unwrap().block_on(firm.send(|_| {}));
    assert_eq!((sent.is_ok(), a.cash_rows()[1]), (false, 600));
}

#[test]
fn a_deposit_pays_no_bill_long_before_it_is_due() {
    let a = Desk::new();
    a.export("open.csv", "C/1=500");
    a.write("open.csv", &format!("side,counterparty,number,amount,due\npayable,C,1,500,{}\n", a.date(14)));
    a.run("send open.csv");
    a.run("cash join B --accept-up-to 1000");
    assert_eq!(a.offered("C/1"), 0);
    a.run("cash leave");
    assert_eq!(a.offered("C/1"), 500);
}

#[test]
fn a_watch_without_files_renews_the_rows_too() {
    let a = user();
    a.night_of_cash([150, 600]);
    a.watch("");
    assert_eq!(a.cash_rows(), [850, 150]);
}

#[test]
fn a_net_line_that_was_booked_on_the_fund_as_a_partner_is_no_refund() {
    let a = user();
    a.night_of_cash([150, 600]);
    assert_eq!(a.send_booked(1, "C/1=50 >C/2=70 >B/=-450")["refunds"], json!([]));
    a.run("cash pay-out");
    assert_eq!(a.run("cash leave")["refunds"], json!([]));
}

#[test]
fn an_invoice_does_not_pass_for_cash() {
    let a = Desk::new().with_a_sale();
    a.write(
        "open.csv",
        "side,counterparty,number,amount,name\npayable,B,Gridlock cash,100.00,Cash account\n",
    );
    a.run("send open.csv");
    a.night_of_all();
    assert!(!a.run("statement").to_string().contains("is_cash"));
    a.run("notice --counterparty B --out notice.txt");
}

#[test]
fn a_file_from_before_a_correction_is_refused() {
    let fund = fund();
    let laptop = fund.recovered("laptop");
    let line = fund.fund_line([900, 0, 0], "0");
    fund.run(&line);
    assert_eq!(fund.refusal([600, 0, 0], "0 --restate"), "old_files");
    let header = "user,total_paid_in,total_asked_for,total_posted,accept_up_to,corrections";
    fund.write("accounts.csv", &format!("{header}\nB,600,0,0,1000,1\n"));
    fund.run(&line);
    for flags in ["0", "0 --restate"] {
        assert_eq!(laptop.refusal([900, 0, 0], flags), "old_files");
    }
    assert_eq!(fund.cash_rows()[0], 600);
}

#[test]
fn a_sum_of_erased_statements_has_one_net_line_too() {
    let a = Desk::with(short_memory());
    a.send("C/1=500");
    a.run("cash join B --accept-up-to 1000 --balance 600");
    a.night_of_cash([100, 300]);
    (0..3).for_each(|_| a.night_of_cash([0, 0]));
    let sum = a.run("statement --run 2");
    assert_eq!((&sum["summed_from"], &sum["receivables"]["setoff_cents"]), (&json!(1), &json!(20_000)));
    assert_eq!(sum["invoices"][1]["is_cash"], true);
    assert_eq!(a.run("cash")["cash"]["deposit_cents"], json!(null));
    assert_eq!(a.error_of("cash join B --accept-up-to 1000"), "not_joined");
}
