//! A request's JSON objects as a template's values.
//!
//! An agent's chat has thousands of objects with a few keys, and a hash table for each is slow.

use std::borrow::Borrow;
use std::fmt;
use std::sync::Arc;

use minijinja::Value;
use minijinja::value::{Enumerator, Object, ObjectExt};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use smallvec::SmallVec;

use crate::text::Text;

/// An object with more keys than this is worth a hash table.
const FEW_KEYS: usize = 16;

/// A map of a few distinct keys, in order.
#[derive(Debug)]
pub(crate) struct Record<K>(pub SmallVec<[(K, Value); 3]>);

impl<K: Borrow<str> + fmt::Debug + Send + Sync + 'static> Object for Record<K> {
    fn get_value(self: &Arc<Self>, key: &Value) -> Option<Value> {
        self.get_value_by_str(key.as_str()?)
    }

    fn get_value_by_str(self: &Arc<Self>, key: &str) -> Option<Value> {
        self.0.iter().find(|(name, _)| name.borrow() == key).map(|(_, value)| value.clone())
    }

    fn enumerate(self: &Arc<Self>) -> Enumerator {
        self.mapped_rev_key_value_enumerator(|record| {
            Box::new(record.0.iter().map(|(name, value)| (name.borrow().into(), value.clone())))
        })
    }

    fn enumerator_len(self: &Arc<Self>) -> Option<usize> {
        Some(self.0.len())
    }
}

/// As in Python, a repeated key keeps its first place and its last value.
pub(crate) fn object(fields: SmallVec<[(Text, Value); 3]>) -> Value {
    let repeats = |at: usize| fields[..at].iter().any(|(name, _)| **name == *fields[at].0);
    if fields.len() > FEW_KEYS || (1..fields.len()).any(repeats) {
        return Value::from_pairs(fields.iter().map(|(name, value)| (name, value.clone())));
    }
    Value::from_object(Record(fields))
}

/// `object` with the field `name` set to `value`, in its place or else at the end.
pub(crate) fn with_field(object: &Value, name: &str, value: Value) -> Value {
    let mut fields = match object.downcast_object_ref::<Record<Text>>() {
        Some(record) => record.0.clone(),
        None => (object.as_object().and_then(|object| object.try_iter_pairs()).into_iter())
            .flatten()
            .filter_map(|(key, value)| Some((key.as_str()?.into(), value)))
            .collect(),
    };
    match fields.iter_mut().find(|(key, _)| **key == *name) {
        Some(field) => field.1 = value,
        None => fields.push((name.into(), value)),
    }
    self::object(fields)
}

/// Any JSON value.
#[derive(Clone)]
pub(crate) struct Json(pub Value);

impl<'de> Deserialize<'de> for Json {
    fn deserialize<D: Deserializer<'de>>(parser: D) -> Result<Self, D::Error> {
        parser.deserialize_any(JsonVisitor).map(Self)
    }
}

struct JsonVisitor;

impl<'de> Visitor<'de> for JsonVisitor {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(().into())
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, number: i64) -> Result<Value, E> {
        Ok(number.into())
    }

    fn visit_u64<E>(self, number: u64) -> Result<Value, E> {
        Ok(number.into())
    }

    fn visit_f64<E>(self, number: f64) -> Result<Value, E> {
        Ok(number.into())
    }

    fn visit_str<E>(self, text: &str) -> Result<Value, E> {
        Ok(text.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parser: A) -> Result<Value, A::Error> {
        let mut items = Vec::new();
        while let Some(Json(item)) = parser.next_element()? {
            items.push(item);
        }
        Ok(Value::from_object(items))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut parser: A) -> Result<Value, A::Error> {
        let mut fields = SmallVec::new();
        while let Some((name, Json(value))) = parser.next_entry()? {
            fields.push((name, value));
        }
        Ok(object(fields))
    }
}

#[cfg(test)]
mod tests {
    use minijinja::{Environment, context};
    use proptest::prelude::*;

    use super::*;
    use crate::python::tojson;

    fn json() -> impl Strategy<Value = String> {
        r#"null|true|-7|7|1\.5e-7|"a\\n"|\[\]"#.prop_recursive(2, 64, 20, |inner| {
            prop::collection::vec(("[a-z]|items", inner), 0..2 * FEW_KEYS).prop_map(|fields| {
                let fields: Vec<_> =
                    fields.iter().map(|(k, v)| format!(r#""{k}":[{v}]"#)).collect();
                format!("{{{}}}", fields.join(","))
            })
        })
    }

    proptest! {
        #[test]
        fn a_template_sees_what_it_would_in_minijinjas_own_values(json in json()) {
            let mut environment = Environment::new();
            environment.add_filter("tojson", tojson);
            let source = "{{ v|tojson }} {{ v|tojson(indent=1, sort_keys=true) }} {{ v }} {{ v == own }} \
                {% if v is mapping %}{{ v|length }} {{ v|items|list }} {{ v|reverse|list }} {{ v.a }} \
                {{ 'items' in v }} {{ not v }}{% endif %}";
            let own: Value = serde_json::from_str(&json).unwrap();
            let render = |v| environment.render_str(source, context! { v, own => own.clone() }).unwrap();
            prop_assert_eq!(render(serde_json::from_str::<Json>(&json).unwrap().0), render(own.clone()));
        }
    }
}
