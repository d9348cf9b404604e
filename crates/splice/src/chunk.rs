//! One event of an engine's stream, read once and without copying.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use memchr::{memchr, memmem};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;

/// Values stay as they were written, so that one of an odd type does not hide the others.
type Field<'a> = Option<&'a RawValue>;

#[derive(Default, Deserialize)]
#[serde(default, bound = "'de: 'a")]
pub struct Chunk<'a> {
    pub(crate) id: Field<'a>,
    pub(crate) created: Field<'a>,
    pub choices: Vec<Choice<'a>>,
    pub usage: Field<'a>,
}

#[derive(Default, Deserialize)]
#[serde(default, bound = "'de: 'a")]
pub struct Choice<'a> {
    pub index: Option<i64>,
    /// Empty for an answer that goes on, and none if the engine does not say.
    #[serde(deserialize_with = "present")]
    pub finish_reason: Option<String>,
    pub matched_stop: Field<'a>,
    pub(crate) delta: Option<Delta<'a>>,
    text: Field<'a>,
    logprobs: Field<'a>,
    pub(crate) token_ids: Field<'a>,
}

fn present<'de, D: Deserializer<'de>>(field: D) -> Result<Option<String>, D::Error> {
    Option::deserialize(field).map(|reason| Some(reason.unwrap_or_default()))
}

#[derive(Default, Deserialize)]
#[serde(default, bound = "'de: 'a")]
pub(crate) struct Delta<'a> {
    content: Field<'a>,
    /// Engines use either name, or both.
    reasoning: Field<'a>,
    reasoning_content: Field<'a>,
    tool_calls: Field<'a>,
}

#[derive(Default, Deserialize)]
#[serde(default, bound = "'de: 'a")]
struct Call<'a> {
    index: u32,
    id: Field<'a>,
    function: Option<Function<'a>>,
}

#[derive(Default, Deserialize)]
#[serde(default, bound = "'de: 'a")]
struct Function<'a> {
    name: Field<'a>,
    arguments: Field<'a>,
}

/// Where a piece of an answer belongs. Calls have their index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Part {
    #[default]
    Text,
    Reasoning,
    CallId(u32),
    Name(u32),
    Arguments(u32),
}

impl Part {
    pub fn call(self) -> Option<u32> {
        match self {
            Self::CallId(index) | Self::Name(index) | Self::Arguments(index) => Some(index),
            Self::Text | Self::Reasoning => None,
        }
    }

    /// The same, in an answer that has had so many calls before.
    pub fn after(mut self, calls: u32) -> Self {
        if let Self::CallId(index) | Self::Name(index) | Self::Arguments(index) = &mut self {
            *index = index.saturating_add(calls);
        }
        self
    }
}

