//! Whether a final answer fits its schema, in all that an engine's parser can spoil.
//!
//! That is its shape, its types, its fixed values and the white space around its strings. A client
//! writes the schema, and references can make a short one take for ever, so the work is bounded.

use regex_lite::RegexBuilder;
use serde_json::Value;

const MOST_STEPS: usize = 2_000_000;
const MOST_DEPTH: usize = 400;
/// A pattern is tried only if it and the text are so small, and then counts as so many steps.
const PATTERN_BYTES: usize = 64 << 10;
const PATTERNED_BYTES: usize = 256;
const PATTERN_STEPS: usize = 20_000;

/// False also if that cannot be told within the bounds.
pub(crate) fn fits(schema: &str, json: &str) -> bool {
    let (Ok(root), Ok(value)) = (serde_json::from_str(schema), serde_json::from_str(json)) else {
        return false;
    };
    Check { root: &root, steps: 0 }.fits(&root, &value, 0)
}

struct Check<'a> {
    root: &'a Value,
    steps: usize,
}

impl Check<'_> {
    fn spend(&mut self, steps: usize) -> bool {
        self.steps += steps;
        self.steps <= MOST_STEPS
    }

    fn fits(&mut self, schema: &Value, value: &Value, depth: usize) -> bool {
        let lists = ["type", "enum", "required", "allOf", "anyOf", "oneOf"];
        let items = lists.iter().filter_map(|it| schema[it].as_array()).map(Vec::len);
        depth < MOST_DEPTH
            && self.spend(1 + items.sum::<usize>() / 4)
            && *schema != false
            && is_allowed(schema, value)
            && value.as_str().is_none_or(|text| self.has_no_added_space(schema, text))
            && self.fits_others(schema, value, depth + 1)
            && self.parts_fit(schema, value, depth + 1)
    }

    /// Engines take `oneOf` for `anyOf`.
    fn fits_others(&mut self, schema: &Value, value: &Value, depth: usize) -> bool {
        let root = self.root;
        let target = schema["$ref"].as_str().and_then(|it| root.pointer(it.strip_prefix('#')?));
        let mut fits = |other| self.fits(other, value, depth);
        let mut choices = ["anyOf", "oneOf"].iter().filter_map(|it| schema[it].as_array());
        schema["allOf"].as_array().into_iter().flatten().chain(target).all(&mut fits)
            && choices.all(|it| it.iter().any(&mut fits))
    }

    fn parts_fit(&mut self, schema: &Value, value: &Value, depth: usize) -> bool {
        match value {
            Value::Array(items) => items.iter().enumerate().all(|(at, item)| {
                self.fits(schema["prefixItems"].get(at).unwrap_or(&schema["items"]), item, depth)
            }),
            Value::Object(members) => {
                let others = match schema.get("patternProperties") {
                    Some(_) => &Value::Null,
                    None => &schema["additionalProperties"],
                };
                let required = schema["required"].as_array().into_iter().flatten();
                required.filter_map(Value::as_str).all(|name| members.contains_key(name))
                    && members.iter().all(|(name, member)| {
                        self.fits(schema["properties"].get(name).unwrap_or(others), member, depth)
                    })
            }
            _ => true,
        }
    }

    /// A grammar allows white space between an argument and its tags, which a parser may keep.
    fn has_no_added_space(&mut self, schema: &Value, text: &str) -> bool {
        if !text.starts_with(char::is_whitespace) && !text.ends_with(char::is_whitespace) {
            return true;
        }
        let pattern = schema["pattern"].as_str().filter(|_| text.len() <= PATTERNED_BYTES);
        let matches = |pattern| {
            let compiled = RegexBuilder::new(pattern).size_limit(PATTERN_BYTES).build().ok();
            compiled.is_none_or(|it| it.is_match(text) || !it.is_match(text.trim()))
        };
        (schema["maxLength"].as_u64())
            .is_none_or(|most| self.spend(text.len() / 256) && text.chars().count() as u64 <= most)
            && pattern.is_none_or(|it| self.spend(PATTERN_STEPS + it.len()) && matches(it))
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
    let is_value = |it: &Value| it == value || it.is_number() && it.as_f64() == value.as_f64();
    let types = &schema["type"];
    value.is_null() && schema["nullable"] == true
        || types.as_array().map_or_else(|| has_type(types), |all| all.iter().any(has_type))
            && schema.get("const").is_none_or(is_value)
            && schema["enum"].as_array().is_none_or(|all| all.iter().any(is_value))
}

#[cfg(test)]
mod tests {
    use serde_json::{Map, json};

    use super::*;

    #[test]
    fn what_a_parser_can_spoil_is_found() {
        let member =
            json!({"properties": {"a": {"type": "object"}, "b": {"$ref": "#/properties/a"}}});
        for (schema, good, bad) in [
            (json!({"enum": ["x", 1]}), json!(1.0), json!("\nx")),
            (json!({"pattern": "^[a-z]+$"}), json!("x"), json!("\nx")),
            (json!({"maxLength": 2}), json!(" é"), json!(" é ")),
            (member, json!({"b": {}}), json!({"b": "{}"})),
            (json!({"items": {"type": ["integer", "null"]}}), json!([1, null]), json!(["1"])),
            (json!({"anyOf": [{"const": 1}, {"required": ["a"]}]}), json!({"a": 1}), json!({})),
            (json!({"additionalProperties": false}), json!({}), json!({"a": 1})),
        ] {
            let verdicts = [good, bad].map(|it| fits(&schema.to_string(), &it.to_string()));
            assert_eq!(verdicts, [true, false], "{schema}");
        }
    }

    #[test]
    fn no_schema_takes_for_ever() {
        let twice = |to: usize| json!({"allOf": vec![json!({"$ref": format!("#/$defs/{to}")}); 2]});
        let definitions = Map::from_iter((0..90).map(|it| (it.to_string(), twice(it + 1))));
        let doubling = json!({"$ref": "#/$defs/0", "$defs": definitions});
        assert!(!fits(&doubling.to_string(), "1") && !fits(r##"{"$ref": "#"}"##, "1"));
    }
}
