//! A body's tokens in two stages, so that each can be charged the memory that it needs.

use std::ops::Range;
use std::sync::Arc;

use quillpath_core::model::ModelSpec;

use crate::rendering::{Reader, Rendering};
use crate::source::Source;
use crate::{BadRequest, Body, Day, Tokenizer, Tokens, cost};

/// A text is tokenised up to the last cut in each part of this length.
const PART_BYTES: usize = 32 << 10;
/// For each byte of a text: its ids in a list that grows, and then as JSON.
const ID_BYTES: usize = 12;

/// A prompt that has been rendered, and uses no memo.
pub struct Counting {
    source: Option<Source>,
    pieces: Vec<Range<usize>>,
    reader: Reader,
    tokens: Tokens,
    is_unchecked: bool,
}

impl Counting {
    pub fn new(
        tokenizer: &Arc<Tokenizer>,
        body: &Body,
        model: &ModelSpec,
    ) -> Result<Self, BadRequest> {
        let reader = Reader::of(model);
        let (rendering, mut tokens) = tokenizer.render_whole(body, reader, Day::today())?;
        let source = match rendering {
            Rendering::Text(text) => {
                let add_special_tokens = body.content.add_special_tokens;
                Some(Source::Text {
                    text,
                    add_special_tokens,
                    tokenizer: tokenizer.clone(),
                    reader,
                })
            }
            Rendering::UnreadIds(ids) => Some(Source::Ids(ids)),
            Rendering::Ids(ids) => {
                tokens.ids = ids;
                None
            }
        };
        let pieces = source.as_ref().map(pieces).unwrap_or_default();
        let is_unchecked = tokenizer.cannot_check(&body.content, reader);
        Ok(Self { pieces, source, reader, tokens, is_unchecked })
    }

    /// Whether its tokens will be the model's own.
    pub fn is_exact(&self) -> bool {
        self.tokens.is_rendered && self.tokens.knows_vocabulary
    }

    /// As for a [`Prompt`](crate::Prompt::is_unchecked).
    pub fn is_unchecked(&self) -> bool {
        self.is_unchecked
    }

    pub fn has_media(&self) -> bool {
        self.tokens.has_media
    }

    /// An upper estimate of the memory that finishing takes.
    pub fn peak_bytes(&self, body: &[u8]) -> usize {
        let lengths = || self.pieces.iter().map(Range::len);
        let (longest, all) = (lengths().max().unwrap_or(0), lengths().sum::<usize>());
        let tokenising = cost::tokenising_bytes(longest) + cost::SCRATCH_BYTES;
        (cost::rendering_bytes(body) + tokenising + ID_BYTES * all).min(cost::peak_bytes(body))
    }

    pub fn finish(mut self) -> Result<Tokens, BadRequest> {
        if let Some(source) = &self.source {
            source.check_size(0..source.len())?;
            for piece in self.pieces {
                source.read(piece, &mut self.tokens.ids)?;
            }
        }
        self.reader.check_length(self.tokens.ids.len())?;
        Ok(self.tokens)
    }
}

fn pieces(source: &Source) -> Vec<Range<usize>> {
    let (length, mut start) = (source.len(), 0);
    let parts = (PART_BYTES..length).step_by(PART_BYTES).map(|end| end - PART_BYTES..end);
    let cuts = parts.filter_map(|part| source.last_cut(part)).filter(|&cut| cut > 0);
    cuts.chain([length]).map(|end| std::mem::replace(&mut start, end)..end).collect()
}
