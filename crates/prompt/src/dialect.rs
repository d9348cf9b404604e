//! The shape in which each engine hands a chat to the model's template.
//!
//! A router's tokens should equal an engine's, so that the engine's events name the router's keys.

use std::borrow::Cow;
use std::iter::once;

use minijinja::Value;
use smallvec::SmallVec;

use crate::body::Input;
use crate::chat::{Call, Chat, Message, Part, Tool};
use crate::formats::json_schema_format;
use crate::json::{Record, list, typed};
use crate::needs::Needs;
use crate::text::Text;
use crate::{BadRequest, Body};

/// Whose way of preparing a chat to follow. Stand-ins and other engines take vLLM's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Dialect {
    #[default]
    Vllm,
    Sglang,
    /// SGLang 0.5.
    OldSglang,
    LlamaCpp,
}

impl Body {
    /// Whether an engine is sent another body, which depends on the dialect.
    pub fn is_converted(&self) -> bool {
        self.content.settings.is_some()
    }

    /// Whether the router must find a converted request's stop strings itself, in a stream that it
    /// asks the engine for. llama.cpp does not say whether it has met one, or which.
    pub fn leaves_stops_to_router(&self) -> bool {
        self.dialect == Dialect::LlamaCpp && self.is_converted() && !self.stop.is_empty()
    }

    /// The tools whose call was cut if a stream gives it no arguments. SGLang sends `{}` for a call
    /// that has none, but may send nothing after the name until the first argument is closed.
    pub fn tools_with_late_arguments(&self) -> Vec<String> {
        let Input::Chat(chat) = &self.content.input else { return Vec::new() };
        let applies = self.dialect == Dialect::Sglang && self.stream && self.is_converted();
        let name = |tool: &Tool| {
            let function = Record::of(&tool.function)?;
            let schema = Record::of(function.get("parameters")?)?.fields();
            // A tool that takes no arguments cannot be cut within one.
            let allows_any = |(keyword, value): &(Text, Value)| match &**keyword {
                "type" | "title" | "description" | "$schema" => false,
                _ => value.is_true(),
            };
            schema.iter().any(allows_any).then_some(())?;
            Some(function.get("name")?.as_str()?.to_owned())
        };
        chat.tools.iter().filter(|_| applies).flatten().filter_map(name).collect()
    }

    /// A converted request's settings, as the engine is sent them.
    pub(crate) fn engine_settings<'a>(&self, settings: &'a Record) -> Cow<'a, Record> {
        let settings = self.dialect.settings(settings);
        if self.dialect == Dialect::Sglang && !self.stop.is_empty() && self.may_think() {
            // As its own Messages endpoint does.
            return Cow::Owned(settings.into_owned().with("ignore_stop_in_reasoning", true));
        } else if self.dialect != Dialect::LlamaCpp {
            return settings;
        }
        // The router looks for all but the empty ones, at which llama.cpp would stop at once.
        let settings = settings.without(&["stop"]);
        if !self.leaves_stops_to_router() {
            return Cow::Owned(settings);
        }
        let options = Record::default().with("include_usage", true);
        // The stream may be left before its usage, which these timings also give.
        let streamed = settings.with("timings_per_token", true).with("stream", true);
        Cow::Owned(streamed.with("stream_options", options))
    }

    fn may_think(&self) -> bool {
        let Input::Chat(chat) = &self.content.input else { return false };
        chat.variables.get("enable_thinking").is_none_or(Value::is_true)
    }

    /// Refuses what the dialect has no words for, as encoding it for an engine would.
    pub fn check_dialect(&self) -> Result<(), BadRequest> {
        self.content.settings.iter().try_for_each(|it| self.dialect.check_settings(it))?;
        let Input::Chat(chat) = &self.content.input else { return Ok(()) };
        self.dialect.check_chat(chat)
    }
}

