//! Which of a model's engines may answer a request.

use std::collections::BTreeMap;

use super::{Names, Reach, Served};
use crate::engine::Offer;
use crate::ledger::{Sense, Traits};
use crate::{Namespace, Tenant, TenantTag};

/// The room that is sought for an answer without a limit. Asking for all that the largest window
/// has would leave every other engine idle.
const OPEN_ANSWER_TOKENS: u32 = 8192;

/// What a request brings to the choice.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Wish {
    pub prompt_tokens: u32,
    /// None if the answer may fill the window.
    pub answer_tokens: Option<u32>,
    /// A hash of what all of its session's requests have in common.
    pub session: u64,
}

/// What tells the engines that may answer a request from the others of its model.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Needs {
    pub alias: Option<String>,
    pub adapter: Option<String>,
    /// What an engine must keep apart. It is left out if none could, so that one words the refusal.
    pub namespace: Option<Namespace>,
    wish: Wish,
    /// The version that its session falls to, or `Some(None)` for any that sets no share.
    version: Option<Option<String>>,
    window: u32,
}

impl Needs {
    pub fn are_met_by(&self, offer: &Offer) -> bool {
        let version = offer.share().map(|(version, _)| version);
        self.alias.as_ref().is_none_or(|name| offer.aliases.contains(name))
            && self.adapter.as_ref().is_none_or(|name| offer.adapters.contains(name))
            && self.namespace.as_ref().is_none_or(|namespace| offer.keeps_apart(namespace))
            && self.version.as_ref().is_none_or(|wanted| wanted.as_deref() == version)
            && offer.window.is_none_or(|window| window >= self.window)
    }
}

impl Traits {
    fn version(&self) -> Option<&str> {
        self.share.as_ref().map(|(version, _)| &**version)
    }
}

impl Names {
    /// Chooses again for a request that looks for an engine, since its version may have come or gone.
    pub fn renew(&self, needs: &mut Needs, model: &str, tenant: &Tenant) {
        let (name, sense) = match (&needs.adapter, &needs.alias) {
            (Some(name), _) => (&**name, Sense::Adapter),
            (_, Some(name)) => (&**name, Sense::Alias),
            _ => (model, Sense::Own),
        };
        if let Some(served) = self.get(name)
            && (served.sense, &*served.model.name) == (sense, model)
        {
            (needs.version, needs.window) = served.choose(needs.wish, tenant);
        }
    }
}

impl Served {
    /// An adapter's blocks differ from its model's, so it gets a namespace of its own.
    pub fn divide(&self, namespace: &mut Namespace) {
        if self.sense == Sense::Adapter {
            namespace.salt = format!("\0{}:{}{}", self.name.len(), self.name, namespace.salt);
        }
    }

    pub fn needs(&self, wish: Wish, tenant: &Tenant) -> Needs {
        let named = |sense| (self.sense == sense).then(|| self.name.to_string());
        let (version, window) = self.choose(wish, tenant);
        Needs {
            alias: named(Sense::Alias),
            adapter: named(Sense::Adapter),
            namespace: None,
            wish,
            version,
            window,
        }
    }

    /// The version and the least window. Engines that are out of reach count too, so that a request
    /// waits for them rather than getting a lesser engine's refusal, or part of an answer.
    fn choose(&self, wish: Wish, tenant: &Tenant) -> (Option<Option<String>>, u32) {
        let workers = self.workers_for(tenant);
        let with_answer = |tokens| wish.prompt_tokens.saturating_add(tokens);
        // One that fits no window goes to a largest, which words the refusal.
        let largest = workers.clone().filter_map(|(it, _)| it.window).max();
        let window = with_answer(wish.answer_tokens.unwrap_or(1)).min(largest.unwrap_or(0));

        let drawn = draw(workers.clone(), wish.session);
        let version = drawn.map(|drawn| settle(workers.clone(), drawn, window, wish.session));
        let is_ours = |it: &Traits| version.is_none_or(|version| it.version() == version);
        let at_hand = workers.filter(|(it, reach)| *reach > Reach::Closed && is_ours(it));
        let at_hand = at_hand.filter_map(|(it, _)| it.window).max().unwrap_or(0);
        let sought = with_answer(wish.answer_tokens.unwrap_or(OPEN_ANSWER_TOKENS)).min(at_hand);
        (version.map(|version| version.map(str::to_owned)), window.max(sought))
    }
}

/// A session's own version, if versions take shares. Those that are down keep theirs in the draw,
/// or the others' sessions would all shift.
fn draw<'a>(
    workers: impl Iterator<Item = &'a (Traits, Reach)>,
    session: u64,
) -> Option<Option<&'a str>> {
    let (mut shares, mut has_others) = (BTreeMap::new(), false);
    for (traits, reach) in workers {
        let Some((version, percent)) = &traits.share else {
            has_others = true;
            continue;
        };
        // While a share is being changed, engines differ, and every router must choose alike.
        let share = (*reach > Reach::Closed, u64::from(*percent));
        shares.entry(&**version).and_modify(|old| *old = share.max(*old)).or_insert(share);
    }
    let total: u64 = shares.values().map(|(_, percent)| percent).sum();
    if shares.is_empty() || total == 0 && !has_others {
        return None;
    }
    let mut left = session % if has_others { total.max(100) } else { total };
    let mut is_drawn = |percent| left.checked_sub(percent).map(|rest| left = rest).is_none();
    Some(shares.into_iter().find(|(_, (_, percent))| is_drawn(*percent)).map(|(name, _)| name))
}

/// The `drawn` version, unless all its engines are down or too small, and another's can answer.
fn settle<'a>(
    workers: impl Iterator<Item = &'a (Traits, Reach)> + Clone,
    drawn: Option<&'a str>,
    window: u32,
    session: u64,
) -> Option<&'a str> {
    let fits = |it: &Traits| it.window.is_none_or(|its| its >= window);
    let own = || workers.clone().filter(|(it, _)| it.version() == drawn);
    if own().any(|(_, reach)| *reach > Reach::Closed) && own().any(|(it, _)| fits(it)) {
        return drawn;
    }
    let preference = |it: &&Traits| {
        let lot =
            |version| (session ^ TenantTag::of(version).0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        it.share.as_ref().map(|(version, percent)| (*percent == 0, lot(version)))
    };
    let others = workers.clone().filter(|(it, reach)| *reach == Reach::Open && fits(it));
    others.map(|(it, _)| it).min_by_key(preference).map_or(drawn, Traits::version)
}
