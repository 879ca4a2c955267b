//! What the bookkeeper's page asks of the program behind it. That is `firm ui` on the same computer, or this very
//! crate inside the page, as WebAssembly. Either way the page is the one in `assets/`, and the answers come from here.

mod book;
mod cash;
mod charter;
mod draft;
mod names;
mod overview;
mod paying;
mod payment_runs;
mod review;
mod sending;
mod standing;

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use gridlock_client::rules::Rejection;
use gridlock_client::{Error, Host, System, Trouble};
use gridlock_protocol::{Account, Digest, Refusal, RunId};
use serde_json::{Value, from_slice, json};
use tokio::sync::{Mutex, watch};

#[cfg(target_family = "wasm")]
pub(crate) use self::charter::read_charter;
use crate::partner_list::PartnerList;
use crate::session::{Folder, Session};
use crate::standing::Matter;

/// How many rows of each list go to the page.
const SHOWN: usize = 500;
/// The page soon asks again.
const TIMEOUT: Duration = Duration::from_secs(10);

/// The program behind one firm's page.
pub struct Program {
    /// It is opened anew when the firm takes a fresh charter or a new key.
    app: Mutex<Arc<App>>,
}

impl Program {
    /// Opens the firm that is kept in `folder`.
    pub fn open(folder: PathBuf) -> Result<Self> {
        Self::open_on(Arc::new(System), folder)
    }

    /// The same, with another clock and network than this machine's.
    pub fn open_on(host: Arc<dyn Host>, path: PathBuf) -> Result<Self> {
        let folder = Folder { host, path };
        Ok(Self { app: Mutex::new(Arc::new(App::open(folder)?)) })
    }

    /// An error is a sentence, which the page shows as it is.
    pub async fn answer(&self, call: Call<'_>) -> Result<Value, String> {
        let answer = match (call.method, call.path) {
            ("PUT", "charter") => self.renew_charter(&call.body).await,
            _ => async { self.present().await?.answer(call).await }.await,
        };
        answer.map_err(|error| sentence(&error))
    }

    async fn present(&self) -> Result<Arc<App>> {
        let mut app = self.app.lock().await;
        if footing(&app.session)? != app.footing {
            *app = app.reopen()?.into();
        }
        Ok(app.clone())
    }
}

/// A page begins anew when one of these changes: the key, or what is known of a restore of the servers.
fn footing(session: &Session) -> Result<Footing> {
    Ok((session.firm.read_file("firm.key")?.map(|bytes| Digest::of_bytes(&bytes)), session.firm.restored()?))
}

type Footing = (Option<Digest>, Option<gridlock_client::Restore>);

/// One firm, and what its page is in the middle of.
struct App {
    folder: Folder,
    session: Session,
    footing: Footing,
    draft: Arc<Mutex<draft::Draft>>,
    progress: watch::Sender<sending::Progress>,
    payments: watch::Sender<paying::Payments>,
    /// Held while a change is queued, and while a sending decides to end. So none is left behind.
    gate: Arc<Mutex<()>>,
    /// Of the last fetch or sending on which five servers agreed.
    account: watch::Sender<Option<Account>>,
    /// A run that may have closed without that account's showing it.
    unconfirmed_run: watch::Sender<Option<RunId>>,
    fetched: Mutex<overview::Fetched>,
    standing: Mutex<Option<(standing::Signs, Value)>>,
    book: Mutex<book::Book>,
}

/// A request of the page. Only a `GET` changes nothing.
pub struct Call<'a> {
    /// As in HTTP.
    pub method: &'a str,
    /// What is asked for, such as `overview`.
    pub path: &'a str,
    /// The file, contact or statement that it is about. For a payment run, its order as JSON.
    pub name: String,
    /// JSON, or a file.
    pub body: Vec<u8>,
}

