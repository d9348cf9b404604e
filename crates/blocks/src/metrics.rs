//! What a mover counts.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;

/// These count the engine's own blocks, whatever their size.
#[derive(Clone, Default)]
pub struct BlockMetrics {
    pub from_peers: Counter,
    pub from_stores: Counter,
    pub saved: Counter,
    pub lent: Counter,
    pub unsaved: Counter,
    pub damaged: Counter,
    pub slots_in_use: Gauge,
    pub open_saves: Gauge,
    pub declined: Gauge,
}

impl BlockMetrics {
    pub fn loaded(&self, from_peers: usize, from_stores: usize) {
        self.from_peers.inc_by(from_peers as u64);
        self.from_stores.inc_by(from_stores as u64);
    }
}
