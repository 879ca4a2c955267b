//! What has gone wrong since the last night that was published.

use gridlock_protocol::{QUORUM, RunId, SERVERS, Status, WITNESSES};
use jiff::{SignedDuration, Timestamp};

use crate::status::{AWAITS_UPGRADE, UNLESS_CUT_OFF, may_be_cut_off, saves_books};

/// A close may take so long, or the manager's clock be so far ahead.
const GRACE: SignedDuration = SignedDuration::from_mins(10);

/// Sentences, the newest run first. A run counts once three servers tell of it, so two cannot invent one.
pub fn since_last_night(statuses: &[&Status], now: Timestamp) -> Vec<String> {
    let third_highest = |run: fn(&Status) -> Option<RunId>| {
        let mut runs = Vec::from_iter(statuses.iter().map(|status| run(status)));
        runs.sort_unstable();
        runs.into_iter().nth_back(WITNESSES - 1).flatten()
    };
    let first_without_results = RunId::after(third_highest(|status| status.published));
    let first_undecided = RunId::after(third_highest(|status| status.abandoned)).max(first_without_results);
    let open = third_highest(|status| status.open_run).unwrap_or(first_undecided);
    let serving = statuses.iter().filter(|status| status.health.takes_part()).count();
    let saving = statuses.iter().filter(|status| saves_books(status)).count();
    let is_overdue = |status: &&&Status| {
        status.open_run == Some(open)
            && status.next_cutoff.is_some_and(|it| now.duration_since(it.at) > GRACE)
    };

    let mut sentences = Vec::new();
    if statuses.iter().filter(is_overdue).count() >= WITNESSES {
        sentences.push(format!("Run {open} has not closed, although its cutoff has passed."));
    }
    if first_undecided < open {
        let state = if serving < QUORUM { "paused" } else { "still being cleared" };
        sentences
            .push(format!("{} {state}, with no results yet.", runs(first_undecided, open, ["is", "are"])));
    }
    if first_without_results < first_undecided {
        let runs = runs(first_without_results, first_undecided, ["was", "were"]);
        sentences.push(format!("{runs} abandoned by the operators, and set nothing off."));
    }
    if saving < QUORUM && may_be_cut_off(statuses) {
        sentences.push(format!(
            "Only {} of 7 servers answer, and {QUORUM} are needed. {UNLESS_CUT_OFF}, saving and clearing wait until more are back.",
            statuses.len()
        ));
    } else if saving < QUORUM {
        // Those that answer pause while they are too few.
        let facts = match statuses.len() {
            answering @ ..QUORUM => format!("Only {answering} of 7 servers answer"),
            answering => format!("{answering} of 7 servers answer, but only {saving} are serving"),
        };
        sentences.push(format!(
            "{facts}, and {QUORUM} are needed. Until more are back, no book is saved and no run is closed or published."
        ));
    } else if serving < QUORUM {
        sentences.push(AWAITS_UPGRADE.into());
    } else if saving < SERVERS {
        sentences.push(format!("{saving} of 7 servers are serving. All goes on, since it takes {QUORUM}."));
    }
    sentences
}

/// From `first` up to the one before `end`, with the verb for one or for several.
fn runs(first: RunId, end: RunId, [one, several]: [&str; 2]) -> String {
    if first.next() == end {
        format!("Run {first} {one}")
    } else {
        format!("Runs {first} to {} {several}", end.0 - 1)
    }
}

#[cfg(test)]
mod tests {
    use gridlock_protocol::{Cutoff, Health, ScheduleMode};
    use gridlock_server::circuits::MixedReleases;

    use super::*;

    /// Four serve, and the cutoff was so many minutes ago.
    fn told(three: Health, minutes: i64) -> String {
        let next_cutoff = Some(Cutoff { at: Timestamp::UNIX_EPOCH, mode: ScheduleMode::Fixed });
        let status =
            |health| Status { health, open_run: Some(RunId::FIRST), next_cutoff, ..Status::default() };
        let (serving, other) = (status(Health::Serving), status(three));
        let now = Timestamp::UNIX_EPOCH + SignedDuration::from_mins(minutes);
        since_last_night(&[vec![&serving; 4], vec![&other; 3]].concat(), now).concat()
    }

    #[test]
    fn servers_that_copy_or_await_an_upgrade_still_save_books() {
        assert_eq!(told(Health::Copying, 0), "");
        let mixed = MixedReleases::Circuits(Default::default());
        assert_eq!(told(Health::Paused(mixed.to_string()), 0), AWAITS_UPGRADE);
        assert!(told(Health::CatchingUp, 0).contains("no book is saved"));
    }

    #[test]
    fn a_missed_cutoff_is_told() {
        assert_eq!(told(Health::Serving, 1), "");
        assert_eq!(told(Health::Serving, 60), "Run 1 has not closed, although its cutoff has passed.");
    }

    #[test]
    fn a_manager_who_reaches_only_four_servers_is_not_told_that_nothing_is_saved_while_those_serve() {
        let told = |health| {
            let status = Status { health, open_run: Some(RunId(2)), ..Status::default() };
            since_last_night(&[&status; 4], Timestamp::UNIX_EPOCH).concat()
        };
        let [cut_off, paused] = [Health::Serving, Health::Paused("only 4 can be reached".into())].map(told);
        assert!(cut_off.contains("only this computer"), "{cut_off}");
        assert!(!cut_off.contains("no book is saved"));
        assert!(paused.contains("is paused") && paused.contains("no book is saved"), "{paused}");
    }
}
