//! How many shards a committee has, and on which machine each member runs each.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_circuit::MOST_SHARDS;
use gridlock_protocol::WorkerStatus;
use gridlock_rules::run::{Complaint, RunFault};
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use crate::links::{ControlMessage, TlsChannel};

const _: () = assert!(1 + WorkerStatus::MOST == MOST_SHARDS);

/// Every shard holds all public data, so more might not fit in the smallest member's memory.
const MOST_SHARDS_A_MACHINE: usize = 4;
/// A host's name has up to 253 characters.
const ADDRESS_BYTES: usize = 260;

/// One member's view. Its machines are numbered from 0, which is the server.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Placement {
    /// The addresses of the machines from 1 on. Each has a shard.
    pub workers: Vec<String>,
    /// For each shard, the other members that run it on a worker, and where.
    pub counterparts: Vec<BTreeMap<ServerId, String>>,
}

/// Says what is wrong with an operator's list of workers.
pub fn check_workers(workers: &[String]) -> Result<(), String> {
    if workers.len() > WorkerStatus::MOST {
        return Err(format!("a server can have {} workers at most", WorkerStatus::MOST));
    }
    let mut seen = BTreeSet::new();
    workers.iter().try_for_each(|address| match (is_an_address(address), seen.insert(address)) {
        (false, _) => Err(format!("the worker {address:?} is not written as HOST:PORT")),
        (_, false) => Err(format!("the worker {address} is listed twice")),
        _ => Ok(()),
    })
}

pub(super) fn is_an_address(text: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte);
    let has_a_port =
        |(host, port): (&str, &str)| !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port > 0);
    text.len() <= ADDRESS_BYTES
        && text.bytes().all(is_allowed)
        && text.rsplit_once(':').is_some_and(has_a_port)
}

/// There are as many shards as the middle member has machines, which two liars cannot move beyond what an honest
/// member has.
pub(super) fn shards_for(mut machines: Vec<u8>) -> usize {
    machines.sort_unstable();
    let most = (MOST_SHARDS_A_MACHINE * usize::from(machines[0].max(1))).min(MOST_SHARDS);
    usize::from(machines[machines.len() / 2]).clamp(1, most)
}

/// Gives each address in the other members' lists, with its place. All lists are as long as our `own`.
pub(super) fn swap_addresses<'a>(
    control: &mut TlsChannel,
    own: impl Iterator<Item = Option<&'a str>>,
) -> Result<Vec<(ServerId, usize, String)>, Complaint> {
    let own = String::from_iter(own.map(|address| format!("{:ADDRESS_BYTES$}", address.unwrap_or_default())));
    let mut theirs = Vec::new();
    for (peer, addresses) in control.swap(ControlMessage::Addresses.topic(), own.as_bytes())? {
        for (at, address) in addresses.chunks(ADDRESS_BYTES).enumerate() {
            match str::from_utf8(address.trim_ascii_end()) {
                Ok("") => {}
                Ok(address) if is_an_address(address) => theirs.push((peer, at, address.into())),
                _ => return Err(RunFault::CheckFailed.by(peer)),
            }
        }
    }
    Ok(theirs)
}

impl Placement {
    /// If liars tell members different numbers of machines, the next message has the wrong topic or length.
    pub fn agree(control: &mut TlsChannel, mut workers: Vec<String>) -> Result<Self, Complaint> {
        let own = 1 + workers.len() as u8;
        let theirs = control.swap(ControlMessage::Machines.topic(), &[own])?;
        let shards = shards_for(theirs.iter().map(|(_, machines)| machines[0]).chain([own]).collect());
        workers.truncate(shards - 1);
        let mut placement = Self { workers, counterparts: vec![BTreeMap::new(); shards] };
        if shards == 1 {
            return Ok(placement);
        }

        let own = (1..shards).map(|shard| placement.address(placement.machine_of(shard)));
        for (peer, at, address) in swap_addresses(control, own)? {
            placement.counterparts[1 + at].insert(peer, address);
        }
        Ok(placement)
    }

    pub fn shards(&self) -> usize {
        self.counterparts.len()
    }

    pub fn machines(&self) -> usize {
        1 + self.workers.len()
    }

    /// If they do not come out even, the last machines have more, since the server has other work too.
    pub fn machine_of(&self, shard: usize) -> usize {
        ((shard + 1) * self.machines() - 1) / self.shards()
    }

    /// That of a machine, unless it is the server.
    pub fn address(&self, machine: usize) -> Option<&str> {
        self.workers.get(machine.checked_sub(1)?).map(String::as_str)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_liars_cannot_choose_the_shards_of_operators_with_up_to_four_machines() {
        for (honest, claimed) in (1..=4).flat_map(|honest| [0, 1, 16, 255].map(|claimed| (honest, claimed))) {
            assert_eq!(shards_for(vec![honest, claimed, honest, claimed, honest]), honest.into());
        }
    }

    #[test]
    #[should_panic(expected = "known bug: one member leaves the others' workers idle")]
    fn nor_can_one_liar_if_they_have_more() {
        assert_eq!(
            shards_for(vec![16, 16, 1, 16, 16]),
            16,
            "known bug: one member leaves the others' workers idle"
        );
    }

    #[test]
    fn the_server_has_the_first_shard_and_no_machine_has_two_more_than_another() {
        for (shards, machines) in
            (1..=MOST_SHARDS).flat_map(|shards| (1..=shards).map(move |it| (shards, it)))
        {
            let placement = Placement {
                workers: vec![String::new(); machines - 1],
                counterparts: vec![BTreeMap::new(); shards],
            };
            let mut loads = vec![0; machines];
            (0..shards).for_each(|shard| loads[placement.machine_of(shard)] += 1);
            assert_eq!((placement.machine_of(0), loads[0]), (0, shards / machines));
            assert!(loads.iter().all(|load| (loads[0]..=loads[0] + 1).contains(load)));
        }
    }

    #[test]
    fn a_bad_list_of_workers_is_refused_with_the_reason() {
        let check =
            |workers: &[&str]| check_workers(&Vec::from_iter(workers.iter().map(|it| it.to_string())));
        assert_eq!(check(&["w1.example.org:7403", "[::1]:7403"]), Ok(()));
        for bad in ["w1.example.org", ":7403", "w1:0", "w1:70000", "https://w1:7403", "w 1:7403"] {
            assert!(check(&[bad]).unwrap_err().contains("HOST:PORT"), "{bad}");
        }
        assert!(check(&["w:1", "w:1"]).unwrap_err().contains("twice"));
        assert!(check(&["w:1"; MOST_SHARDS]).unwrap_err().contains("15 workers at most"));
    }
}
