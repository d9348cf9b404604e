//! How fast blocks have lately moved.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// What each call leaves of the weight of those before it.
const DECAY: f64 = 0.9;
/// Routers avoid a path that seems slow, so only forgetting gets it measured again.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    StoreRead,
    StoreWrite,
    PeerRead,
}

/// Bytes and seconds are summed apart, so a call counts for as long as it took.
#[derive(Clone, Copy)]
struct Sums {
    bytes: f64,
    seconds: f64,
    last: Instant,
}

#[derive(Default)]
pub struct Speeds(Mutex<[Option<Sums>; 3]>);

impl Speeds {
    /// A call that moved nothing shows a miss or a failure, and not a speed.
    pub fn note(&self, path: Path, moved: usize, took: Duration) {
        if moved > 0 {
            let (sums, last) = (&mut self.0.lock()[path as usize], Instant::now());
            let (bytes, seconds) = recent(*sums).map_or((0.0, 0.0), |it| (it.bytes, it.seconds));
            let (bytes, seconds) =
                (bytes * DECAY + moved as f64, seconds * DECAY + took.as_secs_f64());
            *sums = Some(Sums { bytes, seconds, last });
        }
    }

    pub fn of(&self, path: Path) -> Option<f64> {
        recent(self.0.lock()[path as usize]).map(|it| it.bytes / it.seconds)
    }
}

fn recent(sums: Option<Sums>) -> Option<Sums> {
    sums.filter(|it| it.last.elapsed() < MEMORY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_call_is_forgotten_even_if_no_other_follows() {
        let speeds = Speeds::default();
        speeds.note(Path::PeerRead, 10, Duration::from_secs(2));
        assert_eq!(speeds.of(Path::PeerRead), Some(5.0));

        speeds.0.lock().iter_mut().flatten().for_each(|it| it.last -= MEMORY);
        assert_eq!(speeds.of(Path::PeerRead), None);
        speeds.note(Path::PeerRead, 1000, Duration::from_secs(1));
        assert_eq!(speeds.of(Path::PeerRead), Some(1000.0));
    }
}
