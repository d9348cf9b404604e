//! What has been found out about an engine by asking it.

use std::collections::{BTreeMap, HashMap};

use futures_util::future::{BoxFuture, Shared};
use tokio::time::Instant;

/// What is known of the token with which a model ends its answers.
#[derive(Default)]
pub struct EndToken {
    pub known: Option<u32>,
    /// Those that are under way, by their token.
    pub trials: BTreeMap<u32, Trial>,
}

#[derive(Clone)]
pub struct Trial {
    pub began: Instant,
    pub verdict: Shared<BoxFuture<'static, Option<bool>>>,
}

/// What has been found out about the engine's present run.
#[derive(Default)]
pub(super) struct Habits {
    pub prints_schemas: Option<bool>,
    pub uses_harmony: Option<bool>,
    pub streams_lack_fields: bool,
    /// Whether a piece of a chat in each kind of place adds to the prompt.
    pub counted_places: HashMap<u64, bool>,
}

#[derive(Clone, Default)]
pub struct Sampling {
    /// Later releases take a chat's prompt as ids only with `--enable-prompt-token-ids`.
    pub ignores_prompt_ids: bool,
    /// It ends answers before the window does.
    pub has_limit: bool,
    /// Those that it applies unless a request sets them.
    pub penalties: Vec<&'static str>,
}
