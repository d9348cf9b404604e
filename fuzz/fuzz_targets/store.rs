//! A store starts from any heads on its disk, takes any requests, and keeps to its capacity.
#![no_main]

use quillpath_core::store::{Catalog, Head, RunId};
use quillpath_core::wire::ToStore;

const CAPACITY: u64 = 100;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok((heads, rest)) = postcard::take_from_bytes::<Vec<&[u8]>>(bytes) else { return };
    let mut catalog = Catalog::new(CAPACITY);
    for (id, bytes) in (0..).zip(heads) {
        let head = Head::decode(bytes);
        assert!(head.iter().all(|head| head.encode() == bytes));
        catalog.restore(RunId(id), head);
    }
    for request in quillpath_fuzz::messages(rest) {
        match request {
            ToStore::Read { parts, .. } => {
                for part in parts {
                    let blocks: usize = catalog.read(&part).iter().map(|e| e.blocks.len()).sum();
                    assert!(blocks <= part.span.keys.len().saturating_sub(part.skip.into()));
                }
            }
            ToStore::Offer { chunks, .. } => {
                for chunk in chunks {
                    assert!(usize::from(catalog.offer(&chunk)) <= chunk.keys.len());
                }
            }
            ToStore::Write(parts) => {
                for (part, records) in parts {
                    let _ = catalog.write(&part, records.len());
                }
            }
        }
        assert!(catalog.blocks() <= CAPACITY);
    }
    catalog.evict(u64::MAX);
    assert_eq!((catalog.blocks(), catalog.runs()), (0, 0));
});
