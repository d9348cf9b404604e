//! A prompt's list of token ids, left as JSON: reading numbers costs several times more than hashing
//! their text.

use std::fmt::Display;
use std::ops::Range;

use bytes::Bytes;
use memchr::{memchr, memmem, memrchr};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::BadRequest;
use crate::digits::read_plain_ids;
use crate::error::Fault;

#[derive(Clone)]
pub(crate) struct UnreadIds {
    body: Bytes,
    /// What lies between the brackets.
    items: Range<usize>,
}

impl UnreadIds {
    /// Finds a `prompt` that is a list beginning with a digit. Also returns the body with that
    /// list emptied, if little else is in it.
    ///
    /// Such a list is valid only if it holds nothing but numbers, so it ends at the first `]`.
    pub fn cut_from(body: &Bytes) -> Option<(Self, Vec<u8>)> {
        #[derive(Deserialize)]
        struct Located<'a> {
            #[serde(borrow)]
            prompt: &'a RawValue,
        }

        const MAX_REST_BYTES: usize = 128 * 1024;
        const KEY: &[u8] = br#""prompt""#;
        let value = body[memmem::find(body, KEY)? + KEY.len()..].trim_ascii_start();
        let list = value.strip_prefix(b":")?.trim_ascii_start().strip_prefix(b"[")?;
        list.trim_ascii_start().first().filter(|byte| byte.is_ascii_digit())?;
        let start = body.len() - list.len();
        let end =
            start + memchr(b']', list).filter(|length| body.len() - length <= MAX_REST_BYTES)?;

        let rest = [&body[..start], &body[end..]].concat();
        // The key that was found could belong to a nested object.
        let located: Located = serde_json::from_slice(&rest).ok()?;
        let is_the_prompt = std::ptr::eq(located.prompt.get().as_ptr(), &rest[start - 1]);
        is_the_prompt.then(|| (Self { body: body.clone(), items: start..end }, rest))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.body[self.items.clone()]
    }

    /// The last place in `range` where the list can be cut, which is before a comma.
    pub fn last_cut(&self, range: Range<usize>) -> Option<usize> {
        Some(range.start + memrchr(b',', &self.bytes()[range])?)
    }

    /// Appends the ids from the start or a cut, to a cut or the end.
    pub fn read(&self, range: Range<usize>, ids: &mut Vec<u32>) -> Result<(), BadRequest> {
        // A piece after the first opens with the comma that it was cut at.
        let Some(items) = self.bytes()[range.clone()].get(usize::from(range.start > 0)..) else {
            return Ok(());
        };
        for item in read_plain_ids(items, ids).split(|&byte| byte == b',') {
            match serde_json::from_slice(item) {
                Ok(id) => ids.push(id),
                Err(_) if range.is_empty() => {}
                Err(_) => {
                    let item = String::from_utf8_lossy(&item[..item.len().min(64)]);
                    return Err(bad_id(item.trim()).at("prompt").into());
                }
            }
        }
        Ok(())
    }
}

pub(crate) fn bad_id(id: impl Display) -> Fault {
    Fault::new(format_args!("token id {id} is not a whole number from 0 to {}", u32::MAX))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn a_list_cut_anywhere_is_read_and_refused_as_serde_json_does(
            valid in r"( ?(0|[1-9][0-9]{0,4}|[1-9][0-9]{0,7}),){0,60}7",
            flaw in r"(|||0|,| |-|\.5|e1|/|:|é|\n|\x00|99999)",
            flaw_at: prop::sample::Index,
            cut_before: prop::sample::Index,
        ) {
            let mut list = valid;
            list.insert_str(flaw_at.index(list.len() + 1), &flaw);
            let body = Bytes::from(format!(r#"{{"prompt":[1,{list}]}}"#));
            let (unread, _) = UnreadIds::cut_from(&body).unwrap();
            let end = unread.bytes().len();
            let cut = unread.last_cut(0..cut_before.index(end + 1)).unwrap_or(0);
            let mut ids = Vec::new();
            let read = [0..cut, cut..cut, cut..end].map(|piece| unread.read(piece, &mut ids).is_ok());
            let expected = serde_json::from_str::<Vec<u32>>(&format!("[1,{list}]")).ok();
            prop_assert_eq!((read == [true; 3]).then_some(ids), expected);
        }
    }
}
