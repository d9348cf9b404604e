//! The fields by which a chat completion binds its whole answer, on any engine.

use minijinja::Value;

use crate::body::is_true_to_engines;
use crate::error::Fault;
use crate::final_answer::schema_of;
use crate::json::read::{self, Read};
use crate::json::{Parser, Record, typed};

const NESTED: &str = "structured_outputs";

/// OpenAI's, vLLM's, those of its older releases, SGLang's two and llama.cpp's two.
pub(crate) const FIELDS: [&str; 10] = [
    "response_format",
    NESTED,
    "guided_json",
    "guided_choice",
    "guided_regex",
    "guided_grammar",
    "regex",
    "ebnf",
    "json_schema",
    "grammar",
];

pub(crate) enum Rule {
    /// It has a `schema`, as a format does.
    Json(Record),
    /// The same for a string, whose text is the answer.
    Choice(Record),
    /// No schema can say what the field of this name does.
    Other(String),
}

/// The rules that one of the [`FIELDS`] makes. A structural tag is none, as it is how a client
/// provides for calls itself.
pub(crate) fn read(name: &str, value: &Value, parser: &mut Parser) -> Read<Vec<Rule>> {
    let format = |schema: Record| Record::default().with("schema", schema);
    let rule = match name {
        _ if value.is_none() || value.as_str() == Some("") => None,
        "response_format" => Record::of(value).and_then(schema_of).map(Rule::Json),
        NESTED => return nested(read::object(value)?, parser),
        "json" | "guided_json" | "json_schema" => {
            let parsed = value.as_str().map(|it| parser.parse(it.as_bytes())).transpose();
            let parsed = parsed.map_err(|_| Fault::new("is not a JSON schema"))?;
            Some(Rule::Json(format(read::object(parsed.as_ref().unwrap_or(value))?.clone())))
        }
        "json_object" => is_true_to_engines(value).then(|| Rule::Json(format(typed("object")))),
        "choice" | "guided_choice" => {
            let choices: Vec<_> = read::each(value, read::string)?;
            let schema = typed("string").with("enum", value.clone());
            (!choices.is_empty()).then(|| Rule::Choice(format(schema)))
        }
        _ => value.is_true().then(|| Rule::Other(name.into())),
    };
    Ok(Vec::from_iter(rule))
}

fn nested(options: &Record, parser: &mut Parser) -> Read<Vec<Rule>> {
    let mut rules = Vec::new();
    if options.get("structural_tag").is_none() {
        for (name, value) in options.fields() {
            rules.extend(read(name, value, parser).map_err(|fault| fault.at(&**name))?);
        }
    }
    Ok(rules)
}
