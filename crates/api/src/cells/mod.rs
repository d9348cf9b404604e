//! Requests in a fleet of cells.
//!
//! The first router authenticates a request, and takes it on a [`journey`] to its home. The router
//! that it [`visit`]s there, which may be the same one, does all the rest as for a client of its own.

mod guest;
mod journey;
mod shortcut;
mod visit;

use std::sync::Arc;
use std::time::Duration;

use async_stream::stream;
use bytes::Bytes;
use futures_util::future::{BoxFuture, FutureExt};
use hyper::header::{CONTENT_TYPE, HeaderMap, HeaderValue};
use hyper::{Response, StatusCode};
use quillpath_cells::{Bearing, Cells};
use quillpath_core::wire::ReplyPart;
use quillpath_node::http::Connection;

pub use self::guest::Visit;
use self::journey::Journey;
use crate::Backend;
use crate::admission::intake::Upload;
use crate::admission::offload::WorkLine;
use crate::body::{self, EVENT_STREAM, Reply};
use crate::endpoint::Endpoint;
use crate::error::ApiError;
use crate::head::RequestHead;
use crate::metering::tally::Tally;
use crate::prepare::{hold, hold_until};
use crate::service::Service;

/// A longer body is searched for its opening on another thread.
const LIGHT_BYTES: usize = 1 << 20;
/// A request waits so long for another cell's engines to wake, which leaves them time to answer.
const TRIAL_WAIT: Duration = Duration::from_secs(8);

impl<B: Backend> Service<B> {
    /// Serves a client's request for an endpoint that has this `path`. It is boxed, so that a router
    /// with no cell carries no room for it.
    pub fn serve_in_fleet<'a>(
        &'a self,
        cells: &'a Arc<Cells>,
        (endpoint, path): (Endpoint, [&'static str; 2]),
        head: &'a RequestHead,
        body: &'a mut Upload,
        connection: &'a Arc<Connection>,
    ) -> BoxFuture<'a, Response<Reply>> {
        let responding = async move {
            let mut room = self.api.accounts.reserve(head.tenant()?, connection)?;
            let received = self.receive(head, body, &mut room).await?;
            hold(received.patience.since, || cells.knows_homes()).await?;
            let mut head = head.clone();
            head.identify(&self.api.tenants).await;
            let tenant = head.tenant()?.clone();

            let (fleet, bytes, session) =
                (cells.clone(), received.bytes.clone(), head.session.clone());
            let find = move || match endpoint.has_cache() {
                true => Ok(fleet.bearing(&tenant, session.as_deref(), &bytes)),
                false => Ok(Bearing::anywhere(&bytes)),
            };
            let mut bearing = match received.bytes.len() {
                ..=LIGHT_BYTES => find()?,
                _ => room.account.turns.on_thread(WorkLine::Parse, received.patience, find).await?,
            };
            bearing.model = self.model_meant(bearing.model.as_deref());
            if let Some(name) = bearing.model.as_deref().filter(|it| cells.awaits(it)) {
                // If it does not come back, the journey gives the reason.
                _ = hold_until(received.patience.since + TRIAL_WAIT, || !cells.awaits(name)).await;
                hold(received.patience.since, || cells.knows_homes()).await?;
                head.identify(&self.api.tenants).await;
            }
            let origin = (self.clone(), cells.clone(), connection.clone());
            respond(Journey::begin(origin, path.concat(), head, received, bearing, room)?).await
        };
        Box::pin(responding.then(async move |outcome| match outcome {
            Ok(response) => response,
            Err(error) => Tally::open(self, path[0], path[1], head).refuse(error).await,
        }))
    }

    /// A request that names no model means this cell's only one, or the hash that picks its home
    /// would pick its model too.
    fn model_meant(&self, name: Option<&str>) -> Option<Arc<str>> {
        let names = self.backend.names();
        let Some(name) = name else { return Some(names.only_model()?.name.clone()) };
        Some(self.api.find(&names, name).map_or_else(Arc::from, |served| served.name.clone()))
    }
}

/// Nothing is sent before a stream's first event or another response's end, so until then the
/// request can begin again in any cell.
async fn respond<B: Backend>(mut journey: Journey<B>) -> Result<Response<Reply>, ApiError> {
    let (mut status, mut headers, mut whole) = <(StatusCode, HeaderMap, Vec<u8>)>::default();
    let mut response = loop {
        let part = match journey.next().await {
            Ok(part) => part,
            Err(error) => return Ok(Box::pin(journey.last_try().refuse(error)).await),
        };
        match part {
            ReplyPart::Head { status: code, headers: sent, .. } => {
                status = StatusCode::from_u16(code).unwrap_or(StatusCode::BAD_GATEWAY);
                (headers, whole) = (header_map(sent), Vec::new());
            }
            ReplyPart::Body { bytes, is_last, .. } if is_stream(status, &headers) => {
                break body::event_stream(events(journey, bytes, is_last));
            }
            ReplyPart::Body { bytes, is_last, .. } => {
                whole.extend_from_slice(&bytes);
                if let Err(error) = journey.hold(whole.capacity()) {
                    return Ok(Box::pin(journey.last_try().refuse(error)).await);
                }
                match is_last {
                    true if status.is_success() => {
                        break body::long_json(whole, async { drop(journey) });
                    }
                    true => break body::json(whole),
                    false => {}
                }
            }
            _ => {}
        }
    };
    (*response.status_mut(), *response.headers_mut()) = (status, headers);
    Ok(response)
}

fn events<B: Backend>(
    mut journey: Journey<B>,
    mut piece: Bytes,
    mut is_over: bool,
) -> impl futures_util::Stream<Item = Bytes> {
    stream! {
        while !is_over {
            journey.note_sent(&piece);
            yield piece;
            (piece, is_over) = match journey.next().await {
                Ok(ReplyPart::Body { bytes, is_last, .. }) => (bytes, is_last),
                Ok(_) => Default::default(),
                Err(error) => {
                    Box::pin(journey.log_cut()).await;
                    (journey.last_event(&error), true)
                }
            };
        }
        yield piece;
    }
}

fn is_stream(status: StatusCode, headers: &HeaderMap) -> bool {
    let kind = headers.get(CONTENT_TYPE).map_or(&[][..], HeaderValue::as_bytes);
    status.is_success() && kind.starts_with(EVENT_STREAM.as_bytes())
}

fn header_map(headers: Vec<(String, Bytes)>) -> HeaderMap {
    let read = |(name, value): (String, _)| {
        Some((name.try_into().ok()?, HeaderValue::from_maybe_shared(value).ok()?))
    };
    headers.into_iter().filter_map(read).collect()
}
