//! Any bytes on a link are an error, a wait for more, or a message that survives a round trip.
#![no_main]

use quillpath_core::wire::frame::{decode, encode};
use quillpath_core::wire::{FromPeer, FromRouter, FromStore, ToPeer, ToRouter, ToStore};
use serde::Serialize;
use serde::de::DeserializeOwned;

fn check<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    let _ = decode::<T>(bytes);
    let framed = [&(bytes.len() as u32).to_le_bytes(), bytes].concat();
    let Ok(decoded) = decode::<T>(&framed) else { return };
    let (message, length) = decoded.expect("the frame is whole");
    assert_eq!(length, framed.len());
    // Varints have several spellings, so it is the second encoding that must equal the first.
    let (mut once, mut twice) = (Vec::new(), Vec::new());
    encode(&message, &mut once).unwrap();
    encode(&decode::<T>(&once).unwrap().unwrap().0, &mut twice).unwrap();
    assert_eq!(once, twice);
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check::<ToRouter>(bytes);
    check::<FromRouter>(bytes);
    check::<ToPeer>(bytes);
    check::<FromPeer>(bytes);
    check::<ToStore>(bytes);
    check::<FromStore>(bytes);
});
