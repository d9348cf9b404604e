//! The tenants file.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::BuildHasher;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use quillpath_core::quota::Holder;
use quillpath_core::scheduler::Priority;
use quillpath_core::wire::Bounds;
use quillpath_core::{Fingerprint, IdBasis, KeyHash, TenantId, TenantTag, Term};
use quillpath_routing::admission::Share;
use sha2::{Digest, Sha256};
use toml::Spanned;
use toml::de::{DeString, DeTable, DeValue};

use quillpath_node::args::positive;

use crate::key::Key;
use crate::limits::{self, EACH_PERSON, PEOPLE, People};
use crate::oidc::Rule;

/// From the promised wait to the time after which OpenAI's and Anthropic's SDKs give up.
pub const MAX_WAITS: std::ops::RangeInclusive<Duration> =
    Duration::from_secs(10)..=Duration::from_secs(600);
/// The table in which removals note the next term of each name, by the name's hash.
pub const NEXT_TERMS: &str = "next_terms";
const MOST_NAMED: usize = 20;
const PART_BYTES: usize = 1 << 15;
/// A shorter key may be a part of another key's name by chance.
const TELLING_KEY_BYTES: usize = 8;

#[derive(Default, PartialEq)]
pub struct Listing {
    /// By their hash, so that the time a lookup takes says nothing about them.
    pub keys: HashMap<KeyHash, Arc<str>>,
    /// They go into the log, so those that hold a key are left out.
    pub key_names: HashMap<KeyHash, Arc<str>>,
    /// The tenants that have such a name, in order.
    pub telling: Vec<Arc<str>>,
    key_lengths: BTreeSet<usize>,
    /// By issuer, in the file's order. Each is among the `keys` too.
    pub(super) rules: HashMap<Arc<str>, Vec<Rule>>,
    pub tenants: HashMap<Arc<str>, Settings>,
    pub next_terms: HashMap<TenantTag, Term>,
    pub(super) has_ids: bool,
    /// Each `id_from` whose `id_check` fits.
    pub(super) id_sources: HashMap<Arc<str>, Box<str>>,
    /// The tenants whose `id_check` does not fit, in order.
    stale: Vec<Arc<str>>,
    /// The tenants whose terms are below their `next_terms`, in order.
    closed: Vec<Arc<str>>,
    /// What is wrong with the file that has come since this one, and the keys that it lacks.
    pub(super) fault: Option<String>,
    pub(super) revoked: HashSet<KeyHash>,
    /// No valid file came before that.
    pub(super) is_unread: bool,
}

impl Listing {
    pub(super) fn unread(fault: &anyhow::Error) -> Self {
        Self { fault: Some(format!("{fault:#}")), is_unread: true, ..Self::default() }
    }

    /// A file with no sign of a tenant is a slip.
    pub fn ensure_usable(&self, path: &Path) -> anyhow::Result<()> {
        if let Some(fault) = &self.fault {
            bail!("{fault}");
        }
        ensure!(
            !self.tenants.is_empty() || !self.next_terms.is_empty(),
            "cannot use the tenants file {}: no tenants; add [tenants.NAME] and keys = [\"KEY\"] \
             below it",
            path.display()
        );
        Ok(())
    }

    pub fn entry(&self, key: &KeyHash) -> Option<(&Arc<str>, &Settings)> {
        self.tenants.get_key_value(self.keys.get(key).filter(|_| !self.revoked.contains(key))?)
    }

    /// Whether it stands for a provider's tokens.
    pub fn is_rule(&self, key: &KeyHash) -> bool {
        self.rules.values().flatten().any(|rule| rule.key == *key)
    }

    /// Each provider's rules, in the order in which a token is tried against them.
    pub fn rules_in_order(&self) -> Vec<KeyHash> {
        let by_issuer = BTreeMap::from_iter(&self.rules);
        by_issuer.into_values().flatten().map(|rule| rule.key).collect()
    }

    pub fn keys_of(&self, name: &str) -> impl Iterator<Item = KeyHash> {
        self.keys.iter().filter(move |it| **it.1 == *name).map(|it| *it.0)
    }

    /// The lowest of a name's terms that no removal from this file has closed.
    pub fn next_term(&self, name: &str) -> Term {
        self.next_terms.get(&TenantTag::of(name)).copied().unwrap_or_default()
    }

