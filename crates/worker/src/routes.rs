//! A worker's part of the admin API.

use std::sync::Arc;

use axum::Router;
use axum::routing::post;
use bytes::Bytes;
use prometheus_client::registry::Registry;
use quillpath_core::model::ModelSpec;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::{Args, Host};
use quillpath_node::admin::{self, Failure, Holding};
use quillpath_node::uplink::Uplink;

#[derive(Deserialize)]
struct DropEvents {
    batches: u64,
}

fn parse<T: DeserializeOwned>(body: &Bytes) -> Result<T, Failure> {
    serde_json::from_slice(body).map_err(Failure::bad_request)
}

pub fn routes(args: &Args, model: ModelSpec, host: &Arc<Host>, uplink: &Uplink) -> Router {
    let (node, [seen, held, reset]) = (args.holder.name(), [(); 3].map(|()| host.clone()));
    let routes = admin::explain_route(
        model,
        uplink.ledger().clone(),
        args.model.tokenizer.clone(),
        move |tag| seen.seeds_of(tag),
        move |keys| Holding::fast(&node, held.inspect(|worker, _| worker.held(keys))),
    )
    .route("/reset_prefix_cache", post(async move || reset.change(|worker, _| worker.reset())));
    if args.test_hooks {
        routes.merge(test_hooks(host, uplink.clone(), args.speed))
    } else {
        routes
    }
}

fn test_hooks(host: &Arc<Host>, uplink: Uplink, own_speed: f32) -> Router {
    let [spilled, corrupted, paced] = [(); 3].map(|()| host.clone());
    let spill = async move || {
        spilled.change(|worker, _| worker.spill_all());
        spilled.until(|worker| !worker.is_spilling()).await;
    };
    let drop_events = async move |body: Bytes| {
        parse(&body).map(|DropEvents { batches }| uplink.drop_batches(batches))
    };
    let speed = async move |body: Bytes| {
        let speed = admin::speed(&body)?;
        paced.change(|worker, _| worker.set_speed(speed));
        Ok::<_, Failure>(axum::Json(serde_json::json!({ "own_speed": own_speed })))
    };
    Router::new()
        .route("/test/spill", post(spill))
        .route("/test/corrupt", post(async move || corrupted.change(|worker, _| worker.corrupt())))
        .route("/test/drop-events", post(drop_events))
        .route("/test/speed", post(speed))
}

pub fn metrics(host: &Arc<Host>) -> Registry {
    let (mut registry, host) = (admin::registry(), host.clone());
    admin::on_scrape(&mut registry, move |scrape| {
        let (counts, blocks, jobs) = host.inspect(|w, _| (w.counts(), w.blocks(), w.jobs()));
        scrape.gauge("worker_blocks", "Blocks in fast memory", blocks as f64)?;
        scrape.gauge("worker_open_jobs", "Jobs that are waiting or being answered", jobs as f64)?;
        let tokens = [
            ("fast", counts.tokens_fast),
            ("peer", counts.tokens_peer),
            ("store", counts.tokens_store),
            ("computed", counts.tokens_computed),
        ];
        let tokens = tokens.map(|(source, count)| ([("source", source)], count));
        scrape.counters("worker_tokens", "Prompt tokens by source", tokens)?;
        let totals = [
            ("worker_jobs_taken", "Jobs taken", counts.jobs_taken),
            ("worker_jobs_refused", "Jobs handed back at once", counts.jobs_refused),
            ("worker_jobs_abandoned", "Jobs dropped before a token", counts.jobs_abandoned),
            ("worker_evicted_blocks", "Blocks evicted from fast memory", counts.blocks_evicted),
            (
                "worker_relayed_blocks",
                "Blocks read from the store for peers",
                counts.blocks_relayed,
            ),
            ("worker_written_blocks", "Blocks written to the store", counts.blocks_written),
            (
                "worker_dropped_spill_blocks",
                "Blocks not spilled in time",
                counts.blocks_spill_dropped,
            ),
            ("worker_failed_checks", "Times that a block failed its check", counts.checks_failed),
        ];
        totals.into_iter().try_for_each(|(name, help, count)| scrape.counter(name, help, count))
    });
    registry
}
