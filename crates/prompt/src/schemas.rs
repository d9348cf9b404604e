//! Shows a model the shape of a tool's arguments, where its template prints only part of the schema.

use std::borrow::Cow;

use minijinja::Value;

use crate::chat::{Chat, Message, Tool};
use crate::json::{self, Record, list, read, typed};
use crate::text::{Text, utf8};

const LABEL: &str = "The JSON schema of its arguments: ";
/// Below a schema's own `properties`, these say what an argument has to look like.
const KEYWORDS: [&str; 7] = ["$ref", "anyOf", "oneOf", "allOf", "enum", "items", "properties"];
const PROBE: &str = "probedword";

/// The keywords whose content a template leaves out.
#[derive(Default)]
pub(crate) struct Unprinted(Vec<&'static str>);

impl Unprinted {
    pub fn probe(render: impl Fn(&Chat) -> Option<String>) -> Self {
        let object = |name: &str, schema: Record| {
            typed("object").with("properties", Record::default().with(name, schema))
        };
        let inner = || object(PROBE, typed("string"));
        let omits = |keyword: &&str| {
            let parameters = match *keyword {
                "$ref" => object("a", Record::default().with("$ref", "#/$defs/A"))
                    .with("$defs", Record::default().with("A", inner())),
                "enum" => object("a", typed("string").with("enum", list([PROBE]))),
                "items" => object("a", typed("array").with("items", inner())),
                "properties" => object("a", inner()),
                union => object("a", Record::default().with(union, list([inner()]))),
            };
            let function = (Record::default().with("name", "probed").with("description", "<tool>"))
                .with("parameters", parameters);
            let tools = Some(vec![Tool { function: function.into(), defer_loading: None }]);
            let chat = Chat { tools, ..Chat::new(vec![Message::new("user", Text::from("?"))]) };
            render(&chat).is_some_and(|it| it.contains("<tool>") && !it.contains(PROBE))
        };
        Self(KEYWORDS.into_iter().filter(omits).collect())
    }

    /// Puts the whole schema into the description of each tool that would lose a part of it.
    pub fn spell_out(&self, chat: &mut Cow<Chat>) {
        for place in 0..chat.tools.as_ref().filter(|_| !self.0.is_empty()).map_or(0, Vec::len) {
            let function = chat.tools.as_ref().and_then(|it| Record::of(&it[place].function));
            let Some(schema) = function.and_then(|it| it.get("parameters")) else { continue };
            if self.hides(schema, true) {
                let paragraph = Text::from(format!("{LABEL}{}", utf8(&json::compact(schema))));
                let Some(tools) = &mut chat.to_mut().tools else { continue };
                tools[place].set_description(|given| {
                    Text::join(&Vec::from_iter(given.into_iter().chain([paragraph])), "\n\n")
                });
            }
        }
    }

    fn hides(&self, schema: &Value, is_top: bool) -> bool {
        let Some(schema) = Record::of(schema) else { return false };
        KEYWORDS.into_iter().any(|keyword| {
            let Some(value) = schema.get(keyword) else { return false };
            let within = |it| self.hides(it, false);
            self.0.contains(&keyword) && !(is_top && keyword == "properties")
                || match (keyword, Record::of(value)) {
                    ("properties", Some(all)) => all.fields().iter().any(|(_, it)| within(it)),
                    ("items", Some(_)) => within(value),
                    _ => read::items(value).is_ok_and(|all| all.iter().any(within)),
                }
        })
    }
}
