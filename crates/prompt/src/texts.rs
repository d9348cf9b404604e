//! Takes a body's long texts out before it is parsed.
//!
//! Source code has an escape every 25 bytes or so, and serde_json starts its search afresh after
//! each. Finding all of those in 64 bytes at once is several times faster.

use std::sync::Arc;

use memchr::memchr;
use wide::u8x16;

/// The keys whose values are taken out.
const KEYS: [&[u8]; 3] = [b"content", b"text", b"prompt"];
const WINDOW: usize = 64;
/// A window, and the bytes past it that copying from its last escape may touch.
const REACH: usize = 2 * WINDOW + 12;

/// The texts that were taken out. Each left a stub: a zero character and its number.
pub(crate) struct Texts(Vec<Option<Arc<str>>>);

impl Texts {
    /// Also returns the rest of the body. It is none if a string is not valid, or could be
    /// mistaken for a stub. What lies outside strings is not checked.
    pub fn cut_from(mut json: &[u8]) -> Option<(Self, Vec<u8>)> {
        let (mut texts, mut rest) = (Vec::new(), Vec::new());
        let mut scratch = vec![0; json.len() + REACH];
        let mut follows_key = false;
        while let Some(quote) = memchr(b'"', json) {
            let (between, string) = json.split_at(quote + 1);
            let (read, written) = unescape(string, &mut scratch)?;
            let text = &scratch[..written];
            rest.extend_from_slice(between);
            if text.starts_with(b"\0") {
                return None;
            } else if follows_key && between[..quote].trim_ascii() == b":" && written >= WINDOW {
                rest.extend_from_slice(format!("\\u0000{}\"", texts.len()).as_bytes());
                texts.push(Some(str::from_utf8(text).ok()?.into()));
            } else {
                rest.extend_from_slice(&string[..read]);
            }
            follows_key = KEYS.contains(&text);
            json = &string[read..];
        }
        rest.extend_from_slice(json);
        Some((Self(texts), rest))
    }

    /// Puts the texts back among `strings`. It is none if a stub ended up anywhere else.
    pub fn restore<'a>(mut self, strings: impl Iterator<Item = &'a mut Arc<str>>) -> Option<()> {
        for string in strings {
            if let Some(number) = string.strip_prefix('\0') {
                *string = self.0.get_mut(number.parse::<usize>().ok()?)?.take()?;
            }
        }
        self.0.iter().all(Option::is_none).then_some(())
    }
}

/// Reads a string, from after its opening quote to after its closing one. Returns how many bytes
/// it read and wrote.
fn unescape(json: &[u8], out: &mut [u8]) -> Option<(usize, usize)> {
    let (mut read, mut written) = (0, 0);
    // Zeros are not valid in a string, so one that runs off the end fails.
    let mut padded = [0; REACH];
    loop {
        let ahead = json[read..].first_chunk().unwrap_or_else(|| {
            padded = [0; REACH];
            padded[..json.len() - read].copy_from_slice(&json[read..]);
            &padded
        });
        let (mut specials, mut at) = (specials(ahead), 0);
        while at < WINDOW {
            // A copy of fixed length has no branches. The excess is overwritten.
            out[written..][..WINDOW].copy_from_slice(&ahead[at..][..WINDOW]);
            let special = specials.trailing_zeros() as usize;
            (written, at) = (written + special - at, special);
            if special == WINDOW {
                break;
            }
            match ahead[at] {
                b'\\' => {}
                b'"' => return Some((read + at + 1, written)),
                _ => return None,
            }
            match SHORT_ESCAPES[usize::from(ahead[at + 1])] {
                0 => {
                    let (character, length) = unicode_escape(&ahead[at..])?;
                    written += character.encode_utf8(&mut out[written..]).len();
                    at += length;
                }
                byte => {
                    out[written] = byte;
                    (written, at) = (written + 1, at + 2);
                }
            }
            specials &= u64::MAX.unbounded_shl(at as u32);
        }
        read += at;
    }
}

/// A bit for each quote, backslash and control character in the window.
fn specials(ahead: &[u8; REACH]) -> u64 {
    let lanes = ahead[..WINDOW].as_chunks::<16>().0.iter().map(|lane| u8x16::from(*lane));
    lanes.rev().fold(0, |bits, lane| {
        let is = |byte| lane.simd_eq(u8x16::splat(byte));
        let is_control = lane.min(u8x16::splat(0x1f)).simd_eq(lane);
        bits << 16 | u64::from((is(b'"') | is(b'\\') | is_control).to_bitmask())
    })
}

/// What each byte stands for after a backslash, or zero.
const SHORT_ESCAPES: [u8; 256] = {
    let (letters, bytes) = (b"\"\\/bfnrt", b"\"\\/\x08\x0c\n\r\t");
    let (mut table, mut i) = ([0; 256], 0);
    while i < letters.len() {
        table[letters[i] as usize] = bytes[i];
        i += 1;
    }
    table
};

/// The character of the `\uXXXX`, or surrogate pair of them, that `json` opens with, and its length.
fn unicode_escape(json: &[u8]) -> Option<(char, usize)> {
    let units = json.chunks_exact(6).map_while(|escape| {
        let mut digits = escape.strip_prefix(br"\u")?.iter();
        digits.try_fold(0, |unit, &digit| Some(unit << 4 | char::from(digit).to_digit(16)? as u16))
    });
    let character = char::decode_utf16(units).next()?.ok()?;
    Some((character, 6 * character.len_utf16()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn strings_are_read_and_refused_as_serde_json_does(
            valid in r#"([a-f ]{0,70}|é|🦀|\\["\\/bfnrt]|\\u[0-9a-cEF][0-9a-fA-F]{3}|\\ud83e\\udd80){0,40}"#,
            flaw in r#"(|"|\\|\\x|\\u12|\\u\+123|\\ud83e|\\udd80|\\ud83e\\n|\n|\x00|\x1f|\x7f)"#,
            at: prop::sample::Index,
            ending in r#"("|",|" {200}|)"#,
        ) {
            let mut json = valid;
            json.insert_str(json.floor_char_boundary(at.index(json.len() + 1)), &flaw);
            json = format!("\"{json}{ending}");
            let mut strings = serde_json::Deserializer::from_str(&json).into_iter::<String>();
            let expected = strings.next().unwrap().ok().map(|text| (strings.byte_offset(), text));
            let mut out = vec![0; json.len() + REACH];
            let found = unescape(&json.as_bytes()[1..], &mut out)
                .map(|(read, written)| (read + 1, String::from_utf8(out[..written].to_vec()).unwrap()));
            prop_assert_eq!(found, expected);
        }
    }
}
