//! Shows a model the shape of a tool's arguments, where its template prints only part of the schema.

use std::borrow::Cow;

use minijinja::Value;

use crate::chat::{Chat, Message, Tool};
use crate::cost::Effort;
use crate::json::{self, Parser, Record, list, read, typed};
use crate::text::{Text, utf8};

const LABEL: &str = "The JSON schema of its arguments: ";
/// Below a schema's own `properties`, these say what an argument has to look like.
const KEYWORDS: &str = "$ref anyOf oneOf allOf enum items properties const default pattern format \
    minLength maxLength minimum maximum exclusiveMinimum exclusiveMaximum multipleOf minItems \
    maxItems uniqueItems prefixItems contains additionalProperties patternProperties \
    propertyNames minProperties maxProperties dependentRequired dependentSchemas not if";
/// It can stand for a word and for a number.
const PROBE: u32 = 1973;

/// The keywords whose content a template leaves out.
#[derive(Default)]
pub struct Unprinted(Vec<&'static str>);

/// A function that has [`PROBE`] only within `keyword`.
fn probing_function(keyword: &str) -> Record {
    let object = |name: &str, schema: Record| {
        typed("object").with("properties", Record::default().with(name, schema))
    };
    let word = format!("a{PROBE}");
    let inner = || object(&word, typed("string"));
    let argument = match keyword {
        "$ref" => Record::default().with(keyword, "#/$defs/A"),
        "anyOf" | "oneOf" | "allOf" => Record::default().with(keyword, list([inner()])),
        "enum" => typed("string").with(keyword, list([&*word])),
        "const" | "default" | "format" => typed("string").with(keyword, &*word),
        "pattern" => typed("string").with(keyword, format!("^{word}$")),
        "items" | "contains" => typed("array").with(keyword, inner()),
        "prefixItems" => typed("array").with(keyword, list([inner()])),
        "properties" => inner(),
        "additionalProperties" | "propertyNames" | "not" | "if" => {
            typed("object").with(keyword, inner())
        }
        "patternProperties" | "dependentRequired" | "dependentSchemas" => {
            typed("object").with(keyword, Record::default().with(&word, typed("string")))
        }
        _ if keyword.ends_with("Length") => typed("string").with(keyword, PROBE),
        _ if keyword.ends_with("Items") => typed("array").with(keyword, PROBE),
        _ if keyword.ends_with("Properties") => typed("object").with(keyword, PROBE),
        _ => typed("integer").with(keyword, PROBE),
    };
    let definitions = (keyword == "$ref").then(|| Record::default().with("A", inner()));
    (Record::default().with("name", "probed").with("description", "<tool>"))
        .with("parameters", object("a", argument).with_some("$defs", definitions))
}

/// The tools of a chat that has been written for an engine.
fn read_tools(json: &[u8]) -> Option<Vec<Record>> {
    let tools = Parser::new(Effort::Full).parse(json).ok()?;
    read::items(&tools).ok()?.iter().map(|it| Record::of(it).cloned()).collect()
}

/// These serve a bridge, which tries its engine's template if routers lack that.
impl Unprinted {
    pub fn new(keywords: Vec<&'static str>) -> Self {
        Self(keywords)
    }

    /// Those that a chat's `tools` use, and that a template may leave out.
    pub fn keywords_in(tools: &[u8]) -> Vec<&'static str> {
        let tools = read_tools(tools).unwrap_or_default();
        let is_used = |&keyword: &&'static str| {
            let mut functions = tools.iter().filter_map(|it| it.get("function"));
            functions.any(|it| Self(vec![keyword]).hidden_schema(it).is_some())
        };
        KEYWORDS.split_whitespace().filter(is_used).collect()
    }

    /// The JSON of a tool whose rendering [`Self::is_shown_by`] judges.
    pub fn probing_tool(keyword: &str) -> Vec<u8> {
        json::compact(&typed("function").with("function", probing_function(keyword)).into())
    }

    /// Whether a prompt has the probing tool, but not its keyword's content.
    pub fn is_shown_by(prompt: &str) -> bool {
        prompt.contains("<tool>") && !prompt.contains(&PROBE.to_string())
    }

    /// A chat's `tools`, changed as a router with the template would have changed them.
    pub fn spell_out_json(&self, tools: &[u8]) -> Option<Vec<u8>> {
        let tools = read_tools(tools)?.into_iter().map(|tool| {
            let function = tool.get("function").and_then(|it| self.spelt_out(it));
            tool.with_some("function", function)
        });
        Some(json::compact(&list(tools)))
    }
}

impl Unprinted {
    pub(crate) fn probe(render: impl Fn(&Chat) -> Option<String>) -> Self {
        let omits = |keyword: &&str| {
            let tool = Tool { function: probing_function(keyword).into(), defer_loading: None };
            let question = Message::new("user", Text::from("?"));
            let chat = Chat { tools: Some(vec![tool]), ..Chat::new(vec![question]) };
            render(&chat).is_some_and(|it| Self::is_shown_by(&it))
        };
        Self(KEYWORDS.split_whitespace().filter(omits).collect())
    }

    /// Puts the whole schema into the description of each tool that would lose a part of it.
    pub(crate) fn spell_out(&self, chat: &mut Cow<Chat>) {
        for place in 0..chat.tools.as_ref().filter(|_| !self.0.is_empty()).map_or(0, Vec::len) {
            let function = chat.tools.as_ref().and_then(|it| self.spelt_out(&it[place].function));
            if let Some(function) = function
                && let Some(tools) = &mut chat.to_mut().tools
            {
                tools[place].function = function;
            }
        }
    }

    fn spelt_out(&self, function: &Value) -> Option<Value> {
        let schema = json::compact(self.hidden_schema(function)?);
        let paragraph = Text::from(format!("{LABEL}{}", utf8(&schema)));
        let mut tool = Tool { function: function.clone(), defer_loading: None };
        tool.set_description(|given| {
            Text::join(&Vec::from_iter(given.into_iter().chain([paragraph])), "\n\n")
        });
        Some(tool.function)
    }

    fn hidden_schema<'a>(&self, function: &'a Value) -> Option<&'a Value> {
        Record::of(function)?.get("parameters").filter(|it| self.hides(it, true))
    }

    fn hides(&self, schema: &Value, is_top: bool) -> bool {
        let Some(schema) = Record::of(schema) else { return false };
        schema.fields().iter().any(|(keyword, value)| {
            let within = |it| self.hides(it, false);
            let says_more = match &**keyword {
                "properties" => !is_top,
                // Nearly every schema forbids other arguments, and models add none.
                "additionalProperties" => {
                    Record::of(value).is_some_and(|it| !it.fields().is_empty())
                }
                _ => true,
            };
            says_more && self.0.contains(&&**keyword)
                || match (&**keyword, Record::of(value)) {
                    ("properties", Some(all)) => all.fields().iter().any(|(_, it)| within(it)),
                    ("items", Some(_)) => within(value),
                    _ => read::items(value).is_ok_and(|all| all.iter().any(within)),
                }
        })
    }
}
