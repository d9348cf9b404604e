//! Making a continuation's events read as the first engine's would have.

use std::ops::Range;

use bytes::Bytes;
use serde_json::Value;

use crate::{Planner, Trail, Vocabulary};

/// Where an event has its count of reasoning.
pub const THOUGHTS: &str = "/usage/completion_tokens_details/reasoning_tokens";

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
    /// The engine's own count of reasoning in the last event.
    counted: Option<u64>,
}

fn change(object: &mut Value, place: &str, to: impl FnOnce(u64) -> u64) {
    if let Some(value) = object.pointer_mut(place)
        && let Some(number) = value.as_u64()
    {
        *value = to(number).into();
    }
}

impl Seam {
    pub(crate) fn new(trail: &Trail, from: usize, thoughts: Range<usize>, calls: u32) -> Self {
        let names = trail.head.names.clone().unwrap_or_default();
        Self {
            names: names.map(|it| serde_json::from_str(&it?).ok()),
            cached: trail.head.cached,
            tokens: from as u32,
            thoughts: thoughts.end.min(from).saturating_sub(thoughts.start) as u32,
            is_past_thoughts: from > thoughts.end,
            calls,
            counted: None,
        }
    }

    /// Makes the count of reasoning exact in the event last mended, once the answer has ended.
    pub async fn recount(
        &mut self,
        json: Bytes,
        planner: &mut Planner<impl Vocabulary>,
    ) -> anyhow::Result<Bytes> {
        let Some(counted) = self.counted.take().filter(|_| self.tokens > 0) else {
            return Ok(json);
        };
        let count = planner.count_thoughts(self.tokens as usize, counted as usize).await?;
        let mut event: Value = serde_json::from_slice(&json)?;
        change(&mut event, THOUGHTS, |_| count as u64);
        Ok(event.to_string().into())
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
        self.counted = event.pointer(THOUGHTS).and_then(Value::as_u64);
        change(&mut event, THOUGHTS, |it| {
            u64::from(self.thoughts) + if self.is_past_thoughts { 0 } else { it }
        });
        if let Some(usage) = event.get_mut("usage") {
            let [tokens, cached] = [self.tokens, self.cached].map(u64::from);
            change(usage, "/prompt_tokens", |it| it.saturating_sub(tokens));
            change(usage, "/completion_tokens", |it| it + tokens);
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
