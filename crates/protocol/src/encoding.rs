//! Bytes: the one encoding of all messages, hashes, and how fixed-size values are written down.

use serde::{Serialize, de::DeserializeOwned};

/// The version of every wire and file format in this crate. It is the first byte of each.
pub const VERSION: u8 = 1;

/// Writes a message for the wire or for a file.
pub fn encode<T: Serialize>(message: &T) -> Vec<u8> {
    postcard::to_extend(message, vec![VERSION]).expect("our messages can all be serialised")
}

/// Reads what [`encode`] wrote, and nothing else.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        Some((&VERSION, rest)) => match postcard::take_from_bytes(rest) {
            Ok((message, [])) => Ok(message),
            _ => Err(DecodeError::Malformed),
        },
        Some((&version, _)) => Err(DecodeError::Version(version)),
        None => Err(DecodeError::Malformed),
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
    /// They come from another release.
    #[error("it has format version {0}, and this program reads version {VERSION}")]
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
        let bytes = postcard::to_stdvec(&(namespace, value)).expect("our messages can all be serialised");
        Self::of_bytes(&bytes)
    }
}
