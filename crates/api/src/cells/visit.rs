//! The answering router's part: it serves a forwarded request, and cuts the response into parts.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use async_stream::stream;
use bytes::Bytes;
use futures_util::future::{Either, select};
use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt};
use http_body_util::BodyExt;
use hyper::body::Body;
use hyper::{Method, Response};
use quillpath_cells::{Cells, Reach, TICK};
use quillpath_core::wire::{Forwarded, KeptId, ReplyPart};
use quillpath_node::clock;
use quillpath_node::http::{BUFFER_BYTES, Connection, Outlet};
use tokio::time::{sleep, timeout};

use super::shortcut::Shortcut;
use super::{Visit, header_map, is_stream};
use crate::Backend;
use crate::admission::intake::{Received, Upload};
use crate::answer::resume::last_id;
use crate::body::Reply;
use crate::endpoint::Endpoint;
use crate::error::{ApiError, Unfit};
use crate::format::Shape;
use crate::head::RequestHead;
use crate::metering::tally::Tally;
use crate::prepare::hold;
use crate::service::Service;
use quillpath_tenants::Grant;

const CELL: &str = "x-quillpath-cell";
/// How often the first router hears how long a request has waited.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

impl<B: Backend> Service<B> {
    /// Has this router answer other cells' requests.
    pub fn take_visits(&self, cells: &Arc<Cells>) {
        let (service, own, connection) = (self.clone(), cells.clone(), Connection::detached());
        cells.answer_with(move |request, reach| {
            service.visit(&own, request, reach, &connection, None)
        });
    }

    /// A request that is this router's `own` has come from its client, on `connection`.
    pub(super) fn visit(
        &self,
        cells: &Arc<Cells>,
        request: Forwarded,
        reach: Arc<Reach>,
        connection: &Arc<Connection>,
        own: Option<(Arc<Grant>, Option<Arc<Shortcut>>)>,
    ) -> BoxStream<'static, ReplyPart> {
        let (grant, shortcut) = own.unzip();
        let (service, own, connection) = (self.clone(), cells.clone(), connection.clone());
        let (model, is_own) = (request.model.clone(), grant.is_some());
        let reply = stream! {
            let visit = Visit::new(&own, &request, reach);
            let outlet = shortcut.flatten().map(|it| it.outlet(visit.clone()));
            // Boxed, so that an open stream carries no room for them.
            let mut welcome = Box::pin(service.welcome(&own, request, visit.clone(), &connection, grant, outlet));
            let outcome = loop {
                let news = Box::pin(timeout(PROGRESS_INTERVAL, visit.news.notified()));
                if let Either::Left((outcome, _)) = select(&mut welcome, news).await {
                    break outcome;
                }
                yield ReplyPart::Progress(visit.progress().into());
            };
            drop(welcome);
            if outcome.as_ref().is_ok_and(|it| !it.status().is_success()) {
                yield ReplyPart::Progress(visit.progress().into());
            }
            match outcome {
                Ok(response) => for await part in parts(response, own.name(), visit) { yield part; },
                Err(part) => yield part,
            }
        };
        if !is_own {
            return reply.boxed();
        }
        // Other routers hear of this from the cell's pulse.
        let cells = cells.clone();
        let doubts = stream! {
            loop {
                cells.doubt(model.as_deref()).await;
                yield ReplyPart::InDoubt;
                Box::pin(sleep(TICK)).await;
            }
        };
        stream::select(reply, doubts).boxed()
    }

    async fn welcome(
        &self,
        cells: &Cells,
        request: Forwarded,
        visit: Arc<Visit>,
        connection: &Arc<Connection>,
        grant: Option<Arc<Grant>>,
        outlet: Option<Outlet>,
    ) -> Result<Response<Reply>, ReplyPart> {
        let arrived = clock::now() - request.age;
        let endpoint = Endpoint::at(&request.path, &Method::POST).or(Err(ReplyPart::Failed))?;
        let (mut parts, ()) = hyper::Request::new(()).into_parts();
        parts.uri = request.path.parse().or(Err(ReplyPart::Failed))?;
        parts.headers = header_map(request.headers.clone());
        let is_own = grant.is_some();
        let grant = match grant {
            Some(grant) => grant,
            None => {
                self.api.tenants.fresh(None).await;
                self.api.tenants.recognise(&request).ok_or(ReplyPart::Failed)?.into()
            }
        };
        let head = RequestHead::read(&parts).forwarded(visit, request.answer_id, grant, outlet);
        let patience = self.patience(&head, request.body.len()).or(Err(ReplyPart::Failed))?;
        if !is_own {
            hold(patience.since, || cells.is_informed()).await.or(Err(ReplyPart::Failed))?;
        }
        if !is_own && !request.is_accepted && !request.is_question {
            let entering = async {
                let room = self.api.accounts.reserve(&request.tenant, connection)?;
                self.enter(&head, &room, patience).await
            };
            if let Err(refusal) = entering.await {
                return Ok(Tally::open(self, &request.path, "", &head).refuse(refusal).await);
            }
        }
        let received = || Received { bytes: request.body.clone(), arrived, patience };
        if let Endpoint::Generate(shape) | Endpoint::Prefetch(shape) = endpoint {
            let measure =
                async { Box::pin(self.measure(shape, &head, received(), connection)).await.ok() };
            if request.is_question {
                return Err(measure.await.map_or(ReplyPart::Failed, |it| ReplyPart::Lacks(it.1)));
            }
            if let Some(cell) = cells.spill(&request, measure).await {
                return Err(ReplyPart::Elsewhere(cell));
            }
        }
        let mut body = Upload::of(Received { bytes: request.body, arrived, patience });
        let response = self.serve(Ok(endpoint), &head, &mut body, connection).await;
        Ok(response.unwrap_or_else(|error| error.response(head.dialect)))
    }

    /// A prompt's tokens, and how many of them this cell would compute.
    async fn measure(
        &self,
        shape: Shape,
        head: &RequestHead,
        received: Received,
        connection: &Arc<Connection>,
    ) -> Result<(u32, u32), ApiError> {
        let (grant, arrived) = (head.grant()?, received.arrived);
        let mut room = self.api.accounts.reserve(&grant.tenant, connection)?;
        let (asked, prompt) = self.prepare(shape, head, grant.clone(), received, &mut room).await?;
        let uncached =
            self.backend.uncached_tokens(&asked.model, &asked.namespace, &prompt, arrived);
        Ok((prompt.token_count() as u32, uncached.await))
    }
}