    /// Whether `text` would give one of its keys away.
    pub fn has_key_in(&self, text: &str) -> bool {
        let lengths = self.key_lengths.range(TELLING_KEY_BYTES.min(text.len())..=text.len());
        let parts = lengths.flat_map(|&length| text.as_bytes().windows(length));
        // The length of a key that the file has only as a hash is not known.
        let mut parts = parts.chain([text.as_bytes()]);
        parts.any(|part| self.keys.contains_key(&hash(part)))
    }

    /// What to tell the operator of the entries that do not work as they are written.
    pub fn notice(&self) -> Option<String> {
        let stale = (!self.stale.is_empty()).then(|| {
            format!(
                "These entries were edited by hand, and no longer reach the cache of their `id`: \
                 {}. A cache belongs to a name too, so for the same customer put back any name \
                 that has changed, and run `quillpath tenant keep`. For another, delete `id` and \
                 `id_check`.",
                some_of(&self.stale)
            )
        });
        let telling = (!self.telling.is_empty()).then(|| {
            format!(
                "These tenants have a key whose name holds another key, so the request log leaves \
                 that name out: {}.",
                some_of(&self.telling)
            )
        });
        let closed = (!self.closed.is_empty()).then(|| {
            format!(
                "These entries have a `term` that a removal has closed, so their keys do not work: \
                 {}. Finish that with `quillpath tenant remove`, or give a name's next holder the \
                 `term` that `quillpath tenant list` shows.",
                some_of(&self.closed)
            )
        });
        closed.into_iter().chain(stale).chain(telling).reduce(|one, other| one + " " + &other)
    }
}

/// The first few, for a message.
pub fn some_of(names: &[Arc<str>]) -> String {
    let first = Vec::from_iter(names.iter().take(MOST_NAMED).map(|name| format!("{name:?}")));
    match names.len() - first.len() {
        0 => first.join(", "),
        more => format!("{} and {more} more", first.join(", ")),
    }
}

/// A hash of the text from one heading to the next. A valid file that has that text gives the keys
/// in it to the same tenant, whatever else it has, and finding that out takes no parser.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Section(u64);

pub fn sections(bytes: &[u8]) -> impl Iterator<Item = (Range<usize>, Section)> {
    let lines = memchr::memchr_iter(b'\n', bytes).map(|newline| newline + 1);
    let is_heading =
        |&line: &usize| bytes[line..].iter().find(|it| !b" \t".contains(it)) == Some(&b'[');
    lines.filter(is_heading).chain([bytes.len()]).scan(0, |start, end| {
        let range = std::mem::replace(start, end)..end;
        let text = bytes[range.clone()].trim_ascii_end();
        Some((range, Section(foldhash::quality::FixedState::default().hash_one(text))))
    })
}

#[derive(Clone, Default, PartialEq)]
pub struct Settings {
    pub id: TenantId,
    pub basis: IdBasis,
    pub term: Term,
    /// The one that has its keys.
    pub section: Option<Section>,
    pub share: Share,
    pub bounds: Bounds,
    pub(super) people: People,
    pub max_wait: Option<Duration>,
    /// A hash of `requests_ended`. A new value ends the requests whose keys have been revoked.
    pub requests_ended: Option<u64>,
}

pub fn hash(key: &[u8]) -> KeyHash {
    Sha256::digest(key).into()
}

pub fn read(path: &Path) -> Result<Vec<u8>, String> {
    std::fs::read(path).map_err(|error| error.to_string())
}

pub fn parse(path: &Path, read: Result<Vec<u8>, String>) -> anyhow::Result<Listing> {
    read.map_err(|error| anyhow!(error))
        .and_then(|bytes| {
            listing(&bytes).map_err(|Fault { offset, problem }| {
                let line = 1 + bytes.iter().take(offset).filter(|&&byte| byte == b'\n').count();
                anyhow!("line {line}: {problem}")
            })
        })
        .with_context(|| format!("cannot use the tenants file {}", path.display()))
}

/// A mistake in the file. It quotes nothing from the file, since a misplaced key could be anywhere.
pub(super) struct Fault {
    offset: usize,
    problem: String,
}

pub(super) fn fault<T>(at: &Spanned<T>, problem: &str) -> Fault {
    Fault { offset: at.span().start, problem: problem.to_owned() }
}

