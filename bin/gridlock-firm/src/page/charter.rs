//! Keeping the page in step with the charter: taking a fresh copy, and telling when it names another page.

use anyhow::{Result, anyhow, ensure};
use gridlock_protocol::{Charter, CharterError, Succession};
use serde_json::{Value, json};

use super::{App, Program};
use crate::session::Session;

/// The hash of the page that the charter named when the firm last took note of it.
const NOTED_PAGE: &str = "page.txt";

/// What the parser says is of no use to somebody who has chosen the wrong file.
pub fn read_charter(text: &str) -> Result<Charter> {
    let wrong = "this is not a charter, or it is damaged. Choose the file charter.toml as the cooperative gave it to you";
    Charter::from_toml(text).map_err(|error| match error {
        CharterError::Syntax(_) => anyhow!(wrong),
        error => anyhow!(error).context("this charter cannot be used"),
    })
}

impl Program {
    pub(super) async fn renew_charter(&self, bytes: &[u8]) -> Result<Value> {
        let mut app = self.app.lock().await;
        app.folder.open()?.firm.renew_charter(&app.fresh_charter(bytes)?)?;
        *app = App { account: app.account.clone(), ..app.reopen()? }.into();
        Ok(Value::Null)
    }
}

impl App {
    /// What the user must compare before a copy is taken.
    pub(super) fn describe_charter(&self, bytes: &[u8]) -> Result<Value> {
        Ok(json!(self.fresh_charter(bytes)?.digest()))
    }

    fn fresh_charter(&self, bytes: &[u8]) -> Result<Charter> {
        let fresh = read_charter(&String::from_utf8_lossy(bytes))?;
        let own = self.session.firm.charter();
        ensure!(fresh.id() == own.id(), "this is the charter of another cooperative");
        ensure!(fresh.compare(own) != Succession::Behind, "this copy is older than the one that you have");
        Ok(fresh)
    }

    /// The hash of the page that the charter names, if that has changed since the firm took note.
    pub(super) fn new_page(&self) -> Result<Option<String>> {
        let firm = &self.session.firm;
        let Some(noted) = firm.read_file(NOTED_PAGE)? else { return self.session.note_page().map(|()| None) };
        Ok(firm.charter().terms().web.page_sha256.clone().filter(|hash| hash.as_bytes() != noted))
    }
}

impl Session {
    /// Takes the page that the charter names for the one in use.
    pub fn note_page(&self) -> Result<()> {
        let firm = &self.firm;
        firm.write_file(
            NOTED_PAGE,
            firm.charter().terms().web.page_sha256.as_deref().unwrap_or_default().as_bytes(),
        )?;
        Ok(())
    }
}
