use std::fmt::Display;

use quillpath_core::MAX_PROMPT_TOKENS;

/// Why a request gets a 400. The message is for its sender, and may quote it: do not log it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct BadRequest {
    pub message: String,
    /// The field at fault, such as `messages[2].content`.
    pub param: Option<String>,
    /// OpenAI's code for the error, where it has one.
    pub code: Option<&'static str>,
}

impl BadRequest {
    pub fn new(message: impl Display) -> Self {
        Self { message: abridge(message.to_string()), param: None, code: None }
    }

    /// Blames one field.
    pub fn field(param: impl Display, problem: impl Display) -> Self {
        let param = abridge(param.to_string());
        Self { param: Some(param.clone()), ..Self::new(format_args!("`{param}`: {problem}")) }
    }

    pub(crate) fn too_long() -> Self {
        let message = format!("the prompt is longer than the limit of {MAX_PROMPT_TOKENS} tokens");
        Self { code: Some("context_length_exceeded"), ..Self::new(message) }
    }
}

/// What is wrong with a value in a body. Its path is filled in on the way out of the values around it.
#[derive(Debug)]
pub(crate) struct Fault {
    path: String,
    problem: String,
}

impl Fault {
    pub fn new(problem: impl Display) -> Self {
        Self { path: String::new(), problem: problem.to_string() }
    }

    /// `step` is a field's name, or an index in brackets.
    pub fn at(self, step: impl Display) -> Self {
        let dot = if self.path.is_empty() || self.path.starts_with('[') { "" } else { "." };
        Self { path: format!("{step}{dot}{}", self.path), ..self }
    }
}

impl From<Fault> for BadRequest {
    fn from(Fault { path, problem }: Fault) -> Self {
        if path.is_empty() { Self::new(problem) } else { Self::field(path, problem) }
    }
}

/// A message may quote a value that is megabytes long.
fn abridge(mut message: String) -> String {
    const KEPT: usize = 200;
    if message.len() > 2 * KEPT {
        let middle =
            message.floor_char_boundary(KEPT)..message.ceil_char_boundary(message.len() - KEPT);
        message.replace_range(middle, "…");
    }
    message
}