fn listing(bytes: &[u8]) -> Result<Listing, Fault> {
    let text = str::from_utf8(bytes).map_err(|error| Fault {
        offset: error.valid_up_to(),
        problem: "TOML must be saved as UTF-8, and this is not".to_owned(),
    })?;
    let sections = Vec::from_iter(sections(bytes));
    let mut reader = Reader { sections: &sections, ..Reader::default() };
    for part in parts(text, &sections) {
        let start = part.start;
        reader.read(&text[part], start).map_err(|it| Fault { offset: start + it.offset, ..it })?;
    }
    Ok(reader.finish())
}

/// Ranges that can be parsed one by one. The parser takes 15 times a text's size, and is much quicker
/// while that fits a cache. An entry that lacks a heading of its own could clash with another part.
pub(super) fn parts(text: &str, sections: &[(Range<usize>, Section)]) -> Vec<Range<usize>> {
    let stands_alone = |(range, _): &(Range<usize>, Section)| {
        let mut lines = text[range.clone()].trim_start_matches('\u{feff}').lines().map(str::trim);
        lines.find(|it| !it.is_empty() && !it.starts_with('#')).is_none_or(|it| {
            let is_inner = it.contains(EACH_PERSON) || it.contains(PEOPLE);
            it.starts_with("[tenants.") && !is_inner || it.contains(NEXT_TERMS)
        })
    };
    let may_split = sections.iter().all(stands_alone);
    let mut parts = Vec::<Range<usize>>::new();
    for (range, _) in sections {
        match parts.last_mut() {
            Some(last) if !may_split || last.len() < PART_BYTES => last.end = range.end,
            _ => parts.push(range.clone()),
        }
    }
    parts
}

#[derive(Default)]
struct Reader<'a> {
    sections: &'a [(Range<usize>, Section)],
    listing: Listing,
    /// Those that are written in the file.
    ids: foldhash::HashSet<TenantId>,
}

impl Reader<'_> {
    /// The part is at `start` in the file.
    fn read(&mut self, part: &str, start: usize) -> Result<(), Fault> {
        let file = DeTable::parse(part).map_err(|error| Fault {
            offset: error.span().map_or(0, |span| span.start),
            problem: error.message().to_owned(),
        })?;
        for (heading, table) in file.get_ref() {
            match (&**heading.get_ref(), table.get_ref()) {
                ("tenants", DeValue::Table(tenants)) => {
                    tenants.iter().try_for_each(|(name, it)| self.add(name, it.get_ref(), start))?
                }
                (NEXT_TERMS, DeValue::Table(terms)) => {
                    terms.iter().try_for_each(|(tag, term)| self.note(tag, term))?
                }
                _ => return Err(fault(heading, "expected a heading of the form [tenants.NAME]")),
            }
        }
        Ok(())
    }

    fn note(
        &mut self,
        tag: &Spanned<DeString<'_>>,
        value: &Spanned<DeValue<'_>>,
    ) -> Result<(), Fault> {
        let number =
            u64::from_str_radix(tag.get_ref(), 16).ok().filter(|_| tag.get_ref().len() == 16);
        let problem = "expected a name's hash, as `quillpath tenant remove` writes it";
        let tag = TenantTag(number.ok_or_else(|| fault(tag, problem))?);
        let next = self.listing.next_terms.entry(tag).or_default();
        *next = term(value)?.max(*next);
        Ok(())
    }

    fn finish(self) -> Listing {
        let Self { mut listing, ids, .. } = self;
        if !listing.tenants.is_empty() {
            scale_weights(&mut listing);
        }
        listing.has_ids = !ids.is_empty();
        listing.stale.sort_unstable();
        let closed = listing.tenants.iter().filter(|(name, it)| it.term < listing.next_term(name));
        listing.closed = closed.map(|it| it.0.clone()).collect();
        listing.closed.sort_unstable();
        let mut names = std::mem::take(&mut listing.key_names);
        let telling = names.extract_if(|_, name| listing.has_key_in(name));
        let telling =
            BTreeSet::from_iter(telling.filter_map(|it| listing.keys.get(&it.0).cloned()));
        Listing { key_names: names, telling: telling.into_iter().collect(), ..listing }
    }

    fn add(
        &mut self,
        name: &Spanned<DeString<'_>>,
        settings: &DeValue<'_>,
        start: usize,
    ) -> Result<(), Fault> {
        let Self { sections, listing, ids } = self;
        let tenant = Arc::<str>::from(&**name.get_ref());
        let Entry::Vacant(place) = listing.tenants.entry(tenant.clone()) else {
            return Err(fault(name, "duplicate key"));
        };
        let (Written { keys, id, check, source }, mut settings) = entry(name, settings)?;
        if let Some(id) = &id
            && !ids.insert(*id.get_ref())
        {
            return Err(fault(id, "this `id` is listed twice; an id names one tenant"));
        }
        settings.section = keys.first().zip(keys.last()).and_then(|(first, last)| {
            let at = sections.partition_point(|it| it.0.end <= start + first.span().start);
            sections.get(at).filter(|it| start + last.span().end <= it.0.end).map(|it| it.1)
        });
        let mut hashes = Vec::with_capacity(keys.len());
        for key in keys {
            let Key { hash, name, length, rule } = Key::read(key)?;
            if let Some(rule) = rule {
                listing.rules.entry(rule.issuer.clone()).or_default().push(rule);
            }
            listing.key_names.extend(name.map(|name| (hash, name.into())));
            hashes.push(hash);
            listing.key_lengths.insert(length);
            if listing.keys.insert(hash, tenant.clone()).is_some() {
                return Err(fault(key, "this key is listed twice; a key names one tenant"));
            }
        }
        (settings.id, settings.basis) =
            Fingerprint::of(&tenant, &mut hashes).id(id.map(Spanned::into_inner), check);
        match (settings.basis, source) {
            (IdBasis::Stale, _) => listing.stale.push(tenant),
            (IdBasis::Checked, Some(source)) => {
                _ = listing.id_sources.insert(tenant, source.into())
            }
            _ => {}
        }
        place.insert(settings);
        Ok(())
    }
}

