//! A model's chat template, in the environment that Hugging Face gives it.

use std::borrow::Cow;

use anyhow::Context;
use minijinja::syntax::SyntaxConfig;
use minijinja::value::Serde;
use minijinja::{Environment, Error, ErrorKind, Value};
use regex_lite::Regex;

use crate::BadRequest;
use crate::chat::{Chat, ContentFormat};
use crate::{python, sums};

const NAME: &str = "chat";

pub(crate) struct Template {
    environment: Environment<'static>,
    format: ContentFormat,
    knows_developer_role: bool,
}

impl Template {
    /// `special_tokens` are variables such as `bos_token`.
    pub fn new(source: &str, special_tokens: &[(String, String)]) -> anyhow::Result<Self> {
        let mut environment = Environment::new();
        environment.set_debug(false);
        let syntax = SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build()?;
        environment.set_syntax(syntax.clone());
        environment
            .set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
        environment.add_filter("tojson", python::tojson);
        environment.add_filter("string", python::str);
        environment.add_filter(sums::TERM, sums::term);
        environment.set_formatter(|out, _, value| match value.as_str() {
            Some(text) => Ok(out.write_str(text)?),
            None => Ok(write!(out, "{}", python::str(value)?)?),
        });
        // Unlike Python, minijinja can iterate over none, which templates ask of absent tools.
        environment
            .add_test("iterable", |value: &Value| !value.is_none() && value.try_iter().is_ok());
        environment.add_function("raise_exception", raise_exception);
        environment.add_function("strftime_now", strftime_now);
        for (name, token) in special_tokens {
            environment.add_global(name.clone(), token);
        }
        // These tags mark the assistant's text for training, and print what they enclose.
        let source =
            Regex::new(r"(\{%[-+]?\s*(?:end)?)generation\b")?.replace_all(source, "${1}with");
        let format = content_format(&source)?;
        let knows_developer_role = Regex::new(r#"["']developer["']"#)?.is_match(&source);
        environment
            .add_template_owned(NAME, source.to_string())
            .context("the chat template is not valid")?;
        // Where text is escaped, `+` does more than join.
        if !source.contains("autoescape") {
            environment.add_template_owned(NAME, sums::split(&source, syntax)?)?;
        }
        Ok(Self { environment, format, knows_developer_role })
    }

    /// The text is UTF-8. It is copied only once if it fits in `expected_bytes`.
    pub fn render(&self, chat: &Chat, expected_bytes: usize) -> Result<Vec<u8>, BadRequest> {
        let mut variables = vec![
            ("add_generation_prompt", chat.add_generation_prompt.into()),
            ("documents", chat.documents.clone().into()),
        ];
        let tools = chat
            .tools
            .as_ref()
            .map(|tools| Value::from_iter(tools.iter().map(|tool| tool.to_value())));
        variables.push(("tools", Value::from(tools)));
        variables
            .extend(chat.reasoning_effort.iter().map(|effort| ("reasoning_effort", effort.into())));
        variables.extend(chat.variables.iter().map(|(name, value)| (&**name, Serde(value).into())));
        let messages = match self.knows_developer_role {
            true => Cow::Borrowed(&chat.messages[..]),
            false => chat.without_developer_role(),
        };
        let messages = messages.iter().map(|message| message.to_value(self.format));
        variables.push(("messages", messages.collect()));

        let mut text = Vec::with_capacity(expected_bytes);
        (self.environment.get_template(NAME))
            .and_then(|template| {
                template.render_captured_to(Value::from_pairs(variables), &mut text)
            })
            .map_err(|error| {
                BadRequest::field(
                    "messages",
                    format_args!("the model's chat template refused them: {error}"),
                )
            })?;
        if chat.continue_final_message {
            text.truncate(end_of_final_message(chat, &text).ok_or_else(|| {
                BadRequest::field("continue_final_message", "the template drops the final message")
            })?);
        }
        Ok(text)
    }
}

/// Like vLLM, gives parts to a template that loops over a message's content, and text to others.
fn content_format(source: &str) -> anyhow::Result<ContentFormat> {
    let content = r#"(content\b|\w+\.content\b|\w+\[["']content["']\])"#;
    let loops = Regex::new(&format!(r"\{{%[-+]?\s*for\s+\w+\s+in\s+{content}"))?;
    Ok(if loops.is_match(source) { ContentFormat::Parts } else { ContentFormat::Text })
}

fn end_of_final_message(chat: &Chat, text: &[u8]) -> Option<usize> {
    let text = crate::text::utf8(text);
    let message = chat.messages.last()?.content.0.last()?.trim_start();
    let start = text.rfind(message.trim_end())?;
    // The template may have trimmed it.
    let kept = if text[start..].starts_with(message) { message } else { message.trim_end() };
    Some(start + kept.len())
}

fn raise_exception(message: String) -> Result<Value, Error> {
    Err(Error::new(ErrorKind::InvalidOperation, message))
}

fn strftime_now(format: &str) -> Result<String, Error> {
    jiff::fmt::strtime::format(format, &jiff::Zoned::now())
        .map_err(|error| Error::new(ErrorKind::InvalidOperation, error.to_string()))
}
