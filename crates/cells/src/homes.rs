//! What a request asks on its way: which cell is its home, and whether the home keeps it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quillpath_core::Tenant;
use quillpath_core::wire::{CellRouter, Conversation, Forwarded, HomeKey, ToCell};
use quillpath_node::clock;

use crate::link::Link;
use crate::policy::opening::Opening;
use crate::policy::places::{Placing, is_cold};
use crate::review::View;
use crate::{Call, Cells, TICK};

/// What decides where a request goes.
pub struct Bearing {
    pub model: Option<Arc<str>>,
    pub key: HomeKey,
    /// `None` for a request that no cache helps, which any cell may answer.
    pub conversation: Option<Conversation>,
}

impl Cells {
    /// Counts a client's request, and finds its conversation.
    pub fn bearing(&self, tenant: &Tenant, session: Option<&str>, body: &[u8]) -> Bearing {
        self.was_used.store(true, Relaxed);
        let (opening, now) = (Opening::of(tenant.as_str(), session, body), clock::now());
        let (first, session) = (opening.first(), opening.session());
        let (mut key, cells) = (session.unwrap_or(first.key), self.view.read().map.near_cells());
        let warm = self.heat.lock().count(now, key, opening.extent(), cells);
        if let Some(warm) = warm {
            let keys = Vec::from_iter(session.into_iter().chain(opening.keys()));
            let mut heat = self.heat.lock();
            key = heat.deepen(now, warm, &keys).unwrap_or_else(any_key);
            let news = heat.take_news();
            drop(heat);
            if !news.is_empty() {
                let view = self.view.read();
                let links = view.siblings.iter().chain(&view.foreign);
                links.for_each(|link| link.send(ToCell::Hot(news.clone())));
            }
        }
        // A session's side requests are cold, and must not take its main conversation with them.
        let own = HomeKey(key.0.rotate_left(1) ^ first.key.0);
        let conversation = Some(Conversation { key: own, ..first });
        Bearing { model: opening.model.map(Arc::from), key, conversation }
    }

    /// The cell to ask, of those that are not shunned. `None` if none serves the model.
    pub fn home(&self, bearing: &Bearing, shun: &[Arc<str>]) -> Option<Arc<str>> {
        let (map, own) = (&self.view.read().map, &self.me.cell);
        let (model, key) = (bearing.model.as_deref(), bearing.key);
        // After two others have failed, this one is the likeliest to answer.
        let stays = bearing.conversation.is_none() || shun.len() > 1;
        match stays && !shun.contains(own) && map.takes(own, model, key) {
            true => Some(own.clone()),
            false => map.home(key, model, shun).cloned(),
        }
    }

    /// Whether some router of another cell still answers, and takes requests.
    pub fn reaches(&self, cell: &str) -> bool {
        let view = self.view.read();
        let route = view.routes.get(cell).filter(|it| it.is_direct);
        route.is_some_and(|it| it.links.iter().any(|link| !link.is_silent()))
    }

    /// Sends a request to a router of its cell, or one that will pass it on. The first router says
    /// how many have `failed`. Any other says nothing, and its request takes no further detour.
    pub fn call(&self, request: Forwarded, failed: Option<usize>) -> Option<Call> {
        let view = self.view.read();
        let route = view.routes.get(&request.cell).filter(|it| it.is_direct || failed.is_some())?;
        let from = |HomeKey(key)| {
            let (before, after) = route
                .links
                .split_at((key as u32 as usize + failed.unwrap_or(0)) % route.links.len());
            after.iter().chain(before).find(|it| !it.is_silent())
        };
        // The router that had the last turn need not tokenise it again.
        let usual = from(request.home_key)?;
        let other = from(any_key()).filter(|it| it.open_calls() * 3 / 2 + 4 < usual.open_calls());
        let link = other.filter(|_| failed < Some(1)).unwrap_or(usual).clone();
        drop(view);
        self.forwarded.inc();
        Some(link.call(request))
    }

