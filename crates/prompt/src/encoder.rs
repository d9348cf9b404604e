//! From a request to its block keys, working only on what the memo lacks.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quillpath_core::ledger::Retired;
use quillpath_core::model::ModelSpec;
use quillpath_core::{BLOCK_TOKENS, BlockKey, Namespace, Owner};

use crate::body::Content;
use crate::cost::{self, Effort};
use crate::memo::{Checkpoint, Lookup, Memo, Page};
use crate::prompt::PromptHead;
use crate::rendering::{Reader, Rendering};
use crate::source::Source;
use crate::{BadRequest, Body, Day, Dialect, Prompt, Tokenizer};

/// Keying more tokens than this takes over about 0.2 ms.
const LIGHT_TOKENS: usize = 24 * 1024;

/// Makes [`Prompt`]s with one tokeniser. Clones share a memo.
#[derive(Clone)]
pub struct Encoder {
    tokenizer: Arc<Tokenizer>,
    memo: Arc<Memo>,
    /// Today, unless it is given.
    day: Option<Day>,
}

impl Encoder {
    /// The memo takes about 1.2 bytes for each token that it covers, up to `memo_bytes`.
    pub fn new(tokenizer: Arc<Tokenizer>, memo_bytes: usize) -> Self {
        Self { tokenizer, memo: Arc::new(Memo::new(memo_bytes)), day: None }
    }

    /// One that shares its memo, in which each tokeniser has pages of its own.
    pub fn with(&self, tokenizer: Arc<Tokenizer>) -> Self {
        Self { tokenizer, ..self.clone() }
    }

    /// One whose templates take it to be `day`.
    pub fn on(&self, day: Option<Day>) -> Self {
        Self { day, ..self.clone() }
    }

    pub fn tokenizer(&self) -> &Arc<Tokenizer> {
        &self.tokenizer
    }

    /// The memory that the memo uses now.
    pub fn memo_bytes(&self) -> usize {
        self.memo.bytes()
    }

    /// Changes the most that it may use.
    pub fn resize_memo(&self, bytes: usize) {
        self.memo.resize(bytes);
    }

    /// Forgets the prompts of tenants that were removed or purged. It looks at every page.
    pub fn retire(&self, retired: &Retired) {
        self.memo.retire(retired);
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
        let request = Request {
            encoder: self.clone(),
            content: body.content.clone(),
            dialect: body.dialect,
            reader: Reader::of(model),
            owner: namespace.tenant.owner(),
            root: namespace.root(model),
        };
        request.begin(body.effort)
    }

    /// What an engine is to be sent: a completion or a chat completion that renders as `body` does.
    pub fn engine_json(&self, body: &Body, model: &ModelSpec) -> Bytes {
        self.tokenizer.engine_json(body, Reader::of(model))
    }
}

struct Request {
    encoder: Encoder,
    content: Arc<Content>,
    dialect: Dialect,
    reader: Reader,
    owner: Owner,
    root: BlockKey,
}

impl Request {
    fn begin(self, effort: Effort) -> Result<Pending, BadRequest> {
        let Self { encoder: Encoder { tokenizer, memo, day }, content, reader, .. } = &self;
        let day = tokenizer.is_dated(content).then(|| day.unwrap_or_else(Day::today));
        let is_unchecked = tokenizer.cannot_check(content, *reader);
        let can_hit = !content.is_scored || *reader == Reader::StandIn;
        let Some((rendering, is_rendered)) = tokenizer.render(
            content,
            *reader,
            self.dialect,
            (effort, day.unwrap_or_default()),
            Some(self.root),
        )?
        else {
            return Ok(Pending {
                reader: *reader,
                is_rendered: false,
                is_unchecked,
                can_hit,
                opens_no_thought: false,
                day,
                work: Work::Render(self),
            });
        };
        let opens_no_thought = is_rendered && !is_unchecked && !rendering.opens_thought();
        let read = |source| {
            Work::Read(Reading::new(self.owner, self.root, source, *reader, memo.clone()).into())
        };
        let work = match rendering {
            Rendering::Ids(ids) => Work::Chain(self.root, ids),
            Rendering::UnreadIds(ids) => read(Source::Ids(ids)),
            Rendering::Text(text) => read(Source::Text {
                text,
                add_special_tokens: content.add_special_tokens,
                tokenizer: tokenizer.clone(),
                reader: *reader,
            }),
        };
        let reader = *reader;
        Ok(Pending { work, reader, is_rendered, is_unchecked, can_hit, opens_no_thought, day })
    }
}

