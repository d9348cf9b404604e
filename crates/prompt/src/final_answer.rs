//! Lets a model both call tools and end with JSON of the form that its client has asked for.
//!
//! At the providers a format binds only the final text. Engines bind the whole answer to it, so that
//! no call is possible. They can all force a call, though, so the final text becomes one more
//! function's arguments, and the model must call that function or another.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use minijinja::Value;
use serde_json::value::RawValue;

use crate::Body;
use crate::body::Input;
use crate::chat::{Chat, Tool};
use crate::error::Fault;
use crate::formats::Translation;
use crate::json::{self, Record, list, read, typed};
use crate::schema_check::fits;
use crate::schema_names::kept_apart;
use crate::schema_types::{CHOICES, DEFINITIONS, with_types};
use crate::text::utf8;

const DESCRIPTION: &str = "Gives the user your final answer, and ends your turn. Call it by itself, \
    once you need no other tool.";

/// The function whose call is to reach the client as the answer's text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalAnswer {
    pub name: String,
    /// The one argument that holds the text, if that is not all of them.
    pub argument: Option<&'static str>,
    /// That argument is a string, and the client gets its text and not its JSON.
    pub is_text: bool,
    /// The schema of its arguments, as JSON.
    pub parameters: Arc<str>,
}

impl FinalAnswer {
    /// An engine's parser does not always give back what its grammar allowed.
    pub fn takes(&self, arguments: &HashMap<String, &RawValue>) -> bool {
        fits(&self.parameters, arguments, self.argument)
    }
}

impl Body {
    pub fn final_answer(&self) -> Option<FinalAnswer> {
        let Input::Chat(chat) = &self.content.input else { return None };
        chat.final_answer.as_ref().map(|(it, _)| it.clone())
    }
}

impl Chat {
    /// A stand-in calls nothing, so only an engine gets this chat.
    pub fn with_final_answer(&self) -> Option<Self> {
        let (FinalAnswer { name, .. }, tool) = self.final_answer.as_ref()?;
        let mut chat = Self { tool_choice: Some("required".into()), ..self.clone() };
        chat.tools.get_or_insert_default().push(tool.clone());
        // llama.cpp lets a model write text before a forced call, which could then be its answer.
        chat.instruct([format!("Give your final answer only by calling `{name}`.").into()]);
        Some(chat)
    }
}

impl Translation {
    /// Call this once the tools have been offered.
    pub fn set_format(&mut self, format: Option<Record>) {
        let schema = format.as_ref().and_then(schema_of);
        let free_form = self.settings.get("structured_outputs").and_then(Record::of);
        let has_rule = free_form.is_some_and(|it| it.get("structural_tag").is_none());
        let is_free = is_free(self.chat.tool_choice.as_ref());
        if has_rule && self.chat.may_call() && is_free {
            let problem = "would keep the model from calling any tool: use the API's own `format`";
            self.loss.get_or_insert(Fault::new(problem).at("structured_outputs"));
        }
        if schema.is_some() && self.chat.continue_final_message {
            let problem = "an answer that is continued cannot have a `format`, since engines would \
                begin its JSON again";
            self.loss.get_or_insert(Fault::new(problem));
        }
        match schema.filter(|_| self.chat.may_call()) {
            None => format
                .into_iter()
                .for_each(|it| self.settings.set("response_format".into(), it.into())),
            Some(given) if is_free => match function(&self.chat, &given) {
                Ok(function) => self.chat.final_answer = Some(function),
                Err(fault) => _ = self.loss.get_or_insert(fault),
            },
            // A forced call has no text to bind, and llama.cpp would let the format prevent it.
            Some(_) => {}
        }
    }
}

/// Whether the model may choose between a call and text.
pub(crate) fn is_free(tool_choice: Option<&Value>) -> bool {
    tool_choice.is_none_or(|it| it.as_str() == Some("auto"))
}

/// A format's `schema`, with its `name` and `description`. Plain text has none.
pub(crate) fn schema_of(format: &Record) -> Option<Record> {
    // llama.cpp and SGLang also take a schema beside the type.
    let beside = || format.get("schema").map(|_| format.clone());
    match format.get("type")?.as_str()? {
        "json_object" => beside().or(Some(Record::default().with("schema", typed("object")))),
        "json_schema" => format.get("json_schema").and_then(Record::of).cloned().or_else(beside),
        _ => None,
    }
}

pub(crate) fn function(chat: &Chat, given: &Record) -> Result<(FinalAnswer, Tool), Fault> {
    let schema = given.read("schema", read::object)?.cloned().unwrap_or_default();
    let names = chat.tools.iter().flatten().filter_map(|it| Record::of(&it.function)?.get("name"));
    let taken: HashSet<_> = names.filter_map(Value::as_str).collect();
    // It stays short whatever the tools are called, since each reference of the schema may repeat it.
    let numbered = (2..).map(|number| format!("final_answer_{number}"));
    let mut names = ["final_answer".into(), "final_answer_".into()].into_iter().chain(numbered);
    let name: String = names.find(|it| !taken.contains(&**it)).expect("the numbers never end");
    // Many models write each argument between tags, which can be only those that are named.
    let has_arguments = schema.get("type").and_then(Value::as_str) == Some("object")
        && schema.get("properties").and_then(Record::of).is_some_and(|it| !it.fields().is_empty());
    let text = json::compact(&schema.clone().into());
    let targets = Vec::from_iter(utf8(&text).split(r##""$ref":"#"##).skip(1));
    let is_anchor = |target: &&str| !target.starts_with(['/', '"']);
    let is_defined = |path: &str| DEFINITIONS.iter().any(|it| path.starts_with(&format!("/{it}/")));
    let can_wrap = targets.iter().all(|it| is_defined(it) || is_anchor(it));
    // Their parsers look for an argument's type only under `properties`.
    let hides_types = targets.iter().any(is_anchor)
        || CHOICES.iter().chain(&["$ref"]).any(|it| schema.get(it).is_some());
    if !has_arguments && !can_wrap {
        return Err(Fault::new(
            "beside tools, a `format` whose schema has no `properties` may refer only to its `$defs`",
        ));
    }
    let argument = (!has_arguments || hides_types && can_wrap).then_some("answer");
    let parameters = match argument {
        Some(argument) => wrapped(&schema, argument),
        None => schema,
    };
    let tools = chat.tools.iter().flatten().map(|it| &it.function);
    let sent = with_types(&kept_apart(&parameters, tools, &name));
    let parameters = Arc::from(utf8(&json::compact(&parameters.into())));
    let text = |field| given.get(field).and_then(Value::as_str);
    let title = text("name").map(|it| format!("Its format is called `{it}`."));
    let description = [Some(DESCRIPTION), title.as_deref(), text("description")];
    let function = (Record::default().with("name", &*name))
        .with("description", Vec::from_iter(description.into_iter().flatten()).join("\n\n"))
        .with("parameters", sent)
        .with("strict", true);
    let tool = Tool { function: function.into(), defer_loading: None };
    Ok((FinalAnswer { name, argument, is_text: false, parameters }, tool))
}

/// An object whose one member has `schema`. Definitions stay at the top, where references lead.
fn wrapped(schema: &Record, member: &str) -> Record {
    let names = schema.fields().iter().map(|(name, _)| &**name);
    let own = Vec::from_iter(names.filter(|it| !DEFINITIONS.contains(it)));
    let members = Record::default().with(member, Record::default().with_fields(schema, &own));
    (typed("object").with("properties", members).with("required", list([member])))
        .with("additionalProperties", false)
        .with_fields(schema, &DEFINITIONS)
}
