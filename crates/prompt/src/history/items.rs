//! Where the items of a body's conversation lie, and what each is.

use std::ops::Range;

use minijinja::Value;

use crate::Kind;
use crate::json::{Outline, Record, read};

#[derive(Clone, Copy, PartialEq)]
enum Item {
    Answer,
    Result,
    /// A message from the user or the system.
    Note,
    /// It may change the tools or the settings.
    Other,
}

pub(crate) struct Items {
    items: Vec<Item>,
    pub outline: Outline,
}

/// The field that holds a request's conversation.
pub(crate) fn list_name(kind: Kind) -> Option<&'static str> {
    match kind {
        Kind::Chat | Kind::Messages => Some("messages"),
        Kind::Responses => Some("input"),
        _ => None,
    }
}

fn word<'a>(value: &'a Value, name: &str) -> Option<&'a str> {
    Record::of(value)?.get(name)?.as_str()
}

fn classify(kind: Kind, item: &Value) -> Item {
    let has = |name| Record::of(item).and_then(|it| it.get(name));
    let blocks = || has("content").and_then(|it| it.downcast_object_ref::<Vec<Value>>());
    let has_only = |kind| blocks().map(|all| all.iter().all(|it| word(it, "type") == Some(kind)));
    match (word(item, "type").filter(|_| kind == Kind::Responses), word(item, "role")) {
        (Some("function_call" | "custom_tool_call" | "reasoning"), _) => Item::Answer,
        // The user passes on an output that names no call.
        (Some("function_call_output" | "custom_tool_call_output"), _) => {
            has("call_id").map_or(Item::Note, |_| Item::Result)
        }
        (Some(other), _) if other != "message" => Item::Other,
        (_, Some("assistant")) => Item::Answer,
        (_, Some("tool")) => Item::Result,
        (_, Some("user")) if kind == Kind::Messages && has_only("tool_result") == Some(true) => {
            Item::Result
        }
        (_, Some("system"))
            if kind == Kind::Messages
                && (has("output_config").is_some() || has_only("text") == Some(false)) =>
        {
            Item::Other
        }
        _ => Item::Note,
    }
}

impl Items {
    /// It is none unless they end with a result, as an agent's turn does.
    pub fn of(kind: Kind, fields: &Record, outline: Outline) -> Option<Self> {
        let list = read::items(fields.get(list_name(kind)?)?).ok()?;
        let is_turn =
            classify(kind, list.last()?) == Item::Result && list.len() == outline.items.len();
        is_turn.then(|| Self { items: list.iter().map(|it| classify(kind, it)).collect(), outline })
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// Where the closing run of answers and results begins.
    pub fn steps_from(&self) -> usize {
        let is_step = |it: &Item| matches!(it, Item::Answer | Item::Result);
        self.items.iter().rposition(|it| !is_step(it)).map_or(0, |at| at + 1)
    }

    /// Those that a template of this reach can do without, from one answer's start to another's.
    pub fn middle(&self, reach: usize) -> Option<Range<usize>> {
        let begins =
            |&at: &usize| self.items[at] == Item::Answer && self.items[at - 1] != Item::Answer;
        let last_other = self.items.iter().rposition(|&it| it == Item::Other).unwrap_or(0);
        let start = (last_other + 1..self.len()).filter(begins).nth(reach / 2)?;
        let end = (self.steps_from().max(1)..self.len()).rev().filter(begins).nth(reach)?;
        Some(start..end)
    }
}
