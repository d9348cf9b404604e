//! The messages that wait their turn for a link, which has no room for them at once.

use std::collections::BTreeMap;

use quillpath_core::wire::frame;
use tokio::sync::oneshot;

/// The line adds about this much to each write. Other messages wait for no more.
pub const TURN_BYTES: usize = 256 << 10;

/// A message's weight and its number. The lightest goes first, so that a burst of large ones holds
/// up no ordinary request.
pub type Place = (usize, u64);
type Encode = Box<dyn FnOnce(&mut Vec<u8>) -> Result<(), frame::Error> + Send>;

/// It is encoded only when its turn comes, and until then shares its bytes with its owner.
pub struct Waiting {
    pub encode: Encode,
    /// Dropped once the message has left, and closed if its owner withdraws it.
    pub gone: oneshot::Sender<()>,
}

#[derive(Default)]
pub struct Line {
    waiting: BTreeMap<Place, Waiting>,
    joined: u64,
}

impl Line {
    pub fn join(&mut self, weight: usize, message: Waiting) -> Place {
        self.joined += 1;
        self.waiting.insert((weight, self.joined), message);
        (weight, self.joined)
    }

    pub fn leave(&mut self, place: Place) -> Option<Waiting> {
        self.waiting.remove(&place)
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// The light messages for one write, and a heavy one if `wants_heavy`.
    pub fn call(&mut self, wants_heavy: bool) -> (Vec<Waiting>, Option<Waiting>) {
        let (mut light, mut room) = (Vec::new(), TURN_BYTES);
        while let Some(first) = self.waiting.first_entry().filter(|it| it.key().0 <= room) {
            room -= first.key().0;
            light.push(first.remove());
        }
        let heavy = self.waiting.range((TURN_BYTES + 1, 0)..).next().map(|(&place, _)| place);
        (light, heavy.filter(|_| wants_heavy).and_then(|place| self.leave(place)))
    }
}

/// The one heavy message that is leaving, in pieces.
pub struct Leaving {
    frame: Vec<u8>,
    sent: usize,
    gone: oneshot::Sender<()>,
}

impl Leaving {
    pub fn new(Waiting { encode, gone }: Waiting) -> Result<Self, frame::Error> {
        let mut frame = Vec::new();
        encode(&mut frame)?;
        Ok(Self { frame, sent: 0, gone })
    }

    /// Appends its next piece, and returns what is left.
    pub fn write_piece(mut self, bytes: &mut Vec<u8>) -> Option<Self> {
        let rest = if self.gone.is_closed() { &[] } else { &self.frame[self.sent..] };
        let length = rest.len().min(TURN_BYTES);
        frame::encode_piece(&rest[..length], bytes);
        self.sent += length;
        (length < rest.len()).then_some(self)
    }
}
