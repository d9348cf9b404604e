//! Every worker and store that a router has known lately, and since when each is in its state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Load, Role};
use serde::{Deserialize, Serialize};

use super::Moment;
use crate::metrics::{Losses, NodeTag};
use quillpath_directory::{self as directory, Departure};

/// Nodes that are gone stay listed for this long, and the latest so many of them.
pub(super) const LISTED_FOR: Duration = Duration::from_secs(24 * 3600);
const MAX_GONE: usize = 4096;
/// Each summary names so many of the lost nodes, in turn, so that its size has a bound.
pub(super) const TOLD_AT_ONCE: usize = 64;
/// Another router's news of what a node served may come this long after the node is lost.
const NEWS_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Its link broke, and it had not said that it was stopping.
    Lost,
    /// A bridge whose engine does not answer.
    Down,
    /// It is linked, but does not answer.
    Silent,
    /// It answers, but the router is catching up with its events.
    Resyncing,
    Draining,
    /// It was stopped on purpose.
    Left,
    Live,
}

impl State {
    pub fn name(self) -> &'static str {
        match self {
            Self::Lost => "lost",
            Self::Down => "down",
            Self::Silent => "silent",
            Self::Resyncing => "resyncing",
            Self::Draining => "draining",
            Self::Left => "left",
            Self::Live => "live",
        }
    }

    pub fn is_broken(self) -> bool {
        self <= Self::Silent
    }

    pub fn takes_requests(self) -> bool {
        matches!(self, Self::Live | Self::Resyncing)
    }

    pub fn is_gone(self) -> bool {
        matches!(self, Self::Lost | Self::Left)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: Arc<str>,
    /// `worker` (bridges too) or `store`.
    pub role: String,
    pub model: Option<String>,
    /// The version of the model's weights, if it names one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weights: Option<String>,
    /// `prefill` or `decode`, for an engine that splits requests.
    #[serde(default)]
    pub engine_role: Option<String>,
    pub address: Arc<str>,
    pub version: String,
    pub state: State,
    /// When this state was first seen, in Unix seconds.
    pub since: u64,
    /// Routing uses what the index says of this node.
    pub credited: bool,
    /// The index is known to be right about this node as of this long ago.
    pub lag_seconds: Option<f32>,
    pub resyncs: u64,
    pub load: Option<WorkerLoad>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WorkerLoad {
    pub jobs: usize,
    /// The compute time that its jobs still need.
    pub queued_seconds: f32,
    /// The share of the last few seconds that went to short jobs.
    pub short_share: f32,
    /// The copying that waits for the busier of its two links.
    pub copying_seconds: f32,
    /// The parts of its memory and of its decoding seats that open requests hold or wait for.
    pub memory_share: f32,
    pub seat_share: f32,
    pub draining: bool,
    /// The parts of the last ten seconds in which it computed prompts, in which the busier of its
    /// links carried blocks, and that its answers lost against the pace of one alone.
    #[serde(default)]
    pub computing_share: f32,
    #[serde(default)]
    pub copying_share: f32,
    #[serde(default)]
    pub slowed_share: f32,
}

impl WorkerLoad {
    fn of(load: &Load) -> Self {
        let [memory_share, seat_share] =
            load.engine_use.unwrap_or([load.memory.share(), load.seats.share()]);
        Self {
            jobs: load.seats.used as usize,
            queued_seconds: load.compute.seconds(),
            short_share: load.compute.short_share,
            copying_seconds: load.inbound.seconds().max(load.outbound),
            memory_share,
            seat_share,
            draining: load.draining,
            computing_share: load.effort.compute(),
            copying_share: load.effort.links(),
            slowed_share: load.effort.slowed(),
        }
    }
}

struct Entry {
    status: NodeStatus,
    changed_at: Time,
    /// When it last lost blocks, as far as a router can tell.
    emptied_at: Option<Time>,
}

impl Entry {
    fn enter(&mut self, state: State, at: Moment) {
        let before = std::mem::replace(&mut self.status.state, state);
        // A store that leaves hands its blocks over. One that crashes may come back without them.
        let is_handed_over = state == State::Left && self.status.model.is_none();
        if state.is_gone() && !is_handed_over || state == State::Down && before != state {
            self.emptied_at = Some(at.time);
        }
        // A node that was frozen has been out of service since then.
        if before != state && !(before.is_broken() && state.is_broken()) {
            (self.changed_at, self.status.since) = (at.time, at.unix);
        }
    }
}

#[derive(Default)]
pub(super) struct Roster {
    entries: BTreeMap<Arc<str>, Entry>,
    /// When a store was last broken with no other to take new blocks.
    storeless_at: Option<Time>,
    /// The lost nodes that other routers have been told of, counting repeats.
    told: usize,
}

impl Roster {
    pub fn update(
        &mut self,
        now: Moment,
        departures: Vec<Departure>,
        linked: Vec<directory::NodeStatus>,
        loads: &HashMap<Slot, Load>,
    ) {
        for Departure { name, was_planned } in departures {
            if let Some(entry) = self.entries.get_mut(&name) {
                entry.enter(if was_planned { State::Left } else { State::Lost }, now);
                let status = &mut entry.status;
                (status.credited, status.lag_seconds, status.load) = (false, None, None);
            }
        }
        for node in linked {
            let load = loads.get(&node.slot);
            let state = match load {
                _ if !node.responsive => State::Silent,
                _ if node.is_leaving => State::Draining,
                Some(load) if load.down => State::Down,
                Some(load) if load.draining => State::Draining,
                _ if !node.credited => State::Resyncing,
                _ => State::Live,
            };
            let (role, model) = match node.role {
                Role::Worker(model) => ("worker", Some(model.name)),
                Role::Store => ("store", None),
            };
            let status = NodeStatus {
                name: node.member.name,
                role: role.into(),
                model,
                weights: load.and_then(|it| it.offer.as_ref()?.version.clone()),
                engine_role: load.and_then(|it| Some(it.offer.as_ref()?.role?.name().into())),
                address: node.member.address,
                version: node.release.to_string(),
                state,
                since: now.unix,
                credited: node.credited,
                lag_seconds: node.lag.map(|lag| lag.as_secs_f32()),
                resyncs: node.progress.gaps + node.progress.abandoned,
                load: load.map(WorkerLoad::of),
            };
            let entry = self.entries.entry(status.name.clone()).or_insert_with(|| Entry {
                status: status.clone(),
                changed_at: now.time,
                emptied_at: None,
            });
            entry.enter(state, now);
            entry.status = NodeStatus { since: entry.status.since, ..status };
        }
        let stores = || self.statuses().filter(|it| it.model.is_none()).map(|it| it.state);
        if stores().any(State::is_broken) && !stores().any(State::takes_requests) {
            self.storeless_at = Some(now.time);
        }
        self.forget(now.unix);
    }

    /// It goes by the dates, so that routers do not keep reminding each other of a node for ever.
    fn forget(&mut self, now: u64) {
        let gone = self.statuses().filter(|status| status.state.is_gone());
        let mut dates: Vec<_> = gone.map(|status| status.since).collect();
        dates.sort_unstable_by(|a, b| b.cmp(a));
        let expiry = now.saturating_sub(LISTED_FOR.as_secs());
        let oldest = dates.get(MAX_GONE).copied().unwrap_or_default().max(expiry);
        self.entries.retain(|_, it| !it.status.state.is_gone() || it.status.since >= oldest);
    }

    /// The next few lost nodes to tell other routers of.
    pub fn tell(&mut self) -> Vec<NodeStatus> {
        let lost: Vec<_> = self.statuses().filter(|it| it.state == State::Lost).collect();
        let turn = lost.iter().cycle().skip(self.told % lost.len().max(1));
        let news: Vec<_> = turn.take(TOLD_AT_ONCE.min(lost.len())).map(|&it| it.clone()).collect();
        self.told += news.len();
        news
    }

    /// Learns of nodes that were lost before this router could meet them. What it has seen of a node
    /// itself always stands.
    pub fn hear(&mut self, now: Moment, lost: Vec<NodeStatus>) {
        for status in lost {
            let at = now.time - Duration::from_secs(now.unix.saturating_sub(status.since));
            let entry = self.entries.entry(status.name.clone());
            entry.or_insert(Entry { status, changed_at: at, emptied_at: Some(at) });
        }
    }

    fn statuses(&self) -> impl Iterator<Item = &NodeStatus> {
        self.entries.values().map(|entry| &entry.status)
    }

    /// In order of name.
    pub fn nodes(&self) -> Vec<NodeStatus> {
        self.statuses().cloned().collect()
    }

    pub fn losses(&self) -> Losses {
        let store = self.storeless_at.map(|at| at + NEWS_DELAY);
        let mut losses = Losses { store, ..Losses::default() };
        for Entry { status, changed_at, emptied_at } in self.entries.values() {
            let broke_at = status.state.is_broken().then_some(*changed_at);
            let Some(at) = broke_at.max(*emptied_at).map(|at| at + NEWS_DELAY) else { continue };
            if status.model.is_none() {
                losses.store = losses.store.max(Some(at));
            } else {
                losses.workers.insert(NodeTag::of(&status.name), at);
            }
        }
        losses
    }
}
