//! The messages that wait their turn for a link, which has no room for them at once.
//!
//! Tenants get equal shares of the bytes. Of one tenant's messages the lightest goes first, but the
//! oldest is passed by no more than its own weight. So no message waits for ever.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use quillpath_core::wire::frame;
use quillpath_core::{TenantTag, Time};
use tokio::sync::oneshot;

use crate::clock;

/// Light messages add about this much to each write, and so does a heavy one.
pub const TURN_BYTES: usize = 256 << 10;
/// What a tenant may send for each round of the tenants. It saves up for a larger message.
const ROUND_BYTES: usize = 32 << 10;

pub type Encode = Box<dyn FnOnce(&mut Vec<u8>) -> Result<(), frame::Error> + Send>;

/// When a heavy message began to leave, and the fraction of it that has.
pub type Progress = Arc<Mutex<Option<(Time, f32)>>>;

/// It is encoded only when its turn comes, and until then shares its bytes with its owner.
pub struct Waiting {
    pub weight: usize,
    pub encode: Encode,
    pub progress: Progress,
    /// Dropped once the message has left, and closed if its owner withdraws it.
    pub gone: oneshot::Sender<()>,
}

#[derive(Clone, Copy)]
pub struct Place {
    is_heavy: bool,
    tenant: TenantTag,
    number: u64,
}

#[derive(Default)]
pub struct LinkLine {
    light: Lane,
    /// Those that leave in pieces, one at a time.
    heavy: Lane,
    joined: u64,
}

impl LinkLine {
    pub fn join(&mut self, tenant: TenantTag, message: Waiting) -> Place {
        self.joined += 1;
        let place = Place { is_heavy: message.weight > TURN_BYTES, tenant, number: self.joined };
        self.lane(place).of(tenant).put(place.number, message);
        place
    }

    pub fn leave(&mut self, place: Place) -> Option<Waiting> {
        self.lane(place).queues.get_mut(&place.tenant)?.remove(place.number)
    }

    pub fn is_empty(&self) -> bool {
        let queues = || self.light.queues.values().chain(self.heavy.queues.values());
        queues().all(|queue| queue.by_age.is_empty())
    }

    /// The light messages for one write, and a heavy one if `wants_heavy`.
    pub fn call(&mut self, wants_heavy: bool) -> (Vec<Waiting>, Option<Waiting>) {
        let (mut light, mut bytes) = (Vec::new(), 0);
        while bytes < TURN_BYTES
            && let Some(message) = self.light.call()
        {
            bytes += message.weight;
            light.push(message);
        }
        (light, wants_heavy.then(|| self.heavy.call()).flatten())
    }

    fn lane(&mut self, place: Place) -> &mut Lane {
        if place.is_heavy { &mut self.heavy } else { &mut self.light }
    }
}

/// A deficit round robin among tenants.
#[derive(Default)]
struct Lane {
    queues: HashMap<TenantTag, Queue>,
    /// The tenants that have a queue. The first has the turn.
    round: VecDeque<TenantTag>,
}

impl Lane {
    fn of(&mut self, tenant: TenantTag) -> &mut Queue {
        self.queues.entry(tenant).or_insert_with(|| {
            self.round.push_back(tenant);
            Queue::default()
        })
    }

    fn call(&mut self) -> Option<Waiting> {
        loop {
            let tenant = *self.round.front()?;
            let queue = self.of(tenant);
            match queue.next() {
                Some((weight, number)) if weight <= queue.allowance => return queue.send(number),
                Some(_) => {
                    queue.allowance += ROUND_BYTES;
                    self.round.rotate_left(1);
                }
                None => {
                    self.queues.remove(&tenant);
                    self.round.pop_front();
                }
            }
        }
    }
}

/// One tenant's messages in a lane.
#[derive(Default)]
struct Queue {
    by_age: BTreeMap<u64, Waiting>,
    by_weight: BTreeSet<(usize, u64)>,
    allowance: usize,
    /// The weight of those that have gone ahead of the oldest.
    passed: usize,
}

impl Queue {
    fn put(&mut self, number: u64, message: Waiting) {
        self.by_weight.insert((message.weight, number));
        self.by_age.insert(number, message);
    }

    fn remove(&mut self, number: u64) -> Option<Waiting> {
        self.by_age.remove(&number).inspect(|it| _ = self.by_weight.remove(&(it.weight, number)))
    }

    /// The weight and number of the message that is to go next.
    fn next(&self) -> Option<(usize, u64)> {
        let (&number, oldest) = self.by_age.first_key_value()?;
        let lightest = self.by_weight.first().filter(|it| self.passed + it.0 <= oldest.weight);
        Some(lightest.copied().unwrap_or((oldest.weight, number)))
    }

    fn send(&mut self, number: u64) -> Option<Waiting> {
        let is_oldest = self.by_age.keys().next() == Some(&number);
        let message = self.remove(number)?;
        self.allowance -= message.weight;
        self.passed = if is_oldest { 0 } else { self.passed + message.weight };
        Some(message)
    }
}

/// The one heavy message that is leaving, in pieces.
pub struct Leaving {
    frame: Vec<u8>,
    sent: usize,
    progress: Progress,
    gone: oneshot::Sender<()>,
}

impl Leaving {
    pub fn new(Waiting { encode, progress, gone, .. }: Waiting) -> Result<Self, frame::Error> {
        let mut frame = Vec::new();
        encode(&mut frame)?;
        Ok(Self { frame, sent: 0, progress, gone })
    }

    /// Appends its next piece, and returns what is left.
    pub fn write_piece(mut self, bytes: &mut Vec<u8>) -> Option<Self> {
        let rest = if self.gone.is_closed() { &[] } else { &self.frame[self.sent..] };
        let length = rest.len().min(TURN_BYTES);
        frame::encode_piece(&rest[..length], bytes);
        self.sent += length;
        self.progress.lock().get_or_insert((clock::now(), 0.0)).1 =
            self.sent as f32 / self.frame.len() as f32;
        (length < rest.len()).then_some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: TenantTag = TenantTag(1);

    fn join(line: &mut LinkLine, tenant: TenantTag, weight: usize) {
        let (encode, gone) = (Box::new(|_: &mut Vec<u8>| Ok(())), oneshot::channel().0);
        line.join(tenant, Waiting { weight, encode, progress: Progress::default(), gone });
    }

    /// The bytes that leave before a message, while `BUSY` keeps 40 of its `usual` weight waiting.
    fn wait_of(tenant: TenantTag, weight: usize, usual: usize) -> usize {
        let (mut line, mut sent) = (LinkLine::default(), 0);
        (0..40).for_each(|_| join(&mut line, BUSY, usual));
        join(&mut line, tenant, weight);
        while sent < 1 << 30 {
            let (light, heavy) = line.call(true);
            for message in light.into_iter().chain(heavy) {
                if message.weight == weight {
                    return sent;
                }
                sent += message.weight;
                join(&mut line, BUSY, usual);
            }
        }
        sent
    }

    #[test]
    fn no_weight_keeps_a_message_waiting() {
        let weights = [9000, 100_000, TURN_BYTES, TURN_BYTES + 1, 400_000, 1_500_000, 12 << 20];
        for (weight, usual) in weights.into_iter().flat_map(|a| weights.map(|b| (a + 2, b))) {
            let (own, other) = (wait_of(BUSY, weight, usual), wait_of(TenantTag(2), weight, usual));
            assert!(own <= 40 * usual + weight, "{weight} waited for {own} of {usual}");
            assert!(other <= weight + usual + 2 * TURN_BYTES, "{weight}: {other} of {usual}");
        }
    }
}
