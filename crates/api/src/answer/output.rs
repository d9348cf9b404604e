//! Tracks one answer from the tokens that workers send to the tokens that its client gets.

use std::ops::Range;

use quillpath_core::model::OutputToken;

use crate::format::Finish;
use quillpath_core::stop::StopScanner;

pub struct Output {
    scanner: StopScanner,
    /// The tokens that workers have yet to send.
    wanted: Range<u32>,
    /// How many tokens are settled, counted from the start of the whole answer.
    settled: u32,
    /// How many tokens the client had before it resumed.
    resumed_at: u32,
}

impl Output {
    /// `resumed_at` is at most `max_tokens`, which is above zero.
    pub fn new(max_tokens: u32, stops: Vec<String>, resumed_at: u32) -> Self {
        let scanner = StopScanner::new(stops);
        // A client that has every token is still owed the usage, which only a worker can give.
        let first = resumed_at.saturating_sub(scanner.reach()).min(max_tokens - 1);
        Self { scanner, wanted: first..max_tokens, settled: first, resumed_at }
    }

    pub fn wanted(&self) -> Range<u32> {
        self.wanted.clone()
    }

    pub fn has_stops(&self) -> bool {
        self.scanner.reach() > 0
    }

    pub fn resumed_at(&self) -> u32 {
        self.resumed_at
    }

    pub fn settled(&self) -> u32 {
        self.settled
    }

    pub fn finish(&self) -> Option<Finish> {
        match self.scanner.stopped_by() {
            Some(stop) => Some(Finish::Stop(Some(stop.to_owned()))),
            None => self.wanted.is_empty().then_some(Finish::Length),
        }
    }

    /// Takes a worker's next tokens, and calls `send` for each token that is now due to the client,
    /// with the count of tokens up to and including it.
    pub fn push(&mut self, tokens: &[OutputToken], mut send: impl FnMut(u32, &[u8])) {
        for &token in tokens {
            if self.finish().is_some() {
                return;
            }
            self.wanted.start += 1;
            self.scanner.push(token, self.wanted.is_empty(), |text| {
                self.settled += 1;
                if self.settled > self.resumed_at {
                    send(self.settled, text);
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use quillpath_core::model::Seed;

    use super::*;

    /// The events of a response, and the finish reason and token count that end it.
    fn respond(
        seed: Seed,
        max_tokens: u32,
        stops: &[String],
        resumed_at: u32,
    ) -> (Vec<(u32, String)>, Option<Finish>, u32) {
        let mut output = Output::new(max_tokens, stops.to_vec(), resumed_at);
        let tokens: Vec<_> = output.wanted().map(|index| seed.token(index)).collect();
        assert!(!tokens.is_empty());
        let mut events = Vec::new();
        output.push(&tokens, |count, text| {
            events.push((count, String::from_utf8(text.to_vec()).unwrap()));
        });
        (events, output.finish(), output.settled())
    }

    /// Searches the whole text afresh after every token.
    fn oracle(seed: Seed, max_tokens: u32, stops: &[String]) -> (String, Option<Finish>, u32) {
        for count in 1..=max_tokens {
            let text = seed.text(count);
            let found = stops.iter().filter_map(|s| Some((text.find(s)?, s))).min();
            if let Some((cut, stop)) = found {
                return (text[..cut].to_owned(), Some(Finish::Stop(Some(stop.clone()))), count);
            }
        }
        (seed.text(max_tokens), Some(Finish::Length), max_tokens)
    }

    proptest! {
        #[test]
        fn a_stream_resumed_after_any_event_equals_the_unbroken_one(
            seed: [u8; 32],
            max_tokens in 1..12u32,
            pieces in prop::collection::vec((0..100usize, 1..35usize, any::<bool>()), 0..4),
        ) {
            let seed = Seed(seed);
            let text = seed.text(16);
            // Pieces of the answer itself, some spoiled at the end, so that they almost match.
            let stops: Vec<_> = pieces
                .into_iter()
                .map(|(at, len, spoil)| text[at..at + len].to_owned() + if spoil { "x" } else { "" })
                .collect();
            let (events, finish, count) = respond(seed, max_tokens, &stops, 0);
            let sent: String = events.iter().map(|(_, text)| &text[..]).collect();
            prop_assert_eq!((sent, finish.clone(), count), oracle(seed, max_tokens, &stops));
            prop_assert!(events.iter().map(|event| event.0).eq(1..=count));
            for at in 1..=count {
                let rest = events[at as usize..].to_vec();
                prop_assert_eq!(respond(seed, max_tokens, &stops, at), (rest, finish.clone(), count));
            }
        }
    }
}
