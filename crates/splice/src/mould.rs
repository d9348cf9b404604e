//! Passing on events that are like an earlier one, without parsing them.
//!
//! Nearly all of a stream's events differ only in one string and one list of ids.

use std::borrow::Cow;
use std::ops::Range;

use bytes::BytesMut;

use crate::chunk::{Chunk, Part, place_in};
use crate::{Hiding, Trail};

/// An event with one piece of an answer that goes on, from its `data:` to its blank line.
pub struct Mould {
    /// What comes before the string, between that and any ids, and after those. If the ids are
    /// hidden, all that a client is to get after the string follows.
    bytes: Box<[u8]>,
    ends: [usize; 3],
    has_ids: bool,
    part: Part,
}

/// What an event has of its own, and its length.
struct Fit<'a> {
    text: Cow<'a, str>,
    text_end: usize,
    list: Option<&'a [u8]>,
    whole: usize,
}

/// The text of the JSON string that these bytes are within, and the place of its closing quote.
fn string(bytes: &[u8]) -> Option<(Cow<'_, str>, usize)> {
    let (mut end, mut is_plain) = (0, true);
    loop {
        match *bytes.get(end)? {
            b'"' => break,
            b'\\' => (end, is_plain) = (end + 2, false),
            ..b' ' => return None,
            _ => end += 1,
        }
    }
    let text = str::from_utf8(&bytes[..end]).ok().filter(|it| !it.is_empty())?;
    match is_plain {
        true => Some((text.into(), end)),
        false => Some((Cow::Owned(serde_json::from_str(&["\"", text, "\""].concat()).ok()?), end)),
    }
}

/// The inside of the list of ids that these bytes are within, if it is written in the plainest way.
fn ids(bytes: &[u8]) -> Option<&[u8]> {
    let list = &bytes[..bytes.iter().position(|it| !matches!(it, b'0'..=b'9' | b','))?];
    let is_plain = |id: &[u8]| id.len() < 10 && matches!(id, [_] | [b'1'..=b'9', ..]);
    list.split(|&it| it == b',').all(is_plain).then_some(list)
}

impl Mould {
    /// Takes an event, and the `json` that it was read from.
    pub fn of(chunk: &Chunk, json: &[u8], hiding: Option<Hiding>) -> Option<Self> {
        let [choice] = &chunk.choices[..] else { return None };
        let (part, field) = choice.only_piece().filter(|_| chunk.usage.is_none())?;
        let (text, list) = (place_in(json, field), chunk.ids_in(json));
        let inside = match list.clone() {
            Some(list) if list.start < text.end || json[list.start] != b'[' => return None,
            Some(Range { start, end }) => start + 1..end - 1,
            None => json.len()..json.len(),
        };
        let hidden = hiding.zip(list.clone()).map(|(it, list)| it.apply(json, list));
        let parts = [
            [b"data: ", &json[..=text.start]].concat(),
            json[text.end - 1..inside.start].to_vec(),
            [&json[inside.end..], b"\n\n"].concat(),
            hidden.map_or(Vec::new(), |it| [&it[text.end - 1..], b"\n\n"].concat()),
        ];
        let ends = [1, 2, 3].map(|count| parts[..count].iter().map(Vec::len).sum());
        Some(Self { bytes: parts.concat().into(), ends, has_ids: list.is_some(), part })
    }

