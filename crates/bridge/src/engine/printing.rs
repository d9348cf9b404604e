//! Has an engine score a fixed text, which tells its weights from others. That takes one step.

use hyper::Method;
use quillpath_core::weights::Print;
use quillpath_engine::trial_salt;
use serde_json::{Value, json};

use super::Engine;

/// It has some of what models are tuned on. Bridges that send different texts match no weights.
const TEXT: &str = "User: Why does this fail?\ndef mean(xs):\n    return sum(xs) / len(xs)\n\
    Assistant: Sorry, an empty list divides by zero. SELECT name FROM cities WHERE id = 4071; \
    Voilà, merci.";

impl Engine {
    /// It is none if the engine scores no prompts. An engine uses no cache for one that it scores.
    pub async fn print(&self, model: &str) -> anyhow::Result<Option<Print>> {
        let body = json!({"model": model, "prompt": TEXT, "max_tokens": 1, "temperature": 0,
            "echo": true, "logprobs": 1, "cache_salt": trial_salt(0)});
        let reply = self.ask(Method::POST, "/v1/completions", body.to_string().into()).await?;
        Ok(read(&reply))
    }
}

fn read(reply: &[u8]) -> Option<Print> {
    let reply: Value = serde_json::from_slice(reply).ok()?;
    let scores = &reply["choices"][0]["logprobs"];
    let (own, best) = (scores["token_logprobs"].as_array()?, scores["top_logprobs"].as_array()?);
    // The first token has no score, and the last is the answer's.
    let tokens = own.split_last()?.1.iter().zip(best).skip(1).map(|(own, best)| {
        let best = best.as_object()?.values().filter_map(Value::as_f64).reduce(f64::max);
        own.as_f64().zip(best)
    });
    Print::new(&tokens.collect::<Option<Vec<_>>>()?)
}
