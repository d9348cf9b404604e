//! How a body spelt its long strings.
//!
//! Escaping them again for an engine would cost as much as all the rest of parsing and rendering.

use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use minijinja::Value;

use crate::text::utf8;

/// A string this long is shared when it is cloned, and so is known by its address.
const LONG_BYTES: usize = 128;

pub(crate) struct Spellings {
    body: Bytes,
    /// By the address of the text. Its value is kept, so that no other text can get that address.
    places: HashMap<usize, (Value, Range<usize>)>,
}

impl Spellings {
    pub fn new(body: Bytes) -> Self {
        Self { body, places: HashMap::default() }
    }

    /// Notes that `string` was read from `place` in `json`, quotes included, if that is the body.
    pub(super) fn note(&mut self, string: &Value, json: &[u8], place: Range<usize>) {
        let long = string.as_str().filter(|text| text.len() >= LONG_BYTES);
        if let Some(text) = long.filter(|_| std::ptr::eq(json, &*self.body)) {
            self.places.insert(text.as_ptr().addr(), (string.clone(), place));
        }
    }

    /// The JSON of `text`, if it is the very string that was read.
    pub(super) fn of(&self, text: &str) -> Option<&str> {
        let (string, place) =
            (text.len() >= LONG_BYTES).then(|| self.places.get(&text.as_ptr().addr()))??;
        (string.as_str()?.len() == text.len()).then(|| utf8(&self.body[place.clone()]))
    }
}
