//! What all the engines of one model offer together, and what a request needs of them.

use std::collections::{BTreeMap, BTreeSet};

use super::{EngineKind, Offer};
use crate::Namespace;

#[derive(Debug, Default, PartialEq)]
pub struct Catalog {
    /// That of most engines.
    pub kind: EngineKind,
    /// The largest.
    pub window: Option<u32>,
    pub aliases: BTreeSet<String>,
    pub adapters: BTreeSet<String>,
    /// The only tenants that are served, unless some engine serves all.
    pub tenants: Option<BTreeSet<String>>,
    /// Whether any engine's blocks go to the store.
    pub moves_blocks: bool,
    /// The versions that take a set share of sessions, and have an engine that takes requests.
    versions: BTreeMap<String, u8>,
    /// Whether an engine that sets no share takes requests.
    has_others: bool,
}

/// What tells the engines that may answer a request from the others of its model.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Needs {
    pub alias: Option<String>,
    pub adapter: Option<String>,
    /// The version that its session falls to, or `Some(None)` for any that sets no share.
    version: Option<Option<String>>,
    window: u32,
}

impl Catalog {
    /// Each offer comes with whether its engine takes requests.
    pub fn new<'a>(offers: impl Iterator<Item = (&'a Offer, bool)> + Clone) -> Self {
        let all = offers.clone().map(|(offer, _)| offer);
        let open = offers.filter(|&(_, is_open)| is_open).map(|(offer, _)| offer);
        let kinds = all.clone().map(|offer| offer.kind);
        let count = |kind: &EngineKind| kinds.clone().filter(|other| other == kind).count();
        let mut versions = BTreeMap::new();
        for (version, percent) in open.clone().filter_map(Offer::share) {
            // While a share is being raised, engines differ, and every router must choose alike.
            let share = versions.entry(version.to_owned()).or_insert(percent);
            *share = percent.max(*share);
        }
        // An engine that is down has not shown whom it serves.
        let tenants: Option<BTreeSet<_>> = open.clone().map(|it| it.only_tenant.clone()).collect();
        Self {
            kind: BTreeSet::from_iter(kinds.clone())
                .into_iter()
                .max_by_key(count)
                .unwrap_or_default(),
            window: all.clone().filter_map(|offer| offer.window).max(),
            aliases: all.clone().flat_map(|offer| offer.aliases.clone()).collect(),
            adapters: all.clone().flat_map(|offer| offer.adapters.clone()).collect(),
            tenants: tenants.filter(|_| all.clone().count() == open.clone().count()),
            moves_blocks: all.clone().any(|offer| offer.moves_blocks),
            versions,
            has_others: open.clone().any(|offer| offer.share().is_none()),
        }
    }

    pub fn lists(&self, name: &str) -> bool {
        self.aliases.contains(name) || self.adapters.contains(name)
    }

    /// The needs of a request for the model by an alias's or adapter's name, or by its own. An
    /// adapter's blocks differ from its model's, so it gets a `namespace` of its own.
    pub fn needs(&self, name: Option<&str>, namespace: &mut Namespace) -> Needs {
        let named = |names: &BTreeSet<String>| names.get(name?).cloned();
        let adapter = named(&self.adapters);
        if let Some(adapter) = &adapter {
            namespace.salt = format!("\0{}:{adapter}{}", adapter.len(), namespace.salt);
        }
        let alias = named(&self.aliases).filter(|_| adapter.is_none());
        Needs { alias, adapter, ..Needs::default() }
    }

    /// Adds the needs of a prompt of so many `tokens`. `session` hashes what all of a session's
    /// requests have in common, and is called only while versions take set shares.
    pub fn refine(&self, needs: &mut Needs, tokens: usize, session: impl FnOnce() -> u64) {
        // One that fits no window goes to a largest, which words the refusal.
        needs.window = self.window.map_or(0, |window| (tokens + 1).min(window as usize) as u32);
        let total: u64 = self.versions.values().map(|&percent| u64::from(percent)).sum();
        if self.versions.is_empty() || total == 0 && !self.has_others {
            return;
        }
        let mut left = session() % if self.has_others { total.max(100) } else { total };
        let is_drawn = |(_, percent): &(&String, &u8)| {
            let share = u64::from(**percent);
            left.checked_sub(share).map(|rest| left = rest).is_none()
        };
        needs.version = Some(self.versions.iter().find(is_drawn).map(|(name, _)| name.clone()));
    }
}

impl Needs {
    pub fn are_met_by(&self, offer: &Offer) -> bool {
        let version = offer.share().map(|(version, _)| version);
        self.alias.as_ref().is_none_or(|name| offer.aliases.contains(name))
            && self.adapter.as_ref().is_none_or(|name| offer.adapters.contains(name))
            && self.version.as_ref().is_none_or(|wanted| wanted.as_deref() == version)
            && offer.window.is_none_or(|window| window >= self.window)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn catalog(offers: &[Offer], open: usize) -> Catalog {
        Catalog::new(offers.iter().enumerate().map(|(n, offer)| (offer, n < open)))
    }

    #[test]
    fn a_name_or_a_long_prompt_goes_only_to_engines_that_can_serve_it() {
        let small = Offer { window: Some(100), adapters: vec!["sql".into()], ..Offer::default() };
        let large = Offer { window: Some(900), aliases: vec!["new".into()], ..Offer::default() };
        let offers = [small, large];
        for (name, tokens, expected, is_split) in [
            ("m", 99, [true, true], false),
            ("m", 100, [false, true], false),
            ("m", 5000, [false, true], false),
            ("new", 9, [false, true], false),
            ("sql", 9, [true, false], true),
        ] {
            let (catalog, mut namespace) = (catalog(&offers, 2), Namespace::new("acme", ""));
            let mut needs = catalog.needs(Some(name), &mut namespace);
            catalog.refine(&mut needs, tokens, || unreachable!());
            assert_eq!(offers.each_ref().map(|offer| needs.are_met_by(offer)), expected, "{name}");
            assert_eq!(!namespace.salt.is_empty(), is_split);
        }
    }

    #[test]
    fn a_version_takes_its_share_of_sessions_while_both_kinds_of_engine_are_up() {
        let new =
            Offer { version: Some("v2".into()), session_percent: Some(10), ..Offer::default() };
        let old = Offer { version: Some("v1".into()), ..Offer::default() };
        for (offers, open, expected) in [
            ([new.clone(), old.clone()], 2, [10, 90]),
            ([new.clone(), old.clone()], 1, [100, 0]),
            ([old, new], 1, [100, 100]),
        ] {
            let sessions = |offer: &Offer| {
                let is_taken = |&session: &u64| {
                    let mut needs = Needs::default();
                    catalog(&offers, open).refine(&mut needs, 1, || session);
                    needs.are_met_by(offer)
                };
                (0..100).filter(is_taken).count()
            };
            assert_eq!(offers.each_ref().map(sessions), expected);
        }
    }
}
