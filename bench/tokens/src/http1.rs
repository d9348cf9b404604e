//! As much of an HTTP/1.1 client as a router's and a peer's responses need.

use std::time::Instant;

use bytes::Bytes;
use memchr::memmem;

use crate::client::{Outbox, Protocol, Tally};
use crate::stream::Stream;

#[derive(Default)]
pub struct Http1 {
    stream: Option<Stream>,
    next: Part,
}

#[derive(Clone, Copy, Default)]
enum Part {
    #[default]
    Head,
    Body(usize),
    Chunk,
}

impl Http1 {
    /// The length of the next part, once all of it has come.
    fn take_part(&mut self, input: &[u8], now: Instant, tally: &mut Tally) -> Option<usize> {
        let stream = self.stream.as_mut()?;
        let (length, is_last) = match self.next {
            Part::Head => {
                let end = memmem::find(input, b"\r\n\r\n")?;
                let head = String::from_utf8_lossy(&input[..end]).to_ascii_lowercase();
                if head.starts_with("http/1.1 200") {
                    tally.accept(stream);
                }
                let length = head.lines().find_map(|it| it.strip_prefix("content-length: "));
                self.next = length.and_then(|it| it.parse().ok()).map_or(Part::Chunk, Part::Body);
                (end + 4, false)
            }
            Part::Body(length) => (input.get(..length)?.len(), true),
            Part::Chunk => {
                let digits = &input[..memchr::memchr(b'\r', input)?];
                let size = usize::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?;
                let chunk = input.get(digits.len() + 2..digits.len() + size + 4)?;
                stream.take(&chunk[..size], now, &mut tally.seen);
                (digits.len() + size + 4, size == 0)
            }
        };
        if is_last {
            self.close(tally);
        }
        Some(length)
    }
}

impl Protocol for Http1 {
    fn begin(&mut self, stream: Stream, body: Vec<Bytes>, out: &mut Outbox) {
        let length: usize = body.iter().map(Bytes::len).sum();
        let path = stream.format.path();
        let head = format!(
            "POST {path} HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\n\
             content-length: {length}\r\n\r\n"
        );
        out.extend([head.into()].into_iter().chain(body));
        *self = Self { stream: Some(stream), next: Part::Head };
    }

    fn take(&mut self, input: &[u8], now: Instant, tally: &mut Tally, _: &mut Outbox) -> usize {
        let mut taken = 0;
        while let Some(length) = self.take_part(&input[taken..], now, tally) {
            taken += length;
        }
        taken
    }

    fn close(&mut self, tally: &mut Tally) {
        self.stream.take().into_iter().for_each(|it| tally.end(it));
    }
}
