//! Choosing engines in a fleet that splits prefill from decoding.
//!
//! Each side is searched as if it were the whole fleet, so it is chosen by its own cache and load.
//! See journal/split-prefill.md.

use std::sync::Arc;

use foldhash::HashSet;

use super::admission::Ticket;
use super::endpoints::Endpoint;
use super::{Candidate, Obstacle, Pool, Query, Route, Search};
use quillpath_core::offer::{EngineRole, Offer};
use quillpath_core::scheduler::SHORT_TOKENS;
use quillpath_core::wire::{Leg, Slot, TokenSources};

/// A decoder computes a quarter of a prompt itself, within these bounds. That lengthens one of its
/// steps by about as much as the hop would take.
const KEPT_TOKENS: [u32; 2] = [256, SHORT_TOKENS];
/// A prefiller computes at most so many times what the best decoder lacks.
const MOST_REPEATED: u32 = 4;
/// A decoder takes so many tokens from a prefiller in the time that computing one would take.
const TAKEN_A_TOKEN: u32 = 20;

pub(super) struct Side {
    pub slots: Arc<Vec<Slot>>,
    members: HashSet<Slot>,
}

pub(super) struct Sides {
    /// Both of these include the engines that have no role.
    prefilling: Side,
    answering: Side,
    decoders: Side,
    all: Side,
}

impl Sides {
    /// None unless some engine has a role.
    pub fn of(engines: impl Iterator<Item = (Slot, Option<EngineRole>)> + Clone) -> Option<Self> {
        engines.clone().find_map(|(_, role)| role)?;
        let side = |belongs: fn(Option<EngineRole>) -> bool| {
            let members: HashSet<_> =
                engines.clone().filter(|it| belongs(it.1)).map(|it| it.0).collect();
            Side { slots: Arc::new(members.iter().copied().collect()), members }
        };
        Some(Self {
            prefilling: side(|role| role != Some(EngineRole::Decode)),
            answering: side(|role| role != Some(EngineRole::Prefill)),
            decoders: side(|role| role == Some(EngineRole::Decode)),
            all: side(|_| true),
        })
    }
}

/// The engines that one search may choose from.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub(super) side: &'a Side,
    pub(super) suits: &'a dyn Fn(&Offer) -> bool,
    /// A prefiller computes what they lack.
    pub(super) is_prefilled: bool,
}

impl<'a> Search<'a> {
    fn within(self, side: &'a Side, suits: &'a dyn Fn(&Offer) -> bool, leg: Leg) -> Self {
        Self { scope: Some(Scope { side, suits, is_prefilled: leg == Leg::Decode }), ..self }
    }

    fn adapter(&self) -> Option<&'a str> {
        self.needs?.adapter.as_deref()
    }

    pub(super) fn covers(&self, slot: Slot) -> bool {
        self.scope.is_none_or(|it| it.side.members.contains(&slot))
    }

    pub(super) fn is_prefilled(&self) -> bool {
        self.scope.is_some_and(|it| it.is_prefilled)
    }

    /// The work that these sources come to.
    pub(super) fn work(&self, tokens: TokenSources) -> TokenSources {
        let each = if self.is_prefilled() { TAKEN_A_TOKEN } else { 1 };
        TokenSources { computed: tokens.computed.div_ceil(each), ..tokens }
    }
}

/// One request's search in such a fleet.
pub(super) struct Pairing<'a> {
    pub pool: &'a Pool,
    pub sides: &'a Sides,
    pub query: &'a Query<'a>,
    pub search: Search<'a>,
    pub ticket: &'a Ticket,
    pub is_wanted: &'a dyn Fn(&Candidate) -> bool,
}

fn works_alone(offer: &Offer) -> bool {
    !offer.needs_partner()
}

/// Whether other engines would fare no better.
fn is_settled(outcome: &Result<Route, Obstacle>) -> bool {
    !matches!(outcome, Err(Obstacle::NoWorker | Obstacle::Workers { .. }))
}

