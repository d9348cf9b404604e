//! Checks that an engine's template prints all of a converted chat.
//!
//! The engine renders the same chat with a numbered mark in place of each piece. That is short, and
//! takes no step of its model. One that renders no chats shows by its counts which marks it prints.

use std::collections::BTreeMap;

use bytes::Bytes;
use memchr::memmem;
use quillpath_core::offer::EngineKind;
use quillpath_core::wire::{Relay, Update};
use quillpath_prompt::{
    TOOLS_LABEL, begins_with_thought, mark, marked_instructions, marked_text, marks_in,
    opens_thought, with_schemas_described,
};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::RelayJob;
use super::body::without_no_thinking;
use super::replies::{JSON, error_body};
use crate::engine::{Tokenised, Unsuccessful};
use crate::work::work_on;

/// What a template can see of a request.
#[derive(Deserialize)]
struct Chat {
    messages: Vec<Value>,
    tools: Option<Vec<IgnoredAny>>,
    tool_choice: Option<Value>,
    chat_template_kwargs: Option<Value>,
    reasoning_effort: Option<Value>,
    add_generation_prompt: Option<bool>,
    continue_final_message: Option<bool>,
}

/// What a mark stands for.
struct Piece {
    description: String,
    /// The place of its message, if it is the text beside a call.
    beside_call: Option<usize>,
    /// It is a question or an answer, which every template prints.
    is_plain: bool,
    /// A hash of what a template may go by when it decides whether to print it.
    place: u64,
}

/// A chat with marks, and the piece of each mark's number.
struct Marked {
    request: Bytes,
    pieces: Vec<Piece>,
    has_tools: bool,
}

#[derive(Default)]
struct Marker {
    pieces: Vec<Piece>,
    /// Where the message that is being marked stands in its chat, and whether it has a mark yet.
    setting: String,
    has_begun: bool,
}

impl Marker {
    fn add(&mut self, description: String, beside_call: Option<usize>, is_plain: bool) -> String {
        let is_later = std::mem::replace(&mut self.has_begun, true);
        let place = format!("{} {is_later} {}", self.setting, beside_call.is_some());
        let place = xxh3_64(place.as_bytes());
        self.pieces.push(Piece { description, beside_call, is_plain, place });
        mark(self.pieces.len() - 1)
    }

    fn mark_message(&mut self, message: &mut Value, at: usize, has_tools: bool, is_last: bool) {
        let role = message["role"].as_str().unwrap_or_default().to_owned();
        let has_reasoning = message.get("reasoning_content").is_some_and(|it| it != "");
        // Only a tag that ends reasoning in the text is one at which a template may cut.
        let is_all_text = role == "assistant"
            && !is_last
            && !first_text(message).is_some_and(begins_with_thought);
        let mut replace = |piece: &mut Value, beside_call, is_plain| {
            let mark = |it: &str| {
                self.add(
                    format!("this part of a `{role}` message: `{it:.80}`"),
                    beside_call,
                    is_plain,
                )
            };
            if let Some(text) = piece.as_str() {
                *piece = match role == "system" && has_tools {
                    true => marked_instructions(text, mark),
                    false => marked_text(text, has_reasoning || is_all_text, mark),
                }
                .into();
            }
        };
        let beside_call = message.get("tool_calls").map(|_| at);
        let is_plain = beside_call.is_none() && matches!(&*role, "user" | "assistant");
        match message.get_mut("content") {
            Some(Value::Array(parts)) => {
                for part in parts {
                    match part.get_mut("text") {
                        Some(text) => replace(text, beside_call, is_plain),
                        None => *part = json!({"type": "text", "text": "media"}),
                    }
                }
            }
            Some(text) => replace(text, beside_call, is_plain),
            None => {}
        }
        // Models expect the reasoning of earlier turns to be dropped.
        if let Some(reasoning) = message.get_mut("reasoning_content").filter(|it| **it != "") {
            *reasoning = "reasoning".into();
            // vLLM takes the first name when it answers a chat, but only this when it renders one.
            message["reasoning"] = "reasoning".into();
        }
        let calls = message.get_mut("tool_calls").and_then(Value::as_array_mut);
        for call in calls.into_iter().flatten().filter_map(|it| it.get_mut("function")) {
            let mut name = call["name"].clone();
            replace(&mut name, None, false);
            *call = json!({"name": name, "arguments": "{}"});
        }
    }
}

