//! Fits a converted chat to what the model's template can take.
//!
//! A client of the Messages or Responses API writes for the provider's own models. Templates refuse
//! some of what it sends, or worse, print nothing for it.

use std::borrow::Cow;
use std::collections::HashMap;

use minijinja::Value;

use crate::chat::{Call, Chat, Content, Message, Part};
use crate::json::{self, Layout, Record};
use crate::text::{Text, utf8};

/// The efforts of both APIs, from the least.
const EFFORTS: [&str; 7] = ["minimal", "low", "medium", "high", "xhigh", "ultra", "max"];
const NO_EFFORT: &str = "none";

/// The default suits a template that the router does not have.
#[derive(Default)]
pub(crate) struct Abilities {
    /// Whether it prints a system message in its place, whatever that follows.
    takes_reminders: bool,
    /// Whether it refuses two messages in a row from the user.
    needs_turns: bool,
    /// Whether it prints an answer's text only in a message that has no calls.
    needs_text_apart: bool,
    /// Whether it prints the definitions of the tools that a result refers to.
    takes_references: bool,
    /// The places in [`EFFORTS`] of those that it knows. It is empty if the template reads none.
    efforts: Vec<usize>,
    knows_no_effort: bool,
    /// Whether only an effort makes its model think.
    needs_effort: bool,
}

impl Abilities {
    /// Tries small chats on the template. `render` gives none for a chat that it refuses.
    pub fn probe(source: &str, render: impl Fn(&Chat) -> Option<String>) -> Self {
        let mut abilities = Self {
            takes_reminders: takes_reminders(&render),
            needs_turns: render(&sample(&["user", "user"])).is_none(),
            needs_text_apart: needs_text_apart(&render),
            takes_references: source.contains("tool_reference"),
            ..Self::default()
        };
        if source.contains("reasoning_effort") {
            abilities.probe_efforts(source, render);
        }
        abilities
    }

    fn probe_efforts(&mut self, source: &str, render: impl Fn(&Chat) -> Option<String>) {
        const NONSENSE: &str = "nonsense";
        let question = sample(&["user"]);
        let with = |effort: &str| {
            render(&Chat { reasoning_effort: Some(effort.into()), ..question.clone() })
        };
        let fallback = with(NONSENSE);
        // gpt-oss's template prints any word, but the model and vLLM know only the usual three.
        let prints_any = fallback.as_ref().is_some_and(|text| text.contains(NONSENSE));
        let knows = |effort: &str| {
            let is_named =
                || ['"', '\''].iter().any(|q| source.contains(&format!("{q}{effort}{q}")));
            match with(effort) {
                Some(_) if prints_any => ["low", "medium", "high"].contains(&effort),
                Some(text) => Some(text) != fallback || is_named(),
                None => false,
            }
        };
        self.efforts = (0..EFFORTS.len()).filter(|&place| knows(EFFORTS[place])).collect();
        self.knows_no_effort = knows(NO_EFFORT);
        let variables = Record::default().with("enable_thinking", true);
        self.needs_effort = self.knows_no_effort
            && render(&Chat { variables, ..question.clone() }) == with(NO_EFFORT);
    }

