//! Which of a model's engines may answer a request.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::{Names, Reach, Served, lots};
use crate::ledger::{Sense, Shares, Traits};
use crate::offer::{Manner, Offer, admits};
use crate::task::Task;
use crate::weights::Print;
use crate::{Namespace, Tenant};

/// Only an engine can count an image. This is the most that Qwen's models make of one.
const IMAGE_TOKENS: u32 = 16_384;
/// A model may make so many tokens of what is one in another vocabulary, such as a number's digits.
const GUESS_ERROR: u32 = 4;
/// A request leaves a quiet version only with so little time left, which another version needs to
/// begin its answer.
const LAST_MOMENT: Duration = Duration::from_millis(2500);
/// Where no engine has the room that is wanted, those count as the largest that lack no more than
/// one part in so many of its room. Windows that follow free memory all differ a little.
pub(super) const ALIKE: u32 = 16;

/// What a request brings to the choice.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Wish {
    pub prompt_tokens: u32,
    /// They were counted in another vocabulary than its engine's.
    pub is_guessed: bool,
    /// The parts that those leave out, such as images.
    pub images: u32,
    /// None if the answer may fill the window.
    pub answer_tokens: Option<u32>,
    /// A hash of what all of its session's requests have in common.
    pub session: u64,
}

/// What tells the engines that may answer a request from the others of its model.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Needs {
    pub task: Task,
    pub alias: Option<String>,
    pub adapter: Option<String>,
    /// What an engine must keep apart. It is left out if none could, so that one words the refusal.
    pub namespace: Option<Namespace>,
    /// The engines for which it has a body, if the router has written those.
    pub manners: Option<Vec<Manner>>,
    /// The version that its client has asked for.
    asked: Option<String>,
    wish: Wish,
    is_pressed: bool,
    pub claim: Claim,
    fit: Fit,
    /// Of the engine that began its answer.
    begun_on: Option<Arc<Offer>>,
}

/// Whether a window will do that is only nearly the largest.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Claim {
    /// It will, until the answer has filled it.
    #[default]
    Deferred,
    /// Only if no engine with the largest is free, since its stream could not move there later.
    Early,
    /// It will not.
    Made,
    /// It will, since no engine with the largest has taken the answer in time.
    Waived,
}

/// The part that changes as engines come and go.
#[derive(Clone, Debug, Default, PartialEq)]
struct Fit {
    /// The version that its session falls to, or `Some(None)` for any that sets no share.
    version: Option<Option<String>>,
    /// The version of all the engines that could then answer, if they have one.
    weights: Option<String>,
    shares: Option<Arc<Shares>>,
    /// Another version could answer, should that one be silent for too long.
    has_fallback: bool,
    /// The window that it needs in any cell, and the one that it waits for in this one.
    window: u32,
    least_window: u32,
    /// The one in this cell at which its answer may end.
    full_window: u32,
    has_lesser_window: bool,
}

impl Needs {
    pub fn are_met_by(&self, offer: &Offer) -> bool {
        let version = offer.share(self.fit.shares.as_deref()).map(|(version, _)| version);
        !offer.unserved.contains(self.task)
            && self.alias.as_ref().is_none_or(|name| offer.aliases.contains(name))
            && self.adapter.as_ref().is_none_or(|name| offer.adapters.contains(name))
            && self.namespace.as_ref().is_none_or(|namespace| offer.keeps_apart(namespace))
            && self.manners.as_ref().is_none_or(|all| all.contains(&offer.manner()))
            && self.fit.version.as_ref().is_none_or(|wanted| wanted.as_deref() == version)
            && (self.asked.is_none() || self.asked == offer.version)
            && offer.has_window(self.fit.least_window)
            && (self.claim != Claim::Made || offer.has_window(self.fit.full_window))
            && self.begun_on.as_ref().is_none_or(|first| {
                offer.continues_streams
                    && (&offer.version, offer.manner()) == (&first.version, first.manner())
                    && Print::compare(&offer.print, &first.print) != Some(false)
            })
    }

