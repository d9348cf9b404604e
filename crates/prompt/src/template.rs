//! A model's chat template, in the environment that Hugging Face gives it.

use anyhow::Context;
use minijinja::machinery::parse;
use minijinja::syntax::SyntaxConfig;
use minijinja::{Environment, Error, ErrorKind, Value};
use minijinja_contrib::pycompat;
use regex_lite::Regex;

use crate::chat::{Chat, Message};
use crate::cost::Effort;
use crate::date::{self, Day};
use crate::fit::Abilities;
use crate::history::{Locality, Sight};
use crate::json::{Record, list, read};
use crate::needs::Needs;
use crate::prefill::Prefill;
use crate::printing::{Printed, print};
use crate::rope::Rope;
use crate::text::{Text, utf8};
use crate::{BadRequest, Dialect, lists, python, sums};

const NAME: &str = "chat";

pub(crate) struct Template {
    /// They differ only in their fuel.
    light: Environment<'static>,
    full: Environment<'static>,
    needs: Needs,
    pub abilities: Abilities,
    pub is_dated: bool,
    pub locality: Option<Locality>,
}

#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    pub effort: Effort,
    pub day: Day,
    /// What it will print besides the request's long strings.
    pub expected_bytes: usize,
    pub max_bytes: usize,
}

impl Template {
    /// `special_tokens` are variables such as `bos_token`.
    pub fn new(source: &str, special_tokens: &[(String, String)]) -> anyhow::Result<Self> {
        let mut environment = Environment::new();
        environment.set_debug(false);
        let syntax = SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build()?;
        environment.set_syntax(syntax.clone());
        environment.set_unknown_method_callback(|state, value, method, arguments| match method {
            lists::COPY_METHOD => lists::copy(value),
            _ => pycompat::unknown_method_callback(state, value, method, arguments),
        });
        environment.add_filter("tojson", python::tojson);
        environment.add_filter(sums::FILTER, sums::terms);
        environment.add_filter("string", python::string);
        environment.set_formatter(|out, _, value| match value.as_str() {
            Some(_) => Ok(print(out, value)?),
            None if let Some(sums::Terms(terms)) = value.downcast_object_ref() => {
                Ok(terms.iter().try_for_each(|it| print(out, it))?)
            }
            None => Ok(write!(out, "{}", python::str(value)?)?),
        });
        // Unlike Python, minijinja can iterate over none, which templates ask of absent tools.
        environment
            .add_test("iterable", |value: &Value| !value.is_none() && value.try_iter().is_ok());
        environment.add_function("raise_exception", raise_exception);
        environment.add_function(date::FUNCTION, date::strftime_now);
        for (name, token) in special_tokens {
            environment.add_global(name.clone(), token);
        }
        // These tags mark the assistant's text for training, and print what they enclose.
        let source =
            Regex::new(r"(\{%[-+]?\s*(?:end)?)generation\b")?.replace_all(source, "${1}with");
        // Jinja reads every kind of line break in a template as a line feed.
        let source = source.replace("\r\n", "\n");
        let needs = Needs::of(&source);
        let locality = parse(&source, NAME, syntax.clone()).ok().and_then(|it| Locality::of(&it));
        lists::made_eager(&source, syntax.clone())
            .and_then(|eager| sums::split(&eager, syntax))
            .and_then(|eager| Ok(environment.add_template_owned(NAME, eager)?))
            .context("the chat template is not valid")?;
        let [light, full] = [Effort::Light, Effort::Full].map(|effort| {
            let mut environment = environment.clone();
            environment.set_fuel(Some(effort.fuel()));
            environment
        });
        let is_dated = source.contains(date::FUNCTION);
        let mut template =
            Self { light, full, needs, abilities: Abilities::default(), is_dated, locality };
        let (effort, day) = (Effort::Full, Day::default());
        let bounds = Bounds { effort, day, expected_bytes: 0, max_bytes: usize::MAX };
        template.abilities = Abilities::probe(&source, |chat| {
            let text =
                template.render(chat, Dialect::Vllm, bounds, &mut Sight::default()).ok()??;
            String::from_utf8(text.whole().into()).ok()
        });
        let question = Chat::new(vec![Message::new("user", Text::from("<probed>"))]);
        let text = template
            .render(&question, Dialect::Sglang, bounds, &mut Sight::default())
            .ok()
            .flatten();
        template.abilities.needs_lists =
            text.is_none_or(|it| !utf8(&it.whole()).contains("<probed>"));
        Ok(template)
    }

