//! Admission's constants. Each group names the journal's record of how it was chosen.

use std::ops::Range;
use std::time::Duration;

// Grants: journal/grants.md.

/// A worker grants its link to a long copy only while no more than this waits for it, in seconds.
pub(crate) const LINK_QUEUE_S: f32 = 0.4;
/// In an overload, no request waits for longer than this unless its tenant is under its share.
pub(crate) const LONGEST_HOLD: Duration = Duration::from_millis(1250);
/// Answers that lose more of their time than this are late. One of 20 s then ends a second late.
pub(crate) const LATE_SLIP: f32 = 0.05;
/// With more than twice this, workers are late whatever the cause.
pub(crate) const MOST_EXCUSED_SLIP: f32 = 0.25;
/// The limit on seats changes this often.
pub(crate) const SEAT_ROUND: Duration = Duration::from_secs(1);
/// A late round cuts it by the slip, within these bounds.
pub(crate) const SEAT_CUTS: Range<f32> = 0.1..0.5;
/// It grows by this part in the first round that is on time, by twice that in the second, and so on.
pub(crate) const SEAT_GROWTH: f32 = 0.005;
/// A slip that outlasts so many late rounds is not the answers' doing.
pub(crate) const VAIN_CUTS: u32 = 4;
/// So few answers take no host's CPU.
pub(crate) const FEWEST_SEATS: f32 = 32.0;
