//! Event ids, which let a client resume a broken stream at any router.

use std::sync::Arc;

use hex::FromHex;
use quillpath_core::model::ModelSpec;
use quillpath_core::{BLOCK_TOKENS, BlockKey, Namespace};
use quillpath_prompt::{Day, Prompt};

use crate::admission::offload::{Patience, Turns, WorkLine};
use crate::error::ApiError;
use crate::format::Shape;

/// Names a request by all that decides its answer, and by nothing else.
///
/// Tokens stand in for the body, so the spelling of the JSON does not matter. No secret goes in,
/// since an id grants nothing: whoever resumes must send the request, and the key, again.
///
/// If the prompt holds the date, four more digits give the day, so that a resumed stream keeps it.
pub struct Digest(String);

const HASH_DIGITS: usize = 32;

/// The day on which the stream of an event began, if its prompt holds the date.
pub fn day_of(event_id: &[u8]) -> Option<Day> {
    let (digest, _) = str::from_utf8(event_id).ok()?.split_once(':')?;
    u16::from_str_radix(digest.get(HASH_DIGITS..)?, 16).ok().map(Day)
}

/// The last id in some events of a stand-in's stream.
pub fn last_id(events: &[u8]) -> Option<&[u8]> {
    let id = events.rsplit(|&it| it == b'\n').find_map(|line| line.strip_prefix(b"id: "))?;
    id.get(HASH_DIGITS..)?.contains(&b':').then_some(id)
}

impl Digest {
    /// The prompt's last key covers the model, the tenant and the salt. It also covers the tenant's
    /// seed, which a purge changes and no answer depends on. So the hash's second half gives way to
    /// that seed, and a stream that is resumed keeps the one that it began with.
    pub async fn new(
        shape: Shape,
        (namespace, model): (&Namespace, &ModelSpec),
        prompt: &Arc<Prompt>,
        max_tokens: u32,
        stops: &[String],
        last_event_id: Option<&[u8]>,
        turns: &Turns,
    ) -> Result<Self, ApiError> {
        let (_, tail) = prompt.tail();
        let unkeyed = &tail[tail.len() - prompt.token_count() % BLOCK_TOKENS..];
        let mut stops: Vec<_> = stops.iter().collect();
        stops.sort_unstable();
        stops.dedup();
        let earlier = last_event_id.and_then(|id| id.get(HASH_DIGITS / 2..HASH_DIGITS));
        let earlier = earlier.and_then(|digits| FromHex::from_hex(digits).ok());
        let seed = earlier.map_or(namespace.tenant.seed(), u64::from_be_bytes);
        let BlockKey(last_key) = match prompt.keys().last() {
            Some(&key) if seed == namespace.tenant.seed() => key,
            last => {
                let tenant = namespace.tenant.clone().seeded(seed);
                let root = Namespace { tenant, salt: namespace.salt.clone() }.root(model);
                // Any client can name another seed, and the whole prompt is then tokenised again.
                let prompt = prompt.clone();
                let chain = move || Ok(root.chain(&prompt.all_tokens()).last().unwrap_or(root));
                let mut patience = Patience::usual();
                patience.ask.is_turn = true;
                match last {
                    Some(_) => {
                        Box::pin(turns.on_thread(WorkLine::Tokenise, patience, chain)).await?
                    }
                    None => root,
                }
            }
        };
        let fields = ("quillpath-request-1", shape as u8, last_key, unkeyed, max_tokens, stops);
        let encoded = postcard::to_stdvec(&fields).expect("plain data can be encoded");
        let hash = <sha2::Sha256 as sha2::Digest>::digest(encoded);
        let mut digits = hex::encode([&hash[..HASH_DIGITS / 4], &seed.to_be_bytes()].concat());
        digits.extend(prompt.day().map(|Day(day)| format!("{day:04x}")));
        Ok(Self(digits))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// How many tokens the client already has, according to its `Last-Event-ID`.
    pub fn position(&self, last_event_id: &[u8], max_tokens: u32) -> Result<u32, ApiError> {
        let parts = str::from_utf8(last_event_id).ok().and_then(|id| id.split_once(':'));
        let Some((digest, Ok(sent))) = parts.map(|(digest, sent)| (digest, sent.parse())) else {
            return Err(ApiError::bad_request(
                "Last-Event-ID must be <request digest>:<tokens sent>",
            ));
        };
        if digest != self.as_str() {
            return Err(ApiError::bad_request(
                "Last-Event-ID holds the digest of another request; resend the same one",
            ));
        }
        if sent > max_tokens {
            let message =
                format!("Last-Event-ID counts {sent} tokens, but max_tokens is {max_tokens}");
            return Err(ApiError::bad_request(message));
        }
        Ok(sent)
    }
}
