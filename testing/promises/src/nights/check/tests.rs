//! The checker accepts a true history, and names the promise that each doctored one breaks.

use jiff::SignedDuration;

use super::*;

const LARGE: Invoice = Invoice { debtor: 0, creditor: 1, number: 1 };
const SMALL: Invoice = Invoice { debtor: 1, creditor: 0, number: 2 };
const LATER: Invoice = Invoice { debtor: 1, creditor: 0, number: 3 };

fn first_cutoff() -> Timestamp {
    "2030-01-01T18:00Z".parse().unwrap()
}

fn at(run: u32, hours_after_cutoff: i64, what: What) -> Event {
    Event { at: cutoff(first_cutoff(), run) + SignedDuration::from_hours(hours_after_cutoff), what }
}

fn statement(run: u32, lines: &[(Invoice, i64, i64)]) -> Statement {
    let line = |&(invoice, open_cents, setoff_cents): &(Invoice, i64, i64)| Line {
        invoice,
        open_cents,
        setoff_cents,
        remainder_cents: open_cents - setoff_cents,
    };
    let date = cutoff(first_cutoff(), run).to_zoned(TimeZone::UTC).date();
    Statement { run, summed_from: None, date, lines: lines.iter().map(line).collect() }
}

/// Both firms send what the lines call outstanding, get those lines as their statement, and book it.
fn night(run: u32, issued: &[(Invoice, i64)], lines: &[(Invoice, i64, i64)]) -> Vec<Event> {
    let issue = |&(invoice, cents)| at(run, -9, What::Traded { invoice, change: Change::Issued, cents });
    let mut events: Vec<_> = issued.iter().map(issue).collect();
    for firm in 0..2 {
        let rows = lines.iter().map(|&(invoice, outstanding, _)| (invoice, outstanding)).collect();
        let servers = vec![1, 2, 3, 4, 5];
        events.push(at(run, -9, What::Exported { firm, booked_through: run - 1, rows }));
        events.push(at(
            run,
            -9,
            What::Saved {
                firm,
                said_booked_through: run - 1,
                as_stated: false,
                run,
                servers,
                held_back: Vec::new(),
            },
        ));
    }
    let next_cutoff = Some(cutoff(first_cutoff(), run));
    events.push(at(run, -1, What::Calendar { server: 1, open_run: run, next_cutoff }));
    events.push(at(run, 1, What::Outage { published: run - 1 }));
    events.extend([0, 1].map(|firm| at(run, 1, What::Observed { firm, statement: statement(run, lines) })));
    events.push(at(run, 1, What::Published { run }));
    for firm in 0..2 {
        let payments = lines.iter().map(|&(invoice, _, setoff)| (invoice, setoff)).collect();
        events.push(at(run, 15, What::Read { firm, statement: statement(run, lines) }));
        events.push(at(run, 15, What::Booked { firm, through: run, payments }));
    }
    events
}

fn history(first_night: &[(Invoice, i64, i64)], second_night: &[(Invoice, i64, i64)]) -> Vec<Event> {
    let founded =
        at(1, -10, What::Founded { first_cutoff: first_cutoff(), expiry_runs: 3, retention_runs: 35 });
    let first = night(1, &[(LARGE, 1000), (SMALL, 600)], first_night);
    [vec![founded], first, night(2, &[(LATER, 1000)], second_night)].concat()
}

const FIRST: [(Invoice, i64, i64); 2] = [(LARGE, 1000, 600), (SMALL, 600, 600)];
const SECOND: [(Invoice, i64, i64); 2] = [(LARGE, 400, 400), (LATER, 1000, 400)];

fn broken(events: &[Event]) -> Vec<Promise> {
    let mut promises: Vec<_> = check(events).unwrap().violations.iter().map(|it| it.promise).collect();
    promises.dedup();
    promises
}

/// The promises that the true history breaks once `doctor` has been through its events.
fn doctored(doctor: impl Fn(&mut Event)) -> Vec<Promise> {
    let mut events = history(&FIRST, &SECOND);
    events.iter_mut().for_each(doctor);
    broken(&events)
}