impl Pairing<'_> {
    fn route(
        &mut self,
        (side, leg): (&Side, Leg),
        suits: &dyn Fn(&Offer) -> bool,
        is_good: &dyn Fn(&Candidate) -> bool,
    ) -> Result<Route, Obstacle> {
        let search = self.search.within(side, suits, leg);
        self.search.is_first = false;
        let is_wanted = |it: &Candidate| is_good(it) && (self.is_wanted)(it);
        let route = self.pool.route(self.query, search, self.ticket, is_wanted)?;
        let has_no_role = leg == Leg::Prefill && self.sides.answering.members.contains(&route.slot);
        Ok(Route { leg: if has_no_role { Leg::Whole } else { leg }, ..route })
    }

    /// Places a request that this `prefiller` has a ticket for.
    pub fn decoder_for(&mut self, prefiller: &Offer) -> Result<Route, Obstacle> {
        let adapter = self.search.adapter();
        let pairs = |it: &Offer| it.pairs_with(prefiller, adapter);
        self.route((&self.sides.decoders, Leg::Decode), &pairs, &|_| true)
    }

    /// Places a request that has no ticket. With a prefiller comes a decoder that pairs with it.
    pub fn begin(&mut self, may_split: bool) -> Result<(Route, Option<Slot>), Obstacle> {
        let Self { pool, sides, query, search, .. } = *self;
        let decoders = pool.weigh(query, search.within(&sides.decoders, &|_| true, Leg::Decode));
        let sound = || decoders.iter().filter(|it| !it.is_suspect);
        let lacking = query.tokens as u32 - sound().map(|it| it.tokens.fast).max().unwrap_or(0);
        let kept = (query.tokens as u32 / 4).clamp(KEPT_TOKENS[0], KEPT_TOKENS[1]);
        if may_split && lacking <= kept {
            let has_nearly_all = |it: &Candidate| !it.is_suspect && it.tokens.computed <= kept;
            let stay = self.route((&sides.answering, Leg::Whole), &works_alone, &has_nearly_all);
            if is_settled(&stay) {
                return Ok((stay?, None));
            }
        }

        // No blocks are pinned for a request that no decoder could take. Nor does one that
        // waits for a seat leave for a prefiller, only to come back.
        let mut partners = Vec::from_iter(decoders.iter().filter_map(|it| {
            let offer = pool.offer(it.slot)?;
            (offer.needs_partner() || may_split && !it.is_suspect).then_some((it, offer))
        }));
        let mut split = Err(match partners.is_empty() {
            true => Obstacle::NoWorker,
            false => Obstacle::Workers { excess_s: 0.0 },
        });
        partners.retain(|(it, _)| it.estimate.has_room && (self.is_wanted)(it));
        let partner_of =
            |offer: &Offer| partners.iter().find(|it| it.1.pairs_with(offer, search.adapter()));
        if !partners.is_empty() {
            let is_forced = partners.iter().any(|it| it.1.needs_partner());
            split = self.route(
                (&sides.prefilling, Leg::Prefill),
                &|it| it.role.is_none() || partner_of(it).is_some(),
                &|it| is_forced || !it.is_suspect && it.tokens.computed / MOST_REPEATED <= lacking,
            );
        }
        if is_settled(&split) {
            let route = split?;
            let partner = pool.offer(route.slot).and_then(|it| Some(partner_of(&it)?.0.slot));
            return Ok((route, partner));
        }

        // A prefiller answers if the decoders have failed, but not if they are only full.
        let is_only_full = |slot| {
            let works = |it: &Endpoint| Some(!it.load.stalled && it.suspect_until <= query.now);
            pool.endpoints.read(slot, works) == Some(true)
        };
        let has_decoder = decoders
            .iter()
            .any(|it| !it.is_suspect || search.lender == Some(it.slot) && is_only_full(it.slot));
        let side = if has_decoder { &sides.answering } else { &sides.all };
        match self.route((side, Leg::Whole), &works_alone, &|_| true) {
            Err(Obstacle::NoWorker) => Ok((split?, None)),
            whole => Ok((whole?, None)),
        }
    }
}
