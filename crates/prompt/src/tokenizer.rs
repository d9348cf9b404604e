//! A model's vocabulary and chat templates.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, anyhow, ensure};
use quillpath_core::MAX_PROMPT_TOKENS;
use quillpath_core::ledger::TokenizerId;
use quillpath_core::model::ModelSpec;
use serde_json::Value;
use tokenizers::{EncodeOptions, Override};

use crate::body::Input;
use crate::cost::Effort;
use crate::cuts::Cuts;
use crate::estimate::fewest_tokens;
use crate::identity::identify;
use crate::rendering::{Reader, Rendering};
use crate::template::Template;
use crate::text::utf8;
use crate::{BadRequest, Body, Day, Kind, unpooled};

const VOCABULARY: &str = include_str!("../vocabulary/tokenizer.json");
/// Engines can serve a model with one of these in place of `tokenizer.json`.
const OTHER_VOCABULARIES: [&str; 6] = [
    "tiktoken.model",
    "tokenizer.model",
    "tekken.json",
    "vocab.json",
    "tokenizer_config.json",
    "config.json",
];

/// A text of this length is tokenised at once, although it may have too many tokens.
pub(crate) const UNCHECKED_BYTES: usize = 6 * MAX_PROMPT_TOKENS;
const MAX_COUNTED_BYTES: usize = 64 << 10;
/// The working memory for a longer text is not kept.
const MAX_POOLED_BYTES: usize = 64 << 10;

pub struct Tokenizer {
    pub id: TokenizerId,
    vocabulary: tokenizers::Tokenizer,
    pub(crate) origin: Origin,
    /// By name. Most models have only `default`, and some `tool_use` too. One that is not valid
    /// here keeps its error, as an engine may still be able to run it.
    pub(crate) templates: BTreeMap<String, Result<Template, String>>,
    pub(crate) cuts: Option<Cuts>,
}

/// Where a vocabulary comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// No folder was given.
    Embedded,
    Model,
    /// The model's is in a format that cannot be read, and the embedded one stands in for it.
    Substitute,
}

/// A whole prompt.
pub struct Tokens {
    pub ids: Vec<u32>,
    /// As in [`Prompt::is_rendered`](crate::Prompt::is_rendered).
    pub is_rendered: bool,
    /// False for an engine's model whose folder was not given. Its own ids are then most likely others.
    pub knows_vocabulary: bool,
    /// Whether it has a part, such as an image, whose length cannot even be estimated.
    pub has_media: bool,
}

impl Tokenizer {
    /// Reads a Hugging Face model folder, or else takes the small embedded vocabulary.
    pub fn load(dir: Option<&Path>) -> anyhow::Result<Self> {
        let Some(dir) = dir else {
            let template = include_str!("../vocabulary/chat_template.jinja");
            return Self::new(Origin::Embedded, VOCABULARY, &Value::Null, Some(template));
        };
        Self::read(dir).with_context(|| format!("cannot load a tokenizer from {}", dir.display()))
    }

    /// Whether no folder was given.
    pub fn is_embedded(&self) -> bool {
        self.origin == Origin::Embedded
    }