impl Marked {
    /// With `last_call`, the chat ends with the results of the message in that place. It then has
    /// no reasoning, which may take the place of the text beside that call.
    fn new(body: &[u8], model: &str, last_call: Option<usize>) -> serde_json::Result<Self> {
        let (mut chat, mut marker) = (serde_json::from_slice::<Chat>(body)?, Marker::default());
        if let Some(at) = last_call {
            let results = chat.messages.iter().skip(at + 1).take_while(|it| it["role"] == "tool");
            chat.messages.truncate(at + 1 + results.count());
            for message in chat.messages.iter_mut().filter_map(Value::as_object_mut) {
                message.remove("reasoning_content");
            }
            (chat.add_generation_prompt, chat.continue_final_message) = (None, None);
        }
        let has_tools = chat.tools.as_ref().is_some_and(|it| !it.is_empty());
        let roles = Vec::from_iter(chat.messages.iter().map(|it| it["role"].to_string()));
        let last_question = chat.messages.iter().rposition(|it| it["role"] == "user");
        for (at, message) in chat.messages.iter_mut().enumerate() {
            let (own, is_past) = (&roles[at.saturating_sub(1)..=at], Some(at) < last_question);
            let setting = format!("{own:?} {is_past} {has_tools} {:?}", roles.last());
            (marker.setting, marker.has_begun) = (setting, false);
            marker.mark_message(message, at, has_tools, at + 1 == roles.len());
        }
        marker.setting = format!("tools {:?}", roles.last());
        let tools = chat.tools.filter(|it| !it.is_empty()).map(|_| {
            let is_forbidden = chat.tool_choice.is_some_and(|it| it == "none");
            // Its router has written them into a message, which has a mark of its own.
            let are_described = memmem::find(body, TOOLS_LABEL.as_bytes()).is_some();
            let description = match is_forbidden || are_described {
                true => "A tool.".into(),
                false => marker.add("the tools".into(), None, false),
            };
            json!([{"type": "function", "function": {"name": "tool", "description": description,
                "parameters": {"type": "object", "properties": {}}}}])
        });
        // vLLM turns an effort into variables when it answers a chat, but not when it renders one.
        if chat.reasoning_effort.as_ref().is_some_and(|it| it == "none")
            && let Value::Object(variables) = chat.chat_template_kwargs.get_or_insert(json!({}))
        {
            variables.entry("enable_thinking").or_insert(false.into());
            variables.entry("reasoning_effort").or_insert("none".into());
        }
        let fields = [
            ("model", Some(model.into())),
            ("messages", Some(chat.messages.into())),
            ("tools", tools),
            ("chat_template_kwargs", chat.chat_template_kwargs),
            ("reasoning_effort", chat.reasoning_effort),
            ("add_generation_prompt", chat.add_generation_prompt.map(Value::from)),
            ("continue_final_message", chat.continue_final_message.map(Value::from)),
        ];
        let request =
            Value::from_iter(fields.into_iter().filter_map(|(name, it)| Some((name, it?))));
        Ok(Self { request: request.to_string().into(), pieces: marker.pieces, has_tools })
    }

    fn missing(&self, prompt: &str) -> Vec<&Piece> {
        let shown = marks_in(prompt);
        let numbered = self.pieces.iter().enumerate();
        numbered.filter(|(number, _)| !shown.contains(number)).map(|it| it.1).collect()
    }
}

