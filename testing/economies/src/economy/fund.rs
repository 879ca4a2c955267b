//! An economy in which every firm has a deposit with a fund, which is one more member.

use super::{Economy, Row};

impl Economy {
    /// Each firm's deposit is so many per cent of its confirmed debts. Its room has space for that and for all that it is
    /// owed. The fund is the last firm, and its rows come last.
    pub fn with_a_fund(&self, percent: u8, most_cents: u64) -> Self {
        let mut owes_and_is_owed = vec![[0_u128; 2]; self.firms.len()];
        for (row, cents) in self.rows.iter().zip(self.capacities_cents()) {
            owes_and_is_owed[row.debtor as usize][0] += u128::from(cents);
            owes_and_is_owed[row.creditor as usize][1] += u128::from(cents);
        }
        self.with_fund_rows(owes_and_is_owed.into_iter().map(|[owes, is_owed]| {
            let deposit = owes * u128::from(percent) / 100;
            [deposit, deposit + is_owed].map(|cents| cents.min(most_cents.into()) as u64)
        }))
    }

    /// With a last firm that owes each other the first of its two amounts, and is owed the second.
    pub fn with_fund_rows(&self, amounts: impl Iterator<Item = [u64; 2]>) -> Self {
        let mut with = self.clone();
        let fund = self.firms.len() as u32;
        let mut names = std::iter::successors(Some(String::from("FUND")), |name| Some(format!("{name}X")));
        with.firms.extend(names.find(|name| !self.firms.contains(name)));
        for (user, [deposit, room]) in (0..fund).zip(amounts) {
            for row in [Row::new(fund, user, deposit), Row::new(user, fund, room)] {
                if row.amount_cents > 0 {
                    with.rows.push(row);
                    with.ids.push_str("cash");
                    with.id_ends.push(with.ids.len());
                }
            }
        }
        with
    }
}
