//! What the API needs from whatever finds workers and gets answers from them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quillpath_core::catalog::Catalog;
use quillpath_core::model::{ModelSpec, OutputToken};
use quillpath_core::names::{Names, Needs};
use quillpath_core::wire::{EarlierTries, EngineUsage, TokenSources};
use quillpath_core::{Namespace, Tenant, Time};
use quillpath_node::share::Unread;
use quillpath_prompt::Prompt;
use quillpath_routing::admission::Share;

use super::{Meter, Refusal, Wording, Wordings};

/// Answers requests that the API has authenticated, checked and tokenised.
pub trait Backend: Send + Sync + 'static {
    type Answer: Answer;

    fn names(&self) -> Arc<Names>;

    /// What the model's engines have in common. `None` for a stand-in.
    fn catalog(&self, _model: &ModelSpec) -> Option<Arc<Catalog>> {
        None
    }

    fn is_ready(&self) -> bool;

    /// Whether the router may have missed a removal or a purge, and so must serve nobody.
    fn is_behind(&self) -> bool {
        false
    }

    /// Whether this router would turn text into other tokens than the model is defined with.
    fn has_odd_tokenizer(&self, _model: &ModelSpec) -> bool {
        false
    }

    /// Whether any request of this tenant would be shed, so that none is worth tokenising.
    fn turns_away(&self, _tenant: &Tenant) -> bool {
        false
    }

    /// How much of the prompt is likely to be computed.
    fn uncached_tokens(
        &self,
        _model: &ModelSpec,
        _namespace: &Namespace,
        prompt: &Prompt,
        _arrived: Time,
    ) -> impl Future<Output = u32> + Send {
        std::future::ready(prompt.token_count() as u32)
    }

    /// Resolves when the first token is ready. Dropping the future cancels the request.
    fn start(&self, request: Request)
    -> impl Future<Output = Result<Self::Answer, Refusal>> + Send;
}

#[derive(Clone)]
pub struct Request {
    pub model: Arc<ModelSpec>,
    pub namespace: Namespace,
    pub pass: super::head::Pass,
    pub needs: Needs,
    pub share: Share,
    /// The limit on its wait for a token.
    pub max_wait: Duration,
    pub prompt: Arc<Prompt>,
    /// The answer's tokens that are wanted. None, for notice of a turn.
    pub output: Range<u32>,
    /// As the client gave it. An engine has a default of its own.
    pub max_tokens: Option<u32>,
    /// Whether the client sees tokens as they come.
    pub is_streamed: bool,
    /// How long a stand-in may hold a token back, to send it with others.
    pub batch: Duration,
    /// Its client says that it has had a part of the answer.
    pub is_resumed: bool,
    /// When the body's last byte was read.
    pub arrived: Time,
    /// For how long it lay in its socket, if that is known.
    pub in_socket: Option<Duration>,
    pub path: &'static str,
    /// The headers to pass on to an engine. Empty for a stand-in.
    pub headers: Vec<(String, String)>,
    /// The completion or chat for each kind of engine. Empty for a stand-in.
    pub wordings: Wordings,
    pub unread: Unread,
    /// Only if a limit, the log or a trace needs it.
    pub meter: Option<Meter>,
    /// It has a meter, and only its engine can count what a stream has had so far.
    pub wants_counts: bool,
    /// Its prompt is counted in another vocabulary than its engine's.
    pub is_guessed: bool,
}

impl Request {
    pub fn trace(&self) -> Option<&quillpath_trace::Trace> {
        self.meter.as_ref()?.trace()
    }
}

/// An answer whose first token is ready. Dropping it cancels the rest.
pub trait Answer: Send + 'static {
    /// The name of the worker that began the answer.
    fn worker(&self) -> &str;

    /// The version of its weights, if it names one.
    fn version(&self) -> Option<&str> {
        None
    }

    fn sources(&self) -> TokenSources;

    fn credit(&self) -> Credit {
        Credit::default()
    }

    /// Its sources may include what these computed.
    fn earlier_tries(&self) -> EarlierTries {
        EarlierTries::default()
    }

    /// The status and content type of an engine's response. `None` for a stand-in's.
    fn relay_head(&self) -> Option<(u16, &str)>;

    /// `None` for a stand-in's.
    fn exchange(&self) -> Option<&Exchange> {
        None
    }

    /// While [`Self::next`] waits, pieces may go to this in its place.
    fn pour_into(&mut self, _tap: Arc<dyn Tap>) {}

    /// A stream's client has been sent tokens. Those held back for a stop string do not count.
    fn delivered(&mut self) {}

    /// The next piece, beginning with the first, or `None` at the clean end. An error means that
    /// no worker can finish the answer. Not cancel-safe.
    fn next(&mut self) -> impl Future<Output = Result<Option<Piece>, Refusal>> + Send;
}

/// What an engine was sent, and the window in which it answers.
#[derive(Clone, Default)]
pub struct Exchange {
    pub wording: Wording,
    pub window: Option<u32>,
}

/// The tokens of a prompt that were thought to be cached when its request was routed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Credit {
    pub at_worker: u32,
    pub anywhere: u32,
}

#[derive(Debug)]
pub enum Piece {
    Tokens(Vec<OutputToken>),
    Relayed(Relayed),
    /// One has gone to the [`Tap`], and has left the stream's task something to do.
    Poured,
}

/// Part of an engine's response body.
#[derive(Debug, Default)]
pub struct Relayed {
    pub bytes: Bytes,
    /// The engine's own counts, as far as it has given them.
    pub usage: Option<EngineUsage>,
    pub is_last: bool,
}

/// Takes a stream's pieces to its client, on any thread and with no wait.
pub trait Tap: Send + Sync {
    /// Writes a piece's events, or gives `None` if it cannot take one now. Unless it gives `true`, the
    /// stream's task must be given [`Piece::Poured`] next.
    fn write(&self, piece: &Piece) -> Option<bool>;

    /// Sends what has been written. `false` means the same as above.
    fn send(&self) -> bool;
}
