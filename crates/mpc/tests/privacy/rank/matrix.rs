//! Linear algebra over GF(2).

/// A row for each bit of a view, and a column for each sample of it, 64 to the word.
#[derive(Clone)]
pub struct Matrix(pub Vec<Vec<u64>>);

impl Matrix {
    pub fn columns(&self) -> usize {
        64 * self.0[0].len()
    }

    /// The columns of both.
    pub fn beside(mut self, other: Self) -> Self {
        assert_eq!(self.0.len(), other.0.len());
        self.0.iter_mut().zip(other.0).for_each(|(row, more)| row.extend(more));
        self
    }

    pub fn minus(mut self, other: &Self) -> Self {
        assert_eq!((self.0.len(), self.columns()), (other.0.len(), other.columns()));
        self.0.iter_mut().zip(&other.0).for_each(|(row, other)| add(row, other));
        self
    }

    /// By Gaussian elimination.
    pub fn rank(&self) -> usize {
        let (mut rows, mut rank) = (self.0.clone(), 0);
        while let Some(pivot) = rows.pop() {
            let Some(word) = pivot.iter().position(|&word| word != 0) else { continue };
            let bit = 1 << pivot[word].trailing_zeros();
            rows.iter_mut().filter(|row| row[word] & bit != 0).for_each(|row| add(row, &pivot));
            rank += 1;
        }
        rank
    }
}

fn add(row: &mut [u64], other: &[u64]) {
    row.iter_mut().zip(other).for_each(|(word, other)| *word ^= other);
}
