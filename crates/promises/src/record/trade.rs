//! The invoices that the firms send each other, night by night.

use fastrand::Rng;

use super::Load;
use crate::history::{Firm, Invoice};

/// One invoice, and what each side thinks it is for.
pub(super) struct Deal {
    pub invoice: Invoice,
    /// The night, counting from 0, from which it is in the firms' ledgers.
    pub night: u64,
    debtor_cents: u64,
    creditor_cents: u64,
}

impl Deal {
    /// What `firm` thinks it is for, if `firm` is party to it.
    pub fn face_cents(&self, firm: Firm) -> Option<u64> {
        let sides = [(self.invoice.debtor, self.debtor_cents), (self.invoice.creditor, self.creditor_cents)];
        sides.into_iter().find(|&(party, _)| party == firm).map(|(_, cents)| cents)
    }
}

/// Makes up all nights' invoices. About one in twelve is disputed by a cent.
pub(super) fn deals(load: &Load) -> Vec<Deal> {
    let mut rng = Rng::with_seed(load.seed);
    let a_night = load.firms * load.invoices_a_firm;
    let deal = |number: usize| {
        let debtor = rng.usize(..load.firms);
        let creditor = (debtor + rng.usize(1..load.firms)) % load.firms;
        let bits = rng.u32(8..24);
        let debtor_cents = rng.u64(1..1 << bits);
        Deal {
            invoice: Invoice { debtor, creditor, number: number as u32 + 1 },
            night: (number / a_night) as u64,
            debtor_cents,
            creditor_cents: debtor_cents + u64::from(rng.u8(..12) == 0),
        }
    };
    (0..a_night * load.nights as usize).map(deal).collect()
}
