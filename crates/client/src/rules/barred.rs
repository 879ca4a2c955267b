//! A withdrawal lasts until a person lifts it, but most withdrawn invoices are paid and never seen again. So once no
//! file has had a withdrawn or credited number for a month, only its [`Trace`] is kept. If it returns, it is withdrawn.

use std::collections::BTreeMap;

use gridlock_book::{Day, Side};
use serde::{Deserialize, Serialize};

use super::{Key, Trace};

/// Among payables and among receivables: such numbers, each with the day on which its mark ended.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Barred([BTreeMap<Trace, Day>; 2]);

impl Barred {
    pub(crate) fn add(&mut self, key: Key, today: Day) {
        self.0[key.side as usize].insert(Trace::of(&key), today);
    }

    pub(super) fn add_all(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| ours.extend(theirs));
    }

    pub(super) fn has(&self, key: Key) -> bool {
        self.0[key.side as usize].contains_key(&Trace::of(&key))
    }

    /// Says whether it was there.
    pub(super) fn remove(&mut self, key: Key) -> bool {
        self.0[key.side as usize].remove(&Trace::of(&key)).is_some()
    }

    pub(super) fn count(&self, side: Side) -> usize {
        self.0[side as usize].len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.iter().all(BTreeMap::is_empty)
    }

    pub(crate) fn forget_the_older_half(&mut self) {
        for traces in &mut self.0 {
            let mut by_age = Vec::from_iter(std::mem::take(traces));
            by_age.sort_by_key(|&(_, day)| day);
            traces.extend(by_age.split_off(by_age.len().div_ceil(2)));
        }
    }
}
