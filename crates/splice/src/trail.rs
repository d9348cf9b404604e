//! What a bridge notes of a stream, so that another can go on with it.
//!
//! Its bytes are a [`TrailHead`], four for each of the answer's tokens, a [`Note`], and two for that note's
//! length. Only the new tokens and the note are sent again. Both structures follow the rules for
//! [messages](quillpath_core::wire), since the next bridge may be of another release.

use anyhow::{Context, ensure};
use quillpath_core::weights::{Print, Weights};
use quillpath_core::wire::{codec, in_proportion};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::chunk::{Chunk, Part};
use crate::{Bond, Tracing};

/// So much of the latest text is kept, to find the place in the tokens' text where the client is.
pub(crate) const TAIL_BYTES: usize = 32;

/// Tells one list of a prompt's ids from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prompt {
    pub(crate) tokens: u32,
    pub hash: u64,
}

impl Prompt {
    pub fn of_json(list: &[u8]) -> Self {
        let hash = match memchr::memchr(b' ', list) {
            Some(_) => xxh3_64(&Vec::from_iter(list.iter().copied().filter(|&it| it != b' '))),
            None => xxh3_64(list),
        };
        // Sums that fit a byte are made many at once.
        let commas = |part: &[u8]| part.iter().map(|&it| u8::from(it == b',')).sum::<u8>();
        Self { tokens: list.chunks(192).map(commas).map(u32::from).sum::<u32>() + 1, hash }
    }

    pub fn of(ids: &[u32]) -> Self {
        Self::of_json(&serde_json::to_vec(ids).expect("numbers can be written"))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TrailHead {
    pub prompt: Option<Prompt>,
    /// The JSON of the first event's `id` and `created`, once there is one.
    pub names: Option<[Option<String>; 2]>,
    /// The prompt's tokens that hit at the first engine.
    pub cached: u32,
    /// A hash of the version of the weights that wrote it, or else of their path.
    pub weights: u64,
    pub shown: Weights,
}

/// A digest of an answer so far, which does not depend on how it was cut into events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Said {
    pub calls: u32,
    pub bytes: u64,
    /// Those of them that are text after a call. An event does not show whether its text or its
    /// arguments were written first, so such text has the second hash to itself.
    pub late_bytes: u64,
    hashes: [u64; 2],
}

impl Said {
    /// What counts of a piece. Each engine makes up its own ids.
    pub fn counted(part: Part, text: &str) -> &str {
        if matches!(part, Part::CallId(_)) { "#" } else { text }
    }

    fn is_late(&self, part: Part) -> bool {
        part == Part::Text && self.calls > 0
    }

    /// The most bytes of such a piece that the `goal` already has.
    pub fn short_of(&self, goal: &Self, part: Part) -> usize {
        let is_late = self.is_late(part);
        let count = |it: &Self| if is_late { it.late_bytes } else { it.bytes - it.late_bytes };
        count(goal).saturating_sub(count(self)) as usize
    }

    pub fn add(&mut self, part: Part, text: &str) {
        let (text, is_late) = (Self::counted(part, text), self.is_late(part));
        let place = match part {
            Part::Text => 0,
            Part::Reasoning => 1,
            Part::CallId(index) | Part::Name(index) => 2 + 2 * u64::from(index),
            Part::Arguments(index) => 3 + 2 * u64::from(index),
        };
        // A library's hasher has too much state to send with every batch of events.
        let hash = &mut self.hashes[usize::from(is_late)];
        *hash = text.bytes().fold(*hash, |hash, byte| {
            let mixed = hash.rotate_left(23) ^ (place << 8 | u64::from(byte));
            mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15)
        });
        self.bytes += text.len() as u64;
        self.late_bytes += if is_late { text.len() as u64 } else { 0 };
        self.calls = self.calls.max(part.call().map_or(0, |it| it.saturating_add(1)));
    }
}

/// Where a call began.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Opening {
    /// The tokens before the last event that gave something else, and before the call's first event.
    pub earliest: u32,
    pub latest: u32,
    pub said: Said,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Note {
    pub said: Said,
    /// The part that was last added to, and its end unless it is a call's.
    pub part: Part,
    pub tail: String,
    /// The tokens before the last event that gave anything, and before the last with reasoning.
    pub before_last: u32,
    pub before_last_thought: Option<u32>,
    /// Of the first call and the latest.
    pub openings: Option<[Opening; 2]>,
    /// The text has more than white space.
    pub has_words: bool,
    /// Some event has not named its tokens.
    pub lacks_ids: bool,
}

#[derive(Clone, Default)]
pub struct Trail {
    pub(crate) head: TrailHead,
    pub(crate) note: Note,
    pub(crate) tokens: Vec<u32>,
    /// So many of those had come when the client was last given something.
    pub(crate) told: usize,
    pub(crate) tracing: Tracing,
    /// The length of the head and the number of tokens that the router has.
    pub(crate) sent: Option<(usize, usize)>,
}

