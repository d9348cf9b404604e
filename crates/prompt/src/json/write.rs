//! Writes a template's values as Python's `json.dumps` does.

use std::ops::{Deref, DerefMut};

use jiter::{CustomFormat, JsonBuffer, JsonFormat, JsonWriter};
use minijinja::value::ValueKind;
use minijinja::{Error, ErrorKind, Value};

use super::Record;
use crate::python;

#[derive(Clone, Copy)]
pub(crate) struct Layout<'a> {
    pub format: CustomFormat<'a>,
    pub sort_keys: bool,
    /// Indenting deeply nested lists makes them hundreds of times longer.
    pub max_bytes: usize,
}

impl Layout<'_> {
    /// What `json.dumps` does with no option but `ensure_ascii=False`.
    pub fn python() -> Self {
        let format = CustomFormat::new().separators(", ", ": ");
        Self { format, sort_keys: false, max_bytes: usize::MAX }
    }
}

pub(crate) fn write(value: &Value, layout: Layout) -> Result<Vec<u8>, Error> {
    let buffer = Buffer { bytes: Vec::new(), max_bytes: layout.max_bytes };
    write_to(buffer, value, layout.format, layout.sort_keys)
}

/// `value` must have come from JSON. The text is not copied if it fits in `expected_bytes`.
pub(crate) fn compact(value: &Value, expected_bytes: usize) -> Vec<u8> {
    let buffer = Buffer { bytes: Vec::with_capacity(expected_bytes), max_bytes: usize::MAX };
    write_to(buffer, value, jiter::CompactFormat, false).expect("JSON can be written as JSON")
}

fn write_to(
    mut buffer: Buffer,
    value: &Value,
    format: impl JsonFormat,
    sort_keys: bool,
) -> Result<Vec<u8>, Error> {
    let mut writer = JsonWriter::with_format(&mut buffer, format);
    write_value(&mut writer, value, sort_keys)?;
    writer.finish();
    Ok(buffer.bytes)
}

fn write_value<F: JsonFormat>(
    writer: &mut JsonWriter<F, Buffer>,
    value: &Value,
    sort_keys: bool,
) -> Result<(), Error> {
    match value.kind() {
        ValueKind::String => writer.write_str(value.as_str().unwrap_or_default()),
        ValueKind::None => writer.write_null(),
        ValueKind::Bool => writer.write_bool(value.is_true()),
        ValueKind::Number if value.is_integer() => writer.write_i128(value.clone().try_into()?),
        ValueKind::Number => match f64::try_from(value.clone())? {
            // Every parser of JSON reads this back as infinite, and some refuse `Infinity`.
            number if number.is_infinite() => writer.write_raw(&format!("{}e999", number.signum())),
            number => writer.write_raw(&python::float(number)),
        },
        ValueKind::Seq | ValueKind::Iterable => {
            writer.start_array()?;
            value.try_iter()?.try_for_each(|item| write_value(writer, &item, sort_keys))?;
            writer.end_array()
        }
        ValueKind::Map => {
            writer.start_object()?;
            let mut field = |key: &str, value: &Value| {
                writer.write_key(key)?;
                write_value(writer, value, sort_keys)
            };
            // Tools' schemas are most of what is printed, and need no look-ups.
            if let Some(record) = Record::of(value).filter(|_| !sort_keys) {
                record.fields().iter().try_for_each(|(key, value)| field(key, value))?;
            } else {
                let mut keys: Vec<Value> = value.try_iter()?.collect();
                if sort_keys {
                    keys.sort();
                }
                keys.iter().try_for_each(|key| field(&key.to_string(), &value.get_item(key)?))?;
            }
            writer.end_object()
        }
        kind => {
            let problem = format!("cannot write a value of kind `{kind}` as JSON");
            Err(Error::new(ErrorKind::InvalidOperation, problem))
        }
    }
}

struct Buffer {
    bytes: Vec<u8>,
    max_bytes: usize,
}

impl JsonBuffer for Buffer {
    type Error = Error;

    fn extend_zeroed(&mut self, len: usize) -> Result<(), Error> {
        // The writer doubles the length ahead of what it has written.
        if len / 2 > self.max_bytes {
            return Err(ErrorKind::WriteFailure.into());
        }
        self.bytes.resize(len, 0);
        Ok(())
    }

    fn truncate(&mut self, len: usize) {
        self.bytes.truncate(len);
    }

    fn capacity(&self) -> usize {
        self.bytes.capacity()
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}
