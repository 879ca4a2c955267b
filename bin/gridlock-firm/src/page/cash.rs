//! A deposit with a fund on the page.

use std::sync::Arc;

use anyhow::{Error, Result};
use serde::Deserialize;
use serde_json::{Value, json};

use super::App;
use crate::cash::Wish;
use crate::typed;

/// The form, with the button that was pressed.
#[derive(Deserialize)]
pub struct Form {
    button: Button,
    fund: String,
    limit: String,
    balance: String,
    amount: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Button {
    Join,
    PayIn,
    PayOut,
    Leave,
}

impl App {
    pub fn cash(&self) -> Result<Value> {
        let (cash, text) = self.session.cash()?;
        Ok(json!({"cash": cash, "text": text}))
    }

    pub async fn change_cash(
        self: &Arc<Self>,
        Form { button, fund, limit, balance, amount }: Form,
    ) -> Result<Value> {
        let cents = |text: &str| typed::cents(text.trim()).map_err(Error::msg);
        let wish = match button {
            Button::Join => Wish::Join {
                fund,
                limit_cents: cents(&limit)?,
                balance_cents: (!balance.trim().is_empty()).then(|| cents(&balance)).transpose()?,
                posted_through: None,
            },
            Button::PayIn => Wish::PayIn { cents: cents(&amount)? },
            Button::PayOut => Wish::PayOut { cents: Some(cents(&amount)?) },
            Button::Leave => Wish::Leave,
        };
        let account = self.agreed_account().await?;
        self.start(|session, progress| {
            progress.add("your deposit".into());
            session.wish(wish, account.as_ref()).map(drop)
        })
        .await
    }
}
