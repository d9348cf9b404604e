//! Has a thread with many streams wake only on a beat.
//!
//! In a large fleet nearly every batch of tokens comes alone, on a link of its own. Waking for it is a
//! large part of its cost, above all in a virtual machine. So a thread that passes on several in
//! each beat sleeps until the next, whatever comes meanwhile. Any other thread wakes at once.

use std::cell::RefCell;
use std::time::{Duration, Instant};


macro_rules! knob {
    ($name:literal, $usual:expr) => {{
        static IT: std::sync::LazyLock<u64> =
            std::sync::LazyLock::new(|| std::env::var($name).map_or($usual, |it| it.parse().unwrap()));
        *IT
    }};
}
const BEAT: Duration = Duration::from_millis(2);
/// With fewer batches in a beat, it would often wake for nothing.
const FEWEST_BATCHES: u32 = 4;
/// They are counted for so many beats.
const COUNTED_BEATS: u32 = 50;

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
        if passed >= BEAT * COUNTED_BEATS {
            let is_crowded = BEAT * self.batches >= passed * FEWEST_BATCHES;
            *self = Self { is_crowded, ..Self::new(now) };
        }
        let beat = Duration::from_millis(knob!("X_BEAT", 2));
        let into_beat = (now - self.since).as_nanos() % beat.as_nanos();
        self.is_crowded.then(|| beat - Duration::from_nanos(into_beat as u64))
    }
}

pub(super) fn count_batch() {
    RHYTHM.with_borrow_mut(|it| it.batches = it.batches.saturating_add(1));
}

/// For a thread that has run out of work.
pub(super) fn take() {
    RHYTHM.with_borrow_mut(|it| it.nap(Instant::now())).into_iter().for_each(std::thread::sleep);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_sleeps_to_the_next_beat_only_while_it_has_many_batches() {
        let (start, count) = (Instant::now(), BEAT * COUNTED_BEATS);
        let mut rhythm = Rhythm::new(start);
        let mut nap_after = |batches, at| {
            rhythm.batches += batches;
            rhythm.nap(start + at)
        };
        assert_eq!(nap_after(COUNTED_BEATS, count), None);
        assert_eq!(nap_after(5 * COUNTED_BEATS, 2 * count), Some(BEAT));
        assert_eq!(nap_after(3, 2 * count + BEAT * 5 / 4), Some(BEAT * 3 / 4));
        assert_eq!(nap_after(5 * COUNTED_BEATS, 4 * count), None);
    }
}
