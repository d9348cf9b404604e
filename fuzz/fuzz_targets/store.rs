//! A store starts from any heads on its disk, takes any requests, and keeps to its size.
//!
//! Its own blocks pass that only while it has another store's copies, and then come back down.
#![no_main]

use quillpath_catalog::{Catalog, Head, InMemory, Place, Restore};
use quillpath_core::wire::ToStore;

const CAPACITY: u64 = 100;

fn own(catalog: &Catalog) -> u64 {
    catalog.blocks() - catalog.provisional_blocks()
}

/// What a catalog held before a request.
struct Before {
    own: u64,
    copies: u64,
    evicted: u64,
}

impl Before {
    fn of(catalog: &Catalog) -> Self {
        let (copies, evicted) = (catalog.provisional_blocks(), catalog.evicted_blocks());
        Self { own: own(catalog), copies, evicted }
    }

    /// `most` bounds the store's own blocks. Without copies, each block that is `added` lowers it.
    fn check(self, catalog: &Catalog, most: &mut u64, given: u64, added: u64) {
        if self.copies == 0 {
            *most = CAPACITY.max(most.saturating_sub(added));
            assert!(own(catalog) <= CAPACITY.max(self.own));
        } else {
            let used_copies = self.copies.saturating_sub(catalog.provisional_blocks());
            *most = (self.own + given + used_copies).clamp(*most, CAPACITY + CAPACITY / 10);
        }
        assert!(own(catalog) <= catalog.capacity().min(*most));
        assert!(catalog.blocks() <= CAPACITY + CAPACITY / 10);
        assert!(catalog.evicted_blocks() == self.evicted || catalog.provisional_blocks() == 0);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok((heads, rest)) = postcard::take_from_bytes::<Vec<Head>>(bytes) else { return };
    let places = (0..).map(|offset| Place { segment: 0, offset });
    let mut restore = Restore::new(CAPACITY);
    heads.into_iter().zip(places).for_each(|(head, place)| restore.add(head, place));
    let mut restored = restore.finish();
    while restored.shrink() {}
    assert!(restored.blocks() <= CAPACITY);
    restored.release_excess();
    let (mut fresh, mut without_copies) = (InMemory::new(CAPACITY), InMemory::new(CAPACITY));
    let mut most = CAPACITY;
    for request in quillpath_fuzz::messages(rest) {
        let (before, mut given, mut added) = (Before::of(&restored), 0, 0);
        match &request {
            ToStore::Read { chunks, .. } | ToStore::Find { chunks, .. } => {
                chunks.iter().for_each(|read| _ = restored.read(read));
            }
            ToStore::Offer { chunks, .. } => {
                assert!(restored.offer_in_use(chunks).iter().all(|&held| held <= 64));
            }
            ToStore::HandOver { chunks, .. } => {
                assert!(restored.offer(chunks).iter().all(|&held| held <= 64));
            }
            ToStore::Secret(_) | ToStore::Greet { .. } => {}
            ToStore::Keep { chunks, .. } => _ = restored.keep(chunks),
            ToStore::Provisional(chunk) => _ = restored.write_provisional(chunk),
            ToStore::OfferCopies { chunks, in_use, .. } => {
                _ = restored.offer_copies(chunks, *in_use);
            }
            ToStore::Copy { chunk, in_use: false } => {
                _ = Catalog::write_copy(false)(&mut restored, chunk);
                assert_eq!(restored.evicted_blocks(), before.evicted);
            }
            ToStore::Write { chunk, .. } | ToStore::Copy { chunk, .. } => {
                given = chunk.blocks();
                let run = restored.write(chunk).ok().and_then(|written| written.added);
                added = run.and_then(|it| restored.whole(it)).map_or(0, |it| it.blocks.len());
            }
        }
        before.check(&restored, &mut most, given as u64, added as u64);
        if !matches!(request, ToStore::Provisional(_)) {
            without_copies.serve(request.clone());
            assert!(without_copies.catalog.blocks() <= CAPACITY);
        }
        fresh.serve(request);
        assert!(fresh.catalog.blocks() <= CAPACITY + CAPACITY / 10);
    }
    fresh.catalog.keep_excess();
    for catalog in [&mut restored, &mut fresh.catalog] {
        while catalog.adopt() {}
        while catalog.shrink() {}
        assert!(catalog.blocks() <= CAPACITY);
        catalog.evict(u64::MAX);
        assert_eq!((catalog.blocks(), catalog.runs()), (0, 0));
    }
});
