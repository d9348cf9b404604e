//! When the threads that work on reports run, and when they stand aside.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quillpath_core::stream::report_interval;

/// A longer nap saves no more CPU, and makes a longer burst of work for a request to wait behind.
const LONGEST_NAP: Duration = Duration::from_micros(500);
/// The least work between two offers of the processor.
const SHORTEST_TURN: Duration = Duration::from_micros(10);

/// The least time between a thread's rounds of work on reports.
///
/// Waking a thread costs several times what a report does, and 2,400 nodes send 48,000 reports a
/// second. So a thread that runs out of them naps, and then takes all that have arrived.
#[derive(Default)]
pub struct Pace(Mutex<Duration>);

impl Pace {
    /// A small fleet's reports are taken at once.
    pub fn suit(&self, nodes: usize) {
        *self.0.lock() = LONGEST_NAP.min((report_interval(nodes) - report_interval(0)) / 15);
    }

    pub fn nap(&self, last_round: &mut Instant) {
        let period = *self.0.lock();
        std::thread::sleep(period.saturating_sub(last_round.elapsed()));
        *last_round = Instant::now();
    }
}

/// Offers the processor to any thread that waits for it. Call between reports.
///
/// The kernel may queue a request's thread behind this one though other processors are idle, and
/// would leave it there for milliseconds. A lower priority would cure that too, but would let a
/// flood of requests end every lease. Here, whatever time is given away, four times as much passes
/// before the next offer.
pub fn give_way() {
    thread_local!(static NEXT: Cell<Instant> = Cell::new(Instant::now()));
    let began = Instant::now();
    if began >= NEXT.get() {
        std::thread::yield_now();
        let ended = Instant::now();
        NEXT.set(ended + SHORTEST_TURN.max(4 * (ended - began)));
    }
}
