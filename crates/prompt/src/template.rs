//! A model's chat template, in the environment that Hugging Face gives it.

use std::io;

use anyhow::Context;
use minijinja::syntax::SyntaxConfig;
use minijinja::{Environment, Error, ErrorKind, Value};
use regex_lite::Regex;

use crate::chat::Chat;
use crate::cost::Effort;
use crate::fit::Abilities;
use crate::json::{Record, list, read};
use crate::needs::Needs;
use crate::text::utf8;
use crate::{BadRequest, Dialect, python};

const NAME: &str = "chat";

pub(crate) struct Template {
    /// They differ only in their fuel.
    light: Environment<'static>,
    full: Environment<'static>,
    needs: Needs,
    pub abilities: Abilities,
}

#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    pub effort: Effort,
    /// The text is copied only once if it fits in this.
    pub expected_bytes: usize,
    pub max_bytes: usize,
}

impl Template {
    /// `special_tokens` are variables such as `bos_token`.
    pub fn new(source: &str, special_tokens: &[(String, String)]) -> anyhow::Result<Self> {
        let mut environment = Environment::new();
        environment.set_debug(false);
        environment
            .set_syntax(SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build()?);
        environment
            .set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
        environment.add_filter("tojson", python::tojson);
        environment.add_filter("string", python::string);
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
        // Jinja reads every kind of line break in a template as a line feed.
        let source = source.replace("\r\n", "\n");
        let needs = Needs::of(&source);
        environment
            .add_template_owned(NAME, source.clone())
            .context("the chat template is not valid")?;
        let [light, full] = [Effort::Light, Effort::Full].map(|effort| {
            let mut environment = environment.clone();
            environment.set_fuel(Some(effort.fuel()));
            environment
        });
        let mut template = Self { light, full, needs, abilities: Abilities::default() };
        let bounds = Bounds { effort: Effort::Full, expected_bytes: 0, max_bytes: usize::MAX };
        template.abilities = Abilities::probe(&source, |chat| {
            String::from_utf8(template.render(chat, Dialect::Vllm, bounds).ok()??).ok()
        });
        Ok(template)
    }

    /// The text is UTF-8. It is none if light effort was not enough.
    pub fn render(
        &self,
        chat: &Chat,
        dialect: Dialect,
        bounds: Bounds,
    ) -> Result<Option<Vec<u8>>, BadRequest> {
        let variables =
            dialect.variables(chat, &self.needs).with(python::MAX_BYTES, bounds.max_bytes);
        let outcome = match dialect {
            Dialect::Vllm | Dialect::LlamaCpp => self.run(variables, bounds),
            // SGLang tries again with tools as bare functions, which some templates expect.
            Dialect::Sglang | Dialect::OldSglang => {
                self.run(variables.clone(), bounds).or_else(|error| {
                    let tools = variables.get("tools").and_then(|tools| read::items(tools).ok());
                    let tools =
                        tools.filter(|_| error.kind() != ErrorKind::OutOfFuel).ok_or(error)?;
                    let bare = list(tools.iter().flat_map(|tool| tool.get_attr("function")));
                    self.run(variables.clone().with("tools", bare), bounds)
                })
            }
        };
        let refuse = |problem: &str| Err(BadRequest::field("messages", problem));
        let mut text = match outcome {
            Ok(text) => text,
            Err(error) => {
                return match root_cause(&error) {
                    ErrorKind::OutOfFuel if bounds.effort == Effort::Light => Ok(None),
                    ErrorKind::OutOfFuel => refuse(&format!(
                        "there are too many: the chat template ran past the limit of {} steps",
                        bounds.effort.fuel()
                    )),
                    ErrorKind::WriteFailure => refuse(&format!(
                        "the chat template made them longer than this body's limit of {} bytes",
                        bounds.max_bytes
                    )),
                    _ => refuse(&format!("the model's chat template refused them: {error}")),
                };
            }
        };
        if let Some(last) = chat.messages.last().filter(|_| chat.continue_final_message) {
            let last = last.texts().last().unwrap_or_default();
            match dialect {
                Dialect::Vllm | Dialect::LlamaCpp => {
                    text.truncate(end_of(&last, utf8(&text)).ok_or_else(|| {
                        BadRequest::field(
                            "continue_final_message",
                            "the template drops the final message",
                        )
                    })?)
                }
                Dialect::Sglang | Dialect::OldSglang => text.extend_from_slice(last.as_bytes()),
            }
        }
        Ok(Some(text))
    }

    /// Refuses a chat of which `rendered` lacks a part. It is none if light effort was not enough.
    pub fn check_whole(
        &self,
        chat: &Chat,
        rendered: &[u8],
        dialect: Dialect,
        bounds: Bounds,
    ) -> Result<Option<()>, BadRequest> {
        let check = &self.abilities.check;
        if check.is_verbatim(chat, rendered) {
            return Ok(Some(()));
        }
        let bounds = Bounds { expected_bytes: 0, ..bounds };
        let marked = self.render(&check.marked(chat), dialect, bounds)?;
        marked.map(|marked| check.verify(chat, &marked)).transpose()
    }

    fn run(&self, variables: Record, bounds: Bounds) -> Result<Vec<u8>, Error> {
        let environment = match bounds.effort {
            Effort::Light => &self.light,
            Effort::Full => &self.full,
        };
        let mut text = Output {
            bytes: Vec::with_capacity(bounds.expected_bytes),
            max_bytes: bounds.max_bytes,
        };
        environment.get_template(NAME)?.render_captured_to(Value::from(variables), &mut text)?;
        Ok(text.bytes)
    }
}

struct Output {
    bytes: Vec<u8>,
    max_bytes: usize,
}

impl io::Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.bytes.len() + bytes.len() > self.max_bytes {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn root_cause(error: &Error) -> ErrorKind {
    let inner = std::error::Error::source(error).and_then(|source| source.downcast_ref());
    inner.map_or(error.kind(), root_cause)
}

/// Where the last copy of `message` ends in `text`.
fn end_of(message: &str, text: &str) -> Option<usize> {
    let message = message.trim_start();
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