    /// Those of one cell's `workers` that have its version and may serve it, and the least window
    /// that it takes among them, with the full one.
    fn among<'a>(
        &'a self,
        fit: &'a Fit,
        workers: &'a [(Traits, Reach)],
        tenant: &'a Tenant,
    ) -> (impl Iterator<Item = &'a (Traits, Reach)> + Clone, [u32; 2]) {
        let ours = workers.iter().filter(move |(it, _)| {
            admits(it.only_tenant.as_deref(), tenant)
                && it.may_serve(self)
                && fit.version.as_ref().is_none_or(|wanted| wanted.as_deref() == it.version())
        });
        let largest = ours.clone().filter_map(|(it, _)| it.window).max().unwrap_or(0);
        let full = self.wish.most_tokens(self.wish.room()).min(largest);
        let least = self.wish.window(self.wish.room(), largest);
        (ours, [least, full].map(|it| fit.window.max(it)))
    }

    fn can_begin_on(&self, (engine, reach): &(Traits, Reach), window: u32) -> bool {
        *reach > Reach::Awaited
            && engine.has_window(window)
            && self.manners.as_ref().is_none_or(|all| all.contains(&engine.manner()))
    }

    /// Its answer has begun on this engine, so only one with the same weights may finish it.
    pub fn keep_to(&mut self, offer: Arc<Offer>) {
        let Fit { least_window, full_window, .. } = self.fit;
        self.fit = Fit { least_window, full_window, ..Fit::default() };
        self.begun_on.get_or_insert(offer);
    }

    /// An answer that fills a smaller window is to go on elsewhere.
    pub fn full_window(&self) -> u32 {
        if self.claim == Claim::Waived { 0 } else { self.fit.full_window }
    }

    /// Whether an engine could take it that has less room for its answer than another.
    pub fn may_lack_room(&self) -> bool {
        self.fit.has_lesser_window
    }

    /// The version of the weights that is to answer, if only one can.
    pub fn version(&self) -> Option<&str> {
        self.fit.weights.as_deref()
    }

    /// Whether it will have an engine before its deadline, even if it finds none now.
    pub fn has_fallback(&self) -> bool {
        self.fit.has_fallback || self.claim == Claim::Made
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

    /// Its prompt and so long an answer, however wrong a guess is.
    fn most_tokens(&self, answer_tokens: u32) -> u32 {
        let error = if self.is_guessed { GUESS_ERROR } else { 1 };
        self.prompt_tokens.saturating_mul(error).saturating_add(answer_tokens)
    }

    /// The most that it may need beyond its prompt's tokens.
    fn room(&self) -> u32 {
        let images = self.images.saturating_mul(IMAGE_TOKENS);
        self.answer_tokens.map_or(u32::MAX, |it| it.saturating_add(images))
    }
}

impl Traits {
    fn manner(&self) -> Manner {
        Manner {
            kind: self.kind,
            cannot_force_calls: self.cannot_force_calls,
            reasoning: self.reasoning,
        }
    }

    fn may_serve(&self, Needs { namespace, asked, .. }: &Needs) -> bool {
        (!self.ignores_salts || namespace.as_ref().is_none_or(|it| it.salt.is_empty()))
            && (asked.is_none() || *asked == self.weights)
    }

    pub(super) fn has_window(&self, tokens: u32) -> bool {
        self.window.is_none_or(|window| window >= tokens)
    }

    pub(super) fn version(&self) -> Option<&str> {
        self.share.as_ref().map(|(version, _)| &**version)
    }
}

impl Names {
    /// What a request for `model` has asked for, unless its answer has begun or the name has moved.
    pub fn asked_for(&self, needs: &Needs, model: &str) -> Option<&Arc<Served>> {
        let (name, sense) = match (&needs.adapter, &needs.alias) {
            (Some(name), _) => (&**name, Sense::Adapter),
            (_, Some(name)) => (&**name, Sense::Alias),
            _ => (model, Sense::Own),
        };
        let served = self.get(name).filter(|_| needs.begun_on.is_none());
        served.filter(|it| (it.sense, &*it.model.name) == (sense, model))
    }
}

impl Served {
    /// Chooses again for a request that looks for an engine, since its version may have come or gone.
    pub fn renew(&self, needs: &mut Needs, tenant: &Tenant, time_left: Duration) {
        needs.is_pressed |= time_left <= LAST_MOMENT;
        needs.fit = self.choose(needs, tenant);
    }

    /// The other cells that could begin on the request now, if this one cannot.
    pub fn better_cells(&self, needs: &Needs, tenant: &Tenant) -> Vec<Arc<str>> {
        let can_begin = |workers| {
            let (mut ours, windows) = needs.among(&needs.fit, workers, tenant);
            ours.any(|it| needs.can_begin_on(it, windows[usize::from(needs.claim == Claim::Made)]))
        };
        if self.abroad.is_empty() || can_begin(self.own_workers()) {
            return Vec::new();
        }
        let able = self.abroad.iter().filter(|(_, at)| can_begin(&self.workers[at.clone()]));
        able.map(|(cell, _)| cell.clone()).collect()
    }

    /// An adapter's blocks differ from its model's, so it gets a namespace of its own.
    pub fn divide(&self, namespace: &mut Namespace) {
        if self.sense == Sense::Adapter {
            namespace.salt = format!("\0{}:{}{}", self.name.len(), self.name, namespace.salt);
        }
    }

    pub fn needs(&self, wish: Wish, namespace: &Namespace) -> Needs {
        self.needs_within(None, wish, namespace)
    }

