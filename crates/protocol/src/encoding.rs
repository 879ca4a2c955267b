//! Bytes: the one encoding of all messages, hashes, and how fixed-size values are written down.

use serde::{Serialize, de::DeserializeOwned};

use crate::version::{FIRST, VERSION, in_lowest_version, in_version};

/// Writes a message for the wire or for a file. The first byte is the lowest version that holds it.
pub fn encode<T: Serialize>(message: &T) -> Vec<u8> {
    in_lowest_version(|version| append(message, vec![version]))
}

fn append<T: Serialize>(message: &T, head: Vec<u8>) -> Vec<u8> {
    postcard::serialize_with_flavor(message, Roomy(head)).expect("our messages can all be serialised")
}

/// Leaves room after a large field, so that the small ones which follow do not have it all moved.
struct Roomy(Vec<u8>);

impl Roomy {
    const LARGE_BYTES: usize = 64 << 10;
    const SPARE_BYTES: usize = 4 << 10;
}

impl postcard::ser_flavors::Flavor for Roomy {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() >= Self::LARGE_BYTES {
            self.0.reserve(bytes.len() + Self::SPARE_BYTES);
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

/// Reads what [`encode`] wrote, in this release or an earlier one.
///
/// A value has other spellings too, such as numbers with needless bytes. That is harmless, since [`Digest::of`] and
/// signatures cover the value as encoded anew. Never refuse more than a release did: its log must apply as it did then.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode_up_to(VERSION, bytes)
}

/// The same as a release would whose [`VERSION`] is `newest`.
pub fn decode_up_to<T: DeserializeOwned>(newest: u8, bytes: &[u8]) -> Result<T, DecodeError> {
    match take(newest, bytes)? {
        (message, []) => Ok(message),
        _ => Err(DecodeError::Malformed),
    }
}

/// Reads the first fields of a message, from its first bytes. The others must need no later version.
pub fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    take(VERSION, bytes).map(|(fields, _)| fields)
}

fn take<T: DeserializeOwned>(newest: u8, bytes: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    let (&version, rest) = bytes.split_first().ok_or(DecodeError::Malformed)?;
    if version > newest {
        return Err(DecodeError::Version(version));
    }
    match in_version(version, || postcard::take_from_bytes(rest)) {
        (Ok(taken), needed) if needed == version => Ok(taken),
        _ => Err(DecodeError::Malformed),
    }
}

/// How many items an encoded list says that it has. An item can take far more memory than wire, so
/// ask this before you [`decode`] a list from somebody who may lie.
pub fn list_len(bytes: &[u8]) -> Option<usize> {
    postcard::take_from_bytes(bytes.get(1..)?).ok().map(|(len, _)| len)
}

/// Why bytes are not a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// They come from a later release.
    #[error("it has format version {0}, and this program reads none after {VERSION}: upgrade it")]
    Version(u8),
    /// They are cut short, too long or nonsense.
    #[error("it is damaged, or is not what was expected")]
    Malformed,
}

/// Text that should have been a given number of bytes in hexadecimal.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {0} hexadecimal digits")]
pub struct NotHex(pub(crate) usize);

/// Declares a fixed-size value that is hexadecimal in text and bare bytes on the wire.
macro_rules! fixed_bytes {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; 32]);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}({self:.12})", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::NotHex;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| $crate::NotHex(64))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() {
                    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
                } else {
                    <[u8; 32]>::deserialize(from).map(Self)
                }
            }
        }
    };
}
pub(crate) use fixed_bytes;

fixed_bytes! {
    /// A BLAKE3 hash.
    Digest
}

impl Digest {
    /// The plain hash of some bytes.
    pub fn of_bytes(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// The hash of a value, in a namespace that no other kind of value uses.
    pub fn of<T: Serialize + ?Sized>(namespace: &str, value: &T) -> Self {
        // No namespace is empty, so the bytes of the first version never begin with zero.
        let head = |version| if version == FIRST { Vec::new() } else { vec![0, version] };
        Self::of_bytes(&in_lowest_version(|version| append(&(namespace, value), head(version))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_with_a_needless_byte_is_the_same_value_with_the_same_hash() {
        let overlong: u64 = decode(&[FIRST, 0x87, 0]).unwrap();
        assert_eq!(encode(&overlong), [FIRST, 7]);
        assert_eq!(Digest::of("test", &overlong), Digest::of("test", &7u64));
    }
}
