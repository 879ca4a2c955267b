//! Two stores as one, so that the many small values never queue behind the write of a large one.

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, select, try_join_all};

use super::{Batch, Store, StoreError};

/// Sends each value to one of two stores by its length. A key must always be given values of one length. A batch is
/// atomic, and in order with others, only within each of the two.
pub struct BySize<S> {
    /// For values of up to `small_bytes`.
    pub small: S,
    /// For the others.
    pub large: S,
    /// The longest small value.
    pub small_bytes: usize,
}

impl<S: Store> Store for BySize<S> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.small.get(key)?.map_or_else(|| self.large.get(key), |value| Ok(Some(value)))
    }

    fn size(&self, key: &[u8]) -> Result<Option<u64>, StoreError> {
        self.small.size(key)?.map_or_else(|| self.large.size(key), |size| Ok(Some(size)))
    }

    fn get_piece(&self, key: &[u8], offset: usize) -> Result<Option<Bytes>, StoreError> {
        self.small
            .get_piece(key, offset)?
            .map_or_else(|| self.large.get_piece(key, offset), |it| Ok(Some(it)))
    }

    fn write_piece(
        &self,
        key: Vec<u8>,
        bytes: usize,
        offset: usize,
        piece: Bytes,
    ) -> BoxFuture<'static, Result<(), StoreError>> {
        let store = if bytes > self.small_bytes { &self.large } else { &self.small };
        store.write_piece(key, bytes, offset, piece)
    }

    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
        let mut keys = self.small.keys(prefix)?;
        keys.extend(self.large.keys(prefix)?);
        keys.sort();
        Ok(keys)
    }

    fn write(&self, batch: Batch) -> BoxFuture<'static, Result<(), StoreError>> {
        let (mut small, mut large) = (Batch::default(), Batch::default());
        for (key, value) in batch.0 {
            match &value {
                Some(bytes) if bytes.len() > self.small_bytes => large.0.push((key, value)),
                Some(_) => small.0.push((key, value)),
                None => {
                    large.0.push((key.clone(), None));
                    small.0.push((key, None));
                }
            }
        }
        let parts = [(&self.small, small), (&self.large, large)];
        let writes =
            parts.into_iter().filter(|(_, part)| !part.0.is_empty()).map(|(store, part)| store.write(part));
        try_join_all(writes).map(|written| written.map(drop)).boxed()
    }

    fn has_erased_leftovers(&self) -> bool {
        self.small.has_erased_leftovers() && self.large.has_erased_leftovers()
    }

    fn failure(&self) -> BoxFuture<'static, StoreError> {
        select(self.small.failure(), self.large.failure()).map(|first| first.factor_first().0).boxed()
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use gridlock_platform::disk::PIECE_BYTES;

    use super::*;
    use crate::store::FjallStore;

    #[test]
    fn values_go_to_their_own_store_and_are_found_and_removed_in_either() {
        let dir = tempfile::tempdir().unwrap();
        let [small, large] = ["small", "large"].map(|name| FjallStore::open(&dir.path().join(name)).unwrap());
        let store = BySize { small, large, small_bytes: 1 };
        let put = |(key, bytes): (&str, usize)| (key.into(), Some(vec![0; bytes].into()));
        block_on(store.write(Batch([("a", 2), ("b", 1), ("c", 2), ("d", 1)].map(put).into()))).unwrap();
        block_on(store.write(Batch::remove(["c".into(), "d".into()]))).unwrap();
        assert_eq!(store.keys(b"").unwrap(), [b"a", b"b"]);
        assert_eq!(store.large.keys(b"").unwrap(), [b"a"]);
        assert_eq!([b"a", b"b"].map(|key| store.get(key).unwrap().unwrap().len()), [2, 1]);
    }

    #[test]
    fn a_piece_is_written_in_order_with_batches_and_leaves_the_others() {
        let dir = tempfile::tempdir().unwrap();
        let open = || {
            let [small, large] =
                ["small", "large"].map(|name| FjallStore::open(&dir.path().join(name)).unwrap());
            BySize { small, large, small_bytes: 1 }
        };
        let store = open();
        let write =
            |offset, piece: Vec<u8>| store.write_piece("a".into(), PIECE_BYTES + 5, offset, piece.into());
        drop(store.write(Batch::put("a", vec![1; PIECE_BYTES + 5].into())));
        block_on(write(PIECE_BYTES, vec![2; 5])).unwrap();
        assert!(store.get(b"a").unwrap().unwrap() == [vec![1; PIECE_BYTES], vec![2; 5]].concat());

        drop(store.write(Batch::remove(["a".into()])));
        block_on(write(0, vec![3; PIECE_BYTES])).unwrap();
        assert!(store.get(b"a").is_err());
        block_on(write(PIECE_BYTES, vec![4; 5])).unwrap();
        drop(store);
        let store = open();
        let pieces = [0, 1, 2].map(|number| store.get_piece(b"a", number * PIECE_BYTES).unwrap().unwrap());
        assert!(pieces == [vec![3; PIECE_BYTES], vec![4; 5], vec![]]);
    }

    /// There are so many that overwriting them takes a while.
    #[test]
    fn leftover_seeds_are_gone_once_the_store_says_so() {
        let dir = tempfile::tempdir().unwrap();
        let (books, seeds) = (dir.path().join("books"), dir.path().join("books/seeds"));
        drop(FjallStore::open_for_books(&books).unwrap());
        std::fs::write(&seeds, vec![1; 16 << 20]).unwrap();
        let large = FjallStore::open_for_large_books(&dir.path().join("large")).unwrap();
        let store = BySize { small: FjallStore::open_for_books(&books).unwrap(), large, small_bytes: 1 };
        while !store.has_erased_leftovers() {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        assert!(std::fs::read(seeds).unwrap() == vec![0; 16 << 20]);
    }
}
