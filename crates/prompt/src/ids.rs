//! A prompt's list of token ids, left as JSON: reading numbers costs 20 times more than hashing
//! their text.

use std::ops::Range;

use bytes::Bytes;
use memchr::{memchr, memmem, memrchr};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::BadRequest;
use crate::body::fault_in_ids;

#[derive(Clone)]
pub(crate) struct UnreadIds {
    body: Bytes,
    /// What lies between the brackets.
    items: Range<usize>,
}

impl UnreadIds {
    /// Finds a `prompt` that is a list beginning with a digit. Also returns the body with that
    /// list emptied, if that is at most `limit` bytes.
    ///
    /// Such a list is valid only if it holds nothing but numbers, so it ends at the first `]`.
    pub fn cut_from(body: &Bytes, limit: usize) -> Option<(Self, Vec<u8>)> {
        #[derive(Deserialize)]
        struct Located<'a> {
            #[serde(borrow)]
            prompt: &'a RawValue,
        }

        const KEY: &[u8] = br#""prompt""#;
        let value = body[memmem::find(body, KEY)? + KEY.len()..].trim_ascii_start();
        let list = value.strip_prefix(b":")?.trim_ascii_start().strip_prefix(b"[")?;
        list.trim_ascii_start().first().filter(|byte| byte.is_ascii_digit())?;
        let start = body.len() - list.len();
        let end = start + memchr(b']', list).filter(|length| body.len() - length <= limit)?;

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

    /// Reads from the start or a cut, to a cut or the end.
    pub fn read(&self, range: Range<usize>) -> Result<Vec<u32>, BadRequest> {
        // A piece that begins with a comma needs a number before it.
        let (opening, skipped) = if range.start == 0 { (&b"["[..], 0) } else { (&b"[0"[..], 1) };
        let json = [opening, &self.bytes()[range], b"]"].concat();
        let mut ids: Vec<u32> =
            serde_json::from_slice(&json).map_err(|_| fault_in_ids(&self.body))?;
        ids.drain(..skipped);
        Ok(ids)
    }
}
