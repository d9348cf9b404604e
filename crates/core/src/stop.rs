//! Cuts an answer at its first stop string, without ever sending text that the cut would remove.

use std::ops::Range;

use crate::model::OutputToken;

/// The length of every stand-in token's text.
pub const TOKEN_BYTES: usize = 9;

/// Holds tokens back while a stop string might begin in them.
///
/// The answer ends with the first token that completes a stop string, and its text ends where the
/// earliest of the completed strings begins. Tokens are released whole, so the count of those sent
/// says exactly what text a client has. Tokens past the cut are released with no text.
///
/// Each byte is looked at once. A library's automaton would take milliseconds and megabytes to
/// build for the longest lists, and would not say how much text is still in doubt.
pub struct StopScanner {
    /// Sorted, so that those with a common opening are neighbours.
    stops: Vec<String>,
    /// A bit for each byte that some stop string begins with.
    first_bytes: [u64; 4],
    held: Vec<u8>,
    /// Oldest first.
    partial: Vec<Partial>,
    /// Once a stop string is found, how many of the held bytes come before it, and which it is.
    cut: Option<(usize, usize)>,
}

/// The last `length` bytes of the text open each of these stop strings, and complete none.
struct Partial {
    length: usize,
    stops: Range<usize>,
}

impl StopScanner {
    /// None of `stops` is empty.
    pub fn new(mut stops: Vec<String>) -> Self {
        stops.sort_unstable();
        let mut first_bytes = [0; 4];
        for byte in stops.iter().map(|stop| usize::from(stop.as_bytes()[0])) {
            first_bytes[byte / 64] |= 1 << (byte % 64);
        }
        Self { stops, first_bytes, held: Vec::new(), partial: Vec::new(), cut: None }
    }

    /// The most tokens that one stop string can touch. A resumed answer scans that many again,
    /// since its client may have some of the tokens past the cut.
    pub fn reach(&self) -> u32 {
        let longest = self.stops.iter().map(String::len).max();
        longest.map_or(0, |bytes| 1 + (bytes - 1).div_ceil(TOKEN_BYTES) as u32)
    }

    pub fn stopped_by(&self) -> Option<&str> {
        self.cut.map(|(_, stop)| &self.stops[stop][..])
    }

    /// Takes the next token, and releases the text of each token that is now settled. If this
    /// token ends the answer, by `is_last` or by a stop string, all are released.
    pub fn push(&mut self, token: OutputToken, is_last: bool, mut release: impl FnMut(&[u8])) {
        if self.stops.is_empty() {
            return release(&token.text());
        }
        token.text().into_iter().for_each(|byte| self.scan(byte));
        let (held, in_doubt) = (&self.held[..], self.in_doubt(is_last));
        let settled = (held.len() - in_doubt) / TOKEN_BYTES * TOKEN_BYTES;
        let text_end = self.cut.map_or(held.len(), |(at, _)| at);
        for start in (0..settled).step_by(TOKEN_BYTES) {
            release(&held[start.min(text_end)..(start + TOKEN_BYTES).min(text_end)]);
        }
        self.held.drain(..settled);
    }

    /// The same for an engine's pieces of text, which need not be released whole. None may follow
    /// the one that completes a stop string.
    pub fn push_text(&mut self, text: &str, is_last: bool) -> String {
        text.bytes().for_each(|byte| self.scan(byte));
        let settled = self.cut.map_or(self.held.len() - self.in_doubt(is_last), |(at, _)| at);
        if is_last {
            self.partial.clear();
        }
        // A stop string begins where a character does.
        String::from_utf8_lossy(self.held.drain(..settled).as_slice()).into_owned()
    }

    /// The last bytes, in which a stop string may yet begin.
    fn in_doubt(&self, is_last: bool) -> usize {
        self.partial.first().filter(|_| !is_last && self.cut.is_none()).map_or(0, |it| it.length)
    }

    fn scan(&mut self, byte: u8) {
        let Self { stops, first_bytes, held, partial, cut } = self;
        held.push(byte);
        if first_bytes[usize::from(byte / 64)] >> (byte % 64) & 1 == 1 {
            partial.push(Partial { length: 0, stops: 0..stops.len() });
        }
        partial.retain_mut(|Partial { length, stops: range }| {
            let next = |stop: &String| stop.as_bytes()[*length];
            let (from, among) = (range.start, &stops[range.clone()]);
            *range = from + among.partition_point(|stop| next(stop) < byte)
                ..from + among.partition_point(|stop| next(stop) <= byte);
            *length += 1;
            let Some(shortest) = stops[range.clone()].first() else { return false };
            if shortest.len() == *length {
                let found = (held.len() - *length, range.start);
                *cut = Some(cut.map_or(found, |earlier| earlier.min(found)));
            }
            shortest.len() > *length
        });
    }
}
