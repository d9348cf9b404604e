//! Switches for timing each change by itself. `TRIAL` lists sets of letters, which take turns of 4 s.

#![allow(clippy::disallowed_types, clippy::disallowed_methods)]

use std::sync::LazyLock;
use std::time::SystemTime;

pub fn on(letter: u8) -> bool {
    static SETS: LazyLock<([u32; 24], usize)> = LazyLock::new(|| {
        let (text, mut sets) = (std::env::var("TRIAL").unwrap_or_default(), [0; 24]);
        for (set, letters) in sets.iter_mut().zip(text.split(',')) {
            *set = letters.bytes().map(|it| 1 << (it % 32)).sum();
        }
        (sets, text.split(',').count())
    });
    let (sets, count) = &*SETS;
    let seconds = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as usize;
    sets[if *count == 1 { 0 } else { seconds() / 4 % count }] >> (letter % 32) & 1 == 1
}
