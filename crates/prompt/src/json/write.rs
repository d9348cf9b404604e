//! Writes a template's values as Python's `json.dumps` does.

use std::ops::{Deref, DerefMut};

use jiter::{CompactFormat, CustomFormat, JsonBuffer, JsonFormat, JsonWriter};
use minijinja::value::ValueKind;
use minijinja::{Error, ErrorKind, Value};

use super::{LongInteger, Record, Spellings};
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
    let mut buffer = Buffer { bytes: Vec::new(), max_bytes: layout.max_bytes };
    let out = JsonWriter::with_format(&mut buffer, layout.format);
    let mut writer = Writer { out, sort_keys: layout.sort_keys, spellings: None };
    writer.value(value)?;
    writer.out.finish();
    Ok(buffer.bytes)
}

/// `value` must have come from JSON.
pub(crate) fn compact(value: &Value) -> Vec<u8> {
    compact_with(0, None, |writer| writer.value(value))
}

/// The text is not copied if it fits in `expected_bytes`.
pub(crate) fn compact_with(
    expected_bytes: usize,
    spellings: Option<&Spellings>,
    write: impl FnOnce(&mut Writer) -> Written,
) -> Vec<u8> {
    let mut buffer = Buffer { bytes: Vec::with_capacity(expected_bytes), max_bytes: usize::MAX };
    let mut writer = Writer { out: JsonWriter::new(&mut buffer), sort_keys: false, spellings };
    write(&mut writer).expect("what came from JSON can be written as JSON");
    writer.out.finish();
    buffer.bytes
}

pub(crate) type Written = Result<(), Error>;

pub(crate) struct Writer<'a, F = CompactFormat> {
    out: JsonWriter<'a, F, Buffer>,
    sort_keys: bool,
    spellings: Option<&'a Spellings>,
}

impl<F: JsonFormat> Writer<'_, F> {
    pub fn string(&mut self, text: &str) -> Written {
        match self.spellings.and_then(|spellings| spellings.of(text)) {
            Some(json) => self.out.write_raw(json),
            None => self.out.write_str(text),
        }
    }

    /// Begins a field, whose value must follow.
    pub fn key(&mut self, name: &str) -> Result<&mut Self, Error> {
        self.out.write_key(name).map(|()| self)
    }

    pub fn fields(&mut self, record: &Record) -> Written {
        record.fields().iter().try_for_each(|(name, value)| self.key(name)?.value(value))
    }

    pub fn object(&mut self, write_fields: impl FnOnce(&mut Self) -> Written) -> Written {
        self.out.start_object()?;
        write_fields(self)?;
        self.out.end_object()
    }

    pub fn list<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        write: impl Fn(&mut Self, T) -> Written,
    ) -> Written {
        self.out.start_array()?;
        items.into_iter().try_for_each(|item| write(self, item))?;
        self.out.end_array()
    }

    pub fn value(&mut self, value: &Value) -> Written {
        // Tools' schemas are most of what is written, and need no look-ups.
        if let Some(record) = Record::of(value).filter(|_| !self.sort_keys) {
            return self.object(|writer| writer.fields(record));
        }
        match value.kind() {
            ValueKind::String => self.string(value.as_str().unwrap_or_default()),
            ValueKind::None => self.out.write_null(),
            ValueKind::Bool => self.out.write_bool(value.is_true()),
            ValueKind::Number if value.is_integer() => {
                self.out.write_i128(value.clone().try_into()?)
            }
            ValueKind::Number => self.out.write_raw(&match f64::try_from(value.clone())? {
                // Every parser of JSON reads this back as infinite, and some refuse `Infinity`.
                number if number.is_infinite() => format!("{}e999", number.signum()),
                number => python::float(number),
            }),
            ValueKind::Plain if let Some(LongInteger(digits)) = value.downcast_object_ref() => {
                self.out.write_raw(digits)
            }
            ValueKind::Seq | ValueKind::Iterable => {
                self.list(value.try_iter()?, |writer, item| writer.value(&item))
            }
            ValueKind::Map => {
                let mut keys: Vec<Value> = value.try_iter()?.collect();
                if self.sort_keys {
                    keys.sort();
                }
                self.object(|writer| {
                    keys.iter().try_for_each(|key| {
                        writer.key(&key.to_string())?.value(&value.get_item(key)?)
                    })
                })
            }
            kind => {
                let problem = format!("cannot write a value of kind `{kind}` as JSON");
                Err(Error::new(ErrorKind::InvalidOperation, problem))
            }
        }
    }
}

struct Buffer {
    bytes: Vec<u8>,
    max_bytes: usize,
}

impl JsonBuffer for Buffer {
    type Error = Error;

    /// Most values are the few arguments of a call.
    const MIN_LEN: usize = 256;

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
