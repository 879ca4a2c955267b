//! An honest history, written by hand, and a violation of each promise planted in it.
//!
//! Three firms owe each other 100, 80 and 120 in a circle, and firm 1 lists a debt that firm 0 does not.
//! Run 1 sets off 80. Then firms 1 and 2 send stale books with a new invoice, and run 2, which an outage
//! holds up, sets off 20.

use gridlock_book::Day;
use gridlock_protocol::{Digest, Health, Limits, Refusal, RunId, RunStatus, ScheduleMode, ServerId, Status};

use super::{Promise, check};
use crate::history::{
    Answer, Asked, Book, Choice, Event, Firm, Invoice, Item, Proved, Run, Setting, Statement, What,
};

const INVOICES: [(Firm, Firm, u64); 5] = [(0, 1, 100), (1, 2, 80), (2, 0, 120), (1, 0, 30), (1, 2, 50)];
const CLOSE_MS: [u64; 2] = [1_000, 10_000];
const OUTAGE_MS: (u64, u64) = (11_000, 30_000);
const FETCH_MS: [u64; 2] = [2_000, 31_000];
const DAY: Day = Day(20_000);
const CALM_MS: u64 = 40_000;

struct History(Vec<Event>);

impl History {
    fn honest() -> Self {
        let mut history = Self(Vec::new());
        let firms = ["A", "B", "C"].map(String::from).into();
        let setting = Setting {
            firms,
            alone: true,
            audited: true,
            gives_reasons: true,
            limits: Limits::default(),
            liars: vec![],
        };
        history.at(0, What::Began(setting));
        history.save(100, 0, 1, 1, &[0, 2]);
        history.save(100, 1, 1, 1, &[0, 1, 3]);
        history.save(100, 2, 1, 1, &[1, 2]);
        history.publish(1, 0, 1, &[(100, 80), (120, 80)]);
        history.publish(1, 1, 1, &[(100, 80), (80, 80), (30, 0)]);
        history.publish(1, 2, 1, &[(80, 80), (120, 80)]);
        history.save(3_000, 1, 2, 2, &[0, 1, 3, 4]);
        history.save(3_000, 2, 2, 2, &[1, 2, 4]);
        history.publish(2, 0, 1, &[(20, 20), (40, 20)]);
        history.publish(2, 1, 2, &[(20, 20), (0, 0), (30, 0), (50, 20)]);
        history.publish(2, 2, 2, &[(0, 0), (40, 20), (50, 20)]);
        for (run, total_cents) in [(1, 240), (2, 60)] {
            history.at(CLOSE_MS[run as usize - 1], What::Closed { run, mode: ScheduleMode::Fixed });
            history.at(CALM_MS, What::Audited { run, total_cents, upper_bound_cents: total_cents });
        }
        let without = ServerId::ALL[4..].into();
        history.0.push(Event { from_ms: OUTAGE_MS.0, to_ms: OUTAGE_MS.1, what: What::Outage { without } });
        history.status(25_000, Health::Paused("only four servers can be reached".into()), 1);
        history.at(OUTAGE_MS.0, What::Crashes { run: 2, count: 1 });
        history.at(FETCH_MS[1], What::Members { firm: 0, listed: 3, missing: 0 });
        history.notice(Ok([80, 20, 20]));
        history.at(CALM_MS, What::Calm);
        history
    }

    fn at(&mut self, ms: u64, what: What) {
        self.0.push(Event { from_ms: ms, to_ms: ms + 10, what });
    }

    fn answer(&mut self, ms: u64, server: usize, asker: Option<Firm>, asked: Asked, answer: Answer) {
        self.at(ms, What::Answered { server: ServerId::ALL[server - 1], asker, asked, answer });
    }

    fn refuse(&mut self, ms: u64, firm: Firm, asked: Asked, refusal: Refusal) {
        self.answer(ms, 1, Some(firm), asked, Answer::Refused(refusal));
    }

