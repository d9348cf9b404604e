//! Values spelt as Python spells them, where minijinja's spelling differs.

use std::fmt::Write;

use minijinja::value::{Kwargs, ValueKind};
use minijinja::{Error, ErrorKind, Value};

/// Python's `str`, which is how a template prints a value.
pub(crate) fn str(value: &Value) -> Result<Value, Error> {
    match value.kind() {
        ValueKind::String => Ok(value.clone()),
        ValueKind::Number | ValueKind::Seq | ValueKind::Map => {
            let mut writer = Writer { comma: ", ".into(), colon: ": ".into(), ..Writer::default() };
            writer.value(value, 0)?;
            Ok(writer.text.into())
        }
        _ => Ok(value.to_string().into()),
    }
}

/// Python's `json.dumps`, which Hugging Face puts in place of the filter that escapes HTML.
pub(crate) fn tojson(value: &Value, options: Kwargs) -> Result<String, Error> {
    let indent: Option<usize> = options.get("indent")?;
    let (comma, colon) = match options.get::<Option<Vec<String>>>("separators")?.as_deref() {
        Some([comma, colon]) => (comma.clone(), colon.clone()),
        _ => (if indent.is_some() { "," } else { ", " }.to_owned(), ": ".to_owned()),
    };
    let mut writer = Writer {
        text: String::new(),
        is_json: true,
        indent,
        comma,
        colon,
        sort_keys: options.get::<Option<bool>>("sort_keys")?.unwrap_or(false),
        ensure_ascii: options.get::<Option<bool>>("ensure_ascii")?.unwrap_or(false),
    };
    options.assert_all_used()?;
    writer.value(value, 0)?;
    Ok(writer.text)
}

#[derive(Default)]
struct Writer {
    text: String,
    is_json: bool,
    indent: Option<usize>,
    comma: String,
    colon: String,
    sort_keys: bool,
    ensure_ascii: bool,
}

impl Writer {
    fn value(&mut self, value: &Value, depth: usize) -> Result<(), Error> {
        match value.kind() {
            ValueKind::Number if value.is_integer() => write!(self.text, "{value}")?,
            ValueKind::Number => self.float(f64::try_from(value.clone())?)?,
            ValueKind::Seq | ValueKind::Iterable | ValueKind::Map => self.items(value, depth)?,
            _ if !self.is_json => write!(self.text, "{value:?}")?,
            ValueKind::None => self.text.push_str("null"),
            ValueKind::Bool => write!(self.text, "{}", value.is_true())?,
            ValueKind::String => self.string(value.as_str().unwrap_or_default())?,
            kind => {
                let problem = format!("cannot write a value of kind `{kind}` as JSON");
                return Err(Error::new(ErrorKind::InvalidOperation, problem));
            }
        }
        Ok(())
    }

    fn items(&mut self, container: &Value, depth: usize) -> Result<(), Error> {
        let is_map = container.kind() == ValueKind::Map;
        let mut items: Vec<Value> = container.try_iter()?.collect();
        if is_map && self.sort_keys {
            items.sort();
        }
        self.text.push(if is_map { '{' } else { '[' });
        for (position, item) in items.iter().enumerate() {
            if position > 0 {
                self.text.push_str(&self.comma);
            }
            self.new_line(depth + 1);
            if is_map {
                self.value(item, depth + 1)?;
                self.text.push_str(&self.colon);
                self.value(&container.get_item(item)?, depth + 1)?;
            } else {
                self.value(item, depth + 1)?;
            }
        }
        if !items.is_empty() {
            self.new_line(depth);
        }
        self.text.push(if is_map { '}' } else { ']' });
        Ok(())
    }

    fn new_line(&mut self, depth: usize) {
        if let Some(indent) = self.indent {
            self.text.push('\n');
            self.text.extend(std::iter::repeat_n(' ', indent * depth));
        }
    }

    fn string(&mut self, text: &str) -> std::fmt::Result {
        let quoted = serde_json::to_string(text).expect("every string has a JSON form");
        if !self.ensure_ascii {
            return self.text.write_str(&quoted);
        }
        quoted.encode_utf16().try_for_each(|unit| match u8::try_from(unit) {
            Ok(byte @ ..0x7f) => self.text.write_char(byte.into()),
            _ => write!(self.text, "\\u{unit:04x}"),
        })
    }

    /// Rust and Python switch to an exponent at the same sizes, but Python signs and pads it.
    fn float(&mut self, number: f64) -> std::fmt::Result {
        let text = format!("{number:?}");
        match text.split_once('e').and_then(|(digits, e)| Some((digits, e.parse::<i32>().ok()?))) {
            Some((digits, exponent)) => write!(self.text, "{digits}e{exponent:+03}"),
            None => self.text.write_str(&text),
        }
    }
}
