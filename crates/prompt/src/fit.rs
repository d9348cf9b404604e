//! Fits a converted chat to what the model's template can take.
//!
//! A client of the Messages or Responses API writes for the provider's own models. Templates refuse
//! some of what it sends, or worse, print nothing for it.

use std::borrow::Cow;
use std::collections::HashMap;
use std::iter::{from_fn, once};

use minijinja::Value;
use quillpath_core::offer::Reasoning;

use crate::Dialect;
use crate::chat::{Call, Chat, Content, Message, Part, Tool};
use crate::inline::Form;
use crate::json::{self, Layout, Record};
use crate::schemas::{describe_schemas, prints_schemas};
use crate::tags::Tags;
use crate::text::{Text, utf8};
use crate::turns::Turns;
use crate::whole::{Check, opens_thought};

/// The efforts of both APIs, from the least.
const EFFORTS: [&str; 7] = ["minimal", "low", "medium", "high", "xhigh", "ultra", "max"];
pub(crate) const NO_EFFORT: &str = "none";
pub(crate) const SWITCHES: [&str; 2] = ["enable_thinking", "thinking"];
/// These label text that a template takes only in another role.
pub const TOOLS: &str = "[The tools that you can call]";
const RESULT: &str = "[The tool's result]";
const PREAMBLE: &str = "[What you wrote before the call]";

/// The default suits a template that the router does not have.
#[derive(Default)]
pub(crate) struct Abilities {
    /// Whether it prints a system message in its place, whatever that follows.
    takes_reminders: bool,
    /// Whether it refuses two messages in a row from the user.
    needs_turns: bool,
    turns: Turns,
    /// Whether it prints the opening system message only at times, or never.
    drops_system: bool,
    drops_calls: bool,
    drops_results: bool,
    /// Whether it prints only one call in a message, or refuses more.
    needs_single_calls: bool,
    preambles: Preambles,
    /// Whether it prints the definitions of the tools that a result refers to.
    takes_references: bool,
    /// The places in [`EFFORTS`] of those that it knows. It is empty if the template reads none.
    efforts: Vec<usize>,
    knows_no_effort: bool,
    /// Whether only an effort makes its model think.
    needs_effort: bool,
    /// Whether it has the switch `thinking`, which not every engine derives from an effort.
    has_thinking_switch: bool,
    has_enable_switch: bool,
    /// Whether it opens a thought for the model, whatever the switches say.
    always_thinks: bool,
    /// The findings of a bridge's probes for an opened thought that hold for it too.
    pub openings: Vec<Reasoning>,
    /// Whether it prints nothing for a string, which SGLang would not make a list of parts.
    pub needs_lists: bool,
    tags: Tags,
    /// Whether it prints tools, but their schemas in some other way than as JSON.
    rewrites_schemas: bool,
    pub check: Check,
}

/// Where a template prints the text that an answer has beside its calls.
#[derive(Clone, Copy, Default)]
enum Preambles {
    #[default]
    InPlace,
    /// Only in a message that has no calls.
    Apart,
    /// Nowhere as the assistant's, so it has to go with the call's result.
    InResult,
}

impl Abilities {
    /// Tries small chats on the template. `render` gives none for a chat that it refuses.
    pub fn probe(source: &str, render: impl Fn(&Chat) -> Option<String>) -> Self {
        let mut abilities = Self {
            takes_reminders: takes_reminders(&render),
            needs_turns: render(&sample(&["user", "user"])).is_none(),
            takes_references: source.contains("tool_reference"),
            tags: Tags::probe(source, &render),
            turns: Turns::probe(&render),
            ..Self::default()
        };
        abilities.probe_parts(&render);
        abilities.rewrites_schemas = !abilities.check.drops_tools && !prints_schemas(&render);
        [abilities.has_enable_switch, abilities.has_thinking_switch] = SWITCHES.map(|switch| {
            let [on, off] = [true, false].map(|it| {
                render(&Chat { variables: Record::default().with(switch, it), ..sample(&["user"]) })
            });
            on != off
        });
        abilities.always_thinks = !abilities.has_enable_switch
            && !abilities.has_thinking_switch
            && render(&sample(&["user"])).is_some_and(|it| opens_thought(&it));
        let switches =
            |is_on: bool| SWITCHES.iter().fold(Record::default(), |all, it| all.with(it, is_on));
        for (finding, variables) in [
            (Reasoning::AlwaysOpened, switches(false)),
            (Reasoning::Opened, Record::default()),
            (Reasoning::OpenedOnRequest, switches(true)),
        ] {
            if render(&Chat { variables, ..sample(&["user"]) }).is_some_and(|it| opens_thought(&it))
            {
                abilities.openings.push(finding);
            }
        }
        if source.contains("reasoning_effort") {
            abilities.probe_efforts(source, render);
        }
        abilities
    }

