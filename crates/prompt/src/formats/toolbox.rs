//! The functions that a request offers the model, and its rules about calling them.

use std::collections::{HashMap, HashSet};

use minijinja::Value;

use super::{NOT_CARRIED, Translation};
use crate::chat::Tool;
use crate::error::Fault;
use crate::json::read::{Read, each, string};
use crate::json::{self, Record, typed};
use crate::text::{Text, utf8};

pub(super) enum Choice {
    Auto,
    None,
    Required,
    Named(Text),
}

/// A template sees one list of tools, so it gets those that are offered at the conversation's end.
#[derive(Default)]
pub(super) struct Toolbox {
    /// By name. A definition in a later list replaces an earlier one.
    functions: Record,
    /// Those of the latest list.
    listed: Record,
    withdrawn: Record,
    /// The type of the request's tool for searching the web, which only a provider can run.
    pub web_search: Option<Text>,
    /// A custom tool whose grammar would have to bind the model.
    pub grammar_of: Option<Text>,
    /// Whether the provider was to search among the deferred tools. All are then shown at once.
    pub loads_all: bool,
    /// What is said of a group of functions, and their names.
    pub groups: Vec<(Text, Vec<Text>)>,
}

impl Toolbox {
    pub fn begin_list(&mut self) {
        self.listed = Record::default();
    }

    /// `given` is the tool as it was sent. The texts in `description` become paragraphs.
    pub fn define(
        &mut self,
        name: Text,
        description: impl IntoIterator<Item = Option<Text>>,
        parameters: Option<Value>,
        given: &Record,
    ) -> Read<()> {
        given.read("allowed_callers", |callers| {
            match each::<_, Vec<_>>(callers, string)?.contains(&"direct") {
                true => Ok(()),
                false => Err(Fault::new("must include `direct`, as only the model calls tools")),
            }
        })?;
        let texts: Vec<_> = description.into_iter().flatten().collect();
        let function = (Record::default().with("name", &name))
            .with_some("description", (!texts.is_empty()).then(|| Text::join(&texts, "\n\n")))
            .with_some("parameters", parameters)
            .with_fields(given, &["strict", "defer_loading"]);
        let function = Value::from(function);
        if self.listed.get(&name).is_some_and(|it| json::compact(it) != json::compact(&function)) {
            return Err(same_name(&name));
        }
        self.listed.set(name.clone(), function.clone());
        self.withdrawn.set(name.clone(), false.into());
        self.functions.set(name, function);
        Ok(())
    }

    pub fn has(&self, name: &str) -> bool {
        self.functions.get(name).is_some()
    }

    /// Withdraws a tool, or offers it from now on even if it was deferred.
    pub fn set_offered(&mut self, name: Text, is_offered: bool) -> Read<()> {
        let function = self.functions.get(&name).ok_or_else(|| not_offered(&name).at("name"))?;
        self.functions.set(name.clone(), loaded(function));
        self.withdrawn.set(name, (!is_offered).into());
        Ok(())
    }

    /// Neither engine can limit calls to some of the tools that it shows, so the rest are withdrawn.
    pub fn keep_only(&mut self, is_allowed: impl Fn(&str) -> bool) {
        for (name, _) in self.functions.fields().iter().filter(|(name, _)| !is_allowed(name)) {
            self.withdrawn.set(name.clone(), true.into());
        }
    }

