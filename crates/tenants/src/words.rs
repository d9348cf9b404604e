//! Which keys a tenants file still has when it is not valid.
//!
//! Such a file grants nothing. It is only searched for the keys of the last good one, so that a typo
//! keeps no deleted key alive. A provider must be there whole, since its words may be another's too.

use std::borrow::Cow;
use std::collections::HashSet;

use quillpath_core::KeyHash;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use super::file::{Listing, hash, parts, sections};
use super::key::{Key, hash_of_item, parse_hash};

/// People comment keys out as in other languages too, which is why the file is not valid.
const COMMENTS: [(&str, &str); 5] =
    [("#", "\n"), ("//", "\n"), (";", "\n"), ("/*", "*/"), ("<!--", "-->")];

/// The keys of `listing` that `bytes` no longer give to their tenants.
pub fn missing_keys(listing: &Listing, bytes: &[u8]) -> HashSet<KeyHash> {
    missing_from_entries(listing, bytes).unwrap_or_else(|| missing_from_text(listing, bytes))
}

/// Those that are not under their own tenants' `keys`. `None` unless `bytes` are TOML.
fn missing_from_entries(listing: &Listing, bytes: &[u8]) -> Option<HashSet<KeyHash>> {
    let text = str::from_utf8(bytes).ok()?;
    let mut missing = HashSet::from_iter(listing.keys.keys().copied());
    for part in parts(text, &Vec::from_iter(sections(bytes))) {
        let file = DeTable::parse(&text[part]).ok()?;
        let tenants = file.get_ref().get("tenants").and_then(|it| it.get_ref().as_table());
        for (name, entry) in tenants.into_iter().flatten() {
            let is_own = |key: &_| listing.keys.get(key).is_some_and(|it| **it == **name.get_ref());
            for key in entry.get_ref().get("keys").into_iter().flat_map(keys_in).filter(is_own) {
                missing.remove(&key);
            }
        }
    }
    Some(missing)
}

/// The mistake may be in the item itself. Then any of its strings may be the key, or its hash.
fn keys_in<'a>(item: &'a Spanned<DeValue<'a>>) -> Vec<KeyHash> {
    match item.get_ref() {
        DeValue::String(word) => {
            parse_hash(word).into_iter().chain([hash(word.as_bytes())]).collect()
        }
        DeValue::Array(items) => items.iter().flat_map(keys_in).collect(),
        DeValue::Table(fields) => match Key::read(item) {
            Ok(key) => vec![key.hash],
            Err(_) => fields.values().flat_map(keys_in).collect(),
        },
        _ => Vec::new(),
    }
}

/// Those that are nowhere outside comments.
fn missing_from_text(listing: &Listing, bytes: &[u8]) -> HashSet<KeyHash> {
    // Keys are ASCII, so this finds them in UTF-16 too.
    let bytes = Vec::from_iter(bytes.iter().copied().filter(|&byte| byte != 0));
    let text = String::from_utf8_lossy(&bytes).replace('\r', "\n");
    let (mut missing, mut rest) = (HashSet::<_>::from_iter(listing.keys.keys().copied()), &*text);
    let (mut unclosed, mut braces) = (HashSet::<&str>::new(), Vec::<&str>::new());
    while !rest.is_empty() {
        if let Some((_, closing)) = COMMENTS.iter().find(|it| rest.starts_with(it.0)) {
            // A mark with no end may be a slip, which must not shut the later tenants out.
            let closed = (!unclosed.contains(closing)).then(|| rest.split_once(closing)).flatten();
            unclosed.extend(closed.is_none().then_some(*closing));
            rest = closed.or_else(|| rest.split_once('\n')).unwrap_or_default().1;
        } else {
            let (word, length) = string(rest).unwrap_or_else(|| bare_word(rest));
            missing.remove(&hash(word.as_bytes()));
            parse_hash(&word).map(|it| missing.remove(&it));
            let table = match &rest[..length] {
                "{" => {
                    braces.push(rest);
                    None
                }
                "}" => {
                    let item = braces.pop().map(|it| &it[..=it.len() - rest.len()]);
                    item.filter(|it| it.contains("issuer")).and_then(hash_of_item)
                }
                "[" if rest.starts_with("[[") => under_heading(rest),
                _ => None,
            };
            table.map(|it| missing.remove(&it));
            rest = &rest[length..];
        }
    }
    missing
}

