use std::collections::BTreeMap;
use std::fmt::Debug;

use proptest::prelude::*;
use serde::de::DeserializeOwned;

use super::*;

fn encoded(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(value, &mut bytes).unwrap();
    bytes
}

fn read_as<T: DeserializeOwned + Debug>(value: &impl Serialize) -> Result<T, Error> {
    take(&encoded(value)).map(|(value, rest)| {
        assert_eq!(rest, [0; 0], "after {value:?}");
        value
    })
}

mod old {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Part {
        pub id: u32,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub enum Message {
        Bare,
        One(u8),
        Parts { parts: Vec<Part>, after: u8 },
        Batch(#[serde(deserialize_with = "known_items")] Vec<Message>, u8),
        Strict(Vec<Message>),
    }
}

mod new {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Part {
        pub id: u32,
        #[serde(default)]
        pub note: String,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub enum Message {
        Bare {
            #[serde(default)]
            why: Option<u8>,
        },
        One(u8, #[serde(default = "seven")] u8),
        Parts {
            parts: Vec<Part>,
            after: u8,
        },
        Batch(Vec<Message>, u8),
        Strict(Vec<Message>),
        Novel(String),
    }

    fn seven() -> u8 {
        7
    }
}

#[test]
fn an_old_reader_skips_new_fields_at_any_depth() {
    let parts = [3, 300].map(|id| new::Part { id, note: "x".repeat(id as usize) }).into();
    let sent = [
        new::Message::Bare { why: Some(1) },
        new::Message::One(1, 2),
        new::Message::Parts { parts, after: 9 },
    ];
    let parts = [3, 300].map(|id| old::Part { id }).into();
    let read = [old::Message::Bare, old::Message::One(1), old::Message::Parts { parts, after: 9 }];
    assert_eq!(read_as(&sent), Ok(read));
}

#[test]
fn a_new_reader_gives_missing_fields_their_defaults() {
    let parts = vec![old::Part { id: 3 }];
    let sent = [old::Message::Bare, old::Message::One(1), old::Message::Parts { parts, after: 9 }];
    let parts = vec![new::Part { id: 3, note: String::new() }];
    let read = [
        new::Message::Bare { why: None },
        new::Message::One(1, 7),
        new::Message::Parts { parts, after: 9 },
    ];
    assert_eq!(read_as(&sent), Ok(read));
    assert_eq!(take::<new::Part>(&[0]), Err(Error::MissingField));
}

#[test]
fn an_unknown_variant_costs_its_message_unless_a_list_may_lose_it() {
    use new::Message::*;
    let items = || vec![One(1, 0), Novel("a".into()), Strict(vec![Novel("b".into())]), One(2, 0)];
    let kept = old::Message::Batch(vec![old::Message::One(1), old::Message::One(2)], 9);
    assert_eq!(read_as(&Batch(items(), 9)), Ok(kept));
    assert_eq!(read_as::<old::Message>(&Strict(items())), Err(Error::UnknownVariant));
    // A batch whose one item is a `One` without its number.
    assert_eq!(take::<old::Message>(&[3, 4, 1, 1, 0, 9]), Err(Error::EndsEarly));
}

#[test]
fn counts_and_numbers_that_cannot_be_are_refused() {
    assert_eq!(take::<Vec<()>>(&encoded(&u64::MAX)), Err(Error::EndsEarly));
    assert_eq!(take::<u64>(&[0xff; 11]), Err(Error::BadValue));
    assert_eq!(read_as::<u16>(&65_536u32), Err(Error::BadValue));
    assert_eq!(take::<bool>(&[2]), Err(Error::BadValue));
}

#[test]
fn a_field_that_is_left_out_now_and_then_cannot_be_sent() {
    #[derive(Serialize)]
    struct Sparse {
        #[serde(skip_serializing_if = "Option::is_none")]
        field: Option<u8>,
    }
    assert_eq!(append(&Sparse { field: None }, &mut Vec::new()), Err(Error::Unsupported));
}

#[test]
fn records_of_every_size_of_length_arrive_whole() {
    for length in [7, 14, 21].into_iter().flat_map(|bits| (1 << bits) - 8..(1 << bits) + 2) {
        let part = new::Part { id: 1, note: "x".repeat(length) };
        assert!(read_as::<(new::Part, u8)>(&(&part, 9u8)) == Ok((part, 9)), "{length}");
    }
}

type Numbers = ((u8, u16, u32, u64, u128), (i8, i16, i32, i64), bool, char);

proptest! {
    #[test]
    fn plain_values_arrive_whole(numbers: Numbers, map: BTreeMap<String, Option<[u8; 3]>>, float in -1e9..1e9) {
        let value = (numbers, map, float, float as f32);
        prop_assert_eq!(read_as::<(_, _, f64, f32)>(&value), Ok(value));
    }
}
