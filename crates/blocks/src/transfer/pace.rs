//! Holding transfers to the stand-in's paces. A simulated engine's blocks are tiny, and would
//! otherwise move for free in a benchmark. Only a test hook turns this on.

use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quillpath_core::wire::Paces;

use quillpath_node::link::Bulk;

/// The most that idle time earns, as on a stand-in.
const CREDIT: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub enum Direction {
    FromStore,
    FromPeer,
    ToStore,
    ToPeer,
}

/// An inbound and an outbound link, whose time all transfers share.
#[derive(Default)]
pub struct Pacer(Mutex<Option<(Paces, [Instant; 2])>>);

impl Pacer {
    pub fn set_speed(&self, speed: f32, now: Instant) {
        *self.0.lock() = Some((Paces::stand_in(speed), [now; 2]));
    }

    /// When so many tokens will have passed, if links are paced.
    fn book(&self, direction: Direction, tokens: usize, now: Instant) -> Option<Instant> {
        let mut paced = self.0.lock();
        let (paces, [inbound, outbound]) = paced.as_mut()?;
        let (free_at, pace) = match direction {
            Direction::FromStore => (inbound, paces.store),
            Direction::FromPeer => (inbound, paces.peer),
            Direction::ToStore => (outbound, paces.store),
            Direction::ToPeer => (outbound, paces.peer),
        };
        let takes = Duration::from_secs_f64(tokens as f64 / f64::from(pace));
        *free_at = (now - CREDIT).max(*free_at) + takes;
        Some(*free_at)
    }

    /// Waits for one block's time on its link. What was sent before goes out meanwhile.
    pub fn pay(&self, link: &mut Bulk, direction: Direction, tokens: usize) -> io::Result<()> {
        let paid_at = self.book(direction, tokens, Instant::now());
        paid_at.map_or(Ok(()), |paid_at| link.pause_until(paid_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfers_share_their_link_and_idle_time_earns_little() {
        let (pacer, start) = (Pacer::default(), Instant::now());
        assert_eq!(pacer.book(Direction::FromStore, 75_000, start), None);
        pacer.set_speed(2.0, start);
        let after = |seconds| start + Duration::from_secs(seconds);
        assert_eq!(pacer.book(Direction::FromStore, 300_000, start), Some(after(2)));
        assert_eq!(pacer.book(Direction::FromPeer, 300_000, start), Some(after(3)));
        assert_eq!(pacer.book(Direction::ToPeer, 300_000, start), Some(after(1)));
        assert_eq!(pacer.book(Direction::ToStore, 300_000, after(9)), Some(after(11) - CREDIT));
    }
}
