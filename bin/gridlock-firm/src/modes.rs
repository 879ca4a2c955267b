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
}

impl fmt::Display for Modes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (runs, mode) in [("Nightly runs", self.nightly), ("Month-end runs", self.month_end)] {
            match mode {
                None => {}
                Some(ScheduleMode::Fixed) => {
                    writeln!(
                        f,
                        "{runs} are fixed: nobody learns anything of the invoices from how they go."
                    )?;
                }
                Some(ScheduleMode::UntilBalanced) => writeln!(
                    f,
                    "{runs} are until-balanced: everybody learns after which stage they stopped, with up to {} further \
                     blocks of work. That depends on the invoices, so colluding firms can learn a little about others' debts.",
                    self.max_further_blocks
                )?,
                Some(ScheduleMode::UntilOptimal) => writeln!(
                    f,
                    "{runs} are until-optimal: everybody learns how many further blocks of work they took, up to \
                     {}. That depends on the invoices, so colluding firms can learn a little about others' debts.",
                    self.max_further_blocks
                )?,
            }
        }
        if self.gives_reasons {
            writeln!(
                f,
                "A firm may choose to let its partners learn whether it has listed their invoices, and at their amounts."
            )?;
        }
        write!(f, "A run that five operators close by hand is fixed, unless all five choose otherwise.")
    }
}
