//! A firm's deposit with a fund, for a command or the page.

use anyhow::{Result, bail, ensure};
use gridlock_book::{Invoice, MAX_AMOUNT_CENTS, normalise_firm_id};
use gridlock_bookkeeping::Money;
use gridlock_client::rules::{CashChange, CashRejection, Change, Rejection, Totals};
use gridlock_client::{Error, closed_runs};
use gridlock_protocol::{Account, RunId};
use serde_json::{Value, json};

use crate::failure::Failure;
use crate::session::Session;

/// What a user asks.
pub enum Wish {
    Join { fund: String, limit_cents: u64, balance_cents: Option<u64>, posted_through: Option<RunId> },
    PayIn { cents: u64 },
    PayOut { cents: Option<u64> },
    Leave,
}

fn rejected(why: CashRejection) -> anyhow::Error {
    Error::from(Rejection::from(why)).into()
}

impl Session {
    /// Puts it in the queue, and says how much it asks to be paid out. Amounts go by the newest book and statements, so it
    /// needs the account of a fetch that was complete.
    pub fn wish(&self, wish: Wish, account: Option<&Account>) -> Result<u64> {
        let firm = &self.firm;
        let unsure = "nothing has changed: fewer than five servers agree, so try again later";
        let published = account.ok_or(Failure::new("servers_unreachable", unsure))?.published;
        let cash = firm.cash()?;
        ensure!(cash.as_ref().is_none_or(|cash| !cash.is_fund), rejected(CashRejection::OtherRole));
        let own = cash.as_ref().filter(|it| it.basis.is_some()).and_then(|it| it.accounts.values().next());
        let totals = || own.map(|it| it.totals).ok_or_else(|| rejected(CashRejection::NotJoined));
        // A command that is repeated after a failure counts once, even if the first book was saved.
        let is_saved = |&(_, to): &(Totals, Totals)| {
            own.is_some_and(|own| own.totals == Totals { posted_cents: own.totals.posted_cents, ..to })
        };
        let repeats = |&(from, to): &(Totals, Totals)| match wish {
            Wish::PayIn { cents } => {
                from.paid_in_cents.saturating_add(cents) == to.paid_in_cents && cents > 0
            }
            Wish::PayOut { cents } => {
                from.asked_cents.saturating_add(cents.unwrap_or(from.deposit_cents())) == to.asked_cents
                    && from.asked_cents < to.asked_cents
            }
            Wish::Join { .. } | Wish::Leave => false,
        };
        if let Some((from, to)) = firm.queued_amendment()?.filter(is_saved).filter(repeats) {
            return Ok(to.asked_cents - from.asked_cents);
        }
        let change = match wish {
            Wish::Join { fund, limit_cents, balance_cents, posted_through } => {
                let fund = normalise_firm_id(&fund);
                let is_an_id = (1..=Invoice::MAX_NUMBER_AND_ID_BYTES).contains(&fund.len());
                ensure!(
                    is_an_id && fund != firm.id().as_str(),
                    bad("give the id under which the fund is enrolled")
                );
                check_size(limit_cents.max(balance_cents.unwrap_or(0)))?;
                match (own.filter(|it| it.id == fund), balance_cents) {
                    (Some(own), None) => {
                        CashChange::Amend { from: own.totals, to: Totals { limit_cents, ..own.totals } }
                    }
                    (None, None) if cash.is_some() && own.is_none() => {
                        bail!(rejected(CashRejection::NotJoined))
                    }
                    _ => CashChange::Join {
                        fund,
                        totals: Totals {
                            paid_in_cents: balance_cents.unwrap_or(0),
                            limit_cents,
                            ..Totals::default()
                        },
                        posted_through: posted_through.or(published).unwrap_or_default(),
                    },
                }
            }
            Wish::PayIn { cents } => {
                let from = totals()?;
                check_size(from.deposit_cents().saturating_add(cents))?;
                CashChange::Amend {
                    from,
                    to: Totals { paid_in_cents: from.paid_in_cents.saturating_add(cents), ..from },
                }
            }
            Wish::PayOut { cents } => {
                let from = totals()?;
                let cents = cents.unwrap_or(from.deposit_cents());
                let too_much = format!("your deposit is only {}", Money::cents(from.deposit_cents()));
                ensure!(cents <= from.deposit_cents(), bad(too_much));
                CashChange::Amend {
                    from,
                    to: Totals { asked_cents: from.asked_cents.saturating_add(cents), ..from },
                }
            }
            Wish::Leave => {
                cash.iter().try_for_each(|it| it.check_leaving()).map_err(rejected)?;
                let may_pay_in = "nothing has changed: a closed run may still add to your deposit. Leave once it is published";
                let is_quiet = account.into_iter().flat_map(closed_runs).next().is_none();
                ensure!(is_quiet || own.is_none(), Failure::new("waits_for_run", may_pay_in));
                CashChange::Leave
            }
        };
        let asked_cents = match change {
            CashChange::Amend { from, to } => to.asked_cents - from.asked_cents,
            _ => 0,
        };
        firm.enqueue(Change::Cash(change))?;
        Ok(asked_cents)
    }

    /// A user's account by the newest saved book, or null, for a program and for a person.
    pub fn cash(&self) -> Result<(Value, String)> {
        let cash = self.firm.cash()?;
        ensure!(cash.as_ref().is_none_or(|cash| !cash.is_fund), rejected(CashRejection::OtherRole));
        let Some((cash, account)) = cash.as_ref().and_then(|it| Some((it, it.accounts.values().next()?)))
        else {
            return Ok((Value::Null, "You use no fund.".into()));
        };
        let (fund, totals) = (&account.id, account.totals);
        let known = cash.basis.map(|_| totals);
        let report = json!({
            "fund": fund,
            "deposit_cents": known.map(Totals::deposit_cents),
            "room_cents": known.map(Totals::room_cents),
            "accept_up_to_cents": totals.limit_cents,
            "posted_through": cash.basis,
        });
        let money = |cents: u64| format!("{} {}", self.currency(), Money::cents(cents));
        let text = match cash.basis {
            Some(_) => format!(
                "Your deposit with {fund} is {}, and you accept up to {}. It takes part while the fund has the same figures.",
                money(totals.deposit_cents()),
                money(totals.limit_cents)
            ),
            None => format!(
                "Your deposit with {fund} takes no part, since a setoff may be unknown here. Join again with the balance \
                 that the fund shows."
            ),
        };
        Ok((report, text))
    }
}

fn bad(message: impl Into<String>) -> Failure {
    Failure::new("bad_setting", message)
}

fn check_size(cents: u64) -> Result<()> {
    ensure!(
        cents <= MAX_AMOUNT_CENTS,
        bad(format!("an account holds at most {}", Money::cents(MAX_AMOUNT_CENTS)))
    );
    Ok(())
}