/// The same for a change to firm 0's second statement, whenever it is read.
fn with_lines(doctor: impl Fn(&mut Vec<Line>)) -> Vec<Promise> {
    doctored(|event| match &mut event.what {
        What::Observed { firm: 0, statement } | What::Read { firm: 0, statement } if statement.run == 2 => {
            doctor(&mut statement.lines);
        }
        _ => {}
    })
}

#[test]
fn a_true_history_passes() {
    let verdict = check(&history(&FIRST, &SECOND)).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}");
    assert_eq!((verdict.runs, verdict.cleared_cents), (2, 2000));
}

#[test]
fn an_invoice_of_1000_is_set_off_by_1600() {
    let events = history(&FIRST, &[(LARGE, 1000, 1000), (LATER, 1000, 1000)]);
    assert_eq!(broken(&events), [Promise::NoCentTwice, Promise::TrueStatement]);
}

#[test]
fn a_setoff_after_the_days_for_which_a_book_was_to_stand() {
    for (stands_days, is_broken) in [(0, true), (1, false)] {
        let mut events = history(&FIRST, &SECOND);
        events.insert(1, at(1, -10, What::Chose { firm: 0, stands_days }));
        // The second book is written and sent on the evening before its run.
        for event in events.iter_mut().filter(|event| {
            matches!(event.what, What::Saved { run: 2, .. } | What::Exported { booked_through: 1, .. })
        }) {
            event.at = cutoff(first_cutoff(), 1) + SignedDuration::from_hours(2);
        }
        assert_eq!(broken(&events).contains(&Promise::LastDay), is_broken);
    }
}

#[test]
fn a_notice_that_differs_from_the_other_firms_statement() {
    let with = |date_of, cents| {
        let (date, setoffs) = (statement(date_of, &[]).date, [(1, 400), (3, cents)].into());
        let notice = at(2, 15, What::Noticed { firm: 0, to: 1, run: 2, date, setoffs });
        broken(&[history(&FIRST, &SECOND), vec![notice]].concat())
    };
    assert_eq!([with(2, 400), with(1, 400), with(2, 401)].concat(), [Promise::TrueNotice; 2]);
}

#[test]
fn a_setoff_is_taken_off_twice() {
    assert_eq!(broken(&history(&FIRST, &[(LARGE, 0, 0), (LATER, 1000, 0)])), [Promise::TrueStatement]);
}

#[test]
fn an_invoice_is_held_back_without_a_word_or_without_a_ground() {
    for (is_told, said, promises) in
        [(false, 0, &[Promise::TrueStatement][..]), (true, 1, &[Promise::NeverBlocked]), (true, 0, &[])]
    {
        let mut events = history(&FIRST, &[(LARGE, 0, 0), (LATER, 1000, 0)]);
        for event in &mut events {
            if let What::Saved { run: 2, said_booked_through, held_back, .. } = &mut event.what {
                *said_booked_through = said;
                held_back.extend(is_told.then_some(LARGE));
            }
        }
        assert_eq!(broken(&events), promises);
    }
}

/// A history whose second books name `said` as booked, and hold back these invoices.
fn holding_back(said: u32, invoices: &[Invoice], second_night: &[(Invoice, i64, i64)]) -> Vec<Event> {
    let mut events = history(&FIRST, second_night);
    for event in &mut events {
        match &mut event.what {
            What::Exported { booked_through: 1, rows, .. } => *rows = vec![(LARGE, 400), (LATER, 1000)],
            What::Saved { run: 2, said_booked_through, held_back, .. } => {
                *said_booked_through = said;
                held_back.extend(invoices);
            }
            _ => {}
        }
    }
    events
}

/// Has both firms enter a change before they write their second books.
fn trade(events: &mut Vec<Event>, invoice: Invoice, change: Change, cents: i64) {
    let is_second = |event: &Event| matches!(event.what, What::Exported { booked_through: 1, .. });
    events.insert(
        events.iter().position(is_second).unwrap(),
        at(2, -9, What::Traded { invoice, change, cents }),
    );
    for event in events {
        if let What::Exported { booked_through: 1, rows, .. } = &mut event.what {
            let mut amounts = Amounts::from_iter(rows.drain(..));
            *amounts.entry(invoice).or_default() += cents;
            rows.extend(amounts);
        }
    }
}

