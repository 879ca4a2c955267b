//! A check of the gates that begins early leaves nothing out: neither what came before it, nor what follows it.

#[allow(dead_code, reason = "it uses a part of them")]
mod lies;
#[allow(dead_code, reason = "it uses a part of them")]
mod tables;

use std::sync::{Arc, Mutex};

use gridlock_circuit::Backend;
use gridlock_mpc::{Fault, Topic};
use gridlock_mpc_harness::{And, Fate, Harness, Message};
use gridlock_sharing::{Label, Seeds};
use lies::{Address, address, in_parallel};
use tables::{Table, open};

/// Three times gates and a shuffle, with an early check after the first two layers. Then the result is opened, or
/// sealed behind a mark. One bit is flipped in `target`.
fn run(is_marked: bool, target: Option<Address>) -> ([Result<(), Fault>; 5], Vec<Message>) {
    let log = Arc::new(Mutex::new(Vec::new()));
    let sink = log.clone();
    let mut harness = Harness::new(1).tap(move |message| {
        message.payload[0] ^= u8::from(Some(address(message)) == target);
        sink.lock().unwrap().push(message.clone());
        Fate::Deliver
    });
    // Through a king, an error is the same for all, so that only a verdict can show it.
    (harness.tuning.workers, harness.tuning.one_trip_words) = (1, 0);
    let (ones, seeds) = (Table::new(1, &[1; 64]), Seeds::deal());
    let outcomes = harness.run(|me, member| {
        let mut table = ones.share(me);
        for round in 0..3 {
            table = member.lanes()[0].and(&[(&table[0], &table[0])])?;
            if round < 2 {
                member.begin_check()?;
            }
            table = member.shuffle(table)?;
        }
        match is_marked {
            true => {
                _ = member.mark(vec![(Label::new("ones", &[]), table.remove(0))])?.seal(&seeds.held_by(me))?
            }
            false => assert_eq!(open(member, &table)?, [1; 64]),
        }
        Ok(())
    });
    (outcomes, std::mem::take(&mut log.lock().unwrap()))
}

#[test]
fn a_lie_in_a_gate_or_a_pass_before_or_after_an_early_check_stops_everyone_before_anything_is_opened() {
    for is_marked in [false, true] {
        let (outcomes, sent) = run(is_marked, None);
        assert!(outcomes.iter().all(Result::is_ok));
        let is_target = |message: &&Message| {
            matches!(message.tag.topic, Topic::And | Topic::ExchangeHop | Topic::ExchangeReturn)
                && message.payload.len() == 8
        };
        let targets = Vec::from_iter(sent.iter().filter(is_target));
        assert_eq!(targets.len(), 3 * (6 + 15));
        in_parallel(&targets, |target| {
            let (outcomes, sent) = run(is_marked, Some(address(target)));
            let topics = Vec::from_iter(sent.iter().map(|message| message.tag.topic));
            assert!(outcomes.iter().all(Result::is_err), "unnoticed at {:?}", address(target));
            assert!(!topics.contains(&Topic::OpenShares) && !topics.contains(&Topic::OpenWide));
            // Two faces leave sharings that are not well formed, so no verdict may follow.
            let has_verdict =
                topics.contains(&Topic::ClaimOpening) || topics.contains(&Topic::ExchangeVerdict);
            assert_eq!(has_verdict, !target.tag.from_king, "at {:?}", address(target));
        });
    }
}
