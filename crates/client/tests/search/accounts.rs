//! One firm's true account with the other: its open items, or its folder of e-invoices.

/// Invoice numbers. One more line holds the credits that name none.
pub const NUMBERS: usize = 4;
pub const NONE: usize = NUMBERS;
pub const LINES: usize = NUMBERS + 1;
pub type Amounts = [i8; LINES];

pub fn sum(amounts: Amounts) -> i8 {
    amounts.iter().sum()
}

/// Something that both firms enter.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Entry {
    Invoice(usize, i8),
    /// The number that it names, which may be wrong, and the amount.
    Credit(usize, i8),
    /// At most so much of a debt goes to another number.
    Move(usize, usize, i8),
    Payment(usize, i8),
}

#[derive(Clone, Copy, Default)]
pub struct Accounts {
    pub amounts: Amounts,
    pub credits: Amounts,
    /// For each e-invoice that has been corrected, the number that its correction names.
    pub corrections: [Option<usize>; NUMBERS],
    /// The amounts of the e-invoices that lie beside a ledger.
    pub beside: Amounts,
    /// The last run that is booked.
    pub booked: i8,
    /// The oracles': the balance before any setoff, and the credits in that.
    pub gross: i8,
    pub credited: i8,
    /// The oracles': the numbers whose invoices that balance counts.
    pub has_entered: [bool; LINES],
}

/// The accounts as they were written to files.
#[derive(Clone, Copy)]
pub struct Snapshot {
    pub accounts: Accounts,
    /// By its firm's count of exports and additions.
    pub serial: i8,
    pub day: i8,
    pub tick: u64,
}

impl Accounts {
    pub fn balance(&self) -> i8 {
        sum(self.amounts) - sum(self.credits)
    }

    /// What does not fit its invoice stays on the account as a credit.
    pub fn lower(&mut self, number: usize, amount: i8) {
        let fits = amount.min(self.amounts[number]);
        self.amounts[number] -= fits;
        self.credits[NONE] += amount - fits;
    }

    pub fn enter_in_the_ledger(&mut self, entry: Entry) {
        match entry {
            Entry::Invoice(number, amount) => {
                self.amounts[number] += amount;
                self.beside[number] = amount;
                self.has_entered[number] = true;
                self.gross += amount;
            }
            Entry::Credit(number, amount) => {
                self.lower(number, amount);
                self.gross -= amount;
                self.credited += amount;
            }
            Entry::Move(from, to, most) => {
                let moved = most.min(self.amounts[from]);
                self.amounts[from] -= moved;
                self.amounts[to] += moved;
            }
            Entry::Payment(number, amount) => {
                self.lower(number, amount);
                self.gross -= amount;
            }
        }
    }

    /// A payment of all the `balance` empties the folder.
    pub fn enter_in_the_folder(&mut self, entry: Entry, balance: i8) {
        match entry {
            Entry::Invoice(number, amount) => self.amounts[number] += amount,
            Entry::Credit(number, amount) => self.credits[number] += amount,
            Entry::Payment(number, amount) => {
                (0..LINES).filter(|&it| it == number || amount == balance).for_each(|it| self.discard(it));
            }
            Entry::Move(..) => unreachable!("an e-invoice is credited and issued anew"),
        }
    }

    pub fn discard(&mut self, number: usize) {
        self.amounts[number] = 0;
        self.credits[number] = 0;
    }
}