#[test]
fn more_than_is_outstanding_is_stated_for_a_firm_that_names_too_late_a_run() {
    let mut events = history(&FIRST, &[(LARGE, 401, 0)]);
    for event in &mut events {
        if let What::Exported { booked_through, .. } = &mut event.what {
            *booked_through = 0;
        }
    }
    assert_eq!(broken(&events), [Promise::TrueStatement]);
}

#[test]
fn an_invoice_is_said_to_be_held_back_and_takes_part() {
    for cents in [1, 399, 400] {
        let events = holding_back(0, &[LARGE], &[(LARGE, cents, cents), (LATER, 1000, cents)]);
        assert_eq!(broken(&events), [Promise::TrueStatement]);
    }
}

#[test]
fn a_raised_invoice_offers_another_amount_than_its_remainder_or_its_firm_is_not_told() {
    for (told, cents, is_true) in
        [(&[LARGE][..], 400, true), (&[LARGE], 401, false), (&[LARGE], 0, true), (&[], 400, false)]
    {
        let mut events = holding_back(1, told, &[(LARGE, cents, cents), (LATER, 1000, cents)]);
        trade(&mut events, LARGE, Change::Raised, 50);
        assert_eq!(broken(&events), Vec::from_iter((!is_true).then_some(Promise::TrueStatement)), "{cents}");
    }
}

#[test]
fn an_unbooked_setoff_holds_back_an_invoice_although_its_account_is_not_short() {
    let beside = Invoice { number: 4, ..LARGE };
    let mut events = holding_back(0, &[beside], &SECOND);
    trade(&mut events, beside, Change::Issued, 50);
    for event in &mut events {
        if let What::Exported { booked_through: booked @ 1, rows, .. } = &mut event.what {
            *booked = 0;
            rows[0] = (LARGE, 1000);
        }
    }
    assert_eq!(broken(&events), [Promise::NeverBlocked]);
}

/// The small invoice has left the accounts, and its setoff of 600 is not said to be booked.
#[test]
fn a_shortfall_holds_back_more_invoices_than_it_takes() {
    let beside = Invoice { number: 4, ..LATER };
    for (cents, promises) in [(599, &[][..]), (600, &[Promise::NeverBlocked])] {
        let mut events = holding_back(0, &[LARGE, LATER, beside], &[]);
        trade(&mut events, beside, Change::Issued, cents);
        assert_eq!(broken(&events), promises);
    }
}

#[test]
fn a_run_in_progress_holds_back_an_invoice_although_its_account_is_not_short() {
    for (small, promises) in [(599, &[][..]), (600, &[Promise::NeverBlocked])] {
        let mut events = history(&FIRST, &SECOND);
        events.truncate(events.iter().position(|it| matches!(it.what, What::Published { .. })).unwrap());
        let (servers, held_back) = (vec![1, 2, 3, 4, 5], vec![LATER]);
        let evening = [
            What::Traded { invoice: LATER, change: Change::Issued, cents: 1000 },
            What::Traded { invoice: SMALL, change: Change::Lowered, cents: small - 600 },
            What::Exported { firm: 0, booked_through: 0, rows: vec![(SMALL, small), (LATER, 1000)] },
            What::Saved { firm: 0, said_booked_through: 0, as_stated: false, run: 2, servers, held_back },
            What::Published { run: 1 },
        ];
        events.extend(evening.map(|what| at(1, 1, what)));
        assert_eq!(broken(&events), promises);
    }
}

#[test]
fn an_invoice_that_came_back_is_held_back_although_its_firm_has_confirmed_it() {
    for (as_stated, promises) in [(false, &[][..]), (true, &[Promise::NeverBlocked])] {
        let mut events = history(&FIRST, &SECOND);
        for (hours, cents, held_back) in [(-8, 500, vec![]), (-7, 600, vec![LATER])] {
            let (rows, servers) = (vec![(LATER, cents)], vec![1, 2, 3, 4, 5]);
            let saved =
                What::Saved { firm: 0, said_booked_through: 2, as_stated, run: 3, servers, held_back };
            events.extend(
                [What::Exported { firm: 0, booked_through: 2, rows }, saved].map(|it| at(3, hours, it)),
            );
        }
        assert_eq!(broken(&events), promises);
    }
}

