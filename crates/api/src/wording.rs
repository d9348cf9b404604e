//! What engines are sent, if a model has several kinds of them.
//!
//! A converted request is written for each kind, and each attempt takes the wording for its engine.
//! Whether some engine can serve it is known only once its version is drawn.

use bytes::Bytes;
use quillpath_core::Tenant;
use quillpath_core::names::{Needs, Served};
use quillpath_core::offer::{EngineKind, Manner};
use quillpath_prompt::{BadRequest, Body, Dialect, Encoder, FinalAnswer};

use crate::error::ApiError;

#[derive(Clone, Default, PartialEq)]
pub struct Wording {
    pub body: Bytes,
    /// The router has written it, and will write the response.
    pub is_converted: bool,
    /// The opening that the client gave the answer, if the engine will repeat it.
    pub repeated: String,
    pub continues_text: bool,
    /// The answer's text begins within reasoning, and lacks this tag.
    pub opening_tag: Option<&'static str>,
    /// The router's own rendering shows whether this prompt has that tag.
    pub can_check_tag: bool,
    /// The stop strings, if the engine is asked for a stream without them, which is then cut.
    pub cut_at: Vec<String>,
    pub final_answer: Option<FinalAnswer>,
    /// The tools whose call was cut if the engine gives it no arguments.
    pub late_tools: Vec<String>,
}

/// Each with the engines that it is for, unless it is for all.
#[derive(Clone, Default)]
pub struct Wordings(Vec<(Option<Vec<Manner>>, Wording)>);

/// One wording, which a stream keeps in case it has to move. Its body is in pieces, since an allocator
/// rounds a large block up by as much as a quarter.
pub struct Shelved(Wordings, Vec<Box<[u8]>>);

const PIECE_BYTES: usize = 16 << 10;

impl Shelved {
    pub fn restore(self) -> Wordings {
        let Self(mut wordings, pieces) = self;
        wordings.0.iter_mut().for_each(|(_, it)| it.body = pieces.concat().into());
        wordings
    }
}

/// The engines for which a request cannot be written, and why.
pub type Misfits = Vec<(Manner, BadRequest)>;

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
    pub fn of(
        body: &mut Body,
        served: &Served,
        tenant: &Tenant,
        encoder: &Encoder,
    ) -> (Self, Misfits) {
        let is_converted = body.is_converted() || body.final_answer().is_some();
        let write = |body: &Body| Wording {
            body: encoder.engine_json(body, &served.model),
            is_converted,
            continues_text: body.continues_text(),
            opening_tag: body.opening_tag(),
            can_check_tag: body.opening_tag().is_some()
                && encoder.tokenizer().opens_thoughts_as_engine(body),
            repeated: body.repeated_prefill().unwrap_or_default(),
            cut_at: if body.leaves_stops_to_router() { body.stop.clone() } else { Vec::new() },
            final_answer: body.final_answer(),
            late_tools: body.tools_with_late_arguments(),
        };
        if !is_converted {
            return (Self(vec![(None, write(body))]), Misfits::new());
        }
        let (usual, mut able) = (body.dialect, None);
        let (mut all, mut misfits) = (Self::default(), Misfits::new());
        let mut manners = Vec::from_iter(served.manners(tenant));
        manners.sort_by_key(|it| dialect(it.kind) != usual);
        for manner in manners {
            body.dialect = dialect(manner.kind);
            body.set_reasoning(manner.reasoning);
            let calls = manner.cannot_force_calls.then(|| body.check_no_call_is_forced());
            if let Err(refusal) = calls.unwrap_or(Ok(())).and_then(|()| body.check_dialect()) {
                misfits.push((manner, refusal));
                continue;
            }
            let wording = write(body);
            able.get_or_insert(manner);
            match all.0.iter_mut().find(|(_, it)| *it == wording) {
                Some((manners, _)) => manners.get_or_insert_default().push(manner),
                None => all.0.push((Some(vec![manner]), wording)),
            }
        }
        if let Some(manner) = able {
            body.dialect = dialect(manner.kind);
            body.set_reasoning(manner.reasoning);
        }
        (all, misfits)
    }

    pub fn verbatim(body: Bytes) -> Self {
        Self(vec![(None, Wording { body, ..Wording::default() })])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Wording> {
        self.0.iter().map(|(_, it)| it)
    }

    /// For a prompt that opens no thought as the router renders it.
    pub fn drop_opening_tags(&mut self) {
        let checked = self.0.iter_mut().filter(|(_, it)| it.can_check_tag);
        checked.for_each(|(_, it)| it.opening_tag = None);
    }

    /// Keeps only that for one kind of engine.
    pub fn shelve(self, manner: Option<Manner>) -> Shelved {
        let suits = |all: &Vec<Manner>| manner.is_some_and(|it| all.contains(&it));
        let mut kept = self.0.into_iter().find(|(all, _)| all.as_ref().is_none_or(suits));
        let body = kept.as_mut().map(|(_, it)| std::mem::take(&mut it.body)).unwrap_or_default();
        Shelved(Self(Vec::from_iter(kept)), body.chunks(PIECE_BYTES).map(Box::from).collect())
    }

    pub fn held_bytes(&self) -> usize {
        let words =
            |it: &Wording| it.cut_at.iter().chain(&it.late_tools).map(String::len).sum::<usize>();
        let schema = |it: &Wording| it.final_answer.as_ref().map_or(0, |it| it.parameters.len());
        self.iter().map(|it| it.body.len() + it.repeated.len() + words(it) + schema(it)).sum()
    }

    pub fn longest_bytes(&self) -> usize {
        self.iter().map(|it| it.body.len()).max().unwrap_or(0)
    }

    pub fn for_engine(&self, manner: Option<Manner>) -> Option<&Wording> {
        let suits = |all: &Vec<Manner>| manner.is_some_and(|it| all.contains(&it));
        self.0.iter().find(|(all, _)| all.as_ref().is_none_or(suits)).map(|(_, it)| it)
    }

    /// Keeps the `needs` to the engines that have a wording, unless only others could meet them.
    pub fn narrow(
        &self,
        mut misfits: Misfits,
        served: &Served,
        tenant: &Tenant,
        needs: &mut Needs,
    ) -> Result<(), ApiError> {
        let manners: Option<Vec<_>> = self.0.iter().map(|(it, _)| it.as_deref()).collect();
        let Some(manners) = manners.map(|it| it.concat()) else { return Ok(()) };
        needs.manners = Some(manners.clone());
        let can_meet = |manner| served.can_meet(needs, tenant, manner);
        misfits.sort_by_key(|&(manner, _)| !can_meet(manner));
        if let Some((manner, refusal)) = misfits.into_iter().next()
            && !manners.iter().copied().any(can_meet)
            && (manners.is_empty() || can_meet(manner))
        {
            return Err(ApiError::from(refusal).unfit());
        }
        Ok(())
    }
}
