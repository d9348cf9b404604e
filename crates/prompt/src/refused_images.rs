//! Lets a thread of Codex's go on after an engine has refused an image.
//!
//! Codex shows the refusal, but keeps the image in its history. That history also shows the refusal,
//! since the user has spoken again with no answer between.

use bytes::Bytes;
use minijinja::Value;

use crate::cost::Effort;
use crate::json::{self, Parser, Record, list, read, typed};

const NOTE: &str =
    "[An image was here. It was refused, so you cannot see it. Say so if it matters.]";

/// A Responses request with a note in place of each image whose turn failed, if it has any.
pub fn without_refused_images(body: &[u8]) -> Option<Bytes> {
    let body = Parser::new(Effort::Full).parse(body).ok()?;
    let body = Record::of(&body)?;
    let mut items = read::items(body.get("input")?).ok()?.to_vec();
    let (mut has_failed, mut is_changed) = (false, false);
    for item in items.iter_mut().rev() {
        let mut fields = Record::of(item)?.clone();
        let role = fields.get("role").and_then(Value::as_str).map(str::to_owned);
        let place = match role.as_deref() {
            Some("user" | "system" | "developer") => "content",
            None if fields.get("output").is_some() => "output",
            _ => {
                has_failed = false;
                continue;
            }
        };
        if let Some(parts) = fields.get(place).filter(|_| has_failed).and_then(with_notes) {
            fields.set(place.into(), parts);
            (*item, is_changed) = (fields.into(), true);
        }
        has_failed |= role.as_deref() == Some("user");
    }
    is_changed.then(|| json::compact(&body.clone().with("input", list(items)).into()).into())
}

fn with_notes(parts: &Value) -> Option<Value> {
    let is_image = |part: &Value| part.get_attr("type").is_ok_and(|it| it == "input_image".into());
    let parts = read::items(parts).ok().filter(|all| all.iter().any(is_image))?;
    let note = Value::from(typed("input_text").with("text", NOTE));
    Some(list(parts.iter().map(|it| if is_image(it) { &note } else { it }).cloned()))
}
