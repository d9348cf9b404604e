//! Which keys a tenants file still has when it is not valid.
//!
//! Such a file grants nothing, but it revokes. Each line is read by itself, so that a stray quote
//! or bracket cannot take every later tenant's keys with it.

use std::borrow::Cow;
use std::collections::HashSet;

use quillpath_core::KeyHash;
use toml_parser::lexer::TokenKind;
use toml_parser::{ParseError, Source};

use super::file::{Listing, hash};

/// People comment a key out with these too, which is why the file is not valid.
const OTHER_COMMENTS: [&str; 3] = ["//", "/*", ";"];

/// The keys of `listing` that are missing from `bytes`, are only in a comment, or have been moved to
/// another tenant or out of `keys`.
pub fn revoked(listing: &Listing, bytes: &[u8]) -> HashSet<KeyHash> {
    // Keys are ASCII, so this finds them in UTF-16 too.
    let ascii = Vec::from_iter(bytes.iter().copied().filter(|&byte| byte != 0));
    let text = String::from_utf8_lossy(&ascii);
    let mut reader = Reader {
        listing,
        revoked: listing.keys.keys().copied().collect(),
        entry: Entry::default(),
        is_under_own_heading: false,
    };
    let text = text.trim_start_matches(['\u{feff}', char::REPLACEMENT_CHARACTER]);
    text.split(['\n', '\r']).for_each(|line| reader.read(line));
    reader.begin(None);
    reader.revoked
}

struct Reader<'a> {
    listing: &'a Listing,
    revoked: HashSet<KeyHash>,
    entry: Entry,
    is_under_own_heading: bool,
}

#[derive(Default)]
struct Entry {
    /// `None` if its heading makes no sense.
    name: Option<String>,
    has_keys: bool,
    is_in_keys: bool,
    /// The keys under other settings. They count if `keys` is missing, and so may be misspelt.
    elsewhere: Vec<KeyHash>,
    named_key: Option<NamedKey>,
}

/// An open table in the list of keys. Its `key` is to it as `keys` is to an entry.
#[derive(Default)]
struct NamedKey {
    has_key: bool,
    is_in_unknown_field: bool,
    elsewhere: Vec<KeyHash>,
}

