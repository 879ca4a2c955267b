//! Commands that reach no server at all: what they were to say is kept, and the next sending says it.

use gridlock_in_process::Conduct::{Honest, Liar};
use gridlock_protocol::Refusal;

use crate::{desk::Desk, marks::heeds_its_pay_day};

/// No server answers any question meanwhile. They refuse, since silence would take a timeout for each command.
pub fn during_an_outage(a: &Desk, meanwhile: impl FnOnce()) {
    a.cooperative.faults().conduct.fill(Liar(|_| Refusal::Malformed.into()));
    meanwhile();
    a.cooperative.faults().conduct.fill(Honest);
}

#[test]
fn a_command_that_reaches_no_server_is_kept_and_marked_as_unsaved() {
    for (command, offer) in [
        ("send new.csv", "2=1"),
        ("send --add new.csv", "1=1 2=1"),
        ("watch --once new.csv", "2=1"),
        ("withdraw --counterparty B --number 1", "2=2"),
        ("withdraw --all", ""),
    ] {
        let a = Desk::new();
        a.send("1=1 2=2");
        a.export("new.csv", "2=1");
        during_an_outage(&a, || assert_eq!(a.error_of(command), "refused", "{command}"));
        assert_eq!((&a.run("status")["has_unsaved_changes"], &*a.offer()), (&true.into(), "1=1 2=2"));
        a.run("send");
        assert_eq!(a.offer(), offer, "{command}");
    }
}

#[test]
fn no_later_command_of_an_outage_takes_the_place_of_an_earlier_one() {
    let a = Desk::new();
    a.send("1=1 2=2 3=3");
    during_an_outage(&a, || {
        a.try_to_send("2=2 3=3", "");
        assert_eq!(a.error_of("send missing.csv"), "file");
        for rows in ["4=4", "5=5"] {
            a.export("added.csv", rows);
            assert_eq!(a.error_of("send --add added.csv"), "refused");
        }
        a.error_of("withdraw --counterparty B --number 3");
        a.error_of(&format!("pay-day --counterparty B --number 4 {}", a.date(15)));
    });
    a.run("send");
    assert_eq!(a.offer(), "2=2 4=4 5=5");
    assert!(heeds_its_pay_day(&a, "4"));
}
