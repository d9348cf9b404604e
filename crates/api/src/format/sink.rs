//! A buffer for JSON and server-sent events.

use std::mem::{replace, take};

use bytes::Bytes;
use serde::Serialize;
use smallvec::SmallVec;

#[derive(Default)]
pub struct Sink {
    bytes: Vec<u8>,
    /// An event's id up to its count of tokens. Empty if the stream cannot be resumed.
    id: SmallVec<[u8; 48]>,
    /// The tokens of the answer so far. Events before the first have no id.
    pub tokens: u32,
}

impl Sink {
    pub fn resumable(digest: &str) -> Self {
        Self {
            id: ["id: ", digest, ":"].iter().flat_map(|it| it.bytes()).collect(),
            ..Self::default()
        }
    }

    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    pub fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve(bytes);
    }

    #[inline]
    pub fn put(&mut self, text: &str) -> &mut Self {
        self.bytes.extend_from_slice(text.as_bytes());
        self
    }

    pub fn number(&mut self, number: impl itoa::Integer) -> &mut Self {
        self.put(itoa::Buffer::new().format(number))
    }

    pub fn json(&mut self, value: &(impl Serialize + ?Sized)) -> &mut Self {
        serde_json::to_writer(&mut self.bytes, value).expect("plain data can be written to memory");
        self
    }

    /// Writes an event up to its data.
    pub fn unnamed_event(&mut self) -> &mut Self {
        self.id_line().put("data: ")
    }

    /// Writes an event up to the second member of its data. The first repeats its name.
    pub fn event(&mut self, name: &str) -> &mut Self {
        self.id_line().put("event: ").put(name).put("\ndata: {\"type\":\"").put(name).put("\"")
    }

    /// Closes the object that is an event's data, and the event.
    pub fn end_event(&mut self) {
        self.put("}\n\n");
    }

    fn id_line(&mut self) -> &mut Self {
        if self.id.is_empty() || self.tokens == 0 {
            return self;
        }
        self.bytes.extend_from_slice(&self.id);
        self.number(self.tokens).put("\n")
    }

    pub fn put_bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.bytes.extend_from_slice(bytes);
        self
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Goes on with another buffer, and gives this one.
    pub fn swap(&mut self, bytes: Vec<u8>) -> Vec<u8> {
        replace(&mut self.bytes, bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
    }

    pub fn take(&mut self) -> Bytes {
        take(&mut self.bytes).into()
    }

    pub fn into_vec(self) -> Vec<u8> {
        self.bytes
    }
}