impl Reader<'_> {
    fn read(&mut self, line: &str) {
        let Line { tokens, garbled } = Line::of(line);
        let first = tokens.iter().find_map(Token::word);
        let is_heading = !tokens.contains(&Token::Mark(TokenKind::Equals))
            && (first == Some("tenants")
                || tokens.first() == Some(&Token::Mark(TokenKind::LeftSquareBracket)));
        if is_heading {
            let mut words = tokens.iter().filter_map(Token::word);
            let (is_sound, name) = (words.next() == Some("tenants"), words.next());
            self.begin(name.filter(|_| is_sound));
            self.is_under_own_heading = name.is_some();
            if is_sound {
                return;
            }
        }
        let mut path = Vec::new();
        for (at, token) in tokens.iter().enumerate() {
            if let Token::Mark(mark) = token {
                self.pass(*mark);
            }
            let Some(word) = token.word() else { continue };
            match tokens.get(at + 1) {
                Some(Token::Mark(TokenKind::Dot)) => path.push(word),
                Some(Token::Mark(TokenKind::Equals)) => {
                    path.push(word);
                    let brace = Token::Mark(TokenKind::LeftCurlyBracket);
                    self.assign(&std::mem::take(&mut path), tokens.get(at + 2) == Some(&brace));
                }
                _ => {
                    path.clear();
                    let naming = [Token::Word("name".into()), Token::Mark(TokenKind::Equals)];
                    if !tokens[..at].ends_with(&naming) {
                        self.see(word);
                    }
                }
            }
        }
        let is_between_keys = |it: char| !it.is_ascii_graphic() || "\"'[]{},".contains(it);
        garbled.split(is_between_keys).filter(|it| !it.is_empty()).for_each(|it| self.see(it));
        if !garbled.is_empty() {
            self.end_named_key();
        }
    }

    fn pass(&mut self, mark: TokenKind) {
        use TokenKind::{LeftCurlyBracket, RightCurlyBracket, RightSquareBracket};
        if matches!(mark, LeftCurlyBracket | RightCurlyBracket | RightSquareBracket) {
            self.end_named_key();
        }
        if mark == LeftCurlyBracket && self.entry.is_in_keys {
            self.entry.named_key = Some(NamedKey::default());
        }
    }

    fn end_named_key(&mut self) {
        if let Some(last) = self.entry.named_key.take().filter(|it| !it.has_key) {
            last.elsewhere.iter().for_each(|key| _ = self.revoked.remove(key));
        }
    }

    fn assign(&mut self, path: &[&str], is_table: bool) {
        let is_field = matches!(path, ["key" | "name"]) && !is_table;
        if is_table || path.last() == Some(&"keys") {
            self.end_named_key();
        }
        if let Some(named) = &mut self.entry.named_key {
            named.has_key |= matches!(path, ["key"]);
            named.is_in_unknown_field = !is_field;
            return;
        }
        // Its opening brace is missing.
        if self.entry.is_in_keys && is_field {
            return;
        }
        let name = match path {
            _ if self.is_under_own_heading => None,
            [.., name] if is_table => Some(*name),
            [.., name, _] => Some(*name),
            _ => None,
        };
        if name.is_some() && name != self.entry.name.as_deref() {
            self.begin(name);
        }
        self.entry.is_in_keys = path.last() == Some(&"keys");
        self.entry.has_keys |= self.entry.is_in_keys;
    }

    fn see(&mut self, word: &str) {
        let key = hash(word.as_bytes());
        let Some(owner) = self.listing.keys.get(&key) else { return };
        match (self.entry.name.as_deref(), &mut self.entry.named_key) {
            (Some(name), _) if *name != **owner => {}
            (_, Some(named)) if named.is_in_unknown_field => named.elsewhere.push(key),
            _ if self.entry.is_in_keys => _ = self.revoked.remove(&key),
            _ => self.entry.elsewhere.push(key),
        }
    }

    fn begin(&mut self, name: Option<&str>) {
        let next = Entry { name: name.map(String::from), ..Entry::default() };
        let last = std::mem::replace(&mut self.entry, next);
        if !last.has_keys {
            last.elsewhere.iter().for_each(|key| _ = self.revoked.remove(key));
        }
    }
}

#[derive(PartialEq)]
enum Token<'a> {
    Word(Cow<'a, str>),
    Mark(TokenKind),
}

impl Token<'_> {
    fn word(&self) -> Option<&str> {
        if let Self::Word(word) = self { Some(word) } else { None }
    }
}

struct Line<'a> {
    /// Without white space and comments.
    tokens: Vec<Token<'a>>,
    /// From a word with missing or wrong quotes up to the first comment.
    garbled: &'a str,
}