impl Trail {
    pub fn new(tracing: Tracing, version_or_path: &str, shown: Weights) -> Self {
        let weights = xxh3_64(version_or_path.as_bytes());
        let head = TrailHead { weights, shown, ..TrailHead::default() };
        Self { head, tracing, ..Self::default() }
    }

    pub fn read(bytes: &[u8], tracing: Tracing) -> anyhow::Result<Self> {
        let (head, rest) = codec::take(bytes)?;
        let (rest, length) = rest.split_last_chunk().context("the trail is cut")?;
        let end = rest.len().checked_sub(u16::from_le_bytes(*length).into());
        let (tokens, note) = rest.split_at(end.context("the trail is cut")?);
        let tokens = Vec::from_iter(tokens.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it)));
        let (mut note, told): (Note, _) = (codec::take(note)?.0, tokens.len());
        note.keep_within(told.try_into()?)?;
        Ok(Self { head, note, tokens, told, tracing, sent: None })
    }

    pub fn is_of(&self, version_or_path: &str) -> bool {
        self.head.weights == xxh3_64(version_or_path.as_bytes())
    }

    /// Notes the weights that are to go on. Returns whether they are shown to have written it so far.
    pub fn pass_to(&mut self, weights: &Weights) -> bool {
        weights.are_same_as(&std::mem::replace(&mut self.head.shown, weights.clone()))
    }

    /// Notes the print of its weights, if it has lacked that so far.
    pub fn add_print(&mut self, find: impl FnOnce() -> Option<Print>) {
        if let Weights { label: Some(_), print: own @ None } = &mut self.head.shown
            && self.head.prompt.is_some()
            && let Some(print) = find()
        {
            (*own, self.sent) = (Some(print), None);
        }
    }

    /// Ends the claim to a version, if the print of its weights is no longer the `latest`.
    pub fn drop_old_print(&mut self, latest: Option<&Print>) {
        if self.head.shown.print.as_ref().is_some_and(|it| Some(it) != latest) {
            (self.head.shown, self.sent) = (Weights::default(), None);
        }
    }

    pub fn bond(&self) -> Bond {
        self.tracing.bond
    }

    /// Whether the client has had any event.
    pub fn has_begun(&self) -> bool {
        self.head.names.is_some()
    }

    /// The prompt that its tokens follow, if the engine has named all of both.
    pub fn prompt(&self) -> Option<Prompt> {
        self.head.prompt.filter(|_| !self.note.lacks_ids)
    }

    pub fn tokens(&self) -> &[u32] {
        &self.tokens
    }

    /// Without ids, another engine would have to write the same answer again by itself.
    pub fn is_movable(&self) -> bool {
        let Tracing { is_repeatable, shows_tokens, bond, .. } = self.tracing;
        let may_repeat = is_repeatable || self.note.said.bytes == 0;
        match self.prompt() {
            Some(_) => may_repeat || bond < Bond::Unforced,
            None => may_repeat && !shows_tokens,
        }
    }

    /// About how many tokens another engine would have to write again, if it `takes_ids`.
    pub fn tokens_to_repeat(&self, takes_ids: bool) -> usize {
        match self.note.openings {
            _ if self.prompt().is_none() => self.note.said.bytes as usize / 4,
            _ if !takes_ids || self.tracing.bond > Bond::Free => self.told,
            Some([_, last]) => self.told.saturating_sub(last.earliest as usize),
            None => 0,
        }
    }

    /// Notes the stream's first event, before it is [added](Self::add). So many tokens were `cached`
    /// of those that the router has `guessed` the prompt to have.
    pub fn begin(&mut self, chunk: &Chunk, prompt: Option<Prompt>, (cached, guessed): (u32, u32)) {
        let cached = in_proportion(cached, guessed, prompt.map_or(guessed, |it| it.tokens));
        let names = [chunk.id, chunk.created].map(|it| it.map(|it| it.get().to_owned()));
        self.head =
            TrailHead { prompt, names: Some(names), cached, ..std::mem::take(&mut self.head) };
        self.sent = None;
    }

    /// Notes an event, as the client is to get it but for its ids.
    pub fn add(&mut self, chunk: &Chunk) {
        let Some(choice) = chunk.choices.first() else { return };
        let tokens = choice.token_ids.map(|_| choice.tokens());
        self.add_with(tokens, |add| choice.each_piece(|part, text| add(part, &text)));
    }

    /// The same, given any ids that the event names, and its `pieces`.
    pub(crate) fn add_with(
        &mut self,
        tokens: Option<impl Iterator<Item = u32>>,
        pieces: impl FnOnce(&mut dyn FnMut(Part, &str)),
    ) {
        let (note, before) = (&mut self.note, self.tokens.len() as u32);
        let (bytes, lacks_ids) = (note.said.bytes, tokens.is_none());
        self.tokens.extend(tokens.into_iter().flatten());
        pieces(&mut |part, text| note.add(part, text, before));
        note.lacks_ids |= note.said.bytes > bytes && lacks_ids;
        if note.said.bytes > bytes || self.tracing.shows_tokens {
            self.told = self.tokens.len();
        }
    }

    /// How many bytes the router is to keep, and what it is to add.
    pub fn take_news(&mut self) -> (u32, Vec<u8>) {
        let mut bytes = Vec::with_capacity(128);
        let kept = self.sent.map_or(0, |(head, tokens)| head + 4 * tokens);
        let (head, from) = self.sent.unwrap_or_else(|| {
            codec::append(&self.head, &mut bytes).expect("a head can be written");
            (bytes.len(), 0)
        });
        bytes.extend(self.tokens[from..self.told].iter().flat_map(|it| it.to_le_bytes()));
        let start = bytes.len();
        codec::append(&self.note, &mut bytes).expect("a note can be written");
        bytes.extend(((bytes.len() - start) as u16).to_le_bytes());
        self.sent = Some((head, self.told));
        (kept as u32, bytes)
    }
}