    fn status(&mut self, ms: u64, health: Health, segments_redone: u64) {
        let run = Some(RunStatus { segments_redone, ..RunStatus::new(RunId(2)) });
        let status = Status { health, run, published: Some(RunId(1)), ..Status::default() };
        self.answer(ms, 1, None, Asked::Status, Answer::Status(status.into()));
    }

    fn save(&mut self, ms: u64, firm: Firm, sequence: u64, run: Run, invoices: &[usize]) {
        let item = |&number: &usize| {
            let (debtor, creditor, cents) = INVOICES[number];
            Item {
                invoice: Invoice { debtor, creditor, number: number as u32 },
                face_cents: cents,
                cents,
                choice: None,
            }
        };
        let items = invoices.iter().map(item).collect();
        self.at(ms, What::Wrote(Book { firm, sequence, accounts_for: 0, items, padded_to: None }));
        for server in 1..=5 {
            self.answer(ms + 20, server, Some(firm), Asked::Save { firm, sequence }, Answer::Receipt { run });
        }
        self.at(ms + 40, What::Saved { firm, sequence, run });
    }

    /// Servers 1 and 2 each hand out this statement.
    fn publish(&mut self, run: Run, firm: Firm, sequence: u64, lines: &[(u64, u64)]) {
        let (ms, publication) = (FETCH_MS[run as usize - 1], Digest::of("a publication", &run));
        let (lines, certified, dirty_padding) = (lines.into(), None, false);
        let statement = Statement {
            publication,
            run,
            day: DAY,
            firms: 3,
            seed: Digest([0; 32]),
            certified,
            firm,
            sequence,
            lines,
            told: vec![],
            dirty_padding,
        };
        for server in [1, 2] {
            self.answer(
                ms,
                server,
                Some(firm),
                Asked::Statement { firm, run },
                Answer::Statement(statement.clone()),
            );
        }
        self.at(ms, What::Fetched { firm, run, had_book: true });
    }

    /// Every copy of the statements of a run.
    fn statements(&mut self, run: Run) -> impl Iterator<Item = &mut Statement> {
        self.0.iter_mut().filter_map(move |event| match &mut event.what {
            What::Answered { answer: Answer::Statement(statement), .. } if statement.run == run => {
                Some(statement)
            }
            _ => None,
        })
    }

    fn rewrite(&mut self, run: Run, firm: Firm, lines: &[(u64, u64)]) {
        self.statements(run)
            .filter(|statement| statement.firm == firm)
            .for_each(|statement| statement.lines = lines.into());
    }

    /// One more answer with firm 0's statement of a run, altered.
    fn hand_out(&mut self, ms: u64, run: Run, asker: Option<Firm>, firm: Firm, alter: fn(&mut Statement)) {
        let mut statement = self.statements(run).next().unwrap().clone();
        alter(&mut statement);
        self.answer(ms, 3, asker, Asked::Statement { firm, run }, Answer::Statement(statement));
    }

    /// Firm 0's notice to firm 1 of run 2.
    fn notice(&mut self, cents: Result<[u64; 3], String>) {
        let invoice = Invoice { debtor: 0, creditor: 1, number: 0 };
        let proved = cents.map(|cents| Proved { day: DAY, lines: vec![(invoice, cents)] });
        self.at(FETCH_MS[1], What::Noticed { firm: 0, run: 2, to: 1, proved });
    }

    /// What a firm has chosen for an invoice, in all its books.
    fn choose(&mut self, firm: Firm, number: u32, due: Day, last_day: Day, consents: bool) {
        for event in &mut self.0 {
            let What::Wrote(book) = &mut event.what else { continue };
            for item in
                book.items.iter_mut().filter(|item| (book.firm, item.invoice.number) == (firm, number))
            {
                item.choice = Some(Choice { due, last_day, consents });
            }
        }
    }

    fn setting(&mut self) -> &mut Setting {
        let What::Began(setting) = &mut self.0[0].what else { unreachable!() };
        setting
    }
}

