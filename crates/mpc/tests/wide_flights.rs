//! The widest gates that go in flights stay within what a channel may hold. The test's network refuses more.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use gridlock_circuit::{Leak, Opener, Selection, Span};
use gridlock_mpc::{MAX_UNREAD_BYTES, Topic};
use gridlock_mpc_harness::{Fate, Harness};

#[test]
fn they_flood_nobody_however_long_a_trip_is() {
    let (dawdler, parts) = (Harness::new(1).committee.members()[0], Arc::new(AtomicUsize::new(0)));
    let counter = parts.clone();
    let mut harness = Harness::new(1).tap(move |message| {
        assert_ne!(message.tag.topic, Topic::AndProgress, "the gates went layer by layer");
        if (message.to, message.tag) == (dawdler, Topic::And.into()) {
            counter.fetch_add(message.payload.len(), Relaxed);
        }
        Fate::Deliver
    });
    harness.tuning.trip_bits = 1 << 40;
    let outcomes = harness.run(|me, member| {
        let mut opener = Opener::new(member)?;
        let span = Span::even(1, 5 << 24);
        let (x, first) = (opener.random(&span, 1).bit(0), Selection::from_fn(&span, |row| row == 0));
        let not_x = !&x;
        let zeros = Vec::from_iter((0..9).map(|_| (&x & &not_x).compress(&first)));
        if me == dawdler {
            std::thread::sleep(Duration::from_secs(2));
        }
        opener.open_rows(&zeros, Leak::Optimality)
    });
    assert_eq!(outcomes.map(Result::unwrap), [[0]; 5]);
    assert!(parts.load(Relaxed) > 4 * MAX_UNREAD_BYTES);
}
