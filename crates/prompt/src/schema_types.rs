//! Spells out the types that a schema gives only by a reference or a constant.
//!
//! Many models write each argument between tags. An engine's parser then learns an argument's type
//! from its `type` alone, and makes a string of any that has none.

use std::collections::{BTreeSet, HashMap};

use minijinja::Value;
use minijinja::value::ValueKind;

use crate::json::{Record, list, read};
use crate::text::Text;

pub(crate) const DEFINITIONS: [&str; 2] = ["$defs", "definitions"];
pub(crate) const CHOICES: [&str; 3] = ["anyOf", "oneOf", "allOf"];
const TYPES: [&str; 7] = ["object", "array", "string", "number", "integer", "boolean", "null"];
/// Definitions that refer to others are followed so far.
const LINKS: usize = 4;

type Types = BTreeSet<&'static str>;
/// By the reference that leads to each.
type Known = HashMap<String, Types>;

/// A schema that allows the same values.
pub(crate) fn with_types(schema: &Record) -> Record {
    let mut known = Known::from_iter(types(schema, &Known::new()).map(|it| ("#".into(), it)));
    for _ in 0..LINKS {
        for group in DEFINITIONS {
            let all = schema.get(group).and_then(Record::of).into_iter().flat_map(Record::fields);
            for (name, definition) in all {
                let found = Record::of(definition).and_then(|it| types(it, &known));
                known.extend(found.map(|it| (format!("#/{group}/{}", &**name), it)));
            }
        }
    }
    annotated(schema, &known)
}

/// All that its values can have, if that is known.
fn types(schema: &Record, known: &Known) -> Option<Types> {
    if let Some(given) = schema.get("type") {
        let names = read::items(given).unwrap_or(std::slice::from_ref(given));
        return names
            .iter()
            .map(|name| TYPES.into_iter().find(|it| name.as_str() == Some(it)))
            .collect();
    } else if let Some(path) = schema.get("$ref") {
        return known.get(path.as_str()?).cloned();
    } else if let Some(value) = schema.get("const") {
        return Some([type_of(value)].into());
    } else if let Some(values) = schema.get("enum") {
        return Some(read::items(values).ok()?.iter().map(type_of).collect());
    }
    let choices = read::items(CHOICES.into_iter().find_map(|it| schema.get(it))?).ok()?;
    choices.iter().try_fold(Types::new(), |all, it| Some(&all | &types(Record::of(it)?, known)?))
}

fn type_of(value: &Value) -> &'static str {
    match value.kind() {
        ValueKind::String => "string",
        ValueKind::Number if value.is_integer() => "integer",
        ValueKind::Number => "number",
        ValueKind::Bool => "boolean",
        ValueKind::None => "null",
        ValueKind::Seq => "array",
        _ => "object",
    }
}

fn annotated(schema: &Record, known: &Known) -> Record {
    let inner = |it: &Value| Record::of(it).map_or(it.clone(), |it| annotated(it, known).into());
    let mut changed = schema.clone().with_some("items", schema.get("items").map(inner));
    if let Some(members) = schema.get("properties").and_then(Record::of) {
        let add = |all: Record, (name, member): &(Text, Value)| all.with(name, inner(member));
        changed = changed.with("properties", members.fields().iter().fold(Record::default(), add));
    }
    for keyword in CHOICES {
        let choices = schema.get(keyword).and_then(|it| read::items(it).ok());
        changed = changed.with_some(keyword, choices.map(|all| list(all.iter().map(inner))));
    }
    let has = |keyword| schema.get(keyword).is_some();
    let is_implied = !has("type") && (has("$ref") || has("const"));
    match Vec::from_iter(is_implied.then(|| types(schema, known)).flatten().unwrap_or_default())[..]
    {
        [] => changed,
        [only] => changed.with("type", only),
        ref several => changed.with("type", list(several.iter().copied())),
    }
}
