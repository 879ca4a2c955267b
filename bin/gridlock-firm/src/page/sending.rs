//! Sending from the page. It goes on in a task of its own, and the page asks how far it is.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use gridlock_book::{Invoice, Padding};
use gridlock_bookkeeping::{Differences, Item, Severity};
use gridlock_client::{Choices, Doubt};
use gridlock_protocol::{Receipt, RunId, day_of};
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{App, sentence};
use crate::failure::{self, Failure};
use crate::session::{Booked, Earlier, REPLACES_A_NEWER_BOOK, describe_doubt};
use crate::shown;
use crate::taking_part::identity;
use crate::unlisted::{self, Unlisted};
use crate::unsent::Unsent;

#[derive(Deserialize)]
pub struct Order {
    revision: u64,
    // These are off by default, as on the command line. `commands::sending::Send` and `Padding` say what each
    // gains, why it is off and when to turn it on, and name the journal's entries.
    despite_errors: bool,
    hide_partners: bool,
    booked_through: Option<u64>,
    #[serde(default)]
    as_stated: bool,
}

#[derive(Default, Serialize)]
pub struct Progress {
    #[serde(skip)]
    pub is_sending: bool,
    /// The servers, from 1, whose receipts have come.
    receipts: Vec<u8>,
    /// Each doubt about each invoice that was held back or refused.
    held_back: Vec<String>,
    /// Those that the page has named last, also if a later sending has failed.
    #[serde(skip)]
    named: Vec<Doubt>,
    /// That a newer book is replaced, and how it differs.
    replaced: Option<String>,
    /// Whether confirming the amounts would help.
    may_confirm: bool,
    outcome: Option<Outcome>,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Saved(RunId),
    Failed(String),
}

/// What becomes of the list before it is sent.
enum Edit {
    Replace(Vec<Item>, Order),
    /// One invoice, or all.
    Withdraw(Option<Invoice>),
    PayDay(Invoice, Option<Date>),
    /// It has changed already, or only the firm's choices have.
    Keep,
}

impl App {
    pub async fn start_sending(self: &Arc<Self>, order: Order) -> Result<Value> {
        let mut draft = self.draft.lock().await;
        let import = draft
            .reviewed(order.revision)
            .context("the files have changed. Load the page again, and review them")?;
        ensure!(
            import.count(Severity::Error) == 0 || order.despite_errors,
            "there are things to put right first"
        );
        let since = &crate::withdrawn::gone(&self.session.firm)? - &draft.withdrawn_before;
        if let Some(Item { invoice, .. }) =
            import.items.iter().find(|it| since.contains(&identity(&it.invoice)))
        {
            bail!(
                "nothing was sent. Invoice {} with {} was withdrawn after these files were added, and they would bring it \
                 back. Remove them, and add files that are up to date",
                invoice.number,
                invoice.counterparty
            );
        }
        self.start(Edit::Replace(import.items.clone(), order)).inspect(|_| draft.is_sent = true)
    }

    pub async fn send_again(self: &Arc<Self>) -> Result<Value> {
        let _one_at_a_time = self.draft.lock().await;
        unlisted::ensure_none(&self.session.firm)?;
        self.start(Edit::Keep)
    }

    pub async fn withdraw(self: &Arc<Self>, invoice: Option<Invoice>) -> Result<Value> {
        let _one_at_a_time = self.draft.lock().await;
        self.start(Edit::Withdraw(invoice))
    }

    pub async fn set_pay_day(self: &Arc<Self>, (invoice, date): (Invoice, Option<Date>)) -> Result<Value> {
        let _one_at_a_time = self.draft.lock().await;
        self.start(Edit::PayDay(invoice, date))
    }

    /// Takes over a newer book.
    pub async fn recover(&self) -> Result<Value> {
        let _one_at_a_time = self.draft.lock().await;
        self.session.recover().await.map(|()| Value::Null)
    }

    /// Answers whether a book is being sent for it.
    pub async fn choose(self: &Arc<Self>, choices: Choices) -> Result<Value> {
        let _one_at_a_time = self.draft.lock().await;
        self.session.firm.set_choices(choices)?;
        let has_a_book = !self.session.firm.invoices()?.is_empty();
        if has_a_book {
            self.start(Edit::Keep)?;
        }
        Ok(has_a_book.into())
    }

