//! Reading an engine's server-sent events, however their lines end and whatever fields they have.

use std::mem::take;
use std::sync::Arc;

use anyhow::{bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::Incoming;
use memchr::memchr2;

use crate::engine::{MAX_REPLY_BYTES, Tap};

/// The room for a longer line, such as one with a prompt's ids, is not kept.
const LONG_LINE: usize = 16 << 10;

#[derive(Debug, PartialEq)]
pub enum Event {
    /// A message's data, on one line.
    Data(Bytes),
    /// The data of an event or a field that is named `error`.
    Error(Bytes),
    /// Comments and the like, as a whole event that is fit to pass on.
    KeepAlive(Bytes),
}

pub fn data_event(data: &[u8]) -> Bytes {
    [b"data: ", data, b"\n\n"].concat().into()
}

/// Cuts a stream into whole events, so that an error can always follow what has been relayed.
pub struct Events {
    body: Incoming,
    parser: Parser,
    pub tap: Arc<Tap>,
}

impl Events {
    pub fn new(mut response: Response<Incoming>) -> Self {
        let tap = response.extensions_mut().remove().unwrap_or_default();
        Self { body: response.into_body(), parser: Parser::default(), tap }
    }

    /// Nothing is lost if this is cancelled.
    pub async fn next(&mut self) -> anyhow::Result<Event> {
        loop {
            if let Some(event) = self.parser.next() {
                return Ok(event);
            }
            let Parser { buffer, data, comments, .. } = &mut self.parser;
            let length = buffer.len() + data.len() + comments.len();
            ensure!(length < MAX_REPLY_BYTES, "an event is too long");
            let Some(frame) = self.body.frame().await else { bail!("the stream ended early") };
            let bytes = frame?.into_data().unwrap_or_default();
            if bytes.len() > LONG_LINE.max(buffer.capacity() - buffer.len()) {
                // Doubling would copy a long line several times.
                buffer.reserve(8 * bytes.len());
            }
            buffer.extend_from_slice(&bytes);
        }
    }
}

#[derive(Default)]
struct Parser {
    buffer: BytesMut,
    /// So many of its bytes have no end of a line.
    searched: usize,
    /// The last line ended in CR, so an LF after it is no line of its own.
    after_cr: bool,
    name: Bytes,
    data: Vec<u8>,
    comments: Vec<u8>,
}

impl Parser {
    fn line(&mut self) -> Option<Bytes> {
        if !self.buffer.is_empty() && take(&mut self.after_cr) && self.buffer[0] == b'\n' {
            _ = self.buffer.split_to(1);
        }
        let from = std::mem::replace(&mut self.searched, self.buffer.len());
        let end = from + memchr2(b'\r', b'\n', &self.buffer[from..])?;
        (self.searched, self.after_cr) = (0, self.buffer[end] == b'\r');
        let mut line = self.buffer.split_to(end + 1).freeze();
        line.truncate(end);
        if end > LONG_LINE {
            self.buffer = self.buffer[..].into();
        }
        Some(line)
    }

    /// Ids are dropped, since those of a router's streams mean that they can be resumed.
    fn next(&mut self) -> Option<Event> {
        loop {
            let line = self.line()?;
            if line.is_empty() {
                return Some(self.finish());
            }
            // Nearly every event is just one such line.
            let is_alone = self.data.is_empty() && self.name.is_empty() && !self.after_cr;
            if let Some(data @ [_, ..]) = line.strip_prefix(b"data:").map(<[u8]>::trim_ascii)
                && is_alone
                && self.buffer.starts_with(b"\n")
            {
                self.buffer.advance(1);
                self.comments.clear();
                return Some(Event::Data(line.slice_ref(data)));
            }
            let text = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line);
            let mut parts = text.splitn(2, |&it| it == b':').map(<[u8]>::trim_ascii);
            match (parts.next()?, parts.next().unwrap_or_default()) {
                (b"", _) => self.comments.extend([text, b"\n"].concat()),
                (b"event", name) => self.name = line.slice_ref(name),
                // Older llama.cpp servers have a field of their own for errors.
                (field @ (b"data" | b"error"), data) => {
                    if field == b"error" {
                        self.name = line.slice_ref(field);
                    }
                    // In JSON a break between lines is mere white space.
                    self.data.extend((!self.data.is_empty()).then_some(b' '));
                    self.data.extend_from_slice(data);
                }
                _ => {}
            }
        }
    }

    fn finish(&mut self) -> Event {
        let (data, mut comments) = (Bytes::from(take(&mut self.data)), take(&mut self.comments));
        match &take(&mut self.name)[..] {
            b"error" => Event::Error(data),
            name if name != b"ping" && !data.is_empty() => Event::Data(data),
            _ => {
                comments.extend(if comments.is_empty() { &b":\n\n"[..] } else { b"\n" });
                Event::KeepAlive(comments.into())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn events(text: &str, piece: usize) -> Vec<Event> {
        let (mut parser, mut events) = (Parser::default(), Vec::new());
        for piece in text.as_bytes().chunks(piece) {
            parser.buffer.extend_from_slice(piece);
            events.extend(std::iter::from_fn(|| parser.next()));
        }
        events
    }

    #[test]
    fn every_valid_framing_gives_the_same_events_however_it_is_cut() {
        let text = "\u{feff}data:1\n\n: wait\n\nid: 7\n: note\nevent: message\ndata: [2,\ndata: 3]\n\n\
            event: ping\ndata: {}\n\nevent: error\ndata: 4\n\nerror: 5\n\ndata: cut";
        let expected = [
            Event::Data("1".into()),
            Event::KeepAlive(": wait\n\n".into()),
            Event::Data("[2, 3]".into()),
            Event::KeepAlive(":\n\n".into()),
            Event::Error("4".into()),
            Event::Error("5".into()),
        ];
        for end in ["\n", "\r\n", "\r"] {
            for piece in 1..40 {
                assert_eq!(events(&text.replace('\n', end), piece), expected, "{end:?} {piece}");
            }
        }
    }
}
