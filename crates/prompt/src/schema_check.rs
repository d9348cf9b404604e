//! Whether a final answer fits its schema, in all that an engine's parser can spoil.
//!
//! A parser of tags takes the arguments apart, and passes on the JSON within each as it is. So only
//! the arguments themselves are checked: their names, types, fixed values and surrounding white space.
//! A client writes the schema, and references can make a short one endless, so the work is bounded.

use std::collections::HashMap;

use percent_encoding::percent_decode_str;
use regex_lite::RegexBuilder;
use serde_json::value::RawValue;
use serde_json::{Value, from_str, json};

const MOST_STEPS: usize = 100_000;
/// Reading so many bytes, or so many items of a list, is one step.
const STEP_BYTES: usize = 64;
const STEP_ITEMS: usize = 32;
const MOST_DEPTH: usize = 200;
/// So many patterns are tried, if they and their texts are so small.
const MOST_PATTERNS: usize = 32;
const PATTERN_BYTES: usize = 16 << 10;
const PATTERNED_BYTES: usize = 256;

/// False also if the schema's references take too long to follow. If the answer is an object within
/// one `wrapper` argument, its members are checked as arguments are.
pub(crate) fn fits(schema: &str, arguments: &Members, wrapper: Option<&str>) -> bool {
    // JSON allows numbers and halves of characters that a `Value` cannot hold. Those go unchecked.
    let root: Value = from_str(schema).unwrap_or_default();
    let mut check = Check { root: &root, anchors: HashMap::new(), steps: 0, patterns: 0 };
    check.find_anchors(&root);
    let inner = wrapper.and_then(|it| Some((it, from_str(arguments.get(it)?.get()).ok()?)));
    check.fits(&root, Part::All(&outlines(arguments)), 0)
        && inner.is_none_or(|(wrapper, members)| {
            check.fits(&root["properties"][wrapper], Part::All(&outlines(&members)), 0)
        })
}

fn outlines<'a>(members: &'a Members) -> Arguments<'a> {
    let outline = |json: &RawValue| match json.get().as_bytes()[0] {
        b'[' => Some(json!([])),
        b'{' => Some(json!({})),
        _ => from_str(json.get()).ok(),
    };
    members.iter().map(|(name, json)| (&**name, outline(json))).collect()
}

type Members<'a> = HashMap<String, &'a RawValue>;
type Arguments<'a> = HashMap<&'a str, Option<Value>>;

#[derive(Clone, Copy)]
enum Part<'a> {
    All(&'a Arguments<'a>),
    One(&'a Value),
}

struct Check<'a> {
    root: &'a Value,
    anchors: HashMap<&'a str, &'a Value>,
    steps: usize,
    patterns: usize,
}

impl<'a> Check<'a> {
    fn find_anchors(&mut self, schema: &'a Value) {
        self.anchors.extend(schema["$anchor"].as_str().map(|name| (name, schema)));
        let members = schema.as_object().into_iter().flat_map(|it| it.values());
        members.chain(schema.as_array().into_iter().flatten()).for_each(|it| self.find_anchors(it));
    }

    fn follow(&self, reference: &str) -> Option<&'a Value> {
        let (document, fragment) = reference.split_once('#')?;
        let fragment = percent_decode_str(fragment).decode_utf8().ok()?;
        let target = self.root.pointer(&fragment).or(self.anchors.get(&*fragment).copied());
        target.filter(|_| document.is_empty() || self.root["$id"] == document)
    }

    fn fits(&mut self, schema: &Value, part: Part, depth: usize) -> bool {
        let text = if let Part::One(value) = part { value.as_str() } else { None };
        let list = |name| schema[name].as_array().map_or(&[][..], Vec::as_slice);
        let path = schema["$ref"].as_str().unwrap_or_default();
        let items: usize =
            ["type", "enum", "allOf", "anyOf", "oneOf"].map(|it| list(it).len()).iter().sum();
        let text_steps = text.map_or(0, str::len) / (STEP_BYTES * STEP_ITEMS);
        self.steps += (1 + items / STEP_ITEMS) * (1 + text_steps) + path.len() / STEP_BYTES;
        if self.steps > MOST_STEPS
            || depth > MOST_DEPTH
            || *schema == false
            || !match part {
                Part::All(arguments) => self.has_members(schema, arguments, depth),
                Part::One(value) => is_allowed(schema, value),
            }
            || text.is_some_and(|text| self.has_added_space(schema, text))
        {
            return false;
        }
        let target = self.follow(path);
        // A parser makes a string of whatever it cannot find a type for.
        let may_be_other = |text| schema["type"] != "string" && from_str::<&RawValue>(text).is_ok();
        if target.is_none() && !path.is_empty() && text.is_some_and(may_be_other) {
            return false;
        }
        let mut fits = |other| self.steps <= MOST_STEPS && self.fits(other, part, depth + 1);
        // Engines take `oneOf` for `anyOf`.
        list("allOf").iter().chain(target).all(&mut fits)
            && [list("anyOf"), list("oneOf")]
                .iter()
                .all(|it| it.is_empty() || it.iter().any(&mut fits))
    }

    fn has_members(&mut self, schema: &Value, arguments: &Arguments, depth: usize) -> bool {
        let others = match schema.get("patternProperties") {
            Some(_) => &Value::Null,
            None => &schema["additionalProperties"],
        };
        let required = schema["required"].as_array().map_or(&[][..], Vec::as_slice);
        self.steps += required.len() / STEP_ITEMS;
        required.iter().filter_map(Value::as_str).all(|name| arguments.contains_key(name))
            && arguments.iter().all(|(name, outline)| {
                let schema = schema["properties"].get(name).unwrap_or(others);
                self.steps += usize::from(outline.is_none());
                outline.as_ref().is_none_or(|it| self.fits(schema, Part::One(it), depth))
            })
    }

    /// A grammar allows white space between an argument and its tags, which a parser may keep.
    fn has_added_space(&mut self, schema: &Value, text: &str) -> bool {
        if !text.starts_with(char::is_whitespace) && !text.ends_with(char::is_whitespace) {
            return false;
        }
        let is_small = |it: &&str| it.len().max(text.len()) <= PATTERNED_BYTES;
        let pattern =
            schema["pattern"].as_str().filter(is_small).filter(|_| self.patterns < MOST_PATTERNS);
        self.patterns += usize::from(pattern.is_some());
        let pattern =
            pattern.and_then(|it| RegexBuilder::new(it).size_limit(PATTERN_BYTES).build().ok());
        pattern.is_some_and(|it| !it.is_match(text) && it.is_match(text.trim()))
            || schema["maxLength"].as_u64().is_some_and(|most| text.chars().count() as u64 > most)
    }
}

