//! Fits a request to the window of its model's name, so that every engine of that name gives the
//! same answer or refusal.
//!
//! An answer may have whatever room its prompt leaves, and only a prompt that leaves none is refused.
//! vLLM and llama.cpp do that within their own windows. So the engine is asked for a prompt's length
//! only if it would not, and the request may come near the window's end.

use std::collections::BTreeMap;

use bytes::Bytes;
use memchr::memmem;
use quillpath_core::offer::EngineKind;
use quillpath_core::task::Task;
use quillpath_core::wire::{Relay, Update};
use quillpath_prompt::{batch, most_tokens};
use quillpath_splice::has_media;
use serde_json::value::{RawValue, to_raw_value};

use super::RelayJob;
use super::body::whole_number;
use super::bulk::Bulk;
use crate::engine::Tokenised;
use crate::work::work_on;

/// The fields that limit an answer, of which the first that is set counts. The first is llama.cpp's.
const LIMITS: [&str; 3] = ["n_predict", "max_completion_tokens", "max_tokens"];
/// vLLM keeps only so many of a prompt's tokens. With -1, it keeps what its window holds.
const KEPT: &str = "truncate_prompt_tokens";
/// What vLLM and SGLang give a completion that sets no limit.
const COMPLETION_TOKENS: u32 = 16;
/// A template may add so many tokens of its own to a chat.
const TEMPLATE_TOKENS: usize = 1024;
/// vLLM lowers a limit to the room that is left, and then says this if there is none.
const NO_ROOM: &[u8] = b"max_tokens must be at least 1, got 0";

/// A request's fields, as they were written.
struct Fields {
    all: BTreeMap<String, Box<RawValue>>,
    bulk: Bulk,
    kind: EngineKind,
    /// All of them as JSON, unless one has been changed since.
    body: Option<Bytes>,
}

impl Fields {
    /// Takes a `body`, and its two parts.
    fn parse(
        body: Bytes,
        (bulk, rest): (Bulk, Bytes),
        kind: EngineKind,
    ) -> serde_json::Result<Self> {
        Ok(Self { all: serde_json::from_slice(&rest)?, bulk, kind, body: Some(body) })
    }

    async fn has_media(&mut self) -> anyhow::Result<bool> {
        work_on(self.body(), |it| has_media(&it)).await
    }

    fn get(&self, name: &str) -> Option<&RawValue> {
        self.all.get(name).map(|it| &**it).filter(|it| it.get() != "null")
    }

    fn set(&mut self, name: &str, number: u32) {
        self.all.insert(name.into(), to_raw_value(&number).expect("a number is JSON"));
        self.body = None;
    }

    fn is_chat(&self) -> bool {
        self.get("messages").is_some()
    }

    /// The field that this engine heeds.
    fn limit_field(&self) -> Option<&'static str> {
        let heeded = match self.kind {
            EngineKind::LlamaCpp => &LIMITS[..],
            _ if self.is_chat() => &LIMITS[1..],
            _ => &LIMITS[2..],
        };
        heeded.iter().copied().find(|name| self.get(name).is_some())
    }

    /// The most tokens that an answer may have. A value that the engine will refuse counts as 0.
    fn limit(&self) -> Option<u32> {
        let has_default = self.kind == EngineKind::Vllm || self.kind.is_sglang();
        match self.limit_field().and_then(|name| self.get(name)) {
            Some(it) if self.kind == EngineKind::LlamaCpp && it.get().starts_with('-') => None,
            Some(it) => Some(whole_number(it).unwrap_or(0)),
            None => (has_default && !self.is_chat()).then_some(COMPLETION_TOKENS),
        }
    }

    fn set_limit(&mut self, tokens: u32) {
        self.set(self.limit_field().unwrap_or("max_tokens"), tokens);
    }

    fn lift_limit(&mut self) {
        self.all.retain(|name, _| !LIMITS.contains(&&**name));
        self.body = None;
    }

    /// The prompts of a completion, or the texts to embed.
    fn prompts(&self) -> Vec<&RawValue> {
        let given = self.get("prompt").or(self.get("input"));
        given.map(|it| batch(it).unwrap_or(vec![it])).unwrap_or_default()
    }

    fn body(&mut self) -> Bytes {
        let rest = || serde_json::to_vec(&self.all).expect("its values are JSON").into();
        let write = || self.bulk.clone().put_back(rest());
        self.body.get_or_insert_with(write).clone()
    }
}

impl RelayJob {
    /// The window that the request has to fit, if any is known.
    pub(super) fn window(&self) -> Option<u32> {
        self.relay.window.or(self.facts().listing.window)
    }

