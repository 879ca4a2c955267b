//! Which statements belong to a month, and what that may lack.

use anyhow::Result;
use gridlock_bookkeeping::{Month, Statement};
use gridlock_client::closed_runs;
use gridlock_protocol::{Account, RunId, date_of};
use jiff::civil::Date;

use crate::failure::Failure;
use crate::session::Session;

impl Session {
    /// The month is typed as `2027-01`. The account is that of the last fetch, if five servers agreed.
    pub fn month(&self, month: &str, account: Option<&Account>) -> Result<Month> {
        let first = format!("{month}-01").parse::<Date>().ok();
        let first =
            first.ok_or_else(|| Failure::new("usage", format!("{month:?} is no month such as 2027-01")))?;
        let (firm, last) = (&self.firm, first.last_of_month());
        let (mut statements, mut missing) = (Vec::new(), Vec::new());
        let mut before = (RunId(0), None);
        for run in firm.runs()? {
            // That of a sum is the date of the next statement.
            let publication = firm.publication(run)?;
            let date = publication.date(firm.charter());
            let is_a_sum = publication.run != run;
            if is_a_sum && date >= first && before.1 <= Some(last) {
                missing.push(format!(
                    "The statements of runs {} to {run} are erased, and may be of this month. Their sum is that of run {run}.",
                    before.0.next()
                ));
            } else if (first..=last).contains(&date) {
                let lines = firm.lines_with_a_setoff(run)?;
                if !lines.is_empty() {
                    statements.push(Statement::new(self.heading(run, date), lines, |_, _| None)?);
                }
            }
            before = (run, if is_a_sum { before.1 } else { Some(date) });
        }
        missing.extend(self.gaps_between(first, last)?);
        missing.extend(self.unreadable()?.map(|it| format!("Take care: {it}.")));
        missing
            .extend(firm.incomplete_through()?.map(|run| format!("Setoffs up to run {run} may be missing.")));
        if before.1 <= Some(last) {
            missing.extend((date_of(firm.today()) <= last).then(|| "The month has not ended.".to_owned()));
            missing.extend(account.is_none().then(|| "The servers may have newer statements.".to_owned()));
            let closed = account.into_iter().flat_map(closed_runs);
            missing.extend(closed.map(|run| format!("Run {run} has closed, and is not published yet.")));
        }
        let name = first.strftime("%Y-%m").to_string();
        Ok(Month::new(name, self.currency().to_owned(), statements, missing))
    }

    /// A lost run is no earlier than the last statement before it, and no later than the restoration.
    fn gaps_between(&self, first: Date, last: Date) -> Result<Vec<String>> {
        let (firm, mut missing) = (&self.firm, Vec::new());
        for gap in firm.charter().gaps() {
            let known = firm.runs()?.into_iter().rfind(|&run| run <= gap.after);
            let known = known.map(|run| firm.publication(run)).transpose()?.filter(|it| it.run <= gap.after);
            let until = date_of(firm.moment(gap.before.minute()).day);
            if first <= until && known.is_none_or(|it| it.date(firm.charter()) <= last) {
                missing.push(format!(
                    "The cooperative was restored from a backup of run {}. Later runs up to {until} may be missing.",
                    gap.after
                ));
            }
        }
        Ok(missing)
    }
}