    pub fn offer(
        self,
        Translation { chat, settings, loss }: &mut Translation,
        choice: Option<Choice>,
        is_parallel: Option<bool>,
    ) -> Read<()> {
        let is_offered = |name: &str| self.withdrawn.get(name).is_some_and(|it| !it.is_true());
        let functions = self.functions.fields().iter().filter(|(name, _)| is_offered(name));
        let (names, mut tools): (Vec<_>, Vec<_>) = functions
            .map(|(name, it)| (&**name, Tool { function: it.clone(), defer_loading: None }))
            .unzip();
        let chosen = match &choice {
            Some(Choice::Named(chosen)) => names.iter().position(|name| *name == &**chosen),
            _ => None,
        };
        // A model cannot be made to call a tool that it does not see.
        let loads_all = self.loads_all
            || matches!(choice, Some(Choice::Required)) && tools.iter().all(Tool::is_deferred);
        for (place, tool) in tools.iter_mut().enumerate() {
            if loads_all || chosen == Some(place) {
                tool.function = loaded(&tool.function);
            }
        }
        describe_groups(&self.groups, &names, &mut tools, chosen);
        let needs_search = match choice {
            None | Some(Choice::Auto) => tools.is_empty(),
            Some(Choice::Required) => true,
            Some(Choice::None | Choice::Named(_)) => false,
        };
        let may_call_any = matches!(choice, None | Some(Choice::Auto | Choice::Required));
        if let Some(kind) = self.web_search.as_deref().filter(|_| may_call_any) {
            let advice = match kind {
                "web_search" => r#". In Codex, set `web_search = "disabled"`"#,
                _ => "",
            };
            let problem = format_args!("a tool of type `{kind}` {NOT_CARRIED}{advice}");
            let fault = Fault::new(problem).at("tools");
            if needs_search {
                return Err(fault);
            }
            loss.get_or_insert(fault);
        }
        if let Some(name) = self.grammar_of.as_deref() {
            let advice = match name {
                "apply_patch" | "exec" => ". In Codex, set `model` to a name that is not OpenAI's",
                _ => "",
            };
            let problem = format_args!(
                "the `grammar` in the `format` of `{name}` cannot be enforced{advice}"
            );
            loss.get_or_insert(Fault::new(problem).at("tools"));
        }
        let choice = choice.map(|choice| match choice {
            Choice::Auto => Ok(Value::from("auto")),
            Choice::None => Ok("none".into()),
            Choice::Required if tools.is_empty() => Err(Fault::new("needs a tool to call")),
            Choice::Required => Ok("required".into()),
            Choice::Named(name) if !is_offered(&name) => Err(not_offered(&name)),
            Choice::Named(name) => {
                Ok(typed("function").with("function", Record::default().with("name", name)).into())
            }
        });
        let choice = choice.transpose().map_err(|fault| fault.at("tool_choice"))?;
        if !tools.is_empty() {
            (chat.tools, chat.tool_choice) = (Some(tools), choice);
            *settings = std::mem::take(settings).with_some("parallel_tool_calls", is_parallel);
        }
        Ok(())
    }
}

/// Each group is described once, with the one of its tools that the model is surest to see. A later
/// description replaces an earlier one.
fn describe_groups(
    groups: &[(Text, Vec<Text>)],
    names: &[&str],
    tools: &mut [Tool],
    chosen: Option<usize>,
) {
    let places: HashMap<_, _> =
        names.iter().copied().zip(0..).filter(|_| !groups.is_empty()).collect();
    let mut described = HashSet::new();
    for (about, members) in groups.iter().rev() {
        let members = members.iter().filter_map(|name| places.get(&**name).copied());
        let surest =
            members.min_by_key(|&it: &usize| (Some(it) != chosen, tools[it].is_deferred()));
        if let Some(place) = surest.filter(|&it| described.insert(it)) {
            tools[place].set_description(|own| Text::join([about].into_iter().chain(&own), "\n\n"));
        }
    }
}

pub(super) fn same_name(name: &str) -> Fault {
    Fault::new(format_args!("the model would know two different tools as `{name}`: rename one"))
}

pub(super) fn not_offered(name: &str) -> Fault {
    Fault::new(format_args!("`{name}` is not among the tools that the model is offered"))
}

/// A paragraph for a tool's description, from a field that a chat's tools lack.
pub(super) fn described(label: &str, value: Option<&Value>) -> Option<Text> {
    value.map(|value| format!("{label}: {}", utf8(&json::compact(value))).into())
}

fn loaded(function: &Value) -> Value {
    let function = Record::of(function).expect("a function is an object");
    Record::default().with_fields(function, &["name", "description", "parameters", "strict"]).into()
}
