//! The last requests of routers that have stopped, which count until they are ten seconds old.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quillpath_core::Time;

use super::peers::Summary;
use crate::metrics::Counts;

/// Ten samples, however the last of them is timed.
const WINDOW: Duration = Duration::from_millis(9500);

/// Counts by the [run](Summary::run) of a router.
pub(super) type ByRun = BTreeMap<u32, Counts>;

/// The samples that have been heard within the window, oldest first.
#[derive(Default)]
pub(super) struct Samples(VecDeque<(Time, u32, Counts)>);

impl Samples {
    pub fn hear(&mut self, now: Time, summary: &Summary) {
        self.0.drain(..self.0.partition_point(|(heard, ..)| now - *heard > WINDOW));
        self.0.push_back((now, summary.run, summary.sample.latest.clone()));
    }

    pub fn bygones(&self, now: Time, running: &[&Summary]) -> ByRun {
        let mut bygones = ByRun::new();
        for (heard, run, counts) in &self.0 {
            if now - *heard <= WINDOW && running.iter().all(|it| it.run != *run) {
                bygones.entry(*run).or_default().join(counts);
            }
        }
        bygones
    }
}

/// The cluster's last ten seconds. A router that has just started learns from the others what its
/// last run did.
pub(super) fn recent(running: &[&Summary]) -> Counts {
    let mut bygones = Vec::from_iter(running.iter().flat_map(|it| &it.bygones));
    bygones.retain(|(run, _)| running.iter().all(|it| it.run != **run));
    // Of each run, the fullest account counts.
    bygones.sort_by_key(|(_, counts)| counts.requests.total());
    let mut recent = Counts::default();
    let all = running.iter().map(|it| &it.sample.recent);
    all.chain(BTreeMap::from_iter(bygones).into_values()).for_each(|counts| recent.join(counts));
    recent
}
