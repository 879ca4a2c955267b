//! From an economy to each firm's book, and from the firms' statements back to one result.

use std::collections::HashMap;

use gridlock_book::{
    Book, BookError, Entry, FirmTag, Invoice, Options, Padding, ReferenceTag, Side, normalise_firm_id,
    normalise_number, read_statement,
};
use gridlock_clearing::{Coins, Job, Mode, Participant};
use rayon::prelude::*;

use crate::Economy;

/// An economy, arranged by firm.
pub struct Books<'a> {
    economy: &'a Economy,
    member_ids: Vec<String>,
    tags: Vec<FirmTag>,
    /// For each firm, the rows in its book, in the order of the file.
    entries: Vec<Vec<(u32, Side)>>,
    usual_slots_a_side: u32,
}

/// What one firm was told: a setoff for each of its [`Books::invoices`].
pub type FirmSetoffs = Vec<u64>;

/// The two sides of an invoice were told different things.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the debtor and the creditor of invoice {invoice} were told different setoffs")]
pub struct Disagreement {
    /// The invoice's id.
    pub invoice: String,
}

impl<'a> Books<'a> {
    /// Gives every firm the rows that it confirms. A firm that confirms nothing has an empty book.
    pub fn of(economy: &'a Economy) -> Self {
        let mut entries = vec![Vec::new(); economy.firms().len()];
        for (place, row) in (0..).zip(economy.rows()) {
            if row.debtor_confirms {
                entries[row.debtor as usize].push((place, Side::Payable));
            }
            if row.creditor_confirms {
                entries[row.creditor as usize].push((place, Side::Receivable));
            }
        }
        let member_ids: Vec<_> = economy.firms().par_iter().map(|id| escape(id, normalise_firm_id)).collect();
        let tags = member_ids.par_iter().map(|id| FirmTag::of(id)).collect();
        Self { economy, member_ids, tags, entries, usual_slots_a_side: 0 }
    }

    /// Gives the books that fit in so many slots a side [the usual shape](Padding::or_usual), as clients do.
    pub fn padded_to(self, usual_slots_a_side: u32) -> Self {
        Self { usual_slots_a_side, ..self }
    }

    /// The economy itself.
    pub fn economy(&self) -> &'a Economy {
        self.economy
    }

    /// The id under which each firm enrols. It depends on the firm's id in the economy alone.
    pub fn member_ids(&self) -> &[String] {
        &self.member_ids
    }

    /// The row and the side of each of a firm's [`Self::invoices`].
    pub fn rows_of(&self, firm: usize) -> impl ExactSizeIterator<Item = (usize, Side)> {
        self.entries[firm].iter().map(|&(row, side)| (row as usize, side))
    }

    /// What a firm sends.
    pub fn invoices(&self, firm: usize) -> Vec<Invoice> {
        let invoice = |(row, side)| {
            let (counterparty, number, amount_cents) = self.as_seen(row, side);
            let counterparty = self.member_ids[counterparty].clone();
            let [name, issued, due] = Default::default();
            Invoice { side, counterparty, number, amount_cents, name, issued, due }
        };
        self.rows_of(firm).map(invoice).collect()
    }

    /// The book that the firm's client makes of its [`Self::invoices`].
    pub fn book(&self, firm: usize) -> Result<Book, BookError> {
        let entry = |(row, side)| {
            let (counterparty, number, amount_cents) = self.as_seen(row, side);
            let (counterparty, reference) = (self.tags[counterparty], ReferenceTag::of(&number));
            (Entry { side, counterparty, reference, amount_cents }, Options::for_number(&number))
        };
        let (entries, options): (Vec<_>, Vec<_>) = self.rows_of(firm).map(entry).unzip();
        let padding = Padding::default().or_usual(&entries, self.usual_slots_a_side);
        Book::lay_out_with(&entries, |place| options[place], padding)
    }

    /// The counterparty, number and amount in one side's book.
    fn as_seen(&self, place: usize, side: Side) -> (usize, String, u64) {
        let row = &self.economy.rows()[place];
        let number = escape(self.economy.invoice_id(place), normalise_number);
        match side {
            Side::Payable => (row.creditor as usize, number, row.amount_cents),
            Side::Receivable => (row.debtor as usize, number, row.creditor_amount_cents),
        }
    }

    fn in_tag_order(&self) -> Vec<usize> {
        let mut firms: Vec<usize> = (0..self.tags.len()).collect();
        firms.sort_unstable_by_key(|&firm| self.tags[firm]);
        firms
    }

    /// The run that a new cooperative would hold if every firm sent its book, and that run's input.
    pub fn job(&self, mode: Mode, audited: bool) -> Result<(Job, Vec<u8>), BookError> {
        let (mut firms, mut input) = (Vec::new(), Vec::new());
        // In batches, so that the books are never all in memory twice.
        for batch in self.in_tag_order().chunks(1 << 13) {
            let books: Vec<_> = batch.par_iter().map(|&firm| self.book(firm)).collect::<Result<_, _>>()?;
            for (&firm, book) in batch.iter().zip(books) {
                firms.push(Participant::up_to_date(self.tags[firm], book.shape));
                input.extend_from_slice(&book.bytes);
            }
        }
        Ok((Job { firms, mode, audited, coins: Coins::default(), matching: Default::default() }, input))
    }

    /// Reads the output of the run that [`Self::job`] made, as each firm would read its part.
    pub fn read_statements(&self, job: &Job, statements: &[u8]) -> Result<Vec<FirmSetoffs>, BookError> {
        let (mut slices, mut rest) = (vec![&[][..]; self.tags.len()], statements);
        for (firm, participant) in self.in_tag_order().into_iter().zip(&job.firms) {
            (slices[firm], rest) =
                rest.split_at_checked(participant.shape.statement_bytes()).ok_or(BookError::WrongLength)?;
        }
        let read = |(firm, slice)| {
            let book = self.book(firm)?;
            let lines = read_statement(book.shape, slice)?;
            Ok(book.slot_of.iter().map(|&slot| lines[slot as usize].setoff_cents).collect())
        };
        slices.into_par_iter().enumerate().map(read).collect()
    }

    /// One setoff for each row, provided that both sides of every invoice were told the same.
    pub fn reconcile(&self, told: &[FirmSetoffs]) -> Result<Vec<u64>, Disagreement> {
        let rows = self.economy.rows();
        let (mut debtors, mut creditors) = (vec![0; rows.len()], vec![0; rows.len()]);
        for (firm, setoffs) in told.iter().enumerate() {
            for ((row, side), &cents) in self.rows_of(firm).zip(setoffs) {
                match side {
                    Side::Payable => debtors[row] = cents,
                    Side::Receivable => creditors[row] = cents,
                }
            }
        }

        // A file may give the two sides of one invoice in different rows.
        let mut copies: HashMap<_, Vec<usize>> = HashMap::new();
        for place in (0..rows.len()).filter(|&place| debtors[place] != creditors[place]) {
            let key = (self.economy.invoice_id(place), rows[place].debtor, rows[place].creditor);
            copies.entry(key).or_default().push(place);
        }
        for ((invoice, ..), places) in copies {
            let total = |view: &[u64]| places.iter().map(|&place| u128::from(view[place])).sum::<u128>();
            if total(&debtors) != total(&creditors) {
                return Err(Disagreement { invoice: invoice.into() });
            }
        }
        Ok(debtors)
    }
}

