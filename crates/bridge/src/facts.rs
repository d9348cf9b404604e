//! What a bridge acts on: what its engine's current run has shown, and what its flags declare.

use std::sync::Arc;

use quillpath_core::offer::{EngineKind, EngineRole};
use quillpath_core::task::{Task, Tasks};
use quillpath_engine::Isolation;

use crate::args::Args;
use crate::engine::{Engine, Listing, MIXES_ADAPTERS};

/// What the operator says of an engine.
pub struct Declared {
    pub model: String,
    pub version: Option<String>,
    pub role: Option<EngineRole>,
    pub seats: Option<u32>,
    pub trusts_template: bool,
}

/// It is replaced whole at each run of the engine, so nothing of one run is believed of the next.
pub struct EngineFacts {
    pub declared: Arc<Declared>,
    /// Its names, kind and window. Routers are offered the last run's until this one `is_listed`.
    pub listing: Listing,
    pub is_listed: bool,
    /// Who may share it.
    pub isolation: Isolation,
    /// How many answers it decodes at once, if that was declared or counted.
    pub seats: Option<u32>,
    /// They have been counted, or have shown that they cannot be.
    pub has_counted_seats: bool,
    /// It has not shown that it lacks a KV connector.
    pub may_have_connector: bool,
    /// The shortest of the trials' prompts that it has refused for its length.
    pub refused_tokens: Option<u32>,
    /// The tasks that it has turned down.
    pub unserved: Tasks,
}

impl EngineFacts {
    pub fn new(args: &Args, model: &str, engine: &Engine) -> Self {
        let declared = Declared {
            model: model.into(),
            version: args.weights_version.clone(),
            role: engine.target.role.or(args.engine_role),
            seats: args.engine_seats,
            trusts_template: args.trust_template,
        };
        let key = engine.target.key_in_ledger().wrapping_add(engine.rank.unwrap_or(0).into());
        let isolation = Isolation::new(args.owner(), key, engine.task);
        Self::of_run(declared.into(), Listing::default(), isolation)
    }

    fn of_run(declared: Arc<Declared>, listing: Listing, isolation: Isolation) -> Self {
        Self {
            seats: declared.seats,
            declared,
            listing,
            is_listed: false,
            isolation,
            has_counted_seats: false,
            may_have_connector: true,
            refused_tokens: None,
            unserved: Tasks::default(),
        }
    }

    pub fn of_next_run(&self) -> Self {
        Self::of_run(self.declared.clone(), self.listing.clone(), self.isolation.of_next_run())
    }

    /// For a run that is probably this one. What it serves, and to whom, is found out again.
    pub fn doubted(&self) -> Self {
        let Self { seats, may_have_connector, .. } = *self;
        let isolation = self.isolation.doubted();
        Self { isolation, seats, may_have_connector, ..self.of_next_run() }
    }

    /// The model, as the engine must be asked for it.
    pub fn name_at_engine(&self) -> String {
        self.listing.name_for(&self.declared.model, None)
    }

    /// SGLang tells its role. vLLM tells only if it has no connector, and then can have none.
    pub fn role(&self) -> Option<EngineRole> {
        let can_split = self.may_have_connector && self.listing.kind == EngineKind::Vllm;
        self.listing.role.or(self.declared.role.filter(|_| can_split))
    }

    /// A language model can rank too, in the cache that all tenants' completions share.
    pub fn reranks_unsalted(&self, main_task: Task) -> bool {
        main_task == Task::Generate && self.isolation.only_tenant().is_none()
    }

    /// What of the engine nobody may use, and what to do about that.
    pub fn trouble(&self) -> Option<String> {
        let adapters = || self.listing.withholds_adapters.then(|| MIXES_ADAPTERS.into());
        self.isolation.sharing().trouble().or_else(adapters)
    }
}
