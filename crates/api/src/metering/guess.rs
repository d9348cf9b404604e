//! A prompt that the router has counted in another vocabulary than its model's.
//!
//! Workers report their work on it in the router's tokens. An engine's usage gives its true length,
//! and a request that ends without one has the engine count it.

use std::time::Duration;

use futures_util::future::BoxFuture;
use quillpath_core::wire::in_proportion;
use tokio::time::timeout;

/// How long an engine may take to count.
const PATIENCE: Duration = Duration::from_secs(1);
/// If it cannot, so many of the router's tokens count as one. Each is at least a byte, and models'
/// vocabularies average fewer bytes a token than this.
const BENEFIT_OF_DOUBT: u32 = 8;

type Question = Box<dyn FnOnce() -> BoxFuture<'static, Option<u32>> + Send + Sync>;

pub struct Guess {
    tokens: u32,
    counted: Option<u32>,
    question: Option<Question>,
}

impl Guess {
    pub fn new(tokens: u32, question: Question) -> Self {
        Self { tokens, counted: None, question: Some(question) }
    }

    pub fn correct(&mut self, counted: u32) {
        (self.counted, self.question) = (Some(counted), None);
    }

    pub fn is_settled(&self) -> bool {
        self.question.is_none()
    }

    /// Asks the engine, unless it has told or been asked. Returns its count.
    pub async fn settle(&mut self) -> Option<u32> {
        if let Some(question) = self.question.take() {
            self.counted = timeout(PATIENCE, question()).await.ok().flatten();
        }
        self.counted
    }

    /// So many of the router's tokens, in the model's.
    pub fn convert(&self, tokens: u32) -> u32 {
        match self.counted {
            Some(counted) => in_proportion(tokens, self.tokens, counted),
            None => tokens / BENEFIT_OF_DOUBT,
        }
    }
}