    fn read(dir: &Path) -> anyhow::Result<Self> {
        let read = |name: &'static str| match fs::read_to_string(dir.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => Ok::<_, anyhow::Error>(Some(
                text.context(name)?.trim_start_matches('\u{feff}').to_owned(),
            )),
        };
        let config =
            serde_json::from_str(read("tokenizer_config.json")?.as_deref().unwrap_or("{}"))
                .context("tokenizer_config.json is not valid")?;
        let template = read("chat_template.jinja")?;
        if let Some(vocabulary) = read("tokenizer.json")? {
            return Self::new(Origin::Model, &vocabulary, &config, template.as_deref());
        }
        let is_a_model = OTHER_VOCABULARIES.iter().any(|name| dir.join(name).exists());
        ensure!(is_a_model, "there is no tokenizer.json");
        let dir = dir.display();
        tracing::warn!(
            "{dir} has no tokenizer.json: only engines can serve its model, and token counts are estimates"
        );
        Self::new(Origin::Substitute, VOCABULARY, &config, template.as_deref())
    }

    fn new(
        origin: Origin,
        vocabulary_json: &str,
        config: &Value,
        template: Option<&str>,
    ) -> anyhow::Result<Self> {
        let vocabulary = tokenizers::from_str(vocabulary_json)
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
        let id = identify(vocabulary_json, &sources, &special_tokens)?;
        let compile = |source| {
            let template =
                Template::new(source, &special_tokens).map_err(|error| format!("{error:#}"));
            template.inspect_err(|error| tracing::warn!("only engines can serve chats: {error}"))
        };
        let templates =
            sources.into_iter().map(|(name, source)| (name.to_owned(), compile(source))).collect();
        Ok(Self { id, cuts: Cuts::of(&vocabulary), vocabulary, origin, templates })
    }

    /// The tokens of a request's prompt on a stand-in, with no memo and no cuts. There may be none,
    /// but not more than the limit.
    pub fn encode(&self, body: &Body) -> Result<Vec<u32>, BadRequest> {
        Ok(self.encode_on(body, Reader::StandIn, Day::today())?.ids)
    }

    /// The same on `model`, which takes any prompt if an engine serves it.
    pub fn encode_for(&self, body: &Body, model: &ModelSpec) -> Result<Tokens, BadRequest> {
        self.encode_on(body, Reader::of(model), Day::today())
    }

    pub(crate) fn encode_on(
        &self,
        body: &Body,
        reader: Reader,
        day: Day,
    ) -> Result<Tokens, BadRequest> {
        let (rendering, mut tokens) = self.render_whole(body, reader, day)?;
        match rendering {
            Rendering::Text(text) => {
                let text = text.whole();
                self.check_size(&text, reader)?;
                tokens.ids = self.tokens(utf8(&text), body.content.add_special_tokens)?
            }
            Rendering::Ids(given) => tokens.ids = given,
            Rendering::UnreadIds(unread) => {
                unread.read(0..unread.bytes().len(), &mut tokens.ids)?
            }
        }
        reader.check_length(tokens.ids.len())?;
        Ok(tokens)
    }

    /// A body's prompt, and all that is known of its tokens but their ids.
    pub(crate) fn render_whole(
        &self,
        body: &Body,
        reader: Reader,
        day: Day,
    ) -> Result<(Rendering, Tokens), BadRequest> {
        let rendered =
            self.render(&body.content, reader, body.dialect, (Effort::Full, day), None)?;
        let (rendering, is_rendered) = rendered.expect("full effort is always enough");
        let knows_vocabulary =
            reader == Reader::StandIn || self.origin == Origin::Model || !body.needs_tokenizer();
        let has_media =
            matches!(&body.content.input, Input::Chat(chat) if chat.first_opaque_part().is_some());
        Ok((rendering, Tokens { ids: Vec::new(), is_rendered, knows_vocabulary, has_media }))
    }

    /// The tokens of a completion request whose `prompt` is `text`.
    pub fn encode_text(&self, text: &str) -> Result<Vec<u32>, BadRequest> {
        self.check_size(text.as_bytes(), Reader::StandIn)?;
        self.tokens(text, true)
    }

    /// The tokens of a chat request with these `messages` and no other field.
    pub fn encode_chat(&self, messages: &Value) -> Result<Vec<u32>, BadRequest> {
        self.encode(&Body::parse(Kind::Chat, format!(r#"{{"messages":{messages}}}"#).into())?)
    }

    /// Whether its vocabulary is that of the model's own folder.
    pub fn is_models_own(&self) -> bool {
        self.origin == Origin::Model
    }

    /// The tokens that its model has needed to write `text`. For the end of a text that would hold
    /// up an I/O thread, it is the fewest that any would need.
    pub fn count_answer(&self, text: &str) -> u32 {
        let (start, rest) = text.split_at(text.floor_char_boundary(MAX_COUNTED_BYTES));
        let counted =
            self.tokens(start, false).map_or_else(|_| fewest_tokens(start), |it| it.len());
        (counted + fewest_tokens(rest)) as u32
    }

    /// What `add_special_tokens` puts before a text, and after it.
    pub(crate) fn frame(&self) -> [Vec<u32>; 2] {
        let frame = self.vocabulary.get_post_processor().single();
        [&frame.prefix, &frame.suffix]
            .map(|side| side.iter().map(|(token, _)| token.id()).collect())
    }

    /// Tokens take several times the memory of their text, so this counts in slices and stops early.
    /// A slice's end adds a few tokens at most, and the margin allows for over a hundred at each.
    pub(crate) fn check_size(&self, text: &[u8], reader: Reader) -> Result<(), BadRequest> {
        if reader != Reader::StandIn || text.len() <= UNCHECKED_BYTES {
            return Ok(());
        }
        let mut count = 0;
        for mut part in self.without_swallowed_space(utf8(text)) {
            while !part.is_empty() {
                let slice;
                (slice, part) = part.split_at(part.floor_char_boundary(64 * 1024));
                count += self.tokens(slice, false)?.len();
                if count > MAX_PROMPT_TOKENS + MAX_PROMPT_TOKENS / 8 {
                    return Err(BadRequest::too_long());
                }
            }
        }
        Ok(())
    }

    /// The parts of `text` between the long runs of white space that an added token swallows. A slice
    /// that has the run without its token would count it.
    fn without_swallowed_space<'a>(&self, text: &'a str) -> Vec<&'a str> {
        const LONG_BYTES: usize = 64;
        let added = self.vocabulary.get_added_vocabulary().get_added_tokens_decoder();
        let greedy = Vec::from_iter(added.into_iter().filter(|(_, it)| it.lstrip || it.rstrip));
        let (mut parts, mut kept_from, mut rest) = (Vec::new(), 0, text);
        while let Some(start) = rest.find(char::is_whitespace).filter(|_| !greedy.is_empty()) {
            let before = &text[..text.len() - rest.len() + start];
            rest = rest[start..].trim_start();
            let end = text.len() - rest.len();
            if end - before.len() >= LONG_BYTES
                && greedy.iter().any(|(_, token)| {
                    token.rstrip && before.ends_with(&*token.content)
                        || token.lstrip && rest.starts_with(&*token.content)
                })
            {
                parts.push(&before[std::mem::replace(&mut kept_from, end)..]);
            }
        }
        parts.push(&text[kept_from..]);
        parts
    }

    pub(crate) fn tokens(
        &self,
        text: &str,
        add_special_tokens: bool,
    ) -> Result<Vec<u32>, BadRequest> {
        let mut options = EncodeOptions::default().with_add_special_tokens(add_special_tokens);
        (options.padding, options.truncation) = (Override::Off, Override::Off);
        let mut tokens = Vec::with_capacity(text.len() / 3);
        let is_pooled = text.len() <= MAX_POOLED_BYTES;
        let encoding = match is_pooled {
            true => self.vocabulary.encode_into(text, &options, &mut tokens),
            false => unpooled::encode_into(&self.vocabulary, text, &mut tokens),
        };
        encoding.map_err(|error| {
            BadRequest::new(format_args!("cannot tokenise the prompt: {error}"))
        })?;
        let mut ids = Vec::from_iter(tokens.into_iter().map(u32::from));
        if add_special_tokens && !is_pooled {
            let [before, after] = self.frame();
            ids = [before, ids, after].concat();
        }
        Ok(ids)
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
