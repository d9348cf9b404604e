//! Answers that cost a worker almost nothing, yet show whether it was told the right prompt.

use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Bytes;
use memchr::memmem;
use parking_lot::Mutex;
use quillpath_core::model::{ModelSpec, OutputToken, Seed};
use quillpath_core::{BLOCK_TOKENS, BlockKey, Namespace};
use quillpath_prompt::{Body, Kind, Tokenizer};

use crate::MODEL;

/// Checking an answer costs more than the router spent on it, so a run checks only this many.
const SAMPLE: usize = 200;

pub fn root(namespace: &Namespace) -> BlockKey {
    namespace.root(&ModelSpec::light(MODEL))
}

/// Every token of the answer to a prompt that has `tokens` after the block `parent`.
pub fn token(parent: BlockKey, tokens: &[u32]) -> OutputToken {
    let (mut padded, spare) = ([u32::MAX; BLOCK_TOKENS], tokens.as_chunks::<BLOCK_TOKENS>().1);
    padded[..spare.len()].copy_from_slice(spare);
    let key = parent.chain(tokens).last().unwrap_or(parent).child(&padded);
    Seed(std::array::from_fn(|at| key.0[at % key.0.len()])).token(0)
}

/// An even sample of a run's requests and their responses.
#[derive(Default)]
pub struct Sample(Mutex<(usize, Vec<Exchange>)>);

pub struct Exchange {
    pub body: Vec<Bytes>,
    pub response: Vec<u8>,
}

impl Sample {
    pub fn offer(&self, exchange: Exchange) {
        let (offered, kept) = &mut *self.0.lock();
        *offered += 1;
        if kept.len() < SAMPLE {
            kept.push(exchange);
        } else if let Some(place) = kept.get_mut(fastrand::usize(..*offered)) {
            *place = exchange;
        }
    }

    pub fn take(&self) -> Vec<Exchange> {
        std::mem::take(&mut *self.0.lock()).1
    }

    /// Tokenises each prompt whole, with no memo and no shortcut. Returns how many were checked.
    pub fn check(&self, tokenizer: &Path, kind: Kind) -> anyhow::Result<usize> {
        let (tokenizer, exchanges) = (Tokenizer::load(Some(tokenizer))?, self.take());
        for Exchange { body, response } in &exchanges {
            let body = Body::parse(kind, body.concat().into())?;
            let tokens = tokenizer.encode(&body)?;
            let is_right = match serde_json::from_slice::<serde_json::Value>(response) {
                Ok(json) if json["tokens"].is_array() => {
                    json["tokens"] == serde_json::json!(tokens)
                }
                _ => {
                    let text = token(root(&Namespace::new("default", "")), &tokens).text();
                    let wanted = body.max_tokens.context("a request has `max_tokens`")?;
                    memmem::find_iter(response, &text).count() == wanted as usize
                }
            };
            ensure!(is_right, "a wrong answer: {:.300}", String::from_utf8_lossy(response));
        }
        Ok(exchanges.len())
    }
}