fn first_text(message: &Value) -> Option<&str> {
    let parts = message["content"].as_array().into_iter().flatten().map(|it| &it["text"]);
    parts.chain([&message["content"]]).filter_map(Value::as_str).find(|it| !it.trim().is_empty())
}

fn fields(body: &[u8]) -> Option<BTreeMap<String, &RawValue>> {
    serde_json::from_slice(body).ok()
}

/// Every turn of a prompt in Harmony's format has this.
const HARMONY_TURN: &str = "<|message|>";
const CONTINUES: &str = "continue_final_message";

fn is_continued(body: Bytes) -> bool {
    fields(&body).is_some_and(|it| it.get(CONTINUES).is_some_and(|it| it.get() == "true"))
}

fn with_whole_schemas(body: Bytes) -> Option<Bytes> {
    let mut fields = fields(&body)?;
    let tools = with_schemas_described(fields.get("tools")?.get().as_bytes())?;
    fields.insert("tools".into(), serde_json::from_slice(&tools).ok()?);
    Some(serde_json::to_vec(&fields).ok()?.into())
}

impl RelayJob {
    /// The job's last update, if `body` must not be sent to the engine.
    pub(super) async fn check_template(&self, body: &mut Bytes) -> anyhow::Result<Option<Update>> {
        match self.objection(body).await {
            Ok(objection) => Ok(objection.map(|it| self.reject(400, &it))),
            Err(error) if error.is::<serde_json::Error>() => {
                Ok(Some(self.reject(400, &format!("the body is not valid: {error}"))))
            }
            Err(error) => match Unsuccessful::status(&error) {
                Some(status) => {
                    let body = error_body(&format!("the engine's {error}"), "server_error");
                    Ok(Some(self.judge_error(status, JSON.into(), body)))
                }
                None => Err(error),
            },
        }
    }

    async fn objection(&self, body: &mut Bytes) -> anyhow::Result<Option<String>> {
        let (kind, engine) = (self.facts().listing.kind, &self.engine);
        if kind == EngineKind::Vllm
            && self.relay.is_converted
            && memmem::find(body, CONTINUES.as_bytes()).is_some()
            && work_on(body.clone(), is_continued).await?
            && engine.uses_harmony(&self.name_at_engine()).await?
        {
            let message = "this model's engine cannot continue an answer, and would begin \
                another: end with a message from the user or a tool";
            return Ok(Some(message.into()));
        }
        // A count is true whatever the prompt lacks.
        let only_counts = self.only_counts();
        // Its router has fitted it to a copy of the template, which the engine's may not equal.
        let is_fitted = !self.relay.is_unchecked;
        let is_trusted = self.facts().declared.trusts_template;
        if is_fitted && (only_counts || !self.relay.is_converted)
            || is_trusted && matches!(engine.renders(kind).await, Ok(false))
        {
            return Ok(None);
        }
        let model = self.name_at_engine();
        let (marked, prompt) = self.render_marked(None).await?;
        let is_excused = is_fitted || is_trusted || only_counts;
        let doubt = marked.pieces.iter().find(|it| !it.is_plain && !is_excused);
        let prompt = match prompt {
            Ok(Some(prompt)) => prompt,
            // If the template has raised an error, the client then gets the engine's own words.
            Err(error) if doubt.is_none() && Unsuccessful::status(&error) == Some(500) => {
                return Ok(None);
            }
            Err(error) => return Err(error),
            Ok(None) => {
                if doubt.is_some()
                    && let Some(words) =
                        Box::pin(engine.objection_to(kind, &model, marked.request.clone())).await?
                {
                    return Ok(Some(words));
                }
                return Ok(doubt.map(|Piece { description, .. }| {
                    format!(
                        "this model's engine does not show whether its chat template prints \
                         {description}. Give routers this model's --model-tokenizer, or its bridge --trust-template"
                    )
                }));
            }
        };
        let missing = self.omission(&marked, &prompt).await?;
        if let Some(Piece { description, .. }) = missing.filter(|_| !only_counts) {
            let advice = match is_fitted {
                true => "The routers' tokeniser has another template than the engine",
                false => {
                    "A router that has this model's --model-tokenizer fits most requests to it"
                }
            };
            return Ok(Some(format!(
                "the model's chat template leaves out {description}. {advice}"
            )));
        }
        if is_fitted {
            return Ok(None);
        }
        // The engine's parser would believe that the model does not think, and give its reasoning as
        // the answer.
        if opens_thought(&prompt) {
            *body = work_on(body.clone(), without_no_thinking).await?.unwrap_or(body.clone());
        }
        if marked.has_tools && !engine.prints_schemas(kind, &model).await? {
            *body = work_on(body.clone(), with_whole_schemas).await?.unwrap_or(body.clone());
        }
        Ok(None)
    }