impl<'a> Line<'a> {
    fn of(line: &'a str) -> Self {
        let (source, mut tokens, mut garbled) = (Source::new(line), Vec::new(), None);
        let mut value = 0;
        for token in source.lex() {
            let Some(raw) = source.get(token) else { break };
            let text = &line[token.span().start()..token.span().end()];
            let mut word = Cow::Borrowed("");
            let is_whole = match token.kind() {
                TokenKind::Whitespace => continue,
                TokenKind::Comment | TokenKind::Eof => break,
                TokenKind::Atom if OTHER_COMMENTS.iter().any(|it| text.starts_with(it)) => break,
                TokenKind::Atom => {
                    word = text.into();
                    text.is_ascii() && !text.contains(['"', '\''])
                }
                kind if kind.encoding().is_some() => {
                    let mut error = None::<ParseError>;
                    _ = raw.decode_scalar(&mut word, &mut error);
                    error.is_none()
                }
                kind => {
                    if kind == TokenKind::Equals {
                        value = token.span().end();
                    }
                    tokens.push(Token::Mark(kind));
                    continue;
                }
            };
            if !is_whole {
                // A quote that is missing shifts every string after the last equals sign.
                let rest = &line[value..];
                let ends = OTHER_COMMENTS.iter().chain(&["#"]).filter_map(|it| rest.find(it));
                garbled = rest.get(..ends.min().unwrap_or(rest.len()));
                break;
            }
            tokens.push(Token::Word(word));
        }
        Self { tokens, garbled: garbled.unwrap_or_default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tenants::file::parse;

    const GOOD: &str = "[tenants.acme]\nkeys = ['a1', 'a.2']\n[tenants.z]\nkeys = ['z#\"1']\n";
    const Z: &str = "\n[tenants.z]\nkeys = [\"z#\\\"1\"]\nwieght = 2";

    fn revoked_by(bytes: &[u8]) -> Vec<&'static str> {
        let listing = parse("".as_ref(), Ok(GOOD.into())).unwrap();
        assert!(parse("".as_ref(), Ok(bytes.into())).is_err());
        let gone = revoked(&listing, bytes);
        ["a1", "a.2", "z#\"1"]
            .into_iter()
            .filter(|it| gone.contains(&hash(it.as_bytes())))
            .collect()
    }

    #[test]
    fn a_slip_revokes_no_key_that_is_still_there() {
        for acme in [
            "[tenants.acme]\nkeys = ['a1', 'a.2'",
            "[tenants.acme]\nkeys = ['a1' 'a.2']",
            "[tenants.acme]\nkeys = [\"a1, \"a.2\"]",
            "[tenants.acme]\nkeys = [a1\", \"a.2\"]",
            "[tenants.acme]\nkeys = [\"a1\", \"a.2]",
            "[tenants.acme]\nkeys = [\u{201c}a1\u{201d}, \u{201c}a.2\u{201d}]",
            "[tenants.acme]\nkyes = [\n'a1', # one\n'a.2']",
            "[tenants.acme]\nkeys =\n['a1', 'a.2']",
            "[tenants.acme]\nid = \"\"\"\nkeys = ['a1', 'a.2']",
            "[tenants.acme\nkeys = ['a1', 'a.2']",
            "[tenants.y]\nkeys = []\ntenants.acme]\nkeys = ['a1', 'a.2']",
            "[tenants.y]\nkeys = ['a1']\n[tenant.acme]\nkeys = ['a1', 'a.2']",
            "[tenants]\ny = { keys = [] }\n'acme' = { weight = 0.5, keys = ['a1', 'a.2'] }",
            "tenants.y.keys = []\ntenants.acme.keys = ['a1', 'a.2']",
        ] {
            assert_eq!(revoked_by((acme.to_owned() + Z).as_bytes()), [""; 0], "{acme}");
        }
        let utf16 =
            Vec::from_iter(format!("\u{feff}{GOOD}").encode_utf16().flat_map(u16::to_le_bytes));
        assert_eq!(revoked_by(&utf16), [""; 0]);
    }

    #[test]
    fn a_key_is_revoked_however_it_was_taken_out() {
        for acme in [
            "[tenants.acme]\nkeys = ['a.2']",
            "[tenants.acme]\nkeys = ['a.2'] # 'a1'",
            "[tenants.acme]\nkeys = ['a.2] # 'a1'",
            "[tenants.acme]\nkeys = [\n#'a1',\n'a.2']",
            "[tenants.acme]\nkeys = [\n// 'a1',\n'a.2']",
            "[tenants.acme]\nkeys = ['a.2']\n;keys = ['a1']",
            "[tenants.acme]\nkeys = ['a1 leaked', '#a1', 'a11', 'a.2']",
            "[tenants.acme]\nrevoked = ['a1']\nkeys = ['a.2']",
            "[tenants.acme]\nkeys = ['a.2']\n[tenants.y]\nkeys = ['a1']",
            "[tenants.acme]\nkeys = ['a.2']\n[tenants.a1]",
            "[tenants]\nacme = { keys = ['a.2'] }\ny = { keys = ['a1'] }",
        ] {
            assert_eq!(revoked_by((acme.to_owned() + Z).as_bytes()), ["a1"], "{acme}");
        }
        let commented = format!("[tenants.y]\nkeys = []\n#[tenants.acme]\nkeys = ['a1', 'a.2']{Z}");
        assert_eq!(revoked_by(commented.as_bytes()), ["a1", "a.2"]);
    }

    #[test]
    fn a_file_that_is_cut_short_keeps_the_keys_before_the_cut() {
        let cut = &GOOD[..GOOD.find("a.2").unwrap() + 2];
        assert_eq!(revoked_by(cut.as_bytes()), ["a.2", "z#\"1"]);
    }
}
