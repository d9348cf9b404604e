//! A bridge's admin API. It is live from the start, so that a supervisor lets it wait for engines.

use std::sync::{Arc, Weak};

use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::{any, get, post};
use axum::{Json, Router};
use parking_lot::Mutex;
use quillpath_core::BlockKey;
use quillpath_node::admin::{self, Failure, Holding};
use tower_service::Service;

use super::crew::Crew;
use super::state::Bridge;
use super::{Args, scrape};

pub async fn serve(args: &Args, crew: &Arc<Crew>) -> anyhow::Result<()> {
    let mut registry = admin::registry();
    let [scraped, listed, watched] = [(); 3].map(|()| crew.clone());
    admin::on_scrape(registry.sub_registry_with_prefix("bridge"), move |page| {
        scrape::write(page, &scraped.posts())
    });
    let engines = async move || Json(Vec::from_iter(listed.posts().iter().map(|it| it.standing())));
    let routes = explain_route(args, crew.clone()).route("/engines", get(engines));
    let routes = if args.test_hooks { routes.merge(test_hooks(crew.clone())) } else { routes };
    let is_ready = move || watched.posts().iter().any(|post| post.is_ready());
    admin::serve(&args.holder.node, registry, is_ready, routes).await.map(drop)
}

fn ranks(crew: &Crew) -> Vec<Arc<Bridge>> {
    crew.posts().iter().flat_map(|post| post.ranks()).collect()
}

/// Answers for every engine, by the ledger and the default model of the first.
fn explain_route(args: &Args, crew: Arc<Crew>) -> Router {
    let (folder, kept) =
        (args.tokenizer.clone(), Arc::new(Mutex::new((Weak::new(), Router::new()))));
    let route = move || {
        let (first, crew) = (ranks(&crew).into_iter().next()?, crew.clone());
        let seen = crew.clone();
        let seeds = move |tag| {
            // An engine cannot erase, but nobody can reach what has been purged.
            let of_rank = |rank: &Arc<Bridge>| {
                let (retired, state) = (rank.uplink.ledger().get().retired(), rank.state.lock());
                let own = state.seeds.iter().filter(|it| it.0.tag == tag && !retired.covers(it.0));
                Vec::from_iter(own.map(|it| it.1))
            };
            ranks(&seen).iter().flat_map(of_rank).collect()
        };
        let holds = move |keys: &[BlockKey]| {
            let holding = |rank: &Arc<Bridge>| {
                let mirror = &rank.state.lock().mirror;
                let held = keys.partition_point(|key| mirror.credits(key.short_hash()));
                Holding::fast(&rank.args.holder.name(), held)
            };
            ranks(&crew).iter().flat_map(holding).collect()
        };
        let (made_for, route) = &mut *kept.lock();
        if !made_for.ptr_eq(&Arc::downgrade(&first)) {
            let (model, ledger) = (first.model.clone(), first.uplink.ledger().clone());
            *route = admin::explain_route(model, ledger, folder.clone(), seeds, holds);
            *made_for = Arc::downgrade(&first);
        }
        Some(route.clone())
    };
    let explain = async move |request: Request| match route() {
        Some(mut route) => route.call(request).await.into_response(),
        None => {
            Failure(StatusCode::SERVICE_UNAVAILABLE, "the engine is loading".into()).into_response()
        }
    };
    Router::new().route("/explain", any(explain))
}

fn test_hooks(crew: Arc<Crew>) -> Router {
    let speed = async move |body: bytes::Bytes| {
        let speed = admin::speed(&body)?;
        let mover = ranks(&crew).iter().find_map(|rank| rank.mover.clone());
        let mover = mover.ok_or_else(|| Failure::bad_request("this bridge moves no blocks"))?;
        mover.transfer.set_speed(speed);
        Ok::<_, Failure>(())
    };
    Router::new().route("/test/speed", post(speed))
}
