//! Counts an engine's stream, in case it ends before the engine has given its own count.
//!
//! An event has at least one token. It has more under an engine's stream interval, with speculative
//! decoding, and when the engine's server falls behind. So the events' text is counted too.

use std::collections::BTreeMap;
use std::sync::Arc;

use quillpath_prompt::Tokenizer;
use serde::Deserialize;

/// An answer's text is counted whenever so much has gathered.
const SLICE_BYTES: usize = 1024;

pub struct StreamedText {
    tokenizer: Arc<Tokenizer>,
    /// Each answer's first text repeats the prompt.
    echoes_prompt: bool,
    /// By the answer's index.
    uncounted: BTreeMap<u32, String>,
    tokens: u32,
}

#[derive(Deserialize)]
struct Chunk {
    choices: Vec<Choice>,
}

#[derive(Deserialize)]
struct Choice {
    #[serde(default)]
    index: u32,
    text: Option<String>,
    delta: Option<Delta>,
}

#[derive(Default, Deserialize)]
struct Delta {
    content: Option<String>,
    /// Engines use either name, or both.
    reasoning: Option<String>,
    reasoning_content: Option<String>,
    tool_calls: Option<Vec<Call>>,
}

#[derive(Deserialize)]
struct Call {
    function: Option<Function>,
}

#[derive(Deserialize)]
struct Function {
    arguments: Option<String>,
}

impl Choice {
    fn into_text(self) -> String {
        let Delta { content, reasoning, reasoning_content, tool_calls } =
            self.delta.unwrap_or_default();
        let mut text =
            reasoning.filter(|it| !it.is_empty()).or(reasoning_content).unwrap_or_default();
        text.extend(self.text.as_deref().or(content.as_deref()));
        let calls = tool_calls.into_iter().flatten().filter_map(|call| call.function?.arguments);
        calls.for_each(|arguments| text.extend(without_escapes(&arguments)));
        // It stands for a part of a character, and may take more tokens than that part did.
        text.retain(|it| it != char::REPLACEMENT_CHARACTER);
        text
    }
}

/// An engine's parser may have written them for plain characters, which took fewer tokens.
fn without_escapes(json: &str) -> impl Iterator<Item = char> {
    let mut chars = json.chars();
    std::iter::from_fn(move || match chars.next()? {
        '\\' => match chars.next()? {
            'u' => chars.nth(3).map(|_| ' '),
            'n' => Some('\n'),
            't' => Some('\t'),
            other => Some(other),
        },
        other => Some(other),
    })
}

impl StreamedText {
    pub fn new(tokenizer: Arc<Tokenizer>, echoes_prompt: bool) -> Self {
        Self { tokenizer, echoes_prompt, uncounted: BTreeMap::new(), tokens: 0 }
    }

    /// Reads an event's data, and gives the tokens that have been counted so far.
    pub fn read(&mut self, json: &[u8]) -> u32 {
        let Ok(Chunk { choices }) = serde_json::from_slice(json) else { return self.tokens };
        for (index, text) in choices.into_iter().map(|it| (it.index, it.into_text())) {
            if text.is_empty() {
                continue;
            }
            let is_echo = self.echoes_prompt && !self.uncounted.contains_key(&index);
            let uncounted = self.uncounted.entry(index).or_default();
            uncounted.push_str(if is_echo { "" } else { &text });
            if uncounted.len() >= SLICE_BYTES {
                let tokens = self.tokenizer.count_answer(&std::mem::take(uncounted));
                self.tokens = self.tokens.saturating_add(tokens);
            }
        }
        self.tokens
    }

    pub fn total(self) -> u32 {
        let rest = self.uncounted.values().map(|text| self.tokenizer.count_answer(text));
        rest.fold(self.tokens, u32::saturating_add)
    }
}
