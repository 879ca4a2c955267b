//! Which of its workers a member leaves out, given who has missed whom.

use gridlock_protocol::{WITNESSES, WorkerStatus};
use gridlock_rules::run::Servers;
use gridlock_sharing::ServerId;

/// A member's report has one of these, or zero, for each worker of each operator.
const MISSED_BY_OUR_SERVER: u8 = 1;
const MISSED_BY_ALL_OUR_WORKERS: u8 = 2;
/// Only of its own workers.
const LEFT_OUT: u8 = 4;

/// What has become of one of our workers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Reach {
    Whole,
    /// The other members' servers cannot call it.
    Unreachable,
    /// It has a broken link to another machine.
    Partial,
}

/// How the calls to one machine of another member went.
pub(super) struct Called {
    pub operator: ServerId,
    /// Its place in that member's list, unless it is the server.
    pub worker: Option<usize>,
    pub is_missed_by_our_server: bool,
    /// For each of our workers.
    pub is_missed_by: Vec<bool>,
}

/// What one member's calls have shown.
pub(super) struct Findings {
    pub me: ServerId,
    pub others: Vec<Called>,
    /// For each of our workers, whether it missed each of them.
    pub siblings: Vec<Vec<bool>>,
    /// Whether to leave a worker out for a link that may be broken at its other end. A liar can break any link to itself.
    pub gives_way: bool,
}

impl Findings {
    /// For the other members.
    pub fn report(&self) -> Vec<u8> {
        let mut report = vec![0; WorkerStatus::MOST * ServerId::COUNT];
        for called in &self.others {
            let is_missed_by_all = !self.siblings.is_empty() && !called.is_missed_by.contains(&false);
            match called.worker.map(|worker| &mut report[at(called.operator, worker)]) {
                Some(entry) if called.is_missed_by_our_server => *entry = MISSED_BY_OUR_SERVER,
                Some(entry) if is_missed_by_all => *entry = MISSED_BY_ALL_OUR_WORKERS,
                _ => {}
            }
            if self.gives_way && !is_missed_by_all {
                let at_fault = (0..self.siblings.len()).filter(|&worker| called.is_missed_by[worker]);
                at_fault.for_each(|worker| report[at(self.me, worker)] = LEFT_OUT);
            }
        }
        report
    }

    /// Judges each of our workers by all five `reports`. Unless we give way, it takes three members to have one left out.
    pub fn verdicts(&self, reports: &[(ServerId, Vec<u8>)]) -> Vec<Reach> {
        let is_denied =
            |at: usize, bits: u8| reports.iter().filter(|(_, it)| it[at] & bits != 0).count() >= WITNESSES;
        let is_out = |operator: ServerId, worker: usize| {
            let at = at(operator, worker);
            is_denied(at, MISSED_BY_OUR_SERVER | MISSED_BY_ALL_OUR_WORKERS)
                || reports.iter().any(|(author, it)| *author == operator && it[at] == LEFT_OUT)
        };
        let stays = |it: &&Called| it.worker.is_none_or(|worker| !is_out(it.operator, worker));
        let is_cut_off = |worker: usize| {
            let missed = self.others.iter().filter(stays).filter(|it| it.is_missed_by[worker]);
            Servers::from_iter(missed.map(|it| it.operator)).len()
                >= if self.gives_way { 1 } else { WITNESSES }
        };
        let workers = 0..self.siblings.len();
        let mut fit = Vec::from_iter(workers.clone().filter(|&it| !is_out(self.me, it) && !is_cut_off(it)));
        self.part_siblings(&mut fit);
        let reach = |worker| match worker {
            _ if fit.contains(&worker) => Reach::Whole,
            _ if is_denied(at(self.me, worker), MISSED_BY_OUR_SERVER) => Reach::Unreachable,
            _ => Reach::Partial,
        };
        workers.map(reach).collect()
    }

    /// Leaves out one of the `fit` after another, each time the one with the most broken links, until none is broken among them.
    fn part_siblings(&self, fit: &mut Vec<usize>) {
        let is_broken = |one: usize, other: usize| {
            one != other && (self.siblings[one][other] || self.siblings[other][one])
        };
        loop {
            let broken_links = |one: usize| fit.iter().filter(|&&other| is_broken(one, other)).count();
            let Some((1.., worst)) = fit.iter().map(|&worker| (broken_links(worker), worker)).max() else {
                return;
            };
            fit.retain(|&worker| worker != worst);
        }
    }
}

fn at(operator: ServerId, worker: usize) -> usize {
    operator.index() * WorkerStatus::MOST + worker
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Our only worker misses all machines of so many members, who deny it too.
    fn verdict(cut_from: usize, gives_way: bool) -> Reach {
        let me = ServerId::ALL[4];
        let called = |(operator, worker): (ServerId, _)| Called {
            operator,
            worker,
            is_missed_by_our_server: false,
            is_missed_by: vec![operator.index() < cut_from],
        };
        let others =
            ServerId::ALL[..4].iter().flat_map(|&it| [(it, None), (it, Some(0))]).map(called).collect();
        let findings = Findings { me, others, siblings: vec![vec![false]], gives_way };
        let mut denial = vec![0; findings.report().len()];
        denial[at(me, 0)] = MISSED_BY_ALL_OUR_WORKERS | LEFT_OUT;
        let denials = ServerId::ALL[..cut_from].iter().map(|&it| (it, denial.clone()));
        findings.verdicts(&Vec::from_iter(denials.chain([(me, findings.report())])))[0]
    }

    #[test]
    fn two_liars_who_break_their_links_idle_no_worker_in_a_committee_that_has_not_failed() {
        assert_eq!(verdict(2, false), Reach::Whole);
        assert_eq!([verdict(3, false), verdict(1, true)], [Reach::Partial; 2]);
    }
}
