//! Hosts whose links and processors can fall behind.
//!
//! A message leaves by its sender's link, enters by its receiver's, and then takes the receiver's
//! processor. Each of the three serves its connections in turn, as TCP and the kernel do, and each
//! connection keeps its order. Nothing is dropped, since a sender's buffers keep what is lost.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;

use crate::message::{Message, NodeId};
use crate::network::Envelope;

/// A message's TCP and IP headers, and those of its acknowledgement.
const HEADER_BYTES: u64 = 2 * 66;
/// Processor time is counted in bytes, as if each took a nanosecond. Waking for a message takes
/// this long, and reading a client's prompt the second.
const WORK: [u64; 2] = [20_000, 200_000];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Outbound,
    Inbound,
    Processor,
}

impl Resource {
    pub const ALL: [Self; 3] = [Self::Outbound, Self::Inbound, Self::Processor];

    /// The most that one connection gets in its turn.
    fn quantum(self) -> u64 {
        if self == Self::Processor { WORK[1] } else { 4096 }
    }
}

/// The sender, the receiver, and whether it is their job link.
type Connection = (NodeId, NodeId, bool);

/// One resource of one host.
pub struct Queue {
    /// In bytes a second.
    pub rate: f64,
    /// The bytes and the messages that have been served.
    pub served: (u64, u64),
    /// Connections with something to send. The first is having its turn.
    turns: VecDeque<Connection>,
    /// Each message with the bytes that are left of it.
    waiting: HashMap<Connection, VecDeque<(u64, Envelope)>>,
}

impl Queue {
    fn turn_time(&self, resource: Resource) -> Option<Duration> {
        let (left, _) = self.waiting[self.turns.front()?][0];
        Some(Duration::from_secs_f64(left.min(resource.quantum()) as f64 / self.rate))
    }
}

#[derive(Default)]
pub struct Hosts {
    /// By node. If it is empty, messages take no resource at all.
    homes: Vec<usize>,
    queues: Vec<[Queue; 3]>,
}

impl Hosts {
    /// Hosts with no limit yet, given the host of each node.
    pub fn new(homes: Vec<usize>) -> Self {
        let queue = |_| {
            let (served, turns, waiting) = Default::default();
            Queue { rate: f64::INFINITY, served, turns, waiting }
        };
        let count = homes.iter().max().map_or(0, |last| last + 1);
        Self { homes, queues: (0..count).map(|_| Resource::ALL.map(queue)).collect() }
    }

    pub fn queue(&mut self, host: usize, resource: Resource) -> &mut Queue {
        &mut self.queues[host][resource as usize]
    }

    /// The first resource that a message needs.
    pub fn first_need(&self, envelope: &Envelope) -> Option<Resource> {
        let is_local = self.homes.get(envelope.from)? == &self.homes[envelope.to];
        let resource = if is_local { Resource::Processor } else { Resource::Outbound };
        envelope.life.is_none().then_some(resource)
    }

    /// Queues a message. If the resource was idle, returns its host and the length of the turn.
    pub fn enter(&mut self, resource: Resource, envelope: Envelope) -> Option<(usize, Duration)> {
        let Envelope { from, to, ref message, .. } = envelope;
        let bytes = message.bytes();
        let cost = match (resource, message) {
            (Resource::Processor, Message::Ask(..)) => WORK[1],
            (Resource::Processor, _) => WORK[0] + bytes,
            _ => HEADER_BYTES + bytes,
        };
        let connection = (
            from,
            to,
            matches!(
                message,
                Message::Order { .. } | Message::Update(..) | Message::Ping(..) | Message::Pong(..)
            ),
        );
        let host = self.homes[if resource == Resource::Outbound { from } else { to }];
        let queue = self.queue(host, resource);
        let (was_idle, waiting) =
            (queue.turns.is_empty(), queue.waiting.entry(connection).or_default());
        if waiting.is_empty() {
            queue.turns.push_back(connection);
        }
        waiting.push_back((cost, envelope));
        Some((host, queue.turn_time(resource).filter(|_| was_idle)?))
    }

    /// Ends a turn. Returns the message that it finished, and the length of the next turn.
    pub fn end_turn(
        &mut self,
        host: usize,
        resource: Resource,
    ) -> (Option<Envelope>, Option<Duration>) {
        let queue = self.queue(host, resource);
        let connection = queue.turns.pop_front().expect("a turn was under way");
        let waiting = queue.waiting.get_mut(&connection).expect("only those that wait have turns");
        let served = waiting[0].0.min(resource.quantum());
        waiting[0].0 -= served;
        let finished = waiting.pop_front_if(|(left, _)| *left == 0).map(|(_, mut envelope)| {
            envelope.needs = Resource::ALL.get(resource as usize + 1).copied();
            envelope
        });
        if !waiting.is_empty() {
            queue.turns.push_back(connection);
        }
        queue.served = (queue.served.0 + served, queue.served.1 + u64::from(finished.is_some()));
        (finished, queue.turn_time(resource))
    }
}
