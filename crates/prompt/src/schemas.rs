//! Shows a model the whole shape of a tool's arguments.
//!
//! A template that prints schemas in a syntax of its own leaves parts out, by keyword, type and
//! depth. No trial finds them all, so unless it prints JSON, each description gets its schema.

use minijinja::Value;

use crate::chat::{Chat, Message, Tool};
use crate::cost::Effort;
use crate::json::{self, Parser, Record, list, read};
use crate::text::{Text, utf8};

const LABEL: &str = "The JSON schema of its arguments: ";
/// Its keys are in order, since some templates sort them.
const PROBE: &str = r##"{"$defs":{"A":{"maximum":1973,"type":"integer"}},"properties":{
    "a":{"description":"b","enum":[8443],"type":"integer"},
    "c":{"items":{"anyOf":[{"$ref":"#/$defs/A"},{"pattern":"^d$","type":"string"}]},"type":"array"}},
    "required":["a"],"type":"object"}"##;

/// The JSON of a function, whose rendering [`shows_schema`] judges.
pub fn probing_function() -> String {
    format!(r#"{{"name":"probed","description":"A tool.","parameters":{PROBE}}}"#)
}

/// Whether a prompt has all of the probing function's schema, however it is spaced and quoted.
pub fn shows_schema(prompt: &str) -> bool {
    let letters = |text: &str| text.replace(|it: char| !it.is_ascii_alphanumeric(), "");
    letters(prompt).contains(&letters(PROBE))
}

/// A chat's `tools`, changed as a router with the template would have changed them.
pub fn with_schemas_described(tools: &[u8]) -> Option<Vec<u8>> {
    let tools = Parser::new(Effort::Full).parse(tools).ok()?;
    let tools = read::items(&tools).ok()?.iter().map(|tool| {
        let tool = Record::of(tool)?;
        Some(tool.clone().with_some("function", tool.get("function").and_then(described)))
    });
    Some(json::compact(&list(tools.collect::<Option<Vec<_>>>()?)))
}

pub(crate) fn prints_schemas(render: impl Fn(&Chat) -> Option<String>) -> bool {
    let function = Parser::new(Effort::Full).parse(probing_function().as_bytes());
    let tools = function.ok().map(|function| vec![Tool { function, defer_loading: None }]);
    let chat = Chat { tools, ..Chat::new(vec![Message::new("user", Text::from("?"))]) };
    render(&chat).is_some_and(|it| shows_schema(&it))
}

pub(crate) fn describe_schemas(chat: &mut Chat) {
    for tool in chat.tools.iter_mut().flatten() {
        described(&tool.function).into_iter().for_each(|it| tool.function = it);
    }
}

/// It is none if the function takes no arguments.
fn described(function: &Value) -> Option<Value> {
    let schema = Record::of(function)?.get("parameters")?;
    let says_something = |(keyword, value): &(Text, Value)| &**keyword != "type" && value.is_true();
    Record::of(schema)?.fields().iter().any(says_something).then_some(())?;
    let paragraph = Text::from(format!("{LABEL}{}", utf8(&json::compact(schema))));
    let mut tool = Tool { function: function.clone(), defer_loading: None };
    tool.set_description(|given| {
        Text::join(&Vec::from_iter(given.into_iter().chain([paragraph])), "\n\n")
    });
    Some(tool.function)
}
