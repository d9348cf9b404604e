//! Whether an engine's whole responses have more than its streams, whatever a request asks for.

use serde_json::Value;

use super::Engine;

/// The fields that streams have too, or that only the bridge's own request has asked for.
const OF_RESPONSES: &str = "id object created model choices usage system_fingerprint service_tier \
    timings sglext kv_transfer_params";
const OF_CHOICES: &str =
    "index text logprobs finish_reason stop_reason matched_stop token_ids prompt_token_ids";

impl Engine {
    /// Whether its streams may have all that its whole responses do.
    pub fn may_fold(&self) -> bool {
        !self.habits.lock().streams_lack_fields
    }

    pub fn stop_folding(&self) {
        self.habits.lock().streams_lack_fields = true;
    }

    /// Takes the response to a completion of the bridge's own. Each run gives one before it serves.
    pub(super) fn note_whole(&self, response: &[u8]) {
        if self.may_fold()
            && let Ok(response) = serde_json::from_slice::<Value>(response)
            && let Some(field) = other_field(&response, OF_RESPONSES)
                .or_else(|| other_field(&response["choices"][0], OF_CHOICES))
        {
            tracing::info!(
                field,
                "streams may lack a field, so whole responses are the engine's own"
            );
            self.stop_folding();
        }
    }
}

/// One that is not null, and none of those `known`.
fn other_field<'a>(object: &'a Value, known: &str) -> Option<&'a str> {
    let mut names = object.as_object()?.iter().filter(|it| !it.1.is_null()).map(|it| &**it.0);
    names.find(|name| !known.split_whitespace().any(|it| it == *name))
}
