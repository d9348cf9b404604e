//! A router's `/explain`: all the credit that routing could use, and what it would make of it.

use std::ops::Range;
use std::sync::Arc;

use quillpath_core::chain::Namer;
use quillpath_core::model::{DEFAULT_NAME, ModelSpec};
use quillpath_core::names::{Names, Served, Standing};
use quillpath_core::wire::Slot;
use quillpath_core::wire::TokenSources;
use quillpath_core::{BlockKey, Tenant};
use serde::Serialize;
use tokio::runtime::Handle;

use super::{Candidate, Parts, Reasons};
use quillpath_api::{RefusalKind, suit_engines};
use quillpath_node::admin::{Explained, Failure, Format, Holding, Question, Tier};
use quillpath_node::clock;

#[derive(Serialize)]
pub(super) struct Explanation {
    /// The tenant's name, even if it was asked for by a key.
    tenant: String,
    api: Format,
    tokens: usize,
    blocks: usize,
    holders: Vec<Holding>,
    in_flight: Vec<InFlight>,
    candidates: Vec<Scored>,
    /// Why the request would be turned away now.
    refusal: Option<String>,
}

impl Explained for Explanation {
    fn holders(&self) -> &[Holding] {
        &self.holders
    }
}

#[derive(Serialize)]
struct InFlight {
    node: Arc<str>,
    from_block: u32,
    to_block: u32,
}

#[derive(Serialize)]
struct Scored {
    node: Arc<str>,
    tokens: TokenSources,
    first_token_seconds: f32,
    score: f32,
    admits: bool,
}

impl Parts {
    pub(super) fn explain(&self, mut question: Question) -> Result<Explanation, Failure> {
        question.namespace.tenant =
            self.api.tenants().by_name_or_key(question.namespace.tenant.as_str());
        let served = self.choose(&self.dispatcher.names(), question.body.model.as_deref())?;
        question.body.model = served.as_ref().map(|it| it.name.to_string());
        let (model, unnamed) =
            (served.as_ref().map(|it| &*it.model), ModelSpec::full(DEFAULT_NAME));
        let spec = model.unwrap_or(&unnamed);
        if let Some(served) = &served {
            let catalog = self.dispatcher.catalog(spec);
            suit_engines(served, catalog, &mut question.body, &mut question.namespace);
        }
        let encoder = self.api.tokenizers.of(
            spec,
            self.dispatcher.catalog(spec).as_deref(),
            &self.dispatcher.names(),
        );
        let tokens = question.tokens(spec, || Ok(encoder.tokenizer()))?;
        let (holders, reasons) = match model {
            Some(model) => {
                let keys = question.keys(model, &tokens);
                let catalog = self.dispatcher.catalog(model).unwrap_or_default();
                let holders = self.holders(&keys, &catalog.namers(&question.namespace.tenant));
                (holders, self.dispatcher.explain(model, &question.namespace, &keys, tokens.len()))
            }
            // Until a worker names a model, no key can be derived, so nothing can be credited.
            None => (Vec::new(), Reasons::default()),
        };

        let in_flight = |(slot, blocks): (Slot, Range<u32>)| {
            Some(InFlight {
                node: self.name(slot)?,
                from_block: blocks.start,
                to_block: blocks.end,
            })
        };
        let scored = |Candidate { slot, tokens, wait, score, admits }| {
            let first_token_seconds = wait.as_secs_f32();
            Some(Scored { node: self.name(slot)?, tokens, first_token_seconds, score, admits })
        };
        let candidates: Vec<_> = reasons.candidates.into_iter().filter_map(scored).collect();
        Ok(Explanation {
            tenant: question.namespace.tenant.as_str().to_owned(),
            api: question.format,
            refusal: self.refusal(
                &question.namespace.tenant,
                served.as_deref(),
                tokens.len(),
                &candidates,
            ),
            tokens: tokens.len(),
            blocks: tokens.len() / quillpath_core::BLOCK_TOKENS,
            holders,
            in_flight: reasons.in_flight.into_iter().filter_map(in_flight).collect(),
            candidates,
        })
    }

    fn refusal(
        &self,
        tenant: &Tenant,
        served: Option<&Served>,
        tokens: usize,
        candidates: &[Scored],
    ) -> Option<String> {
        let window = served.and_then(Served::window);
        Some(if !self.api.tenants().admits(tenant.as_str()) {
            "that tenant is not in the tenants file".into()
        } else if served.is_some_and(|it| it.bars(tenant)) {
            "no engine of this model serves that tenant".into()
        } else if let Some(window) = window.filter(|&window| tokens > window as usize) {
            format!("the model's window is {window} tokens")
        } else if candidates.is_empty() {
            RefusalKind::NoWorker.message().into()
        } else if !candidates.iter().any(|candidate| candidate.admits) {
            RefusalKind::Queues.message().into()
        } else {
            return None;
        })
    }

    fn holders(&self, keys: &[BlockKey], kinds: &[Namer]) -> Vec<Holding> {
        let (fast, stored) = {
            let lookup = Handle::current().block_on(self.directory.lookup_all(keys, kinds));
            let now = clock::now();
            let credited = |slot| self.directory.leases().credits(&lookup, slot, now);
            (lookup.deepest(usize::MAX, 0, credited), lookup.loadable_ranges(kinds, credited))
        };
        let fast = fast.into_iter().map(|(slot, depth)| (slot, Tier::Fast, 0..depth));
        let stored = stored.into_iter().map(|(slot, blocks)| (slot, Tier::Store, blocks));
        let holding = |(slot, tier, blocks): (Slot, Tier, Range<u32>)| {
            let (from_block, to_block) = (blocks.start as usize, blocks.end as usize);
            Some(Holding { node: self.name(slot)?, tier, from_block, to_block })
        };
        fast.chain(stored).filter_map(holding).collect()
    }

    /// `None` if the node has just left.
    fn name(&self, slot: Slot) -> Option<Arc<str>> {
        self.directory.member(slot).map(|member| member.name)
    }

    /// What a question is about. It need not name the only model, or the stand-in.
    fn choose(&self, names: &Names, asked: Option<&str>) -> Result<Option<Arc<Served>>, Failure> {
        let only = names.only_model().filter(|_| asked.is_none()).cloned();
        let found = only.or_else(|| self.api.find(names, asked.unwrap_or(DEFAULT_NAME)).ok());
        let models = Vec::from_iter(names.models(Standing::Lost).map(|it| &*it.name));
        if found.is_none() && !models.is_empty() {
            return Err(Failure::bad_request(format!(
                "`model` must be one of: {}",
                models.join(", ")
            )));
        }
        Ok(found)
    }
}
