//! Bytes that can be turned into tokens a piece at a time.

use std::ops::Range;
use std::sync::Arc;

use crate::ids::UnreadIds;
use crate::rendering::Reader;
use crate::rope::{Opening, Rope};
use crate::text::utf8;
use crate::tokenizer::UNCHECKED_BYTES;
use crate::{BadRequest, Tokenizer, cuts};

pub(crate) enum Source {
    /// A completion's prompt, or a chat as its template rendered it.
    Text {
        text: Rope,
        add_special_tokens: bool,
        tokenizer: Arc<Tokenizer>,
        reader: Reader,
    },
    Ids(UnreadIds),
}

impl Source {
    pub fn len(&self) -> usize {
        match self {
            Self::Text { text, .. } => text.len(),
            Self::Ids(ids) => ids.bytes().len(),
        }
    }

    /// They are put together in `scratch` if they have to be.
    pub fn bytes<'a>(&'a self, range: Range<usize>, scratch: &'a mut Vec<u8>) -> &'a [u8] {
        match self {
            Self::Text { text, .. } => text.get_in(range, scratch),
            Self::Ids(ids) => &ids.bytes()[range],
        }
    }

    pub fn opening(&self) -> Option<&Opening> {
        match self {
            Self::Text { text, .. } => text.opening.as_deref(),
            Self::Ids(_) => None,
        }
    }

    /// Turning more bytes than this into keys takes over about 0.2 ms.
    pub fn light_bytes(&self) -> usize {
        match self {
            Self::Text { .. } => 24 * 1024,
            Self::Ids(_) => 128 * 1024,
        }
    }

    /// Tells apart sources whose equal bytes would come to different tokens. It is none for a
    /// source that cannot be cut.
    pub fn reading(&self) -> Option<[u64; 2]> {
        match self {
            Self::Text { tokenizer, add_special_tokens, .. } => {
                tokenizer.cuts.as_ref().map(|_| [u64::from(*add_special_tokens), tokenizer.id.0])
            }
            Self::Ids(_) => Some([2, 0]),
        }
    }

    /// The last cut in `range`. Neither it nor the tokens before it depend on bytes past the range.
    pub fn last_cut(&self, range: Range<usize>) -> Option<usize> {
        match self {
            Self::Text { text, tokenizer, .. } => {
                let from = range.start.saturating_sub(cuts::REACH);
                let near = text.get(from..range.end);
                Some(from + tokenizer.cuts.as_ref()?.last(&near, range.start - from..near.len())?)
            }
            Self::Ids(ids) => ids.last_cut(range),
        }
    }

    /// Refuses a piece that has far too many tokens to be read.
    pub fn check_size(&self, range: Range<usize>) -> Result<(), BadRequest> {
        match self {
            Self::Text { text, tokenizer, reader, .. } if range.len() > UNCHECKED_BYTES => {
                tokenizer.check_size(&text.get(range), *reader)
            }
            _ => Ok(()),
        }
    }

    /// Appends the tokens from the start or a cut, to a cut or the end. It sets no limit, so what
    /// was read once can be read again, in pieces of any size.
    pub fn read(&self, range: Range<usize>, tokens: &mut Vec<u32>) -> Result<(), BadRequest> {
        match self {
            Self::Text { text, add_special_tokens, tokenizer, .. } => {
                let [before, after] =
                    if *add_special_tokens { tokenizer.frame() } else { Default::default() };
                if range.start == 0 {
                    tokens.extend(before);
                }
                tokens.extend(tokenizer.tokens(utf8(&text.get(range.clone())), false)?);
                if range.end == text.len() {
                    tokens.extend(after);
                }
            }
            Self::Ids(ids) => ids.read(range, tokens)?,
        }
        Ok(())
    }
}
