//! Taking stop strings out of vLLM's streamed chats.
//!
//! To keep a stop string out of a stream, vLLM withholds the text's last characters. Its parsers then
//! get each token before that token's text, and lose text, leak tags or write arguments that are no JSON.
//! So it is asked to leave in whatever ends the answer, and whole events are withheld here instead.
//! The engine still finds the stop, since only it sees the text that its parsers drop.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use memchr::memmem;
use quillpath_splice::{Chunk, Hiding, prompt_ids};
use serde_json::Value;

use super::RelayJob;
use crate::engine::Engine;

const REASONING: [&str; 2] = ["reasoning", "reasoning_content"];
const REASON: &str = "/choices/0/stop_reason";
/// An answer whose every event ends with the opening of a stop string waits for at most so many.
const MOST_HELD: usize = 32;
/// So many of an answer's last tokens are spelt to see how the model wrote its stop string.
const RECENT_TOKENS: usize = 64;
/// A parser may write these in a call's arguments, though the model has not.
const PUNCTUATION: &str = r#""{}[],: "#;
/// With these it closes a call that was cut.
const CLOSINGS: &str = r#""}]"#;

pub struct Stops {
    strings: Vec<String>,
    /// So many bytes of a stop string can come before the event that completes it.
    reach: usize,
    tokens: StopTokens,
    /// Only this has asked for the ids.
    hides_ids: bool,
    answers: BTreeMap<i64, Answer>,
}

/// Those that end a request's answers.
pub struct StopTokens {
    pub given: Vec<u32>,
    pub has_models_own: bool,
}

#[derive(Default)]
struct Answer {
    held: VecDeque<Held>,
    /// The end of all that it has said.
    tail: String,
    tokens: VecDeque<u32>,
}

struct Held {
    data: Bytes,
    /// The bytes that it adds to its answer.
    said: usize,
    /// With it, the answer ends in the opening of a stop string.
    is_open: bool,
}

impl Answer {
    /// The events in which no stop string can begin, even if another engine goes on after them and
    /// writes something else than this one has.
    fn take_settled(&mut self, reach: usize) -> Vec<Bytes> {
        let mut later: usize = self.held.iter().map(|it| it.said).sum();
        let is_passed = |it: &&Held| {
            later -= it.said;
            it.said == 0 || later >= reach
        };
        let passed = self.held.iter().take_while(is_passed).count();
        let closed = self.held.range(..passed).rposition(|it| !it.is_open).map_or(0, |at| at + 1);
        let settled = if passed - closed > MOST_HELD { passed } else { closed };
        self.held.drain(..settled).map(|it| it.data).collect()
    }
}

impl Stops {
    /// It is none if vLLM would withhold nothing.
    pub fn new(strings: Vec<String>, tokens: StopTokens, hides_ids: bool) -> Option<Self> {
        let longest = strings.iter().filter(|it| it.chars().count() > 1).map(String::len).max()?;
        Some(Self { strings, reach: longest - 1, tokens, hides_ids, answers: BTreeMap::new() })
    }

