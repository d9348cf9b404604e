//! Answers a router that needs a prompt's tokens, and lacks the model's tokeniser. That takes no
//! step of the model, so the job takes no turn in the queue.

use std::time::Duration;

use bytes::Bytes;
use quillpath_core::wire::{Relay, Update};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::replies::JSON;
use super::{CountTurns, RelayJob};
use crate::engine::{Tokenised, TooLong};
use crate::work::work_on;

/// A count that takes longer gives up its turn.
const PATIENCE: Duration = Duration::from_secs(30);

/// A request's prompt, if that is a list of ids.
pub(super) fn given_tokens(body: Bytes) -> Option<Vec<u32>> {
    #[derive(Deserialize)]
    struct Given {
        prompt: Vec<u32>,
    }
    serde_json::from_slice(&body).ok().map(|Given { prompt }| prompt)
}

impl RelayJob {
    pub(super) async fn tokenise_in_turn(&self, body: Bytes) -> anyhow::Result<Tokenised> {
        let (engine, counts) = (self.engine.clone(), self.counts.clone());
        let (model, is_converted) = (self.name_at_engine(), self.relay.is_converted);
        let kind = self.facts().listing.kind;
        let (tag, (mut reply, outcome)) = (self.relay.namespace.tenant.tag(), oneshot::channel());
        // An engine goes on counting when the client has gone, so the turn outlasts the job.
        tokio::spawn(async move {
            let CountTurns { tenants, line } = &*counts;
            let wait =
                async { (tenants[tag.0 as usize % tenants.len()].lock().await, line.lock().await) };
            let _turn = tokio::select! {
                turn = wait => turn,
                () = reply.closed() => return,
            };
            let counting = engine.tokenise(kind, &model, body, is_converted);
            _ = reply.send(timeout(PATIENCE, counting).await);
        });
        outcome.await??
    }

    /// The tokens that the engine would make of a request, if it can say.
    pub(super) async fn engines_tokens(&self, body: &Bytes) -> Option<Vec<u32>> {
        match work_on(body.clone(), given_tokens).await.ok()? {
            Some(prompt) => Some(prompt),
            None => match self.tokenise_in_turn(body.clone()).await.ok()? {
                Tokenised::Tokens(tokens) => Some(tokens),
                Tokenised::Refused(..) | Tokenised::Unknown => None,
            },
        }
    }

    /// Returns the job's last update, which it has not sent.
    pub(super) async fn relay_tokens(&self, body: Bytes) -> anyhow::Result<Update> {
        let tokens = match self.tokenise_in_turn(body).await {
            Err(error) if error.is::<TooLong>() => {
                return Ok(self.reject(400, "the prompt is too long for the engine to count"));
            }
            Err(error) if error.is::<serde_json::Error>() => {
                return Ok(self.reject(400, &format!("the body is not valid: {error}")));
            }
            Err(error) => return Err(error),
            Ok(Tokenised::Tokens(tokens)) => tokens,
            Ok(Tokenised::Refused(status, error)) => {
                return Ok(self.judge_error(status, JSON.into(), error));
            }
            Ok(Tokenised::Unknown) => {
                let message = "this model's engine cannot count this request's tokens. Give \
                    routers this model's folder with --model-tokenizer";
                return Ok(self.reject(400, message));
            }
        };
        let reply = match &*self.relay.path {
            Relay::TOKENS_PATH => serde_json::to_vec(&tokens)?,
            _ => json!(tokens.len()).to_string().into(),
        };
        self.send_head(200, JSON.into(), 0);
        Ok(Update::RelayEnd(reply.into()))
    }
}
