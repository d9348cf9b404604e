//! Keeps a hung disk from taking every thread that serves bulk links, since questions need no disk.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// The rest of a node's 256 threads stay free.
const PLACES: usize = 224;
/// If nobody has come or gone for this long, the disk is hung and not just busy.
const STUCK_AFTER: Duration = Duration::from_millis(500);

pub(super) struct Gate {
    /// How many are inside, and since when.
    inside: Mutex<(usize, Instant)>,
    left: Condvar,
}

pub(super) struct Place<'a>(&'a Gate);

impl Gate {
    pub fn new() -> Self {
        Self { inside: Mutex::new((0, Instant::now())), left: Condvar::new() }
    }

    /// Waits for a place for as long as others are getting through.
    pub fn enter(&self) -> Option<Place<'_>> {
        let mut inside = self.inside.lock();
        while let (PLACES, since) = *inside {
            self.left.wait_for(&mut inside, STUCK_AFTER.checked_sub(since.elapsed())?);
        }
        *inside = (inside.0 + 1, Instant::now());
        Some(Place(self))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.inside.lock().0 -= 1;
        self.0.left.notify_one();
    }
}
