//! Turns requests and answers into events, and writes them down as they happen.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use gridlock_book::{FirmTag, Line, Told, read_statement};
use gridlock_client::{Client, SealedBook};
use gridlock_net::NetError;
use gridlock_protocol::{
    Admission, Attestation, BookId, Dateline, Digest, Question, Request, Response, ServerId, StatementBundle,
    day_of,
};
use gridlock_sharing::Seeds;
use parking_lot::Mutex;

use crate::history::{Answer, Asked, Book, Event, Firm, Run, Setting, Statement, What};

/// Writes one history.
pub struct Recorder {
    /// Answers are verified under the newest charter that it has learnt.
    pub(super) client: Client,
    pub(super) ids: Vec<String>,
    firms: HashMap<FirmTag, Firm>,
    books: Mutex<HashMap<BookId, Reading>>,
    /// The first valid copy of each statement.
    bundles: Mutex<HashMap<(Firm, Run), StatementBundle>>,
    /// The wall clock is read once, so that its steps cannot reorder events.
    origin: (Instant, Duration),
    file: Mutex<File>,
}

/// What it takes to read a book's statements.
#[derive(Clone)]
pub(super) struct Reading {
    pub book: Book,
    pub sealed: Arc<SealedBook>,
    pub slot_of: Vec<u32>,
    pub seeds: Seeds,
}

impl Recorder {
    /// Begins a history of the firms with these `ids`. See [`Setting`] for the rest.
    pub fn create(
        path: &Path,
        client: Client,
        ids: &[String],
        alone: bool,
        liars: &[ServerId],
    ) -> io::Result<Arc<Self>> {
        let terms = client.charter().terms();
        let setting = Setting {
            firms: ids.into(),
            alone,
            audited: terms.auditor.is_some(),
            gives_reasons: terms.gives_reasons,
            limits: *client.charter().limits(),
            liars: liars.into(),
        };
        let recorder = Self {
            client,
            ids: ids.into(),
            firms: ids.iter().enumerate().map(|(firm, id)| (FirmTag::of(id), firm)).collect(),
            books: Mutex::default(),
            bundles: Mutex::default(),
            origin: (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().map_err(io::Error::other)?),
            file: Mutex::new(File::create(path)?),
        };
        recorder.note(What::Began(setting));
        Ok(Arc::new(recorder))
    }

    /// The history's clock.
    pub fn now_ms(&self) -> u64 {
        (self.origin.1 + self.origin.0.elapsed()).as_millis() as u64
    }

    /// Records something that happens now.
    pub fn note(&self, what: What) {
        self.note_since(self.now_ms(), what);
    }

    /// Records something that ends now.
    pub fn note_since(&self, from_ms: u64, what: What) {
        let event = Event { from_ms, to_ms: self.now_ms(), what };
        let line = serde_json::to_string(&event).expect("events are plain data") + "\n";
        self.file.lock().write_all(line.as_bytes()).expect("a history with gaps would be worthless");
    }

    pub(super) fn wrote(&self, id: BookId, reading: Reading) {
        self.note(What::Wrote(reading.book.clone()));
        self.books.lock().insert(id, reading);
    }

    pub(super) fn book(&self, id: BookId) -> Option<Book> {
        self.books.lock().get(&id).map(|reading| reading.book.clone())
    }

    /// A firm's statement, if some server has handed it out, and its book.
    pub(super) fn fetched(&self, firm: Firm, run: Run) -> Option<(StatementBundle, Reading)> {
        let bundle = self.bundles.lock().get(&(firm, run)).cloned()?;
        let reading = self.books.lock().get(&bundle.slice.book).cloned()?;
        Some((bundle, reading))
    }

    /// Records one server's answer to one request, and returns it as recorded.
    pub(super) fn exchange(
        &self,
        server: ServerId,
        asker: Option<Firm>,
        request: &Request,
        took: Duration,
        outcome: &Result<Response, NetError>,
    ) -> Answer {
        let from_ms = self.now_ms() - took.as_millis() as u64 - 1;
        let answer = match outcome {
            Ok(response) => self.answer(server, request, response).unwrap_or_else(Answer::Invalid),
            Err(error @ (NetError::Unreadable(_) | NetError::WrongKey)) => Answer::Invalid(error.to_string()),
            Err(error) => Answer::Silence(error.to_string()),
        };
        let asked = self.asked(request);
        self.note_since(from_ms, What::Answered { server, asker, asked, answer: answer.clone() });
        answer
    }

    fn asked(&self, request: &Request) -> Asked {
        match request {
            Request::Status => Asked::Status,
            Request::Enrol(_) => Asked::Enrol,
            Request::Close(wish) => Asked::Close { run: wish.message.run.0 },
            Request::Nights
            | Request::Workers
            | Request::Room(_)
            | Request::Trips(_)
            | Request::DiskShortage(_) => {
                unreachable!("no recorded client is a manager")
            }
            Request::Time(_) => unreachable!("no observer is shown the time"),
            Request::Member(_) => unreachable!("no recorded client replaces a key"),
            Request::Abandon(_) | Request::Reschedule(_) => unreachable!("no recorded client abandons a run"),
            Request::Refresh(_) => unreachable!("no recorded client asks for a refresh"),
            Request::Amend(_) | Request::Enactments(_) => unreachable!("no observer is shown amendments"),
            Request::Save(deposit) => {
                let header = &deposit.signed.header;
                Asked::Save { firm: self.firms[&header.firm], sequence: header.sequence }
            }
            Request::Ask(signed) => match signed.question {
                Question::Account(tag) => Asked::Account { firm: self.firms[&tag] },
                Question::Book(tag, id) => {
                    Asked::Book { firm: self.firms[&tag], sequence: self.books.lock()[&id].book.sequence }
                }
                Question::Statement(tag, run) => Asked::Statement { firm: self.firms[&tag], run: run.0 },
                Question::Escrow(..) | Question::OwnSeeds(_) => {
                    unreachable!("no recorded firm loses its key")
                }
                Question::Publication(_) => unreachable!("no observer is shown a result's digest"),
                Question::Members(tag, _) | Question::MembersDigest(tag, _) => {
                    Asked::Members { firm: self.firms[&tag] }
                }
                Question::Attestation(tag, run) => Asked::Attestation { firm: self.firms[&tag], run: run.0 },
                Question::Audit(run) => Asked::Audit { run: run.0 },
            },
        }
    }