/// A prompt whose new parts are yet to be tokenised.
pub struct Pending {
    work: Work,
    reader: Reader,
    is_rendered: bool,
    is_unchecked: bool,
    can_hit: bool,
    opens_no_thought: bool,
    day: Option<Day>,
}

enum Work {
    /// The template has more to do than an I/O thread should.
    Render(Request),
    Chain(BlockKey, Vec<u32>),
    Read(Box<Reading>),
}

impl Pending {
    /// Whether finishing would hold up the other requests of an I/O thread.
    pub fn is_heavy(&self) -> bool {
        match &self.work {
            Work::Render(_) => true,
            Work::Chain(_, tokens) => tokens.len() > LIGHT_TOKENS,
            Work::Read(reading) => reading.new_bytes() > reading.source.light_bytes(),
        }
    }

    /// About the most memory that it keeps in use until it is finished.
    pub fn held_bytes(&self) -> usize {
        match &self.work {
            Work::Render(request) => 2 * request.content.max_rendered_bytes(),
            Work::Chain(_, tokens) => size_of_val(&**tokens),
            // New text comes to about its own size in tokens, and a quarter of that in keys.
            Work::Read(reading) => {
                reading.source.len() + 2 * reading.new_bytes() + reading.prompt.held_bytes()
            }
        }
    }

    /// Renders it if that is still to do, and gives an upper estimate of the memory that finishing
    /// then takes. Both are too much work for an I/O thread.
    pub fn measure(self, body: &[u8]) -> Result<(Self, usize), BadRequest> {
        let piece = match self.work {
            Work::Render(request) => return request.begin(Effort::Full)?.measure(body),
            Work::Chain(..) => 0,
            Work::Read(ref reading) => reading.longest_piece(),
        };
        let bytes =
            cost::rendering_bytes(body) + cost::tokenising_bytes(piece) + cost::SCRATCH_BYTES;
        Ok((self, bytes.min(cost::peak_bytes(body))))
    }

    /// Does a part of the work that is small enough for an I/O thread, and says whether there may be
    /// another. Text that has no cuts cannot be divided, and is left for [`Pending::finish`].
    pub fn step(&mut self) -> Result<bool, BadRequest> {
        match &mut self.work {
            Work::Render(_) | Work::Chain(..) => Ok(false),
            Work::Read(reading) => reading.step(),
        }
    }

    pub fn finish(self) -> Result<Prompt, BadRequest> {
        let prompt = match self.work {
            Work::Render(request) => return request.begin(Effort::Full)?.finish(),
            Work::Chain(root, tokens) => Prompt::from_tokens(root, tokens),
            Work::Read(reading) => reading.finish()?,
        };
        if prompt.token_count() == 0 {
            return Err(BadRequest::new("the prompt is empty"));
        }
        self.reader.check_length(prompt.token_count())?;
        let Self { is_rendered, is_unchecked, can_hit, opens_no_thought, day, .. } = self;
        Ok(Prompt { is_rendered, is_unchecked, can_hit, opens_no_thought, day, ..prompt })
    }
}

struct Reading {
    owner: Owner,
    root: BlockKey,
    source: Source,
    reader: Reader,
    memo: Arc<Memo>,
    /// Those that are yet to be taken.
    pages: VecDeque<Lookup>,
    /// The start, and the end of each page that has been taken.
    checkpoints: Vec<Checkpoint>,
    prompt: Prompt,
}

impl Reading {
    fn new(owner: Owner, root: BlockKey, source: Source, reader: Reader, memo: Arc<Memo>) -> Self {
        let pages = VecDeque::from(memo.recall(root, &source));
        let mut checkpoints = Vec::with_capacity(pages.len() + 1);
        checkpoints.push(Checkpoint::default());
        let prompt = Prompt {
            pages: Vec::with_capacity(pages.len()),
            ..Prompt::from_tokens(root, Vec::new())
        };
        let mut reading = Self { owner, root, source, reader, memo, pages, checkpoints, prompt };
        let known_keys: usize = reading.known().map(|page| page.keys.len()).sum();
        // A token has two bytes or more, in all but odd text.
        reading.prompt.keys.reserve(known_keys + reading.new_bytes() / (2 * BLOCK_TOKENS) + 1);
        reading
    }

