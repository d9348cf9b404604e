//! A request's JSON, held as the values that a template takes.

pub(crate) mod members;
mod parse;
pub(crate) mod read;
mod spellings;
mod unescape;
mod write;

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use minijinja::Value;
use minijinja::value::{Enumerator, Object, ObjectExt, ObjectRepr};
use smallvec::SmallVec;

pub use self::parse::mended;
pub(crate) use self::parse::{Outline, ParseError, Parser, replace_lone_surrogates, without_bom};
pub(crate) use self::spellings::Spellings;
pub(crate) use self::write::{Layout, Writer, Written, compact, compact_with, write};
use crate::text::Text;

/// An object with more keys than this is worth a hash table.
const FEW_KEYS: usize = 16;

/// A JSON object, in the order of its keys.
///
/// An agent's chat has thousands of objects with a few keys, and a hash table for each is slow.
#[derive(Clone, Debug, Default)]
pub(crate) struct Record {
    fields: SmallVec<[(Text, Value); 3]>,
    /// Present once there are more than a few keys.
    #[expect(clippy::box_collection, reason = "it keeps the many small objects small")]
    places: Option<Box<HashMap<Box<str>, usize>>>,
}

impl Record {
    pub fn of(value: &Value) -> Option<&Self> {
        value.downcast_object_ref()
    }

    pub fn fields_mut(&mut self) -> impl Iterator<Item = (&str, &mut Value)> {
        self.fields.iter_mut().map(|(name, value)| (&**name, value))
    }

    pub fn fields(&self) -> &[(Text, Value)] {
        &self.fields
    }

    #[inline]
    pub(crate) fn place(&self, name: &str) -> Option<usize> {
        match &self.places {
            Some(places) => places.get(name).copied(),
            None => self.fields.iter().position(|(key, _)| **key == *name),
        }
    }

    /// A field that is null counts as absent.
    #[inline]
    pub fn get(&self, name: &str) -> Option<&Value> {
        Some(&self.fields[self.place(name)?].1).filter(|value| !value.is_none())
    }

    /// As in Python, a repeated key keeps its first place and its last value.
    #[inline]
    pub fn set(&mut self, name: Text, value: Value) {
        if let Some(place) = self.place(&name) {
            self.fields[place].1 = value;
            return;
        }
        self.fields.push((name, value));
        if self.fields.len() > FEW_KEYS {
            self.index_new_keys();
        }
    }

    #[cold]
    fn index_new_keys(&mut self) {
        let places = self.places.get_or_insert_default();
        let new = self.fields.iter().enumerate().skip(places.len());
        places.extend(new.map(|(place, (key, _))| ((**key).into(), place)));
    }

    #[inline]
    pub fn with(mut self, name: &str, value: impl Into<Value>) -> Self {
        self.set(name.into(), value.into());
        self
    }

    /// Leaves the field out if there is no value.
    #[inline]
    pub fn with_some(self, name: &str, value: Option<impl Into<Value>>) -> Self {
        match value {
            Some(value) => self.with(name, value),
            None => self,
        }
    }

    pub fn without(&self, names: &[&str]) -> Self {
        let kept = self.fields.iter().filter(|(name, _)| !names.contains(&&**name));
        kept.fold(Self::default(), |record, (name, value)| record.with(name, value.clone()))
    }

    /// Copies those of the fields in `names` that `source` has.
    pub fn with_fields(self, source: &Self, names: &[&str]) -> Self {
        names.iter().fold(self, |record, name| record.with_some(name, source.get(name).cloned()))
    }
}

impl From<Record> for Value {
    fn from(record: Record) -> Self {
        Self::from_object(record)
    }
}

/// An object that begins with its `type`.
pub(crate) fn typed(kind: &str) -> Record {
    Record::default().with("type", kind)
}

pub(crate) fn list(items: impl IntoIterator<Item = impl Into<Value>>) -> Value {
    Value::from_object(items.into_iter().map(Into::into).collect::<Vec<Value>>())
}

impl Object for Record {
    fn get_value(self: &Arc<Self>, key: &Value) -> Option<Value> {
        self.get_value_by_str(key.as_str()?)
    }

    fn get_value_by_str(self: &Arc<Self>, key: &str) -> Option<Value> {
        Some(self.fields[self.place(key)?].1.clone())
    }

    fn enumerate(self: &Arc<Self>) -> Enumerator {
        self.mapped_rev_key_value_enumerator(|record| {
            Box::new(record.fields.iter().map(|(name, value)| (name.into(), value.clone())))
        })
    }

    fn enumerator_len(self: &Arc<Self>) -> Option<usize> {
        Some(self.fields.len())
    }
}

/// The digits of a whole number that is too long for a template's arithmetic. It can only be printed.
pub(crate) struct LongInteger(Box<str>);

impl fmt::Debug for LongInteger {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl Object for LongInteger {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }
}

#[cfg(test)]
mod tests {
    use minijinja::{Environment, context};
    use proptest::prelude::*;

    use super::*;
    use crate::cost::Effort;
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
            prop_assert_eq!(render(Parser::new(Effort::Full).parse(json.as_bytes()).unwrap()), render(own.clone()));
        }
    }
}
