//! Keeping the page in step with the charter: taking a fresh copy, and telling when it names another page.

use anyhow::{Context, Result, ensure};
use gridlock_protocol::Charter;
use serde_json::{Value, json};

use super::{App, Program};

/// The hash of the page that the charter named when the firm last took note of it.
const NOTED_PAGE: &str = "page.txt";

impl Program {
    pub(super) async fn renew_charter(&self, bytes: &[u8]) -> Result<Value> {
        let mut app = self.app.lock().await;
        self.folder.open()?.firm.renew_charter(&app.fresh_charter(bytes)?)?;
        *app = App::new(self.folder.open()?);
        Ok(Value::Null)
    }
}

impl App {
    /// What the user must compare before a copy is taken.
    pub(super) fn describe_charter(&self, bytes: &[u8]) -> Result<Value> {
        Ok(json!(self.fresh_charter(bytes)?.digest()))
    }

    fn fresh_charter(&self, bytes: &[u8]) -> Result<Charter> {
        let fresh = Charter::from_toml(&String::from_utf8_lossy(bytes)).context("this is not a charter")?;
        let own = self.session.firm.charter();
        ensure!(fresh.id() == own.id(), "this is the charter of another cooperative");
        ensure!(fresh.amendments() >= own.amendments(), "this copy is older than the one that you have");
        Ok(fresh)
    }

    /// The hash of the page that the charter names, if that has changed since the firm took note.
    pub(super) fn new_page(&self) -> Result<Option<String>> {
        let firm = &self.session.firm;
        let Some(noted) = firm.read_file(NOTED_PAGE)? else { return self.note_page().map(|_| None) };
        Ok(firm.charter().terms().web.page_sha256.clone().filter(|hash| hash.as_bytes() != noted))
    }

    pub(super) fn note_page(&self) -> Result<Value> {
        let firm = &self.session.firm;
        firm.write_file(
            NOTED_PAGE,
            firm.charter().terms().web.page_sha256.as_deref().unwrap_or_default().as_bytes(),
        )?;
        Ok(Value::Null)
    }
}