impl Dialect {
    /// Refuses a converted request's setting that only vLLM has, as the others ignore it silently.
    pub(crate) fn check_settings(self, settings: &Record) -> Result<(), BadRequest> {
        const BUDGET: &str = "thinking_token_budget";
        const SKIP: &str = "skip_special_tokens";
        let all = [BUDGET, "structured_outputs", "include_stop_str_in_output"];
        let more: &[_] = match self {
            Self::Vllm => return Ok(()),
            Self::Sglang | Self::OldSglang => &[],
            Self::LlamaCpp => &["min_tokens", "repetition_penalty", "stop_token_ids", SKIP],
        };
        // Zero equals false. As a least number of tokens it asks for nothing, but not as a budget.
        let asks = |name: &str| {
            let usual = Value::from(name == SKIP);
            settings.get(name).is_some_and(|it| name == BUDGET || *it != usual)
        };
        match all.iter().chain(more).find(|name| asks(name)) {
            None => Ok(()),
            Some(&BUDGET) => Err(BadRequest::field(
                "thinking.budget_tokens",
                format_args!(
                    "this model's engine cannot limit thinking, by this or by `{BUDGET}`; \
                     ask for `adaptive` thinking, which only `max_tokens` limits"
                ),
            )),
            Some(name) => Err(BadRequest::field(name, "this model's engine does not support it")),
        }
    }

    /// A converted request's settings, as the engine honours them. llama.cpp enforces JSON only
    /// with a schema.
    fn settings(self, settings: &Record) -> Cow<'_, Record> {
        let format = settings.get("response_format").and_then(|it| Record::of(it)?.get("type"));
        if self != Self::LlamaCpp || format.and_then(Value::as_str) != Some("json_object") {
            return Cow::Borrowed(settings);
        }
        let any = Record::default().with("name", "json_object").with("schema", typed("object"));
        Cow::Owned(settings.clone().with("response_format", json_schema_format(any)))
    }

    /// Refuses a converted chat that the engine would take for another.
    pub(crate) fn check_chat(self, chat: &Chat) -> Result<(), BadRequest> {
        let is_answered = !chat.continue_final_message && ends_with_answer(chat);
        match self == Self::LlamaCpp && chat.is_converted && is_answered {
            true => Err(BadRequest::new(
                "this model's engine would continue the last message, although it is a finished \
                 answer: end with a message from the user or a tool",
            )),
            false => Ok(()),
        }
    }

    /// A converted chat, as the engine honours it.
    pub(crate) fn adapt(self, mut chat: Cow<'_, Chat>) -> Cow<'_, Chat> {
        if self != Self::LlamaCpp || !chat.is_converted {
            return chat;
        }
        // llama.cpp gives a template no effort of its own accord.
        if chat.reasoning_effort.is_some() {
            chat.to_mut().variables = with_settings(Record::default(), &chat, &["enable_thinking"]);
        }
        // It takes the choice of one tool for `auto`.
        if let Some(chosen) = chosen_tool(&chat) {
            let Chat { tools, tool_choice, .. } = chat.to_mut();
            let is_chosen = |tool: &Tool| name_of(&tool.function).as_ref() == Some(&chosen);
            tools.iter_mut().for_each(|tools| tools.retain(is_chosen));
            *tool_choice = Some("required".into());
        }
        chat
    }

    /// A template's variables.
    pub(crate) fn variables(self, chat: &Chat, needs: &Needs) -> Record {
        match self {
            Self::Vllm => vllm::variables(chat, needs),
            Self::Sglang | Self::OldSglang => sglang::variables(chat, needs, self),
            Self::LlamaCpp => {
                let mut variables = vllm::variables(chat, needs);
                if let Some(tools) = &chat.tools {
                    variables.set("tools".into(), list(tools.iter().map(llama_cpp_tool)));
                }
                variables
            }
        }
    }
}

fn ends_with_answer(chat: &Chat) -> bool {
    chat.messages.last().is_some_and(|message| message.is("assistant"))
}

pub(crate) fn name_of(function: &Value) -> Option<Value> {
    function.get_attr("name").ok()
}

pub(crate) fn chosen_tool(chat: &Chat) -> Option<Value> {
    name_of(&chat.tool_choice.as_ref()?.get_attr("function").ok()?)
}

/// Adds `chat_template_kwargs`, and the `switches` for thinking that follow from the effort.
fn with_settings(mut variables: Record, chat: &Chat, switches: &[&str]) -> Record {
    if let Some(effort) = &chat.reasoning_effort {
        variables = variables.with("reasoning_effort", effort);
        for &switch in switches {
            variables = variables.with(switch, &**effort != "none");
        }
    }
    for (name, value) in chat.variables.fields() {
        variables.set(name.clone(), value.clone());
    }
    variables
}

