//! Decompresses the fields of heads to plain bytes (RFC 7541).
//!
//! A connection's heads share one table, so each must be decoded to its end, whatever it holds and
//! however long it is. The `h2` crate's decoder stops at a field that it dislikes, and the others keep a
//! whole head in memory. This one judges no field, and takes a head in pieces.

use std::collections::VecDeque;

use bytes::Bytes;
use h2::Reason;
use httlib_huffman::DecoderSpeed;

use crate::http::BUFFER_BYTES;

/// The protocol's default, which a router never changes.
const TABLE_BYTES: usize = 4096;
/// What a field counts for besides its name and value.
const FIELD_BYTES: usize = 32;
/// A longer string is passed over. No byte's code has over 30 bits, so it could not be in the table.
const LONGEST_STRING_BYTES: usize = BUFFER_BYTES;
const _: () = assert!(LONGEST_STRING_BYTES * 8 / 30 > TABLE_BYTES);

/// Appendix A.
#[rustfmt::skip]
const STATIC_TABLE: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"),
    (":path", "/index.html"), (":scheme", "http"), (":scheme", "https"), (":status", "200"),
    (":status", "204"), (":status", "206"), (":status", "304"), (":status", "400"),
    (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""),
    ("accept", ""), ("access-control-allow-origin", ""), ("age", ""), ("allow", ""),
    ("authorization", ""), ("cache-control", ""), ("content-disposition", ""),
    ("content-encoding", ""), ("content-language", ""), ("content-length", ""),
    ("content-location", ""), ("content-range", ""), ("content-type", ""), ("cookie", ""),
    ("date", ""), ("etag", ""), ("expect", ""), ("expires", ""), ("from", ""), ("host", ""),
    ("if-match", ""), ("if-modified-since", ""), ("if-none-match", ""), ("if-range", ""),
    ("if-unmodified-since", ""), ("last-modified", ""), ("link", ""), ("location", ""),
    ("max-forwards", ""), ("proxy-authenticate", ""), ("proxy-authorization", ""), ("range", ""),
    ("referer", ""), ("refresh", ""), ("retry-after", ""), ("server", ""), ("set-cookie", ""),
    ("strict-transport-security", ""), ("transfer-encoding", ""), ("user-agent", ""), ("vary", ""),
    ("via", ""), ("www-authenticate", ""),
];

/// A name and its value.
pub type Field = (Bytes, Bytes);

pub struct Decoder {
    table: Table,
    place: Place,
    /// The start of a number or a string whose end has yet to come.
    unread: Vec<u8>,
    /// What is left of a string that is being passed over.
    skipping: usize,
}

/// What comes next. A field that `is_kept` joins the table.
enum Place {
    Field,
    Name { is_kept: bool },
    Value { is_kept: bool, name: Option<Bytes> },
}

enum Stop {
    NeedsMore,
    Broken,
}

struct Table {
    /// The newest first.
    fields: VecDeque<Field>,
    bytes: usize,
    most_bytes: usize,
}

impl Decoder {
    pub fn new() -> Self {
        let table = Table { fields: VecDeque::new(), bytes: 0, most_bytes: TABLE_BYTES };
        Self { table, place: Place::Field, unread: Vec::new(), skipping: 0 }
    }

    /// Gives `take` each field that this piece of a head completes, or none for one that is too long to
    /// keep. After an error the client's table is unknown, so the connection must end.
    pub fn decode(
        &mut self,
        piece: &[u8],
        is_last: bool,
        mut take: impl FnMut(Option<Field>),
    ) -> Result<(), Reason> {
        let mut unread = std::mem::take(&mut self.unread);
        unread.extend_from_slice(piece);
        let mut rest = &unread[..];
        loop {
            let skipped = self.skipping.min(rest.len());
            (rest, self.skipping) = (&rest[skipped..], self.skipping - skipped);
            let mut ahead = rest;
            match self.step(&mut ahead, &mut take) {
                Ok(()) => rest = ahead,
                Err(Stop::NeedsMore) => break,
                Err(Stop::Broken) => return Err(Reason::COMPRESSION_ERROR),
            }
        }
        if is_last {
            let is_whole = rest.is_empty() && self.skipping == 0;
            let is_whole = is_whole && matches!(self.place, Place::Field);
            return is_whole.then_some(()).ok_or(Reason::COMPRESSION_ERROR);
        }
        unread.drain(..unread.len() - rest.len());
        self.unread = unread;
        Ok(())
    }

