//! What a charter's modes mean for a firm's privacy, in the same words wherever it is shown.

use std::fmt;

use gridlock_protocol::{Charter, ScheduleMode};
use serde::Serialize;

/// The founders' choice of mode for each kind of run that the charter has.
#[derive(Serialize)]
pub struct Modes {
    nightly: Option<ScheduleMode>,
    month_end: Option<ScheduleMode>,
    max_further_blocks: u32,
    gives_reasons: bool,
}

impl Modes {
    /// The modes of this charter.
    pub fn of(charter: &Charter) -> Self {
        let schedule = &charter.terms().schedule;
        Self {
            nightly: schedule.nightly.map(|rule| rule.mode),
            month_end: schedule.month_end.map(|rule| rule.mode),
            max_further_blocks: charter.limits().max_further_blocks,
            gives_reasons: charter.terms().gives_reasons,
        }
    }

    /// The mode's name, and what it opens.
    pub(crate) fn explain(&self, mode: ScheduleMode) -> String {
        let opened = match mode {
            ScheduleMode::Fixed => {
                return "fixed: nobody learns anything of the invoices from how they go.".into();
            }
            ScheduleMode::UntilBalanced => format!(
                "until-balanced: everybody learns after which stage they stopped, with up to {} further blocks of work",
                self.max_further_blocks
            ),
            ScheduleMode::UntilOptimal => format!(
                "until-optimal: everybody learns how many further blocks of work they took, up to {}",
                self.max_further_blocks
            ),
        };
        opened + ". That depends on the invoices, so colluding firms can learn a little about others' debts."
    }
}

impl fmt::Display for Modes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (runs, mode) in [("Nightly runs", self.nightly), ("Month-end runs", self.month_end)] {
            mode.iter().try_for_each(|&mode| writeln!(f, "{runs} are {}", self.explain(mode)))?;
        }
        if self.gives_reasons {
            writeln!(
                f,
                "A firm may choose to let its partners learn whether it has listed their invoices, and at their amounts."
            )?;
        }
        write!(
            f,
            "A run that five operators close by hand has the mode \"fixed\", unless all five choose another."
        )
    }
}
