//! When a node reports. Every report goes to every router, so the larger the fleet, the fewer each
//! node may send, whatever happens to it.

pub use quillpath_core::wire::FleetSize;
use std::time::Duration;

use quillpath_core::Time;

/// The least time between two routine reports.
const GAP: Duration = Duration::from_millis(5);
const MOST_SLACK: Duration = Duration::from_millis(100);
const URGENT_BURST: u32 = 8;

/// Two token buckets, each kept as the time at which its latest report would have left had all
/// kept the interval.
#[derive(Default)]
pub struct Cadence {
    pub size: FleetSize,
    routine: Time,
    urgent: Time,
    next_report: Time,
}

impl Cadence {
    pub fn next_report(&self) -> Time {
        self.next_report
    }

    /// How much later a routine report may leave, to share a wake-up. The next is not put off.
    pub fn slack(&self) -> Duration {
        (self.size.interval(false) - FleetSize::default().interval(false)).min(MOST_SLACK)
    }

    /// Whether urgent news may be reported now. If not, it leaves with the next routine report.
    pub fn hurry(&mut self, now: Time) -> bool {
        let interval = self.size.urgent_interval();
        let due = (self.urgent + interval).max(now - interval * (URGENT_BURST - 1));
        if due <= now {
            self.urgent = due;
        }
        due <= now
    }

    pub(super) fn reported(&mut self, now: Time, has_slack: bool) {
        let interval = self.size.interval(has_slack);
        // Urgent reports run up no debt here, or they would hold echoes back.
        self.routine = (self.routine + interval).clamp(now - interval * self.size.burst(), now);
        self.next_report = (self.routine + interval).max(now + GAP);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a router takes in each second, once every quiet node has news every 2 ms.
    fn reports(nodes: usize, is_urgent: bool, has_slack: bool) -> [usize; 3] {
        let mut cadence = Cadence { size: FleetSize::of(nodes), ..Cadence::default() };
        let mut counts = [0; 3];
        for millis in (0..3000).step_by(2) {
            let now = Time::ZERO + Duration::from_millis(100_000 + millis);
            if cadence.next_report() <= now || is_urgent && cadence.hurry(now) {
                cadence.reported(now, has_slack);
                counts[millis as usize / 1000] += nodes;
            }
        }
        counts
    }

    #[test]
    fn neither_a_step_from_idle_nor_urgent_news_floods_a_large_fleets_routers() {
        for nodes in [480, 1000, 2400] {
            for counts in [false, true].map(|is_urgent| reports(nodes, is_urgent, false)) {
                assert!(counts[0] < 40_000 && counts[2] < 20_000, "{nodes}: {counts:?}");
                assert!(counts[2] >= 4 * nodes, "{nodes}: {counts:?}");
            }
        }
    }

    #[test]
    fn a_small_fleet_reports_all_urgent_news_at_once() {
        assert_eq!(reports(100, true, true), [100 * 500; 3]);
    }

    #[test]
    fn slack_halves_a_large_fleets_reports_and_leaves_a_small_ones() {
        let each = |nodes| [false, true].map(|slack| reports(nodes, false, slack)[2] / nodes);
        assert_eq!([400, 2400, 25_000].map(each), [[10, 10], [4, 2], [4, 2]]);
    }
}
