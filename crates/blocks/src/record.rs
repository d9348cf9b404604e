//! Whether loads from one kind of holder have lately beaten computing.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// One slow load may have met a pause, or a cold disk.
const LOSSES: u32 = 3;
/// A load that loses by less than this may only have been too short to earn its round trips.
const SLACK: Duration = Duration::from_millis(20);
/// While loads lose, one is let through this often, to see whether they still do.
const RETRY: Duration = Duration::from_secs(10);

/// The loads that have lost in a row, and when the last of them or a trial was made.
#[derive(Default)]
pub struct Record(Mutex<Option<(u32, Instant)>>);

impl Record {
    pub fn note(&self, now: Instant, loading: Duration, computing: Duration) {
        let mut streak = self.0.lock();
        if loading <= computing {
            *streak = None;
        } else if loading > computing + SLACK {
            *streak = Some((streak.map_or(1, |(losses, _)| losses.saturating_add(1)), now));
        }
    }

    pub fn is_losing(&self, now: Instant) -> bool {
        self.0.lock().is_some_and(|(losses, last)| losses >= LOSSES && now < last + RETRY)
    }

    /// Whether to make a load now.
    pub fn admits(&self, now: Instant) -> bool {
        let admits = !self.is_losing(now);
        if let Some((_, last)) = self.0.lock().as_mut().filter(|_| admits) {
            *last = now;
        }
        admits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn loads_stop_after_three_losses_and_one_trial_that_wins_brings_them_back() {
        let (record, now) = (Record::default(), Instant::now());
        for _ in 0..LOSSES {
            assert!(record.admits(now));
            record.note(now, 2 * SECOND, SECOND);
        }
        assert!(!record.admits(now));
        assert_eq!([(); 2].map(|()| record.admits(now + RETRY)), [true, false]);
        record.note(now + RETRY, SECOND, 2 * SECOND);
        assert!(record.admits(now + RETRY));
    }

    #[test]
    fn short_loads_do_not_speak_for_long_ones() {
        let (record, now) = (Record::default(), Instant::now());
        (0..10).for_each(|_| record.note(now, SLACK, Duration::ZERO));
        assert!(record.admits(now));
    }
}