    /// Takes an event's data, and gives that of the events which are now settled.
    pub(super) async fn pass(&mut self, job: &RelayJob, data: Bytes) -> anyhow::Result<Vec<Bytes>> {
        let chunk = Chunk::read(&data);
        let [choice] = &chunk.choices[..] else {
            let ended = self.answers.values_mut().filter(|_| data == "[DONE]");
            let rest = ended.flat_map(|it| it.held.drain(..)).map(|it| it.data);
            return Ok(rest.chain([data.clone()]).collect());
        };
        let answer = self.answers.entry(choice.index.unwrap_or(0)).or_default();
        answer.tokens.extend(choice.tokens());
        answer.tokens.drain(..answer.tokens.len().saturating_sub(RECENT_TOKENS));
        let said = choice.add_said(&mut answer.tail);
        let excess = answer.tail.len().saturating_sub(self.reach);
        answer.tail.drain(..answer.tail.floor_char_boundary(excess));
        let list = chunk.ids_in(&data).or_else(|| prompt_ids(&data)).filter(|_| self.hides_ids);
        if !(self.hides_ids && chunk.has_only_ids(&data)) {
            let shown = list.map_or_else(|| data.clone(), |it| Hiding::Null.apply(&data, it));
            let is_open = self.strings.iter().any(|stop| ends_in_opening(&answer.tail, stop));
            answer.held.push_back(Held { data: shown, said, is_open });
        }
        if !choice.is_last() {
            return Ok(answer.take_settled(self.reach));
        }
        let mut events = Vec::from_iter(answer.held.drain(..).map(|it| it.data));
        if !matches!(choice.finish_reason.as_deref(), Some("stop" | "tool_calls")) {
            return Ok(events);
        }
        let recent = Vec::from(std::mem::take(&mut answer.tokens));
        let (engine, model, last) = (&job.engine, job.name_at_engine(), choice.tokens().last());
        let ending = match serde_json::from_slice::<Value>(&data)?.pointer(REASON) {
            Some(Value::String(stop)) => {
                let end = match last {
                    Some(token) => self.tokens.spelling(engine, &model, token).await?,
                    None => None,
                };
                // The engine has searched that token's text only because it was left in.
                match end
                    .and_then(|(it, reason)| Some((opening_that_completes(stop, &it)?, reason)))
                {
                    Some((met, reason)) => {
                        if let Some(last) = events.last_mut() {
                            let mut fields: Value = serde_json::from_slice(last)?;
                            fields
                                .pointer_mut(REASON)
                                .into_iter()
                                .for_each(|it| *it = reason.into());
                            *last = fields.to_string().into();
                        }
                        Ending::Text(met)
                    }
                    None => {
                        Ending::of_stop(stop, &events, engine.detokenize(&model, recent)).await?
                    }
                }
            }
            reason if said > 0 => {
                let named = reason.and_then(|it| it.as_u64()?.try_into().ok());
                Ending::Token(match (named, last) {
                    (Some(token), _) => spelling_within_text(engine, &model, token).await?,
                    (None, Some(token)) => engine.detokenize(&model, vec![token]).await?,
                    (None, None) => None,
                })
            }
            _ => return Ok(events),
        };
        Ok(without(&ending, events)?)
    }
}

impl StopTokens {
    /// If the token is one of them: its text, and the `stop_reason` that vLLM gives for it.
    async fn spelling(
        &self,
        engine: &Engine,
        model: &str,
        token: u32,
    ) -> anyhow::Result<Option<(String, Option<u32>)>> {
        if self.has_models_own
            && let Some(text) = engine.spelling_if_end(model, token).await?
        {
            return Ok(Some((text, None)));
        } else if !self.given.contains(&token) {
            return Ok(None);
        }
        Ok(spelling_within_text(engine, model, token).await?.map(|it| (it, Some(token))))
    }
}

/// SentencePiece leaves out the space before a text's first token, so this spells it after itself.
async fn spelling_within_text(
    engine: &Engine,
    model: &str,
    token: u32,
) -> anyhow::Result<Option<String>> {
    let spell = |times| engine.detokenize(model, vec![token; times]);
    let (once, twice) = tokio::try_join!(spell(1), spell(2))?;
    let second = || Some(twice.as_ref()?.strip_prefix(once.as_ref()?)?.to_owned());
    Ok(second().or(once))
}

fn ends_in_opening(text: &str, stop: &str) -> bool {
    // Few places have the first byte, so a long stop string costs little.
    let starts = stop.bytes().take(1).flat_map(|it| memchr::memchr_iter(it, text.as_bytes()));
    starts.map(|at| &text.as_bytes()[at..]).any(|it| stop.as_bytes().starts_with(it))
}

/// As much of a `token`'s text as an answer has, if the `stop` ends within it.
fn opening_that_completes(stop: &str, token: &str) -> Option<String> {
    let mut openings = (1..=token.len()).filter_map(|length| token.get(..length));
    let within = openings.clone().find(|it| it.ends_with(stop));
    within.or_else(|| openings.rfind(|it| stop.ends_with(it))).map(String::from)
}

enum Ending {
    Text(String),
    /// A stop string, and the same as a parser writes it within a call's arguments.
    Escaped(String, String),
    /// With its spelling, unless the engine withholds that.
    Token(Option<String>),
}