    /// A link on which that router answers, at whatever address.
    pub(crate) fn link_to(&self, router: &CellRouter) -> Option<Arc<Link>> {
        let state = self.state.lock();
        let mut open = state.peers.live().filter(|it| !it.link.sender.is_closed());
        open.find(|it| it.profile.router == *router).map(|it| it.link.clone())
    }

    /// Where a request whose home is this cell is to go instead. `measure` gives the
    /// prompt's tokens, and how many of them this cell lacks. It is seldom awaited.
    pub async fn spill(
        &self,
        request: &Forwarded,
        measure: impl Future<Output = Option<(u32, u32)>>,
    ) -> Option<Arc<str>> {
        let (conversation, model) = (request.conversation?, request.model.as_deref());
        let (own, key) = (&self.me.cell, conversation.key);
        let mut measured = None;
        let mut measure = std::pin::pin!(measure);
        let is_stranger = !conversation.is_first_turn && !self.places.lock().knows(key);
        if is_stranger && let Some(heir) = self.heir(request.home_key, model) {
            let (_, uncached) = *measured.insert(measure.as_mut().await?);
            if Box::pin(self.has_copy(heir.clone(), request, uncached)).await {
                self.places.lock().note(key, Some((heir.clone(), clock::now())));
                self.tell_spill(&self.view.read(), key, &heir);
                return Some(heir);
            }
        }
        let (mut places, (tokens, uncached)) = loop {
            {
                let mut places = self.places.lock();
                let placing = places.find(clock::now(), &self.view.read().map, own, model, key);
                match (placing, measured) {
                    (Placing::Here, _) => return None,
                    (Placing::There(cell), _) => return Some(cell),
                    (Placing::Open, Some(counts)) => break (places, counts),
                    (Placing::Open, None) => {}
                }
            }
            // Another of its requests may be placed meanwhile.
            measured = Some(measure.as_mut().await?);
        };
        let view = &mut *self.view.write();
        let relief = view.map.relief(own, model, key).cloned();
        let relief = relief.filter(|_| is_cold(conversation, tokens, uncached));
        places.note(key, relief.clone().map(|cell| (cell, clock::now())));
        view.map.expect(relief.as_ref().unwrap_or(own), model, uncached);
        relief.inspect(|cell| self.tell_spill(view, key, cell))
    }

    fn tell_spill(&self, view: &View, key: HomeKey, cell: &Arc<str>) {
        self.spilled.inc();
        view.siblings.iter().for_each(|it| it.send(ToCell::Spilled(key, cell.clone())));
    }

    /// Ends once this cell has no workers for the model, unless it hands such requests back.
    pub async fn doubt(&self, model: Option<&str>) {
        loop {
            let doubt = {
                let view = self.view.read();
                model.and_then(|it| view.model_doubts.get(it)).unwrap_or(&view.doubt).child_token()
            };
            doubt.cancelled().await;
            let profile = self.state.lock().profile.clone();
            if !self.hands_back(&profile.models, model) {
                return;
            }
            Box::pin(tokio::time::sleep(TICK)).await;
        }
    }

    /// As [`home`](Self::home), among only these `cells`.
    pub fn home_among(&self, bearing: &Bearing, cells: &[Arc<str>]) -> Option<Arc<str>> {
        let map = &self.view.read().map;
        let others = map.sites.iter().map(|it| it.name()).filter(|it| !cells.contains(it));
        map.home(bearing.key, bearing.model.as_deref(), &Vec::from_iter(others.cloned())).cloned()
    }
}

impl Bearing {
    /// That of a request which is part of no conversation.
    pub fn anywhere(body: &[u8]) -> Self {
        let model = Opening::of("", None, body).model.map(Arc::from);
        Self { model, key: any_key(), conversation: None }
    }
}

fn any_key() -> HomeKey {
    HomeKey(fastrand::u64(..))
}