    /// The text is UTF-8. It is none if light effort was not enough.
    pub fn render(
        &self,
        chat: &Chat,
        dialect: Dialect,
        bounds: Bounds,
        sight: &mut Sight,
    ) -> Result<Option<Rope>, BadRequest> {
        sight.variables = dialect.variables(chat, &self.needs);
        let mut variables = (sight.variables.clone())
            .with(python::MAX_BYTES, bounds.max_bytes)
            .with(date::VARIABLE, bounds.day.0);
        // SGLang adds the last message's text to the rendering of the others.
        let is_cut =
            chat.continue_final_message && matches!(dialect, Dialect::Vllm | Dialect::LlamaCpp);
        let prefill = is_cut.then(|| Prefill::tag(&mut variables)).transpose()?;
        let outcome = match dialect {
            Dialect::Vllm | Dialect::LlamaCpp => self.run(variables, bounds, sight),
            // SGLang tries again with tools as bare functions, which some templates expect.
            Dialect::Sglang | Dialect::OldSglang => {
                self.run(variables.clone(), bounds, sight).or_else(|error| {
                    let tools = variables.get("tools").and_then(|tools| read::items(tools).ok());
                    let tools =
                        tools.filter(|_| error.kind() != ErrorKind::OutOfFuel).ok_or(error)?;
                    let bare = list(tools.iter().flat_map(|tool| tool.get_attr("function")));
                    self.run(variables.clone().with("tools", bare), bounds, sight)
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
        match (prefill, chat.messages.last()) {
            (Some(prefill), _) => {
                let end = prefill.end_in(utf8(&text.whole()))?;
                text = text.truncated(end);
            }
            (None, Some(last)) if chat.continue_final_message => {
                text.push(bytes::Bytes::from_owner(last.texts().last().unwrap_or_default()))
            }
            _ => {}
        }
        Ok(Some(text))
    }

    /// Refuses a chat of which it would leave a part out. It is none if light effort was not enough.
    pub fn check_whole(
        &self,
        chat: &Chat,
        dialect: Dialect,
        bounds: Bounds,
        sight: &mut Sight,
    ) -> Result<Option<()>, BadRequest> {
        let check = &self.abilities.check;
        let bounds = Bounds { expected_bytes: 0, ..bounds };
        let given = std::mem::take(&mut sight.variables);
        let (marked, marks) = check.marked(chat);
        let marked = self.render(&marked, dialect, bounds, sight)?;
        sight.variables = given;
        marked.map(|marked| check.verify(chat, marks, &marked.whole())).transpose()
    }

    fn run(&self, variables: Record, bounds: Bounds, sight: &mut Sight) -> Result<Rope, Error> {
        let environment = match bounds.effort {
            Effort::Light => &self.light,
            Effort::Full => &self.full,
        };
        let mut text = Printed::new(bounds.expected_bytes, bounds.max_bytes);
        let messages = variables.get("messages").and_then(Value::len).unwrap_or(0);
        let ended = environment
            .get_template(NAME)?
            .render_captured_to(Value::from(variables), &mut text)?;
        if let Some((leavings, locality)) = sight.leavings.as_mut().zip(self.locality.as_ref()) {
            *leavings += &locality.leavings(ended.state(), messages);
        }
        Ok(text.finish())
    }
}

fn root_cause(error: &Error) -> ErrorKind {
    let inner = std::error::Error::source(error).and_then(|source| source.downcast_ref());
    inner.map_or(error.kind(), root_cause)
}

fn raise_exception(message: String) -> Result<Value, Error> {
    Err(Error::new(ErrorKind::InvalidOperation, message))
}
