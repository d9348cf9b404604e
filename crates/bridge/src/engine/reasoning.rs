//! Asks an engine where it leaves its model's reasoning. None of this takes a step of the model.

use memchr::memmem;
use quillpath_core::offer::{EngineKind, Reasoning};
use quillpath_prompt::opens_thought;
use serde_json::{Value, json};

use super::Engine;

pub fn declared_reasoning(word: &str) -> Result<Reasoning, &'static str> {
    match word {
        "parsed" => Ok(Reasoning::Parsed),
        "tagged" => Ok(Reasoning::Tagged),
        "opened" => Ok(Reasoning::Opened),
        _ => Err("expected parsed, tagged or opened"),
    }
}

impl Engine {
    /// `settings` are [its own](Engine::settings).
    pub async fn reasoning(
        &self,
        kind: EngineKind,
        model: &str,
        settings: &Value,
    ) -> anyhow::Result<Reasoning> {
        // llama.cpp parses reasoning unless it is told not to, and then leaves both tags.
        let has_parser = match kind {
            EngineKind::Vllm if self.offers_rendering(kind).await? => {
                self.has_parser(model).await?
            }
            _ => settings.get("reasoning_parser").map(Value::is_string),
        };
        let opens = async |variables: Value| {
            let chat = json!({"model": model, "chat_template_kwargs": variables,
                "messages": [{"role": "user", "content": "?"}]});
            let prompt = self.render_trial(kind, model, chat.to_string().into()).await?;
            anyhow::Ok(prompt.is_some_and(|it| opens_thought(&it)))
        };
        let switches = |is_on| json!({"enable_thinking": is_on, "thinking": is_on});
        Ok(match has_parser {
            Some(true) => Reasoning::Parsed,
            Some(false) if opens(switches(false)).await? => Reasoning::AlwaysOpened,
            Some(false) if opens(json!({})).await? => Reasoning::Opened,
            Some(false) if opens(switches(true)).await? => Reasoning::OpenedOnRequest,
            _ => Reasoning::Tagged,
        })
    }

    /// vLLM refuses a budget for thinking unless it has a parser. It looks at the prompt's tokens
    /// only after that, and refuses this one. It is none for a release that knows no budgets.
    async fn has_parser(&self, model: &str) -> anyhow::Result<Option<bool>> {
        const BUDGET: &str = "thinking_token_budget";
        let is_refused = async |budget: Value| {
            let body = json!({"model": model, "prompt": [i32::MAX], BUDGET: budget});
            let refusal = self.refusal("/v1/completions", body).await?;
            anyhow::Ok(memmem::find(&refusal, BUDGET.as_bytes()).is_some())
        };
        if is_refused(1.into()).await? {
            return Ok(Some(false));
        }
        Ok(is_refused("no number".into()).await?.then_some(true))
    }
}
