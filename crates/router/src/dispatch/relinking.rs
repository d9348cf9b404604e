//! How long a router waits for a bridge whose link has ended.
//!
//! A live bridge dials again at once, so it is overdue after the time that this takes. If its own host
//! closed the link, it is then taken for dead. What a proxy does says nothing of the bridge, so
//! requests that cannot go elsewhere wait on, for as long as their deadlines let them.

use std::time::Duration;

use quillpath_core::Time;
use quillpath_directory::LinkEnd;
use quillpath_node::link::STALL_LIMIT;
use quillpath_routing::Stalls;

/// The time to dial again: this, and the round trips of two handshakes.
const REDIALLING: Duration = Duration::from_millis(300);
const ROUND_TRIPS: u32 = 10;
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(500);
/// A bridge reports on each job twice a second, so a longer gap shows a cut or a pause.
const GAP: Duration = Duration::from_millis(900);
/// For so long after one, the bridge's dial may still be waiting for TCP to try again.
const RECOVERY: Duration = Duration::from_secs(2);

/// Until when new requests wait for a bridge, if they have no other. A proxy that closes a link may
/// close the next few dials too, and the router sees nothing of those.
pub fn due_back(now: Time, end: LinkEnd) -> Option<Time> {
    (end.was_hung_up && end.is_proxied).then(|| now + 2 * REDIALLING + RECOVERY)
}

/// When a bridge's reports of progress have come.
#[derive(Default)]
pub struct Beat {
    heard: Time,
    recovered_at: Time,
}

impl Beat {
    /// It had no jobs to report on until now.
    pub fn start(&mut self, now: Time) {
        self.heard = now;
    }

    /// Its link broke with jobs open, and it has come back. It is unlikely to die just then, so a
    /// link that ends soon after shows more trouble on the way.
    pub fn come_back(&mut self, now: Time) {
        self.recovered_at = now + RECOVERY;
    }

    pub fn hear(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.heard, now) > GAP {
            self.recovered_at = now + RECOVERY;
        }
    }

    pub fn patience(&self, now: Time, end: LinkEnd) -> Patience {
        let silence = now - self.heard;
        let hindrance = match end.was_hung_up {
            // A link that the kernel gives up early gets the time that any silent one does.
            false => STALL_LIMIT.saturating_sub(silence),
            true if silence > GAP || now < self.recovered_at => RECOVERY,
            true => Duration::ZERO,
        };
        // A proxy has to dial too.
        let redialling = if end.is_proxied { 2 * REDIALLING } else { REDIALLING };
        let due = redialling + ROUND_TRIPS * end.round_trip.min(LONGEST_ROUND_TRIP) + hindrance;
        let whole = if end.is_proxied { due.max(STALL_LIMIT) } else { due };
        Patience { due, whole, waited: Duration::ZERO, looked: now }
    }
}

/// It counts only the time in which the router could have taken a link.
#[derive(Default)]
pub struct Patience {
    due: Duration,
    whole: Duration,
    waited: Duration,
    looked: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Overdue,
    Lost,
}

impl Patience {
    /// Call at every [`Stalls::TICK`]. A late one counts for a little, so the wait is always bounded.
    pub fn tick(&mut self, now: Time) -> Option<Verdict> {
        let passed = now - std::mem::replace(&mut self.looked, now);
        self.waited += if passed < 2 * Stalls::TICK { passed } else { Stalls::TICK / 5 };
        if self.waited >= self.whole {
            return Some(Verdict::Lost);
        }
        (self.waited >= self.due).then_some(Verdict::Overdue)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    /// The ticks for which a bridge is waited for, if it reported at these times and its link ends.
    fn ticks(reports: &[u64], ended: u64, was_hung_up: bool, tick_ms: u64) -> u64 {
        let mut beat = Beat::default();
        reports.iter().for_each(|&at| beat.hear(ms(at)));
        let end = LinkEnd { was_hung_up, is_proxied: false, round_trip: Duration::ZERO };
        let mut patience = beat.patience(ms(ended), end);
        (1..).find(|tick| patience.tick(ms(ended + tick * tick_ms)) == Some(Verdict::Lost)).unwrap()
    }

    #[test]
    fn a_bridge_gets_only_the_time_to_dial_unless_it_may_be_held_up() {
        assert_eq!(ticks(&[500, 1000], 1400, true, 100), 3);
        assert_eq!(ticks(&[500, 1000], 3000, true, 100), 23);
        assert_eq!(ticks(&[500, 3000], 3000, true, 100), 23);
        assert_eq!(ticks(&[2000, 2500, 3000, 3500, 4000], 4000, true, 100), 3);
    }

    #[test]
    fn a_bridge_gets_longer_if_its_link_ends_soon_after_it_came_back() {
        let (mut beat, end) = (
            Beat::default(),
            LinkEnd { was_hung_up: true, is_proxied: false, round_trip: Duration::ZERO },
        );
        beat.come_back(ms(0));
        for (ended, hindrance) in [(100, RECOVERY), (2000, Duration::ZERO)] {
            beat.start(ms(ended));
            assert_eq!(beat.patience(ms(ended), end).whole, REDIALLING + hindrance);
        }
    }

    #[test]
    fn a_silent_bridge_gets_ten_seconds_whenever_its_link_is_given_up() {
        assert_eq!(ticks(&[500], 1500, false, 100), 93);
        assert_eq!(ticks(&[500], 11_000, false, 100), 3);
    }

    #[test]
    fn a_bridge_behind_a_proxy_is_soon_overdue_and_is_lost_after_ten_seconds() {
        let end = LinkEnd { was_hung_up: true, is_proxied: true, round_trip: Duration::ZERO };
        let mut patience = Beat::default().patience(ms(0), end);
        let verdicts = Vec::from_iter((1..=100).map(|tick| patience.tick(ms(tick * 100))));
        let expected = [&[None; 5][..], &[Some(Verdict::Overdue); 94], &[Some(Verdict::Lost)]];
        assert_eq!(verdicts, expected.concat());
    }

    #[test]
    fn a_routers_pauses_count_for_little() {
        assert_eq!(ticks(&[500], 500, true, 5000), 15);
    }
}
