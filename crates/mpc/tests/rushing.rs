//! Liars who wait for what honest members send before they finish their own move.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex};

use gridlock_circuit::Backend;
use gridlock_mpc::{Committee, Topic};
use gridlock_mpc_harness::{Fate, Harness, Message, Secret};
use gridlock_sharing::{Gf8, ServerId};

/// A share of 64 bits.
type Share = [u64; 3];

/// Two liars spoil a shuffle, and then try to turn its verdict into zero.
///
/// One of them keeps back its part of the reshared claim from one honest member, the victim. The
/// other two honest members have all that they need, and go on. If they open their shares, the liars
/// learn the claim and add it to the part that the victim is waiting for. The victim's share is then
/// off by the claim, and so is the value, if the victim's Lagrange weight among the three is 1.
struct Plot {
    staller: ServerId,
    accomplice: ServerId,
    victim: ServerId,
    bystanders: [ServerId; 2],
    seen: Mutex<Seen>,
    changed: Condvar,
}

#[derive(Default)]
struct Seen {
    spoilt: bool,
    /// What each member first sent after its part of the claim: its share, unless it was a hash.
    after_the_claim: BTreeMap<ServerId, Option<Share>>,
    honest_openings: usize,
}

impl Plot {
    /// Every way to pick three honest members whose weights are all 1.
    fn all(committee: Committee) -> impl Iterator<Item = Self> {
        let members = committee.members();
        let pairs = (0..5).flat_map(|a| (0..a).map(move |b| [a, b]));
        pairs.filter_map(move |liars| {
            // The victim is the last that the staller sends to, so that it holds up nobody else.
            let before = |party_index: usize| (party_index + 4) % 5;
            let [staller, accomplice] =
                if liars.contains(&before(liars[0])) { [liars[1], liars[0]] } else { liars };
            let mut rest =
                (0..5).filter(|party_index| !liars.contains(party_index) && *party_index != before(staller));
            let bystanders = [(); 2].map(|()| members[rest.next().unwrap()]);
            let victim = members[before(staller)];
            (victim.point() == bystanders[0].point() + bystanders[1].point()).then(|| Self {
                staller: members[staller],
                accomplice: members[accomplice],
                victim,
                bystanders,
                seen: Mutex::default(),
                changed: Condvar::new(),
            })
        })
    }

    fn is_liar(&self, server: ServerId) -> bool {
        server == self.staller || server == self.accomplice
    }

    fn meddle(&self, message: &mut Message) {
        let (topic, from) = (message.tag.topic, message.from);
        let mut seen = self.seen.lock().unwrap();
        if topic > Topic::ExchangeClaim {
            let share =
                (topic == Topic::ExchangeVerdict).then(|| bytemuck::pod_read_unaligned(&message.payload));
            seen.after_the_claim.entry(from).or_insert(share);
            self.changed.notify_all();
        }
        seen.honest_openings += usize::from(topic == Topic::OpenShares && !self.is_liar(from));
        // The tags travel many columns at a time, and the table has one.
        if topic == Topic::ExchangeHop && self.is_liar(from) && message.payload.len() == 8 && !seen.spoilt {
            (message.payload[0], seen.spoilt) = (message.payload[0] ^ 1, true);
        }
        drop(seen);

        if topic == Topic::ExchangeClaim && (from, message.to) == (self.staller, self.victim) {
            add(&mut message.payload, &[self.claim()]);
        } else if topic == Topic::ExchangeVerdict && self.is_liar(from) {
            let weight =
                Gf8::lagrange(self.victim.point(), self.bystanders.map(ServerId::point), from.point());
            add(&mut message.payload, &[0, 1, 2].map(|plane| self.claim() * u64::from(weight.bit(plane))));
        }
    }

    /// Waits for three members to go on, and reads the claim from their shares. Without shares the
    /// liars can only guess.
    fn claim(&self) -> u64 {
        let early = [self.accomplice, self.bystanders[0], self.bystanders[1]];
        let waiting = |seen: &mut Seen| early.iter().any(|server| !seen.after_the_claim.contains_key(server));
        let seen = self.changed.wait_while(self.seen.lock().unwrap(), waiting).unwrap();
        let term = |server: &ServerId| {
            let others = early.iter().filter(|other| *other != server).map(|other| other.point());
            let (weight, share) =
                (Gf8::lagrange(server.point(), others, Gf8::ZERO), seen.after_the_claim[server]?);
            let planes = (0..3).filter(|&plane| (weight * Gf8::BASIS[plane]).bit(0));
            Some(planes.fold(0, |sum, plane| sum ^ share[plane]))
        };
        early.iter().try_fold(0, |sum, server| Some(sum ^ term(server)?)).unwrap_or(1)
    }
}

fn add(payload: &mut [u8], words: &[u64]) {
    payload.iter_mut().zip(bytemuck::cast_slice::<_, u8>(words)).for_each(|(byte, error)| *byte ^= error);
}

#[test]
fn liars_who_wait_for_the_first_shares_cannot_mend_the_verdict_of_an_exchange() {
    let (column, mut plots, mut successes) = (Secret::new(64, &[0]), 0, 0);
    for committee in Committee::all() {
        for plot in Plot::all(committee).map(Arc::new) {
            let liars = plot.clone();
            let mut harness = Harness::new(1).tap(move |message| {
                liars.meddle(message);
                Fate::Deliver
            });
            harness.committee = committee;
            let _ = harness.run(|me, member| {
                let shuffled = member.shuffle(vec![column.share(me)])?;
                member.open(&shuffled[0])
            });
            let seen = plot.seen.lock().unwrap();
            assert!(seen.spoilt && seen.after_the_claim.len() == 5);
            plots += 1;
            successes += usize::from(seen.honest_openings > 0);
        }
    }
    assert_eq!((plots, successes), (42, 0), "honest members opened a table that was tampered with");
}
