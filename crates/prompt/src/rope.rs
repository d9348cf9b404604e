//! A prompt's text, in pieces that it shares with the request's strings and with histories.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use smallvec::SmallVec;

use crate::naming::PageName;

/// A string this long is shared, and a shorter one copied.
pub(crate) const SHARED_BYTES: usize = 4096;

#[derive(Clone, Default)]
pub(crate) struct Rope {
    /// Each with the place at which it ends. None is empty.
    pieces: SmallVec<[(usize, Bytes); 1]>,
    /// Its first piece, if other prompts begin with that too.
    pub opening: Option<Arc<Opening>>,
}

/// The text with which a conversation's turns begin.
pub(crate) struct Opening {
    pub text: Bytes,
    /// The name of its start, and of each of the memo's large pages in it. With those, a turn need
    /// not look at the text at all.
    pub names: OnceLock<(PageName, Box<[PageName]>)>,
}

impl From<Bytes> for Rope {
    fn from(bytes: Bytes) -> Self {
        let mut rope = Self::default();
        rope.push(bytes);
        rope
    }
}

impl From<Arc<Opening>> for Rope {
    fn from(opening: Arc<Opening>) -> Self {
        Self { pieces: Self::from(opening.text.clone()).pieces, opening: Some(opening) }
    }
}

impl Rope {
    pub fn len(&self) -> usize {
        self.pieces.last().map_or(0, |it| it.0)
    }

    pub fn push(&mut self, bytes: Bytes) {
        if !bytes.is_empty() {
            self.pieces.push((self.len() + bytes.len(), bytes));
        }
    }

    /// Adds a part of another, and copies nothing.
    pub fn extend(&mut self, other: &Self, range: Range<usize>) {
        other.within(range).for_each(|(piece, range)| self.push(piece.slice(range)));
    }

    /// Its first so many bytes.
    pub fn truncated(self, length: usize) -> Self {
        if length == self.len() {
            return self;
        }
        let mut rope = Self::default();
        rope.extend(&self, 0..length);
        rope
    }

    fn within(&self, range: Range<usize>) -> impl Iterator<Item = (&Bytes, Range<usize>)> {
        assert!(range.start <= range.end && range.end <= self.len());
        let pieces = &self.pieces[self.pieces.partition_point(|it| it.0 <= range.start)..];
        pieces.iter().map_while(move |(end, piece)| {
            let start = end - piece.len();
            let part =
                range.start.saturating_sub(start)..range.end.checked_sub(start)?.min(piece.len());
            Some((piece, part)).filter(|it| !it.1.is_empty())
        })
    }

    pub fn parts(&self, range: Range<usize>) -> impl Iterator<Item = &[u8]> {
        self.within(range).map(|(piece, range)| &piece[range])
    }

    /// They are copied only if they lie in several pieces.
    pub fn get(&self, range: Range<usize>) -> Cow<'_, [u8]> {
        match self.parts(range.clone()).next().unwrap_or_default() {
            first if first.len() == range.len() => first.into(),
            _ => Vec::from_iter(self.parts(range)).concat().into(),
        }
    }

    /// The same, with a `scratch` that serves many calls.
    pub fn get_in<'a>(&'a self, range: Range<usize>, scratch: &'a mut Vec<u8>) -> &'a [u8] {
        let first = self.parts(range.clone()).next().unwrap_or_default();
        if first.len() == range.len() {
            return first;
        }
        scratch.clear();
        scratch.reserve(range.len());
        self.parts(range).for_each(|part| scratch.extend_from_slice(part));
        scratch
    }

    pub fn whole(&self) -> Cow<'_, [u8]> {
        self.get(0..self.len())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_part_is_that_of_the_pieces_joined(
            pieces in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..6), 0..6),
            ends: [prop::sample::Index; 2],
        ) {
            let (mut rope, joined) = (Rope::default(), pieces.concat());
            pieces.into_iter().for_each(|it| rope.push(it.into()));
            let [one, other] = ends.map(|it| it.index(joined.len() + 1));
            let (range, mut part) = (one.min(other)..one.max(other), Rope::default());
            part.extend(&rope, range.clone());
            let expected = &joined[range.clone()];
            prop_assert_eq!(&*rope.get(range.clone()), expected);
            prop_assert_eq!(&*part.whole(), expected);
            prop_assert!(rope.get_in(range, &mut vec![7]) == expected);
            prop_assert!(*rope.truncated(one).whole() == joined[..one]);
        }
    }
}
