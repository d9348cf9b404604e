//! Values spelt as Python spells them, where minijinja's spelling differs.

use minijinja::value::{Kwargs, ValueKind};
use minijinja::{Error, State, Value};

use crate::json::{self, Layout};
use crate::text::utf8;

/// The variable that holds the longest text that the request may be rendered to.
pub(crate) const MAX_BYTES: &str = "__max_bytes";

/// Python's `str`, which is how a template prints a value.
pub(crate) fn str(value: &Value) -> Result<Value, Error> {
    match value.kind() {
        ValueKind::String => Ok(value.clone()),
        ValueKind::Number | ValueKind::Seq | ValueKind::Map => {
            let mut text = String::new();
            repr(value, &mut text)?;
            Ok(text.into())
        }
        _ => Ok(value.to_string().into()),
    }
}

/// The filter `string`.
pub(crate) fn string(state: &State, value: &Value) -> Result<Value, Error> {
    if value.as_str().is_some() { Ok(value.clone()) } else { paid_for(state, str(value)?) }
}

/// Spelling values out takes far longer than the copying that minijinja charges a filter for.
fn paid_for(state: &State, text: Value) -> Result<Value, Error> {
    state.consume_fuel(text.as_str().map_or(0, str::len) as u64 / 8)?;
    Ok(text)
}

fn repr(value: &Value, text: &mut String) -> Result<(), Error> {
    let is_map = match value.kind() {
        ValueKind::Map => true,
        ValueKind::Seq | ValueKind::Iterable => false,
        ValueKind::Number if !value.is_integer() => {
            *text += &float(value.clone().try_into()?);
            return Ok(());
        }
        _ => {
            *text += &format!("{value:?}");
            return Ok(());
        }
    };
    text.push(if is_map { '{' } else { '[' });
    for (position, item) in value.try_iter()?.enumerate() {
        *text += if position > 0 { ", " } else { "" };
        repr(&item, text)?;
        if is_map {
            *text += ": ";
            repr(&value.get_item(&item)?, text)?;
        }
    }
    text.push(if is_map { '}' } else { ']' });
    Ok(())
}

/// Rust and Python switch to an exponent at the same sizes, but Python signs and pads it.
pub(crate) fn float(number: f64) -> String {
    let text = format!("{number:?}");
    match text.split_once('e').and_then(|(digits, e)| Some((digits, e.parse::<i32>().ok()?))) {
        Some((digits, exponent)) => format!("{digits}e{exponent:+03}"),
        None => text,
    }
}

/// Python's `json.dumps`, which Hugging Face puts in place of the filter that escapes HTML.
pub(crate) fn tojson(state: &State, value: &Value, options: Kwargs) -> Result<Value, Error> {
    let write = |layout| paid_for(state, utf8(&json::write(value, layout)?).into());
    // Asking for an option allocates, even if none was given, and this runs for every tool call.
    if options.args().next().is_none() {
        return write(Layout::python());
    }
    let is_set = |name| Ok::<_, Error>(options.get::<Option<bool>>(name)?.unwrap_or(false));
    let (is_ascii, sort_keys) = (is_set("ensure_ascii")?, is_set("sort_keys")?);
    let indent = options.get::<Option<u8>>("indent")?.map(|width| " ".repeat(width.into()));
    let separators = options.get::<Option<Vec<String>>>("separators")?;
    options.assert_all_used()?;

    let mut format = Layout::python().format.ensure_ascii(is_ascii).escape_delete(is_ascii);
    if let Some(indent) = &indent {
        format = format.separators(",", ": ").indent(indent);
    }
    if let Some([comma, colon]) = separators.as_deref() {
        format = format.separators(comma, colon);
    }
    let max_bytes = state.lookup(MAX_BYTES).and_then(|most| most.as_usize()).unwrap_or(usize::MAX);
    write(Layout { format, sort_keys, max_bytes })
}
