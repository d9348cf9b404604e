//! The Responses API's kinds of tools, each shown to the model as a plain function.
//!
//! The functions' names are vLLM's, so that a model calls a tool alike with or without a router.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use minijinja::Value;

use crate::error::Fault;
use crate::formats::toolbox::{Choice, Toolbox, described, not_offered, same_name};
use crate::formats::{object_with, off, one_of, only, unsupported};
use crate::json::read::{Read, any_object, each, object, string, text};
use crate::json::{Record, list, typed};
use crate::text::Text;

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
    pub offered: Toolbox,
    /// What each function stands for, and its place by its name.
    meanings: Vec<ToolAlias>,
    places: HashMap<String, usize>,
    /// The functions of the list that is being read.
    added: Vec<Text>,
}

impl Tools {
    /// Gives the names of their functions.
    pub fn add_all(&mut self, tools: &Value) -> Read<Vec<Text>> {
        self.offered.begin_list();
        each::<_, ()>(tools, |tool| {
            let tool = object(tool)?;
            if tool.need("type", string)? != "namespace" {
                return self.add(tool, None);
            }
            only(tool, &[&["type", "name", "description", "tools"]])?;
            let namespace = tool.need("name", namespace)?;
            let (about, first) = (tool.read("description", string)?, self.added.len());
            tool.need("tools", |all| {
                each::<_, ()>(all, |it| self.add(object(it)?, Some(namespace)))
            })?;
            if let Some(about) = about.filter(|it| !it.is_empty()) {
                let about = format!("About all `{namespace}__` tools: {about}").into();
                self.offered.groups.push((about, self.added[first..].to_vec()));
            }
            Ok(())
        })?;
        Ok(std::mem::take(&mut self.added))
    }

    fn add(&mut self, tool: &Record, namespace: Option<&str>) -> Read<()> {
        let with = |known: &[&str]| {
            only(
                tool,
                &[&["type", "description", "defer_loading", "allowed_callers", "async"], known],
            )?;
            tool.read("async", off)
        };
        let mut description = tool.read("description", text)?;
        let parameters = tool.read("parameters", any_object)?;
        let (kind, name, more, parameters) = match tool.need("type", string)? {
            "function" => {
                with(&["name", "parameters", "strict", "output_schema"])?;
                let output = described("The schema of its output", tool.get("output_schema"));
                (ToolKind::Function, tool.need("name", text)?, output, parameters)
            }
            "custom" => {
                with(&["name", "format"])?;
                let grammar = tool.read("format", grammar)?.flatten();
                let name = tool.need("name", text)?;
                if grammar.is_some() {
                    self.offered.grammar_of = Some(name.clone());
                }
                (ToolKind::Custom, name, grammar, Some(CUSTOM_SCHEMA.clone()))
            }
            "tool_search" if tool.read("execution", string)? == Some("client") => {
                with(&["execution", "parameters"])?;
                description.get_or_insert_with(|| {
                    "Search for tools that are not loaded yet and load the matching ones.".into()
                });
                let schema = one_string("query", "What to search the available tools for.");
                (ToolKind::Search, SEARCH_FUNCTION.into(), None, parameters.or(Some(schema.into())))
            }
            "tool_search" => {
                self.offered.loads_all = true;
                return Ok(());
            }
            kind if is_web_search(kind) => {
                self.offered.web_search = Some(kind.into());
                return Ok(());
            }
            // OpenAI runs some of the others. The rest have no schema, as its models know them.
            kind => return Err(unsupported("a tool", kind)),
        };
        let function = qualified(namespace, name.clone());
        self.name(ToolAlias {
            function: function.to_string(),
            name: name.to_string(),
            namespace: namespace.map(str::to_owned),
            kind,
        })?;
        self.added.push(function.clone());
        self.offered.define(function, [description, more], parameters, tool)
    }

    /// A tool may be defined again, but no other may take its function's name.
    fn name(&mut self, tool: ToolAlias) -> Read<()> {
        let Some(&place) = self.places.get(&tool.function) else {
            self.places.insert(tool.function.clone(), self.meanings.len());
            self.meanings.push(tool);
            return Ok(());
        };
        let known = &mut self.meanings[place];
        let is_search = |it: &ToolAlias| it.kind == ToolKind::Search;
        if known.name != tool.name || is_search(known) != is_search(&tool) {
            return Err(same_name(&tool.function));
        }
        *known = tool;
        Ok(())
    }

    pub fn aliases(&mut self) -> Vec<ToolAlias> {
        self.meanings.retain(|it| it.kind != ToolKind::Function || it.namespace.is_some());
        std::mem::take(&mut self.meanings)
    }

    pub fn choose(&mut self, value: &Value) -> Read<Choice> {
        let Some(choice) = Record::of(value) else { return mode(value) };
        if choice.need("type", string)? != "allowed_tools" {
            return self.chosen(choice).map(Choice::Named);
        }
        only(choice, &[&["type", "mode", "tools"]])?;
        let mut allows_search = false;
        let allowed: HashSet<_> = choice.need("tools", |all| {
            each(all, |tool| match object(tool)? {
                tool if is_web_search(tool.need("type", string)?) => {
                    allows_search = true;
                    Ok(None)
                }
                tool => self.chosen(tool).map(|name| Some(name.to_string())),
            })
        })?;
        self.offered.keep_only(|name| allowed.contains(&Some(name.to_owned())));
        self.offered.web_search.take_if(|_| !allows_search);
        choice.need("mode", mode)
    }

    /// The function of a tool that a choice names.
    fn chosen(&self, tool: &Record) -> Read<Text> {
        let name = match tool.need("type", string)? {
            "function" | "custom" => function_name(only(tool, &[&["type", "name", "namespace"]])?)?,
            "tool_search" => SEARCH_FUNCTION.into(),
            kind => return Err(unsupported("a tool choice", kind)),
        };
        if self.offered.has(&name) { Ok(name) } else { Err(not_offered(&name)) }
    }
}

fn is_web_search(kind: &str) -> bool {
    kind.starts_with("web_search")
}

fn mode(value: &Value) -> Read<Choice> {
    Ok(match one_of(&["auto", "none", "required"])(value)? {
        "auto" => Choice::Auto,
        "none" => Choice::None,
        _ => Choice::Required,
    })
}

/// It is copied into the name of each of its tools, so it has to be short.
fn namespace(name: &Value) -> Read<&str> {
    const MAX_BYTES: usize = 128;
    let too_long = || Fault::new(format_args!("must be at most {MAX_BYTES} bytes"));
    Some(string(name)?).filter(|name| name.len() <= MAX_BYTES).ok_or_else(too_long)
}

fn grammar(format: &Value) -> Read<Option<Text>> {
    let format = object_with(format, &["type", "syntax", "definition"])?;
    if format.need("type", one_of(&["text", "grammar"]))? == "text" {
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
