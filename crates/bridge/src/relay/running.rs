//! An engine's counts so far, which vLLM and SGLang put in each event of a stream if they are asked.
//!
//! A router without the model's vocabulary needs them for a stream that does not end. It counts a
//! token for each event, so it is told only when an event has another number.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use memchr::memmem;
use quillpath_core::wire::EngineUsage;
use serde::Deserialize;

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default)]
struct Counts {
    prompt_tokens: u32,
    completion_tokens: u32,
}

pub struct RunningCounts {
    answers_per_prompt: u32,
    /// Only the bridge has asked for them.
    are_hidden: bool,
    /// By the answer's index.
    answers: BTreeMap<u32, Counts>,
    events: u32,
}

/// The value that begins `at` a place, and its extent. No string can hold a name with its quotes, so
/// such places are found without parsing the event.
fn value_of<'a, T: Deserialize<'a>>(json: &'a [u8], at: usize) -> Option<(T, Range<usize>)> {
    let mut values = serde_json::Deserializer::from_slice(&json[at..]).into_iter();
    let value = values.next()?.ok()?;
    Some((value, at..at + values.byte_offset()))
}

fn counts_in(json: &[u8]) -> Option<(Counts, Range<usize>)> {
    const NAME: &[u8] = br#""usage":"#;
    value_of(json, memmem::rfind(json, NAME)? + NAME.len())
}

/// The first is the choice's. The event that only gives the usage has none.
fn index_in(json: &[u8]) -> Option<u32> {
    const NAME: &[u8] = br#""index":"#;
    Some(value_of(json, memmem::find(json, NAME)? + NAME.len())?.0)
}

/// An event's data as it would be if nobody had asked for counts in each event.
pub fn without_counts(json: Bytes) -> Bytes {
    match counts_in(&json) {
        Some((_, place)) => [&json[..place.start], b"null", &json[place.end..]].concat().into(),
        None => json,
    }
}

impl RunningCounts {
    pub fn new(answers_per_prompt: u32, are_hidden: bool) -> Self {
        let answers_per_prompt = answers_per_prompt.max(1);
        Self { answers_per_prompt, are_hidden, answers: BTreeMap::new(), events: 0 }
    }

    /// Takes an event's counts, and says whether the router needs to be told them.
    pub fn read(&mut self, json: &[u8]) -> bool {
        let Some((index, (counts, _))) = index_in(json).zip(counts_in(json)) else { return false };
        let before = self.answers.insert(index, counts).map(|it| it.completion_tokens);
        self.events += 1;
        before.is_none_or(|it| counts.completion_tokens.checked_sub(it) != Some(1))
    }

    pub fn total(&self) -> EngineUsage {
        let (mut prompt, mut completion, mut last) = (0_u32, 0_u32, None);
        for (index, counts) in &self.answers {
            let number = Some(index / self.answers_per_prompt);
            if std::mem::replace(&mut last, number) != number {
                prompt = prompt.saturating_add(counts.prompt_tokens);
            }
            completion = completion.saturating_add(counts.completion_tokens);
        }
        EngineUsage { prompt, cached: None, completion, after_events: Some(self.events) }
    }

    /// An event's data as the client asked for it.
    pub fn hide(&self, json: Bytes) -> Bytes {
        if self.are_hidden && index_in(&json).is_some() { without_counts(json) } else { json }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn event(index: u32, usage: &str) -> Bytes {
        let text = r#"\"usage\":{\"index\":9}"#;
        format!(r#"{{"choices":[{{"index":{index},"text":"{text}"}}],"usage":{usage},"a":1}}"#)
            .into()
    }

    #[test]
    fn counts_are_summed_and_told_only_when_an_event_is_not_one_token() {
        let mut counts = RunningCounts::new(2, true);
        let mut told = |index, prompt: u32, completion: u32| {
            let usage = format!(r#"{{"prompt_tokens":{prompt},"completion_tokens":{completion}}}"#);
            assert_eq!(counts.hide(event(index, &usage)), event(index, "null"));
            counts
                .read(&event(index, &usage))
                .then(|| counts.total())
                .map(|it| (it.prompt, it.completion))
        };
        assert_eq!([told(0, 10, 1), told(0, 10, 2)], [Some((10, 1)), None]);
        assert_eq!([told(1, 10, 1), told(2, 7, 5)], [Some((10, 3)), Some((17, 8))]);
        assert_eq!([told(0, 10, 2), told(0, 10, 9)], [Some((17, 8)), Some((17, 15))]);
    }

    #[test]
    fn the_last_usage_is_left_alone() {
        let last = r#"{"choices":[],"usage":{"prompt_tokens":1,"completion_tokens":2}}"#;
        let mut counts = RunningCounts::new(1, true);
        assert_eq!((counts.read(last.as_bytes()), counts.hide(last.into())), (false, last.into()));
    }
}
