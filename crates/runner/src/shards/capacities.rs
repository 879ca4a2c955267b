//! Servers tell each other their [`Capacity`]. Where no operator has workers, nobody calls.

use std::{
    io::{self, ErrorKind},
    time::Duration,
};

use gridlock_platform::network::Connection;
use gridlock_platform::{clock, thread};
use gridlock_rules::run::{ActiveRun, Servers};
use gridlock_sharing::ServerId;

use super::{capacity::Capacity, sizing::Sizing};
use crate::{
    context::Context,
    links::{CallTime, Hello, LONGEST_CALL, Messages},
};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A change is told at once. This is how soon a peer's absence shows.
const TELL_AGAIN_AFTER: Duration = Duration::from_secs(5);
const TIME_TO_ANSWER: Duration = Duration::from_secs(2);

/// For a run of so many `slots`, which is the `active` one or has not begun.
pub(crate) fn sizing(cx: &Context, slots: u64, active: Option<&ActiveRun>) -> Sizing {
    let mut heard = cx.capacities.0.lock().clone();
    heard.insert(cx.me, own(cx));
    Sizing::new(cx.me, &heard, slots, active)
}

/// Takes a peer's [`Hello::Capacity`], and answers with this server's.
pub(crate) fn answer(cx: &Context, peer: ServerId, theirs: Capacity, mut wire: Connection) -> io::Result<()> {
    cx.capacities.0.lock().insert(peer, theirs);
    wire.send(&own(cx), clock::now() + TIME_TO_ANSWER)
}

/// Until the runner stops.
pub(crate) fn keep_telling(cx: &Context) {
    while !cx.is_stopping() && !do_shards_matter(cx) {
        thread::sleep(LOOK_EVERY);
    }
    thread::scope(|scope| {
        for peer in Servers::ALL.without(cx.me).iter() {
            scope.spawn(move || keep_telling_one(cx, peer));
        }
    });
}

fn do_shards_matter(cx: &Context) -> bool {
    let has_heard_of_workers = cx.capacities.0.lock().values().any(|it| it.workers > 0);
    has_heard_of_workers || !cx.workers.is_empty() || own(cx).strained_in.is_some()
}

fn own(cx: &Context) -> Capacity {
    Capacity {
        workers: (cx.workers.machines() - 1) as u8,
        memory_limit_bytes: cx.middleware.memory_limit_bytes(),
        strained_in: cx.deaths.lock().strained_in(),
    }
}

fn keep_telling_one(cx: &Context, peer: ServerId) {
    let mut call_time = CallTime::from(TIME_TO_ANSWER);
    let mut last = None;
    while !cx.is_stopping() {
        let ours = own(cx);
        if last.is_none_or(|(told, at)| told != ours || clock::since(at) > TELL_AGAIN_AFTER) {
            let answer = tell(cx, peer, ours, &mut call_time);
            let mut heard = cx.capacities.0.lock();
            match answer {
                Ok(theirs) => heard.insert(peer, theirs),
                Err(_) => heard.remove(&peer),
            };
            last = Some((ours, clock::now()));
        }
        thread::sleep(LOOK_EVERY);
    }
}

/// An earlier release hangs up. It is up, and takes any number of shards.
fn tell(cx: &Context, peer: ServerId, ours: Capacity, call_time: &mut CallTime) -> io::Result<Capacity> {
    let mut wire = call_time.limit(|deadline| cx.port.dial(peer, deadline))?;
    let deadline = clock::now() + LONGEST_CALL;
    match wire.send(&Hello::Capacity(ours), deadline).and_then(|()| wire.recv(deadline)) {
        Err(error) if error.kind() != ErrorKind::TimedOut => Ok(Capacity::default()),
        answer => answer,
    }
}
