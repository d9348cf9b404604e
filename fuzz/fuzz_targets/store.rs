//! A store starts from any heads on its disk, takes any requests, and keeps to its capacity.
#![no_main]

use quillpath_core::store::{Head, InMemory, Place, Restore};
use quillpath_core::wire::ToStore;

const CAPACITY: u64 = 100;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok((heads, rest)) = postcard::take_from_bytes::<Vec<Head>>(bytes) else { return };
    let places = (0..).map(|offset| Place { segment: 0, offset });
    let mut restore = Restore::new(CAPACITY);
    heads.into_iter().zip(places).for_each(|(head, place)| restore.add(head, place));
    let mut restored = restore.finish();
    while restored.shrink() {}
    let mut fresh = InMemory::new(CAPACITY);
    for request in quillpath_fuzz::messages(rest) {
        match &request {
            ToStore::Read { chunks, .. } | ToStore::Find { chunks, .. } => {
                chunks.iter().for_each(|read| _ = restored.read(read));
            }
            ToStore::Offer { chunks, .. } | ToStore::HandOver { chunks, .. } => {
                assert!(restored.offer(chunks).iter().all(|&held| held <= 64));
            }
            ToStore::Secret(_) => {}
            ToStore::Keep { chunks, .. } => _ = restored.keep(chunks),
            ToStore::Provisional(chunk) => _ = restored.write_provisional(chunk),
            ToStore::Write { chunk, .. } => _ = restored.write(chunk),
        }
        fresh.serve(request);
        for catalog in [&restored, &fresh.catalog] {
            assert!(catalog.blocks() - catalog.provisional_blocks() <= catalog.capacity());
            assert!(catalog.blocks() <= CAPACITY + CAPACITY / 10);
        }
    }
    while restored.adopt() {}
    restored.evict(u64::MAX);
    assert_eq!((restored.blocks(), restored.runs()), (0, 0));
});
