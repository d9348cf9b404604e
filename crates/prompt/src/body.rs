//! The body of a request, in any of the formats that a router takes.

use std::sync::Arc;

use bytes::Bytes;
use minijinja::Value;
use quillpath_core::MAX_OUTPUT_TOKENS;
use xxhash_rust::xxh3::xxh3_64;

use crate::chat::Chat;
use crate::cost::{self, Effort};
use crate::error::Fault;
use crate::formats::{Translation, anthropic, openai, responses};
use crate::history::{Items, Trail, list_name};
use crate::ids::UnreadIds;
use crate::json::read::{self, Read, flag, integer, string};
use crate::json::{self, Outline, ParseError, Parser, Record, Spellings};
use crate::text::{Text, utf8};
use crate::{BadRequest, Dialect, ToolAlias, chat_format};

const MAX_STOP_STRINGS: usize = 64;
const MAX_STOP_BYTES: usize = 1024;
/// For a salt, a model's name and a session's or a user's id, which outlive the body.
pub const MAX_NAME_BYTES: usize = 1024;

/// The endpoint that a body was sent to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Completion,
    Chat,
    /// A completion's prompt or a chat's messages.
    Tokenize,
    /// Anthropic's Messages API.
    Messages,
    /// The same, with no need of `max_tokens`.
    CountTokens,
    /// OpenAI's Responses API.
    Responses,
}

/// A request that some model might serve. Engines take more than stand-ins do, so what only a
/// stand-in would refuse is refused when the prompt is encoded for one.
pub struct Body {
    pub model: Option<String>,
    pub stream: bool,
    /// An engine is to begin each answer with the prompt, or with a chat's last message.
    pub echoes_prompt: bool,
    pub is_codex: bool,
    /// From 1 to [`MAX_OUTPUT_TOKENS`]. An engine is sent the client's own number.
    pub max_tokens: Option<u32>,
    /// None of them is empty. An engine may be given more, or longer ones, than a stand-in takes.
    pub stop: Vec<String>,
    /// Empty if there is none.
    pub cache_salt: String,
    pub stream_options: StreamOptions,
    /// How many answers it asks for: `n` for each prompt of a batch.
    pub answers: u32,
    /// `prompt_cache_key`, or Anthropic's `metadata.user_id`.
    pub session: Option<String>,
    /// `safety_identifier`, `user` or `metadata.user_id`.
    pub user: Option<String>,
    /// For the Responses API, the tools whose calls have to be converted back.
    pub aliases: Vec<ToolAlias>,
    /// For the Responses API, the members that the response repeats, as JSON with no braces.
    pub echo: String,
    /// The body as it was sent, but for a byte-order mark and halves of surrogate pairs.
    pub bytes: Bytes,
    /// How the model's engines prepare a chat. Set it before encoding the prompt for SGLang.
    pub dialect: Dialect,
    pub(crate) content: Arc<Content>,
    pub(crate) effort: Effort,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct StreamOptions {
    pub include_usage: bool,
    pub continuous_usage_stats: bool,
}

/// What a body's prompt is made from.
pub(crate) struct Content {
    pub input: Input,
    pub add_special_tokens: bool,
    /// Whether the input is known not to be what an engine will read.
    pub is_approximate: bool,
    /// It asks for the probabilities of its prompt's own tokens, which no cache holds.
    pub is_scored: bool,
    /// Why a stand-in cannot serve it.
    pub objection: Option<BadRequest>,
    /// Why an engine cannot: a field would be lost in conversion. A stand-in would ignore it anyway.
    pub loss: Option<BadRequest>,
    /// The other fields of its chat completion, if it came in a format that engines are not sent.
    pub settings: Option<Record>,
    /// A chat completion's own fields, if it has a final answer.
    pub given: Option<Record>,
    pub spellings: Option<Spellings>,
    pub body_bytes: usize,
    /// The part of those that its rendering will not copy.
    pub shared_bytes: usize,
    pub structure_bytes: usize,
    /// Only for what may be an agent's turn.
    pub items: Option<Items>,
    pub trail: Option<Trail>,
}

pub(crate) enum Input {
    Text(Text),
    Ids(Vec<u32>),
    UnreadIds(UnreadIds),
    Chat(Box<Chat>),
}

impl Body {
    /// A fault inside a list of token ids may be found only when the prompt is encoded.
    pub fn parse(kind: Kind, bytes: Bytes) -> Result<Self, BadRequest> {
        Self::parse_with(kind, bytes, Effort::Full)?
            .ok_or_else(|| ParseError::TooLarge.describe(b""))
    }

