//! Answers a router that needs a prompt's tokens, and lacks the model's tokeniser. That takes no
//! step of the model, so the job takes no turn.

use bytes::Bytes;
use quillpath_core::wire::{Relay, Update};
use serde_json::json;

use super::JSON;
use crate::engine::{Tokenised, TooLong};
use crate::job::RelayJob;

impl RelayJob {
    /// Returns the job's last update, which it has not sent.
    pub(crate) async fn relay_tokens(&self, body: Bytes) -> anyhow::Result<Update> {
        let kind = self.bridge.state.lock().listing.kind;
        let (engine, model) = (&self.bridge.engine, self.bridge.name_at_engine());
        let tokens = match engine.tokenise(kind, &model, body, self.relay.is_converted).await {
            Err(error) if error.is::<TooLong>() => {
                return Ok(self.reject(400, "the prompt is too long for the engine to count"));
            }
            Err(error) => return Err(error),
            Ok(Tokenised::Tokens(tokens)) => tokens,
            Ok(Tokenised::Refused(status, error)) => {
                return Ok(self.judge_error(status, JSON.into(), error));
            }
            Ok(Tokenised::Unknown) => {
                let message = "this model's engine cannot count this request's tokens. Give \
                    routers the model's --tokenizer";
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
