//! Finds out what an engine's template leaves out, if the engine does not render chats.
//!
//! A part of a chat is printed if making it longer makes the prompt's count larger. That takes steps
//! of the model, so each kind of part is tried once, in a small chat of the bridge's own.

use hyper::Method;
use quillpath_engine::trial_salt;
use serde_json::{Value, json};

use super::{Engine, Unsuccessful};
use crate::body::Usage;

/// Both can be the name of a function.
const WORDS: [&str; 2] = ["a", "a1_b2_c3_d4_e5_f6_g7_h8"];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// Every template prints it, so it shows whether the engine's counts mean anything.
    Question,
    System,
    SystemBesideTools,
    SystemBeforeResult,
    Tools,
    /// One that only a template which prints schemas as JSON would show.
    Schema,
    Call,
    SecondCall,
    TextBesideCall,
    Result,
}

impl Part {
    fn chat(self, word: &str) -> Value {
        let said = |part| if self == part { word } else { "b" };
        let message = |role, text| json!({"role": role, "content": text});
        let mut messages = vec![message("user", said(Self::Question))];
        if matches!(self, Self::System | Self::SystemBesideTools | Self::SystemBeforeResult) {
            messages.insert(0, message("system", word));
        }
        match self {
            Self::Question
            | Self::System
            | Self::SystemBesideTools
            | Self::Tools
            | Self::Schema => {}
            _ => {
                let names = [said(Self::Call), word];
                let names = &names[..=usize::from(self == Self::SecondCall)];
                // Mistral's templates want nine letters or digits.
                let ids = ["call00000", "call00001"].into_iter().zip(names);
                let calls = Value::from_iter(ids.clone().map(|(id, name)| {
                    json!({"type": "function", "id": id, "function": {"name": name, "arguments": "{}"}})
                }));
                let text = if self == Self::TextBesideCall { word } else { "" };
                messages.push(json!({"role": "assistant", "content": text, "tool_calls": calls}));
                messages.extend(ids.map(|(id, _)| {
                    json!({"role": "tool", "tool_call_id": id, "content": said(Self::Result)})
                }));
            }
        }
        let mut chat = json!({"messages": messages});
        if !matches!(self, Self::Question | Self::System) {
            let schema = json!({"type": "object", "properties": {"a": {"$ref": "#/$defs/A"}},
                "$defs": {"A": {"type": "string", "const": said(Self::Schema)}}});
            chat["tools"] = json!([{"type": "function", "function": {"name": "tool",
                "description": said(Self::Tools), "parameters": schema}}]);
        }
        chat
    }
}

impl Engine {
    /// Whether its counts show that it leaves out such parts.
    pub async fn omits(&self, model: &str, part: Part) -> anyhow::Result<bool> {
        Ok(!self.ignores(model, Part::Question).await? && self.ignores(model, part).await?)
    }

    async fn ignores(&self, model: &str, part: Part) -> anyhow::Result<bool> {
        // Requests that come together wait for one trial.
        let trial = self.habits.lock().ignored.entry(part).or_default().clone();
        let verdict = trial.get_or_try_init(async || {
            let [short, long] = WORDS.map(|word| self.count(model, part.chat(word)));
            let (short, long) = tokio::try_join!(short, long)?;
            anyhow::Ok(short.zip(long).map_or(part == Part::Question, |(one, other)| one == other))
        });
        match verdict.await {
            // A template that raises an error will do so for the request too.
            Err(error) if Unsuccessful::status(&error) == Some(500) => Ok(part == Part::Question),
            verdict => verdict.copied(),
        }
    }

    async fn count(&self, model: &str, mut chat: Value) -> anyhow::Result<Option<u32>> {
        (chat["model"], chat["max_tokens"]) = (model.into(), 1.into());
        chat["cache_salt"] = trial_salt(0).into();
        let reply = self.ask(Method::POST, "/v1/chat/completions", chat.to_string().into()).await?;
        Ok(Usage::find(&reply).map(|it| it.counts.prompt))
    }
}
