//! Puts an answer together from a JSON body or from server-sent events.

use std::borrow::Cow;

use memchr::memmem;
use quillpath_core::wire::TokenSources;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::check::Answer;

/// More than the longest answer, so that a server gone wrong cannot use up the memory.
const LARGEST_REPLY: usize = 16 << 20;

/// A whole response or one event of a stream, for completions or chat.
#[derive(Deserialize)]
struct Chunk<'a> {
    #[serde(borrow, default)]
    choices: Vec<Choice<'a>>,
    usage: Option<Usage>,
    error: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Choice<'a> {
    #[serde(borrow)]
    text: Option<Cow<'a, str>>,
    #[serde(borrow, alias = "message")]
    delta: Option<Message<'a>>,
    finish_reason: Option<String>,
}

#[derive(Deserialize)]
struct Message<'a> {
    #[serde(borrow)]
    content: Option<Cow<'a, str>>,
    #[serde(borrow)]
    reasoning: Option<Cow<'a, str>>,
    #[serde(borrow)]
    reasoning_content: Option<Cow<'a, str>>,
}

impl Message<'_> {
    fn has_token(&self) -> bool {
        [&self.content, &self.reasoning, &self.reasoning_content]
            .into_iter()
            .flatten()
            .any(|it| !it.is_empty())
    }
}

#[derive(Deserialize)]
struct Usage {
    prompt_tokens: u32,
    completion_tokens: u32,
    prompt_tokens_details: Option<Details>,
}

#[derive(Deserialize)]
struct Details {
    cached_tokens: Option<u32>,
}

/// The JSON on either side of an event's text. Most events of a stream differ in nothing else, and
/// comparing is far cheaper than parsing.
struct Mould {
    before: Vec<u8>,
    after: Vec<u8>,
}

impl Mould {
    /// Absent unless `text` can be in only one place of `json`.
    fn of(json: &[u8], text: &str) -> Option<Self> {
        let quoted = format!("\"{text}\"");
        let at = memmem::find(json, quoted.as_bytes())?;
        let is_sure = memmem::rfind(json, quoted.as_bytes()) == Some(at) && !json.contains(&b'\\');
        let (before, after) = (&json[..=at], &json[at + 1 + text.len()..]);
        is_sure.then(|| Self { before: before.into(), after: after.into() })
    }

    /// The text of the JSON that `bytes` begin with, and what follows that.
    fn split<'a>(&self, bytes: &'a [u8]) -> Option<(&'a str, &'a [u8])> {
        let rest = bytes.strip_prefix(&self.before[..])?;
        let length = rest.iter().position(|&byte| byte < b' ' || byte == b'"' || byte == b'\\')?;
        Some((str::from_utf8(&rest[..length]).ok()?, rest[length..].strip_prefix(&self.after[..])?))
    }

    /// The id, which may be empty, and the text of the event that `bytes` begin with, and what follows that.
    fn event<'a>(&self, bytes: &'a [u8]) -> Option<(&'a [u8], &'a str, &'a [u8])> {
        let (id, rest) = match bytes.strip_prefix(b"id:") {
            Some(line) => {
                let end = memchr::memchr(b'\n', line)?;
                (line[..end].trim_ascii(), &line[end + 1..])
            }
            None => (&[][..], bytes),
        };
        let (text, rest) = self.split(rest.strip_prefix(b"data: ")?)?;
        Some((id, text, rest.strip_prefix(b"\n\n")?))
    }
}

/// What has arrived so far. It outlives a broken connection, so that a stream can resume.
#[derive(Default)]
pub struct Reply {
    text: String,
    finish_reason: Option<String>,
    usage: Option<(u32, u32)>,
    cached_tokens: Option<u32>,
    /// The events that had a token, even if it has no text of its own or is reasoning.
    pub pieces: usize,
    /// The id of the last whole event that had one.
    pub last_event_id: Option<Vec<u8>>,
    pub saw_done: bool,
    unread: Vec<u8>,
    /// The event that the next blank line completes.
    event_id: Vec<u8>,
    event_data: Vec<u8>,
    /// Of the last event that was parsed, if it had text and did not end the answer.
    mould: Option<Mould>,
}

impl Reply {
    pub fn text_bytes(&self) -> usize {
        self.text.len()
    }

    /// Adds to what is yet to be read.
    pub fn keep(&mut self, bytes: &[u8]) -> Result<(), String> {
        self.unread.extend_from_slice(bytes);
        if self.unread.len() + self.event_data.len() + self.text.len() > LARGEST_REPLY {
            return Err("the response is over 16 MiB".into());
        }
        Ok(())
    }

    /// Reads all that was kept as one JSON body.
    pub fn read_body(&mut self) -> Result<(), String> {
        let body = std::mem::take(&mut self.unread);
        self.read_chunk(&body)
    }

