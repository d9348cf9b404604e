//! A model's vocabulary and chat templates.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, anyhow};
use quillpath_core::MAX_PROMPT_TOKENS;
use serde::Deserialize;
use serde_json::Value;
use tokenizers::{EncodeOptions, Override};

use crate::body::Input;
use crate::chat::Chat;
use crate::cuts::Cuts;
use crate::template::Template;
use crate::text::utf8;
use crate::{BadRequest, Body};

pub struct Tokenizer {
    vocabulary: tokenizers::Tokenizer,
    /// By name. Most models have only `default`, and some `tool_use` too.
    templates: BTreeMap<String, Template>,
    pub(crate) cuts: Option<Cuts>,
}

impl Tokenizer {
    /// Reads a Hugging Face model folder, or else takes the small embedded vocabulary.
    pub fn load(dir: Option<&Path>) -> anyhow::Result<Self> {
        let Some(dir) = dir else {
            let template = include_str!("../vocabulary/chat_template.jinja");
            let vocabulary = include_str!("../vocabulary/tokenizer.json");
            return Self::new(vocabulary, &Value::Null, Some(template));
        };
        Self::read(dir).with_context(|| format!("cannot load a tokenizer from {}", dir.display()))
    }

    fn read(dir: &Path) -> anyhow::Result<Self> {
        let read = |name: &'static str| match fs::read_to_string(dir.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).context(name),
        };
        let vocabulary = read("tokenizer.json")?.context("there is no tokenizer.json")?;
        let config =
            serde_json::from_str(read("tokenizer_config.json")?.as_deref().unwrap_or("{}"))
                .context("tokenizer_config.json is not valid")?;
        Self::new(&vocabulary, &config, read("chat_template.jinja")?.as_deref())
    }

    fn new(vocabulary: &str, config: &Value, template: Option<&str>) -> anyhow::Result<Self> {
        let vocabulary = tokenizers::from_str(vocabulary)
            .map_err(|error| anyhow!("tokenizer.json is not valid: {error}"))?;
        let special_tokens = special_tokens(config);
        let sources =
            match (template.or(config["chat_template"].as_str()), &config["chat_template"]) {
                (Some(source), _) => vec![("default", source)],
                (None, Value::Array(named)) => (named.iter())
                    .filter_map(|entry| entry["name"].as_str().zip(entry["template"].as_str()))
                    .collect(),
                (None, _) => Vec::new(),
            };
        let templates = (sources.into_iter())
            .map(|(name, source)| Ok((name.to_owned(), Template::new(source, &special_tokens)?)))
            .collect::<anyhow::Result<_>>()?;
        Ok(Self { cuts: Cuts::of(&vocabulary), vocabulary, templates })
    }

    /// The tokens of a request's prompt, with no memo and no cuts. There may be none, but not more
    /// than the limit.
    pub fn encode(&self, body: &Body) -> Result<Vec<u32>, BadRequest> {
        let tokens = match &body.input {
            Input::Text(text) => self.tokens(text, body.add_special_tokens)?,
            Input::Ids(ids) => ids.to_vec(),
            Input::UnreadIds(ids) => {
                let mut tokens = Vec::new();
                ids.read(0..ids.bytes().len(), &mut tokens)?;
                tokens
            }
            Input::Chat(chat) => {
                self.tokens(utf8(&self.render(chat, body.bytes.len())?), body.add_special_tokens)?
            }
        };
        BadRequest::check_length(tokens.len().max(1))?;
        Ok(tokens)
    }

    /// The tokens of a completion request whose `prompt` is `text`.
    pub fn encode_text(&self, text: &str) -> Result<Vec<u32>, BadRequest> {
        self.tokens(text, true)
    }

    /// The tokens of a chat request with these `messages` and no other field.
    pub fn encode_chat(&self, messages: &Value) -> Result<Vec<u32>, BadRequest> {
        let messages =
            Vec::deserialize(messages).map_err(|error| BadRequest::field("messages", error))?;
        let chat = Chat { messages, add_generation_prompt: true, ..Chat::default() };
        self.tokens(utf8(&self.render(&chat, 0)?), false)
    }

    /// What `add_special_tokens` puts before a text, and after it.
    pub(crate) fn frame(&self) -> [Vec<u32>; 2] {
        let frame = self.vocabulary.get_post_processor().single();
        [&frame.prefix, &frame.suffix]
            .map(|side| side.iter().map(|(token, _)| token.id()).collect())
    }

    pub(crate) fn render(&self, chat: &Chat, body_bytes: usize) -> Result<Vec<u8>, BadRequest> {
        let for_tools = chat.tools.as_ref().and_then(|_| self.templates.get("tool_use"));
        let template = for_tools.or(self.templates.get("default")).ok_or_else(|| {
            BadRequest::field("messages", "the model has no chat template: send a `prompt`")
        })?;
        // A template adds about as much as JSON does, and some instructions of its own.
        template.render(chat, body_bytes + 2048)
    }

    /// One word of 16 MiB takes seconds to tokenise, so this counts in slices and stops early. A
    /// slice's end adds a few tokens at most, and the margin allows for over a hundred at each.
    fn refuse_if_far_too_long(&self, mut text: &str) -> Result<(), BadRequest> {
        let mut count = 0;
        while !text.is_empty() {
            let slice;
            (slice, text) = text.split_at(text.floor_char_boundary(64 * 1024));
            count += self.tokens(slice, false)?.len();
            if count > MAX_PROMPT_TOKENS + MAX_PROMPT_TOKENS / 8 {
                return Err(BadRequest::too_long());
            }
        }
        Ok(())
    }

    pub(crate) fn tokens(
        &self,
        text: &str,
        add_special_tokens: bool,
    ) -> Result<Vec<u32>, BadRequest> {
        if text.len() > 6 * MAX_PROMPT_TOKENS {
            self.refuse_if_far_too_long(text)?;
        }
        let mut options = EncodeOptions::default().with_add_special_tokens(add_special_tokens);
        (options.padding, options.truncation) = (Override::Off, Override::Off);
        let mut tokens = Vec::with_capacity(text.len() / 3);
        (self.vocabulary.encode_into(text, &options, &mut tokens)).map_err(|error| {
            BadRequest::new(format_args!("cannot tokenise the prompt: {error}"))
        })?;
        Ok(tokens.into_iter().map(u32::from).collect())
    }
}

/// Settings such as `bos_token`, each a string or an object with its `content`.
fn special_tokens(config: &Value) -> Vec<(String, String)> {
    let settings = config.as_object().into_iter().flatten();
    settings
        .filter(|(name, _)| name.ends_with("_token"))
        .filter_map(|(name, token)| {
            Some((name.clone(), token.as_str().or(token["content"].as_str())?.to_owned()))
        })
        .collect()
}