/// A field's string, unless that is empty.
fn string(field: Field<'_>) -> Option<Cow<'_, str>> {
    let json = field?.get();
    match json.strip_prefix('"')?.strip_suffix('"')? {
        "" => None,
        plain if !plain.contains('\\') => Some(plain.into()),
        // Half of a surrogate pair is no Rust string, but it still counts.
        escaped => Some(serde_json::from_str(json).map_or(escaped.into(), Cow::Owned)),
    }
}

impl<'a> Choice<'a> {
    pub fn is_last(&self) -> bool {
        self.finish_reason.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Appends what it adds to the answer's reasoning, text and arguments, and returns its length.
    pub fn add_said(&self, said: &mut String) -> usize {
        let before = said.len();
        self.each_piece(|part, text| match part {
            Part::CallId(_) | Part::Name(_) => {}
            _ => said.push_str(&text),
        });
        said.len() - before
    }

    pub fn tokens(&self) -> impl Iterator<Item = u32> {
        let list = self.token_ids.map_or("", RawValue::get);
        list.split(|it: char| !it.is_ascii_digit()).filter_map(|it| it.parse().ok())
    }

    /// The fields in which it gives reasoning.
    pub(crate) fn reasoning_names(&self) -> Option<&'static [&'static str]> {
        let Delta { reasoning, reasoning_content, .. } = self.delta.as_ref()?;
        let names = usize::from(reasoning.is_none())..1 + usize::from(reasoning_content.is_some());
        Some(&["reasoning", "reasoning_content"][names]).filter(|it| !it.is_empty())
    }

    /// The field with all that it adds to an answer which goes on, unless that opens a call.
    pub(crate) fn only_piece(&self) -> Option<(Part, &'a RawValue)> {
        let mut parts = Vec::new();
        self.each_piece(|part, _| parts.push(part));
        let ([part], None, false) = (&parts[..], self.logprobs, self.is_last()) else {
            return None;
        };
        let delta = self.delta.as_ref();
        let fields = match part {
            Part::Text => [self.text, delta.and_then(|it| it.content)],
            Part::Reasoning => [delta?.reasoning, delta?.reasoning_content],
            Part::Arguments(_) => {
                let [call]: [Call; 1] = serde_json::from_str(delta?.tool_calls?.get()).ok()?;
                [call.function?.arguments, None]
            }
            Part::CallId(_) | Part::Name(_) => return None,
        };
        let [first, second] = fields.map(|it| string(it).and(it));
        Some((*part, first.xor(second)?))
    }

    /// Gives all that it adds to the answer, in the order in which a model writes that.
    pub(crate) fn each_piece(&self, mut take: impl FnMut(Part, Cow<'a, str>)) {
        let mut take = |part, text: Option<_>| text.into_iter().for_each(|it| take(part, it));
        take(Part::Text, string(self.text));
        let Some(delta) = &self.delta else { return };
        take(Part::Reasoning, string(delta.reasoning).or(string(delta.reasoning_content)));
        take(Part::Text, string(delta.content));
        let calls = delta.tool_calls.and_then(|it| serde_json::from_str::<Vec<_>>(it.get()).ok());
        for Call { index, id, function } in calls.into_iter().flatten() {
            let Function { name, arguments } = function.unwrap_or_default();
            take(Part::CallId(index), string(id));
            take(Part::Name(index), string(name));
            take(Part::Arguments(index), string(arguments));
        }
    }
}

impl<'a> Chunk<'a> {
    /// What is no chunk has no choices.
    pub fn read(json: &'a [u8]) -> Self {
        str::from_utf8(json).ok().and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default()
    }

    /// Whether vLLM has sent it only because ids were asked for.
    pub fn has_only_ids(&self, json: &[u8]) -> bool {
        let [choice @ Choice { delta: Some(delta), .. }] = &self.choices[..] else { return false };
        let said = [delta.content, delta.reasoning, delta.tool_calls, choice.logprobs];
        said.iter().all(Option::is_none)
            && choice.token_ids.is_some()
            && !choice.is_last()
            && [r#""delta":{}"#, r#""delta": {}"#]
                .iter()
                .any(|it| memmem::find(json, it.as_bytes()).is_some())
    }

    /// Where its list of ids is in the `json` that it was read from.
    pub fn ids_in(&self, json: &[u8]) -> Option<Range<usize>> {
        Some(place_in(json, self.choices.first()?.token_ids?))
    }
}

/// Where a value is in the `json` that it was read from.
pub(crate) fn place_in(json: &[u8], value: &RawValue) -> Range<usize> {
    let start = value.get().as_ptr().addr() - json.as_ptr().addr();
    start..start + value.get().len()
}

/// Where a stream's first event lists the prompt's ids. No string can hold a name with its quotes, so
/// that long list is found without parsing it.
pub fn prompt_ids(json: &[u8]) -> Option<Range<usize>> {
    const NAME: &[u8] = br#""prompt_token_ids":"#;
    let value = json[memmem::find(json, NAME)? + NAME.len()..].trim_ascii_start();
    let start = json.len() - value.len();
    Some(start..start + memchr(b']', value.strip_prefix(b"[")?)? + 2)
}

/// What an engine writes in place of ids that nobody has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hiding {
    Null,
    NoField,
}

impl Hiding {
    pub fn apply(self, json: &[u8], list: Range<usize>) -> Bytes {
        let (before, after) = (&json[..list.start], &json[list.end..]);
        let comma = || before.iter().rposition(|it| matches!(it, b',' | b'{'));
        match self {
            Self::NoField if let Some(at) = comma().filter(|&at| before[at] == b',') => {
                [&before[..at], after].concat().into()
            }
            _ => [before, b"null", after].concat().into(),
        }
    }
}