    /// Reads the next bytes of a stream of server-sent events.
    pub fn read_events(&mut self, mut bytes: &[u8]) -> Result<(), String> {
        loop {
            bytes = self.skim(bytes);
            let Some(end) = memchr::memchr(b'\n', bytes) else { return self.keep(bytes) };
            self.keep(&bytes[..end])?;
            bytes = &bytes[end + 1..];
            let mut unread = std::mem::take(&mut self.unread);
            let line = unread.trim_ascii_end();
            if let Some(data) = line.strip_prefix(b"data:") {
                self.event_data.extend_from_slice(data.trim_ascii_start());
            } else if let Some(id) = line.strip_prefix(b"id:") {
                id.trim_ascii_start().clone_into(&mut self.event_id);
            } else if line.is_empty() {
                self.end_event()?;
            }
            unread.clear();
            self.unread = unread;
        }
    }

    /// Reads the whole events that fit the mould where they lie, and gives what follows them.
    fn skim<'a>(&mut self, mut bytes: &'a [u8]) -> &'a [u8] {
        let begun = [&self.unread, &self.event_id, &self.event_data];
        let can_skim = !self.saw_done && begun.iter().all(|it| it.is_empty());
        let Some(mould) = self.mould.as_ref().filter(|_| can_skim) else { return bytes };
        let mut last_id = None;
        while let Some((id, text, rest)) = mould.event(bytes) {
            self.text += text;
            last_id = if id.is_empty() { last_id } else { Some(id) };
            (self.pieces, bytes) = (self.pieces + 1, rest);
        }
        if let Some(id) = last_id {
            id.clone_into(self.last_event_id.get_or_insert_default());
        }
        bytes
    }

    /// Drops what the next connection will send again: half an event, or all without an id.
    pub fn connection_broke(&mut self) {
        if self.last_event_id.is_none() {
            *self = Self::default();
        }
        self.unread.clear();
        self.event_data.clear();
        self.event_id.clear();
    }

    /// By a real engine's own count. A router's header has only what it `predicted`.
    pub fn engine_sources(&self, predicted: Option<TokenSources>) -> Option<TokenSources> {
        let (prompt, predicted) = (self.usage?.0, predicted.unwrap_or_default());
        let cached = self.cached_tokens?;
        let store = predicted.store.min(cached);
        let peer = predicted.peer.min(cached - store);
        Some(TokenSources {
            fast: cached - store - peer,
            peer,
            store,
            computed: prompt.saturating_sub(cached),
        })
    }

    pub fn answer(&self, must_have_usage: bool) -> Answer {
        let usage = self.usage.or(must_have_usage.then_some((0, 0)));
        Answer::new(&self.text, self.finish_reason.as_deref() == Some("length"), usage)
    }

    fn end_event(&mut self) -> Result<(), String> {
        let mut data = std::mem::take(&mut self.event_data);
        match &data[..] {
            b"" => {}
            _ if self.saw_done => return Err("the stream went on after [DONE]".into()),
            b"[DONE]" => self.saw_done = true,
            json => self.read_chunk(json)?,
        }
        data.clear();
        self.event_data = data;
        if !self.event_id.is_empty() {
            std::mem::swap(self.last_event_id.get_or_insert_default(), &mut self.event_id);
            self.event_id.clear();
        }
        Ok(())
    }

    fn read_chunk(&mut self, json: &[u8]) -> Result<(), String> {
        if let Some((text, [])) = self.mould.as_ref().and_then(|mould| mould.split(json)) {
            self.text += text;
            self.pieces += 1;
            return Ok(());
        }
        self.mould = None;
        let chunk: Chunk =
            serde_json::from_slice(json).map_err(|_| "the response is not OpenAI's JSON")?;
        if chunk.error.is_some() {
            return Err(format!("the answer ended in an error: {}", error_message(json)));
        }
        let is_one_choice = chunk.choices.len() == 1;
        for choice in chunk.choices {
            let has_token = choice.delta.as_ref().is_some_and(Message::has_token);
            self.pieces += usize::from(has_token || choice.text.is_some());
            let text = choice.text.or(choice.delta.and_then(|d| d.content)).unwrap_or_default();
            // A stream that is resumed after its last token gives the same reason again.
            let reason = choice.finish_reason.or_else(|| self.finish_reason.clone());
            if self.finish_reason.is_some() && (!text.is_empty() || reason != self.finish_reason) {
                return Err("the answer went on after its finish_reason".into());
            }
            if is_one_choice && reason.is_none() && !text.is_empty() {
                self.mould = Mould::of(json, &text);
            }
            self.text += &text;
            self.finish_reason = reason;
        }
        let cached =
            chunk.usage.as_ref().and_then(|it| it.prompt_tokens_details.as_ref()?.cached_tokens);
        self.cached_tokens = cached.or(self.cached_tokens);
        self.usage = chunk.usage.map(|u| (u.prompt_tokens, u.completion_tokens)).or(self.usage);
        Ok(())
    }
}