#[track_caller]
fn catches(promise: Promise, plant: impl FnOnce(&mut History)) {
    let mut history = History::honest();
    plant(&mut history);
    history.0.sort_by_key(|event| event.to_ms);
    let verdict = check(&history.0).unwrap();
    assert!(
        verdict.violations.iter().any(|found| found.promise == promise),
        "{promise:?} is missing: {verdict}"
    );
}

#[test]
fn the_honest_history_passes_also_after_a_trip_through_its_file() {
    let line = |event| serde_json::from_str(&serde_json::to_string(event).unwrap()).unwrap();
    let verdict = check(&History::honest().0.iter().map(line).collect::<Vec<Event>>()).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}");
    assert_eq!((verdict.runs, verdict.saved, verdict.cleared_cents, verdict.optimum_cents), (2, 5, 300, 300));
}

#[test]
fn saved_with_four_receipts_or_with_one_server_twice() {
    catches(Promise::FiveReceipts, |history| drop(history.0.remove(2)));
    catches(Promise::FiveReceipts, |history| history.0[2] = history.0[3].clone());
}

#[test]
fn a_saved_book_that_is_passed_over_forgotten_or_gone() {
    catches(Promise::NeverLost, |history| history.save(4_000, 0, 2, 2, &[0, 2]));
    catches(Promise::NeverLost, |history| {
        let is_firm_0s = |event: &Event| {
            matches!(event.what, What::Answered { asked: Asked::Statement { firm: 0, run: 2 }, .. })
        };
        history.0.retain(|event| !is_firm_0s(event));
    });
    catches(Promise::NeverLost, |history| history.at(5_000, What::Account { firm: 1, sequence: 1 }));
    catches(Promise::NeverLost, |history| {
        history.answer(
            CALM_MS + 100,
            7,
            Some(1),
            Asked::Account { firm: 1 },
            Answer::Account { sequence: 1 },
        );
    });
    catches(Promise::NeverLost, |history| {
        history.refuse(CALM_MS + 100, 1, Asked::Book { firm: 1, sequence: 2 }, Refusal::NotKept);
    });
}

#[test]
fn receipts_for_the_wrong_run_and_books_that_are_late_or_expired() {
    catches(Promise::RightBook, |history| {
        history.answer(200, 6, Some(0), Asked::Save { firm: 0, sequence: 1 }, Answer::Receipt { run: 2 });
    });
    catches(Promise::RightBook, |history| history.save(4_000, 0, 2, 3, &[0, 2]));
    catches(Promise::RightBook, |history| {
        history.save(10_500, 0, 2, 3, &[0, 2]);
        history
            .statements(2)
            .filter(|statement| statement.firm == 0)
            .for_each(|statement| statement.sequence = 2);
    });
    catches(Promise::RightBook, |history| history.setting().limits.book_expiry_runs = 1);
}

#[test]
fn a_setoff_on_an_invoice_that_one_side_never_confirmed() {
    catches(Promise::BothSides, |history| history.rewrite(1, 1, &[(100, 80), (80, 50), (30, 30)]));
}

#[test]
fn a_setoff_after_a_last_day() {
    catches(Promise::LastDay, |history| history.choose(1, 0, Day::LAST, Day(DAY.0 - 1), false));
    let mut history = History::honest();
    history.choose(1, 0, Day::LAST, DAY, false);
    assert!(check(&history.0).unwrap().violations.is_empty());
}

#[test]
fn a_setoff_that_passes_over_an_older_invoice() {
    let plant = |history: &mut History, setoffs: [u64; 2]| {
        history.rewrite(2, 1, &[(20, 20), (10, setoffs[0]), (30, 0), (50, setoffs[1])]);
        history.rewrite(2, 2, &[(10, setoffs[0]), (40, 20), (50, setoffs[1])]);
    };
    catches(Promise::OverdueFirst, |history| plant(history, [9, 11]));
    catches(Promise::OverdueFirst, |history| {
        plant(history, [10, 10]);
        history.choose(2, 4, DAY, Day::LAST, false);
    });
}

