//! A notice of setoff as a text file: what a person reads, and below it the proof.
//!
//! The words are made from the proof, both when it is written and when it is checked. So they cannot be edited. But the
//! proof has only the tags of the numbers, so whoever checks a notice is told no number as proved.

use std::collections::HashMap;
use std::fmt::Write;

use anyhow::{Context, Result, anyhow, ensure};
use encoding_rs::UTF_8;
use gridlock_book::{ReferenceTag, Side, normalise_number};
use gridlock_bookkeeping::Money;
use gridlock_client::Firm;
use gridlock_protocol::{Charter, FirmId, Notice, ProvedLine, RunId, ServerId, decode, encode};
use jiff::civil::Date;
use serde::Serialize;

use crate::failure::Failure;

const TITLE: &str = "NOTICE OF SETOFF";
const PROOF: &str = "----- Proof -----";
const UNKNOWN_OPERATORS: &str = "this notice is not proved, and may be true or false: it claims operators whom this copy of \
                                 the charter does not know. Fetch your statements or get a current copy, and check it again";
const UNCONFIRMED: &str = "\n\nThe servers know an invoice only by its reference, a short hash of its number. Whoever \
                           chose a number may have prepared a second with that reference. The other firm can confirm the \
                           numbers, by checking this notice once it has its own statement of the run.";
const PROOF_BYTES_A_LINE: usize = 48;

/// What a notice has been verified to say.
#[derive(Serialize)]
pub struct VerifiedNotice {
    cooperative: String,
    currency: String,
    from: FirmId,
    to: FirmId,
    pub run: RunId,
    date: Date,
    invoices: Vec<Line>,
    former_signers: Vec<ServerId>,
    /// Whether the other firm's own statement has the same numbers. The proof has only their tags.
    numbers_confirmed: bool,
    #[serde(skip)]
    proof: Vec<u8>,
}

#[derive(Serialize)]
struct Line {
    #[serde(flatten)]
    proved: ProvedLine,
    /// What the notice calls it.
    given_number: String,
    /// The same, if the reader's own statement has it.
    number: Option<String>,
}

impl VerifiedNotice {
    /// For its giver, whose own numbers it has.
    pub fn new(charter: &Charter, notice: &Notice) -> Result<Self> {
        let terms = charter.terms_of(notice.run);
        let line = |(proved, (number, _)): (_, &(String, _))| Line {
            proved,
            given_number: number.clone(),
            number: Some(number.clone()),
        };
        Ok(Self {
            invoices: notice.verify(charter)?.into_iter().zip(&notice.lines).map(line).collect(),
            former_signers: notice.former_signers(charter),
            cooperative: notice.dateline.cooperative.clone(),
            currency: terms.currency.clone(),
            from: notice.from.clone(),
            to: notice.to.clone(),
            run: notice.run,
            date: notice.dateline.date,
            numbers_confirmed: false,
            proof: encode(notice),
        })
    }

    /// Whether a file claims to be one, perhaps quoted or below a greeting. Other firms choose text that is in an export
    /// or an e-invoice, but there it can begin a line only inside quotes or markup.
    pub fn is_meant(bytes: &[u8]) -> bool {
        let (text, ..) = UTF_8.decode(bytes);
        let text = text.trim_start_matches(|c: char| c.is_whitespace() || c == '>');
        let has_a_proof = text.split_once(PROOF).is_some_and(|(above, _)| {
            above.trim_end_matches([' ', '\t', '>']).ends_with('\n')
                && !above.starts_with(['<', '%'])
                && !above.contains('\0')
                && above.matches('"').count().is_multiple_of(2)
        });
        text.starts_with(TITLE) || has_a_proof
    }

    /// Checks a file. Only its spacing may have changed.
    pub fn read(charter: &Charter, bytes: &[u8]) -> Result<Self> {
        let read = || {
            let (text, ..) = UTF_8.decode(bytes);
            let (words, proof) =
                text.rsplit_once(PROOF).context("it has no proof, and may be no notice at all")?;
            ensure!(
                words.trim_start().starts_with(TITLE) || !words.contains(TITLE),
                "nothing proves the text above its title. Remove that text, and check it again"
            );
            let proof = hex::decode(String::from_iter(proof.split_whitespace())).ok();
            let notice = proof.and_then(|proof| decode(&proof).ok()).context(
                "its proof is damaged, or there is text below it. Remove any such text, and check it again",
            )?;
            let mut verified = Self::new(charter, &notice).map_err(|error| {
                if notice.attested.epoch > charter.epoch() {
                    return Failure::new("charter_too_old", UNKNOWN_OPERATORS).into();
                }
                error.context(match notice.former_signers(charter).len() {
                    0 => "its proof does not hold under this charter",
                    _ => "some of its signers have been replaced, and it is not proved without them",
                })
            })?;
            ensure!(
                verified.words().split_whitespace().eq(words.split_whitespace()),
                "its words are not what it proves"
            );
            verified.invoices.iter_mut().for_each(|line| line.number = None);
            Ok(verified)
        };
        read().map_err(|error: anyhow::Error| if error.is::<Failure>() { error } else { not_genuine(error) })
    }

