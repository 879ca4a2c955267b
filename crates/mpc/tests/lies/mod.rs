//! What can be done to a message.

use std::thread;

use gridlock_mpc_harness::{Fate, Message};
use gridlock_sharing::ServerId;

/// Which message: channel, sender, receiver and index.
pub type Address = (usize, ServerId, ServerId, usize);

pub fn address(message: &Message) -> Address {
    (message.channel, message.from, message.to, message.index)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    FlipFirstBit,
    FlipLastBit,
    FlipEverything,
    Zeros,
    /// Sends again what it last sent with that length, to anyone.
    Replay,
    /// Passes off what somebody else last sent with that length.
    Copycat,
    Repeat,
    Shorten,
    Lengthen,
    Mislabel,
    Silence,
}

impl Lie {
    pub const ALL: [Self; 11] = {
        use Lie::*;
        [
            FlipFirstBit,
            FlipLastBit,
            FlipEverything,
            Zeros,
            Replay,
            Copycat,
            Repeat,
            Shorten,
            Lengthen,
            Mislabel,
            Silence,
        ]
    };

    /// Tells this lie in each of `targets`. The second liar never copies the first: if each copied the
    /// other, they would have swapped two terms of a sum, which is no lie.
    pub fn tell_in(self, targets: &[Address], message: &mut Message, earlier: &[Message]) -> Fate {
        match targets.iter().position(|&target| target == address(message)) {
            None => Fate::Deliver,
            Some(1..) if self == Self::Copycat => {
                let (_, first_liar, ..) = targets[0];
                self.tell(
                    message,
                    &Vec::from_iter(earlier.iter().filter(|old| old.from != first_liar).cloned()),
                )
            }
            Some(_) => self.tell(message, earlier),
        }
    }

    fn tell(self, message: &mut Message, earlier: &[Message]) -> Fate {
        let (from, payload) = (message.from, &mut message.payload);
        match self {
            Self::FlipFirstBit => payload[0] ^= 1,
            Self::FlipLastBit => *payload.last_mut().unwrap() ^= 0x80,
            Self::FlipEverything => payload.iter_mut().for_each(|byte| *byte = !*byte),
            Self::Zeros => payload.fill(0),
            Self::Replay | Self::Copycat => {
                let fits = |old: &&Message| old.payload.len() == payload.len() && old.payload != *payload;
                let old = earlier
                    .iter()
                    .rev()
                    .filter(fits)
                    .find(|old| (old.from == from) == (self == Self::Replay));
                *payload = old.map_or(vec![0; payload.len()], |old| old.payload.clone());
            }
            Self::Repeat => return Fate::Repeat,
            Self::Shorten => payload.truncate(payload.len() - 8),
            Self::Lengthen => payload.push(0),
            Self::Mislabel => message.tag.from_king ^= true,
            Self::Silence => return Fate::Withhold,
        }
        Fate::Deliver
    }
}

pub fn in_parallel<T: Sync>(cases: &[T], test: impl Fn(&T) + Sync) {
    thread::scope(|scope| {
        for cases in cases.chunks(cases.len().div_ceil(4)) {
            scope.spawn(|| cases.iter().for_each(&test));
        }
    });
}
