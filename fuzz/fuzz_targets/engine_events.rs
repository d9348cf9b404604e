//! A bridge reads any bytes as a batch, and credits no more blocks than it can list.
//!
//! Each line is a batch. One that is JSON is sent as the same value in MessagePack, which lets
//! mutations change a batch's shape without breaking its lengths. Its events get a salt that earns
//! credit, unless they have one.
#![no_main]

use quillpath_core::model::ModelSpec;
use quillpath_core::wire::Event;
use quillpath_core::{Namespace, Time};
use quillpath_engine::{Batch, Evidence, Mirror};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut mirror = Mirror::new(ModelSpec::engine("model"), None, Evidence::Events, 1);
    mirror.replayed(mirror.probe(Time::ZERO), &[], true);
    mirror.expire(Time::ZERO, true);
    let (mut sequence, salt) = (0, mirror.salt(&Namespace::new("default", "")));
    for line in bytes.split(|&byte| byte == b'\n') {
        let payload = match serde_json::from_slice::<serde_json::Value>(line) {
            Ok(mut value) => {
                let events = value.get_mut(1).and_then(|it| it.as_array_mut());
                for event in events.into_iter().flatten().filter_map(|it| it.as_object_mut()) {
                    event.entry("cache_salt").or_insert(salt.as_str().into());
                }
                rmp_serde::to_vec(&value).unwrap()
            }
            Err(_) => line.to_vec(),
        };
        sequence += u64::from(mirror.receive(&Batch { sequence, payload: payload.into() }));
    }
    let mut listed = 0;
    for event in mirror.contents() {
        let Event::Stored { short_hashes, .. } = event else { panic!("contents hold {event:?}") };
        assert!(short_hashes.iter().all(|&short_hash| mirror.credits(short_hash)));
        listed += short_hashes.len();
    }
    assert_eq!(listed, mirror.credited_blocks());
});
