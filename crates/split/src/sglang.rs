//! SGLang's `--disaggregation-mode`. Both engines get the request with the number of a *room* at the
//! prefiller, where each waits for the other.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use serde_json::json;

use super::{Fields, sealed};

/// Each waits for 300 s.
pub const TICKET_LIFE: Duration = Duration::from_secs(150);
/// The engine's own health checks name this host, for which it moves nothing and dials nobody.
const NO_PARTNER: &[u8] = br#"{"bootstrap_host":"2.2.2.2","bootstrap_room":0}"#;

/// Why a split SGLang cannot answer a request.
pub fn objection(body: &[u8]) -> Option<&'static str> {
    let body = Fields::read(body).ok()?;
    if body.has_several_answers() {
        Some("this model's engines split prefill from decoding, so `n` must be 1")
    } else if body.is_set("echo", "false") && body.is_set("logprobs", "false") {
        Some("this model's engines split prefill from decoding, so `echo` cannot have `logprobs`")
    } else {
        None
    }
}

/// A bridge's own request, which one engine answers alone. It caches nothing of that.
pub fn alone(body: &[u8]) -> Result<Bytes> {
    Fields::read(body)?.write(&[], Fields::read(NO_PARTNER)?)
}

pub struct Room {
    pub host: String,
    pub port: u16,
    /// The prefiller's data-parallel rank, if it has several.
    pub rank: Option<u16>,
    /// Drawn at random.
    pub lot: u64,
}

impl Room {
    /// The prefiller's request, and the ticket.
    pub fn open(&self, body: &[u8]) -> Result<(Bytes, Bytes)> {
        // Rooms are signed, 0 is none, and a batch takes the ones that follow.
        let fields = json!({"bootstrap_host": self.host, "bootstrap_port": self.port,
            "bootstrap_room": 1 + (self.lot >> 2), "disagg_prefill_dp_rank": self.rank});
        let (body, added) = (Fields::read(body)?, fields.to_string());
        let ticket = sealed(fields, body.seal());
        Ok((body.write(&["stream", "stream_options"], Fields::read(added.as_bytes())?)?, ticket))
    }
}
