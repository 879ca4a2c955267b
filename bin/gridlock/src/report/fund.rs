//! Leaves a fund's rows out of the audits. Servers cannot tell them from invoices, so the fund must say what they were.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, ensure};
use gridlock_clearing::Audit;
use gridlock_client::FundTotals;
use gridlock_protocol::RunId;

/// Gives a sentence if the file is too old for some runs.
pub fn leave_out(path: &Path, audits: &mut BTreeMap<RunId, Audit>) -> anyhow::Result<Option<String>> {
    let mut read = || subtract(&serde_json::from_slice(&std::fs::read(path)?)?, audits);
    read().with_context(|| format!("cannot use the fund's totals in {}", path.display()))
}

fn subtract(totals: &FundTotals, audits: &mut BTreeMap<RunId, Audit>) -> anyhow::Result<Option<String>> {
    for (run, audit) in audits.iter_mut() {
        let Some(&cents) = totals.setoff_cents.get(run) else { continue };
        ensure!(cents <= audit.total_cents, "it has more for run {run} than that run set off");
        audit.total_cents -= cents;
        audit.upper_bound_cents = audit.upper_bound_cents.saturating_sub(cents);
        // Not even the fund knows what its users have sent.
        audit.turnout = None;
    }
    let unknown = audits.keys().filter(|&&run| run <= totals.after || run > totals.through);
    let unknown = Vec::from_iter(unknown.map(RunId::to_string)).join(", ");
    Ok((!unknown.is_empty()).then(|| {
        format!("A fund's totals lack these runs, so their values may include its rows: {unknown}.")
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_funds_rows_are_left_out_of_the_runs_that_it_reports() {
        let audit = |cents| Audit {
            total_cents: cents,
            upper_bound_cents: cents + 1,
            fell_back: false,
            turnout: None,
        };
        let mut audits = BTreeMap::from([(RunId(1), audit(2000)), (RunId(2), audit(900))]);
        let totals =
            serde_json::from_str(r#"{"after": 0, "through": 1, "setoff_cents": {"1": 1200}}"#).unwrap();
        assert!(subtract(&totals, &mut audits).unwrap().unwrap().ends_with("its rows: 2."));
        assert_eq!(audits, BTreeMap::from([(RunId(1), audit(800)), (RunId(2), audit(900))]));
        assert!(subtract(&totals, &mut audits).is_err());
    }
}
