//! Finds the members of a JSON object, 64 bytes at a time, without reading their values.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};

use super::unescape::{WINDOW, escapes};

/// Where the name, with its quotes, and the value of each member lie, with any white space. The JSON
/// must be known to be valid. It is none unless that is an object of up to `most` members.
pub fn members(json: &[u8], most: usize) -> Option<Vec<[Range<usize>; 2]>> {
    let mut found = Vec::new();
    visit_members(json, |member| (found.len() < most).then(|| found.push(member)))?;
    Some(found)
}

/// Gives `visit` each of the [`members`], however many, and keeps none. It is none if `visit` stops
/// it by giving none, or if the object does not end.
pub fn visit_members(
    json: &[u8],
    mut visit: impl FnMut([Range<usize>; 2]) -> Option<()>,
) -> Option<()> {
    json.trim_ascii_start().strip_prefix(b"{")?;
    dispatch!(Level::new(), simd => scan(simd, json, &mut visit))
}

#[inline(always)]
fn scan<S: Simd>(
    simd: S,
    json: &[u8],
    visit: &mut dyn FnMut([Range<usize>; 2]) -> Option<()>,
) -> Option<()> {
    let (whole, rest) = json.as_chunks::<WINDOW>();
    let mut last = [b' '; WINDOW];
    last[..rest.len()].copy_from_slice(rest);
    let (mut carry, mut was_in_string, mut depth) = (0, 0, 0);
    let (mut start, mut colon) = (0, None);
    for (number, bytes) in whole.iter().chain([&last]).enumerate() {
        let window = u8x64::from_slice(simd, bytes);
        let (openers, escaped) = escapes(window.simd_eq(b'\\').to_bitmask(), carry);
        let quotes = window.simd_eq(b'"').to_bitmask() & !escaped;
        // Each bit becomes the parity of the quotes up to it.
        let in_string =
            [1, 2, 4, 8, 16, 32].iter().fold(quotes, |it, by| it ^ it << by) ^ was_in_string;
        (carry, was_in_string) =
            (openers >> (WINDOW - 1), (in_string >> (WINDOW - 1)).wrapping_neg());
        if in_string == u64::MAX {
            continue;
        }
        let brackets = window.simd_eq(b'{')
            | window.simd_eq(b'}')
            | window.simd_eq(b'[')
            | window.simd_eq(b']');
        let mut signs =
            (brackets | window.simd_eq(b',') | window.simd_eq(b':')).to_bitmask() & !in_string;
        while signs != 0 {
            let at = number * WINDOW + signs.trailing_zeros() as usize;
            signs &= signs - 1;
            match (json[at], depth) {
                (b'{', 0) => (start, depth) = (at + 1, 1),
                (b':', 1) => colon = Some(at),
                (b',' | b'}', 1) => {
                    if let Some(colon) = colon.take() {
                        visit([start..colon, colon + 1..at])?;
                    }
                    if json[at] == b'}' {
                        return Some(());
                    }
                    start = at + 1;
                }
                (b'{' | b'[', _) => depth += 1,
                (b'}' | b']', _) => depth -= 1,
                _ => {}
            }
        }
    }
    None
}
