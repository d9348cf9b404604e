//! Noticing that an engine has answered only the start of a prompt, as SGLang does with
//! `--allow-auto-truncate`. It does not say so, but the prompt that it counts then fills its limit.

use bytes::Bytes;

use super::replies::error_body;
use super::running::without_counts;
use crate::engine::Usage;

/// Watches the counts of one request.
#[derive(Clone, Copy)]
pub struct Truncation {
    /// A prompt that is counted as so many tokens or more may have been cut.
    cut_at: u32,
    is_batch: bool,
    /// Only the bridge has asked for counts in each event.
    hides_counts: bool,
    has_counts: bool,
}

impl Truncation {
    pub fn new(cut_at: u32, is_batch: bool, hides_counts: bool) -> Self {
        Self { cut_at, is_batch, hides_counts, has_counts: false }
    }

    /// Fails with the client's error if a whole response counts so many tokens in its prompts.
    pub fn check_total(&self, tokens: u32) -> Result<(), Bytes> {
        let advice = if self.is_batch { ", or send each of the batch by itself" } else { "" };
        self.check(tokens, advice)
    }

    /// Gives an event's data as the client is to get it, or else the client's error.
    pub fn check_event(&mut self, data: Bytes) -> Result<Bytes, Bytes> {
        let Some(usage) = Usage::find(&data) else { return Ok(data) };
        if usage.stands_alone() {
            if !self.has_counts {
                self.check_total(usage.counts.prompt)?;
            }
            return Ok(data);
        }
        self.has_counts = true;
        self.check(usage.counts.prompt, "")?;
        Ok(if self.hides_counts { without_counts(data) } else { data })
    }

    /// Coding agents shorten their history when they see the words "context length".
    fn check(&self, tokens: u32, advice: &str) -> Result<(), Bytes> {
        let Some(most) = self.cut_at.checked_sub(1).filter(|&most| tokens > most) else {
            return Ok(());
        };
        let message = format!(
            "this engine's maximum context length allows a prompt of {most} tokens. \
             Use a shorter one{advice}"
        );
        Err(error_body(&message, "invalid_request_error"))
    }
}
