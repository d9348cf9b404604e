//! The cells that take requests, and which of them a request goes to.

use std::slice::from_ref;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use quillpath_core::wire::{CellProfile, CellQueue, HomeKey};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::peers::misfit;

/// A cell keeps its cold work while each worker has less than this waiting, in seconds.
const BUSY_S: f32 = 0.25;
/// With more than this it has no room, and work may leave the region.
const FULL_S: f32 = 1.5;
/// Work moves only to a queue that is shorter by this factor.
const GAIN: f32 = 0.75;

#[derive(Clone)]
pub struct Site {
    pub profile: Arc<CellProfile>,
    /// One for each model of the profile.
    pub queues: Vec<CellQueue>,
    pub weight: f32,
    pub fill: f32,
}

impl Site {
    pub fn name(&self) -> &Arc<str> {
        &self.profile.router.cell
    }

    /// `None` unless it serves that name. A request may name no model.
    fn model(&self, name: Option<&str>) -> Option<usize> {
        self.profile.models.iter().position(|model| match name {
            Some(name) => model.served_as.binary_search_by(|it| (**it).cmp(name)).is_ok(),
            None => !model.served_as.is_empty(),
        })
    }

    fn queue(&self, model: Option<&str>) -> Option<CellQueue> {
        self.queues.get(self.model(model)?).copied()
    }

    /// Two independent numbers between 0 and 1.
    fn lots(&self, key: HomeKey) -> [f64; 2] {
        let hash = xxh3_64_with_seed(self.name().as_bytes(), key.0);
        [hash as u32, (hash >> 32) as u32].map(|it| (f64::from(it) + 0.5) / 2f64.powi(32))
    }

    /// Whether it has filled far enough for this key, if the fullest cell has filled to `most`.
    fn admits(&self, key: HomeKey, most: f32) -> bool {
        self.lots(key)[1] * f64::from(most) <= f64::from(self.fill)
    }
}

#[derive(Clone, Default)]
pub struct Map {
    /// That of the router whose map this is.
    pub region: Option<Arc<str>>,
    pub sites: Vec<Site>,
}

impl Map {
    /// Sends no request for a model on whose definition other cells disagree. This router has none
    /// of its own then, and cannot tell which is right.
    pub fn drop_disputed(&mut self) {
        let (mut first, mut disputed) = (HashMap::default(), HashSet::default());
        for model in self.sites.iter().flat_map(|it| &it.profile.models) {
            if !model.served_as.is_empty() {
                let other = *first.entry(&model.name).or_insert(model);
                disputed
                    .extend(misfit(from_ref(other), from_ref(model)).map(|_| model.name.clone()));
            }
        }
        for site in self.sites.iter_mut().filter(|_| !disputed.is_empty()) {
            let models = Arc::make_mut(&mut site.profile).models.iter_mut();
            models.filter(|it| disputed.contains(&it.name)).for_each(|it| it.served_as.clear());
        }
    }

    /// Only then may a request that names no model go to any cell.
    fn has_one_model(&self) -> bool {
        let models = self.sites.iter().flat_map(|it| &it.profile.models);
        let mut names = models.filter(|it| !it.served_as.is_empty()).map(|it| &it.name);
        names.next().is_some_and(|first| names.all(|it| it == first))
    }

    fn site(&self, cell: &str) -> Option<&Site> {
        self.sites.iter().find(|it| **it.name() == *cell)
    }

    pub fn is_near(&self, site: &Site) -> bool {
        site.profile.router.region == self.region
    }

    pub fn is_far(&self, cell: &str) -> bool {
        self.site(cell).is_some_and(|it| !self.is_near(it))
    }

    pub fn near_cells(&self) -> usize {
        self.sites.iter().filter(|it| self.is_near(it)).count()
    }

    /// Whether `cell` serves the model, and has not drained past this key.
    pub fn takes(&self, cell: &str, model: Option<&str>, key: HomeKey) -> bool {
        self.site(cell).is_some_and(|it| it.model(model).is_some() && it.admits(key, 1.0))
    }

    /// Weighted rendezvous hashing, so a cell that comes or goes moves only its own share.
    pub fn home(&self, key: HomeKey, model: Option<&str>, shun: &[Arc<str>]) -> Option<&Arc<str>> {
        self.draw(key, model, |it| !shun.contains(it.name()), |it| self.is_near(it))
    }

    /// The same in the eyes of a router whose own region is gone, so all routers agree on it.
    pub fn heir(
        &self,
        key: HomeKey,
        model: Option<&str>,
        is_left: impl Fn(&Site) -> bool,
    ) -> Option<&Arc<str>> {
        self.draw(key, model, is_left, |_| false)
    }

    fn draw(
        &self,
        key: HomeKey,
        model: Option<&str>,
        counts: impl Fn(&Site) -> bool,
        is_preferred: impl Fn(&Site) -> bool,
    ) -> Option<&Arc<str>> {
        if model.is_none() && !self.has_one_model() {
            return None;
        }
        let able = self.sites.iter().filter(|it| it.model(model).is_some() && counts(it));
        let most = able.clone().map(|it| it.fill).fold(0.0, f32::max);
        let score = |site: &Site| f64::from(site.weight) / -site.lots(key)[0].ln();
        able.max_by_key(|it| (it.admits(key, most), is_preferred(it), score(it).to_bits()))
            .map(Site::name)
    }

    pub fn is_full(&self, cell: &str, model: Option<&str>) -> bool {
        self.site(cell).and_then(|it| it.queue(model)).is_some_and(|it| it.seconds > FULL_S)
    }

    /// A cell that would begin cold work sooner than its `home`.
    pub fn relief(&self, home: &str, model: Option<&str>, key: HomeKey) -> Option<&Arc<str>> {
        let own = Some(self.site(home)?.queue(model)?.seconds).filter(|&it| it > BUSY_S)?;
        let best = |is_near| {
            let sites = self.sites.iter().filter(|it| self.is_near(it) == is_near);
            let sites = sites.filter(|it| it.admits(key, 1.0));
            let waits = sites.filter_map(|it| Some((it.queue(model)?.seconds, it.name())));
            waits.min_by(|a, b| a.0.total_cmp(&b.0))
        };
        let near = best(true);
        let in_region = near.map_or(own, |it| it.0.min(own));
        let far = best(false).filter(|it| in_region > FULL_S && it.0 < in_region / 2.0);
        far.or(near.filter(|it| it.0 < own * GAIN)).map(|it| it.1)
    }

    /// Counts work that a cell's next report will show, so that a burst does not all go there.
    pub fn expect(&mut self, cell: &str, model: Option<&str>, tokens: u32) {
        if let Some(site) = self.sites.iter_mut().find(|it| **it.name() == *cell)
            && let Some(queue) = site.model(model).and_then(|at| site.queues.get_mut(at))
        {
            queue.seconds += tokens as f32 / queue.pace.max(1.0);
        }
    }
}
