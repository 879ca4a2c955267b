//! Versions of the formats, so that releases can follow one another without a stop. `docs/upgrade.md` has the rules.
//!
//! A format changes only by gaining a [`Since`] field or a [`VariantSince`], and every value is written in the *lowest* version that can
//! hold it. So two releases give the same bytes, hashes and signatures for whatever both can express, and old data
//! is migrated as it is read.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The newest version that this release reads. It reads all earlier ones too.
pub const VERSION: u8 = 4;
/// Names the circuits of this release. Servers compute together, and resume each other's checkpoints, only if theirs is
/// the same. A release that can still compute as the last one did keeps it: see `docs/upgrade.md`.
pub const CIRCUIT: u32 = 5;
/// The version of whatever has nothing in any [`Since`] field.
pub(crate) const FIRST: u8 = 1;

/// A field that version `V` added. It is empty in whatever an earlier version wrote, and takes no byte there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Since<const V: u8, T>(pub Option<T>);

impl<const V: u8, T> Default for Since<V, T> {
    fn default() -> Self {
        Self(None)
    }
}

/// The contents of an enum's variant that version `V` added. No earlier version can hold it, so that two releases
/// accept exactly the same bytes of a version that both know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VariantSince<const V: u8, T>(pub T);

/// One pass over a value's fields.
#[derive(Clone, Copy)]
struct Pass {
    /// The version that is being read or written.
    version: u8,
    /// The lowest that holds the fields seen so far.
    needed: u8,
}

thread_local! {
    /// serde has no other way to hand a field some context.
    static PASS: Cell<Pass> = const { Cell::new(Pass { version: FIRST, needed: FIRST }) };
}

/// Reads or writes a value in `version`. Also gives the lowest version that holds the value.
pub(crate) fn in_version<R>(version: u8, pass: impl FnOnce() -> R) -> (R, u8) {
    let outer = PASS.replace(Pass { version, needed: FIRST });
    (pass(), PASS.replace(outer).needed)
}

/// Writes a value in the lowest version that holds it.
pub(crate) fn in_lowest_version<R>(write: impl Fn(u8) -> R) -> R {
    match in_version(FIRST, || write(FIRST)) {
        (written, FIRST) => written,
        (_, needed) => in_version(needed, || write(needed)).0,
    }
}

/// The lowest version that holds `value`.
pub fn version_of<T: Serialize>(value: &T) -> u8 {
    in_version(u8::MAX, || postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())).1
}

/// Notes that the value of this pass needs at least this version.
fn require(version: u8) {
    let pass = PASS.get();
    PASS.set(Pass { needed: pass.needed.max(version), ..pass });
}

impl<const V: u8, T: Serialize> Serialize for Since<V, T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.iter().for_each(|_| require(V));
        // If it is filled, a pass in an earlier version is thrown away, but must still see the fields inside.
        let is_written = to.is_human_readable() || PASS.get().version >= V || self.0.is_some();
        if is_written { self.0.serialize(to) } else { to.serialize_unit() }
    }
}

impl<'de, const V: u8, T: Deserialize<'de>> Deserialize<'de> for Since<V, T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let is_written = from.is_human_readable() || PASS.get().version >= V;
        let field = if is_written { Option::deserialize(from)? } else { None };
        Ok(Self(field.inspect(|_| require(V))))
    }
}

impl<const V: u8, T: Serialize> Serialize for VariantSince<V, T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        require(V);
        self.0.serialize(to)
    }
}

impl<'de, const V: u8, T: Deserialize<'de>> Deserialize<'de> for VariantSince<V, T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        require(V);
        T::deserialize(from).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DecodeError, Digest, decode, encode, encoding::decode_up_to};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Old(u8, Vec<u8>);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct New(u8, Since<2, (u8, Since<3, u8>)>, Vec<u8>);

    #[test]
    fn a_later_release_reads_writes_and_hashes_old_values_as_before() {
        let (old, new) = (Old(7, vec![8]), New(7, Since(None), vec![8]));
        assert_eq!(encode(&new), encode(&old));
        assert_eq!(Digest::of("test", &new), Digest::of("test", &old));
        assert_eq!(decode_up_to(3, &encode(&old)), Ok(new));
    }

    #[test]
    fn a_value_has_the_version_of_its_latest_field_and_no_other() {
        for (inner, version) in [(None, 2), (Some(1), 3)] {
            let new = New(7, Since(Some((9, Since(inner)))), vec![8]);
            let bytes = encode(&new);
            assert_eq!((bytes[0], version_of(&new)), (version, version));
            assert_eq!(decode_up_to::<New>(version - 1, &bytes), Err(DecodeError::Version(version)));
            assert_eq!(decode_up_to(3, &bytes), Ok(new));
        }
        let skips_a_version = (Since::<2, u8>(None), Since::<3, u8>(Some(1)));
        assert_eq!(decode_up_to(3, &encode(&skips_a_version)), Ok(skips_a_version));
        assert_eq!(decode_up_to::<New>(3, &[2, 7, 0, 1, 8]), Err(DecodeError::Malformed));
        assert_eq!(decode::<Old>(&[0, 7, 1, 8]), Err(DecodeError::Malformed));
    }

    #[test]
    fn a_new_variant_cannot_be_passed_off_as_old() {
        let new: Vec<Option<VariantSince<2, u8>>> = vec![None, Some(VariantSince(5))];
        let mut bytes = encode(&new);
        assert_eq!(decode_up_to(2, &bytes), Ok(new));
        bytes[0] = FIRST;
        assert_eq!(decode_up_to::<Vec<Option<VariantSince<2, u8>>>>(2, &bytes), Err(DecodeError::Malformed));
    }

    /// Otherwise a signature on the one would pass for a signature on the other.
    #[test]
    fn values_of_two_versions_with_the_same_bytes_have_different_hashes() {
        let [first, second] =
            [New(7, Since(None), vec![0; 1]), New(7, Since(Some((0, Since(None)))), vec![])];
        let padded = (&first, 0u8);
        assert_eq!(encode(&padded)[1..], encode(&second)[1..]);
        assert_ne!(Digest::of("test", &padded), Digest::of("test", &second));
    }
}