    /// The first piece that `prompt` lacks, and ought to have.
    async fn omission<'a>(
        &self,
        marked: &'a Marked,
        prompt: &str,
    ) -> anyhow::Result<Option<&'a Piece>> {
        let mut missing = marked.missing(prompt);
        // Some templates take the text beside a call for reasoning, and print it only in its own turn.
        if let Some(at) = missing.iter().find_map(|it| it.beside_call) {
            let (turn, prompt) = self.render_marked(Some(at)).await?;
            if prompt?
                .is_some_and(|it| turn.missing(&it).iter().all(|it| it.beside_call != Some(at)))
            {
                missing.retain(|it| it.beside_call.is_none());
            }
        }
        Ok(missing.first().copied())
    }

    /// The marked chat, and its prompt if the engine shows that.
    async fn render_marked(
        &self,
        last_call: Option<usize>,
    ) -> anyhow::Result<(Marked, anyhow::Result<Option<String>>)> {
        let model = self.name_at_engine();
        let name = model.clone();
        let marked = work_on(self.relay.body.clone(), move |it| Marked::new(&it, &name, last_call));
        let marked = marked.await??;
        let prompt = self.prompt_of(&marked, &model).await;
        Ok((marked, prompt))
    }

    async fn prompt_of(&self, marked: &Marked, model: &str) -> anyhow::Result<Option<String>> {
        let (kind, engine) = (self.facts().listing.kind, &self.engine);
        let mut prompt = match engine.render(kind, model, marked.request.clone()).await {
            // A gateway may answer in any way for a path that it does not pass on.
            Err(error) if !self.relay.is_unchecked && Unsuccessful::status(&error).is_some() => {
                None
            }
            prompt => prompt?,
        };
        // Harmony's library makes the prompt without the template.
        let is_harmony = kind == EngineKind::Vllm
            && prompt
                .as_ref()
                .is_some_and(|it| it.contains(HARMONY_TURN) || !marked.missing(it).is_empty())
            && engine.uses_harmony(model).await?;
        if is_harmony {
            prompt = match engine.tokenise(kind, model, marked.request.clone(), true).await? {
                Tokenised::Tokens(tokens) => engine.detokenize(model, tokens).await?,
                _ => None,
            };
        }
        // A count has not been admitted to the engine's cache.
        let may_ask = !self.facts().declared.trusts_template && !self.only_counts();
        if prompt.is_some() || !is_harmony && (self.relay.is_unchecked || !may_ask) {
            return Ok(prompt);
        }
        // The marks that it counts stand in for the prompt.
        let mut shown = String::new();
        for (number, piece) in marked.pieces.iter().enumerate() {
            let is_counted = match piece.is_plain || !may_ask {
                true => Some(true),
                false => engine.counts_mark(&marked.request, number, piece.place).await?,
            };
            let Some(is_counted) = is_counted else { return Ok(None) };
            shown.extend(is_counted.then(|| mark(number)));
        }
        Ok(Some(shown))
    }

    fn only_counts(&self) -> bool {
        matches!(&*self.relay.path, Relay::COUNT_PATH | Relay::TOKENS_PATH)
    }
}
