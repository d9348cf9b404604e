//! Finding out which kinds of work an engine serves.

use std::time::Duration;

use anyhow::bail;
use bytes::Bytes;
use hyper::{Method, StatusCode};
use quillpath_core::offer::EngineKind;
use quillpath_core::task::Task;
use quillpath_engine::trial_salt;
use serde_json::Value;
use tokio::time::sleep;

use super::{Engine, NoEngine, least_request, read_whole};

/// An engine that takes longer over a completion has that endpoint, and is busy.
const REFUSAL_TIME: Duration = Duration::from_secs(1);

pub fn lacks_endpoint(status: StatusCode) -> bool {
    matches!(status.as_u16(), 404 | 405 | 501)
}

impl Engine {
    pub async fn try_task(&self, task: Task, model: &str) -> anyhow::Result<(StatusCode, Value)> {
        let body = least_request(task, model, Some(&trial_salt(0)), &[1]);
        let response = self.send(Method::POST, task.path(), &[], body).await?;
        let (status, reply) = (response.status(), read_whole(response.into_body()).await?);
        Ok((status, serde_json::from_slice(&reply).unwrap_or_default()))
    }

    /// What its model is for, which is what the bridge's own requests must ask.
    pub async fn main_task(&self, kind: EngineKind, model: &str) -> anyhow::Result<Task> {
        let status = match self.says_it_only_scores(kind).await {
            true => StatusCode::NOT_IMPLEMENTED,
            false => tokio::select! {
                tried = self.try_task(Task::Generate, model) => tried?.0,
                () = self.await_sign_of_generating(kind, model) => StatusCode::OK,
            },
        };
        // llama.cpp answers 500 for a model that has no logits.
        if lacks_endpoint(status) || kind == EngineKind::LlamaCpp && status == 500 {
            // A reranker's scores may pass for embeddings, but not the other way round on llama.cpp.
            let order = match kind {
                EngineKind::LlamaCpp => [Task::Rerank, Task::Embed],
                _ => [Task::Embed, Task::Rerank],
            };
            for task in order {
                let (_, reply) = self.try_task(task, model).await?;
                let results = ["/data/0/embedding", "/results/0", "/0/score"];
                if results.iter().any(|it| reply.pointer(it).is_some()) {
                    return Ok(task);
                }
            }
        }
        if lacks_endpoint(status) {
            bail!(NoEngine(format!(
                "it serves no completions, embeddings or rankings for {model}"
            )));
        }
        Ok(Task::Generate)
    }

    /// Returns once an engine that has yet to answer a completion is known to have them. llama.cpp
    /// refuses one only when it has a slot, but says at once if it has no embeddings.
    async fn await_sign_of_generating(&self, kind: EngineKind, model: &str) {
        sleep(REFUSAL_TIME).await;
        if kind == EngineKind::LlamaCpp
            && !self.try_task(Task::Embed, model).await.is_ok_and(|it| lacks_endpoint(it.0))
        {
            std::future::pending().await
        }
    }

    async fn says_it_only_scores(&self, kind: EngineKind) -> bool {
        let page = kind.is_sglang().then(|| self.ask(Method::GET, "/model_info", Bytes::new()));
        let Some(page) = page else { return false };
        let page: Value =
            serde_json::from_slice(&page.await.unwrap_or_default()).unwrap_or_default();
        page["is_generation"] == false
    }
}
