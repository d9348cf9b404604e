//! Which of a model's engines may answer a request.

use super::{Names, Reach, Served, lots};
use crate::engine::Offer;
use crate::ledger::{Sense, Traits};
use crate::{Namespace, Tenant, TenantTag};

/// The room that is sought for an answer without a limit. Asking for all that the largest window
/// has would leave every other engine idle.
const OPEN_ANSWER_TOKENS: u32 = 8192;
/// The room that it makes do with while the engines that have more are full.
const SCANT_ANSWER_TOKENS: u32 = 1024;
/// Where no engine has the room that is wanted, those count as the largest that lack no more than
/// one part in so many of its room. Windows that follow free memory all differ a little.
const ALIKE: u32 = 16;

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
    windows: Windows,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Windows {
    least: u32,
    /// That of the engines which are tried first.
    sought: u32,
}

impl Needs {
    pub fn are_met_by(&self, offer: &Offer) -> bool {
        let version = offer.share().map(|(version, _)| version);
        self.alias.as_ref().is_none_or(|name| offer.aliases.contains(name))
            && self.adapter.as_ref().is_none_or(|name| offer.adapters.contains(name))
            && self.namespace.as_ref().is_none_or(|namespace| offer.keeps_apart(namespace))
            && self.version.as_ref().is_none_or(|wanted| wanted.as_deref() == version)
            && offer.window.is_none_or(|window| window >= self.windows.least)
    }

    /// Whether an engine that meets them may still be second choice.
    pub fn seek_more(&self) -> bool {
        self.windows.sought > self.windows.least
    }

    pub fn find_room_in(&self, offer: &Offer) -> bool {
        offer.window.is_none_or(|window| window >= self.windows.sought)
    }
}

impl Wish {
    /// The window for its prompt and so long an answer, or nearly the `largest` if that is less.
    fn window(&self, answer_tokens: u32, largest: u32) -> u32 {
        match self.prompt_tokens.saturating_add(answer_tokens) {
            whole if whole <= largest => whole,
            _ => largest - largest.saturating_sub(self.prompt_tokens) / ALIKE,
        }
    }
}

impl Traits {
    pub(super) fn version(&self) -> Option<&str> {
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
            (needs.version, needs.windows) =
                served.choose(needs.wish, tenant, needs.namespace.as_ref());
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

    pub fn needs(&self, wish: Wish, namespace: &Namespace) -> Needs {
        let tenant = &namespace.tenant;
        let takes_salts = self.workers_for(tenant).any(|(it, _)| !it.ignores_salts);
        let namespace = takes_salts.then_some(namespace);
        let named = |sense| (self.sense == sense).then(|| self.name.to_string());
        let (version, windows) = self.choose(wish, tenant, namespace);
        Needs {
            alias: named(Sense::Alias),
            adapter: named(Sense::Adapter),
            namespace: namespace.cloned(),
            wish,
            version,
            windows,
        }
    }

    /// The version and the windows. Engines that are out of reach count too, so that a request
    /// waits for them rather than getting a lesser engine's refusal, or part of an answer.
    fn choose(
        &self,
        wish: Wish,
        tenant: &Tenant,
        kept_apart: Option<&Namespace>,
    ) -> (Option<Option<String>>, Windows) {
        let needs_salts = kept_apart.is_some_and(|it| !it.salt.is_empty());
        let workers = self.workers_for(tenant).filter(|(it, _)| !(needs_salts && it.ignores_salts));
        // A prompt that fits no window goes where none is known, or to a largest for the refusal.
        let largest = workers.clone().filter_map(|(it, _)| it.window).max().unwrap_or(0);
        let has_unknown = workers.clone().any(|(it, _)| it.window.is_none());
        let largest = if has_unknown && wish.prompt_tokens >= largest { u32::MAX } else { largest };
        let window = wish.window(wish.answer_tokens.unwrap_or(1), largest);

        // Versions that are down keep their sessions in the draw, and lend them out afterwards.
        let shares = (workers.clone())
            .filter_map(|(it, reach)| Some((it.share.as_ref()?, *reach > Reach::Closed)));
        let has_others = workers.clone().any(|(it, _)| it.share.is_none());
        let drawn = lots::draw(lots::percentages(shares), has_others, &self.lots, wish.session);
        let version = drawn.map(|drawn| settle(workers.clone(), drawn, window, wish.session));
        let mut windows = Windows { least: window, sought: window };
        if wish.answer_tokens.is_none() {
            let is_ours = |it: &Traits| version.is_none_or(|version| it.version() == version);
            let at_hand = workers.filter(|(it, reach)| *reach > Reach::Awaited && is_ours(it));
            let at_hand = at_hand.filter_map(|(it, _)| it.window).max().unwrap_or(0);
            windows.least = window.max(wish.window(SCANT_ANSWER_TOKENS, at_hand));
            windows.sought = window.max(wish.window(OPEN_ANSWER_TOKENS, at_hand));
        }
        (version.map(|version| version.map(str::to_owned)), windows)
    }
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
