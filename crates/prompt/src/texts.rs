//! Takes a body's long texts out before it is parsed, since [`unescape`] reads them many times
//! faster than serde_json does.

use std::sync::Arc;

use fearless_simd::{Level, Simd, dispatch};
use memchr::memchr;

use crate::text::Text;
use crate::unescape::unescape;

/// The keys whose values are taken out.
const KEYS: [&[u8]; 3] = [b"content", b"text", b"prompt"];
/// Shorter texts are not worth a stub.
const LONG_BYTES: usize = 64;

/// The texts that were taken out. Each left a stub: a zero character and its number.
pub(crate) struct Texts(Vec<Option<Arc<str>>>);

impl Texts {
    /// Also returns the rest of the body. It is none if that is over `limit` bytes, or if a string is
    /// not valid or could be mistaken for a stub. What lies outside strings is not checked.
    pub fn cut_from(json: &[u8], limit: usize) -> Option<(Self, Vec<u8>)> {
        dispatch!(Level::new(), simd => Self::cut_with(simd, json, limit))
    }

    #[inline(always)]
    fn cut_with(simd: impl Simd, mut json: &[u8], limit: usize) -> Option<(Self, Vec<u8>)> {
        let (mut texts, mut rest) = (Vec::new(), Vec::with_capacity(512));
        let mut text = Vec::with_capacity(json.len() + LONG_BYTES);
        let mut follows_key = false;
        while let Some(quote) = memchr(b'"', json) {
            let (between, string) = json.split_at(quote + 1);
            text.clear();
            let read = unescape(simd, string, &mut text)?;
            rest.extend_from_slice(between);
            let is_value = follows_key && between[..quote].trim_ascii() == b":";
            if text.starts_with(b"\0") || rest.len() > limit {
                return None;
            } else if is_value && text.len() >= LONG_BYTES {
                rest.extend_from_slice(br"\u0000");
                rest.extend_from_slice(itoa::Buffer::new().format(texts.len()).as_bytes());
                rest.push(b'"');
                texts.push(Some(simdutf8::basic::from_utf8(&text).ok()?.into()));
            } else {
                rest.extend_from_slice(&string[..read]);
            }
            follows_key = KEYS.contains(&&text[..]);
            json = &string[read..];
        }
        rest.extend_from_slice(json);
        (rest.len() <= limit).then_some((Self(texts), rest))
    }

    /// Puts the texts back among `strings`. It is none if a stub ended up anywhere else.
    pub fn restore<'a>(mut self, strings: impl Iterator<Item = &'a mut Text>) -> Option<()> {
        for string in strings {
            if let Some(number) = string.strip_prefix('\0') {
                *string = Text::new(self.0.get_mut(number.parse::<usize>().ok()?)?.take()?);
            }
        }
        self.0.iter().all(Option::is_none).then_some(())
    }
}
