//! For a field that version 3 of the formats added. It has its default in whatever an earlier release stored.

use gridlock_protocol::Since;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(
    field: &T,
    to: S,
) -> Result<S::Ok, S::Error> {
    Since::<3, _>(Some(field).filter(|&it| *it != T::default())).serialize(to)
}

pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    Ok(Since::<3, T>::deserialize(from)?.0.unwrap_or_default())
}
