//! How busy this cell is, for every cell's page and `status` to show.

use std::collections::VecDeque;
use std::time::Duration;

use quillpath_core::Time;
use quillpath_core::wire::CellLoad;
use quillpath_node::clock;

use crate::Cells;

/// The monitor's other rates are over this time too.
const RECENT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Gauge {
    pub load: CellLoad,
    /// Readings of the counter of forwarded requests, oldest first.
    forwarded: VecDeque<(Time, u64)>,
}

impl Cells {
    /// Takes the monitor's latest figures, and adds what this router has forwarded.
    pub fn note_load(&self, load: CellLoad) {
        let (gauge, now, count) = (&mut *self.gauge.lock(), clock::now(), self.forwarded.get());
        gauge.forwarded.retain(|(at, _)| now - *at <= RECENT);
        let rate = |&(at, before): &(Time, u64)| {
            (count - before) as f32 / (now - at).as_secs_f32().max(1.0)
        };
        gauge.load =
            CellLoad { forwarded_per_s: gauge.forwarded.front().map_or(0.0, rate), ..load };
        gauge.forwarded.push_back((now, count));
    }
}