    /// Lowers the body's limit to the room that its prompt leaves, or else gives the job's last update.
    pub(super) async fn fit_to_window(&self, body: &mut Bytes) -> anyhow::Result<Option<Update>> {
        let task = Task::at(&self.relay.path).unwrap_or_default();
        let (Some(window), Task::Generate | Task::Embed) = (self.relay.window, task) else {
            return Ok(None);
        };
        let (kind, own, reserve) = {
            let listing = &self.facts().listing;
            (listing.kind, listing.window, listing.reserve)
        };
        if own.is_some_and(|own| own < window) {
            // It has been restarted, and its router is yet to hear.
            return Ok(Some(self.hand_back()));
        }
        let (whole, (bulk, rest)) = (body.clone(), Bulk::take(body));
        let mut fields =
            work_on(rest, move |rest| Fields::parse(whole, (bulk, rest), kind)).await??;
        // Engines refuse a limit that passes their window by itself, and SGLang will not even count.
        if fields.limit() > Some(window) {
            fields.set_limit(window);
        }
        let is_larger = own != Some(window);
        if is_larger && fields.get(KEPT).is_some_and(|it| it.get() == "-1") {
            fields.set(KEPT, window);
        }
        let limit = if task == Task::Embed { Some(0) } else { fields.limit() };
        let fits_itself =
            limit.is_none() || matches!(kind, EngineKind::Vllm | EngineKind::LlamaCpp);
        // A prompt that is shorter than this leaves all the room that is asked for.
        let ample = (window - limit.unwrap_or(window)).saturating_sub(reserve.from_prompts);
        if (is_larger || !fits_itself)
            && let Some((shortest, longest)) = self.measure_prompts(&mut fields, ample).await?
        {
            let needed = reserve.from_prompts.max(u32::from(limit != Some(0)));
            if longest.saturating_add(needed) > window {
                return Ok(Some(self.refuse_as_too_long(window, longest)));
            }
            // A batch has one limit, which must cut no answer short.
            let room = window - shortest - reserve.from_answers;
            match limit {
                Some(limit) if limit <= room => {}
                // SGLang counts an image only when it answers. With no limit it fills what is left.
                Some(_) if !is_larger && kind.is_sglang() && fields.has_media().await? => {
                    fields.lift_limit()
                }
                Some(_) => fields.set_limit(room),
                None => fields.set_limit(room.min(self.usual_limit(kind).await)),
            }
        }
        *body = fields.body();
        Ok(None)
    }

    /// The lengths of the shortest prompt and the longest, if the engine can tell. One that is surely
    /// shorter than `ample` is not counted, and an upper bound stands for it.
    async fn measure_prompts(
        &self,
        fields: &mut Fields,
        ample: u32,
    ) -> anyhow::Result<Option<(u32, u32)>> {
        let (kind, model) = (fields.kind, self.name_at_engine());
        let count = async |body| {
            anyhow::Ok(match self.engine.tokenise(kind, &model, body, true).await? {
                Tokenised::Tokens(tokens) => Some(tokens.len()),
                // The request itself will get the error that it deserves.
                Tokenised::Refused(..) | Tokenised::Unknown => None,
            })
        };
        let Relay { prompt_tokens, is_rendered, is_guessed, .. } = *self.relay;
        // An engine's library splits some texts otherwise than the model's own files do.
        let by_count = (prompt_tokens + prompt_tokens / 8) as usize + TEMPLATE_TOKENS;
        let is_counted = is_rendered && !is_guessed;
        let if_ample = |by_size: usize| {
            Some(if is_counted { by_size.min(by_count) } else { by_size })
                .filter(|&it| it < ample as usize)
        };
        let mut lengths = Vec::new();
        if fields.is_chat() {
            let body = fields.body();
            lengths.push(match if_ample(body.len() + TEMPLATE_TOKENS) {
                Some(most) if !fields.has_media().await? => Some(most),
                _ => count(body).await?,
            });
        } else {
            let shared = ["model", "add_special_tokens"].into_iter();
            let shared = shared.filter_map(|name| Some((name, fields.get(name)?)));
            for prompt in fields.prompts() {
                lengths.push(match if_ample(most_tokens(prompt)) {
                    _ if prompt.get().starts_with('[') => Some(most_tokens(prompt)),
                    Some(most) => Some(most),
                    None => {
                        let one = BTreeMap::from_iter(shared.clone().chain([("prompt", prompt)]));
                        count(serde_json::to_vec(&one)?.into()).await?
                    }
                });
            }
        }
        let kept = fields.get(KEPT).filter(|_| kind == EngineKind::Vllm).and_then(whole_number);
        let length =
            |it: Option<usize>| Some(u32::try_from(it?).ok()?.min(kept.unwrap_or(u32::MAX)));
        let lengths: Vec<_> =
            lengths.into_iter().map(length).collect::<Option<_>>().unwrap_or_default();
        Ok(lengths.iter().copied().min().zip(lengths.iter().copied().max()))
    }

    /// A limit in a request replaces the model's own, which vLLM applies otherwise.
    async fn usual_limit(&self, kind: EngineKind) -> u32 {
        let usual = match kind {
            EngineKind::Vllm => self.engine.most_tokens(&self.name_at_engine(), None).await,
            _ => None,
        };
        usual.unwrap_or(u32::MAX)
    }

    /// The usual refusal in place of vLLM's `error`, if that is for a prompt which just fills its window.
    pub(super) fn refusal_of_full_window(&self, error: &[u8]) -> Option<Update> {
        memmem::find(error, NO_ROOM)?;
        let (body, window) = (&self.relay.body, self.window()?);
        let fields = Fields::parse(body.clone(), Bulk::take(body), EngineKind::Vllm).ok()?;
        (fields.limit() != Some(0)).then(|| self.refuse_as_too_long(window, window))
    }

    /// Coding agents shorten their history when they see the words "context length".
    fn refuse_as_too_long(&self, window: u32, tokens: u32) -> Update {
        let message = format!(
            "This model's maximum context length is {window} tokens. However, your prompt has \
             {tokens} tokens, which leaves no room for an answer. Use a shorter one."
        );
        self.reject(400, &message)
    }
}
