//! Token ids to and from JSON, with all of an id's digits in one 64-bit word.
//!
//! Ids vary in length at random, so a loop over digits mispredicts its end for most of them.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, mask8x64, u8x64, u16x32, u32x16};
use quillpath_core::has_wide_vectors;

const WINDOW: usize = 64;
const EACH_BYTE: u64 = u64::from_le_bytes([1; 8]);
const ZEROS: u64 = b'0' as u64 * EACH_BYTE;

/// Reads ids that are spelt plainly and followed by a comma. It stops at any other, or near the end,
/// and returns what is left.
pub(crate) fn read_plain_ids<'a>(json: &'a [u8], ids: &mut Vec<u32>) -> &'a [u8] {
    dispatch!(Level::new(), simd => {
        let json = if has_wide_vectors() { &json[read_eights(simd, json, ids)..] } else { json };
        &json[read_with(simd, json, ids)..]
    })
}

/// Reads eight ids at a time, each in a word of one vector, for as long as a window has eight.
#[inline(always)]
fn read_eights<S: Simd>(simd: S, json: &[u8], ids: &mut Vec<u32>) -> usize {
    let places = u8x64::from_fn(simd, |at| at as u8);
    let words = places >> 3;
    // How far before its comma each byte of a word lies.
    let distances = u8x64::splat(simd, 8) - (places & 7);
    let mut start = 0;
    while let Some(window) = json[start..].first_chunk::<WINDOW>() {
        let window = u8x64::from_slice(simd, window);
        let (values, is_comma) = (window - b'0', window.simd_eq(b','));
        let (commas, digits) = (is_comma.to_bitmask(), values.simd_lt(10).to_bitmask());
        let mut later = commas;
        for _ in 0..7 {
            later &= later.wrapping_sub(1);
        }
        let (used, firsts) = (later ^ later.wrapping_sub(1), digits & !(digits << 1));
        let spaces = window.simd_eq(b' ').to_bitmask() & (commas << 1 | 1);
        let two = digits & digits >> 1;
        let four = two & two >> 2;
        let flaws = !(digits | commas | spaces)
            | commas & !(digits << 1)
            | firsts & two & values.simd_eq(0).to_bitmask()
            | four & four >> 4 & digits >> 8;
        if later == 0 || flaws & used != 0 {
            break;
        }
        let ends = places.compress(is_comma).swizzle_dyn(words);
        let begins = places.compress(mask8x64::from_bitmask(simd, firsts)).swizzle_dyn(words);
        let is_digit = distances.simd_le(ends - begins);
        let padded =
            is_digit.select(values.swizzle_dyn((ends - distances) & 63), u8x64::splat(simd, 0));
        let pairs = u16x32::from_bytes(padded);
        let fours = u32x16::from_bytes(((pairs & 0xff) * 10 + (pairs >> 8)).to_bytes());
        let fours = (fours & 0xffff) * 100 + (fours >> 16);
        let (high, low) = fours.deinterleave(fours);
        ids.extend_from_slice(&(high * 10_000 + low).as_slice()[..8]);
        start += later.trailing_zeros() as usize + 1;
    }
    start
}

/// The commas are found first, so that reading an id need not wait for the one before it.
#[inline(always)]
fn read_with(simd: impl Simd, json: &[u8], ids: &mut Vec<u32>) -> usize {
    let mut start = 0;
    for (number, window) in json.as_chunks::<WINDOW>().0.iter().enumerate() {
        let mut commas = u8x64::from_slice(simd, window).simd_eq(b',').to_bitmask();
        while commas != 0 {
            let comma = number * WINDOW + commas.trailing_zeros() as usize;
            let first = start + usize::from(json[start] == b' ');
            let Some(id) = plain_id(&json[first..], comma - first) else { return start };
            ids.push(id);
            (start, commas) = (comma + 1, commas & (commas - 1));
        }
    }
    start
}

/// The id that the first `length` bytes spell, if they are up to eight digits as JSON allows them.
#[inline(always)]
fn plain_id(json: &[u8], length: usize) -> Option<u32> {
    let bytes = json.first_chunk().filter(|_| (1..=8).contains(&length))?;
    let digits = (u64::from_le_bytes(*bytes) ^ ZEROS) << (64 - 8 * length);
    // The sum sets the top bit of a byte that is over 9.
    let others = (digits.wrapping_add(0x76 * EACH_BYTE) | digits) & (0x80 * EACH_BYTE);
    (others == 0 && (bytes[0] != b'0' || length == 1)).then(|| join(digits))
}

/// Appends `ids` as a JSON list.
pub fn write_ids(ids: &[u32], json: &mut Vec<u8>) {
    json.reserve(8 * ids.len() + 2);
    json.push(b'[');
    for &id in ids {
        if !(1..10_000_000).contains(&id) {
            json.extend(itoa::Buffer::new().format(id).bytes().chain(*b","));
            continue;
        }
        // Ten times the id has a last digit, in whose place the comma goes.
        let digits = split(10 * id);
        let padding = digits.trailing_zeros() as usize / 8;
        let text = (digits | ZEROS) ^ u64::from(b'0' ^ b',') << 56;
        json.extend_from_slice(&(text >> (8 * padding)).to_le_bytes());
        json.truncate(json.len() - padding);
    }
    json.pop_if(|last| *last == b',');
    json.push(b']');
}

/// The number whose eight digits are the word's bytes, the first in the lowest.
fn join(digits: u64) -> u32 {
    let pairs = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
    (fours.wrapping_mul(10_000) + (fours >> 32)) as u32
}

/// The inverse of [`join`]. Each product and shift divides every lane at once, by 100 and by 10.
fn split(number: u32) -> u64 {
    let fours = u64::from(number / 10_000) | u64::from(number % 10_000) << 32;
    let hundreds = ((fours * 10_486) >> 20) & 0x0000_007f_0000_007f;
    let pairs = hundreds | (fours - 100 * hundreds) << 16;
    let tens = ((pairs * 103) >> 10) & 0x000f_000f_000f_000f;
    tens | (pairs - 10 * tens) << 8
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn what_is_read_in_eights_is_what_serde_json_reads(
            valid in r"( ?(0|[1-9][0-9]{0,3}|[1-9][0-9]{0,5}|[1-9][0-9]{0,7}),){40}",
            flaw in r"(|0|,| |-|\.5|/|:|é|\n|99999)",
            flaw_at: prop::sample::Index,
        ) {
            let (mut json, mut ids) = (valid, Vec::new());
            json.insert_str(flaw_at.index(json.len() + 1), &flaw);
            let read = dispatch!(Level::new(), simd => read_eights(simd, json.as_bytes(), &mut ids));
            ids.push(7);
            let expected = serde_json::from_str::<Vec<u32>>(&format!("[{}7]", &json[..read]));
            prop_assert_eq!(Some(ids), expected.ok());
        }
    }

    #[test]
    fn every_short_id_is_written_as_serde_json_does_and_read_back() {
        let ids: Vec<u32> = (0..=10_000_000).chain([u32::MAX]).collect();
        let (mut json, mut read) = (Vec::new(), Vec::new());
        write_ids(&ids, &mut json);
        assert!(json == serde_json::to_vec(&ids).unwrap());
        let rest = read_plain_ids(&json[1..], &mut read);
        assert!(rest.len() < 2 * WINDOW && read == ids[..read.len()]);
    }

    #[test]
    fn an_empty_list_keeps_its_brackets() {
        let mut json = b"1,".to_vec();
        write_ids(&[], &mut json);
        assert_eq!(json, b"1,[]");
    }
}