    pub fn fit<'a>(&self, chat: &'a Chat) -> Cow<'a, Chat> {
        let mut fitted = Cow::Borrowed(chat);
        if !chat.is_converted {
            return fitted;
        }
        let effort = self.effort(chat);
        if effort != chat.reasoning_effort.as_deref() {
            fitted.to_mut().reasoning_effort = effort.map(Text::from);
        }
        if chat.messages.iter().any(Message::has_references) {
            self.spell_out_references(fitted.to_mut());
        }
        let is_misplaced = |pair: &[Message]| {
            pair[1].is("system") && !self.takes_reminders
                || self.needs_turns && pair.iter().all(|it| it.is("user"))
        };
        if chat.messages.windows(2).any(is_misplaced) {
            let messages = &mut fitted.to_mut().messages;
            *messages = self.in_turns(std::mem::take(messages));
        }
        if self.needs_text_apart {
            set_text_apart(fitted.to_mut());
        }
        fitted
    }

    /// The nearest effort that the template knows, and of two the greater.
    fn effort<'a>(&self, chat: &'a Chat) -> Option<&'a str> {
        let given = chat.reasoning_effort.as_deref();
        let wanted = match chat.variables.get("enable_thinking").map(Value::is_true) {
            Some(false) => Some(NO_EFFORT),
            Some(true) if self.needs_effort => given.or(Some("high")),
            _ => given,
        };
        let place = match wanted? {
            NO_EFFORT if self.knows_no_effort => return wanted,
            NO_EFFORT => Some(0),
            wanted => EFFORTS.iter().position(|&effort| effort == wanted),
        };
        let nearest =
            place.and_then(|place| self.efforts.iter().rev().min_by_key(|it| it.abs_diff(place)));
        nearest.map(|&place| EFFORTS[place]).or(given)
    }

    /// Replaces references to tools with their definitions. Even templates that print those
    /// themselves lose any text beside them, and any tool that is no longer offered.
    fn spell_out_references(&self, chat: &mut Chat) {
        let functions = chat.tools.iter().flatten().filter_map(|tool| Record::of(&tool.function));
        // Each definition is taken once, so that many references cannot multiply its length.
        let mut unseen: HashMap<_, _> =
            functions.filter_map(|it| Some((it.get("name")?.as_str()?, Some(it)))).collect();
        for message in chat.messages.iter_mut().filter(|it| it.has_references()) {
            let parts = &message.content.parts;
            let is_printed = |part: &Part| matches!(part, Part::ToolReference(name) if unseen.contains_key(&**name));
            if self.takes_references && parts.iter().all(is_printed) {
                continue;
            }
            let lines = parts.iter().map(|part| match part {
                Part::ToolReference(name) => {
                    definition(name, unseen.get_mut(&**name).and_then(Option::take))
                }
                _ => part.text(),
            });
            message.content = Text::join(&Vec::from_iter(lines), "\n").into();
        }
    }

    /// Makes each later system message text from the user, if the template cannot take it. Moving
    /// them to the top would suit the same templates, but every new one would change the whole prompt.
    fn in_turns(&self, given: Vec<Message>) -> Vec<Message> {
        let mut messages: Vec<Message> = Vec::with_capacity(given.len());
        let mut last_was_moved = false;
        for mut message in given {
            let is_moved = message.is("system") && !messages.is_empty() && !self.takes_reminders;
            if is_moved {
                message.role = "user".into();
            }
            let is_joined = message.is("user") && (is_moved || last_was_moved || self.needs_turns);
            match messages.last_mut().filter(|last| is_joined && last.is("user")) {
                Some(last) => {
                    last.content.parts.extend(message.content.parts);
                    last.content.is_list = true;
                }
                None => messages.push(message),
            }
            last_was_moved = is_moved;
        }
        messages
    }
}

fn set_text_apart(chat: &mut Chat) {
    for mut message in std::mem::take(&mut chat.messages) {
        let is_mixed = !message.calls.is_empty() && message.texts().any(|text| !text.is_empty());
        let calls = is_mixed.then(|| std::mem::take(&mut message.calls));
        chat.messages.push(message);
        chat.messages.extend(
            calls.map(|calls| Message { calls, ..Message::new("assistant", Content::default()) }),
        );
    }
}

fn needs_text_apart(render: impl Fn(&Chat) -> Option<String>) -> bool {
    let prints_text = |chat: &Chat| render(chat).is_some_and(|text| text.contains("<1>"));
    // Some templates drop such text only from earlier turns, as their models expect.
    let is_printed = prints_text(&sample(&["user", "assistant", "tool"]));
    let mut chat = sample(&["user", "assistant", "tool", "assistant", "user"]);
    set_text_apart(&mut chat);
    !is_printed && prints_text(&chat)
}

fn definition(name: &Text, function: Option<&Record>) -> Text {
    let shown = Record::default().with("name", name);
    let shown =
        shown.with_fields(function.unwrap_or(&Record::default()), &["description", "parameters"]);
    utf8(&json::write(&shown.into(), Layout::python()).expect("it came from JSON")).into()
}

/// A chat whose messages have these roles, and their positions in angle brackets as their text.
fn sample(roles: &[&str]) -> Chat {
    // Mistral's templates want nine letters or digits.
    let id = Text::from("call00001");
    let mut messages: Vec<Message> = Vec::new();
    for (position, &role) in roles.iter().enumerate() {
        let mut message = Message::new(role, Text::from(format!("<{position}>")));
        if let Some(caller) = messages.last_mut().filter(|_| role == "tool") {
            let arguments = Record::default().into();
            caller.calls.push(Call { id: id.clone(), name: "f".into(), arguments });
            message.tool_call_id = Some(id.clone());
        }
        messages.push(message);
    }
    Chat::new(messages)
}

/// Agents put system messages after messages of every role, and at the very end.
fn takes_reminders(render: impl Fn(&Chat) -> Option<String>) -> bool {
    let ending = |last| {
        let roles = [
            "system",
            "user",
            "system",
            "assistant",
            "tool",
            "system",
            "assistant",
            "system",
            "user",
            last,
        ];
        let text = render(&sample(&roles))?;
        let mut rest = &text[..];
        for position in (0..roles.len()).filter(|&at| matches!(roles[at], "system" | "user")) {
            rest = rest.split_once(&format!("<{position}>"))?.1;
        }
        Some(rest.to_owned())
    };
    // What follows the last message must still prompt for an answer.
    ending("system").is_some_and(|after_system| Some(after_system) == ending("user"))
}
