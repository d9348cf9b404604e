//! How fast blocks have lately moved.

use std::time::Duration;

use parking_lot::Mutex;

/// What each call leaves of the weight of those before it.
const DECAY: f64 = 0.9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    StoreRead,
    StoreWrite,
    PeerRead,
}

/// Bytes and seconds are summed apart, so a call counts for as long as it took.
#[derive(Default)]
pub struct Speeds(Mutex<[(f64, f64); 3]>);

impl Speeds {
    /// A call that moved nothing shows a miss or a failure, and not a speed.
    pub fn note(&self, path: Path, moved: usize, took: Duration) {
        if moved > 0 {
            let (bytes, seconds) = &mut self.0.lock()[path as usize];
            *bytes = *bytes * DECAY + moved as f64;
            *seconds = *seconds * DECAY + took.as_secs_f64();
        }
    }

    pub fn of(&self, path: Path) -> Option<f64> {
        let (bytes, seconds) = self.0.lock()[path as usize];
        (seconds > 0.0).then(|| bytes / seconds)
    }
}
