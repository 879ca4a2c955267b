//! What has gone wrong since the last night that was published.

use gridlock_protocol::{Health, QUORUM, RunId, Status, WITNESSES};

/// Sentences, the newest run first. A run counts once three servers tell of it, so two cannot invent one.
pub fn since_last_night(statuses: &[&Status]) -> Vec<String> {
    let third_highest = |run: fn(&Status) -> Option<RunId>| {
        let mut runs = Vec::from_iter(statuses.iter().map(|status| run(status)));
        runs.sort_unstable();
        runs.into_iter().nth_back(WITNESSES - 1).flatten()
    };
    let first_without_results = RunId::after(third_highest(|status| status.published));
    let first_undecided = RunId::after(third_highest(|status| status.abandoned)).max(first_without_results);
    let open = third_highest(|status| status.open_run).unwrap_or(first_undecided);
    let serving = statuses.iter().filter(|status| status.health == Health::Serving).count();

    let mut sentences = Vec::new();
    if first_undecided < open {
        let state = if serving < QUORUM { "paused" } else { "still being cleared" };
        sentences
            .push(format!("{} {state}, with no results yet.", runs(first_undecided, open, ["is", "are"])));
    }
    if first_without_results < first_undecided {
        let runs = runs(first_without_results, first_undecided, ["was", "were"]);
        sentences.push(format!("{runs} abandoned by the operators, and set nothing off."));
    }
    if serving < QUORUM {
        sentences.push(format!(
            "Only {serving} of 7 servers are serving, and it takes {QUORUM}. Until more are back, no book is saved and no \
             run is closed or published."
        ));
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
