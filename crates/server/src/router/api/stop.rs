//! Cuts an answer at its first stop string, without ever sending text that the cut would remove.

use memchr::memmem;
use quillpath_core::model::OutputToken;

/// The length of every stand-in token's text.
const TOKEN_BYTES: usize = 9;

/// Holds tokens back while a stop string might begin in them.
///
/// The answer ends with the first token that completes a stop string, and its text ends where the
/// earliest of the completed strings begins. Tokens are released whole, so the count of those sent
/// says exactly what text a client has. Tokens past the cut are released with no text.
pub struct StopScanner {
    stops: Vec<String>,
    held: Vec<u8>,
    /// Once a stop string is found, how many of the held bytes come before it.
    cut: Option<usize>,
}

impl StopScanner {
    /// None of `stops` is empty.
    pub fn new(stops: Vec<String>) -> Self {
        Self { stops, held: Vec::new(), cut: None }
    }

    /// The most tokens that one stop string can touch. A resumed answer scans that many again,
    /// since its client may have some of the tokens past the cut.
    pub fn reach(&self) -> u32 {
        let longest = self.stops.iter().map(String::len).max();
        longest.map_or(0, |bytes| 1 + (bytes - 1).div_ceil(TOKEN_BYTES) as u32)
    }

    pub fn has_stopped(&self) -> bool {
        self.cut.is_some()
    }

    /// Takes the next token, and releases the text of each token that is now settled. If this
    /// token ends the answer, by `is_last` or by a stop string, all are released.
    pub fn push(&mut self, token: OutputToken, is_last: bool, mut release: impl FnMut(&[u8])) {
        if self.stops.is_empty() {
            return release(&token.text());
        }
        self.held.extend(token.text());
        let held = &self.held[..];
        let short_enough = self.stops.iter().filter(|stop| stop.len() <= held.len());
        self.cut = short_enough.filter_map(|stop| memmem::find(held, stop.as_bytes())).min();
        let may_begin_at =
            |&at: &usize| self.stops.iter().any(|stop| stop.as_bytes().starts_with(&held[at..]));
        let settled = match is_last || self.cut.is_some() {
            true => held.len(),
            false => (0..held.len()).find(may_begin_at).unwrap_or(held.len()),
        };
        let settled = settled - settled % TOKEN_BYTES;
        let text_end = self.cut.unwrap_or(held.len());
        for start in (0..settled).step_by(TOKEN_BYTES) {
            release(&held[start.min(text_end)..(start + TOKEN_BYTES).min(text_end)]);
        }
        self.held.drain(..settled);
    }
}