    fn start(self: &Arc<Self>, edit: Edit) -> Result<Value> {
        ensure!(!self.progress.borrow().is_sending, "a book is being sent already");
        let named = self.progress.borrow().named.clone();
        self.progress.send_replace(Progress { is_sending: true, named, ..Progress::default() });
        let app = self.clone();
        gridlock_client::runtime::spawn(async move {
            let sent = app.send(edit).await;
            app.progress.send_modify(|progress| {
                let is_doubted = sent
                    .as_ref()
                    .is_err_and(|error| matches!(failure::code_of(error), "wrong_run" | "may_undo"));
                progress.may_confirm = is_doubted || !progress.held_back.is_empty();
                progress.outcome =
                    Some(sent.map_or_else(|error| Outcome::Failed(sentence(&error)), Outcome::Saved));
                progress.is_sending = false;
            });
        });
        Ok(Value::Null)
    }

    async fn list(&self, items: Vec<Item>, order: Order) -> Result<()> {
        let firm = &self.session.firm;
        let is_answered = order.booked_through.is_some() || self.session.runs_to_book(&items)?.is_empty();
        ensure!(is_answered, "a new statement has just come. Say whether you have booked it, and send again");
        firm.set_padding(Padding { hide_partners: order.hide_partners, ..firm.padding()? })?;
        if order.as_stated {
            // The tick is not for what the command line has named meanwhile.
            shown::forget_all_but(firm, &self.progress.borrow().named)?;
        }
        let booked = Booked { through: order.booked_through, is_confirmed: order.as_stated };
        self.session.list(items, booked, Earlier::Withdraw, |doubts| self.show(doubts)).await?;
        self.draft.lock().await.withdrawn_before.clear();
        Ok(())
    }

    fn show(&self, doubts: &[Doubt]) {
        self.progress.send_modify(|progress| {
            (progress.held_back, progress.named) =
                (doubts.iter().map(describe_doubt).collect(), doubts.into());
        });
    }