/// The key whose `[[heading]]` begins `text`. A provider's claims may have the next heading.
fn under_heading(text: &str) -> Option<KeyHash> {
    let is_claims = |at: usize| text[at..].lines().next().is_some_and(|it| it.contains("claims"));
    let end = sections(text.as_bytes()).map(|it| it.0.end).find(|&at| !is_claims(at))?;
    let file = DeTable::parse(&text[..end]).ok()?;
    let entry = file.get_ref().get("tenants")?.get_ref().as_table()?.values().next()?;
    Some(Key::read(entry.get_ref().get("keys")?.get_ref().get(0)?).ok()?.hash)
}

/// The string with which `text` begins, and its length there, unless it has lost a quote.
fn string(text: &str) -> Option<(Cow<'_, str>, usize)> {
    let (quote, mut is_escaped) = (text.bytes().next().filter(|it| b"\"'".contains(it))?, false);
    let is_last = |byte| {
        let was_escaped = is_escaped;
        is_escaped = !was_escaped && (quote, byte) == (b'"', b'\\');
        byte == b'\n' || byte == quote && !was_escaped
    };
    let length = 2 + text.bytes().skip(1).position(is_last)?;
    let opens_another = text[length..].starts_with(|it: char| it.is_ascii_alphanumeric());
    match DeValue::parse(&text[..length]).ok().filter(|_| !opens_another)?.into_inner() {
        DeValue::String(string) => Some((string, length)),
        _ => None,
    }
}

