//! Reads parsed JSON as the types that a request needs. A fault names the field that it lies in.

use minijinja::Value;
use minijinja::value::ValueKind;

use super::Record;
use crate::error::Fault;
use crate::text::Text;

pub(crate) type Read<T> = Result<T, Fault>;

impl Record {
    /// A field that may be absent or null.
    #[inline]
    pub fn read<'a, T>(
        &'a self,
        name: &str,
        read: impl FnOnce(&'a Value) -> Read<T>,
    ) -> Read<Option<T>> {
        self.get(name).map(read).transpose().map_err(|fault| fault.at(name))
    }

    pub fn need<'a, T>(&'a self, name: &str, read: impl FnOnce(&'a Value) -> Read<T>) -> Read<T> {
        self.read(name, read)?.ok_or_else(|| Fault::new("is required").at(name))
    }

    /// The same as [`Record::read`], for a field of the object in the field `outer`.
    pub fn read_inner<'a, T>(
        &'a self,
        [outer, name]: [&str; 2],
        read: impl FnOnce(&'a Value) -> Read<T>,
    ) -> Read<Option<T>> {
        Ok(self.read(outer, |value| object(value)?.read(name, read))?.flatten())
    }
}

pub(crate) fn expected(wanted: &str, found: &Value) -> Fault {
    let found = match found.kind() {
        ValueKind::Bool => "a boolean",
        ValueKind::Number => "a number",
        ValueKind::Plain => "a number of this size",
        ValueKind::String => "a string",
        ValueKind::Seq => "a list",
        ValueKind::Map => "an object",
        _ => "null",
    };
    Fault::new(format_args!("expected {wanted}, not {found}"))
}

pub(crate) fn string(value: &Value) -> Read<&str> {
    value.as_str().ok_or_else(|| expected("a string", value))
}

pub(crate) fn text(value: &Value) -> Read<Text> {
    Text::of(value).ok_or_else(|| expected("a string", value))
}

pub(crate) fn flag(value: &Value) -> Read<bool> {
    (value.kind() == ValueKind::Bool)
        .then(|| value.is_true())
        .ok_or_else(|| expected("a boolean", value))
}

/// `16.0` counts, as some languages write every number that way.
pub(crate) fn integer(value: &Value) -> Read<i64> {
    value.as_i64().filter(|_| value.is_number()).ok_or_else(|| expected("a whole number", value))
}

pub(crate) fn object(value: &Value) -> Read<&Record> {
    Record::of(value).ok_or_else(|| expected("an object", value))
}

/// An object that is to be kept whole.
pub(crate) fn any_object(value: &Value) -> Read<Value> {
    object(value).map(|_| value.clone())
}

pub(crate) fn items(value: &Value) -> Read<&[Value]> {
    let items = value.downcast_object_ref::<Vec<Value>>();
    items.map(Vec::as_slice).ok_or_else(|| expected("a list", value))
}

/// Reads every item of a list. Collect into `()` to keep nothing.
pub(crate) fn each<'a, T, C: FromIterator<T>>(
    value: &'a Value,
    mut read: impl FnMut(&'a Value) -> Read<T>,
) -> Read<C> {
    let read_at = |(index, item)| read(item).map_err(|fault| fault.at(format_args!("[{index}]")));
    items(value)?.iter().enumerate().map(read_at).collect()
}
