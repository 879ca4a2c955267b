//! The invoices that the firms send each other, night by night.

use fastrand::Rng;

use super::Load;
use crate::history::{Firm, Invoice};

/// One invoice, as one side knows it.
#[derive(Clone)]
pub(super) struct Deal {
    pub invoice: Invoice,
    /// The night, counting from 0, from which it is in the firms' ledgers.
    pub night: u64,
    /// What this side thinks it is for.
    pub face_cents: u64,
}

/// Makes up all nights' invoices, for each firm. About one in twelve is disputed by a cent.
pub(super) fn deals(load: &Load) -> Vec<Vec<Deal>> {
    let (mut rng, mut deals) = (Rng::with_seed(load.seed), vec![Vec::new(); load.firms]);
    let a_night = load.firms * load.invoices_a_firm;
    for number in 0..a_night * load.nights as usize {
        let (debtor, creditor) = parties(load, &mut rng);
        let invoice = Invoice { debtor, creditor, number: number as u32 + 1 };
        let (night, bits) = ((number / a_night) as u64, rng.u32(8..24));
        let face_cents = rng.u64(1..1 << bits);
        deals[debtor].push(Deal { invoice, night, face_cents });
        deals[creditor].push(Deal { invoice, night, face_cents: face_cents + u64::from(rng.u8(..12) == 0) });
    }
    deals
}

/// A debtor, and another firm.
fn parties(load: &Load, rng: &mut Rng) -> (Firm, Firm) {
    if !load.uneven {
        let debtor = rng.usize(..load.firms);
        return (debtor, (debtor + rng.usize(1..load.firms)) % load.firms);
    }
    loop {
        let [debtor, creditor] = [(); 2].map(|()| (load.firms as f64 + 1.0).powf(rng.f64()) as Firm - 1);
        if debtor != creditor && debtor.max(creditor) < load.firms {
            return (debtor, creditor);
        }
    }
}
