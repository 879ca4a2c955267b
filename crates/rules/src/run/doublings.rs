//! How often each committee's timeout has been doubled.
//!
//! One member's word doubles it, so a liar can have that done at will while no other committee can sit. A doubling
//! therefore holds only in the company in which it was given. When a further server stands by, the committee is back at the
//! time that it had with that server there.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{MAX_DOUBLINGS, Servers};

/// By committee and stand-bys. None is zero, and a committee never has more with more stand-bys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Doublings(BTreeMap<(Servers, Servers), u32>);

impl Doublings {
    pub fn of(&self, committee: Servers, stand_bys: Servers) -> u32 {
        self.0.get(&(committee, stand_bys)).copied().unwrap_or(0)
    }

    /// For a committee that has run out of time.
    pub fn double(&mut self, committee: Servers, stand_bys: Servers) {
        let doubled = MAX_DOUBLINGS.min(self.of(committee, stand_bys) + 1);
        let fewer = stand_bys.iter().map(|one| stand_bys.without(one));
        for company in fewer.chain([stand_bys, Servers::default()]) {
            let count = self.0.entry((committee, company)).or_default();
            *count = doubled.max(*count);
        }
    }

    /// For a committee that has reached a checkpoint. It gives one doubling back if it was in time. So does every other that
    /// has more, or else a liar would gain one each time that an honest server came back and cut its committee short.
    pub fn wear_off(&mut self, committee: Servers, stand_bys: Servers, was_in_time: bool) {
        let enough = self.of(committee, stand_bys);
        self.0.retain(|&(other, _), count| {
            *count -= u32::from(if other == committee { was_in_time } else { *count > enough });
            *count > 0
        });
    }
}
