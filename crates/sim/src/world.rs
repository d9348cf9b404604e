//! Delivers messages to nodes in order of time.
//!
//! A large world is cut into shards that run side by side. No message takes less than the network's
//! latency, so each shard can run that far ahead before it must hear from the others. The result
//! does not depend on the number of threads.

use std::time::Duration;

use quillpath_core::Time;
use rayon::prelude::*;

use crate::agenda::Agenda;
use crate::hosts::{Hosts, Resource};
use crate::message::{Message, NodeId};
use crate::network::{Envelope, Network, Post};
use crate::nodes::Node;

/// Late enough for any look into the past.
const BEGINNING: Time = Time::from_nanos(3_600_000_000_000);
/// So many deliveries to one shard at one instant can only be a busy loop.
const MOST_AT_ONCE: u32 = 1_000_000;

struct Process {
    /// `None` while it is dead.
    node: Option<Node>,
    life: u32,
}

struct Shard {
    number: usize,
    agenda: Agenda<Envelope>,
    seats: Vec<Process>,
    hosts: Hosts,
    incoming: Vec<(Time, Envelope)>,
    outgoing: Vec<(Time, Envelope)>,
}

/// A node's shard, and its seat there.
type Home = (usize, usize);

pub struct World {
    pub network: Network,
    now: Time,
    homes: Vec<Home>,
    shards: Vec<Shard>,
    /// The shards from this one on read an index that an earlier one writes, so they run after it.
    readers: usize,
}

impl World {
    pub fn new(latency: Duration, shards: usize, readers: usize) -> Self {
        let shard = |number| {
            let (seats, hosts, incoming, outgoing) = Default::default();
            Shard { number, agenda: Agenda::new(BEGINNING), seats, hosts, incoming, outgoing }
        };
        let network = Network { latency, ..Network::default() };
        let shards = (0..shards).map(shard).collect();
        Self { network, now: BEGINNING, homes: Vec::new(), shards, readers }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn hosts(&mut self) -> &mut Hosts {
        let [only] = &mut self.shards[..] else { panic!("hosts' queues cannot span shards") };
        &mut only.hosts
    }

    /// Makes room for the node with the next number.
    pub fn add(&mut self, shard: usize) {
        self.homes.push((shard, self.shards[shard].seats.len()));
        self.shards[shard].seats.push(Process { node: None, life: 0 });
    }

    pub fn start(&mut self, id: NodeId, node: Node) {
        let seat = self.seat(id);
        *seat = Process { node: Some(node), life: seat.life + 1 };
        self.tell(self.now, id, Message::Start);
    }

    pub fn kill(&mut self, id: NodeId) -> Option<Node> {
        self.seat(id).node.take()
    }

    /// Tells `others` that their connections to a node are gone.
    pub fn close_links(&mut self, id: NodeId, others: impl IntoIterator<Item = NodeId>) {
        for to in others {
            let gone = Envelope::new(id, to, Message::Gone);
            self.deliver(self.network.arrival(self.now, id, to), gone);
        }
    }

    pub fn node(&self, id: NodeId) -> Option<&Node> {
        let (shard, seat) = self.homes[id];
        self.shards[shard].seats[seat].node.as_ref()
    }

    pub fn node_mut(&mut self, id: NodeId) -> Option<&mut Node> {
        self.seat(id).node.as_mut()
    }

    /// Gives a node a message from outside the network.
    pub fn tell(&mut self, at: Time, to: NodeId, message: Message) {
        self.deliver(at, Envelope::new(to, to, message));
    }

    pub fn run_until(&mut self, limit: Time) {
        let (network, homes) = (&self.network, &self.homes[..]);
        if let [only] = &mut self.shards[..] {
            only.run_until(limit, network, homes);
            self.now = self.now.max(limit);
        }
        while self.now < limit {
            self.now = limit.min(self.now + network.latency);
            let (writers, readers) = self.shards.split_at_mut(self.readers);
            for shards in [writers, readers] {
                let shards = shards.par_iter_mut().with_max_len(1);
                shards.for_each(|shard| shard.run_until(self.now, network, homes));
            }
            for from in 0..self.shards.len() {
                let mut outgoing = std::mem::take(&mut self.shards[from].outgoing);
                for (at, envelope) in outgoing.drain(..) {
                    self.shards[homes[envelope.to].0].incoming.push((at, envelope));
                }
                self.shards[from].outgoing = outgoing;
            }
        }
    }

    fn deliver(&mut self, at: Time, envelope: Envelope) {
        self.shards[self.homes[envelope.to].0].incoming.push((at, envelope));
    }

    fn seat(&mut self, id: NodeId) -> &mut Process {
        let (shard, seat) = self.homes[id];
        &mut self.shards[shard].seats[seat]
    }
}

impl Shard {
    fn queue(&mut self, resource: Resource, envelope: Envelope) {
        let now = self.agenda.now();
        let turn = if let Message::TurnOver(host) = envelope.message {
            let (finished, next) = self.hosts.end_turn(host, resource);
            finished.into_iter().for_each(|envelope| self.agenda.add(now, envelope));
            next.map(|length| (host, length))
        } else {
            self.hosts.enter(resource, envelope)
        };
        if let Some((host, length)) = turn {
            let over = Envelope::new(0, 0, Message::TurnOver(host));
            self.agenda.add(now + length, Envelope { needs: Some(resource), ..over });
        }
    }

    fn run_until(&mut self, limit: Time, network: &Network, homes: &[Home]) {
        self.incoming.drain(..).for_each(|(at, envelope)| self.agenda.add(at, envelope));
        let (mut sent, mut instant) = (Vec::new(), (Time::ZERO, 0));
        while let Some(envelope) = self.agenda.next(limit, |it, at| network.held_until(it, at)) {
            if let Some(resource) = envelope.needs {
                self.queue(resource, envelope);
                continue;
            }
            let (now, me) = (self.agenda.now(), envelope.to);
            instant = (now, if instant.0 == now { instant.1 + 1 } else { 0 });
            assert!(instant.1 < MOST_AT_ONCE, "node {me} is in a busy loop");
            let seat = &mut self.seats[homes[me].1];
            let post = &mut Post { now, me, life: seat.life, network, sent: &mut sent };
            match (&mut seat.node, envelope.message) {
                _ if envelope.life.is_some_and(|life| life != seat.life) => {}
                (Some(node), message) => node.handle(envelope.from, message, post),
                (None, Message::ToPeer(_) | Message::FromPeer(_) | Message::Ask(..)) => {
                    post.send(envelope.from, Message::Gone);
                }
                (None, _) => {}
            }
            for (at, mut envelope) in sent.drain(..) {
                envelope.needs = self.hosts.first_need(&envelope);
                if homes[envelope.to].0 == self.number {
                    self.agenda.add(at, envelope);
                } else {
                    self.outgoing.push((at, envelope));
                }
            }
        }
    }
}
