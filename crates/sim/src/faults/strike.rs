//! Begins and ends a schedule's faults.

use std::time::Duration;

use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_stand_in::Worker;

use super::STEP;
use super::schedule::{Fault, Schedule, Strike};
use crate::Cluster;
use crate::message::NodeId;
use crate::nodes::{Body, Holder, Mood, Node, Weather};

pub struct Striker<'a> {
    start: Time,
    /// When each fault begins and ends, latest first.
    turns: Vec<(Duration, bool, &'a Strike)>,
    /// What killed stores have left on their disks.
    disks: HashMap<NodeId, Body>,
}

impl<'a> Striker<'a> {
    pub fn new(schedule: &'a Schedule, start: Time) -> Self {
        let turns = |strike: &'a Strike| {
            [(strike.time.start, true, strike), (strike.time.end, false, strike)]
        };
        let mut turns: Vec<_> = schedule.strikes.iter().flat_map(turns).collect();
        turns.sort_by_key(|&(at, ..)| std::cmp::Reverse(at));
        Self { start, turns, disks: HashMap::default() }
    }

    pub fn healed_at(&self) -> Time {
        self.start + self.turns.first().map_or(Duration::ZERO, |&(at, ..)| at)
    }

    pub fn is_done(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn act(&mut self, cluster: &mut Cluster) {
        let elapsed = cluster.world.now() - self.start;
        while let Some((_, begins, strike)) = self.turns.pop_if(|(at, ..)| *at <= elapsed) {
            if begins { self.begin(strike, cluster) } else { self.end(strike, cluster) }
        }
    }

    fn begin(&mut self, strike: &Strike, cluster: &mut Cluster) {
        let (node, end) = (strike.node, self.start + strike.time.end);
        match strike.fault {
            Fault::Kill { wiped } => {
                self.disks.extend(cluster.kill(node).filter(|_| !wiped).map(|disk| (node, disk)));
            }
            Fault::PowerLoss => {
                (0..cluster.routers.end).for_each(|other| cut(cluster, (node, other), end));
                self.disks.extend(cluster.kill(node).map(|disk| (node, disk)));
            }
            Fault::Pause => {
                let pause = cluster.world.now()..end;
                cluster.world.network.pauses.push((node, pause));
            }
            Fault::Starve(share) => {
                let steps = (0..).map(|step| cluster.world.now() + STEP * step);
                let pauses: Vec<_> = (steps.take_while(|&at| at < end))
                    .map(|at| (node, at + STEP.mul_f32(share)..end.min(at + STEP)))
                    .collect();
                cluster.world.network.pauses.extend(pauses);
            }
            Fault::Cut { ref others, outward, inward } => {
                for other in others.clone() {
                    let ways = [outward.then_some((node, other)), inward.then_some((other, node))];
                    ways.into_iter().flatten().for_each(|way| cut(cluster, way, end));
                }
            }
            Fault::Weather(weather) => cluster.change(node, |it| it.uplink.weather = weather),
            Fault::DropBatches(count) => {
                cluster.change(node, |it| it.uplink.reporter.drop_batches(count));
            }
            Fault::Skew { seconds } => {
                if let Some(Node::Router(router)) = cluster.world.node_mut(node) {
                    router.requests.skew = seconds * 1_000_000_000;
                }
            }
            Fault::Mute => cluster.change(node, |it| it.is_mute = true),
            Fault::Reset => cluster.change_worker(node, Worker::reset),
            Fault::Spill => cluster.change_worker(node, Worker::spill_all),
            Fault::Corrupt => cluster.change_worker(node, Worker::corrupt),
            Fault::Drain => cluster.change_worker(node, |it| it.set_draining(true)),
            Fault::Store(mood) => cluster.change(node, |it| set_mood(it, mood)),
        }
    }

    fn end(&mut self, strike: &Strike, cluster: &mut Cluster) {
        let node = strike.node;
        match strike.fault {
            Fault::Kill { .. } if cluster.routers.contains(&node) => cluster.start_router(node),
            Fault::Kill { .. } | Fault::PowerLoss | Fault::Drain => {
                cluster.kill(node);
                cluster.start_holder(node, self.disks.remove(&node));
            }
            Fault::Weather(_) => {
                let calm = Weather { delay: cluster.setup.event_delay, ..Weather::default() };
                cluster.change(node, |it| it.uplink.weather = calm);
            }
            Fault::Mute => cluster.change(node, |it| it.is_mute = false),
            Fault::Store(_) => {
                cluster.change(node, |it| set_mood(it, Mood::Honest));
                if let Some(Body::Store(store)) = self.disks.get_mut(&node) {
                    store.mood = Mood::Honest;
                }
            }
            _ => {}
        }
    }
}

fn cut(cluster: &mut Cluster, way: (NodeId, NodeId), end: Time) {
    if way.0 == way.1 {
        return;
    }
    let now = cluster.world.now();
    let cut = cluster.world.network.cuts.entry(way).or_insert(now..end);
    *cut = if cut.end < now { now..end } else { cut.start..cut.end.max(end) };
}

fn set_mood(holder: &mut Holder, mood: Mood) {
    if let Body::Store(store) = &mut holder.body {
        store.mood = mood;
    }
}
