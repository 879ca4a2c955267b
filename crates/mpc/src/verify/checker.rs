//! The thread that checks one lane's gates while the lane goes on.

use gridlock_platform::sync::channel::{Receiver, Sender, channel};
use gridlock_platform::thread;

use super::batch::{Batch, Room};
use super::claim::{BlindClaim, Claim};
use crate::party::{Party, Transcripts};
use crate::{Fault, Topic};

enum Request {
    Check(Box<Batch>, Transcripts),
    Conclude(Sender<Option<BlindClaim>>),
}

/// The most batches that wait to be checked, or are being checked, while the lane fills another. One wide layer
/// may fill several, and the lane should not have to wait for them with the links idle.
const MOST_UNCHECKED: usize = 3;

/// The lane's end.
///
/// The thread ends when this is dropped, or at its first fault, which it leaves in its queue.
pub(crate) struct Checker {
    requests: Sender<Request>,
    checked: Receiver<Result<Batch, Fault>>,
    /// How many batches are with the thread, or on their way back.
    unchecked: usize,
    spare: Vec<Batch>,
}

/// Yields what some batches come down to, if there were any. It ends without that only after a fault.
pub(crate) type PendingClaim = Receiver<Option<BlindClaim>>;

impl Checker {
    pub fn spawn(mut party: Party) -> Self {
        let (requests, work) = channel();
        let (return_batch, checked) = channel();
        // Sending fails only when the lane is gone, and then nobody needs the answer.
        let body = move || {
            let give_back = |batch| drop(return_batch.send(Ok(batch)));
            if let Err(fault) = serve(&mut party, work, give_back) {
                let _ = return_batch.send(Err(fault));
            }
        };
        thread::spawn("and-checker", body).expect("a thread can be started");
        Self { requests, checked, unchecked: 0, spare: Vec::new() }
    }

    /// Hands in a batch for an empty one. A new one is made only if none has come back.
    pub fn swap(&mut self, batch: &mut Batch, transcripts: Transcripts) -> Result<(), Fault> {
        self.wait_for_all_but(MOST_UNCHECKED - 1)?;
        let empty = self.spare.pop().unwrap_or_else(|| batch.empty_twin());
        let full = std::mem::replace(batch, empty);
        self.unchecked += 1;
        // If the thread has ended, the next answer says why.
        let _ = self.requests.send(Request::Check(Box::new(full), transcripts));
        Ok(())
    }

    /// Takes back the batches that have been checked, and waits until no more than so many are left.
    pub fn wait_for_all_but(&mut self, batches: usize) -> Result<(), Fault> {
        loop {
            let checked = match self.unchecked > batches {
                true => Some(self.checked.recv().expect("the checker reports its end")),
                false => self.checked.try_recv().ok().flatten(),
            };
            let Some(checked) = checked else { return Ok(()) };
            self.spare.push(checked?);
            self.unchecked -= 1;
        }
    }

    /// Starts on the claim of the batches since the last call. Later batches belong to the next.
    pub fn ask_for_claim(&mut self) -> PendingClaim {
        let (answer, claim) = channel();
        let _ = self.requests.send(Request::Conclude(answer));
        claim
    }

    /// Takes back all batches, and frees all but so many.
    pub fn keep_at_most(&mut self, batches: usize) -> Result<(), Fault> {
        self.wait_for_all_but(0)?;
        self.spare.truncate(batches);
        Ok(())
    }
}

fn serve(party: &mut Party, requests: Receiver<Request>, give_back: impl Fn(Batch)) -> Result<(), Fault> {
    let (mut so_far, mut room) = (Claim::default(), Room::default());
    for request in requests {
        match request {
            Request::Check(mut batch, transcripts) => {
                party.adopt_transcripts(&transcripts);
                party.compare_transcripts(Topic::BatchTranscript)?;
                batch.reduce(party, &mut so_far, &mut room)?;
                give_back(*batch);
            }
            Request::Conclude(answer) => {
                let claim = (!so_far.is_empty()).then(|| so_far.conclude(party)).transpose()?;
                let _ = answer.send(claim);
            }
        }
    }
    Ok(())
}
