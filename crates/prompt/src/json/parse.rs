//! Parses JSON within a limit on the memory that its lists and objects take.

use std::cell::Cell;
use std::ops::Range;

use bytes::Bytes;
use fearless_simd::{Level, dispatch};
use jiter::{Jiter, JiterError, Peek};
use memchr::memchr;
use minijinja::Value;

use super::unescape::unescape;
use super::{LongInteger, Record, Spellings};
use crate::BadRequest;
use crate::cost::{CONTAINER_BYTES, Effort, MAX_STRUCTURE_BYTES, VALUE_BYTES};
use crate::rope::SHARED_BYTES;
use crate::text::{Text, utf8};

/// Parsing, printing and dropping a value all recurse.
const MAX_DEPTH: usize = 128;
const MAX_OUTLINED_FIELDS: usize = 64;
/// It holds the longest string of any body that an I/O thread parses.
const KEPT_SCRATCH_BYTES: usize = 2 << 20;

#[derive(Debug)]
pub(crate) enum ParseError {
    Syntax(JiterError),
    TooDeep,
    TooLarge,
}

impl From<JiterError> for ParseError {
    fn from(error: JiterError) -> Self {
        Self::Syntax(error)
    }
}

impl ParseError {
    pub fn describe(self, json: &[u8]) -> BadRequest {
        BadRequest::new(match (self, simdutf8::compat::from_utf8(json)) {
            (Self::TooLarge, _) => format!(
                "the body has too many JSON values: its lists and objects would take over the limit \
                 of {} MiB of memory",
                MAX_STRUCTURE_BYTES >> 20
            ),
            (Self::TooDeep, _) => format!("the body nests deeper than the limit of {MAX_DEPTH}"),
            _ if json.starts_with(b"\x1f\x8b") => {
                "the body is compressed, but has no `Content-Encoding: gzip` header".to_owned()
            }
            _ if matches!(json, [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [b'{', 0, ..] | [0, ..]) => {
                "the body is encoded as UTF-16 or UTF-32: send it as UTF-8".to_owned()
            }
            (_, Err(error)) => {
                format!("the body is not valid UTF-8 at byte {}", error.valid_up_to())
            }
            (Self::Syntax(error), Ok(_)) => {
                format!("the body is not valid JSON: {}", error.description(&Jiter::new(json)))
            }
        })
    }
}

/// One request's body, and the JSON inside its strings, share a parser and so a limit.
pub(crate) struct Parser {
    used: usize,
    limit: usize,
    /// The part of the body that spells strings which a rendering will share.
    pub shared_bytes: usize,
    simd: Level,
    /// Where a string is put together.
    scratch: Vec<u8>,
    /// Filled in, if it is set.
    pub spellings: Option<Spellings>,
    pub outline: Option<Outline>,
}

/// Where the items of one of an object's lists begin, and where its other fields' values lie.
#[derive(Default)]
pub(crate) struct Outline {
    pub list: &'static str,
    pub items: Vec<usize>,
    pub fields: Vec<(Text, Range<usize>)>,
    /// The list is being read.
    pub is_within: bool,
}

/// A place in a JSON text.
struct Cursor<'a> {
    json: &'a [u8],
    /// Where the part that `jiter` was given begins.
    offset: usize,
    jiter: Jiter<'a>,
}

impl Cursor<'_> {
    fn position(&self) -> usize {
        self.offset + self.jiter.current_index()
    }
}

