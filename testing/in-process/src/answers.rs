//! What a server answers a firm.

use std::time::Duration;

use gridlock_book::FirmTag;
use gridlock_fixtures::operator_key;
use gridlock_protocol::{
    Account, Admission, Attestation, Dateline, Deposit, Health, MemberPrefix, MembersDigest, Question,
    Receipt, Refusal, Request, Response, RunId, ServerId, Signable, SignedQuestion, StatementBundle, Status,
    VariantSince,
};
use gridlock_rules::state::Summary;
use tokio::time::sleep;

use crate::{Conduct, Cooperative, Servers, books::Stored, host::SESSION};

const POLL: Duration = Duration::from_millis(1);

impl Cooperative {
    pub(crate) async fn answer(&self, me: ServerId, request: Request) -> Response {
        let conduct = self.faults().conduct[me.index()];
        let truth = match request {
            Request::Save(deposit) => self.save(me, *deposit).await.map(|admission| {
                let is_wrong = matches!(conduct, Conduct::WrongRun);
                let batch = [Admission {
                    run: if is_wrong { admission.run.next() } else { admission.run },
                    ..admission
                }];
                Response::Receipt(
                    Receipt::sign_batch(self.charter().id(), me, &operator_key(me), &batch).remove(0).into(),
                )
            }),
            Request::Ask(asked) => self.servers().ask(me, &asked),
            Request::Enactments(known) => {
                Ok(Response::Enactments(self.servers().log.charter.enactments_after(known)))
            }
            Request::Status => Ok(Response::Status(self.servers().status().into())),
            Request::Time(_) => {
                let ahead = self.faults().firms_clock_is_ahead_by;
                Ok(Response::Time(VariantSince((self.servers().now - ahead).as_millisecond() as u64)))
            }
            _ => Err(Refusal::Malformed),
        };
        match (conduct, truth.unwrap_or_else(Response::from)) {
            (Conduct::Mute, _) => std::future::pending().await,
            (Conduct::Liar(lie), truth) => lie(truth),
            (_, truth) => truth,
        }
    }

    async fn save(&self, me: ServerId, deposit: Deposit) -> Result<Admission, Refusal> {
        let id = deposit.signed.header.id();
        {
            let faults = &mut *self.faults();
            if std::mem::take(&mut faults.holds_the_next_book) {
                faults.held = Some(id);
            }
        }
        while self.faults().held == Some(id) {
            sleep(POLL).await;
        }
        if self.faults().lost == Some(id) {
            return Err(Refusal::Malformed);
        }
        if !(self.faults().takes_books_of)(&deposit.signed.header) {
            return Err(Refusal::Busy);
        }
        deposit.check(me)?;
        let summary = self.servers().store(deposit)?;
        loop {
            {
                let servers = &mut *self.servers();
                if let Some(admission) = servers.log.store(me, summary, servers.now)? {
                    return Ok(admission);
                }
            }
            sleep(POLL).await;
        }
    }
}

impl Servers {
    fn store(&mut self, deposit: Deposit) -> Result<Summary, Refusal> {
        let firm = self.log.state.firm(deposit.signed.header.firm)?;
        deposit.signed.verify(self.log.charter.id(), &firm.member.key).map_err(|_| Refusal::Unauthorised)?;
        let summary = Summary::of(&deposit.signed.header, firm.generation);
        let seeds = deposit.seeds.clone();
        self.books.entry(summary.id).or_insert(Stored::new(deposit)).add_holder(seeds);
        Ok(summary)
    }

    fn ask(&self, me: ServerId, asked: &SignedQuestion) -> Result<Response, Refusal> {
        let charter = &self.log.charter;
        let tag = asked.question.firm().ok_or(Refusal::Unauthorised)?;
        let firm = self.log.state.firm(tag)?;
        asked.verify(charter.id(), me, SESSION, &firm.member.key).map_err(|_| Refusal::Unauthorised)?;
        Ok(match asked.question {
            Question::Account(_) => Response::Account(self.account(tag)?.into()),
            Question::Book(_, id) => {
                firm.book(id).ok_or(Refusal::NotKept)?;
                Response::Book(self.books[&id].deposit_at(me).into())
            }
            Question::Statement(_, run) => Response::Statement(self.statement(tag, run)?.clone().into()),
            Question::Publication(VariantSince((_, run))) => {
                self.check_published(run)?;
                let (_, bundle) = self.statements.iter().find(|it| it.0.1 == run).ok_or(Refusal::NotKept)?;
                Response::Publication(VariantSince(bundle.certificate.message.digest(charter.id())))
            }
            Question::Members(..) if charter.hides_members() => Response::Members(Vec::new()),
            Question::MembersDigest(..) if charter.hides_members() => Response::MembersDigest(Vec::new()),
            Question::Members(_, known) => {
                Response::Members(self.log.state.enrolled_after(known, MemberPrefix::MAX_AN_ANSWER).into())
            }
            Question::MembersDigest(_, known) => Response::MembersDigest(MembersDigest::of_stretches(
                self.log.state.enrolled_after(known, MembersDigest::MAX_MEMBERS),
            )),
            Question::Attestation(_, run) => {
                self.check_published(run)?;
                let bundle = self.statement(tag, run)?;
                let root = self.books[&bundle.slice.book].root_of_shares(me, bundle);
                let dateline = &Dateline::of(charter, &bundle.certificate.message);
                let epoch = charter.epoch();
                let attestation = Attestation { firm: tag, run, dateline, epoch, root };
                Response::Attestation { epoch, signature: operator_key(me).sign(charter.id(), &attestation) }
            }
            Question::Escrow(..) | Question::OwnSeeds(_) => Refusal::NotYet.into(),
            Question::Audit(_) => Refusal::Unauthorised.into(),
        })
    }

    pub(crate) fn account(&self, tag: FirmTag) -> Result<Account, Refusal> {
        let state = &self.log.state;
        let firm = state.firm(tag)?;
        let book = firm.books.last().map(|book| self.books[&book.summary.id].header().clone());
        Ok(Account { book, ..state.account(&self.log.charter, firm) })
    }

    fn statement(&self, tag: FirmTag, run: RunId) -> Result<&StatementBundle, Refusal> {
        if self.log.state.statements_of(self.log.state.firm(tag)?).contains(&run) {
            return Ok(&self.statements[&(tag, run)]);
        }
        self.check_published(run).and(Err(Refusal::NotInRun))
    }

    fn check_published(&self, run: RunId) -> Result<(), Refusal> {
        let state = &self.log.state;
        match state.runs().published().contains_key(&run) {
            true => Ok(()),
            false if state.abandoned().contains(&run) => Err(Refusal::Abandoned),
            false if Some(run) > state.published() => Err(Refusal::NotPublished),
            false => Err(Refusal::NotKept),
        }
    }

    fn status(&self) -> Status {
        let state = &self.log.state;
        Status {
            health: Health::Serving,
            firms: state.firms().len() as u64,
            open_run: Some(state.open_run()),
            published: state.published(),
            abandoned: state.abandoned().last().copied(),
            ..Status::default()
        }
    }
}