    async fn send(&self, edit: Edit) -> Result<RunId> {
        let firm = &self.session.firm;
        // The tab may be closed while this hangs. So an edit comes before it, and files are noted.
        let fetch = async { failure::only_unreachable(self.session.fetch().await) };
        let is_whole = matches!(edit, Edit::Replace(..) | Edit::Withdraw(None));
        if !is_whole {
            self.session.ensure_list_is_current()?;
        }
        let missing =
            Failure::new("no_such_invoice", "nothing was changed, since that invoice is no longer listed");
        let unreachable = match edit {
            Edit::Replace(items, order) => {
                let listing = async {
                    let unreachable = fetch.await?;
                    self.list(items, order).await.map(|()| unreachable)
                };
                Unlisted::whole_book().during(firm, listing).await?
            }
            Edit::Withdraw(which) => {
                let count = crate::withdrawn::withdraw(firm, |it| {
                    which.as_ref().is_none_or(|which| identity(which) == identity(it))
                })?;
                // A withdrawal that has failed may be repeated.
                let gone = crate::withdrawn::gone(firm)?;
                ensure!(count > 0 || which.is_none_or(|it| gone.contains(&identity(&it))), missing);
                if is_whole {
                    unlisted::forget(firm)?;
                }
                fetch.await?
            }
            Edit::PayDay(which, date) => {
                {
                    let _lock = crate::withdrawn::lock_edits(firm)?;
                    let count = firm.set_pay_day(|it| identity(it) == identity(&which), date.map(day_of))?;
                    ensure!(count > 0, missing);
                }
                fetch.await?
            }
            Edit::Keep => fetch.await?,
        };
        if let Some(error) = unreachable {
            return Err(error.into());
        }
        if !is_whole {
            self.session.ensure_list_is_current()?;
        }
        let show = |receipt: &Receipt| {
            self.progress.send_modify(|progress| {
                let server = receipt.server.get();
                if !progress.receipts.contains(&server) {
                    progress.receipts.push(server);
                }
            });
        };
        let tell = |Differences { added, changed, dropped, .. }| {
            let (added, changed, dropped) = (added.len(), changed.len(), dropped.len());
            let text = format!(
                "{REPLACES_A_NEWER_BOOK} Against it: {added} new, {changed} changed, {dropped} dropped."
            );
            self.progress.send_modify(|progress| progress.replaced = Some(text));
            Ok(())
        };
        let saved = if is_whole {
            self.session.send_whole(tell, show).await?
        } else {
            self.session.send_edit(show).await?
        };
        Unsent::forget(firm)?;
        let doubts = firm.held_back(saved.admission.book)?;
        self.show(&doubts);
        shown::note(firm, &doubts)?;
        Ok(saved.admission.run)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::tests::{numbers, without_servers};

    #[tokio::test]
    async fn a_withdrawal_that_reaches_no_server_is_kept_and_marked_as_unsaved() {
        let dir = tempfile::tempdir().unwrap();
        let app = App::new(without_servers(dir.path()));
        let paid = app.session.firm.invoices().unwrap().remove(0).invoice;
        let error = app.send(Edit::Withdraw(Some(paid))).await.unwrap_err();
        assert_eq!(failure::code_of(&error), "servers_unreachable");
        assert!(app.session.firm.has_unsaved_changes().unwrap());
        assert_eq!(numbers(&app.session), ["2"]);
    }

    #[tokio::test]
    async fn an_edit_finds_its_invoice_under_another_spelling_or_says_that_it_has_not() {
        let dir = tempfile::tempdir().unwrap();
        let app = App::new(without_servers(dir.path()));
        let listed = app.session.firm.invoices().unwrap().remove(0).invoice;
        let shown = |number: &str| Invoice { number: number.into(), ..listed.clone() };
        for edit in [Edit::Withdraw(Some(shown("3"))), Edit::PayDay(shown("3"), None)] {
            assert_eq!(failure::code_of(&app.send(edit).await.unwrap_err()), "no_such_invoice");
        }
        // The second time, it is only sent again.
        for _ in 0..2 {
            let error = app.send(Edit::Withdraw(Some(shown("INV-001")))).await.unwrap_err();
            assert_eq!(failure::code_of(&error), "servers_unreachable");
            assert_eq!(numbers(&app.session), ["2"]);
        }
    }

    #[tokio::test]
    async fn files_that_are_still_on_the_page_do_not_undo_a_withdrawal() {
        let dir = tempfile::tempdir().unwrap();
        let app = App::new(without_servers(dir.path()));
        let file = b"side,counterparty,number,amount\npayable,B,1,1.00\npayable,B,2,1.00";
        let send = async || {
            let revision = app.review().await.unwrap()["revision"].clone();
            let order =
                serde_json::json!({"revision": revision, "despite_errors": false, "hide_partners": false});
            app.start_sending(serde_json::from_value(order).unwrap()).await
        };
        app.add_file("open.csv".into(), file.into()).await.unwrap();
        crate::withdrawn::withdraw(&app.session.firm, |it| it.number == "1").unwrap();
        assert!(send().await.unwrap_err().to_string().contains("Invoice 1 with B was withdrawn"));
        // A person who gives the file again means it.
        app.add_file("open.csv".into(), file.into()).await.unwrap();
        send().await.unwrap();
    }

    #[tokio::test]
    async fn a_tick_confirms_only_what_the_page_has_named() {
        use gridlock_client::{Answers, Reason};

        let dir = tempfile::tempdir().unwrap();
        let app = App::new(without_servers(dir.path()));
        let (firm, list) = (&app.session.firm, app.session.firm.invoices().unwrap());
        let doubts = Vec::from_iter(list.iter().map(|it| Doubt::new(it, RunId(1), Reason::MayBillAnew)));
        app.show(&doubts[..1]);
        shown::note(firm, &doubts).unwrap();
        let items = list
            .into_iter()
            .map(|it| Item { invoice: it.invoice, is_as_issued: false, files: Vec::new() })
            .collect();
        let order = Order {
            revision: 0,
            despite_errors: false,
            hide_partners: false,
            booked_through: None,
            as_stated: true,
        };
        app.list(items, order).await.unwrap();
        let answered = firm.invoices().unwrap().into_iter().map(|it| it.answers != Answers::default());
        assert_eq!(Vec::from_iter(answered), [true, false]);
    }

    #[tokio::test]
    async fn no_change_is_forgotten_with_a_tab_that_is_closed_while_it_waits_for_the_servers() {
        let dir = tempfile::tempdir().unwrap();
        let app = App::new(without_servers(dir.path()));
        let cut_short = async |edit| {
            tokio::select! {
                biased;
                _ = app.send(edit) => panic!("it did not wait for the servers"),
                () = async {} => {}
            }
        };
        cut_short(Edit::Withdraw(Some(app.session.firm.invoices().unwrap().remove(0).invoice))).await;
        assert_eq!(numbers(&app.session), ["2"]);

        let order = serde_json::json!({"revision": 0, "despite_errors": false, "hide_partners": false});
        cut_short(Edit::Replace(Vec::new(), serde_json::from_value(order).unwrap())).await;
        assert_eq!(failure::code_of(&app.send_again().await.unwrap_err()), "no_invoices");
    }
}
