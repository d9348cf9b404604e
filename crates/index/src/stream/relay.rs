//! A router's work for the routers that hear workers through it.
//!
//! A relay is trusted with nothing. Each router's own clock readings travel to the worker and back,
//! and its batches keep their numbers. So what a relay delays ends a lease, and what it loses shows
//! as a gap.

use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_core::wire::{Bundle, Incarnation, Parcel, Part, Reading};

/// A relay probes its workers in so many groups, and hears every router's clock before each.
pub const BEATS: u32 = 3;

#[derive(Default)]
struct Subscriber {
    reading: Time,
    parcels: Vec<Parcel>,
}

/// Send the [`probes`](Self::probes) at each beat, and the [`parcels`](Self::parcels) soon after any
/// bundle.
#[derive(Default)]
pub struct Relay {
    subscribers: HashMap<Incarnation, Subscriber>,
    /// The routers that want each worker. A list that has emptied stays until the worker is told.
    wanted: HashMap<Incarnation, Vec<Incarnation>>,
    beat: u32,
}

impl Relay {
    /// Takes a reading from a router's trunk.
    pub fn hear(&mut self, router: Incarnation, Reading { time, changes }: Reading) {
        self.subscribers.entry(router).or_default().reading = time;
        for (node, is_wanted) in changes {
            let routers = self.wanted.entry(node).or_default();
            routers.retain(|&it| it != router);
            routers.extend(is_wanted.then_some(router));
        }
    }

    /// The router's trunk has closed. It says again on the next what it wants.
    pub fn forget(&mut self, router: Incarnation) {
        self.subscribers.remove(&router);
        self.wanted.values_mut().for_each(|routers| routers.retain(|&it| it != router));
    }

    /// The workers that are due a probe at this beat, each with its routers' newest readings.
    pub fn probes(&mut self) -> Vec<(Incarnation, Vec<(Incarnation, Time)>)> {
        self.beat = (self.beat + 1) % BEATS;
        let mut probes = Vec::new();
        self.wanted.retain(|&node, routers| {
            let is_due = node.0 % u64::from(BEATS) == u64::from(self.beat);
            if is_due {
                let readings = routers.iter().map(|it| (*it, self.subscribers[it].reading));
                probes.push((node, readings.collect()));
            }
            !(is_due && routers.is_empty())
        });
        probes
    }

    pub fn pass_on(&mut self, node: Incarnation, Bundle { load, parts }: Bundle) {
        for Part { router, has_load, passed, reports } in parts {
            if let Some(subscriber) = self.subscribers.get_mut(&router) {
                let load = if has_load { load.clone() } else { Default::default() };
                subscriber.parcels.push(Parcel { node, load, passed, reports });
            }
        }
    }

    /// What has gathered for a router since the last call.
    pub fn parcels(&mut self, router: Incarnation) -> Vec<Parcel> {
        let subscriber = self.subscribers.get_mut(&router);
        subscriber.map(|it| std::mem::take(&mut it.parcels)).unwrap_or_default()
    }

    /// How many workers some router wants to hear through this one.
    pub fn workers(&self) -> usize {
        self.wanted.len()
    }
}
