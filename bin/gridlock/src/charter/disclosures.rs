//! The founders' two choices of what to reveal beyond setoffs: an auditor, and reasons.

use std::io::{self, BufRead, IsTerminal, Write};

use anyhow::{Context, bail};
use gridlock_protocol::{PublicKey, Terms};

const AUDITOR: &str = "An auditor learns each night's total of debt cleared, and a bound on it. Among few firms, \
                       those can show one firm's setoffs. Without one, nobody can tell how well the cooperative works.";
const REASONS: &str = "With reasons, a firm learns whether a partner who consents has listed an invoice, and at \
                       the same amount. Without them, it cannot tell a mistyped invoice from one on no circle.";

/// At a terminal, founders are asked for what they have not said. A script is warned, and gets what reveals
/// nothing.
#[derive(clap::Args, Default)]
pub struct Disclosures {
    // Off by default, since an auditor learns totals and costs gates. `Terms::auditor` says what it gains and when
    // to turn it on. See `journal/guarantees/the-auditors-bound.md`.
    /// The public key of an auditor, who learns each night's total of debt cleared, and a bound on it.
    #[arg(long, value_name = "KEY")]
    auditor: Option<PublicKey>,
    /// Name no auditor, and do not ask.
    #[arg(long, conflicts_with = "auditor")]
    no_auditor: bool,
    // Off by default, since it tells firms more than their setoffs. `Terms::gives_reasons` says what it gains and
    // when to turn it on. See `journal/offers/reasons.md`.
    /// Let a firm learn why an invoice did not take part, if the other firm consents.
    #[arg(long)]
    gives_reasons: bool,
    /// Tell firms only their setoffs, and do not ask.
    #[arg(long, conflicts_with = "gives_reasons")]
    no_reasons: bool,
}

impl Disclosures {
    /// The auditor, and whether reasons are given.
    pub fn decide(&self) -> anyhow::Result<(Option<PublicKey>, bool)> {
        match io::stdin().is_terminal() && io::stdout().is_terminal() {
            true => self.ask(&mut io::stdin().lock(), &mut io::stderr()),
            false => {
                self.undecided().for_each(|warning| eprintln!("warning: {warning}"));
                Ok((self.auditor, self.gives_reasons))
            }
        }
    }

    fn undecided(&self) -> impl Iterator<Item = String> {
        let auditor = (self.auditor.is_none() && !self.no_auditor).then(|| {
            format!("nobody has decided on an auditor, so there is none. Give --auditor or --no-auditor. {AUDITOR}")
        });
        let reasons = (!self.gives_reasons && !self.no_reasons).then(|| {
            format!("nobody has decided on reasons, so none are given. Give --gives-reasons or --no-reasons. {REASONS}")
        });
        auditor.into_iter().chain(reasons)
    }

    fn ask(
        &self,
        input: &mut impl BufRead,
        output: &mut impl Write,
    ) -> anyhow::Result<(Option<PublicKey>, bool)> {
        let mut ask = |about: &str, question: &str| -> anyhow::Result<String> {
            write!(output, "{about}\n{question} ")?;
            Ok(input.lines().next().context("there was no answer")??.trim().to_lowercase())
        };
        let mut auditor = self.auditor;
        if auditor.is_none() && !self.no_auditor {
            let answer = ask(AUDITOR, "The auditor's public key, or `no`:")?;
            if answer != "no" {
                auditor = Some(answer.parse().context("that is neither a key nor `no`")?);
            }
        }
        let mut gives_reasons = self.gives_reasons;
        if !gives_reasons && !self.no_reasons {
            gives_reasons = match ask(REASONS, "Give reasons? `yes` or `no`:")?.as_str() {
                "yes" => true,
                "no" => false,
                _ => bail!("that is neither `yes` nor `no`"),
            };
        }
        Ok((auditor, gives_reasons))
    }
}

/// A line on each choice, with what it reveals.
pub fn describe(terms: &Terms) -> [String; 2] {
    let auditor = terms.auditor.map_or("There is no auditor.".into(), |key| format!("Auditor: {key}"));
    let reasons = if terms.gives_reasons { "Reasons are given." } else { "No reasons are given." };
    [format!("{auditor}\n  {AUDITOR}"), format!("{reasons}\n  {REASONS}")]
}

#[cfg(test)]
mod tests {
    use gridlock_protocol::SecretKey;

    use super::*;

    #[test]
    fn founders_are_asked_for_what_they_have_not_said_and_must_answer() {
        let key = SecretKey::generate().public();
        let ask = |said: &Disclosures, answers: &str| said.ask(&mut answers.as_bytes(), &mut io::sink()).ok();
        let nothing = Disclosures::default();
        assert_eq!(ask(&nothing, &format!("{key}\nNo\n")), Some((Some(key), false)));
        assert_eq!(ask(&nothing, "no\nyes\n"), Some((None, true)));
        assert_eq!(["", "\n\n", "no\n\n"].map(|answers| ask(&nothing, answers)), [None; 3]);
        let all = Disclosures { no_auditor: true, gives_reasons: true, ..nothing };
        assert_eq!(ask(&all, ""), Some((None, true)));
    }
}