impl App {
    fn open(folder: Folder) -> Result<Self> {
        let session = folder.open()?;
        Ok(Self {
            footing: footing(&session)?,
            session,
            folder,
            draft: Arc::default(),
            progress: watch::Sender::default(),
            payments: watch::Sender::default(),
            gate: Arc::default(),
            account: watch::Sender::default(),
            unconfirmed_run: watch::Sender::default(),
            fetched: Mutex::default(),
            standing: Mutex::default(),
            book: Mutex::default(),
        })
    }

    /// It keeps the files on the page, and any sending that is under way.
    fn reopen(&self) -> Result<Self> {
        Ok(Self {
            draft: self.draft.clone(),
            progress: self.progress.clone(),
            payments: self.payments.clone(),
            gate: self.gate.clone(),
            ..Self::open(self.folder.clone())?
        })
    }

    async fn answer(self: &Arc<Self>, Call { method, path, name, body }: Call<'_>) -> Result<Value> {
        match (method, path) {
            ("GET", "firm") => return self.firm(),
            ("GET", "overview") => return self.overview().await,
            ("GET", "standing") => return self.standing().await,
            ("POST", "read") => return self.forget_news(from_slice(&body)?),
            ("GET", "book") => return self.read_book().await,
            ("POST", "rows") => return self.rows(from_slice(&body)?).await,
            ("GET", "invitations") => return self.invitations().await,
            ("GET", "statement") => return self.statement(&name),
            ("GET", "month") => return self.month(&name),
            ("GET", "details") => return self.details(&name),
            ("POST", "notice") => return self.notice(from_slice(&body)?),
            ("POST", "charter") => return self.describe_charter(&body),
            ("POST", "page") => return self.session.note_page().map(|()| Value::Null),
            ("POST", "pay-day") => return self.set_pay_day(from_slice(&body)?).await,
            ("POST", "choices") => return self.choose(from_slice(&body)?).await,
            ("GET", "progress") => return Ok(json!(*self.progress.borrow())),
            ("GET", "list") => return Ok(json!(PartnerList::for_partner(&self.session, &name).await?)),
            ("PUT", "file") => return self.add_file(name, body).await,
            ("DELETE", "folder") => return Ok(self.remove_folder(&name).await),
            ("POST", "comparison") => return self.compare(&body).await,
            ("PUT", "contacts") => return self.add_contacts(name, body).await,
            ("POST", "send") => return self.start_sending(from_slice(&body)?).await,
            ("POST", "send-watched") => return self.send_watched(from_slice(&body)?).await,
            ("POST", "send-again") => return self.send_again().await,
            ("POST", "send-unasked") => return self.send_unasked().await,
            ("POST", "withdraw") => return self.withdraw(from_slice(&body)?).await,
            ("POST", "pay") => return self.pay(from_slice(&body)?).await,
            ("GET", "payment-runs") => return self.payment_runs(),
            ("POST", "payment-run") => {
                return self.make_payment_run(from_slice(name.as_bytes())?, body).await;
            }
            ("POST", "save-payment-run") => return self.save_payment_run(from_slice(&body)?).await,
            ("POST", "cancel-payment-run") => return self.cancel_payment_run(from_slice(&body)?).await,
            ("GET", "cash") => return self.cash(),
            ("POST", "cash") => return self.change_cash(from_slice(&body)?).await,
            ("DELETE", "payments") => return Ok(self.close_payments()),
            ("POST", "confirm") => return self.confirm(from_slice(&body)?).await,
            ("POST", "confirm-listed") => return self.confirm_listed(&from_slice::<String>(&body)?).await,
            ("POST", "written") => return self.date_file(&name, from_slice(&body)?).await,
            ("GET", "review") => {}
            ("DELETE", "file") => self.remove_file(&name).await,
            ("POST", "stated") => self.state_files(from_slice(&body)?).await,
            ("POST", "booked") => self.say_booked(from_slice(&body)?).await,
            ("POST", "side") => self.choose_side(from_slice(&body)?).await,
            ("POST" | "DELETE", _) => {
                self.change_settings(|settings| {
                    match (method, path) {
                        ("POST", "mapping") => settings.add_mapping(from_slice(&body)?)?,
                        ("POST", "encoding") => settings.set_encoding(from_slice(&body)?)?,
                        ("DELETE", "encoding") => settings.encoding = None,
                        ("POST", "dates") => settings.date_order = from_slice(&body)?,
                        ("POST", "meaning") => {
                            let (question, is_debt) = from_slice(&body)?;
                            settings.set_meaning(question, is_debt);
                        }
                        ("POST", "contacts") => {
                            let answers: Vec<(String, Option<String>)> = from_slice(&body)?;
                            settings
                                .set_contacts(answers.iter().map(|(name, id)| (&**name, id.as_deref())))?;
                        }
                        ("DELETE", "contact") => settings.forget_contact(&name),
                        _ => bail!("there is no such setting"),
                    }
                    Ok(())
                })
                .await?
            }
            _ => bail!("there is no such request"),
        }
        self.review().await
    }

