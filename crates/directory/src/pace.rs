//! When the threads that work on reports run, and when they stand aside.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

macro_rules! knob {
    ($name:literal, $usual:expr) => {{
        static IT: std::sync::LazyLock<u64> =
            std::sync::LazyLock::new(|| std::env::var($name).map_or($usual, |it| it.parse().unwrap()));
        *IT
    }};
}

/// Urgent reports wait out two naps, so they are no longer than this.
const LONGEST_NAP: Duration = Duration::from_millis(3);
/// The nap grows by this for every 240 nodes.
const NAP_STEP: Duration = Duration::from_micros(333);
/// The least work between two offers of the processor.
const SHORTEST_TURN: Duration = Duration::from_micros(40);
/// A thread that has not run out of work for this long is behind.
const BEHIND: Duration = Duration::from_millis(10);
/// An offer that is taken for this long shows that the processors are all in use. No more are made
/// for thirty times as long, up to [`LONGEST_TURN`].
const CONTENDED: Duration = Duration::from_millis(1);
const LONGEST_TURN: Duration = Duration::from_secs(30);

thread_local! {
    /// When this thread last woke from a nap.
    static LAST_ROUND: Cell<Instant> = Cell::new(Instant::now());
    /// `None` in a small fleet, whose reports make no bursts worth interrupting.
    static NEXT_OFFER: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// The least time between a thread's rounds of work on reports.
///
/// Waking a thread costs several times what a report does, and 2,400 nodes send 12,000 reports a
/// second. So a thread that runs out of them naps, and then takes all that have arrived.
#[derive(Default)]
pub struct Pace(Mutex<Duration>);

impl Pace {
    /// A small fleet's reports are taken at once.
    pub fn suit(&self, nodes: usize) {
        *self.0.lock() = LONGEST_NAP.min(NAP_STEP * (nodes / 240) as u32);
    }

    /// For a thread that urgent reports pass through.
    pub fn nap(&self) {
        self.nap_for(1);
    }

    pub fn loads_nap(&self) {
        self.nap_for(knob!("X_LOADS", 1) as u32);
    }

    /// For one that writes the index. Events have already waited far longer for their report.
    pub fn long_nap(&self) {
        self.nap_for(knob!("X_LONG", 4) as u32);
    }

    fn nap_for(&self, periods: u32) {
        let usual = *self.0.lock();
        let period = usual.max(Duration::from_micros(knob!("X_NAP", 0))) * periods;
        std::thread::sleep(period.saturating_sub(LAST_ROUND.get().elapsed()));
        let now = Instant::now();
        LAST_ROUND.set(now);
        let next = NEXT_OFFER.get().max(Some(now + SHORTEST_TURN));
        NEXT_OFFER.set(next.filter(|_| !usual.is_zero()));
    }
}

/// Offers the processor to any thread that waits for it. Call often, holding no lock that a
/// request needs.
///
/// The kernel may queue a request's thread behind this one though other processors are idle, and
/// would leave it there for milliseconds. A lower priority would cure that too, but would let a
/// flood of requests end every lease. Here, a thread that is behind gives away a fifth of its time
/// at most.
pub fn give_way() {
    let Some(due) = NEXT_OFFER.get() else { return };
    let began = Instant::now();
    if began >= due {
        std::thread::yield_now();
        let ended = Instant::now();
        let turn = match ended - began {
            given if given > CONTENDED => 30 * given,
            given if ended - LAST_ROUND.get() > BEHIND => 4 * given,
            _ => Duration::ZERO,
        };
        NEXT_OFFER.set(Some(ended + turn.clamp(SHORTEST_TURN, LONGEST_TURN)));
    }
}
