//! Fuzzes the decoder of every message that crosses a link.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use proptest::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Index;
use crate::stream::{Intake, Publisher};
use quillpath_core::wire::Slot;
use quillpath_core::wire::frame::{Error, MAX_FRAME_BYTES, decode, encode};
use quillpath_core::wire::*;
use quillpath_core::{ShortHash, Time};

fn framed(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

fn encoded(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(message, &mut bytes).unwrap();
    bytes
}

/// Decodes `noise` as a `T`. If it starts with one, that must survive a round trip, be awaited
/// while its frame is incomplete, and be refused when its frame is cut short or padded.
fn check<T: Serialize + DeserializeOwned + Debug>(noise: &[u8]) -> Option<T> {
    let _ = decode::<T>(noise);
    let _ = decode::<T>(&framed(noise));
    let bytes = encoded(&codec::take::<T>(noise).ok()?.0);
    let (message, length) = decode::<T>(&bytes).unwrap().unwrap();
    assert_eq!((length, &encoded(&message)), (bytes.len(), &bytes));
    for cut in 0..bytes.len() {
        assert!(matches!(decode::<T>(&bytes[..cut]), Ok(None)));
        assert!(cut < 4 || decode::<T>(&framed(&bytes[4..cut])).is_err());
    }
    assert!(decode::<T>(&framed(&[&bytes[4..], &[0]].concat())).is_err());
    Some(message)
}

/// Mostly small bytes, which are valid tags and lengths, so that decoding gets deep.
fn noise() -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![8 => Just(0), 4 => Just(1), 4 => 2..10u8, 1 => Just(16), 1 => Just(255), 1 => any::<u8>()];
    prop::collection::vec(byte, 0..200)
}

fn wild_event() -> impl Strategy<Value = Event> {
    let number = || prop_oneof![8 => 0..4u32, 1 => any::<u32>(), 1 => Just(u32::MAX)];
    let extent = move || number().prop_map(ExtentId);
    let short_hashes = || prop::collection::vec((0..4u64).prop_map(ShortHash), 0..4);
    prop_oneof![
        4 => (extent(), prop::option::of(extent()), number(), short_hashes())
            .prop_map(|(extent, parent, start, short_hashes)| Event::Stored { extent, parent, start, short_hashes }),
        2 => (extent(), number()).prop_map(|(extent, from)| Event::Evicted { extent, from }),
        1 => short_hashes().prop_map(Event::ChunksStored),
        1 => short_hashes().prop_map(Event::ChunksEvicted),
        1 => Just(Event::Cleared),
    ]
}

fn wild_report() -> impl Strategy<Value = Report> {
    let events = || prop::collection::vec(wild_event(), 0..3);
    let body =
        prop_oneof![
            events().prop_map(ReportBody::Batch),
            (0..2u32, any::<bool>(), events())
                .prop_map(|(part, last, events)| ReportBody::Snapshot { part, last, events }),
            any::<u64>().prop_map(|sent| ReportBody::Echo(Time::from_nanos(sent))),
        ];
    (prop_oneof![9 => 0..3u64, 1 => Just(u64::MAX)], body).prop_map(|(sequence, body)| Report {
        incarnation: Incarnation(0),
        sequence,
        body,
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn any_bytes_decode_to_an_error_or_to_a_message_that_round_trips(noise in noise()) {
        check::<ToRouter>(&noise);
        check::<FromRouter>(&noise);
        check::<ToPeer>(&noise);
        check::<FromPeer>(&noise);
        check::<ToStore>(&noise);
        check::<FromStore>(&noise);
        // Messages that lie several tags deep in those.
        check::<Order>(&noise);
        check::<Update>(&noise);
        check::<Job>(&noise);
        check::<Event>(&noise);
        if let Some(Repair::Replay(from)) = check(&noise) {
            let _ = Publisher::new(Incarnation(0)).replay(from).map(Iterator::count);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn nonsense_reports_leave_nothing_behind(reports in prop::collection::vec(wild_report(), 0..12)) {
        let index = Arc::new(Index::new(64 << 20));
        let mut intake = Intake::new(index.clone(), Arc::default());
        intake.join(Slot(0), Incarnation(0));
        let mut now = Time::ZERO;
        for report in reports {
            now += Duration::from_secs(20);
            intake.repairs(Duration::ZERO, now);
            intake.receive(Slot(0), &report, Duration::ZERO, now);
            prop_assert!(index.memory_bytes() < 128 << 20);
        }
        intake.leave(Slot(0));
        prop_assert_eq!((index.worker_blocks(), index.store_blocks()), (0, 0));
    }
}

#[test]
fn an_oversized_frame_is_refused_from_its_header_alone() {
    let header = (MAX_FRAME_BYTES as u32 + 1).to_le_bytes();
    assert!(matches!(decode::<ToRouter>(&header), Err(Error::TooLong(_))));
}

#[test]
fn a_huge_count_in_a_short_frame_allocates_nothing() {
    let tokens = encoded(&Order::Tokens(Vec::new()));
    let body = [&tokens[4..5], &[0xff; 8], &[0x7f]].concat();
    assert!(matches!(decode::<Order>(&framed(&body)), Err(Error::Malformed(_))));
}