    fn firm(&self) -> Result<Value> {
        let (firm, charter) = (&self.session.firm, self.session.firm.charter());
        let terms = charter.terms();
        let sheet = firm.sheet()?;
        Ok(json!({
            "id": firm.id(),
            "folder": self.folder.path.file_name().map(|it| it.to_string_lossy()),
            "key": firm.public_key(),
            "cooperative": terms.name,
            "currency": terms.currency,
            "operators": terms.operators.iter().map(|operator| &operator.name).collect::<Vec<_>>(),
            "modes": crate::Modes::of(charter).to_string(),
            "hides_members": charter.hides_members(),
            "gives_reasons": terms.gives_reasons,
            "choices": sheet.choices,
            "due_within_days": sheet.due_within_days,
            "has_a_deposit": sheet.cash.is_some_and(|it| !it.is_fund),
            "hides_partners": sheet.padding.hide_partners,
        }))
    }
}

/// A matter with advice that can be followed on a page, where there are no options.
pub(crate) fn reworded(Matter { code, message }: &Matter) -> String {
    let Some((before, _)) = message.split_once("`--booked-through").filter(|_| *code != "findings") else {
        return message.split_once(crate::report::HOW_TO_CONFIRM).map_or(message.clone(), |it| {
            format!("{}. If it is open, confirm that under “Held back” on the firm's page.", it.0)
        });
    };
    let facts = before.rsplit_once(". ").map_or(before, |(facts, _)| facts);
    format!(
        "{facts}. Book that run if you have not. Then add the export on the firm's page, and choose what is booked."
    )
}

/// Errors are worded to follow `error: `, and for the command line. On the page they stand alone.
pub fn sentence(error: &anyhow::Error) -> String {
    let text = match error.downcast_ref() {
        Some(Error::Refused(Refusal::OverQuota { slots, .. })) => {
            format!(
                "you have more invoices than the operators allow you: ask them to raise your limit to {slots} slots or more"
            )
        }
        Some(Error::Rejected(Rejection::SayWhatIsBooked(_))) => {
            "a new statement has just come. Say whether you have booked it, and send again".into()
        }
        Some(Error::CharterTooOld) => {
            "the servers have not confirmed your charter for 300 days. Get a fresh copy from the \
            cooperative, and choose it under “The cooperative's file”"
                .into()
        }
        Some(Error::NoQuorum(troubles)) => format!(
            "too few servers answered: {} of the seven did not, and five are needed. Check your connection, and try \
             again later",
            troubles.0.iter().filter(|(_, trouble)| *trouble != Trouble::Alone).count()
        ),
        Some(Error::File { path, problem }) => match problem.kind() {
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof => {
                format!("the file {} is damaged", path.display())
            }
            _ => format!("the file {} cannot be used: {problem}", path.display()),
        },
        _ => format!("{error:#}").replace(" (--as-stated)", ""),
    };
    let begins_with_a_file = text.split(' ').next().is_some_and(|word| word.contains(['.', '/']));
    if begins_with_a_file {
        return text + ".";
    }
    let mut chars = text.chars();
    chars.next().into_iter().flat_map(char::to_uppercase).chain(chars).chain(['.']).collect()
}
