//! Lets an order lapse once its sender has stopped waiting for it.
//!
//! An order can wait in a paused router's socket, or in a proxy, while the operator gives newer
//! ones elsewhere. It is dated when it is carried out, so it would overrule them all.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use axum::Json;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use serde::{Deserialize, Serialize};

use quillpath_node::admin::Failure;
use quillpath_node::ledger::unix_time;

/// How long the commands wait for an answer.
const LIFE: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub struct Ticket {
    /// Unix milliseconds by the router's clock, so the sender's does not matter. Unlike a monotonic
    /// time, it means something to another router behind the same address.
    pub until: u64,
}

pub(super) async fn issue() -> Json<Ticket> {
    Json(Ticket { until: (unix_time() + LIFE).as_millis() as u64 })
}

/// Stops work on an order at its `?until=`, if it has one.
pub(super) async fn lapse(request: Request, next: Next) -> Result<Response, Failure> {
    let mut query = request.uri().query().unwrap_or_default().split('&');
    let until = query.find_map(|it| it.strip_prefix("until=")).map(str::parse).transpose();
    let until = until.map_err(|_| Failure::bad_request("`until` is not what /ticket gave"))?;
    let until = until.map_or(Duration::MAX, Duration::from_millis);
    let mut order = pin!(next.run(request));
    // Before every step, since the router may be paused while the order waits for anything.
    poll_fn(|context| {
        if unix_time() < until {
            return order.as_mut().poll(context).map(Ok);
        }
        let problem = "the order's ticket ran out before it was confirmed; give it again";
        Poll::Ready(Err(Failure(StatusCode::REQUEST_TIMEOUT, problem.into())))
    })
    .await
}
