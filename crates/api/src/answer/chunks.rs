//! Parsing an engine's chat completion, or its chunks.
//!
//! Nearly all of a stream's chunks differ from the one before in a single string. Those are compared
//! with it, which takes a tenth of the time.

use hyper::StatusCode;
use quillpath_splice::Mould;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;

use super::blocks::CallDelta;
use super::refusals::engine_error;
use crate::error::ApiError;

/// Once so many events in a row have fitted no mould, none is made until that count wraps around.
const MOST_MISFITS: u8 = 8;

#[derive(Clone, Debug, Deserialize)]
pub struct Chunk {
    #[serde(default)]
    pub choices: Vec<Choice>,
    pub usage: Option<Counts>,
    pub error: Option<IgnoredAny>,
    pub timings: Option<Value>,
    /// As in a [`Choice`], if the engine gave it only after the finish reason.
    pub written: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Choice {
    #[serde(default, alias = "message")]
    pub delta: Delta,
    pub finish_reason: Option<String>,
    /// The stop string, or the id of a stop token. The second name is SGLang's.
    #[serde(default, alias = "matched_stop")]
    pub stop_reason: Value,
    /// The model's own text, which the bridge adds if a stop string or token may have cut a call.
    pub written: Option<String>,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Delta {
    pub content: Option<String>,
    /// Engines use either name, or both.
    pub reasoning: Option<String>,
    pub reasoning_content: Option<String>,
    pub tool_calls: Option<Vec<CallDelta>>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Counts {
    pub prompt_tokens: u32,
    pub completion_tokens: Option<u32>,
    pub prompt_tokens_details: Option<Details>,
    pub completion_tokens_details: Option<Details>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Details {
    pub cached_tokens: Option<u32>,
    pub reasoning_tokens: Option<u32>,
}

impl Chunk {
    pub fn parse(json: &[u8]) -> Result<Self, ApiError> {
        let chunk: Self = serde_json::from_slice(json).map_err(|_| {
            let message = "the engine's response is not a chat completion";
            ApiError::new(StatusCode::BAD_GATEWAY, "engine_error", message)
        })?;
        match chunk.error {
            Some(_) => Err(engine_error(StatusCode::BAD_GATEWAY, json, false)),
            None => Ok(chunk),
        }
    }

    /// The strings that add to the answer.
    fn pieces(&mut self) -> impl Iterator<Item = &mut String> {
        self.choices.iter_mut().flat_map(|choice| {
            let Delta { content, reasoning, reasoning_content, tool_calls } = &mut choice.delta;
            let arguments = tool_calls.iter_mut().flatten().filter_map(CallDelta::arguments);
            [content, reasoning, reasoning_content].into_iter().flatten().chain(arguments)
        })
    }
}

/// Reads a stream's events.
#[derive(Default)]
pub struct Chunks {
    /// That of the last event which was parsed, its chunk without its piece, and that piece's place.
    like: Option<(Mould, Chunk, usize)>,
    misfits: u8,
}

impl Chunks {
    /// Takes whole `lines` up to the end of the next chunk.
    pub fn next(&mut self, lines: &mut &[u8]) -> Result<Option<Chunk>, ApiError> {
        loop {
            if let Some((mould, blank, place)) = &self.like
                && let Some((piece, length)) = mould.piece(lines)
            {
                let mut chunk = blank.clone();
                chunk.pieces().nth(*place).expect("it was there").push_str(&piece);
                (*lines, self.misfits) = (&lines[length..], 0);
                return Ok(Some(chunk));
            }
            let Some(end) = memchr::memchr(b'\n', lines) else { return Ok(None) };
            let (event, line) = (*lines, &lines[..end]);
            *lines = &lines[end + 1..];
            match line.strip_prefix(b"data:").map(<[u8]>::trim_ascii) {
                Some(b"[DONE]") | None => {}
                Some(json) => {
                    let chunk = Chunk::parse(json)?;
                    self.learn(&chunk, json, event);
                    return Ok(Some(chunk));
                }
            }
        }
    }

    fn learn(&mut self, chunk: &Chunk, json: &[u8], event: &[u8]) -> Option<()> {
        self.misfits = self.misfits.wrapping_add(1);
        (self.misfits < MOST_MISFITS && !crate::is_trial("no-moulds")).then_some(())?;
        let mould = Mould::of(&quillpath_splice::Chunk::read(json), json, None)?;
        let (mut blank, (piece, _)) = (chunk.clone(), mould.piece(event)?);
        let place = blank.pieces().position(|it| !it.is_empty())?;
        (std::mem::take(blank.pieces().nth(place)?) == piece).then_some(())?;
        self.like = Some((mould, blank, place));
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORMS: [&str; 11] = [
        r#"{"delta":{"content":"@"},"finish_reason":null}]"#,
        r#"{"delta": {"reasoning": "@", "content": ""}, "token_ids": [7]}]"#,
        r#"{"delta":{"reasoning_content":"@","content":null}}]"#,
        r#"{"delta":{"reasoning":"@","reasoning_content":"@"}}]"#,
        r#"{"delta":{"reasoning":"a","content":"@"}}]"#,
        r#"{"delta":{"tool_calls":[{"index":1,"function":{"arguments":"@"}}]}}]"#,
        r#"{"delta":{"tool_calls":[{"id":"a","function":{"name":"@","arguments":"a"}}]}}]"#,
        r#"{"delta":{"content":"@"},"finish_reason":"stop"}]"#,
        r#"{"delta":{"content":"@"}}],"timings":{"predicted_n":1}"#,
        r#"{"text":"@"}]"#,
        r#"{"delta":{"content":"a"}},{"delta":{"content":"@"}}]"#,
    ];
    const TEXTS: [&str; 11] =
        ["a", " b", "é", r"\n", r#"\""#, r"\\", r"\u00e9", r"\ud83e", "\\", "\"", "\t"];

    #[test]
    fn a_chunk_that_is_compared_equals_the_one_that_is_parsed() {
        let mut compared = 0;
        for mut random in (0..2000).map(fastrand::Rng::with_seed) {
            let (mut chunks, mut form) = (Chunks::default(), FORMS[0]);
            for _ in 0..20 {
                form = random.choice(FORMS).filter(|_| random.u8(..4) == 0).unwrap_or(form);
                let text =
                    String::from_iter((0..random.u8(..3)).flat_map(|_| random.choice(TEXTS)));
                let json = format!(r#"{{"id":"a","choices":[{}}}"#, form.replace('@', &text));
                let event = format!("data: {json}\n\n");
                let fits = |(mould, ..): &(Mould, _, _)| mould.piece(event.as_bytes()).is_some();
                compared += usize::from(chunks.like.as_ref().is_some_and(fits));
                let found = chunks.next(&mut event.as_bytes()).ok().flatten();
                let parsed = Chunk::parse(json.as_bytes()).ok();
                assert_eq!(format!("{found:?}"), format!("{parsed:?}"), "{json}");
            }
        }
        assert!(compared > 3000, "{compared}");
    }
}
