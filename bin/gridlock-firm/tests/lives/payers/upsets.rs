//! New keys and restores. After each the payer does what the manual says: it sends its files, and answers what waits.

use gridlock_in_process::Backup;

use super::{Life, PAYER};
use crate::world::About;

impl Life {
    /// With it, the firm keeps its folders or has lost them all. Then it agrees its setoffs with its partners.
    pub fn get_a_new_key(&mut self) {
        let is_all_lost = self.world.luck.bool();
        if !is_all_lost {
            (0..self.computers()).for_each(|computer| _ = self.run(computer, "status"));
        }
        self.world.tell(About::Firm(PAYER), format!("a new key, and the folders are lost: {is_all_lost}"));
        self.world.count("new keys", 1);
        let computers = self.computers();
        let firm = &mut self.world.firms[PAYER];
        if is_all_lost {
            firm.office.start_anew(computers);
            firm.booked = self.world.published;
            self.set_up();
        } else {
            firm.office.replace_key(computers);
        }
        self.recover();
    }

    /// The backup lacks the day's books, and so its payment run.
    pub fn restore(&mut self, backup: &Backup) {
        self.open_run = self.world.cooperative.restore_from(backup).0;
        self.world.tell(About::Firm(PAYER), "the servers are restored to this morning".into());
        self.world.count("restores", 1);
        self.recover();
    }

    fn recover(&mut self) {
        let computer = self.some_computer();
        self.run(computer, "status");
        self.have_pay_days.clear();
        self.send(computer);
        if self.world.luck.bool() {
            self.world.answer(PAYER, computer);
        }
    }
}
