//! The sizes of a request's prompts, texts or documents, without their tokens.

use serde_json::value::RawValue;

/// A ranker's template puts up to so many tokens around a query and a document.
const PAIR_FRAME: usize = 128;

/// The items of a batch, without reading a lone prompt's ids.
pub fn batch(input: &RawValue) -> Option<Vec<&RawValue>> {
    input.get().strip_prefix('[')?.trim_start().strip_prefix(['[', '"', '{'])?;
    serde_json::from_str(input.get()).ok()
}

/// A text has no more tokens than bytes, and its quotes stand for those that frame it.
pub fn most_tokens(prompt: &RawValue) -> usize {
    let json = prompt.get();
    if json.starts_with('[') { json.split(',').count() } else { json.len() }
}

/// Texts to embed, or documents to rank. An engine takes each as a request of its own.
#[derive(Debug, Default, PartialEq)]
pub struct Inputs {
    /// A window of so many tokens holds any of them.
    pub window: usize,
    /// What the engine reads beyond the body, since each document comes with the query.
    pub repeated_bytes: usize,
}

impl Inputs {
    pub fn new(inputs: &RawValue, query: Option<&RawValue>) -> Self {
        let items = batch(inputs).unwrap_or(vec![inputs]);
        let longest = items.iter().copied().map(most_tokens).max().unwrap_or(0);
        Self {
            window: longest + query.map_or(0, |it| most_tokens(it) + PAIR_FRAME),
            repeated_bytes: query.map_or(0, |it| it.get().len() * (items.len() - 1)),
        }
    }
}