#[test]
fn a_reason_that_is_missing_false_or_not_allowed() {
    let plant = |history: &mut History, consents, told: &[(usize, bool)]| {
        history.choose(1, 0, Day::LAST, Day::LAST, consents);
        for run in [1, 2] {
            history.statements(run).filter(|it| it.firm == 0).for_each(|it| it.told = told.into());
        }
    };
    catches(Promise::TrueReason, |history| plant(history, true, &[]));
    catches(Promise::TrueReason, |history| plant(history, true, &[(0, false)]));
    catches(Promise::TrueReason, |history| plant(history, false, &[(0, true)]));
    catches(Promise::TrueReason, |history| {
        plant(history, true, &[(0, true)]);
        assert!(check(&history.0).unwrap().violations.is_empty());
        history.setting().gives_reasons = false;
    });
}

#[test]
fn a_notice_that_is_false_fails_or_is_refused() {
    catches(Promise::TrueNotice, |history| history.notice(Ok([80, 20, 19])));
    catches(Promise::TrueNotice, |history| history.notice(Err("a signature does not verify".into())));
    for refusal in [Refusal::NotPublished, Refusal::NotInRun, Refusal::NotKept] {
        catches(Promise::TrueNotice, |history| {
            history.refuse(CALM_MS + 100, 0, Asked::Attestation { firm: 0, run: 2 }, refusal);
        });
    }
}

#[test]
fn a_list_of_members_with_one_too_few_or_too_many() {
    for (listed, missing) in [(3, 1), (4, 0)] {
        catches(Promise::TrueMembers, |history| history.at(500, What::Members { firm: 0, listed, missing }));
    }
}

#[test]
fn a_member_that_should_be_hidden() {
    catches(Promise::TrueMembers, |history| history.at(500, What::HiddenMembers { firm: 0, listed: 1 }));
}

#[test]
fn a_setoff_larger_than_its_invoice() {
    catches(Promise::WithinInvoice, |history| {
        history.rewrite(1, 0, &[(100, 81), (120, 81)]);
        history.rewrite(1, 1, &[(100, 81), (80, 81), (30, 0)]);
        history.rewrite(1, 2, &[(80, 81), (120, 81)]);
    });
}

#[test]
fn a_position_that_moves_by_a_cent() {
    catches(Promise::Balanced, |history| {
        history.rewrite(1, 0, &[(100, 81), (120, 80)]);
        history.rewrite(1, 1, &[(100, 81), (80, 80), (30, 0)]);
    });
}

#[test]
fn a_second_result_of_one_run() {
    let other_attempt = |statement: &mut Statement| statement.publication = Digest([9; 32]);
    catches(Promise::OneResult, |history| history.hand_out(CALM_MS, 1, Some(0), 0, other_attempt));
    catches(Promise::OneResult, |history| history.hand_out(CALM_MS, 1, Some(0), 0, |it| it.lines[0].1 = 0));
    catches(Promise::OneResult, |history| {
        history.statements(1).filter(|statement| statement.firm == 2).for_each(other_attempt);
    });
}

#[test]
fn a_valid_result_that_is_a_cent_short() {
    for promise in [Promise::Largest, Promise::SameAsRehearsal] {
        catches(promise, |history| {
            let lines = history.statements(2).flat_map(|statement| &mut statement.lines);
            lines.for_each(|(_, setoff)| *setoff = setoff.saturating_sub(1));
        });
    }
}

#[test]
fn two_firms_left_owing_each_other() {
    catches(Promise::Floor, |history| {
        let What::Wrote(book) = &mut history.0[1].what else { unreachable!() };
        let invoice = Invoice { debtor: 1, creditor: 0, number: 3 };
        book.items.push(Item { invoice, face_cents: 30, cents: 30, choice: None });
        history.rewrite(1, 0, &[(100, 80), (120, 80), (30, 0)]);
        history.rewrite(2, 0, &[(20, 20), (40, 20), (30, 0)]);
    });
}

