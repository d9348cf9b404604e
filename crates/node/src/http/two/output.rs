//! The frames that a connection has yet to write.

use std::task::Waker;

use h2::Reason;

use super::frames::{
    self, CONTINUATION, DATA, END_HEADERS, END_STREAM, HEADER_BYTES, HEADERS,
    LONGEST_WRITTEN_BYTES, RST_STREAM, WINDOW_UPDATE,
};
use crate::http::BUFFER_BYTES;

#[derive(Default)]
pub struct Output {
    bytes: Vec<u8>,
    /// The part of those that no window limits.
    unlimited: usize,
    /// The connection's task, while it has nothing to write.
    pub writer: Option<Waker>,
}

impl Output {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Whether reading must wait for writing, since every frame may be owed a reply.
    pub fn owes_too_much(&self) -> bool {
        self.unlimited > BUFFER_BYTES
    }

    /// Exchanges its bytes for an empty buffer.
    pub fn swap(&mut self, empty: &mut Vec<u8>) {
        std::mem::swap(&mut self.bytes, empty);
        self.unlimited = 0;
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
