//! The calls to its engine that a job makes to go on with another engine's stream.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use hyper::Response;
use quillpath_caller::{Event, Events, Reply};
use quillpath_core::offer::EngineKind;
use quillpath_node::clock::now;
use quillpath_splice::{
    Bond, Hiding, Prompt, Request, Seam, Splice, Trail, Verdict, Vocabulary, prompt_ids,
};

use super::RelayJob;
use super::body::{named_error, streamed_error};
use super::outbox::Outbox;
use crate::engine::Tokenised;

/// How often the client gets a keep-alive while the engine repeats a part of the answer.
const KEEP_ALIVE: Duration = Duration::from_secs(1);

/// One job's calls to its engine.
#[derive(Clone, Copy)]
pub(super) struct Caller<'a> {
    pub job: &'a RelayJob,
    pub kind: EngineKind,
    pub headers: &'a [(String, String)],
}

impl Vocabulary for Caller<'_> {
    async fn text(&self, tokens: &[u32]) -> Result<String> {
        let (engine, model) = (&self.job.engine, self.job.name_at_engine());
        let text = engine.spell(self.kind, &model, tokens.to_vec()).await?;
        text.context("the engine does not show its tokens' text")
    }

    async fn events(&self, body: Bytes) -> Result<Vec<Bytes>> {
        let (mut events, mut all) = (Events::new(self.send(body).await?), Vec::new());
        loop {
            match events.next().await? {
                Event::Data(data) if data == "[DONE]" => return Ok(all),
                Event::Data(data) | Event::Error(data) => all.push(data),
                Event::KeepAlive(_) => {}
            }
        }
    }
}

impl Caller<'_> {
    pub(super) async fn send(&self, body: Bytes) -> Result<Response<Reply>> {
        self.job.send_request(self.headers, body).await
    }

    /// The ids that the first engine made of the prompt, if this one makes the same.
    async fn find_prompt(
        &self,
        request: &Request,
        body: Bytes,
        first: Prompt,
    ) -> Result<Option<Vec<u32>>> {
        let (job, relay) = (self.job, &self.job.relay);
        let is_right = |ids: &Vec<u32>| Prompt::of(ids) == first;
        if let Some(ids) = request.given_prompt().filter(is_right) {
            return Ok(Some(ids));
        }
        let model = job.name_at_engine();
        let tokenising = job.engine.tokenise(self.kind, &model, body.clone(), relay.is_converted);
        if let Ok(Tokenised::Tokens(ids)) = tokenising.await
            && is_right(&ids)
        {
            return Ok(Some(ids));
        }
        // An engine renders some chats in one way to count them, and in another to answer them.
        let response = self.send(body).await?;
        if !response.status().is_success() {
            return Ok(None);
        }
        let mut events = Events::new(response);
        loop {
            if let Event::Data(data) | Event::Error(data) = events.next().await? {
                let ids = prompt_ids(&data).and_then(|it| serde_json::from_slice(&data[it]).ok());
                return Ok(ids.filter(is_right));
            }
        }
    }

    /// The prompt's ids, unless the engine has to write the whole answer again. The request's limit
    /// is lowered to the engine's own, and it is not forced if that would displace a grammar.
    pub(super) async fn prepare(
        &self,
        request: &mut Request,
        body: Bytes,
        trail: &Trail,
        bond: Bond,
    ) -> Result<Option<Vec<u32>>> {
        let job = self.job;
        request.can_force &= bond < Bond::Unforced;
        if request.can_force && request.may_call() {
            request.can_force = job.engine.leaves_calls_free(&job.name_at_engine()).await?;
        }
        let Some(first) = trail.prompt().filter(|_| bond == Bond::Free && !request.has_media())
        else {
            return Ok(None);
        };
        if self.kind == EngineKind::Vllm {
            let (model, window) = (job.name_at_engine(), job.facts().listing.window);
            let sampling = job.engine.sampling(&model, window).await;
            if sampling.ignores_prompt_ids && request.is_chat
                || sampling.penalties.iter().any(|name| request.lacks(name))
            {
                return Ok(None);
            }
            if sampling.has_limit {
                let most = job.engine.most_tokens(&model, request.limit).await;
                request.limit = Some(most.context("the engine did not name its limit")?);
            }
        }
        self.find_prompt(request, body, first).await
    }

    pub(super) async fn try_plan(
        &self,
        mut splice: Splice<'_, Self>,
        events: &mut Events,
        outbox: &mut Outbox<'_>,
    ) -> Result<Trial> {
        let (mut is_first, mut shown) = (true, now());
        loop {
            let mut data = match events.next().await? {
                Event::KeepAlive(_) => continue,
                Event::Data(data) if data == "[DONE]" => return Ok(Trial::Wrong),
                Event::Data(data) if streamed_error(&data).is_none() => data,
                Event::Data(data) | Event::Error(data) => {
                    return Ok(Trial::Error(named_error(data).0));
                }
            };
            outbox.step(now());
            if std::mem::take(&mut is_first) {
                let list = prompt_ids(&data);
                if !splice.expects(list.clone().map(|it| Prompt::of_json(&data[it]))) {
                    return Ok(Trial::OtherPrompt);
                }
                let hiding = if self.kind.is_sglang() { Hiding::NoField } else { Hiding::Null };
                data = list.map(|it| hiding.apply(&data, it)).unwrap_or(data);
            }
            match splice.take(&data).await {
                Ok(Verdict::Unknown) if now() - shown < KEEP_ALIVE => {}
                Ok(Verdict::Unknown) => {
                    outbox.show_life().await;
                    shown = now();
                }
                Ok(Verdict::Proved(joint, first)) => return Ok(Trial::Proved(joint, first)),
                Ok(Verdict::Wrong) | Err(_) => return Ok(Trial::Wrong),
            }
        }
    }
}

pub(super) enum Trial {
    Proved(Box<(Trail, Seam)>, Option<Bytes>),
    Wrong,
    OtherPrompt,
    Error(u16),
}
