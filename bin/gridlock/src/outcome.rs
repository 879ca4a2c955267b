//! What `rehearse` and `demo` both say of a run.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use gridlock_clearing::{Audit, Coins};
use gridlock_economies::{Economy, Totals};
use gridlock_protocol::Limits;
use serde::Serialize;

use crate::cash::Cash;
use crate::mode_flags::ModeFlags;
use crate::words::{grouped, money};

/// How to run, and where to write the result.
#[derive(clap::Args)]
pub struct Options {
    /// Write each invoice's setoff to this CSV file.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Write the run's totals and costs to this JSON file.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    #[command(flatten)]
    pub mode: ModeFlags,
    /// The cap of either mode, as in a charter. The default costs at most about four fixed runs.
    #[arg(long, value_name = "N", requires = "mode", default_value_t = Limits::default().max_further_blocks)]
    pub max_blocks: u32,
    // Off by default, as in a charter, since an auditor learns totals and costs gates. `Terms::auditor` says what
    // it gains. Turn it on to see how far a result can be from the optimum. See `journal/guarantees/the-auditors-bound.md`.
    /// Run as if the charter named an auditor, who learns an upper bound on the optimum.
    #[arg(long)]
    pub audit: bool,
    // Off by default, as for a firm. With 1% an ordinary night cleared 6.2% of all debt for 1.3%, for about a tenth more
    // gates. Turn it on to see what a fund would gain. See `journal/offers/cash.md`.
    /// Add a fund, with which each firm has a deposit of so many per cent of its debts.
    #[arg(long, value_name = "PERCENT", num_args = 0..=1, default_missing_value = "1")]
    cash: Option<u8>,
}

impl Options {
    /// Fails now, and not after the run, if a file has no folder to go to.
    pub fn check(&self) -> anyhow::Result<()> {
        for path in self.out.iter().chain(&self.report) {
            let folder = path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
            anyhow::ensure!(folder.is_dir(), "cannot write {}. Make its folder first", path.display());
        }
        Ok(())
    }

    /// The economy with a fund, if one is asked for.
    pub fn with_a_fund(&self, economy: &Economy) -> Option<Economy> {
        self.cash.map(|percent| economy.with_a_fund(percent, gridlock_book::MAX_AMOUNT_CENTS))
    }

    /// Writes the files that were asked for, and returns the report's text.
    pub fn write(
        &self,
        economy: &Economy,
        setoffs: &[u64],
        report: &impl Serialize,
    ) -> anyhow::Result<String> {
        if let Some(path) = &self.out {
            economy.write_setoffs(path, setoffs.iter().copied().enumerate().take(economy.rows().len()))?;
        }
        let text = serde_json::to_string_pretty(report)? + "\n";
        if let Some(path) = &self.report {
            fs::write(path, &text).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(text)
    }
}

/// The part of a report that is the same in the clear and on shares.
#[derive(Serialize)]
pub struct Outcome {
    firms: usize,
    invoices: usize,
    confirmed_invoices: usize,
    confirmed_cents: u128,
    cleared_invoices: usize,
    cleared_cents: u128,
    /// No valid result is larger. Only an auditor learns this.
    upper_bound_cents: Option<u128>,
    /// Unknown after a run on shares without an auditor.
    fell_back: Option<bool>,
    /// Whether the run proved its result optimal. Only `--until-optimal` opens that.
    certified: Option<bool>,
    /// `rehearse --seed` repeats the run with this.
    seed: String,
    /// Blocks of work beyond the fixed schedule.
    blocks: u32,
    and_gates: u64,
    and_gates_per_invoice: f64,
    layers: u64,
    /// Unknown if every member has restarted since it ended the run.
    trips: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cash: Option<Cash>,
}

/// What the circuit says of its own run.
pub struct Circuit {
    pub audit: Option<Audit>,
    /// Whether the run worked out the audit's upper bound.
    pub is_bounded: bool,
    pub certified: Option<bool>,
    pub coins: Coins,
    pub blocks: u32,
    pub and_gates: u64,
    pub layers: u64,
    pub trips: Option<u64>,
}

impl Outcome {
    /// Fails unless the circuit's audit agrees with the checked setoffs.
    pub fn new(economy: &Economy, totals: Totals, circuit: Circuit) -> anyhow::Result<Self> {
        let Totals { confirmed_invoices, confirmed_cents, cleared_invoices, cleared_cents } = totals;
        let Circuit { audit, is_bounded, certified, coins, blocks, and_gates, layers, trips } = circuit;
        let upper_bound_cents = audit.filter(|_| is_bounded).map(|audit| audit.upper_bound_cents);
        anyhow::ensure!(
            audit.is_none_or(|audit| audit.total_cents == cleared_cents)
                && upper_bound_cents.is_none_or(|bound| bound >= cleared_cents),
            "the statements add up to {cleared_cents} cents, but the audit says {audit:?}. Please report this bug"
        );
        let invoices = economy.rows().len();
        Ok(Self {
            firms: economy.firms().len(),
            invoices,
            confirmed_invoices,
            confirmed_cents,
            cleared_invoices,
            cleared_cents,
            upper_bound_cents,
            // Without a bound, nothing shows that a night was good.
            fell_back: audit.map(|audit| audit.fell_back).filter(|&it| it || upper_bound_cents.is_some()),
            certified,
            seed: coins.to_string(),
            blocks,
            and_gates,
            and_gates_per_invoice: and_gates as f64 / invoices.max(1) as f64,
            layers,
            trips,
            cash: None,
        })
    }

