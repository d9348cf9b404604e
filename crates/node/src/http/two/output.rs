//! The frames that a connection has yet to write.

use std::task::{Poll, Waker};

use h2::Reason;

use super::frames::{
    self, CONTINUATION, DATA, END_HEADERS, END_STREAM, HEADER_BYTES, HEADERS,
    LONGEST_WRITTEN_BYTES, RST_STREAM, WINDOW_UPDATE,
};
use crate::http::BUFFER_BYTES;
use crate::http::connections::Delivery;

#[derive(Default)]
pub struct Output {
    bytes: Vec<u8>,
    /// The part of those that no window limits.
    unlimited: usize,
    /// The connection's task, while it has nothing to write.
    pub writer: Option<Waker>,
    /// The bytes that the connection's task has taken, and those that it has written, in all.
    taken: u64,
    written: u64,
    /// The tasks that wait for the write under way.
    awaiting: Vec<Waker>,
    /// That of the response which ended last, with the place of its end.
    delivery: Option<(u64, Delivery)>,
}

impl Output {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Whether reading must wait for writing, since every frame may be owed a reply.
    pub fn owes_too_much(&self) -> bool {
        self.unlimited > BUFFER_BYTES
    }

    /// Exchanges its bytes for an empty buffer, and says how many of them are frames of data.
    pub fn swap(&mut self, empty: &mut Vec<u8>) -> usize {
        self.taken = self.end();
        std::mem::swap(&mut self.bytes, empty);
        empty.len() - std::mem::take(&mut self.unlimited)
    }

    /// The count of all bytes that it has ever had.
    pub fn end(&self) -> u64 {
        self.taken + self.bytes.len() as u64
    }

    pub fn has_written(&self, place: u64) -> bool {
        place <= self.written
    }

    pub fn poll_written(&mut self, place: u64, waker: &Waker) -> Poll<()> {
        if self.has_written(place) {
            return Poll::Ready(());
        }
        if !self.awaiting.iter().any(|it| it.will_wake(waker)) {
            self.awaiting.push(waker.clone());
        }
        Poll::Pending
    }

    pub fn keep_until_written(&mut self, delivery: Delivery) {
        self.delivery = Some((self.end(), delivery));
    }

    pub fn take_written_delivery(&mut self) -> Option<Delivery> {
        self.delivery.take_if(|(end, _)| *end <= self.written).map(|(_, delivery)| delivery)
    }

    /// All that was [taken](Self::swap) has been written.
    pub fn note_written(&mut self) {
        if std::mem::replace(&mut self.written, self.taken) < self.taken {
            self.awaiting.drain(..).for_each(Waker::wake);
        }
    }

    /// Has the connection's task run.
    pub fn rouse(&mut self) {
        self.writer.take().into_iter().for_each(Waker::wake);
    }

    pub fn frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        frames::write(&mut self.bytes, kind, flags, stream, payload);
        self.unlimited += HEADER_BYTES + payload.len();
        self.rouse();
    }

    pub fn reset(&mut self, stream: u32, reason: Reason) {
        self.frame(RST_STREAM, 0, stream, &u32::from(reason).to_be_bytes());
    }

    pub fn grant(&mut self, stream: u32, bytes: usize) {
        self.frame(WINDOW_UPDATE, 0, stream, &(bytes as u32).to_be_bytes());
    }

    pub fn head(&mut self, stream: u32, block: &[u8], ends_stream: bool) {
        let mut opening = (HEADERS, if ends_stream { END_STREAM } else { 0 });
        let mut parts = block.chunks(LONGEST_WRITTEN_BYTES).peekable();
        while let Some(part) = parts.next() {
            let (kind, flags) = std::mem::replace(&mut opening, (CONTINUATION, 0));
            self.frame(kind, flags | parts.peek().map_or(END_HEADERS, |_| 0), stream, part);
        }
    }

    /// The caller decides when the connection's task runs.
    pub fn data(&mut self, stream: u32, mut bytes: &[u8], ends_stream: bool) {
        while bytes.len() > LONGEST_WRITTEN_BYTES {
            frames::write(&mut self.bytes, DATA, 0, stream, &bytes[..LONGEST_WRITTEN_BYTES]);
            bytes = &bytes[LONGEST_WRITTEN_BYTES..];
        }
        frames::write(
            &mut self.bytes,
            DATA,
            if ends_stream { END_STREAM } else { 0 },
            stream,
            bytes,
        );
    }
}
