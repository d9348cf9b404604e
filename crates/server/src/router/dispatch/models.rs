//! The models that workers have offered to this router, each with its pool of workers.

use std::sync::Arc;

use parking_lot::RwLock;
use quillpath_core::model::ModelSpec;
use quillpath_core::routing::Pool;

use crate::ledger::SharedLedger;

const MAX_MODELS: usize = 256;

pub struct Model {
    pub spec: Arc<ModelSpec>,
    pub pool: Pool,
}

/// Until the ledger settles what a name means, rival models of that name lie side by side.
pub struct Models {
    ledger: SharedLedger,
    offered: RwLock<Vec<Arc<Model>>>,
}

impl Models {
    pub fn new(ledger: SharedLedger) -> Self {
        Self { ledger, offered: RwLock::default() }
    }

    pub fn all(&self) -> Vec<Arc<Model>> {
        self.offered.read().clone()
    }

    /// One spec for each name. A name is listed even if its workers disagree, or are gone,
    /// so that its clients hear 503 and not 404.
    pub fn specs(&self) -> Vec<Arc<ModelSpec>> {
        let mut specs: Vec<Arc<ModelSpec>> = Vec::new();
        for Model { spec, .. } in self.offered.read().iter().map(|model| &**model) {
            match specs.iter_mut().find(|listed| listed.name == spec.name) {
                Some(rival) if self.ledger.get().serves(spec) => *rival = spec.clone(),
                Some(_) => {}
                None => specs.push(spec.clone()),
            }
        }
        specs
    }

    /// The model to answer with, if `spec` is what its name stands for.
    pub fn served(&self, spec: &ModelSpec) -> Option<Arc<Model>> {
        let model = self.offered.read().iter().find(|model| *model.spec == *spec).cloned();
        model.filter(|_| self.ledger.get().serves(spec))
    }

    /// Whether any model could be answered with.
    pub fn has_workers(&self) -> bool {
        let ledger = self.ledger.get();
        self.offered.read().iter().any(|model| !model.pool.is_empty() && ledger.serves(&model.spec))
    }

    /// Finds or makes the model of a new worker. `join` must put the worker in its pool, which keeps
    /// the model from being dropped as unused.
    pub fn enrol(&self, spec: ModelSpec, join: impl FnOnce(&Pool)) -> Result<Arc<Model>, String> {
        let mut models = self.offered.write();
        let is_full = models.len() >= MAX_MODELS;
        let is_rival = |model: &Model| model.spec.name == spec.name && *model.spec != spec;
        models.retain(|model| !((is_full || is_rival(model)) && model.pool.is_empty()));
        let model = match models.iter().find(|model| *model.spec == spec) {
            Some(model) => model.clone(),
            None if models.len() >= MAX_MODELS => {
                return Err(format!("a cluster serves at most {MAX_MODELS} models"));
            }
            None => {
                let pool = Pool::new(fastrand::u64(..));
                models.push_mut(Arc::new(Model { spec: spec.into(), pool })).clone()
            }
        };
        join(&model.pool);
        Ok(model)
    }
}