/// Only the ratios of weights have a meaning, but the scheduler's thresholds suit a weight of 1. So
/// that becomes the median.
fn scale_weights(listing: &mut Listing) {
    let mut weights: Vec<_> = listing.tenants.values().map(|it| it.share.weight).collect();
    weights.sort_by(f32::total_cmp);
    let median = 1.0_f32.clamp(weights[(weights.len() - 1) / 2], weights[weights.len() / 2]);
    listing.tenants.values_mut().for_each(|it| it.share.weight /= median);
}

/// What an entry says of who it is, which is yet to be checked.
struct Written<'a> {
    keys: &'a [Spanned<DeValue<'a>>],
    id: Option<Spanned<TenantId>>,
    check: Option<&'a str>,
    source: Option<&'a str>,
}

fn entry<'a, T>(
    name: &Spanned<T>,
    settings: &'a DeValue<'a>,
) -> Result<(Written<'a>, Settings), Fault> {
    let missing = || fault(name, "expected [tenants.NAME] with keys = [\"KEY\"] below it");
    let (mut keys, mut id, mut check, mut found) = (None, None, None, Settings::default());
    let mut source = None;
    for (setting, value) in settings.as_table().ok_or_else(missing)? {
        let wrong = |problem| fault(value, problem);
        match &**setting.get_ref() {
            "keys" => {
                let list = value.get_ref().as_array();
                keys = Some(list.ok_or_else(|| wrong("`keys` must be a list, as in [\"KEY\"]"))?);
            }
            "id" => {
                let text = value.get_ref().as_str().filter(|text| !text.trim().is_empty());
                let text =
                    text.ok_or_else(|| wrong("`id` must be a quoted string, and not blank"))?;
                id = Some(Spanned::new(value.span(), TenantId::parse(text)));
            }
            "id_check" => {
                let text = value.get_ref().as_str();
                check = Some(text.ok_or_else(|| wrong("`id_check` must be a quoted string"))?);
            }
            "id_from" => {
                let text = value.get_ref().as_str();
                source = Some(text.ok_or_else(|| wrong("`id_from` must be a quoted string"))?);
            }
            "term" => found.term = term(value)?,
            // Only the commands read it.
            "outgoing" if value.get_ref().is_str() => {}
            "outgoing" => return Err(wrong("`outgoing` must be a quoted string")),
            "requests_ended" => {
                let text = value.get_ref().as_str();
                let text = text.ok_or_else(|| wrong("`requests_ended` must be a quoted string"))?;
                found.requests_ended =
                    Some(foldhash::quality::FixedState::default().hash_one(text));
            }
            "weight" => {
                found.share.weight = number(value.get_ref())
                    .ok_or_else(|| wrong("`weight` must be a number from 0.0001 to 1000000000"))?;
            }
            "priority" => {
                found.share.priority = match value.get_ref().as_str() {
                    Some("interactive") => Priority::Interactive,
                    Some("batch") => Priority::Batch,
                    _ => return Err(wrong("`priority` must be \"interactive\" or \"batch\"")),
                };
            }
            "models" => {
                let names = value.get_ref().as_array().and_then(|list| {
                    list.iter().map(|it| it.get_ref().as_str().map(String::from)).collect()
                });
                found.bounds.models =
                    vec![names.ok_or_else(|| wrong("`models` must be a list, as in [\"MODEL\"]"))?];
            }
            "max_wait_s" => {
                let wait = number(value.get_ref())
                    .map(Duration::from_secs_f32)
                    .filter(|wait| MAX_WAITS.contains(wait))
                    .ok_or_else(|| wrong("`max_wait_s` must be a number from 10 to 600"))?;
                found.max_wait = Some(wait);
            }
            EACH_PERSON => limits::read_personal(value, &mut found.bounds)?,
            PEOPLE => found.people = limits::read_people(value)?,
            name if limits::read(name, value, Holder::Tenant, &mut found.bounds)? => {}
            _ => {
                let limits = limits::names();
                let problem = format!(
                    "unknown setting; a tenant has keys, id, id_check, id_from, term, outgoing, requests_ended, models, weight, priority, max_wait_s, {EACH_PERSON}, {PEOPLE}, {limits}"
                );
                return Err(fault(setting, &problem));
            }
        }
    }
    Ok((Written { keys: keys.ok_or_else(missing)?, id, check, source }, found))
}