    /// Reads one number or string (section 6). It changes nothing if that has not all come.
    fn step(
        &mut self,
        bytes: &mut &[u8],
        take: &mut impl FnMut(Option<Field>),
    ) -> Result<(), Stop> {
        let first = *bytes.first().ok_or(Stop::NeedsMore)?;
        match self.place {
            Place::Field if first >= 0x80 => take(Some(self.table.get(number(bytes, 7)?)?)),
            Place::Field if first & 0xe0 == 0x20 => self.table.resize(number(bytes, 5)?)?,
            Place::Field => {
                let is_kept = first >= 0x40;
                self.place = match number(bytes, if is_kept { 6 } else { 4 })? {
                    0 => Place::Name { is_kept },
                    index => Place::Value { is_kept, name: Some(self.table.get(index)?.0) },
                };
            }
            Place::Name { is_kept } => {
                self.place = Place::Value { is_kept, name: string(bytes, &mut self.skipping)? };
            }
            Place::Value { is_kept, ref mut name } => {
                let value = string(bytes, &mut self.skipping)?;
                let field = name.take().zip(value);
                is_kept.then(|| self.table.add(field.clone()));
                self.place = Place::Field;
                take(field);
            }
        }
        Ok(())
    }
}

impl Table {
    fn get(&self, index: usize) -> Result<Field, Stop> {
        let index = index.checked_sub(1).ok_or(Stop::Broken)?;
        match STATIC_TABLE.get(index) {
            Some(&(name, value)) => Ok((name.into(), value.into())),
            None => self.fields.get(index - STATIC_TABLE.len()).cloned().ok_or(Stop::Broken),
        }
    }

    /// A field that is longer than the table leaves it empty (section 4.4).
    fn add(&mut self, field: Option<Field>) {
        let Some(field) = field else { return self.evict_to(0) };
        self.bytes += size(&field);
        self.fields.push_front(field);
        self.evict_to(self.most_bytes);
    }

    fn resize(&mut self, bytes: usize) -> Result<(), Stop> {
        self.most_bytes = Some(bytes).filter(|&it| it <= TABLE_BYTES).ok_or(Stop::Broken)?;
        self.evict_to(bytes);
        Ok(())
    }

    fn evict_to(&mut self, bytes: usize) {
        while let Some(oldest) = self.fields.pop_back_if(|_| self.bytes > bytes) {
            self.bytes -= size(&oldest);
        }
    }
}

pub fn size((name, value): &Field) -> usize {
    name.len() + value.len() + FIELD_BYTES
}

