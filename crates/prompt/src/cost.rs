//! The bounds on what one request may cost in memory and CPU.
//!
//! Text costs a few times its length. Lists and objects cost far more than the bytes that spell
//! them, so the parser counts them, in every field, and stops at a limit. A template's work is
//! counted too, since some loop over all messages for each message.

use memchr::{memchr_iter, memmem};

use crate::rope::Rope;

/// A value's place in a list, or a key, with the room that its list keeps for growing.
pub(crate) const VALUE_BYTES: usize = 48;
/// What a list or object takes besides its values.
pub(crate) const CONTAINER_BYTES: usize = 192;
/// For the lists and objects of one body. That is about 140,000 objects, or 700,000 numbers.
pub(crate) const MAX_STRUCTURE_BYTES: usize = 32 << 20;
/// Of a longer prompt for an engine, only this much is keyed. It is over a million tokens.
pub(crate) const MAX_KEYED_BYTES: usize = 6 << 20;
/// A tokeniser's time and memory grow faster than the length of a word.
pub(crate) const WORD_WINDOW_BYTES: usize = 1 << 20;
/// What the tokeniser sets up if all of its working memory is in use.
pub(crate) const SCRATCH_BYTES: usize = 10 << 20;

/// How much of the work on a request a thread may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effort {
    /// What takes an I/O thread a millisecond or two.
    Light,
    Full,
}

impl Effort {
    pub fn body_bytes(self) -> usize {
        match self {
            Self::Light => 1 << 20,
            Self::Full => usize::MAX,
        }
    }

    pub fn structure_bytes(self) -> usize {
        match self {
            Self::Light => 640 << 10,
            Self::Full => MAX_STRUCTURE_BYTES,
        }
    }

    /// A template spends one unit on each instruction, and one on each 64 bytes that it copies.
    pub fn fuel(self) -> u64 {
        match self {
            Self::Light => 150_000,
            Self::Full => 20_000_000,
        }
    }
}

/// The longest text that a chat may be rendered to, given its body's length and what its lists and
/// objects took. Those pay for the markers and indentation that a template adds.
pub(crate) fn rendered_bytes(body_bytes: usize, structure_bytes: usize) -> usize {
    (256 << 10) + 2 * body_bytes + structure_bytes
}

/// The start of the first window of `text` that is all white space, or has none.
pub(crate) fn first_giant_word(text: &Rope) -> Option<usize> {
    (0..text.len() / WORD_WINDOW_BYTES).map(|it| it * WORD_WINDOW_BYTES).find(|&start| {
        let is_space = text.get(start..start + 1)[0].is_ascii_whitespace();
        let mut parts = text.parts(start..start + WORD_WINDOW_BYTES);
        parts.all(|part| part.iter().all(|byte| byte.is_ascii_whitespace() == is_space))
    })
}

/// An upper estimate of the memory that reading, rendering and tokenising `body` takes, besides the
/// body itself. It is one quick scan. It is never over 256 MiB for a body of 16 MiB.
pub fn peak_bytes(body: &[u8]) -> usize {
    peak_with(body, structure_bytes(body))
}

fn peak_with(body: &[u8], structure: usize) -> usize {
    // Values are held as they were sent, as messages, as the template gets them, and as text. They
    // are gone before it is tokenised.
    (8 * body.len() + 4 * structure).max(tokenising_bytes(body.len()))
}

/// The same for reading and rendering alone. A short string that becomes a part of a message takes
/// seven times its place in a list.
pub fn rendering_bytes(body: &[u8]) -> usize {
    let structure = structure_bytes(body);
    peak_with(body, structure).min(8 * body.len() + 10 * structure)
}

fn structure_bytes(body: &[u8]) -> usize {
    let count = |bytes: [u8; 2]| bytes.map(|byte| memchr_iter(byte, body).count()).iter().sum();
    // Tools' arguments are JSON inside strings, where an escape can spell a bracket.
    let escapes = memmem::find_iter(body, br"\u00").count();
    let (brackets, separators): (usize, usize) = (count(*b"{["), count(*b",:"));
    let structure =
        (brackets + escapes) * (CONTAINER_BYTES + VALUE_BYTES) + separators * VALUE_BYTES;
    structure.min(MAX_STRUCTURE_BYTES)
}

/// The same for tokenising so many bytes at once. The worst cases are one long word, and a word for
/// each byte.
pub(crate) fn tokenising_bytes(piece: usize) -> usize {
    (112 * piece.min(2 * WORD_WINDOW_BYTES)).max(32 * piece.min(MAX_KEYED_BYTES))
}
