//! What lets another cell finish an engine's stream.
//!
//! The answering router notes each [`Stride`] in a [`Passage`], and sends it with the bytes that it
//! led to. The first router adds those up in a [`Record`], which it gives to the next cell.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use quillpath_core::wire::{Begun, Forwarded, Stride};
use xxhash_rust::xxh3::Xxh3Default;

/// A stream whose record grows past this stays in its cell. That is about 20,000 translated tokens.
const MOST_BYTES: usize = 4 << 20;

/// One request's, at the router that answers it.
pub struct Passage {
    /// What its client has had from another router.
    pub begun: Option<Box<Begun>>,
    pub is_blamed: bool,
    /// The first router has yet to hear that the request is at its last engine.
    has_warning: AtomicBool,
    is_translated: OnceLock<bool>,
    strides: Mutex<Vec<Stride>>,
    charged: AtomicU32,
}

impl Passage {
    pub fn new(request: &mut Forwarded) -> Self {
        let (begun, is_blamed) = (request.begun.take(), request.is_blamed);
        let (has_warning, is_translated, strides, charged) = Default::default();
        Self { begun, is_blamed, has_warning, is_translated, strides, charged }
    }

    pub fn warn_of_last_engine(&self) {
        self.has_warning.store(true, Relaxed);
    }

    pub fn take_warning(&self) -> bool {
        self.has_warning.load(Relaxed) && self.has_warning.swap(false, Relaxed)
    }

    /// Notes whether this router rewrites the engine's events. False if the last one did otherwise.
    pub fn settle(&self, is_translated: bool) -> bool {
        *self.is_translated.get_or_init(|| is_translated) == is_translated
            && self.begun.as_ref().is_none_or(|it| it.events.is_empty() != is_translated)
    }

    pub fn note(&self, mut stride: Stride) {
        stride.events.take_if(|_| self.is_translated.get() != Some(&true));
        self.strides.lock().push(stride);
    }

    /// Moves those since the last call to the end of `strides`.
    pub fn collect(&self, strides: &mut Vec<Stride>) {
        let charged = self.charged.load(Relaxed);
        strides.extend(self.strides.lock().drain(..).map(|it| Stride { charged, ..it }));
    }

    /// Takes the whole answer's tokens so far, and gives those that no other cell has charged for.
    pub fn own_part(&self, tokens: u32) -> u32 {
        self.charged.store(tokens, Relaxed);
        tokens.saturating_sub(self.begun.as_ref().map_or(0, |it| it.charged))
    }

    /// The earlier tokens whose events this router does not read again.
    pub fn unseen_tokens(&self) -> u32 {
        self.begun.as_ref().filter(|it| it.events.is_empty()).map_or(0, |it| it.charged)
    }
}

/// All that a client has had of an engine's stream.
#[derive(Default)]
pub(crate) struct Record {
    pub begun: Begun,
    event_bytes: usize,
    /// Of what the client was sent, if that was translated.
    sent_bytes: usize,
    sent: Xxh3Default,
}

impl Record {
    /// Adds a piece that the client is sent. False if no other cell can finish the stream after that.
    pub fn add(&mut self, piece: &[u8], strides: Vec<Stride>) -> bool {
        let (begun, mut can_move) = (&mut self.begun, !strides.is_empty());
        for Stride { kept, trail, offer, events, binds, charged } in strides {
            begun.charged = begun.charged.max(charged);
            can_move &= !binds;
            begun.trail.truncate(kept as usize);
            begun.trail.extend_from_slice(&trail);
            begun.offer = begun.offer.take().or(offer);
            self.event_bytes += events.as_ref().map_or(0, |it| it.len() + size_of_val(it));
            // A slice would keep a link's whole buffer alive.
            begun.events.extend(events.map(|it| it.to_vec().into()));
        }
        if !begun.events.is_empty() {
            self.sent_bytes += piece.len();
            self.sent.update(piece);
        }
        can_move && self.bytes() <= MOST_BYTES
    }

    pub fn bytes(&self) -> usize {
        self.begun.trail.capacity() + self.event_bytes
    }

    pub fn echo(&self) -> Echo {
        Echo { left: self.sent_bytes, heard: Xxh3Default::new(), expected: self.sent.digest128() }
    }
}

/// The next router translates the earlier events again, to know where the answer stands. It must
/// arrive at the very bytes that the client has.
pub(crate) struct Echo {
    left: usize,
    heard: Xxh3Default,
    expected: u128,
}

pub(crate) enum Heard {
    Part,
    /// The rest of the piece is new, from this byte on.
    Right(usize),
    Wrong,
}

impl Echo {
    pub fn hear(&mut self, piece: &[u8], is_last: bool) -> Heard {
        let old = &piece[..piece.len().min(self.left)];
        self.heard.update(old);
        self.left -= old.len();
        match self.left {
            0 if self.heard.digest128() == self.expected => Heard::Right(old.len()),
            1.. if !is_last => Heard::Part,
            _ => Heard::Wrong,
        }
    }
}
