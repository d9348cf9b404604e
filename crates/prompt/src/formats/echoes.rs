//! What a router adds to an answer for its client's sake, and takes off again when that comes back.

use std::collections::HashMap;

use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};

use crate::chat::Message;
use crate::text::Text;

const ID_MARK: &str = "_qp";
/// What comes before this mark is the engine's id in Base64.
const PACKED_ID_MARK: &str = "_qb";
/// What comes before this one is the number in Kimi's `functions.NAME:NUMBER`.
const NUMBERED_ID_MARK: &str = "_qf";
/// OpenAI allows no more, so some clients cut an id there.
const LONGEST_ID: usize = 64;
const ID_DIGITS: usize = 12;
/// Nine bytes, whose twelve characters show that a router made what follows.
const REASONING_MARK: &str = "quillpath";

/// An id that no other call of the conversation has. Some engines number a call by how many the
/// history holds, so theirs come round again once a client has shortened that.
///
/// It has only letters, digits, `_` and `-`, since some clients replace any other character.
pub fn unique_call_id(engines: &str, name: &str, random: u64) -> String {
    let ending = format_args!("{:0ID_DIGITS$x}", random >> (64 - 4 * ID_DIGITS));
    let id = match engines.bytes().all(|it| it.is_ascii_alphanumeric() || b"_-".contains(&it)) {
        true => format!("{engines}{ID_MARK}{ending}"),
        false => format!("{}{PACKED_ID_MARK}{ending}", BASE64_URL_SAFE_NO_PAD.encode(engines)),
    };
    let number = engines
        .strip_prefix(&numbered(name, ""))
        .filter(|it| it.bytes().all(|it| it.is_ascii_digit()));
    match number {
        Some(number) if id.len() > LONGEST_ID => format!("{number}{NUMBERED_ID_MARK}{ending}"),
        _ => id,
    }
}

fn numbered(name: &str, number: &str) -> String {
    format!("functions.{name}:{number}")
}

/// What a router's `mark` follows in an id.
fn before<'a>(mark: &str, id: &'a str) -> Option<&'a str> {
    let (start, digits) = id.rsplit_once(mark)?;
    (digits.len() == ID_DIGITS && digits.bytes().all(|it| it.is_ascii_hexdigit())).then_some(start)
}

/// The ids as their engines gave them. Some models know their calls only by ids of their own form.
pub(super) fn restore_call_ids(messages: &mut [Message]) {
    let mut named = HashMap::new();
    for call in messages.iter().flat_map(|it| &it.calls) {
        if let Some(number) = before(NUMBERED_ID_MARK, &call.id) {
            named.insert(String::from(&*call.id), Text::from(numbered(&call.name, number)));
        }
    }
    let unpack = |packed: &str| String::from_utf8(BASE64_URL_SAFE_NO_PAD.decode(packed).ok()?).ok();
    for Message { calls, tool_call_id, .. } in messages {
        for id in calls.iter_mut().map(|it| &mut it.id).chain(tool_call_id) {
            let packed = || before(PACKED_ID_MARK, id).and_then(unpack).map(Text::from);
            let plain = before(ID_MARK, id).map(Text::from);
            if let Some(engines) = plain.or_else(packed).or_else(|| named.get(&**id).cloned()) {
                *id = engines;
            }
        }
    }
}

/// A reasoning item's `encrypted_content`, which is all of it that some clients send back. It hides
/// nothing, as the item has the same text.
pub fn pack_reasoning(text: &str) -> String {
    BASE64_STANDARD.encode([REASONING_MARK, text].concat())
}

/// It is none for a provider's own, which no other model can read.
pub(super) fn unpack_reasoning(packed: &str) -> Option<Text> {
    let packed = packed.strip_prefix(&pack_reasoning(""))?;
    Some(String::from_utf8(BASE64_STANDARD.decode(packed).ok()?).ok()?.into())
}
