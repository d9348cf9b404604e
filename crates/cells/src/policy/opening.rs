//! Hashes of how a request begins, found without parsing or tokenising it.
//!
//! Any bytes give some result. A wrong one costs only a cold cache, and the home checks the body.

use memchr::memchr_iter;
use quillpath_core::wire::{Conversation, HomeKey};
use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

/// The first key covers at most so much: about 16,000 tokens, which is past most system prompts.
const TEXT_BYTES: usize = 64 << 10;
const ID_BYTES: usize = 80 << 10;
/// A plain prompt that is shorter than that may be growing, so its first key covers only this.
const STUB_BYTES: usize = 256;
/// Each deeper key covers this much more, or the rest of a message.
const STEP_BYTES: usize = 2 << 10;
const MOST_KEYS: usize = 256;
const MOST_BYTES: usize = 1 << 20;
/// Claude Code begins its system prompt with this line, which differs in each request.
const BILLING_LINE: &[u8] = b"x-anthropic-billing-header";

#[derive(Default)]
pub struct Opening<'a> {
    pub model: Option<String>,
    /// Of the tenant and the salt.
    seed: u64,
    session: Option<&'a [u8]>,
    /// The rest are JSON. A request has `messages` or a plain `prompt`.
    system: &'a [u8],
    messages: &'a [u8],
    prompt: &'a [u8],
}

impl<'a> Opening<'a> {
    pub fn of(tenant: &str, session: Option<&'a str>, body: &'a [u8]) -> Self {
        let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
        let (mut opening, mut salt) = (Self::default(), None);
        let whole = quillpath_prompt::visit_members(body, |[name, value]| {
            let [name, value] = [name, value].map(|it| body.get(it).unwrap_or(&[]).trim_ascii());
            let respelt = name.contains(&b'\\').then(|| serde_json::from_slice::<String>(name));
            let respelt = respelt.and_then(Result::ok);
            match respelt.as_ref().map(String::as_bytes).or(unquoted(name)).unwrap_or_default() {
                b"model" => opening.model = serde_json::from_slice(value).ok(),
                b"cache_salt" => salt = unquoted(value),
                b"prompt_cache_key" => opening.session = unquoted(value),
                b"system" | b"instructions" => opening.system = value,
                b"messages" | b"input" => opening.messages = value,
                b"input_extra" => opening.prompt = value,
                b"prompt" if opening.prompt.is_empty() => opening.prompt = value,
                _ => {}
            }
            Some(())
        });
        if whole.is_none() {
            (opening, salt) = Default::default();
        }
        opening.seed = hash(salt.unwrap_or_default(), hash(tenant.as_bytes(), 0));
        let mut sessions = session.map(str::as_bytes).into_iter().chain(opening.session);
        opening.session = sessions.find(|it| !it.is_empty());
        opening
    }

    pub fn session(&self) -> Option<HomeKey> {
        self.session.map(|name| HomeKey(hash(name, !self.seed)))
    }

    /// Its key covers a chat up to the end of the user's first message.
    pub fn first(&self) -> Conversation {
        let (keys, is_first_turn) = self.cut(1);
        Conversation { key: keys[0], is_first_turn }
    }

    /// The first key, and then ones that cover ever more.
    pub fn keys(&self) -> Vec<HomeKey> {
        self.cut(MOST_KEYS).0
    }

    /// The prompt's length, and a hash of its end.
    pub fn extent(&self) -> (u32, u32) {
        let json = if self.messages.is_empty() { self.prompt } else { self.messages };
        (json.len() as u32, hash(&json[json.len().saturating_sub(STUB_BYTES)..], 0) as u32)
    }

    fn cut(&self, most: usize) -> (Vec<HomeKey>, bool) {
        let mut chain = Chain { hash: self.seed, room: TEXT_BYTES, keys: Vec::new(), most };
        let mut is_first_turn = false;
        if self.messages.is_empty() {
            let depth = if self.prompt.starts_with(b"[") { ID_BYTES } else { TEXT_BYTES };
            chain.room = if self.prompt.len() > depth { depth } else { STUB_BYTES };
            chain.add(self.prompt);
        }
        let mut system = Items::of(self.system);
        while system.read(&mut chain).is_some() {}
        let mut messages = Items::of(self.messages);
        while let Some(role) = messages.read(&mut chain) {
            if role == b"user" || !chain.keys.is_empty() {
                is_first_turn = chain.keys.is_empty() && !messages.has_more();
                chain.cut();
            }
        }
        chain.cut();
        (chain.keys, is_first_turn)
    }
}

fn unquoted(json: &[u8]) -> Option<&[u8]> {
    json.strip_prefix(b"\"")?.strip_suffix(b"\"")
}

struct Chain {
    hash: u64,
    /// The bytes until the next key.
    room: usize,
    keys: Vec<HomeKey>,
    most: usize,
}

impl Chain {
    fn is_full(&self) -> bool {
        self.keys.len() == self.most
    }

    fn add(&mut self, mut text: &[u8]) {
        while !text.is_empty() && !self.is_full() {
            let piece;
            (piece, text) = text.split_at(self.room.min(text.len()));
            self.hash = hash(piece, self.hash);
            self.room -= piece.len();
            if self.room == 0 {
                self.cut();
            }
        }
    }

    fn cut(&mut self) {
        if !self.is_full() && self.keys.last() != Some(&HomeKey(self.hash)) {
            self.keys.push(HomeKey(self.hash));
        }
        self.room = STEP_BYTES;
    }
}

/// The rest of a list of messages or blocks. Only their text counts, since clients move cache
/// markers, and respell a message as blocks, from one turn to the next.
struct Items<'a>(&'a [u8]);

impl<'a> Items<'a> {
    fn of(json: &'a [u8]) -> Self {
        Self(&json[..json.len().min(MOST_BYTES)])
    }

    fn has_more(&self) -> bool {
        self.0.trim_ascii_start().starts_with(b",")
    }

    /// Adds the next item's text to `chain`, and gives its role. A bare string is the user's.
    fn read(&mut self, chain: &mut Chain) -> Option<&'a [u8]> {
        let (mut depth, mut name, mut role) = (0, &[][..], &[][..]);
        while !chain.is_full() {
            match self.0.split_off_first()? {
                b'{' => depth += 1,
                b'}' if depth <= 1 => return Some(role),
                b'}' => depth -= 1,
                b'"' => match (self.string(), name) {
                    (text, _) if depth == 0 => {
                        chain.add(without_billing_line(text));
                        return Some(b"user");
                    }
                    (text, _) if self.0.trim_ascii_start().starts_with(b":") => name = text,
                    (text, b"role") if depth == 1 => role = text,
                    (text, b"content" | b"text" | b"output" | b"arguments") => {
                        chain.add(without_billing_line(text))
                    }
                    _ => {}
                },
                _ => {}
            }
        }
        None
    }

    /// Takes the rest of a string, as it is spelt.
    fn string(&mut self) -> &'a [u8] {
        let json = self.0;
        let slashes = |at: usize| json[..at].iter().rev().take_while(|&&it| it == b'\\').count();
        let end = memchr_iter(b'"', json).find(|&at| slashes(at) % 2 == 0).unwrap_or(json.len());
        self.0 = json.get(end + 1..).unwrap_or_default();
        &json[..end]
    }
}

fn without_billing_line(text: &[u8]) -> &[u8] {
    match text.starts_with(BILLING_LINE) {
        true => memchr::memmem::find(text, br"\n").map_or(&[], |end| &text[end..]),
        false => text,
    }
}
