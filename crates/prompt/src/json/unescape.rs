//! Reads a JSON string 64 bytes at a time.
//!
//! Source code has an escape every 25 bytes or so, and a parser that stops at each spends its time
//! on mispredicted branches. Here the common escapes need no branch.

use fearless_simd::prelude::*;
use fearless_simd::{mask8x64, u8x64};

pub(super) const WINDOW: usize = 64;

/// What the common escapes' letters are and stand for, by their last four bits. `\"` shares those with
/// `\r`, but stands for itself.
const LETTERS: [u8; 16] = *b"\x01\0r\0t\0\0\0\0\0\0\0\\\0n/";
const MEANINGS: [u8; 16] = *b"\0\0\r\0\t\0\0\0\0\0\0\0\\\0\n/";
/// Room is made in the output for so much input at a time.
const STRETCH: usize = 64 * WINDOW;

/// Writes a string's text at the start of `out`, reading from after its opening quote. Returns the bytes
/// read, the closing quote included, and those written, or none if the string is not valid. UTF-8 is not
/// checked. `out` never shrinks, so that one which is used again need not be cleared.
#[inline(always)]
pub(crate) fn unescape<S: Simd>(simd: S, json: &[u8], out: &mut Vec<u8>) -> Option<(usize, usize)> {
    let [letters, meanings] =
        [LETTERS, MEANINGS].map(|it| u8x64::from_slice(simd, [it; 4].as_flattened()));
    // `carry` is 1 if the window opens with the second byte of an escape.
    let (mut read, mut written, mut carry, mut padded) = (0, 0, 0, [0; WINDOW]);
    'stretches: loop {
        let rest = &json[read..];
        let mut windows = rest[..rest.len().min(STRETCH)].as_chunks::<WINDOW>().0;
        if windows.is_empty() {
            // Zeros are not valid in a string, so one that runs off the end fails.
            padded.fill(0);
            padded[..rest.len()].copy_from_slice(rest);
            windows = std::slice::from_ref(&padded);
        }
        make_room(out, written + size_of_val(windows));
        let room = &mut out[..];
        for window in windows {
            let window = u8x64::from_slice(simd, window);
            let (openers, escaped) = escapes(window.simd_eq(b'\\').to_bitmask(), carry);
            let (bits, quotes) = (window & 15, window.simd_eq(b'"'));
            let is_common = letters.swizzle_dyn_within_blocks(bits).simd_eq(window);
            let is_translated = is_common & mask8x64::from_bitmask(simd, escaped);
            let text = is_translated.select(meanings.swizzle_dyn_within_blocks(bits), window);
            let ends = (quotes | window.simd_lt(b' ')).to_bitmask();
            let stops = ends & !escaped | escaped & !(is_common | quotes).to_bitmask();
            // A copy of fixed length has no branches.
            let text = text.compress(mask8x64::from_bitmask(simd, !openers));
            room[written..][..WINDOW].copy_from_slice(text.as_slice());
            if stops == 0 {
                written += openers.count_zeros() as usize;
                (read, carry) = (read + WINDOW, openers >> (WINDOW - 1));
                continue;
            }
            let stop = stops.trailing_zeros();
            written += (!openers & !stops & (stops - 1)).count_ones() as usize;
            read += stop as usize;
            if escaped >> stop & 1 == 0 {
                return (json.get(read) == Some(&b'"')).then_some((read + 1, written));
            }
            let (more_read, all_written) = rare_escapes(&json[read - 1..], out, written)?;
            (read, written, carry) = (read - 1 + more_read, all_written, 0);
            continue 'stretches;
        }
    }
}

#[inline(always)]
fn make_room(out: &mut Vec<u8>, bytes: usize) {
    if out.len() < bytes {
        out.resize(bytes, 0);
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
/// scripts may be spelt that way. Returns their length, and how much of `out` is then written.
fn rare_escapes(json: &[u8], out: &mut Vec<u8>, mut written: usize) -> Option<(usize, usize)> {
    let mut read = 0;
    while read == 0 || json[read..].starts_with(br"\u") {
        let (character, length) = match json.get(read + 1)? {
            b'b' => ('\x08', 2),
            b'f' => ('\x0c', 2),
            _ => unicode_escape(&json[read..])?,
        };
        make_room(out, written + 4);
        written += character.encode_utf8(&mut out[written..][..4]).len();
        read += length;
    }
    Some((read, written))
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
            before in prop_oneof![Just(0), STRETCH - 300..STRETCH],
            ending in r#"("|",|" {200}|)"#,
        ) {
            let mut json = valid;
            json.insert_str(json.floor_char_boundary(at.index(json.len() + 1)), &flaw);
            json = format!("\"{}{json}{ending}", "a".repeat(before));
            let mut strings = serde_json::Deserializer::from_str(&json).into_iter::<String>();
            let expected = strings.next().unwrap().ok().map(|text| (strings.byte_offset(), text));
            for level in [Level::new(), Level::baseline()] {
                let mut out = Vec::new();
                let found = dispatch!(level, simd => unescape(simd, &json.as_bytes()[1..], &mut out))
                    .map(|(read, written)| (read + 1, String::from_utf8(out[..written].into()).unwrap()));
                prop_assert_eq!(&found, &expected);
            }
        }
    }

    #[test]
    fn every_byte_is_read_as_serde_json_does_after_a_backslash() {
        for byte in 0..=u8::MAX {
            let (json, mut out) = ([b'"', b'\\', byte, b'"'], Vec::new());
            let found = dispatch!(Level::new(), simd => unescape(simd, &json[1..], &mut out));
            let expected = serde_json::from_slice::<String>(&json).ok();
            assert_eq!(found.map(|it| &out[..it.1]), expected.as_deref().map(str::as_bytes));
        }
    }
}
