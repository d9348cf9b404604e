//! Fetches all of a stream's memory at once, before its next batch of tokens needs it.
//!
//! A stream runs ten times a second among thousands, so it finds nothing in the processor's caches,
//! and each of its allocations is found only through the one before.

use std::cell::Cell;

const PLACES: usize = 10;
const LINE_BYTES: usize = 64;
const MOST_BYTES: usize = 4096;

thread_local! {
    static NOTED: [Cell<Place>; PLACES] = const { [const { Cell::new((0, 0)) }; PLACES] };
    static COUNT: Cell<usize> = const { Cell::new(PLACES) };
}

/// An address and a length. The memory may have been freed since, and is never read.
type Place = (usize, usize);

/// What was [noted](note) the last time.
#[derive(Default)]
pub struct Footprint([Place; PLACES]);

impl Footprint {
    pub fn around<T>(&mut self, work: impl FnOnce() -> T) -> T {
        self.0.into_iter().for_each(fetch);
        COUNT.set(0);
        let outcome = work();
        COUNT.set(PLACES);
        self.0 = NOTED.with(|noted| noted.each_ref().map(Cell::take));
        outcome
    }
}

/// Says that the stream which is running will need this again.
pub fn note<T: ?Sized>(value: &T) {
    let (place, count) = ((std::ptr::from_ref(value).addr(), size_of_val(value)), COUNT.get());
    NOTED.with(|noted| {
        if count < PLACES && noted[..count].iter().all(|it| it.get() != place) {
            noted[count].set(place);
            COUNT.set(count + 1);
        }
    });
}

pub(crate) fn fetch((address, bytes): Place) {
    let lines = address / LINE_BYTES..(address + bytes.min(MOST_BYTES)).div_ceil(LINE_BYTES);
    for _line in lines {
        #[cfg(target_arch = "x86_64")]
        #[expect(unsafe_code, reason = "the instruction has no safe interface")]
        // SAFETY: it is only a hint, and takes any address.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(_line * LINE_BYTES));
        }
    }
}
