//! The models that workers have offered to this router, each with its pool of workers.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::{Mutex, RwLock};
use quillpath_core::Time;
use quillpath_core::model::ModelSpec;
use quillpath_routing::Pool;

use super::newcomers::Newcomers;
use quillpath_node::ledger::SharedLedger;

const MAX_MODELS: usize = 256;

pub struct Model {
    pub spec: Arc<ModelSpec>,
    pub pool: Pool,
    pub newcomers: Newcomers,
    /// Until then, a bridge whose link a proxy has closed may be on its way back.
    pub bridge_due: Mutex<Time>,
    requests: AtomicUsize,
}

impl Model {
    pub fn is_in_use(&self) -> bool {
        self.requests.load(Ordering::Acquire) > 0
    }
}

/// A request's hold on its model, whose pool and workers then outlast a new definition of its name.
pub struct InUse(Arc<Model>);

impl InUse {
    pub fn new(model: Arc<Model>) -> Self {
        model.requests.fetch_add(1, Ordering::AcqRel);
        Self(model)
    }
}

impl Deref for InUse {
    type Target = Arc<Model>;

    fn deref(&self) -> &Arc<Model> {
        &self.0
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        self.0.requests.fetch_sub(1, Ordering::AcqRel);
    }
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

    /// The model to answer with, if `spec` is what its name stands for.
    pub fn served(&self, spec: &ModelSpec) -> Option<Arc<Model>> {
        let model = self.offered.read().iter().find(|model| *model.spec == *spec).cloned();
        model.filter(|_| self.ledger.get().serves(spec))
    }

    /// Finds or makes the model of a new worker. `join` must put the worker in its pool, which keeps
    /// the model from being dropped as unused.
    pub fn enrol(&self, spec: ModelSpec, join: impl FnOnce(&Pool)) -> Result<Arc<Model>, String> {
        let mut models = self.offered.write();
        let is_full = models.len() >= MAX_MODELS;
        let is_rival = |model: &Model| model.spec.name == spec.name && *model.spec != spec;
        let is_unused = |model: &Model| model.pool.is_empty() && !model.is_in_use();
        models.retain(|model| !((is_full || is_rival(model)) && is_unused(model)));
        let model = match models.iter().find(|model| *model.spec == spec) {
            Some(model) => model.clone(),
            None if models.len() >= MAX_MODELS => {
                return Err(format!("a cluster serves at most {MAX_MODELS} models"));
            }
            None => {
                let (pool, newcomers) = (Pool::new(fastrand::u64(..)), Newcomers::default());
                models
                    .push_mut(Arc::new(Model {
                        spec: spec.into(),
                        pool,
                        newcomers,
                        bridge_due: Mutex::default(),
                        requests: 0.into(),
                    }))
                    .clone()
            }
        };
        join(&model.pool);
        Ok(model)
    }
}