impl Note {
    /// Some parsers drop white space around calls until they have seen words. A new one must then
    /// be shown none.
    pub fn may_drop_spaces(&self) -> bool {
        !self.has_words && self.said.late_bytes == 0
    }

    /// It comes from another process, and release 0.3.0 may have counted in tokens that are gone.
    fn keep_within(&mut self, tokens: u32) -> anyhow::Result<()> {
        let openings = self.openings.iter_mut().flatten();
        let places = openings.flat_map(|it| [&mut it.earliest, &mut it.latest]);
        for place in places.chain(&mut self.before_last_thought).chain([&mut self.before_last]) {
            *place = tokens.min(*place);
        }
        let digests = self.openings.iter().flatten().map(|it| &it.said).chain([&self.said]);
        for it in digests {
            ensure!(
                it.late_bytes <= it.bytes && it.bytes <= u32::MAX.into(),
                "the trail is damaged"
            );
        }
        Ok(())
    }

    /// The answer was written again `from` a token on, perhaps in other tokens. Each of its `pieces`
    /// comes with the tokens before its event.
    pub fn renew_places(&mut self, from: u32, pieces: &[(Part, u32)]) {
        for opening in self.openings.iter_mut().flatten() {
            let call = Some(opening.said.calls);
            let Some(at) = pieces.iter().position(|it| it.0.call() == call) else { continue };
            opening.earliest = pieces[..at].last().map_or(opening.earliest.min(from), |it| it.1);
            opening.latest = pieces[at].1;
        }
        self.before_last = pieces.last().map_or(from, |it| it.1);
    }

    /// Takes a piece of the event that follows so many tokens.
    fn add(&mut self, part: Part, text: &str, before: u32) {
        if std::mem::replace(&mut self.part, part) != part {
            self.tail.clear();
        }
        match part.call() {
            Some(index) if index >= self.said.calls => {
                let new = Opening { earliest: self.before_last, latest: before, said: self.said };
                self.openings.get_or_insert([new; 2])[1] = new;
            }
            Some(_) => {}
            None => {
                self.tail += text;
                let excess = self.tail.len().saturating_sub(TAIL_BYTES);
                self.tail.drain(..self.tail.floor_char_boundary(excess));
            }
        }
        self.has_words = self.has_words || part == Part::Text && !text.trim().is_empty();
        if part == Part::Reasoning {
            self.before_last_thought = Some(before);
        }
        self.said.add(part, text);
        self.before_last = before;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Text, and then two calls, with ten tokens to each piece.
    fn trail() -> Trail {
        let mut trail = Trail::default();
        for part in [Part::Text, Part::Name(0), Part::Arguments(0), Part::Name(1)] {
            trail.add_with(Some(0..10), |add| add(part, "a"));
        }
        trail
    }

    fn places(note: &Note) -> ([[u32; 2]; 2], u32) {
        (note.openings.unwrap().map(|it| [it.earliest, it.latest]), note.before_last)
    }

    #[test]
    fn places_follow_an_answer_into_other_tokens() {
        let mut note = trail().note;
        assert_eq!(places(&note), ([[0, 10], [20, 30]], 30));
        note.renew_places(5, &[(Part::Name(0), 7), (Part::Arguments(0), 9), (Part::Name(1), 12)]);
        assert_eq!(places(&note), ([[0, 7], [9, 12]], 12));
    }

    #[test]
    fn no_place_in_anothers_trail_is_beyond_its_tokens() {
        let mut trail = trail();
        trail.told = 15;
        let read = Trail::read(&trail.take_news().1, Tracing::default()).unwrap();
        assert_eq!(places(&read.note), ([[0, 10], [15, 15]], 15));
    }
}
