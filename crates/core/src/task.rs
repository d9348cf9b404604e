//! The kinds of work that an engine may serve.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Task {
    #[default]
    Generate,
    Embed,
    Rerank,
    Detokenize,
    Infill,
    Tokenize,
}

impl Task {
    /// The task of a request to this path, if it is one that routers pass on unread.
    pub fn at(path: &str) -> Option<Self> {
        match path {
            "/rerank" | "/v2/rerank" => Some(Self::Rerank),
            _ => [Self::Embed, Self::Rerank, Self::Detokenize, Self::Infill]
                .into_iter()
                .find(|task| task.path() == path),
        }
    }

    /// Where engines serve it.
    pub fn path(self) -> &'static str {
        match self {
            Self::Generate => "/v1/completions",
            Self::Embed => "/v1/embeddings",
            Self::Rerank => "/v1/rerank",
            Self::Detokenize => "/detokenize",
            Self::Infill => "/infill",
            Self::Tokenize => "/tokenize",
        }
    }
}

/// A set of tasks. The order of [`Task`]'s variants gives their bits, so new ones go last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tasks(u8);

impl Tasks {
    pub fn contains(self, task: Task) -> bool {
        self.0 & 1 << task as u8 != 0
    }

    pub fn insert(&mut self, task: Task) {
        self.0 |= 1 << task as u8;
    }

    pub fn common(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}
