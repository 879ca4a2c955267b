//! Every kind of question, asked by everybody: only the one whom it concerns gets past the signature.

use commonware_runtime::deterministic;
use gridlock_protocol::{
    Charter, Question, Refusal, Request, Response, RunId, Schedule, SecretKey, ServerId, Session,
    SignedQuestion, Terms,
};

use super::{LIMITS, clients, settle, simulate_on};
use gridlock_fixtures as fixtures;

#[test]
fn a_question_is_answered_only_to_its_own_firm_or_to_the_auditor() {
    let auditor = SecretKey::from_bytes(&[99; 32]);
    let terms = fixtures::charter(Schedule::on_request(), LIMITS).terms().clone();
    let charter = Charter::new(Terms { auditor: Some(auditor.public()), ..terms }).unwrap();
    simulate_on(deterministic::Config::new(), charter, 1, 0, async |world| {
        let [me, other, ..] = ServerId::ALL;
        let [owner, neighbour] = [0, 1].map(|firm| fixtures::firm(firm, 0).1);
        let book = fixtures::book(&world.charter, &owner, 1, None, 4);
        world.start_all();
        clients::enrol(world, 0, 0..2).await;
        clients::save(world, &ServerId::ALL, &book).await.unwrap();
        settle(world).await;

        let sign = |server, session, question, key| {
            SignedQuestion::new(world.charter.id(), server, Session([session; 32]), question, key)
        };
        let is_unauthorised = async |signed: SignedQuestion| {
            let expected = signed.question.firm().map_or(Refusal::Unauthorised, |_| Refusal::UnknownFirm);
            let response = world.call(me, Request::Ask(signed)).await.unwrap();
            matches!(response, Response::Refused(refusal) if refusal == expected)
        };
        let operator = fixtures::operator_key(other);
        for (question, asker) in [
            (Question::Account(owner.tag), &owner.key),
            (Question::Book(owner.tag, book.header().id()), &owner.key),
            (Question::Statement(owner.tag, RunId::FIRST), &owner.key),
            (Question::Audit(RunId::FIRST), &auditor),
        ] {
            for key in [&owner.key, &neighbour.key, &auditor, &operator] {
                let is_refused = is_unauthorised(sign(me, 0, question, key)).await;
                assert_eq!(is_refused, key.public() != asker.public(), "{question:?}");
            }
            let of_another_question = sign(me, 0, Question::Audit(RunId(2)), asker);
            for (what, replayed) in [
                ("server", sign(other, 0, question, asker)),
                ("connection", sign(me, 1, question, asker)),
                ("question", SignedQuestion { question, ..of_another_question }),
            ] {
                assert!(is_unauthorised(replayed).await, "{question:?}, signed for another {what}");
            }
        }
    });
}
