//! Making a continuation's events read as the first engine's would have.

use bytes::Bytes;
use serde_json::Value;

use crate::Trail;

pub struct Seam {
    /// The first event's `id` and `created`.
    names: [Option<Value>; 2],
    cached: u32,
    /// The answer's tokens that this engine counts as its prompt's, and those of them that are
    /// reasoning.
    tokens: u32,
    thoughts: u32,
    /// An engine that does not see the reasoning's end counts all that it writes as reasoning.
    is_past_thoughts: bool,
    /// The calls before the one that this engine counts as its first.
    calls: u32,
    /// Some parsers drop white space around calls unless they have seen words. This one took the end of
    /// an earlier call for words.
    drops_spaces: bool,
}

fn change(object: &mut Value, place: &str, to: impl FnOnce(u64) -> u64) {
    if let Some(value) = object.pointer_mut(place)
        && let Some(number) = value.as_u64()
    {
        *value = to(number).into();
    }
}

impl Seam {
    pub(crate) fn new(
        trail: &Trail,
        tokens: u32,
        (thoughts, is_past_thoughts): (u32, bool),
        calls: u32,
    ) -> Self {
        let names = trail.head.names.clone().unwrap_or_default();
        let names = names.map(|it| serde_json::from_str(&it?).ok());
        let drops_spaces = calls > 0 && !trail.note.has_words && trail.note.said.late_bytes == 0;
        Self {
            names,
            cached: trail.head.cached,
            tokens,
            thoughts,
            is_past_thoughts,
            calls,
            drops_spaces,
        }
    }

    pub fn mend(&mut self, json: Bytes) -> Bytes {
        let event = serde_json::from_slice::<Value>(&json).ok();
        let Some(mut event) = event.filter(|it| it.get("error").is_none()) else { return json };
        for (name, first) in ["id", "created"].into_iter().zip(&self.names) {
            event.get_mut(name).zip(first.clone()).into_iter().for_each(|(own, it)| *own = it);
        }
        let calls = event.pointer_mut("/choices/0/delta/tool_calls").and_then(Value::as_array_mut);
        for call in calls.into_iter().flatten() {
            change(call, "/index", |it| it + u64::from(self.calls));
        }
        if self.drops_spaces
            && let Some(Value::String(text)) = event.pointer_mut("/choices/0/delta/content")
        {
            self.drops_spaces = text.trim().is_empty();
            text.retain(|_| !self.drops_spaces);
        }
        if let Some(usage) = event.get_mut("usage") {
            let [tokens, thoughts, cached] =
                [self.tokens, self.thoughts, self.cached].map(u64::from);
            change(usage, "/prompt_tokens", |it| it.saturating_sub(tokens));
            change(usage, "/completion_tokens", |it| it + tokens);
            change(usage, "/completion_tokens_details/reasoning_tokens", |it| {
                thoughts + if self.is_past_thoughts { 0 } else { it }
            });
            let prompt = usage["prompt_tokens"].as_u64().unwrap_or(0);
            let cached = cached.min(prompt);
            change(usage, "/prompt_tokens_details/cached_tokens", |_| cached);
            change(usage, "/prompt_tokens_details/created_cache_tokens", |it| {
                it.min(prompt - cached)
            });
        }
        event.to_string().into()
    }
}