/// A number that begins in the last `bits` of a byte (section 5.1).
fn number(bytes: &mut &[u8], bits: u32) -> Result<usize, Stop> {
    let mut next = || bytes.split_off_first().map(|&it| usize::from(it)).ok_or(Stop::NeedsMore);
    let full = (1 << bits) - 1;
    let mut number = next()? & full;
    if number < full {
        return Ok(number);
    }
    for shift in [0, 7, 14, 21, 28] {
        let byte = next()?;
        number += (byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(Stop::Broken)
}

/// A string (section 5.2), or none if it is too long, and is to be passed over by `skipping`.
fn string(bytes: &mut &[u8], skipping: &mut usize) -> Result<Option<Bytes>, Stop> {
    let is_coded = bytes.first().is_some_and(|&it| it >= 0x80);
    let length = number(bytes, 7)?;
    if length > LONGEST_STRING_BYTES {
        *skipping = length;
        return Ok(None);
    }
    let sent = bytes.split_off(..length).ok_or(Stop::NeedsMore)?;
    if !is_coded {
        return Ok(Some(Bytes::copy_from_slice(sent)));
    }
    // No byte's code has under 5 bits.
    let mut plain = Vec::with_capacity(length * 8 / 5);
    httlib_huffman::decode(sent, &mut plain, DecoderSpeed::FiveBits).or(Err(Stop::Broken))?;
    Ok(Some(plain.into()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn decoded(decoder: &mut Decoder, block: &[u8], cut: usize) -> Option<Vec<Option<Field>>> {
        let mut fields = Vec::new();
        for piece in block.chunks(cut) {
            decoder.decode(piece, false, |it| fields.push(it)).ok()?;
            assert!(decoder.unread.len() <= LONGEST_STRING_BYTES + 6);
            assert!(decoder.table.bytes <= TABLE_BYTES);
        }
        decoder.decode(&[], true, |it| fields.push(it)).ok().map(|()| fields)
    }

    fn add_string(block: &mut Vec<u8>, plain: &[u8], is_coded: bool) -> usize {
        let mut coded = Vec::new();
        httlib_huffman::encode(plain, &mut coded).unwrap();
        let (start, sent) = (block.len(), if is_coded { &coded } else { plain });
        super::super::heads::add_string(block, sent);
        block[start] |= u8::from(is_coded) << 7;
        sent.len()
    }

    /// Any bytes, of about the lengths at which a string passes the table or is passed over.
    fn any_string() -> impl Strategy<Value = Vec<u8>> {
        let length =
            prop_oneof![12 => 0..40_usize, 2 => 1500..4200_usize, 1 => 32_760..32_780_usize];
        (length, any::<u64>()).prop_map(|(length, seed)| {
            let mut bytes = vec![0; length];
            fastrand::Rng::with_seed(seed).fill(&mut bytes);
            bytes
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 128, rng_seed: RngSeed::Fixed(7541), failure_persistence: None, ..ProptestConfig::default() })]

        /// Another library's decoder, which keeps all of a head, says what each field is and what the
        /// table then holds.
        #[test]
        fn the_table_keeps_in_step_whatever_the_fields_hold_and_however_they_are_cut(
            sent in prop::collection::vec((any_string(), any_string(), 0..4_u8, any::<bool>()), 1..8),
            cut in prop_oneof![1..9_usize, 1..40_000_usize],
        ) {
            let (mut ours, mut theirs) = (Decoder::new(), loona_hpack::Decoder::new());
            let field = |(name, value): (Vec<u8>, Vec<u8>)| (name.into(), value.into());
            for (name, value, form, is_coded) in sent {
                // The last form first makes the table smaller.
                let mut block = [&[0x40][..], &[0x00], &[0x10], &[0x3f, 0x50, 0x40]][form as usize].to_vec();
                let longest = add_string(&mut block, &name, is_coded).max(add_string(&mut block, &value, is_coded));
                let expected = theirs.decode(&block).unwrap().pop().map(field);
                let expected = expected.filter(|_| longest <= LONGEST_STRING_BYTES);
                prop_assert_eq!(decoded(&mut ours, &block, cut), Some(vec![expected]));
                for index in 0..70 {
                    let expected = theirs.decode(&[0x80 | index]).ok().map(|mut it| vec![it.pop().map(field)]);
                    prop_assert_eq!(decoded(&mut ours, &[0x80 | index], 1), expected);
                }
            }
        }

        #[test]
        fn any_bytes_give_the_same_fields_however_they_are_cut(
            blocks in prop::collection::vec(prop::collection::vec(prop_oneof![0..4_u8, 0x40..0x44_u8, 0x80..0x84_u8, any::<u8>()], 0..12), 200),
            cut in 1..5_usize,
        ) {
            for block in blocks {
                let whole = decoded(&mut Decoder::new(), &block, 12);
                prop_assert_eq!(&decoded(&mut Decoder::new(), &block, cut), &whole);
                if let Ok(fields) = loona_hpack::Decoder::new().decode(&block) && let Some(whole) = whole {
                    let fields = fields.into_iter().map(|(name, value)| Some((name.into(), value.into())));
                    prop_assert_eq!(whole, Vec::from_iter(fields));
                }
            }
        }
    }

    #[test]
    fn every_pair_of_bytes_comes_back_from_its_code() {
        for plain in (0..=u16::MAX).map(u16::to_be_bytes) {
            let mut block = Vec::new();
            add_string(&mut block, &plain, true);
            assert!(string(&mut &block[..], &mut 0).is_ok_and(|it| it.unwrap() == plain[..]));
        }
    }
}