    /// The same, unless parsing the body and beginning its prompt might hold up the other requests
    /// of an I/O thread.
    pub fn parse_if_light(kind: Kind, bytes: &Bytes) -> Result<Option<Self>, BadRequest> {
        Self::parse_with(kind, bytes.clone(), Effort::Light)
    }

    /// A hash of what every request of a conversation has in common: the client's name for the
    /// session, or else a chat's first message from the user.
    pub fn conversation(&self) -> Option<u64> {
        match (&self.session, &self.content.input) {
            (Some(session), _) => Some(xxh3_64(session.as_bytes())),
            (None, Input::Chat(chat)) => chat.first_question(),
            _ => None,
        }
    }

    /// It is none if the body takes more than `effort`.
    fn parse_with(kind: Kind, bytes: Bytes, effort: Effort) -> Result<Option<Self>, BadRequest> {
        if bytes.len() > effort.body_bytes() {
            return Ok(None);
        }
        let (bytes, mut parser) = (json::without_bom(bytes), Parser::new(effort));
        let is_translated = !matches!(kind, Kind::Completion | Kind::Chat | Kind::Tokenize);
        parser.spellings = is_translated.then(|| Spellings::new(bytes.clone()));
        // `/tokenize` takes no shortcut, so that the others can be checked against it.
        let cut = (kind == Kind::Completion).then(|| UnreadIds::cut_from(&bytes)).flatten();
        parser.outline = list_name(kind).map(|list| Outline { list, ..Outline::default() });
        let parsed = parser.parse(cut.as_ref().map_or(&bytes[..], |(_, rest)| rest));
        let value = match parsed {
            Ok(value) => value,
            Err(ParseError::TooLarge) => return Ok(None),
            Err(error) => {
                return match json::replace_lone_surrogates(&bytes) {
                    Some(repaired) => Self::parse_with(kind, repaired.into(), effort),
                    None => Err(error.describe(&bytes)),
                };
            }
        };
        let fields = read::object(&value)
            .map_err(|_| BadRequest::new("the body is not valid JSON: expected an object"))?;
        let body = Reader { kind, fields, parser: &mut parser, objection: None }.body(
            bytes,
            cut.map(|(ids, _)| ids),
            effort,
        );
        if parser.is_over_limit() { Ok(None) } else { Ok(Some(body?)) }
    }
}

struct Reader<'a> {
    kind: Kind,
    fields: &'a Record,
    parser: &'a mut Parser,
    objection: Option<Fault>,
}

/// vLLM and SGLang read a flag as Pydantic does, which also takes 0, 1 and some words.
pub(crate) fn is_true_to_engines(value: &Value) -> bool {
    let words = ["1", "on", "t", "true", "y", "yes"];
    match value.as_str() {
        Some(word) => words.iter().any(|it| it.eq_ignore_ascii_case(word)),
        None => value.is_true(),
    }
}

