//! Sets a chat's messages and tools aside while its few other fields are rewritten.
//!
//! They are nearly all of its bytes. A router has checked that they are JSON, so they are only skipped
//! and copied, once each.

use std::ops::Range;

use bytes::Bytes;
use quillpath_prompt::members;

use super::scrub::may_have_media_ids;

/// Skipping and copying more than this would hold up the bridge's one thread.
const MAX_BYTES: usize = 2 << 20;
const MAX_FIELDS: usize = 64;
const NAMES: [&[u8]; 2] = [br#""messages""#, br#""tools""#];
/// A list that is not empty.
const STAND_IN: &[u8] = b"[0]";

/// The values of the [`NAMES`] that have been set aside.
#[derive(Clone, Default)]
pub struct Bulk([Option<Bytes>; 2]);

/// The values of those names, in their order, unless one could be hidden by a repeat or an escape.
fn places(body: &[u8]) -> Option<Vec<(usize, Range<usize>)>> {
    let mut places = Vec::new();
    for [name, value] in members(body, MAX_FIELDS)? {
        let name = body[name].trim_ascii();
        let which = NAMES.iter().position(|&it| it == name);
        if name.contains(&b'\\') || places.iter().any(|&(it, _)| Some(it) == which) {
            return None;
        }
        places.extend(which.map(|it| (it, value)));
    }
    Some(places)
}

fn replaced<'a>(body: &'a [u8], changes: impl Iterator<Item = (Range<usize>, &'a [u8])>) -> Bytes {
    let (mut pieces, mut copied) = (Vec::new(), 0);
    for (place, value) in changes {
        pieces.extend([&body[copied..place.start], value]);
        copied = place.end;
    }
    pieces.push(&body[copied..]);
    pieces.concat().into()
}

impl Bulk {
    /// Also gives what is left of the body.
    pub fn take(body: &Bytes) -> (Self, Bytes) {
        let mut bulk = Self::default();
        let places = (body.len() <= MAX_BYTES).then(|| places(body));
        let mut places = places.flatten().unwrap_or_default();
        places.retain(|(which, place)| {
            let value = body[place.clone()].trim_ascii();
            let has_objects =
                value.strip_prefix(b"[").is_some_and(|it| it.trim_ascii_start().starts_with(b"{"));
            let is_bulk = has_objects && (*which == 1 || !may_have_media_ids(value));
            bulk.0[*which] = is_bulk.then(|| body.slice_ref(value));
            is_bulk
        });
        match places.is_empty() {
            true => (bulk, body.clone()),
            false => (bulk, replaced(body, places.into_iter().map(|it| (it.1, STAND_IN)))),
        }
    }

    pub fn put_back(self, rest: Bytes) -> Bytes {
        if self.0 == [None, None] {
            return rest;
        }
        let all = members(&rest, usize::MAX).into_iter().flatten();
        let changes = all.filter_map(|[name, value]| {
            let which = NAMES.iter().position(|&it| it == &rest[name.clone()])?;
            Some((value, self.0[which].as_deref()?))
        });
        replaced(&rest, changes)
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use serde_json::Value;

    use super::*;
    use crate::relay::body::{Changes, Outgoing};

    fn object(random: &mut Rng, depth: u8) -> String {
        let names: &[&str] = match depth {
            0 => &["messages", "messages", "tools", "tools", "a", "b", "rid", r"m\u0065ssages"],
            _ if random.u8(..12) == 0 => {
                &["uuid", r"u\u0075id", r"content\u005Fhash", "content_hash"]
            }
            _ => &["content", "content", "image_url", "messages", "tools"],
        };
        let fields = (0..random.usize(..4)).map(|_| {
            let pieces =
                [r"\\", r#"\""#, "{", "}", "[", "]", ",", ":", "é", r"\n", "some longer words"];
            let value = match random.u8(..6) + depth {
                ..5 => format!(
                    "[ {}]",
                    Vec::from_iter((0..random.u8(..3)).map(|_| object(random, depth + 1)))
                        .join(",")
                ),
                5 => object(random, depth + 1),
                _ => format!(
                    r#""{}""#,
                    String::from_iter((0..random.u8(..60)).flat_map(|_| random.choice(pieces)))
                ),
            };
            format!("\n\"{}\" : {value} ", names[random.usize(..names.len())])
        });
        format!("{{{}}}", Vec::from_iter(fields).join(","))
    }

    #[test]
    fn the_engine_gets_what_it_would_if_nothing_were_set_aside() {
        let sent = |body: &[u8]| {
            Outgoing::new(body, Changes { is_vllm: true, ..Changes::default() }).unwrap().body
        };
        let mut shortened = 0;
        for seed in 0..5000 {
            let body = Bytes::from(object(&mut Rng::with_seed(seed), 0));
            let (bulk, rest) = Bulk::take(&body);
            shortened += usize::from(rest != body);
            let [quick, plain] = [bulk.put_back(sent(&rest)), sent(&body)]
                .map(|it| serde_json::from_slice::<Value>(&it).unwrap());
            assert_eq!(quick, plain, "seed {seed}");
        }
        assert!(shortened > 500, "{shortened}");
    }
}