pub(super) fn whole<T: TryFrom<i64>>(value: &DeValue<'_>) -> Option<T> {
    let whole = value.as_integer()?;
    i64::from_str_radix(whole.as_str(), whole.radix()).ok()?.try_into().ok()
}

fn term(value: &Spanned<DeValue<'_>>) -> Result<Term, Fault> {
    let term = whole(value.get_ref()).map(Term).filter(|&term| term <= Term::LAST);
    term.ok_or_else(|| {
        fault(value, &format!("a term must be a whole number from 0 to {}", Term::LAST))
    })
}

fn number(value: &DeValue<'_>) -> Option<f32> {
    let text = match value {
        DeValue::Integer(_) => whole::<i64>(value)?.to_string(),
        DeValue::Float(number) => number.as_str().to_owned(),
        _ => return None,
    };
    positive(&text).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_many_parts_reads_as_a_short_one_does() {
        let entry = |it| format!("[tenants.t{it}]\nkeys = ['k{it}']\nid = '{it}'\n");
        let many = String::from_iter((0..3000).map(entry));
        let read =
            |text: String| parse("".as_ref(), Ok(text.into())).map_err(|it| format!("{it:#}"));
        assert!(parts(&many, &Vec::from_iter(sections(many.as_bytes()))).len() > 2);
        let (long, short) =
            (read(format!("\u{feff}# a = 1\n{many}")).unwrap(), read(entry(2999)).unwrap());
        assert!(long.keys.len() == 3000 && long.tenants["t2999"] == short.tenants["t2999"]);
        let inner = |it| format!("{}[tenants.t{it}.each_person]\nopen_requests = 1\n", entry(it));
        assert_eq!(read((0..3000).map(inner).collect()).unwrap().tenants.len(), 3000);
        for (before, after, problem) in [
            ("", "[tenants.t0]\nkeys = []", "line 9001: duplicate"),
            ("", "[tenants.t0.more]", "line 9001: duplicate"),
            ("", "[tenants.z]\nkeys = ['k0']", "line 9002: this key"),
            ("", "[tenants.z]\nkeys = []\nid = '0'", "line 9003: this `id`"),
            ("", "[tenants.z]\nkeys = [k]", "line 9002: string values"),
            ("[tenants]\n", "[tenants]", "line 9002: duplicate"),
        ] {
            let error = read(format!("{before}{many}{after}")).err().expect(after);
            assert!(error.contains(problem), "{error}");
        }
    }
}
