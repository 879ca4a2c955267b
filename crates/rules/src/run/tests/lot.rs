//! Once two servers must be at fault, equal committees sit in an order that liars cannot choose.

use gridlock_protocol::{VariantSince, version_of};

use super::*;

impl Log {
    pub(super) fn tell_lot(&mut self, from: Servers, lot: Lot) {
        self.cast(from, Vote::Lot(VariantSince(lot)));
    }

    /// The liars are ready first, and have each committee with one of them fail as the `dice` say. Gives how many did.
    fn spoilt_by(&mut self, liars: Servers, dice: &mut Dice) -> usize {
        loop {
            let absent = dice.few().among(liars);
            self.cast(liars.among(absent.others()), Vote::ready([1; 32]));
            let committee = self.selection(absent.others()).unwrap();
            if committee == liars.others() {
                return self.active().attempt_number as usize;
            }
            let members = Vec::from_iter(committee.iter());
            let [complainant, accused] = [(); 2].map(|()| members[dice.below(5) as usize]);
            let fault =
                [RunFault::CheckFailed, RunFault::Overdue, RunFault::DidNotAttest][dice.below(3) as usize];
            self.cast(Servers::of([complainant]), Vote::Complain(fault.by(accused)));
        }
    }
}

#[test]
fn liars_who_frame_honest_servers_and_name_another_lot_do_not_keep_the_honest_five_for_last() {
    let (mut dice, mut in_all) = (Dice(0), 0);
    for (night, honest) in (0..210).zip(Vec::from_iter(Servers::committees()).into_iter().cycle()) {
        let (mut log, lot) = (Log::new(), lot_of(night));
        log.tell_lot(honest.others(), lot_of(night + 1));
        log.tell_lot(honest.iter().take(3).collect(), lot);
        let earlier = Servers::committees().filter(|&it| lot.place(it) < lot.place(honest)).count();
        let spoilt = log.spoilt_by(honest.others(), &mut dice);
        assert!(spoilt <= earlier + 5, "{spoilt} were spoilt, and {earlier} come earlier");
        in_all += spoilt;
    }
    assert!(in_all <= 13 * 210);
}

#[test]
fn two_servers_draw_no_lot_and_before_version_4_none_do() {
    let mut log = Log::new();
    for _ in 0..3 {
        let committee = log.selection(Servers::ALL).unwrap();
        log.cast(committee, Vote::Complain(RunFault::CheckFailed.by_someone()));
    }
    let drawn = |log: &Log| log.active().committees.evidence.lot();
    let mut old = log.clone();
    old.charter = Arc::new(Charter::new(Terms { version: 3, ..log.charter.terms().clone() }).unwrap());
    old.tell_lot(Servers::ALL, lot_of(0));
    assert!(old.state == log.state && version_of(&old.state) < 4);

    log.tell_lot(servers(&[1, 2]), lot_of(0));
    assert_eq!(drawn(&log), None);
    log.tell_lot(servers(&[3]), lot_of(0));
    assert_eq!(drawn(&log), Some(lot_of(0)));
}
