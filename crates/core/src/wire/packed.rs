//! Serialises a list of plain values as one string of bytes, so that decoding is one copy.

use bytemuck::Pod;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

#[cfg(target_endian = "big")]
compile_error!("keys, tokens and short hashes are hashed and sent in little-endian memory order");

pub fn serialize<T: Pod, S: Serializer>(items: &[T], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytemuck::cast_slice(items))
}

pub fn deserialize<'de, T: Pod, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<T>, D::Error> {
    let bytes = <&[u8]>::deserialize(deserializer)?;
    if bytes.len() % size_of::<T>() != 0 {
        return Err(D::Error::custom("a packed list ends inside an item"));
    }
    Ok(bytemuck::pod_collect_to_vec(bytes))
}

/// The short hashes of consecutive blocks. Every router gets them all, so each but the first is cut to
/// what an index keeps of it. The first may begin a prompt, and must then be told from all others.
pub mod chain {
    use super::*;
    use crate::ShortHash;

    pub const KEPT_BYTES: usize = 5;
    const FIRST_EXTRA: usize = size_of::<ShortHash>() - KEPT_BYTES;

    pub fn serialize<S: Serializer>(
        short_hashes: &[ShortHash],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::with_capacity(FIRST_EXTRA + short_hashes.len() * KEPT_BYTES);
        if let Some((first, rest)) = short_hashes.split_first() {
            bytes.extend(first.0.to_le_bytes());
            rest.iter()
                .for_each(|short_hash| bytes.extend(&short_hash.0.to_le_bytes()[..KEPT_BYTES]));
        }
        serializer.serialize_bytes(&bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<ShortHash>, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let widen = |kept: &[u8; KEPT_BYTES]| {
            let mut whole = [0; size_of::<ShortHash>()];
            whole[..KEPT_BYTES].copy_from_slice(kept);
            whole
        };
        match bytes.split_first_chunk().map(|(first, rest)| (first, rest.as_chunks())) {
            None if bytes.is_empty() => Ok(Vec::new()),
            Some((&first, (rest, []))) => {
                let all = [first].into_iter().chain(rest.iter().map(widen));
                Ok(all.map(|bytes| ShortHash(u64::from_le_bytes(bytes))).collect())
            }
            _ => Err(D::Error::custom("a list of short hashes ends inside one")),
        }
    }
}

/// Tokens, each in as many bits as the largest needs: 15 to 18 for today's vocabularies.
pub mod tokens {
    use super::*;

    /// With fewer bits, the padding of the last byte could pass for a token.
    const WIDTHS: std::ops::RangeInclusive<u32> = 8..=32;

    pub fn serialize<S: Serializer>(tokens: &[u32], serializer: S) -> Result<S::Ok, S::Error> {
        let width =
            tokens.iter().fold(1 << (WIDTHS.start() - 1), |all, token| all | token).ilog2() + 1;
        let mut bytes = Vec::with_capacity(tokens.len() * width as usize / 8 + 8);
        bytes.push(width as u8);
        let (mut pending, mut bits) = (0u64, 0);
        for &token in tokens {
            (pending, bits) = (pending | u64::from(token) << bits, bits + width);
            if bits >= 32 {
                bytes.extend((pending as u32).to_le_bytes());
                (pending, bits) = (pending >> 32, bits - 32);
            }
        }
        bytes.extend(&pending.to_le_bytes()[..bits.div_ceil(8) as usize]);
        serializer.serialize_bytes(&bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u32>, D::Error> {
        let (width, bytes) = (<&[u8]>::deserialize(deserializer)?.split_first())
            .filter(|(width, _)| WIDTHS.contains(&u32::from(**width)))
            .ok_or_else(|| D::Error::custom("a list of tokens has no valid width"))?;
        let (width, padded) = (usize::from(*width), [bytes, &[0; 8]].concat());
        let token = |bit: usize| {
            let word: u64 = bytemuck::pod_read_unaligned(&padded[bit / 8..][..8]);
            ((word >> (bit % 8)) & ((1 << width) - 1)) as u32
        };
        Ok((0..bytes.len() * 8 / width).map(|index| token(index * width)).collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde::Serialize;

    use super::*;
    use crate::ShortHash;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Lists(#[serde(with = "tokens")] Vec<u32>, #[serde(with = "chain")] Vec<ShortHash>);

    proptest! {
        #[test]
        fn tokens_arrive_whole_and_later_hashes_cut(words: Vec<u64>, shift in 32..64u32) {
            let tokens: Vec<_> = words.iter().map(|word| (word >> shift) as u32).collect();
            let sent = Lists(tokens.clone(), words.iter().copied().map(ShortHash).collect());
            let bytes = postcard::to_io(&sent, Vec::new()).unwrap();
            let cut = |(at, word): (usize, &u64)| ShortHash(if at == 0 { *word } else { word << 24 >> 24 });
            let expected = Lists(tokens, words.iter().enumerate().map(cut).collect());
            prop_assert_eq!(postcard::from_bytes::<Lists>(&bytes).unwrap(), expected);
            prop_assert!(8 * bytes.len() <= 80 + words.len() * (40 + (64 - shift).max(8) as usize));
        }
    }
}