#[test]
fn stale_books_taken_at_face_value() {
    catches(Promise::NoCentTwice, |history| {
        history.rewrite(2, 1, &[(20, 20), (80, 20), (30, 0), (50, 0)]);
        history.rewrite(2, 2, &[(80, 20), (40, 20), (50, 0)]);
    });
}

#[test]
fn a_false_total_or_bound() {
    for (total_cents, upper_bound_cents) in [(241, 241), (240, 239)] {
        catches(Promise::TrueAudit, |history| {
            history.at(CALM_MS, What::Audited { run: 1, total_cents, upper_bound_cents })
        });
    }
}

#[test]
fn a_result_that_comes_early_or_only_to_some() {
    catches(Promise::Atomic, |history| history.hand_out(500, 1, Some(0), 0, |_| {}));
    for refusal in [Refusal::NotPublished, Refusal::NotInRun, Refusal::NotKept] {
        catches(Promise::Atomic, |history| {
            history.refuse(2_500, 2, Asked::Statement { firm: 2, run: 1 }, refusal)
        });
    }
    catches(Promise::Atomic, |history| history.statements(1).for_each(|statement| statement.firms = 4));
}

#[test]
fn a_receipt_or_a_result_in_an_outage() {
    catches(Promise::PausesWithoutFive, |history| history.save(15_000, 0, 2, 3, &[0, 2]));
    catches(Promise::PausesWithoutFive, |history| history.hand_out(26_000, 2, Some(0), 0, |_| {}));
}

#[test]
fn a_status_that_hides_an_outage() {
    catches(Promise::SaysWhy, |history| history.status(26_000, Health::Serving, 1));
}

#[test]
fn a_run_that_never_resumes_or_a_history_that_breaks_off() {
    catches(Promise::GoesOn, |history| history.at(CALM_MS, What::Stuck("publishing run 3".into())));
    catches(Promise::GoesOn, |history| drop(history.0.pop()));
}

#[test]
fn two_segments_lost_to_one_crash() {
    catches(Promise::OneSegmentACrash, |history| history.status(30_500, Health::Serving, 2));
    catches(Promise::OneSegmentACrash, |history| {
        history.status(30_500, Health::Serving, 2);
        history.at(30_600, What::Crashes { run: 2, count: 2 });
    });
}

#[test]
fn a_run_that_closes_before_its_time() {
    catches(Promise::OnTime, |history| {
        let status = Status { open_run: Some(RunId(2)), ..Status::default() };
        history.answer(CLOSE_MS[0] - 100, 1, None, Asked::Status, Answer::Status(status.into()));
    });
}

#[test]
fn a_slice_or_a_book_in_the_wrong_hands() {
    for (asker, firm) in [(Some(1), 0), (None, 0), (Some(1), 1)] {
        catches(Promise::OwnSliceOnly, |history| history.hand_out(CALM_MS, 1, asker, firm, |_| {}));
    }
    catches(Promise::OwnSliceOnly, |history| history.statements(1).for_each(|it| it.dirty_padding = true));
    for asked in [
        Asked::Book { firm: 0, sequence: 1 },
        Asked::Attestation { firm: 0, run: 1 },
        Asked::Audit { run: 1 },
    ] {
        catches(Promise::OwnSliceOnly, |history| history.answer(CALM_MS, 1, Some(1), asked, Answer::Granted));
    }
}

#[test]
fn a_bad_answer_counts_against_an_honest_server_but_not_against_a_liar() {
    let forge = |history: &mut History| {
        let answer = Answer::Invalid("a signature does not verify".into());
        history.answer(CALM_MS, 7, Some(0), Asked::Statement { firm: 0, run: 1 }, answer);
    };
    catches(Promise::HonestAnswers, forge);
    let mut history = History::honest();
    forge(&mut history);
    history.setting().liars = vec![ServerId::ALL[6]];
    assert!(check(&history.0).unwrap().violations.is_empty());
}