/// The message of an OpenAI error body, or the start of any other.
pub fn error_message(body: &[u8]) -> String {
    let json: serde_json::Value = serde_json::from_slice(body).unwrap_or_default();
    let text = json["error"]["message"].as_str().map_or(String::from_utf8_lossy(body), Cow::from);
    text.chars().filter(|c| !c.is_control()).take(200).collect()
}

/// Parses `x-quillpath-tokens`.
pub fn sources(header: &str) -> Option<TokenSources> {
    let count = |name: &str| {
        header.split(',').find_map(|part| part.trim().strip_prefix(name)?.parse().ok())
    };
    Some(TokenSources {
        fast: count("fast=")?,
        peer: count("peer=")?,
        store: count("store=")?,
        computed: count("computed=")?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const EVENTS: [&str; 3] = [
        "id: d:1\ndata: {\"choices\":[{\"delta\":{\"content\":\"a \"}}]}\n\n",
        "id: d:2\r\ndata: {\"choices\":[{\"text\":\"b \",\"finish_reason\":\"length\"}]}\r\n\r\n",
        "data: {\"usage\":{\"prompt_tokens\":7,\"completion_tokens\":2}}\n\ndata: [DONE]\n\n",
    ];

    #[test]
    fn a_stream_cut_at_any_byte_resumes_with_no_token_lost_or_repeated() {
        let whole = EVENTS.concat();
        for cut in 0..whole.len() {
            let mut reply = Reply::default();
            reply.read_events(&whole.as_bytes()[..cut]).unwrap();
            assert!(!reply.saw_done);
            reply.connection_broke();
            let sent = reply.last_event_id.as_ref().map_or(0, |id| usize::from(id[2] - b'0'));
            reply.read_events(EVENTS[sent..].concat().as_bytes()).unwrap();
            assert!(reply.saw_done);
            assert_eq!(reply.answer(true), Answer::new("a b ", true, Some((7, 2))), "cut at {cut}");
        }
    }

    #[test]
    fn nothing_may_follow_the_end_of_an_answer() {
        let [first, last, done] = EVENTS;
        let stop = "data: {\"choices\":[{\"finish_reason\":\"stop\"}]}\n\n";
        for events in
            [[first, done, last], [first, stop, last], [last, first, done], [last, stop, done]]
        {
            let mut reply = Reply::default();
            let error = reply.read_events(events.concat().as_bytes()).unwrap_err();
            assert!(error.contains("went on after"), "{events:?}");
        }
    }

    #[test]
    fn events_that_look_like_the_last_are_read_as_strictly() {
        let read = |middle: &str| {
            let event = |text| format!("data: {{\"choices\":[{{\"text\":\"{text}\"}}]}}\n\n");
            let mut reply = Reply::default();
            reply
                .read_events(["a", middle, "c"].map(event).concat().as_bytes())
                .map(|()| reply.text)
        };
        assert_eq!(read("b").unwrap(), "abc");
        assert_eq!(read(r"\u0062").unwrap(), "abc");
        assert!(read("b\"").is_err() && read("\t").is_err());
        assert!(read(r#"b","finish_reason":"length"#).unwrap_err().contains("went on after"));
    }

    #[test]
    fn an_error_event_is_a_failure_that_names_its_cause() {
        let event = b"event: error\ndata: {\"error\":{\"message\":\"no worker\"}}\n\n";
        assert!(Reply::default().read_events(event).unwrap_err().contains("no worker"));
    }

    /// A byte at a time, no event is ever whole enough to be skimmed.
    #[test]
    fn skimming_finds_what_reading_line_by_line_does() {
        let event = |i| format!("id: d:{i}\ndata: {{\"choices\":[{{\"text\":\"w{i}\"}}]}}\n\n");
        for mut random in (0..5000).map(fastrand::Rng::with_seed) {
            let mut stream = (String::from_iter((0..6).map(event)) + EVENTS[2]).into_bytes();
            for _ in 0..random.u8(..3) {
                let (at, byte) =
                    (random.usize(..stream.len()), b"\n\r \"\\:x\xff"[random.usize(..8)]);
                stream.splice(at..at + random.usize(..2), random.bool().then_some(byte));
            }
            let read = |piece| {
                let mut reply = Reply::default();
                let ending = stream.chunks(piece).try_for_each(|it| reply.read_events(it));
                (ending, reply.text, reply.pieces, reply.last_event_id, reply.saw_done)
            };
            assert_eq!(read(1), read(random.usize(2..400)), "{}", stream.escape_ascii());
        }
    }
}