fn bare_word(text: &str) -> (Cow<'_, str>, usize) {
    let ends = |it: char| !it.is_ascii_graphic() || "\"'[]{},=#".contains(it);
    let length = text.find(ends).unwrap_or(text.len());
    (text[..length].into(), length.max(text.ceil_char_boundary(1)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::file::parse;

    const GOOD: &str = "[tenants.acme]\nkeys = ['a1', 'a.2']\n[tenants.z]\nkeys = ['z#\"1']\n";
    const Z: &str = "\n[tenants.z]\nkeys = [\"z#\\\"1\"]\nwieght = 2";

    fn revoked_by(bytes: &[u8]) -> Vec<&'static str> {
        let listing = parse("".as_ref(), Ok(GOOD.into())).unwrap();
        assert!(parse("".as_ref(), Ok(bytes.into())).is_err());
        let gone = missing_keys(&listing, bytes);
        let keys = ["a1", "a.2", "z#\"1"].into_iter();
        keys.filter(|it| gone.contains(&hash(it.as_bytes()))).collect()
    }

    #[test]
    fn a_slip_revokes_no_key_that_is_still_there() {
        for acme in [
            "[tenants.acme]\nkeys = ['a1', 'a.2'",
            "[tenants.acme]\nkeys = ['a1' 'a.2']",
            "# ours\r[tenants.acme]\rkeys = ['a1', 'a.2']",
            "[tenants.acme]\nkeys = [\"a1, \"a.2\"]",
            "[tenants.acme]\nkeys = [a1\", \"a.2\"]",
            "[tenants.acme]\nkeys = [\"a1\", \"a.2]",
            "[tenants.acme]\nkeys = [\u{201c}a1\u{201d}, \u{201c}a.2\u{201d}]",
            "[tenants.acme]\nkyes = [\n'a1', # one\n'a.2'",
            "[tenants.acme]\nkeys = [{ key = 'a1', nmae = 'one' }, ['a.2']]",
            "[tenants.acme]\nid = \"\"\"\nkeys = ['a1', 'a.2']",
            "[tenants.acme\nkeys = ['a1', 'a.2']",
            "[tenants.acme]\nkeys = [{ name = 'laptop #2', key = 'a1' }, 'a.2']",
            "[tenants.acme] # /*\nmodels = ['/*']\nkeys = ['a1', /* 'x' */ 'a.2']",
            "[tenants.y]\nkeys = []\n\u{200b}[tenants.acme]\nkeys\u{a0}=\u{a0}['a1', 'a.2']",
            "[tenants.acme]\nmodels = [org/*]\nkeys = ['a1', 'a.2'] # */",
            "[tenants.acme]\n// see /*.md\nkeys = ['a1', 'a.2']",
            "/* a note\n[tenants.acme]\nkeys = ['a1', 'a.2'] /* another",
        ] {
            assert_eq!(revoked_by((acme.to_owned() + Z).as_bytes()), [""; 0], "{acme}");
        }
        let utf16 =
            Vec::from_iter(format!("\u{feff}{GOOD}").encode_utf16().flat_map(u16::to_le_bytes));
        assert_eq!(revoked_by(&utf16), [""; 0]);
    }

    #[test]
    fn a_key_is_revoked_once_it_is_gone_or_in_a_comment() {
        for keys in [
            "['a.2']",
            "['a.2'] # 'a1'",
            "['a.2] # 'a1'",
            "[\n#'a1',\n'a.2']",
            "[\r\n// 'a1',\r\n'a.2']",
            "['a.2']\n;keys = ['a1']",
            "['a1 leaked', '#a1', 'a11', 'a.2']",
            "['a.2',\n/*\n'a1',\n*/\n]",
            "['a.2',\n<!-- 'a1' -->\n]",
        ] {
            let text = format!("[tenants.acme]\nkeys = {keys}{Z}");
            assert_eq!(revoked_by(text.as_bytes()), ["a1"], "{keys}");
        }
    }

    #[test]
    fn a_key_of_a_file_that_parses_stays_only_under_its_own_tenants_keys() {
        for rest in [
            "revoked_keys = ['a1']",
            "id = 'a1'",
            "[tenants.other]\nkeys = ['a1']",
            "[revoked.acme]\nkeys = ['a1']",
        ] {
            let text = format!("[tenants.acme]\nkeys = ['a.2']\n{rest}{Z}");
            assert_eq!(revoked_by(text.as_bytes()), ["a1"], "{rest}");
        }
        let misspelt = format!("[tenants.acme]\nkyes = ['a1', 'a.2']{Z}");
        assert_eq!(revoked_by(misspelt.as_bytes()), ["a1", "a.2"]);
    }

    #[test]
    fn a_hash_keeps_its_key_unless_it_is_in_a_comment() {
        let item = format!("{{ sha256 = '{}' }}", hex::encode(hash(b"a1")));
        for (keys, gone) in [(format!("[{item}, 'a.2'"), 0), (format!("['a.2'] # {item}"), 1)] {
            let text = format!("[tenants.acme]\nkeys = {keys}{Z}");
            assert_eq!(revoked_by(text.as_bytes()), ["a1"][..gone], "{keys}");
        }
    }

    #[test]
    fn a_provider_stays_only_while_it_admits_the_same_people() {
        let inline = |more| {
            format!("[tenants.a]\nkeys = [{{ issuer = 'https://a', audience = 'q'{more} }}]\n")
        };
        let headed = |more| {
            format!("[[tenants.a.keys]]\r\nissuer = 'https://a'\r\naudience = 'q'\r\n{more}\r\n")
        };
        let alike = [
            [inline(""), inline(", name = 'login'"), headed("")],
            [
                inline(", claims.ok = true"),
                headed("claims.ok = true"),
                headed("claims = {ok=true}"),
            ],
            [
                inline(", claims = { team = '\u{e9} #}' }"),
                inline(", claims.team = \"\\u00e9 #}\""),
                headed("[tenants.a.keys.claims]\r\nteam = '\u{e9} #}'"),
            ],
        ];
        let all = || (0..).zip(&alike).flat_map(|(kind, it)| it.iter().map(move |it| (kind, it)));
        for (kind, good) in all() {
            let listing = parse("".as_ref(), Ok(good.as_bytes().into())).unwrap();
            let keeps = |text: String| missing_keys(&listing, text.as_bytes()).is_empty();
            for (other, bad) in all() {
                assert_eq!(keeps(format!("{bad}{Z}")), kind == other, "{good}{bad}");
                assert_eq!(keeps(format!("x = {{ '\n{bad}")), kind == other, "{good}{bad}");
            }
            assert!(!keeps(format!("/*\n{good}*/")), "{good}");
        }
    }

    #[test]
    fn a_file_that_is_cut_short_keeps_the_keys_before_the_cut() {
        let cut = &GOOD[..GOOD.find("a.2").unwrap() + 2];
        assert_eq!(revoked_by(cut.as_bytes()), ["a.2", "z#\"1"]);
    }
}
