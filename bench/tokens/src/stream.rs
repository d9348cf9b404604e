//! Checks an answer as it streams, and times its tokens.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use memchr::memmem::Finder;
use quillpath_core::model::{OutputToken, Seed};
use serde_json::{Value, json};

use crate::GAP;
use crate::chats::{self, Format};

static TOKENS: LazyLock<[OutputToken; 4096]> =
    LazyLock::new(|| std::array::from_fn(|at| Seed([0; 32]).token(at as u32)));
/// What comes before a token, in each [`Format`].
static MARKS: LazyLock<[Finder; 3]> = LazyLock::new(|| {
    [r#""content":""#, r#""text_delta","text":""#, r#""delta":""#].map(Finder::new)
});

/// An answer's later tokens follow from its first, so one that is lost, repeated or another's shows.
pub struct Sequence(usize);

impl Sequence {
    pub fn after(first: &[u8; 9]) -> Self {
        Self(first.iter().fold(0, |sum, &byte| 31 * sum + usize::from(byte)))
    }
}

impl Iterator for Sequence {
    type Item = OutputToken;

    fn next(&mut self) -> Option<OutputToken> {
        self.0 += 1;
        Some(TOKENS[self.0 % TOKENS.len()])
    }
}

/// Counts by tenths of a millisecond.
#[derive(Default)]
struct Times(Vec<u32>);

impl Times {
    fn add(&mut self, at: usize, count: u32) {
        self.0.resize(self.0.len().max(at + 1), 0);
        self.0[at] += count;
    }

    fn note(&mut self, time: Duration) {
        self.add(time.as_micros() as usize / 100, 1);
    }

    fn p50_and_p99_ms(&self) -> [f64; 2] {
        let total: u64 = self.0.iter().copied().map(u64::from).sum();
        [50, 99].map(|percent| {
            let mut sum = 0;
            let at = self.0.iter().position(|&count| {
                sum += u64::from(count);
                100 * sum >= percent * total
            });
            at.unwrap_or(0) as f64 / 10.0
        })
    }
}

#[derive(Default)]
pub struct Seen {
    tokens: u64,
    endings: BTreeMap<&'static str, u64>,
    first: Times,
    ages: Times,
}

impl Seen {
    pub fn add(mut self, other: Self) -> Self {
        self.tokens += other.tokens;
        other.endings.into_iter().for_each(|(it, n)| *self.endings.entry(it).or_default() += n);
        for (sum, times) in [(&mut self.first, other.first), (&mut self.ages, other.ages)] {
            times.0.into_iter().enumerate().for_each(|(at, count)| sum.add(at, count));
        }
        self
    }

    pub fn report(&self) -> Value {
        let (first_ms, age_ms) = (self.first.p50_and_p99_ms(), self.ages.p50_and_p99_ms());
        json!({"tokens": self.tokens, "endings": self.endings, "first_ms": first_ms, "age_ms": age_ms})
    }
}

pub struct Stream {
    pub format: Format,
    pub is_accepted: bool,
    /// When the request was to be sent, and then when its next token is made.
    due: Instant,
    expected: Option<Sequence>,
    lacking: i64,
    /// The beginning of a line.
    unread: Vec<u8>,
    is_checked: bool,
    is_wrong: bool,
    is_done: bool,
}

impl Stream {
    pub fn new(due: Instant, chats: &chats::Args, is_checked: bool) -> Self {
        let (is_accepted, expected, unread, is_wrong, is_done) = Default::default();
        Self {
            is_accepted,
            due,
            expected,
            format: chats.format,
            lacking: chats.tokens.into(),
            unread,
            is_checked,
            is_wrong,
            is_done,
        }
    }

    pub fn take(&mut self, mut data: &[u8], now: Instant, seen: &mut Seen) {
        while let Some(end) = memchr::memchr(b'\n', data) {
            match std::mem::take(&mut self.unread) {
                begun if begun.is_empty() => self.take_line(&data[..end], now, seen),
                begun => self.take_line(&[&begun, &data[..end]].concat(), now, seen),
            }
            data = &data[end + 1..];
        }
        self.unread.extend_from_slice(data);
    }

    fn take_line(&mut self, line: &[u8], now: Instant, seen: &mut Seen) {
        let Some(data) = line.strip_prefix(b"data: ") else { return };
        self.is_done = data.starts_with(self.format.ending().as_bytes());
        let mark = &MARKS[self.format as usize];
        let text = mark.find(data).map(|at| &data[at + mark.needle().len()..]);
        let Some(token) = text.and_then(<[u8]>::first_chunk) else { return };
        match &mut self.expected {
            Some(expected) => {
                self.is_wrong |=
                    self.is_checked && expected.next().is_none_or(|it| it.text() != *token);
                seen.ages.note(now - self.due);
            }
            None => {
                seen.first.note(now - self.due);
                (self.expected, self.due) = (Some(Sequence::after(token)), now);
            }
        }
        (self.due, self.lacking) = (self.due + GAP, self.lacking - 1);
        seen.tokens += 1;
    }

    pub fn end(self, seen: &mut Seen) {
        let ending = match self {
            Self { is_accepted: false, .. } => "refused",
            Self { is_wrong: false, is_done: true, lacking: 0, .. } => "answered",
            Self { is_wrong: false, is_done: false, .. } => "broken",
            _ => "wrong",
        };
        *seen.endings.entry(ending).or_default() += 1;
    }
}
