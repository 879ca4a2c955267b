//! An input that is a series of records, each a byte for its kind and then its contents. They are parted by a
//! separator and not by lengths, so that a mutation which lengthens one leaves the others whole.

const SEPARATOR: &[u8] = b"\xfe\xfd||";

pub fn split(input: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    let mut rest = Some(input);
    let next = move || {
        let bytes = rest?;
        let end = bytes.windows(SEPARATOR.len()).position(|it| it == SEPARATOR);
        rest = end.map(|end| &bytes[end + SEPARATOR.len()..]);
        Some(&bytes[..end.unwrap_or(bytes.len())])
    };
    std::iter::from_fn(next).filter_map(|record| record.split_first().map(|(&kind, bytes)| (kind, bytes)))
}

pub fn join(records: impl IntoIterator<Item = (u8, Vec<u8>)>) -> Vec<u8> {
    records.into_iter().map(|(kind, bytes)| one(kind, &bytes)).collect::<Vec<_>>().join(SEPARATOR)
}

pub fn one(kind: u8, bytes: &[u8]) -> Vec<u8> {
    [&[kind], bytes].concat()
}