    fn at(&self) -> Checkpoint {
        self.checkpoints[self.checkpoints.len() - 1]
    }

    fn known(&self) -> impl Iterator<Item = &Arc<Page>> {
        self.pages.iter().flat_map(|page| &page.known)
    }

    fn new_bytes(&self) -> usize {
        let known: usize = self.known().map(|page| page.bytes).sum();
        // A page may have been found after some of the smaller ones inside it were taken.
        (self.source.len() - self.at().offset).saturating_sub(known)
    }

    /// No more bytes than this are tokenised at once, since each page is read up to its last cut.
    fn longest_piece(&self) -> usize {
        let (mut at, mut longest) = (self.at().offset, 0);
        for page in &self.pages {
            let cut = self.source.last_cut(page.range.clone()).map_or(at, |cut| cut.max(at));
            longest = longest.max(cut - std::mem::replace(&mut at, cut));
        }
        longest.max(self.source.len() - at)
    }

    fn step(&mut self) -> Result<bool, BadRequest> {
        let (mut done, mut at) = (0, self.at().offset);
        let light_bytes = self.source.light_bytes();
        let step_bytes = light_bytes / 3;
        while let Some(page) = self.pages.front_mut() {
            // Other requests run between steps, and one of them may have done this page.
            page.known = page.known.take().or_else(|| self.memo.get(&page.name));
            let is_new = page.known.is_none();
            if is_new && (done >= step_bytes || page.range.end - at > light_bytes) {
                return Ok(done >= step_bytes);
            }
            self.take_page()?;
            let before = std::mem::replace(&mut at, self.at().offset);
            done += if is_new { at - before } else { 0 };
        }
        Ok(false)
    }

    fn take_page(&mut self) -> Result<(), BadRequest> {
        let mut at = self.at();
        let Self { owner, root, source, reader, memo, pages, checkpoints, prompt } = self;
        let Lookup { name, range, known } = pages.pop_front().expect("a page is left");
        if let Some(page) = known {
            page.add_keys(&mut prompt.keys);
            prompt.tail.clear();
            prompt.tail.extend_from_slice(page.end.spare_tokens());
            at = page.end;
            prompt.pages.push(page);
        } else {
            if let Some(cut) = source.last_cut(range.clone()).filter(|&cut| cut > at.offset) {
                at = extend(prompt, *root, source, *reader, at.offset..cut)?;
            }
            // The last checkpoint that no byte of this page had a part in.
            let from =
                checkpoints[checkpoints[1..].partition_point(|point| point.offset < range.start)];
            let keys = prompt.keys[from.blocks..].into();
            let page = Page { owner: *owner, bytes: at.offset - from.offset, keys, end: at };
            memo.insert(name, prompt.pages.push_mut(page.into()).clone());
        }
        checkpoints.push(at);
        Ok(())
    }

    fn finish(mut self) -> Result<Prompt, BadRequest> {
        while !self.pages.is_empty() {
            self.take_page()?;
        }
        let rest = self.at().offset..self.source.len();
        let Self { root, source, reader, checkpoints, mut prompt, .. } = self;
        extend(&mut prompt, root, &source, reader, rest)?;
        prompt.head = (prompt.tail().0 > 0).then_some(PromptHead { source, checkpoints });
        Ok(prompt)
    }
}

/// Adds the tokens and keys of the source's next `piece`.
fn extend(
    prompt: &mut Prompt,
    root: BlockKey,
    source: &Source,
    reader: Reader,
    piece: Range<usize>,
) -> Result<Checkpoint, BadRequest> {
    let Prompt { keys, tail, .. } = prompt;
    let whole_blocks = |tokens: &[u32]| tokens.len() - tokens.len() % BLOCK_TOKENS;
    let keyed = whole_blocks(tail);
    source.check_size(piece.clone())?;
    source.read(piece.clone(), tail)?;
    reader.check_length(keys.len() * BLOCK_TOKENS + tail.len() - keyed)?;
    let parent = keys.last().copied().unwrap_or(root);
    keys.extend(parent.chain(&tail[keyed..]));
    Ok(Checkpoint::new(piece.end, keys.len(), &tail[whole_blocks(tail)..]))
}