    /// Compares its numbers with the statement of `firm`, if it is to that firm and the statement is here. Whoever issued
    /// an invoice may have prepared a second number with the same tag, and only the other firm knows which it has confirmed.
    pub fn confirm_numbers(&mut self, firm: &Firm) -> Result<()> {
        let Some(statement) = (*firm.id() == self.to).then(|| firm.statement(self.run).ok()).flatten() else {
            return Ok(());
        };
        let partner = self.from.tag();
        let own =
            statement.lines.iter().map(|(invoice, _)| (invoice.entry(), normalise_number(&invoice.number)));
        let own = own.filter(|(entry, _)| entry.counterparty == partner);
        let own: HashMap<_, _> = own.map(|(entry, number)| ((entry.side, entry.reference), number)).collect();
        for line in &mut self.invoices {
            let named = normalise_number(&line.given_number);
            let side = if line.proved.side == Side::Payable { Side::Receivable } else { Side::Payable };
            match own.get(&(side, ReferenceTag::of(&named))) {
                Some(own) if *own != named => {
                    return Err(not_genuine(anyhow!(
                        "it names the invoice {named}, but that setoff was on {own}"
                    )));
                }
                found => line.number = found.map(|_| line.given_number.clone()),
            }
        }
        self.numbers_confirmed = self.has_all_numbers();
        Ok(())
    }

    pub fn has_all_numbers(&self) -> bool {
        self.invoices.iter().all(|line| line.number.is_some())
    }

    pub fn to_file(&self) -> String {
        let lines: Vec<String> = self.proof.chunks(PROOF_BYTES_A_LINE).map(hex::encode).collect();
        format!("{}\n\n{PROOF}\n{}\n", self.words(), lines.join("\n"))
    }

    /// What its reader is shown once it is verified.
    pub fn describe(&self) -> String {
        let note = match self.former_signers.len() {
            0 => String::new(),
            count => {
                format!("\n\nOf its signers, {count} no longer served when it was checked. Five others did.")
            }
        };
        self.words() + &note + if self.has_all_numbers() { "" } else { UNCONFIRMED }
    }

    /// With all numbers, these are the words of its file, which every release must make alike.
    fn words(&self) -> String {
        let Self { currency, run, date, .. } = self;
        let [cooperative, from, to] = [&*self.cooperative, self.from.as_str(), self.to.as_str()].map(plain);
        let mut text = format!(
            "{TITLE}\n\nFrom: {from}\nTo:   {to}\nDate: {date}\n\n\
             In run {run} of {cooperative}, these invoices were reduced by multilateral setoff.\n\
             Both firms had confirmed each invoice when it was set off. Amounts are in {currency}.\n"
        );
        for (side, debtor, creditor) in [(Side::Payable, &from, &to), (Side::Receivable, &to, &from)] {
            let mut lines = self.invoices.iter().filter(|line| line.proved.side == side).peekable();
            if lines.peek().is_some() {
                _ = write!(
                    text,
                    "\nOwed by {debtor} to {creditor}:\n  {:<24} {:>14} {:>14} {:>14}\n",
                    "Invoice", "Open", "Set off", "Remainder"
                );
            }
            for line in lines {
                let ProvedLine { ref reference, earlier_cents, open_cents, setoff_cents, .. } = line.proved;
                let given = format!("\"{}\"", plain(&line.given_number).replace([' ', '"'], "_"));
                let number = if line.number.is_some() { given.clone() } else { format!("Ref. {reference}") };
                _ = match open_cents {
                    Some(open_cents) => {
                        let [open, setoff, remainder] =
                            [open_cents, setoff_cents, open_cents.saturating_sub(setoff_cents)]
                                .map(Money::cents);
                        writeln!(text, "  {number:<24} {open:>14} {setoff:>14} {remainder:>14}")
                    }
                    None => writeln!(text, "  {number:<24} nothing in this run"),
                };
                if line.number.is_none() {
                    _ = writeln!(text, "    its giver calls it {given}, which is not proved");
                }
                if earlier_cents > 0 {
                    _ = writeln!(
                        text,
                        "    and at least {} was set off in earlier runs",
                        Money::cents(earlier_cents)
                    );
                }
            }
        }
        text + "\nAnybody who has the cooperative's charter can check this notice, on Gridlock's page or with\n\
                gridlock-firm verify-notice --charter charter.toml FILE"
    }
}

fn not_genuine(error: anyhow::Error) -> anyhow::Error {
    Failure::new("bad_notice", format!("this notice is NOT genuine: {error:#}")).into()
}

/// The giver chooses how numbers are spelt, and must not steer the layout with them.
fn plain(text: &str) -> String {
    text.replace(|c: char| !c.is_alphanumeric() && !c.is_ascii_graphic(), " ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_supplier_cannot_make_an_export_pass_for_a_notice() {
        let is_meant = |text: String| VerifiedNotice::is_meant(text.as_bytes());
        assert!(is_meant(format!("\u{feff}\r\n{TITLE}\n\n{PROOF}\n00")));
        assert!(is_meant(format!("Dear Anna,\r\n\r\n{TITLE}\n\n{PROOF}\n00")));
        assert!(!is_meant(format!("side,name,number,amount\npayable,\"\n{TITLE}\n{PROOF}\",1,1.00")));
        assert!(!is_meant(format!("<Invoice><Note>\n{TITLE}\n{PROOF}</Note></Invoice>")));
        assert!(!is_meant(format!("side,name,number,amount\npayable,{TITLE} {PROOF},1,1.00")));
    }
}
