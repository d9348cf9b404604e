//! Reading an engine's server-sent events, however their lines end and whatever fields they have.

use std::mem::take;

use anyhow::ensure;
use bytes::Bytes;
use hyper::Response;
use memchr::memchr2;

use crate::Reply;

/// The longest unstreamed response, or event of a stream, that is relayed.
pub const MAX_REPLY_BYTES: usize = 16 << 20;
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
    reply: Reply,
    parser: Parser,
}

impl Events {
    pub fn new(response: Response<Reply>) -> Self {
        Self { reply: response.into_body(), parser: Parser::default() }
    }

    /// Nothing is lost if this is cancelled.
    pub async fn next(&mut self) -> anyhow::Result<Event> {
        loop {
            match self.at_hand() {
                Some(event) => return Ok(event),
                None => self.read().await?,
            }
        }
    }

    /// The next of those that have been read.
    pub fn at_hand(&mut self) -> Option<Event> {
        self.parser.next()
    }

    /// Offers the bytes that have been read, from an event's start, for as long as `take` gives the
    /// length of a whole event.
    pub fn skim(&mut self, mut take: impl FnMut(&[u8]) -> Option<usize>) {
        let Parser { buffer, taken, after_cr, name, data, comments, .. } = &mut self.parser;
        let is_at_start = !*after_cr && name.is_empty() && data.is_empty() && comments.is_empty();
        while is_at_start && let Some(length) = take(&buffer[*taken..]) {
            *taken += length;
        }
    }

    /// Waits for more bytes. Nothing is lost if this is cancelled.
    pub async fn read(&mut self) -> anyhow::Result<()> {
        ensure!(self.reply.read(self.parser.unread()?).await?, "the stream ended early");
        Ok(())
    }

    /// While it is quiet, events wait in the kernel until they are [drawn](Self::draw). A close, or
    /// many of them, still ends a [read](Self::read).
    pub fn set_quiet(&mut self, is_quiet: bool) -> anyhow::Result<()> {
        Ok(self.reply.set_quiet(is_quiet)?)
    }

    pub fn draw(&mut self) -> anyhow::Result<()> {
        Ok(self.reply.draw(self.parser.unread()?)?)
    }

    /// Reading to the end lets the connection be used again.
    pub async fn finish(mut self) {
        _ = self.reply.set_quiet(false);
        self.reply.discard().await;
    }
}

#[derive(Default)]
struct Parser {
    buffer: Vec<u8>,
    taken: usize,
    /// No line ends in the rest before this place.
    searched: usize,
    /// The last line ended in CR, so an LF after it is no line of its own.
    after_cr: bool,
    name: Bytes,
    data: Vec<u8>,
    comments: Vec<u8>,
}

impl Parser {
    /// Where more bytes are to be added.
    fn unread(&mut self) -> anyhow::Result<&mut Vec<u8>> {
        self.searched = self.searched.saturating_sub(self.taken);
        self.buffer.drain(..take(&mut self.taken));
        let length = self.buffer.len() + self.data.len() + self.comments.len();
        ensure!(length < MAX_REPLY_BYTES, "an event is too long");
        Ok(&mut self.buffer)
    }

    fn take_line_feed(&mut self) -> bool {
        let is_next = self.buffer.get(self.taken) == Some(&b'\n');
        self.taken += usize::from(is_next);
        is_next
    }

    fn line(&mut self) -> Option<Bytes> {
        if self.taken < self.buffer.len() && take(&mut self.after_cr) {
            self.take_line_feed();
        }
        let (start, from) = (self.taken, self.searched.max(self.taken));
        self.searched = self.buffer.len();
        let end = from + memchr2(b'\r', b'\n', &self.buffer[from..])?;
        (self.taken, self.searched, self.after_cr) = (end + 1, 0, self.buffer[end] == b'\r');
        if end - start <= LONG_LINE {
            return Some(Bytes::copy_from_slice(&self.buffer[start..end]));
        }
        let rest = self.buffer[take(&mut self.taken)..].to_vec();
        Some(Bytes::from(std::mem::replace(&mut self.buffer, rest)).slice(start..end))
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
                && self.take_line_feed()
            {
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
            parser.unread().unwrap().extend_from_slice(piece);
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
