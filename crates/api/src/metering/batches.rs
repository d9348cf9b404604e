//! Some engines report the usage of only one of a request's answers. Such a request is refused,
//! since its bill could only be invented.

use quillpath_core::offer::EngineKind;
use serde::Deserialize;

use crate::error::ApiError;

/// A request for several answers, at an engine that may not count them all.
pub struct DoubtfulBatch {
    max_tokens: u32,
}

#[derive(Deserialize)]
struct Completion {
    choices: Vec<Choice>,
    usage: Usage,
}

#[derive(Deserialize)]
struct Choice {
    finish_reason: Option<String>,
}

#[derive(Deserialize)]
struct Usage {
    completion_tokens: u32,
}

fn refusal() -> ApiError {
    ApiError::bad_request(
        "this model's engine does not count the tokens of a batch of prompts, or of `n` answers; \
         send a request for each",
    )
}

impl DoubtfulBatch {
    pub fn at(kind: EngineKind, max_tokens: Option<u32>) -> Result<Option<Self>, ApiError> {
        match kind {
            EngineKind::Vllm | EngineKind::Sglang | EngineKind::OldSglang => Ok(None),
            EngineKind::LlamaCpp => Err(refusal().unfit()),
            EngineKind::Other => Ok(max_tokens.map(|max_tokens| Self { max_tokens })),
        }
    }

    /// Refuses a response in which several answers reached their limit, and only one is counted.
    pub fn check(&self, response: &[u8]) -> Result<(), ApiError> {
        let Ok(Completion { choices, usage }) = serde_json::from_slice(response) else {
            return Ok(());
        };
        let full = choices.iter().filter(|it| it.finish_reason.as_deref() == Some("length"));
        let is_undercounted = full.count() > 1 && usage.completion_tokens == self.max_tokens;
        if is_undercounted { Err(refusal()) } else { Ok(()) }
    }
}
