//! The admin API's way to ask a store to leave for good.

use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub const PATH: &str = "/retire";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Retirement {
    #[default]
    NotAsked,
    UnderWay,
    Done,
    Failed(String),
}

/// `POST` begins it. It may take hours, so `GET` tells how it stands.
pub(super) fn route(state: watch::Sender<Retirement>) -> Router {
    let seen = state.subscribe();
    let report = async move || Json(seen.borrow().clone());
    let begin = async move || _ = state.send_replace(Retirement::UnderWay);
    Router::new().route(PATH, get(report).post(begin))
}
