//! Asks vLLM for those of its settings that decide how it can go on with another engine's stream.

use std::time::Duration;

use hyper::Method;
use memchr::memmem;
use quillpath_engine::trial_salt;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::learnt::Sampling;
use super::{Engine, read_whole};
use quillpath_caller::{Event, Events};

const PATIENCE: Duration = Duration::from_secs(5);
/// No template makes more tokens of a chat of one letter.
const TEMPLATE_TOKENS: u32 = 1024;

const PENALTIES: [&str; 2] = ["presence_penalty", "frequency_penalty"];

impl Engine {
    pub fn knows_sampling(&self) -> bool {
        self.sampling.lock().initialized()
    }

    pub fn ignores_prompt_ids(&self) -> bool {
        self.sampling.lock().get().is_some_and(|it| it.ignores_prompt_ids)
    }

    /// It is asked once for each run of the engine, and waits for no step of the model.
    pub async fn sampling(&self, model: &str, window: Option<u32>) -> Sampling {
        let ask = async || {
            let (ignores_prompt_ids, penalties, most) = tokio::join!(
                self.overlooks(model, json!({"kv_transfer_params": {"prompt_token_ids": [-1]}})),
                self.usual_penalties(model),
                self.most_tokens(model, None)
            );
            let has_limit = most.zip(window).is_some_and(|(most, window)| {
                most < window.saturating_sub(TEMPLATE_TOKENS.min(window / 8))
            });
            anyhow::Ok(Sampling {
                ignores_prompt_ids: ignores_prompt_ids?,
                has_limit,
                penalties: penalties?,
            })
        };
        let known = self.sampling.lock().clone();
        let worst = || Sampling { penalties: PENALTIES.into(), ..Sampling::default() };
        let found = timeout(PATIENCE, known.get_or_try_init(ask)).await;
        found.ok().and_then(Result::ok).cloned().unwrap_or_else(worst)
    }

    /// Some parsers, and `--tool-strict-level`, put all calls under a grammar. Only then does vLLM
    /// read a request's own format early, to merge the two.
    pub async fn leaves_calls_free(&self, model: &str) -> anyhow::Result<bool> {
        let tool = json!({"name": "a", "description": "a",
            "parameters": {"type": "object", "properties": {}}});
        let untyped = json!({"type": "structural_tag", "format": {"value": "a"}}).to_string();
        // Mistral's parser merges only the second kind.
        for flawed in [json!({"structural_tag": untyped}), json!({"json": ""})] {
            let fields = json!({"tools": [{"type": "function", "function": tool}],
                "structured_outputs": flawed});
            if !self.overlooks(model, fields).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A chat with the mistake in `body` gets a second one. The refusal names the first that the
    /// engine has looked at.
    async fn overlooks(&self, model: &str, mut body: Value) -> anyhow::Result<bool> {
        body["messages"] = json!([{"role": "user", "content": "a"}]);
        (body["model"], body["cache_salt"]) = (json!(model), json!(trial_salt(0)));
        (body["max_tokens"], body["min_tokens"]) = (json!(1), json!(2));
        let sent = self.send(Method::POST, "/v1/chat/completions", &[], body.to_string().into());
        let refusal = read_whole(sent.await?.into_body()).await?;
        Ok(memmem::find(&refusal, b"min_tokens").is_some())
    }

    /// The first event of a response repeats the settings that it is sampled with.
    async fn usual_penalties(&self, model: &str) -> anyhow::Result<Vec<&'static str>> {
        let body = json!({"model": model, "input": "a", "max_output_tokens": 1, "store": false,
            "stream": true, "cache_salt": trial_salt(0)});
        let response =
            self.send(Method::POST, "/v1/responses", &[], body.to_string().into()).await?;
        let first: Value = match Events::new(response).next().await {
            Ok(Event::Data(data)) => serde_json::from_slice(&data).unwrap_or_default(),
            _ => Value::Null,
        };
        let is_set = |name: &&str| first["response"][name].as_f64().is_some_and(|it| it != 0.0);
        Ok(PENALTIES.into_iter().filter(is_set).collect())
    }
}
