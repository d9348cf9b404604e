//! Settings that a run changes between its steps, in the file TRIAL_SETTINGS. 0 is the default.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

pub struct Knob(&'static str, AtomicU32);

/// The batch, the lateness at which two batches share a write, and that at which a weight falls.
pub static BATCH: Knob = Knob("batch", AtomicU32::new(0));
pub static BUSY: Knob = Knob("busy", AtomicU32::new(0));
pub static EASY: Knob = Knob("easy", AtomicU32::new(0));

impl Knob {
    pub fn or(&self, usual: Duration) -> Duration {
        match self.1.load(Relaxed) {
            0 => usual,
            micros => Duration::from_micros(micros.into()),
        }
    }
}

pub fn follow() {
    let Some(path) = std::env::var_os("TRIAL_SETTINGS") else { return };
    std::thread::spawn(move || {
        loop {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            for Knob(name, micros) in [&BATCH, &BUSY, &EASY] {
                let value =
                    text.lines().find_map(|it| it.strip_prefix(name)?.get(1..)?.parse().ok());
                micros.store((1e3 * value.unwrap_or(0.0_f64)) as u32, Relaxed);
            }
            std::thread::sleep(Duration::from_millis(500));
        }
    });
}