    pub(super) fn needs_within(
        &self,
        asked: Option<String>,
        wish: Wish,
        namespace: &Namespace,
    ) -> Needs {
        let tenant = &namespace.tenant;
        let takes_salts = self.workers_for(tenant).any(|(it, _)| !it.ignores_salts);
        let has_own = namespace.salt.is_empty() && self.has_own_engine(tenant);
        let namespace = (takes_salts || has_own).then_some(namespace);
        let named = |sense| (self.sense == sense).then(|| self.name.to_string());
        let needs = Needs {
            asked,
            task: Task::Generate,
            alias: named(Sense::Alias),
            adapter: named(Sense::Adapter),
            namespace: namespace.cloned(),
            manners: None,
            wish,
            is_pressed: false,
            claim: Claim::Deferred,
            begun_on: None,
            fit: Fit::default(),
        };
        Needs { fit: self.choose(&needs, tenant), ..needs }
    }

    pub fn manners(&self, tenant: &Tenant) -> BTreeSet<Manner> {
        self.workers_for(tenant).map(|(it, _)| it.manner()).collect()
    }

    /// Whether an engine of this manner can meet the needs, if only once it is back.
    pub fn can_meet(&self, needs: &Needs, tenant: &Tenant, manner: Manner) -> bool {
        let Fit { version, least_window, .. } = &needs.fit;
        self.workers_for(tenant).any(|(it, _)| {
            it.manner() == manner
                && it.may_serve(needs)
                && version.as_ref().is_none_or(|wanted| wanted.as_deref() == it.version())
                && it.has_window(*least_window)
        })
    }

    /// The version and the window. Engines that are out of reach count too, so that a request
    /// waits for them rather than getting a lesser engine's refusal, or part of an answer.
    fn choose(&self, needs: &Needs, tenant: &Tenant) -> Fit {
        let Needs { wish, is_pressed, .. } = *needs;
        let workers = self.workers_for(tenant).filter(|(it, _)| it.may_serve(needs));
        // A prompt that fits no window goes where none is known, or to a largest for the refusal.
        let largest = workers.clone().filter_map(|(it, _)| it.window).max().unwrap_or(0);
        let has_unknown = workers.clone().any(|(it, _)| it.window.is_none());
        let largest = if has_unknown && wish.prompt_tokens >= largest { u32::MAX } else { largest };
        let window = wish.window(wish.answer_tokens.unwrap_or(1), largest);

        // Versions that are down keep their sessions in the draw, and lend them out afterwards.
        let shares = (workers.clone())
            .filter_map(|(it, reach)| Some((it.share.as_ref()?, *reach > Reach::Closed)));
        let drawn = lots::draw(lots::percentages(shares), &self.lots, wish.session);
        let drawn = drawn.map(|own| own.or_else(|| self.taker_of_rest(workers.clone())));
        let drawn = drawn.filter(|_| needs.asked.is_none());
        let is_live = |least: Reach, drawn: Option<&str>| {
            let own = || workers.clone().filter(|(it, _)| it.version() == drawn);
            own().any(|(_, reach)| *reach >= least) && own().any(|(it, _)| it.has_window(window))
        };
        let other = drawn.and_then(|drawn| {
            let others = workers.clone().filter(|(it, reach)| {
                it.version() != drawn && *reach == Reach::Open && it.has_window(window)
            });
            others.map(|(it, _)| it).min_by_key(|it| self.precedence(it)).map(Traits::version)
        });
        let least = if is_pressed { Reach::Stalled } else { Reach::Quiet };
        let stays = is_live(least, drawn.flatten());
        let version = other.filter(|_| !stays).or(drawn);
        // A lease lapses a moment before its worker is called quiet.
        let has_fallback = other.is_some() && stays && !is_pressed;

        let (version, shares) = (version.map(|it| it.map(str::to_owned)), self.shares.clone());
        let mut fit = Fit { version, shares, has_fallback, window, ..Fit::default() };
        fit.window = window.max(self.window_abroad(needs, &fit, tenant));
        let (ours, [least_window, full_window]) = needs.among(&fit, self.own_workers(), tenant);
        // A mere doubt of the count takes no stream from a window that is nearly the full one.
        let counted = full_window.min(wish.prompt_tokens.saturating_add(wish.room()));
        let wanted = counted.max(full_window - full_window / ALIKE);
        let has_lesser_window =
            ours.clone().any(|(it, _)| it.has_window(least_window) && !it.has_window(wanted));
        let is_any_up = ours.clone().any(|(_, reach)| *reach > Reach::Closed);
        let likely = ours.filter(|(_, reach)| *reach > Reach::Closed || !is_any_up);
        let named = likely.map(|(it, _)| it.weights.as_ref());
        let weights = named.reduce(|all, it| all.filter(|_| all == it)).flatten().cloned();
        Fit { weights, least_window, full_window, has_lesser_window, ..fit }
    }

    /// The greatest of the least windows that it would take in other cells. Only cells that could
    /// begin on it now count, so that it waits for none.
    fn window_abroad(&self, needs: &Needs, fit: &Fit, tenant: &Tenant) -> u32 {
        let least_in = |(_, at): &(_, Range<usize>)| {
            let (mut theirs, [least, _]) = needs.among(fit, &self.workers[at.clone()], tenant);
            theirs.any(|it| needs.can_begin_on(it, least)).then_some(least)
        };
        self.abroad.iter().filter_map(least_in).max().unwrap_or(0)
    }
}
