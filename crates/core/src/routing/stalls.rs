//! Noticing that the router itself stood still.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::Time;

/// A longer gap between two looks at the clock is a stall. A shorter one fits in the slack that
/// the deadline leaves.
const GAP: Duration = Duration::from_millis(400);
/// No request is aged by more than this, so a fresh one still has time for an answer.
const MOST_AGEING: Duration = Duration::from_secs(5);

/// Something must call [`woke`](Self::woke) every [`Self::TICK`].
pub struct Stalls {
    seen: AtomicU64,
    began: AtomicU64,
    ended: AtomicU64,
}

impl Stalls {
    pub const TICK: Duration = Duration::from_millis(100);

    pub fn new(now: Time) -> Self {
        Self { seen: now.as_nanos().into(), began: 0.into(), ended: 0.into() }
    }

    /// The latest stall. Whoever runs first after one notices it.
    pub fn woke(&self, now: Time) -> Range<Time> {
        let seen = Time::from_nanos(self.seen.load(Ordering::Acquire));
        if now - seen > GAP {
            self.began.store(seen.as_nanos(), Ordering::Release);
            self.ended.fetch_max(now.as_nanos(), Ordering::Release);
        }
        if now - seen >= Self::TICK {
            self.seen.fetch_max(now.as_nanos(), Ordering::Release);
        }
        let ended = Time::from_nanos(self.ended.load(Ordering::Acquire));
        Time::from_nanos(self.began.load(Ordering::Acquire))..ended
    }

    /// When a request that was `read` at that time may really have arrived.
    pub fn arrival(&self, now: Time, read: Time) -> Time {
        let Range { start: began, end: woke } = self.woke(now);
        let stall = (woke - began).min(MOST_AGEING);
        // The first may be read before the stall is noticed. Those that waited in socket buffers are
        // all read in less time than they took to come.
        if read - began <= GAP || read - woke > stall { read } else { read - stall }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    #[test]
    fn only_requests_read_just_after_a_stall_are_aged() {
        let stalls = Stalls::new(ms(10_000));
        assert_eq!(stalls.arrival(ms(10_200), ms(10_200)), ms(10_200));
        assert_eq!(stalls.woke(ms(13_200)), ms(10_200)..ms(13_200));
        assert_eq!(stalls.arrival(ms(13_300), ms(13_300)), ms(10_300));
        assert_eq!(stalls.arrival(ms(13_300), ms(13_199)), ms(10_199));
        assert_eq!(stalls.arrival(ms(13_300), ms(10_250)), ms(10_250));
        for tick in 67..90 {
            assert_eq!(stalls.woke(ms(tick * 200)).end, ms(13_200));
        }
        assert_eq!(stalls.arrival(ms(18_000), ms(18_000)), ms(18_000));
    }
}
