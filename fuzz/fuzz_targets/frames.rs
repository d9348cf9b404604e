//! Any bytes on a link are an error, a wait for more, or a message that survives a round trip.
#![no_main]

use quillpath_core::wire::frame::{Item, Reader, decode, encode, encode_piece};
use quillpath_core::wire::{
    FromCell, FromPeer, FromRouter, FromStore, Greeting, ToBulk, ToCell, ToPeer, ToRouter, ToStore,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

fn check<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    read_all::<T>(bytes);
    let framed = [&(bytes.len() as u32).to_le_bytes(), bytes].concat();
    let Ok(decoded) = decode::<T>(&framed) else { return };
    let (message, length) = decoded.expect("the frame is whole");
    assert_eq!(length, framed.len());
    // Varints have several spellings, so it is the second encoding that must equal the first.
    let (mut once, mut twice) = (Vec::new(), Vec::new());
    encode(&message, &mut once).unwrap();
    encode(&decode::<T>(&once).unwrap().unwrap().0, &mut twice).unwrap();
    assert_eq!(once, twice);
    assert_eq!(through_pieces::<T>(&once, bytes.len() % 7 + 1), once);
}

/// Sends `frame` in pieces of `size`, after a part of it that is withdrawn, and encodes what arrives.
fn through_pieces<T: Serialize + DeserializeOwned>(frame: &[u8], size: usize) -> Vec<u8> {
    let (mut sent, mut arrived) = (Vec::new(), Vec::new());
    let pieces = [&frame[..frame.len() / 2], &[]].into_iter().chain(frame.chunks(size));
    pieces.for_each(|piece| encode_piece(piece, &mut sent));
    read_all::<T>(&sent).iter().for_each(|message| encode(message, &mut arrived).unwrap());
    arrived
}

fn read_all<T: DeserializeOwned>(mut bytes: &[u8]) -> Vec<T> {
    let (mut reader, mut messages) = (Reader::default(), Vec::new());
    while let Ok(Some((item, length))) = reader.read(bytes) {
        if let Item::Message(message) = item {
            messages.push(message);
        }
        bytes = &bytes[length..];
    }
    messages
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check::<ToRouter>(bytes);
    check::<FromRouter>(bytes);
    check::<ToPeer>(bytes);
    check::<FromPeer>(bytes);
    check::<ToStore>(bytes);
    check::<FromStore>(bytes);
    check::<ToBulk>(bytes);
    check::<ToCell>(bytes);
    check::<FromCell>(bytes);
    check::<Greeting>(bytes);
});
