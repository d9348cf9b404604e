//! The Responses API's kinds of tools, each shown to the model as a plain function.
//!
//! The names and wording are vLLM's, so that a model gets the same prompt with or without a router.

use std::sync::LazyLock;

use minijinja::Value;

use crate::chat::Tool;
use crate::error::Fault;
use crate::json::read::{Read, any_object, each, object, string, text};
use crate::json::{self, Layout, Record, list, typed};
use crate::text::{Text, utf8};

/// The one argument of a custom tool's function.
pub(super) const CUSTOM_INPUT: &str = "input";
pub(super) const SEARCH_FUNCTION: &str = "tool_search";

static CUSTOM_SCHEMA: LazyLock<Value> = LazyLock::new(|| {
    let schema = one_string(CUSTOM_INPUT, "The text payload for this tool.");
    schema.with("additionalProperties", false).into()
});

/// A function that the model is shown, whose calls the client expects under another name or form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ToolAlias {
    pub function: String,
    pub name: String,
    pub namespace: Option<String>,
    pub kind: ToolKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ToolKind {
    Function,
    /// It takes free text, which is the function's argument `input`.
    Custom,
    /// The client's own search for more tools.
    Search,
}

/// The function that a call or a choice of tool names.
pub(super) fn function_name(item: &Record) -> Read<Text> {
    Ok(qualified(item.read("namespace", string)?, item.need("name", text)?))
}

fn qualified(namespace: Option<&str>, name: Text) -> Text {
    match namespace.filter(|namespace| !namespace.is_empty()) {
        Some(namespace) => format!("{namespace}__{}", &*name).into(),
        None => name,
    }
}

#[derive(Default)]
pub(super) struct Tools {
    /// By name. A later definition replaces an earlier one.
    functions: Record,
    aliases: Vec<ToolAlias>,
}

impl Tools {
    pub fn finish(self) -> (Option<Vec<Tool>>, Vec<ToolAlias>) {
        let tool = |(_, function): &(Text, Value)| Tool {
            function: function.clone(),
            defer_loading: None,
        };
        let tools: Vec<_> = self.functions.fields().iter().map(tool).collect();
        ((!tools.is_empty()).then_some(tools), self.aliases)
    }

    pub fn add_all(&mut self, tools: &Value) -> Read<()> {
        each(tools, |tool| {
            let tool = object(tool)?;
            if tool.need("type", string)? != "namespace" {
                return self.add(tool, None);
            }
            let namespace = tool.need("name", namespace)?;
            tool.need("tools", |all| each(all, |it| self.add(object(it)?, Some(namespace))))
        })
    }

    /// The tools that a search found, one to a line. They stay out of the list at the start of the
    /// prompt, so that a search does not change it.
    pub fn describe_found(&mut self, tools: &Value) -> Read<Text> {
        let mut found = Self::default();
        found.add_all(tools)?;
        self.aliases.append(&mut found.aliases);
        let line = |(_, function): &(Text, Value)| {
            let function = Record::of(function).expect("a function is an object");
            let shown = (Record::default().with_fields(function, &["name", "parameters"]))
                .with("type", "function")
                .with_fields(function, &["description"]);
            utf8(&json::write(&shown.into(), Layout::python()).expect("it came from JSON")).into()
        };
        Ok(Text::join(&found.functions.fields().iter().map(line).collect::<Vec<Text>>(), "\n"))
    }

    fn add(&mut self, tool: &Record, namespace: Option<&str>) -> Read<()> {
        let described = tool.read("description", text)?;
        let parameters = tool.read("parameters", any_object)?;
        let (kind, name, description, parameters) = match tool.need("type", string)? {
            "function" => (ToolKind::Function, tool.need("name", text)?, described, parameters),
            "custom" => {
                let grammar = tool.read("format", |format| grammar(object(format)?))?.flatten();
                let texts: Vec<_> = described.into_iter().chain(grammar).collect();
                let description = (!texts.is_empty()).then(|| Text::join(&texts, "\n\n"));
                (
                    ToolKind::Custom,
                    tool.need("name", text)?,
                    description,
                    Some(CUSTOM_SCHEMA.clone()),
                )
            }
            "tool_search" if tool.read("execution", string)? == Some("client") => {
                let description =
                    "Search for tools that are not loaded yet and load the matching ones.";
                let schema = one_string("query", "What to search the available tools for.");
                let (description, schema) =
                    (described.or(Some(description.into())), parameters.or(Some(schema.into())));
                (ToolKind::Search, SEARCH_FUNCTION.into(), description, schema)
            }
            // The others, such as web search, run on OpenAI's servers.
            _ => return Ok(()),
        };
        let function = qualified(namespace, name.clone());
        if kind != ToolKind::Function || namespace.is_some() {
            let (function, name) = (function.to_string(), name.to_string());
            self.aliases.push(ToolAlias {
                function,
                name,
                namespace: namespace.map(str::to_owned),
                kind,
            });
        }
        let definition = (Record::default().with("name", &function))
            .with_some("description", description)
            .with_some("parameters", parameters)
            .with_fields(tool, &["strict", "defer_loading"]);
        self.functions.set(function, definition.into());
        Ok(())
    }
}

/// It is copied into the name of each of its tools, so it has to be short.
fn namespace(name: &Value) -> Read<&str> {
    const MAX_BYTES: usize = 128;
    let too_long = || Fault::new(format_args!("must be at most {MAX_BYTES} bytes"));
    Some(string(name)?).filter(|name| name.len() <= MAX_BYTES).ok_or_else(too_long)
}

fn grammar(format: &Record) -> Read<Option<Text>> {
    if format.need("type", string)? != "grammar" {
        return Ok(None);
    }
    let (syntax, rules) = (format.need("syntax", string)?, format.need("definition", string)?);
    Ok(Some(
        format!("The `{CUSTOM_INPUT}` argument must match this {syntax} grammar:\n{rules}").into(),
    ))
}

/// The schema of a function whose one argument is a string.
fn one_string(name: &str, description: &str) -> Record {
    let properties = Record::default().with(name, typed("string").with("description", description));
    typed("object").with("properties", properties).with("required", list([name]))
}