    fn fit<'a>(&self, bytes: &'a [u8]) -> Option<Fit<'a>> {
        let [first, second, third] = self.ends;
        let rest = bytes.strip_prefix(&self.bytes[..first])?;
        let (text, length) = string(rest)?;
        let rest = rest[length..].strip_prefix(&self.bytes[first..second])?;
        let list = if self.has_ids { Some(ids(rest)?) } else { None };
        let rest = rest[list.map_or(0, <[u8]>::len)..].strip_prefix(&self.bytes[second..third])?;
        Some(Fit { text, text_end: first + length, list, whole: bytes.len() - rest.len() })
    }

    /// If a stream's next `bytes` begin with such an event, gives its piece and its length.
    pub fn piece<'a>(&self, bytes: &'a [u8]) -> Option<(Cow<'a, str>, usize)> {
        self.fit(bytes).map(|it| (it.text, it.whole))
    }

    /// If they do, notes that event and adds what its client is to get. Returns its length.
    pub fn pass(
        &self,
        bytes: &[u8],
        trail: Option<&mut Trail>,
        to: &mut BytesMut,
    ) -> Option<usize> {
        let Fit { text, text_end, list, whole } = self.fit(bytes)?;
        if let Some(trail) = trail {
            let id = |digits: &[u8]| digits.iter().fold(0, |id, it| 10 * id + u32::from(it - b'0'));
            let tokens = list.map(|it| it.split(|&it| it == b',').map(id));
            trail.add_with(tokens, |add| add(self.part, &text));
        }
        let ending = &self.bytes[self.ends[2]..];
        to.extend_from_slice(&bytes[..if ending.is_empty() { whole } else { text_end }]);
        to.extend_from_slice(ending);
        Some(whole)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORMS: [&str; 12] = [
        r#""delta":{"content":"@"},"finish_reason":null,"token_ids":#"#,
        r#""delta": {"reasoning": "@", "content": null}, "token_ids": #, "logprobs": null"#,
        r#""delta":{"reasoning":"@","reasoning_content":"@"},"token_ids":#"#,
        r#""delta":{"reasoning":"a","content":"@"},"token_ids":#"#,
        r#""delta":{"tool_calls":[{"index":1,"function":{"arguments":"@"}}]},"token_ids":#"#,
        r#""delta":{"tool_calls":[{"id":"a","function":{"arguments":"@"}}]},"token_ids":#"#,
        r#""delta":{"tool_calls":[{"function":{"name":"@"}}]},"token_ids":#"#,
        r#""delta":{"content":"@"},"finish_reason":"stop","token_ids":#"#,
        r#""delta":{"content":"@"}"#,
        r#""text":"@","token_ids":#"#,
        r#""token_ids":#,"text":"@""#,
        r#""text":"@"},{"text":"@""#,
    ];
    const TEXTS: [&str; 12] =
        ["a", " b", "é", "]", r"\n", r#"\""#, r"\\", r"\u00e9", r"\ud83e", "\\", "\"", "\t"];
    const LISTS: [&str; 10] =
        ["[0]", "[7]", "[15]", "[1,22]", "[1, 2]", "[]", "[01]", "[1,]", "[4294967296]", "null"];

    #[test]
    fn an_event_that_fits_is_passed_on_and_noted_as_if_it_had_been_parsed() {
        let mut passed = 0;
        for mut random in (0..3000).map(fastrand::Rng::with_seed) {
            let hiding = [None, Some(Hiding::Null), Some(Hiding::NoField)][random.usize(..3)];
            let (mut trail, mut mould, mut form) = (Trail::default(), None::<Mould>, FORMS[0]);
            for _ in 0..20 {
                form = random.choice(FORMS).filter(|_| random.u8(..4) == 0).unwrap_or(form);
                let text =
                    String::from_iter((0..random.u8(..4)).flat_map(|_| random.choice(TEXTS)));
                let choice = form.replace('@', &text).replace('#', LISTS[random.usize(..10)]);
                let json = format!(r#"{{"id":"a","choices":[{{{choice}}}]}}"#);
                let (event, json) = (format!("data: {json}\n\n"), json.as_bytes());
                let (mut quick, mut sent, chunk) =
                    (trail.clone(), BytesMut::new(), Chunk::read(json));
                trail.add(&chunk);
                let mut pass = |bytes| mould.as_ref()?.pass(bytes, Some(&mut quick), &mut sent);
                assert_eq!(pass(&event.as_bytes()[..random.usize(..event.len())]), None);
                let Some(length) = pass(event.as_bytes()) else {
                    mould = Mould::of(&chunk, json, hiding);
                    continue;
                };
                let hidden = hiding.zip(chunk.ids_in(json)).map(|(it, list)| it.apply(json, list));
                assert_eq!(sent, [b"data: ", hidden.as_deref().unwrap_or(json), b"\n\n"].concat());
                assert_eq!(quick.take_news(), trail.clone().take_news(), "{event}");
                assert!(length == event.len() && !chunk.choices[0].is_last());
                passed += 1;
            }
        }
        assert!(passed > 1000, "{passed}");
    }
}