/// `order` gives the fields of the function. Of those that it lacks, the flags are left out.
fn tool_value<'a>(tool: &'a Tool, order: impl Iterator<Item = &'a str>) -> Record {
    let given = Record::of(&tool.function).expect("a tool's function is an object");
    let function = order.fold(Record::default(), |function, name| match name {
        "name" | "description" | "parameters" => function.with(name, given.get(name).cloned()),
        "strict" => function.with_some(name, given.get(name).cloned()),
        "defer_loading" => function
            .with_some(name, given.get(name).cloned().or(tool.defer_loading.map(Value::from))),
        _ => function,
    });
    typed("function").with("function", function).with_some("defer_loading", tool.defer_loading)
}

/// llama.cpp keeps three of a function's fields, and fills in those that are missing.
fn llama_cpp_tool(tool: &Tool) -> Record {
    let given = |name| Record::of(&tool.function).and_then(|it| it.get(name)).cloned();
    let function = (Record::default().with("name", given("name")))
        .with("description", given("description").unwrap_or_else(|| "".into()))
        .with("parameters", given("parameters").unwrap_or_else(|| Record::default().into()));
    typed("function").with("function", function)
}

mod vllm {
    use super::*;

    const TOOL_ORDER: [&str; 5] = ["name", "description", "parameters", "strict", "defer_loading"];

    pub fn variables(chat: &Chat, needs: &Needs) -> Record {
        let tools = (chat.tools.as_ref())
            .map(|tools| list(tools.iter().map(|tool| tool_value(tool, TOOL_ORDER.into_iter()))));
        let variables = Record::default()
            .with("messages", messages(&chat.messages, needs))
            .with("tools", tools)
            .with("documents", chat.documents.clone());
        with_settings(variables, chat, &["enable_thinking"])
            .with_some("reasoning_effort", chat.reasoning_effort.as_ref())
            .with("add_generation_prompt", chat.add_generation_prompt)
    }

    /// If a template lacks the `developer` role and a chat uses it, it counts as `system`, and all
    /// system messages become one at the start.
    fn messages(messages: &[Message], needs: &Needs) -> Value {
        let value = |it: &Message| message(it, needs.parts_for_vllm);
        if needs.knows_developer_role || !messages.iter().any(|it| it.is("developer")) {
            return list(messages.iter().map(value));
        }
        let instructs = |message: &&Message| message.is("developer") || message.is("system");
        let first = if messages[1..].iter().any(|it| instructs(&it)) {
            let texts = messages.iter().filter(instructs).map(joined);
            let texts: Vec<_> = texts.filter(|text| !text.is_empty()).collect();
            message(&Message::new("system", Text::join(&texts, "\n\n")), false)
        } else {
            value(&messages[0]).with("role", "system")
        };
        list(once(first).chain(messages.iter().filter(|it| !instructs(it)).map(value)))
    }

    fn joined(message: &Message) -> Text {
        if let ([Part::Text(text)], false) = (&message.content.parts[..], message.is("system")) {
            return text.clone();
        }
        let texts: SmallVec<[_; 2]> = message.texts().filter(|text| !text.is_empty()).collect();
        Text::join(&texts, "\n")
    }

    fn message(message: &Message, wants_parts: bool) -> Record {
        let content = match wants_parts && (!message.is("tool") || message.has_references()) {
            true if message.is("system") => {
                list(message.texts().map(|text| Part::Text(text).to_record()))
            }
            true => list(message.content.parts.iter().map(Part::to_record)),
            // Only on this way to a string are empty parts kept.
            false if wants_parts => Text::join(&Vec::from_iter(message.texts()), "\n").into(),
            false => joined(message).into(),
        };
        let mut record = Record::default().with("role", &message.role).with("content", content);
        if message.is("assistant") {
            let calls = (!message.calls.is_empty()).then(|| list(message.calls.iter().map(call)));
            record = (record.with_some("tool_calls", calls))
                .with_some("reasoning", message.reasoning.as_ref())
                .with_some("reasoning_content", message.reasoning.as_ref());
        }
        (record.with_some(
            "tool_call_id",
            message.tool_call_id.as_ref().filter(|_| message.is("tool")),
        ))
        .with_some("name", message.name.as_ref())
    }