impl Ending {
    /// An escaped stop string in a call is the model's own text if its last tokens have it `spelt` so.
    async fn of_stop(
        stop: &str,
        events: &[Bytes],
        spelt: impl Future<Output = anyhow::Result<Option<String>>>,
    ) -> anyhow::Result<Self> {
        let quoted = Value::from(stop).to_string();
        let escaped = &quoted[1..quoted.len() - 1];
        let has_call = || events.iter().any(|it| memmem::find(it, br#""arguments":"#).is_some());
        let is_parsers = escaped != stop
            && has_call()
            && spelt.await?.is_some_and(|it| it.contains(stop) && !it.contains(escaped));
        Ok(if is_parsers {
            Self::Escaped(stop.into(), escaped.into())
        } else {
            Self::Text(stop.into())
        })
    }

    /// Its place in the end of one part of an answer, of which the last event has brought all from
    /// `new` on. The part that `is_last` may have only some of it, if a parser has dropped the rest.
    fn place_in(&self, text: &str, new: usize, part: Part, is_last: bool) -> Option<Range<usize>> {
        let found = |it: &str| text.rfind(it).map(|at| at..at + it.len()).filter(|it| it.end > new);
        let start = match self {
            Self::Token(Some(token)) => return found(token).filter(|it| it.start >= new),
            Self::Token(None) => text.rfind("<|").filter(|&at| at >= new && text.ends_with("|>")),
            Self::Escaped(stop, escaped) => {
                // The model wrote nothing after its stop, so an escape before more text is its own.
                let is_closing = |it: char| CLOSINGS.contains(it) || it.is_whitespace();
                let in_call = found(escaped)
                    .filter(|_| is_last && matches!(part, Part::Arguments(_)))
                    .filter(|it| text[it.end..].chars().all(is_closing));
                return in_call
                    .or_else(|| Self::Text(stop.clone()).place_in(text, new, part, is_last));
            }
            Self::Text(stop) if matches!(part, Part::Arguments(_)) => {
                let is_models = stop.contains(|it: char| {
                    !PUNCTUATION.contains(it) && it != '\\' && !it.is_whitespace()
                });
                return found(stop).filter(|it| is_models || it.end == text.len());
            }
            Self::Text(stop) if !is_last => text.strip_suffix(stop).map(str::len),
            Self::Text(stop) if new < text.len() && stop.ends_with(text) => Some(0),
            Self::Text(stop) => {
                let mut openings = (1..=stop.len()).rev().filter_map(|length| stop.get(..length));
                openings.find_map(|it| text.strip_suffix(it)).map(str::len)
            }
        };
        Some(start?..text.len())
    }
}

/// In the order in which a model writes them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Reasoning,
    Content,
    Arguments(Option<i64>),
}

/// A string that an event adds to its answer.
struct Piece {
    event: usize,
    part: Part,
    pointer: String,
}

fn pieces(events: &[Value]) -> Vec<Piece> {
    let mut pieces = Vec::new();
    for (event, fields) in events.iter().enumerate() {
        let calls = fields["choices"][0]["delta"]["tool_calls"].as_array().into_iter().flatten();
        let calls = calls.enumerate().map(|(at, call)| {
            (Part::Arguments(call["index"].as_i64()), format!("tool_calls/{at}/function/arguments"))
        });
        let texts = REASONING.map(|it| (Part::Reasoning, it.to_owned())).into_iter();
        for (part, name) in texts.chain([(Part::Content, "content".to_owned())]).chain(calls) {
            let pointer = format!("/choices/0/delta/{name}");
            if fields.pointer(&pointer).and_then(Value::as_str).is_some_and(|it| !it.is_empty()) {
                pieces.push(Piece { event, part, pointer });
            }
        }
    }
    pieces
}

/// An answer's last events, without what ended it.
fn without(ending: &Ending, mut data: Vec<Bytes>) -> serde_json::Result<Vec<Bytes>> {
    let read = data.iter().map(|it| serde_json::from_slice(it));
    let mut events: Vec<Value> = read.collect::<Result<_, _>>()?;
    let (pieces, mut parts) = (pieces(&events), BTreeMap::<_, Vec<_>>::new());
    for piece in &pieces {
        // Some releases give reasoning under both of its names.
        let is_twin = piece.pointer.ends_with(REASONING[1]);
        parts.entry((piece.part, is_twin)).or_default().push(piece);
    }
    for ((part, _), own) in parts {
        let text_of = |it: &&Piece| events[it.event].pointer(&it.pointer)?.as_str();
        let text = String::from_iter(own.iter().filter_map(text_of));
        let earlier = own.iter().filter(|it| it.event + 1 < events.len());
        let new = earlier.filter_map(text_of).map(str::len).sum();
        let is_last = pieces.last().is_some_and(|it| it.part == part);
        let Some(mut cut) = ending.place_in(&text, new, part, is_last) else { continue };
        for Piece { event, pointer, .. } in own {
            let Some(Value::String(text)) = events[*event].pointer_mut(pointer) else { continue };
            let within = cut.start.min(text.len())..cut.end.min(text.len());
            cut = cut.start - within.start..cut.end - within.end;
            if !within.is_empty() {
                text.replace_range(within, "");
                data[*event] = events[*event].to_string().into();
            }
        }
    }
    Ok(data)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Each piece is an event, and begins with the initial of its part.
    fn trimmed(ending: &Ending, pieces: &[&str]) -> Vec<String> {
        let event = |piece: &&str| {
            let delta = match piece.split_at(1) {
                ("r", text) => json!({"reasoning": text, "reasoning_content": text}),
                ("c", text) => json!({"content": text}),
                (_, text) => json!({"tool_calls": [{"index": 0, "function": {"arguments": text}}]}),
            };
            json!({"choices": [{"delta": delta}]}).to_string().into()
        };
        let events = without(ending, pieces.iter().map(event).collect()).unwrap();
        let text = |data: &Bytes| {
            let event: Value = serde_json::from_slice(data).unwrap();
            let delta = &event["choices"][0]["delta"];
            assert_eq!(delta["reasoning"], delta["reasoning_content"]);
            let arguments = &delta["tool_calls"][0]["function"]["arguments"];
            let texts = [&delta["reasoning"], &delta["content"], arguments];
            String::from_iter(texts.into_iter().filter_map(Value::as_str))
        };
        events.iter().map(text).collect()
    }

    #[test]
    fn as_much_of_a_stop_string_is_taken_out_as_a_parser_has_given() {
        for (stop, pieces, left) in [
            ("éND", &["cso é", "cN", "cD"][..], &["so ", "", ""][..]),
            ("END", &["rso E", "rND"], &["so ", ""]),
            ("END", &["rso E", "cND"], &["so E", ""]),
            (".\n<tool_call>", &["cI look.\n", "c"], &["I look", ""]),
            ("\nSeen:", &["a{}", "cSe", "cen:"], &["{}", "", ""]),
            ("<tool_call>", &["ca", "c"], &["a", ""]),
            ("END", &[r#"a{"a": "EN"#, r#"aD"}"#], &[r#"{"a": ""#, r#""}"#]),
            (r#"": "#, &[r#"a{"a": 1}"#], &[r#"{"a": 1}"#]),
            ("END", &[r#"a{"a": "EN"}"#, "c"], &[r#"{"a": "EN"}"#, ""]),
        ] {
            assert_eq!(trimmed(&Ending::Text(stop.into()), pieces), left, "{stop}");
        }
    }

    #[test]
    fn a_stop_string_is_taken_out_of_a_call_that_a_parser_has_closed() {
        let escaped = Ending::Escaped("\n\n".into(), r"\n\n".into());
        assert_eq!(trimmed(&escaped, &[r#"a{"a": "b\n"#, r#"a\n"}"#]), [r#"{"a": "b"#, r#""}"#]);
        assert_eq!(trimmed(&escaped, &[r#"a{"a": "\n\n"}"#, "c\n\n"]), [r#"{"a": "\n\n"}"#, ""]);
        assert_eq!(trimmed(&Ending::Text("```".into()), &[r#"a{"a": "```"}"#]), [r#"{"a": ""}"#]);
    }

    #[test]
    fn an_answer_that_always_ends_in_an_opening_is_held_only_so_long() {
        let mut answer = Answer::default();
        let released = (0..1000).map(|_| {
            answer.held.push_back(Held { data: Bytes::new(), said: 1, is_open: true });
            answer.take_settled(1).len()
        });
        assert!((1000 - MOST_HELD - 1..1000).contains(&released.sum()));
    }

    #[test]
    fn an_end_token_is_taken_only_out_of_the_last_event() {
        for ending in [Some("<|end|>".into()), None].map(Ending::Token) {
            assert_eq!(trimmed(&ending, &["c<|end|>", "c<b><|end|>"]), ["<|end|>", "<b>"]);
            assert_eq!(trimmed(&ending, &["c<|end|>", "c<b>"]), ["<|end|>", "<b>"]);
        }
    }
}
