//! The body of a completion, chat or tokenize request.

use std::fmt;

use bytes::Bytes;
use minijinja::Value;
use quillpath_core::{MAX_OUTPUT_TOKENS, MAX_PROMPT_TOKENS};
use serde::de::{self, IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Map;

use crate::BadRequest;
use crate::chat::{Chat, Message, Tool};
use crate::ids::UnreadIds;
use crate::text::Text;
use crate::texts::Texts;

const MAX_STOP_STRINGS: usize = 64;
const MAX_STOP_BYTES: usize = 1024;
const MAX_SALT_BYTES: usize = 1024;
/// Reading and hashing this much text takes about 0.5 ms.
const LIGHT_BYTES: usize = 1024 * 1024;
/// So does parsing and rendering this much of whatever is not a long text or a list of ids.
const LIGHT_STRUCTURE_BYTES: usize = 32 * 1024;

/// The endpoint that a body was sent to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Completion,
    Chat,
    Tokenize,
}

/// A request whose fields are valid. Fields that do not affect an answer are ignored.
pub struct Body {
    pub model: Option<String>,
    pub stream: bool,
    /// `max_completion_tokens`, or else `max_tokens`: from 1 to [`MAX_OUTPUT_TOKENS`].
    pub max_tokens: Option<u32>,
    /// None of them is empty.
    pub stop: Vec<String>,
    /// Empty if there is none.
    pub cache_salt: String,
    pub stream_options: StreamOptions,
    /// The body as it was sent.
    pub bytes: Bytes,
    pub(crate) input: Input,
    pub(crate) add_special_tokens: bool,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(expecting = "an object")]
pub struct StreamOptions {
    #[serde(default, deserialize_with = "null_as_default")]
    pub include_usage: bool,
    #[serde(default, deserialize_with = "null_as_default")]
    pub continuous_usage_stats: bool,
}

pub(crate) enum Input {
    Text(Text),
    Ids(Vec<u32>),
    UnreadIds(UnreadIds),
    Chat(Box<Chat>),
}

#[derive(Deserialize)]
#[serde(expecting = "a JSON object")]
struct Fields {
    model: Option<String>,
    stream: Option<bool>,
    stream_options: Option<StreamOptions>,
    max_tokens: Option<i64>,
    max_completion_tokens: Option<i64>,
    n: Option<i64>,
    stop: Option<Stop>,
    cache_salt: Option<String>,
    add_special_tokens: Option<bool>,
    prompt: Option<Input>,
    messages: Option<Vec<Message>>,
    tools: Option<Vec<Tool>>,
    documents: Option<Value>,
    reasoning_effort: Option<String>,
    add_generation_prompt: Option<bool>,
    continue_final_message: Option<bool>,
    chat_template_kwargs: Option<Map<String, serde_json::Value>>,
    chat_template: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a string or a list of strings")]
enum Stop {
    One(String),
    Many(Vec<String>),
}

impl Body {
    /// A fault inside a list of token ids may be found only when the prompt is encoded.
    pub fn parse(kind: Kind, bytes: Bytes) -> Result<Self, BadRequest> {
        let shortcut = Fields::parse_by_shortcut(kind, &bytes, usize::MAX);
        Self::check(kind, shortcut.map_or_else(|| Fields::parse(&bytes), Ok)?, bytes)
    }

    /// The same, unless parsing the body and beginning its prompt might hold up the other requests
    /// of an I/O thread.
    pub fn parse_if_light(kind: Kind, bytes: &Bytes) -> Result<Option<Self>, BadRequest> {
        if bytes.len() > LIGHT_BYTES {
            return Ok(None);
        }
        let fields = match Fields::parse_by_shortcut(kind, bytes, LIGHT_STRUCTURE_BYTES) {
            Some(fields) => fields,
            None if bytes.len() <= LIGHT_STRUCTURE_BYTES => Fields::parse(bytes)?,
            None => return Ok(None),
        };
        Self::check(kind, fields, bytes.clone()).map(Some)
    }

