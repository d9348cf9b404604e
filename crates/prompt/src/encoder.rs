//! From a request to its block keys, working only on what the memo lacks.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quillpath_core::model::ModelSpec;
use quillpath_core::{BLOCK_TOKENS, BlockKey, MAX_PROMPT_TOKENS, Namespace};

use crate::body::Input;
use crate::memo::{Checkpoint, Lookup, Memo, Page};
use crate::prompt::Head;
use crate::source::Source;
use crate::{BadRequest, Body, Prompt, Tokenizer};

/// Tokenising more bytes than this takes over about 0.2 ms.
const LIGHT_BYTES: usize = 24 * 1024;

/// Makes [`Prompt`]s with one tokeniser. Clones share a memo.
#[derive(Clone)]
pub struct Encoder {
    tokenizer: Arc<Tokenizer>,
    memo: Arc<Memo>,
}

impl Encoder {
    /// The memo takes about 1.2 bytes for each token that it covers, up to `memo_bytes`.
    pub fn new(tokenizer: Arc<Tokenizer>, memo_bytes: usize) -> Self {
        Self { tokenizer, memo: Arc::new(Memo::new(memo_bytes)) }
    }

    pub fn tokenizer(&self) -> &Arc<Tokenizer> {
        &self.tokenizer
    }

    /// The memory that the memo uses now.
    pub fn memo_bytes(&self) -> usize {
        self.memo.bytes()
    }

    /// Does all the work on this thread.
    pub fn prompt(
        &self,
        body: &Body,
        model: &ModelSpec,
        namespace: &Namespace,
    ) -> Result<Prompt, BadRequest> {
        self.begin(body, model, namespace)?.finish()
    }

    /// Does the cheap part of the work, so that the caller can choose a thread for the rest.
    pub fn begin(
        &self,
        body: &Body,
        model: &ModelSpec,
        namespace: &Namespace,
    ) -> Result<Pending, BadRequest> {
        let root = namespace.root(model);
        let text = |text| Source::Text {
            text,
            add_special_tokens: body.add_special_tokens,
            tokenizer: self.tokenizer.clone(),
        };
        let source = match &body.input {
            Input::Ids(ids) => return Ok(Pending(Work::Chain(root, ids.to_vec()))),
            Input::UnreadIds(ids) => Source::Ids(ids.clone()),
            Input::Text(prompt) => text(Bytes::from_owner(prompt.clone())),
            // Always rendered afresh: a template may let any message change the text of any other.
            Input::Chat(chat) => text(self.tokenizer.render(chat, body.bytes.len())?.into()),
        };
        let pages = self.memo.recall(root, &source);
        Ok(Pending(Work::Read(Reading { root, source, pages, memo: self.memo.clone() })))
    }
}

/// A prompt whose new parts are yet to be tokenised.
pub struct Pending(Work);

enum Work {
    Chain(BlockKey, Vec<u32>),
    Read(Reading),
}

impl Pending {
    /// Whether finishing would hold up the other requests of an I/O thread.
    pub fn is_heavy(&self) -> bool {
        match &self.0 {
            Work::Chain(_, tokens) => tokens.len() > LIGHT_BYTES,
            Work::Read(reading) => reading.new_bytes() > LIGHT_BYTES,
        }
    }

    pub fn finish(self) -> Result<Prompt, BadRequest> {
        let prompt = match self.0 {
            Work::Chain(root, tokens) => Prompt::from_tokens(root, tokens),
            Work::Read(reading) => reading.finish()?,
        };
        BadRequest::check_length(prompt.token_count())?;
        Ok(prompt)
    }
}

struct Reading {
    root: BlockKey,
    source: Source,
    pages: Vec<Lookup>,
    memo: Arc<Memo>,
}

impl Reading {
    fn new_bytes(&self) -> usize {
        let known = self.pages.iter().filter_map(|page| page.known.as_ref());
        self.source.bytes().len() - known.map(|page| page.bytes).sum::<usize>()
    }

    fn finish(self) -> Result<Prompt, BadRequest> {
        let new_bytes = self.new_bytes();
        let Self { root, source, pages, memo } = self;
        let mut prompt = Prompt::from_tokens(root, Vec::new());
        let known_keys: usize = pages.iter().flat_map(|it| &it.known).map(|it| it.keys.len()).sum();
        // A token has two bytes or more, in all but odd text.
        prompt.keys.reserve(known_keys + new_bytes / (2 * BLOCK_TOKENS) + 1);
        let mut checkpoints = Vec::with_capacity(pages.len() + 1);
        let mut at = Checkpoint::default();
        checkpoints.push(at);
        for Lookup { name, range, known } in pages {
            // Heavy work waits in line and then takes a while, so others may have done it since.
            if let Some(page) =
                known.or_else(|| (new_bytes > LIGHT_BYTES).then(|| memo.get(&name))?)
            {
                // Smaller pages inside it may have given some of its keys already.
                prompt.keys.truncate(page.end.blocks - page.keys.len());
                prompt.keys.extend_from_slice(&page.keys);
                prompt.tail.clear();
                prompt.tail.extend_from_slice(page.end.spare_tokens());
                at = page.end;
            } else {
                if let Some(cut) = source.last_cut(range.clone()).filter(|&cut| cut > at.offset) {
                    at = extend(&mut prompt, root, &source, at.offset..cut)?;
                }
                // The last checkpoint that no byte of this page had a part in.
                let from = checkpoints
                    [checkpoints[1..].partition_point(|point| point.offset < range.start)];
                let keys = prompt.keys[from.blocks..].into();
                memo.insert(name, Page { bytes: at.offset - from.offset, keys, end: at });
            }
            checkpoints.push(at);
        }
        extend(&mut prompt, root, &source, at.offset..source.bytes().len())?;
        prompt.head = (prompt.tail().0 > 0).then_some(Head { source, checkpoints });
        Ok(prompt)
    }
}

/// Adds the tokens and keys of the source's next `piece`.
fn extend(
    prompt: &mut Prompt,
    root: BlockKey,
    source: &Source,
    piece: Range<usize>,
) -> Result<Checkpoint, BadRequest> {
    let Prompt { keys, tail, .. } = prompt;
    let whole_blocks = |tokens: &[u32]| tokens.len() - tokens.len() % BLOCK_TOKENS;
    let keyed = whole_blocks(tail);
    source.read(piece.clone(), tail)?;
    if keys.len() * BLOCK_TOKENS + tail.len() - keyed > MAX_PROMPT_TOKENS {
        return Err(BadRequest::too_long());
    }
    let parent = keys.last().copied().unwrap_or(root);
    keys.extend(parent.chain(&tail[keyed..]));
    Ok(Checkpoint::new(piece.end, keys.len(), &tail[whole_blocks(tail)..]))
}