impl Reader<'_> {
    fn body(mut self, bytes: Bytes, ids: Option<UnreadIds>, effort: Effort) -> Read<Body> {
        let (kind, fields) = (self.kind, self.fields);
        let items = self.parser.outline.take().and_then(|it| Items::of(kind, fields, it));
        let (mut aliases, mut echo, mut prompts) = (Vec::new(), String::new(), 1);
        let mut loss = None;
        // Only Codex sends this field, which OpenAI's API does not document.
        let is_codex = fields.get("client_metadata").is_some();
        let mut translated = |Translation { chat, settings, loss: fault }| {
            loss = fault.map(BadRequest::from);
            (Input::Chat(chat.into()), Some(settings))
        };
        let (mut input, settings) = match (kind, ids) {
            (_, Some(ids)) => (Input::UnreadIds(ids), None),
            (Kind::Messages | Kind::CountTokens, _) => {
                translated(anthropic::translate(fields, kind)?)
            }
            (Kind::Responses, _) => {
                let translation;
                (translation, aliases) = responses::translate(fields, self.parser)?;
                echo = responses::echo(fields);
                translated(translation)
            }
            _ => (self.native_input(&mut prompts), None),
        };
        let mut given = None;
        if matches!(kind, Kind::Chat | Kind::Tokenize) && fields.get("messages").is_some() {
            match chat_format::carry(fields, &mut input, self.parser) {
                Ok(fields) => given = fields,
                Err(fault) => loss = Some(fault.into()),
            }
        }
        if let Input::Chat(chat) = &input {
            self.check_chat(chat);
        }
        // An engine that fills in the middle frames the prompt and its suffix in its own way.
        let is_text = |value| Ok(string(value).is_ok_and(|text| !text.is_empty()));
        let has_suffix = fields.read("suffix", is_text)?.unwrap_or(false);
        let is_approximate = self.objection.is_some() || has_suffix;

        let is_native = settings.is_none();
        let echoes_prompt = is_native && fields.get("echo").is_some_and(is_true_to_engines);
        // As vLLM reads them. A chat's `top_logprobs` is 0 unless it is given.
        let is_echoed = echoes_prompt && (kind == Kind::Chat || fields.get("logprobs").is_some());
        let is_scored = is_native && (is_echoed || fields.get("prompt_logprobs").is_some());
        let choices = if is_native { fields.read("n", integer)?.unwrap_or(1) } else { 1 };
        if choices != 1 {
            self.object(Fault::new("only 1 is supported").at("n"));
        }
        // llama.cpp's own name for `n`.
        let choices = choices.max(fields.read("n_cmpl", integer)?.unwrap_or(1));
        let option = |name| Ok(fields.read_inner(["stream_options", name], flag)?.unwrap_or(false));
        let user = || fields.get("metadata").and_then(Record::of)?.get("user_id");
        let mut sessions = [fields.get("prompt_cache_key"), user()].into_iter().flatten();
        let session = sessions.find(|it| it.as_str() != Some(""));
        let user = fields.get("safety_identifier").or_else(|| fields.get("user")).or_else(user);
        let model = fields.read("model", name)?;
        let stream = fields.read("stream", flag)?.unwrap_or(false);
        let max_tokens = self.max_tokens()?;
        Ok(Body {
            model,
            stream,
            echoes_prompt,
            is_codex,
            max_tokens,
            stop: self.stop()?,
            cache_salt: fields.read("cache_salt", name)?.unwrap_or_default(),
            stream_options: StreamOptions {
                include_usage: option("include_usage")?,
                continuous_usage_stats: option("continuous_usage_stats")?,
            },
            answers: choices.saturating_mul(prompts as i64).clamp(1, u32::MAX.into()) as u32,
            session: session.and_then(|session| name(session).ok()),
            user: user.and_then(|user| name(user).ok()),
            aliases,
            echo,
            content: Arc::new(Content {
                // A chat template writes its own.
                add_special_tokens: (fields
                    .read("add_special_tokens", flag)?
                    .filter(|_| is_native))
                .unwrap_or(!matches!(input, Input::Chat(_))),
                input,
                is_approximate,
                is_scored,
                objection: self.objection.map(BadRequest::from),
                loss,
                settings,
                given,
                spellings: self.parser.spellings.take(),
                body_bytes: bytes.len(),
                shared_bytes: self.parser.shared_bytes,
                structure_bytes: self.parser.used_bytes(),
                items,
                trail: None,
            }),
            bytes,
            dialect: Dialect::default(),
            effort,
        })
    }

    /// Notes a reason for a stand-in to refuse the request. An engine will judge for itself.
    fn object(&mut self, fault: Fault) {
        self.objection.get_or_insert(fault);
    }

    /// An engine may well understand what this cannot read. The fields that its prompt will be made
    /// from then stand in for it, as JSON.
    fn native_input(&mut self, prompts: &mut usize) -> Input {
        let has_messages = self.fields.get("messages").is_some();
        let input = match self.kind == Kind::Chat || self.kind == Kind::Tokenize && has_messages {
            true => openai::chat(self.fields, self.parser, &mut self.objection)
                .map(|chat| Input::Chat(chat.into())),
            false => {
                *prompts = self.fields.get("prompt").map_or(1, openai::count_prompts);
                self.fields.need("prompt", openai::prompts)
            }
        };
        if *prompts > 1 {
            self.object(Fault::new("expected one prompt, not a batch").at("prompt"));
        }
        if self.kind == Kind::Completion
            && matches!(&input, Ok(Input::Text(text)) if text.is_empty())
        {
            self.object(Fault::new("must not be empty").at("prompt"));
        }
        input.unwrap_or_else(|fault| {
            self.object(fault);
            let sources =
                Record::default().with_fields(self.fields, &["tools", "messages", "prompt"]);
            Input::Text(utf8(&json::compact(&sources.into())).into())
        })
    }

    fn check_chat(&mut self, chat: &Chat) {
        if let Some((position, part)) = chat.first_opaque_part() {
            let kind = Record::of(part).and_then(|part| part.get("type")?.as_str());
            let fault = Fault::new(format_args!(
                "this model takes only text, not a part of type `{}`",
                kind.unwrap_or("null")
            ));
            self.object(match self.kind {
                Kind::Chat | Kind::Tokenize => {
                    fault.at(format_args!("messages[{position}].content"))
                }
                Kind::Responses => fault.at("input"),
                _ => fault.at("messages"),
            });
        }
        if self.fields.get("chat_template").is_some() {
            self.object(Fault::new("only the model's own can be used").at("chat_template"));
        }
        if chat.continue_final_message && chat.add_generation_prompt {
            self.object(
                Fault::new("needs `add_generation_prompt` to be false")
                    .at("continue_final_message"),
            );
        }
    }

    fn max_tokens(&mut self) -> Read<Option<u32>> {
        let name = match self.kind {
            Kind::Responses => "max_output_tokens",
            Kind::Messages => {
                return self
                    .fields
                    .need("max_tokens", integer)
                    .map(|count| Some(self.within_limit("max_tokens", count)));
            }
            _ if self.fields.get("max_completion_tokens").is_some() => "max_completion_tokens",
            _ => "max_tokens",
        };
        // Engines also take a number that is written as a string.
        let count = self.fields.read(name, integer).map_err(|fault| self.object(fault));
        Ok(count.ok().flatten().map(|count| self.within_limit(name, count)))
    }

    fn within_limit(&mut self, name: &str, count: i64) -> u32 {
        let allowed = count.clamp(1, MAX_OUTPUT_TOKENS.into());
        if allowed != count {
            self.object(Fault::new(format_args!("must be from 1 to {MAX_OUTPUT_TOKENS}")).at(name));
        }
        allowed as u32
    }

    fn stop(&mut self) -> Read<Vec<String>> {
        let name = match self.kind {
            Kind::Messages | Kind::CountTokens => "stop_sequences",
            _ => "stop",
        };
        let stop = self.fields.read(name, |stop| match (stop.as_str(), read::items(stop)) {
            (Some(text), _) => Ok(vec![text]),
            (None, Ok(_)) => read::each(stop, string),
            _ => Err(read::expected("a string or a list of strings", stop)),
        });
        let stop = stop?.unwrap_or_default();
        let fits = |text: &&str| (1..=MAX_STOP_BYTES).contains(&text.len());
        if stop.len() > MAX_STOP_STRINGS || !stop.iter().all(fits) {
            let limit =
                format!("at most {MAX_STOP_STRINGS} strings of 1 to {MAX_STOP_BYTES} bytes");
            self.object(Fault::new(format_args!("must be {limit}")).at(name));
        }
        Ok(stop.into_iter().filter(|text| !text.is_empty()).map(str::to_owned).collect())
    }
}

fn name(value: &Value) -> Read<String> {
    let too_long = || Fault::new(format_args!("must be at most {MAX_NAME_BYTES} bytes"));
    Some(string(value)?)
        .filter(|name| name.len() <= MAX_NAME_BYTES)
        .map(str::to_owned)
        .ok_or_else(too_long)
}

impl Content {
    pub fn max_rendered_bytes(&self) -> usize {
        cost::rendered_bytes(self.body_bytes, self.structure_bytes)
    }
}