    fn probe_parts(&mut self, render: impl Fn(&Chat) -> Option<String>) {
        let prints = |chat: &Chat, mark| render(chat).is_some_and(|text| text.contains(mark));
        let omits = |chat: &Chat, mark| render(chat).is_some_and(|text| !text.contains(mark));
        let function = (Record::default().with("name", "probed").with("description", "<tool>"))
            .with("parameters", json::typed("object").with("properties", Record::default()));
        let tools = Some(vec![Tool { function: function.into(), defer_loading: None }]);
        let offering = |roles| Chat { tools: tools.clone(), ..sample(roles) };
        self.check.drops_tools = omits(&offering(&["user"]), "<tool>");
        self.drops_system = !prints(&sample(&["system", "user"]), "<0>")
            || omits(&offering(&["system", "user", "assistant", "tool"]), "<0>");

        let mut turn = offering(&["user", "assistant", "tool"]);
        self.drops_results = !prints(&turn, "<2>");
        self.drops_calls = self.drops_results || !prints(&turn, "called2");
        if self.drops_calls {
            return;
        }
        self.turns.needs_answers =
            render(&offering(&["user", "assistant", "tool", "user"])).is_none();
        let parallel = offering(&["user", "assistant", "tool", "tool"]);
        self.needs_single_calls = !prints(&parallel, "called3");
        let mut later = offering(&["user", "assistant", "tool", "assistant", "user"]);
        if prints(&turn, "<1>") {
            // Some templates drop such text only from earlier turns, as their models expect.
            self.check.forgets_preambles = omits(&later, "<1>");
        } else {
            [&mut turn, &mut later].into_iter().for_each(set_text_apart);
            let is_printed = prints(&turn, "<1>") && prints(&later, "<1>");
            self.preambles = if is_printed { Preambles::Apart } else { Preambles::InResult };
        }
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

    pub fn fit<'a>(&self, mut fitted: Cow<'a, Chat>, dialect: Dialect) -> Cow<'a, Chat> {
        if !fitted.is_converted {
            return fitted;
        }
        let form = Form::of(&fitted);
        let thinks = fitted.reasoning_effort.as_deref().map(|it| it != NO_EFFORT);
        let effort = self.effort(&fitted).map(Text::from);
        if effort.as_deref() != fitted.reasoning_effort.as_deref() {
            fitted.to_mut().reasoning_effort = effort.clone();
        }
        if let Some(thinks) = thinks
            && SWITCHES.iter().all(|it| fitted.variables.get(it).is_none())
            // Engines would take the effort that stands in for none as a wish to think.
            && (self.has_thinking_switch || self.has_enable_switch && !thinks && effort.as_deref() != Some(NO_EFFORT))
        {
            for switch in SWITCHES {
                fitted.to_mut().variables.set(switch.into(), thinks.into());
            }
        }
        if self.always_thinks {
            leave_thinking_alone(&mut fitted, self.knows_no_effort);
        }
        self.turns.keep_whole(&mut fitted, self.takes_reminders, form);
        self.tags.guard(&mut fitted, form);
        if fitted.messages.iter().any(Message::has_references) {
            self.spell_out_references(fitted.to_mut(), dialect);
        }
        if self.check.drops_tools && fitted.tools.is_some() {
            describe_tools(fitted.to_mut());
        }
        if self.rewrites_schemas && fitted.tools.is_some() {
            describe_schemas(fitted.to_mut());
        }
        let has_calls = |it: &Message| !it.calls.is_empty() || it.is("tool");
        if self.drops_calls && fitted.messages.iter().any(has_calls) {
            self.spell_out_calls(fitted.to_mut());
        }
        let is_misplaced = |pair: &[Message]| {
            pair[1].is("system") && !self.takes_reminders
                || self.needs_turns && pair.iter().all(|it| it.is("user"))
        };
        if self.drops_system || fitted.messages.windows(2).any(is_misplaced) {
            let messages = &mut fitted.to_mut().messages;
            *messages = self.in_turns(std::mem::take(messages));
        }
        if self.needs_single_calls && fitted.messages.iter().any(|it| it.calls.len() > 1) {
            one_call_a_message(fitted.to_mut());
        }
        match self.preambles {
            Preambles::InPlace => {}
            Preambles::Apart => set_text_apart(fitted.to_mut()),
            Preambles::InResult => move_text_to_results(fitted.to_mut()),
        }
        if self.needs_lists && matches!(dialect, Dialect::Sglang | Dialect::OldSglang) {
            make_lists(fitted.to_mut());
        }
        fitted
    }

    /// Makes calls the assistant's text, and results the user's if the template has no role for them.
    fn spell_out_calls(&self, chat: &mut Chat) {
        for message in &mut chat.messages {
            if self.drops_results && message.is("tool") {
                let result = Text::join(&Vec::from_iter(message.texts()), "\n");
                *message = Message::new("user", lines([RESULT.into(), result]));
            } else if !message.calls.is_empty() {
                let calls = std::mem::take(&mut message.calls).into_iter().map(|call| {
                    self.tags.guard_json(&as_json(
                        Record::default().with("name", call.name).with("arguments", call.arguments),
                    ))
                });
                message.content = lines(message.texts().chain(calls)).into();
            }
        }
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
    fn spell_out_references(&self, chat: &mut Chat, dialect: Dialect) {
        // llama.cpp refuses such a part before its template sees it.
        let takes_references = self.takes_references && dialect != Dialect::LlamaCpp;
        let functions = chat.tools.iter().flatten().filter_map(|tool| Record::of(&tool.function));
        // Each definition is taken once, so that many references cannot multiply its length.
        let mut unseen: HashMap<_, _> =
            functions.filter_map(|it| Some((it.get("name")?.as_str()?, Some(it)))).collect();
        for message in chat.messages.iter_mut().filter(|it| it.has_references()) {
            let parts = &message.content.parts;
            let is_printed = |part: &Part| matches!(part, Part::ToolReference(name) if unseen.contains_key(&**name));
            if takes_references && parts.iter().all(is_printed) {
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

    /// Makes each system message text from the user, if the template cannot take it. Moving
    /// them to the top would suit the same templates, but every new one would change the whole prompt.
    fn in_turns(&self, given: Vec<Message>) -> Vec<Message> {
        let mut messages: Vec<Message> = Vec::with_capacity(given.len());
        let mut last_was_moved = false;
        for mut message in given {
            let is_taken =
                if messages.is_empty() { !self.drops_system } else { self.takes_reminders };
            let is_moved = message.is("system") && !is_taken;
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

/// An engine's parser of reasoning believes a request that turns thinking off. If the model thinks
/// all the same, its reasoning is then given as the answer.
fn leave_thinking_alone(chat: &mut Cow<Chat>, knows_no_effort: bool) {
    if SWITCHES.iter().all(|it| chat.variables.get(it) == Some(&Value::from(false))) {
        let others =
            chat.variables.fields().iter().filter(|(name, _)| !SWITCHES.contains(&&**name));
        let kept = others.fold(Record::default(), |all, (name, it)| all.with(name, it.clone()));
        chat.to_mut().variables = kept;
    }
    if !knows_no_effort && chat.reasoning_effort.as_deref() == Some(NO_EFFORT) {
        chat.to_mut().reasoning_effort = None;
    }
}

/// SGLang continues only a string, and does not give that to the template.
fn make_lists(chat: &mut Chat) {
    let count = chat.messages.len().saturating_sub(chat.continue_final_message.into());
    for Message { content, .. } in &mut chat.messages[..count] {
        content.is_list = true;
        if content.parts.is_empty() {
            content.parts.push(Part::Text(Text::default()));
        }
    }
}

fn move_text_to_results(chat: &mut Chat) {
    for next in 1..chat.messages.len() {
        if let [answer, result] = &mut chat.messages[next - 1..=next]
            && !answer.calls.is_empty()
            && result.is("tool")
            && answer.texts().any(|text| !text.trim().is_empty())
        {
            let texts = once(PREAMBLE.into()).chain(answer.texts()).chain([RESULT.into()]);
            result.content = lines(texts.chain(result.texts())).into();
            answer.content = Content::default();
        }
    }
}

/// Gives each of several calls a message of its own, just before its result.
fn one_call_a_message(chat: &mut Chat) {
    let mut given = std::mem::take(&mut chat.messages).into_iter().peekable();
    while let Some(mut message) = given.next() {
        let mut calls = std::mem::take(&mut message.calls);
        let results = Vec::from_iter(from_fn(|| given.next_if(|it| it.is("tool"))));
        let ids = results.iter().map(|result| result.tool_call_id.as_deref());
        let places: HashMap<_, _> = ids.zip(0..).collect();
        calls
            .sort_by_cached_key(|call| places.get(&Some(&*call.id)).copied().unwrap_or(usize::MAX));
        let (mut first, mut results) = (Some(message), results.into_iter());
        for call in calls {
            let caller =
                first.take().unwrap_or_else(|| Message::new("assistant", Content::default()));
            chat.messages.push(Message { calls: vec![call], ..caller });
            chat.messages.extend(results.next());
        }
        chat.messages.extend(first.into_iter().chain(results));
    }
}

/// The engine still gets the list of tools, by which it parses calls.
fn describe_tools(chat: &mut Chat) {
    let functions = chat.tools.iter().flatten().filter_map(|tool| Record::of(&tool.function));
    let shown = ["name", "description", "parameters"];
    let tools = functions.map(|it| as_json(Record::default().with_fields(it, &shown)));
    chat.instruct(Vec::from_iter(once(TOOLS.into()).chain(tools)));
}

impl Chat {
    /// Adds lines to the system message that opens it.
    pub fn instruct(&mut self, added: impl IntoIterator<Item = Text>) {
        if !self.messages.first().is_some_and(|it| it.is("system") || it.is("developer")) {
            self.messages.insert(0, Message::new("system", Content::default()));
        }
        let system = &mut self.messages[0];
        match system.content.parts.iter().any(|it| matches!(it, Part::Opaque(_))) {
            true => system.content.parts.extend(added.into_iter().map(Part::Text)),
            false => system.content = lines(system.texts().chain(added)).into(),
        }
    }
}

fn definition(name: &Text, function: Option<&Record>) -> Text {
    let shown = Record::default().with("name", name);
    let shown =
        shown.with_fields(function.unwrap_or(&Record::default()), &["description", "parameters"]);
    as_json(shown)
}

fn as_json(record: Record) -> Text {
    utf8(&json::write(&record.into(), Layout::python()).expect("it came from JSON")).into()
}

pub(crate) fn lines(texts: impl IntoIterator<Item = Text>) -> Text {
    Text::join(&Vec::from_iter(texts.into_iter().filter(|text| !text.is_empty())), "\n")
}

/// A chat whose messages have these roles, and their positions in angle brackets as their text.
pub(crate) fn sample(roles: &[&str]) -> Chat {
    let mut messages: Vec<Message> = Vec::new();
    for (position, &role) in roles.iter().enumerate() {
        let mut message = Message::new(role, Text::from(format!("<{position}>")));
        if let Some(caller) = messages.iter_mut().rfind(|it| role == "tool" && !it.is("tool")) {
            // Mistral's templates want nine letters or digits.
            let id = Text::from(format!("call{position:05}"));
            let (name, arguments) = (format!("called{position}").into(), Record::default().into());
            caller.calls.push(Call { id: id.clone(), name, arguments });
            message.tool_call_id = Some(id);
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
