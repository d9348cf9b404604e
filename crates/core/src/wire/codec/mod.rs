//! The encoding of messages: compact and positional, but with a length on all that may grow.
//!
//! | Value | Bytes |
//! |---|---|
//! | `bool`, `u8`, `i8`, floats | Themselves, little-endian |
//! | Other integers | Seven bits a byte, lowest first. Signed ones are zigzagged |
//! | Strings, bytes, lists, maps | A count, and the items |
//! | `Option` | 0, or 1 and the value |
//! | Tuples, arrays, `struct Id(u64)` | Their parts. These cannot grow |
//! | Other structs | A *record*: a length in bytes, and the fields in order |
//! | Enums | The variant's place, and a record of its fields, if only an empty one |
//!
//! A reader skips what is left of a record after the fields that it knows, and gives those past a
//! record's end their `#[serde(default)]`. journal/upgradable-wire.md compares other encodings.

mod decoder;
mod encoder;
#[cfg(test)]
mod tests;

use std::fmt::Display;

use serde::{Deserialize, Deserializer, Serialize, de, ser};

use self::decoder::Decoder;
use self::encoder::Encoder;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It is well formed as far as this release can tell, and can be passed over.
    #[error("it has a variant that this release does not know")]
    UnknownVariant,
    #[error("it lacks a field that has no default")]
    MissingField,
    #[error("it ends early")]
    EndsEarly,
    #[error("it has an impossible value")]
    BadValue,
    #[error("its type needs an encoding that names fields")]
    Unsupported,
}

impl ser::Error for Error {
    fn custom<T: Display>(_: T) -> Self {
        Self::BadValue
    }
}

impl de::Error for Error {
    fn custom<T: Display>(_: T) -> Self {
        Self::BadValue
    }

    fn invalid_length(_: usize, _: &dyn de::Expected) -> Self {
        Self::MissingField
    }
}

pub fn append(value: &impl Serialize, bytes: &mut Vec<u8>) -> Result<(), Error> {
    value.serialize(&mut Encoder(bytes))
}

/// The value at the start of `bytes`, and what follows it.
pub fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Error> {
    let mut decoder = Decoder(bytes);
    Ok((T::deserialize(&mut decoder)?, decoder.0))
}

/// For `#[serde(deserialize_with)]`, on a list of enums or structs: leaves out the items that have an
/// unknown variant. Other lists are lost with their message, as an item's place may matter.
pub fn known_items<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    let items = Vec::<IfKnown<T>>::deserialize(deserializer)?;
    Ok(items.into_iter().filter_map(|it| it.0).collect())
}

struct IfKnown<T>(Option<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for IfKnown<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match T::deserialize(deserializer) {
            // Serde shows a format's errors to generic code only as text.
            Err(error) if error.to_string() == Error::UnknownVariant.to_string() => Ok(Self(None)),
            outcome => outcome.map(|item| Self(Some(item))),
        }
    }
}
