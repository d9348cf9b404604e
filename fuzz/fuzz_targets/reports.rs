//! No reports from two nodes take a router's index far past its limit, or outlast their links.
#![no_main]

use std::sync::Arc;
use std::time::Duration;

use quillpath_core::Time;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Incarnation, Report};
use quillpath_index::Index;
use quillpath_index::stream::Intake;

const LIMIT: usize = 64 << 20;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let index = Arc::new(Index::new(LIMIT));
    let mut intake = Intake::new(index.clone(), Arc::default());
    let slots = [Slot(0), Slot(1)];
    slots.iter().for_each(|&slot| intake.join(slot, Incarnation(0)));
    let mut now = Time::ZERO;
    for (is_second, seconds, report) in quillpath_fuzz::messages::<(bool, u8, Report)>(bytes) {
        now += Duration::from_secs(seconds.into());
        intake.repairs(Duration::ZERO, now);
        intake.receive(slots[usize::from(is_second)], &report, Duration::ZERO, now);
        assert!(index.memory_bytes() < 2 * LIMIT);
    }
    slots.iter().for_each(|&slot| intake.leave(slot));
    assert_eq!((index.worker_blocks(), index.store_blocks()), (0, 0));
});
