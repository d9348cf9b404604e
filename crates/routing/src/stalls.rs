//! Noticing that the router itself stood still.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use quillpath_core::Time;

/// A longer gap between two looks at the clock is a stall. A shorter one fits in the slack that
/// the deadline leaves.
const GAP: Duration = Duration::from_millis(400);
/// No request is aged by more than this, so a fresh one still has time for an answer.
pub const MOST_AGEING: Duration = Duration::from_secs(5);
/// A router has read what gathered in its sockets once its ticks have come no later than the first
/// of these for as long as the second.
const PUNCTUAL: Duration = Duration::from_millis(50);
const CALM: Duration = Duration::from_millis(500);

/// Something that queues with the requests must call [`tick`](Self::tick) every [`Self::TICK`].
pub struct Stalls {
    seen: AtomicU64,
    began: AtomicU64,
    ended: AtomicU64,
    total: AtomicU64,
    /// The last tick, the last that was late, and the first after a stall at which it was calm.
    ticked: AtomicU64,
    was_late: AtomicU64,
    caught_up: AtomicU64,
}

impl Stalls {
    pub const TICK: Duration = Duration::from_millis(100);

    pub fn new(now: Time) -> Self {
        let [began, ended, total, ticked, was_late, caught_up] = Default::default();
        Self { seen: now.as_nanos().into(), began, ended, total, ticked, was_late, caught_up }
    }

    pub fn tick(&self, now: Time) {
        let woke = self.woke(now).end;
        let last = Time::from_nanos(self.ticked.swap(now.as_nanos(), Ordering::Relaxed));
        if now - last > Self::TICK + PUNCTUAL {
            self.was_late.store(now.as_nanos(), Ordering::Relaxed);
        }
        if now - time(&self.was_late) >= CALM && time(&self.caught_up) < woke {
            self.caught_up.store(now.as_nanos(), Ordering::Release);
        }
    }

    /// The latest stall. Whoever runs first after one notices it.
    pub fn woke(&self, now: Time) -> Range<Time> {
        let seen = time(&self.seen);
        if now - seen > GAP {
            self.began.store(seen.as_nanos(), Ordering::Release);
            // Several threads may notice the same one.
            let counted = Time::from_nanos(self.ended.fetch_max(now.as_nanos(), Ordering::Release));
            self.total.fetch_add((now - seen.max(counted)).as_nanos() as u64, Ordering::Release);
        }
        if now - seen >= Self::TICK {
            self.seen.fetch_max(now.as_nanos(), Ordering::Release);
        }
        let ended = time(&self.ended);
        time(&self.began)..ended
    }

    /// The length of all that have been noticed.
    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.total.load(Ordering::Acquire))
    }

    /// The latest stall, lengthened by any others since the [total](Self::total) was `known`. The
    /// router may not get round to a request between two of them.
    pub fn since(&self, now: Time, known: Duration) -> Range<Time> {
        let Range { start, end } = self.woke(now);
        start.min(end - self.total().saturating_sub(known))..end
    }

    /// When a request that was `read` at that time may really have arrived.
    pub fn arrival(&self, now: Time, read: Time) -> Time {
        let Range { start: began, end: woke } = self.woke(now);
        let stall = (woke - began).min(MOST_AGEING);
        // The first may be read before the stall is noticed. Those that waited in socket buffers are
        // all read in less time than they took to come.
        let is_fresh = read - woke > stall || (woke..read).contains(&time(&self.caught_up));
        if read - began <= GAP || is_fresh { read } else { read - stall }
    }
}

fn time(nanos: &AtomicU64) -> Time {
    Time::from_nanos(nanos.load(Ordering::Acquire))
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

    #[test]
    fn a_short_stall_does_not_hide_a_long_one_from_a_request_that_missed_it() {
        let stalls = Stalls::new(ms(1_000));
        let before = stalls.total();
        stalls.tick(ms(12_000));
        let between = stalls.total();
        stalls.tick(ms(12_200));
        assert_eq!(stalls.since(ms(12_800), before), ms(1_200)..ms(12_800));
        assert_eq!(stalls.since(ms(12_800), between), ms(12_200)..ms(12_800));
    }

    /// Whether a request is aged that is read so long after a pause of 13 s, with ticks so far apart.
    fn is_aged(after_ms: u64, tick_ms: usize) -> bool {
        let (stalls, read) = (Stalls::new(ms(1_000)), ms(14_000 + after_ms));
        (14_000..14_000 + after_ms).step_by(tick_ms).for_each(|now| stalls.tick(ms(now)));
        stalls.arrival(read, read) < read
    }

    #[test]
    fn requests_are_aged_only_until_the_router_has_caught_up() {
        assert!(!is_aged(600, 101) && is_aged(3_000, 200));
    }

    /// On a busy HTTP/2 connection, nothing tells this request from one that waited in the socket.
    #[test]
    fn a_request_that_is_read_just_after_a_pause_still_has_half_of_its_ten_seconds() {
        let (stalls, read) = (Stalls::new(ms(1_000)), ms(14_300));
        (14_000..14_300).step_by(101).for_each(|now| stalls.tick(ms(now)));
        assert_eq!(read - stalls.arrival(read, read), Duration::from_secs(5));
    }

    #[test]
    #[should_panic(expected = "aged_after_long_pause")]
    fn a_request_that_is_sent_just_after_a_pause_is_not_aged() {
        assert!(!is_aged(300, 101), "aged_after_long_pause");
    }
}
