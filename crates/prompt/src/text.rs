//! A request's string, held as a template takes it: a short one in place, and a long one shared.

use std::borrow::Borrow;
use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use minijinja::Value;
use serde::de::Visitor;
use serde::{Deserialize, Deserializer};

/// Rendered text is kept as bytes, so that only the parts that are tokenised are checked again.
pub(crate) fn utf8(text: &[u8]) -> &str {
    simdutf8::basic::from_utf8(text).expect("text is UTF-8, and is cut only between characters")
}

#[derive(Clone, Debug)]
pub(crate) struct Text(Value);

impl Text {
    pub fn new(text: Arc<str>) -> Self {
        Self(text.into())
    }
}

impl From<&str> for Text {
    fn from(text: &str) -> Self {
        Self(text.into())
    }
}

impl From<&Text> for Value {
    fn from(text: &Text) -> Self {
        text.0.clone()
    }
}

impl Deref for Text {
    type Target = str;

    fn deref(&self) -> &str {
        self.0.as_str().expect("a text is made only from a string")
    }
}

impl Borrow<str> for Text {
    fn borrow(&self) -> &str {
        self
    }
}

impl AsRef<[u8]> for Text {
    fn as_ref(&self) -> &[u8] {
        self.as_bytes()
    }
}

impl<'de> Deserialize<'de> for Text {
    fn deserialize<D: Deserializer<'de>>(parser: D) -> Result<Self, D::Error> {
        parser.deserialize_str(TextVisitor)
    }
}

struct TextVisitor;

impl Visitor<'_> for TextVisitor {
    type Value = Text;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a string")
    }

    fn visit_str<E>(self, text: &str) -> Result<Text, E> {
        Ok(text.into())
    }
}