    /// Leaves out the rows that a fund has added to this economy.
    pub fn leave_out(&mut self, cash: Cash, economy: &Economy) {
        self.firms = economy.firms().len();
        self.invoices = economy.rows().len();
        self.confirmed_invoices -= cash.nominal.confirmed_invoices;
        self.confirmed_cents -= cash.nominal.confirmed_cents;
        self.cleared_invoices -= cash.nominal.cleared_invoices;
        self.cleared_cents -= cash.nominal.cleared_cents;
        self.upper_bound_cents = self.upper_bound_cents.map(|bound| bound - cash.nominal.cleared_cents);
        self.and_gates_per_invoice = self.and_gates as f64 / self.invoices.max(1) as f64;
        self.cash = Some(cash);
    }

    /// The sum of the setoffs.
    pub fn cleared_cents(&self) -> u128 {
        self.cleared_cents
    }

    /// Prints what was cleared, and how close that is to the best.
    pub fn print(&self) {
        println!(
            "Cleared {} of the {} that both sides confirmed ({:.1}%), on {} of {} invoices.",
            money(self.cleared_cents),
            money(self.confirmed_cents),
            100.0 * self.cleared_cents as f64 / self.confirmed_cents.max(1) as f64,
            grouped(self.cleared_invoices as u128),
            grouped(self.invoices as u128),
        );
        self.cash.iter().for_each(Cash::print);
        match self.upper_bound_cents.map(|bound| bound - self.cleared_cents) {
            None => {}
            Some(0) => println!("The run proved that no larger setoff exists."),
            Some(gap) => println!("The run proved that at most {} more could be cleared.", money(gap)),
        }
    }

    /// Says on stderr where the result falls short of what was asked for.
    pub fn warn(&self) {
        if self.certified == Some(false) {
            eprintln!(
                "warning: --until-optimal reached its cap of {} blocks. \
                 The result is valid, but is not proved optimal. --max-blocks raises the cap.",
                self.blocks
            );
        }
        if self.fell_back == Some(true) {
            let advice = if self.certified.is_none() {
                " --until-balanced and --max-blocks go on for longer."
            } else {
                ""
            };
            eprintln!(
                "warning: the solver fell back: some part of the economy did not balance, \
                 or the bound is over 1% above the total. The result is valid, but may be well short of the optimum.{advice}"
            );
        }
    }
}
