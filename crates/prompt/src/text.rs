//! A request's string, held as a template takes it: a short one in place, and a long one shared.

use std::ops::Deref;

use minijinja::Value;
use smallvec::SmallVec;

/// Rendered text is kept as bytes, so that only the parts that are tokenised are checked again.
pub(crate) fn utf8(text: &[u8]) -> &str {
    simdutf8::basic::from_utf8(text).expect("text is UTF-8, and is cut only between characters")
}

#[derive(Clone, Debug)]
pub(crate) struct Text(Value);

impl Text {
    pub fn of(value: &Value) -> Option<Self> {
        value.as_str().map(|_| Self(value.clone()))
    }

    /// A single text is not copied.
    pub fn join<'a>(texts: impl IntoIterator<Item = &'a Self>, separator: &str) -> Self {
        match texts.into_iter().collect::<SmallVec<[_; 4]>>()[..] {
            [text] => text.clone(),
            ref texts => {
                texts.iter().map(|text| &***text).collect::<Vec<_>>().join(separator).into()
            }
        }
    }
}

impl Default for Text {
    fn default() -> Self {
        "".into()
    }
}

impl From<String> for Text {
    fn from(text: String) -> Self {
        text.as_str().into()
    }
}

impl From<Text> for Value {
    fn from(text: Text) -> Self {
        text.0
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

impl AsRef<[u8]> for Text {
    fn as_ref(&self) -> &[u8] {
        self.as_bytes()
    }
}
