//! Lies to firms and operators.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use gridlock_book::FirmTag;
use gridlock_net::Caller;
use gridlock_protocol::{
    Admission, Attestation, Dateline, Deposit, Digest, Receipt, Refusal, Request, Response, RunId, Status,
};

use super::{Lie, as_a, flip_a_bit, tapped, victim};
use gridlock_server::node::Node;

const RETRY_AFTER: Duration = Duration::from_millis(500);

pub fn api<Answer: Future<Output = Response> + Send + 'static>(
    honest: impl Fn(Caller, Request) -> Answer + Send + Sync + 'static,
) -> impl Fn(Caller, Request) -> BoxFuture<'static, Response> + Send + Sync + 'static {
    let honest = Arc::new(honest);
    move |caller, request| {
        tapped::from_a_client(&request);
        let (Some(node), Request::Save(deposit)) = (as_a(Lie::FalseReceipts), &request) else {
            return honest(caller, request).map(falsify).boxed();
        };
        let (honest, deposit, receipt) = (honest.clone(), deposit.clone(), false_receipt(node, deposit));
        // It still says in the log that it has the book, so that fewer honest servers need to. A firm that
        // has its receipt does not come back, so the liar must itself try again.
        tokio::spawn(async move {
            while let Response::Refused(refusal) = honest(caller, Request::Save(deposit.clone())).await
                && (refusal.is_temporary() || refusal == Refusal::UnknownFirm)
            {
                tokio::time::sleep(RETRY_AFTER).await;
            }
        });
        std::future::ready(Response::Receipt(receipt.into())).boxed()
    }
}

/// Well signed, before the log has seen the book, and half the time for a run that is not open.
fn false_receipt(node: &Node, deposit: &Deposit) -> Receipt {
    let (core, header) = (&node.core, &deposit.signed.header);
    let run = RunId(core.replica.state.read().open_run().0 + u64::from(header.id().0[0] % 2));
    let admission = Admission { firm: header.firm, book: header.id(), sequence: header.sequence, run };
    Receipt::sign_batch(core.charter.id(), core.me, &core.key, &[admission]).remove(0)
}

fn falsify(mut response: Response) -> Response {
    if let (Some(node), Response::Status(status)) = (as_a(Lie::Framer), &mut response) {
        frame(node, status);
    }
    if as_a(Lie::Misleader).is_some() {
        return mislead(response);
    }
    let Some(node) = as_a(Lie::Forger) else { return response };
    match &mut response {
        Response::Statement(bundle) => match fastrand::u8(..4) {
            0 => flip_a_bit(&mut bundle.slice.sealed),
            1 => bundle.release = gridlock_sharing::Seeds::deal(),
            2 => {
                let (core, certificate) = (&node.core, &mut bundle.certificate);
                certificate.message.attempt[0] ^= 1;
                let signature = core.key.sign(core.charter.id(), &certificate.message);
                certificate.signatures = vec![(core.me, signature); 5];
            }
            _ => return Refusal::NotInRun.into(),
        },
        Response::Refused(Refusal::NotPublished) => return Refusal::NotInRun.into(),
        Response::Account(account) => (account.sequence, account.book) = (0, None),
        Response::Book(deposit) => flip_a_bit(&mut Arc::make_mut(&mut deposit.body).blob),
        Response::Audit(share) => flip_a_bit(&mut share.audit.blob),
        Response::Status(status) => status.published = status.open_run,
        Response::Members(members) => members.truncate(members.len() / 2),
        Response::Attestation { signature, .. } => {
            let (charter, run) = (&node.core.charter, RunId(1));
            let (firm, root) = (FirmTag(0), Digest([0; 32]));
            let dateline = &Dateline { cooperative: String::new(), date: Default::default() };
            let other = Attestation { firm, run, dateline, epoch: charter.epoch(), root };
            *signature = node.core.key.sign(charter.id(), &other);
        }
        _ => {}
    }
    response
}

fn mislead(mut response: Response) -> Response {
    match &mut response {
        Response::Status(status) => {
            status.next_cutoff.iter_mut().for_each(|cutoff| cutoff.at += Duration::from_secs(3 * 3600));
            status.open_run = status.open_run.map(|run| RunId(run.0 + 1));
            (status.abandoned, status.published) = (status.published, None);
        }
        Response::Account(account) => {
            account.abandoned.append(&mut account.statements);
            (account.published, account.last_run, account.is_suspended) = (None, None, true);
        }
        Response::Statement(_) | Response::Attestation { .. } => return Refusal::NotInRun.into(),
        Response::Members(members) => members.clear(),
        Response::MembersDigest(digests) => digests.clear(),
        Response::Nights(nights) => nights.iter_mut().for_each(|night| (night.firms, night.sent) = (999, 0)),
        Response::Enactments(enactments) => enactments.clear(),
        _ => {}
    }
    response
}

fn frame(node: &Node, status: &mut Status) {
    let victim = victim(node);
    if let Some(run) = &mut status.run {
        run.strikes = vec![format!("server {victim} was caught lying, and must be switched off")];
    }
}
