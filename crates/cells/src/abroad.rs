//! The names and engines of other cells, which count even while those are lost.

use std::collections::BTreeMap;
use std::sync::Arc;

use quillpath_core::names::{Abroad, Access, Names, Served, Standing};
use quillpath_core::wire::{CellModel, Itinerary};
use quillpath_node::ledger::unix_time;

use crate::Cells;
use crate::peers::misfit;
use crate::policy::helm;
use crate::review::{State, View};

/// Each other cell's, as they were last heard of.
pub type Models = BTreeMap<Arc<str>, Arc<[CellModel]>>;

impl Cells {
    /// Notes what other routers now say, and gives the `view` all that is remembered.
    pub(crate) fn remember(&self, state: &mut State, view: &mut View) {
        let State { peers, models, profile, pulse, first_cells, .. } = state;
        // The last of a cell's routers counts. One that has just begun may know of no model.
        let mut live = Vec::from_iter(peers.live().filter(|it| !it.profile.models.is_empty()));
        live.sort_by_key(|it| (it.pulse.takes_requests, it.pulse.workers));
        let said = BTreeMap::from_iter(live.iter().map(|it| (it.cell(), &it.profile.models[..])));
        for (&cell, &theirs) in &said {
            if models.get(cell).is_none_or(|it| **it != *theirs) {
                models.insert(cell.clone(), theirs.into());
            }
        }
        for (cell, theirs) in peers.live().flat_map(|it| &it.profile.absent) {
            models.entry(cell.clone()).or_insert_with(|| theirs.clone());
        }
        for contact in peers.live() {
            models.entry(contact.cell().clone()).or_default();
        }
        let ledger = self.directory.ledger().get();
        models.retain(|cell, _| {
            *cell != self.me.cell && ledger.members.lists_cell(cell) != Some(false)
        });
        let listed = || ledger.members.cells().filter(|it| **it != self.me.cell);
        if pulse.takes_requests {
            first_cells.get_or_insert_with(|| listed().cloned().collect());
        }
        // A cell that joins later is listed a moment before it is heard from.
        view.lacks_names = listed().any(|cell| {
            !models.contains_key(cell) && first_cells.as_ref().is_none_or(|it| it.contains(cell))
        });
        for (cell, theirs) in &*models {
            let is_heard = said.contains_key(cell) && misfit(&profile.models, theirs).is_none();
            let access = match view.routes.contains_key(cell) {
                true => Access::Open,
                false if is_heard => Access::Shut,
                false => Access::Lost,
            };
            view.abroad.push((cell.clone(), access, theirs.clone()));
        }
    }

    /// Keeps the fleet's lots in the ledger, so that each change of shares deals on from the last.
    /// Cells that are parted would undo each other's, so a router that misses any leaves them alone.
    pub(crate) fn record_lots(&self) {
        let names = &self.state.lock().names.clone();
        let view = self.view.read();
        if view.lacks_names || view.abroad.iter().any(|it| it.1 == Access::Lost) {
            return;
        }
        let widen = |it| view.widen(&self.me.cell, names, it, &Itinerary::default());
        let models = Vec::from_iter(names.models(Standing::Present).map(widen));
        drop(view);
        for model in models {
            if let Some(lots) = model.unrecorded_lots() {
                let ledger = self.directory.ledger();
                ledger.change(|it| it.set_lots(&model.name, lots.clone(), unix_time()));
            }
        }
    }

    fn any_abroad(&self, is_it: impl Fn(&CellModel) -> bool) -> bool {
        self.view.read().abroad.iter().flat_map(|it| &*it.2).any(is_it)
    }

    /// Whether another cell serves this name, or awaits workers that do.
    pub fn knows(&self, name: &str) -> bool {
        self.any_abroad(|model| match model.lineup(name) {
            Some(lineup) => !lineup.is_withdrawn(),
            None => model.served_as.iter().chain([&model.name]).any(|it| **it == *name),
        })
    }

    /// The models that have workers in another cell which takes requests.
    pub fn open_models(&self) -> Vec<Arc<str>> {
        let view = self.view.read();
        let open = view.abroad.iter().filter(|it| it.1 == Access::Open);
        let served = open.flat_map(|it| &*it.2).filter(|it| !it.served_as.is_empty());
        served.map(|it| it.name.clone()).collect()
    }

    /// Whether any name may be that of a lost cell.
    pub fn lacks_names(&self) -> bool {
        self.view.read().lacks_names
    }

    /// Whether another cell may ever have served this name.
    pub fn has_known(&self, name: &str) -> bool {
        self.lacks_names() || self.any_abroad(|model| model.lineup(name).is_some())
    }

    /// Whether a home with no workers for this model itself says when a request is to leave. Only it
    /// knows whether an engine is still at work on the request, or has died of it.
    pub(crate) fn hands_back(&self, models: &[CellModel], name: Option<&str>) -> bool {
        let mut meant =
            models.iter().filter(|it| name.is_none_or(|name| it.lineup(name).is_some()));
        meant.any(|it| it.definition.spec("").is_engine())
            && !self.any_abroad(|it| it.lineups.is_empty() && !it.served_as.is_empty())
    }

    /// A name with its engines in all cells, as a request with this `past` can use them.
    pub fn widen(&self, names: &Names, served: &Arc<Served>, past: &Itinerary) -> Arc<Served> {
        self.view.read().widen(&self.me.cell, names, served, past)
    }
}

impl View {
    fn widen(
        &self,
        own: &str,
        names: &Names,
        served: &Arc<Served>,
        past: &Itinerary,
    ) -> Arc<Served> {
        if !served.model.is_engine() {
            return served.clone();
        }
        let spec = &served.model;
        let is_same = |it: &&CellModel| *it.name == spec.name && it.definition == spec.definition();
        let abroad = |name: &str| {
            let cells = self.abroad.iter().filter(|it| !past.unfit.contains(&it.0));
            Vec::from_iter(cells.filter_map(|(cell, access, models)| {
                let access = if past.failed.contains(cell) { Access::Lost } else { *access };
                Some(Abroad { cell, access, lineup: models.iter().find(is_same)?.lineup(name)? })
            }))
        };
        names.in_fleet(served, own, abroad).into()
    }

    /// Words for what this router's `cell` would go on answering if it were drained.
    pub fn served_only_by(&self, cell: &str, names: &Names, models: &[CellModel]) -> Vec<String> {
        let stays = |cell| self.courses.get(cell).is_some_and(|it| !helm::is_draining(it));
        let others =
            Vec::from_iter(self.abroad.iter().filter(|it| stays(&it.0)).flat_map(|it| &*it.2));
        let mut words = Vec::new();
        for own in models.iter().flat_map(|it| &it.lineups) {
            for name in own.names() {
                let Some(served) = names.get(name) else { continue };
                let whole = self.widen(cell, names, served, &Itinerary::default());
                let able = others.iter().filter(|it| it.served_as.binary_search(name).is_ok());
                // A cell that does not describe its engines is judged by its names.
                let able = Vec::from_iter(able.map(|it| it.lineup(name).unwrap_or(own)));
                words.extend(own.beyond(&whole, &able));
            }
        }
        words
    }
}
