//! Has a thread with many streams wake only on a beat.
//!
//! In a large fleet nearly every batch of tokens comes alone, on a link of its own. Waking for it costs
//! as much as passing it on, and far more in a virtual machine. So a thread that passes on several in
//! each beat sleeps until the next, whatever comes meanwhile. Any other thread wakes at once.

use std::cell::RefCell;
use std::time::{Duration, Instant};

static BEAT: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| Duration::from_micros(std::env::var("TRIAL_BEAT_US").map_or(1000, |it| it.parse().unwrap())));
/// With fewer batches in a beat, it would often wake for nothing.
const FEWEST_BATCHES: u32 = 2;
/// They are counted for so many beats.
const COUNTED_BEATS: u32 = 100;

thread_local! {
    static RHYTHM: RefCell<Rhythm> = RefCell::new(Rhythm::new(Instant::now()));
}

struct Rhythm {
    since: Instant,
    batches: u32,
    is_crowded: bool,
}

impl Rhythm {
    fn new(since: Instant) -> Self {
        Self { since, batches: 0, is_crowded: false }
    }

    /// How long to sleep, now that the thread has run out of work.
    fn nap(&mut self, now: Instant) -> Option<Duration> {
        let passed = now - self.since;
        if passed >= *BEAT * COUNTED_BEATS {
            let is_crowded = *BEAT * self.batches >= passed * FEWEST_BATCHES;
            *self = Self { is_crowded, ..Self::new(now) };
        }
        let into_beat = (now - self.since).as_nanos() % BEAT.as_nanos();
        self.is_crowded.then(|| *BEAT - Duration::from_nanos(into_beat as u64))
    }
}

pub(super) fn count_batch() {
    RHYTHM.with_borrow_mut(|it| it.batches = it.batches.saturating_add(1));
}

/// For a thread that has run out of work.
pub(super) fn take() {
    RHYTHM.with_borrow_mut(|it| it.nap(Instant::now())).into_iter().for_each(std::thread::sleep);
}

