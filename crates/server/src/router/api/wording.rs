//! What engines are sent, if a model has several kinds of them.
//!
//! A converted request is written for each kind. Which kinds may answer it is known only once its
//! tokens are counted. It is then kept to those that would all be sent the same.

use bytes::Bytes;
use quillpath_core::Tenant;
use quillpath_core::engine::EngineKind;
use quillpath_core::names::{Needs, Served};
use quillpath_prompt::{BadRequest, Body, Dialect, Encoder};

#[derive(Default, PartialEq)]
pub struct Wording {
    pub body: Bytes,
    /// The opening that the client gave the answer, if the engine will repeat it.
    pub repeated: String,
}

/// Those that a wording is for, unless it is the client's own.
type Kinds = Option<Vec<EngineKind>>;

#[derive(Default)]
pub struct Wordings(Vec<(Kinds, Result<Wording, BadRequest>)>);

pub fn dialect(kind: EngineKind) -> Dialect {
    match kind {
        EngineKind::Sglang => Dialect::Sglang,
        EngineKind::OldSglang => Dialect::OldSglang,
        EngineKind::LlamaCpp => Dialect::LlamaCpp,
        EngineKind::Vllm | EngineKind::Other => Dialect::Vllm,
    }
}

impl Wordings {
    /// Leaves the body with its dialect, unless only another can serve it.
    pub fn of(body: &mut Body, served: &Served, tenant: &Tenant, encoder: &Encoder) -> Self {
        let write = |body: &Body| {
            body.check_dialect().map(|()| Wording {
                body: encoder.engine_json(body, &served.model),
                repeated: body.repeated_prefill().unwrap_or_default(),
            })
        };
        let mut kinds = Vec::from_iter(served.kinds(tenant));
        if !body.is_converted() || kinds.is_empty() {
            let kinds = body.is_converted().then(Vec::new);
            return Self(vec![(kinds, write(body))]);
        }
        let (usual, mut able, mut all) = (body.dialect, None, Self::default());
        kinds.sort_by_key(|&it| dialect(it) != usual);
        for kind in kinds {
            body.dialect = dialect(kind);
            let wording = match served.forces_calls(tenant, kind) {
                true => write(body),
                false => body.check_no_call_is_forced().and_then(|()| write(body)),
            };
            able = able.or(wording.is_ok().then_some(body.dialect));
            let is_same = |it: &Wording| wording.as_ref().is_ok_and(|new| new == it);
            match all.0.iter_mut().find(|(_, it)| it.as_ref().is_ok_and(is_same)) {
                Some((kinds, _)) => kinds.get_or_insert_default().push(kind),
                None => all.0.push((Some(vec![kind]), wording)),
            }
        }
        body.dialect = able.unwrap_or(body.dialect);
        all
    }

    pub fn held_bytes(&self) -> usize {
        self.0.iter().flat_map(|(_, it)| it).map(|it| it.body.len() + it.repeated.len()).sum()
    }

    /// The one whose engines best meet the `needs`, which it narrows to those.
    pub fn choose(
        self,
        served: &Served,
        tenant: &Tenant,
        needs: &mut Needs,
    ) -> Result<Wording, BadRequest> {
        let best = self.0.into_iter().rev().max_by_key(|(kinds, wording)| {
            let fitness = kinds.as_ref().and_then(|it| served.fitness(needs, tenant, it));
            (fitness.is_some(), wording.is_ok(), fitness)
        });
        let (kinds, wording) = best.expect("a request for an engine has a wording");
        needs.kinds = kinds;
        wording
    }
}
