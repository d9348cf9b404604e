//! When messages arrive. As over TCP, those between two nodes keep their order and are held, not
//! lost, while the way is cut.

use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use quillpath_core::Time;

use crate::hosts::Resource;
use crate::message::{Message, NodeId};

pub struct Envelope {
    pub from: NodeId,
    pub to: NodeId,
    /// For a timer, which dies with its node: how often that had been started.
    pub life: Option<u32>,
    /// What it must still queue for.
    pub needs: Option<Resource>,
    pub message: Message,
}

impl Envelope {
    pub fn new(from: NodeId, to: NodeId, message: Message) -> Self {
        Self { from, to, life: None, needs: None, message }
    }
}

#[derive(Default)]
pub struct Network {
    pub latency: Duration,
    /// The latest cut of each way, by sender and receiver.
    pub cuts: HashMap<(NodeId, NodeId), Range<Time>>,
    pub pauses: Vec<(NodeId, Range<Time>)>,
}

impl Network {
    pub fn arrival(&self, now: Time, from: NodeId, to: NodeId) -> Time {
        self.cuts.get(&(from, to)).map_or(now, |cut| cut.end.max(now)) + self.latency
    }

    /// Until when a message that is due must wait, for a pause or for a cut that came after it left.
    pub fn held_until(&self, envelope: &Envelope, now: Time) -> Option<Time> {
        if envelope.needs.is_some() {
            return None;
        }
        let cut = self.cuts.get(&(envelope.from, envelope.to));
        let pauses = self.pauses.iter().filter(|(node, _)| *node == envelope.to);
        let mut hindrances = cut.into_iter().chain(pauses.map(|(_, time)| time));
        hindrances.find(|time| time.contains(&now)).map(|time| time.end)
    }

    /// How much of `span` the node spent paused.
    pub fn time_paused(&self, node: NodeId, span: Range<Time>) -> Duration {
        let pauses = self.pauses.iter().filter(|(other, _)| *other == node);
        pauses.map(|(_, time)| time.end.min(span.end) - time.start.max(span.start)).sum()
    }
}

/// A node's surroundings while it handles one message.
pub struct Post<'a> {
    pub now: Time,
    pub me: NodeId,
    pub life: u32,
    pub network: &'a Network,
    pub sent: &'a mut Vec<(Time, Envelope)>,
}

impl Post<'_> {
    pub fn send(&mut self, to: NodeId, message: Message) {
        self.send_late(to, Duration::ZERO, message);
    }

    /// Later messages may overtake this one.
    pub fn send_late(&mut self, to: NodeId, delay: Duration, message: Message) {
        let at = self.network.arrival(self.now, self.me, to) + delay;
        self.sent.push((at, Envelope::new(self.me, to, message)));
    }

    pub fn remind(&mut self, at: Time, message: Message) {
        let life = Some(self.life);
        self.sent.push((at, Envelope { life, ..Envelope::new(self.me, self.me, message) }));
    }
}