fn is_allowed(schema: &Value, value: &Value) -> bool {
    let has_type = |name: &Value| match name.as_str().unwrap_or_default() {
        "object" => value.is_object(),
        "array" => value.is_array(),
        "string" => value.is_string(),
        "number" => value.is_number(),
        "integer" => value.as_f64().is_some_and(|it| it.fract() == 0.0),
        "boolean" => value.is_boolean(),
        "null" => value.is_null(),
        _ => true,
    };
    let is_value = |it: &Value| match it {
        Value::Array(_) => value.is_array(),
        Value::Object(_) => value.is_object(),
        Value::Number(_) => it.as_f64() == value.as_f64(),
        _ => it == value,
    };
    let types = &schema["type"];
    value.is_null() && schema["nullable"] == true
        || types.as_array().map_or_else(|| has_type(types), |all| all.iter().any(has_type))
            && schema.get("const").is_none_or(is_value)
            && schema["enum"].as_array().is_none_or(|all| all.iter().any(is_value))
}

#[cfg(test)]
mod tests {
    use serde_json::Map;

    use super::*;

    fn takes(schema: Value, definitions: Value, json: &str) -> bool {
        let root = json!({"properties": {"a": schema}, "required": ["a"], "$defs": definitions});
        fits(&root.to_string(), &[("a".into(), from_str(json).unwrap())].into(), None)
    }

    #[test]
    fn what_a_parser_can_spoil_is_found() {
        for (schema, good, bad) in [
            (json!({"enum": ["x", 1]}), "1.0", r#""\nx""#),
            (json!({"pattern": "^[a-z]+$"}), r#""x""#, r#""\nx""#),
            (json!({"maxLength": 2}), r#"" é""#, r#"" é ""#),
            (json!({"$ref": "#/$defs/x"}), "{}", r#""{}""#),
            (json!({"$ref": "#elsewhere"}), r#""three""#, r#""3""#),
            (json!({"type": ["number", "null"]}), "1e999", r#""1""#),
            (json!({"anyOf": [{"const": [1]}, {"type": "null"}]}), "[1]", "1"),
        ] {
            let takes = |it| takes(schema.clone(), json!({"x": {"type": "object"}}), it);
            assert_eq!([good, bad].map(takes), [true, false], "{schema}");
        }
        assert!(!fits(r#"{"required": ["a"]}"#, &HashMap::new(), None));
        let extra = from_str(r#"{"a": 1}"#).unwrap();
        assert!(
            fits("{}", &extra, None) && !fits(r#"{"additionalProperties": false}"#, &extra, None)
        );
    }

    #[test]
    fn arguments_that_the_root_inherits_are_checked() {
        let base = json!({"properties": {"n": {"type": "integer"}}});
        let choices = ["allOf", "anyOf", "oneOf"].map(|it| json!({it: [base]}));
        for root in choices.into_iter().chain([json!({"$ref": "#/x", "x": base})]) {
            let takes = |it| fits(&root.to_string(), &from_str(it).unwrap(), None);
            assert_eq!([r#"{"n": 3}"#, r#"{"n": "3"}"#].map(takes), [true, false], "{root}");
        }
    }

    #[test]
    fn every_spelling_of_a_local_reference_is_followed() {
        for path in ["#code", "#/$defs/Id%3CZ%3E", "urn:x#/$defs/Id<Z>"] {
            let root = json!({"$id": "urn:x", "properties": {"n": {"$ref": path}},
                "$defs": {"Id<Z>": {"$anchor": "code", "type": "string"}}});
            let takes = |it| fits(&root.to_string(), &from_str(it).unwrap(), None);
            assert_eq!([r#"{"n": "3"}"#, r#"{"n": 3}"#].map(takes), [true, false], "{path}");
        }
    }

    #[test]
    fn a_long_answer_takes_no_more_steps() {
        let schema = json!({"items": {"pattern": "^[ +-]", "enum": vec![" x"; 5000]}});
        assert!(takes(schema, Value::Null, &json!(vec![" x"; 5000]).to_string()));
    }

    #[test]
    fn no_schema_takes_for_ever() {
        let to = |name: usize| json!({"$ref": format!("#/$defs/{name}")});
        let twice = |at: usize| (at.to_string(), json!({"allOf": [to(at + 1), to(at + 1)]}));
        let long = ("10".into(), json!({"$ref": format!("#/{}", "x".repeat(200_000))}));
        for definitions in [
            Map::from_iter((0..90).map(twice)),
            Map::from_iter((0..10).map(twice).chain([long])),
            Map::from_iter([("0".into(), to(0))]),
        ] {
            assert!(!takes(to(0), definitions.into(), "1"));
        }
    }
}