/// Firms' clients forgive spelling, so that `a-1` and `A1` match, but in an economy they are two
/// ids. Text that `normalise` would change is therefore replaced by its hash, in letters.
fn escape(text: &str, normalise: fn(&str) -> String) -> String {
    const MARK: &str = "ZZ";
    if text.len() <= 32 && text.is_ascii() && !text.starts_with(MARK) && normalise(text) == text {
        return text.into();
    }
    let hash = blake3::hash(text.as_bytes());
    MARK.chars().chain(hash.as_bytes()[..20].iter().map(|byte| char::from(b'A' + byte % 26))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Row;

    fn economy(rows: &str) -> Economy {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("invoice,debtor,creditor,amount_cents\n{rows}")).unwrap();
        Economy::read(file.path()).unwrap()
    }

    #[test]
    fn a_client_makes_the_same_book_and_keeps_similar_ids_apart() {
        let economy = economy("INV-1,a-1,A1,5\n1,A1,a-1,6\n01,A1,a-1,7\n?,GR123456789,A1,8\n");
        let books = Books::of(&economy);
        for firm in 0..3 {
            let invoices = books.invoices(firm);
            let entries: Vec<_> = invoices.iter().map(Invoice::entry).collect();
            let options = |place: usize| Options::for_number(&normalise_number(&invoices[place].number));
            let book = Book::lay_out_with(&entries, options, Padding::default()).unwrap();
            assert_eq!(book.bytes, books.book(firm).unwrap().bytes);
        }
        assert_ne!(books.tags[0], books.tags[1]);
        let numbers: Vec<_> = books.invoices(1).into_iter().map(|invoice| invoice.number).collect();
        assert!((0..4).all(|i| !numbers[..i].contains(&numbers[i])));
    }

    #[test]
    fn the_two_sides_must_be_told_the_same() {
        let economy = Economy::numbered(vec![Row::new(0, 1, 9), Row::new(1, 0, 5)]);
        let books = Books::of(&economy);
        assert_eq!(books.reconcile(&[vec![5, 5], vec![5, 5]]), Ok(vec![5, 5]));
        assert_eq!(books.reconcile(&[vec![5, 5], vec![5, 4]]), Err(Disagreement { invoice: "1".into() }));
    }

    #[test]
    fn an_invoice_counts_if_each_book_has_it_once() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = "invoice,debtor,creditor,amount_cents,debtor_confirms,creditor_confirms\n\
                    twice,a,b,7,1,1\ntwice,a,b,8,0,1\nsplit,a,b,5,0,1\nsplit,a,b,5,1,0\ntwice,b,a,9,1,1\n";
        std::fs::write(&file, text).unwrap();
        let economy = Economy::read(file.path()).unwrap();
        assert_eq!(economy.capacities_cents(), [0, 0, 0, 5, 9]);
        let told = [vec![0, 5, 5], vec![0, 0, 5, 5]];
        assert_eq!(Books::of(&economy).reconcile(&told), Ok(vec![0, 0, 0, 5, 5]));
    }
}