    fn check(kind: Kind, mut fields: Fields, bytes: Bytes) -> Result<Self, BadRequest> {
        if fields.n.is_some_and(|n| n != 1) {
            return Err(BadRequest::field("n", "only 1 is supported"));
        }
        let input = fields.take_input(kind)?;
        Ok(Self {
            max_tokens: fields.max_tokens()?,
            stop: fields.take_stop()?,
            cache_salt: fields.take_salt()?,
            model: fields.model,
            stream: fields.stream.unwrap_or(false),
            stream_options: fields.stream_options.unwrap_or_default(),
            // A chat template writes its own.
            add_special_tokens: (fields.add_special_tokens)
                .unwrap_or(!matches!(input, Input::Chat(_))),
            input,
            bytes,
        })
    }
}

/// Says what is wrong with a body whose token ids could not be read.
pub(crate) fn fault_in_ids(json: &[u8]) -> BadRequest {
    Fields::parse(json).err().unwrap_or_else(|| BadRequest::field("prompt", "is not valid"))
}

impl Fields {
    /// Gives up on anything unusual, or if over `limit` bytes are left for the ordinary parser.
    fn parse_by_shortcut(kind: Kind, json: &Bytes, limit: usize) -> Option<Self> {
        let around_texts = || Self::parse_around_texts(json, limit);
        match kind {
            Kind::Completion => Self::parse_around_ids(json, limit).or_else(around_texts),
            Kind::Chat => around_texts(),
            // It takes no shortcut, so that the others can be checked against it.
            Kind::Tokenize => None,
        }
    }

    fn parse_around_ids(json: &Bytes, limit: usize) -> Option<Self> {
        let (ids, rest) = UnreadIds::cut_from(json, limit)?;
        Some(Self { prompt: Some(Input::UnreadIds(ids)), ..Self::parse(&rest).ok()? })
    }

    fn parse_around_texts(json: &[u8], limit: usize) -> Option<Self> {
        let (texts, rest) = Texts::cut_from(json, limit)?;
        let mut fields = Self::parse(&rest).ok()?;
        let prompt = match &mut fields.prompt {
            Some(Input::Text(text)) => Some(text),
            _ => None,
        };
        let messages = fields.messages.iter_mut().flatten();
        texts.restore(messages.flat_map(|message| &mut message.content.0).chain(prompt))?;
        Some(fields)
    }

    fn parse(json: &[u8]) -> Result<Self, BadRequest> {
        // Serde would also read a struct from a list of its fields.
        if !json.trim_ascii_start().starts_with(b"{") {
            return Err(BadRequest::new("the body is not valid JSON: expected an object"));
        }
        serde_json::from_slice(json).map_err(|error| {
            if !error.is_data() {
                return BadRequest::new(format_args!("the body is not valid JSON: {error}"));
            }
            // Tracking the path slows parsing, so only bad requests pay for it.
            let mut parser = serde_json::Deserializer::from_slice(json);
            match serde_path_to_error::deserialize::<_, Self>(&mut parser) {
                Err(at) if at.path().iter().len() > 0 => BadRequest::field(at.path(), error),
                _ => BadRequest::new(error),
            }
        })
    }

    fn take_input(&mut self, kind: Kind) -> Result<Input, BadRequest> {
        if kind == Kind::Completion || (kind == Kind::Tokenize && self.messages.is_none()) {
            return match self.prompt.take() {
                Some(Input::Text(text)) if text.is_empty() && kind == Kind::Completion => {
                    Err(BadRequest::field("prompt", "must not be empty"))
                }
                Some(input) => Ok(input),
                None => Err(BadRequest::field("prompt", "is required")),
            };
        }
        let messages = match self.messages.take() {
            Some(messages) if !messages.is_empty() => messages,
            Some(_) => return Err(BadRequest::field("messages", "must not be empty")),
            None => return Err(BadRequest::field("messages", "is required")),
        };
        if self.chat_template.is_some() {
            return Err(BadRequest::field("chat_template", "only the model's own can be used"));
        }
        let chat = Chat {
            messages,
            tools: self.tools.take(),
            documents: self.documents.take(),
            reasoning_effort: self.reasoning_effort.take(),
            add_generation_prompt: self.add_generation_prompt.unwrap_or(true),
            continue_final_message: self.continue_final_message.unwrap_or(false),
            variables: self.chat_template_kwargs.take().unwrap_or_default(),
        };
        if chat.continue_final_message && chat.add_generation_prompt {
            let problem = "needs `add_generation_prompt` to be false";
            return Err(BadRequest::field("continue_final_message", problem));
        }
        Ok(Input::Chat(chat.into()))
    }

