//! An engine's stream in a fleet of cells, which another router may have begun, or may have to finish.

use std::sync::Arc;

use bytes::Bytes;
use quillpath_api::{Refusal, RefusalKind, Request};
use quillpath_cells::Passage;
use quillpath_core::offer::Offer;
use quillpath_core::wire::{Stride, Update};
use quillpath_routing::{self as routing, Input, Pool};

pub fn engine_passage(request: &Request) -> Option<&Arc<Passage>> {
    request.pass.passage.as_ref().filter(|_| request.model.is_engine())
}

pub struct Crossing {
    passage: Arc<Passage>,
    /// How many of the earlier router's pieces have been given again.
    repeated: usize,
    /// What the latest input adds to the trail, and after how many of its bytes.
    news: Option<(u32, Bytes)>,
}

impl Crossing {
    /// `None` for any other request. If another router began the stream, `state` takes it over.
    pub fn of(
        request: &Request,
        state: &mut routing::Request,
        pool: &Pool,
    ) -> Result<Option<Box<Self>>, Refusal> {
        let Some(passage) = engine_passage(request).filter(|_| request.is_streamed) else {
            return Ok(None);
        };
        if let Some(begun) = &passage.begun {
            state.take_over(
                begun.trail.clone(),
                begun.offer.clone().ok_or(RefusalKind::EngineLost)?,
            );
            let slots = Vec::from_iter(pool.loads().map(|(slot, _)| slot));
            let mut offers = slots.into_iter().filter_map(|slot| pool.offer(slot));
            // Waiting for one would use up the time in which a third cell could be asked.
            if !state.needs_mut().is_some_and(|needs| offers.any(|it| needs.are_met_by(&it))) {
                return Err(RefusalKind::EngineLost.into());
            }
        }
        Ok(Some(Self { passage: passage.clone(), repeated: 0, news: None }.into()))
    }

    /// A translated stream begins with the pieces that the earlier router had.
    pub fn next_earlier(&mut self) -> Option<Bytes> {
        let events = self.passage.begun.as_ref()?.events.get(self.repeated)?;
        self.repeated += 1;
        Some(events.clone())
    }

    pub fn see(&mut self, input: &Input) {
        self.news = match input {
            Input::Update(_, Update::RelayTraced { kept, trail, .. }) => {
                Some((*kept, trail.clone()))
            }
            _ => None,
        };
    }

    /// Notes the piece that the latest input led to.
    pub fn note(&mut self, events: &Bytes, offer: &Option<Arc<Offer>>, binds: bool) {
        let (kept, trail) = self.news.take().unwrap_or((u32::MAX, Bytes::new()));
        let offer = offer.as_ref().filter(|_| kept == 0).cloned();
        let events = Some(events.clone());
        self.passage.note(Stride { kept, trail, offer, events, binds, charged: 0 });
    }
}
