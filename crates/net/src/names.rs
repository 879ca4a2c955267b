//! Looking up names, which may be slow or never answered. A liar chooses its own name server.
//!
//! The system's look-up cannot be cancelled. So a process has at most one under way for each address, on a thread of
//! its own, and all who dial wait for that one. If it is slow or fails, they take the last answer. An old answer does
//! no harm beyond a failed dial, since keys are pinned.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Mutex, PoisonError},
    thread,
    time::{Duration, Instant},
};

/// How long a look-up may take before the last answer stands in for it.
const PATIENCE: Duration = Duration::from_millis(300);
const POLL: Duration = Duration::from_millis(2);

static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    /// When the look-up that is under way began.
    asked_at: Option<Instant>,
    /// How many have ended.
    ended: u64,
    last_answer: Option<Vec<SocketAddr>>,
    last_error: String,
    last_success: Option<SocketAddr>,
}

fn with_name<T>(address: &str, act: impl FnOnce(&mut Name) -> T) -> T {
    act(NAMES.lock().unwrap_or_else(PoisonError::into_inner).entry(address.into()).or_default())
}

type Answer = io::Result<Vec<SocketAddr>>;

/// What a `host:port` stands for, in the order in which to call. It may be dropped at any time.
pub(crate) async fn look_up(address: &str) -> Answer {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let found = wait(ask(address, |address| address.to_socket_addrs().map(Vec::from_iter))?).await?;
    Ok(in_order(found, with_name(address, |name| name.last_success)))
}

/// The address that last worked comes first. Then IPv4 and IPv6 take turns, since one may be broken altogether.
fn in_order(found: Vec<SocketAddr>, last_success: Option<SocketAddr>) -> Vec<SocketAddr> {
    let mut turns = [0; 2];
    let mut ranked = Vec::from_iter(found.into_iter().map(|address| {
        let turn = &mut turns[usize::from(address.is_ipv4())];
        *turn += 1;
        (if Some(address) == last_success { 0 } else { *turn }, address)
    }));
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

pub(crate) fn note_success(address: &str, answered_at: SocketAddr) {
    with_name(address, |name| name.last_success = Some(answered_at));
}

async fn wait(answer: impl Fn() -> Option<Answer>) -> Answer {
    loop {
        match answer() {
            Some(answer) => return answer,
            None => tokio::time::sleep(POLL).await,
        }
    }
}

/// Begins a look-up, unless one is under way. The function that it gives has the answer once there is one.
fn ask(
    address: &str,
    resolve: impl FnOnce(&str) -> Answer + Send + 'static,
) -> io::Result<impl Fn() -> Option<Answer>> {
    let owned = address.to_owned();
    let work = move || {
        let answer = resolve(&owned);
        with_name(&owned, |name| {
            match answer {
                Ok(found) => name.last_answer = Some(found),
                Err(error) => name.last_error = error.to_string(),
            }
            name.asked_at = None;
            name.ended += 1;
        });
    };
    let ended = with_name(address, |name| {
        if name.asked_at.is_none() {
            thread::Builder::new().name("look-up".into()).spawn(work)?;
            name.asked_at = Some(Instant::now());
        }
        io::Result::Ok(name.ended)
    })?;
    Ok(move || {
        with_name(address, |name| {
            let (has_ended, is_slow) =
                (name.ended > ended, name.asked_at.is_some_and(|then| then.elapsed() >= PATIENCE));
            match &name.last_answer {
                Some(found) => (has_ended || is_slow).then(|| Ok(found.clone())),
                None => has_ended.then(|| Err(io::Error::other(name.last_error.clone()))),
            }
        })
    })
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::mpsc;

    use super::*;

    /// Has `name` stand for these, and keeps the system from being asked.
    pub fn pin(name: &str, addresses: &[SocketAddr]) {
        let last_answer = Some(addresses.into());
        with_name(name, |it| *it = Name { asked_at: Some(Instant::now()), last_answer, ..Name::default() });
    }

    #[test]
    fn the_two_families_take_turns() {
        let [a, b, c] = ["[::1]:1", "[::1]:2", "127.0.0.1:3"].map(|it| it.parse().unwrap());
        assert_eq!(in_order(vec![a, b, c], None), [a, c, b]);
    }

    #[tokio::test]
    async fn a_silent_name_is_asked_for_once_and_holds_nobody_beyond_a_deadline() {
        let name = "silent.invalid:1";
        let [old, new] = [1, 2].map(|host| vec![SocketAddr::from(([127, 0, 0, host], 1))]);
        let ask_slowly = || {
            let (reply, answer) = mpsc::channel();
            (reply, ask(name, move |_| answer.recv().unwrap()).unwrap())
        };

        let (reply, first) = ask_slowly();
        assert!(tokio::time::timeout(POLL, look_up(name)).await.is_err());
        let (unused, second) = ask_slowly();
        assert!(unused.send(Ok(new.clone())).is_err(), "a second look-up began");
        reply.send(Ok(old.clone())).unwrap();
        assert_eq!([wait(first).await.unwrap(), wait(second).await.unwrap()], [old.clone(), old.clone()]);

        let (reply, answer) = ask_slowly();
        assert_eq!(wait(&answer).await.unwrap(), old, "the last answer stands in");
        reply.send(Ok(new.clone())).unwrap();
        while wait(&answer).await.unwrap() != new {
            thread::sleep(POLL);
        }
    }
}