/// A stream's closing events share the id of its last token, so they go in one part with its end.
fn parts(
    response: Response<Reply>,
    cell: &str,
    visit: Arc<Visit>,
) -> impl Stream<Item = ReplyPart> + use<> {
    let (head, mut body) = response.into_parts();
    let headers = head.headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
    let headers = headers.chain([(CELL, cell.as_bytes())]);
    let headers = headers.map(|(name, it)| (name.to_owned(), Bytes::copy_from_slice(it))).collect();
    let (status, is_stream) = (head.status.as_u16(), is_stream(head.status, &head.headers));
    let is_unfit = head.extensions.get::<Unfit>().is_some();
    stream! {
        yield ReplyPart::Head { status, headers, is_unfit };
        let (mut next, mut begun) = (body.frame().await, Vec::new());
        let mut is_first = true;
        while let Some(Ok(frame)) = next {
            let mut bytes = frame.into_data().unwrap_or_default();
            let tokens = Some(visit.output_tokens.load(Relaxed));
            let ahead = poll_fn(|cx| Poll::Ready(Pin::new(&mut body).poll_frame(cx))).await;
            let is_last = matches!(ahead, Poll::Ready(None));
            // A long piece comes in slices of this size, all of which are ready.
            if is_stream && bytes.len() == BUFFER_BYTES && ahead.is_ready() && !is_last {
                begun.extend_from_slice(&std::mem::take(&mut bytes));
            } else if !begun.is_empty() {
                begun.extend_from_slice(&bytes);
                bytes = std::mem::take(&mut begun).into();
            }
            if is_last || !bytes.is_empty() {
                let begins_stream = std::mem::take(&mut is_first) && is_stream && !is_last;
                if begins_stream && last_id(&bytes).is_none() {
                    yield ReplyPart::Kept(KeptId(fastrand::u64(..)));
                }
                yield ReplyPart::Body { bytes, is_last, tokens };
            }
            next = match ahead {
                Poll::Ready(None) => return,
                Poll::Ready(frame) => frame,
                Poll::Pending => body.frame().await,
            };
        }
        yield ReplyPart::Body { bytes: Bytes::new(), is_last: true, tokens: None };
    }
}
