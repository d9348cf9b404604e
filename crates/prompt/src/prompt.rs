use std::sync::Arc;

use quillpath_core::{BLOCK_TOKENS, BlockKey};

use crate::Day;
use crate::memo::{Checkpoint, Page};
use crate::source::Source;

/// The keys of a prompt's blocks in one namespace, and the way to its tokens.
pub struct Prompt {
    pub(crate) keys: Vec<BlockKey>,
    /// The tokens from the start of some block to the end.
    pub(crate) tail: Vec<u32>,
    /// Where the tokens before the tail come from, if there are any.
    pub(crate) head: Option<PromptHead>,
    /// Those that have all but its last keys, in order.
    pub(crate) pages: Vec<Arc<Page>>,
    pub(crate) is_rendered: bool,
    pub(crate) is_unchecked: bool,
    pub(crate) can_hit: bool,
    pub(crate) opens_no_thought: bool,
    pub(crate) day: Option<Day>,
}

pub(crate) struct PromptHead {
    pub source: Source,
    /// In order, from the source's start on.
    pub checkpoints: Vec<Checkpoint>,
}

/// A prompt without its tokens, and with only those keys that its pages lack.
pub struct Folded(Prompt);

impl Folded {
    /// One with the same keys and count, whose tokens must not be asked for.
    pub fn unfold(self) -> Prompt {
        let mut keys = Vec::new();
        self.0.pages.iter().for_each(|page| page.add_keys(&mut keys));
        keys.extend(&self.0.keys);
        Prompt { keys, ..self.0 }
    }
}

impl Prompt {
    pub fn from_tokens(root: BlockKey, tokens: Vec<u32>) -> Self {
        let keys = root.chain(&tokens).collect();
        Self {
            keys,
            tail: tokens,
            head: None,
            pages: Vec::new(),
            is_rendered: true,
            is_unchecked: false,
            can_hit: true,
            opens_no_thought: false,
            day: None,
        }
    }

    /// For a request that only an engine can tokenise. Four bytes stand for a token.
    pub fn from_text(root: BlockKey, text: &[u8], can_hit: bool) -> Self {
        let word = |bytes: &[u8]| bytes.iter().fold(0, |word, &byte| word << 8 | u32::from(byte));
        let words = text.chunks(4).map(word).collect();
        Self { is_rendered: false, can_hit, ..Self::from_tokens(root, words) }
    }

    /// The same, for a request that its engine's bridge is or is not to check and fit.
    pub fn unchecked(self, is_unchecked: bool) -> Self {
        Self { is_unchecked, ..self }
    }

    /// Whether the model's own template has shown that its answer does not begin within reasoning.
    pub fn opens_no_thought(&self) -> bool {
        self.opens_no_thought
    }

    /// For keeping long. It shares most of its keys with the memo.
    pub fn fold(&self) -> Folded {
        let tail = self.tail.as_chunks::<BLOCK_TOKENS>().1.to_vec();
        let keys = self.keys[self.pages.last().map_or(0, |it| it.end.blocks)..].to_vec();
        Folded(Self { keys, tail, head: None, pages: self.pages.clone(), ..*self })
    }

    /// The day for which it was rendered, if its template prints the date.
    pub fn day(&self) -> Option<Day> {
        self.day
    }

    pub fn token_count(&self) -> usize {
        self.keys.len() * BLOCK_TOKENS + self.tail.len() % BLOCK_TOKENS
    }

    /// False if the tokens are known not to be an engine's, as with an image. The count is then an
    /// estimate, but the keys of a session's later turns still begin with those of earlier ones.
    pub fn is_rendered(&self) -> bool {
        self.is_rendered
    }

    /// Whether it was converted for a template that the router lacks, which may leave parts out.
    pub fn is_unchecked(&self) -> bool {
        self.is_unchecked
    }

    /// False if an engine computes all of it whatever it has cached, as for `prompt_logprobs`.
    pub fn can_hit(&self) -> bool {
        self.can_hit
    }

    /// The memory that it keeps in use.
    pub fn held_bytes(&self) -> usize {
        let head =
            self.head.as_ref().map(|head| head.source.len() + size_of_val(&*head.checkpoints));
        self.keys.capacity() * size_of::<BlockKey>()
            + self.tail.capacity() * size_of::<u32>()
            + head.unwrap_or(0)
    }

    /// The key of every whole block.
    pub fn keys(&self) -> &[BlockKey] {
        &self.keys
    }

    /// The keys by which it may hit.
    pub fn reusable_keys(&self) -> &[BlockKey] {
        if self.can_hit { &self.keys } else { &[] }
    }

    /// The tokens that are at hand: the position of a block, and all from there to the end.
    pub fn tail(&self) -> (usize, &[u32]) {
        (self.keys.len() - self.tail.len() / BLOCK_TOKENS, &self.tail)
    }

    /// The tokens from the start of `block` to the end. `block` is at most the number of keys.
    ///
    /// If it is before the tail they are tokenised again, at about 30 µs a thousand.
    pub fn tokens_from(&self, block: usize) -> Vec<u32> {
        let (first, tail) = self.tail();
        let Some((source, from, to)) = self.unread_from(block) else {
            return tail[(block - first) * BLOCK_TOKENS..].to_vec();
        };
        let mut tokens = from.spare_tokens().to_vec();
        (source.read(from.offset..to.offset, &mut tokens))
            .expect("every piece of the source has been read before");
        tokens.truncate((first - from.blocks) * BLOCK_TOKENS);
        tokens.extend_from_slice(tail);
        tokens.drain(..(block - from.blocks) * BLOCK_TOKENS);
        tokens
    }

    /// The part of the source that has to be read again for the tokens from `block` on, if any.
    fn unread_from(&self, block: usize) -> Option<(&Source, &Checkpoint, &Checkpoint)> {
        let (first, _) = self.tail();
        let PromptHead { source, checkpoints } = self.head.as_ref().filter(|_| block < first)?;
        let from = &checkpoints[checkpoints.partition_point(|point| point.blocks <= block) - 1];
        // The tail begins with the spare tokens of the last checkpoint that was remembered.
        let to = &checkpoints[checkpoints.partition_point(|point| point.blocks < first)];
        Some((source, from, to))
    }

    /// Whether [`Prompt::tokens_from`] would hold up the other requests of an I/O thread.
    pub fn is_heavy_from(&self, block: usize) -> bool {
        // Reading is about half of the work of keying.
        self.unread_from(block)
            .is_some_and(|(source, from, to)| to.offset - from.offset > 2 * source.light_bytes())
    }

    pub fn all_tokens(&self) -> Vec<u32> {
        self.tokens_from(0)
    }
}
