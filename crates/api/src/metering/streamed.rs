//! Counts an engine's stream in its model's vocabulary, in case it ends before the engine's usage.
//!
//! Most events have at least one token. They have more under an engine's stream interval, with speculative
//! decoding, and when the engine's server falls behind. So the events' text is counted too.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use memchr::memmem::Finder;
use quillpath_prompt::Tokenizer;
use serde::Deserialize;

/// An answer's text is counted whenever so much has gathered.
const SLICE_BYTES: usize = 1024;
/// A running count reads new text behind so much of the old, with which it may share a token.
const CONTEXT_BYTES: usize = 24;

pub struct StreamedText {
    tokenizer: Arc<Tokenizer>,
    /// Each answer's first text repeats the prompt.
    echoes_prompt: bool,
    /// By the answer's index.
    answers: BTreeMap<u32, Answer>,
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

/// One answer of the stream.
#[derive(Default)]
struct Answer {
    uncounted: String,
    has_begun: bool,
    /// The start of an escape in a call's arguments, which the next event may finish.
    escape: String,
    running: Running,
}

/// A count of a growing text that reads only its end. What a cut adds, such as half of a word or
/// a vocabulary's leading space, is in two readings and cancels.
#[derive(Default)]
struct Running {
    tokens: u32,
    /// The part of the text that was last read, and its tokens.
    read: Range<usize>,
    read_tokens: u32,
}

impl Running {
    fn count(&mut self, text: &str, tokenizer: &Tokenizer) -> u32 {
        if self.read.end < text.len() {
            if self.read.len() > 2 * CONTEXT_BYTES {
                self.read.start = text.floor_char_boundary(self.read.end - CONTEXT_BYTES);
                self.read_tokens = tokenizer.count_answer(&text[self.read.clone()]);
            }
            let tokens = tokenizer.count_answer(&text[self.read.start..]);
            self.tokens = (self.tokens + tokens).saturating_sub(self.read_tokens);
            (self.read.end, self.read_tokens) = (text.len(), tokens);
        }
        self.tokens
    }
}

impl Answer {
    fn add(&mut self, choice: Choice, echoes_prompt: bool) {
        let Delta { content, reasoning, reasoning_content, tool_calls } =
            choice.delta.unwrap_or_default();
        let reasoning = reasoning.filter(|it| !it.is_empty()).or(reasoning_content);
        reasoning.iter().flat_map(|it| it.chars()).for_each(|it| self.push(it));
        let text = choice.text.or(content).unwrap_or_default();
        if echoes_prompt && !self.has_begun {
            self.has_begun = !text.is_empty();
        } else {
            text.chars().for_each(|it| self.push(it));
        }
        for arguments in tool_calls.into_iter().flatten().filter_map(|it| it.function?.arguments) {
            arguments.chars().for_each(|it| self.push_json(it));
        }
    }

    fn push(&mut self, next: char) {
        self.has_begun = true;
        // It stands for a part of a character, and may take more tokens than that part did.
        if next != char::REPLACEMENT_CHARACTER {
            self.uncounted.push(next);
        }
    }

    /// An engine's parser may have written escapes for plain characters, which took fewer tokens.
    fn push_json(&mut self, next: char) {
        if self.escape.is_empty() && next != '\\' {
            return self.push(next);
        }
        self.escape.push(next);
        if let Some(plain) = unescaped(&self.escape) {
            self.escape.clear();
            self.push(plain);
        }
    }
}

/// The character that an escape stands for, once it is whole.
fn unescaped(escape: &str) -> Option<char> {
    const UNIT_BYTES: usize = r"\u0000".len();
    let unit = |number: usize| {
        let digits = escape.get(number * UNIT_BYTES + 2..(number + 1) * UNIT_BYTES);
        digits.and_then(|it| u16::from_str_radix(it, 16).ok())
    };
    match escape.chars().nth(1)? {
        'u' => {
            let is_pair = matches!(unit(0), Some(0xd800..0xdc00));
            (escape.len() >= UNIT_BYTES * if is_pair { 2 } else { 1 }).then(|| {
                let plain = char::decode_utf16([0, 1].into_iter().map_while(unit)).next();
                plain.and_then(Result::ok).unwrap_or(char::REPLACEMENT_CHARACTER)
            })
        }
        'n' => Some('\n'),
        'r' => Some('\r'),
        't' => Some('\t'),
        other => Some(other),
    }
}

/// Whether an event has a token. One that only gives the role, the ending or the usage has none,
/// while one with an empty text has a part of a character.
pub fn has_token(json: &[u8]) -> bool {
    static NAMES: LazyLock<[Finder; 3]> =
        LazyLock::new(|| [r#""role":"#, r#""finish_reason":"#, r#""choices":"#].map(Finder::new));
    let has_text_for = |name: &Finder| {
        let value = name.find(json).map(|at| json[at + name.needle().len()..].trim_ascii_start());
        value.is_some_and(|it| {
            it.starts_with(b"\"") && !it.starts_with(br#""""#) || it.starts_with(b"[]")
        })
    };
    let may_be_empty = NAMES.iter().any(has_text_for);
    let says_something = |choice| {
        let mut answer = Answer::default();
        answer.add(choice, false);
        answer.has_begun
    };
    !may_be_empty
        || serde_json::from_slice(json)
            .is_ok_and(|it: Chunk| it.choices.into_iter().any(says_something))
}

impl StreamedText {
    pub fn new(tokenizer: Arc<Tokenizer>, echoes_prompt: bool) -> Self {
        Self { tokenizer, echoes_prompt, answers: BTreeMap::new(), tokens: 0 }
    }

    /// Reads an event's data, and gives the tokens that have been counted so far.
    pub fn read(&mut self, json: &[u8]) -> u32 {
        let Ok(Chunk { choices }) = serde_json::from_slice(json) else { return self.tokens };
        for choice in choices {
            let answer = self.answers.entry(choice.index).or_default();
            answer.add(choice, self.echoes_prompt);
            let uncounted = &mut answer.uncounted;
            if uncounted.len() >= SLICE_BYTES {
                let tokens = self.tokenizer.count_answer(&std::mem::take(uncounted));
                self.tokens = self.tokens.saturating_add(tokens);
                answer.running = Running::default();
            }
        }
        self.tokens
    }

    /// Like [`Self::total`], but cheap enough for each event.
    pub fn so_far(&mut self) -> u32 {
        let rest = self.answers.values_mut();
        let rest = rest.map(|it| it.running.count(&it.uncounted, &self.tokenizer));
        rest.fold(self.tokens, u32::saturating_add)
    }

    pub fn total(self) -> u32 {
        let rest = self.answers.values().map(|it| self.tokenizer.count_answer(&it.uncounted));
        rest.fold(self.tokens, u32::saturating_add)
    }
}
