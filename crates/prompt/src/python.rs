//! Values spelt as Python spells them, where minijinja's spelling differs.

use std::io::{self, Write};

use minijinja::value::{Kwargs, ValueKind};
use minijinja::{Error, ErrorKind, Value};

use crate::json::Record;
use crate::text::{Text, utf8};

/// Python's `str`, which is how a template prints a value.
pub(crate) fn str(value: &Value) -> Result<Value, Error> {
    match value.kind() {
        ValueKind::String => Ok(value.clone()),
        ValueKind::Number | ValueKind::Seq | ValueKind::Map => Writer::new().finish(value),
        _ => Ok(value.to_string().into()),
    }
}

/// Python's `json.dumps`, which Hugging Face puts in place of the filter that escapes HTML.
pub(crate) fn tojson(value: &Value, options: Kwargs) -> Result<Value, Error> {
    let mut writer = Writer { is_json: true, ..Writer::new() };
    // Asking for an option allocates, even if none was given, and this runs for every tool call.
    if options.args().next().is_some() {
        writer.configure(&options)?;
    }
    writer.finish(value)
}

#[derive(Default)]
struct Writer {
    text: Vec<u8>,
    is_json: bool,
    indent: Option<usize>,
    /// Between items, and after a key, in place of Python's defaults.
    separators: Option<[String; 2]>,
    sort_keys: bool,
    ensure_ascii: bool,
}

impl Writer {
    fn new() -> Self {
        Self { text: Vec::with_capacity(1024), ..Self::default() }
    }

    fn configure(&mut self, options: &Kwargs) -> Result<(), Error> {
        self.indent = options.get("indent")?;
        let given = options.get::<Option<Vec<String>>>("separators")?;
        self.separators = (given.and_then(|given| given.try_into().ok()))
            .or_else(|| self.indent.map(|_| [",".into(), ": ".into()]));
        self.sort_keys = options.get::<Option<bool>>("sort_keys")?.unwrap_or(false);
        self.ensure_ascii = options.get::<Option<bool>>("ensure_ascii")?.unwrap_or(false);
        options.assert_all_used()
    }

    fn finish(mut self, value: &Value) -> Result<Value, Error> {
        self.value(value, 0)?;
        Ok(utf8(&self.text).into())
    }

    fn value(&mut self, value: &Value, depth: usize) -> Result<(), Error> {
        let written = match value.kind() {
            ValueKind::Number if value.is_integer() => write!(self.text, "{value}"),
            ValueKind::Number => self.float(f64::try_from(value.clone())?),
            ValueKind::Seq | ValueKind::Iterable => {
                return self.items(*b"[]", value.try_iter()?, depth, |writer, item| {
                    writer.value(&item, depth + 1)
                });
            }
            ValueKind::Map => return self.map(value, depth),
            _ if !self.is_json => write!(self.text, "{value:?}"),
            ValueKind::None => self.text.write_all(b"null"),
            ValueKind::Bool => write!(self.text, "{}", value.is_true()),
            ValueKind::String => self.string(value.as_str().unwrap_or_default()),
            kind => {
                let problem = format!("cannot write a value of kind `{kind}` as JSON");
                return Err(Error::new(ErrorKind::InvalidOperation, problem));
            }
        };
        written.expect("writing to memory cannot fail");
        Ok(())
    }

    fn map(&mut self, map: &Value, depth: usize) -> Result<(), Error> {
        let field = |writer: &mut Self, key: &Value, value: &Value| {
            writer.value(key, depth + 1)?;
            match &writer.separators {
                Some([_, colon]) => writer.text.extend_from_slice(colon.as_bytes()),
                None => writer.text.extend_from_slice(b": "),
            }
            writer.value(value, depth + 1)
        };
        // Tools' schemas are most of what is printed, and need no look-ups.
        if let Some(record) = map.downcast_object_ref::<Record<Text>>().filter(|_| !self.sort_keys)
        {
            return self.items(*b"{}", &record.0, depth, |writer, (key, value)| {
                field(writer, &key.into(), value)
            });
        }
        let mut keys: Vec<Value> = map.try_iter()?.collect();
        if self.sort_keys {
            keys.sort();
        }
        self.items(*b"{}", keys, depth, |writer, key| field(writer, &key, &map.get_item(&key)?))
    }

    fn items<T>(
        &mut self,
        [opening, closing]: [u8; 2],
        items: impl IntoIterator<Item = T>,
        depth: usize,
        write: impl Fn(&mut Self, T) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.text.push(opening);
        let mut is_empty = true;
        for item in items {
            match &self.separators {
                _ if std::mem::take(&mut is_empty) => {}
                Some([comma, _]) => self.text.extend_from_slice(comma.as_bytes()),
                None => self.text.extend_from_slice(b", "),
            }
            self.new_line(depth + 1);
            write(self, item)?;
        }
        if !is_empty {
            self.new_line(depth);
        }
        self.text.push(closing);
        Ok(())
    }

    fn new_line(&mut self, depth: usize) {
        if let Some(indent) = self.indent {
            self.text.push(b'\n');
            self.text.extend(std::iter::repeat_n(b' ', indent * depth));
        }
    }

    fn string(&mut self, text: &str) -> io::Result<()> {
        if !self.ensure_ascii {
            return Ok(serde_json::to_writer(&mut self.text, text)?);
        }
        serde_json::to_string(text)?.encode_utf16().try_for_each(|unit| match u8::try_from(unit) {
            Ok(byte @ ..0x7f) => self.text.write_all(&[byte]),
            _ => write!(self.text, "\\u{unit:04x}"),
        })
    }

    /// Rust and Python switch to an exponent at the same sizes, but Python signs and pads it.
    fn float(&mut self, number: f64) -> io::Result<()> {
        let text = format!("{number:?}");
        match text.split_once('e').and_then(|(digits, e)| Some((digits, e.parse::<i32>().ok()?))) {
            Some((digits, exponent)) => write!(self.text, "{digits}e{exponent:+03}"),
            None => self.text.write_all(text.as_bytes()),
        }
    }
}
