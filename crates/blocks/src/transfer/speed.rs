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
pub struct Speed(Mutex<Option<Sums>>);

impl Speed {
    /// A call that moved nothing shows a miss or a failure, and not a speed.
    pub fn note(&self, moved: usize, took: Duration) {
        if moved > 0 {
            let (sums, last) = (&mut *self.0.lock(), Instant::now());
            let (bytes, seconds) = recent(*sums).map_or((0.0, 0.0), |it| (it.bytes, it.seconds));
            let (bytes, seconds) =
                (bytes * DECAY + moved as f64, seconds * DECAY + took.as_secs_f64());
            *sums = Some(Sums { bytes, seconds, last });
        }
    }

    /// In bytes a second.
    pub fn get(&self) -> Option<f64> {
        recent(*self.0.lock()).map(|it| it.bytes / it.seconds)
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
        let speed = Speed::default();
        speed.note(10, Duration::from_secs(2));
        assert_eq!(speed.get(), Some(5.0));

        speed.0.lock().iter_mut().for_each(|it| it.last -= MEMORY);
        assert_eq!(speed.get(), None);
        speed.note(1000, Duration::from_secs(1));
        assert_eq!(speed.get(), Some(1000.0));
    }
}