    fn call(call: &Call) -> Record {
        let function =
            Record::default().with("arguments", call.arguments.clone()).with("name", &call.name);
        Record::default().with("id", &call.id).with("function", function).with("type", "function")
    }
}

mod sglang {
    use super::*;

    const TOOL_ORDER: [&str; 5] = ["description", "name", "parameters", "strict", "defer_loading"];

    pub fn variables(chat: &Chat, needs: &Needs, dialect: Dialect) -> Record {
        let mut messages: Vec<_> =
            chat.messages.iter().map(|it| message(it, needs.parts_for_sglang)).collect();
        // It reads a final answer as the user's, unless the answer is to be continued.
        if let Some(last) = messages.last_mut().filter(|_| ends_with_answer(chat))
            && let Some(text) = last.get("content").and_then(Text::of)
        {
            if chat.continue_final_message {
                messages.pop();
            } else if last.get("reasoning_content").is_none() {
                *last = Record::default().with("role", "user").with("content", text);
            }
        }
        let variables = (Record::default().with("messages", list(messages)))
            .with("tools", tools(chat, dialect))
            .with("documents", ())
            // Nemotron's templates have this switch in place of an effort.
            .with_some(
                "low_effort",
                (chat.reasoning_effort.as_deref() == Some("low")).then_some(true),
            );
        with_settings(variables, chat, &["thinking", "enable_thinking"])
            .with("add_generation_prompt", true)
    }

    /// Only the tools that `tool_choice` allows, with their fields in the client's order.
    fn tools(chat: &Chat, dialect: Dialect) -> Option<Value> {
        let choice = chat.tool_choice.clone().unwrap_or_default();
        let chosen = chosen_tool(chat);
        let is_allowed = |tool: &&Tool| {
            choice.as_str() != Some("none")
                && (chosen.is_none() || name_of(&tool.function) == chosen)
        };
        let tools: Vec<_> = (chat.tools.iter().flatten().filter(is_allowed))
            .map(|tool| {
                let given = Record::of(&tool.function).into_iter().flat_map(Record::fields);
                let value = tool_value(tool, given.map(|(name, _)| &**name).chain(TOOL_ORDER));
                let adds_null = dialect == Dialect::OldSglang && tool.defer_loading.is_none();
                value.with_some("defer_loading", adds_null.then_some(()))
            })
            .collect();
        (!tools.is_empty()).then(|| list(tools))
    }

    fn message(message: &Message, wants_parts: bool) -> Record {
        let parts = &message.content.parts;
        let is_thought = |part: &&Part| matches!(part, Part::Thinking(_));
        let shown = || parts.iter().filter(|part| !is_thought(part));
        let is_structured = !message.is("tool") || message.has_references();
        let content = match wants_parts && message.content.is_list && is_structured {
            true => list(shown().map(Part::to_record)),
            false => {
                let texts = shown().filter(|part| !matches!(part, Part::ToolReference(_)));
                Text::join(&texts.map(Part::text).collect::<SmallVec<[_; 2]>>(), " ").into()
            }
        };
        let record = Record::default().with("role", &message.role).with("content", content);
        if message.is("user") {
            return record;
        }
        let thoughts: Vec<_> = parts.iter().filter(is_thought).map(Part::text).collect();
        let thought = (!thoughts.is_empty()).then(|| Text::join(&thoughts, ""));
        let calls = (!message.calls.is_empty()).then(|| list(message.calls.iter().map(call)));
        (record.with_some("tool_call_id", message.tool_call_id.as_ref()))
            .with_some("name", message.name.as_ref())
            .with_some("reasoning_content", message.reasoning.clone().or(thought))
            .with_some("tool_calls", calls)
    }

    fn call(call: &Call) -> Record {
        let function =
            Record::default().with("name", &call.name).with("arguments", call.arguments.clone());
        let record = Record::default().with("id", &call.id).with("index", ());
        record.with("type", "function").with("function", function)
    }
}