thread_local! {
    /// The last parser's, which is likely to be in the processor's cache.
    static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

impl Drop for Parser {
    fn drop(&mut self) {
        if self.scratch.capacity() <= KEPT_SCRATCH_BYTES {
            SCRATCH.set(std::mem::take(&mut self.scratch));
        }
    }
}

impl Parser {
    pub fn new(effort: Effort) -> Self {
        Self {
            used: 0,
            limit: effort.structure_bytes(),
            shared_bytes: 0,
            simd: Level::new(),
            scratch: SCRATCH.take(),
            spellings: None,
            outline: None,
        }
    }

    pub fn used_bytes(&self) -> usize {
        self.used
    }

    pub fn is_over_limit(&self) -> bool {
        self.used > self.limit
    }

    pub fn parse(&mut self, json: &[u8]) -> Result<Value, ParseError> {
        let mut cursor = Cursor { json, offset: 0, jiter: Jiter::new(json) };
        let mut parse = || {
            let first = cursor.jiter.peek()?;
            let value = self.value(&mut cursor, first, 0)?;
            cursor.jiter.finish()?;
            Ok(value)
        };
        parse().map_err(|mut error| {
            if let ParseError::Syntax(error) = &mut error {
                error.index += cursor.offset;
            }
            error
        })
    }

    /// Most of a body is strings, which [`unescape`] reads several times faster than jiter does.
    /// Jiter keeps no state but its position, so a new one goes on from the string's end.
    fn string(&mut self, cursor: &mut Cursor) -> Result<Value, ParseError> {
        let start = cursor.position() + 1;
        let read =
            dispatch!(self.simd, simd => unescape(simd, &cursor.json[start..], &mut self.scratch));
        let text =
            read.and_then(|(_, length)| simdutf8::basic::from_utf8(&self.scratch[..length]).ok());
        let (Some((read, _)), Some(text)) = (read, text) else {
            // It says what is wrong.
            return Ok(cursor.jiter.known_str()?.into());
        };
        cursor.offset = start + read;
        cursor.jiter = Jiter::new(&cursor.json[cursor.offset..]);
        self.shared_bytes += if text.len() >= SHARED_BYTES && !*crate::printing::TRIAL_COPY { read } else { 0 };
        let string = Value::from(text);
        if let Some(spellings) = &mut self.spellings {
            spellings.note(&string, cursor.json, start - 1..cursor.offset);
        }
        Ok(string)
    }

    /// Counts objects that will be made from what was parsed.
    pub fn count_objects(&mut self, objects: usize) {
        self.used += objects * CONTAINER_BYTES;
    }

    fn count(&mut self, bytes: usize) -> Result<(), ParseError> {
        self.used += bytes;
        if self.is_over_limit() { Err(ParseError::TooLarge) } else { Ok(()) }
    }

    fn outer_field(
        &mut self,
        name: &Text,
        cursor: &mut Cursor,
        peek: Peek,
    ) -> Result<Value, ParseError> {
        self.outline.take_if(|it| it.fields.len() == MAX_OUTLINED_FIELDS);
        self.outline.iter_mut().for_each(|it| it.is_within = it.list == &**name);
        let (start, value) = (cursor.position(), self.value(cursor, peek, 1)?);
        if let Some(outline) = self.outline.as_mut().filter(|it| !it.is_within) {
            outline.fields.push((name.clone(), start..cursor.position()));
        }
        Ok(value)
    }

    fn value(
        &mut self,
        cursor: &mut Cursor,
        peek: Peek,
        depth: usize,
    ) -> Result<Value, ParseError> {
        self.count(VALUE_BYTES)?;
        Ok(match peek {
            Peek::String => self.string(cursor)?,
            Peek::Null => cursor.jiter.known_null()?.into(),
            Peek::True | Peek::False => cursor.jiter.known_bool(peek)?.into(),
            Peek::Array | Peek::Object if depth == MAX_DEPTH => return Err(ParseError::TooDeep),
            Peek::Array => {
                self.count(CONTAINER_BYTES)?;
                let (mut items, mut next) = (Vec::new(), cursor.jiter.known_array()?);
                while let Some(peek) = next {
                    if depth == 1
                        && let Some(outline) = self.outline.as_mut().filter(|it| it.is_within)
                    {
                        outline.items.push(cursor.position());
                    }
                    items.push(self.value(cursor, peek, depth + 1)?);
                    next = cursor.jiter.array_step()?;
                }
                Value::from_object(items)
            }
            Peek::Object => {
                self.count(CONTAINER_BYTES)?;
                let (mut record, mut next) =
                    (Record::default(), cursor.jiter.known_object()?.map(Text::from));
                while let Some(name) = next {
                    self.count(VALUE_BYTES)?;
                    let peek = cursor.jiter.peek()?;
                    let value = match depth {
                        0 => self.outer_field(&name, cursor, peek)?,
                        _ => self.value(cursor, peek, depth + 1)?,
                    };
                    record.set(name, value);
                    next = cursor.jiter.next_key()?.map(Text::from);
                }
                record.into()
            }
            _ => number(utf8(cursor.jiter.known_number_bytes(peek)?)),
        })
    }
}

fn number(digits: &str) -> Value {
    (digits.parse::<i64>().map(Value::from))
        .or_else(|_| digits.parse::<i128>().map(Value::from))
        .unwrap_or_else(|_| match digits.contains(['.', 'e', 'E']) {
            true => digits.parse::<f64>().unwrap_or(f64::NAN).into(),
            false => Value::from_object(LongInteger(digits.into())),
        })
}

/// A body that is passed on unparsed, with the repairs that parsing would have made.
pub fn mended(body: Bytes) -> Bytes {
    let body = without_bom(body);
    replace_lone_surrogates(&body).map_or(body, Bytes::from)
}

/// Editors and shells on Windows begin a file with a byte-order mark.
pub(crate) fn without_bom(bytes: Bytes) -> Bytes {
    bytes.strip_prefix("\u{feff}".as_bytes()).map_or(bytes.clone(), |rest| bytes.slice_ref(rest))
}

/// `json` with U+FFFD for each escape that is half of a surrogate pair, if it has any.
///
/// JavaScript writes one when a string is cut in the middle of an emoji. It then stays in the chat's
/// history, so refusing it would end the session.
pub(crate) fn replace_lone_surrogates(json: &[u8]) -> Option<Vec<u8>> {
    let unit_at = |at: usize| {
        let digits = json.get(at..at + 6)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let (mut repaired, mut at) = (None, 0);
    while let Some(skipped) = json.get(at..).and_then(|rest| memchr(b'\\', rest)) {
        at += skipped;
        at += match unit_at(at) {
            Some(0xd800..0xdc00) if matches!(unit_at(at + 6), Some(0xdc00..0xe000)) => 12,
            Some(0xd800..0xe000) => {
                repaired.get_or_insert_with(|| json.to_vec())[at..at + 6]
                    .copy_from_slice(br"\ufffd");
                6
            }
            _ => 2,
        };
    }
    repaired
}
