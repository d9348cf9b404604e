//! `GET /status`: one router's view of the cluster, for the live page and `quillpath status`.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use quillpath_core::wire::{Load, Role};
use serde::{Deserialize, Serialize};

use super::Parts;
use crate::clock;
use crate::router::directory;
use crate::router::metrics::Traffic;

const LISTED_TENANTS: usize = 12;

#[derive(Debug, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    pub version: String,
    pub ready: bool,
    pub models: Vec<String>,
    pub traffic: Traffic,
    pub index: IndexStatus,
    /// Every worker and store that is linked to this router.
    pub nodes: Vec<NodeStatus>,
    /// What is wrong with each misconfigured worker, by its name. Some have been turned away.
    #[serde(default)]
    pub misconfigured: BTreeMap<Arc<str>, String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct IndexStatus {
    pub worker_blocks: u64,
    pub store_blocks: u64,
    pub memory_bytes: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: Arc<str>,
    /// `worker` (bridges too) or `store`.
    pub role: String,
    pub address: Arc<str>,
    /// `live`, `down`, `draining`, `resyncing` or `silent`.
    pub state: String,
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
    pub draining: bool,
    pub down: bool,
}

impl WorkerLoad {
    pub(super) fn of(load: &Load) -> Self {
        Self {
            jobs: load.queue.used as usize,
            queued_seconds: load.compute.seconds(),
            short_share: load.compute.short_share,
            copying_seconds: load.inbound.seconds().max(load.outbound),
            draining: load.draining,
            down: load.down,
        }
    }
}

impl Parts {
    pub(super) fn status(&self, name: String) -> Status {
        let loads: HashMap<_, _> = self.dispatcher.loads().into_iter().collect();
        let describe = |node: directory::NodeStatus| {
            let load = loads.get(&node.slot).map(WorkerLoad::of);
            NodeStatus::of(node, load)
        };
        let index = self.directory.index();
        Status {
            name,
            version: env!("CARGO_PKG_VERSION").into(),
            ready: self.dispatcher.is_ready(),
            models: self.dispatcher.models().iter().map(|model| model.name.clone()).collect(),
            traffic: self.metrics.traffic(clock::now(), LISTED_TENANTS),
            index: IndexStatus {
                worker_blocks: index.worker_blocks(),
                store_blocks: index.store_blocks(),
                memory_bytes: index.memory_bytes(),
            },
            nodes: self.directory.nodes().into_iter().map(describe).collect(),
            misconfigured: self.directory.problems(),
        }
    }
}

impl NodeStatus {
    fn of(node: directory::NodeStatus, load: Option<WorkerLoad>) -> Self {
        let state = match (node.responsive, node.credited) {
            (false, _) => "silent",
            (true, false) => "resyncing",
            (true, true) if load.is_some_and(|load| load.down) => "down",
            (true, true) if load.is_some_and(|load| load.draining) => "draining",
            (true, true) => "live",
        };
        Self {
            name: node.member.name,
            role: if node.role == Role::Store { "store" } else { "worker" }.into(),
            address: node.member.address,
            state: state.into(),
            credited: node.credited,
            lag_seconds: node.lag.map(|lag| lag.as_secs_f32()),
            resyncs: node.progress.gaps + node.progress.abandoned,
            load,
        }
    }
}