    fn max_tokens(&self) -> Result<Option<u32>, BadRequest> {
        let (name, count) = match (self.max_completion_tokens, self.max_tokens) {
            (Some(count), _) => ("max_completion_tokens", count),
            (None, Some(count)) => ("max_tokens", count),
            (None, None) => return Ok(None),
        };
        match u32::try_from(count) {
            Ok(count @ 1..=MAX_OUTPUT_TOKENS) => Ok(Some(count)),
            _ => Err(BadRequest::field(name, format!("must be from 1 to {MAX_OUTPUT_TOKENS}"))),
        }
    }

    fn take_stop(&mut self) -> Result<Vec<String>, BadRequest> {
        let stop = match self.stop.take() {
            Some(Stop::One(text)) => vec![text],
            Some(Stop::Many(texts)) => texts,
            None => Vec::new(),
        };
        let fits = |text: &String| (1..=MAX_STOP_BYTES).contains(&text.len());
        if stop.len() > MAX_STOP_STRINGS || !stop.iter().all(fits) {
            let limit =
                format!("at most {MAX_STOP_STRINGS} strings of 1 to {MAX_STOP_BYTES} bytes");
            return Err(BadRequest::field("stop", format!("must be {limit}")));
        }
        Ok(stop)
    }

    fn take_salt(&mut self) -> Result<String, BadRequest> {
        let salt = self.cache_salt.take().unwrap_or_default();
        if salt.len() > MAX_SALT_BYTES {
            let problem = format!("must be at most {MAX_SALT_BYTES} bytes");
            return Err(BadRequest::field("cache_salt", problem));
        }
        Ok(salt)
    }
}

fn null_as_default<'de, D: Deserializer<'de>>(parser: D) -> Result<bool, D::Error> {
    Ok(Option::deserialize(parser)?.unwrap_or_default())
}

/// A `prompt` field, or an item of one: OpenAI lets it be a list of prompts.
enum Item {
    Id(u32),
    Prompt(Input),
}

const EXPECTED_PROMPT: &str = "a string or a list of token ids";

impl<'de> Deserialize<'de> for Input {
    fn deserialize<D: Deserializer<'de>>(parser: D) -> Result<Self, D::Error> {
        match Item::deserialize(parser)? {
            Item::Prompt(input) => Ok(input),
            Item::Id(id) => {
                Err(de::Error::invalid_type(de::Unexpected::Unsigned(id.into()), &EXPECTED_PROMPT))
            }
        }
    }
}

impl<'de> Deserialize<'de> for Item {
    fn deserialize<D: Deserializer<'de>>(parser: D) -> Result<Self, D::Error> {
        parser.deserialize_any(ItemVisitor)
    }
}

struct ItemVisitor;

impl<'de> Visitor<'de> for ItemVisitor {
    type Value = Item;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(EXPECTED_PROMPT)
    }

    fn visit_str<E>(self, text: &str) -> Result<Item, E> {
        Ok(Item::Prompt(Input::Text(text.into())))
    }

    fn visit_i64<E: de::Error>(self, id: i64) -> Result<Item, E> {
        self.visit_i128(id.into())
    }

    fn visit_u64<E: de::Error>(self, id: u64) -> Result<Item, E> {
        self.visit_i128(id.into())
    }

    fn visit_i128<E: de::Error>(self, id: i128) -> Result<Item, E> {
        let problem = |_| E::custom(format_args!("token id {id} is not from 0 to {}", u32::MAX));
        u32::try_from(id).map(Item::Id).map_err(problem)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Item, A::Error> {
        let mut ids = Vec::new();
        while let Some(item) = items.next_element()? {
            match item {
                // One past the limit is enough to refuse the prompt later.
                Item::Id(_) if ids.len() > MAX_PROMPT_TOKENS => {}
                Item::Id(id) => ids.push(id),
                only if ids.is_empty() && items.next_element::<IgnoredAny>()?.is_none() => {
                    return Ok(only);
                }
                _ => {
                    let problem = format!("expected one prompt, as {EXPECTED_PROMPT}");
                    return Err(de::Error::custom(problem));
                }
            }
        }
        Ok(Item::Prompt(Input::Ids(ids)))
    }
}
