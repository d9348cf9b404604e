//! SGLang counts the prompt with which it warms itself up, which is nobody's.

use std::time::Duration;

use hyper::Method;
use quillpath_core::ledger::Reading;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::trial::new_salt;
use crate::engine::{Engine, Listing};

/// Each rank of a model of text gets a sentence of at most so many tokens.
const SENTENCE: u64 = 8;
/// No picture of a warm-up takes more.
const MOST_TOKENS: u64 = 8192;
/// Black squares in PNG, by their sides.
const SQUARE_32: &str = "iVBORw0KGgoAAAANSUhEUgAAACAAAAAgAQAAAABbAUdZAAAADElEQVR42mNgGNwAAACgAAGO\
    +7G0AAAAAElFTkSuQmCC";
const SQUARE_448: &str = "iVBORw0KGgoAAAANSUhEUgAAAcAAAAHAAQAAAAAdXoXeAAAAL0lEQVR42u3BAQEAAACCIP+v\
    bkhAAQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAwK8BY8AAAXRJYQwAAAAASUVORK5CYII=";
const SQUARE_512: &str = "iVBORw0KGgoAAAANSUhEUgAAAgAAAAIAAQAAAADcA+lXAAAANklEQVR42u3BAQEAAACCIP+v\
    bkhAAQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAB8G4IAAAFjdVCkAAAAAElFTkSu\
    QmCC";

impl Engine {
    /// The same reading, with a count of zero if the engine's warm-up explains it all.
    pub async fn without_warm_up(
        &self,
        listing: &Listing,
        reading: Reading,
        patience: Duration,
    ) -> Reading {
        let may_be =
            |it: &u64| listing.kind.is_sglang() && !reading.is_unused() && *it <= MOST_TOKENS;
        let Some(used) = reading.used.filter(may_be) else { return reading };
        let leaves_nothing = |used| Reading { used, ..reading }.is_unused();
        let is_all = async {
            let other_ranks = self.ranks(listing.kind).await?.len() as u64 - 1;
            anyhow::Ok(
                leaves_nothing(Some(used.saturating_sub(other_ranks * SENTENCE)))
                    || leaves_nothing(
                        self.picture_tokens(listing).await?.and_then(|it| used.checked_sub(it)),
                    ),
            )
        };
        match timeout(patience, is_all).await {
            Ok(Ok(true)) => Reading { used: Some(0), ..reading },
            _ => reading,
        }
    }

    /// A model that takes pictures gets one chat instead. This sends another of the same size.
    async fn picture_tokens(&self, listing: &Listing) -> anyhow::Result<Option<u64>> {
        let info = self.optional_json("/model_info").await?;
        let square = match info["architectures"][0].as_str() {
            _ if info["has_image_understanding"] != true => return Ok(None),
            Some("KimiK3ForConditionalGeneration") => SQUARE_448,
            Some("KimiK25ForConditionalGeneration") => SQUARE_512,
            _ => SQUARE_32,
        };
        let content = json!([
            {"type": "image_url", "image_url": {"url": format!("data:image/png;base64,{square}")}},
            {"type": "text", "text": "Describe the image."},
        ]);
        let chat = json!({"model": listing.name, "max_tokens": 1, "cache_salt": new_salt(),
            "messages": [{"role": "user", "content": content}]});
        let reply = self.ask(Method::POST, "/v1/chat/completions", chat.to_string().into()).await?;
        Ok(serde_json::from_slice::<Value>(&reply)?["usage"]["prompt_tokens"].as_u64())
    }
}
