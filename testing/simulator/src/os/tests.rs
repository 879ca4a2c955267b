//! The platform's threads, locks and channels do the same in a simulation as for real.

use std::time::Duration;

use gridlock_platform::sync::channel::{Disconnected, channel, rendezvous};
use gridlock_platform::sync::{Condvar, Mutex};
use gridlock_platform::{clock, fill_random, thread};

use super::run;

const MOMENT: Duration = Duration::from_millis(20);

fn for_real_and_simulated(check: fn()) {
    check();
    (0..20).for_each(|seed| run(seed, Duration::ZERO, check));
}

#[test]
fn a_lock_excludes_others_while_its_holder_sleeps_and_a_scope_waits_for_all() {
    for_real_and_simulated(|| {
        let count = Mutex::new(0);
        let add_slowly = || {
            let mut count = count.lock();
            let before = *count;
            thread::sleep(MOMENT);
            *count = before + 1;
        };
        thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(add_slowly)));
        assert_eq!(*count.lock(), 4);
    });
}

#[test]
fn a_notified_thread_gets_the_lock_only_after_its_holder() {
    for_real_and_simulated(|| {
        let stage = Mutex::new(0);
        let changed = Condvar::default();
        thread::scope(|scope| {
            let mut seen = stage.lock();
            scope.spawn(|| {
                let mut stage = stage.lock();
                *stage = 1;
                changed.notify_one();
                thread::sleep(MOMENT);
                *stage = 2;
            });
            while *seen == 0 {
                changed.wait(&mut seen);
            }
            assert_eq!(*seen, 2);
        });
    });
}

#[test]
fn a_channel_keeps_its_order_and_ends_with_its_senders() {
    for_real_and_simulated(|| {
        let (sender, receiver) = channel();
        let send_slowly = move |value| sender.send(value).map(|()| thread::sleep(MOMENT));
        let sending = thread::spawn("sender", move || (0..3).try_for_each(send_slowly)).unwrap();
        assert_eq!(Vec::from_iter(receiver), [0, 1, 2]);
        assert_eq!(sending.join().unwrap(), Ok(()));
    });
}

#[test]
fn a_rendezvous_holds_its_sender_until_the_value_is_taken_or_the_receiver_is_gone() {
    for_real_and_simulated(|| {
        let (sender, receiver) = rendezvous();
        let began = clock::now();
        thread::scope(|scope| {
            scope.spawn(move || {
                thread::sleep(MOMENT);
                assert_eq!(receiver.recv(), Ok(1));
                thread::sleep(MOMENT);
            });
            assert_eq!(sender.send(1), Ok(()));
            assert!(clock::since(began) >= MOMENT);
            assert_eq!(sender.send(2), Err(Disconnected));
        });
    });
}

#[test]
fn only_a_simulation_draws_from_its_seed() {
    let draw = || {
        let mut bytes = [0; 32];
        fill_random(&mut bytes);
        bytes
    };
    let simulated = |seed| run(seed, Duration::ZERO, draw);
    assert_eq!(simulated(1), simulated(1));
    assert_ne!(simulated(1), simulated(2));
    assert_ne!(run_and_then(draw), run_and_then(draw));
}

/// What `after` gives on a thread that has just run a simulation.
fn run_and_then<T>(after: impl FnOnce() -> T) -> T {
    run(1, Duration::ZERO, || ());
    after()
}

#[test]
#[should_panic(expected = "a thread has panicked")]
fn a_panic_that_nobody_joins_fails_the_simulation() {
    run(0, Duration::ZERO, || drop(thread::spawn("unjoined", || panic!("planted"))));
}
