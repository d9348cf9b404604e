//! Has an engine turn a prompt or a chat into tokens, as it would to answer it.

use bytes::Bytes;
use hyper::Method;
use quillpath_core::offer::EngineKind;
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::{Engine, read_whole};
use crate::work::work_on;

pub enum Tokenised {
    Tokens(Vec<u32>),
    /// The engine's status and error.
    Refused(u16, Bytes),
    /// The engine has no way to tell.
    Unknown,
}

type Fields = Map<String, Value>;

/// vLLM gives a chat's effort to its template when it answers, but not always when it tokenises.
fn add_effort(chat: &mut Fields) {
    let Some(effort) = chat.get("reasoning_effort").filter(|it| !it.is_null()).cloned() else {
        return;
    };
    if let Value::Object(variables) = chat.entry("chat_template_kwargs").or_insert(json!({})) {
        variables.entry("enable_thinking").or_insert((effort != "none").into());
        variables.insert("reasoning_effort".into(), effort);
    }
}

/// vLLM takes both names for reasoning when it answers, but only the newer when it tokenises.
fn rename_reasoning(chat: &mut Fields) {
    let messages = chat.get_mut("messages").and_then(Value::as_array_mut);
    for message in messages.into_iter().flatten().filter_map(Value::as_object_mut) {
        if let Some(reasoning) = message.get("reasoning_content").cloned()
            && message.get("reasoning").is_none_or(Value::is_null)
        {
            message.insert("reasoning".into(), reasoning);
        }
    }
}

/// SGLang's `/tokenize` refuses a stream, and heeds some fields that it ignores when it answers.
fn trim_for_sglang(fields: &mut Fields, is_chat: bool, as_answered: bool) {
    fields.retain(|name, _| match name.as_str() {
        "stream" | "stream_options" => false,
        "add_generation_prompt" | "add_special_tokens" => !as_answered,
        "prompt" => !(is_chat && as_answered),
        _ => true,
    });
}

/// The request as this kind of engine's `/tokenize` needs it, and whether it is a chat.
pub(super) fn worded(
    kind: EngineKind,
    body: &[u8],
    as_answered: bool,
) -> serde_json::Result<(Bytes, bool)> {
    let mut fields: Fields = serde_json::from_slice(body)?;
    let is_chat = fields.contains_key("messages");
    match kind {
        EngineKind::Vllm => {
            add_effort(&mut fields);
            rename_reasoning(&mut fields);
        }
        EngineKind::LlamaCpp if !is_chat => {
            let (text, frames) = (fields.remove("prompt"), fields.remove("add_special_tokens"));
            return Ok((for_llama(text.into(), frames != Some(false.into())), false));
        }
        _ if kind.is_sglang() => trim_for_sglang(&mut fields, is_chat, as_answered),
        _ => {}
    }
    Ok((serde_json::to_vec(&fields)?.into(), is_chat))
}

fn for_llama(text: Value, frames: bool) -> Bytes {
    json!({"content": text, "add_special": frames, "parse_special": true}).to_string().into()
}

impl Engine {
    /// Unless it is `as_answered`, a chat's `add_generation_prompt` may change SGLang's tokens.
    pub async fn tokenise(
        &self,
        kind: EngineKind,
        model: &str,
        body: Bytes,
        as_answered: bool,
    ) -> anyhow::Result<Tokenised> {
        if kind == EngineKind::Other && !self.offers_rendering(kind).await? {
            return Ok(Tokenised::Unknown);
        }
        let (mut body, is_chat) = work_on(body, move |it| worded(kind, &it, as_answered)).await??;
        let mut path = "/tokenize";
        if is_chat && kind == EngineKind::Vllm && self.uses_harmony(model).await? {
            path = "/v1/chat/completions/render";
        } else if is_chat && kind == EngineKind::LlamaCpp {
            let reply = match self.post("/apply-template", body).await? {
                Ok(reply) => reply,
                Err(refusal) => return Ok(refusal),
            };
            let text = |reply: Bytes| {
                let text = serde_json::from_slice::<Fields>(&reply).ok()?.remove("prompt")?;
                Some(for_llama(text, true))
            };
            let Some(text) = work_on(reply, text).await? else { return Ok(Tokenised::Unknown) };
            body = text;
        }
        #[derive(Deserialize)]
        struct Reply {
            #[serde(alias = "token_ids")]
            tokens: Vec<u32>,
        }
        let read = |reply: Bytes| match serde_json::from_slice(&reply) {
            Ok(Reply { tokens }) => Tokenised::Tokens(tokens),
            Err(_) => Tokenised::Unknown,
        };
        match self.post(path, body).await? {
            Ok(reply) => work_on(reply, read).await,
            Err(refusal) => Ok(refusal),
        }
    }

    async fn post(&self, path: &str, body: Bytes) -> anyhow::Result<Result<Bytes, Tokenised>> {
        let response = self.send(Method::POST, path, &[], body).await?;
        let (status, reply) = (response.status().as_u16(), read_whole(response.into_body()).await?);
        Ok(match status {
            200 => Ok(reply),
            404 | 405 | 501 => Err(Tokenised::Unknown),
            _ => Err(Tokenised::Refused(status, reply)),
        })
    }
}
