//! Reads a JSON string 64 bytes at a time.
//!
//! Source code has an escape every 25 bytes or so, and a parser that stops at each spends its time
//! on mispredicted branches. Here the common escapes need no branch.

use fearless_simd::prelude::*;
use fearless_simd::{mask8x64, u8x64};

pub(super) const WINDOW: usize = 64;

/// Appends a string's text to `out`, reading from after its opening quote. Returns the bytes read,
/// the closing quote included, or none if the string is not valid. UTF-8 is not checked.
#[inline(always)]
pub(crate) fn unescape<S: Simd>(simd: S, json: &[u8], out: &mut Vec<u8>) -> Option<usize> {
    // `carry` is 1 if the window opens with the second byte of an escape.
    let (mut read, mut carry) = (0, 0);
    loop {
        let window = match json[read..].first_chunk::<WINDOW>() {
            Some(bytes) => u8x64::from_slice(simd, bytes),
            None => {
                // Zeros are not valid in a string, so one that runs off the end fails.
                let mut padded = [0; WINDOW];
                padded[..json.len() - read].copy_from_slice(&json[read..]);
                u8x64::from_slice(simd, &padded)
            }
        };
        let (quotes, backslashes) = (window.simd_eq(b'"'), window.simd_eq(b'\\'));
        let (openers, escaped) = escapes(backslashes.to_bitmask(), carry);
        let is_escaped = mask8x64::from_bitmask(simd, escaped);
        let (mut text, mut common) = (window, quotes | backslashes | window.simd_eq(b'/'));
        for (letter, byte) in [(b'n', b'\n'), (b't', b'\t'), (b'r', b'\r')] {
            let found = window.simd_eq(letter) & is_escaped;
            (text, common) = (found.select(u8x64::splat(simd, byte), text), common | found);
        }
        let ends = (quotes | window.simd_lt(b' ')).to_bitmask();
        let stops = ends & !escaped | escaped & !common.to_bitmask();
        let kept = !openers & !stops & stops.wrapping_sub(1);

        // A copy of fixed length has no branches.
        let length = out.len() + kept.count_ones() as usize;
        out.extend_from_slice(text.compress(mask8x64::from_bitmask(simd, kept)).as_slice());
        out.truncate(length);
        if stops == 0 {
            (read, carry) = (read + WINDOW, openers >> (WINDOW - 1));
            continue;
        }
        let stop = stops.trailing_zeros();
        read += stop as usize;
        if escaped >> stop & 1 == 0 {
            return (json.get(read) == Some(&b'"')).then_some(read + 1);
        }
        (read, carry) = (read - 1 + rare_escapes(&json[read - 1..], out)?, 0);
    }
}

/// The backslashes that open an escape, and the bytes that follow those.
///
/// In a run of backslashes every other one opens an escape. The subtraction borrows through a run
/// or not, by whether it starts on an even bit.
#[inline(always)]
pub(super) fn escapes(backslashes: u64, carry: u64) -> (u64, u64) {
    const ODD_BITS: u64 = 0xaaaa_aaaa_aaaa_aaaa;
    let backslashes = backslashes & !carry;
    let openers =
        ((backslashes << 1 | ODD_BITS).wrapping_sub(backslashes) ^ ODD_BITS) & backslashes;
    (openers, openers << 1 | carry)
}

/// Reads the escape that `json` opens with, and any `\u` escapes straight after it, as whole
/// scripts may be spelt that way. Returns their length.
fn rare_escapes(json: &[u8], out: &mut Vec<u8>) -> Option<usize> {
    let mut read = 0;
    while read == 0 || json[read..].starts_with(br"\u") {
        let (character, length) = match json.get(read + 1)? {
            b'b' => ('\x08', 2),
            b'f' => ('\x0c', 2),
            _ => unicode_escape(&json[read..])?,
        };
        let mut bytes = [0; 4];
        let end = out.len() + character.encode_utf8(&mut bytes).len();
        out.extend_from_slice(&bytes);
        out.truncate(end);
        read += length;
    }
    Some(read)
}

/// The character of the `\uXXXX`, or surrogate pair of them, that `json` opens with, and its length.
fn unicode_escape(json: &[u8]) -> Option<(char, usize)> {
    let unit_at = |at: usize| {
        let &[b'\\', b'u', ref digits @ ..] = json.get(at..)?.first_chunk::<6>()? else {
            return None;
        };
        let values = digits.map(|digit| HEX_VALUES[usize::from(digit)]);
        let unit = values.iter().fold(0, |unit, &value| unit << 4 | u16::from(value));
        (values.iter().fold(0, |all, value| all | value) < 16).then_some(unit)
    };
    let first = unit_at(0)?;
    match char::from_u32(first.into()) {
        Some(character) => Some((character, 6)),
        None => Some((char::decode_utf16([first, unit_at(6)?]).next()?.ok()?, 12)),
    }
}

/// What each byte is worth as a hexadecimal digit, or 16. Comparisons would be mispredicted.
const HEX_VALUES: [u8; 256] = {
    let (mut table, mut byte) = ([16; 256], 0);
    while byte < 256 {
        if let Some(value) = (byte as u8 as char).to_digit(16) {
            table[byte] = value as u8;
        }
        byte += 1;
    }
    table
};

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn strings_are_read_and_refused_as_serde_json_does(
            valid in r#"([a-f ]{0,70}|(\\\\){1,40}|[nrt/]|é|🦀|\\["\\/bfnrt]|\\u[0-9a-cEF][0-9a-fA-F]{3}|\\ud83e\\udd80){0,40}"#,
            flaw in r#"(|"|\\|\\x|\\u12|\\u\+123|\\ud83e|\\udd80|\\ud83e\\n|\n|\x00|\x1f|\x7f)"#,
            at: prop::sample::Index,
            ending in r#"("|",|" {200}|)"#,
        ) {
            let mut json = valid;
            json.insert_str(json.floor_char_boundary(at.index(json.len() + 1)), &flaw);
            json = format!("\"{json}{ending}");
            let mut strings = serde_json::Deserializer::from_str(&json).into_iter::<String>();
            let expected = strings.next().unwrap().ok().map(|text| (strings.byte_offset(), text));
            for level in [Level::new(), Level::baseline()] {
                let mut out = Vec::new();
                let found = dispatch!(level, simd => unescape(simd, &json.as_bytes()[1..], &mut out))
                    .map(|read| (read + 1, String::from_utf8(out).unwrap()));
                prop_assert_eq!(&found, &expected);
            }
        }
    }
}