    fn answer(&self, server: ServerId, request: &Request, response: &Response) -> Result<Answer, String> {
        let question = if let Request::Ask(signed) = request { Some(signed.question) } else { None };
        let valid = |verdict: Result<(), gridlock_protocol::Invalid>| verdict.map_err(|why| why.to_string());
        match (request, question, response) {
            (.., Response::Refused(refusal)) => Ok(Answer::Refused(refusal.clone())),
            (Request::Status, _, Response::Status(status)) => Ok(Answer::Status(status.clone())),
            (Request::Enrol(_), _, Response::Enrolled { .. }) => Ok(Answer::Granted),
            (Request::Close(_), _, Response::Closed) => Ok(Answer::Granted),
            (Request::Save(deposit), _, Response::Receipt(receipt)) => {
                let (header, run) = (&deposit.signed.header, receipt.admission.run);
                let due = Admission { firm: header.firm, book: header.id(), sequence: header.sequence, run };
                if receipt.server != server || receipt.admission != due {
                    return Err("a receipt for something else".into());
                }
                valid(receipt.verify(self.client.charter())).map(|()| Answer::Receipt { run: run.0 })
            }
            (_, Some(Question::Account(_)), Response::Account(account)) => {
                Ok(Answer::Account { sequence: account.sequence })
            }
            (_, Some(Question::Book(_, id)), Response::Book(deposit)) if deposit.signed.header.id() == id => {
                valid(deposit.check_kept(server)).map(|()| Answer::Granted)
            }
            (_, Some(Question::Audit(_)), Response::Audit(share)) => {
                valid(share.verify(self.client.charter())).map(|()| Answer::Granted)
            }
            (_, Some(Question::Statement(..)), Response::Statement(bundle)) => {
                self.unseal(bundle).map(Answer::Statement)
            }
            (_, Some(Question::MembersDigest(..)), Response::MembersDigest(_)) => Ok(Answer::Granted),
            (_, Some(Question::Members(..)), Response::Members(_)) => Ok(Answer::Granted),
            (_, Some(Question::Attestation(firm, run)), &Response::Attestation { epoch, ref signature }) => {
                // Nobody can judge it without the statement, or without the amendment that began its epoch.
                let charter = self.client.charter();
                let fetched = self.fetched(self.firms[&firm], run.0).filter(|_| epoch <= charter.epoch());
                let Some((bundle, Reading { sealed, .. })) = fetched else { return Ok(Answer::Granted) };
                let dateline = &Dateline::of(charter, &bundle.certificate.message);
                let root = sealed.share_tree(&bundle, server).root();
                let attestation = Attestation { firm, run, dateline, epoch, root };
                valid(attestation.verify(charter, server, signature)).map(|()| Answer::Granted)
            }
            _ => Err("an answer to another question".into()),
        }
    }

    /// Verifies and unseals a statement, whoever's it is.
    pub(super) fn unseal(&self, bundle: &StatementBundle) -> Result<Statement, String> {
        bundle.verify(self.client.charter()).map_err(|why| why.to_string())?;
        let reading = self.books.lock().get(&bundle.slice.book).cloned();
        let Reading { book, sealed, slot_of, seeds } = reading
            .filter(|reading| self.firms.get(&bundle.slice.firm) == Some(&reading.book.firm))
            .ok_or("a certified statement of a book that its firm never wrote")?;
        let shape = sealed.header().shape;
        let slots = read_statement(shape, &bundle.unseal(&seeds, shape.statement_bytes()))
            .map_err(|why| why.to_string())?;
        let lines: Vec<_> = slot_of.iter().map(|&slot| slots[slot as usize]).collect();
        let blank = Line { open_cents: 0, setoff_cents: 0, told: Told::Nothing };
        let used = |lines: &[Line]| lines.iter().filter(|&&line| line != blank).count();
        let told = lines.iter().enumerate().filter(|(_, line)| line.told != Told::Nothing);
        let publication = &bundle.certificate.message;
        self.bundles.lock().entry((book.firm, publication.run.0)).or_insert_with(|| bundle.clone());
        Ok(Statement {
            publication: Digest::of("publication", publication),
            run: publication.run.0,
            day: day_of(publication.date(self.client.charter())),
            firms: publication.firms as usize,
            seed: publication.seed,
            certified: publication.certified,
            firm: book.firm,
            sequence: book.sequence,
            dirty_padding: used(&slots) != used(&lines),
            told: told.map(|(place, line)| (place, line.told == Told::Matched)).collect(),
            lines: lines.iter().map(|line| (line.open_cents, line.setoff_cents)).collect(),
        })
    }
}