#[test]
fn too_little_or_too_much_is_cleared() {
    let too_little = history(&FIRST, &[(LARGE, 400, 399), (LATER, 1000, 399)]);
    assert_eq!(broken(&too_little), [Promise::Largest, Promise::Floor]);
    let too_much = history(&FIRST, &[(LARGE, 400, 401), (LATER, 1000, 401)]);
    assert_eq!(broken(&too_much), [Promise::WithinInvoice, Promise::NoCentTwice]);
}

#[test]
fn a_setoff_is_never_shown_or_shown_twice() {
    for times in [0, 2] {
        let promises = doctored(|event| {
            if let What::Booked { firm: 1, through: 1, payments } = &mut event.what {
                *payments = payments.repeat(times);
            }
        });
        assert_eq!(promises, [Promise::AllShown]);
    }
}

#[test]
fn a_statement_is_wrong() {
    assert_eq!(with_lines(|lines| lines[0].remainder_cents += 1), [Promise::TrueStatement]);
    assert!(with_lines(|lines| lines[1].open_cents += 1).contains(&Promise::BothSides));
    assert!(with_lines(|lines| lines[1].setoff_cents -= 1).contains(&Promise::Balanced));
    assert!(with_lines(|lines| lines.truncate(1)).contains(&Promise::TrueStatement));
    assert!(with_lines(|lines| lines[1].invoice.creditor = 2).contains(&Promise::OwnSliceOnly));
}

#[test]
fn a_statement_changes_after_the_night() {
    let reread = |doctor: fn(&mut Statement)| {
        doctored(|event| {
            if let What::Read { firm: 1, statement } = &mut event.what {
                doctor(statement);
            }
        })
    };
    assert_eq!(reread(|statement| statement.date = statement.date.tomorrow().unwrap()), [Promise::TrueDate]);
    assert_eq!(reread(|statement| statement.lines[0].setoff_cents += 1), [Promise::OneResult]);
}

#[test]
fn a_book_sent_after_the_cutoff_is_in_the_run() {
    for claimed in [2, 3] {
        let promises = doctored(|event| {
            if let What::Saved { firm: 0, run: run @ 2, .. } = &mut event.what {
                event.at = cutoff(first_cutoff(), 2) + SignedDuration::from_secs(1);
                *run = claimed;
            }
        });
        assert!(promises.contains(&Promise::RightBook), "with receipts for run {claimed}");
    }
}

#[test]
fn a_book_outlives_its_expiry() {
    let mut events = history(&FIRST, &SECOND);
    events[0].what = What::Founded { first_cutoff: first_cutoff(), expiry_runs: 0, retention_runs: 35 };
    assert!(broken(&events).contains(&Promise::RightBook));
}

#[test]
fn the_calendar_moves() {
    let promises = doctored(|event| {
        if let What::Calendar { open_run: 2, next_cutoff, .. } = &mut event.what {
            *next_cutoff = Some(cutoff(first_cutoff(), 367));
        }
    });
    assert_eq!(promises, [Promise::RightCalendar]);
    let promises = doctored(|event| {
        if let What::Calendar { open_run, .. } = &mut event.what {
            *open_run += 1;
        }
    });
    assert_eq!(promises, [Promise::OnTime]);
}

#[test]
fn the_service_fails() {
    type Doctor = fn(&mut Event);
    let cases: [(Promise, Doctor); 6] = [
        (Promise::FiveReceipts, |event| {
            if let What::Saved { servers, .. } = &mut event.what {
                servers[0] = servers[1];
            }
        }),
        (Promise::NeverLost, |event| {
            if let What::Observed { firm: 0, .. } = event.what {
                event.what = What::Note(String::new());
            }
        }),
        (Promise::Atomic, |event| {
            if let What::Observed { .. } = event.what {
                event.at -= SignedDuration::from_hours(2);
            }
        }),
        (Promise::PausesWithoutFive, |event| {
            if let What::Outage { published } = &mut event.what {
                *published += 1;
            }
        }),
        (Promise::NeverBlocked, |event| {
            if let What::Outage { .. } = event.what {
                event.what = What::Blocked { firm: 0, error: String::new() };
            }
        }),
        (Promise::GoesOn, |event| {
            if let What::Outage { .. } = event.what {
                event.what = What::Failed(String::new());
            }
        }),
    ];
    for (promise, doctor) in cases {
        assert!(doctored(doctor).contains(&promise), "{promise:?}");
    }
}
